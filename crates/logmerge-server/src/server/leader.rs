//! The services and soft state of one term as leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{HybridTime, StoreId};
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::messages::{
    ClusterMap, ServerError, ServerRequest, ServerResponse, ServerStatus, StoreReport,
};
use logmerge_rpc::{RpcClient, Service, Transport};
use logmerge_runtime::Disk;
use logmerge_state::{ClusterState, Command, StoreSpec};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::client_load::LoadReports;
use super::health::{LagDetector, StoreHealth};
use super::held_views::HeldViews;
use super::snapshots::SnapshotJobs;
use super::store_probe::count_writable_groups;
use super::upgrade::NodeReports;
use super::witnessed_ledger::WitnessedLedger;
use super::{Node, Roster, Witnesses};
use crate::merge::MergeScheduler;
use crate::session::SessionService;
use crate::shards::ShardCoordinator;

pub(super) struct Leader {
    pub transport: Transport,
    pub server_index: u32,
    pub leadership: Leadership<ClusterState>,
    pub roster: Arc<Roster>,
    pub shards: Arc<ShardCoordinator>,
    pub sessions: SessionService,
    pub merge_scheduler: MergeScheduler,
    pub merge_request: Arc<Notify>,
    /// The time of the oldest unmerged commit, and when it was first found to be the oldest.
    pub oldest_commit: Mutex<Option<(HybridTime, Instant)>>,
    /// Of each store in the cluster map.
    pub store_health: Mutex<BTreeMap<StoreId, StoreHealth>>,
    /// By server index.
    server_lags: Mutex<BTreeMap<u32, LagDetector>>,
    pub held_views: Mutex<HeldViews>,
    pub witnessed_ledger: WitnessedLedger,
    pub snapshot_jobs: SnapshotJobs,
    pub node_reports: Arc<Mutex<NodeReports>>,
    pub load_reports: Mutex<LoadReports>,
    pub start_time: Instant,
}

/// Creates the cluster map if this is the cluster's first term, so no service sees an empty one.
pub(super) async fn initialize_map(
    transport: &Transport,
    leadership: &Leadership<ClusterState>,
) -> Result<(), NotLeader> {
    if leadership.read(|state| state.cluster_map().groups.is_empty()) {
        let stores = (0..).zip(&transport.config().stores).map(|(store_index, store)| StoreSpec {
            store_id: StoreId(store_index),
            address: store.address.clone(),
            capacity_bytes: store.capacity.as_u64(),
            has_blocks: false,
            failure_domain: store.failure_domain.clone(),
        });
        let stores = stores.collect();
        let command =
            transport.environment().executor.run_blocking(|| Command::plan_initial_map(stores)).await;
        leadership.propose(command).await?;
    }
    Ok(())
}

/// Sends `request` to the other voters that have caught up. Returns the server index and response of each that answers.
pub(super) async fn call_voters(
    transport: &Transport,
    own_index: u32,
    mut servers: Vec<ServerStatus>,
    request: &ServerRequest,
) -> Vec<(u32, ServerResponse)> {
    servers.retain(|server| server.index != own_index && server.caught_up);
    let calls = servers.into_iter().map(|server| async move {
        let client = RpcClient::<_, Result<ServerResponse, ServerError>>::new(
            transport.clone(),
            server.address,
            Service::Server,
        );
        Some((
            server.index,
            client.call(request, transport.environment().settings.lease / 4).await.ok()?.ok()?,
        ))
    });
    futures::future::join_all(calls).await.into_iter().flatten().collect()
}

impl Leader {
    pub fn start(node: &Node, witnesses: Arc<Witnesses>, disk: Arc<dyn Disk>) -> Self {
        let (transport, leadership) = (node.transport.clone(), witnesses.leadership.clone());
        let merge_request = Arc::new(Notify::new());
        let roster = Arc::new(Roster::new(node.context.clone(), leadership.clone()));
        let shards = ShardCoordinator::new(node.shard_host.clone(), witnesses.clone(), roster.clone());
        Self {
            sessions: SessionService::start(
                &node.context,
                leadership.clone(),
                shards.clone(),
                witnesses.clone(),
                merge_request.clone(),
            ),
            merge_scheduler: MergeScheduler::start(transport.clone(), witnesses, merge_request.clone(), disk),
            snapshot_jobs: SnapshotJobs::new(&transport.environment().metrics),
            transport,
            server_index: node.server_index,
            leadership,
            roster,
            shards,
            merge_request,
            oldest_commit: Mutex::default(),
            store_health: Mutex::default(),
            server_lags: Mutex::default(),
            held_views: Mutex::default(),
            witnessed_ledger: WitnessedLedger::default(),
            node_reports: Arc::default(),
            load_reports: Mutex::default(),
            start_time: Instant::now(),
        }
    }

    pub fn lease(&self) -> Duration {
        self.transport.environment().settings.lease
    }

    pub fn is_store_up(&self, store_id: StoreId) -> bool {
        self.store_health.lock().get(&store_id).is_some_and(StoreHealth::is_up)
    }

    pub fn is_store_writable(&self, store_id: StoreId) -> bool {
        self.store_health.lock().get(&store_id).is_some_and(|health| !health.may_delay_writes())
    }

    pub fn record_store_report(&self, report: StoreReport, state: &ClusterState) {
        self.sessions.reference_clock().record_store_time(
            report.store_id,
            report.wall_time_nanos,
            state.cluster_map().store_addresses.len(),
            state.max_time(),
        );
        let ledger_version = state.ledger.version();
        let mut stores = self.store_health.lock();
        let health =
            stores.entry(report.store_id).or_insert_with(|| StoreHealth::new(self.lease(), ledger_version));
        health.record_report(report, ledger_version, state.cluster_map().epoch);
    }

    pub fn count_unwritable_groups(&self, map: &ClusterMap) -> usize {
        let store_ids: Vec<_> = (self.store_health.lock().iter())
            .filter(|(_, health)| {
                health.is_up() && !health.is_unreachable() && health.report.write_error.is_none()
            })
            .map(|(&store_id, _)| store_id)
            .collect();
        map.groups.len() - count_writable_groups(map, &store_ids)
    }

    /// While a group, the Raft log or its witnesses' record is unwritable, a healthy client may be unable to commit and release a lock. A fence
    /// would only discard its changes. Silent and evicted clients are still fenced, and so are those that are cut off: they
    /// cannot reach a majority of some group, counting only the stores that are available, or cannot write to a group that those can.
    pub async fn extend_revocations_during_store_outages(
        &self,
        witnesses: &Witnesses,
    ) -> Result<(), NotLeader> {
        let mut availability_start_times = BTreeMap::<StoreId, Instant>::new();
        let [mut log_progress_time, mut witness_progress_time] = [Instant::now(); 2];
        loop {
            let get_applied_index = || self.leadership.read(ClusterState::applied_index);
            let (applied_index, had_pending_commands) =
                (get_applied_index(), self.leadership.has_pending_commands());
            let witness_position = witnesses.get_insufficient_position();
            tokio::time::sleep(self.lease() / 50).await;
            if witness_position.is_none() || witnesses.get_insufficient_position() != witness_position {
                witness_progress_time = Instant::now();
            }
            if !had_pending_commands || get_applied_index() != applied_index {
                log_progress_time = Instant::now();
            }
            // A stall of less than the shortest permitted lease causes no fence, and must not postpone one either.
            let is_log_stalled = log_progress_time.min(witness_progress_time).elapsed()
                >= self.lease() / logmerge_rpc::MAX_LEASE_RATIO;
            let store_ids: Vec<_> = (self.store_health.lock().iter())
                .filter_map(|(&store_id, health)| (!health.may_delay_writes()).then_some(store_id))
                .collect();
            let state = self.leadership.read(ClusterState::clone);
            let map = state.cluster_map();
            let is_outage = is_log_stalled || count_writable_groups(map, &store_ids) < map.groups.len();

            // A store that fails stops counting before a client's lease can expire. One that returns counts after a lease,
            // by when the clients have reconnected.
            let shortest_lease = self.sessions.get_shortest_lease();
            let is_connected = |health: &StoreHealth| health.has_recent_connection(shortest_lease);
            availability_start_times = (store_ids.iter())
                .filter(|id| self.store_health.lock().get(id).is_some_and(is_connected))
                .map(|id| (*id, availability_start_times.get(id).copied().unwrap_or_else(Instant::now)))
                .collect();
            let is_available = |id: &StoreId| {
                availability_start_times.get(id).is_some_and(|time| time.elapsed() >= self.lease())
            };
            let available_ids = Vec::from_iter(store_ids.iter().copied().filter(is_available));
            let is_cut_off = |unreachable_ids: &[StoreId]| {
                let (missed_ids, reached_ids): (Vec<_>, Vec<_>) =
                    available_ids.iter().partition(|id| unreachable_ids.contains(id));
                !missed_ids.is_empty()
                    && (count_writable_groups(map, &missed_ids) > 0
                        || count_writable_groups(map, &reached_ids)
                            < count_writable_groups(map, &available_ids))
            };
            self.sessions.update_store_availability(
                is_outage,
                available_ids.iter().copied().collect(),
                is_cut_off,
            );
        }
    }

    pub fn is_server_lagging(&self, server_index: u32) -> bool {
        self.server_lags.lock().get(&server_index).is_some_and(LagDetector::is_lagging)
    }

    /// Detects servers that answer probes but store the log too slowly or not at all.
    pub async fn monitor_server_lag(&self) -> Result<(), NotLeader> {
        loop {
            let (applied_index, matched_indexes) = self.leadership.get_log_indexes();
            for (server_index, matched_index) in (0..).zip(matched_indexes) {
                let mut lags = self.server_lags.lock();
                let lag = lags
                    .entry(server_index)
                    .or_insert_with(|| LagDetector::new(self.lease() / 2, applied_index));
                lag.record_position(matched_index, applied_index);
            }
            tokio::time::sleep(self.transport.environment().settings.get_retry_base() / 50).await;
        }
    }

    /// Returns the usage of the fullest store that is up and can free blocks, scaled to the cluster's capacity.
    pub fn compute_stored_bytes(&self, state: &ClusterState) -> u64 {
        let stores = self.store_health.lock();
        let stores = stores.iter().filter(|(_, health)| health.is_up() && !health.report.cannot_free_blocks);
        let scaled_sizes = stores.filter_map(|(store_id, health)| {
            (u128::from(health.report.used_bytes) * u128::from(state.get_capacity_bytes()))
                .checked_div(state.get_store_capacity_bytes(*store_id).ok()?.into())
        });
        scaled_sizes.max().map_or(0, |size_bytes| size_bytes.min(state.get_capacity_bytes().into()) as u64)
    }

    /// Returns the time since the store's last report, or since the start of this term.
    pub fn get_store_silence(&self, store_id: StoreId) -> Duration {
        self.store_health.lock().get(&store_id).map_or(self.start_time, |health| health.report_time).elapsed()
    }

    /// Proposes one step at a time, so that commits are applied between the steps. While commits arrive and the index is
    /// far from its limit, it leaves most of the sweep to them.
    pub async fn sweep_log_index(&self) -> Result<(), NotLeader> {
        let limit_bytes = self.transport.environment().settings.log_index_limit.as_u64();
        loop {
            while self.leadership.read(ClusterState::needs_log_index_sweep) {
                let commit_count = self.leadership.read_async(ClusterState::commit_count).await;
                self.leadership.propose(Command::SweepLogIndex).await?;
                let can_wait = move |state: &ClusterState| {
                    state.commit_count() > commit_count
                        && state.get_backlog_status().index_bytes < limit_bytes / 8
                };
                if self.leadership.read_async(can_wait).await {
                    tokio::time::sleep(self.lease() / 200).await;
                }
            }
            tokio::time::sleep(self.lease() / 20).await;
        }
    }
}
