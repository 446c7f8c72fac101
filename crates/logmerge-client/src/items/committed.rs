//! The byte-bounded cache of committed items, of absent keys and of empty key ranges.
//!
//! Each entry describes its own key and the **gap** up to the next entry. Entries at range bounds need not be
//! item keys. Invariants:
//!
//! 1. An entry with an empty gap has a successor, and its own key is known.
//! 2. Loaded items never replace what is known, so a view may be older than the client's own commits.
//! 3. Eviction reports every range in which it discards the result of such a commit (I4).

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;
use logmerge_format::{Key, KeyRange};

/// Memory of an entry beyond its key and value bytes, in a map whose nodes are half full.
const ENTRY_OVERHEAD_BYTES: usize = 2 * size_of::<(Key, Entry)>();
/// Entries that eviction may visit for each insertion. It bounds the time for which the state mutex is held.
const EVICTION_STEPS_PER_INSERTION: usize = 32;

#[derive(Clone, Default)]
struct Entry {
    /// `None` if unknown: the entry only ends the previous gap. `Some(None)` if the key is absent.
    value: Option<Option<Bytes>>,
    is_gap_empty: bool,
    /// A commit of this client changed the key or the gap.
    is_locally_written: bool,
    last_used_tick: Cell<u64>,
}

impl Entry {
    fn get_value_length(&self) -> usize {
        self.value.iter().flatten().map(Bytes::len).sum()
    }
}

#[derive(Default)]
pub(super) struct CommittedCache {
    entries: BTreeMap<Key, Entry>,
    size_bytes: usize,
    capacity_bytes: usize,
    /// The last key that eviction visited. It passes over the entries in key order.
    eviction_position: Option<Key>,
    /// The current pass evicts entries last used before this tick.
    eviction_tick: u64,
    eviction_step_budget: usize,
}

impl CommittedCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, ..Self::default() }
    }

    /// Returns `None` if the key is unknown, and `Some(None)` if it is absent.
    pub fn get(&self, key: &Key, tick: u64) -> Option<Option<&Bytes>> {
        let (entry_key, entry) = self.entries.range::<Key, _>(..=key).next_back()?;
        let value = if entry_key == key {
            entry.value.as_ref()?.as_ref()
        } else {
            entry.is_gap_empty.then_some(None)?
        };
        entry.last_used_tick.set(tick);
        Some(value)
    }

    /// Yields the items of `range` in order. `Err` holds the key from which the range must be loaded.
    pub fn iter_range<'a>(
        &'a self,
        range: &'a KeyRange,
        tick: u64,
    ) -> impl Iterator<Item = Result<(&'a Key, &'a Bytes), &'a Key>> {
        let unknown_start = self.get(&range.start, tick).is_none().then_some(Err(&range.start));
        let entries = self.entries.range::<Key, _>(&range.start..&range.end).flat_map(move |(key, entry)| {
            entry.last_used_tick.set(tick);
            let item = entry.value.iter().flatten().map(move |value| Ok((key, value)));
            item.chain((!entry.is_gap_empty).then_some(Err(key)))
        });
        unknown_start.into_iter().chain(entries)
    }

    pub fn insert_loaded_item(&mut self, key: Key, value: Option<Bytes>, tick: u64) {
        if self.get(&key, tick).is_none() {
            self.insert_entry(
                key,
                Entry { value: Some(value), last_used_tick: tick.into(), ..Entry::default() },
            );
        }
    }

    /// Records that a view holds exactly `items` in `range`.
    pub fn insert_loaded_range(&mut self, range: &KeyRange, items: Vec<(Key, Bytes)>, tick: u64) {
        for (key, value) in items {
            self.insert_loaded_item(key, Some(value), tick);
        }
        self.insert_loaded_item(range.start.clone(), None, tick);
        if self.get(&range.end, tick).is_none() {
            self.insert_entry(range.end.clone(), Entry::default());
        }
        let mut absent_keys = Vec::new();
        for (key, entry) in self.entries.range_mut::<Key, _>(&range.start..&range.end) {
            entry.is_gap_empty = true;
            entry.last_used_tick.set(tick);
            if entry.value.get_or_insert(None).is_none() {
                absent_keys.push((key.clone(), entry.is_locally_written));
            }
        }
        for (key, is_locally_written) in absent_keys {
            self.join_gaps(&key, is_locally_written, tick);
        }
    }

    /// Records a change that this client has committed.
    pub fn insert_written_item(&mut self, key: &Key, value: Option<Bytes>, tick: u64) {
        let is_gap_empty =
            self.entries.range::<Key, _>(..=key).next_back().is_some_and(|(_, entry)| entry.is_gap_empty);
        if !(value.is_none() && is_gap_empty && self.join_gaps(key, true, tick)) {
            let entry = Entry {
                value: Some(value),
                is_gap_empty,
                is_locally_written: true,
                last_used_tick: tick.into(),
            };
            self.insert_entry(key.clone(), entry);
        }
    }

    /// Makes every key of `range` unknown.
    pub fn remove_range(&mut self, range: &KeyRange) {
        if !self.entries.contains_key(&range.end)
            && let Some(previous) = self.find_empty_gap_before(&range.end)
        {
            let remainder = Entry { value: Some(None), ..previous.clone() };
            self.insert_entry(range.end.clone(), remainder);
        }
        for (key, entry) in self.entries.extract_if(&range.start..&range.end, |_, _| true) {
            self.size_bytes -= compute_entry_size(&key, &entry);
        }
        self.end_gap_at(&range.start);
    }

    /// Evicts entries last used before `protected_tick`, approximately least recently used first. Returns the
    /// ranges in which older views are no longer usable.
    pub fn evict_entries(&mut self, get_protected_tick: impl FnOnce() -> u64) -> Vec<KeyRange> {
        let step_budget = std::mem::take(&mut self.eviction_step_budget);
        let mut written_ranges = Vec::new();
        if self.size_bytes <= self.capacity_bytes {
            return written_ranges;
        }
        let protected_tick = get_protected_tick();
        for _ in 0..step_budget {
            if self.size_bytes <= self.capacity_bytes {
                break;
            }
            let start = self.eviction_position.take().map_or(Unbounded, Excluded);
            if start == Unbounded {
                // Each pass halves the age at which entries are evicted.
                self.eviction_tick = (self.eviction_tick + protected_tick).div_ceil(2);
            }
            let mut following = self.entries.range((start, Unbounded));
            let Some((key, entry)) = following.next() else { continue };
            let key = key.clone();
            if entry.last_used_tick.get() < self.eviction_tick.min(protected_tick) {
                if entry.is_locally_written {
                    let gap_end = following.next().filter(|_| entry.is_gap_empty);
                    let end = gap_end.map_or_else(|| key.to_successor(), |(end, _)| end.clone());
                    written_ranges.push(KeyRange::new(key.clone(), end));
                }
                self.remove_entry(&key);
                self.end_gap_at(&key);
            }
            self.eviction_position = Some(key);
        }
        self.eviction_step_budget = 0;
        written_ranges
    }

    fn find_empty_gap_before(&mut self, key: &Key) -> Option<&mut Entry> {
        let (_, previous) = self.entries.range_mut::<Key, _>(..key).next_back()?;
        previous.is_gap_empty.then_some(previous)
    }

    fn end_gap_at(&mut self, key: &Key) {
        if self.find_empty_gap_before(key).is_some() {
            self.insert_entry(key.clone(), Entry::default());
        }
    }

    /// Makes `key`, which is absent and followed by an empty gap, part of the preceding gap if that is empty too.
    /// Scans therefore never visit deleted items.
    fn join_gaps(&mut self, key: &Key, is_locally_written: bool, tick: u64) -> bool {
        let Some(previous) = self.find_empty_gap_before(key) else { return false };
        previous.is_locally_written |= is_locally_written;
        previous.last_used_tick.set(tick);
        self.remove_entry(key);
        true
    }

    fn insert_entry(&mut self, key: Key, entry: Entry) {
        self.eviction_step_budget += EVICTION_STEPS_PER_INSERTION;
        let (size_bytes, value_length) = (compute_entry_size(&key, &entry), entry.get_value_length());
        match self.entries.insert(key, entry) {
            Some(replaced) => self.size_bytes = self.size_bytes + value_length - replaced.get_value_length(),
            None => self.size_bytes += size_bytes,
        }
    }

    fn remove_entry(&mut self, key: &Key) {
        if let Some(entry) = self.entries.remove(key) {
            self.size_bytes -= compute_entry_size(key, &entry);
        }
    }
}

fn compute_entry_size(key: &Key, entry: &Entry) -> usize {
    ENTRY_OVERHEAD_BYTES + key.as_bytes().len() + entry.get_value_length()
}

#[cfg(test)]
mod tests;
