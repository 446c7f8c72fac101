//! Client sessions for one term as leader: leases, commits, credit and advisory locks.

mod admission;
mod commit_barrier;
mod fenced_holdings;
mod intents;
mod lease;
mod outages;
mod quotas;
pub(crate) mod receive_progress;
mod reference_clock;
mod relay_policy;
mod silent_clients;
mod snapshot_creation;
mod soft_state;
mod store_partitions;
mod stream;
mod sweeps;
mod validation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_format::{ClientId, StoreId, Version};
use logmerge_raft::{Leadership, NotLeader, StateReader};
use logmerge_rpc::messages::{
    BlockingClient, ClientMessage, ClientRefusal, ClientRegistration, ContendedDirectory, CreditKind,
    MAX_BLOCKING_CLIENTS, ProcessIdentity, ServerMessage, StorePartition, SweepPermit, WitnessRecord,
};
use logmerge_rpc::{StreamReceiver, StreamSender};
use logmerge_runtime::{Counter, DurationHistogram, Environment, HashMap};
use logmerge_state::{ClusterState, Command, LockHistoryCommand, Output};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use self::admission::ClusterLoad;
pub(crate) use self::admission::{
    compute_available_bytes, compute_claimed_bytes, compute_cut_limit, compute_merge_reserve,
    compute_snapshot_reserve,
};
use self::lease::{Lease, SharedLease};
use self::quotas::QuotaEvent;
use self::relay_policy::RelayPolicy;
pub(crate) use self::snapshot_creation::{CreationError, SnapshotOrigin};
use self::soft_state::SoftState;
use crate::server::{ServerContext, Witnesses};
use crate::shards::ShardCoordinator;

const TIMER_TICKS_PER_LEASE: u32 = 100;

struct Context {
    environment: Environment,
    leadership: Leadership<ClusterState>,
    state: Mutex<SoftState>,
    cluster_state: StateReader<ClusterState>,
    shards: Arc<ShardCoordinator>,
    witnesses: Arc<Witnesses>,
    intents: intents::Intents,
    /// Ends the detached tasks with the service, since a seal can wait indefinitely.
    stop_token: CancellationToken,
    /// Of the registered clients. Streams renew them without waiting for `state`.
    leases: Mutex<HashMap<ClientId, SharedLease>>,
    fenced_clients: Mutex<silent_clients::FencedClients>,
    /// The registered clients whose host seems to have restarted. A renewal shows that two hosts have one name instead.
    rebooted_ids: Mutex<BTreeSet<ClientId>>,
    lock_history_update_needed: Notify,
    /// Held for writing while no client may register.
    registration_lock: tokio::sync::RwLock<()>,
    /// Each stream holds a clone.
    stream_counter: Arc<()>,
    relay_policy: RelayPolicy,
    reference_clock: reference_clock::ReferenceClock,
    /// [`ClusterLoad::stored_bytes`].
    stored_bytes: AtomicU64,
    /// The snapshot reserve after the creation that is about to be proposed, or 0.
    next_snapshot_reserve: AtomicU64,
    /// Copied from admission at each tick, so that store reports do not wait for `state`.
    space_request_time: Mutex<Option<Instant>>,
    /// Copied from admission at each tick.
    throttled_count: AtomicU64,
    message_count: Counter,
    commit_seconds: DurationHistogram,
}

/// A relayed stream's task is dropped with its connection. The soft state must still follow the command that it has proposed.
async fn run_detached<T: Send + 'static, F: Future<Output = Result<T, NotLeader>> + Send + 'static>(
    context: &Arc<Context>,
    create_future: impl FnOnce(Arc<Context>) -> F,
) -> Result<T, NotLeader> {
    let task = context.stop_token.clone().run_until_cancelled_owned(create_future(context.clone()));
    tokio::spawn(task).await.ok().flatten().unwrap_or(Err(NotLeader))
}

impl Context {
    /// Sends the messages that `update` produces before another update starts.
    fn update_state<T>(&self, update: impl FnOnce(&mut SoftState) -> T) -> T {
        let mut state = self.state.lock();
        let output = update(&mut state);
        state.dispatch_messages();
        if state.advisory.needs_history_update() {
            self.lock_history_update_needed.notify_one();
        }
        output
    }

    fn get_time(&self) -> Duration {
        self.environment.clock.get_monotonic_time()
    }

    /// Streams count too, since clients that start together all connect before the first is registered.
    fn has_many_clients(&self) -> bool {
        let (settings, client_count) = (&self.environment.settings, self.leases.lock().len());
        let other_stream_count = Arc::strong_count(&self.stream_counter).saturating_sub(2);
        client_count.max(other_stream_count) >= settings.direct_session_limit
    }

    /// Returns `Ready` or `ReadyForRelay`.
    fn choose_route(&self) -> ServerMessage {
        let settings = &self.environment.settings;
        let needs_relay =
            settings.relay_sessions && self.relay_policy.is_leader_busy(settings) && self.has_many_clients();
        match needs_relay.then(|| self.shards.list_ready_followers()) {
            Some(relay_indexes) if !relay_indexes.is_empty() => {
                ServerMessage::ReadyForRelay { relay_indexes }
            }
            _ => ServerMessage::Ready,
        }
    }

    fn create_load_reader(&self) -> impl FnOnce(&ClusterState) -> ClusterLoad + use<> {
        let stored_bytes = self.stored_bytes.load(Ordering::Relaxed);
        let parent_leaf_bytes = admission::compute_parent_leaf_bytes(&self.environment.settings);
        let next_snapshot_reserve = self.next_snapshot_reserve.load(Ordering::Relaxed);
        move |state| {
            let load = ClusterLoad::new(state, parent_leaf_bytes);
            ClusterLoad {
                stored_bytes,
                snapshot_bytes: load.snapshot_bytes.max(next_snapshot_reserve),
                ..load
            }
        }
    }

    fn get_lease(&self, client_id: ClientId) -> Option<SharedLease> {
        self.leases.lock().get(&client_id).cloned()
    }

    fn add_client(&self, client_id: ClientId, name: String, lease_duration: Duration) {
        let lease = Arc::new(Mutex::new(Lease::new(lease_duration, self.get_time())));
        self.leases.lock().insert(client_id, lease.clone());
        self.update_state(|state| state.add_client(client_id, name, lease));
    }

    async fn register_client(
        &self,
        name: String,
        lease: Duration,
        mut identity: ProcessIdentity,
    ) -> Result<Output, NotLeader> {
        identity.nonce.take_if(|_| self.leadership.version() < Version::FENCED_HOLDINGS);
        let _permit = self.registration_lock.read().await;
        let command = Command::RegisterProcess { name: name.clone(), lease, identity };
        let output = self.leadership.propose(command).await?;
        if let Output::Registered(client_id) = output {
            self.fenced_clients.lock().record_registration(&name);
            self.add_client(client_id, name, lease);
        }
        Ok(output)
    }

    /// The client's locks are freed only after the fence applies, since its last commit may precede the fence.
    async fn fence_client(&self, client_id: ClientId) -> Result<(), NotLeader> {
        let record = self.seal_and_fence(client_id).await?;
        self.shards.notify_fence();
        self.wait_until_seal_is_recorded(client_id).await?;
        self.leases.lock().remove(&client_id);
        self.update_state(|state| state.remove_client(client_id, record));
        Ok(())
    }

    /// Fences a client that no longer uses its lease, without waiting for its end.
    async fn fence_stopped_client(self: &Arc<Self>, client_id: ClientId) -> Result<(), NotLeader> {
        self.get_lease(client_id).inspect(|lease| lease.lock().mark_fence_proposed());
        self.state.lock().queue_quota_event(QuotaEvent::ClientStopped(client_id));
        run_detached(self, |context| async move {
            let removal = context.leadership.propose(Command::RemoveProcess(client_id));
            futures::try_join!(removal, context.fence_client(client_id)).map(drop)
        })
        .await
    }

    /// Whether the client that has seen `record` has run since before the cluster was restored.
    async fn lacks_client_position(&self, mut record: WitnessRecord) -> Result<bool, NotLeader> {
        let (applied_position, _) = self.leadership.get_applied_position().await?;
        // The leader has every entry of its own term, but a shard host may have applied one sooner.
        if record.position.term == applied_position.term {
            record.position = applied_position;
        }
        self.leadership.lacks_entry(record).await
    }

    /// Fences a client whose process may rejoin, and then reclaim its advisory locks.
    async fn fence_expired_client(&self, client_id: ClientId) -> Result<(), NotLeader> {
        if self.state.lock().may_hold_advisory_locks(client_id) {
            self.update_lock_history(vec![LockHistoryCommand::TrackClient(client_id)]).await?;
        }
        self.fence_client(client_id).await
    }

    async fn update_lock_history(&self, commands: Vec<LockHistoryCommand>) -> Result<(), NotLeader> {
        let outputs =
            commands.into_iter().map(|command| self.leadership.propose(Command::LockHistory(command)));
        futures::future::try_join_all(outputs).await?;
        let history = self.leadership.read_async(|state| state.lock_history.clone()).await;
        self.update_state(|state| state.set_lock_history(history));
        Ok(())
    }

    /// Returns when this leadership has ended.
    async fn maintain_lock_history(&self) {
        loop {
            self.lock_history_update_needed.notified().await;
            let commands = self.state.lock().advisory.list_history_commands();
            if self.update_lock_history(commands).await.is_err() {
                return;
            }
        }
    }

    /// Returns the clients whose fence is due.
    fn run_tick(&self, merge_request: &Notify) -> Vec<ClientId> {
        for lease in
            self.shards.list_evicted_clients().into_iter().filter_map(|client_id| self.get_lease(client_id))
        {
            lease.lock().stop_renewals();
        }

        let load = self.leadership.read(self.create_load_reader());
        let tree_id = self.leadership.read(ClusterState::last_finalized_tree_id);
        let (now, awaited_clients) = (self.get_time(), self.shards.list_awaited_clients());
        let background_awaited_clients = self.shards.list_background_awaited_clients();
        let is_silent = |lease: &Lease| lease.get_age(now) > lease.duration / 4 && !lease.has_expired(now);
        let has_silent_client = self.leases.lock().values().any(|lease| is_silent(&lease.lock()));
        self.update_state(|state| {
            state.start_tick(now);
            let has_deferred_fence = state.outages.count_deferred_clients() > 0;
            self.shards.has_silent_client.store(has_silent_client || has_deferred_fence, Ordering::Relaxed);
            let due_ids = state.finish_tick(&awaited_clients, &background_awaited_clients, &load, tree_id);
            self.throttled_count.store(state.admission.throttled_count, Ordering::Relaxed);
            *self.space_request_time.lock() = state.admission.space_request_time;
            if std::mem::take(&mut state.admission.is_merge_requested) {
                merge_request.notify_one();
            }
            due_ids
        })
    }

    async fn run_timers(&self, merge_request: Arc<Notify>) {
        let mut interval =
            tokio::time::interval(self.environment.settings.get_retry_base() / TIMER_TICKS_PER_LEASE);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut fences, mut map_changes) = (FuturesUnordered::new(), self.shards.subscribe_to_map());
        loop {
            tokio::select! {
                biased;
                Some(_) = fences.next() => continue,
                _ = interval.tick() => {}
                Ok(()) = map_changes.changed() => {
                    self.state.lock().announce_shard_map(self.shards.get_map());
                }
            }
            // With many clients, unpaced Raft entries would be 40% of the leader's packets.
            if self.has_many_clients() {
                self.leadership.set_batch_interval(self.environment.settings.raft_entry_interval);
            } else {
                self.leadership.set_batch_interval(Duration::ZERO);
            }
            let due_ids = self.run_tick(&merge_request);
            self.record_expired_clients(&due_ids);
            for client_id in &due_ids {
                tracing::warn!(client_id = client_id.0, "fencing a client whose lease expired");
            }
            if !due_ids.is_empty() {
                fences.push(self.fence_expired_clients(due_ids));
            }
        }
    }
}

pub(crate) struct SessionService {
    context: Arc<Context>,
    _timers: AbortOnDropHandle<()>,
    _stop_guard: DropGuard,
}

impl SessionService {
    /// `merge_request` is notified when admission needs an immediate merge round.
    pub fn start(
        server: &ServerContext,
        leadership: Leadership<ClusterState>,
        shards: Arc<ShardCoordinator>,
        witnesses: Arc<Witnesses>,
        merge_request: Arc<Notify>,
    ) -> Self {
        let environment = server.transport.environment().clone();
        let registered: BTreeMap<_, _> = leadership.read(|state| {
            let clients = state.get_clients().zip(state.get_client_leases());
            clients.map(|((client_id, name), (_, lease))| (client_id, (name.to_owned(), lease))).collect()
        });
        let now = environment.clock.get_monotonic_time();
        let permit = SweepPermit { leader_nonce: environment.random.generate_u64(), fence_count: 0 };
        let (quota_sender, quota_events) = tokio::sync::mpsc::unbounded_channel();
        let registered_ids = registered.keys().copied().collect();
        let mut state = SoftState::new(&environment.settings, registered_ids, permit, quota_sender, now);
        state.sweeps.has_holdings = leadership.version() >= Version::FENCED_HOLDINGS;
        state.set_lock_history(leadership.read(|state| state.lock_history.clone()));
        let context = Arc::new(Context {
            state: Mutex::new(state),
            cluster_state: leadership.state().clone(),
            shards,
            witnesses,
            stop_token: CancellationToken::new(),
            intents: intents::Intents::new(&server.transport, leadership.generation_nonce()),
            leases: Mutex::default(),
            fenced_clients: Mutex::default(),
            rebooted_ids: Mutex::default(),
            lock_history_update_needed: Notify::new(),
            registration_lock: tokio::sync::RwLock::default(),
            stream_counter: Arc::default(),
            relay_policy: RelayPolicy::default(),
            reference_clock: reference_clock::ReferenceClock::new(environment.clone()),
            stored_bytes: AtomicU64::new(0),
            next_snapshot_reserve: AtomicU64::new(0),
            space_request_time: Mutex::default(),
            throttled_count: AtomicU64::new(0),
            message_count: environment
                .metrics
                .register_metric("session_messages", "Messages received from clients"),
            commit_seconds: environment
                .metrics
                .register_histogram("commit_seconds", "Time from a commit to its outcome, at the leader"),
            environment,
            leadership,
        });
        registered
            .into_iter()
            .for_each(|(client_id, (name, lease))| context.add_client(client_id, name, lease));
        for (&client_id, lease) in &*context.leases.lock() {
            if context.leadership.read(|state| state.is_evicted(client_id)) {
                lease.lock().stop_renewals();
            }
        }
        let (timer_context, quota_table) = (context.clone(), context.create_quota_table());
        let timers = tokio::spawn(async move {
            let Context { relay_policy, environment, .. } = &*timer_context;
            futures::join!(
                timer_context.run_timers(merge_request),
                timer_context.maintain_lock_history(),
                timer_context.expire_holdings(),
                timer_context.serve_quota_events(quota_table, quota_events),
                relay_policy.measure_rate(&environment.settings)
            );
        });
        Self {
            _stop_guard: context.stop_token.clone().drop_guard(),
            context,
            _timers: AbortOnDropHandle::new(timers),
        }
    }

    pub fn reference_clock(&self) -> &reference_clock::ReferenceClock {
        &self.context.reference_clock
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

    /// Stops the client's renewals, so that it is fenced at expiry, and gives up its uncommitted changes.
    pub async fn evict_client(&self, client_id: ClientId) -> Result<(), NotLeader> {
        let eviction = self.context.leadership.propose(Command::EvictClient(client_id));
        if let Some(lease) = self.context.get_lease(client_id) {
            lease.lock().stop_renewals();
        }
        eviction.await?;
        self.context.fenced_clients.lock().remove_client(client_id);
        self.context.state.lock().queue_quota_event(QuotaEvent::ClientStopped(client_id));
        Ok(())
    }

    /// Fences at once a client that is known to answer from no cache.
    pub async fn fence_stopped_client(&self, client_id: ClientId) -> Result<(), NotLeader> {
        self.context.fence_stopped_client(client_id).await
    }

    /// Like [`Self::fence_stopped_client`]. Does nothing if the id may belong to another client by now.
    pub async fn fence_exited_client(&self, registration: ClientRegistration) -> Result<(), NotLeader> {
        let ClientRegistration { client_id, position, generation_nonce } = registration;
        let record =
            WitnessRecord { position, generation_nonce, time: SystemTime::UNIX_EPOCH, store_count: 0 };
        let is_fenced_process =
            |state: &ClusterState| state.list_fenced_processes().any(|(id, _)| id == client_id);
        if !self.context.lacks_client_position(record).await?
            && (self.context.get_lease(client_id).is_some()
                || self.context.leadership.read(is_fenced_process))
        {
            tracing::warn!(client_id = client_id.0, "fencing a client whose process has exited");
            self.fence_stopped_client(client_id).await?;
            self.context.fenced_clients.lock().remove_client(client_id);
        }
        Ok(())
    }

    /// No client registers until all are fenced, so none passes a cached item on to one that has rejoined.
    pub async fn fence_all_clients(&self) -> Result<(), NotLeader> {
        let context = &self.context;
        let _exclusion = context.registration_lock.write().await;
        let eviction = context.leadership.propose(Command::EvictAllClients);
        context.leases.lock().values().for_each(|lease| lease.lock().stop_renewals());
        while !context.leases.lock().is_empty() {
            tokio::time::sleep(context.environment.settings.get_retry_base() / TIMER_TICKS_PER_LEASE).await;
        }
        eviction.await.map(drop)
    }

    /// `is_cut_off` gets the stores that a stalled client cannot reach.
    pub fn update_store_availability(
        &self,
        is_outage: bool,
        available_ids: BTreeSet<StoreId>,
        is_cut_off: impl Fn(&[StoreId]) -> bool,
    ) {
        let mut state = self.context.state.lock();
        state.update_store_availability(self.context.get_time(), is_outage, is_cut_off);
        state.store_partitions.set_available_stores(available_ids);
    }

    /// Without the clients' names.
    pub fn list_store_partitions(&self) -> Vec<StorePartition> {
        let now = self.context.get_time();
        self.context
            .state
            .lock()
            .store_partitions
            .list_partitions(now, self.context.environment.settings.lease)
    }

    /// Waits for the fence of each silent client that another one waits for, if it is due within `max_duration`. The next
    /// leader would restart its lease.
    pub async fn wait_for_due_fences(&self, max_duration: Duration) {
        let (context, end_time) = (&self.context, self.context.get_time() + max_duration);
        let is_due = |lease: &SharedLease| lease.lock().is_fence_expected(context.get_time(), end_time);
        while context.get_time() < end_time
            && !context.leadership.has_ended()
            && context.leases.lock().values().any(is_due)
        {
            tokio::time::sleep(context.environment.settings.get_retry_base() / TIMER_TICKS_PER_LEASE).await;
        }
    }

    /// Returns when space was last short.
    pub fn update_stored_bytes(&self, stored_bytes: u64) -> Option<Instant> {
        self.context.stored_bytes.store(stored_bytes, Ordering::Relaxed);
        *self.context.space_request_time.lock()
    }

    /// Of this leader and the registered clients.
    pub fn get_shortest_lease(&self) -> Duration {
        let leases = self.context.leases.lock();
        leases
            .values()
            .map(|lease| lease.lock().duration)
            .fold(self.context.environment.settings.lease, Duration::min)
    }

    /// Returns the time since the client's last renewal.
    pub fn get_lease_age(&self, client_id: ClientId) -> Option<Duration> {
        Some(self.context.get_lease(client_id)?.lock().get_age(self.context.get_time()))
    }

    /// The clients that others have waited a quarter of a lease for, without their names. The longest wait is first.
    pub fn list_blocking_clients(&self) -> Vec<BlockingClient> {
        let to_status = |(&id, lease): (_, &SharedLease)| {
            let lease = lease.lock();
            (lease.blocking_duration >= lease.duration / 4).then(|| BlockingClient {
                id,
                name: String::new(),
                waited_seconds: lease.blocking_duration.as_secs_f64(),
                overdue: lease.has_missed_deadline(),
            })
        };
        let mut clients = Vec::from_iter(self.context.leases.lock().iter().filter_map(to_status));
        clients.sort_by(|first, second| second.waited_seconds.total_cmp(&first.waited_seconds));
        clients.truncate(MAX_BLOCKING_CLIENTS);
        clients
    }

    /// Without the clients' names.
    pub fn list_refusals(&self) -> Vec<ClientRefusal> {
        self.context.state.lock().list_refusals()
    }

    pub fn list_contended_directories(&self) -> Vec<ContendedDirectory> {
        self.context.shards.list_contended_directories()
    }

    pub fn get_throttled_count(&self) -> u64 {
        self.context.throttled_count.load(Ordering::Relaxed)
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.context.leadership.read(self.context.create_load_reader()).get_available_bytes(CreditKind::Data)
    }
}
