//! The cluster map: which stores hold each placement group, and how much the stores can hold together.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_rpc::messages::{ClusterMap, PlacementGroup};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const GROUP_COUNT: u64 = 256;
const REPLICA_COUNT: usize = 3;
/// Segments hash to groups, so a store that holds only some groups can receive more than its expected share.
const IMBALANCE_MARGIN_PERCENT: u128 = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreSpec {
    pub store_id: StoreId,
    pub address: String,
    pub capacity_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placement {
    pub map: ClusterMap,
    /// As configured, until the store has registered.
    store_capacities: BTreeMap<StoreId, u64>,
    /// The bytes of one replica at which the first store is full.
    pub capacity_bytes: u64,
}

impl Placement {
    /// Gives each store a share of the groups in proportion to its capacity. `stores` is not empty.
    pub fn new(stores: Vec<StoreSpec>) -> Self {
        let mut placement = Self::default();
        placement.map.epoch = 1;
        stores.into_iter().for_each(|store| placement.set_store(store));
        // Store id, capacity, and one more than the number of groups assigned so far.
        let mut loads: Vec<(StoreId, u128, u128)> = placement
            .store_capacities
            .iter()
            .map(|(&store_id, &capacity)| (store_id, capacity.into(), 1))
            .collect();
        for group_index in 0..GROUP_COUNT {
            // The hash breaks ties differently for each group, so that a lost store is rebuilt from many others.
            loads.sort_by_key(|&(store_id, capacity, group_count)| {
                (
                    (group_count << 96) / capacity.max(1),
                    xxh3_64_with_seed(&store_id.0.to_le_bytes(), group_index),
                )
            });
            let stores = loads.iter_mut().take(REPLICA_COUNT).map(|(store_id, _, group_count)| {
                *group_count += 1;
                *store_id
            });
            placement.map.groups.push(PlacementGroup {
                epoch: 1,
                stores: stores.collect(),
                leaving_stores: Vec::new(),
            });
        }
        placement.update_capacity();
        placement
    }

    /// Records a start of `store`, and raises the epoch of its groups.
    pub fn register_store(&mut self, store: StoreSpec) -> Result<(), String> {
        self.get_store_capacity_bytes(store.store_id)?;
        self.map.epoch += 1;
        for group in self.map.groups.iter_mut().filter(|group| group.stores.contains(&store.store_id)) {
            group.epoch = self.map.epoch;
        }
        self.set_store(store);
        self.update_capacity();
        Ok(())
    }

    pub fn get_store_capacity_bytes(&self, store_id: StoreId) -> Result<u64, String> {
        let store_count = self.store_capacities.len();
        self.store_capacities.get(&store_id).copied().ok_or_else(|| {
            format!("store is not in the cluster map (store_id={store_id}, store_count={store_count})")
        })
    }

    fn set_store(&mut self, store: StoreSpec) {
        self.map.store_addresses.insert(store.store_id, store.address);
        self.store_capacities.insert(store.store_id, store.capacity_bytes);
    }

    fn update_capacity(&mut self) {
        let limits = self.store_capacities.iter().filter_map(|(store_id, &capacity_bytes)| {
            let group_count = self.map.groups.iter().filter(|group| group.stores.contains(store_id)).count();
            let balanced_limit =
                (u128::from(capacity_bytes) * u128::from(GROUP_COUNT)).checked_div(group_count as u128)?;
            let limit = balanced_limit * (100 - IMBALANCE_MARGIN_PERCENT) / 100;
            Some(u64::try_from(limit).unwrap_or(u64::MAX).max(capacity_bytes))
        });
        self.capacity_bytes = limits.min().unwrap_or(0);
    }
}
