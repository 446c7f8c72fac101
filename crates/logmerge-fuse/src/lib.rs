//! Mounts a [`FileSystem`] through FUSE.
//!
//! The kernel caches only what the client has locked (I10): `metadata_cache` covers names and attributes,
//! `file_cache` file sizes and contents, and `watchdog` the end of the lease.

mod attributes;
mod directories;
mod dispatch;
mod file_cache;
mod files;
mod linux;
mod metadata_cache;
mod names;
mod own_mount;
mod session;
mod watchdog;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use fuser::{Config, MountOption, Session, SessionACL};
use logmerge_fs::{FileSystem, TEMPORARY_DIRECTORY};
use rustix::mount::MountFlags;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::dispatch::{Adapter, MountState};
pub use crate::own_mount::mount_paths::unmount_path;
use crate::session::block_mount::{FILE_SYSTEM_NAME, may_mount_block_devices, mount_on_loop_device};
use crate::session::request_buffer::REQUEST_BUFFER_BYTES;
pub use crate::session::shutdown::LOSSES_XATTR_NAME;
pub use crate::watchdog::{WATCHDOG_ARGUMENT, run_watchdog};

const MAX_DEFAULT_THREAD_COUNT: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct MountOptions {
    /// Threads that read kernel requests. `None` is one per core, up to 4.
    pub thread_count: Option<usize>,
    /// Leaves the FUSE features that Linux 5.14 lacks unnegotiated. For testing that kernel's code path.
    pub legacy_kernel: bool,
    /// Keeps `fcntl` locks within this node, which saves the FLUSH request of each `close`. Off by default because
    /// such locks do not exclude other nodes; turn it on if no application shares them. `flock` is unaffected.
    /// See `journal/fuse-adapter.md`.
    pub local_posix_locks: bool,
    /// Leaves the placement of FUSE threads to the scheduler. Off by default because a busy caller's requests then
    /// wake other cores; turn it on if another tool sets their affinity. See `journal/fuse-thread-placement.md`.
    pub no_thread_placement: bool,
    /// Makes root mount as other users do, without a loop device. Off by default because `umount` and `syncfs` then return
    /// before the commit; turn it on in a container that has no loop devices. See `journal/unmount.md`.
    pub no_loop_device: bool,
    /// Makes every change fail with `EROFS`.
    pub read_only: bool,
}

/// A mounted file system. Dropping it unmounts, which blocks the thread.
pub struct Mount {
    state: Arc<MountState>,
    /// The mount id and the FUSE device. `None` once an unmount has started.
    attachment: Option<(u64, OwnedFd)>,
    session_result: oneshot::Receiver<io::Result<()>>,
    _metadata_cache_task: AbortOnDropHandle<()>,
    _lease_task: AbortOnDropHandle<()>,
    _fifo_task: AbortOnDropHandle<()>,
    /// Occupies, without touching it, the request buffer that `fuser` frees after the handshake. The allocator
    /// would otherwise zero that memory for a thread's buffer, which makes all 16 MiB resident.
    _handshake_memory: Vec<u8>,
}

/// Mounts `file_system` (connected with `Options::for_mount`) and serves it on background threads. A mount made by
/// root is open to every user; the kernel checks permissions. The program must handle [`WATCHDOG_ARGUMENT`], and no longer
/// dumps core.
pub async fn mount(file_system: FileSystem, mount_point: &Path, options: &MountOptions) -> io::Result<Mount> {
    if options.thread_count == Some(0) {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "thread_count must be at least 1"));
    }
    if Path::new(TEMPORARY_DIRECTORY).starts_with(std::path::absolute(mount_point)?) {
        let message = format!(
            "the mount point must not contain {TEMPORARY_DIRECTORY}, which holds the mount's temporary files (mount_point={mount_point:?})"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    linux::process::check_proc_namespace()?;
    let default_thread_count = std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREAD_COUNT);
    let mut config = Config::default();
    config.n_threads = Some(options.thread_count.unwrap_or(default_thread_count));
    config.acl = if rustix::process::geteuid().is_root() { SessionACL::All } else { SessionACL::Owner };
    config.mount_options = vec![
        MountOption::FSName(FILE_SYSTEM_NAME.into()),
        MountOption::Subtype(FILE_SYSTEM_NAME.into()),
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
        if options.read_only { MountOption::RO } else { MountOption::RW },
    ];

    let state = Arc::new(MountState::new(
        file_system.clone(),
        std::path::absolute(mount_point)?,
        MountOptions { thread_count: config.n_threads, ..options.clone() },
    )?);
    let (adapter, path) = (Adapter(state.clone()), std::path::absolute(mount_point)?);
    let uses_loop_device = !options.no_loop_device && may_mount_block_devices()?;
    let flags = if options.read_only { MountFlags::RDONLY } else { MountFlags::empty() };
    let start_session = move || {
        let result = if uses_loop_device {
            mount_on_loop_device(&path, flags)
                .and_then(|device| Session::from_fd(adapter, device, config.acl, config))
        } else {
            Session::new(adapter, &path, &config)
        };
        let session = result.map_err(|error| {
            io::Error::new(error.kind(), format!("mount failed: {error} (mount_point={path:?})"))
        })?;
        io::Result::Ok((session, Vec::with_capacity(REQUEST_BUFFER_BYTES)))
    };
    let (session, handshake_memory) = tokio::task::spawn_blocking(start_session).await??;
    session::core_dumps::disable_core_dumps();
    let outage_state = state.clone();
    let lease_task = state.watchdog.publish_lease(file_system.clone(), move || {
        let state = outage_state.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { state.files.caches.restore_writable_files().await }))
    })?;
    state
        .watchdog
        .start_process(session.as_fd(), &state.mount_point)
        .map_err(|error| io::Error::new(error.kind(), format!("start watchdog failed: {error}")))?;
    if !options.legacy_kernel {
        state.pruner.enable_pruning(session.notifier());
    }
    file_system.set_kernel(Arc::<MountState>::downgrade(&state));
    let weak_state = Arc::downgrade(&state);
    state.files.caches.set_inode_caller(Box::new(move |usage, caller_id, call| {
        let state = weak_state.upgrade().ok_or(io::ErrorKind::NotConnected);
        Box::pin(async move { state?.use_kernel_inode(usage, caller_id, call).await })
    }));
    let device = session.as_fd().try_clone_to_owned()?;
    let metadata_cache_task = AbortOnDropHandle::new(tokio::spawn(state.metadata_cache.clone().connect(
        file_system.clone(),
        session.notifier(),
        device,
    )));

    let attachment = own_mount::mount_paths::get_mount_id(&state.mount_point)
        .zip(Some(session.as_fd().try_clone_to_owned()?));
    let (sender, session_result) = oneshot::channel();
    std::thread::Builder::new().name("fuse-session".into()).spawn(move || sender.send(session.run()))?;
    state.cache_alias_directory();
    Ok(Mount {
        _fifo_task: AbortOnDropHandle::new(tokio::spawn(state.clone().release_unused_fifos())),
        state,
        attachment,
        session_result,
        _metadata_cache_task: metadata_cache_task,
        _lease_task: lease_task,
        _handshake_memory: handshake_memory,
    })
}
