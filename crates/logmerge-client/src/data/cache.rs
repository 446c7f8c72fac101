//! The cache of data blocks and encoded tree nodes, and readahead. Blocks are immutable and their ids are never
//! reused, so the cache needs no lock and no invalidation.

use std::hash::BuildHasherDefault;
use std::hash::DefaultHasher;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use logmerge_btree::SharedLoads;
use logmerge_format::{
    BlockError, BlockId, BlockReader, BlockRef, CHUNK_BYTES, Chunk, DataBlock, InodeNumber, SECTION_BYTES,
};
use logmerge_store::BlockClient;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use smallvec::{SmallVec, smallvec};
use tokio::sync::mpsc;

use super::readahead::{MAX_READAHEAD_CHUNKS, SequentialReads};

/// A compressed leaf. The cache remembers evicted ids in proportion to its estimated number of blocks.
const TYPICAL_BLOCK_BYTES: usize = 2 << 10;
const MAX_QUEUED_READAHEAD_BLOCKS: usize = 512;

/// A block, and the index of one of its sections or `None` for all of it. It includes the checksum, because a reader without
/// a session does not learn that the cluster was restored from a backup, which repeats ids.
pub(crate) type PartId = (BlockRef, Option<u8>);

/// What one operation has loaded. The cache may evict it at any time.
pub(crate) type LoadedBlocks = Mutex<logmerge_runtime::HashMap<PartId, Bytes>>;

/// What one read fetches of a block.
pub(crate) struct BlockPart {
    block: DataBlock,
    /// `None` for the whole block.
    section_indexes: Option<Range<usize>>,
}

impl BlockPart {
    /// Returns the bytes `range` of `block` from the parts that `get_part` has, or else the part to read.
    pub fn find_slices(
        block: DataBlock,
        range: Range<usize>,
        reads_whole_block: bool,
        get_part: impl Fn(PartId) -> Option<Bytes>,
    ) -> Result<SmallVec<[Bytes; 2]>, Self> {
        let reference = block.reference;
        if let Some(contents) = get_part((reference, None)) {
            return Ok(smallvec![contents.slice(range)]);
        }
        let section_indexes = range.start / SECTION_BYTES..range.end.div_ceil(SECTION_BYTES);
        let slices = section_indexes.clone().map(|index| {
            let (section, start) = (get_part((reference, Some(index as u8)))?, index * SECTION_BYTES);
            Some(section.slice(range.start.saturating_sub(start)..section.len().min(range.end - start)))
        });
        slices.collect::<Option<_>>().ok_or_else(|| {
            let is_partial = !reads_whole_block
                && block.has_sections()
                && section_indexes.len() * SECTION_BYTES < reference.length_bytes as usize;
            Self { block, section_indexes: is_partial.then_some(section_indexes) }
        })
    }

    /// Equal for equal parts.
    pub fn to_key(&self) -> (BlockId, Option<Range<usize>>) {
        (self.block.reference.id, self.section_indexes.clone())
    }
}

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<PartId, Bytes> for BlockWeighter {
    fn weight(&self, _id: &PartId, contents: &Bytes) -> u64 {
        (2 * size_of::<(PartId, Bytes)>() + contents.len()) as u64
    }
}

pub(crate) struct DataCache {
    blocks: BlockClient,
    cache: Arc<Cache<PartId, Bytes, BlockWeighter, BuildHasherDefault<DefaultHasher>>>,
    loads: SharedLoads<BlockRef, Bytes, BlockError>,
    readahead_queue: mpsc::Sender<BlockRef>,
    sequential_reads: Mutex<SequentialReads>,
}

impl DataCache {
    /// Also returns the task that reads ahead.
    pub fn new(blocks: BlockClient, capacity_bytes: usize) -> (Arc<Self>, impl Future<Output = ()>) {
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(capacity_bytes / TYPICAL_BLOCK_BYTES)
            .weight_capacity(capacity_bytes as u64)
            // Blocks that were read ahead wait in the cold half.
            .hot_allocation(0.5)
            .build()
            .expect("the cache options are valid");
        let cache =
            Cache::with_options(options, BlockWeighter, Default::default(), DefaultLifecycle::default());
        let (readahead_queue, mut queued_blocks) = mpsc::channel(MAX_QUEUED_READAHEAD_BLOCKS);
        let data = Arc::new(Self {
            blocks,
            cache: Arc::new(cache),
            loads: SharedLoads::default(),
            readahead_queue,
            sequential_reads: Mutex::default(),
        });
        let reader = data.clone();
        let task = async move {
            // The operation that needs a block reads it again and handles the error.
            let read_ahead = async |block| drop(reader.read_block(block).await);
            let queued_blocks = stream::poll_fn(|context| queued_blocks.poll_recv(context));
            queued_blocks.for_each_concurrent(2 * MAX_READAHEAD_CHUNKS as usize, &read_ahead).await;
        };
        (data, task)
    }

    pub fn get_part(&self, id: PartId) -> Option<Bytes> {
        self.cache.get(&id)
    }

    /// Returns the sections of `part`, or the whole block.
    pub async fn read_part(
        &self,
        BlockPart { block, section_indexes }: BlockPart,
    ) -> Result<Vec<(PartId, Bytes)>, BlockError> {
        let reference = block.reference;
        if let Some(indexes) = section_indexes
            && let Some(contents) = self.blocks.try_read_sections(&block, &indexes).await
        {
            let part_ids = indexes.map(|index| (reference, Some(index as u8)));
            // A slice would keep the evicted sections allocated.
            let sections =
                Vec::from_iter(part_ids.zip(contents.chunks(SECTION_BYTES).map(Bytes::copy_from_slice)));
            sections.iter().for_each(|(part_id, section)| self.cache.insert(*part_id, section.clone()));
            return Ok(sections);
        }
        Ok(vec![((reference, None), self.read_block(reference).await?)])
    }

    pub fn insert(&self, block: BlockRef, contents: Bytes) {
        self.cache.insert((block, None), contents);
    }

    pub fn start_readahead(&self, block: BlockRef) {
        if !self.cache.contains_key(&(block, None)) {
            self.readahead_queue.try_send(block).ok();
        }
    }

    /// Whether `chunk`, the first of a file, is shorter than a whole chunk and has a block that is not cached.
    pub fn is_uncached_small_file(&self, chunk: &Chunk) -> bool {
        chunk.length_bytes() < CHUNK_BYTES
            && chunk.list_blocks().iter().any(|block| !self.cache.contains_key(&(block.reference, None)))
    }

    /// Reads the blocks of a file's first chunk, unless the file is large and so has readahead of its own.
    pub fn start_file_readahead(&self, chunk: &Chunk) {
        if chunk.length_bytes() < CHUNK_BYTES {
            chunk.list_blocks().iter().for_each(|block| self.start_readahead(block.reference));
        }
    }

    /// See [`SequentialReads::limit_readahead`].
    pub fn limit_readahead(&self, inode: InodeNumber, chunk_index: u64) {
        self.sequential_reads.lock().limit_readahead(inode, chunk_index);
    }

    /// See [`SequentialReads::record_read`].
    pub fn record_read(&self, inode: InodeNumber, bytes: Range<u64>) -> Option<Range<u64>> {
        // Most files are read whole with one call, and would displace the positions of large files.
        if bytes.is_empty() || bytes.start == 0 && bytes.end < CHUNK_BYTES as u64 {
            return None;
        }
        // What all files together may read ahead without evicting each other's blocks.
        let budget_chunks = self.cache.capacity() / 4 / CHUNK_BYTES as u64;
        self.sequential_reads.lock().record_read(inode, bytes, budget_chunks)
    }
}

#[async_trait]
impl BlockReader for DataCache {
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        self.read_block_with_readahead(block, Vec::new()).await
    }

    /// Concurrent calls for one block share one read.
    async fn read_block_with_readahead(
        &self,
        block: BlockRef,
        mut blocks: Vec<BlockRef>,
    ) -> Result<Bytes, BlockError> {
        if let Some(contents) = self.get_part((block, None)) {
            return Ok(contents);
        }
        let (client, cache) = (self.blocks.clone(), self.cache.clone());
        let read_blocks = move || async move {
            // Another segment may be on other stores.
            blocks.retain(|next| {
                next.id.segment_id == block.id.segment_id && !cache.contains_key(&(*next, None))
            });
            blocks.insert(0, block);
            let mut contents = client.read_block_prefix(&blocks).await?;
            for (block, contents) in blocks.iter().zip(&contents) {
                cache.insert((*block, None), contents.clone());
            }
            Ok(contents.swap_remove(0))
        };
        self.loads.run_load(block, read_blocks).await
    }

    /// A batch is part of a scan and is used once, so it bypasses the cache.
    async fn read_blocks(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        self.blocks.read_blocks(blocks).await
    }
}
