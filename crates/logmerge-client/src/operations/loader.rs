//! Reads what a blocked operation lacks, outside the state lock.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use logmerge_btree::NodeReader;
use logmerge_format::{BlockError, Chunk, InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{ClientLockMessage, View};
use logmerge_runtime::HashSet;

use crate::contexts::{OperationId, UnlockedTime};
use crate::data::{BlockPart, LoadedBlocks};
use crate::items::{CacheGrowth, Change, Shard, ViewSlot, choose_newer_time, validate_value};
use crate::keys::{get_required_range, get_required_scan_range};
use crate::reader::compute_scan_readahead;
use crate::shards::ShardRequest;
use crate::shared::Shared;
use crate::state::State;
use crate::{ClientError, ViewReader};

/// Loads of one operation that run concurrently.
const LOAD_CONCURRENCY: usize = 64;

pub(crate) enum Load {
    Item(Key, Arc<ViewSlot>),
    /// At most the given number of items, from the start of the range.
    Range(KeyRange, usize, Arc<ViewSlot>),
    /// Like `Range`, for a file's chunks of which only the first is needed.
    Chunks(KeyRange, usize, Arc<ViewSlot>),
    /// An item that the operation does not need.
    Sibling {
        key: Key,
        slot: Arc<ViewSlot>,
        reads_blocks: bool,
    },
    View(Arc<ViewSlot>),
    Block(BlockPart),
    UnlockedTime {
        directory: InodeNumber,
        view: Option<Arc<View>>,
        written: Option<Change>,
    },
    OpenElsewhere(InodeNumber),
}

impl Shared {
    pub async fn fetch_view(&self, range: &KeyRange) -> Result<Arc<View>, ClientError> {
        self.metrics.view_requests.inc();
        let create_message = |request_id| ClientLockMessage::GetView { request_id, range: range.clone() };
        Ok(self.call_shard(&range.start, ShardRequest::View, create_message).await?.into())
    }

    pub async fn read_range(
        &self,
        view: &View,
        range: &KeyRange,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, BlockError> {
        let readahead_bytes = compute_scan_readahead(limit);
        let mut cursor = ViewReader::new(&self.nodes, view).open_cursor(range, readahead_bytes).await?;
        let mut items = Vec::new();
        while items.len() < limit
            && let Some(item) = cursor.next_item().await?
        {
            items.extend(item.value.map(|value| (item.key, value)));
        }
        Ok(items)
    }

    pub async fn read_value(
        &self,
        nodes: &NodeReader,
        view: &View,
        key: &Key,
    ) -> Result<Option<Bytes>, ClientError> {
        let mut reader = ViewReader::new(nodes, view);
        let value = reader.get_value(key).await?;
        self.metrics.lookups.inc();
        self.metrics.lookup_log_trees.inc_by(reader.log_tree_read_count);
        value.iter().try_for_each(|value| validate_value(key, value))?;
        Ok(value)
    }

    /// Reads `key`, which is locked, without waiting if its view and its decoded nodes are cached. That saves
    /// a restart of the operation.
    pub fn load_from_cached_nodes(&self, state: &State, key: &Key) -> Option<Option<Bytes>> {
        let view = state.items.views().get(&get_required_range(key))?.view.get()?;
        if ViewReader::new(&self.nodes, view).needs_name_view(key) {
            return None;
        }
        self.read_value(&self.cached_nodes, view, key).now_or_never()?.ok()
    }

    /// Runs every load to its end, so that one restart replaces all stale views. Returns the first error.
    pub async fn run_loads(
        &self,
        operation_id: Option<OperationId>,
        mut loads: Vec<Load>,
        blocks: &LoadedBlocks,
    ) -> Result<(), ClientError> {
        // A needed load must not be taken for the duplicate of one whose error is ignored.
        loads.sort_by_key(|load| matches!(load, Load::Sibling { .. }));
        // A declared read is missed a second time when the operation makes it.
        let (mut keys, mut block_ids) = (HashSet::default(), HashSet::default());
        loads.retain(|load| match load {
            Load::Item(key, _) | Load::Sibling { key, .. } => keys.insert(key.clone()),
            Load::UnlockedTime { directory, .. } => keys.insert(Key::for_directory_time(*directory)),
            Load::Block(part) => block_ids.insert(part.to_key()),
            Load::Range(..) | Load::Chunks(..) | Load::View(_) | Load::OpenElsewhere(_) => true,
        });
        let results = stream::iter(loads).map(|load| self.run_load(operation_id, load, blocks));
        results
            .buffer_unordered(LOAD_CONCURRENCY)
            .fold(Ok(()), |first, next| std::future::ready(first.and(next)))
            .await
    }

    async fn run_load(
        &self,
        operation_id: Option<OperationId>,
        load: Load,
        blocks: &LoadedBlocks,
    ) -> Result<(), ClientError> {
        match load {
            Load::Item(key, slot) => drop(self.load_and_cache_item(key, &slot).await?),
            Load::Sibling { key, slot, reads_blocks } => {
                let value =
                    self.load_and_cache_item(key, &slot).await.ok().flatten().filter(|_| reads_blocks);
                value
                    .and_then(|value| Chunk::decode(&value).ok())
                    .inspect(|chunk| self.data.start_file_readahead(chunk));
            }
            Load::Range(range, limit, slot) => {
                let result = self.load_range(&range, limit, &slot).await;
                self.cache_range(range, limit, &slot, result)?;
            }
            Load::Chunks(mut range, limit, slot) => {
                let result = self.load_chunks(&mut range, limit, &slot).await;
                self.cache_range(range, limit, &slot, result)?;
            }
            Load::View(slot) => drop(self.get_slot_view(&slot).await?),
            Load::Block(part) => {
                let parts = self.data.read_part(part).await?;
                blocks.lock().extend(parts);
            }
            Load::UnlockedTime { directory, view, written } => {
                let view = match view {
                    Some(view) => view,
                    None => self.fetch_view(&KeyRange::for_kind(directory, KeyKind::DirectoryTime)).await?,
                };
                let result = self.read_value(&self.nodes, &view, &Key::for_directory_time(directory)).await;
                if let Some(operation_id) = operation_id
                    && let Some(context) = self.state.lock().operations.get_mut(operation_id)
                {
                    // After an error the operation requests the time again, and gets a new view.
                    context.unlocked_times.remove(&directory);
                    let value =
                        written.into_iter().map(|change| change.value).fold(result?, choose_newer_time);
                    context.unlocked_times.insert(directory, UnlockedTime::Read(value));
                }
            }
            Load::OpenElsewhere(inode) => {
                let is_open = self.check_open_elsewhere(inode).await?;
                let state = &mut *self.state.lock();
                // While its exclusive lock is pinned, nobody has opened the inode since.
                match operation_id
                    .and_then(|id| state.operations.get_mut(id))
                    .filter(|context| context.pinned_tick.is_some())
                {
                    Some(context) if is_open => context.confirmed_open_inodes.push(inode),
                    Some(_) => state.locks.remove_open_elsewhere(inode),
                    None => {}
                }
            }
        }
        Ok(())
    }

    async fn get_slot_view<'a>(&self, slot: &'a Arc<ViewSlot>) -> Result<&'a Arc<View>, ClientError> {
        if slot.view.get().is_none() {
            let (shared, slot) = (self.weak_self.upgrade().ok_or(ClientError::Closed)?, slot.clone());
            let created_tick = slot.created_tick;
            let fill_slot = move || async move {
                let view = shared.fetch_view(&slot.range).await?;
                if slot.view.set(view.clone()).is_ok() {
                    shared.state.read().items.views().add_view_size(&view);
                }
                Ok(())
            };
            self.view_loads.run_load(created_tick, fill_slot).await?;
        }
        Ok(slot.view.get().expect("the load has filled the slot"))
    }

    async fn load_and_cache_item(
        &self,
        key: Key,
        slot: &Arc<ViewSlot>,
    ) -> Result<Option<Bytes>, ClientError> {
        let result = self.load_item(&key, slot).await;
        let value = result.as_ref().ok().cloned().flatten();
        self.cache_result(&get_required_range(&key), slot, result, |shard, value, tick| {
            shard.insert_loaded_item(key, value, tick)
        })?;
        Ok(value)
    }

    async fn load_item(&self, key: &Key, slot: &Arc<ViewSlot>) -> Result<Option<Bytes>, ClientError> {
        let mut view = self.get_slot_view(slot).await?.clone();
        if ViewReader::new(&self.nodes, &view).needs_name_view(key) {
            view = self.fetch_view(&get_required_range(key)).await?;
        }
        self.read_value(&self.nodes, &view, key).await
    }

    async fn load_range(
        &self,
        range: &KeyRange,
        limit: usize,
        slot: &Arc<ViewSlot>,
    ) -> Result<Vec<(Key, Bytes)>, ClientError> {
        self.metrics.scans.inc();
        let items = self.read_range(self.get_slot_view(slot).await?, range, limit).await?;
        items.iter().try_for_each(|(key, value)| validate_value(key, value))?;
        Ok(items)
    }

    /// Shortens `range` to the chunks that it has loaded.
    async fn load_chunks(
        &self,
        range: &mut KeyRange,
        limit: usize,
        slot: &Arc<ViewSlot>,
    ) -> Result<Vec<(Key, Bytes)>, ClientError> {
        let mut reader = ViewReader::new(&self.nodes, self.get_slot_view(slot).await?);
        let Some(value) = reader.limit_chunk_range(range).await? else {
            return self.load_range(range, limit, slot).await;
        };
        value.iter().try_for_each(|value| validate_value(&range.start, value))?;
        Ok(Vec::from_iter(value.map(|value| (range.start.clone(), value))))
    }

    /// `result` has the items of `range`, or the first `limit` of them.
    fn cache_range(
        &self,
        mut range: KeyRange,
        limit: usize,
        slot: &Arc<ViewSlot>,
        result: Result<Vec<(Key, Bytes)>, ClientError>,
    ) -> Result<(), ClientError> {
        self.cache_result(&get_required_scan_range(&range), slot, result, |shard, items, tick| {
            if let Some((last_key, _)) = items.get(limit - 1) {
                range.end = last_key.to_successor();
            }
            shard.insert_loaded_range(&range, items, tick)
        })
    }

    /// Like `cache_loaded`. After an error the next read gets a new view.
    fn cache_result<T>(
        &self,
        required: &KeyRange,
        slot: &Arc<ViewSlot>,
        result: Result<T, ClientError>,
        insert: impl FnOnce(&mut Shard, T, u64) -> CacheGrowth,
    ) -> Result<(), ClientError> {
        let loaded = result.inspect_err(|_| {
            self.state.lock().items.views_mut().remove_older_slots(required, slot.created_tick + 1)
        })?;
        self.cache_loaded(required, slot, |shard, tick| insert(shard, loaded, tick));
        Ok(())
    }

    /// Caches what was read through `slot`. Returns `false` if the slot has left the lock range `required` meanwhile.
    /// `insert` gets the shard of that range's inode, and the tick.
    pub fn cache_loaded(
        &self,
        required: &KeyRange,
        slot: &Arc<ViewSlot>,
        insert: impl FnOnce(&mut Shard, u64) -> CacheGrowth,
    ) -> bool {
        let state = self.state.read();
        let mut shard = state.items.lock_shard(crate::keys::parse_item_key(&required.start).inode);
        let is_current = state.items.views().get(required) == Some(slot);
        if is_current {
            state.items.record_cache_growth(insert(&mut shard, state.process.tick()));
        }
        is_current
    }
}
