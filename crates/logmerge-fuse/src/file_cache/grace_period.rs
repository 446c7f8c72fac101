//! Grace periods for the threads that are about to read the kernel's size, and expect it to be the old one.
//!
//! `read` and `splice` find the last page, which is padded with zeros, and then read the size. `lseek` requests the
//! attributes and then reads it. None of them holds a lock or sleeps in between, so a thread has passed once it has slept
//! or used CPU time. Only runnable threads are waited for, so this forms no wait cycle.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::{sleep, timeout, timeout_at};

use super::kernel::{KernelAccess, run_blocking};
use crate::linux::blocking::spawn_unqueued;
use crate::linux::priority_inheritance::boost_thread;
use crate::linux::process::{
    ThreadStatus, list_all_threads, list_descendant_threads, wait_for_runnable_threads,
};

/// The oldest is forgotten first (I12).
const MAX_CALLER_COUNT: usize = 64;
/// A thread that has a core shows its progress within this time.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_millis(10);
/// The callers are boosted after this fraction of a grace period's timeout.
const BOOST_DELAYS_PER_TIMEOUT: u32 = 4;
const BOOST_DURATION: Duration = Duration::from_millis(3);

struct Opener {
    thread_id: u32,
    /// Set by the first grace period.
    process_id: Option<u32>,
}

/// The threads that have opened the current handles of a file, or have requested its last page or its size.
#[derive(Default)]
pub struct FileUsers {
    openers: Mutex<SmallVec<[Opener; 1]>>,
    caller_ids: Mutex<SmallVec<[u32; 4]>>,
}

impl FileUsers {
    pub fn add_opener(&self, thread_id: u32) {
        self.openers.lock().push(Opener { thread_id, process_id: None });
    }

    pub fn remove_opener(&self, thread_id: u32) {
        let mut openers = self.openers.lock();
        let index = openers.iter().rposition(|opener| opener.thread_id == thread_id);
        openers.swap_remove(index.expect("each handle has an opener"));
    }

    pub fn add_caller(&self, thread_id: u32) {
        let mut caller_ids = self.caller_ids.lock();
        caller_ids.retain(|caller_id| *caller_id != thread_id);
        caller_ids.insert(0, thread_id);
        caller_ids.truncate(MAX_CALLER_COUNT);
    }

    /// Has no deadline: a thread that has requested the size reads the kernel's, however late it runs.
    pub async fn wait_for_callers(&self, kernel: &KernelAccess) {
        let caller_ids = self.caller_ids.lock().to_vec();
        let mut wait =
            std::pin::pin!(run_blocking(move || drop(wait_for_runnable_threads(caller_ids, None))));
        while timeout(kernel.get_caller_timeout(), &mut wait).await.is_err() {
            kernel.file_system.report_invalidation_progress();
        }
    }

    /// Gives CPU time to the callers that delay a grace period, if this process may. Never returns.
    pub async fn boost_callers(&self, kernel: &KernelAccess) {
        sleep(kernel.get_caller_timeout() / BOOST_DELAYS_PER_TIMEOUT).await;
        loop {
            let caller_ids = self.caller_ids.lock().to_vec();
            let boost_delayed_threads = move || {
                for thread_id in
                    wait_for_runnable_threads(caller_ids, Some(Instant::now() + PROGRESS_TIMEOUT))
                {
                    if let Err(error) = boost_thread(thread_id, BOOST_DURATION) {
                        tracing::debug!(thread_id, %error, "priority boost failed");
                    }
                }
            };
            let _ = spawn_unqueued(boost_delayed_threads).await;
            sleep(PROGRESS_TIMEOUT).await;
        }
    }

    /// Returns `None` if an opener has exited, so that any process may have inherited its descriptor.
    fn list_processes(&self) -> Option<Vec<u32>> {
        let get_process_id = |thread_id| ThreadStatus::read(thread_id).get_process_id();
        let resolve_opener = |opener: &mut Opener| {
            opener.process_id = get_process_id(opener.process_id.unwrap_or(opener.thread_id));
            opener.process_id
        };
        let mut process_ids: Vec<u32> =
            self.openers.lock().iter_mut().map(resolve_opener).collect::<Option<_>>()?;
        let caller_ids = self.caller_ids.lock().clone();
        process_ids.extend(caller_ids.into_iter().filter_map(get_process_id));
        Some(process_ids)
    }

    /// The threads that may have a descriptor of the file.
    pub fn list_threads(&self) -> Vec<u32> {
        self.list_processes().map_or_else(list_all_threads, list_descendant_threads)
    }
}

/// Returns `false` after the timeout.
pub async fn wait_for_threads(
    kernel: &KernelAccess,
    list_threads: impl FnOnce() -> Vec<u32> + Send + 'static,
) -> bool {
    let deadline = Instant::now() + kernel.get_caller_timeout();
    let wait = run_blocking(move || drop(wait_for_runnable_threads(list_threads(), Some(deadline))));
    timeout_at(deadline.into(), wait).await.is_ok() && Instant::now() < deadline
}

pub async fn wait_for_own_threads(kernel: &KernelAccess) {
    wait_for_threads(kernel, || list_descendant_threads(vec![std::process::id()])).await;
}

/// Concurrent calls share one grace period.
pub async fn wait_for_all_threads(kernel: &KernelAccess) {
    let call_time = Some(Instant::now());
    let mut last_start_time = kernel.host_grace_period_time.lock().await;
    if *last_start_time <= call_time {
        let start_time = Some(Instant::now());
        wait_for_threads(kernel, list_all_threads).await;
        *last_start_time = start_time;
    }
}
