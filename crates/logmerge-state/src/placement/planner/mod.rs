//! Decides which replicas move. Does no I/O.
//!
//! 1. A replaced store keeps its blocks until every store of the group has reconciled past the group's epoch. No
//!    block can be published under an older epoch, so those stores then hold every block that it was needed for.
//! 2. A store is replaced only when the group's other stores have reconciled, so one replica moves at a time. The
//!    exception is another store that is both down and inactive, which would block the group for good. So would a store that
//!    lacks blocks and cannot write. It is therefore replaced too, in the groups that an inactive store is leaving.
//! 3. Every move raises an epoch, which makes writers repeat their unpublished writes. So one plan holds all the
//!    moves that are possible at once.
//! 4. Progress is by group. A block that no store returns delays no replacement, and keeps a leaving store in its
//!    group only while that store may hold the last copy.
//! 5. A new replica shares a host, and then a failure domain, with as few others as the active stores allow. If those stores
//!    are down or full, the move waits.
//! 6. The groups split as stores are added, so that each store has many. They are never joined.
//! 7. Two stores share at most three quarters of the groups, as far as rule 5 and their capacities allow.

mod pair_limit;
mod rebalance;

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_rpc::messages::{GroupProgress, PlacementGroup, PlacementProgress, StoreMembership};

pub use self::pair_limit::SharedGroups;
use super::failure_domains::{FailureDomains, exclude_store};
use super::{
    Placement, PlacementChange, REPLICA_COUNT, compute_group_count, compute_load, compute_margin_percent,
    compute_rank,
};

/// The reconciled epochs of each store that is up.
pub type ReconciledEpochs = BTreeMap<StoreId, PlacementProgress>;

pub struct PlacementPlanner<'a> {
    placement: &'a Placement,
    domains: FailureDomains,
    active_stores: Vec<StoreId>,
    /// Those of `active_stores` that suffice to find the least overlap.
    representatives: Vec<StoreId>,
    unwritable_stores: Vec<StoreId>,
    /// `None` if all data counts as lasting.
    lasting_sizes: Option<Vec<u64>>,
    /// No replacement lowers the cluster's capacity below this.
    required_capacity_bytes: u64,
    /// The groups that occupy space on each store, planned moves included.
    group_counts: BTreeMap<StoreId, u64>,
    /// Those of `group_counts` in which the store is a leaving store.
    leaving_counts: BTreeMap<StoreId, i64>,
}

impl<'a> PlacementPlanner<'a> {
    pub fn new(placement: &'a Placement, required_capacity_bytes: u64) -> Self {
        let mut leaving_counts = BTreeMap::new();
        for &store_id in placement.map.groups.iter().flat_map(|group| &group.leaving_stores) {
            *leaving_counts.entry(store_id).or_default() += 1;
        }
        let (domains, active_stores) = (FailureDomains::new(placement), placement.list_active_stores());
        Self {
            placement,
            representatives: domains.select_representatives(&active_stores),
            domains,
            active_stores,
            unwritable_stores: Vec::new(),
            lasting_sizes: None,
            leaving_counts,
            // A move that lowers no capacity is possible on a full file system too.
            required_capacity_bytes: required_capacity_bytes.min(placement.capacity_bytes),
            group_counts: placement.count_groups(),
        }
    }

    /// `unwritable_stores` are up, and report a write error.
    pub fn with_unwritable_stores(self, unwritable_stores: Vec<StoreId>) -> Self {
        Self { unwritable_stores, ..self }
    }

    /// `lasting_sizes` are the sizes of the groups without their newest data, which may be deleted before a move ends.
    pub fn with_lasting_sizes(self, lasting_sizes: Vec<u64>) -> Self {
        Self { lasting_sizes: Some(lasting_sizes), ..self }
    }

    /// Returns the reason why `store_id` cannot be given `membership`.
    pub fn check_membership(self, store_id: StoreId, membership: StoreMembership) -> Result<(), String> {
        let current = self.placement.get_store(store_id)?.membership;
        let group_count = self.group_counts[&store_id];
        match membership {
            _ if membership == current => Ok(()),
            StoreMembership::Active => Ok(()),
            StoreMembership::Removed if current == StoreMembership::Active || group_count > 0 => {
                Err(format!("the store is not drained (store_id={store_id}, group_count={group_count})"))
            }
            StoreMembership::Removed => Ok(()),
            StoreMembership::Draining | StoreMembership::Failed => {
                self.placement.get_store_capacity_bytes(store_id)?;
                self.check_drain(store_id)
            }
        }
    }

    fn check_drain(mut self, store_id: StoreId) -> Result<(), String> {
        self.active_stores.retain(|&active_id| active_id != store_id);
        self.representatives = self.domains.select_representatives(&self.active_stores);
        let targets = self.active_stores.clone();
        if targets.len() < REPLICA_COUNT {
            return Err(format!(
                "too few active stores would remain; add one first (store_id={store_id}, remaining_count={}, \
                 minimum={REPLICA_COUNT})",
                targets.len()
            ));
        }
        for (group_index, group) in self.placement.map.groups.iter().enumerate() {
            let mut members = group.stores.clone();
            members.retain(|&member| member != store_id && self.is_active(member));
            while members.len() < REPLICA_COUNT {
                members.push(self.reserve_target(group_index, &members, &targets).ok_or_else(|| {
                    format!(
                        "the data would not fit on the remaining stores, with each replica on another host; add a store, or delete files or snapshots \
                         (store_id={store_id}, required_capacity_bytes={})",
                        self.required_capacity_bytes
                    )
                })?);
            }
        }
        Ok(())
    }

    /// Returns at most one change for each group. `group_sizes` are the bytes of one replica of each group.
    pub fn plan_changes(mut self, epochs: &ReconciledEpochs, group_sizes: &[u64]) -> Vec<PlacementChange> {
        let mut targets = self.active_stores.clone();
        targets.retain(|store_id| epochs.contains_key(store_id));
        let groups = &self.placement.map.groups;
        let factor = compute_group_count(self.active_stores.len()).checked_div(groups.len());
        if let Some(split_count @ 1..) = factor.and_then(usize::checked_ilog2) {
            return vec![PlacementChange::SplitGroups; split_count as usize];
        }
        let mut writable_targets = targets.clone();
        writable_targets.retain(|store_id| !self.unwritable_stores.contains(store_id));
        let changes: Vec<_> = (0..groups.len())
            .filter_map(|index| self.plan_group_change(index, &writable_targets, epochs))
            .collect();
        if changes.is_empty() { self.plan_rebalance(targets, epochs, group_sizes) } else { changes }
    }

    fn has_reconciled(&self, epochs: &ReconciledEpochs, store_id: StoreId, group_index: usize) -> bool {
        get_progress(epochs, store_id, group_index).copied_epoch
            >= self.placement.map.groups[group_index].epoch
    }

    /// Returns the most loaded of the stores that needlessly share a host or a failure domain in a complete group.
    fn find_misplaced_store(&self, group: &PlacementGroup) -> Option<StoreId> {
        (group.stores.iter().copied())
            .filter(|_| group.stores.len() == REPLICA_COUNT && group.leaving_stores.is_empty())
            .filter(|&store_id| self.domains.is_misplaced(store_id, &group.stores, &self.representatives))
            .max_by_key(|store_id| self.get_load(*store_id, -self.leaving_counts.get(store_id).unwrap_or(&0)))
    }

    fn plan_group_change(
        &mut self,
        group_index: usize,
        targets: &[StoreId],
        epochs: &ReconciledEpochs,
    ) -> Option<PlacementChange> {
        let group = &self.placement.map.groups[group_index];
        let allows_release =
            |&store_id: &StoreId| get_progress(epochs, store_id, group_index).release_epoch >= group.epoch;
        if !group.leaving_stores.is_empty() && group.stores.iter().all(allows_release) {
            return Some(PlacementChange::FinishMove { group_index });
        }
        let has_inactive_store =
            group.stores.iter().chain(&group.leaving_stores).any(|&id| !self.is_active(id));
        let blocks_move = |store_id| {
            has_inactive_store
                && self.unwritable_stores.contains(&store_id)
                && !self.has_reconciled(epochs, store_id, group_index)
        };
        let is_lost =
            |store_id| !self.is_active(store_id) && !epochs.contains_key(&store_id) || blocks_move(store_id);
        let inactive_stores = group.stores.iter().copied().filter(|&store_id| !self.is_active(store_id));
        let old_store = inactive_stores
            .min_by_key(|store_id| Some(epochs.get(store_id)?.get_group(group_index).copied_epoch))
            .or_else(|| group.stores.iter().copied().find(|&store_id| blocks_move(store_id)))
            .or_else(|| self.find_misplaced_store(group));
        let other_stores = exclude_store(&group.stores, old_store);
        let mut kept_stores = other_stores.iter().copied().filter(|&store_id| !is_lost(store_id)).peekable();
        if (old_store.is_none() && group.stores.len() == REPLICA_COUNT)
            || (kept_stores.peek().is_none()
                && !group.leaving_stores.iter().any(|store_id| targets.contains(store_id)))
            || !kept_stores.all(|store_id| self.has_reconciled(epochs, store_id, group_index))
        {
            return None;
        }
        // An inactive store will be replaced next, so the new one may share its host.
        let members =
            Vec::from_iter(other_stores.iter().copied().filter(|&store_id| self.is_active(store_id)));
        let new_store = self.reserve_target(group_index, &members, targets)?;
        if let Some(store_id) = old_store {
            *self.leaving_counts.entry(store_id).or_default() += 1;
        }
        Some(PlacementChange::StartMove { group_index, old_store, new_store })
    }

    /// Chooses one of `targets` that has room and the least overlap: one that still has the group's blocks, else the least loaded.
    fn reserve_target(
        &mut self,
        group_index: usize,
        members: &[StoreId],
        targets: &[StoreId],
    ) -> Option<StoreId> {
        let (_, least_overlap) =
            self.domains.find_least_overlap(self.representatives.iter().copied(), members)?;
        let candidates = targets.iter().copied().filter(|store_id| {
            !members.contains(store_id) && self.domains.compute_overlap(*store_id, members) == least_overlap
        });
        let leaving_stores = &self.placement.map.groups[group_index].leaving_stores;
        // After a recovery, every candidate is a leaving store.
        let leaving_candidates = candidates.clone().filter(|store_id| leaving_stores.contains(store_id));
        if let Some(store_id) = leaving_candidates
            .min_by_key(|store_id| self.get_load(*store_id, 1 - self.leaving_counts[store_id]))
        {
            *self.leaving_counts.get_mut(&store_id)? -= 1;
            return Some(store_id);
        }
        let store_id = candidates
            .filter(|&store_id| self.has_room(store_id))
            .min_by_key(|&store_id| (self.get_load(store_id, 1), compute_rank(store_id, group_index)))?;
        *self.group_counts.get_mut(&store_id)? += 1;
        Some(store_id)
    }

    fn has_room(&self, store_id: StoreId) -> bool {
        self.placement.compute_capacity_limit(
            store_id,
            self.group_counts[&store_id] + 1,
            compute_margin_percent,
        ) >= self.required_capacity_bytes
    }

    /// Returns the load that the store would have with `added_group_count` more groups.
    fn get_load(&self, store_id: StoreId, added_group_count: i64) -> u128 {
        let group_count = self.group_counts[&store_id].saturating_add_signed(added_group_count);
        compute_load(self.placement.stores[&store_id].capacity_bytes, group_count)
    }

    fn is_active(&self, store_id: StoreId) -> bool {
        self.placement.stores[&store_id].membership == StoreMembership::Active
    }
}

/// A store that is down has no progress.
fn get_progress(epochs: &ReconciledEpochs, store_id: StoreId, group_index: usize) -> GroupProgress {
    epochs.get(&store_id).map(|progress| progress.get_group(group_index)).unwrap_or_default()
}
