//! Has the kernel write back a file's modified pages, and keep them.

use std::io;
use std::os::fd::{BorrowedFd, IntoRawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::time::timeout;

use super::kernel::get_reopening_path;
use super::pages::WHOLE_FILE;
use super::state::FileState;
use super::table::CachedFile;
use crate::own_mount::InodeUse;

impl CachedFile {
    /// Returns when the kernel has sent the WRITE requests. From Linux 6.16 on, they have also been answered.
    pub async fn write_back_pages(&self) {
        let (kernel, is_open) = (self.kernel(), Arc::new(AtomicBool::new(false)));
        let published_flag = is_open.clone();
        let sync_pages = move |descriptor: BorrowedFd<'_>| {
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
        // An invalidation needs no path and no permission.
        if let Err(error) = result {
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
