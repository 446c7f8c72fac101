//! Client sessions for one term as leader: leases, lock recovery, locks and credit.

mod admission;
mod held_releases;
mod lease;
mod moved_directories;
mod outbox;
mod soft_state;
mod stream;
mod validation;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_format::ClientId;
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::messages::{ClientMessage, ContendedDirectory, CreditKind, ServerMessage};
use logmerge_rpc::{StreamReceiver, StreamSender};
use logmerge_runtime::{Counter, Environment, Gauge};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use self::admission::ClusterLoad;
pub(crate) use self::admission::{compute_cut_limit, compute_merge_reserve};
use self::lease::Lease;
use self::soft_state::{SoftState, StreamError, StreamId};
use crate::state::{ClusterState, Command, Output};

/// With relayed sessions, unpaced Raft entries would be 40% of the leader's packets.
const RELAYED_BATCH_INTERVAL: Duration = Duration::from_millis(2);
const TIMER_TICKS_PER_LEASE: u32 = 100;
/// Streams are not read while this many messages wait for the soft state.
const MAX_INBOX_MESSAGES: usize = 1024;
/// Messages that are handled in one hold of the mutex.
const MAX_BATCH_MESSAGES: usize = 16;

/// Repeating the panic in a stream's task stops the server, whose soft state may be inconsistent.
const HANDLER_PANIC: &str = "the message handler has panicked";

type StateUpdate = Box<dyn FnOnce(&mut SoftState) + Send>;

struct Context {
    environment: Environment,
    leadership: Leadership<ClusterState>,
    state: Mutex<SoftState>,
    /// Each stream holds a clone.
    stream_counter: Arc<()>,
    inbox: mpsc::Sender<StateUpdate>,
    /// [`ClusterLoad::stored_bytes`].
    stored_bytes: AtomicU64,
    /// Copied from admission at each tick, so that store reports do not block their threads on `state`.
    is_space_requested: AtomicBool,
    message_count: Counter,
    grant_count: Counter,
    revocation_count: Counter,
}

impl Context {
    fn get_time(&self) -> Duration {
        self.environment.clock.get_monotonic_time()
    }

    /// Streams count too, since clients that start together all connect before the first is registered.
    fn needs_relays(&self) -> bool {
        let (settings, client_count) =
            (&self.environment.settings, self.leadership.read(|state| state.get_clients().len()));
        let other_stream_count = Arc::strong_count(&self.stream_counter).saturating_sub(2);
        settings.relay_sessions && client_count.max(other_stream_count) >= settings.direct_session_limit
    }

    fn read_load(&self) -> ClusterLoad {
        self.leadership.read(|state| ClusterLoad {
            backlog: state.get_backlog_status(),
            used_bytes: state.get_used_bytes(),
            stored_bytes: self.stored_bytes.load(Ordering::Relaxed),
            capacity_bytes: state.get_capacity_bytes(),
            is_merge_paused: state.is_merge_paused(),
        })
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut SoftState) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state);
        let outboxes = state.dispatch_messages();
        drop(state);
        outboxes.iter().for_each(|outbox| outbox.wake_stream());
        result
    }

    /// The client's locks are freed only after the fence applies, since its last commit may precede the fence.
    async fn fence_client(&self, client_id: ClientId) -> Result<(), NotLeader> {
        let output = self.leadership.propose(Command::FenceClient { client_id }).await?;
        let Output::Fenced { last_applied_transaction } = output else {
            unreachable!("FenceClient returned {output:?}")
        };
        // Removing a client scans every group that it has locked, and hundreds may unmount at once.
        self.run_update(move |state| state.remove_client(client_id, last_applied_transaction)).await;
        Ok(())
    }

    /// Queues `update` behind the stream's earlier ones.
    async fn queue_update(
        &self,
        stream: StreamId,
        update: impl FnOnce(&mut SoftState) -> Result<(), StreamError> + Send + 'static,
    ) {
        let update = Box::new(move |state: &mut SoftState| {
            // After any other error the stream's outbox is already closed.
            if let Err(StreamError::Protocol(reason)) = update(state) {
                state.evict_stream_client(stream, &reason);
            }
        });
        self.inbox.send(update).await.expect(HANDLER_PANIC);
    }

    /// Like `queue_update`, and waits for the result.
    async fn run_update<T: Send + 'static>(
        &self,
        update: impl FnOnce(&mut SoftState) -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        self.inbox.send(Box::new(move |state| drop(sender.send(update(state))))).await.expect(HANDLER_PANIC);
        result.await.expect(HANDLER_PANIC)
    }

    /// Called at the first refused commit. Waiting for the timer would refuse the commits of a whole tick.
    async fn announce_cut(&self, stream: StreamId) {
        let tree_id = self.leadership.read(ClusterState::last_finalized_tree_id);
        self.queue_update(stream, move |state| {
            state.announce_cut(tree_id);
            Ok(())
        })
        .await;
    }

    /// One task handles the frequent messages of all streams. Streams that took the mutex themselves would block their
    /// threads on it, and move the lock table from core to core.
    async fn handle_messages(self: Arc<Self>, mut inbox: mpsc::Receiver<StateUpdate>) {
        let busy_nanos: Counter = self
            .environment
            .metrics
            .register_metric("lock_busy_nanoseconds", "Time spent on lock messages, by one thread");
        let mut batch = Vec::new();
        while inbox.recv_many(&mut batch, MAX_BATCH_MESSAGES).await > 0 {
            let start_time = self.get_time();
            self.update_state(|state| batch.drain(..).for_each(|update| update(state)));
            busy_nanos.inc_by((self.get_time().saturating_sub(start_time)).as_nanos() as u64);
        }
    }

    async fn run_timers(self: Arc<Self>, merge_request: Arc<Notify>) {
        let metrics = &self.environment.metrics;
        let range_count: Gauge = metrics.register_metric("lock_ranges", "Key ranges that clients hold");
        let waiter_count: Gauge = metrics.register_metric("lock_waiters", "Lock requests that are waiting");
        let mut interval = tokio::time::interval(self.environment.settings.lease / TIMER_TICKS_PER_LEASE);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut fences = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = fences.next() => continue,
                _ = interval.tick() => {}
            }
            self.leadership.set_batch_interval(if self.needs_relays() {
                RELAYED_BATCH_INTERVAL
            } else {
                Duration::ZERO
            });
            let (load, tree_id) =
                (self.read_load(), self.leadership.read(ClusterState::last_finalized_tree_id));
            let due = self.update_state(|state| {
                let due = state.advance_time(self.get_time(), &load, tree_id);
                range_count.set(state.locks.count_ranges() as i64);
                waiter_count.set(state.locks.count_waiters() as i64);
                self.is_space_requested
                    .fetch_or(std::mem::take(&mut state.admission.is_space_requested), Ordering::Relaxed);
                if std::mem::take(&mut state.admission.is_merge_requested) {
                    merge_request.notify_one();
                }
                due
            });
            for client_id in due {
                tracing::warn!(client_id = client_id.0, "fencing a client whose lease expired");
                fences.push(self.fence_client(client_id));
            }
        }
    }
}

pub(crate) struct SessionService {
    context: Arc<Context>,
    _timers: AbortOnDropHandle<()>,
    _message_handler: AbortOnDropHandle<()>,
}

impl SessionService {
    /// `merge_request` is notified when admission needs an immediate merge round.
    pub fn start(
        environment: Environment,
        leadership: Leadership<ClusterState>,
        merge_request: Arc<Notify>,
    ) -> Self {
        let registered =
            leadership.read(|state| state.get_clients().map(|(client_id, _)| client_id).collect());
        let state = SoftState::new(&environment.settings, registered, environment.clock.get_monotonic_time());
        let metrics = &environment.metrics;
        let (inbox, inbox_receiver) = mpsc::channel(MAX_INBOX_MESSAGES);
        let context = Arc::new(Context {
            inbox,
            stream_counter: Arc::default(),
            state: Mutex::new(state),
            stored_bytes: AtomicU64::new(0),
            is_space_requested: AtomicBool::new(false),
            message_count: metrics.register_metric("session_messages", "Messages received from clients"),
            grant_count: metrics.register_metric("lock_grants", "Lock requests granted"),
            revocation_count: metrics.register_metric("lock_revocations", "Lock revocations sent"),
            environment,
            leadership,
        });
        let timers = tokio::spawn(context.clone().run_timers(merge_request));
        let message_handler = tokio::spawn(context.clone().handle_messages(inbox_receiver));
        Self {
            context,
            _message_handler: AbortOnDropHandle::new(message_handler),
            _timers: AbortOnDropHandle::new(timers),
        }
    }

    /// Serves one stream until it, or this leadership, ends.
    pub async fn serve_session(
        &self,
        sender: StreamSender<ServerMessage, ClientMessage>,
        receiver: StreamReceiver<ClientMessage>,
    ) {
        let _counted = self.context.stream_counter.clone();
        stream::serve_stream(&self.context, sender, receiver).await;
    }

    /// Stops the client's renewals, so that it is fenced at expiry. Returns whether it is registered.
    pub fn evict_client(&self, client_id: ClientId) -> bool {
        self.context.update_state(|state| state.get_lease(client_id).map(Lease::stop_renewals)).is_some()
    }

    /// Returns whether space has been short since the last call.
    pub fn update_stored_bytes(&self, stored_bytes: u64) -> bool {
        self.context.stored_bytes.store(stored_bytes, Ordering::Relaxed);
        self.context.is_space_requested.swap(false, Ordering::Relaxed)
    }

    /// Returns the time since the client's last renewal.
    pub fn get_lease_age(&self, client_id: ClientId) -> Option<Duration> {
        Some(self.context.state.lock().get_lease(client_id)?.get_age(self.context.get_time()))
    }

    pub fn list_contended_directories(&self) -> Vec<ContendedDirectory> {
        self.context.state.lock().locks.list_contended_directories()
    }

    pub fn get_throttled_count(&self) -> u64 {
        self.context.state.lock().admission.throttled_count
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.context.read_load().get_available_bytes(CreditKind::Data)
    }
}
