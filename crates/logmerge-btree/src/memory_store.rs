//! An in-memory block store for tests and benchmarks.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use logmerge_format::{
    BlockError, BlockId, BlockReader, BlockRef, BlockWriter, MAX_SEGMENT_BLOCKS, SegmentId, mask_leaf,
};
use parking_lot::Mutex;

/// Totals since the store was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockCounters {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
}

#[derive(Default)]
struct State {
    blocks: BTreeMap<BlockId, Bytes>,
    counters: BlockCounters,
}

/// A [`BlockReader`] and [`BlockWriter`] whose writes are readable at once. Clones share the blocks.
#[derive(Clone, Default)]
pub struct MemoryBlockStore(Arc<Mutex<State>>);

impl MemoryBlockStore {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn get_counters(&self) -> BlockCounters {
        self.0.lock().counters
    }

    /// The ids of all stored blocks, ascending.
    pub fn list_blocks(&self) -> Vec<BlockId> {
        self.0.lock().blocks.keys().copied().collect()
    }

    /// Returns whether the block existed.
    pub fn remove_block(&self, id: BlockId) -> bool {
        self.0.lock().blocks.remove(&id).is_some()
    }
}

#[async_trait]
impl BlockReader for MemoryBlockStore {
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        let contents = {
            let mut state = self.0.lock();
            state.counters.read_count += 1;
            state.counters.read_bytes += u64::from(block.length_bytes);
            state.blocks.get(&block.id).cloned().ok_or(BlockError::NotFound(block.id))?
        };
        if BlockRef::new(block.id, &contents) != block {
            return Err(BlockError::Corrupt { id: block.id, detail: "checksum mismatch".into() });
        }
        Ok(contents)
    }

    async fn read_masked_leaves(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        let mask_block = |block: Bytes| {
            let masked = mask_leaf(&block).expect("the block is a leaf");
            let counters = &mut self.0.lock().counters;
            counters.read_bytes = counters.read_bytes + masked.len() as u64 - block.len() as u64;
            masked
        };
        Ok(self.read_blocks(blocks).await?.into_iter().map(mask_block).collect())
    }
}

#[async_trait]
impl BlockWriter for MemoryBlockStore {
    async fn write_block(&mut self, contents: Bytes) -> Result<BlockRef, BlockError> {
        let mut state = self.0.lock();
        let (number, segment_blocks) = (state.counters.write_count, u64::from(MAX_SEGMENT_BLOCKS));
        let id = BlockId {
            segment_id: SegmentId(1 + number / segment_blocks),
            block_index: (number % segment_blocks) as u32,
        };
        let block = BlockRef::new(id, &contents);
        state.counters.write_count += 1;
        state.counters.written_bytes += contents.len() as u64;
        state.blocks.insert(id, contents);
        Ok(block)
    }
}
