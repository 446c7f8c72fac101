//! `SEEK_DATA` and `SEEK_HOLE`, with a granularity of one chunk.
//!
//! `list_chunks(offset, limit)` returns the indexes of the first `limit` stored chunks between `offset` and the end of the
//! file, and the file size.

use crate::chunks::{CHUNK_BATCH_COUNT, CHUNK_SIZE};
use crate::error::ensure;
use crate::{Error, Result};

pub(crate) async fn find_data<F: Future<Output = Result<(Vec<u64>, u64)>>>(
    offset: u64,
    list_chunks: impl Fn(u64, usize) -> F,
) -> Result<u64> {
    let (chunk_indexes, _) = list_chunks(offset, 1).await?;
    let chunk_index = chunk_indexes.first().ok_or(Error::from_errno(libc::ENXIO))?;
    Ok(offset.max(chunk_index * CHUNK_SIZE))
}

pub(crate) async fn find_hole<F: Future<Output = Result<(Vec<u64>, u64)>>>(
    offset: u64,
    list_chunks: impl Fn(u64, usize) -> F,
) -> Result<u64> {
    let mut position = offset;
    loop {
        let (chunk_indexes, size_bytes) = list_chunks(position, CHUNK_BATCH_COUNT).await?;
        ensure(offset < size_bytes, libc::ENXIO)?;
        let first_index = position / CHUNK_SIZE;
        let pairs = chunk_indexes.into_iter().zip(first_index..);
        let adjacent_count = pairs.take_while(|(actual, expected)| actual == expected).count();
        position = position.max((first_index + adjacent_count as u64) * CHUNK_SIZE);
        if adjacent_count < CHUNK_BATCH_COUNT {
            return Ok(position.min(size_bytes));
        }
    }
}
