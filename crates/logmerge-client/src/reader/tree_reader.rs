//! Reads the items and the file data under one main tree root, without a session or locks.
//!
//! Blocks are immutable and their ids are never reused (I6), so the trees of all snapshots share one cache. A freed block
//! is an error, since no other block has its id and checksum.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use logmerge_btree::{Cursor, NodeReader};
use logmerge_format::{Chunk, DataBlock, Extent, InodeNumber, Key, KeyKind, KeyRange, NodeRef};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_runtime::Environment;
use logmerge_store::BlockClient;
use tokio_util::task::AbortOnDropHandle;

use super::ReadRetries;
use crate::ClientError;
use crate::data::{BlockPart, DataCache, create_zeros, split_into_chunks};

/// A scan reads ahead by this much for each item that it is to return.
const READAHEAD_BYTES_PER_ITEM: usize = 48;
const MAX_SCAN_READAHEAD_BYTES: usize = 1 << 20;
/// A small file whose block is not cached starts the reads of the files among this many following chunks.
const FOLLOWING_CHUNK_COUNT: usize = 64;

/// The bytes by which a scan of `item_count` items reads ahead.
pub(crate) fn compute_scan_readahead(item_count: usize) -> usize {
    item_count.saturating_mul(READAHEAD_BYTES_PER_ITEM).min(MAX_SCAN_READAHEAD_BYTES)
}

/// The connections to the stores, and at most `block_cache_size` of blocks and decoded nodes.
pub struct TreeCache {
    environment: Environment,
    servers: ServerClient,
    blocks: BlockClient,
    data: Arc<DataCache>,
    nodes: NodeReader,
    _readahead_task: AbortOnDropHandle<()>,
}

impl TreeCache {
    /// Connects on first use.
    pub fn new(transport: Transport) -> Self {
        let environment = transport.environment().clone();
        let servers = ServerClient::new(transport.clone());
        let blocks = BlockClient::new(transport, servers.clone());
        let cache_bytes = environment.settings.block_cache_size.as_u64() as usize;
        let (data, readahead) = DataCache::new(blocks.clone(), cache_bytes / 8 * 5);
        let nodes = NodeReader::with_cache(data.clone(), cache_bytes / 8 * 3);
        let _readahead_task = AbortOnDropHandle::new(tokio::spawn(readahead));
        Self { environment, servers, blocks, data, nodes, _readahead_task }
    }

    /// Fetches the stores' addresses, so that reads need no leader until blocks move.
    pub async fn refresh_map(&self) -> Result<(), ClientError> {
        Ok(self.blocks.refresh_map().await.map(drop)?)
    }

    /// Keeps the placement and the servers' addresses as current as a session and its reports do.
    pub async fn follow_cluster(&self) -> std::convert::Infallible {
        loop {
            let refresh = async {
                self.blocks.replace_map().await?;
                self.servers.refresh_addresses().await
            };
            if let Err(error) = refresh.await {
                tracing::warn!(%error, "refresh the addresses of the nodes failed");
            }
            tokio::time::sleep(self.environment.settings.lease / 2).await;
        }
    }
}

/// Each call waits for unavailable stores without a limit, and for one lease for a missing block.
#[derive(Clone)]
pub struct TreeReader {
    cache: Arc<TreeCache>,
    root: Option<NodeRef>,
}

impl TreeReader {
    pub fn new(cache: Arc<TreeCache>, root: Option<NodeRef>) -> Self {
        Self { cache, root }
    }

    async fn retry_read<T, E: Into<ClientError>, F: Future<Output = Result<T, E>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        let mut retries = ReadRetries::default();
        loop {
            match read().await.map_err(Into::into) {
                Err(ClientError::Read(error)) => {
                    retries.wait_for_retry(&self.cache.environment, error).await?
                }
                result => return result,
            }
        }
    }

    pub async fn get_value(&self, key: &Key) -> Result<Option<Bytes>, ClientError> {
        let item = self.retry_read(|| self.cache.nodes.get_item(self.root, key)).await?;
        Ok(item.and_then(|item| item.value))
    }

    /// Returns the first `limit` items of `range`.
    pub async fn scan_items(&self, range: &KeyRange, limit: usize) -> Result<Vec<(Key, Bytes)>, ClientError> {
        let readahead_bytes = compute_scan_readahead(limit);
        self.retry_read(|| async {
            let mut cursor = Cursor::new(&self.cache.nodes, self.root, range.clone(), readahead_bytes);
            let mut items = Vec::new();
            while items.len() < limit
                && let Some(item) = cursor.next_item().await?
            {
                items.extend(item.value.map(|value| (item.key, value)));
            }
            Ok::<_, ClientError>(items)
        })
        .await
    }

    /// Returns the first `limit` stored chunks among `chunk_indexes`, with their indexes.
    pub async fn scan_chunks(
        &self,
        inode: InodeNumber,
        chunk_indexes: Range<u64>,
        limit: usize,
    ) -> Result<Vec<(u64, Chunk)>, ClientError> {
        let range =
            KeyRange::new(Key::for_data(inode, chunk_indexes.start), Key::for_data(inode, chunk_indexes.end));
        let items = self.scan_items(&range, limit).await?.into_iter();
        items.filter_map(|(key, value)| decode_chunk(key, &value).transpose()).collect()
    }

    /// Returns slices whose concatenation is the range `bytes` of a file. Sequential reads start readahead.
    pub async fn read_data(&self, inode: InodeNumber, bytes: Range<u64>) -> Result<Vec<Bytes>, ClientError> {
        let parts = Vec::from_iter(split_into_chunks(bytes.clone()));
        let Some(&(first_index, _)) = parts.first() else { return Ok(Vec::new()) };
        let readahead_indexes = self.cache.data.record_read(inode, bytes.clone());
        let is_sequential = bytes.start == 0 || readahead_indexes.is_some();
        let chunks =
            self.scan_chunks(inode, first_index..first_index + parts.len() as u64, parts.len()).await?;
        let starts_small_file =
            matches!(&chunks[..], [(0, chunk)] if self.cache.data.is_uncached_small_file(chunk));

        let (mut chunks, mut extents) = (chunks.into_iter().peekable(), Vec::new());
        for (chunk_index, range) in parts {
            let (_, chunk) = chunks.next_if(|(index, _)| *index == chunk_index).unwrap_or_default();
            let missing_bytes = range.end - chunk.length_bytes().clamp(range.start, range.end);
            extents.extend(chunk.iter_range(range));
            extents.extend((missing_bytes > 0).then_some(Extent::Zeros(missing_bytes)));
        }
        let read = try_join_all(extents.into_iter().map(|extent| self.read_extent(extent, is_sequential)));
        let read_ahead = async {
            // The read that needs a block repeats these and handles their errors.
            if starts_small_file {
                let _ = self.read_following_files(inode).await;
            } else if let Some(indexes) = readahead_indexes.filter(|indexes| !indexes.is_empty()) {
                let chunk_count = (indexes.end - indexes.start) as usize;
                for (_, chunk) in self.scan_chunks(inode, indexes, chunk_count).await.unwrap_or_default() {
                    chunk
                        .list_blocks()
                        .iter()
                        .for_each(|block| self.cache.data.start_readahead(block.reference));
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            never = read_ahead => never,
            slices = read => Ok(slices?.concat()),
        }
    }

    /// Files that were created together have adjacent inode numbers, and so adjacent chunks.
    async fn read_following_files(&self, inode: InodeNumber) -> Result<(), ClientError> {
        let last_inode = InodeNumber::new(inode.group(), u16::MAX);
        let [start, end] = [inode, last_inode].map(|inode| KeyRange::for_kind(inode, KeyKind::Data).end);
        for (key, value) in self.scan_items(&KeyRange::new(start, end), FOLLOWING_CHUNK_COUNT).await? {
            if let Some((0, chunk)) = decode_chunk(key, &value)? {
                self.cache.data.start_file_readahead(&chunk);
            }
        }
        Ok(())
    }

    async fn read_extent(&self, extent: Extent, reads_whole_block: bool) -> Result<Vec<Bytes>, ClientError> {
        match extent {
            Extent::Inline(contents) => Ok(vec![contents]),
            Extent::Zeros(length) => Ok(vec![create_zeros(length)]),
            Extent::Block(block, range) => {
                self.retry_read(|| self.read_block(&block, range.clone(), reads_whole_block)).await
            }
        }
    }

    async fn read_block(
        &self,
        block: &DataBlock,
        range: Range<usize>,
        reads_whole_block: bool,
    ) -> Result<Vec<Bytes>, ClientError> {
        // The cache may evict a part before it is used.
        let mut loaded_parts = Vec::new();
        loop {
            let get_part = |part_id| match loaded_parts.iter().find(|(id, _)| *id == part_id) {
                Some((_, contents)) => Some(Bytes::clone(contents)),
                None => self.cache.data.get_part(part_id),
            };
            match BlockPart::find_slices(block.clone(), range.clone(), reads_whole_block, get_part) {
                Ok(slices) => return Ok(slices.into_vec()),
                Err(part) => loaded_parts = self.cache.data.read_part(part).await?,
            }
        }
    }
}

/// Returns `None` unless `key` has a chunk index.
fn decode_chunk(key: Key, value: &Bytes) -> Result<Option<(u64, Chunk)>, ClientError> {
    let chunk_index = key.parse_fields().and_then(|fields| fields.parse_numeric_suffix());
    let chunk = Chunk::decode(value).map_err(|source| ClientError::InvalidItem { key, source })?;
    Ok(chunk_index.map(|chunk_index| (chunk_index, chunk)))
}
