//! Balances the stores. No move adds to the replicas that share a host or a failure domain.
//!
//! New data spreads evenly over the groups, so each store gets groups in proportion to its capacity. The data that exists
//! may be uneven, so a store is **overfull** if it is much fuller than that predicts. Large groups leave an overfull store
//! until it is down to a lower, **settled** usage, and no move for the sake of group counts fills a store beyond that. So the two
//! kinds of moves do not undo each other, and churn of less than the difference starts neither. A group counts as large only by
//! its lasting data: short-lived data would fill another group of the same store directly after each move.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::StoreId;
use logmerge_rpc::messages::PlacementProgress;

use super::pair_limit::PairLimit;
use super::{PlacementChange, PlacementPlanner, ReconciledEpochs, exclude_store};

/// A store with less than this fraction of its capacity in use is not overfull.
const MIN_OVERFULL_FRACTION: f64 = 0.6;
/// An overfull store exceeds its predicted usage by this fraction of its capacity. Churn below it moves nothing.
const OVERFULL_MARGIN: f64 = 0.05;
/// The settled usage is this fraction of the capacity below the overfull one, and so still above the predicted one.
const HYSTERESIS: f64 = 0.04;

#[derive(Clone, Copy)]
struct Move {
    group_index: usize,
    old_store: StoreId,
    new_store: StoreId,
}

struct Balancer<'a> {
    planner: PlacementPlanner<'a>,
    epochs: &'a ReconciledEpochs,
    group_sizes: &'a [u64],
    /// The bytes that each active store that is up will hold, after the moves that are running or planned.
    used_bytes: BTreeMap<StoreId, u64>,
    /// The groups of each of those stores that are not moving.
    movable_groups: BTreeMap<StoreId, Vec<usize>>,
    overfull_fraction: f64,
    /// The stores for which no move by count was found. Searching again after each other move would take quadratic time.
    unfillable_stores: BTreeSet<StoreId>,
    pair_limit: Option<PairLimit>,
}

impl PlacementPlanner<'_> {
    pub(super) fn plan_rebalance(
        self,
        stores: Vec<StoreId>,
        epochs: &ReconciledEpochs,
        group_sizes: &[u64],
    ) -> Vec<PlacementChange> {
        let groups = &self.placement.map.groups;
        let is_reconciled = groups.iter().enumerate().all(|(group_index, group)| {
            group.stores.iter().all(|&store_id| self.has_reconciled(epochs, store_id, group_index))
        });
        let mut balancer = Balancer::new(self, &stores, epochs, group_sizes);
        let mut changes = Vec::new();
        // A full store cannot reconcile, so its groups move without waiting for that.
        let mut overfull_stores = stores;
        overfull_stores.retain(|&store_id| balancer.get_usage(store_id, 0) > balancer.overfull_fraction);
        for max_usage in [balancer.overfull_fraction, balancer.get_settled_fraction()] {
            while let Some(next_move) = balancer.find_byte_move(&overfull_stores, max_usage) {
                changes.push(balancer.record_move(next_move));
            }
        }
        if changes.is_empty() && is_reconciled {
            while let Some(next_move) = balancer.find_count_move() {
                changes.push(balancer.record_move(next_move));
            }
            while let Some(next_move) = balancer.find_pair_move() {
                changes.push(balancer.record_move(next_move));
            }
        }
        changes
    }

    /// Returns the stores of each group after the moves for the pair limit. The placement must have no blocks yet.
    pub(in crate::placement) fn separate_pairs(self) -> Vec<Vec<StoreId>> {
        let (stores, map) = (self.active_stores.clone(), &self.placement.map);
        let mut groups = Vec::from_iter(map.groups.iter().map(|group| group.stores.clone()));
        let epochs = stores.iter().map(|&id| (id, PlacementProgress::from_epoch(map.epoch))).collect();
        let group_sizes = vec![0; groups.len()];
        let mut balancer = Balancer::new(self, &stores, &epochs, &group_sizes);
        while let Some(next_move @ Move { group_index, old_store, new_store }) = balancer.find_pair_move() {
            balancer.record_move(next_move);
            groups[group_index].retain(|&store_id| store_id != old_store);
            groups[group_index].push(new_store);
        }
        groups
    }
}

impl<'a> Balancer<'a> {
    fn new(
        planner: PlacementPlanner<'a>,
        stores: &[StoreId],
        epochs: &'a ReconciledEpochs,
        group_sizes: &'a [u64],
    ) -> Self {
        let mut used_bytes = BTreeMap::from_iter(stores.iter().map(|&store_id| (store_id, 0)));
        let mut movable_groups = BTreeMap::from_iter(stores.iter().map(|&store_id| (store_id, Vec::new())));
        for (group_index, group) in planner.placement.map.groups.iter().enumerate() {
            for &store_id in &group.stores {
                used_bytes.entry(store_id).and_modify(|bytes| *bytes += group_sizes[group_index]);
                if group.leaving_stores.is_empty() {
                    movable_groups.entry(store_id).and_modify(|indexes| indexes.push(group_index));
                }
            }
        }
        let balanced_capacity_bytes = planner.placement.compute_capacity_bytes(|_| 0);
        let predicted_fraction = group_sizes.iter().sum::<u64>() as f64 / balanced_capacity_bytes as f64;
        let overfull_fraction = MIN_OVERFULL_FRACTION.max(predicted_fraction + OVERFULL_MARGIN);
        Self {
            pair_limit: PairLimit::new(&planner),
            planner,
            epochs,
            group_sizes,
            used_bytes,
            movable_groups,
            overfull_fraction,
            unfillable_stores: BTreeSet::new(),
        }
    }

    /// Returns the used fraction of the store's capacity, with `added_bytes` more.
    fn get_usage(&self, store_id: StoreId, added_bytes: i64) -> f64 {
        self.used_bytes[&store_id].saturating_add_signed(added_bytes) as f64
            / self.planner.placement.stores[&store_id].capacity_bytes as f64
    }

    fn get_settled_fraction(&self) -> f64 {
        self.overfull_fraction - HYSTERESIS
    }

    fn is_allowed(&self, Move { group_index, old_store, new_store }: Move, max_usage: f64) -> bool {
        let PlacementPlanner { placement, domains, .. } = &self.planner;
        let members = &placement.map.groups[group_index].stores;
        let kept_stores = exclude_store(members, Some(old_store));
        !members.contains(&new_store)
            && self.get_usage(new_store, self.group_sizes[group_index] as i64) <= max_usage
            && domains.compute_overlap(new_store, &kept_stores)
                <= domains.compute_overlap(old_store, &kept_stores)
            && kept_stores
                .iter()
                .all(|&store_id| self.planner.has_reconciled(self.epochs, store_id, group_index))
    }

    fn list_kept_stores(&self, Move { group_index, old_store, .. }: Move) -> Vec<StoreId> {
        exclude_store(&self.planner.placement.map.groups[group_index].stores, Some(old_store))
    }

    /// Whether the store, with `added_group_count` more groups, lowers the capacity by more than the pair limit may.
    fn is_overloaded(&self, limit: &PairLimit, store_id: StoreId, added_group_count: u64) -> bool {
        let PlacementPlanner { placement, group_counts, .. } = &self.planner;
        let group_count = group_counts[&store_id] + added_group_count;
        (placement.compute_capacity_limit(store_id, group_count, |_| 0) as f64) < limit.min_capacity_bytes
    }

    fn keeps_pair_limit(&self, candidate: Move) -> bool {
        self.pair_limit.as_ref().is_none_or(|limit| {
            self.is_overloaded(limit, candidate.old_store, 0)
                || limit.shared_groups.can_join(candidate.new_store, &self.list_kept_stores(candidate))
        })
    }

    /// Finds a move that separates two stores that share too many groups, to the least loaded store that can take it.
    fn find_pair_move(&self) -> Option<Move> {
        let limit = self.pair_limit.as_ref().filter(|limit| limit.has_headroom)?;
        let pairs = limit.shared_groups.list_critical_pairs();
        let mut candidates = Vec::new();
        for (old_store, kept_store) in
            pairs.into_iter().flat_map(|[first, second]| [(first, second), (second, first)])
        {
            let new_stores = (self.used_bytes.keys().copied()).filter(|&store_id| {
                !self.is_overloaded(limit, store_id, 1) && self.planner.has_room(store_id)
            });
            candidates.extend(new_stores.map(|new_store| (old_store, kept_store, new_store)));
        }
        candidates.sort_by_key(|&(old_store, _, new_store)| {
            (self.planner.get_load(new_store, 1), Reverse(self.planner.group_counts[&old_store]))
        });
        candidates.into_iter().find_map(|(old_store, kept_store, new_store)| {
            let group_indexes = self.movable_groups.get(&old_store)?.iter();
            group_indexes.map(|&group_index| Move { group_index, old_store, new_store }).find(|&candidate| {
                let kept_stores = self.list_kept_stores(candidate);
                kept_stores.contains(&kept_store)
                    && limit.shared_groups.can_join(new_store, &kept_stores)
                    && self.is_allowed(candidate, self.get_settled_fraction())
            })
        })
    }

    /// Finds the largest group of one of `old_stores` above `max_usage` that fits elsewhere, and the store that it fills least.
    fn find_byte_move(&self, old_stores: &[StoreId], max_usage: f64) -> Option<Move> {
        let stores = self.used_bytes.keys().copied();
        let lasting_sizes = self.planner.lasting_sizes.as_deref().unwrap_or(self.group_sizes);
        old_stores.iter().copied().filter(|&store_id| self.get_usage(store_id, 0) > max_usage).find_map(
            |old_store| {
                let new_bytes: u64 = (self.movable_groups[&old_store].iter())
                    .map(|&group_index| self.group_sizes[group_index] - lasting_sizes[group_index])
                    .sum();
                let mean_bytes =
                    (self.used_bytes[&old_store] - new_bytes) / self.planner.group_counts[&old_store];
                let find_target = |&group_index: &usize| {
                    let size_bytes = self.group_sizes[group_index];
                    let get_usage = |candidate: &Move| self.get_usage(candidate.new_store, size_bytes as i64);
                    (stores.clone())
                        .filter(|&new_store| {
                            lasting_sizes[group_index] >= mean_bytes && self.planner.has_room(new_store)
                        })
                        .map(|new_store| Move { group_index, old_store, new_store })
                        .filter(|&candidate| self.is_allowed(candidate, max_usage))
                        .min_by(|left, right| get_usage(left).total_cmp(&get_usage(right)))
                };
                let moves = self.movable_groups[&old_store].iter().filter_map(find_target);
                moves.max_by_key(|candidate| self.group_sizes[candidate.group_index])
            },
        )
    }

    /// Finds a move from a store with many groups for its capacity to one with few, that does not reverse their order.
    fn find_count_move(&mut self) -> Option<Move> {
        let get_load = |store_id, added_group_count| self.planner.get_load(store_id, added_group_count);
        let mut stores =
            Vec::from_iter(self.used_bytes.keys().map(|&store_id| (get_load(store_id, 0), store_id)));
        stores.sort_unstable();
        let mut unfillable_stores = Vec::new();
        let find_move = |new_store| {
            let new_load = get_load(new_store, 1);
            let next_move = (stores.iter().rev())
                .take_while(|&&(old_load, _)| new_load < old_load)
                .filter(|&&(_, old_store)| new_load <= get_load(old_store, -1))
                .flat_map(|&(_, old_store)| {
                    let group_indexes = self.movable_groups[&old_store].iter();
                    group_indexes.map(move |&group_index| Move { group_index, old_store, new_store })
                })
                .find(|&candidate| {
                    self.is_allowed(candidate, self.get_settled_fraction())
                        && self.keeps_pair_limit(candidate)
                });
            unfillable_stores.extend(next_move.is_none().then_some(new_store));
            next_move
        };
        let new_stores = stores.iter().map(|&(_, store_id)| store_id);
        let next_move =
            new_stores.filter(|store_id| !self.unfillable_stores.contains(store_id)).find_map(find_move);
        self.unfillable_stores.extend(unfillable_stores);
        next_move
    }

    fn record_move(&mut self, next_move: Move) -> PlacementChange {
        let (Move { group_index, old_store, new_store }, kept_stores) =
            (next_move, self.list_kept_stores(next_move));
        if let Some(limit) = &mut self.pair_limit {
            limit.shared_groups.record_move(old_store, new_store, &kept_stores);
        }
        for (store_id, sign) in [(old_store, -1), (new_store, 1)] {
            let size_change = sign * self.group_sizes[group_index] as i64;
            self.used_bytes
                .entry(store_id)
                .and_modify(|bytes| *bytes = bytes.saturating_add_signed(size_change));
            self.planner
                .group_counts
                .entry(store_id)
                .and_modify(|count| *count = count.saturating_add_signed(sign));
        }
        for &store_id in &self.planner.placement.map.groups[group_index].stores {
            self.movable_groups
                .entry(store_id)
                .and_modify(|indexes| indexes.retain(|&index| index != group_index));
        }
        PlacementChange::StartMove { group_index, old_store: Some(old_store), new_store }
    }
}
