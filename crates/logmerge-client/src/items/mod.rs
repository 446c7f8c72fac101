//! The items that the client knows, in layers. From the newest: the running operation's writes, the open
//! transaction, the frozen transactions, the cache of committed items, and the views. Nothing here does I/O.
//!
//! The transactions and the cache are divided into **shards** by inode. While the state is shared, a shard is reached through
//! [`ShardLocks`]; the methods of [`Items`] need exclusive access unless they say otherwise.

mod change;
mod committed;
mod eviction;
mod intents;
mod shard;
mod shard_locks;
#[cfg(test)]
mod tests;
mod transaction;
mod transfers;
mod value;
mod views;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use crossbeam_utils::CachePadded;
use logmerge_format::{DataBlock, HybridTime, InodeNumber, Item, Key, KeyKind, KeyRange, Sequence};
use logmerge_rpc::messages::ItemRange;
use logmerge_runtime::Settings;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

pub(crate) use self::change::{Change, Changes};
pub(crate) use self::committed::CacheGrowth;
use self::eviction::Eviction;
pub(crate) use self::intents::Durability;
use self::intents::Intents;
pub(crate) use self::shard::Shard;
pub(crate) use self::shard_locks::{ShardLocks, ShardMode};
use self::transaction::SharedGrowth;
pub(crate) use self::transaction::{
    FrozenChanges, FrozenTransaction, OpenTransaction, OperationBatch, TransactionGrowth,
};
pub(crate) use self::transfers::omit_receipts;
pub(crate) use self::value::{Value, choose_newer_time, decode_directory_time, validate_value};
use self::views::ViewCache;
pub(crate) use self::views::ViewSlot;
use crate::drain_limit::INITIAL_LIMIT_BYTES;
use crate::keys::{
    MAX_SHARD_COUNT, Sharding, get_required_range, get_spanned_inodes, iter_protected_ranges, parse_item_key,
};
use crate::operation_log::OperationLog;
pub use transaction::{TransactionHandle, TransactionStatus};

/// Views get one part in this many of `item_cache_size`.
const VIEW_CACHE_DIVISOR: usize = 8;
/// Each shard has a few entries and map nodes of its own, so a small cache has fewer shards.
const MIN_SHARD_BYTES: usize = 64 << 10;
const MIN_SHARD_COUNT: usize = 4;
/// The most inodes of one copied prefix.
const MAX_COPIED_INODES: usize = 1024;

pub(crate) struct Items {
    /// Lacks `open_growth`.
    open: OpenTransaction,
    open_growth: CachePadded<SharedGrowth>,
    /// The [`DrainLimit`](crate::drain_limit::DrainLimit) on the payload of `open`.
    drain_limit_bytes: u64,
    /// At most two, oldest first.
    frozen: VecDeque<Arc<FrozenTransaction>>,
    intents: Intents,
    views: ViewCache,
    sharding: Sharding,
    shards: Box<[CachePadded<RwLock<Shard>>]>,
    eviction: CachePadded<Eviction>,
    /// Whether operations may be holding shards.
    is_shared: bool,
}

impl Items {
    pub fn new(settings: &Settings) -> Self {
        let capacity_bytes = settings.item_cache_size.as_u64() as usize;
        let view_bytes = capacity_bytes / VIEW_CACHE_DIVISOR;
        let shard_count = (capacity_bytes / MIN_SHARD_BYTES).next_power_of_two();
        let sharding = Sharding::new(shard_count.clamp(MIN_SHARD_COUNT, MAX_SHARD_COUNT));
        Self {
            open: OpenTransaction::default(),
            open_growth: CachePadded::default(),
            drain_limit_bytes: INITIAL_LIMIT_BYTES,
            frozen: VecDeque::new(),
            intents: Intents::default(),
            views: ViewCache::new(view_bytes, sharding),
            sharding,
            shards: sharding.create_shards(),
            eviction: Eviction::new(capacity_bytes - view_bytes).into(),
            is_shared: false,
        }
    }

    pub fn open(&self) -> &OpenTransaction {
        &self.open
    }

    pub fn set_drain_limit(&mut self, limit_bytes: u64) {
        self.drain_limit_bytes = limit_bytes;
    }

    /// Whether the open transaction stays within the drain limit after it has spent `added_credit`.
    pub fn fits_drain_limit(&self, added_credit: [i64; 3]) -> bool {
        self.open.compute_payload_bytes().saturating_add_signed(added_credit.iter().sum())
            <= self.drain_limit_bytes
    }

    pub fn is_open_transaction_full(&self, settings: &Settings) -> bool {
        self.open.is_full(settings) || !self.fits_drain_limit([0; 3])
    }

    pub fn open_growth(&self) -> &SharedGrowth {
        &self.open_growth
    }

    pub fn frozen(&self) -> &VecDeque<Arc<FrozenTransaction>> {
        &self.frozen
    }

    pub fn views(&self) -> &ViewCache {
        &self.views
    }

    pub fn views_mut(&mut self) -> &mut ViewCache {
        &mut self.views
    }

    /// Adds `open_growth` to the open transaction, and returns the credit that it has spent.
    pub fn collect_growth(&mut self) -> [i64; 3] {
        self.open.collect_growth(&mut self.open_growth)
    }

    /// Returns whether the commit task must be woken.
    pub fn request_commit(&mut self) -> bool {
        self.open.first_write_time.is_some() && !std::mem::replace(&mut self.open.is_commit_requested, true)
    }

    /// Returns whether the intent writer must be woken.
    pub fn request_sync(&mut self) -> bool {
        self.open.has_unrecorded_writes && !std::mem::replace(&mut self.open.is_sync_requested, true)
    }

    /// Starts a new open transaction. Call `freeze_changes` next, unless the result has no change.
    pub fn take_open_transaction(&mut self) -> OpenTransaction {
        std::mem::take(&mut self.open)
    }

    pub fn set_shared(&mut self, is_shared: bool) {
        self.is_shared = is_shared;
    }

    fn read_shard(&self, shard_index: usize) -> RwLockReadGuard<'_, Shard> {
        assert!(
            !self.is_shared,
            "a shard of the shared state was read without ShardLocks (shard_index={shard_index})"
        );
        self.shards[shard_index].read()
    }

    /// The shard of the item `key`.
    pub fn get_shard(&self, key: &Key) -> RwLockReadGuard<'_, Shard> {
        self.read_shard(key.parse_fields().map_or(0, |fields| self.sharding.get_index(fields.inode)))
    }

    pub fn get_shard_mut(&mut self, inode: InodeNumber) -> &mut Shard {
        self.shards[self.sharding.get_index(inode)].get_mut()
    }

    /// Also while the state is shared, if the caller holds no other shard.
    pub fn lock_shard(&self, inode: InodeNumber) -> RwLockWriteGuard<'_, Shard> {
        self.shards[self.sharding.get_index(inode)].write()
    }

    fn update_cache<T>(&self, shard_index: usize, update: impl FnOnce(&mut Shard) -> T) -> T {
        let mut shard = self.shards[shard_index].write();
        let output = update(&mut shard);
        self.record_cache_growth(shard.committed.take_growth());
        output
    }

    pub fn get_uncommitted(&self, key: &Key) -> Option<Change> {
        self.get_shard(key).get_uncommitted(key).cloned()
    }

    /// Returns `None` if the key must be loaded, and `Some(None)` if it is absent.
    pub fn get(&self, writes: &Changes, key: &Key, tick: u64) -> Option<Option<Value>> {
        self.get_shard(key).get(writes, key, tick)
    }

    /// Returns the first `limit` items of `range`, which is of one inode, or the key from which the range must be loaded.
    pub fn scan(
        &self,
        writes: &Changes,
        range: &KeyRange,
        limit: usize,
        tick: u64,
    ) -> Result<Vec<(Key, Value)>, Key> {
        // A revoked range of names may extend over later inodes.
        let inode = *get_spanned_inodes(range).start();
        let Some(range) = range.intersect(&get_inode_keys(inode, range)) else { return Ok(Vec::new()) };
        self.read_shard(self.sharding.get_index(inode)).scan(writes, &range, limit, tick)
    }

    /// The committed items of the longest cached prefix of `keys` that fits in `limit_bytes`.
    pub fn copy_committed_prefix(&self, keys: &KeyRange, limit_bytes: usize, tick: u64) -> Option<ItemRange> {
        let mut remaining_bytes = limit_bytes.checked_sub(size_of::<ItemRange>())?;
        let mut prefix = ItemRange { keys: keys.clone(), items: Vec::new() };
        let (first, last) = get_spanned_inodes(keys).into_inner();
        let early_end = (first.0..=last.0).map(InodeNumber).enumerate().find_map(|(inode_count, inode)| {
            let part = get_inode_keys(inode, keys).intersect(keys)?;
            if inode_count >= MAX_COPIED_INODES {
                return Some(part.start);
            }
            let shard = self.read_shard(self.sharding.get_index(inode));
            shard.copy_committed_items(&part, &mut prefix.items, &mut remaining_bytes, tick)
        });
        prefix.keys.end = early_end.unwrap_or(prefix.keys.end);
        (!prefix.keys.is_empty()).then_some(prefix)
    }

    /// Whether `has_match` is true for a part of the keys that `lock_range` protects, and a shard of that part.
    fn search_shards(&self, lock_range: &KeyRange, has_match: impl Fn(&Shard, &KeyRange) -> bool) -> bool {
        iter_protected_ranges(lock_range).any(|keys| {
            self.sharding.iter_key_indexes(&keys).any(|index| has_match(&self.read_shard(index), &keys))
        })
    }

    /// Also while the state is shared.
    pub fn has_uncommitted_operations(&self) -> bool {
        self.open.first_write_time.is_some() || !self.frozen.is_empty() || self.open_growth.has_writes()
    }

    /// Oldest first.
    pub fn iter_transactions(&self) -> impl DoubleEndedIterator<Item = &OpenTransaction> {
        self.frozen.iter().map(|frozen| &frozen.contents).chain([&self.open])
    }

    /// The operations of the transactions and of the pending intent records, oldest first.
    pub fn list_batches(&self) -> Vec<OperationBatch<'_>> {
        let recorded = self.intents.pending().iter().map(|intent| {
            let (handle, log) = (&intent.handle, &intent.log);
            (intent.record.sequence, OperationBatch { handle, log, has_writes: true, follows_records: false })
        });
        let frozen = self.frozen.iter().map(|frozen| (frozen.sequence, frozen.contents.get_batch()));
        let mut batches = Vec::from_iter(recorded.chain(frozen));
        batches.sort_by_key(|(sequence, _)| *sequence);
        batches.into_iter().map(|(_, batch)| batch).chain([self.open.get_batch()]).collect()
    }

    /// The handle of the last writes that may not be durable.
    pub fn find_last_writes(&self) -> Option<&TransactionHandle> {
        self.list_batches().into_iter().rfind(|batch| batch.has_writes).map(|batch| batch.handle)
    }

    /// Also while the state is shared.
    pub fn iter_logs(&self) -> impl DoubleEndedIterator<Item = &OperationLog> {
        let recorded = self.intents.pending().iter().map(|intent| &intent.log);
        recorded.chain(self.iter_transactions().map(|transaction| &transaction.log))
    }

    pub fn mark_transactions_lost(&self) {
        self.list_batches().iter().for_each(|batch| batch.handle.set_outcome(None));
    }

    pub fn has_open_change(&self, key: &Key) -> bool {
        self.get_shard(key).open.contains_key(key)
    }

    /// Whether the open transaction gives a value to one of `keys`, which are of one inode.
    pub fn has_open_values(&self, keys: &KeyRange) -> bool {
        self.get_shard(&keys.start).open.range(keys.to_std_range()).any(|(_, change)| change.value.is_some())
    }

    /// Whether the open transaction changes an item that the lock range `range` protects.
    pub fn has_open_changes(&self, range: &KeyRange) -> bool {
        self.open.change_count > 0 && self.search_shards(range, |shard, keys| has_changes(&shard.open, keys))
    }

    /// The sequences of the frozen transactions that change an item which `range` protects.
    pub fn iter_frozen_sequences(&self, range: &KeyRange) -> impl Iterator<Item = Sequence> {
        self.frozen.iter().map(|frozen| frozen.sequence).filter(|sequence| {
            self.search_shards(range, |shard, keys| {
                shard.frozen.iter().any(|frozen| frozen.0 == *sequence && has_changes(&frozen.1, keys))
            })
        })
    }

    pub fn has_uncommitted_changes(&self, range: &KeyRange) -> bool {
        self.has_open_changes(range) || self.iter_frozen_sequences(range).next().is_some()
    }

    /// Makes the open changes the newest frozen transaction. `contents` has been taken from `open`.
    pub fn freeze_changes(
        &mut self,
        contents: OpenTransaction,
        sequence: Sequence,
        time: HybridTime,
        intent_number: u64,
    ) -> Arc<FrozenTransaction> {
        assert!(
            self.frozen.back().is_none_or(|previous| previous.sequence < sequence),
            "sequences of frozen transactions must rise (sequence={sequence})"
        );
        let mut shard_changes = Vec::new();
        for (shard_index, shard) in self.shards.iter_mut().map(|shard| shard.get_mut()).enumerate() {
            shard.unrecorded_keys = None;
            if !shard.open.is_empty() {
                let changes = Arc::new(std::mem::take(&mut shard.open));
                shard.frozen.push((sequence, changes.clone()));
                shard_changes.push((shard_index, changes));
            }
        }
        let change_count: usize = shard_changes.iter().map(|(_, changes)| changes.len()).sum();
        assert_eq!(change_count, contents.change_count, "change_count differs from the shards");
        let changes = FrozenChanges::new(shard_changes);
        let frozen = Arc::new(FrozenTransaction { contents, changes, sequence, time, intent_number });
        self.frozen.push_back(frozen.clone());
        frozen
    }

    /// Caches an item of a frozen transaction, whose commit has applied.
    pub fn insert_committed_item(&mut self, item: &Item, tick: u64) {
        let shard_index = self.sharding.get_index(parse_item_key(&item.key).inode);
        if !self.update_cache(shard_index, |shard| shard.insert_committed_item(item, tick)) {
            self.views.remove_range(&get_required_range(&item.key));
        }
    }

    /// Like `insert_committed_item` for `items` of one shard, also while the state is shared. Returns those that need exclusive
    /// access.
    pub fn insert_committed_items<'a>(
        &self,
        shard_index: usize,
        items: impl Iterator<Item = &'a Item>,
        tick: u64,
    ) -> Vec<&'a Item> {
        self.update_cache(shard_index, |shard| {
            let uncached = items.filter(|item| !shard.insert_committed_item(item, tick));
            uncached.filter(|item| self.views.has_slot(&item.key)).collect()
        })
    }

    pub fn get_sharding(&self) -> Sharding {
        self.sharding
    }

    /// Removes the oldest `transaction_count` frozen transactions, whose items are cached and which wrote the data blocks
    /// `extents`. The commit of a later frozen transaction releases those that it replaces.
    pub fn finish_commit(&mut self, transaction_count: usize, extents: &[(Key, DataBlock)]) {
        for transaction in self.frozen.drain(..transaction_count) {
            for shard_index in transaction.changes.iter_shard_indexes() {
                let (sequence, _) = self.shards[shard_index].get_mut().frozen.remove(0);
                assert_eq!(sequence, transaction.sequence, "commits must finish in order");
            }
        }
        for (key, block) in extents {
            if self.has_open_change(key)
                && !self.get_shard(key).frozen.iter().any(|(_, changes)| changes.contains_key(key))
            {
                self.open.released_blocks.push(block.reference);
            }
        }
    }

    /// Returns `None` if an operation is uncommitted.
    pub fn take_idle_log(&mut self) -> Option<OperationLog> {
        (!self.has_uncommitted_operations()).then(|| std::mem::take(&mut self.open.log))
    }

    pub fn insert_loaded_item(&mut self, key: Key, value: Option<Bytes>, tick: u64) {
        let growth = self.get_shard_mut(parse_item_key(&key).inode).insert_loaded_item(key, value, tick);
        self.record_cache_growth(growth);
    }

    /// Records that a view holds exactly `items` in `range`, which is in one zone of one inode group.
    pub fn insert_loaded_range(&mut self, range: &KeyRange, items: Vec<(Key, Bytes)>, tick: u64) {
        for (key, value) in items.into_iter().filter(|(key, _)| key.parse_fields().is_some()) {
            self.insert_loaded_item(key, Some(value), tick);
        }
        for shard_index in self.sharding.iter_key_indexes(range) {
            let keys = self.sharding.align_range(range, shard_index);
            if !keys.is_empty() {
                self.update_cache(shard_index, |shard| {
                    shard.committed.insert_loaded_range(&keys, Vec::new(), tick)
                });
            }
        }
    }

    /// Discards the committed items and the views that the lock range `range` protects.
    pub fn discard_range(&mut self, range: &KeyRange) {
        for protected_keys in iter_protected_ranges(range) {
            for shard_index in self.sharding.iter_key_indexes(&protected_keys) {
                let keys = self.sharding.align_range(&protected_keys, shard_index);
                if !keys.is_empty() {
                    self.update_cache(shard_index, |shard| shard.committed.remove_range(&keys));
                }
            }
        }
        self.views.remove_range(range);
    }
}

/// All keys of `inode` in the zone of `keys`.
fn get_inode_keys(inode: InodeNumber, keys: &KeyRange) -> KeyRange {
    if keys.is_lock_range() {
        KeyRange::for_inodes(inode, inode)
    } else {
        KeyRange::for_kind(inode, KeyKind::Data)
    }
}

fn has_changes(changes: &Changes, keys: &KeyRange) -> bool {
    changes.range::<Key, _>(&keys.start..).next().is_some_and(|(key, _)| *key < keys.end)
}
