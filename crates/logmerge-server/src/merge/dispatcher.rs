//! Connects workers to the [`TaskTable`].
//!
//! A poll waits in a channel that is read only while a task can start. So an idle worker costs the leader one
//! request and one timer per poll timeout, and a new task wakes one worker.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{AttemptId, SegmentId};
use logmerge_merge::check_task_output;
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::messages::{Assignment, AttemptReport, AttemptResult, MergeTarget, WorkerResponse};
use logmerge_runtime::{Counter, Environment};
use logmerge_state::{ClusterState, EVENT_TARGET, SegmentKind, WorkTotals, WriteError, Writer, format_node};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep_until, timeout};

use super::policy::{MAX_TASK_FAILURES, Timeouts, compute_space_budget};
use super::task_table::{CompletedParent, TaskTable};
use super::{MergeCommand, MergeOutput, RoundError, propose_allocation, propose_command};
use crate::server::Witnesses;

/// Further requests wait in their handlers, in arrival order.
const CHANNEL_CAPACITY: usize = 64;
/// Attempts are opened ahead, so that most assignments wait for no Raft commit.
const MAX_SPARE_ATTEMPTS: usize = 64;

/// A server's worker gets tasks after this many leases without a poll by another worker, and for this many after an attempt
/// has failed or expired: a worker that polls may be unable to work.
const FALLBACK_DELAY_LEASES: u32 = 3;

type Reply = oneshot::Sender<WorkerResponse>;

struct TaskPoll {
    worker_name: String,
    reply: Reply,
}

struct Report {
    attempt_id: AttemptId,
    report: AttemptReport,
    reply: Reply,
}

enum Event {
    Tick,
    MergeRequested,
    Report(Report),
    /// A task can start, and no attempt is open for it.
    AttemptNeeded,
    Poll {
        poll: TaskPoll,
        task_index: usize,
    },
}

pub(super) struct DispatcherHandle {
    timeouts: Timeouts,
    /// Of a worker that is not a fallback.
    last_poll_time: parking_lot::Mutex<Instant>,
    last_failure_time: watch::Receiver<Option<Instant>>,
    dedicated_polls: mpsc::Sender<TaskPoll>,
    mount_polls: mpsc::Sender<TaskPoll>,
    reports: mpsc::Sender<Report>,
}

async fn call_dispatcher<T>(
    channel: &mpsc::Sender<T>,
    create_request: impl FnOnce(Reply) -> T,
) -> Result<WorkerResponse, NotLeader> {
    let (reply, response) = oneshot::channel();
    channel.send(create_request(reply)).await.map_err(|_| NotLeader)?;
    response.await.map_err(|_| NotLeader)
}

impl DispatcherHandle {
    /// An assignment that races with the timeout is lost, like one lost on the network, and its task is duplicated.
    pub async fn poll_task(
        &self,
        worker_name: String,
        is_dedicated: bool,
        is_fallback: bool,
        worker_lease: Duration,
    ) -> Result<WorkerResponse, NotLeader> {
        let poll_timeout = self.timeouts.get_poll_timeout(worker_lease);
        let is_recent = |time: Instant| time.elapsed() < self.timeouts.lease * FALLBACK_DELAY_LEASES;
        if !is_fallback {
            *self.last_poll_time.lock() = Instant::now();
        } else if is_recent(*self.last_poll_time.lock())
            && !self.last_failure_time.borrow().is_some_and(is_recent)
        {
            tokio::time::sleep(poll_timeout).await;
            return Ok(WorkerResponse::NoTask);
        }
        let channel = if is_dedicated { &self.dedicated_polls } else { &self.mount_polls };
        let call = call_dispatcher(channel, |reply| TaskPoll { worker_name, reply });
        timeout(poll_timeout, call).await.unwrap_or(Ok(WorkerResponse::NoTask))
    }

    pub async fn send_report(
        &self,
        attempt_id: AttemptId,
        report: AttemptReport,
    ) -> Result<WorkerResponse, NotLeader> {
        call_dispatcher(&self.reports, |reply| Report { attempt_id, report, reply }).await
    }
}

pub(super) struct Dispatcher {
    pub table: TaskTable,
    /// The space that the intermediate trees of the current round take.
    pub intermediate_bytes: u64,
    /// The work completed since the last splice.
    pub totals: WorkTotals,
    leadership: Leadership<ClusterState>,
    witnesses: Arc<Witnesses>,
    timeouts: Timeouts,
    ticks: Interval,
    merge_request: Arc<Notify>,
    dedicated_polls: mpsc::Receiver<TaskPoll>,
    mount_polls: mpsc::Receiver<TaskPoll>,
    reports: mpsc::Receiver<Report>,
    spare_attempts: std::vec::IntoIter<(AttemptId, SegmentId)>,
    last_failure_time: watch::Sender<Option<Instant>>,
    started_count: Counter,
    abandoned_count: Counter,
}

impl Dispatcher {
    pub fn new(
        witnesses: Arc<Witnesses>,
        environment: &Environment,
        merge_request: Arc<Notify>,
    ) -> (Self, DispatcherHandle) {
        let timeouts = Timeouts { lease: environment.settings.lease };
        let mut ticks = interval(timeouts.get_tick_interval());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (dedicated_sender, dedicated_polls) = mpsc::channel(CHANNEL_CAPACITY);
        let (mount_sender, mount_polls) = mpsc::channel(CHANNEL_CAPACITY);
        let (report_sender, reports) = mpsc::channel(CHANNEL_CAPACITY);
        let metrics = &environment.metrics;
        let dispatcher = Self {
            table: TaskTable::default(),
            intermediate_bytes: 0,
            totals: WorkTotals::default(),
            leadership: witnesses.leadership.clone(),
            witnesses,
            timeouts,
            ticks,
            merge_request,
            dedicated_polls,
            mount_polls,
            reports,
            spare_attempts: Default::default(),
            last_failure_time: watch::Sender::default(),
            started_count: metrics
                .register_metric("merge_started_attempts", "Task attempts given to workers"),
            abandoned_count: metrics
                .register_metric("merge_abandoned_attempts", "Task attempts whose output was freed"),
        };
        let handle = DispatcherHandle {
            timeouts,
            last_poll_time: Instant::now().into(),
            last_failure_time: dispatcher.last_failure_time.subscribe(),
            dedicated_polls: dedicated_sender,
            mount_polls: mount_sender,
            reports: report_sender,
        };
        (dispatcher, handle)
    }

    /// Discards the soft state of a round, after a command has closed all attempts.
    pub fn reset_round(&mut self) {
        self.table = TaskTable::default();
        self.intermediate_bytes = 0;
        self.spare_attempts = Default::default();
    }

    pub fn get_budget_bytes(&self) -> u64 {
        self.leadership.read(compute_space_budget).saturating_sub(self.intermediate_bytes)
    }

    /// Returns an unused open attempt and its first segment.
    pub async fn open_attempt(&mut self) -> Result<(AttemptId, SegmentId), RoundError> {
        loop {
            if let Some(attempt) = self.spare_attempts.next() {
                return Ok(attempt);
            }
            self.open_spare_attempts().await?;
        }
    }

    async fn open_spare_attempts(&mut self) -> Result<(), RoundError> {
        // One more than the tasks need, for the splice.
        let attempt_count = (self.table.count_queued_tasks() + 1).min(MAX_SPARE_ATTEMPTS) as u8;
        match propose_allocation(&self.witnesses, MergeCommand::OpenAttempts { attempt_count }).await? {
            MergeOutput::Attempts(attempts) => self.spare_attempts = attempts.into_iter(),
            output => return Err(RoundError::Refused(output)),
        }
        Ok(())
    }

    /// Serves workers until `future` is ready.
    pub async fn serve_until<T>(&mut self, future: impl Future<Output = T>) -> Result<T, RoundError> {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                biased;
                output = &mut future => return Ok(output),
                event = self.receive_event() => self.handle_event(event).await?,
            }
        }
    }

    /// Serves workers until some parents are due for a splice.
    pub async fn wait_for_batch(&mut self) -> Result<Vec<CompletedParent>, RoundError> {
        loop {
            if let Some(batch) = self.table.take_splice_batch(self.get_budget_bytes()) {
                return Ok(batch);
            }
            let event = self.receive_event().await;
            self.handle_event(event).await?;
        }
    }

    /// Cancel-safe.
    async fn receive_event(&mut self) -> Event {
        let is_paused = self.leadership.read(ClusterState::is_merge_paused);
        let task_index = self.table.select_task(self.get_budget_bytes()).filter(|_| !is_paused);
        let receive_poll = async {
            let task_index = task_index?;
            if let Some(start_time) = self.table.get_start_time(task_index, Instant::now()) {
                sleep_until(start_time).await;
            }
            // The oldest poll is close to its timeout, so it must not wait for a Raft commit.
            if self.spare_attempts.len() == 0 {
                return Some(Event::AttemptNeeded);
            }
            let (mut preferred_polls, mut other_polls) = (&mut self.dedicated_polls, &mut self.mount_polls);
            if !self.table.prefers_dedicated_worker(task_index) {
                std::mem::swap(&mut preferred_polls, &mut other_polls);
            }
            let poll = tokio::select! {
                biased;
                poll = preferred_polls.recv() => poll?,
                poll = other_polls.recv() => poll?,
            };
            Some(Event::Poll { poll, task_index })
        };
        tokio::select! {
            biased;
            _ = self.ticks.tick() => Event::Tick,
            Some(report) = self.reports.recv() => Event::Report(report),
            () = self.merge_request.notified(), if self.table.pacing.is_some() => Event::MergeRequested,
            Some(event) = receive_poll => event,
        }
    }

    async fn handle_event(&mut self, event: Event) -> Result<(), RoundError> {
        match event {
            Event::Tick => self.table.handle_tick(Instant::now(), self.timeouts),
            Event::MergeRequested => {
                self.table.pacing = None;
                // The request is also for the trees after this round's cut.
                self.merge_request.notify_one();
            }
            Event::Report(report) => self.handle_report(report)?,
            Event::AttemptNeeded => self.open_spare_attempts().await?,
            Event::Poll { poll, .. } if poll.reply.is_closed() => {}
            Event::Poll { poll, task_index } => self.assign_task(poll, task_index).await?,
        }
        let mut attempt_ids = Vec::new();
        for (attempt_id, reason) in self.table.take_abandoned_attempts() {
            tracing::info!(target: EVENT_TARGET, event = "attempt_abandoned", attempt_id = attempt_id.0, reason);
            self.abandoned_count.inc();
            if matches!(reason, "failed" | "expired") {
                self.last_failure_time.send_replace(Some(Instant::now()));
            }
            attempt_ids.push(attempt_id);
        }
        if !attempt_ids.is_empty() {
            propose_command(&self.leadership, MergeCommand::CloseAttempts(attempt_ids)).await?;
        }
        Ok(())
    }

    async fn assign_task(&mut self, poll: TaskPoll, task_index: usize) -> Result<(), RoundError> {
        let (attempt_id, segment_id) = self.open_attempt().await?;
        let mut task = self.table.start_attempt(task_index, attempt_id, Instant::now());
        task.discarded_ids =
            self.leadership.read(|state| state.round.discarded_log_nodes.keys().copied().collect());
        let (cut_number, map_epoch) =
            self.leadership.read(|state| (state.round.get_cut_number(), state.cluster_map().epoch));
        tracing::info!(
            target: EVENT_TARGET,
            event = "attempt",
            attempt_id = attempt_id.0,
            cut_number,
            worker = poll.worker_name,
            parent = match task.target {
                MergeTarget::MainTree { parent, .. } => format_node(parent),
                MergeTarget::IntermediateTree => "intermediate".to_owned(),
            },
            range = ?task.input_range,
            input_count = task.inputs.len(),
        );
        self.started_count.inc();
        let generation_nonce = self.leadership.generation_nonce();
        let node_format = self.leadership.version().get_node_format();
        let assignment =
            Assignment { attempt_id, generation_nonce, segment_id, map_epoch, task, node_format };
        let _ = poll.reply.send(WorkerResponse::Assignment(Box::new(assignment)));
        Ok(())
    }

    fn handle_report(&mut self, Report { attempt_id, report, reply }: Report) -> Result<(), RoundError> {
        let now = Instant::now();
        let Some(target) = self.table.renew_attempt(attempt_id, now) else {
            let _ = reply.send(WorkerResponse::Obsolete);
            return Ok(());
        };
        let _ = reply.send(WorkerResponse::Accepted);
        let outcome = match report {
            AttemptReport::Running => return Ok(()),
            AttemptReport::Failed(error) => Err(error),
            AttemptReport::Completed(result) => check_task_output(target, &result.nodes)
                .and_then(|()| self.leadership.read(|state| check_writes(state, attempt_id, &result)))
                .map(|()| result),
        };
        match outcome {
            Ok(result) => {
                let (node_count, read_bytes) = (result.nodes.len(), result.read_bytes);
                let edit_count: usize = result.nodes.iter().map(|child| child.delta.edits().len()).sum();
                tracing::info!(target: EVENT_TARGET, event = "attempt_completed", attempt_id = attempt_id.0, node_count, edit_count, read_bytes);
                self.totals.task_count += 1;
                self.totals.read_bytes = self.totals.read_bytes.saturating_add(read_bytes);
                self.totals.add_writes(&result.writes);
                self.table.complete_attempt(attempt_id, result, now);
            }
            Err(error) => {
                tracing::warn!(attempt_id = attempt_id.0, error, "merge attempt failed");
                if self.table.fail_attempt(attempt_id, now, self.timeouts) >= MAX_TASK_FAILURES {
                    return Err(RoundError::TaskFailed(error));
                }
            }
        }
        Ok(())
    }
}

/// An invalid result fails only its own attempt here, where in a splice it would fail the batch. A stale epoch is
/// left to the splice, which has to handle it in any case.
fn check_writes(state: &ClusterState, attempt_id: AttemptId, result: &AttemptResult) -> Result<(), String> {
    let writer = Writer::Attempt(attempt_id);
    match state.ledger.check_writes(state.cluster_map(), writer, SegmentKind::Merge, &result.writes) {
        Ok(()) | Err(WriteError::StaleEpoch) => Ok(()),
        Err(WriteError::Invalid(reason)) => Err(reason),
    }
}
