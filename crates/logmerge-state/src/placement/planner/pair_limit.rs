//! Limits the groups that two stores share, so that enough others stay writable while both are down.
//!
//! Two stores that are much larger than the rest would be in every group. The limit moves some of their replicas to the smaller
//! stores, which then fill sooner. It does not apply if that would cost over a quarter of the capacity.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_rpc::messages::{ClusterMap, MAX_SEGMENTS_PER_WRITABLE_SEGMENT, REPLICA_COUNT};

use super::PlacementPlanner;

const MAX_SHARED_FRACTION: f64 = 1.0 - 1.0 / MAX_SEGMENTS_PER_WRITABLE_SEGMENT as f64;
const MIN_CAPACITY_FRACTION: f64 = 0.75;
/// Replicas move for the limit only if the capacity stays this multiple of the required one, margin for imbalance included.
const HEADROOM_FACTOR: f64 = 1.25;

type StorePair = [StoreId; 2];

fn create_pair(first: StoreId, second: StoreId) -> StorePair {
    [first.min(second), first.max(second)]
}

/// The number of groups that have both stores of each pair.
pub struct SharedGroups {
    counts: BTreeMap<StorePair, usize>,
    max_count: usize,
}

impl SharedGroups {
    pub fn new(map: &ClusterMap) -> Self {
        let mut counts = BTreeMap::new();
        for group in &map.groups {
            for (index, &first) in group.stores.iter().enumerate() {
                for &second in &group.stores[..index] {
                    *counts.entry(create_pair(first, second)).or_default() += 1;
                }
            }
        }
        Self { counts, max_count: (map.groups.len() as f64 * MAX_SHARED_FRACTION) as usize }
    }

    /// Returns the pairs without which too few groups have a majority.
    pub fn list_critical_pairs(&self) -> Vec<StorePair> {
        self.counts.iter().filter(|(_, count)| **count > self.max_count).map(|(pair, _)| *pair).collect()
    }

    /// Whether `new_store` can join one more group with `kept_stores`.
    pub(super) fn can_join(&self, new_store: StoreId, kept_stores: &[StoreId]) -> bool {
        let get_count = |&store_id: &StoreId| self.counts.get(&create_pair(store_id, new_store));
        kept_stores.iter().filter_map(get_count).all(|count| *count < self.max_count)
    }

    pub(super) fn record_move(&mut self, old_store: StoreId, new_store: StoreId, kept_stores: &[StoreId]) {
        for &store_id in kept_stores {
            self.counts.entry(create_pair(store_id, old_store)).and_modify(|count| *count -= 1);
            *self.counts.entry(create_pair(store_id, new_store)).or_default() += 1;
        }
    }
}

pub(super) struct PairLimit {
    pub shared_groups: SharedGroups,
    /// No store is given or left so many groups for the limit that it is full below this size of the file system.
    pub min_capacity_bytes: f64,
    /// Whether the existing data leaves room to lower the capacity.
    pub has_headroom: bool,
}

/// Whether stores of `capacities`, the largest first, can hold a file system of `size_bytes` within the limit.
fn fits_within_limit(capacities: &[f64], size_bytes: f64) -> bool {
    let shares = Vec::from_iter(capacities.iter().map(|capacity| (capacity / size_bytes).min(1.0)));
    // Two stores with shares `x` and `y` of the groups have at least `x + y - 1` in common.
    let max_sum = 1.0 + MAX_SHARED_FRACTION;
    [shares[0], shares[0].min(max_sum / 2.0)].into_iter().any(|first_share| {
        let other_shares = shares[1..].iter().map(|share| share.min(max_sum - first_share));
        first_share + other_shares.sum::<f64>() >= REPLICA_COUNT as f64
    })
}

impl PairLimit {
    /// Returns `None` if the limit does not apply. That depends only on the capacities of the active stores.
    pub fn new(planner: &PlacementPlanner<'_>) -> Option<Self> {
        let get_capacity = |store_id| planner.placement.stores[store_id].capacity_bytes as f64;
        let mut capacities = Vec::from_iter(planner.active_stores.iter().map(get_capacity));
        if capacities.len() <= REPLICA_COUNT {
            return None;
        }
        capacities.sort_by(|left, right| right.total_cmp(left));
        // A store holds at most one replica of each block.
        let unlimited_bytes = (0..REPLICA_COUNT)
            .map(|index| capacities[index..].iter().sum::<f64>() / (REPLICA_COUNT - index) as f64)
            .fold(f64::INFINITY, f64::min);
        let min_capacity_bytes = unlimited_bytes * MIN_CAPACITY_FRACTION;
        let required_bytes = planner.required_capacity_bytes as f64 * HEADROOM_FACTOR;
        fits_within_limit(&capacities, min_capacity_bytes).then(|| Self {
            shared_groups: SharedGroups::new(&planner.placement.map),
            min_capacity_bytes,
            has_headroom: fits_within_limit(&capacities, required_bytes.max(min_capacity_bytes)),
        })
    }
}
