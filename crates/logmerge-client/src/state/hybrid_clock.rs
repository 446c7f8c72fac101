//! The source of file times.
//!
//! A hybrid time spreads to every client and never goes back. So the local wall clock counts only up to [`MAX_CLOCK_LEAD`]
//! past the leader's, and a time that is ahead of the wall clock advances with the monotonic clock.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use logmerge_format::HybridTime;
use logmerge_rpc::messages::MAX_CLOCK_LEAD;
use logmerge_runtime::Clock;

#[derive(Default)]
struct LowerBounds {
    /// The latest time that the client has issued or seen.
    latest_time: AtomicU64,
    /// The lower bound of the current time, less [`read_slowed_clock`].
    offset_nanos: AtomicU64,
}

#[derive(Default)]
pub(crate) struct HybridClock {
    bounds: CachePadded<LowerBounds>,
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

    /// The latest time that the client has issued or seen.
    pub fn get_latest_time(&self) -> HybridTime {
        self.bounds.latest_time.load(Relaxed)
    }

    pub fn observe_time(&self, clock: &dyn Clock, time: HybridTime) {
        if time > self.get_latest_time() {
            self.bounds.latest_time.fetch_max(time, Relaxed);
            self.bounds.offset_nanos.fetch_max(time.saturating_sub(read_slowed_clock(clock)), Relaxed);
        }
    }

    /// Returns a time above every one that was issued or observed.
    pub fn issue_time(&self, clock: &dyn Clock) -> HybridTime {
        let wall_time = clock.get_wall_time_nanos().min(self.max_wall_time);
        let LowerBounds { latest_time, offset_nanos } = &*self.bounds;
        let min_time = wall_time.max(offset_nanos.load(Relaxed) + read_slowed_clock(clock));
        let get_next_time = |latest_time: u64| min_time.max(latest_time + 1);
        let time = get_next_time(latest_time.update(Relaxed, Relaxed, get_next_time));
        // An earlier reading would turn a pause of this thread into a lead over the wall clock.
        offset_nanos.fetch_max(time.saturating_sub(read_slowed_clock(clock)), Relaxed);
        time
    }
}
