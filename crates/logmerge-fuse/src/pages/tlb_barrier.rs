//! Waits until no TLB refers to a page that has been dropped.
//!
//! A thread that unmaps a file's pages flushes TLBs last. An invalidation that finds a page already unmapped drops it and
//! returns without waiting for that thread, so a load can still read the old page. Every `mmap` of a direct I/O descriptor is
//! such a thread, and sends no request. It holds the kernel's lock of the file's mappings in shared mode, and the creation of
//! a mapping takes that lock exclusively. See `journal/kernel-file-size.md`.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd};
use std::sync::Arc;

use logmerge_fs::InodeNumber;

use crate::dispatch::MountState;
use crate::own_mount::InodeUse;

fn map_and_unmap(descriptor: BorrowedFd<'_>) -> io::Result<()> {
    let file = std::fs::File::open(format!("/proc/thread-self/fd/{}", descriptor.as_raw_fd()))?;
    // The thread's exit closes the file. Before Linux 5.16 that waits for the inode's lock, which a write holds.
    memmap2::MmapOptions::new().len(1).map_raw_read_only(file.into_raw_fd()).map(drop)
}

impl MountState {
    /// Call it after an invalidation of `inode` that started at `offset`.
    pub async fn wait_for_tlb_flushes(self: &Arc<Self>, inode: InodeNumber, offset: u64) {
        if !self.sizes.has_filled_pages(inode, offset) {
            return;
        }
        // A thread that applied a new size or mtime would wait for locked pages.
        let barrier = self.use_kernel_inode(InodeUse { inode, is_refresh: false }, 0, map_and_unmap);
        let result = tokio::time::timeout(self.file_system.environment().settings.lease / 4, barrier).await;
        if !matches!(result, Ok(Ok(()))) {
            tracing::debug!(%inode, ?result, "TLB barrier failed");
        }
    }
}
