//! The FUSE features that a mount uses.

use std::io;
use std::sync::atomic::Ordering;

use fuser::{InitFlags, KernelConfig};
use logmerge_fs::{InodeNumber, MAX_ATOMIC_BYTES};

use crate::dispatch::MountState;

/// Readahead, writeback and RELEASE requests in flight. At the limit the kernel queues further ones, and a
/// writeback that a revocation needs must not queue behind reads that wait for locks.
const MAX_BACKGROUND_REQUESTS: u16 = 4096;

impl MountState {
    /// With `FUSE_AUTO_INVAL_DATA`, a thread that applies a new mtime drops the file's pages. It flushes TLBs last, and
    /// another invalidation of the same page does not wait for that. So such a reply must be discarded.
    pub fn may_reply_drop_pages(&self, inode: InodeNumber) -> bool {
        !self.has_direct_io_mmap.load(Ordering::Relaxed) && self.sizes.has_new_mtime(inode)
    }

    pub fn negotiate_features(&self, config: &mut KernelConfig) -> io::Result<()> {
        // `FUSE_ATOMIC_O_TRUNC` is off: after OPEN, the kernel can still refuse the truncation, as with `ETXTBSY`.
        let mut features = InitFlags::FUSE_FLOCK_LOCKS
            | InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_READDIRPLUS_AUTO
            | InitFlags::FUSE_PARALLEL_DIROPS
            // A target never changes and an inode number is never reused.
            | InitFlags::FUSE_CACHE_SYMLINKS;
        features.set(InitFlags::FUSE_POSIX_LOCKS, !self.options.local_posix_locks);
        features.set(
            InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP | InitFlags::FUSE_HAS_SYNCFS,
            !self.options.legacy_kernel,
        );
        let has_direct_io_mmap =
            (features & config.capabilities()).contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        self.has_direct_io_mmap.store(has_direct_io_mmap, Ordering::Relaxed);
        // Each cached read then sends a GETATTR, so it is not answered past the lease of a paused daemon (I10).
        features.set(InitFlags::FUSE_AUTO_INVAL_DATA, !has_direct_io_mmap);
        // Locks keep the pages current, so a change of size need not drop them.
        features.set(InitFlags::FUSE_EXPLICIT_INVAL_DATA, has_direct_io_mmap);
        // With version 2, the kernel omits the GETXATTR before most writes through the page cache (`kernel_size::retention`).
        features.set(InitFlags::FUSE_HANDLE_KILLPRIV_V2, has_direct_io_mmap);
        features.set(InitFlags::FUSE_HANDLE_KILLPRIV, !has_direct_io_mmap);
        // The parts of one append must arrive in order.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);

        let is_accepted = config.add_capabilities(features & config.capabilities()).is_ok()
            && config.set_max_write(MAX_ATOMIC_BYTES as u32).is_ok()
            && config.set_max_background(MAX_BACKGROUND_REQUESTS).is_ok();
        // Fails, as intended, if the kernel's readahead is already smaller.
        let _ = config.set_max_readahead(MAX_ATOMIC_BYTES as u32);
        is_accepted
            .then_some(())
            .ok_or_else(|| io::Error::other(format!("FUSE negotiation failed ({config:?})")))
    }
}
