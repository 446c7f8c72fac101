//! Bounds a transaction by the time that its blocks take to reach the stores.
//!
//! Commits are atomic and in order, so another client that needs one small change waits for the rest of the running
//! commit and for all of the open transaction. `dirty_limit` alone would make that seconds on a slow link. The limit
//! affects no promise: it only decides when a transaction is full.

use std::collections::VecDeque;
use std::time::Duration;

/// The time for the blocks of one transaction, beyond the fixed latency of a commit.
const TRANSFER_DURATION: Duration = Duration::from_millis(50);
/// Two such transactions take 0.2 s to reach three stores at 1 Gbit/s.
pub(crate) const INITIAL_LIMIT_BYTES: u64 = 4 << 20;
const MIN_LIMIT_BYTES: u64 = 256 << 10;
/// Buffers absorb a short burst, so a write says little about a much larger one.
const MAX_GROWTH_FACTOR: u64 = 4;
const LATENCY_SAMPLE_COUNT: usize = 16;

pub(crate) struct DrainLimit {
    limit_bytes: u64,
    /// From sending a record to its outcome, oldest first. That includes a sync at the stores, and so exceeds the part of a
    /// write's duration that no smaller transaction would shorten.
    record_latencies: VecDeque<Duration>,
}

impl Default for DrainLimit {
    fn default() -> Self {
        Self { limit_bytes: INITIAL_LIMIT_BYTES, record_latencies: VecDeque::new() }
    }
}

impl DrainLimit {
    pub fn add_record_latency(&mut self, latency: Duration) {
        if self.record_latencies.len() == LATENCY_SAMPLE_COUNT {
            self.record_latencies.pop_front();
        }
        self.record_latencies.push_back(latency);
    }

    pub fn get_min_record_latency(&self) -> Duration {
        self.record_latencies.iter().min().copied().unwrap_or_default()
    }

    /// Records that the blocks of `size_bytes` of changes became durable in `duration`. Returns the new limit.
    pub fn add_write(&mut self, size_bytes: u64, duration: Duration) -> u64 {
        let target_duration = TRANSFER_DURATION + self.get_min_record_latency();
        let scaled_bytes = (size_bytes as f64 * target_duration.div_duration_f64(duration)) as u64;
        if duration <= target_duration {
            self.limit_bytes = self.limit_bytes.max(scaled_bytes.min(MAX_GROWTH_FACTOR * size_bytes));
        } else if size_bytes >= MIN_LIMIT_BYTES {
            self.limit_bytes = self.limit_bytes.min(scaled_bytes).max(MIN_LIMIT_BYTES);
        }
        self.limit_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after a stream of full transactions.
    fn stream_transactions(limit: &mut DrainLimit, bytes_per_second: f64, latency: Duration) -> u64 {
        for _ in 0..2 * LATENCY_SAMPLE_COUNT {
            let size_bytes = limit.limit_bytes;
            limit.add_write(
                size_bytes,
                latency + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second),
            );
            limit.add_record_latency(2 * latency);
        }
        limit.limit_bytes
    }

    #[test]
    fn limit_follows_the_bandwidth_and_does_not_collapse_on_slow_disks() {
        let mut limit = DrainLimit::default();
        for (bytes_per_second, latency_millis) in [(1e9, 1), (4e7, 5), (1e8, 200), (1e9, 0)] {
            let latency = Duration::from_millis(latency_millis);
            let limit_bytes = stream_transactions(&mut limit, bytes_per_second, latency);
            let expected_bytes = bytes_per_second * (TRANSFER_DURATION + latency).as_secs_f64();
            let ratio = limit_bytes as f64 / expected_bytes;
            assert!(
                (0.9..1.1).contains(&ratio),
                "limit_bytes={limit_bytes}, expected_bytes={expected_bytes}"
            );
        }
        assert_eq!(stream_transactions(&mut limit, 1e5, Duration::ZERO), MIN_LIMIT_BYTES);
    }

    #[test]
    fn small_commit_does_not_change_the_limit() {
        for duration in [Duration::ZERO, Duration::from_secs(60)] {
            assert_eq!(DrainLimit::default().add_write(4096, duration), INITIAL_LIMIT_BYTES);
        }
    }
}
