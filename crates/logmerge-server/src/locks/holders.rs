//! Which clients hold which key range in which mode.
//!
//! Sets are changed in place: a range map would copy a set of 1,000 clients for each new reader.
//!
//! Removing a client only retires its slot, since finding its locks takes a scan of the table. A sweep, in bounded steps,
//! then removes the stale bits of all retired slots together, and frees those slots.

use std::collections::BTreeMap;
use std::ops::Range;

use logmerge_format::{ClientId, InodeGroup, Key, KeyRange};
use logmerge_rpc::messages::LockMode;
use logmerge_runtime::HashMap;
use rangemap::RangeSet;
use smallvec::SmallVec;

use super::holder_set::{HolderSet, LiveHolders, Slot, Slots};

/// One step in each partition takes about half a millisecond in all.
const SWEEP_STEP_BOUNDARIES: usize = 64;

/// Each set applies from its key up to the next key. Adjacent sets differ, the first is not empty, and the last is.
type Boundaries = BTreeMap<Key, HolderSet>;

#[derive(Default)]
pub(super) struct Holders {
    by_group: HashMap<InodeGroup, Boundaries>,
    by_client: HashMap<ClientId, Slot>,
    slots: Slots,
    /// For the next sweep.
    retired_slots: Vec<Slot>,
    /// Those that were retired before the running sweep started.
    swept_slots: Vec<Slot>,
    /// What the running sweep has not reached.
    unswept_ranges: Vec<KeyRange>,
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
    ) -> impl Iterator<Item = (Range<&'a Key>, LiveHolders<'a>)> {
        let held_parts = self.iter_parts(range).filter(|(_, set)| set.mode.is_some());
        held_parts.map(|(keys, set)| (keys, LiveHolders { set, slots: &self.slots }))
    }

    pub fn list_locks(&self, client_ids: &[ClientId]) -> Vec<(ClientId, KeyRange, LockMode)> {
        let slots =
            &self.slots.select_slots(client_ids.iter().filter_map(|id| self.by_client.get(id).copied()));
        let parts =
            self.by_group.values().flat_map(|boundaries| boundaries.iter().zip(boundaries.keys().skip(1)));
        let locks = parts.flat_map(|((start, set), end)| {
            LiveHolders { set, slots }
                .iter_clients()
                .filter_map(move |id| Some((id, KeyRange::new(start.clone(), end.clone()), set.mode?)))
        });
        locks.collect()
    }

    pub fn has_conflict(&self, client_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        self.iter_overlapping(range)
            .any(|(_, holders)| holders.iter_conflicts(client_id, mode).next().is_some())
    }

    pub fn is_held(&self, client_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        let Some(&slot) = self.by_client.get(&client_id) else { return false };
        let is_held = |holders: &HolderSet| holders.get_mode(slot).is_some_and(|held| held.includes(mode));
        self.iter_parts(range).take_while(|part| is_held(part.1)).any(|part| *part.0.start <= range.start)
    }

    /// Whether any client holds, or held until its removal, a part of `range` in a writable mode.
    pub fn has_writer(&self, range: &KeyRange) -> bool {
        self.iter_overlapping(range).any(|(_, holders)| holders.set.mode != Some(LockMode::Shared))
    }

    /// Adds `mode` to what the client holds on `range`, and returns the resulting modes.
    pub fn add_lock(
        &mut self,
        client_id: ClientId,
        range: &KeyRange,
        mode: LockMode,
    ) -> SmallVec<[(KeyRange, LockMode); 1]> {
        self.get_or_allocate_slot(client_id);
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

    pub fn has_group(&self, group: InodeGroup) -> bool {
        self.by_group.contains_key(&group)
    }

    /// Gives `group`, which has no locks, `locks`, which are in order of their start. That takes no search of the map. `stand_in_id`
    /// gets every key in the strongest mode that they leave possible. Returns `false`, and adds no lock, if two of them conflict.
    pub fn build_group(
        &mut self,
        group: InodeGroup,
        locks: &[(ClientId, &(KeyRange, LockMode))],
        stand_in_id: Option<ClientId>,
    ) -> bool {
        let KeyRange { start, end } = KeyRange::for_group(group);
        let mut parts = Vec::from([start, end].map(|key| (key, HolderSet::default())));
        // Returns the index of the part that starts at `key`, which is not below `index`.
        let split_at = |parts: &mut Vec<(Key, HolderSet)>, mut index: usize, key: &Key| {
            index += parts[index..].iter().take_while(|part| part.0 < *key).count();
            if parts[index].0 != *key {
                parts.insert(index, (key.clone(), parts[index - 1].1.clone()));
            }
            index
        };
        let mut start_index = 0;
        for &(client_id, (range, mode)) in locks {
            let slot = self.get_or_allocate_slot(client_id);
            start_index = split_at(&mut parts, start_index, &range.start);
            let end_index = split_at(&mut parts, start_index, &range.end);
            for (_, set) in &mut parts[start_index..end_index] {
                let mode = set.get_mode(slot).map_or(*mode, |held| held.union(*mode));
                if (LiveHolders { set, slots: &self.slots }).iter_conflicts(client_id, mode).next().is_some()
                {
                    return false;
                }
                set.set_mode(&self.slots, slot, Some(mode));
            }
        }
        if let Some(slot) = stand_in_id.map(|client_id| self.get_or_allocate_slot(client_id)) {
            for (_, set) in
                parts.iter_mut().rev().skip(1).filter(|part| part.1.mode != Some(LockMode::Exclusive))
            {
                set.set_mode(&self.slots, slot, set.mode.or(Some(LockMode::Exclusive)));
            }
        }
        parts.dedup_by(|next, previous| next.1 == previous.1);
        self.by_group.insert(group, parts.into_iter().skip_while(|part| part.1.mode.is_none()).collect());
        true
    }

    fn get_or_allocate_slot(&mut self, client_id: ClientId) -> Slot {
        *self.by_client.entry(client_id).or_insert_with(|| self.slots.allocate_slot(client_id))
    }

    /// Restricts the client's locks, except on the keys of grants that are `in_transit`. Returns the number of visited ranges.
    pub fn restrict_locks(
        &mut self,
        client_id: ClientId,
        ranges: &[(KeyRange, Option<LockMode>)],
        in_transit: &RangeSet<Key>,
    ) -> u64 {
        if !self.by_client.contains_key(&client_id) {
            return 0;
        }
        let mut visited_count = 0;
        for (range, retained) in ranges {
            let mut restrict_mode = |_: &Key, held: Option<LockMode>| {
                visited_count += 1;
                held?.restrict_to(*retained)
            };
            if in_transit.is_empty() {
                self.update_modes(client_id, range, restrict_mode);
                continue;
            }
            for gap in in_transit.gaps(&range.to_std_range()) {
                self.update_modes(client_id, &KeyRange::new(gap.start, gap.end), &mut restrict_mode);
            }
        }
        visited_count
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        if let Some(slot) = self.by_client.remove(&client_id) {
            self.slots.retire_slot(slot);
            self.retired_slots.push(slot);
        }
    }

    /// Runs one step of the sweep.
    pub fn sweep_stale_entries(&mut self) {
        if self.swept_slots.is_empty() && !self.retired_slots.is_empty() {
            self.swept_slots = std::mem::take(&mut self.retired_slots);
            self.unswept_ranges = self.by_group.keys().map(|group| KeyRange::for_group(*group)).collect();
        }
        let mut remaining_count = SWEEP_STEP_BOUNDARIES;
        while remaining_count > 0 {
            let Some(mut range) = self.unswept_ranges.pop() else {
                return self.slots.free_slots(self.swept_slots.drain(..));
            };
            let Some(boundaries) = self.by_group.get(&range.start.group()) else { continue };
            let mut following = boundaries.range::<Key, _>(&range.start..&range.end);
            remaining_count -= following.by_ref().take(remaining_count).count();
            if let Some((key, _)) = following.next() {
                let end = std::mem::replace(&mut range.end, key.clone());
                self.unswept_ranges.push(KeyRange::new(key.clone(), end));
            }
            self.update_sets(&range, |_, holders, slots| holders.remove_stale_bits(slots));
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
        let slot = self.by_client[&client_id];
        self.update_sets(range, |start, holders, slots| {
            let held = holders.get_mode(slot);
            let mode = update(start, held);
            if mode != held {
                holders.set_mode(slots, slot, mode);
            }
        });
    }

    /// Searches the map once, and once more for each boundary that it adds or removes.
    fn update_sets(&mut self, range: &KeyRange, mut update: impl FnMut(&Key, &mut HolderSet, &Slots)) {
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
            update(start.max(&range.start), updated, &self.slots);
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
    fn one_sweep_of_bounded_steps_removes_any_number_of_clients() {
        const RANGE_COUNT: usize = 60_000;
        let mut holders = Holders::default();
        let get_range = |index: usize| KeyRange::for_attributes(InodeNumber(index as u64 * 3));
        for index in 0..RANGE_COUNT {
            holders.add_lock(ClientId(index as u64 % 600), &get_range(index), LockMode::Exclusive);
        }
        let initial_count = holders.count_ranges();
        (0..600).for_each(|id| holders.remove_client(ClientId(id)));
        assert_eq!(holders.count_ranges(), initial_count, "a removal visits no range");

        // A client that reconnects holds only what it reports, and stale entries block nobody.
        holders.add_lock(ClientId(0), &get_range(600), LockMode::Shared);
        assert!(!holders.is_held(ClientId(0), &get_range(0), LockMode::Shared));
        assert!(!holders.is_held(ClientId(0), &get_range(600), LockMode::Exclusive));
        for (index, expected) in [(0, false), (2, false), (600, true)] {
            assert_eq!(holders.has_conflict(ClientId(1), &get_range(index), LockMode::Exclusive), expected);
        }

        for _ in 0..=2 * RANGE_COUNT / SWEEP_STEP_BOUNDARIES {
            let previous_count = holders.count_ranges();
            holders.sweep_stale_entries();
            assert!(previous_count - holders.count_ranges() <= SWEEP_STEP_BOUNDARIES + 1);
        }
        assert_eq!(holders.count_ranges(), 1);
        holders.add_lock(ClientId(600), &get_range(1), LockMode::Shared);
        assert!(holders.by_client[&ClientId(600)] < holders.by_client[&ClientId(0)], "slots are reused");
        assert!(holders.is_held(ClientId(0), &get_range(600), LockMode::Shared));
    }

    #[test]
    fn built_group_equals_one_whose_locks_were_added_singly() {
        let (mut random, group, mut built_count) = (StdRng::seed_from_u64(1), InodeGroup(1), 0);
        for round in 0..3_000 {
            let mut locks = Vec::from_iter((0..random.random_range(1..7)).map(|_| {
                let first = random.random_range(0..12);
                let last = if random.random_bool(0.1) { u16::MAX } else { first + random.random_range(0..3) };
                let mode =
                    [LockMode::Shared, LockMode::Shared, LockMode::ConcurrentWrite, LockMode::Exclusive]
                        [random.random_range(0..4)];
                let range =
                    KeyRange::for_inodes(InodeNumber::new(group, first), InodeNumber::new(group, last));
                (ClientId(random.random_range(1..4)), (range, mode))
            }));
            locks.sort_by(|left, right| left.1.0.start.cmp(&right.1.0.start));
            let (stand_in_id, [mut expected, mut built]) =
                ((round % 2 == 0).then_some(ClientId(0)), [(); 2].map(|()| Holders::default()));
            stand_in_id.map(|id| expected.add_lock(id, &KeyRange::for_group(group), LockMode::Exclusive));
            let is_compatible = locks.iter().all(|(client_id, (range, mode))| {
                expected.restrict_locks(
                    ClientId(0),
                    &[(range.clone(), (*mode != LockMode::Exclusive).then_some(*mode))],
                    &RangeSet::new(),
                );
                !expected.has_conflict(*client_id, range, *mode)
                    && !expected.add_lock(*client_id, range, *mode).is_empty()
            });
            let references = Vec::from_iter(locks.iter().map(|(client_id, lock)| (*client_id, lock)));
            assert_eq!(built.build_group(group, &references, stand_in_id), is_compatible);
            if is_compatible {
                built_count += 1;
                assert_eq!(built.count_ranges(), expected.count_ranges());
                (0..4).for_each(|id| {
                    assert_eq!(built.list_locks(&[ClientId(id)]), expected.list_locks(&[ClientId(id)]))
                });
            }
        }
        assert!((1000..2900).contains(&built_count), "built_count={built_count}");
    }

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
                let granted = holders.add_lock(client_id, &get_range(first, last), LockMode::Shared);
                assert_eq!(granted[..], [(get_range(first, last), LockMode::Shared)]);
            } else {
                holders.restrict_locks(client_id, &[(get_range(first, last), None)], &RangeSet::new());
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
