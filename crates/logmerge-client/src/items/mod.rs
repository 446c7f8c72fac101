//! The items that the client knows, in layers. From the newest: the running operation's writes, the open
//! transaction, the frozen transactions, the cache of committed items, and the views. Nothing here does I/O.

mod committed;
mod transaction;
mod views;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use committed::CommittedCache;
use logmerge_format::{
    BlockRef, DataValue, DirectoryTimeValue, FixedValue, Item, Key, KeyKind, KeyRange, MAX_KEY_BYTES,
    Sequence,
};
use logmerge_rpc::messages::{Credit, ItemRange};
use logmerge_runtime::Settings;
use smallvec::SmallVec;
pub(crate) use transaction::{Change, Changes, FrozenTransaction, OpenTransaction};
pub use transaction::{TransactionHandle, TransactionStatus};
use views::ViewCache;
pub(crate) use views::ViewSlot;

use crate::credit::{add_credit, subtract_credit};
use crate::locks::{get_required_range, iter_protected_ranges, to_lock_range};

/// Views get one part in this many of `item_cache_size`.
const VIEW_CACHE_DIVISOR: usize = 8;

#[derive(Clone)]
pub(crate) struct Value {
    pub bytes: Bytes,
    pub is_committed: bool,
}

impl Value {
    pub fn into_chunk(self) -> DataValue {
        if self.is_committed { decode_chunk(&self.bytes) } else { DataValue::Inline(self.bytes) }
    }
}

fn decode_chunk(bytes: &Bytes) -> DataValue {
    DataValue::decode(bytes).expect("data values are validated when they are loaded")
}

pub(crate) fn decode_directory_time(bytes: &Bytes) -> DirectoryTimeValue {
    DirectoryTimeValue::decode(bytes).expect("directory times are validated when they are loaded")
}

/// Combines a committed directory time with one that this client wrote. A deletion is written under the
/// exclusive lock, above every other version.
pub(crate) fn choose_newer_time(committed: Option<Bytes>, written: Option<Bytes>) -> Option<Bytes> {
    committed
        .into_iter()
        .chain([written?])
        .max_by_key(|bytes| (decode_directory_time(bytes).ctime, bytes.clone()))
}

pub(crate) struct Items {
    pub open: OpenTransaction,
    /// At most two, oldest first.
    pub frozen: VecDeque<Arc<FrozenTransaction>>,
    committed: CommittedCache,
    pub views: ViewCache,
    /// Empty. Keeps the allocation of an operation's writes for the next one.
    pub spare_writes: Changes,
}

impl Items {
    pub fn new(settings: &Settings) -> Self {
        let capacity_bytes = settings.item_cache_size.as_u64() as usize;
        let view_bytes = capacity_bytes / VIEW_CACHE_DIVISOR;
        Self {
            open: OpenTransaction::default(),
            frozen: VecDeque::new(),
            committed: CommittedCache::new(capacity_bytes - view_bytes),
            views: ViewCache::new(view_bytes),
            spare_writes: Changes::new(),
        }
    }

    fn iter_transactions(&self) -> impl Iterator<Item = &Changes> {
        [&self.open.changes]
            .into_iter()
            .chain(self.frozen.iter().rev().map(|frozen| &frozen.contents.changes))
    }

    pub fn get_uncommitted(&self, key: &Key) -> Option<&Change> {
        self.iter_transactions().find_map(|changes| changes.get(key))
    }

    /// Returns `None` if the key must be loaded, and `Some(None)` if it is absent.
    pub fn get_committed(&self, key: &Key, tick: u64) -> Option<Option<Bytes>> {
        self.committed.get(key, tick).map(Option::<&Bytes>::cloned)
    }

    /// Like `get_committed`, through all layers.
    pub fn get(&self, writes: &Changes, key: &Key, tick: u64) -> Option<Option<Value>> {
        let (value, is_committed) = match writes.get(key).or_else(|| self.get_uncommitted(key)) {
            Some(change) => (change.value.clone(), false),
            None => (self.get_committed(key, tick)?, true),
        };
        Some(value.map(|bytes| Value { bytes, is_committed }))
    }

    /// Returns the first `limit` items of `range`, or the key from which the range must be loaded.
    pub fn scan(
        &self,
        writes: &Changes,
        range: &KeyRange,
        limit: usize,
        tick: u64,
    ) -> Result<Vec<(Key, Value)>, Key> {
        let layers = [writes].into_iter().chain(self.iter_transactions());
        let mut layers: SmallVec<[_; 4]> =
            layers.map(|changes| changes.range::<Key, _>(&range.start..&range.end).peekable()).collect();
        let mut committed = self.committed.iter_range(range, tick).peekable();
        let mut items = Vec::new();
        while items.len() < limit {
            let committed_item = committed.peek().copied().transpose().map_err(Key::clone)?;
            let changed_keys = layers.iter_mut().filter_map(|layer| layer.peek().map(|(key, _)| *key));
            let Some(key) = changed_keys.chain(committed_item.map(|(key, _)| key)).min() else { break };
            let mut value = None;
            if let Some((_, bytes)) = committed_item.filter(|item| item.0 == key) {
                committed.next();
                value = Some(Value { bytes: bytes.clone(), is_committed: true });
            }
            for (_, change) in
                layers.iter_mut().rev().filter_map(|layer| layer.next_if(|change| change.0 == key))
            {
                value = change.value.clone().map(|bytes| Value { bytes, is_committed: false });
            }
            items.extend(value.map(|value| (key.clone(), value)));
        }
        Ok(items)
    }

    /// The committed items of the longest cached prefix of `keys` that fits in `limit_bytes`.
    pub fn copy_committed_prefix(&self, keys: &KeyRange, limit_bytes: usize, tick: u64) -> Option<ItemRange> {
        let mut remaining_bytes = limit_bytes.checked_sub(size_of::<ItemRange>())?;
        self.committed.get(&keys.start, tick)?;
        let mut prefix = ItemRange { keys: keys.clone(), items: Vec::new() };
        for item in self.committed.iter_range(keys, tick) {
            prefix.keys.end = match item {
                Ok((key, value)) if key.as_bytes().len() + value.len() <= remaining_bytes => {
                    remaining_bytes -= key.as_bytes().len() + value.len();
                    prefix.items.push((key.clone(), value.clone()));
                    continue;
                }
                Err(key)
                    if self.committed.get(key, tick).is_some() && key.as_bytes().len() < MAX_KEY_BYTES =>
                {
                    key.to_successor()
                }
                Ok((key, _)) | Err(key) => key.clone(),
            };
            break;
        }
        (!prefix.keys.is_empty()).then_some(prefix)
    }

    /// The uncommitted values of `keys`, which is shortened so that it has at most `limit` in each transaction.
    pub fn copy_uncommitted_prefix(&self, keys: &mut KeyRange, limit: usize) -> BTreeMap<Key, Option<Bytes>> {
        let mut values = BTreeMap::new();
        for changes in self.iter_transactions() {
            if let Some((last_key, _)) = changes.range(keys.to_std_range()).nth(limit - 1) {
                keys.end = last_key.to_successor();
            }
            for (key, change) in changes.range(keys.to_std_range()) {
                values.entry(key.clone()).or_insert_with(|| change.value.clone());
            }
        }
        values.split_off(&keys.end);
        values
    }

    /// Whether the open transaction changes an item that the lock range `range` protects.
    pub fn has_open_changes(&self, range: &KeyRange) -> bool {
        has_changes(&self.open.changes, range)
    }

    /// The sequences of the frozen transactions that change an item which `range` protects.
    pub fn iter_frozen_sequences(&self, range: &KeyRange) -> impl Iterator<Item = Sequence> {
        self.frozen
            .iter()
            .filter(|frozen| has_changes(&frozen.contents.changes, range))
            .map(|frozen| frozen.sequence)
    }

    pub fn has_uncommitted_changes(&self, range: &KeyRange) -> bool {
        self.iter_transactions().any(|changes| has_changes(changes, range))
    }

    /// Adds a change to the open transaction, and moves the credit that it needs from `available_credit`. The
    /// previous value of a data key must be known.
    pub fn apply_change(
        &mut self,
        key: Key,
        change: Change,
        available_credit: &mut Credit,
        settings: &Settings,
        tick: u64,
    ) {
        let get_frozen = || self.frozen.iter().rev().find_map(|frozen| frozen.contents.changes.get(&key));
        // `finish_commit` releases the blocks of the frozen transaction, which have no ids yet.
        if key.kind() == Some(KeyKind::Data) && self.get_uncommitted(&key).is_none() {
            let previous = self.committed.get(&key, tick).expect("a chunk is looked up before it is written");
            if let Some(DataValue::Extent(block)) = previous.map(decode_chunk) {
                self.open.released_blocks.push(block);
            }
        }
        let deletes_nothing = change.value.is_none()
            && get_frozen().map_or_else(
                || self.committed.get(&key, tick) == Some(None),
                |frozen| frozen.value.is_none(),
            );
        let replaced = if deletes_nothing {
            self.open.changes.remove(&key)
        } else {
            let credit = change.compute_credit(&key, settings);
            subtract_credit(available_credit, credit);
            add_credit(&mut self.open.credit, credit);
            self.open.changes.insert(key.clone(), change)
        };
        if let Some(replaced) = replaced {
            let credit = replaced.compute_credit(&key, settings);
            subtract_credit(&mut self.open.credit, credit);
            add_credit(available_credit, credit);
        }
    }

    /// Caches an item of a frozen transaction, whose commit has applied.
    pub fn insert_committed_item(&mut self, Item { key, value, .. }: &Item, tick: u64) {
        let mut value = value.clone();
        if key.kind() == Some(KeyKind::DirectoryTime) {
            // Another writer may have committed a later time, so this one alone says nothing.
            let Some(committed) = self.get_committed(key, tick) else {
                return self.views.remove_range(&get_required_range(key));
            };
            value = choose_newer_time(committed, value);
        }
        self.committed.insert_written_item(key, value, tick);
    }

    /// Removes the oldest `transaction_count` frozen transactions, whose items are cached and which wrote the data blocks
    /// `extents`. No other frozen transaction replaces those.
    pub fn finish_commit(&mut self, transaction_count: usize, extents: &[(Key, BlockRef)]) {
        let replaced = extents.iter().filter(|(key, _)| self.open.changes.contains_key(key));
        self.open.released_blocks.extend(replaced.map(|(_, block)| *block));
        self.frozen.drain(..transaction_count);
    }

    pub fn insert_loaded_item(&mut self, key: Key, value: Option<Bytes>, tick: u64) {
        self.committed.insert_loaded_item(key, value, tick);
    }

    pub fn insert_loaded_range(&mut self, range: &KeyRange, items: Vec<(Key, Bytes)>, tick: u64) {
        self.committed.insert_loaded_range(range, items, tick);
    }

    /// Discards the committed items and the views that the lock range `range` protects.
    pub fn discard_range(&mut self, range: &KeyRange) {
        iter_protected_ranges(range).for_each(|keys| self.committed.remove_range(&keys));
        self.views.remove_range(range);
    }

    /// Shrinks the caches toward their capacity. What was used at or after the protected tick stays.
    pub fn evict_entries(&mut self, get_protected_tick: impl Fn() -> u64) {
        for range in self.committed.evict_entries(&get_protected_tick) {
            self.views.remove_older_slots(&to_lock_range(range), u64::MAX);
        }
        self.views.evict_slots(get_protected_tick);
    }
}

fn has_changes(changes: &Changes, lock_range: &KeyRange) -> bool {
    iter_protected_ranges(lock_range).any(|keys| changes.range(keys.start..keys.end).next().is_some())
}
