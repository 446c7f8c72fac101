//! Which clients hold which key range in which mode.
//!
//! Compatible modes are equal, so all holders of a key have one mode, and a conflict check takes constant time however
//! many they are. Sets are changed in place: a range map would copy a set of 1,000 clients for each new reader.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use logmerge_format::{ClientId, InodeGroup, Key, KeyRange};
use logmerge_rpc::messages::LockMode;
use logmerge_runtime::{HashMap, HashSet};
use rangemap::RangeSet;
use smallvec::SmallVec;

#[derive(Clone, Default, PartialEq)]
pub(super) struct HolderSet {
    /// `None` exactly if `client_ids` is empty.
    mode: Option<LockMode>,
    /// Sorted.
    client_ids: SmallVec<[ClientId; 2]>,
}

impl HolderSet {
    /// The holders, other than `client_id`, whose mode conflicts with `mode`.
    pub fn iter_conflicts(&self, client_id: ClientId, mode: LockMode) -> impl Iterator<Item = ClientId> {
        let is_compatible = self.mode.is_some_and(|held| held.is_compatible(mode));
        let client_ids = if is_compatible { &[] } else { &self.client_ids[..] };
        client_ids.iter().copied().filter(move |id| *id != client_id)
    }

    fn get_mode(&self, client_id: ClientId) -> Option<LockMode> {
        self.mode.filter(|_| self.client_ids.binary_search(&client_id).is_ok())
    }

    fn set_mode(&mut self, client_id: ClientId, mode: Option<LockMode>) {
        let conflict = mode.and_then(|mode| self.iter_conflicts(client_id, mode).next());
        assert_eq!(conflict, None, "conflicting lock (client_id={client_id}, mode={mode:?})");
        match (self.client_ids.binary_search(&client_id), mode) {
            (Ok(index), None) => drop(self.client_ids.remove(index)),
            (Err(index), Some(_)) => self.client_ids.insert(index, client_id),
            _ => {}
        }
        self.mode = mode.or(self.mode).filter(|_| !self.client_ids.is_empty());
    }
}

/// Each set applies from its key up to the next key. Adjacent sets differ, the first is not empty, and the last is.
type Boundaries = BTreeMap<Key, HolderSet>;

#[derive(Default)]
struct ClientLocks {
    /// The groups in which the client has held a lock.
    groups: HashSet<InodeGroup>,
    /// The ranges of the grants that no release has counted yet, each with its 1-based position on the stream.
    recent_grants: VecDeque<(u64, KeyRange)>,
}

#[derive(Default)]
pub(super) struct Holders {
    by_group: HashMap<InodeGroup, Boundaries>,
    by_client: HashMap<ClientId, ClientLocks>,
}

pub(super) fn to_std_range(range: &KeyRange) -> Range<Key> {
    range.start.clone()..range.end.clone()
}

impl Holders {
    /// The held ranges that overlap `range`, in key order and not clipped.
    pub fn iter_overlapping<'a>(
        &'a self,
        range: &'a KeyRange,
    ) -> impl Iterator<Item = (Range<&'a Key>, &'a HolderSet)> {
        let boundaries = self.by_group.get(&range.start.group());
        let mut current = boundaries.and_then(|all| all.range::<Key, _>(..=&range.start).next_back());
        let mut following = boundaries
            .map(|all| all.range::<Key, _>((Excluded(&range.start), Unbounded)))
            .unwrap_or_default();
        current = current.or_else(|| following.next());
        let parts = std::iter::from_fn(move || {
            let (start, holders) = current.filter(|(start, _)| **start < range.end)?;
            current = following.next();
            Some((start..current?.0, holders))
        });
        parts.filter(|(_, holders)| holders.mode.is_some())
    }

    pub fn has_conflict(&self, client_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        self.iter_overlapping(range)
            .any(|(_, holders)| holders.iter_conflicts(client_id, mode).next().is_some())
    }

    pub fn is_held(&self, client_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        let Some(boundaries) = self.by_group.get(&range.start.group()) else { return false };
        let preceding = boundaries.range::<Key, _>(..&range.end).rev();
        preceding
            .take_while(|(_, holders)| holders.get_mode(client_id).is_some_and(|held| held.includes(mode)))
            .any(|(start, _)| *start <= range.start)
    }

    /// Adds `mode` to what the client holds on `range`, and returns the resulting modes. `grant_number` is `None`
    /// for a reported lock.
    pub fn add_lock(
        &mut self,
        client_id: ClientId,
        range: &KeyRange,
        mode: LockMode,
        grant_number: Option<u64>,
    ) -> SmallVec<[(KeyRange, LockMode); 1]> {
        let locks = self.by_client.entry(client_id).or_default();
        locks.groups.insert(range.start.group());
        locks.recent_grants.extend(grant_number.map(|grant_number| (grant_number, range.clone())));
        let mut granted = SmallVec::<[(KeyRange, LockMode); 1]>::new();
        self.update_modes(client_id, range, |start, held| {
            let mode = held.map_or(mode, |held| held.union(mode));
            match granted.last_mut() {
                Some((next, next_mode)) if *next_mode == mode => next.start = start.clone(),
                next => {
                    let end = next.map_or(&range.end, |next| &next.0.start).clone();
                    granted.push((KeyRange::new(start.clone(), end), mode));
                }
            }
            Some(mode)
        });
        granted.reverse();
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
                self.update_modes(client_id, &KeyRange::new(gap.start, gap.end), |_, held| {
                    held?.restrict_to(*retained)
                });
            }
        }
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        for group in self.by_client.remove(&client_id).unwrap_or_default().groups {
            self.update_modes(client_id, &KeyRange::for_group(group), |_, _| None);
        }
    }

    /// The gaps between the held ranges of a group count too.
    pub fn count_ranges(&self) -> usize {
        self.by_group.values().map(|boundaries| boundaries.len() - 1).sum()
    }

    /// Sets the client's mode on each part of `range`, from the last, to what `update` returns for the part's start
    /// and the client's mode on it.
    fn update_modes(
        &mut self,
        client_id: ClientId,
        range: &KeyRange,
        mut update: impl FnMut(&Key, Option<LockMode>) -> Option<LockMode>,
    ) {
        let boundaries = self.by_group.entry(range.start.group()).or_default();
        for bound in [&range.end, &range.start] {
            match boundaries.range::<Key, _>(..=bound).next_back() {
                Some((start, _)) if start == bound => {}
                part => drop(
                    boundaries.insert(bound.clone(), part.map(|part| part.1.clone()).unwrap_or_default()),
                ),
            }
        }
        let mut redundant_keys = SmallVec::<[Key; 2]>::new();
        let mut parts = boundaries.range_mut::<Key, _>(..=&range.end).rev();
        let mut next = parts.next().expect("range.end is a boundary");
        while *next.0 >= range.start {
            let Some((start, holders)) = parts.next() else {
                redundant_keys.extend(next.1.mode.is_none().then(|| next.0.clone()));
                break;
            };
            if *start >= range.start {
                let held = holders.get_mode(client_id);
                let mode = update(start, held);
                if mode != held {
                    holders.set_mode(client_id, mode);
                }
            }
            redundant_keys.extend((holders == next.1).then(|| next.0.clone()));
            next = (start, holders);
        }
        redundant_keys.iter().for_each(|key| drop(boundaries.remove(key)));
        if boundaries.is_empty() {
            self.by_group.remove(&range.start.group());
        }
    }
}
