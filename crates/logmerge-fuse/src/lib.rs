//! FUSE adapter and kernel cache invalidation.
#![allow(unused)]

use std::io;
use std::path::Path;

use logmerge_fs::FileSystem;

#[derive(Clone, Debug, Default)]
pub struct MountOptions {
    /// Threads that read kernel requests. `None` is one per core, up to 4.
    pub thread_count: Option<usize>,
    /// Leaves the FUSE features that Linux 5.14 lacks unnegotiated.
    pub legacy_kernel: bool,
    /// Keeps `fcntl` locks within this node, which saves the FLUSH request of each `close`.
    pub local_posix_locks: bool,
}

/// A mounted file system. Dropping it unmounts.
pub struct Mount {}

/// Mounts `file_system` (connected with `Options::for_mount`) and serves it on background threads.
pub async fn mount(file_system: FileSystem, mount_point: &Path, options: &MountOptions) -> io::Result<Mount> {
    todo!()
}

impl Mount {
    /// Waits for an external unmount, or unmounts when `shutdown` completes. Then commits and closes the client.
    pub async fn serve_until(self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        todo!()
    }
}
