//! Finds, boosts and waits for the runnable threads that have made no progress.

use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_fs::InodeNumber;
use logmerge_runtime::{Counter, Environment, HashSet};
use rustix::fs::CWD;
use tokio::task::{spawn_blocking, yield_now};

use crate::linux::priority_inheritance::boost_thread;
use crate::linux::process::{RunnableThreads, ThreadStatistics, list_all_threads};
use crate::own_mount::identify_file;

/// A thread that has a core shows its progress within this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(10);
const BOOST_DURATION: Duration = Duration::from_millis(3);

/// A runnable thread that has made no progress during a scan.
struct DelayedThread {
    thread_id: u32,
    /// The results of [`truncate_inode_number`] for its descriptors. `None` if it may use any file.
    inode_numbers: Option<HashSet<u32>>,
}

/// The last scan of all threads of the host.
#[derive(Default)]
struct ThreadScan {
    start_time: Option<Instant>,
    delayed_threads: Vec<DelayedThread>,
}

/// A descriptor of overlayfs shows another device, and can show other high bits.
fn truncate_inode_number(inode: InodeNumber) -> u32 {
    inode.0 as u32
}

fn list_inode_numbers(thread_id: u32) -> Option<HashSet<u32>> {
    // These threads use files without descriptors.
    (!ThreadStatistics::read(thread_id).has_flag(libc::PF_KTHREAD | libc::PF_IO_WORKER)).then_some(())?;
    let entries = std::fs::read_dir(format!("/proc/{thread_id}/fd")).ok()?.flatten();
    let inodes = entries.filter_map(|entry| identify_file(CWD, entry.path()));
    Some(inodes.map(|(_, inode)| truncate_inode_number(inode)).collect())
}

fn scan_threads() -> ThreadScan {
    let start_time = Some(Instant::now());
    let delayed_threads = RunnableThreads::read(list_all_threads())
        .wait_for(PROGRESS_TIMEOUT)
        .list_ids()
        .into_iter()
        .map(|thread_id| DelayedThread { thread_id, inode_numbers: list_inode_numbers(thread_id) });
    ThreadScan { start_time, delayed_threads: delayed_threads.collect() }
}

/// One scan runs at a time, for all files.
pub struct ThreadScans {
    /// Locked during a scan.
    last_scan: Arc<tokio::sync::Mutex<ThreadScan>>,
    scan_counter: Counter,
}

impl ThreadScans {
    pub fn new(environment: &Environment) -> Self {
        let description = "Scans of all threads of the host for readers of a file's last page";
        Self {
            last_scan: Arc::default(),
            scan_counter: environment.metrics.register_metric("fuse_thread_scans", description),
        }
    }

    pub async fn list_delayed_users(&self, inode: Option<InodeNumber>, start_time: Instant) -> Vec<u32> {
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        yield_now().await;
        let mut scan = self.last_scan.clone().lock_owned().await;
        if scan.start_time <= Some(start_time) {
            self.scan_counter.inc();
            // The lock stays with the scan if this call times out, so that no second one starts.
            let replace_scan = move || {
                *scan = scan_threads();
                scan
            };
            scan = spawn_blocking(replace_scan).await.expect("scan_threads does not panic");
        }
        let inode_number = inode.map(truncate_inode_number);
        let may_use_file = |thread: &&DelayedThread| {
            thread
                .inode_numbers
                .as_ref()
                .zip(inode_number)
                .is_none_or(|(numbers, number)| numbers.contains(&number))
        };
        Vec::from_iter(scan.delayed_threads.iter().filter(may_use_file).map(|thread| thread.thread_id))
    }
}

/// Without a `timeout`, dropping the future frees its pool thread within [`PROGRESS_TIMEOUT`].
pub async fn wait_for_threads(thread_ids: Vec<u32>, timeout: Option<Duration>) {
    if thread_ids.is_empty() && timeout.is_none() {
        return;
    }
    // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
    yield_now().await;
    let mut probe = spawn_blocking(move || {
        RunnableThreads::read(thread_ids).wait_for(timeout.unwrap_or(PROGRESS_TIMEOUT))
    });
    while let Some(threads) = probe.await.ok().filter(|threads| timeout.is_none() && !threads.is_empty()) {
        probe = spawn_blocking(|| threads.wait_for(PROGRESS_TIMEOUT));
    }
}

pub async fn boost_delayed_threads(thread_ids: Vec<u32>) {
    let find_delayed_threads = || RunnableThreads::read(thread_ids).wait_for(PROGRESS_TIMEOUT);
    for thread_id in spawn_blocking(find_delayed_threads).await.unwrap_or_default().list_ids() {
        if let Ok(Err(error)) = spawn_blocking(move || boost_thread(thread_id, BOOST_DURATION)).await {
            tracing::debug!(thread_id, %error, "priority boost failed");
        }
    }
    tokio::time::sleep(PROGRESS_TIMEOUT).await;
}
