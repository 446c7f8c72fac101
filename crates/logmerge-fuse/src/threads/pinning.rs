//! Decides whether the follower pins itself, by comparing the durations of windows of requests with and without that.
//!
//! The gain depends on the kernel's scheduler and on the machine's other threads. It ranges from 2.5x to a loss of 40%.

use std::time::Duration;

const WINDOW_REQUEST_COUNT: u32 = 256;
/// Longer times between two requests count only against pinning. They are waits for other nodes or the caller's own work, which
/// it does not shorten, or starvation, which it causes.
const MAX_UNPINNED_INTERVAL: Duration = Duration::from_micros(500);
/// A pinned window must take less than this share of the last unpinned one.
const MAX_DURATION_PERCENT: u32 = 85;
/// Of consecutive windows of one kind. The other kind thus takes less than 2% of the time while it is the slower one.
const MAX_WINDOW_COUNT: u32 = 64;

pub struct PinningPolicy {
    is_pinning: bool,
    request_count: u32,
    duration: Duration,
    max_pinned_duration: Duration,
    /// The windows until `is_pinning` changes, including the current one.
    remaining_window_count: u32,
    /// The unpinned windows after a slow pinned one. Each slow one doubles it, and each fast one halves it.
    backoff_window_count: u32,
}

impl PinningPolicy {
    pub fn new() -> Self {
        Self {
            is_pinning: false,
            request_count: 0,
            duration: Duration::ZERO,
            max_pinned_duration: Duration::ZERO,
            remaining_window_count: 1,
            backoff_window_count: 1,
        }
    }

    pub fn is_pinning(&self) -> bool {
        self.is_pinning
    }

    /// Call it for each request that the follower serves, with the time since the previous one.
    pub fn record_request(&mut self, interval: Duration) {
        self.request_count += 1;
        self.duration += if self.is_pinning { interval } else { interval.min(MAX_UNPINNED_INTERVAL) };
        let is_slow = self.is_pinning && self.duration > self.max_pinned_duration;
        if !is_slow && self.request_count < WINDOW_REQUEST_COUNT {
            return;
        }
        self.request_count = 0;
        let duration = std::mem::take(&mut self.duration);
        if is_slow {
            (self.is_pinning, self.remaining_window_count) = (false, self.backoff_window_count);
            self.backoff_window_count = MAX_WINDOW_COUNT.min(2 * self.backoff_window_count);
            return;
        }
        match self.is_pinning {
            true => self.backoff_window_count = self.backoff_window_count.div_ceil(2),
            false => self.max_pinned_duration = duration * MAX_DURATION_PERCENT / 100,
        }
        self.remaining_window_count -= 1;
        if self.remaining_window_count == 0 {
            self.is_pinning = !self.is_pinning;
            self.remaining_window_count = if self.is_pinning { MAX_WINDOW_COUNT } else { 1 };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn policy_spends_most_time_in_the_faster_mode_and_follows_a_change() {
        let mut policy = PinningPolicy::new();
        let measure_pinned_percent = |pinned_micros: u64| {
            let mut total_micros = [0, 0];
            for _ in 0..1_000_000 {
                let micros = if policy.is_pinning() { pinned_micros } else { 50 };
                total_micros[usize::from(policy.is_pinning())] += micros;
                policy.record_request(Duration::from_micros(micros));
            }
            100 * total_micros[1] / (total_micros[0] + total_micros[1])
        };
        let percentages = [20, 500, 20, 49].map(measure_pinned_percent);
        assert!(matches!(percentages, [90..=100, 0..=2, 90..=100, 0..=2]), "percentages={percentages:?}");
    }
}
