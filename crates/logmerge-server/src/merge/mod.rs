//! Merge rounds: the leader's scheduler.
//!
//! Only the open attempts and the spliced ranges are replicated ([`RoundState`]). The plan, the leases and the
//! unspliced results are soft: a new leader closes every attempt and plans the ranges that remain. [`policy`] and
//! [`task_table`] decide and do no I/O. [`dispatcher`], [`splicer`] and [`round_runner`] execute.

mod dispatcher;
mod input_count;
mod policy;
mod round_runner;
mod splicer;
mod task_table;

use std::sync::Arc;

use logmerge_format::{AttemptId, BlockError, KeyRange, SegmentId, TreeId};
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::Transport;
use logmerge_rpc::messages::{ServerError, WorkerRequest, WorkerResponse};
use logmerge_runtime::{Disk, run_blocking};
use logmerge_state::{MergeCommand, MergeOutput, RoundState};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use self::dispatcher::{Dispatcher, DispatcherHandle};
use self::round_runner::RoundRunner;
use crate::server::Witnesses;
use crate::{ClusterState, Command, Output};

/// Runs merge rounds for one term as leader. Stops when dropped.
pub(crate) struct MergeScheduler {
    witnesses: Arc<Witnesses>,
    dispatcher: DispatcherHandle,
    disk: Arc<dyn Disk>,
    last_error: Arc<Mutex<Option<String>>>,
    _runner: AbortOnDropHandle<NotLeader>,
}

impl MergeScheduler {
    /// `merge_request` asks for an immediate round. Planning runs on the blocking pool of `disk`.
    pub(crate) fn start(
        transport: Transport,
        witnesses: Arc<Witnesses>,
        merge_request: Arc<Notify>,
        disk: Arc<dyn Disk>,
    ) -> Self {
        let (dispatcher, handle) =
            Dispatcher::new(witnesses.clone(), transport.environment(), merge_request.clone());
        let runner = RoundRunner::new(transport, witnesses.clone(), dispatcher, disk.clone());
        let last_error = runner.last_error.clone();
        let _runner = AbortOnDropHandle::new(tokio::spawn(runner.run_rounds(merge_request)));
        Self { witnesses, dispatcher: handle, disk, last_error, _runner }
    }

    pub(crate) fn get_last_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    /// Returns none for a retired tree.
    pub(crate) async fn list_tree_key_ranges(&self, tree_id: TreeId) -> Vec<KeyRange> {
        let state = self.witnesses.leadership.read(ClusterState::clone);
        run_blocking(&*self.disk, move || state.list_tree_key_ranges(tree_id).unwrap_or_default()).await
    }

    pub(crate) async fn handle_request(&self, request: WorkerRequest) -> Result<WorkerResponse, ServerError> {
        let response = match request {
            WorkerRequest::PollTask { worker_name, is_dedicated, is_fallback, lease } => {
                self.dispatcher.poll_task(worker_name, is_dedicated, is_fallback, lease).await
            }
            WorkerRequest::ReportAttempt { generation_nonce, .. }
            | WorkerRequest::AllocateSegment { generation_nonce, .. }
                if generation_nonce != self.witnesses.leadership.generation_nonce() =>
            {
                Ok(WorkerResponse::Obsolete)
            }
            WorkerRequest::ReportAttempt { attempt_id, report, .. } => {
                self.dispatcher.send_report(attempt_id, report).await
            }
            WorkerRequest::AllocateSegment { attempt_id, .. } => {
                allocate_segment(&self.witnesses, attempt_id)
                    .await
                    .map(|segment_id| segment_id.map_or(WorkerResponse::Obsolete, WorkerResponse::Segment))
            }
        };
        response.map_err(|NotLeader| ServerError::NotLeader { leader: None })
    }
}

/// Ends the execution of a plan. Unless the term has ended, the round resumes with a new plan.
#[derive(Debug, thiserror::Error)]
enum RoundError {
    #[error(transparent)]
    NotLeader(#[from] NotLeader),
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error("merge task failed repeatedly: {0}")]
    TaskFailed(String),
    #[error("merge command refused (output={0:?})")]
    Refused(MergeOutput),
}

async fn propose_command(
    leadership: &Leadership<ClusterState>,
    command: MergeCommand,
) -> Result<MergeOutput, NotLeader> {
    match leadership.propose(Command::Merge(command)).await? {
        Output::Merge(output) => Ok(output),
        output => unreachable!("a merge command has a merge output (output={output:?})"),
    }
}

/// Servers on disks that lack an allocation would issue its segment ids again, so the witnesses record it first.
async fn propose_allocation(witnesses: &Witnesses, command: MergeCommand) -> Result<MergeOutput, NotLeader> {
    let output = propose_command(&witnesses.leadership, command).await?;
    witnesses.wait_until_recorded().await.map(|()| output)
}

/// Returns `None` if the attempt is closed.
async fn allocate_segment(
    witnesses: &Witnesses,
    attempt_id: AttemptId,
) -> Result<Option<SegmentId>, NotLeader> {
    Ok(match propose_allocation(witnesses, MergeCommand::AllocateSegment(attempt_id)).await? {
        MergeOutput::Segment(segment_id) => Some(segment_id),
        _ => None,
    })
}
