//! Opens an inode of this process's own mount, while a request for that inode is unanswered.
//!
//! The sender of that request may hold a directory's kernel lock, so the walk may only revalidate existing dentries,
//! which takes no lock.
//!
//! - A file gets a temporary second dentry in the **alias directory**, which exists only in the kernel's cache.
//! - A directory has one dentry, and a second name would move it. It is opened by the path that the kernel has cached.
//! - The walk starts at the first path of [`crate::own_mount::mount_paths`] from which it succeeds, or else at the root's file handle.
//!
//! See `journal/permission-refresh.md`.

mod dentry_moves;
pub mod dentry_paths;
pub mod inode_calls;
pub mod mount_paths;
mod page_eviction;
pub mod tlb_barrier;

use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use fuser::{INodeNo, ReplyEntry};
use logmerge_adapter::DirectoryLocations;
use logmerge_adapter::port::{ALIAS_DIRECTORY, GENERATION, InodeUse, RootPath, build_placeholder_attributes};
use logmerge_adapter::sharded::Sharded;
use logmerge_fs::{FileType, InodeNumber, MAX_NAME_BYTES};
use logmerge_runtime::HashMap;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};
use tokio::runtime::Handle;

use crate::linux::blocking::{spawn_thread, spawn_unqueued};
use crate::linux::convert::{from_node_id, to_fuse_attributes};
use crate::own_mount::dentry_paths::enter_root;

/// Too long to be the name of a file. Random, because the kernel shows the cached dentry to any caller that names it.
static ALIAS_DIRECTORY_NAME: LazyLock<String> =
    LazyLock::new(|| format!("{:@<1$x}", RandomState::new().hash_one(()), MAX_NAME_BYTES + 1));
const ALIAS_DIRECTORY_TTL: Duration = Duration::from_secs(u32::MAX as u64);

pub struct OwnMount {
    mount_point: PathBuf,
    root: InodeNumber,
    device: OnceLock<(u32, u32)>,
    /// The threads in [`Self::run_own_thread`].
    pub threads: Sharded<HashMap<u32, Option<InodeUse>>>,
    /// Shared by the walks of [`Self::cache_alias_directory`], which make the mount busy.
    alias_walk_lock: Arc<tokio::sync::RwLock<()>>,
    locations: DirectoryLocations,
    pub lease: Duration,
    runtime: Handle,
}

/// See [`OwnMount::register_child`].
pub struct ChildRegistration<'a> {
    own_mount: &'a OwnMount,
    process_id: u32,
}

impl Drop for ChildRegistration<'_> {
    fn drop(&mut self) {
        self.own_mount.threads.lock_shard(self.process_id).remove(&self.process_id);
    }
}

/// Returns the device and inode numbers. Sends no request for the last component.
pub fn identify_file(directory: impl AsFd, path: impl AsRef<Path>) -> Option<((u32, u32), InodeNumber)> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status = rustix::fs::statx(directory, path.as_ref(), flags, StatxFlags::INO).ok()?;
    Some(((status.stx_dev_major, status.stx_dev_minor), InodeNumber(status.stx_ino)))
}

/// Runs `system_calls`, which access this process's own mount and use no inherited descriptor, on a new thread. The thread
/// gives up its descriptors first: if the process were killed during a call, it would otherwise keep `/dev/fuse` open
/// and wait for its own request forever. Must not be polled on a FUSE thread, whose scheduling policy would be inherited.
/// `system_calls` must wake no task, since that writes to a descriptor. Waits while no thread can be created.
pub async fn run_without_descriptors<T: Send + 'static>(
    system_calls: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    // Pool threads that each waited to create a second thread could use up the limit.
    let thread = spawn_thread(|| close_descriptors_and_call(system_calls)).await;
    spawn_unqueued(|| thread.join().ok()?).await.ok()?
}

/// The blocking form of [`run_without_descriptors`]. Returns `None` if no thread can be created.
pub fn call_without_descriptors<T: Send + 'static>(
    system_calls: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    std::thread::Builder::new().spawn(|| close_descriptors_and_call(system_calls)).ok()?.join().ok()?
}

fn close_descriptors_and_call<T>(system_calls: impl FnOnce() -> T) -> Option<T> {
    // SAFETY: `CLOSE_RANGE_UNSHARE` closes the descriptors only for this thread, which uses none of them.
    (unsafe { libc::syscall(libc::SYS_close_range, 3u32, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } == 0)
        .then(system_calls)
}

pub fn send_alias_directory(reply: ReplyEntry) {
    let attributes = build_placeholder_attributes(ALIAS_DIRECTORY, FileType::Directory, libc::S_IXUSR);
    reply.entry(&ALIAS_DIRECTORY_TTL, &to_fuse_attributes(&attributes), fuser::Generation(GENERATION));
}

impl OwnMount {
    pub fn new(
        mount_point: PathBuf,
        root: InodeNumber,
        lease: Duration,
        locations: DirectoryLocations,
    ) -> Self {
        let (device, threads, alias_walk_lock) = Default::default();
        Self {
            mount_point,
            root,
            device,
            threads,
            alias_walk_lock,
            locations,
            lease,
            runtime: Handle::current(),
        }
    }

    /// The mounted directory.
    pub fn root(&self) -> InodeNumber {
        self.root
    }

    /// Call it directly after mounting.
    pub fn read_device_number(&self, root_path: &Path) -> io::Result<()> {
        let (device, _) = identify_file(CWD, root_path).ok_or(io::ErrorKind::NotConnected)?;
        self.device.get_or_init(|| device);
        Ok(())
    }

    pub fn find_directory_path(&self, directory: InodeNumber) -> Option<PathBuf> {
        self.extend_path(&(self.mount_point.clone(), self.root), directory)
    }

    pub fn is_own_thread(&self, thread_id: u32) -> bool {
        self.threads.lock_shard(thread_id).contains_key(&thread_id)
    }

    /// Makes a child process with one thread count as a thread of this one, until the result is dropped.
    pub fn register_child(&self, process_id: u32, usage: InodeUse) -> ChildRegistration<'_> {
        self.threads.lock_shard(process_id).insert(process_id, Some(usage));
        ChildRegistration { own_mount: self, process_id }
    }

    /// Returns the inode at `path`, if it belongs to this mount.
    pub fn identify_own_inode(&self, directory: impl AsFd, path: impl AsRef<Path>) -> Option<InodeNumber> {
        let (device, inode) = identify_file(directory, path)?;
        // The root has its node id as its inode number until its first GETATTR.
        (self.device.get() == Some(&device)).then(|| from_node_id(INodeNo(inode.0), self.root))
    }

    pub fn is_alias_directory_lookup(&self, thread_id: u32, parent: InodeNumber, name: &OsStr) -> bool {
        parent == self.root && name == ALIAS_DIRECTORY_NAME.as_str() && self.is_own_thread(thread_id)
    }

    /// [`Self::list_start_paths`], and then the root, which becomes the calling thread's working directory.
    fn list_walk_starts(&self, caller_id: u32) -> impl Iterator<Item = (PathBuf, InodeNumber)> {
        let enter = move || enter_root(self.list_start_paths(caller_id).map(|(path, _)| path)).ok();
        (self.list_start_paths(caller_id))
            .chain(std::iter::once_with(enter).flatten().map(|()| (PathBuf::from("."), self.root)))
    }

    /// Extends one of [`Self::list_start_paths`] by the cached names that lead to `target`.
    fn extend_path(&self, (path, start): &(PathBuf, InodeNumber), target: InodeNumber) -> Option<PathBuf> {
        Some(path.iter().chain(&self.locations.get_relative_path(*start, target)?).collect())
    }

    /// Returns an `O_PATH` descriptor if `path` leads to `inode`.
    fn open_expected_inode(
        &self,
        directory: impl AsFd,
        path: impl AsRef<Path>,
        flags: OFlags,
        inode: InodeNumber,
    ) -> Option<OwnedFd> {
        let descriptor =
            rustix::fs::openat(directory, path.as_ref(), OFlags::PATH | flags, Mode::empty()).ok()?;
        (self.identify_own_inode(&descriptor, "")? == inode).then_some(descriptor)
    }

    fn open_alias_directory(&self, start: &(PathBuf, InodeNumber)) -> Option<OwnedFd> {
        let path = self.extend_path(start, self.root)?.join(&*ALIAS_DIRECTORY_NAME);
        self.open_expected_inode(CWD, path, OFlags::empty(), ALIAS_DIRECTORY)
    }

    /// Returns a path that now leads to the root.
    pub async fn find_root_path(self: &Arc<Self>) -> io::Result<PathBuf> {
        let find_path = |state: &Self, _| {
            (state.list_start_paths(0))
                .filter_map(|start| state.extend_path(&start, state.root))
                .find(|path| state.identify_own_inode(CWD, path) == Some(state.root))
                .ok_or_else(|| io::Error::other("no path reaches the root"))
        };
        self.runtime.spawn(self.clone().run_own_thread(find_path)).await?
    }

    /// Creating the alias directory's dentry needs the root's kernel lock. So call this when the kernel has evicted it.
    pub fn cache_alias_directory(self: &Arc<Self>) {
        let guard = self.alias_walk_lock.clone().try_read_owned().ok();
        let walk = self.clone().run_own_thread(|state, _| {
            Ok(state.list_walk_starts(0).any(|start| state.open_alias_directory(&start).is_some()))
        });
        self.runtime.spawn(async move { drop((walk.await, guard)) });
    }

    /// The same, for a mount that only `root_path` reaches yet. Returns when the walk has finished, or after a lease.
    pub async fn cache_alias_directory_at(self: &Arc<Self>, root_path: PathBuf) {
        let walk = (self.clone())
            .run_own_thread(|state, _| Ok(state.open_alias_directory(&(root_path, state.root)).is_some()));
        let _ = tokio::time::timeout(self.lease, walk).await;
    }

    /// Returns when the earlier calls of [`Self::cache_alias_directory`] have finished, or after a lease.
    pub async fn wait_for_alias_walks(&self) {
        let _ = tokio::time::timeout(self.lease, self.alias_walk_lock.write()).await;
    }

    /// Reconfigures the file system with no change, which makes the kernel drop every dentry without a reference.
    /// The kernel also sends a SYNCFS.
    pub async fn drop_unused_dentries(self: &Arc<Self>) -> io::Result<()> {
        let root_path = self.find_root_path().await?;
        let reconfigure = move |state: &Self, _| {
            let _alias_directory = state.open_alias_directory(&(root_path.clone(), state.root));
            let root = state.open_expected_inode(CWD, root_path, OFlags::empty(), state.root);
            let root = root.ok_or_else(|| io::Error::other("the mount has moved"))?;
            Ok(fsconfig_reconfigure(fspick(root, "", FsPickFlags::FSPICK_EMPTY_PATH)?)?)
        };
        self.runtime.spawn(self.clone().run_own_thread(reconfigure)).await?
    }

    /// Calls `use_inode` on a new thread, with an `O_PATH` descriptor of `inode`. `caller_id` is a thread that is using
    /// the inode, or 0. Dropping the future does not stop the thread.
    pub async fn use_kernel_inode<T: Send + 'static>(
        self: &Arc<Self>,
        usage @ InodeUse { inode, .. }: InodeUse,
        caller_id: u32,
        use_inode: impl FnOnce(BorrowedFd<'_>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let run_thread = move |state: &Self, thread_id: u32| {
            state.threads.lock_shard(thread_id).insert(thread_id, Some(usage));
            let (alias_name, mut alias_directory) = (thread_id.to_string(), None);
            let result = state
                .open_inode(inode, caller_id, &alias_name, &mut alias_directory)
                .and_then(|descriptor| use_inode(descriptor.as_fd()));
            // A failed revalidation removes the alias.
            state.threads.lock_shard(thread_id).insert(thread_id, None);
            if let Some(directory) = alias_directory {
                let _ = rustix::fs::statat(directory, alias_name, AtFlags::SYMLINK_NOFOLLOW);
            }
            result
        };
        self.runtime.spawn(self.clone().run_own_thread(run_thread)).await?
    }

    /// `system_calls` receives the id of its thread.
    pub async fn run_own_thread<T: Send + 'static>(
        self: Arc<Self>,
        system_calls: impl FnOnce(&Self, u32) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        // The state owns descriptors, so that thread must not drop the last reference.
        let state = self.clone();
        run_without_descriptors(move || {
            let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
            state.threads.lock_shard(thread_id).insert(thread_id, None);
            let result = system_calls(&state, thread_id);
            state.threads.lock_shard(thread_id).remove(&thread_id);
            result
        })
        .await
        .ok_or_else(|| io::Error::other("the thread for a call on the mount failed"))?
    }

    /// Sets `alias_directory` if it looks up `alias_name` there.
    fn open_inode(
        &self,
        inode: InodeNumber,
        caller_id: u32,
        alias_name: &str,
        alias_directory: &mut Option<OwnedFd>,
    ) -> io::Result<OwnedFd> {
        let open_path = |path| self.open_expected_inode(CWD, path, OFlags::empty(), inode);
        let mut open_alias = |start| {
            alias_directory.is_none().then_some(())?;
            let directory = alias_directory.insert(self.open_alias_directory(&start)?);
            self.open_expected_inode(directory, alias_name, OFlags::NOFOLLOW, inode)
        };
        let descriptor = (self.list_walk_starts(caller_id)).find_map(|start| {
            self.extend_path(&start, inode).and_then(open_path).or_else(|| open_alias(start))
        });
        let open_covered_directory = || {
            let path = self.locations.get_relative_path(self.root, inode)?;
            let root_path = RootPath::Covered(vec![self.list_start_paths(caller_id).next()?.0]);
            let descriptor = self.open_path(&root_path, &path).ok()?;
            (self.identify_own_inode(&descriptor, "")? == inode).then_some(descriptor)
        };
        descriptor
            .or_else(open_covered_directory)
            .or_else(|| alias_directory.is_none().then(|| open_path(self.find_mapping_path(inode)?))?)
            .ok_or_else(|| {
                io::Error::other(format!("no path reaches the inode (inode={inode}, caller_id={caller_id})"))
            })
    }
}
