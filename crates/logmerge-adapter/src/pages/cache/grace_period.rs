//! Grace periods for the threads that are about to read the kernel's size, and expect it to be the old one.
//!
//! `read` and `splice` find the last page, which is padded with zeros, and then read the size. `lseek` requests the
//! attributes and then reads it. None of them holds a lock or sleeps in between, so a thread has passed once it has slept
//! or used CPU time. Only runnable threads are waited for, so this forms no wait cycle.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{sleep, timeout};

use super::kernel::KernelAccess;

/// Further callers are forgotten after the caller timeout (I12).
const RETAINED_CALLER_COUNT: usize = 64;
/// The callers are boosted after this fraction of a grace period's timeout.
const BOOST_DELAYS_PER_TIMEOUT: u32 = 4;

struct Caller {
    thread_id: u32,
    request_time: Instant,
}

/// The threads that have requested the last page or the size of a file, latest first.
#[derive(Default)]
pub struct FileCallers(Mutex<SmallVec<[Caller; 2]>>);

impl FileCallers {
    pub fn add_thread(&self, thread_id: u32, caller_timeout: Duration) {
        let (mut callers, now) = (self.0.lock(), Instant::now());
        callers.retain(|caller| caller.thread_id != thread_id);
        callers.insert(0, Caller { thread_id, request_time: now });
        let recent_count = callers.partition_point(|caller| now < caller.request_time + caller_timeout);
        callers.truncate(recent_count.max(RETAINED_CALLER_COUNT));
    }

    fn list_threads(&self) -> Vec<u32> {
        self.0.lock().iter().map(|caller| caller.thread_id).collect()
    }

    /// Has no deadline: a thread that has requested the size reads the kernel's, however late it runs.
    pub async fn wait_for_threads(&self, kernel: &KernelAccess) {
        tokio::select! {
            biased;
            () = kernel.report_progress_during(kernel.port.wait_for_threads(self.list_threads(), None)) => {}
            () = self.boost_threads(kernel) => {}
        }
    }

    /// Gives CPU time to the callers that delay a grace period. Never returns.
    async fn boost_threads(&self, kernel: &KernelAccess) {
        sleep(kernel.get_caller_timeout() / BOOST_DELAYS_PER_TIMEOUT).await;
        loop {
            let thread_ids = self.list_threads();
            kernel.port.boost_delayed_threads(thread_ids).await;
        }
    }
}

pub async fn wait_for_own_threads(kernel: &KernelAccess) {
    yield_now().await;
    let port = kernel.port.clone();
    let thread_ids = spawn_blocking(move || port.list_own_threads()).await;
    let _ = timeout(
        kernel.get_caller_timeout(),
        kernel.port.wait_for_threads(thread_ids.unwrap_or_default(), None),
    )
    .await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caller_is_forgotten_only_after_its_timeout_and_enough_later_callers() {
        for (caller_timeout, expected_count) in [(Duration::ZERO, 64), (Duration::from_secs(3600), 100)] {
            let callers = FileCallers::default();
            (1..=100).chain([100]).for_each(|thread_id| callers.add_thread(thread_id, caller_timeout));
            assert_eq!(callers.list_threads(), Vec::from_iter((1..=100).rev().take(expected_count)));
        }
    }
}
