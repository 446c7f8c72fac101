//! Block references, and the traits through which trees read and write blocks.

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Key, LeafDelta, SegmentId};

pub const MAX_BLOCK_BYTES: usize = 256 << 10;
/// The space that a block occupies on a store beyond its length.
pub const BLOCK_OVERHEAD_BYTES: u32 = 41;
pub const MAX_SEGMENT_BLOCKS: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub segment_id: SegmentId,
    pub block_index: u32,
}

/// The name, length and checksum of an immutable block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockRef {
    pub id: BlockId,
    pub length_bytes: u32,
    pub checksum: u64,
}

impl BlockRef {
    /// The checksum includes the id, so a valid block stored under another id does not match.
    pub fn new(id: BlockId, contents: &[u8]) -> Self {
        let crc = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, contents);
        let checksum = crc ^ id.segment_id.0.rotate_left(16) ^ u64::from(id.block_index);
        Self { id, length_bytes: contents.len() as u32, checksum }
    }
}

/// A reference to a tree node, with the totals of its subtree. An empty tree is `Option::<NodeRef>::None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeRef {
    pub block: BlockRef,
    /// 0 for a leaf, 1 for a last-level parent.
    pub level: u8,
    /// Items in the subtree, delete markers included, less those that the deltas in the subtree remove.
    pub item_count: u64,
    /// Sum of [`Item::size_bytes`](crate::Item::size_bytes) over the stored leaves of the subtree.
    pub item_bytes: u64,
    /// Sum of block lengths over the subtree, this node included.
    pub stored_bytes: u64,
}

/// An entry of a parent node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    /// The smallest key in the stored leaves of the subtree. A delta may have removed its item.
    pub first_key: Key,
    pub node: NodeRef,
    /// Empty unless `node` is a main tree leaf.
    pub delta: LeafDelta,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// A replica reported the block absent and none returned it. The block was probably freed: a reader
    /// fetches a new view and retries.
    #[error("block not found (segment_id={}, block_index={})", .0.segment_id, .0.block_index)]
    NotFound(BlockId),
    #[error("corrupt block (segment_id={}, block_index={}): {detail}", id.segment_id, id.block_index)]
    Corrupt { id: BlockId, detail: String },
    /// Every replica answered, and at least one has an unreadable sector in the block. A retry may succeed.
    #[error("block has an unreadable sector and no intact replica (segment_id={}, block_index={})", .0.segment_id, .0.block_index)]
    BadSector(BlockId),
    /// Too few stores answered, or too few had space. A retry may succeed.
    #[error("block store unavailable: {0}")]
    Unavailable(String),
}

#[async_trait]
pub trait BlockReader: Send + Sync {
    /// Returns the contents of `block`, verified against its checksum.
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError>;

    /// Like [`Self::read_block`]. A reader with a cache may fetch `readahead_blocks` in the same request.
    async fn read_block_with_readahead(
        &self,
        block: BlockRef,
        _readahead_blocks: Vec<BlockRef>,
    ) -> Result<Bytes, BlockError> {
        self.read_block(block).await
    }

    /// Like [`Self::read_block`] for each of `blocks`, for callers that need throughput more than low latency.
    async fn read_blocks(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        let mut contents = Vec::with_capacity(blocks.len());
        for &block in blocks {
            contents.push(self.read_block(block).await?);
        }
        Ok(contents)
    }

    /// Like [`Self::read_blocks`] for blocks that are leaves, but each result may be [masked](crate::mask_leaf).
    async fn read_masked_leaves(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        self.read_blocks(blocks).await
    }
}

#[async_trait]
pub trait BlockWriter: Send {
    /// Names the block and queues its write; waits only for buffer space. The block is neither durable nor
    /// readable until the writer's owner has flushed it.
    async fn write_block(&mut self, contents: Bytes) -> Result<BlockRef, BlockError>;
}
