//! Lists a directory that many log trees hold, without pinning its lock meanwhile.
//!
//! Such a scan reads every unmerged name and delete marker, which takes seconds under hundreds of writers. A
//! **snapshot** is a view and the client's uncommitted changes, both taken at one moment under the shared lock. Blocks
//! are immutable, so reading it later gives the names of that moment.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use logmerge_format::{Key, KeyRange};
use logmerge_rpc::messages::{LockMode, View};

use crate::items::ViewSlot;
use crate::loader::{Load, ReadRetries};
use crate::locks::parse_item_key;
use crate::{Blocked, Client, ClientError, Operation, ViewReader};

/// A directory in at least this many log trees is listed from a snapshot.
const MIN_SNAPSHOT_TREES: usize = 5;
/// The most committed names, and the most uncommitted changes, that are read from one snapshot.
const MAX_SNAPSHOT_ITEMS: usize = 8192;

/// The entries of a prefix of the requested range.
pub struct EntryBatch {
    pub items: Vec<(Key, Bytes)>,
    /// The start of the remainder, or `None` if the batch reaches the end of the range.
    pub next_key: Option<Key>,
    /// The lock was lost during the read, so reading these entries again would revoke their writers again.
    pub is_uncached: bool,
}

struct Snapshot {
    range: KeyRange,
    slot: Arc<ViewSlot>,
    view: Arc<View>,
    changes: BTreeMap<Key, Option<Bytes>>,
}

enum Scan {
    Items(Vec<(Key, Bytes)>),
    Snapshot(Snapshot),
}

impl Operation<'_> {
    fn scan_or_take_snapshot(&mut self, range: &KeyRange, limit: usize) -> Result<Scan, Blocked> {
        self.lock_range(range.clone(), LockMode::Shared)?;
        let tick = self.state.tick;
        if let Ok(items) = self.state.get_shard(&range.start).scan(&self.writes, range, limit, tick) {
            return Ok(Scan::Items(items.into_iter().map(|(key, value)| (key, value.bytes)).collect()));
        }
        let slot = self.get_exclusive_state()?.get_view_slot(range);
        if let Some(view) = slot.view.get().cloned() {
            let directory = parse_item_key(&range.start).inode;
            if !ViewReader::new(&self.shared.nodes, &view).has_name_trees(directory, MIN_SNAPSHOT_TREES) {
                return self.scan(range, LockMode::Shared, limit).map(Scan::Items);
            }
            // An older view lacks commits of this client that only the item cache has (I4).
            if slot.created_tick > self.state.last_commit_tick {
                let mut range = range.clone();
                let changes = self
                    .state
                    .get_shard(&range.start)
                    .copy_uncommitted_prefix(&mut range, MAX_SNAPSHOT_ITEMS);
                return Ok(Scan::Snapshot(Snapshot { range, slot, view, changes }));
            }
            self.get_exclusive_state()?.items.views.remove_range(range);
        }
        Err(self.request_load(|state| Load::View(state.get_view_slot(range))))
    }
}

impl Client {
    /// Reads entries from the start of `range`, which is not empty and lies within the names of one directory. The batch
    /// has `limit` entries or reaches the end, unless it comes from a snapshot; then it may have any number.
    ///
    /// `check` runs in the same operation, as in [`Client::run`], and writes nothing.
    pub async fn list_entries<E: From<ClientError> + From<Blocked>>(
        &self,
        range: &KeyRange,
        limit: usize,
        check: impl Fn(&mut Operation<'_>) -> Result<(), E>,
    ) -> Result<EntryBatch, E> {
        let mut retries = ReadRetries::default();
        loop {
            let scan = self.run(|operation| {
                let scan = operation.scan_or_take_snapshot(range, limit);
                check(operation)?;
                Ok::<_, E>(scan?)
            });
            let snapshot = match scan.await? {
                Scan::Items(items) => {
                    let next_key = items.get(limit - 1).map(|(key, _)| key.to_successor());
                    return Ok(EntryBatch { items, next_key, is_uncached: false });
                }
                Scan::Snapshot(snapshot) => snapshot,
            };
            self.shared.metrics.snapshot_scans.inc();
            match Box::pin(self.shared.read_range(&snapshot.view, &snapshot.range, MAX_SNAPSHOT_ITEMS)).await
            {
                Ok(items) => return Ok(self.finish_snapshot(snapshot, items, &range.end)),
                Err(error) => retries.wait_for_retry(&self.shared, error).await.inspect(|()| {
                    self.shared
                        .state
                        .lock()
                        .items
                        .views
                        .remove_older_slots(range, snapshot.slot.created_tick + 1);
                })?,
            }
        }
    }

    /// Caches `items`, the first of the snapshot's view, and applies the snapshot's changes to them.
    fn finish_snapshot(&self, snapshot: Snapshot, items: Vec<(Key, Bytes)>, end: &Key) -> EntryBatch {
        let Snapshot { mut range, slot, changes, .. } = snapshot;
        if let Some((last_key, _)) = items.get(MAX_SNAPSHOT_ITEMS - 1) {
            range.end = last_key.to_successor();
        }
        let is_cached = self.shared.cache_loaded(&range, &slot, |state| {
            state.items.insert_loaded_range(&range, items.clone(), state.tick);
        });
        let mut items = BTreeMap::from_iter(items);
        for (key, value) in changes.into_iter().take_while(|(key, _)| *key < range.end) {
            match value {
                Some(value) => items.insert(key, value),
                None => items.remove(&key),
            };
        }
        EntryBatch {
            items: items.into_iter().collect(),
            next_key: (range.end < *end).then_some(range.end),
            is_uncached: !is_cached,
        }
    }
}
