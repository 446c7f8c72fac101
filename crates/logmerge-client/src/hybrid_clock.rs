//! The source of file times.
//!
//! A hybrid time spreads to every client and never goes back. So the local wall clock counts only up to [`MAX_CLOCK_LEAD`]
//! past the leader's, and a time that is ahead of the wall clock advances with the monotonic clock.

use std::time::Duration;

use logmerge_format::HybridTime;
use logmerge_rpc::messages::MAX_CLOCK_LEAD;
use logmerge_runtime::Clock;

#[derive(Clone, Copy, Default)]
pub(crate) struct HybridClock {
    /// The latest time that the client has issued or seen.
    pub latest_time: HybridTime,
    /// The lower bound of the current time, less [`read_slowed_clock`].
    offset_nanos: u64,
    max_wall_time: HybridTime,
    is_limited: bool,
}

/// Runs at 7/8 of the monotonic clock's rate, which may be 10% too high, so that a lead over the wall clock shrinks.
fn read_slowed_clock(clock: &dyn Clock) -> u64 {
    clock.get_monotonic_time().as_nanos() as u64 / 8 * 7
}

impl HybridClock {
    /// Called for each renewal of `lease`, with the leader's wall time.
    pub fn record_leader_time(&mut self, clock: &dyn Clock, leader_time: HybridTime, lease: Duration) {
        self.max_wall_time = leader_time.saturating_add((lease + MAX_CLOCK_LEAD).as_nanos() as u64);
        let wall_time = clock.get_wall_time_nanos();
        if !std::mem::replace(&mut self.is_limited, wall_time > self.max_wall_time) && self.is_limited {
            let lead_seconds = Duration::from_nanos(wall_time - leader_time).as_secs();
            tracing::warn!(lead_seconds, "this clock is ahead of the leader's, which limits the file times");
        }
    }

    pub fn observe_time(&mut self, clock: &dyn Clock, time: HybridTime) {
        if time > self.latest_time {
            self.latest_time = time;
            self.offset_nanos = self.offset_nanos.max(time.saturating_sub(read_slowed_clock(clock)));
        }
    }

    /// Returns a time above every one that was issued or observed.
    pub fn issue_time(&mut self, clock: &dyn Clock) -> HybridTime {
        let wall_time = clock.get_wall_time_nanos().min(self.max_wall_time);
        let slowed_nanos = read_slowed_clock(clock);
        self.latest_time = wall_time.max(self.latest_time + 1).max(self.offset_nanos + slowed_nanos);
        self.offset_nanos = self.latest_time - slowed_nanos;
        self.latest_time
    }
}
