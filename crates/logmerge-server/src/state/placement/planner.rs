//! Decides which replicas move. Does no I/O.
//!
//! 1. A replaced store keeps its blocks until every store of the group has reconciled past the group's epoch. No
//!    block can be published under an older epoch, so those stores then hold every block that it was needed for.
//! 2. A store is replaced only when the group's other stores have reconciled, so one replica moves at a time. The
//!    exception is another store that is both down and inactive, which would block the group for good.
//! 3. Every move raises an epoch, which makes writers repeat their unpublished writes. So one plan holds all the
//!    moves that are possible at once.
//! 4. Progress is by group. A block that no store returns delays no replacement, and keeps a leaving store in its
//!    group only while that store may hold the last copy.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_rpc::messages::{GroupProgress, PlacementProgress, StoreMembership};

use super::{Placement, PlacementChange, REPLICA_COUNT, compute_capacity_limit, compute_load, compute_rank};

/// The reconciled epochs of each store that is up.
pub type ReconciledEpochs = BTreeMap<StoreId, PlacementProgress>;

pub struct PlacementPlanner<'a> {
    placement: &'a Placement,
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
        Self {
            placement,
            leaving_counts,
            // A move that lowers no capacity is possible on a full file system too.
            required_capacity_bytes: required_capacity_bytes.min(placement.capacity_bytes),
            group_counts: placement.count_groups(),
        }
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
        let targets = self.list_active_stores(|active_id| active_id != store_id);
        if targets.len() < REPLICA_COUNT {
            return Err(format!(
                "too few active stores would remain; add one first (store_id={store_id}, remaining_count={}, \
                 minimum={REPLICA_COUNT})",
                targets.len()
            ));
        }
        for (group_index, group) in self.placement.map.groups.iter().enumerate() {
            let mut members = group.stores.clone();
            members.retain(|member| targets.contains(member));
            while members.len() < REPLICA_COUNT {
                members.push(self.reserve_target(group_index, &members, &targets).ok_or_else(|| {
                    format!(
                        "the data would not fit on the remaining stores; add a store or delete files \
                         (store_id={store_id}, required_capacity_bytes={})",
                        self.required_capacity_bytes
                    )
                })?);
            }
        }
        Ok(())
    }

    /// Returns at most one change for each group.
    pub fn plan_changes(mut self, epochs: &ReconciledEpochs) -> Vec<PlacementChange> {
        let targets = self.list_active_stores(|store_id| epochs.contains_key(&store_id));
        let groups = &self.placement.map.groups;
        let changes: Vec<_> =
            (0..groups.len()).filter_map(|index| self.plan_group_change(index, &targets, epochs)).collect();
        let is_reconciled = groups.iter().enumerate().all(|(index, group)| {
            group
                .stores
                .iter()
                .all(|&store_id| get_progress(epochs, store_id, index).copied_epoch >= group.epoch)
        });
        if changes.is_empty() && is_reconciled {
            return self.plan_rebalance(targets);
        }
        changes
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
        let is_lost = |store_id| !self.is_active(store_id) && !epochs.contains_key(&store_id);
        let inactive_stores = group.stores.iter().copied().filter(|&store_id| !self.is_active(store_id));
        let old_store = inactive_stores
            .min_by_key(|store_id| Some(epochs.get(store_id)?.get_group(group_index).copied_epoch));
        let mut kept_stores = (group.stores.iter().copied())
            .filter(|&store_id| Some(store_id) != old_store && !is_lost(store_id))
            .peekable();
        if (old_store.is_none() && group.stores.len() == REPLICA_COUNT)
            || kept_stores.peek().is_none()
            || !kept_stores
                .all(|store_id| get_progress(epochs, store_id, group_index).copied_epoch >= group.epoch)
        {
            return None;
        }
        let new_store = self.reserve_target(group_index, &group.stores, targets)?;
        Some(PlacementChange::StartMove { group_index, old_store, new_store })
    }

    /// Moves groups from the most loaded stores to the least loaded, while that does not reverse their order.
    fn plan_rebalance(mut self, mut stores: Vec<StoreId>) -> Vec<PlacementChange> {
        let mut unmoved_groups: Vec<_> = self.placement.map.groups.iter().enumerate().collect();
        unmoved_groups.retain(|(_, group)| group.leaving_stores.is_empty());
        let plan_move = || {
            stores.sort_by_cached_key(|&store_id| self.get_load(store_id, 0));
            let (position, old_store, new_store) = stores.iter().find_map(|&new_store| {
                (stores.iter().rev())
                    .take_while(|&&old_store| self.get_load(new_store, 1) < self.get_load(old_store, 0))
                    .filter(|&&old_store| self.get_load(new_store, 1) <= self.get_load(old_store, -1))
                    .find_map(|&old_store| {
                        let position = unmoved_groups.iter().position(|(_, group)| {
                            group.stores.contains(&old_store) && !group.stores.contains(&new_store)
                        })?;
                        Some((position, old_store, new_store))
                    })
            })?;
            *self.group_counts.get_mut(&old_store)? -= 1;
            *self.group_counts.get_mut(&new_store)? += 1;
            let (group_index, _) = unmoved_groups.swap_remove(position);
            Some(PlacementChange::StartMove { group_index, old_store: Some(old_store), new_store })
        };
        std::iter::from_fn(plan_move).collect()
    }

    /// Chooses one of `targets` that has room: a store that still has the group's blocks, else the least loaded.
    fn reserve_target(
        &mut self,
        group_index: usize,
        members: &[StoreId],
        targets: &[StoreId],
    ) -> Option<StoreId> {
        let candidates = targets.iter().copied().filter(|store_id| !members.contains(store_id));
        let leaving_stores = &self.placement.map.groups[group_index].leaving_stores;
        // After a recovery, every candidate is a leaving store.
        let leaving_candidates = candidates.clone().filter(|store_id| leaving_stores.contains(store_id));
        if let Some(store_id) = leaving_candidates
            .min_by_key(|store_id| self.get_load(*store_id, 1 - self.leaving_counts[store_id]))
        {
            *self.leaving_counts.get_mut(&store_id)? -= 1;
            return Some(store_id);
        }
        let has_room = |store_id: &StoreId| {
            let capacity_bytes = self.placement.stores[store_id].capacity_bytes;
            compute_capacity_limit(capacity_bytes, self.group_counts[store_id] + 1)
                >= self.required_capacity_bytes
        };
        let store_id = candidates
            .filter(has_room)
            .min_by_key(|&store_id| (self.get_load(store_id, 1), compute_rank(store_id, group_index)))?;
        *self.group_counts.get_mut(&store_id)? += 1;
        Some(store_id)
    }

    /// Returns the load that the store would have with `added_group_count` more groups.
    fn get_load(&self, store_id: StoreId, added_group_count: i64) -> u128 {
        let group_count = self.group_counts[&store_id].saturating_add_signed(added_group_count);
        compute_load(self.placement.stores[&store_id].capacity_bytes, group_count)
    }

    fn is_active(&self, store_id: StoreId) -> bool {
        self.placement.stores[&store_id].membership == StoreMembership::Active
    }

    fn list_active_stores(&self, is_included: impl Fn(StoreId) -> bool) -> Vec<StoreId> {
        let store_ids = self.placement.stores.keys().copied();
        store_ids.filter(|&store_id| self.is_active(store_id) && is_included(store_id)).collect()
    }
}

/// A store that is down has no progress.
fn get_progress(epochs: &ReconciledEpochs, store_id: StoreId, group_index: usize) -> GroupProgress {
    epochs.get(&store_id).map(|progress| progress.get_group(group_index)).unwrap_or_default()
}
