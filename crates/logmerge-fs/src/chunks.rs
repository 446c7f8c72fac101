//! File contents as chunks, within one operation.
//!
//! Invariants: `allocated_bytes` is the sum of the stored chunk lengths. No stored byte lies at or past the file
//! size, except in whole chunks under `TRUNCATION_PENDING`; nothing changes the contents until those are deleted.
//! So extending a file never exposes old bytes.

use std::ops::Range;

use bytes::Bytes;
use logmerge_client::Operation;
use logmerge_format::{CHUNK_BYTES, InodeValue, Key};

use crate::error::ensure;
use crate::inode::Inode;
use crate::{MAX_FILE_BYTES, Result};

pub(crate) const CHUNK_SIZE: u64 = CHUNK_BYTES as u64;
/// Chunks that one operation scans or deletes (64 MiB of data), which bounds how long a revocation waits.
pub(crate) const CHUNK_BATCH_COUNT: usize = 512;
const ZERO_CHUNK: &[u8] = &[0; CHUNK_BYTES];

/// Returns `offset + length`, or `EFBIG`.
pub(crate) fn compute_end(offset: u64, length: u64) -> Result<u64> {
    let end = offset.saturating_add(length);
    ensure(end <= MAX_FILE_BYTES, libc::EFBIG)?;
    Ok(end)
}

fn compute_chunk_indexes(bytes: &Range<u64>) -> Range<u64> {
    if bytes.is_empty() { 0..0 } else { bytes.start / CHUNK_SIZE..bytes.end.div_ceil(CHUNK_SIZE) }
}

/// The part of the file range `bytes` that lies in a chunk, relative to the start of that chunk.
fn clip_to_chunk(bytes: &Range<u64>, chunk_index: u64) -> Range<usize> {
    let clip_offset = |offset: u64| offset.saturating_sub(chunk_index * CHUNK_SIZE).min(CHUNK_SIZE) as usize;
    clip_offset(bytes.start)..clip_offset(bytes.end)
}

impl Inode {
    /// Returns slices whose concatenation is `bytes`, clipped to the file size. Copies nothing.
    pub fn read_range(&self, operation: &mut Operation<'_>, bytes: Range<u64>) -> Result<Vec<Bytes>> {
        let bytes = bytes.start..bytes.end.min(self.value.size_bytes);
        let chunk_indexes = compute_chunk_indexes(&bytes);
        if chunk_indexes.end - chunk_indexes.start > 1 {
            operation.declare_chunk_reads(self.number, chunk_indexes.clone());
        }
        let mut slices = Vec::new();
        for chunk_index in chunk_indexes {
            let range = clip_to_chunk(&bytes, chunk_index);
            let chunk = operation.read_chunk(self.number, chunk_index)?.unwrap_or_default();
            let stored_end = chunk.len().clamp(range.start, range.end);
            if range.start < stored_end {
                slices.push(chunk.slice(range.start..stored_end));
            }
            if stored_end < range.end {
                slices.push(Bytes::from_static(&ZERO_CHUNK[stored_end..range.end]));
            }
        }
        Ok(slices)
    }

    pub fn write_range(&mut self, operation: &mut Operation<'_>, offset: u64, mut data: Bytes) -> Result<()> {
        let bytes = offset..compute_end(offset, data.len() as u64)?;
        for chunk_index in compute_chunk_indexes(&bytes) {
            let range = clip_to_chunk(&bytes, chunk_index);
            let mut contents = data.split_to(range.len());
            let mut old_length = 0;
            if chunk_index * CHUNK_SIZE < self.value.size_bytes {
                old_length = operation.get_chunk_length(self.number, chunk_index)?.unwrap_or(0);
            }
            if range.start > 0 || range.end < old_length {
                let new_length = old_length.max(range.end);
                let mut merged = Vec::with_capacity(new_length);
                if old_length > 0 {
                    merged.extend_from_slice(
                        &operation.read_chunk(self.number, chunk_index)?.unwrap_or_default(),
                    );
                }
                merged.resize(new_length, 0);
                merged[range].copy_from_slice(&contents);
                contents = merged.into();
            }
            let chunk_end = chunk_index * CHUNK_SIZE + contents.len() as u64;
            self.value.size_bytes = chunk_end.max(self.value.size_bytes);
            self.replace_chunk(operation, chunk_index, old_length, contents)?;
        }
        Ok(())
    }

    /// Deallocates `bytes` in at most [`CHUNK_BATCH_COUNT`] stored chunks. Returns the offset at which to resume.
    pub fn zero_range(&mut self, operation: &mut Operation<'_>, bytes: Range<u64>) -> Result<Option<u64>> {
        if self.value.allocated_bytes == 0 || bytes.is_empty() {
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
            let new_length = if range.end >= old_length { range.start } else { old_length };
            let mut contents = Vec::new();
            if new_length > 0 {
                let chunk = operation.read_chunk(self.number, chunk_index)?.unwrap_or_default();
                contents.extend_from_slice(&chunk[..new_length]);
                contents[range.start..range.end.min(new_length)].fill(0);
            }
            self.replace_chunk(operation, chunk_index, old_length, contents.into())?;
        }
        Ok(resume_offset)
    }

    /// Sets the size, and deletes one batch of the chunks past it. `TRUNCATION_PENDING` says whether more remain;
    /// repeating the call with the same size deletes the next batch.
    pub fn truncate(&mut self, operation: &mut Operation<'_>, size_bytes: u64) -> Result<()> {
        let was_pending = self.has_flag(InodeValue::TRUNCATION_PENDING);
        let stored_end = if was_pending { MAX_FILE_BYTES } else { self.value.size_bytes };
        // A regular file has no other use for `parent_or_device`. Without the offset, each batch would scan the
        // delete markers of all earlier ones.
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

    fn replace_chunk(
        &mut self,
        operation: &mut Operation<'_>,
        chunk_index: u64,
        old_length: usize,
        contents: Bytes,
    ) -> Result<()> {
        self.value.allocated_bytes =
            (self.value.allocated_bytes + contents.len() as u64).saturating_sub(old_length as u64);
        if contents.is_empty() {
            operation.delete(Key::for_data(self.number, chunk_index))?;
        } else {
            operation.write_chunk(self.number, chunk_index, contents)?;
        }
        Ok(())
    }
}
