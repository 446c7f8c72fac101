//! The view through which each held lock range is read.
//!
//! While a slot stays on a key, the client has held that key's lock without interruption since before the view's
//! snapshot, and the item cache has every change that the client has committed there since. A slot is inserted
//! before its view is requested, and a load is discarded unless its slot is still there, so neither a slow reply
//! nor a slow read can expose an old item (I4).

use std::sync::Arc;

use logmerge_format::{Item, Key, KeyRange, NodeRef};
use logmerge_rpc::messages::{DirectorySources, View};
use rangemap::RangeMap;
use tokio::sync::OnceCell;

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

/// Holds two generations of slots, each of half the capacity.
#[derive(Default)]
pub(crate) struct ViewCache {
    slots: RangeMap<Key, Arc<ViewSlot>>,
    capacity_bytes: usize,
    generation_bytes: usize,
    generation_start_tick: u64,
    newest_tick: u64,
}

impl ViewCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, ..Self::default() }
    }

    /// Returns the slot that covers all of the lock range `range`.
    pub fn get(&self, range: &KeyRange) -> Option<&Arc<ViewSlot>> {
        let (covered, slot) = self.slots.get_key_value(&range.start)?;
        (covered.end >= range.end).then_some(slot)
    }

    pub fn insert(&mut self, range: &KeyRange, slot: Arc<ViewSlot>) {
        self.generation_bytes += 2 * size_of::<KeyRange>() + size_of::<ViewSlot>();
        self.newest_tick = slot.created_tick;
        self.slots.insert(range.to_std_range(), slot);
    }

    /// Counts a view that has been stored in a slot against the capacity.
    pub fn add_view_size(&mut self, view: &View) {
        let directory_bytes = view.directories.iter().map(|directory| match &directory.1 {
            DirectorySources::Names(names) => size_of_val(directory) + size_of_val(&names[..]),
            DirectorySources::Trees(trees) => size_of_val(directory) + size_of_val(&trees[..]),
        });
        self.generation_bytes += size_of::<View>()
            + view.log_roots.len() * size_of::<NodeRef>()
            + size_of_val(&view.inodes[..])
            + view.directory_times.len() * size_of::<Item>()
            + directory_bytes.sum::<usize>();
    }

    pub fn remove_range(&mut self, range: &KeyRange) {
        self.slots.remove(range.to_std_range());
    }

    /// Removes, without splitting them, the ranges that overlap `range` and whose slot is older than `tick`.
    pub fn remove_older_slots(&mut self, range: &KeyRange, tick: u64) {
        let older = self.slots.overlapping(range.to_std_range()).filter(|(_, slot)| slot.created_tick < tick);
        for covered in older.map(|(covered, _)| covered.clone()).collect::<Vec<_>>() {
            self.slots.remove(covered);
        }
    }

    pub fn evict_slots(&mut self, get_protected_tick: impl FnOnce() -> u64) {
        if self.generation_bytes > self.capacity_bytes / 2 {
            self.remove_older_slots(
                &KeyRange::for_all_keys(),
                self.generation_start_tick.min(get_protected_tick()),
            );
            (self.generation_bytes, self.generation_start_tick) = (0, self.newest_tick);
        }
    }
}
