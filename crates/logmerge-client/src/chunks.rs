//! The part of an operation that reads and writes file data.
//!
//! An uncommitted chunk is in memory, whatever its size. Each write first looks up the chunk that it replaces, so
//! that the transaction can release that chunk's block.

use std::ops::Range;

use bytes::Bytes;
use logmerge_format::{CHUNK_BYTES, DataValue, InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::LockMode;

use crate::items::Value;
use crate::loader::Load;
use crate::locks::parse_item_key;
use crate::{Blocked, Operation};

fn get_length(value: Value) -> usize {
    match value.into_chunk() {
        DataValue::Inline(contents) => contents.len(),
        DataValue::Extent(block) => block.length_bytes as usize,
    }
}

impl Operation<'_> {
    /// Returns the stored bytes of a chunk. Reading consecutive chunks starts readahead.
    pub fn read_chunk(&mut self, inode: InodeNumber, chunk_index: u64) -> Result<Option<Bytes>, Blocked> {
        let chunk = self.get_value(&Key::for_data(inode, chunk_index), LockMode::Shared)?;
        self.start_readahead(inode, chunk_index);
        let block = match chunk.map(Value::into_chunk) {
            None => return Ok(None),
            Some(DataValue::Inline(contents)) => return Ok(Some(contents)),
            Some(DataValue::Extent(block)) => block,
        };
        let loaded = self.context.as_ref().and_then(|context| context.blocks.get(&block.id).cloned());
        match loaded.or_else(|| self.shared.data.get(block.id)) {
            Some(contents) => Ok(Some(contents)),
            None => Err(self.request_load(|_| Load::Block(block))),
        }
    }

    /// Declares `read_chunk` calls, so that the blocks are read in parallel.
    pub fn declare_chunk_reads(&mut self, inode: InodeNumber, chunk_indexes: Range<u64>) {
        if self.accepts_declarations() {
            chunk_indexes.for_each(|chunk_index| drop(self.read_chunk(inode, chunk_index)));
        }
    }

    /// Reads no data block.
    pub fn get_chunk_length(
        &mut self,
        inode: InodeNumber,
        chunk_index: u64,
    ) -> Result<Option<usize>, Blocked> {
        Ok(self.get_value(&Key::for_data(inode, chunk_index), LockMode::Shared)?.map(get_length))
    }

    /// The index and length of the first `limit` stored chunks.
    pub fn scan_chunks(
        &mut self,
        inode: InodeNumber,
        chunk_indexes: Range<u64>,
        limit: usize,
    ) -> Result<Vec<(u64, usize)>, Blocked> {
        let range =
            KeyRange::new(Key::for_data(inode, chunk_indexes.start), Key::for_data(inode, chunk_indexes.end));
        let chunks = self.scan_values(&range, LockMode::Shared, limit)?.into_iter();
        Ok(chunks
            .filter_map(|(key, value)| {
                Some((parse_item_key(&key).parse_numeric_suffix()?, get_length(value)))
            })
            .collect())
    }

    /// Replaces a chunk.
    pub fn write_chunk(
        &mut self,
        inode: InodeNumber,
        chunk_index: u64,
        contents: Bytes,
    ) -> Result<(), Blocked> {
        let key = Key::for_data(inode, chunk_index);
        assert!(contents.len() <= CHUNK_BYTES, "chunk is too long (key={key}, length={})", contents.len());
        self.get_value(&key, LockMode::Exclusive)?;
        self.buffer_write(key, Some(contents), None);
        Ok(())
    }

    fn start_readahead(&mut self, inode: InodeNumber, chunk_index: u64) {
        // Most files have one chunk, and would displace the positions of large files.
        if chunk_index == 0 {
            return;
        }
        let (data, tick) = (&self.shared.data, self.state.tick);
        let indexes =
            self.state.sequential_reads.lock().record_read(inode, chunk_index, data.get_readahead_budget());
        for key in indexes.map(|index| Key::for_data(inode, index)) {
            let chunk = self.state.get_shard(&key).get(&self.writes, &key, tick);
            if let Some(DataValue::Extent(block)) = chunk.flatten().map(Value::into_chunk) {
                data.start_readahead(block);
            }
        }
    }
}
