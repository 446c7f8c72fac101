//! Locks the times of the directories that walks pass through, so that their attributes can have a TTL.
//!
//! That lock revokes the directory's writers and forces their commits, and they then depend on this node for their next change.
//! So it is taken only if the directory has had no committed change during a **window** of GETATTR requests that cost as much, and no
//! walk waits for it. Each further window has twice the requests, until one is long enough for every change to be committed.

use std::time::{Duration, Instant};

use logmerge_fs::{FileSystem, InodeNumber, run_in_background};

use crate::sharded::{RecentMap, Sharded};

/// The GETATTR requests that cost about as much as the two round trips for the lock.
const MIN_WINDOW_REQUESTS: u32 = 32;
/// A change is committed within one interval.
const MAX_WINDOW_INTERVALS: u32 = 2;

/// The GETATTR requests that have found a directory's time unlocked since the last attempt to lock it.
struct RequestWindow {
    /// Of the first request, or of the last attempt while there is none.
    start_time: Instant,
    request_count: u32,
    request_limit: u32,
}

impl RequestWindow {
    fn new(now: Instant) -> Self {
        Self { start_time: now, request_count: 0, request_limit: MIN_WINDOW_REQUESTS }
    }

    /// If this request ends the window, returns its duration, up to `max_duration`.
    fn record_request(&mut self, now: Instant, max_duration: Duration) -> Option<Duration> {
        if self.request_count == 0 && now >= std::mem::replace(&mut self.start_time, now) + max_duration {
            self.request_limit = MIN_WINDOW_REQUESTS;
        }
        self.request_count = self.request_count.saturating_add(1);
        let duration = (now - self.start_time).min(max_duration);
        let request_limit = if duration == max_duration { MIN_WINDOW_REQUESTS } else { self.request_limit };
        (self.request_count >= request_limit).then(|| {
            *self = Self { request_limit: self.request_limit.saturating_mul(2), ..Self::new(now) };
            duration
        })
    }
}

#[derive(Default)]
pub struct DirectoryTimePolicy(Sharded<RecentMap<InodeNumber, RequestWindow, 256>>);

impl DirectoryTimePolicy {
    pub fn record_unlocked_time(&self, directory: InodeNumber, file_system: &FileSystem) {
        let max_duration = file_system.environment().settings.commit_interval * MAX_WINDOW_INTERVALS;
        let (mut shard, now) = (self.0.lock_shard(directory), Instant::now());
        let window = shard.get_or_insert_with(directory, || RequestWindow::new(now));
        if let Some(min_age) = window.record_request(now, max_duration) {
            let file_system = file_system.clone();
            tokio::spawn(async move {
                run_in_background(file_system.lock_idle_directory_time(directory, min_age)).await
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration of each window in milliseconds, for requests at `request_millis` and a `max_duration` of 4 s.
    fn list_window_durations(request_millis: impl Iterator<Item = u64>) -> Vec<u128> {
        let start_time = Instant::now();
        let mut window = RequestWindow::new(start_time);
        let times = request_millis.map(|millis| start_time + Duration::from_millis(millis));
        let durations = times.filter_map(|now| window.record_request(now, Duration::from_secs(4)));
        durations.map(|duration| duration.as_millis()).collect()
    }

    #[test]
    fn windows_double_up_to_the_maximum_duration() {
        assert_eq!(list_window_durations(0..20_000), [31, 63, 127, 255, 511, 1023, 2047, 4000, 4000, 4000]);
    }

    #[test]
    fn windows_are_short_again_after_the_lock_has_lasted() {
        assert_eq!(list_window_durations((0..96).chain(5000..5032)), [31, 63, 31]);
    }

    #[test]
    fn rare_walks_need_the_maximum_age() {
        assert_eq!(list_window_durations((0..70).map(|index| index * 5000)), [4000, 4000]);
    }
}
