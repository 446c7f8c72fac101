//! The view through which each held lock range is read.
//!
//! While a slot stays on a key, the client has held that key's lock without interruption since before the view's
//! applied state, and the item cache has every change that the client has committed there since. A slot is inserted
//! before its view is requested, and a load is discarded unless its slot is still there, so neither a slow reply
//! nor a slow read can expose an old item (I4).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use logmerge_format::{Item, Key, KeyRange, NodeRef};
use logmerge_rpc::messages::{DirectorySources, View};
use rangemap::RangeMap;
use tokio::sync::OnceCell;

use crate::keys::{MAX_SHARD_COUNT, Sharding};

pub(crate) struct ViewSlot {
    /// The range to request if `view` is empty.
    pub range: KeyRange,
    pub view: OnceCell<Arc<View>>,
    /// Unique within the client.
    pub created_tick: u64,
}

impl PartialEq for ViewSlot {
    fn eq(&self, other: &Self) -> bool {
        self.created_tick == other.created_tick
    }
}

impl Eq for ViewSlot {}

/// A slot on one range.
struct SlotEntry {
    slot: Arc<ViewSlot>,
    /// A bit for each shard that has evicted a later commit, so that the slot has left its keys. Set and read under that
    /// shard's lock.
    stale_shards: [AtomicU64; MAX_SHARD_COUNT / 64],
}

impl SlotEntry {
    fn get_stale_shards(&self) -> [u64; MAX_SHARD_COUNT / 64] {
        self.stale_shards.each_ref().map(|word| word.load(Relaxed))
    }
}

impl Clone for SlotEntry {
    fn clone(&self) -> Self {
        Self { slot: self.slot.clone(), stale_shards: self.get_stale_shards().map(AtomicU64::new) }
    }
}

impl PartialEq for SlotEntry {
    fn eq(&self, other: &Self) -> bool {
        self.slot == other.slot && self.get_stale_shards() == other.get_stale_shards()
    }
}

impl Eq for SlotEntry {}

/// Holds two generations of slots, each of half the capacity.
pub(crate) struct ViewCache {
    slots: RangeMap<Key, SlotEntry>,
    sharding: Sharding,
    capacity_bytes: usize,
    generation_bytes: AtomicUsize,
    generation_start_tick: u64,
    newest_tick: u64,
}

impl ViewCache {
    pub fn new(capacity_bytes: usize, sharding: Sharding) -> Self {
        Self {
            slots: RangeMap::new(),
            sharding,
            capacity_bytes,
            generation_bytes: 0.into(),
            generation_start_tick: 0,
            newest_tick: 0,
        }
    }

    /// Returns the slot that covers all of the lock range `range`.
    pub fn get(&self, range: &KeyRange) -> Option<&Arc<ViewSlot>> {
        let (covered, entry) = self.slots.get_key_value(&range.start)?;
        let stale_shards = entry.get_stale_shards();
        let is_stale = |shard_index: usize| stale_shards[shard_index / 64] & 1 << (shard_index % 64) != 0;
        (covered.end >= range.end && !self.sharding.iter_key_indexes(range).any(is_stale))
            .then_some(&entry.slot)
    }

    pub(super) fn has_slot(&self, key: &Key) -> bool {
        self.slots.contains_key(key)
    }

    /// Takes the slots that overlap `range` off the keys of one shard.
    pub(super) fn mark_stale(&self, range: &KeyRange, shard_index: usize) {
        for (_, entry) in self.slots.overlapping(range.to_std_range()) {
            entry.stale_shards[shard_index / 64].fetch_or(1 << (shard_index % 64), Relaxed);
        }
    }

    pub fn insert(&mut self, range: &KeyRange, slot: Arc<ViewSlot>) {
        *self.generation_bytes.get_mut() += 2 * size_of::<KeyRange>() + size_of::<ViewSlot>();
        self.newest_tick = slot.created_tick;
        self.slots.insert(range.to_std_range(), SlotEntry { slot, stale_shards: Default::default() });
    }

    /// Counts a view that has been stored in a slot against the capacity.
    pub fn add_view_size(&self, view: &View) {
        let directory_bytes = view.directories.iter().map(|directory| match &directory.1 {
            DirectorySources::Names(names) => size_of_val(directory) + size_of_val(&names[..]),
            DirectorySources::Trees(trees) => size_of_val(directory) + size_of_val(&trees[..]),
        });
        let size_bytes = size_of::<View>()
            + view.log_roots.len() * size_of::<NodeRef>()
            + size_of_val(&view.inodes[..])
            + view.directory_times.len() * size_of::<Item>()
            + directory_bytes.sum::<usize>();
        self.generation_bytes.fetch_add(size_bytes, Relaxed);
    }

    pub fn remove_range(&mut self, range: &KeyRange) {
        self.slots.remove(range.to_std_range());
    }

    /// Removes, without splitting them, the ranges that overlap `range` and whose slot is older than `tick`.
    pub fn remove_older_slots(&mut self, range: &KeyRange, tick: u64) {
        let older =
            self.slots.overlapping(range.to_std_range()).filter(|(_, entry)| entry.slot.created_tick < tick);
        for covered in older.map(|(covered, _)| covered.clone()).collect::<Vec<_>>() {
            self.slots.remove(covered);
        }
    }

    pub fn is_generation_full(&self) -> bool {
        self.generation_bytes.load(Relaxed) > self.capacity_bytes / 2
    }

    /// Evicts the older generation, except the slots created at or after `protected_tick`.
    pub fn start_generation(&mut self, protected_tick: u64) {
        self.remove_older_slots(&KeyRange::for_all_keys(), self.generation_start_tick.min(protected_tick));
        (self.generation_bytes, self.generation_start_tick) = (0.into(), self.newest_tick);
    }
}
