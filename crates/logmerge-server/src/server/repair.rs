//! Proposes the placement changes that follow from store reports and from an administrator's requests.

use std::collections::BTreeSet;
use std::time::Duration;

use logmerge_format::StoreId;
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::StoreMembership;
use logmerge_state::{ClusterState, Command, Output, PlacementChange, PlacementPlanner, ReconciledEpochs};
use tokio::time::Instant;

use super::Leader;
use super::group_sizes::GroupSizes;
use crate::session::{compute_claimed_bytes, compute_merge_reserve};

/// After a drain, the free space must be at least this multiple of the merge reserve.
const REQUIRED_RESERVE_FACTOR: u64 = 2;
/// Planning takes at most a tenth of a core.
const PLANNING_INTERVAL_FACTOR: u32 = 9;

fn create_planner(state: &ClusterState) -> PlacementPlanner<'_> {
    let used_bytes = compute_claimed_bytes(state);
    state.create_placement_planner(used_bytes + REQUIRED_RESERVE_FACTOR * compute_merge_reserve(used_bytes))
}

/// What the leader has concluded from the stores' reports.
struct StoreReports {
    memberships: Vec<(StoreId, StoreMembership)>,
    unwritable_stores: Vec<StoreId>,
    epochs: ReconciledEpochs,
}

/// Can take seconds for a thousand stores.
fn plan_changes(
    state: &ClusterState,
    reports: StoreReports,
    group_sizes: &GroupSizes,
) -> Vec<PlacementChange> {
    for (store_id, membership) in reports.memberships {
        if create_planner(state).check_membership(store_id, membership).is_ok() {
            return vec![PlacementChange::SetMembership { store_id, membership }];
        }
    }
    let planner = create_planner(state)
        .with_unwritable_stores(reports.unwritable_stores)
        .with_lasting_sizes(group_sizes.compute_lasting_sizes());
    let mut changes = planner.plan_changes(&reports.epochs, group_sizes.get_current_sizes());
    if state.needs_block_verification {
        // A leaving store may have the only copies that match their references.
        changes.retain(|change| !matches!(change, PlacementChange::FinishMove { .. }));
    }
    // A leaving store keeps the records of an intent segment, which no other store copies.
    let stale_segments =
        state.iterate_intent_segments().filter(|(_, segment)| state.is_intent_segment_stale(segment));
    let group_indexes = BTreeSet::from_iter(
        stale_segments.map(|(_, segment)| state.cluster_map().get_group_index(segment.segment_id)),
    );
    changes.retain(
        |change| !matches!(change, PlacementChange::FinishMove { group_index } if group_indexes.contains(group_index)),
    );
    changes
}

impl Leader {
    /// The inner error is the reason for a refusal.
    pub(super) async fn set_store_membership(
        &self,
        store_id: StoreId,
        membership: StoreMembership,
    ) -> Result<Result<(), String>, NotLeader> {
        loop {
            let state = self.leadership.read(ClusterState::clone);
            let result = create_planner(&state).check_membership(store_id, membership);
            let change = PlacementChange::SetMembership { store_id, membership };
            if result.is_err() || self.propose_changes(state.cluster_map().epoch, vec![change]).await? {
                return Ok(result);
            }
        }
    }

    pub(super) async fn repair_placement(&self) -> Result<(), NotLeader> {
        let mut group_sizes = GroupSizes::new(self.lease());
        let mut planning_duration = Duration::ZERO;
        loop {
            tokio::time::sleep((self.lease() / 10).max(planning_duration * PLANNING_INTERVAL_FACTOR)).await;
            let group_count = self.leadership.read(|state| state.cluster_map().groups.len());
            if group_sizes.needs_scan(group_count) {
                group_sizes.scan_ledger(self.leadership.read(ClusterState::clone_without_log_index)).await;
            }
            let state = self.leadership.read(ClusterState::clone_without_log_index);
            let (map_epoch, start_time) = (state.cluster_map().epoch, Instant::now());
            let reports = StoreReports {
                memberships: self.list_due_memberships(&state),
                unwritable_stores: self.list_unwritable_stores(),
                epochs: self.get_reconciled_epochs(),
            };
            let (executor, group_sizes) = (self.transport.environment().executor, group_sizes.clone());
            let changes = executor.run_blocking(move || plan_changes(&state, reports, &group_sizes)).await;
            planning_duration = start_time.elapsed();
            if !changes.is_empty() {
                self.propose_changes(map_epoch, changes).await?;
            }
        }
    }

    /// Lists the stores that have been silent for `store_failure_timeout`, and the failed ones that are up.
    fn list_due_memberships(&self, state: &ClusterState) -> Vec<(StoreId, StoreMembership)> {
        let failure_timeout = self.transport.environment().settings.store_failure_timeout;
        let memberships = state.cluster_map().store_addresses.keys().filter_map(|&store_id| {
            match (state.get_store_membership(store_id)?, self.is_store_up(store_id)) {
                (StoreMembership::Failed, true) => Some((store_id, StoreMembership::Active)),
                (StoreMembership::Active, false) if self.get_store_silence(store_id) >= failure_timeout => {
                    Some((store_id, StoreMembership::Failed))
                }
                _ => None,
            }
        });
        memberships.collect()
    }

    fn list_unwritable_stores(&self) -> Vec<StoreId> {
        let stores = self.store_health.lock();
        let unwritable =
            stores.iter().filter(|(_, health)| health.is_up() && health.report.write_error.is_some());
        unwritable.map(|(store_id, _)| *store_id).collect()
    }

    fn get_reconciled_epochs(&self) -> ReconciledEpochs {
        let mut epochs: ReconciledEpochs = self
            .store_health
            .lock()
            .iter()
            .map(|(&id, health)| (id, health.report.placement_progress.clone()))
            .collect();
        epochs.retain(|store_id, _| self.store_health.lock()[store_id].is_reachable());
        epochs
    }

    /// Returns false if the map is no longer that of `map_epoch`: a store may have restarted with an empty disk.
    async fn propose_changes(
        &self,
        map_epoch: u64,
        changes: Vec<PlacementChange>,
    ) -> Result<bool, NotLeader> {
        let (change_count, first_change) = (changes.len(), changes[0]);
        let is_applied =
            self.leadership.propose(Command::ChangePlacement { map_epoch, changes }).await? == Output::Done;
        if is_applied {
            tracing::info!(epoch = map_epoch + 1, change_count, ?first_change, "placement changed");
            super::limits::update_limits(&self.leadership).await?;
        }
        Ok(is_applied)
    }
}
