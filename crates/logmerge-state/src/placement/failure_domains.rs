//! Which stores fail together.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_rpc::messages::{FailureScope, REPLICA_COUNT};
use logmerge_runtime::{HashMap, parse_address};

use super::{Placement, StoreRecord};

impl StoreRecord {
    fn get_host(&self) -> String {
        parse_address(&self.address).map_or_else(|_| self.address.clone(), |(host, _)| host)
    }

    pub fn get_failure_domain(&self) -> String {
        self.failure_domain.clone().unwrap_or_else(|| self.get_host())
    }
}

/// How many of a group's other replicas one would fail together with. Less is better, and hosts count first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Overlap {
    same_host_count: u32,
    same_domain_count: u32,
}

/// The numbers of each store's host and failure domain. In the default, no two stores fail together.
#[derive(Default)]
pub struct FailureDomains(HashMap<StoreId, [usize; 2]>);

impl FailureDomains {
    pub fn new(placement: &Placement) -> Self {
        let mut numbers = BTreeMap::new();
        let mut assign_number = |name: &str| {
            let next_number = numbers.len();
            *numbers.entry(name.trim().to_lowercase()).or_insert(next_number)
        };
        let locations = placement.stores.iter().map(|(&store_id, store)| {
            (store_id, [store.get_host(), store.get_failure_domain()].map(|name| assign_number(&name)))
        });
        Self(locations.collect())
    }

    pub fn compute_overlap(&self, store_id: StoreId, other_stores: &[StoreId]) -> Overlap {
        let mut overlap = Overlap::default();
        if let Some([host, domain]) = self.0.get(&store_id) {
            for [other_host, other_domain] in other_stores.iter().map(|other_id| &self.0[other_id]) {
                overlap.same_host_count += u32::from(host == other_host);
                overlap.same_domain_count += u32::from(domain == other_domain);
            }
        }
        overlap
    }

    /// Returns a subset of `stores` with the same least overlap with any incomplete group. It keeps as many stores of a
    /// location, locations of a host and locations of a domain as a group has replicas, so that no member is in one of them.
    pub fn select_representatives(&self, stores: &[StoreId]) -> Vec<StoreId> {
        let mut store_counts = HashMap::<[usize; 2], usize>::default();
        let mut location_counts = HashMap::<(usize, usize), usize>::default();
        let is_representative = |store_id: &StoreId| {
            let location = self.0[store_id];
            let keys = [(0, location[0]), (1, location[1])];
            if !store_counts.contains_key(&location) {
                if keys.iter().any(|key| location_counts.get(key) == Some(&REPLICA_COUNT)) {
                    return false;
                }
                keys.into_iter().for_each(|key| *location_counts.entry(key).or_default() += 1);
            }
            let store_count = store_counts.entry(location).or_default();
            *store_count += 1;
            *store_count <= REPLICA_COUNT
        };
        stores.iter().copied().filter(is_representative).collect()
    }

    /// Returns the first of `candidates`, other than `members`, with the least overlap with `members`.
    pub fn find_least_overlap(
        &self,
        candidates: impl IntoIterator<Item = StoreId>,
        members: &[StoreId],
    ) -> Option<(StoreId, Overlap)> {
        let mut least = None;
        for store_id in candidates.into_iter().filter(|store_id| !members.contains(store_id)) {
            let overlap = self.compute_overlap(store_id, members);
            if overlap == Overlap::default() {
                return Some((store_id, overlap));
            } else if least.is_none_or(|(_, least_overlap)| overlap < least_overlap) {
                least = Some((store_id, overlap));
            }
        }
        least
    }

    /// Returns the widest failure that leaves a majority of `members`.
    pub fn find_tolerated_failure(&self, members: &[StoreId]) -> Option<FailureScope> {
        let minority_count = (members.len() as u32).saturating_sub(1) / 2;
        // Each store overlaps with itself.
        let overlaps = members.iter().map(|&store_id| self.compute_overlap(store_id, members));
        let scopes = overlaps.map(|overlap| match overlap {
            _ if minority_count == 0 => None,
            _ if overlap.same_host_count > minority_count => Some(FailureScope::Store),
            _ if overlap.same_domain_count > minority_count => Some(FailureScope::Host),
            _ => Some(FailureScope::FailureDomain),
        });
        scopes.min().flatten()
    }

    /// Whether one of `candidates` would overlap less with the other `members` than `member` does.
    pub fn is_misplaced(&self, member: StoreId, members: &[StoreId], candidates: &[StoreId]) -> bool {
        let others = exclude_store(members, Some(member));
        let overlap = self.compute_overlap(member, &others);
        overlap > Overlap::default()
            && self
                .find_least_overlap(candidates.iter().copied(), &others)
                .is_some_and(|(_, least)| least < overlap)
    }
}

pub fn exclude_store(stores: &[StoreId], excluded_store: Option<StoreId>) -> Vec<StoreId> {
    stores.iter().copied().filter(|&store_id| Some(store_id) != excluded_store).collect()
}
