//! Applies another node's exchange of two directories with submounts to the kernel's cache, in one step.
//!
//! A lookup can move a dentry only to a free name. So a thread of this process repeats the exchange on its own mount, and its
//! RENAME changes no file. A LOOKUP does not say which dentry it revalidates, so none may be started for a dentry that was found
//! before the exchange. The kernel checks the parent's permissions before it finds a dentry, and those requests wait meanwhile.

use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use logmerge_fs::{Error, InodeNumber, Result};
use logmerge_runtime::HashSet;
use rustix::fs::{Mode, OFlags, RenameFlags, renameat_with};
use rustix::io::Errno;
use rustix::mount::{
    FsPickFlags, MountFlags, MountPropagationFlags, UnmountFlags, fsconfig_reconfigure, fsconfig_set_flag,
    fspick, mount_change, mount_remount, unmount,
};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::KernelDirectories;
use super::dentry_paths::RootPath;
use super::move_retries::wait_until;
use super::moved_directories::{Dentry, Location};
use crate::linux::process::list_descendant_threads;
use crate::own_mount::OwnMount;

pub struct DentryExchange {
    /// Whether this process refuses every change, even if the kernel does not.
    is_read_only: bool,
    /// Locked until the system call has returned.
    call_lock: tokio::sync::Mutex<()>,
    /// The inodes whose permission checks wait, or 0.
    blocked_parents: [AtomicU64; 2],
}

impl DentryExchange {
    pub fn new(is_read_only: bool) -> Self {
        Self { is_read_only, call_lock: Default::default(), blocked_parents: Default::default() }
    }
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
    let root = rustix::fs::open(root_path.resolve_path(Path::new("."))?, OFlags::PATH, Mode::empty())?;
    if own_mount.identify_own_inode(&root, "") != Some(own_mount.root()) {
        return Err(io::Error::other("the mount has moved"));
    }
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

impl KernelDirectories {
    /// Call it last in a GETATTR of `inode`, or a GETXATTR of its ACL.
    pub async fn wait_for_dentry_exchange(&self, inode: InodeNumber) {
        let parents = &self.dentry_exchange.blocked_parents;
        let may_reply = || parents.iter().all(|parent| parent.load(Ordering::SeqCst) != inode.0);
        if !may_reply() {
            Box::pin(wait_until(may_reply)).await;
        }
    }

    /// Fails unless each directory now has the other's name.
    pub(super) async fn try_exchange_dentries(
        self: &Arc<Self>,
        dentries: [Dentry; 2],
        deadline: Instant,
    ) -> bool {
        let directories = [dentries[1].0, dentries[0].0];
        for (directory, (_, (parent, name))) in directories.iter().zip(&dentries) {
            let result = self.file_system.lookup_for_walk(*parent, name, false).await;
            if !result.is_ok_and(|entry| entry.attributes.inode == *directory) {
                return false;
            }
        }
        let state = self.clone();
        let exchange = tokio::spawn(async move {
            let _guard = state.dentry_exchange.call_lock.lock().await;
            let result = state.call_exchange(dentries.map(|(_, location)| location)).await;
            state.dentry_exchange.blocked_parents.iter().for_each(|parent| parent.store(0, Ordering::SeqCst));
            if Instant::now() >= deadline {
                state.start_path_updates(HashSet::from_iter(directories));
            }
            result.inspect_err(|error| tracing::info!(%error, "exchanging two dentries failed"))
        });
        matches!(tokio::time::timeout_at(deadline.into(), exchange).await, Ok(Ok(Ok(()))))
    }

    async fn call_exchange(&self, [source, target]: [Location; 2]) -> io::Result<()> {
        let (root_path, locations) = (RootPath::find(&self.own_mount).await?, self.locations.clone());
        let is_read_only = self.dentry_exchange.is_read_only;
        let thread = self.own_mount.clone().run_own_thread(move |own_mount, _| {
            let open_parent = |parent| {
                let path =
                    locations.get_relative_path(own_mount.root(), parent).ok_or(io::ErrorKind::NotFound)?;
                let path = root_path.resolve_path(&path)?.join(".");
                let descriptor = rustix::fs::open(path, OFlags::PATH, Mode::empty())?;
                // On another file system, the call would exchange files.
                match own_mount.identify_own_inode(&descriptor, "") == Some(parent) {
                    true => Ok(descriptor),
                    false => {
                        Err(io::Error::other(format!("another mount covers the directory (inode={parent})")))
                    }
                }
            };
            let open_and_exchange = || -> io::Result<()> {
                let (source_parent, target_parent) = (open_parent(source.0)?, open_parent(target.0)?);
                let exchange = || {
                    renameat_with(&source_parent, &source.1, &target_parent, &target.1, RenameFlags::EXCHANGE)
                };
                Ok(locations.run_as_move(|_| match exchange() {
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

    /// Runs the RENAME of [`Self::try_exchange_dentries`]. `list_callers` returns the threads that may be in a path walk.
    pub async fn prepare_dentry_exchange(
        &self,
        [source, target]: [Location; 2],
        list_callers: impl FnOnce() -> Vec<u32>,
    ) -> Result<()> {
        for (blocked_parent, parent) in self.dentry_exchange.blocked_parents.iter().zip([source.0, target.0])
        {
            blocked_parent.store(parent.0, Ordering::SeqCst);
        }
        // A thread of this process may be about to write the reply to a permission check.
        self.wait_for_threads(list_descendant_threads(vec![std::process::id()])).await;
        self.wait_for_revalidations(list_callers()).await;
        let timeout = self.file_system.environment().settings.lease / 8;
        let guard = tokio::time::timeout(timeout, self.lookup_barrier.block_replies()).await;
        let [first, second] =
            [&source, &target].map(|(parent, name)| self.locations.get_directory(*parent, name));
        if guard.is_err() || first.and(second).is_none() {
            return Err(Error::from_errno(libc::EAGAIN));
        }
        self.locations.record_rename([(first, target), (second, source)]);
        Ok(())
    }
}
