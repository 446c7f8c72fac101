//! Answers requests about projects, and recounts usage whenever the table needs it.
//!
//! A recount sums the inodes of a [held snapshot](super::snapshots) on a thread of its own, while commits continue. It is soft state:
//! the next leader starts it again.

use std::error::Error;
use std::sync::Arc;

use logmerge_btree::{MergedCursor, NodeReader};
use logmerge_format::{BlockError, FixedValue, InodeValue, Key, KeyKind, KeyRange, NodeRef, Version};
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{ProjectRequest, ServerError, ServerResponse, SnapshotRequest};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_state::{ClusterState, Command, UsageCommand, UsageCorrection, UsageTotals};
use logmerge_store::BlockClient;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Leader;

const READAHEAD_BYTES: usize = 8 << 20;
/// The state is polled this often in a lease.
const POLL_DIVISOR: u32 = 10;
/// An overflowed table is examined once in this many leases, since that reads all of it.
const OVERFLOW_POLL_LEASES: u32 = 6;

/// Sums the inodes of the trees `roots`.
async fn count_usage(
    transport: Transport,
    nonce: u64,
    roots: Vec<NodeRef>,
) -> Result<UsageTotals, BlockError> {
    let blocks = BlockClient::new(transport.clone(), ServerClient::new(transport));
    blocks.set_generation_nonce(nonce);
    let (reader, keys) = (NodeReader::new(Arc::new(blocks)), KeyRange::new(Key::minimum(), Key::maximum()));
    let mut cursor = MergedCursor::open(&reader, roots, &keys, READAHEAD_BYTES).await?;
    let mut totals = UsageTotals::default();
    while let Some(item) = cursor.next_item().await? {
        // A value that does not decode is charged to nobody, and `fsck` reports it.
        if item.key.kind() == Some(KeyKind::Inode)
            && let Some(Ok(inode)) = item.value.map(|value| InodeValue::decode(&value))
        {
            inode.iter_charges().for_each(|(id, usage)| totals.add_delta(id, usage));
        }
    }
    Ok(totals)
}

/// Until the fence that ends a discard, clients can commit deltas that are relative to discarded items.
fn is_recount_due(state: &ClusterState) -> bool {
    !state.is_usage_exact() && !state.needs_discard_fence
}

impl Leader {
    pub(super) async fn handle_project_request(
        &self,
        request: ProjectRequest,
    ) -> Result<ServerResponse, ServerError> {
        let command = match request {
            ProjectRequest::List | ProjectRequest::Find(_) => None,
            ProjectRequest::Add(directory) => Some(UsageCommand::AddProject(directory)),
            ProjectRequest::SetAssigned(project_id, is_assigned) => {
                Some(UsageCommand::SetProjectAssigned(project_id, is_assigned))
            }
            ProjectRequest::Remove(project_id) => Some(UsageCommand::RemoveProject(project_id)),
        };
        if let Some(command) = command {
            if self.leadership.version() < Version::USAGE {
                return Err(ServerError::NotLeader { leader: None });
            }
            self.propose_command(Command::Usage(command)).await?;
        }
        let state = self.read_confirmed_state().await?;
        Ok(ServerResponse::Projects(match request {
            ProjectRequest::List => state.iter_projects().collect(),
            ProjectRequest::Find(directory) | ProjectRequest::Add(directory) => Vec::from_iter(
                state.find_project_id(directory).and_then(|id| Some((id, state.get_project(id)?))),
            ),
            ProjectRequest::SetAssigned(..) | ProjectRequest::Remove(_) => Vec::new(),
        }))
    }

    pub(super) async fn maintain_usage(&self) -> Result<(), NotLeader> {
        let mut overflow_poll_time = Instant::now();
        while self.leadership.version() >= Version::USAGE {
            sleep(self.lease() / POLL_DIVISOR).await;
            if self.leadership.read_async(is_recount_due).await {
                self.recount_usage().await?;
            } else if overflow_poll_time.elapsed() >= self.lease() * OVERFLOW_POLL_LEASES {
                overflow_poll_time = Instant::now();
                let totals = self.leadership.read_async(|state| state.get_usage_totals().cloned()).await;
                if totals.is_some_and(|totals| totals.would_gain_from_recount()) {
                    self.leadership.propose(Command::Usage(UsageCommand::Reset)).await?;
                }
            }
        }
        Ok(())
    }

    async fn recount_usage(&self) -> Result<(), NotLeader> {
        let (snapshot_id, start_time) = (self.transport.environment().random.generate_u64(), Instant::now());
        tracing::info!("counting usage");
        let result = self.compute_correction(snapshot_id).await;
        self.handle_snapshot_request(snapshot_id, SnapshotRequest::Release).await.ok();
        match result {
            Ok(Some(correction)) => {
                self.leadership.propose(Command::Usage(UsageCommand::Correct(correction))).await?;
                tracing::info!(duration = ?start_time.elapsed(), "counted usage");
            }
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(%error, "count usage failed; retrying");
                sleep(start_time.elapsed().max(self.lease())).await;
            }
        }
        Ok(())
    }

    /// Returns `None` if the table was reset meanwhile, or the snapshot was lost at once.
    async fn compute_correction(
        &self,
        snapshot_id: u64,
    ) -> Result<Option<UsageCorrection>, Box<dyn Error + Send + Sync>> {
        self.handle_snapshot_request(snapshot_id, SnapshotRequest::Create).await?;
        let Some(state) = self.held_snapshots.lock().get_state(snapshot_id) else { return Ok(None) };
        let epoch = state.usage_epoch();
        let hold_snapshot = async {
            while self.leadership.read_async(ClusterState::usage_epoch).await == epoch {
                // If the snapshot is lost, a read fails or the count is still right.
                self.handle_snapshot_request(snapshot_id, SnapshotRequest::Renew).await.ok();
                sleep(self.lease() / POLL_DIVISOR).await;
            }
        };
        let (transport, nonce) = (self.transport.clone(), self.leadership.generation_nonce());
        let thread = transport.environment().executor.start_thread("recount")?;
        let count = AbortOnDropHandle::new(thread.handle().spawn(async move {
            let roots = state.get_log_trees().map(|(_, tree)| tree.root).chain(state.main_root).collect();
            count_usage(transport, nonce, roots).await.map(|totals| state.compute_usage_correction(&totals))
        }));
        tokio::select! {
            biased;
            () = hold_snapshot => Ok(None),
            result = count => Ok(Some(result??)),
        }
    }
}
