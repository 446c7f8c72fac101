//! Starts a mount, and ends it: unmounts, invalidates the kernel's caches, commits and unregisters the client.
//!
//! In an outage, only uncommitted changes keep the process waiting. It abandons them only after a shutdown request.

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use logmerge_adapter::{AdapterOptions, DirectoryLocations, MountState};
use logmerge_fs::{Directory, FileSystem, InodeNumber, TEMPORARY_DIRECTORY};
use rustix::mount::UnmountFlags;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::linux::core_dumps::disable_core_dumps;
use crate::linux::notifications::is_connected;
use crate::linux::own_executable::filter_loader_variables;
use crate::linux::process::check_proc_namespace;
use crate::linux::request_buffer::{REQUEST_BUFFER_BYTES, RequestBuffer};
use crate::options::MountOptions;
use crate::own_mount::call_without_descriptors;
use crate::own_mount::mount_paths::get_mount_id;
use crate::port::LinuxPort;
use crate::requests::RequestHandler;
use crate::session::block_mount::attach_mount;
use crate::session::device_commits::DeviceCommits;
use crate::session::requirements::check_mount_requirements;

/// A mounted file system. Dropping it unmounts, which blocks the thread.
pub struct Mount {
    state: Arc<MountState>,
    port: Arc<LinuxPort>,
    device_commits: Arc<DeviceCommits>,
    /// The mount id and the FUSE device. `None` once an unmount has started.
    attachment: Option<(u64, OwnedFd)>,
    session_result: oneshot::Receiver<io::Result<()>>,
    _lease_task: AbortOnDropHandle<()>,
    _cleanup_task: AbortOnDropHandle<()>,
    _writeback_task: AbortOnDropHandle<()>,
    _load_task: AbortOnDropHandle<()>,
    /// Keeps the mounted directory usable after its removal.
    _subdirectory: Option<Directory>,
    /// Occupies, without touching it, the request buffer that `fuser` frees after the handshake. The allocator
    /// would otherwise zero that memory for a thread's buffer, which makes all 16 MiB resident.
    _handshake_memory: Vec<u8>,
}

/// Mounts `file_system` (connected with `Options::for_mount`) and serves it on background threads. The mount is open to
/// every user; the kernel checks permissions. The process must pass [`check_mount_requirements`]. The program must handle [`WATCHDOG_ARGUMENT`](crate::WATCHDOG_ARGUMENT)
/// and [`TLB_BARRIER_ARGUMENT`](crate::TLB_BARRIER_ARGUMENT), and no longer
/// dumps core.
pub async fn mount(file_system: FileSystem, mount_point: &Path, options: &MountOptions) -> io::Result<Mount> {
    let mount_point = std::path::absolute(mount_point)?;
    if Path::new(TEMPORARY_DIRECTORY).starts_with(&mount_point) {
        let message = format!(
            "the mount point must not contain {TEMPORARY_DIRECTORY}, which holds the mount's temporary files (mount_point={mount_point:?})"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    check_mount_requirements()?;
    check_proc_namespace()?;
    let subdirectory = match &options.subdirectory {
        Some(path) => Some(open_subdirectory(&file_system, path).await?),
        None => None,
    };
    let root = subdirectory.as_ref().map_or(InodeNumber::ROOT, Directory::inode);
    let (locations, device_commits) = (DirectoryLocations::default(), Arc::<DeviceCommits>::default());
    let port = Arc::new(LinuxPort::new(
        file_system.environment(),
        root,
        mount_point.clone(),
        options.clone(),
        locations.clone(),
    )?);
    let adapter_options = AdapterOptions {
        is_read_only: options.read_only,
        has_local_locks: options.local_posix_locks,
        is_legacy_kernel: options.legacy_kernel,
    };
    let state = Arc::new(MountState::new(file_system.clone(), port.clone(), locations, adapter_options));
    let (handler, path) =
        (RequestHandler::new(state.clone(), port.clone(), device_commits.clone()), mount_point.clone());
    let monitor_load = handler.monitor_load();
    let start_session = move || {
        filter_loader_variables(&path);
        let session = handler.start_session().map_err(|error| describe_mount_error(error, &path))?;
        io::Result::Ok((session, Vec::with_capacity(REQUEST_BUFFER_BYTES)))
    };
    let ((session, detached_mount), handshake_memory) = tokio::task::spawn_blocking(start_session).await??;
    let root_path = PathBuf::from(format!("/proc/self/fd/{}", detached_mount.as_raw_fd()));
    disable_core_dumps();
    port.own_mount.read_device_number(&root_path)?;
    let reply_device = session.as_fd().try_clone_to_owned()?;
    port.reply_device.get_or_init(|| reply_device);
    port.threads.set_device(session.as_fd().try_clone_to_owned()?);
    let files = state.files.clone();
    let lease_task = port.watchdog.publish_lease(file_system.clone(), move || {
        let files = files.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { files.caches.restore_writable_files().await }))
    })?;
    let describe_watchdog_error =
        |error: io::Error| io::Error::new(error.kind(), format!("start watchdog failed: {error}"));
    let mut watchdog_command = port
        .watchdog
        .prepare_command(session.as_fd(), &root_path, device_commits.backing_device.get().copied())
        .map_err(describe_watchdog_error)?;
    watchdog_command.args(&options.watchdog_arguments);
    port.set_notifier(session.notifier());
    file_system.set_kernel(Arc::<MountState>::downgrade(&state));
    file_system.set_page_cache(Arc::<MountState>::downgrade(&state));

    let attachment = get_mount_id(&root_path).zip(Some(session.as_fd().try_clone_to_owned()?));
    let (sender, session_result) = oneshot::channel();
    std::thread::Builder::new().name("fuse-session".into()).spawn(move || sender.send(session.run()))?;
    // No program can find the mount busy with these calls.
    let request_buffers = port.threads.list_request_buffers(&port.own_mount, &root_path).await;
    port.own_mount.cache_alias_directory_at(root_path).await;
    let attached_commits = device_commits.clone();
    let attach = move || {
        attached_commits.start();
        attach_mount(ManuallyDrop::into_inner(detached_mount), &mount_point)
            .map_err(|error| describe_mount_error(error, &mount_point))
    };
    tokio::task::spawn_blocking(attach).await??;
    port.watchdog.start_process(watchdog_command).map_err(describe_watchdog_error)?;
    // The `fork` of the watchdog has made the pages fault again.
    request_buffers.into_iter().for_each(RequestBuffer::populate_pages);
    Ok(Mount {
        _subdirectory: subdirectory,
        _writeback_task: AbortOnDropHandle::new(tokio::spawn(
            state.clone().commit_modified_pages_periodically(),
        )),
        _load_task: AbortOnDropHandle::new(tokio::spawn(monitor_load)),
        _cleanup_task: AbortOnDropHandle::new(tokio::spawn(state.clone().remove_unused_records())),
        state,
        port,
        device_commits,
        attachment,
        session_result,
        _lease_task: lease_task,
        _handshake_memory: handshake_memory,
    })
}

async fn open_subdirectory(file_system: &FileSystem, path: &Path) -> io::Result<Directory> {
    let open = async { file_system.open_directory(file_system.resolve_path(path).await?).await };
    open.await.map_err(|error| io::Error::other(format!("open subdirectory failed: {error} (path={path:?})")))
}

pub(crate) fn describe_mount_error(error: io::Error, mount_point: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("mount failed: {error} (mount_point={mount_point:?})"))
}

impl Mount {
    /// Waits for an external unmount, or unmounts when `shutdown` completes. Then commits and closes the client.
    /// Processes that still have files open after a shutdown get `ENOTCONN`.
    ///
    /// Fails if a lost change has not been reported, or if after `shutdown` the last commit makes no progress for `commit_timeout`.
    pub async fn serve_until(
        mut self,
        shutdown: impl Future<Output = ()>,
        commit_timeout: Duration,
    ) -> io::Result<()> {
        let (state, port, device_commits) =
            (self.state.clone(), self.port.clone(), self.device_commits.clone());
        let shutdown = port.watchdog.failure.run_until_cancelled(shutdown).shared();
        let device_failure = async {
            device_commits.failure.cancelled().await;
            // The end of the session also ends the device.
            if device_commits.session_end.is_cancelled() || !is_connected(port.watchdog.device().as_fd()) {
                std::future::pending().await
            }
        };
        let result = tokio::select! {
            result = &mut self.session_result => {
                result.unwrap_or_else(|_| Err(io::Error::other("the FUSE session thread panicked")))
            }
            signal = shutdown.clone() => signal.ok_or_else(|| io::Error::other("the watchdog could not be restarted")),
            () = device_failure => Err(io::Error::other("the loop device failed, so syncfs would not commit")),
        };
        let deadline = shutdown.then(|_| state.file_system.wait_for_commit_stall(commit_timeout)).shared();
        // Starts the timeout, if `shutdown` has completed.
        deadline.clone().now_or_never();

        let lease = state.file_system.environment().settings.lease;
        // After it has detached the mount, the call may wait for the commit.
        let unmount = timeout(lease, tokio::task::spawn_blocking(self.prepare_unmount())).await;
        state.ttls.close().await;
        state.is_closing.store(true, Ordering::SeqCst);
        let invalidation_result = state.commits.invalidate_open_files(deadline.clone()).await;
        let close_result = state.commits.close_client(deadline).await;
        let _ = timeout(lease, tokio::task::spawn_blocking(move || device_commits.stop())).await;
        match (close_result, state.commits.describe_losses()) {
            (Ok(()), Some(losses)) => return Err(io::Error::other(losses)),
            (Err(error), Some(losses)) => return Err(io::Error::other(format!("{losses}; {error}"))),
            (close_result, None) => close_result?,
        }
        invalidation_result?;
        unmount.map_or(Ok(()), |result| result?).and(result)
    }

    /// Returns a call that blocks. It has no effect if this mount is covered or detached: the connection outlasts
    /// an external unmount while a bind mount or another mount namespace has the file system.
    fn prepare_unmount(&mut self) -> impl FnOnce() -> io::Result<()> + use<> {
        let (attachment, port) = (self.attachment.take(), self.port.clone());
        move || {
            let Some((mount_id, device)) = attachment else { return Ok(()) };
            // The kernel reuses mount ids too.
            let mount_point =
                port.own_mount.find_mount_point(mount_id).filter(|_| is_connected(device.as_fd()));
            let Some(path) = mount_point else { return Ok(()) };
            call_without_descriptors(move || Ok(rustix::mount::unmount(&path, UnmountFlags::DETACH)?))
                .unwrap_or_else(|| Err(io::Error::other("the thread for the unmount failed")))
        }
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.prepare_unmount()() {
            tracing::warn!(%error, "unmount failed");
        }
    }
}
