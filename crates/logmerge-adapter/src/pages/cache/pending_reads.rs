//! Limits the unanswered readaheads. No I/O.
//!
//! Each occupies one of the kernel's slots for background requests. Writebacks need those slots too, and a READ can be waiting for
//! a writeback. A READ does not say whether it is a readahead, but a thread that sends a later one was not waiting for it.

use std::sync::atomic::{AtomicUsize, Ordering};

use logmerge_runtime::HashMap;
use tokio_util::sync::CancellationToken;

use crate::sharded::Sharded;

/// Far below the slots that the kernel has.
const MAX_PENDING_READ_COUNT: usize = 128;

#[derive(Default)]
pub struct PendingReads {
    read_count: AtomicUsize,
    /// The request id and [`PendingRead::cancellation`] of each thread's last READ, while that is unanswered.
    last_reads: Sharded<HashMap<u32, (u64, CancellationToken)>>,
}

/// Counts a READ of pages until it is dropped.
pub struct PendingRead<'a> {
    reads: &'a PendingReads,
    thread_id: u32,
    request_id: u64,
    /// Cancelled if the READ is a readahead that must fail. The kernel then reads each page when a caller needs it.
    pub cancellation: CancellationToken,
}

impl PendingReads {
    pub fn add_read(&self, thread_id: u32, request_id: u64) -> PendingRead<'_> {
        let is_over_limit = self.read_count.fetch_add(1, Ordering::Relaxed) >= MAX_PENDING_READ_COUNT;
        let cancellation = CancellationToken::new();
        let mut last_reads = self.last_reads.lock_shard(thread_id);
        let mut read = (request_id, cancellation.clone());
        let last_read = last_reads.entry(thread_id).or_insert_with(|| read.clone());
        if last_read.0 < request_id {
            std::mem::swap(last_read, &mut read);
        }
        // All threads outside this process's PID namespace have `thread_id` 0. The mount refuses their other requests too.
        if is_over_limit && read.0 < last_read.0 {
            read.1.cancel();
        }
        PendingRead { reads: self, thread_id, request_id, cancellation }
    }
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        self.reads.read_count.fetch_sub(1, Ordering::Relaxed);
        let mut last_reads = self.reads.last_reads.lock_shard(self.thread_id);
        if last_reads.get(&self.thread_id).is_some_and(|last_read| last_read.0 == self.request_id) {
            last_reads.remove(&self.thread_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_over_the_limit_are_cancelled_except_for_the_last_of_each_thread() {
        let reads = PendingReads::default();
        let first_reads = Vec::from_iter((0..MAX_PENDING_READ_COUNT as u64).map(|id| reads.add_read(1, id)));
        let later_reads =
            [(2, 1001), (3, 1002), (2, 1004), (2, 1003)].map(|ids| reads.add_read(ids.0, ids.1));
        assert!(!first_reads.iter().any(|read| read.cancellation.is_cancelled()));
        assert_eq!(later_reads.map(|read| read.cancellation.is_cancelled()), [true, false, false, true]);
    }
}
