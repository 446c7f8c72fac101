//! The attribute TTL of a file that is being read and not written, during which `read` and `fstat` send no request.
//!
//! A thread finds the attributes valid and then reads the kernel's size, which may have become unbounded in between. `stat` needs no
//! descriptor for that. So after a TTL, the next grace period covers every thread of the host. Only a burst of requests is worth that.

use std::time::{Duration, Instant};

use logmerge_fs::Attributes;

use super::grace_period::FileCallers;
use super::table::CachedFile;

const MIN_BURST_REQUESTS: u32 = 8;
const MAX_BURST_PAUSE: Duration = Duration::from_millis(20);

/// The GETATTR requests that have followed each other closely.
#[derive(Default)]
pub struct RequestBurst(Option<(u32, Instant)>);

impl RequestBurst {
    /// Returns whether the burst is long enough for a TTL.
    fn add_request(&mut self, now: Instant) -> bool {
        let earlier = self.0.filter(|(_, time)| now < *time + MAX_BURST_PAUSE);
        self.0.insert((earlier.map_or(1, |(count, _)| count.saturating_add(1)), now)).0 >= MIN_BURST_REQUESTS
    }
}

impl CachedFile {
    /// Call it last in a GETATTR, after reading the watchdog's phase. Returns whether `attributes` may get a TTL.
    pub fn prepare_ttl(&self, attributes: &Attributes) -> bool {
        let (kernel, now, mut state) = (self.kernel(), Instant::now(), self.lock_state());
        let is_permitted = (state.size.has_had_ttl || state.request_burst.add_request(now))
            && state.is_read_only_with_size(attributes.size_bytes)
            && !state.size.is_contended(now, kernel.lease)
            && kernel.port.get_phase().is_multiple_of(2)
            // Only a request fails for a handle that has lost its file lock.
            && state.first_open_fence_count == kernel.file_system.fence_count();
        state.size.has_had_ttl |= is_permitted;
        is_permitted
    }

    /// Returns whether a thread may have relied on a TTL since the last grace period.
    pub(super) fn end_ttl(&self) -> bool {
        let has_had_ttl = self.lock_state().size.has_had_ttl;
        if has_had_ttl {
            self.kernel().ttls.invalidate_attributes(self.inode);
        }
        has_had_ttl
    }

    /// Call it during a release or a change, after the pages have been dropped. Has no deadline.
    pub(super) async fn wait_for_ttl_users(&self) {
        if self.end_ttl() {
            let (kernel, users) = (self.kernel(), FileCallers::default());
            for thread_id in
                kernel.report_progress_during(kernel.port.list_delayed_users(None, Instant::now())).await
            {
                users.add_thread(thread_id, kernel.lease);
            }
            users.wait_for_threads(kernel).await;
            self.lock_state().size.has_had_ttl = false;
        }
    }
}
