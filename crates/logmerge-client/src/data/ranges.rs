//! Byte ranges of files and their chunks.

use std::ops::Range;

use bytes::Bytes;
use logmerge_format::CHUNK_BYTES;

const CHUNK_SIZE: u64 = CHUNK_BYTES as u64;

/// The index of each chunk that the file range `bytes` overlaps, with the part of that chunk.
pub fn split_into_chunks(bytes: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let chunk_indexes =
        if bytes.is_empty() { 0..0 } else { bytes.start / CHUNK_SIZE..bytes.end.div_ceil(CHUNK_SIZE) };
    chunk_indexes.map(move |chunk_index| (chunk_index, clip_to_chunk(&bytes, chunk_index)))
}

/// The part of the file range `bytes` that lies in a chunk, relative to the start of that chunk.
pub fn clip_to_chunk(bytes: &Range<u64>, chunk_index: u64) -> Range<usize> {
    let clip_offset = |offset: u64| offset.saturating_sub(chunk_index * CHUNK_SIZE).min(CHUNK_SIZE) as usize;
    clip_offset(bytes.start)..clip_offset(bytes.end)
}

pub(crate) fn create_zeros(length: usize) -> Bytes {
    static ZEROS: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];
    Bytes::from_static(&ZEROS[..length])
}
