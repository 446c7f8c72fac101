//! Decides whether the reader polls for the next request instead of sleeping.
//!
//! It polls only within a burst that is much longer than the requests of one file, and it offers its core to other threads between
//! two polls. If one of them keeps the core, polling stops for a multiple of that time.

use std::cell::Cell;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

/// Exceeds the time to wake the caller and then the reader.
const MAX_POLL_DURATION: Duration = Duration::from_micros(200);
const MIN_BURST_SCORE: u32 = 64;
const MAX_BURST_SCORE: u32 = 512;
/// A caller that needs the reader's core returns it sooner than this.
const MAX_YIELD_DURATION: Duration = Duration::from_micros(500);
/// Busy cores thus delay the reader for a 32nd of the time at most.
const BACKOFF_FACTOR: u32 = 32;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

thread_local! {
    /// When this thread, as the reader, began to wait for a request.
    static WAIT_START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Also true after the end of the connection.
pub fn has_queued_request(device: &OwnedFd) -> bool {
    let mut entry = libc::pollfd { fd: device.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: the pointer is to one valid entry.
    unsafe { libc::poll(&mut entry, 1, 0) != 0 }
}

pub struct PollingPolicy {
    /// Rises by 1 with each request that a poll would have found, and is halved by each other one.
    burst_score: AtomicU32,
    creation_time: Instant,
    /// Relative to `creation_time`.
    backoff_end_micros: AtomicU64,
}

impl PollingPolicy {
    pub fn new() -> Self {
        Self {
            burst_score: AtomicU32::new(0),
            creation_time: Instant::now(),
            backoff_end_micros: AtomicU64::new(0),
        }
    }

    pub fn is_in_burst(&self) -> bool {
        self.burst_score.load(Relaxed) >= MIN_BURST_SCORE
    }

    /// Called by the thread that has read a request.
    pub fn record_arrival(&self, now: Instant) {
        self.record_wait(WAIT_START_TIME.take().map_or(Duration::ZERO, |start_time| now - start_time));
    }

    fn record_wait(&self, duration: Duration) {
        let score = self.burst_score.load(Relaxed);
        let new_score = if duration < MAX_POLL_DURATION { MAX_BURST_SCORE.min(score + 1) } else { score / 2 };
        if new_score != score {
            self.burst_score.store(new_score, Relaxed);
        }
    }

    /// Called by the reader at `start_time`, unless it has found a request in the queue. Returns when it is to call `read`.
    pub fn wait_for_request(&self, device: &OwnedFd, start_time: Instant) {
        WAIT_START_TIME.set(Some(start_time));
        let to_micros = |time: Instant| (time - self.creation_time).as_micros() as u64;
        if !self.is_in_burst() || to_micros(start_time) < self.backoff_end_micros.load(Relaxed) {
            return;
        }
        let mut now = start_time;
        while now - start_time < MAX_POLL_DURATION {
            std::thread::yield_now();
            let previous_time = std::mem::replace(&mut now, Instant::now());
            if now - previous_time > MAX_YIELD_DURATION {
                let backoff = MAX_BACKOFF.min((now - previous_time) * BACKOFF_FACTOR);
                return self.backoff_end_micros.store(to_micros(now + backoff), Relaxed);
            }
            if has_queued_request(device) {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_burst_starts_polling_and_pauses_end_it() {
        let policy = PollingPolicy::new();
        let record_burst = |request_count| {
            policy.record_wait(Duration::from_millis(1));
            (1..request_count).for_each(|_| policy.record_wait(Duration::from_micros(50)));
            policy.is_in_burst()
        };
        assert!(!(0..1000).any(|_| record_burst(30)));
        assert!(record_burst(1000));
        assert_eq!([1; 4].map(record_burst), [true, true, true, false]);
    }
}
