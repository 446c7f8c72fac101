//! One shard's cache of committed items, of absent keys and of empty key ranges.
//!
//! Each entry describes its own key and the **gap** up to the next entry. Entries at range bounds need not be
//! item keys. Invariants:
//!
//! 1. An entry with an empty gap has a successor, and its own key is known.
//! 2. Loaded items never replace what is known, so a view may be older than the client's own commits.
//! 3. Eviction reports every range in which it discards the result of such a commit (I4).

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use logmerge_format::{Key, KeyKind, KeyRange};

/// Memory of an entry beyond its key and value bytes, in a map whose nodes are half full.
const ENTRY_OVERHEAD_BYTES: usize = 2 * size_of::<(Key, Entry)>();

/// Set by concurrent readers.
#[derive(Default)]
struct UseTick(AtomicU64);

impl UseTick {
    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    fn set(&self, tick: u64) {
        // A store would take the cache line of a path's first names from the other cores.
        if self.get() != tick {
            self.0.store(tick, Relaxed);
        }
    }
}

impl From<u64> for UseTick {
    fn from(tick: u64) -> Self {
        Self(tick.into())
    }
}

impl Clone for UseTick {
    fn clone(&self) -> Self {
        self.get().into()
    }
}

#[derive(Clone, Default)]
struct Entry {
    /// `None` if unknown: the entry only ends the previous gap. `Some(None)` if the key is absent.
    value: Option<Option<Bytes>>,
    is_gap_empty: bool,
    /// A commit of this client changed the key or the gap.
    is_locally_written: bool,
    last_used_tick: UseTick,
}

impl Entry {
    fn get_value_length(&self) -> usize {
        self.value.iter().flatten().map(Bytes::len).sum()
    }
}

/// Eviction takes the entries that were last used before these ticks.
#[derive(Clone, Copy, Default)]
pub(super) struct EvictionTicks {
    metadata: u64,
    inline_data: u64,
}

impl EvictionTicks {
    /// Inline data is most of a small file's size, and is needed again less often, so metadata stays several times as long.
    pub fn advance_toward(&mut self, tick: u64) {
        self.metadata += tick.saturating_sub(self.metadata).div_ceil(8);
        self.inline_data += tick.saturating_sub(self.inline_data).div_ceil(2);
    }

    pub fn limit_to(self, tick: u64) -> Self {
        Self { metadata: self.metadata.min(tick), inline_data: self.inline_data.min(tick) }
    }

    fn is_evicted(self, key: &Key, entry: &Entry) -> bool {
        let is_inline_data =
            key.kind() == Some(KeyKind::Data) && entry.get_value_length() > ENTRY_OVERHEAD_BYTES;
        entry.last_used_tick.get() < if is_inline_data { self.inline_data } else { self.metadata }
    }
}

/// To be passed to [`Items::record_cache_growth`](super::Items::record_cache_growth).
#[derive(Default, PartialEq)]
#[must_use]
pub(crate) struct CacheGrowth {
    pub size_bytes: isize,
    pub insertion_count: usize,
}

#[derive(Default)]
pub(super) struct CommittedCache {
    entries: BTreeMap<Key, Entry>,
    growth: CacheGrowth,
    /// The last key that eviction visited. It passes over the entries in key order.
    eviction_position: Option<Key>,
}

impl CommittedCache {
    pub fn take_growth(&mut self) -> CacheGrowth {
        std::mem::take(&mut self.growth)
    }

    /// Returns `None` if the key is unknown, and `Some(None)` if it is absent.
    pub fn get(&self, key: &Key, tick: u64) -> Option<Option<&Bytes>> {
        // A range search also descends to the first key, so the usual case avoids it.
        let find_previous = || self.entries.range::<Key, _>(..key).next_back();
        let (entry_key, entry) = self.entries.get_key_value(key).or_else(find_previous)?;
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
            self.growth.size_bytes -= compute_entry_size(&key, &entry);
        }
        self.end_gap_at(&range.start);
    }

    /// Continues the pass that evicts entries last used before `ticks`, until `excess_bytes` are free. Reports the
    /// ranges in which older views are no longer usable. Returns the number of visited entries.
    pub fn evict_entries(
        &mut self,
        ticks: EvictionTicks,
        max_step_count: usize,
        excess_bytes: isize,
        mut report_written_range: impl FnMut(KeyRange),
    ) -> usize {
        let (target_bytes, mut step_count) = (self.growth.size_bytes - excess_bytes, 0);
        while step_count < max_step_count && self.growth.size_bytes > target_bytes {
            let start = self.eviction_position.take().map_or(Unbounded, Excluded);
            let mut following = self.entries.range((start, Unbounded));
            let next = following.find(|(key, entry)| {
                step_count += 1;
                step_count == max_step_count || ticks.is_evicted(key, entry)
            });
            let Some((key, entry)) = next else { break };
            let key = key.clone();
            if ticks.is_evicted(&key, entry) {
                if entry.is_locally_written {
                    let gap_end = following.next().filter(|_| entry.is_gap_empty);
                    let end = gap_end.map_or_else(|| key.to_successor(), |(end, _)| end.clone());
                    report_written_range(KeyRange::new(key.clone(), end));
                }
                self.remove_entry(&key);
                self.end_gap_at(&key);
            }
            self.eviction_position = Some(key);
        }
        self.growth.insertion_count = 0;
        step_count
    }

    pub fn is_pass_unfinished(&self) -> bool {
        self.eviction_position.is_some()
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
        self.growth.insertion_count += 1;
        let (size_bytes, value_length) = (compute_entry_size(&key, &entry), entry.get_value_length());
        self.growth.size_bytes += match self.entries.insert(key, entry) {
            Some(replaced) => value_length as isize - replaced.get_value_length() as isize,
            None => size_bytes,
        };
    }

    fn remove_entry(&mut self, key: &Key) {
        if let Some(entry) = self.entries.remove(key) {
            self.growth.size_bytes -= compute_entry_size(key, &entry);
        }
    }
}

fn compute_entry_size(key: &Key, entry: &Entry) -> isize {
    (ENTRY_OVERHEAD_BYTES + key.as_bytes().len() + entry.get_value_length()) as isize
}

#[cfg(test)]
mod tests;
