//! The FUSE features that a mount uses.

use std::io;

use fuser::{InitFlags, KernelConfig};
use logmerge_fs::MAX_ATOMIC_BYTES;

use crate::options::MountOptions;

/// Readahead, writeback and RELEASE requests in flight. At the limit the kernel queues further ones, and a
/// writeback that a revocation needs must not queue behind reads that wait for locks.
const MAX_BACKGROUND_REQUESTS: u16 = 4096;

/// Returns the features that the kernel supports and this mount uses.
pub fn negotiate_features(options: &MountOptions, config: &mut KernelConfig) -> io::Result<InitFlags> {
    // `FUSE_ATOMIC_O_TRUNC` is off: after OPEN, the kernel can still refuse the truncation, as with `ETXTBSY`.
    let mut features = InitFlags::FUSE_FLOCK_LOCKS
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_POSIX_ACL
            // The kernel issues file handles regardless, but would resolve only those of cached inodes.
            | InitFlags::FUSE_EXPORT_SUPPORT
            // A default ACL replaces the umask.
            | InitFlags::FUSE_DONT_MASK
            // A target never changes and an inode number is never reused.
            | InitFlags::FUSE_CACHE_SYMLINKS;
    features.set(InitFlags::FUSE_POSIX_LOCKS, !options.local_posix_locks);
    features.set(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP | InitFlags::FUSE_HAS_SYNCFS, !options.legacy_kernel);
    // A cached `read` then needs valid attributes, so it stops at the end of the lease even if no process runs (I10).
    features.insert(InitFlags::FUSE_AUTO_INVAL_DATA);
    // With version 2, the kernel omits the GETXATTR before most allocations and writes through the page cache (`prepare_buffered_write`).
    features.insert(InitFlags::FUSE_HANDLE_KILLPRIV);
    // The parts of one append must arrive in order.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);

    let is_accepted = config.add_capabilities(features & config.capabilities()).is_ok()
        && config.set_max_write(MAX_ATOMIC_BYTES as u32).is_ok()
        && config.set_max_background(MAX_BACKGROUND_REQUESTS).is_ok();
    // Fails, as intended, if the kernel's readahead is already smaller.
    let _ = config.set_max_readahead(MAX_ATOMIC_BYTES as u32);
    is_accepted
        .then_some(features & config.capabilities())
        .ok_or_else(|| io::Error::other(format!("FUSE negotiation failed ({config:?})")))
}
