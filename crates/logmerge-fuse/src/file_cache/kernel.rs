//! The notifications, and the system calls on its own mount, by which this process reads and changes the kernel's copies.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logmerge_fs::{Error, FileSystem, InodeNumber, Result};
use logmerge_runtime::Counter;
use rustix::fs::{AtFlags, StatxFlags};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::padding_readers::ThreadScan;
use super::tlb_barrier::{BarrierProcesses, PageCommand};
use crate::linux::blocking::spawn_unqueued;
use crate::own_mount::{InodeUse, OwnMount, read_status};
use crate::watchdog::Watchdog;

/// The kernel checks no permission for this namespace, and no inode can have such an xattr.
pub const LOCK_XATTR_NAME: &str = "system.logmerge.lock";
/// Each needs several threads (I12).
const MAX_CONCURRENT_RESTORATIONS: usize = 64;
/// Each needs two threads and a barrier process (I12).
const MAX_CONCURRENT_RELEASES: usize = 64;
/// An eviction waits for a kernel thread on each core that has recently added a page. A scan is faster than a longer wait.
const EVICTIONS_PER_CALLER_TIMEOUT: u32 = 4;

/// Shared by all files.
pub struct KernelAccess {
    pub file_system: FileSystem,
    pub watchdog: Arc<Watchdog>,
    pub own_mount: Arc<OwnMount>,
    pub lease: Duration,
    pub is_closing: AtomicBool,
    /// Locked during a scan.
    pub thread_scan: Arc<tokio::sync::Mutex<ThreadScan>>,
    pub release_permits: Semaphore,
    pub restoration_permits: Semaphore,
    barrier_processes: Arc<BarrierProcesses>,
    pub pass_counter: Counter,
    pub restoration_counter: Counter,
    pub scan_counter: Counter,
}

pub fn read_size(descriptor: BorrowedFd<'_>, sync_flag: AtFlags) -> io::Result<u64> {
    Ok(read_status(descriptor, sync_flag, StatxFlags::SIZE)?.stx_size)
}

pub fn get_reopening_path(descriptor: BorrowedFd<'_>) -> String {
    format!("/proc/thread-self/fd/{}", descriptor.as_raw_fd())
}

/// Calls `function` on a thread that may block.
pub async fn run_blocking(function: impl FnOnce() + Send + 'static) {
    // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
    tokio::task::yield_now().await;
    let _ = spawn_unqueued(function).await;
}

impl KernelAccess {
    pub fn new(file_system: FileSystem, own_mount: Arc<OwnMount>, watchdog: Arc<Watchdog>) -> Self {
        let metrics = &file_system.environment().metrics;
        Self {
            watchdog,
            own_mount,
            lease: file_system.environment().settings.lease,
            is_closing: AtomicBool::new(false),
            release_permits: Semaphore::new(MAX_CONCURRENT_RELEASES),
            thread_scan: Default::default(),
            restoration_permits: Semaphore::new(MAX_CONCURRENT_RESTORATIONS),
            barrier_processes: Arc::default(),
            pass_counter: metrics
                .register_metric("fuse_page_invalidations", "Invalidations of one file's kernel pages"),
            restoration_counter: metrics.register_metric(
                "fuse_size_restorations",
                "Attempts to give the kernel the true size of a file",
            ),
            scan_counter: metrics.register_metric(
                "fuse_thread_scans",
                "Scans of all threads of the host for readers of a file's last page",
            ),
            file_system,
        }
    }

    pub fn device(&self) -> BorrowedFd<'_> {
        self.watchdog.device().as_fd()
    }

    /// The time within which a thread that has got a reply runs (`docs/using/guarantees.md`).
    pub fn get_caller_timeout(&self) -> Duration {
        self.lease / 8
    }

    /// Rises whenever the watchdog, or another node after a fence, may have changed a size.
    pub fn count_outages(&self) -> u64 {
        self.watchdog.get_phase() + self.file_system.fence_count()
    }

    pub fn check_not_closing(&self) -> Result<()> {
        if self.is_closing.load(Ordering::SeqCst) { Err(Error::from_errno(libc::ENOTCONN)) } else { Ok(()) }
    }

    pub async fn read_cached_size(&self, inode: InodeNumber, caller_id: u32) -> io::Result<u64> {
        let read = |descriptor: BorrowedFd<'_>| read_size(descriptor, AtFlags::STATX_DONT_SYNC);
        self.own_mount.use_kernel_inode(InodeUse { inode, is_refresh: false }, caller_id, read).await
    }

    /// Sends a REMOVEXATTR of [`LOCK_XATTR_NAME`], which shows that the earlier holders of the inode's kernel lock have left.
    pub async fn lock_and_unlock_inode(&self, inode: InodeNumber) -> io::Result<()> {
        let remove_xattr = |descriptor: BorrowedFd<'_>| {
            let _ = rustix::fs::removexattr(get_reopening_path(descriptor), LOCK_XATTR_NAME);
            Ok(0)
        };
        self.own_mount
            .use_kernel_inode(InodeUse { inode, is_refresh: false }, 0, remove_xattr)
            .await
            .map(drop)
    }

    /// Sends a SETATTR that changes nothing. Its reply sets the size between two writes.
    pub async fn request_assignment(&self, inode: InodeNumber, caller_id: u32) -> io::Result<()> {
        let change_nothing = |descriptor: BorrowedFd<'_>| {
            Ok(rustix::fs::chownat(descriptor, "", None, None, AtFlags::EMPTY_PATH).map(|()| 0)?)
        };
        self.own_mount
            .use_kernel_inode(InodeUse { inode, is_refresh: false }, caller_id, change_nothing)
            .await
            .map(drop)
    }

    /// Waits until no TLB refers to a page that has been dropped. See [`super::tlb_barrier`].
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
        let task =
            tokio::spawn(self.barrier_processes.clone().run_command(self.own_mount.clone(), inode, command));
        let Ok(Ok(result)) = timeout(duration, task).await else { return false };
        result.inspect_err(|error| tracing::debug!(%inode, ?command, %error, "page command failed")).is_ok()
    }
}
