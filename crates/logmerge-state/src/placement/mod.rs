//! The cluster map: which stores hold each placement group, and how much the stores can hold together.

mod failure_domains;
mod planner;
pub mod version_1;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use logmerge_format::{FieldSince, StoreId};
use logmerge_rpc::messages::{ClusterMap, FailureScope, PlacementGroup, REPLICA_COUNT, StoreMembership};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::failure_domains::FailureDomains;
pub use self::planner::{PlacementPlanner, ReconciledEpochs, SharedGroups};

/// Also the number of groups in format versions 1 to 3.
pub const MIN_GROUP_COUNT: usize = 256;
/// Decides the outcome of `SplitGroups`, and so must not change.
const MAX_GROUP_COUNT: usize = 1 << 16;
/// A store then holds at least 48 replicas, so one more or less changes its share by about 2%.
const MIN_GROUPS_PER_STORE: usize = 16;
/// Segments hash to groups, so a store that holds only some groups can receive more than its expected share.
const IMBALANCE_MARGIN_PERCENT: RangeInclusive<u64> = 2..=10;
/// A store for `n` segments of 64 MiB deviates from its share by `1 / sqrt(n)`. A margin is at least 3 such deviations.
const MARGIN_DEVIATION_COUNT: u64 = 3;
const SEGMENT_BYTES: u64 = 64 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreSpec {
    pub store_id: StoreId,
    pub address: String,
    pub capacity_bytes: u64,
    pub has_blocks: bool,
    pub failure_domain: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum PlacementChange {
    SetMembership {
        store_id: StoreId,
        membership: StoreMembership,
    },
    /// Makes `old_store` a leaving store. Without one, the group gains a replica.
    StartMove {
        group_index: usize,
        old_store: Option<StoreId>,
        new_store: StoreId,
    },
    /// Releases the group's leaving stores, which then drop its blocks.
    FinishMove {
        group_index: usize,
    },
    /// Doubles the number of groups. Of `n` groups, group `i` passes half of its segments to a copy at `i + n`, so no block
    /// moves. Every epoch rises, since the stores report their progress by group index.
    SplitGroups,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreRecord {
    /// At which the store last registered.
    pub address: String,
    pub former_addresses: BTreeSet<String>,
    /// As configured, until the store has registered.
    capacity_bytes: u64,
    pub membership: StoreMembership,
    failure_domain: Option<String>,
    /// Stands for `address` in the cluster map until the store registers again. Empty if no address is known.
    #[serde(with = "FieldSince::<6>")]
    address_override: Option<String>,
}

impl StoreRecord {
    fn get_address(&self) -> &str {
        self.address_override.as_ref().unwrap_or(&self.address)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placement {
    pub map: ClusterMap,
    /// Includes the removed stores, so that a restart does not add one again.
    stores: BTreeMap<StoreId, StoreRecord>,
    /// The bytes of one replica at which the first store is full. No outcome depends on this field or the next.
    pub capacity_bytes: u64,
    /// The groups whose replicas could be on more hosts or in more failure domains.
    pub colocated_group_count: u64,
}

/// Groups per byte of capacity, in fixed point.
fn compute_load(capacity_bytes: u64, group_count: u64) -> u128 {
    (u128::from(group_count) << 96) / u128::from(capacity_bytes.max(1))
}

/// Breaks ties differently for each group, so that a lost store is rebuilt from many others.
fn compute_rank(store_id: StoreId, group_index: usize) -> u64 {
    xxh3_64_with_seed(&store_id.0.to_le_bytes(), group_index as u64)
}

pub fn compute_group_count(store_count: usize) -> usize {
    (store_count * MIN_GROUPS_PER_STORE).next_power_of_two().clamp(MIN_GROUP_COUNT, MAX_GROUP_COUNT)
}

/// It is 10% for a store of up to 64 GiB, 3% for 1 TiB, and 2% from 1.4 TiB on.
fn compute_margin_percent(capacity_bytes: u64) -> u64 {
    let margin_percent =
        (100 * MARGIN_DEVIATION_COUNT).div_ceil((capacity_bytes / SEGMENT_BYTES).isqrt().max(1));
    margin_percent.clamp(*IMBALANCE_MARGIN_PERCENT.start(), *IMBALANCE_MARGIN_PERCENT.end())
}

/// Returns the stores of each group. Each store gets a share in proportion to its capacity, as far as the failure domains allow.
///
/// Logs up to format version 3 are replayed with this function, so a different assignment needs a new one.
pub fn assign_groups(
    stores: &[StoreSpec],
    group_count: usize,
    create_domains: fn(&Placement) -> FailureDomains,
) -> Vec<Vec<StoreId>> {
    let mut placement = Placement::default();
    stores.iter().for_each(|store| placement.set_store(store.clone()));
    let domains = create_domains(&placement);
    let mut group_counts = placement.count_groups();
    let compute_next_load =
        |store_id, count| compute_load(placement.stores[&store_id].capacity_bytes, count + 1);
    let mut loads = Vec::from_iter(group_counts.keys().map(|&id| (compute_next_load(id, 0), 0, id)));
    let assign_group = |group_index| {
        loads.iter_mut().for_each(|(_, rank, store_id)| *rank = compute_rank(*store_id, group_index));
        loads.sort_unstable();
        let mut stores = Vec::new();
        while stores.len() < REPLICA_COUNT
            && let Some((store_id, _)) =
                domains.find_least_overlap(loads.iter().map(|entry| entry.2), &stores)
        {
            stores.push(store_id);
        }
        for (load, _, store_id) in loads.iter_mut().filter(|entry| stores.contains(&entry.2)) {
            let count = group_counts.entry(*store_id).or_default();
            *count += 1;
            *load = compute_next_load(*store_id, *count);
        }
        stores
    };
    (0..group_count).map(assign_group).collect()
}

/// Returns the stores of each group of a new cluster.
pub fn plan_initial_groups(stores: &[StoreSpec]) -> Vec<Vec<StoreId>> {
    let groups = assign_groups(stores, compute_group_count(stores.len()), FailureDomains::new);
    // The command that has invalid groups is refused with the same error.
    let Ok(placement) = Placement::new(stores.to_vec(), groups.clone(), 1) else { return groups };
    PlacementPlanner::new(&placement, 0).separate_pairs()
}

impl Placement {
    pub fn new(stores: Vec<StoreSpec>, groups: Vec<Vec<StoreId>>, epoch: u64) -> Result<Self, String> {
        let mut placement = Self::default();
        placement.map.epoch = epoch;
        stores.into_iter().for_each(|store| placement.set_store(store));
        if placement.stores.is_empty() || groups.is_empty() || groups.iter().any(Vec::is_empty) {
            return Err("stores, groups or a group is empty".to_owned());
        }
        groups.iter().flatten().try_for_each(|store_id| placement.get_store(*store_id).map(drop))?;
        placement.map.groups.extend(groups.into_iter().map(|stores| PlacementGroup {
            epoch,
            stores,
            leaving_stores: Vec::new(),
        }));
        placement.update_derived_fields();
        Ok(placement)
    }

    /// Records a start of `store`, and raises the epoch of its groups. A new store joins without groups.
    pub fn register_store(&mut self, store: StoreSpec) -> Result<(), String> {
        let is_known = self.stores.contains_key(&store.store_id);
        if is_known {
            self.get_store_capacity_bytes(store.store_id)?;
        } else if let Some((other_id, address)) =
            self.map.store_addresses.iter().find(|(_, address)| **address == store.address)
        {
            return Err(format!(
                "another store has this address (address={address}, other_store_id={other_id})"
            ));
        }
        self.map.epoch += 1;
        for group in self.map.groups.iter_mut().filter(|group| group.stores.contains(&store.store_id)) {
            group.epoch = self.map.epoch;
        }
        // The store joined under a map that a recovery has lost.
        if !is_known && store.has_blocks {
            self.retain_all_blocks(store.store_id);
        }
        self.set_store(store);
        self.update_derived_fields();
        Ok(())
    }

    pub fn list_all_addresses(&self) -> Vec<(StoreId, String)> {
        self.stores.iter().map(|(&store_id, store)| (store_id, store.get_address().to_owned())).collect()
    }

    /// Changes where nodes connect to these stores. Their failure domains, and so the placement of their groups, stay.
    pub fn override_addresses(&mut self, addresses: Vec<(StoreId, String)>) {
        for (store_id, address) in addresses {
            self.stores.entry(store_id).and_modify(|store| store.address_override = Some(address));
        }
        self.map.epoch += 1;
        self.update_derived_fields();
    }

    /// Follows maps below `epoch` that a recovery has lost. They may have moved any group to any store.
    pub fn supersede_lost_maps(&mut self, epoch: u64) {
        self.map.epoch = epoch.max(self.map.epoch + 1);
        for store_id in Vec::from_iter(self.map.store_addresses.keys().copied()) {
            self.retain_all_blocks(store_id);
        }
        self.update_derived_fields();
    }

    /// Makes the store a leaving store of every group that it is not in, and raises the epoch of all groups.
    fn retain_all_blocks(&mut self, store_id: StoreId) {
        for group in &mut self.map.groups {
            group.epoch = self.map.epoch;
            if !group.contains_store(store_id) {
                group.leaving_stores.push(store_id);
            }
        }
    }

    /// Returns the placement after `changes`, which were planned on the map of `map_epoch`.
    pub fn apply_changes(&self, map_epoch: u64, changes: &[PlacementChange]) -> Result<Self, String> {
        if map_epoch != self.map.epoch {
            return Err(format!(
                "the cluster map has changed (expected={map_epoch}, actual={})",
                self.map.epoch
            ));
        }
        let mut placement = self.clone();
        placement.map.epoch += 1;
        for &change in changes {
            placement
                .apply_change(change)
                .ok_or_else(|| format!("invalid placement change (change={change:?})"))?;
        }
        placement.update_derived_fields();
        Ok(placement)
    }

    fn apply_change(&mut self, change: PlacementChange) -> Option<()> {
        match change {
            PlacementChange::SetMembership { store_id, membership } => {
                self.stores.get_mut(&store_id)?.membership = membership;
            }
            PlacementChange::StartMove { group_index, old_store, new_store } => {
                self.stores.get(&new_store)?;
                let group = self
                    .map
                    .groups
                    .get_mut(group_index)
                    .filter(|group| !group.stores.contains(&new_store))?;
                group.leaving_stores.retain(|&store_id| store_id != new_store);
                group
                    .leaving_stores
                    .extend(group.stores.extract_if(.., |store_id| Some(*store_id) == old_store));
                group.stores.push(new_store);
                group.epoch = self.map.epoch;
            }
            PlacementChange::FinishMove { group_index } => {
                self.map.groups.get_mut(group_index)?.leaving_stores.clear()
            }
            PlacementChange::SplitGroups if self.map.groups.len() * 2 > MAX_GROUP_COUNT => return None,
            PlacementChange::SplitGroups => {
                self.map.groups.iter_mut().for_each(|group| group.epoch = self.map.epoch);
                self.map.groups.extend_from_within(..);
            }
        }
        Some(())
    }

    /// Removed stores included.
    pub fn get_store(&self, store_id: StoreId) -> Result<&StoreRecord, String> {
        let store_count = self.stores.len();
        self.stores.get(&store_id).ok_or_else(|| {
            format!("store is not in the cluster map (store_id={store_id}, store_count={store_count})")
        })
    }

    pub fn get_store_capacity_bytes(&self, store_id: StoreId) -> Result<u64, String> {
        let store = self.get_store(store_id)?;
        if store.membership == StoreMembership::Removed {
            return Err(format!(
                "store was removed; `logmerge stores activate` adds it again (store_id={store_id})"
            ));
        }
        Ok(store.capacity_bytes)
    }

    fn set_store(&mut self, StoreSpec { store_id, address, capacity_bytes, failure_domain, .. }: StoreSpec) {
        let record = self.stores.entry(store_id).or_default();
        (record.capacity_bytes, record.failure_domain) = (capacity_bytes, failure_domain);
        record.address_override = None;
        let previous_address = std::mem::replace(&mut record.address, address);
        record.former_addresses.insert(previous_address);
        record.former_addresses.retain(|address| !address.is_empty() && *address != record.address);
    }

    /// A group counts toward its leaving stores too, since it still occupies their space.
    fn count_groups(&self) -> BTreeMap<StoreId, u64> {
        let mut counts: BTreeMap<_, _> = self.stores.keys().map(|&store_id| (store_id, 0)).collect();
        for &store_id in
            self.map.groups.iter().flat_map(|group| group.stores.iter().chain(&group.leaving_stores))
        {
            *counts.entry(store_id).or_default() += 1;
        }
        counts
    }

    /// Returns the bytes of one replica of the whole file system at which a store with `group_count` groups is full.
    fn compute_capacity_limit(
        &self,
        store_id: StoreId,
        group_count: u64,
        compute_margin: fn(u64) -> u64,
    ) -> u64 {
        let capacity_bytes = self.stores[&store_id].capacity_bytes;
        let usable_percent = u128::from(100 - compute_margin(capacity_bytes));
        let balanced_limit =
            (u128::from(capacity_bytes) * self.map.groups.len() as u128).checked_div(group_count.into());
        let limit = balanced_limit.map_or(u128::MAX, |limit| limit * usable_percent / 100);
        u64::try_from(limit).unwrap_or(u64::MAX).max(capacity_bytes)
    }

    /// `compute_margin` maps a store's capacity to the percentage of it that is left for imbalance.
    pub fn compute_capacity_bytes(&self, compute_margin: fn(u64) -> u64) -> u64 {
        let counts = self.count_groups().into_iter();
        counts
            .map(|(store_id, count)| self.compute_capacity_limit(store_id, count, compute_margin))
            .min()
            .unwrap_or(0)
    }

    /// Returns the widest failure that leaves a majority of every group.
    pub fn find_tolerated_failure(&self) -> Option<FailureScope> {
        let domains = FailureDomains::new(self);
        self.map.groups.iter().map(|group| domains.find_tolerated_failure(&group.stores)).min().flatten()
    }

    fn update_derived_fields(&mut self) {
        let members = self.stores.iter().filter(|(_, store)| store.membership != StoreMembership::Removed);
        self.map.store_addresses =
            members.map(|(&store_id, store)| (store_id, store.get_address().to_owned())).collect();
        self.capacity_bytes = self.compute_capacity_bytes(compute_margin_percent);
        let domains = FailureDomains::new(self);
        let candidates = domains.select_representatives(&self.list_active_stores());
        let is_colocated = |group: &&PlacementGroup| {
            group.stores.iter().any(|&store_id| domains.is_misplaced(store_id, &group.stores, &candidates))
        };
        self.colocated_group_count = self.map.groups.iter().filter(is_colocated).count() as u64;
    }

    /// Returns the stores that are active or receive writes.
    pub fn list_stores_in_use(&self) -> BTreeSet<StoreId> {
        let members = self.map.groups.iter().flat_map(|group| group.stores.iter().copied());
        members.chain(self.list_active_stores()).collect()
    }

    fn list_active_stores(&self) -> Vec<StoreId> {
        let stores = self.stores.iter().filter(|(_, store)| store.membership == StoreMembership::Active);
        stores.map(|(&store_id, _)| store_id).collect()
    }
}
