//! Finds the direct reads that may have seen only a part of a `writev`. No I/O.
//!
//! No WRITE shows that it continues a system call. A **run** is a series of adjacent ones from one thread, which may be one call.

use std::ops::Range;

#[derive(Default)]
pub struct SplitWrites {
    /// The direct reads that are being repeated. No new call that may be split starts meanwhile.
    pub repeated_read_count: u32,
    /// Whether a WRITE that may be split is waiting for its commit.
    pub is_committing: bool,
    /// The releases that have stopped waiting for admitted requests.
    pub release_timeout_count: u64,
    write_count: u64,
    thread_id: u32,
    is_run_open: bool,
    /// Contains the bytes of the current run.
    run_bytes: Range<u64>,
    is_run_split: bool,
    /// The `write_count` at the end of the last earlier run of several requests.
    split_run_end: u64,
}

impl SplitWrites {
    /// Called before a direct WRITE within `bytes` takes effect.
    pub fn record_write(&mut self, thread_id: u32, mut bytes: Range<u64>) {
        let is_adjacent = bytes.start <= self.run_bytes.end && self.run_bytes.start <= bytes.end;
        let is_continuation = self.is_run_open && self.thread_id == thread_id && is_adjacent;
        (self.thread_id, self.is_run_open) = (thread_id, true);
        if is_continuation {
            bytes = bytes.start.min(self.run_bytes.start)..bytes.end.max(self.run_bytes.end);
        } else if self.is_run_split {
            self.split_run_end = self.write_count;
        }
        (self.run_bytes, self.is_run_split) = (bytes, is_continuation);
        self.write_count += 1;
    }

    pub fn finish_run(&mut self) {
        self.is_run_open = false;
    }

    /// The number of the requests whose calls have ended, if the last one `may_continue`.
    pub fn count_complete_writes(&self, may_continue: bool) -> u64 {
        self.write_count.saturating_sub(may_continue.into())
    }

    /// Called after `thread_id` has read `bytes`. `start_count` is [`Self::count_complete_writes`] before that read.
    pub fn may_be_torn(
        &self,
        thread_id: u32,
        bytes: &Range<u64>,
        start_count: u64,
        may_continue: bool,
    ) -> bool {
        let overlaps_run = thread_id != self.thread_id
            && bytes.start < self.run_bytes.end
            && self.run_bytes.start < bytes.end;
        self.split_run_end > start_count
            || overlaps_run && (may_continue || self.is_run_split && self.write_count > start_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_may_be_torn_only_by_a_run_that_was_split_or_may_continue() {
        let mut writes = SplitWrites::default();
        writes.record_write(1, 0..256);
        let start_count = writes.count_complete_writes(true);
        let reads = [(2, 0..1000, true), (1, 0..1000, true), (2, 256..1000, true), (2, 0..1000, false)];
        let results = reads.map(|read| writes.may_be_torn(read.0, &read.1, start_count, read.2));
        assert_eq!(results, [true, false, false, false]);
        writes.record_write(1, 256..300);
        assert!(writes.may_be_torn(2, &(0..1000), start_count, false));
        writes.finish_run();
        writes.record_write(1, 300..301);
        assert!(writes.may_be_torn(2, &(0..300), start_count, false));
        assert!(!writes.may_be_torn(2, &(0..1000), writes.count_complete_writes(false), false));
    }
}
