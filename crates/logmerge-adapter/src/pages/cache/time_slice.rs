//! Divides the time between a busy writer of a file and its readers on other nodes. No I/O.
//!
//! A transfer of the lock takes as long as hundreds of writes. So a node that has waited for the lock keeps it for a time slice
//! in proportion to that wait, unless its callers pause. See `journal/kernel-file-cache.md`.

use std::time::{Duration, Instant};

use logmerge_fs::LockMode;

/// A writer then runs for three quarters of the time.
const WRITER_SLICES_PER_WAIT: u32 = 3;
/// Each side's slice is part of the other's wait, so the product of the two factors must be below 1.
const WAITS_PER_READER_SLICE: u32 = 6;
/// A pause of this fraction of the slice ends it.
const PAUSES_PER_SLICE: u32 = 3;
/// 200 ms at the default lease.
const MAX_SLICES_PER_LEASE: u32 = 50;

#[derive(Default)]
pub struct TimeSlice {
    last_use_time: Option<Instant>,
    /// The mode, start and length.
    current: Option<(LockMode, Instant, Duration)>,
}

impl TimeSlice {
    pub fn record_use(&mut self, now: Instant) {
        self.last_use_time = Some(now);
    }

    pub fn last_use_time(&self) -> Option<Instant> {
        self.last_use_time
    }

    /// Records that a request has waited for a lock of `mode` during `wait`, after a `pause` since the previous one.
    pub fn record_wait(
        &mut self,
        mode: LockMode,
        pause: Option<Duration>,
        wait: std::ops::Range<Instant>,
        lease: Duration,
    ) {
        let wait_duration = wait.end - wait.start;
        let length = match mode {
            // A writer that pauses for longer may be waiting for the reader.
            LockMode::Exclusive if pause.is_none_or(|pause| pause > wait_duration / 2) => Duration::ZERO,
            LockMode::Exclusive => wait_duration * WRITER_SLICES_PER_WAIT,
            _ => wait_duration / WAITS_PER_READER_SLICE,
        };
        self.current = Some((mode, wait.end, length.min(lease / MAX_SLICES_PER_LEASE)));
        self.record_use(wait.end);
    }

    /// Whether a release that keeps `retained` must wait. Writers get no slices among themselves, since there may be hundreds.
    pub fn delays_release(&self, retained: Option<LockMode>, now: Instant) -> bool {
        self.current.zip(self.last_use_time).is_some_and(|((mode, start_time, length), use_time)| {
            (mode == LockMode::Exclusive) == retained.is_some()
                && now < (start_time + length).min(use_time + length / PAUSES_PER_SLICE)
        })
    }
}
