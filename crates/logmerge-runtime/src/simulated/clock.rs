//! A clock that follows tokio's time.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use crate::Clock;

/// 2026-01-01T00:00:00Z.
const INITIAL_WALL_TIME_NANOS: u64 = 1_767_225_600_000_000_000;

pub struct SimulatedClock {
    origin: Instant,
    monotonic_offset_nanos: AtomicU64,
    wall_offset_nanos: AtomicI64,
}

impl SimulatedClock {
    /// Clocks with the same `origin` agree until one of them jumps.
    pub fn new(origin: Instant) -> Self {
        Self { origin, monotonic_offset_nanos: AtomicU64::new(0), wall_offset_nanos: AtomicI64::new(0) }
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
        self.origin.elapsed() + Duration::from_nanos(self.monotonic_offset_nanos.load(Ordering::Relaxed))
    }

    fn get_wall_time_nanos(&self) -> u64 {
        (INITIAL_WALL_TIME_NANOS + self.origin.elapsed().as_nanos() as u64)
            .saturating_add_signed(self.wall_offset_nanos.load(Ordering::Relaxed))
    }
}
