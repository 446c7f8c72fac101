//! Decides which reads of a directory's names or time keep no lock.
//!
//! A reader that kept such a lock and then went silent would stop every writer of the directory for a lease. So the reads of a
//! **busy** directory keep none. No choice made here affects correctness.

use std::time::Duration;

use logmerge_format::InodeNumber;
use logmerge_runtime::{HashMap, LockTimeouts};

/// A directory is busy if it is contended, or if a read of it has had to revoke this many writers.
const BUSY_WRITER_COUNT: usize = 3;
/// In a series of reads without a write, only the first this many keep no lock. `ls` makes three.
const MAX_TRANSIENT_READS: u32 = 4;
/// In each partition.
const MAX_BUSY_DIRECTORIES: usize = 1 << 14;

#[derive(Default)]
struct BusyDirectory {
    expiry_time: Duration,
    last_read_time: Duration,
    /// Since the last write request, or since reads last paused for `series_timeout`.
    read_count: u32,
}

pub(super) struct BusyDirectories {
    lifetime: Duration,
    series_timeout: Duration,
    directories: HashMap<InodeNumber, BusyDirectory>,
}

impl BusyDirectories {
    pub fn new(timeouts: &LockTimeouts) -> Self {
        Self {
            lifetime: timeouts.contention_window,
            series_timeout: timeouts.writer_window,
            directories: HashMap::default(),
        }
    }

    /// Returns whether this read of `directory` is to keep no lock. `writer_count` is the number of clients that it must revoke.
    pub fn record_read(
        &mut self,
        directory: InodeNumber,
        writer_count: usize,
        is_contended: bool,
        now: Duration,
    ) -> bool {
        let has_writers = writer_count >= BUSY_WRITER_COUNT;
        if (has_writers || is_contended) && self.directories.len() < MAX_BUSY_DIRECTORIES {
            // Contention has its own window, so its entry need only outlast the series of reads.
            let expiry_time = now + if has_writers { self.lifetime } else { self.series_timeout };
            let busy = self.directories.entry(directory).or_default();
            busy.expiry_time = busy.expiry_time.max(expiry_time);
        }
        let Some(busy) = self.directories.get_mut(&directory) else { return false };
        let is_series = writer_count == 0 && now < busy.last_read_time + self.series_timeout;
        (busy.read_count, busy.last_read_time) =
            (if is_series { busy.read_count.saturating_add(1) } else { 1 }, now);
        busy.read_count <= MAX_TRANSIENT_READS
    }

    pub fn record_write_request(&mut self, directory: InodeNumber) {
        self.directories.entry(directory).and_modify(|busy| busy.read_count = 0);
    }

    /// Whether `directory` is busy, but no write request has followed its last read.
    pub fn is_paused(&self, directory: InodeNumber) -> bool {
        self.directories.get(&directory).is_some_and(|busy| busy.read_count > 0)
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.directories.retain(|_, busy| now < busy.expiry_time);
    }
}
