//! Appends whose offset is the size before another node's truncation.
//!
//! The reply raises the kernel's size past the true one, so that must precede the restoration. On Linux 6.18 its caller first waits
//! for the pages at that offset, whose READ needs the restoration. So no such READ may be pending:
//!
//! 1. Before the reply, the pending READ requests are answered. No `read` starts meanwhile, since its GETATTR waits.
//! 2. `splice` and page faults send no GETATTR. Their later readaheads fail.

use std::ops::Range;

use tokio::time::timeout;

use super::state::FileState;
use super::table::CachedFile;

/// `splice` can send a new READ after each round.
const MAX_DRAIN_ROUND_COUNT: usize = 4;

pub struct TruncatedAppend {
    pub pages: Range<u64>,
    /// Whether a READ that cannot fail has locked one of them.
    pub is_blocked: bool,
}

/// Counts a READ in [`FileState::page_read_count`].
pub struct CountedRead(CachedFile);

impl Drop for CountedRead {
    fn drop(&mut self) {
        self.0.update_state(|state| state.page_read_count -= 1);
    }
}

impl CachedFile {
    pub(super) fn count_page_read(&self) -> CountedRead {
        self.lock_state().page_read_count += 1;
        CountedRead(self.clone())
    }

    /// Called by such an append, which has been applied and has made the size unbounded. Leaves it unbounded.
    pub(super) async fn drain_page_reads(&self) {
        let kernel = self.kernel();
        self.lock_state().delays_size_reads = true;
        for _ in 0..MAX_DRAIN_ROUND_COUNT {
            // Each thread whose GETATTR has been answered then has returned, or has sent its READ.
            self.callers.wait_for_threads(kernel).await;
            let port = kernel.port.clone();
            let _ = tokio::spawn(async move { port.wait_for_queued_requests().await }).await;
            if self.lock_state().page_read_count == 0 {
                return;
            }
            self.update_state(|state| state.is_change_suspended = true);
            let _ = timeout(kernel.get_caller_timeout(), self.wait_until(|state| state.page_read_count == 0))
                .await;
            self.wait_until(FileState::try_resume_change).await;
            self.callers.wait_for_threads(kernel).await;
            self.make_size_unbounded(None).await;
        }
    }
}
