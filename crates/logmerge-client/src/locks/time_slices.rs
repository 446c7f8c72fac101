//! A client that has waited for a writable lock may keep using it for a **time slice**, although it is revoked.
//!
//! The revocation still starts its commit at once, and is answered when a commit leaves the range clean. So a client that makes one
//! change delays nobody, and one that keeps changing the range needs no hand-off for each change.

use std::collections::VecDeque;
use std::time::Duration;

use logmerge_format::KeyRange;

const MAX_TIME_SLICES: usize = 64;

/// Each range with the monotonic time at which its slice ends, oldest first.
#[derive(Default)]
pub(crate) struct TimeSlices(VecDeque<(KeyRange, Duration)>);

impl TimeSlices {
    pub fn start_slice(&mut self, range: KeyRange, end_time: Duration) {
        if self.0.len() == MAX_TIME_SLICES {
            self.0.pop_front();
        }
        self.0.push_back((range, end_time));
    }

    /// Returns the end of the newest slice that overlaps `range`, or `now` if none is running.
    pub fn find_end_time(&self, range: &KeyRange, now: Duration) -> Duration {
        let mut running = self.0.iter().rev().take_while(|(_, end_time)| *end_time > now);
        running.find(|(granted, _)| granted.overlaps(range)).map_or(now, |(_, end_time)| *end_time)
    }
}
