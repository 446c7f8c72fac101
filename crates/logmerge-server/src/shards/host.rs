//! The shards of one server process. It starts and stops them as its replica of the shard map says.
//!
//! A shard acts on a fence or a commit outcome only together with a map from the same state. So it passes on no lock because of
//! an entry after its move, and a report to its successor proves that nobody else has been granted that lock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_rpc::messages::{HostId, HostSpec, ShardId};
use logmerge_rpc::{Incoming, Service};
use logmerge_runtime::{Environment, TaskPool, TaskThread};
use logmerge_state::{HostState, Registrations};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::connection::serve_client;
use super::control::{
    ControlClient, ControlRequest, ControlResponse, LeaderClient, LeaderRequest, REPORTS_PER_LEASE,
    ShardReport,
};
use super::metrics::ShardMetrics;
use super::outcomes::OutcomeWatcher;
use super::recovery::recover_shard;
use super::shard::Shard;
use super::views::MAX_FORWARDED_VIEWS;
use crate::server::ServerContext;

const TICKS_PER_LEASE: u32 = 100;
/// Of one connection.
const MAX_CONCURRENT_REQUESTS: usize = 16;

#[derive(Default)]
struct HostedShards {
    /// Each with its recovery task.
    active: BTreeMap<ShardId, (Arc<Shard>, AbortHandle)>,
    /// Kept for the handover to their successors, each with the time at which it stopped.
    stopped: Vec<(Arc<Shard>, Instant)>,
    recoveries: JoinSet<()>,
}

pub(crate) struct ShardHost {
    pub id: HostId,
    pub(super) context: ServerContext,
    pub(super) leader: LeaderClient,
    pub(super) metrics: ShardMetrics,
    pub(super) outcomes: OutcomeWatcher,
    pub(super) forwarded_view_permits: Semaphore,
    /// The reports that have not been sent, and the time of the last tick.
    pending_reports: Mutex<(Vec<ShardReport>, Instant)>,
    reports_built: Notify,
    /// Sends the reports, so that a burst of lock work does not make the host seem down.
    report_thread: TaskThread,
    /// Runs the clients' connections, and the watcher that wakes them.
    pool: TaskPool,
    /// Notified when a map or a fence in the replicated state is to take effect at once.
    pub(super) state_change_awaited: Notify,
    /// The last id in the newest map whose shards have started.
    applied_shard_id: watch::Sender<ShardId>,
    shards: Mutex<HostedShards>,
}

impl ShardHost {
    /// Serves nothing unless [`Self::run`] is polled.
    pub fn new(context: ServerContext) -> std::io::Result<Arc<Self>> {
        let environment = context.transport.environment();
        Ok(Arc::new(Self {
            id: HostId { server_id: context.server_id, incarnation: environment.random.generate_u64() },
            leader: LeaderClient::new(&context),
            metrics: ShardMetrics::register(&environment.metrics),
            state_change_awaited: Notify::new(),
            applied_shard_id: watch::Sender::default(),
            shards: Mutex::default(),
            outcomes: OutcomeWatcher::default(),
            forwarded_view_permits: Semaphore::new(MAX_FORWARDED_VIEWS),
            reports_built: Notify::new(),
            pending_reports: Mutex::new((Vec::new(), Instant::now())),
            report_thread: environment.executor.start_thread("shard-reports")?,
            pool: TaskPool::start(environment.executor, "shards")?,
            context,
        }))
    }

    pub(super) fn environment(&self) -> &Environment {
        self.context.transport.environment()
    }

    /// Never returns. Dropping the future stops all shards.
    pub async fn run(self: Arc<Self>) {
        let _stop_guard = scopeguard::guard((), |()| {
            let shards = std::mem::take(&mut *self.shards.lock());
            shards.active.values().for_each(|(shard, _)| shard.stop());
        });
        let [reporting_host, watching_host] = [self.clone(), self.clone()];
        let watch_outcomes = async move { watching_host.outcomes.run(&watching_host.context.state).await };
        let pool = self.pool.clone();
        let tasks = [
            self.report_thread.handle().spawn(async move {
                futures::join!(reporting_host.follow_leader(), reporting_host.send_reports());
            }),
            tokio::spawn(async move { pool.run_task(watch_outcomes).await }),
        ];
        tokio::select! {
            biased;
            (result, ..) = futures::future::select_all(tasks.map(AbortOnDropHandle::new)) => logmerge_rpc::resume_panic(result),
            () = self.follow_state() => {}
            () = self.run_timers() => {}
        }
    }

    pub async fn serve_client(self: &Arc<Self>, incoming: Incoming) {
        let host = self.clone();
        incoming.serve_in_pool(&self.pool, async move |incoming| serve_client(&host, incoming).await).await;
    }

    pub async fn serve_server(&self, incoming: Incoming) {
        incoming.serve_requests(MAX_CONCURRENT_REQUESTS, |request| self.handle_request(request)).await;
    }

    pub(super) async fn handle_request(&self, request: ControlRequest) -> ControlResponse {
        match request {
            ControlRequest::Leader(request) => match self.leader.get_local_coordinator() {
                Some(coordinator) => coordinator.handle_request(request).await,
                None => ControlResponse::Unavailable,
            },
            ControlRequest::GetHandover { shard_id, map_index, client_ids } => {
                let stopped = self.find_stopped_shard(shard_id, map_index).await;
                let handover = stopped.and_then(|shard| shard.build_handover(client_ids));
                handover.map_or(ControlResponse::Unavailable, ControlResponse::Handover)
            }
            ControlRequest::GetOpenableInodes(request) => {
                let Some(shard) = self.get_shard(request.shard_id) else {
                    return ControlResponse::Unavailable;
                };
                let list_inodes = move || shard.list_openable_inodes(request.client_ids);
                ControlResponse::OpenableInodes(self.environment().executor.run_blocking(list_inodes).await)
            }
            ControlRequest::GetCachedItems { shard_id, map_index, keys } => {
                let Some(shard) = self.find_stopped_shard(shard_id, map_index).await else {
                    return ControlResponse::Unavailable;
                };
                let copy_items = move || shard.copy_cached_items(&keys);
                ControlResponse::CachedItems(self.environment().executor.run_blocking(copy_items).await)
            }
        }
    }

    /// Calls the host `spec`, which may be this one. A removed shard server is not called: after a restore, its address may be
    /// of the original cluster.
    pub(super) async fn call_host(
        &self,
        spec: &HostSpec,
        request: ControlRequest,
    ) -> Option<ControlResponse> {
        if spec.id == self.id {
            return Some(self.handle_request(request).await);
        }
        let server_id = spec.id.server_id;
        if server_id.voter_index().is_none()
            && self.context.state.read_async(move |state| state.shard_servers().is_removed(server_id)).await
        {
            return None;
        }
        let transport = &self.context.transport;
        let address = spec.get_address(transport.server_addresses());
        let client = ControlClient::new(transport.clone(), address, Service::ShardControl);
        client.call(&request, self.environment().settings.lease).await.ok()
    }

    /// The map at `map_index` no longer has the shard.
    async fn find_stopped_shard(&self, shard_id: ShardId, map_index: u64) -> Option<Arc<Shard>> {
        self.wait_for_map(map_index).await;
        Some(self.shards.lock().stopped.iter().find(|stopped| stopped.0.id == shard_id)?.0.clone())
    }

    /// Returns when the host has the shards of the map at `raft_index`, or of a later one.
    pub(super) async fn wait_for_map(&self, raft_index: u64) {
        let last_id =
            self.context.state.read_at(raft_index, |state| state.shard_map().get_last_shard_id()).await;
        let mut applied_ids = self.applied_shard_id.subscribe();
        if *applied_ids.borrow() < last_id {
            self.state_change_awaited.notify_one();
            applied_ids
                .wait_for(|applied_id| *applied_id >= last_id)
                .await
                .map(drop)
                .expect("the host owns the sender");
        }
    }

    pub(super) fn get_shard(&self, shard_id: ShardId) -> Option<Arc<Shard>> {
        self.shards.lock().active.get(&shard_id).map(|active| active.0.clone())
    }

    fn list_shards(&self) -> Vec<Arc<Shard>> {
        self.shards.lock().active.values().map(|active| active.0.clone()).collect()
    }

    /// Applies new maps and fences.
    async fn follow_state(self: &Arc<Self>) {
        let (mut applied_index, mut version) = (0, None);
        loop {
            let get_version = |state: &dyn HostState| {
                Some((state.shard_map().raft_index, state.get_registration_version()))
            };
            let read_changes = move |state: &dyn HostState| {
                (
                    state.applied_index(),
                    (get_version(state) != version)
                        .then(|| (get_version(state), Registrations::from_state(state))),
                )
            };
            let changed_state;
            (applied_index, changed_state) =
                self.context.state.read_at(applied_index + 1, read_changes).await;
            if let Some((new_version, registrations)) = changed_state {
                version = new_version;
                self.apply_map(&registrations);
                self.list_shards().iter().for_each(|shard| shard.remove_fenced_clients(&registrations));
            }
            // Spares most Raft entries a wake-up.
            let _ = tokio::time::timeout(
                self.environment().settings.lease / 1000,
                self.state_change_awaited.notified(),
            )
            .await;
        }
    }

    fn apply_map(self: &Arc<Self>, registrations: &Registrations) {
        let (map, shards) = (&registrations.shard_map, &mut *self.shards.lock());
        for (_, (shard, recovery)) in shards.active.extract_if(.., |id, _| map.get_shard(*id).is_none()) {
            recovery.abort();
            shard.stop();
            shards.stopped.push((shard, Instant::now()));
        }
        let last_id = *self.applied_shard_id.borrow();
        for spec in map.shards.iter().filter(|spec| spec.host.id == self.id && spec.id > last_id) {
            let (host, shard) =
                (self.clone(), Arc::new(Shard::new(spec.id, registrations, self.environment())));
            let recovered_shard = shard.clone();
            let recovery =
                shards.recoveries.spawn(async move { recover_shard(&host, &recovered_shard).await });
            shards.active.insert(spec.id, (shard, recovery));
        }
        self.applied_shard_id.send_replace(last_id.max(map.get_last_shard_id()));
    }

    async fn follow_leader(&self) {
        loop {
            if let leader_index @ Some(_) = self.context.get_leader_index() {
                self.leader
                    .leader_index
                    .send_if_modified(|last| std::mem::replace(last, leader_index) != leader_index);
            }
            sleep(self.environment().settings.get_retry_base() / 200).await;
        }
    }

    async fn run_timers(&self) {
        let Environment { clock, settings, .. } = self.environment();
        let mut interval = tokio::time::interval(settings.lease / TICKS_PER_LEASE);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut tick_time, mut resume_time) = (clock.get_monotonic_time(), Duration::ZERO);
        for is_report_due in (0..TICKS_PER_LEASE / REPORTS_PER_LEASE).map(|index| index == 0).cycle() {
            interval.tick().await;
            let now = clock.get_monotonic_time();
            // This process could not receive messages meanwhile, so all deadlines start anew.
            if now > std::mem::replace(&mut tick_time, now) + settings.lease / 8 {
                resume_time = now;
            }
            let shards = self.list_shards();
            self.run_tick(&shards, now);
            if is_report_due {
                let reports = shards.iter().map(|shard| shard.build_report(now, resume_time)).collect();
                *self.pending_reports.lock() = (reports, Instant::now());
                self.reports_built.notify_one();
            }
        }
    }

    /// Sends empty reports while the timers are late, until they have been blocked for a lease.
    async fn send_reports(&self) {
        let (lease, mut calls) = (self.environment().settings.lease, FuturesUnordered::new());
        let max_interval = lease / REPORTS_PER_LEASE * 3 / 2;
        let mut deadline = Instant::now() + max_interval;
        loop {
            tokio::select! {
                biased;
                Some(_) = calls.next() => continue,
                () = self.reports_built.notified() => {}
                () = tokio::time::sleep_until(deadline) => {}
            }
            deadline = Instant::now() + max_interval;
            let (shards, tick_time) = &mut *self.pending_reports.lock();
            if tick_time.elapsed() < lease {
                let (applied_index, shards) = (self.context.state.applied_index(), std::mem::take(shards));
                calls.push(self.leader.call_leader(LeaderRequest::Report {
                    host_id: self.id,
                    applied_index,
                    shards,
                }));
            }
        }
    }

    fn run_tick(&self, shards: &[Arc<Shard>], now: Duration) {
        let counts = Vec::from_iter(shards.iter().map(|shard| shard.advance_time(now)));
        let (lease, load) = (self.environment().settings.lease, &self.context.load);
        let range_count = counts.iter().map(|count| count.0 as i64).sum();
        load.lock_range_count.set(range_count);
        self.metrics.range_count.set(range_count);
        self.metrics.waiter_count.set(counts.iter().map(|count| count.1 as i64).sum());

        let mut hosted = self.shards.lock();
        std::iter::from_fn(|| hosted.recoveries.try_join_next()).for_each(logmerge_rpc::resume_panic);
        let expired =
            Vec::from_iter(hosted.stopped.extract_if(.., |stopped| stopped.1.elapsed() > lease / 2));
        // A draining server exits at zero, so it stays for the handover.
        load.shard_count.set(hosted.active.len().max(hosted.stopped.len().min(1)) as i64);
        drop(hosted);
        drop(expired);
    }
}
