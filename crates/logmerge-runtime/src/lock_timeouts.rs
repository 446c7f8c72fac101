//! The durations of the lock protocol. Each comment gives the value at the default settings.

use std::time::Duration;

use crate::Settings;

#[derive(Clone, Copy, Debug)]
pub struct LockTimeouts {
    /// 50 ms: a request stops waiting for an optional revocation.
    pub offer_timeout: Duration,
    /// 100 ms: a client counts as writing a directory for this long after a change.
    pub writer_window: Duration,
    /// 100 ms: a load counts as slow.
    pub slow_load_timeout: Duration,
    /// 250 ms: an older operation stops competing with a pending revocation.
    pub revocation_priority_timeout: Duration,
    /// 500 ms: the requests that wait for a revocation stop delaying other requests.
    pub stall_timeout: Duration,
    /// 2 s: what a client changed at the time of a release may be uncommitted for this long.
    pub uncommitted_window: Duration,
    /// 2.5 s: a client asks to extend the deadline of a revocation that waits for slow stores.
    pub extension_delay: Duration,
    /// 4 s: changes of a directory's writer add up if they are at most this far apart. A writer commits twice in it.
    pub contention_window: Duration,
    /// 5 s: a client logs a pending revocation.
    pub overdue_revocation_timeout: Duration,
    /// 7.5 s: a failed load shows for this long that the stores are unreachable. Such loads are retried more often.
    pub load_failure_window: Duration,
}

impl Settings {
    pub fn compute_lock_timeouts(&self) -> LockTimeouts {
        let &Self { lease, commit_interval, .. } = self;
        LockTimeouts {
            offer_timeout: lease / 200,
            writer_window: lease / 100,
            slow_load_timeout: lease / 100,
            revocation_priority_timeout: lease / 40,
            stall_timeout: lease / 20,
            uncommitted_window: commit_interval,
            extension_delay: lease / 4,
            contention_window: commit_interval * 2,
            overdue_revocation_timeout: lease / 2,
            load_failure_window: lease * 3 / 4,
        }
    }
}
