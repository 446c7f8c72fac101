//! Lists a directory while other clients write it.
//!
//! A listing takes the shared lock once, which makes each writer commit. Every name that existed then is in each later
//! view, or among this client's uncommitted changes. So after a writer has revoked the lock, the listing continues without it.
//! That does not hold for unpublished names, so a listing with those ends in one batch from the cache, or waits for their commit.
//!
//! A **detached listing** is a view and a copy of the uncommitted changes. Blocks are immutable, so reading it pins no lock. A
//! directory that many log trees hold is read that way from the start, since its scan can take seconds.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use logmerge_format::{ClientId, Key, KeyRange};
use logmerge_rpc::messages::{LockMode, View};

use crate::items::ViewSlot;
use crate::keys::parse_item_key;
use crate::operations::loader::Load;
use crate::reader::ReadRetries;
use crate::{Blocked, Client, ClientError, Operation, ViewReader};

/// A directory in at least this many log trees is listed from a detached listing.
const MIN_DETACHED_TREES: usize = 5;
/// The most committed names, and the most uncommitted changes, that are read from one detached listing.
const MAX_DETACHED_ITEMS: usize = 8192;

/// The entries of a prefix of the requested range.
pub struct EntryBatch {
    pub items: Vec<(Key, Bytes)>,
    /// The start of the remainder, or `None` if the batch reaches the end of the range.
    pub next_key: Option<Key>,
    /// The lock was lost before or during the read, so the item cache lacks these entries.
    pub is_uncached: bool,
}

/// What one listing keeps between its batches.
#[derive(Clone, Default)]
pub struct ListingState {
    /// A fence ends the validity of the other fields.
    client_id: Option<ClientId>,
    /// The names whose lock the client has held at one moment of the listing.
    locked_names: Option<KeyRange>,
    /// Of `locked_names`, from after that moment. Has the tick before its request.
    view: Option<(Arc<View>, u64)>,
}

struct DetachedListing {
    range: KeyRange,
    /// `None` if the lock was not held.
    slot: Option<Arc<ViewSlot>>,
    /// `None` if it has yet to be requested.
    view: Option<Arc<View>>,
    changes: BTreeMap<Key, Option<Bytes>>,
}

enum Scan {
    Items(EntryBatch),
    Detached(DetachedListing),
}

impl Operation<'_> {
    /// Logs a batch from a detached listing of `range` as an answer. Returns `false` if `client_id`, which took it, has been fenced.
    fn log_batch(&mut self, range: &KeyRange, batch: &EntryBatch, client_id: Option<ClientId>) -> bool {
        self.state.predictor.record_listing(parse_item_key(&range.start).inode, batch.items.len());
        let is_current = self.state.session.client_id() == client_id;
        if is_current && self.state.needs_answer_log() {
            let range =
                KeyRange::new(range.start.clone(), batch.next_key.as_ref().unwrap_or(&range.end).clone());
            self.trace.add_scan(&range, LockMode::Shared, batch.items.len() + 1, &batch.items);
        }
        is_current
    }

    fn detach_listing(
        &mut self,
        range: &KeyRange,
        slot: Option<Arc<ViewSlot>>,
        view: Option<Arc<View>>,
    ) -> Scan {
        let mut range = range.clone();
        let changes =
            self.state.get_shard(&range.start).copy_uncommitted_prefix(&mut range, MAX_DETACHED_ITEMS);
        Scan::Detached(DetachedListing { range, slot, view, changes })
    }

    fn scan_or_detach_listing(
        &mut self,
        range: &KeyRange,
        limit: usize,
        listing: &ListingState,
    ) -> Result<Scan, Blocked> {
        if listing.client_id == self.state.session.client_id()
            && listing.locked_names.as_ref().is_some_and(|names| names.contains_range(range))
            && (!self.state.locks.held().is_held(range, LockMode::Shared)
                || self.state.get_lock_view().is_revoked(range, LockMode::Shared))
        {
            let view = listing.view.clone().filter(|(_, tick)| *tick > self.state.commits.last_commit_tick());
            return Ok(self.detach_listing(range, None, view.map(|(view, _)| view)));
        }
        self.lock_range(range.clone(), LockMode::Shared)?;
        // The next batch would find the lock released, and would need a new view.
        let is_uncached = self.state.get_lock_view().is_revoked(range, LockMode::Shared);
        let (limit, tick) =
            (if is_uncached { limit.max(MAX_DETACHED_ITEMS) } else { limit }, self.state.process.tick());
        let to_scan = |items: Vec<(Key, Bytes)>| {
            let next_key = items.get(limit - 1).map(|(key, _)| key.to_successor());
            Scan::Items(EntryBatch { items, next_key, is_uncached })
        };
        if let Ok(items) = self.state.get_shard(&range.start).scan(&self.writes, range, limit, tick) {
            let items = Vec::from_iter(items.into_iter().map(|(key, value)| (key, value.bytes)));
            if items.len() == limit {
                self.require_view(range)?;
            }
            self.trace.add_scan(range, LockMode::Shared, limit, &items);
            return Ok(to_scan(items));
        }
        self.require_view(range)?;
        let slot = self.get_exclusive_state()?.get_view_slot(range);
        if let Some(view) = slot.view.get().cloned() {
            let directory = parse_item_key(&range.start).inode;
            if !is_uncached
                && !ViewReader::new(&self.shared.nodes, &view).has_name_trees(directory, MIN_DETACHED_TREES)
            {
                return self.scan(range, LockMode::Shared, limit).map(to_scan);
            }
            // An older view lacks commits of this client that only the item cache has (I4).
            if slot.created_tick > self.state.commits.last_commit_tick() {
                return Ok(self.detach_listing(range, Some(slot), Some(view)));
            }
            self.get_exclusive_state()?.items.views_mut().remove_range(range);
        }
        Err(self.request_load(|state| Load::View(state.get_view_slot(range))))
    }
}

impl Client {
    /// Reads entries from the start of `range`, which is not empty and lies within the names of one directory. The batch
    /// has `limit` entries or reaches the end, unless its lock is revoked or it comes from a detached listing; then it may have any number.
    ///
    /// `check` runs in the same operation, as in [`Client::run`], and writes nothing.
    pub async fn list_entries<E: From<ClientError> + From<Blocked>>(
        &self,
        range: &KeyRange,
        limit: usize,
        listing: &mut ListingState,
        check: impl Fn(&mut Operation<'_>) -> Result<(), E>,
    ) -> Result<EntryBatch, E> {
        let mut retries = ReadRetries::default();
        loop {
            let scan = self.run(|operation| {
                let scan = operation.scan_or_detach_listing(range, limit, listing);
                check(operation)?;
                if let Ok(scan) = &scan {
                    let entry_count = if let Scan::Items(batch) = scan { batch.items.len() } else { limit };
                    operation.state.predictor.record_listing(parse_item_key(&range.start).inode, entry_count);
                }
                let has_mark = operation.state.locks.unpublished().has_mark(range);
                Ok::<_, E>((scan?, operation.state.session.client_id(), has_mark))
            });
            let (scan, client_id) = match scan.await? {
                (Scan::Items(batch), _, true) => return Ok(batch),
                (scan, client_id, _) => (scan, client_id),
            };
            let locked_names = listing
                .locked_names
                .clone()
                .filter(|names| names.contains_range(range) && listing.client_id == client_id);
            let locked_names = locked_names.unwrap_or_else(|| {
                *listing = ListingState { client_id, locked_names: Some(range.clone()), view: None };
                range.clone()
            });
            let detached = match scan {
                Scan::Items(batch) => return Ok(batch),
                Scan::Detached(detached) => detached,
            };
            self.shared.metrics.detached_listings.inc();
            let view = match detached.view.clone() {
                Some(view) => view,
                None => {
                    let tick = self.shared.state.lock().advance_tick();
                    let view = Box::pin(self.shared.fetch_view(&locked_names)).await?;
                    listing.view.insert((view, tick)).0.clone()
                }
            };
            match Box::pin(self.shared.read_range(&view, &detached.range, MAX_DETACHED_ITEMS)).await {
                Ok(items) => {
                    let batch = self.finish_detached_listing(detached, items, &range.end);
                    if self.run(|operation| Ok::<_, E>(operation.log_batch(range, &batch, client_id))).await?
                    {
                        return Ok(batch);
                    }
                    continue;
                }
                Err(error) => retries.wait_for_retry(self.shared.transport.environment(), error).await?,
            }
            // A merge may have freed the view's blocks.
            listing.view = None;
            if let Some(slot) = detached.slot {
                self.shared.state.lock().items.views_mut().remove_older_slots(range, slot.created_tick + 1);
            }
        }
    }

    /// Caches `items`, the first of the detached listing's view, and applies the detached listing's changes to them.
    fn finish_detached_listing(
        &self,
        detached: DetachedListing,
        mut items: Vec<(Key, Bytes)>,
        end: &Key,
    ) -> EntryBatch {
        let DetachedListing { mut range, slot, mut changes, .. } = detached;
        if let Some((last_key, _)) = items.get(MAX_DETACHED_ITEMS - 1) {
            range.end = last_key.to_successor();
        }
        let is_cached = slot.is_some_and(|slot| {
            self.shared.cache_loaded(&range, &slot, |shard, tick| {
                shard.insert_loaded_range(&range, items.clone(), tick)
            })
        });
        changes.split_off(&range.end);
        if !changes.is_empty() {
            items.retain(|(key, _)| !changes.contains_key(key));
            items.extend(changes.into_iter().filter_map(|(key, value)| Some((key, value?))));
            items.sort_by(|first, second| first.0.cmp(&second.0));
        }
        EntryBatch { items, next_key: (range.end < *end).then_some(range.end), is_uncached: !is_cached }
    }
}
