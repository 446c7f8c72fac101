//! One term as leader.
//!
//! A term starts with a blank Raft entry, and its number is that entry's index. Its commands are numbered as they
//! are proposed, and apply only in that order and before the next blank entry. So the commands that take effect are
//! a prefix of those proposed, and outputs arrive in the order of their senders in the queue.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use logmerge_format::Version;
use logmerge_rpc::messages::{RaftPosition, ServedGeneration};
use openraft::alias::WatchReceiverOf;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::WriteOption;
use openraft::{LogIdOptionExt, ReadPolicy};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::leader::get_matched_index;
use crate::network::Peers;
use crate::replica::Shared;
use crate::restart_rule::LogPosition;
use crate::types::{CommandBatch, EntryData, LogId, Raft, RaftId, RaftMetrics, Types, to_position};
use crate::version_change::VersionChange;
use crate::{NotLeader, StateMachine, StateReader};

/// The size at which a batch takes no more commands.
const BATCH_BYTES: usize = 256 << 10;
/// The most batches that Raft holds uncommitted. Commands that arrive meanwhile share the next batch.
const MAX_UNCOMMITTED_BATCHES: usize = 8;
/// Keeps an append request below the limit of a message. A larger command ends the term.
const MAX_COMMAND_BYTES: usize = logmerge_rpc::MAX_FRAME_BYTES / 2;
/// Each failed confirmation has waited for one request timeout, so two make an election timeout.
const MAX_CONFIRMATION_ATTEMPTS: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerHealth {
    pub up: bool,
    /// The running process is a voter, and has the log up to the start of this term and the last membership change.
    pub caught_up: bool,
}

struct QueuedBatch {
    command_count: u64,
    encoded_commands: Vec<u8>,
}

/// Dropping it fails every caller that waits.
struct Queues<Output> {
    batches: VecDeque<QueuedBatch>,
    /// One for each command that is proposed and not applied.
    output_senders: VecDeque<oneshot::Sender<Output>>,
    /// The callers that the next confirmation round answers.
    confirmation_senders: Vec<oneshot::Sender<()>>,
}

struct Term<S: StateMachine> {
    entry: LogId,
    generation_nonce: u64,
    version: Version,
    /// Follows the end of the term.
    version_change: Mutex<Option<VersionChange<S>>>,
    shared: Weak<Shared<S>>,
    first_command_index: u64,
    state: StateReader<S>,
    peers: Arc<Peers>,
    raft_metrics: WatchReceiverOf<Types, RaftMetrics>,
    /// `None` once the term has ended.
    queues: Mutex<Option<Queues<S::Output>>>,
    batch_queued: Notify,
    confirmation_requested: Notify,
    /// On the monotonic clock that includes suspension.
    lease_expiry_nanos: AtomicU64,
    batch_interval_nanos: AtomicU64,
    has_stepped_down: AtomicBool,
    /// A server index.
    preferred_successor: Mutex<Option<u32>>,
    ended: CancellationToken,
}

/// One term as leader. All commands of earlier terms have been applied, or never will be. Cheap to clone.
#[derive(Clone)]
pub struct Leadership<S: StateMachine>(Arc<Term<S>>);

impl<S: StateMachine> Leadership<S> {
    /// Greater than the term of every earlier leadership, on any server.
    pub fn term(&self) -> u64 {
        self.0.entry.index
    }

    /// The cluster's version throughout this term. A command of a later one ends the term instead of being logged.
    pub fn version(&self) -> Version {
        self.0.version
    }

    /// Ends the term. Then raises the version if this server still leads, and the term's last state passes `check_state`.
    pub fn raise_version(
        &self,
        version: Version,
        check_state: impl FnOnce(&S) -> Result<(), String> + Send + 'static,
    ) {
        // `run_term` takes the change after `end` has taken the queues.
        if let Some(_queues) = &*self.0.queues.lock() {
            *self.0.version_change.lock() =
                Some(VersionChange { version, check_state: Box::new(check_state) });
        }
        self.end();
    }

    pub(crate) fn take_version_change(&self) -> Option<VersionChange<S>> {
        self.0.version_change.lock().take()
    }

    /// Sets the least time between Raft entries, which trades commit latency for fewer packets. It starts at zero.
    pub fn set_batch_interval(&self, interval: Duration) {
        self.0.batch_interval_nanos.store(interval.as_nanos() as u64, Ordering::Relaxed);
    }

    /// Sets whether the followers hear of each commit at once, or with the next entry. The latter halves their packets, and
    /// is how a term starts.
    pub fn set_prompt_commit_notices(&self, is_prompt: bool) {
        self.0.peers.has_prompt_commit_notices.store(is_prompt, Ordering::Relaxed);
    }

    pub fn state(&self) -> &StateReader<S> {
        &self.0.state
    }

    /// Whether the log may continue old disks. See [`Self::record_verification`].
    pub fn needs_verification(&self) -> bool {
        self.0.state.0.read().generations.needs_verification
    }

    /// Differs after every restore of the servers' disks, unlike [`Self::term`].
    pub fn generation_nonce(&self) -> u64 {
        self.0.generation_nonce
    }

    pub async fn list_served_generations(&self) -> Vec<ServedGeneration> {
        self.0.state.0.read_async(|applied| applied.generations.served.clone()).await
    }

    /// In seconds since 1970. A checkpoint of an earlier format does not have it.
    pub fn get_last_rollback_time(&self) -> Option<u64> {
        Some(Duration::from_nanos(self.0.state.0.read().generations.last_rollback_time_nanos?).as_secs())
    }

    /// Returns the position of the last applied entry, and the nonce of its generation.
    pub async fn get_applied_position(&self) -> Result<(RaftPosition, u64), NotLeader> {
        let read_position = self.0.state.0.read_async(|applied| {
            let position = to_position(applied.meta.last_log_id);
            (position, applied.generations.get_nonce(position.generation()))
        });
        Some(read_position.await).filter(|_| !self.has_ended()).ok_or(NotLeader)
    }

    /// Queues `command` at once, and returns its output when it has been committed and applied. Dropping the future
    /// does not withdraw the command. After `NotLeader` the command may or may not take effect, but never after
    /// the next term has started, and never without all commands proposed before it.
    pub fn propose(
        &self,
        command: S::Command,
    ) -> impl Future<Output = Result<S::Output, NotLeader>> + Send + use<S> {
        let mut encoded_command = Vec::with_capacity(256);
        if let Err(error) =
            self.version().run_codec(|| postcard::to_extend(&command, &mut encoded_command).map(drop))
        {
            tracing::error!(%error, version = %self.version(), "encode command failed; ending the term");
            self.end();
        }
        let (sender, receiver) = oneshot::channel();
        if encoded_command.len() > MAX_COMMAND_BYTES {
            tracing::error!(
                length_bytes = encoded_command.len(),
                limit_bytes = MAX_COMMAND_BYTES,
                "command is too large; stepping down"
            );
            self.step_down();
        }
        if let Some(queues) = &mut *self.0.queues.lock() {
            match queues.batches.back_mut().filter(|batch| batch.encoded_commands.len() < BATCH_BYTES) {
                Some(batch) => {
                    batch.command_count += 1;
                    batch.encoded_commands.extend_from_slice(&encoded_command);
                }
                None => queues
                    .batches
                    .push_back(QueuedBatch { command_count: 1, encoded_commands: encoded_command }),
            }
            queues.output_senders.push_back(sender);
        }
        self.0.batch_queued.notify_one();
        async move { receiver.await.map_err(|_| NotLeader) }
    }

    /// Reads the applied state, which includes every command whose output has been returned. `reader` blocks
    /// commits, and must not call `read` again.
    pub fn read<T>(&self, reader: impl FnOnce(&S) -> T) -> T {
        self.0.state.read(reader)
    }

    /// Like [`Self::read`], but does not block the thread while commands are being applied.
    pub async fn read_async<T: Send + 'static>(&self, reader: impl FnOnce(&S) -> T + Send + 'static) -> T {
        self.0.state.read_async(reader).await
    }

    /// Succeeds if a quorum confirms, after this call has started, that no later term exists.
    pub async fn confirm_leadership(&self) -> Result<(), NotLeader> {
        let (sender, receiver) = oneshot::channel();
        self.0.queues.lock().as_mut().ok_or(NotLeader)?.confirmation_senders.push(sender);
        self.0.confirmation_requested.notify_one();
        receiver.await.map_err(|_| NotLeader)
    }

    /// Like [`Self::confirm_leadership`], but without a round trip while the leader lease holds. A [`Self::read`]
    /// after either is linearizable; this one assumes that the servers' clock rates differ by less than 20%.
    pub async fn check_leader_lease(&self) -> Result<(), NotLeader> {
        if self.get_time_nanos() < self.0.lease_expiry_nanos.load(Ordering::Acquire) && !self.has_ended() {
            return Ok(());
        }
        self.confirm_leadership().await
    }

    /// Returns when this server is deposed, steps down or stops, or has reached no quorum for an election timeout.
    pub async fn wait_for_end(&self) {
        self.0.ended.cancelled().await;
    }

    pub fn has_ended(&self) -> bool {
        self.0.ended.is_cancelled()
    }

    /// Ends the term, and passes the leadership to another server if one has caught up.
    pub fn step_down(&self) {
        self.0.has_stepped_down.store(true, Ordering::Release);
        self.end();
    }

    /// Like [`Self::step_down`], and prefers the server `successor_index`.
    pub fn transfer_leadership(&self, successor_index: u32) {
        *self.0.preferred_successor.lock() = Some(successor_index);
        self.step_down();
    }

    /// Returns one element for each server index.
    pub fn get_server_health(&self) -> Vec<ServerHealth> {
        let metrics = self.0.raft_metrics.borrow_watched().clone();
        let get_health = |id: &Option<RaftId>| ServerHealth {
            up: id.is_some(),
            caught_up: id.is_some_and(|id| self.has_caught_up(&metrics, id)),
        };
        self.0.peers.live_ids.lock().iter().map(get_health).collect()
    }

    /// Returns the index of the last applied entry, and for each server index that of the last entry that it has stored.
    pub fn get_log_indexes(&self) -> (u64, Vec<u64>) {
        let metrics = self.0.raft_metrics.borrow_watched().clone();
        let get_index = |id: &Option<RaftId>| id.and_then(|id| get_matched_index(&metrics, id)).unwrap_or(0);
        (
            metrics.last_applied.index().unwrap_or(0),
            self.0.peers.live_ids.lock().iter().map(get_index).collect(),
        )
    }

    fn has_caught_up(&self, metrics: &RaftMetrics, id: RaftId) -> bool {
        let membership = &metrics.membership_config;
        membership.get_joint_config().iter().all(|voters| voters.contains(&id))
            && get_matched_index(metrics, id) >= membership.log_id().index().max(Some(self.term()))
    }

    pub(crate) fn select_successor(&self) -> Option<RaftId> {
        let metrics = self.0.raft_metrics.borrow_watched().clone();
        let mut live_ids = self.0.peers.live_ids.lock().clone();
        // In index order, so that leaders that keep stepping down reach every server.
        live_ids.rotate_left(metrics.id.server_index as usize);
        let candidates =
            live_ids.into_iter().skip(1).flatten().filter(|id| self.has_caught_up(&metrics, *id));
        candidates.min_by_key(|id| Some(id.server_index) != *self.0.preferred_successor.lock())
    }

    pub(crate) fn has_stepped_down(&self) -> bool {
        self.0.has_stepped_down.load(Ordering::Acquire)
    }

    /// Makes the term that starts at the applied `entry` the replica's leadership, unless it is already over.
    pub(crate) fn publish(shared: &Arc<Shared<S>>, raft: &Raft<S>, entry: LogId) -> Option<Self> {
        // The lock is held throughout, so that the next blank entry finds this leadership and ends it.
        let applied = shared.applied.read();
        if applied.term != entry.index {
            return None;
        }
        let leadership = Self(Arc::new(Term {
            entry,
            generation_nonce: applied.generations.get_nonce(entry.generation()),
            version: applied.state.get_version(),
            version_change: Mutex::new(None),
            shared: Arc::downgrade(shared),
            first_command_index: applied.command_count + 1,
            state: StateReader(shared.applied.clone()),
            peers: shared.peers.clone(),
            raft_metrics: raft.metrics(),
            queues: Mutex::new(Some(Queues {
                batches: VecDeque::new(),
                output_senders: VecDeque::new(),
                confirmation_senders: Vec::new(),
            })),
            batch_queued: Notify::new(),
            confirmation_requested: Notify::new(),
            lease_expiry_nanos: AtomicU64::new(0),
            batch_interval_nanos: AtomicU64::new(0),
            has_stepped_down: AtomicBool::new(false),
            preferred_successor: Mutex::new(None),
            ended: CancellationToken::new(),
        }));
        shared.peers.has_prompt_commit_notices.store(false, Ordering::Relaxed);
        shared.set_leadership(leadership.clone());
        Some(leadership)
    }

    /// Whether a command is proposed and not applied.
    pub fn has_pending_commands(&self) -> bool {
        self.0.queues.lock().as_ref().is_some_and(|queues| !queues.output_senders.is_empty())
    }

    pub(crate) fn get_shared(&self) -> Result<Arc<Shared<S>>, NotLeader> {
        self.0.shared.upgrade().ok_or(NotLeader)
    }

    pub(crate) fn end(&self) {
        self.0.ended.cancel();
        let _queues = self.0.queues.lock().take();
    }

    pub(crate) fn deliver_outputs(&self, outputs: Vec<S::Output>) {
        let take_senders = |queues: &mut Queues<_>| queues.output_senders.drain(..outputs.len()).collect();
        let senders: Vec<_> = self.0.queues.lock().as_mut().map(take_senders).unwrap_or_default();
        for (sender, output) in senders.into_iter().zip(outputs) {
            let _ = sender.send(output);
        }
    }

    fn get_time_nanos(&self) -> u64 {
        self.0.peers.transport.environment().clock.get_monotonic_time().as_nanos() as u64
    }

    /// Serves proposals and confirmations until the term ends.
    pub(crate) async fn run(&self, raft: &Raft<S>) {
        tokio::select! {
            biased;
            () = self.wait_for_end() => {}
            _ = self.submit_batches(raft) => {}
            _ = self.run_confirmation_rounds(raft) => {}
        }
        self.end();
    }

    async fn take_queued_batch(&self) -> QueuedBatch {
        loop {
            if let Some(queues) = &mut *self.0.queues.lock()
                && let Some(batch) = queues.batches.pop_front()
            {
                return batch;
            }
            self.0.batch_queued.notified().await;
        }
    }

    async fn submit_batches(&self, raft: &Raft<S>) -> Result<(), NotLeader> {
        let submit = |batch: CommandBatch| async move {
            let option = WriteOption::expect_leader(self.0.entry.leader_id);
            let result = raft.client_write_many([EntryData::Commands(batch.clone())], option).await;
            result.map(|result| (batch, result)).map_err(|_| NotLeader)
        };
        let mut next_command_index = self.0.first_command_index;
        let mut uncommitted: VecDeque<(CommandBatch, futures::stream::BoxStream<_>)> = VecDeque::new();
        let mut next_batch_time = Instant::now();
        let convert_timer_error = |error| {
            tracing::error!(%error, "timer failed; ending the term");
            NotLeader
        };
        let executor = self.0.peers.transport.environment().executor;
        let mut timer = executor.create_timer().map_err(convert_timer_error)?;
        loop {
            let has_capacity = uncommitted.len() < MAX_UNCOMMITTED_BATCHES;
            let delay = timer.sleep(next_batch_time.saturating_duration_since(Instant::now()));
            let next_batch = async move {
                delay.await.map_err(convert_timer_error)?;
                Ok(self.take_queued_batch().await)
            };
            tokio::select! {
                biased;
                Some(result) = async { Some(uncommitted.front_mut()?.1.next().await) } => {
                    if let Some(Ok(Ok(_))) = result {
                        uncommitted.pop_front();
                        continue;
                    }
                    // openraft refuses writes while its lease has expired, which a short delay can cause.
                    self.confirm_leadership().await?;
                    for (batch, _) in std::mem::take(&mut uncommitted) {
                        uncommitted.push_back(submit(batch).await?);
                    }
                }
                batch = next_batch, if has_capacity => {
                    let QueuedBatch { command_count, encoded_commands } = batch?;
                    if encoded_commands.len() < BATCH_BYTES {
                        let interval_nanos = self.0.batch_interval_nanos.load(Ordering::Relaxed);
                        next_batch_time = Instant::now() + Duration::from_nanos(interval_nanos);
                    }
                    let batch = CommandBatch {
                        term: self.term(),
                        first_command_index: next_command_index,
                        command_count,
                        encoded_commands: encoded_commands.into_boxed_slice().into(),
                    };
                    next_command_index += command_count;
                    uncommitted.push_back(submit(batch).await?);
                }
            }
        }
    }

    /// Runs a round for the callers that wait, and often enough to extend the lease before it expires.
    async fn run_confirmation_rounds(&self, raft: &Raft<S>) -> Result<(), NotLeader> {
        let timeouts = self.0.peers.timeouts;
        let lease_nanos = timeouts.read_lease.as_nanos() as u64;
        loop {
            let senders =
                std::mem::take(&mut self.0.queues.lock().as_mut().ok_or(NotLeader)?.confirmation_senders);
            let start_nanos = self.confirm_with_quorum(raft).await?;
            self.0.lease_expiry_nanos.store(start_nanos + lease_nanos, Ordering::Release);
            let sender_count = senders.len();
            for sender in senders {
                let _ = sender.send(());
            }
            // The renewals of hundreds of clients would otherwise keep a round in flight at all times.
            if sender_count > 1 {
                tokio::time::sleep(timeouts.retry_interval / 4).await;
            }
            let _ = timeout(
                timeouts.poll_interval.min(timeouts.read_lease / 2),
                self.0.confirmation_requested.notified(),
            )
            .await;
        }
    }

    /// Returns a time before the heartbeats that a quorum has acknowledged were sent.
    async fn confirm_with_quorum(&self, raft: &Raft<S>) -> Result<u64, NotLeader> {
        for _ in 0..MAX_CONFIRMATION_ATTEMPTS {
            let start_nanos = self.get_time_nanos();
            // openraft's own timeout does not fire while it waits for the disk.
            let confirmation = raft.get_read_linearizer(ReadPolicy::ReadIndex);
            if let Ok(Ok(linearizer)) = timeout(self.0.peers.timeouts.request, confirmation).await
                && linearizer.noop_log_id().leader_id == self.0.entry.leader_id
            {
                return Ok(start_nanos);
            }
        }
        Err(NotLeader)
    }
}
