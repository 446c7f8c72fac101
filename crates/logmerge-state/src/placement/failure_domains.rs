//! Which stores fail together.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_runtime::parse_address;

use super::Placement;

/// How many of a group's other replicas one would fail together with. Less is better, and hosts count first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Overlap {
    same_host_count: u32,
    same_domain_count: u32,
}

/// The numbers of each store's host and failure domain. In the default, no two stores fail together.
#[derive(Default)]
pub struct FailureDomains(BTreeMap<StoreId, [usize; 2]>);

impl FailureDomains {
    pub fn new(placement: &Placement) -> Self {
        let mut numbers = BTreeMap::new();
        let mut assign_number = |name: &str| {
            let next_number = numbers.len();
            *numbers.entry(name.trim().to_lowercase()).or_insert(next_number)
        };
        let locations = placement.stores.iter().map(|(&store_id, store)| {
            let host = parse_address(&store.address).map_or_else(|_| store.address.clone(), |(host, _)| host);
            (
                store_id,
                [&host, store.failure_domain.as_ref().unwrap_or(&host)].map(|name| assign_number(name)),
            )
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

    /// Returns the least overlap with `members` of any other store in `candidates`.
    pub fn find_least_overlap(&self, candidates: &[StoreId], members: &[StoreId]) -> Option<Overlap> {
        let candidates = candidates.iter().filter(|store_id| !members.contains(store_id));
        candidates.map(|&store_id| self.compute_overlap(store_id, members)).min()
    }

    /// Whether one of `candidates` would overlap less with the other `members` than `member` does.
    pub fn is_misplaced(&self, member: StoreId, members: &[StoreId], candidates: &[StoreId]) -> bool {
        let others = exclude_store(members, Some(member));
        let overlap = self.compute_overlap(member, &others);
        overlap > Overlap::default()
            && self.find_least_overlap(candidates, &others).is_some_and(|least| least < overlap)
    }
}

pub fn exclude_store(stores: &[StoreId], excluded_store: Option<StoreId>) -> Vec<StoreId> {
    stores.iter().copied().filter(|&store_id| Some(store_id) != excluded_store).collect()
}
