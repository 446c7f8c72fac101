//! Has the kernel write back a file's modified pages, and keep them.

use std::io;
use std::os::fd::{BorrowedFd, IntoRawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::timeout;

use super::kernel::{get_reopening_path, run_blocking};
use super::pages::WHOLE_FILE;
use super::state::FileState;
use super::table::CachedFile;
use crate::linux::notifications::drop_pages;
use crate::own_mount::{InodeUse, identify_file};

/// Each read of `/proc/locks` can wait for an RCU grace period.
const LEASE_LIST_TTL: Duration = Duration::from_millis(250);

/// Whether a process has a write lease (`F_SETLEASE`) on the file, and would get `SIGIO` if it were opened.
fn has_write_lease(descriptor: BorrowedFd<'_>) -> bool {
    static LEASES: Mutex<Option<(Instant, String)>> = Mutex::new(None);
    let Some(((major, minor), inode)) = identify_file(descriptor, "") else { return false };
    let mut leases = LEASES.lock();
    leases.take_if(|(read_time, _)| read_time.elapsed() > LEASE_LIST_TTL);
    let (_, text) = leases.get_or_insert_with(|| {
        let locks = std::fs::read_to_string("/proc/locks").unwrap_or_default();
        (
            Instant::now(),
            locks.lines().filter(|line| line.contains("LEASE") && line.contains("WRITE")).collect(),
        )
    });
    text.contains(&format!(" {major:02x}:{minor:02x}:{} ", inode.0))
}

impl CachedFile {
    /// Returns when the kernel has sent the WRITE requests. From Linux 6.16 on, they have also been answered.
    pub async fn write_back_pages(&self) {
        let (kernel, is_open) = (self.kernel(), Arc::new(AtomicBool::new(false)));
        let published_flag = is_open.clone();
        let sync_pages = move |descriptor: BorrowedFd<'_>| {
            if has_write_lease(descriptor) {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            // The thread's exit closes the file. Before Linux 5.16 that waits for the inode's lock, which a rename holds.
            let file = std::fs::File::open(get_reopening_path(descriptor))?.into_raw_fd();
            published_flag.store(true, Ordering::SeqCst);
            let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
                | libc::SYNC_FILE_RANGE_WRITE
                | libc::SYNC_FILE_RANGE_WAIT_AFTER;
            // SAFETY: the call accesses no memory.
            if unsafe { libc::sync_file_range(file, 0, 0, flags) } == 0 {
                Ok(())
            } else {
                Err(io::Error::last_os_error())
            }
        };
        let usage = InodeUse { inode: self.inode, is_refresh: false };
        let mut thread = std::pin::pin!(kernel.own_mount.use_kernel_inode(usage, 0, sync_pages));
        let result = match timeout(kernel.get_caller_timeout(), &mut thread).await {
            Err(_) if is_open.load(Ordering::SeqCst) => thread.await,
            result => result.unwrap_or_else(|elapsed| Err(elapsed.into())),
        };
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            // The TLB barrier of a full invalidation would open the file too.
            let file = self.clone();
            run_blocking(move || drop_pages(file.kernel().device(), file.inode, 0, 0)).await;
        } else if let Err(error) = result {
            // An invalidation needs no path and no permission.
            tracing::debug!(inode = %self.inode, %error, "sync_file_range failed");
            self.drop_modifiable_pages().await;
        }
    }

    async fn drop_modifiable_pages(&self) {
        if self.lock_state().has_modifiable_pages() {
            let has_no_write = |state: &FileState| state.pages.written_range.is_none();
            self.start_invalidation(WHOLE_FILE, has_no_write).await.drop_pages().await;
        }
    }
}
