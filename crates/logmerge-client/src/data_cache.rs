//! The cache of data blocks and encoded tree nodes, and readahead. Blocks are immutable and their ids are never
//! reused, so the cache needs no lock and no invalidation.

use std::collections::VecDeque;
use std::hash::BuildHasherDefault;
use std::hash::DefaultHasher;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use logmerge_format::{BlockError, BlockId, BlockReader, BlockRef, CHUNK_BYTES, InodeNumber};
use logmerge_store::BlockClient;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

const MAX_READAHEAD_CHUNKS: usize = 32;
/// A compressed leaf. The cache remembers evicted ids in proportion to its estimated number of blocks.
const TYPICAL_BLOCK_BYTES: usize = 2 << 10;
/// Files whose read position is tracked.
const MAX_SEQUENTIAL_READS: usize = 16;

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockId, Bytes> for BlockWeighter {
    fn weight(&self, _id: &BlockId, contents: &Bytes) -> u64 {
        (2 * size_of::<(BlockId, Bytes)>() + contents.len()) as u64
    }
}

pub(crate) struct DataCache {
    blocks: BlockClient,
    cache: Cache<BlockId, Bytes, BlockWeighter, BuildHasherDefault<DefaultHasher>>,
    readahead_queue: mpsc::Sender<BlockRef>,
}

impl DataCache {
    pub fn start(blocks: BlockClient, capacity_bytes: usize, tasks: &mut JoinSet<()>) -> Arc<Self> {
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
        let (readahead_queue, mut queued_blocks) = mpsc::channel(MAX_SEQUENTIAL_READS * MAX_READAHEAD_CHUNKS);
        let data = Arc::new(Self { blocks, cache, readahead_queue });
        let reader = data.clone();
        tasks.spawn(async move {
            // The operation that needs a block reads it again and handles the error.
            let read_ahead = async |block| drop(reader.read_block(block).await);
            let queued_blocks = stream::poll_fn(|context| queued_blocks.poll_recv(context));
            queued_blocks.for_each_concurrent(2 * MAX_READAHEAD_CHUNKS, &read_ahead).await;
        });
        data
    }

    pub fn get(&self, id: BlockId) -> Option<Bytes> {
        self.cache.get(&id)
    }

    pub fn insert(&self, id: BlockId, contents: Bytes) {
        self.cache.insert(id, contents);
    }

    pub fn start_readahead(&self, block: BlockRef) {
        if !self.cache.contains_key(&block.id) {
            self.readahead_queue.try_send(block).ok();
        }
    }

    /// The number of chunks that all files together may read ahead without evicting each other's.
    pub fn get_readahead_budget(&self) -> u64 {
        self.cache.capacity() / 4 / CHUNK_BYTES as u64
    }
}

#[async_trait]
impl BlockReader for DataCache {
    /// Concurrent calls for one block share one read.
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        self.cache.get_or_insert_async(&block.id, self.blocks.read_block(block)).await
    }

    async fn read_block_with_readahead(
        &self,
        block: BlockRef,
        mut blocks: Vec<BlockRef>,
    ) -> Result<Bytes, BlockError> {
        let read_blocks = async {
            // Another segment may be on other stores.
            blocks.retain(|next| {
                next.id.segment_id == block.id.segment_id && !self.cache.contains_key(&next.id)
            });
            blocks.insert(0, block);
            let mut contents = self.blocks.read_block_prefix(&blocks).await?;
            blocks[1..]
                .iter()
                .zip(contents.drain(1..))
                .for_each(|(next, contents)| self.insert(next.id, contents));
            Ok(contents.swap_remove(0))
        };
        self.cache.get_or_insert_async(&block.id, read_blocks).await
    }

    /// A batch is part of a scan and is used once, so it bypasses the cache.
    async fn read_blocks(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        self.blocks.read_blocks(blocks).await
    }
}

struct ReadPosition {
    inode: InodeNumber,
    /// The chunks that have been read in sequence.
    read_chunks: Range<u64>,
    readahead_end: u64,
}

/// Detects sequential reads. The most recently advanced file is last.
#[derive(Default)]
pub(crate) struct SequentialReads(VecDeque<ReadPosition>);

impl SequentialReads {
    /// Records a read of one chunk, and returns the chunks to read ahead.
    pub fn record_read(&mut self, inode: InodeNumber, chunk_index: u64, budget_chunks: u64) -> Range<u64> {
        let next_index = chunk_index + 1;
        // Most files have one chunk, and would displace the positions of large files.
        if chunk_index == 0 {
            return 0..0;
        }
        let is_nearby = |position: &ReadPosition| {
            let Range { start, end } = position.read_chunks;
            let first_index = start.max(end.saturating_sub(MAX_READAHEAD_CHUNKS as u64));
            position.inode == inode && (first_index..=position.readahead_end).contains(&chunk_index)
        };
        let Some(index) = self.0.iter().rposition(is_nearby) else {
            if self.0.len() == MAX_SEQUENTIAL_READS {
                self.0.pop_front();
            }
            self.0.push_back(ReadPosition {
                inode,
                read_chunks: chunk_index..next_index,
                readahead_end: next_index,
            });
            return 0..0;
        };
        if chunk_index < self.0[index].read_chunks.end {
            return 0..0;
        }
        // The files that advanced since this one last did are being read concurrently.
        let share_chunks = budget_chunks / (self.0.len() - index) as u64;
        let mut position = self.0.remove(index).expect("the index was just found");
        let window_chunks = (2 * (next_index - position.read_chunks.start))
            .min(share_chunks)
            .min(MAX_READAHEAD_CHUNKS as u64);
        let chunks =
            position.readahead_end.max(next_index)..position.readahead_end.max(next_index + window_chunks);
        (position.read_chunks.end, position.readahead_end) = (next_index, chunks.end);
        self.0.push_back(position);
        chunks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarted_sequential_reads_request_each_chunk_once() {
        let mut reads = SequentialReads::default();
        let indexes =
            (0..20).flat_map(|request| [request; 3]).flat_map(|request| request * 8..request * 8 + 8);
        let requested: Vec<u64> =
            indexes.flat_map(|index| reads.record_read(InodeNumber(9), index, 64)).collect();
        assert_eq!(requested, Vec::from_iter(3..160 + MAX_READAHEAD_CHUNKS as u64));
    }

    #[test]
    fn scattered_reads_request_nothing() {
        let mut reads = SequentialReads::default();
        assert!((0..100).all(|index| reads.record_read(InodeNumber(9), index * 379 % 1009, 64).is_empty()));
    }
}
