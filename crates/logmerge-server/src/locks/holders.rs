//! Which client holds which key range in which mode, indexed by key and by client.
//!
//! Invariant: the modes that different clients hold on one key are compatible.

use std::collections::VecDeque;
use std::ops::Range;

use logmerge_format::{ClientId, Key, KeyRange};
use logmerge_rpc::messages::LockMode;
use logmerge_runtime::HashMap;
use rangemap::{RangeMap, RangeSet};
use smallvec::SmallVec;

/// Sorted by client id, and never empty in the map.
pub(super) type HolderList = SmallVec<[(ClientId, LockMode); 1]>;

#[derive(Default)]
struct ClientLocks {
    modes: RangeMap<Key, LockMode>,
    /// The ranges of the grants that no release has counted yet, each with its 1-based position on the stream.
    recent_grants: VecDeque<(u64, KeyRange)>,
}

#[derive(Default)]
pub(super) struct Holders {
    by_key: RangeMap<Key, HolderList>,
    by_client: HashMap<ClientId, ClientLocks>,
}

pub(super) fn to_std_range(range: &KeyRange) -> Range<Key> {
    range.start.clone()..range.end.clone()
}

/// Splits `range` into consecutive parts that each have one value in `map`, or none.
fn split_range<V: Clone + Eq>(
    map: &RangeMap<Key, V>,
    range: &KeyRange,
) -> SmallVec<[(KeyRange, Option<V>); 2]> {
    let mut parts = SmallVec::new();
    let mut position = &range.start;
    for (part, value) in map.overlapping(to_std_range(range)) {
        if *position < part.start {
            parts.push((KeyRange::new(position.clone(), part.start.clone()), None));
            position = &part.start;
        }
        let end = (&part.end).min(&range.end);
        parts.push((KeyRange::new(position.clone(), end.clone()), Some(value.clone())));
        position = end;
    }
    if *position < range.end {
        parts.push((KeyRange::new(position.clone(), range.end.clone()), None));
    }
    parts
}

/// The clients in `holders`, other than `client_id`, whose mode conflicts with `mode`.
pub(super) fn find_conflicts(
    holders: &HolderList,
    client_id: ClientId,
    mode: LockMode,
) -> impl Iterator<Item = ClientId> {
    holders.iter().filter(move |(id, held)| *id != client_id && !held.is_compatible(mode)).map(|(id, _)| *id)
}

impl Holders {
    /// The held ranges that overlap `range`, in key order and not clipped.
    pub fn iter_overlapping(
        &self,
        range: &KeyRange,
    ) -> impl Iterator<Item = (&Range<Key>, &HolderList)> + use<'_> {
        self.by_key.overlapping(to_std_range(range))
    }

    pub fn has_conflict(&self, client_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        self.iter_overlapping(range)
            .any(|(_, holders)| find_conflicts(holders, client_id, mode).next().is_some())
    }

    pub fn is_held(&self, client_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        let Some(locks) = self.by_client.get(&client_id) else { return false };
        let mut position = &range.start;
        while *position < range.end {
            match locks.modes.get_key_value(position) {
                Some((part, held)) if held.includes(mode) => position = &part.end,
                _ => return false,
            }
        }
        true
    }

    /// Adds `mode` to what the client holds on `range`, and returns the resulting modes. `grant_number` is
    /// `None` for a reported lock.
    pub fn add_lock(
        &mut self,
        client_id: ClientId,
        range: &KeyRange,
        mode: LockMode,
        grant_number: Option<u64>,
    ) -> SmallVec<[(KeyRange, LockMode); 1]> {
        let mut granted = SmallVec::<[(KeyRange, LockMode); 1]>::new();
        let locks = self.by_client.entry(client_id).or_default();
        locks.recent_grants.extend(grant_number.map(|grant_number| (grant_number, range.clone())));
        for (part, held) in split_range(&locks.modes, range) {
            let mode = held.map_or(mode, |held| held.union(mode));
            if Some(mode) != held {
                self.set_lock(client_id, &part, Some(mode));
            }
            match granted.last_mut() {
                Some((previous, previous_mode)) if *previous_mode == mode => previous.end = part.end,
                _ => granted.push((part, mode)),
            }
        }
        granted
    }

    /// Restricts the client's locks, except for those of grants after its first `grant_count`.
    pub fn restrict_locks(
        &mut self,
        client_id: ClientId,
        ranges: &[(KeyRange, Option<LockMode>)],
        grant_count: u64,
    ) {
        let Some(locks) = self.by_client.get_mut(&client_id) else { return };
        locks.recent_grants.drain(..locks.recent_grants.partition_point(|grant| grant.0 <= grant_count));
        let in_transit: RangeSet<Key> =
            locks.recent_grants.iter().map(|grant| to_std_range(&grant.1)).collect();
        for (range, retained) in ranges {
            for gap in in_transit.gaps(&to_std_range(range)) {
                for (part, held) in
                    split_range(&self.by_client[&client_id].modes, &KeyRange::new(gap.start, gap.end))
                {
                    let mode = held.and_then(|held| held.restrict_to(*retained));
                    if mode != held {
                        self.set_lock(client_id, &part, mode);
                    }
                }
            }
        }
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        for (range, _) in self.by_client.remove(&client_id).unwrap_or_default().modes {
            self.set_holder(client_id, &KeyRange::new(range.start, range.end), None);
        }
    }

    pub fn count_ranges(&self) -> usize {
        self.by_key.len()
    }

    fn set_lock(&mut self, client_id: ClientId, range: &KeyRange, mode: Option<LockMode>) {
        let modes = &mut self.by_client.entry(client_id).or_default().modes;
        match mode {
            Some(mode) => modes.insert(to_std_range(range), mode),
            None => modes.remove(to_std_range(range)),
        }
        self.set_holder(client_id, range, mode);
    }

    fn set_holder(&mut self, client_id: ClientId, range: &KeyRange, mode: Option<LockMode>) {
        for (part, holders) in split_range(&self.by_key, range) {
            let mut holders = holders.unwrap_or_default();
            holders.retain(|(id, _)| *id != client_id);
            if let Some(mode) = mode {
                let conflict = find_conflicts(&holders, client_id, mode).next();
                assert_eq!(
                    conflict, None,
                    "conflicting lock (client_id={client_id}, range={part:?}, mode={mode:?})"
                );
                holders.insert(holders.partition_point(|(id, _)| *id < client_id), (client_id, mode));
            }
            if holders.is_empty() {
                self.by_key.remove(part.start..part.end);
            } else {
                self.by_key.insert(part.start..part.end, holders);
            }
        }
    }
}
