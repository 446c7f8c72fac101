//! The system calls that make the kernel move or exchange the dentries of directories.

use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_adapter::port::{Location, MoveError, RootPath};
use logmerge_fs::{InodeNumber, MAX_NAME_BYTES};
use rustix::fs::{RenameFlags, renameat_with};
use rustix::io::Errno;
use rustix::mount::{
    FsPickFlags, MountFlags, MountPropagationFlags, UnmountFlags, fsconfig_reconfigure, fsconfig_set_flag,
    fspick, mount_change, mount_remount, unmount,
};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::{OwnMount, run_without_descriptors};

const LOOKUP_RETRY_INTERVAL: Duration = Duration::from_millis(1);

fn get_thread_id() -> u32 {
    rustix::thread::gettid().as_raw_pid() as u32
}

/// Returns when the kernel has applied the running renames in the parent of `path`. A revalidation takes no lock, so it could
/// confirm a dentry that such a rename then moves away. The lookup of an invalid name takes the lock, and sends no message.
fn wait_for_parent_lock(own_mount: &OwnMount, root_path: &RootPath, path: &Path) {
    let _ = own_mount.open_path(root_path, &path.with_file_name("_".repeat(MAX_NAME_BYTES + 1)));
}

/// Runs `call` in a mount namespace of its own, in which the mount is writable.
/// The superblock is writable meanwhile, but each other mount has a read-only flag of its own.
fn call_with_writable_mount(
    own_mount: &OwnMount,
    root_path: &RootPath,
    call: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    // SAFETY: no descriptor is unshared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
    let root = own_mount.open_path(root_path, Path::new(""))?;
    let restoration = fspick(&root, "", FsPickFlags::FSPICK_EMPTY_PATH)?;
    fsconfig_set_flag(&restoration, "ro")?;
    // This fails for a mount of another namespace.
    let flags = MountFlags::NODEV | MountFlags::NOSUID | MountFlags::NOATIME;
    mount_remount(format!("/proc/thread-self/fd/{}", root.as_raw_fd()), flags, "")?;
    let result = call();
    if let Err(error) = fsconfig_reconfigure(restoration) {
        tracing::info!(%error, "making the superblock read-only failed");
    }
    result
}

/// Gives the calling thread a mount namespace of its own, without the mounts below its root.
fn enter_empty_namespace() -> rustix::io::Result<()> {
    // SAFETY: no descriptor is unshared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
    // Otherwise the unmount would propagate to other namespaces.
    mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE)?;
    unmount("/", UnmountFlags::DETACH)
}

impl OwnMount {
    pub async fn find_root(self: &Arc<Self>) -> io::Result<RootPath> {
        if let Ok(path) = self.find_root_path().await {
            return Ok(RootPath::Direct(path));
        }
        let list_paths = |state: &OwnMount, _| Ok(state.list_start_paths(0).map(|(path, _)| path).collect());
        tokio::spawn(self.clone().run_own_thread(list_paths)).await?.map(RootPath::Covered)
    }

    /// Looks up `path` on this process's own mount until the kernel has moved its dentry. Returns the inode that it names.
    pub async fn move_dentry(
        self: &Arc<Self>,
        root_path: RootPath,
        path: PathBuf,
        timeout: Duration,
    ) -> Result<InodeNumber, MoveError> {
        let (state, deadline) = (self.clone(), Instant::now() + timeout);
        let repeat_lookup = move |own_mount: &Self, thread_id| loop {
            wait_for_parent_lock(own_mount, &root_path, &path);
            let result = own_mount.open_path(&root_path, &path);
            if let Some(dentry) =
                own_mount.locations.finish_move_attempt(thread_id, !matches!(result, Err(Errno::STALE)))
            {
                break Err(MoveError::Blocked(dentry));
            }
            match result {
                Err(Errno::STALE) if Instant::now() < deadline => std::thread::sleep(LOOKUP_RETRY_INTERVAL),
                Ok(descriptor) => {
                    break own_mount.identify_own_inode(descriptor, "").ok_or(MoveError::Failed);
                }
                Err(Errno::NOENT | Errno::NOTDIR) => break Err(MoveError::NotFound),
                Err(_) => break Err(MoveError::Failed),
            }
        };
        let lookup = tokio::spawn(async move {
            // The state owns descriptors, so that thread must not drop the last reference.
            let own_mount = state.clone();
            run_without_descriptors(move || {
                let thread_id = get_thread_id();
                own_mount.locations.run_as_move(thread_id, || repeat_lookup(&own_mount, thread_id))
            })
            .await
        });
        let Ok(Ok(Some(result))) = tokio::time::timeout(timeout, lookup).await else {
            return Err(MoveError::Failed);
        };
        result
    }

    pub async fn exchange_dentries(
        self: &Arc<Self>,
        [source, target]: [Location; 2],
        is_read_only: bool,
    ) -> io::Result<()> {
        let (root_path, locations) = (self.find_root().await?, self.locations.clone());
        let thread = self.clone().run_own_thread(move |own_mount, _| {
            let open_parent = |parent| {
                let path =
                    locations.get_relative_path(own_mount.root(), parent).ok_or(io::ErrorKind::NotFound)?;
                let descriptor = own_mount.open_path(&root_path, &path)?;
                match own_mount.identify_own_inode(&descriptor, "") == Some(parent) {
                    true => Ok(descriptor),
                    false => Err(io::Error::other(format!("the directory has moved (inode={parent})"))),
                }
            };
            let open_and_exchange = || -> io::Result<()> {
                let (source_parent, target_parent) = (open_parent(source.0)?, open_parent(target.0)?);
                let exchange = || {
                    renameat_with(&source_parent, &source.1, &target_parent, &target.1, RenameFlags::EXCHANGE)
                };
                Ok(locations.run_as_move(get_thread_id(), || match exchange() {
                    // One of the two is a mount point in this thread's namespace.
                    Err(Errno::BUSY) => enter_empty_namespace().and_then(|()| exchange()),
                    result => result,
                })?)
            };
            match open_and_exchange() {
                Err(error) if is_read_only && error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                    call_with_writable_mount(own_mount, &root_path, open_and_exchange)
                }
                result => result,
            }
        });
        thread.await
    }
}
