//! The placement as format version 1 stored it, without failure domains.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::StoreId;
use logmerge_rpc::messages::{ClusterMap, StoreMembership};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreSpec {
    pub store_id: StoreId,
    pub address: String,
    pub capacity_bytes: u64,
    pub has_blocks: bool,
}

impl From<StoreSpec> for super::StoreSpec {
    fn from(StoreSpec { store_id, address, capacity_bytes, has_blocks }: StoreSpec) -> Self {
        Self { store_id, address, capacity_bytes, has_blocks, failure_domain: None }
    }
}

#[derive(Deserialize)]
struct StoreRecord {
    address: String,
    former_addresses: BTreeSet<String>,
    capacity_bytes: u64,
    membership: StoreMembership,
}

impl From<StoreRecord> for super::StoreRecord {
    fn from(StoreRecord { address, former_addresses, capacity_bytes, membership }: StoreRecord) -> Self {
        Self { address, former_addresses, capacity_bytes, membership, ..Self::default() }
    }
}

#[derive(Deserialize)]
pub struct Placement {
    map: ClusterMap,
    stores: BTreeMap<StoreId, StoreRecord>,
    _capacity_bytes: u64,
}

impl From<Placement> for super::Placement {
    fn from(Placement { map, stores, .. }: Placement) -> Self {
        let stores = stores.into_iter().map(|(store_id, store)| (store_id, store.into())).collect();
        let mut placement = Self { map, stores, ..Self::default() };
        placement.update_derived_fields();
        placement
    }
}
