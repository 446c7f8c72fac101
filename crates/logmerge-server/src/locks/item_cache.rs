//! The durable items that releases have brought, which grants pass on so that their clients read no store.
//!
//! Invariant: no client holds a writable lock on a cached key. The items of a release were durable and current under
//! its locks, and an item changes only under a writable lock, so every cached item is current.
//!
//! The exception is the discard of a lost tree node. It ends with a fence of all clients, and a shard clears its caches
//! when none of its earlier clients is still registered.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use logmerge_format::{EntryValue, FixedValue, InodeNumber, InodeValue, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{ItemRange, ShardKeys};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::LockTable;
use super::partition::get_partition_index;

/// For all partitions together. `churn` releases about 500 bytes for each file, and lends a directory for 16 s.
const CAPACITY_BYTES: u64 = 128 << 20;
/// Memory of a range or an item beyond its key and value bytes, in maps whose nodes are half full.
const ENTRY_OVERHEAD_BYTES: usize = 2 * size_of::<(KeyRange, RangeHistory)>();
/// What a stopped shard gives to each successor: the first levels of about 5,000 directory trees.
const MAX_HANDOVER_BYTES: usize = 4 << 20;

/// A copy for a successor shard.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CachedRange {
    contents: ItemRange,
    grant_count: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RangeHistory {
    /// `ItemCache::queued_bytes` when the range last entered the queue.
    position: u64,
    pub release_time: Duration,
    /// The grants that have counted themselves since the release.
    pub grant_count: u8,
}

struct QueuedRange {
    keys: KeyRange,
    position: u64,
    /// Whether the previous range in the queue came with the same release.
    continues_release: bool,
}

#[derive(Default)]
pub(super) struct ItemCache {
    /// The ranges whose items are all in `items`.
    ranges: RangeMap<Key, RangeHistory>,
    items: BTreeMap<Key, Bytes>,
    /// In eviction order.
    queue: VecDeque<QueuedRange>,
    /// The total size of all that has entered the queue of any partition.
    queued_bytes: Arc<AtomicU64>,
}

impl LockTable {
    pub fn clear_item_caches(&self) {
        for mut partition in self.partitions.lock_each() {
            partition.item_cache = partition.item_cache.share_capacity();
        }
    }

    /// Returns the cached ranges of `shard_keys` that were granted most often, and of equal ones the latest.
    pub fn copy_cached_ranges(&self, shard_keys: &ShardKeys) -> Vec<CachedRange> {
        let partitions = Vec::from_iter(self.partitions.lock_each());
        let mut candidates = Vec::new();
        for cache in partitions.iter().map(|partition| &partition.item_cache) {
            candidates.extend(cache.ranges.iter().filter_map(|(keys, history)| {
                Some((
                    *history,
                    clip_keys(KeyRange::new(keys.start.clone(), keys.end.clone()), shard_keys)?,
                    cache,
                ))
            }));
        }
        candidates.sort_unstable_by_key(|(history, ..)| Reverse((history.grant_count, history.position)));
        let mut remaining_bytes = MAX_HANDOVER_BYTES;
        let copies = candidates.into_iter().map_while(|(RangeHistory { grant_count, .. }, keys, cache)| {
            let items = cache.items.range::<Key, _>(&keys.start..&keys.end).map(Ok);
            Some(CachedRange {
                contents: ItemRange::copy_prefix(&keys, items, &mut remaining_bytes)?,
                grant_count,
            })
        });
        copies.collect()
    }

    /// No client has been granted a writable lock on `ranges` since they were copied.
    pub fn add_cached_ranges(&self, ranges: Vec<CachedRange>) {
        let mut partitions = Vec::from_iter(self.partitions.lock_each());
        for CachedRange { contents, grant_count } in ranges.into_iter().rev() {
            let history = RangeHistory { position: 0, release_time: Duration::ZERO, grant_count };
            let partition = &mut partitions[get_partition_index(contents.keys.start.group())];
            partition.item_cache.insert_range(contents, history, false);
        }
    }
}

/// Returns the part of `keys` that locks of `shard_keys` protect. Data keys are not divided.
fn clip_keys(keys: KeyRange, shard_keys: &ShardKeys) -> Option<KeyRange> {
    if keys.is_lock_range() {
        return shard_keys.clip_range(&keys);
    }
    let mut bound_inodes =
        keys.list_inode_ranges().into_iter().flat_map(|inodes| [*inodes.start(), *inodes.end()]);
    bound_inodes.all(|inode| shard_keys.contains_inode(InodeNumber(inode))).then_some(keys)
}

impl ItemCache {
    /// Returns an empty cache that shares the capacity of this one.
    pub fn share_capacity(&self) -> Self {
        Self { queued_bytes: self.queued_bytes.clone(), ..Self::default() }
    }

    /// Adds the contents of one release, on which no client holds a writable lock.
    pub fn insert_items(&mut self, contents: impl IntoIterator<Item = ItemRange>, release_time: Duration) {
        for (index, contents) in contents.into_iter().enumerate() {
            self.insert_range(
                contents,
                RangeHistory { position: 0, release_time, grant_count: 0 },
                index > 0,
            );
        }
    }

    fn insert_range(&mut self, contents: ItemRange, history: RangeHistory, continues_release: bool) {
        let size_bytes = (contents.size_bytes() + (1 + contents.items.len()) * ENTRY_OVERHEAD_BYTES) as u64;
        let position = self.queued_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.evict_oldest_ranges();
        self.ranges.insert(contents.keys.to_std_range(), RangeHistory { position, ..history });
        self.items.extend(contents.items);
        self.queue.push_back(QueuedRange { keys: contents.keys, position, continues_release });
    }

    /// Call it periodically, since other partitions use the capacity too.
    pub fn evict_oldest_ranges(&mut self) {
        let min_position = self.queued_bytes.load(Ordering::Relaxed).saturating_sub(CAPACITY_BYTES);
        while let Some(oldest) = self.queue.pop_front_if(|oldest| oldest.position < min_position) {
            let unused =
                self.iter_cached(&oldest.keys).filter(|(_, history)| history.position == oldest.position);
            Vec::from_iter(unused).into_iter().for_each(|(keys, _)| self.remove_keys(&keys));
        }
        // Each partition in turn can hold most of the cache.
        if self.queue.len() < self.queue.capacity() / 4 {
            self.queue.shrink_to(2 * self.queue.len());
        }
    }

    /// The single names in `names` that followed `name` in its release.
    pub fn list_following_names(&self, name: &Key, names: &KeyRange) -> Vec<KeyRange> {
        let Some(history) = self.ranges.get(name) else { return Vec::new() };
        let following =
            self.queue.range(self.queue.partition_point(|queued| queued.position <= history.position)..);
        let ranges = following.take_while(|queued| queued.continues_release).map(|queued| &queued.keys);
        ranges.filter(|keys| keys.is_single_name() && names.contains_range(keys)).cloned().collect()
    }

    /// Must accompany each writable lock on `lock_range`.
    pub fn remove_items(&mut self, lock_range: &KeyRange) {
        lock_range.iter_protected_ranges().for_each(|keys| self.remove_keys(&keys));
    }

    fn remove_keys(&mut self, keys: &KeyRange) {
        if self.ranges.overlaps(&keys.to_std_range()) {
            self.ranges.remove(keys.to_std_range());
            self.items.extract_if(&keys.start..&keys.end, |_, _| true).for_each(drop);
        }
    }

    fn iter_cached(&self, keys: &KeyRange) -> impl Iterator<Item = (KeyRange, RangeHistory)> {
        self.ranges.overlapping(keys.to_std_range()).filter_map(|(cached, history)| {
            Some((KeyRange::new(cached.start.clone(), cached.end.clone()).intersect(keys)?, *history))
        })
    }

    /// Whether every item that `lock_range` protects is cached.
    pub fn has_all_items(&self, lock_range: &KeyRange) -> bool {
        lock_range.iter_protected_ranges().all(|keys| self.ranges.gaps(&keys.to_std_range()).next().is_none())
    }

    /// Returns `None` if `name` is not cached, and `Some(None)` if it is absent.
    pub fn get_entry(&self, name: &Key) -> Option<Option<EntryValue>> {
        self.ranges.contains_key(name).then(|| EntryValue::decode(self.items.get(name)?).ok())
    }

    /// The first `limit` cached entries of `directory`.
    pub fn list_entries(&self, directory: InodeNumber, limit: usize) -> Vec<(Key, EntryValue)> {
        let items = self
            .items
            .range(KeyRange::for_kind(directory, KeyKind::DirectoryEntry).to_std_range())
            .take(limit);
        items.filter_map(|(name, value)| Some((name.clone(), EntryValue::decode(value).ok()?))).collect()
    }

    /// The subdirectories among the `limit` cached entries of `directory` that follow `name`, cyclically.
    pub fn list_sibling_names(&self, directory: InodeNumber, name: &KeyRange, limit: usize) -> Vec<KeyRange> {
        let names = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
        let following = self.items.range::<Key, _>(&name.end..&names.end);
        let siblings = following.chain(self.items.range::<Key, _>(&names.start..&name.start)).take(limit);
        let is_directory = |value: &Bytes| EntryValue::decode(value).is_ok_and(|entry| entry.is_directory());
        siblings
            .filter(|(_, value)| is_directory(value))
            .map(|(key, _)| KeyRange::for_key(key.clone()))
            .collect()
    }

    /// Returns `None` unless `inode` is a cached directory.
    pub fn get_parent(&self, inode: InodeNumber) -> Option<InodeNumber> {
        let value = InodeValue::decode(self.items.get(&Key::for_inode(inode))?).ok()?;
        (value.mode >> 12 == u32::from(EntryValue::DIRECTORY_FILE_TYPE))
            .then_some(InodeNumber(value.parent_or_device))
    }

    /// The grants of `key` that `record_grant` has counted since its release.
    pub fn get_grant_count(&self, key: &Key) -> u8 {
        self.ranges.get(key).map_or(0, |history| history.grant_count)
    }

    /// Counts a grant of `keys`, up to `max_grant_count`, and returns the earlier history of their first key.
    pub fn record_grant(&mut self, keys: &KeyRange, max_grant_count: u8) -> Option<RangeHistory> {
        let (cached, history) = self.iter_cached(keys).next()?;
        if history.grant_count < max_grant_count {
            self.ranges.insert(
                cached.start..cached.end,
                RangeHistory { grant_count: history.grant_count + 1, ..history },
            );
        }
        Some(history)
    }

    /// The cached items that `lock_range` protects, as far as they fit in `remaining_bytes`.
    pub fn copy_items(&mut self, lock_range: &KeyRange, remaining_bytes: &mut usize) -> Vec<ItemRange> {
        let mut copies = Vec::new();
        for protected in lock_range.iter_protected_ranges() {
            copies.extend(self.iter_cached(&protected).map_while(|(keys, history)| {
                let items = self.items.range::<Key, _>(&keys.start..&keys.end).map(Ok);
                Some((ItemRange::copy_prefix(&keys, items, remaining_bytes)?, history))
            }));
        }
        for (contents, history) in &copies {
            // A range in use stays.
            if history.position + CAPACITY_BYTES / 2 < self.queued_bytes.load(Ordering::Relaxed) {
                self.insert_range(contents.clone(), *history, false);
            }
        }
        copies.into_iter().map(|(contents, _)| contents).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_frees_its_queue_when_another_one_has_used_the_capacity() {
        let mut cache = ItemCache::default();
        let ranges = (0..1000).map(|index| KeyRange::for_attributes(InodeNumber(index)));
        cache.insert_items(ranges.map(|keys| ItemRange { keys, items: Vec::new() }), Duration::ZERO);
        cache.share_capacity().queued_bytes.fetch_add(CAPACITY_BYTES, Ordering::Relaxed);
        cache.evict_oldest_ranges();
        assert_eq!((cache.ranges.len(), cache.queue.capacity()), (0, 0));
    }

    #[test]
    fn full_cache_keeps_the_newest_ranges_and_those_in_use() {
        const VALUE_BYTES: u64 = 4096;
        let (mut cache, range_count) = (ItemCache::default(), 2 * CAPACITY_BYTES / VALUE_BYTES);
        let get_range = |index| KeyRange::for_attributes(InodeNumber(index));
        for keys in (0..range_count).map(get_range) {
            let items = vec![(keys.start.clone(), [0; VALUE_BYTES as usize].as_slice().into())];
            cache.insert_items([ItemRange { keys, items }], Duration::ZERO);
            assert_eq!(cache.copy_items(&get_range(0), &mut (1 << 20))[0].items.len(), 1);
        }
        assert!(
            (range_count * 3 / 4..range_count).all(|index| cache.items.contains_key(&get_range(index).start))
        );
        assert!(cache.items.len() as u64 <= CAPACITY_BYTES / VALUE_BYTES);
        assert_eq!(cache.ranges.len(), cache.items.len());
    }
}
