//! The services and soft state of one term as leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::StoreId;
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::Transport;
use logmerge_rpc::messages::StoreReport;
use logmerge_runtime::Disk;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Node;
use super::snapshots::HeldSnapshots;
use crate::merge::MergeScheduler;
use crate::session::SessionService;
use crate::state::{ClusterState, Command, StoreSpec};

pub(super) struct LastStoreReport {
    pub report: StoreReport,
    arrival_time: Instant,
    /// The ledger version when the store was last found up again. It may have missed writes up to that version.
    pub catch_up_version: u64,
}

pub(super) struct Leader {
    pub transport: Transport,
    pub server_index: u32,
    pub leadership: Leadership<ClusterState>,
    pub sessions: SessionService,
    pub merge_scheduler: MergeScheduler,
    pub merge_request: Arc<Notify>,
    /// Of each store in the cluster map.
    pub store_reports: Mutex<BTreeMap<StoreId, LastStoreReport>>,
    pub held_snapshots: Mutex<HeldSnapshots>,
    start_time: Instant,
}

impl Leader {
    /// Creates the cluster map first if this is the cluster's first term, so no service sees an empty one.
    pub async fn start(
        node: &Node,
        leadership: Leadership<ClusterState>,
        disk: Arc<dyn Disk>,
    ) -> Result<Self, NotLeader> {
        let transport = node.transport.clone();
        if leadership.read(|state| state.cluster_map().groups.is_empty()) {
            let stores = (0..).zip(&transport.config().stores).map(|(store_index, store)| StoreSpec {
                store_id: StoreId(store_index),
                address: store.address.clone(),
                capacity_bytes: store.capacity.as_u64(),
            });
            leadership.propose(Command::InitializeMap { stores: stores.collect() }).await?;
        }
        let merge_request = Arc::new(Notify::new());
        Ok(Self {
            sessions: SessionService::start(
                transport.environment().clone(),
                leadership.clone(),
                merge_request.clone(),
            ),
            merge_scheduler: MergeScheduler::start(
                transport.clone(),
                leadership.clone(),
                merge_request.clone(),
                disk,
            ),
            transport,
            server_index: node.server_index,
            leadership,
            merge_request,
            store_reports: Mutex::default(),
            held_snapshots: Mutex::default(),
            start_time: Instant::now(),
        })
    }

    pub fn lease(&self) -> Duration {
        self.transport.environment().settings.lease
    }

    pub fn is_store_up(&self, store_id: StoreId) -> bool {
        self.store_reports.lock().get(&store_id).is_some_and(|last| self.is_report_recent(last))
    }

    fn is_report_recent(&self, last: &LastStoreReport) -> bool {
        last.arrival_time.elapsed() < self.lease() / 2
    }

    pub fn record_store_report(&self, report: StoreReport, ledger_version: u64) {
        let mut reports = self.store_reports.lock();
        let recent = reports.get(&report.store_id).filter(|last| self.is_report_recent(last));
        let catch_up_version = recent.map_or(ledger_version, |last| last.catch_up_version);
        reports.insert(
            report.store_id,
            LastStoreReport { report, arrival_time: Instant::now(), catch_up_version },
        );
    }

    /// Returns the usage of the fullest store that is up, scaled to the cluster's capacity.
    pub fn compute_stored_bytes(&self, state: &ClusterState) -> u64 {
        let store_ids =
            state.cluster_map().store_addresses.keys().filter(|store_id| self.is_store_up(**store_id));
        let scaled_sizes = store_ids.filter_map(|store_id| {
            let used_bytes = self.store_reports.lock().get(store_id)?.report.used_bytes;
            (u128::from(used_bytes) * u128::from(state.get_capacity_bytes()))
                .checked_div(state.get_store_capacity_bytes(*store_id).ok()?.into())
        });
        scaled_sizes.max().map_or(0, |size_bytes| size_bytes.min(state.get_capacity_bytes().into()) as u64)
    }

    /// Returns the time since the store's last report, or since the start of this term.
    pub fn get_store_silence(&self, store_id: StoreId) -> Duration {
        self.store_reports.lock().get(&store_id).map_or(self.start_time, |last| last.arrival_time).elapsed()
    }

    /// Proposes one step at a time, so that commits are applied between the steps.
    pub async fn sweep_log_index(&self) -> Result<(), NotLeader> {
        loop {
            while self.leadership.read(ClusterState::needs_log_index_sweep) {
                self.leadership.propose(Command::SweepLogIndex).await?;
            }
            tokio::time::sleep(self.lease() / 20).await;
        }
    }
}
