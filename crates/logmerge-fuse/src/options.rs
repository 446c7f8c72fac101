//! The options of a mount.

use std::ffi::OsString;
use std::io;
use std::path::PathBuf;

const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct MountOptions {
    /// The most threads that read kernel requests. `None` is one per core, up to 8.
    pub thread_count: Option<usize>,
    /// Leaves the FUSE features that Linux 5.14 lacks unnegotiated. For testing that kernel's code path.
    pub legacy_kernel: bool,
    /// Keeps `fcntl` locks within this node, which saves the FLUSH request of each read-only `close`. Off by default because
    /// such locks do not exclude other nodes; turn it on if no application shares them. `flock` is unaffected.
    /// See `journal/fuse-adapter.md`.
    pub local_posix_locks: bool,
    /// Leaves the placement of FUSE threads to the scheduler. Off by default because a busy caller's requests then
    /// wake other cores; turn it on if another tool sets their affinity. See `journal/fuse-thread-placement.md`.
    pub no_thread_placement: bool,
    /// Makes every change fail with `EROFS`.
    pub read_only: bool,
    /// As in mount(8).
    pub noexec: bool,
    /// As in mount(8).
    pub nosymfollow: bool,
    /// The directory to mount instead of the root.
    pub subdirectory: Option<PathBuf>,
    /// They follow [`WATCHDOG_ARGUMENT`](crate::WATCHDOG_ARGUMENT), for the program's own use. The watchdog runs in `/`.
    pub watchdog_arguments: Vec<OsString>,
}

impl MountOptions {
    pub(crate) fn get_thread_count(&self) -> io::Result<usize> {
        match self.thread_count {
            Some(0) => Err(io::Error::new(io::ErrorKind::InvalidInput, "thread_count must be at least 1")),
            Some(count) => Ok(count),
            None => Ok(std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREAD_COUNT)),
        }
    }
}
