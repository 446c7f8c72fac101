//! System calls of this process on its own mount. Each runs on an **own thread**, whose requests the adapter then receives.
//!
//! An own thread reaches a directory by its cached path, and a file by a temporary second dentry in the **alias directory**, which
//! exists only in the kernel's cache. See `journal/permission-refresh.md`.

use std::ffi::OsString;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use async_trait::async_trait;
use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;

/// The root is the only inode of its group.
pub const ALIAS_DIRECTORY: InodeNumber = InodeNumber(2);

/// The kernel checks no permission for this namespace, and no inode can have such an xattr.
pub const LOCK_XATTR_NAME: &str = "system.logmerge.lock";

#[derive(Clone, Copy)]
pub struct InodeUse {
    /// The inode that the thread's alias names.
    pub inode: InodeNumber,
    /// Whether the kernel is to apply the attributes in the replies to the thread.
    pub is_refresh: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum PageCommand {
    /// Maps and unmaps the file.
    Barrier,
    /// Drops the page at `offset`. Fails with `EBUSY` unless it was cached and had no other reference.
    Evict { offset: u64 },
}

#[derive(Clone, PartialEq)]
pub enum RootPath {
    Direct(PathBuf),
    /// No path leads to the root. These lead to other inodes of the mount.
    Covered(Vec<PathBuf>),
}

/// A parent directory and a name in it.
pub type Location = (InodeNumber, OsString);
/// A directory, and the location of its dentry.
pub type Dentry = (InodeNumber, Location);

pub enum MoveError {
    /// A name in the new path still has the dentry of a directory with submounts.
    Blocked(Dentry),
    NotFound,
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RefreshedFields {
    /// Until the kernel's copy has the mode and owner of a reply.
    Permissions,
    /// Until the kernel's link count is at least 2.
    LinkCount,
}

/// A `caller_id` is a thread that is using the inode, or 0. Dropping a future does not stop its own thread.
#[async_trait]
pub trait OwnMount {
    /// The mounted directory.
    fn root(&self) -> InodeNumber;
    /// The path of `directory` below the original mount point, according to the kernel's dentries.
    fn find_directory_path(&self, directory: InodeNumber) -> Option<PathBuf>;
    fn is_own_thread(&self, thread_id: u32) -> bool;
    fn get_use(&self, thread_id: u32) -> Option<InodeUse>;
    /// Whether some use of `inode` is a refresh.
    fn is_refreshing(&self, inode: InodeNumber) -> bool;
    /// Returns when the adapter has started every request that the kernel has queued so far. The future must not be dropped.
    async fn wait_for_queued_requests(&self);

    /// Repeats a GETATTR, for at most a quarter of the lease.
    async fn refresh_inode(
        &self,
        inode: InodeNumber,
        caller_id: u32,
        fields: RefreshedFields,
    ) -> io::Result<()>;
    /// Repeats a GETATTR a few times, until the kernel has applied it. Returns the kernel's size.
    async fn refresh_size(&self, inode: InodeNumber, caller_id: u32) -> io::Result<u64>;
    async fn read_cached_size(&self, inode: InodeNumber, caller_id: u32) -> io::Result<u64>;
    /// Sends a SETATTR that changes nothing. Its reply sets the size between two writes.
    async fn request_assignment(&self, inode: InodeNumber, caller_id: u32) -> io::Result<()>;
    /// Sends a REMOVEXATTR of [`LOCK_XATTR_NAME`], which shows that the earlier holders of the inode's kernel lock have left.
    async fn lock_and_unlock_inode(&self, inode: InodeNumber) -> io::Result<()>;
    /// Has the modified pages written back, and kept. Fails with `WouldBlock` if opening the file would break an `F_SETLEASE`.
    async fn sync_pages(&self, inode: InodeNumber, open_timeout: Duration) -> io::Result<()>;
    /// The future must not be dropped.
    async fn run_page_command(&self, inode: InodeNumber, command: PageCommand) -> io::Result<()>;
    /// Evicts the pages of all open files after the connection has been aborted.
    async fn evict_pages(&self);

    /// Starts a walk that creates the alias directory's dentry, which needs the root's kernel lock.
    fn cache_alias_directory(&self);
    /// Returns when those walks have finished, or after a lease.
    async fn wait_for_alias_walks(&self);
    /// Makes the kernel drop every dentry without a reference.
    async fn drop_unused_dentries(&self) -> io::Result<()>;
    async fn find_root_path(&self) -> io::Result<RootPath>;
    /// Looks up `path` once, for at most `timeout`.
    async fn lookup_path(&self, root_path: RootPath, path: PathBuf, timeout: Duration);
    /// Looks up `path` until the kernel has moved its dentry. Returns the inode that it names. The thread is a move thread of the
    /// mount's `DirectoryLocations`, and no own thread.
    async fn move_dentry(
        &self,
        root_path: RootPath,
        path: PathBuf,
        timeout: Duration,
    ) -> Result<InodeNumber, MoveError>;
    /// Calls `rename` with `RENAME_EXCHANGE`, on an own thread that is also a move thread.
    async fn exchange_dentries(&self, locations: [Location; 2]) -> io::Result<()>;

    /// Of all processes.
    async fn list_working_directories(&self) -> HashSet<InodeNumber>;
    /// The inodes that have a descriptor in some process. `None` during the shutdown.
    async fn list_descriptor_inodes(&self) -> Option<HashSet<InodeNumber>>;
    /// The mount points within this file system, relative to its root, in all mount namespaces. `None` if they are unknown. Blocks.
    fn list_submount_paths(&self) -> Option<Vec<PathBuf>>;
}
