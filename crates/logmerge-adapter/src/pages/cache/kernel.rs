//! The port, limits and counters that all files share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use logmerge_fs::{Error, FileSystem, InodeNumber, Result};
use logmerge_runtime::Counter;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::lease::KernelTtls;
use crate::port::{POLL_INTERVAL, PageCommand, Port};

/// Each needs several threads (I12).
const MAX_CONCURRENT_RESTORATIONS: usize = 64;
/// Each needs two threads and a barrier process (I12).
const MAX_CONCURRENT_RELEASES: usize = 64;
/// An eviction waits for a kernel thread on each core that has recently added a page. A scan is faster than a longer wait.
const EVICTIONS_PER_CALLER_TIMEOUT: u32 = 4;

/// Shared by all files.
pub struct KernelAccess {
    pub file_system: FileSystem,
    pub port: Arc<dyn Port>,
    pub ttls: Arc<KernelTtls>,
    pub lease: Duration,
    pub is_closing: AtomicBool,
    pub release_permits: Semaphore,
    pub restoration_permits: Semaphore,
    pub pass_counter: Counter,
    pub restoration_counter: Counter,
}

impl KernelAccess {
    pub fn new(file_system: FileSystem, port: Arc<dyn Port>, ttls: Arc<KernelTtls>) -> Self {
        let metrics = &file_system.environment().metrics;
        Self {
            port,
            ttls,
            lease: file_system.environment().settings.lease,
            is_closing: AtomicBool::new(false),
            release_permits: Semaphore::new(MAX_CONCURRENT_RELEASES),
            restoration_permits: Semaphore::new(MAX_CONCURRENT_RESTORATIONS),
            pass_counter: metrics
                .register_metric("fuse_page_invalidations", "Invalidations of one file's kernel pages"),
            restoration_counter: metrics.register_metric(
                "fuse_size_restorations",
                "Attempts to give the kernel the true size of a file",
            ),
            file_system,
        }
    }

    /// The time within which a thread that has got a reply runs (`docs/using/guarantees.md`).
    pub fn get_caller_timeout(&self) -> Duration {
        self.lease / 8
    }

    /// Keeps a `wait` that depends on no other node from causing a fence.
    pub async fn report_progress_during<T>(&self, wait: impl Future<Output = T>) -> T {
        let mut wait = std::pin::pin!(wait);
        loop {
            match timeout(self.get_caller_timeout(), &mut wait).await {
                Ok(output) => return output,
                Err(_) => self.file_system.report_invalidation_progress(),
            }
        }
    }

    /// Rises whenever the watchdog, or another node after a fence, may have changed a size.
    pub fn count_outages(&self) -> u64 {
        self.port.get_phase() + self.file_system.fence_count()
    }

    /// Waits for at most one lease, since the watchdog may have been stopped or killed during an invalidation.
    pub async fn wait_for_idle_watchdog(&self) {
        let mut start_time = None;
        while !self.port.get_phase().is_multiple_of(2)
            && start_time.get_or_insert_with(Instant::now).elapsed() < self.lease
        {
            Box::pin(tokio::time::sleep(POLL_INTERVAL)).await;
        }
    }

    pub fn check_not_closing(&self) -> Result<()> {
        if self.is_closing.load(Ordering::SeqCst) { Err(Error::from_errno(libc::ENOTCONN)) } else { Ok(()) }
    }

    /// Waits until no TLB refers to a page that has been dropped.
    pub async fn wait_for_tlb_flushes(&self, inode: InodeNumber) {
        self.run_page_command(inode, PageCommand::Barrier, self.get_caller_timeout()).await;
    }

    /// Returns whether the page at `offset` was cached, had no other reference, and has been dropped.
    pub async fn evict_page(&self, inode: InodeNumber, offset: u64) -> bool {
        let duration = self.get_caller_timeout() / EVICTIONS_PER_CALLER_TIMEOUT;
        self.run_page_command(inode, PageCommand::Evict { offset }, duration).await
    }

    /// Returns whether `command` has succeeded within `duration`.
    async fn run_page_command(&self, inode: InodeNumber, command: PageCommand, duration: Duration) -> bool {
        let port = self.port.clone();
        let task = tokio::spawn(async move { port.run_page_command(inode, command).await });
        let Ok(Ok(result)) = timeout(duration, task).await else { return false };
        result.inspect_err(|error| tracing::debug!(%inode, ?command, %error, "page command failed")).is_ok()
    }
}
