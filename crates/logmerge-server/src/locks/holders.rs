//! Which clients hold which key range in which mode.
//!
//! Compatible modes are equal, so all holders of a key have one mode, and a conflict check takes constant time however
//! many they are. Sets are changed in place: a range map would copy a set of 1,000 clients for each new reader.

use std::collections::{BTreeMap, VecDeque};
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
    /// Reset to 0 when the mode stops being `Shared`.
    tag: u64,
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
        if self.mode != Some(LockMode::Shared) {
            self.tag = 0;
        }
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

impl Holders {
    /// The parts of `range` that each have one set, from the last. Only their ends are clipped, and a part before the
    /// group's first lock is omitted.
    fn iter_parts<'a>(
        &'a self,
        range: &'a KeyRange,
    ) -> impl Iterator<Item = (Range<&'a Key>, &'a HolderSet)> {
        let boundaries = self.by_group.get(&range.start.group());
        let mut preceding = boundaries.map(|all| all.range::<Key, _>(..&range.end)).unwrap_or_default();
        let mut end = &range.end;
        std::iter::from_fn(move || {
            let (start, holders) = (*end > range.start).then(|| preceding.next_back())??;
            Some((start..std::mem::replace(&mut end, start), holders))
        })
    }

    /// The held ranges that overlap `range`, from the last.
    pub fn iter_overlapping<'a>(
        &'a self,
        range: &'a KeyRange,
    ) -> impl Iterator<Item = (Range<&'a Key>, &'a HolderSet)> {
        self.iter_parts(range).filter(|(_, holders)| holders.mode.is_some())
    }

    pub fn has_conflict(&self, client_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        self.iter_overlapping(range)
            .any(|(_, holders)| holders.iter_conflicts(client_id, mode).next().is_some())
    }

    pub fn is_held(&self, client_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        self.is_covered(range, |holders| holders.get_mode(client_id).is_some_and(|held| held.includes(mode)))
    }

    /// Whether all of `range` has been locked shared since it got `tag`.
    pub fn has_tag(&self, range: &KeyRange, tag: u64) -> bool {
        self.is_covered(range, |holders| holders.tag == tag)
    }

    fn is_covered(&self, range: &KeyRange, predicate: impl Fn(&HolderSet) -> bool) -> bool {
        self.iter_parts(range).take_while(|part| predicate(part.1)).any(|part| *part.0.start <= range.start)
    }

    /// Tags the parts of `range` that are locked shared.
    pub fn tag_shared_range(&mut self, range: &KeyRange, tag: u64) {
        self.update_sets(range, |_, holders| {
            if holders.mode == Some(LockMode::Shared) {
                holders.tag = tag;
            }
        });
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
            locks.recent_grants.iter().map(|grant| grant.1.to_std_range()).collect();
        for (range, retained) in ranges {
            for gap in in_transit.gaps(&range.to_std_range()) {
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
        self.update_sets(range, |start, holders| {
            let held = holders.get_mode(client_id);
            let mode = update(start, held);
            if mode != held {
                holders.set_mode(client_id, mode);
            }
        });
    }

    /// Searches the map once, and once more for each boundary that it adds or removes.
    fn update_sets(&mut self, range: &KeyRange, mut update: impl FnMut(&Key, &mut HolderSet)) {
        let boundaries = self.by_group.entry(range.start.group()).or_default();
        let (mut added, mut removed) =
            (SmallVec::<[(Key, HolderSet); 2]>::new(), SmallVec::<[Key; 2]>::new());
        let (minimum, mut unlocked) = (Key::minimum(), HolderSet::default());
        let mut parts =
            boundaries.range_mut::<Key, _>(..=&range.end).rev().chain([(&minimum, &mut unlocked)]).peekable();
        // The start and the final set of the part after the current one.
        let mut next = parts.next_if(|part| *part.0 == range.end).map(|(start, holders)| (start, &*holders));
        for (start, holders) in parts {
            if let Some((next_start, next_holders)) = next.filter(|next| *next.0 == range.start) {
                removed.extend((holders == next_holders).then(|| next_start.clone()));
                break;
            }
            let remainder = next.is_none().then(|| holders.clone());
            let mut split = (*start < range.start).then(|| holders.clone());
            let updated = split.as_mut().unwrap_or(&mut *holders);
            update(start.max(&range.start), updated);
            removed.extend(next.filter(|next| next.1 == updated).map(|next| next.0.clone()));
            added.extend(remainder.filter(|set| set != updated).map(|set| (range.end.clone(), set)));
            if let Some(split) = split {
                added.extend((split != *holders).then(|| (range.start.clone(), split)));
                break;
            }
            next = Some((start, holders));
        }
        removed.iter().for_each(|key| drop(boundaries.remove(key)));
        boundaries.extend(added);
        if boundaries.is_empty() {
            self.by_group.remove(&range.start.group());
        }
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::InodeNumber;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn sets_match_a_table_and_have_no_redundant_boundary() {
        let get_range = |first: usize, last: usize| {
            KeyRange::for_inodes(InodeNumber(first as u64), InodeNumber(last as u64))
        };
        let (mut random, mut holders, mut expected) =
            (StdRng::seed_from_u64(1), Holders::default(), [[false; 2]; 10]);
        for _ in 0..5_000 {
            let (first, client_index, is_held) =
                (random.random_range(1..9), random.random_range(0..2), random.random());
            let (last, client_id) = (random.random_range(first..9), ClientId(client_index as u64));
            if is_held {
                let granted = holders.add_lock(client_id, &get_range(first, last), LockMode::Shared, None);
                assert_eq!(granted[..], [(get_range(first, last), LockMode::Shared)]);
            } else {
                holders.restrict_locks(client_id, &[(get_range(first, last), None)], 0);
            }
            expected[first..=last].iter_mut().for_each(|row| row[client_index] = is_held);
            for (index, row) in expected.iter().enumerate() {
                let is_held = |id| holders.is_held(ClientId(id), &get_range(index, index), LockMode::Shared);
                assert_eq!([0, 1].map(is_held), *row);
            }
            let boundary_count = expected.windows(2).filter(|rows| rows[0] != rows[1]).count();
            assert_eq!(holders.count_ranges(), boundary_count.saturating_sub(1));
        }
    }
}
