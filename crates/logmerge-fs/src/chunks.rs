//! File contents as chunks, within one operation.
//!
//! Invariants: `allocated_bytes` is the sum of the stored chunk lengths. No stored byte lies at or past the file
//! size, except in whole chunks under `TRUNCATION_PENDING`; nothing changes the contents until those are deleted.
//! So extending a file never exposes old bytes.

use std::ops::Range;

use bytes::Bytes;
use logmerge_client::{Operation, clip_to_chunk, split_into_chunks};
use logmerge_format::{CHUNK_BYTES, Extent, InodeValue, Key};

use crate::error::ensure;
use crate::inode::Inode;
use crate::{MAX_FILE_BYTES, Result};

pub(crate) const CHUNK_SIZE: u64 = CHUNK_BYTES as u64;
/// Chunks that one operation scans or deletes (64 MiB of data), which bounds how long a revocation waits.
pub(crate) const CHUNK_BATCH_COUNT: usize = 512;

/// Returns `offset + length`, or `EFBIG`.
pub(crate) fn compute_end(offset: u64, length: u64) -> Result<u64> {
    let end = offset.saturating_add(length);
    ensure(end <= MAX_FILE_BYTES, libc::EFBIG)?;
    Ok(end)
}

fn compute_chunk_indexes(bytes: &Range<u64>) -> Range<u64> {
    if bytes.is_empty() { 0..0 } else { bytes.start / CHUNK_SIZE..bytes.end.div_ceil(CHUNK_SIZE) }
}

impl Inode {
    /// Returns slices whose concatenation is `bytes`, clipped to the file size. Copies nothing.
    pub fn read_range(&self, operation: &mut Operation<'_>, bytes: Range<u64>) -> Result<Vec<Bytes>> {
        Ok(operation.read_data(self.number, bytes.start..bytes.end.min(self.value.size_bytes))?)
    }

    pub fn write_range(&mut self, operation: &mut Operation<'_>, offset: u64, mut data: Bytes) -> Result<()> {
        for (chunk_index, range) in split_into_chunks(offset..compute_end(offset, data.len() as u64)?) {
            let mut old_length = 0;
            if chunk_index * CHUNK_SIZE < self.value.size_bytes {
                old_length = operation.get_chunk_length(self.number, chunk_index)?.unwrap_or(0);
            }
            // A slice would keep the caller's whole buffer allocated, but count only with its length against the caches' limits.
            let extent = Extent::Inline(Bytes::copy_from_slice(&data.split_to(range.len())));
            let key = Key::for_data(self.number, chunk_index);
            let new_length = operation.splice_chunk(key, range.start, extent, CHUNK_BYTES)?;
            self.value.size_bytes = (chunk_index * CHUNK_SIZE + new_length as u64).max(self.value.size_bytes);
            self.record_chunk_length(operation, chunk_index, old_length, new_length);
        }
        Ok(())
    }

    /// Deallocates `bytes` in at most [`CHUNK_BATCH_COUNT`] stored chunks. Returns the offset at which to resume.
    pub fn zero_range(&mut self, operation: &mut Operation<'_>, bytes: Range<u64>) -> Result<Option<u64>> {
        if self.value.allocated_bytes == 0 || bytes.is_empty() {
            return Ok(None);
        }
        let allocated_bytes = self.value.allocated_bytes;
        if self.has_flag(InodeValue::HAS_ONLY_INLINE_DATA) && bytes.start == 0 && bytes.end >= allocated_bytes
        {
            operation.delete_inline_chunk(Key::for_data(self.number, 0))?;
            self.record_chunk_length(operation, 0, allocated_bytes as usize, 0);
            return Ok(None);
        }
        let chunk_indexes = compute_chunk_indexes(&bytes);
        let mut chunks = if chunk_indexes.end - chunk_indexes.start == 1 {
            // A point read consults fewer log trees than a scan, and is usually cached.
            let length = operation.get_chunk_length(self.number, chunk_indexes.start)?;
            Vec::from_iter(length.map(|length| (chunk_indexes.start, length)))
        } else {
            operation.scan_chunks(self.number, chunk_indexes, CHUNK_BATCH_COUNT + 1)?
        };
        let resume_offset = chunks.get(CHUNK_BATCH_COUNT).map(|(chunk_index, _)| chunk_index * CHUNK_SIZE);
        chunks.truncate(CHUNK_BATCH_COUNT);
        for (chunk_index, old_length) in chunks {
            let range = clip_to_chunk(&bytes, chunk_index);
            if range.start >= old_length {
                continue;
            }
            let key = Key::for_data(self.number, chunk_index);
            let new_length = match range.start {
                offset if range.end < old_length => {
                    operation.splice_chunk(key, offset, Extent::Zeros(range.len()), old_length)?
                }
                0 => operation.delete(key).map(|()| 0)?,
                offset => operation.splice_chunk(key, offset, Extent::Zeros(0), offset)?,
            };
            self.record_chunk_length(operation, chunk_index, old_length, new_length);
        }
        Ok(resume_offset)
    }

    /// Sets the size, and deletes one batch of the chunks past it. `TRUNCATION_PENDING` says whether more remain;
    /// repeating the call with the same size deletes the next batch.
    pub fn truncate(&mut self, operation: &mut Operation<'_>, size_bytes: u64) -> Result<()> {
        let was_pending = self.has_flag(InodeValue::TRUNCATION_PENDING);
        let stored_end = if was_pending { MAX_FILE_BYTES } else { self.value.size_bytes };
        // The offset replaces the contents time. Without it, each batch would scan the delete markers of all earlier ones.
        let is_resumed = was_pending && size_bytes == self.value.size_bytes;
        let start = if is_resumed { self.value.parent_or_device } else { size_bytes };
        let resume_offset = self.zero_range(operation, start..stored_end)?;
        self.value.size_bytes = size_bytes;
        self.value.parent_or_device = resume_offset.unwrap_or(0);
        self.value.flags &= !InodeValue::TRUNCATION_PENDING;
        if resume_offset.is_some() {
            self.value.flags |= InodeValue::TRUNCATION_PENDING;
        }
        Ok(())
    }

    fn record_chunk_length(
        &mut self,
        operation: &Operation<'_>,
        chunk_index: u64,
        old_length: usize,
        new_length: usize,
    ) {
        if chunk_index > 0 || new_length == 0 || !operation.fits_inline(new_length) {
            self.value.flags &= !InodeValue::HAS_ONLY_INLINE_DATA;
        } else if self.value.allocated_bytes == 0 {
            self.value.flags |= InodeValue::HAS_ONLY_INLINE_DATA;
        }
        self.value.allocated_bytes =
            (self.value.allocated_bytes + new_length as u64).saturating_sub(old_length as u64);
    }
}
