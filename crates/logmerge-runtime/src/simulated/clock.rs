//! A clock that follows the simulated time.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use crate::Clock;

/// 2026-01-01T00:00:00Z.
const INITIAL_WALL_TIME_NANOS: u64 = 1_767_225_600_000_000_000;

/// Returns the time since the start of a simulation. Every runtime in it must advance at the same rate.
pub type TimeSource = Arc<dyn Fn() -> Duration + Send + Sync>;

pub struct SimulatedClock {
    get_time: TimeSource,
    monotonic_offset_nanos: AtomicU64,
    wall_offset_nanos: AtomicI64,
}

impl SimulatedClock {
    /// Clocks with the same source agree until one of them jumps.
    pub fn new(get_time: TimeSource) -> Self {
        Self { get_time, monotonic_offset_nanos: AtomicU64::new(0), wall_offset_nanos: AtomicI64::new(0) }
    }

    pub fn jump_wall_time(&self, offset_nanos: i64) {
        self.wall_offset_nanos.fetch_add(offset_nanos, Ordering::Relaxed);
    }

    /// Advances the monotonic time and fires no timer, as a suspension of the host does.
    pub fn jump_monotonic_time(&self, offset: Duration) {
        self.monotonic_offset_nanos.fetch_add(offset.as_nanos() as u64, Ordering::Relaxed);
    }
}

impl Clock for SimulatedClock {
    fn get_monotonic_time(&self) -> Duration {
        (self.get_time)() + Duration::from_nanos(self.monotonic_offset_nanos.load(Ordering::Relaxed))
    }

    fn get_wall_time_nanos(&self) -> u64 {
        (INITIAL_WALL_TIME_NANOS + (self.get_time)().as_nanos() as u64)
            .saturating_add_signed(self.wall_offset_nanos.load(Ordering::Relaxed))
    }
}
