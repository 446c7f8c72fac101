//! Names blocks, batches them into requests and tracks which are durable.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use logmerge_format::{
    BlockError, BlockId, BlockRef, BlockWriter, MAX_BLOCK_BYTES, MAX_SEGMENT_BLOCKS, SegmentId,
};
use logmerge_rpc::messages::{REPLICA_COUNT, SegmentWrite};
use logmerge_runtime::ClusterConfig;
use tokio::task::JoinSet;

use super::BlockClient;
use crate::protocol::Block;

/// The size at which a writer starts a new segment, which spreads a large file over placement groups.
const MAX_SEGMENT_BYTES: usize = 64 << 20;
const MIN_SEGMENT_BYTES: usize = BATCH_BYTES;
const MIN_SEGMENTS_PER_STORE: usize = 128;
/// A commit must stay far below the limits of the client and the leader on unsealed segments.
const MAX_SEGMENTS_PER_DIRTY_LIMIT: usize = 64;
/// The size at which a batch is sent without waiting for a flush.
const BATCH_BYTES: usize = 512 << 10;
/// Bounds a writer's buffers to about `MAX_CONCURRENT_BATCHES * BATCH_BYTES` = 4 MiB.
const MAX_CONCURRENT_BATCHES: usize = 8;

/// A segment cannot be divided between stores. So it must be much smaller than each, unless all of them hold every segment.
/// The map has the stores that were added after this process read its configuration.
fn compute_segment_limit(client: &BlockClient) -> usize {
    let ClusterConfig { stores, settings, .. } = &**client.0.transport.config();
    let (mapped_count, mapped_capacity) = client
        .get_cached_placement()
        .map_or((0, None), |placement| (placement.map.store_addresses.len(), placement.min_capacity_bytes));
    let min_capacity = stores.iter().map(|store| store.capacity.as_u64()).chain(mapped_capacity).min();
    min_capacity.filter(|_| stores.len().max(mapped_count) > REPLICA_COUNT).map_or(
        MAX_SEGMENT_BYTES,
        |capacity| {
            (capacity as usize / MIN_SEGMENTS_PER_STORE)
                .max(settings.dirty_limit.as_u64() as usize / MAX_SEGMENTS_PER_DIRTY_LIMIT)
                .clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)
        },
    )
}

#[async_trait]
pub trait SegmentAllocator: Send + Sync {
    /// Returns an allocated segment id that no writer has used.
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError>;
}

/// The blocks written since the last flush.
#[derive(Default)]
struct UnflushedWrites {
    /// One for each segment. `batch` belongs to the last.
    segment_writes: Vec<SegmentWrite>,
    batch: Vec<Block>,
    batch_bytes: usize,
    sent_batches: JoinSet<Result<DurableBatch, BlockError>>,
}

struct DurableBatch {
    /// Index into `UnflushedWrites::segment_writes`.
    write_index: usize,
    epoch: u64,
}

impl UnflushedWrites {
    fn push_block(&mut self, block: Block) {
        let BlockId { segment_id, block_index } = block.id;
        let mut write =
            self.segment_writes.pop_if(|write| write.segment_id == segment_id).unwrap_or(SegmentWrite {
                segment_id,
                epoch: u64::MAX,
                block_indexes: block_index..block_index,
                length_bytes: 0,
            });
        write.block_indexes.end += 1;
        write.length_bytes += block.contents.len() as u64;
        self.segment_writes.push(write);
        self.batch_bytes += size_of::<Block>() + block.contents.len();
        self.batch.push(block);
    }

    /// Returns the future that writes the current batch, unless that is empty.
    fn take_batch(
        &mut self,
        client: &BlockClient,
    ) -> Option<impl Future<Output = Result<DurableBatch, BlockError>> + use<>> {
        let segment_id = self.batch.first()?.id.segment_id;
        let write_index = self.segment_writes.len() - 1;
        self.batch_bytes = 0;
        let write = client.clone().replicate_blocks(segment_id, std::mem::take(&mut self.batch));
        Some(write.map_ok(move |epoch| DurableBatch { write_index, epoch }))
    }

    fn record_epoch(&mut self, batch: DurableBatch) {
        let write = &mut self.segment_writes[batch.write_index];
        write.epoch = write.epoch.min(batch.epoch);
    }

    async fn wait_for_batches(&mut self, max_remaining_count: usize) -> Result<(), BlockError> {
        while self.sent_batches.len() > max_remaining_count
            && let Some(result) = self.sent_batches.join_next().await
        {
            self.record_epoch(
                result.map_err(|error| BlockError::Unavailable(format!("write failed: {error}")))??,
            );
        }
        Ok(())
    }
}

/// Writes blocks into segments of its own. Dropping it cancels the unflushed writes.
///
/// After an error or a cancelled call, every call fails until [`abandon_writes`](Self::abandon_writes).
pub struct SegmentWriter {
    client: BlockClient,
    allocator: Arc<dyn SegmentAllocator>,
    /// `None` if the next block starts a segment.
    next_id: Option<BlockId>,
    segment_bytes: usize,
    unflushed: UnflushedWrites,
    finished_segments: Vec<SegmentId>,
    /// Set during each call, and so still set after one that failed or was cancelled.
    is_poisoned: bool,
    max_batch_count: usize,
}

impl SegmentWriter {
    /// Allocates nothing until the first block.
    pub fn new(client: BlockClient, allocator: Arc<dyn SegmentAllocator>) -> Self {
        Self {
            client,
            allocator,
            next_id: None,
            segment_bytes: 0,
            unflushed: UnflushedWrites::default(),
            finished_segments: Vec::new(),
            is_poisoned: false,
            max_batch_count: MAX_CONCURRENT_BATCHES,
        }
    }

    /// Doubles the buffers, so that a store receives its next batch while it syncs one.
    pub fn with_double_buffering(self) -> Self {
        Self { max_batch_count: 2 * MAX_CONCURRENT_BATCHES, ..self }
    }

    /// Waits until every block is durable. Returns the writes since the last flush, one for each segment.
    pub async fn flush(&mut self) -> Result<Vec<SegmentWrite>, BlockError> {
        self.begin_call()?;
        if let Some(write) = self.unflushed.take_batch(&self.client) {
            self.unflushed.record_epoch(Box::pin(write).await?);
        }
        self.unflushed.wait_for_batches(0).await?;
        self.client.confirm_writes(&mut [&mut self.unflushed.segment_writes]).await;
        self.is_poisoned = false;
        Ok(std::mem::take(&mut self.unflushed.segment_writes))
    }

    /// Makes the next block start a fresh segment. Unflushed blocks are still returned by the next `flush`.
    pub fn finish_segment(&mut self) {
        self.finished_segments.extend(self.next_id.take().map(|id| id.segment_id));
        self.segment_bytes = 0;
    }

    /// Discards the unflushed blocks and any error, and finishes the current segment.
    pub fn abandon_writes(&mut self) {
        self.unflushed = UnflushedWrites::default();
        self.is_poisoned = false;
        self.finish_segment();
    }

    /// Calls [`Self::abandon_writes`] and returns true, if a write has failed and new segments would avoid the group of an
    /// unflushed one. The caller can then write all unflushed blocks again.
    pub fn abandon_unwritable_segments(&mut self) -> bool {
        let mut writes = self.unflushed.segment_writes.iter();
        let can_retry =
            self.is_poisoned && writes.any(|write| self.client.should_avoid_segment(write.segment_id));
        if can_retry {
            self.abandon_writes();
        }
        can_retry
    }

    /// Returns the segments finished or abandoned since the last call, for `CommitRecord::sealed_segments`.
    /// Call it after `flush` or `abandon_writes`: a sealed segment accepts no more writes.
    pub fn take_finished_segments(&mut self) -> Vec<SegmentId> {
        std::mem::take(&mut self.finished_segments)
    }

    async fn allocate_writable_segment(&mut self) -> Result<SegmentId, BlockError> {
        loop {
            let segment_id = self.allocator.allocate_segment().await?;
            if !self.client.should_avoid_segment(segment_id) {
                return Ok(segment_id);
            }
            self.finished_segments.push(segment_id);
        }
    }

    fn begin_call(&mut self) -> Result<(), BlockError> {
        if std::mem::replace(&mut self.is_poisoned, true) {
            return Err(BlockError::Unavailable("an earlier write failed or was cancelled".to_owned()));
        }
        Ok(())
    }
}

#[async_trait]
impl BlockWriter for SegmentWriter {
    async fn write_block(&mut self, contents: Bytes) -> Result<BlockRef, BlockError> {
        assert!(contents.len() <= MAX_BLOCK_BYTES, "block is too long (length_bytes={})", contents.len());
        self.begin_call()?;
        if self.next_id.is_some_and(|id| self.client.should_avoid_segment(id.segment_id)) {
            self.finish_segment();
        }
        if (self.next_id.is_none() || self.unflushed.batch_bytes >= BATCH_BYTES)
            && let Some(write) = self.unflushed.take_batch(&self.client)
        {
            self.unflushed.sent_batches.spawn(write);
        }
        self.unflushed.wait_for_batches(self.max_batch_count - 1).await?;
        let id = match self.next_id {
            Some(id) => id,
            None => BlockId { segment_id: self.allocate_writable_segment().await?, block_index: 0 },
        };
        self.next_id = Some(BlockId { block_index: id.block_index + 1, ..id });
        self.segment_bytes += contents.len();
        if (self.segment_bytes >= MIN_SEGMENT_BYTES
            && self.segment_bytes >= compute_segment_limit(&self.client))
            || id.block_index + 1 == MAX_SEGMENT_BLOCKS
        {
            self.finish_segment();
        }
        let block = Block::new(id, contents);
        let reference = block.to_reference();
        self.unflushed.push_block(block);
        self.is_poisoned = false;
        Ok(reference)
    }
}
