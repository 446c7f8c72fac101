//! All layers of the items of some inodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use logmerge_format::{HybridTime, Item, Key, KeyKind, KeyRange, MAX_KEY_BYTES, Sequence};
use logmerge_runtime::Settings;
use smallvec::SmallVec;

use super::change::{Change, Changes};
use super::committed::{CacheGrowth, CommittedCache};
use super::transaction::TransactionGrowth;
use super::value::{Value, choose_newer_time};

#[derive(Default)]
pub(crate) struct Shard {
    pub(super) open: Changes,
    /// The keys of `open` that have changed since the last intent record. `None` stands for all of them.
    pub(super) unrecorded_keys: Option<BTreeSet<Key>>,
    /// Oldest first.
    pub(super) frozen: SmallVec<[(Sequence, Arc<Changes>); 2]>,
    /// What it says about the keys of other shards is meaningless.
    pub(super) committed: CommittedCache,
    /// The latest time of an operation that has written here.
    write_time: HybridTime,
}

impl Shard {
    pub(super) fn iter_transactions(&self) -> impl Iterator<Item = &Changes> {
        [&self.open].into_iter().chain(self.frozen.iter().rev().map(|(_, changes)| &**changes))
    }

    pub fn get_write_time(&self) -> HybridTime {
        self.write_time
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
        match writes.get(key).or_else(|| self.get_uncommitted(key)) {
            Some(change) => Some(Value::from_change(change)),
            None => Some(self.get_committed(key, tick)?.map(Value::from_committed)),
        }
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
                value = Some(Value::from_committed(bytes.clone()));
            }
            for (_, change) in
                layers.iter_mut().rev().filter_map(|layer| layer.next_if(|change| change.0 == key))
            {
                value = Value::from_change(change);
            }
            items.extend(value.map(|value| (key.clone(), value)));
        }
        Ok(items)
    }

    /// Appends committed items of `keys` while they are cached and fit in `remaining_bytes`. Returns the end of that prefix,
    /// unless it is all of `keys`.
    pub(super) fn copy_committed_items(
        &self,
        keys: &KeyRange,
        items: &mut Vec<(Key, Bytes)>,
        remaining_bytes: &mut usize,
        tick: u64,
    ) -> Option<Key> {
        self.committed.iter_range(keys, tick).find_map(|item| match item {
            Ok((key, value)) if key.as_bytes().len() + value.len() <= *remaining_bytes => {
                *remaining_bytes -= key.as_bytes().len() + value.len();
                items.push((key.clone(), value.clone()));
                None
            }
            Err(key) if self.committed.get(key, tick).is_some() && key.as_bytes().len() < MAX_KEY_BYTES => {
                Some(key.to_successor())
            }
            Ok((key, _)) | Err(key) => Some(key.clone()),
        })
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

    /// Adds the change of an operation at `time` to the open transaction. The previous value of a chunk with blocks must be known.
    pub fn apply_change(
        &mut self,
        (key, mut change): (Key, Change),
        time: Option<HybridTime>,
        growth: &mut TransactionGrowth,
        settings: &Settings,
        tick: u64,
    ) {
        self.write_time = self.write_time.max(time.unwrap_or(0));
        // `Items::finish_commit` releases the new blocks of a frozen transaction, which have no ids yet.
        if key.kind() == Some(KeyKind::Data) {
            let previous = self.get(&Changes::new(), &key, tick);
            assert!(
                previous.is_some() || change.value.is_none(),
                "a chunk is looked up before it is written (key={key})"
            );
            let kept_blocks = change.chunk.as_ref().map(|chunk| chunk.list_blocks()).unwrap_or_default();
            for block in previous.flatten().map(Value::into_chunk).unwrap_or_default().list_blocks() {
                growth.released_blocks.extend((!kept_blocks.contains(&block)).then_some(block.reference));
            }
        }
        change.has_recorded_key =
            self.unrecorded_keys.is_some() && self.open.get(&key).is_some_and(|open| open.has_recorded_key);
        let deletes_nothing = change.value.is_none()
            && !change.has_recorded_key
            && self.frozen.iter().rev().find_map(|(_, changes)| changes.get(&key)).map_or_else(
                || self.committed.get(&key, tick) == Some(None),
                |frozen| frozen.value.is_none(),
            );
        let cancels_name =
            deletes_nothing && key.kind() == Some(KeyKind::DirectoryEntry) && self.open.contains_key(&key);
        // One commit can have several transactions, and takes only the last change of each key.
        change.is_cancelled_name =
            cancels_name && !self.frozen.iter().any(|(_, changes)| changes.contains_key(&key));
        let is_discarded = deletes_nothing && !cancels_name;
        if let Some(keys) = &mut self.unrecorded_keys {
            _ = if is_discarded { keys.remove(&key) } else { keys.insert(key.clone()) };
        }
        let replaced = if is_discarded {
            self.open.remove(&key)
        } else {
            growth.add_changes(1, change.compute_credit(&key, settings));
            self.open.insert(key.clone(), change)
        };
        if let Some(replaced) = replaced {
            growth.add_changes(-1, replaced.compute_credit(&key, settings));
        }
    }

    /// Caches an item of a frozen transaction. Returns `false` for a directory time whose previous value is unknown: another
    /// writer may have committed a later time, so this one alone says nothing.
    pub(super) fn insert_committed_item(&mut self, Item { key, value, .. }: &Item, tick: u64) -> bool {
        let mut value = value.clone();
        if key.kind() == Some(KeyKind::DirectoryTime) {
            let Some(committed) = self.get_committed(key, tick) else { return false };
            value = choose_newer_time(committed, value);
        }
        self.committed.insert_written_item(key, value, tick);
        true
    }

    pub fn insert_loaded_item(&mut self, key: Key, value: Option<Bytes>, tick: u64) -> CacheGrowth {
        self.committed.insert_loaded_item(key, value, tick);
        self.committed.take_growth()
    }

    pub fn insert_loaded_range(
        &mut self,
        keys: &KeyRange,
        items: Vec<(Key, Bytes)>,
        tick: u64,
    ) -> CacheGrowth {
        self.committed.insert_loaded_range(keys, items, tick);
        self.committed.take_growth()
    }
}
