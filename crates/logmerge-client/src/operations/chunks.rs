//! The part of an operation that reads and writes file data.
//!
//! Uncommitted bytes are in memory. Each write first looks up the chunk that it changes, so that the transaction can release
//! the blocks which that chunk no longer uses.

use std::ops::Range;

use bytes::Bytes;
use logmerge_format::{Chunk, DataBlock, Extent, InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{CreditKind, LockMode};

use super::splice::{Joining, fits_delete_credit, needs_rewrite, rewrite_chunk, splice_extent};
use crate::data::{BlockPart, create_zeros, split_into_chunks};
use crate::items::{Change, Value};
use crate::keys::parse_item_key;
use crate::operation_log::Step;
use crate::operations::loader::Load;
use crate::{Blocked, Operation};

/// A miss on any chunk but a file's first loads the items of this many chunks.
const CHUNK_LOAD_COUNT: usize = 64;
const SEQUENTIAL_CHUNK_LOAD_COUNT: usize = 1024;
/// For this many leases after a refusal for lack of space, a truncation or a hole punch does not wait for another.
const SPACE_REFUSAL_LEASES: u32 = 6;

impl Operation<'_> {
    /// Returns slices whose concatenation is the range `bytes` of a file. Copies nothing. Sequential reads start readahead.
    pub fn read_data(&mut self, inode: InodeNumber, bytes: Range<u64>) -> Result<Vec<Bytes>, Blocked> {
        let readahead_indexes = self.shared.data.record_read(inode, bytes.clone());
        let is_sequential = bytes.start == 0 || readahead_indexes.is_some();
        let load_count = if is_sequential { SEQUENTIAL_CHUNK_LOAD_COUNT } else { CHUNK_LOAD_COUNT };
        self.start_readahead(inode, readahead_indexes.unwrap_or_default());
        let (mut slices, mut result) = (Vec::new(), Ok(()));
        for (chunk_index, range) in split_into_chunks(bytes) {
            let key = Key::for_data(inode, chunk_index);
            let chunk = self
                .get_chunk(&key, LockMode::Shared, load_count)
                .inspect_err(|_| self.read_siblings_ahead(&key, true))?;
            // The blocks of all chunks are loaded together.
            result = result
                .and(self.read_extents(&chunk.unwrap_or_default(), range, is_sequential, &mut slices))
                .inspect_err(|_| self.read_siblings_ahead(&key, true));
        }
        result.map(|()| slices)
    }

    /// Reads no data block.
    pub fn get_chunk_length(
        &mut self,
        inode: InodeNumber,
        chunk_index: u64,
    ) -> Result<Option<usize>, Blocked> {
        let key = Key::for_data(inode, chunk_index);
        let chunk = self
            .get_chunk(&key, LockMode::Shared, CHUNK_LOAD_COUNT)
            .inspect_err(|_| self.read_siblings_ahead(&key, false))?;
        Ok(chunk.map(|chunk| chunk.length_bytes()))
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
                Some((parse_item_key(&key).parse_numeric_suffix()?, value.into_chunk().length_bytes()))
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
        let end_offset = contents.len();
        self.splice_chunk(Key::for_data(inode, chunk_index), 0, Extent::Inline(contents), end_offset)
            .map(drop)
    }

    /// Puts `extent` at `offset` in the chunk `key`, and removes the old bytes from `end_offset` on. Returns the chunk's length.
    ///
    /// Delete credit pays for no new data, since a snapshot may retain the old. So a removal that rewrites the chunk needs ordinary
    /// credit for that, and on a full file system keeps the old blocks instead.
    pub fn splice_chunk(
        &mut self,
        key: Key,
        offset: usize,
        extent: Extent,
        end_offset: usize,
    ) -> Result<usize, Blocked> {
        self.trace.add_splice(&key, offset, &extent, end_offset);
        let old_chunk = self.lock_chunk(&key)?.unwrap_or_default();
        let settings = self.shared.settings();
        let is_removal = |chunk: &Chunk| {
            self.uses_delete_credit
                && fits_delete_credit(&old_chunk, chunk, offset)
                && !Change::for_chunk(chunk.clone()).needs_block(&key, settings)
        };
        let splice = |joining| splice_extent(&old_chunk, offset, extent.clone(), end_offset, joining);
        let mut chunk = splice(Joining::WithZeros);
        let length = chunk.length_bytes();
        let mut uses_delete_credit = is_removal(&chunk);
        if self.uses_delete_credit && self.lacks_space() {
            if !uses_delete_credit
                && let Some(unjoined_chunk) = Some(splice(Joining::WithoutZeros)).filter(is_removal)
            {
                (chunk, uses_delete_credit) = (unjoined_chunk, true);
            }
            if uses_delete_credit {
                self.buffer_change(key, Change::for_chunk(chunk));
                return Ok(length);
            }
        }
        if needs_rewrite(&chunk) {
            uses_delete_credit = false;
            let mut slices = Vec::new();
            let stored_bytes =
                chunk.list_blocks().iter().map(|block| block.reference.length_bytes as usize).max();
            self.read_extents(&chunk, 0..length, stored_bytes <= Some(length), &mut slices)?;
            chunk = rewrite_chunk(&chunk, &slices.concat());
        }
        self.writes.insert(key, Change { uses_delete_credit, ..Change::for_chunk(chunk) });
        Ok(length)
    }

    fn lacks_space(&self) -> bool {
        let window = self.shared.settings().lease * SPACE_REFUSAL_LEASES;
        self.context.as_ref().is_some_and(|context| context.lacks_space)
            || [CreditKind::Items, CreditKind::Data]
                .into_iter()
                .any(|kind| self.state.credit.has_space_refusal(kind, u64::MAX, window))
    }

    /// Whether a chunk of `length` bytes that references no block is committed without one.
    pub fn fits_inline(&self, length: usize) -> bool {
        length as u64 <= self.shared.settings().inline_data_limit.as_u64()
    }

    /// Deletes the chunk `key`, which references no block, without reading it.
    pub fn delete_inline_chunk(&mut self, key: Key) -> Result<(), Blocked> {
        self.lock_key(&key, LockMode::Exclusive)?;
        self.trace.add_step(Step::Delete(key.clone()));
        self.buffer_change(key, Change::default());
        Ok(())
    }

    /// Call it before each change of the chunk `key`.
    pub(crate) fn lock_chunk(&mut self, key: &Key) -> Result<Option<Chunk>, Blocked> {
        self.get_chunk(key, LockMode::Exclusive, CHUNK_LOAD_COUNT)
    }

    fn get_chunk(&mut self, key: &Key, mode: LockMode, load_count: usize) -> Result<Option<Chunk>, Blocked> {
        let fields = parse_item_key(key);
        let value = if fields.parse_numeric_suffix() == Some(0) {
            self.get_value(key, mode)?
        } else {
            self.get_cached_value(key, mode)?.ok_or_else(|| {
                let keys = KeyRange::new(key.clone(), KeyRange::for_kind(fields.inode, KeyKind::Data).end);
                self.request_range_load(keys, load_count, Load::Chunks)
            })?
        };
        Ok(value.map(Value::into_chunk))
    }

    /// Appends the bytes `range` of `chunk` to `slices`. Requests every block that it lacks.
    fn read_extents(
        &mut self,
        chunk: &Chunk,
        range: Range<usize>,
        reads_whole_blocks: bool,
        slices: &mut Vec<Bytes>,
    ) -> Result<(), Blocked> {
        let (mut missing_bytes, mut result) = (range.len(), Ok(()));
        for extent in chunk.iter_range(range) {
            missing_bytes -= extent.length_bytes();
            match extent {
                Extent::Inline(contents) => slices.push(contents),
                Extent::Zeros(length) => slices.push(create_zeros(length)),
                Extent::Block(block, range) => {
                    result = result.and(self.read_block(block, range, reads_whole_blocks, slices))
                }
            }
        }
        slices.extend((missing_bytes > 0).then(|| create_zeros(missing_bytes)));
        result
    }

    fn read_block(
        &mut self,
        block: DataBlock,
        range: Range<usize>,
        reads_whole_block: bool,
        slices: &mut Vec<Bytes>,
    ) -> Result<(), Blocked> {
        let get_part = |part_id| {
            let loaded = self.blocks.lock().get(&part_id).cloned();
            loaded.or_else(|| self.shared.data.get_part(part_id))
        };
        match BlockPart::find_slices(block, range, reads_whole_block, get_part) {
            Ok(block_slices) => slices.extend(block_slices),
            Err(part) => return Err(self.add_load(Load::Block(part))),
        }
        Ok(())
    }

    /// A chunk whose item is not cached is left to a later read.
    fn start_readahead(&mut self, inode: InodeNumber, chunk_indexes: Range<u64>) {
        for chunk_index in chunk_indexes {
            let Ok(Some(value)) = self.get_cached_value(&Key::for_data(inode, chunk_index), LockMode::Shared)
            else {
                return self.shared.data.limit_readahead(inode, chunk_index);
            };
            for block in value.map(Value::into_chunk).unwrap_or_default().list_blocks() {
                self.shared.data.start_readahead(block.reference);
            }
        }
    }
}
