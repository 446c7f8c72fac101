//! Detects sequential reads.

use std::collections::VecDeque;
use std::ops::Range;

use logmerge_format::{CHUNK_BYTES, InodeNumber};

pub(super) const MAX_READAHEAD_CHUNKS: u64 = 32;
/// Read positions that are tracked.
const MAX_POSITION_COUNT: usize = 128;
const CHUNK_SIZE: u64 = CHUNK_BYTES as u64;

struct ReadPosition {
    inode: InodeNumber,
    /// The bytes that have been read in sequence.
    read_bytes: Range<u64>,
    /// A chunk index.
    readahead_end: u64,
}

impl ReadPosition {
    /// A kernel's concurrent reads arrive in any order, so the tolerance grows with what has been read.
    fn is_continued_at(&self, offset: u64) -> bool {
        let Range { start, end } = self.read_bytes;
        offset.abs_diff(end) <= (end - start).min(MAX_READAHEAD_CHUNKS * CHUNK_SIZE)
    }
}

/// The most recently advanced position is last.
#[derive(Default)]
pub(super) struct SequentialReads(VecDeque<ReadPosition>);

impl SequentialReads {
    /// Returns the chunks to read ahead, or `None` unless the read of `bytes` continues an earlier one.
    pub fn record_read(
        &mut self,
        inode: InodeNumber,
        bytes: Range<u64>,
        budget_chunks: u64,
    ) -> Option<Range<u64>> {
        let Some(index) = self
            .0
            .iter()
            .rposition(|position| position.inode == inode && position.is_continued_at(bytes.start))
        else {
            if self.0.len() == MAX_POSITION_COUNT {
                self.0.pop_front();
            }
            self.0.push_back(ReadPosition { inode, read_bytes: bytes, readahead_end: 0 });
            return None;
        };
        let Range { start, end } = self.0[index].read_bytes;
        if bytes.end <= end {
            return (start < bytes.start).then_some(0..0);
        }
        // The files that advanced since this one last did are being read concurrently.
        let other_count = self.0.range(index + 1..).filter(|position| position.readahead_end > 0).count();
        let share_chunks = budget_chunks / (other_count as u64 + 1);
        let window_chunks =
            (2 * ((bytes.end - start) / CHUNK_SIZE)).min(share_chunks).min(MAX_READAHEAD_CHUNKS);
        let mut position = self.0.remove(index).expect("the index was just found");
        let next_index = bytes.end.div_ceil(CHUNK_SIZE);
        let chunks =
            position.readahead_end.max(next_index)..position.readahead_end.max(next_index + window_chunks);
        (position.read_bytes.end, position.readahead_end) = (bytes.end, chunks.end);
        self.0.push_back(position);
        Some(chunks)
    }

    /// Records that the last result for `inode` was read ahead only up to `chunk_index`.
    pub fn limit_readahead(&mut self, inode: InodeNumber, chunk_index: u64) {
        if let Some(position) = self.0.iter_mut().rfind(|position| position.inode == inode) {
            position.readahead_end = position.readahead_end.min(chunk_index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_chunk(reads: &mut SequentialReads, index: u64) -> Option<Range<u64>> {
        reads.record_read(InodeNumber(9), index * CHUNK_SIZE..(index + 1) * CHUNK_SIZE, 64)
    }

    #[test]
    fn restarted_sequential_reads_request_each_chunk_once() {
        let mut reads = SequentialReads::default();
        let indexes =
            (0..20).flat_map(|request| [request; 3]).flat_map(|request| request * 8..request * 8 + 8);
        let requested: Vec<u64> =
            indexes.filter_map(|index| read_chunk(&mut reads, index)).flatten().collect();
        assert_eq!(requested, Vec::from_iter(2..160 + MAX_READAHEAD_CHUNKS));
    }

    #[test]
    fn scattered_reads_request_nothing() {
        let mut reads = SequentialReads::default();
        assert!((0..100).all(|index| read_chunk(&mut reads, index * 379 % 1009 * 3).is_none()));
    }
}
