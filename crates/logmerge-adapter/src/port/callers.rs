//! What a request omits about the thread that has sent it, and whether a thread has run since a reply.

use std::io;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::stream::BoxStream;
use logmerge_fs::{Bytes, Caller, Credentials, InodeNumber};

/// The default is that of a thread that has exited.
#[derive(Clone, Copy, Default)]
pub struct ThreadStatus {
    pub process_id: Option<u32>,
    pub is_runnable: bool,
    pub has_fatal_signal: bool,
    pub has_cap_fowner: bool,
    pub has_cap_fsetid: bool,
}

/// The kernel code that has sent a request.
#[derive(Clone, Copy, PartialEq)]
pub enum KernelPath {
    /// A GETATTR that is needed only for a permission check.
    PermissionCheck,
    /// A GETATTR for a directory within a path.
    PathWalk,
    Stat,
    /// The check of a hard link's source.
    Link,
    /// The check of `inotify_add_watch`, after its path walk.
    AddWatch,
    /// The LOOKUP of a name that `mkdir`, `mknod`, `symlink` or `link` is about to create.
    NameCreation,
    /// The permission check of a creation, removal or rename, after all of its lookups.
    NameChangeCheck,
    /// The LOOKUP for an existing dentry.
    Revalidation,
    /// The LOOKUP of a file handle by overlayfs.
    OverlayLookup,
}

pub trait KernelStack: Send {
    /// `true` is evidence, and `false` is none.
    fn is_in(&self, path: KernelPath) -> bool;
}

#[derive(Clone, Copy, PartialEq)]
pub enum Call {
    Chown,
    /// One of the common calls that resolve a path and rename nothing, by an ordinary thread.
    PathLookup,
    Rename,
    Sync,
    /// A `fallocate` with `FALLOC_FL_ZERO_RANGE`.
    ZeroRange,
}

/// What a thread must have done since a reply.
#[derive(Clone, Copy)]
pub enum Progress {
    AppliedReply,
    /// It has also dropped the pages that the reply has made outdated.
    AppliedResize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum WriteOrigin {
    Append,
    /// A write at an offset that the caller has given.
    Offset,
    /// A write at the file position.
    Position,
    InlineIoUring,
    /// `/proc` does not show the call.
    Untraceable,
    /// A worker of `io_uring`, or one of several possible senders.
    Unknown,
}

/// The `l_start` and `l_len` of a `struct flock` with `SEEK_END`.
#[derive(Clone, Copy)]
pub struct EndRelativeRange {
    pub start: i64,
    pub length: i64,
}

/// How the caller of `fcntl` has given the range of its lock.
pub enum LockRange {
    Unknown,
    Absolute,
    EndRelative(EndRelativeRange),
}

/// The `thread_id` of a method that returns a stack or examines a system call is waiting for a reply.
#[async_trait]
pub trait Callers {
    fn read_status(&self, thread_id: u32) -> ThreadStatus;
    fn read_credentials(&self, caller: Caller) -> Credentials;
    /// Whether the thread is in this process's user namespace, or one with the same user ids.
    fn has_own_user_ids(&self, thread_id: u32) -> bool;
    fn is_kernel_thread(&self, thread_id: u32) -> bool;
    /// Whether the thread is a worker of `io_uring`.
    fn is_io_worker(&self, thread_id: u32) -> bool;
    fn is_sleeping_uninterruptibly(&self, thread_id: u32) -> bool;
    fn is_umount_program(&self, thread_id: u32) -> bool;
    /// The thread's `RLIMIT_FSIZE`, if that is finite.
    fn read_file_size_limit(&self, thread_id: u32) -> Option<u64>;
    /// The value of `fs.protected_regular`. See `proc_sys_fs(5)`.
    fn read_protection_level(&self) -> u8;
    /// Whether `fs.protected_hardlinks` is set.
    fn are_hard_links_protected(&self) -> bool;
    fn send_signal(&self, thread_id: u32, signal: i32);

    /// May return `None` while the thread is still on its CPU.
    fn read_request_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>>;
    /// The same, once the thread has left its CPU.
    async fn wait_for_request_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>>;
    /// The same, for the sender of a LOOKUP.
    async fn wait_for_lookup_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>>;

    /// Returns `None` if the thread's system call is unknown.
    async fn is_calling(&self, thread_id: u32, call: Call) -> Option<bool>;
    /// The number, arguments and stack pointer of the system call.
    async fn read_call_registers(&self, thread_id: u32) -> Option<String>;
    async fn read_lock_range(&self, thread_id: u32) -> LockRange;
    /// Whether the thread is known to be in a write of one buffer.
    async fn is_in_unvectored_write(&self, thread_id: u32) -> bool;
    async fn identify_write(&self, thread_id: u32, inode: InodeNumber, open_flags: i32) -> WriteOrigin;
    /// Whether the thread is known to have asked for the truncation to `size_bytes`.
    async fn is_explicit_truncation(&self, thread_id: u32, inode: InodeNumber, size_bytes: u64) -> bool;
    /// If the buffer of a direct READ at `offset` is a shared mapping, stores `slices` there. An invalidation could lose the reply.
    async fn copy_to_mapped_buffer(
        &self,
        thread_id: u32,
        inode: InodeNumber,
        offset: u64,
        slices: &[Bytes],
    ) -> io::Result<()>;

    /// Probes at each `interval` until the thread has made `progress`, or `condition` is false.
    async fn wait_for_progress(
        &self,
        thread_id: u32,
        progress: Progress,
        interval: Duration,
        condition: &(dyn Fn() -> bool + Sync),
    );
    /// Probes once for each item. Ends when the thread has finished the path walks of the call that has `registers`, which are
    /// from [`Self::read_call_registers`].
    fn probe_walk(&self, thread_id: u32, registers: Option<String>) -> BoxStream<'static, ()>;
    /// Probes at each `interval` until the thread is exiting or has a fatal signal. An exiting thread sends no INTERRUPT.
    async fn wait_until_exiting(&self, thread_id: u32, interval: Duration);

    /// Returns when each of `thread_ids` has slept or used CPU time, or after `timeout`.
    async fn wait_for_threads(&self, thread_ids: Vec<u32>, timeout: Option<Duration>);
    /// Gives CPU time to those of `thread_ids` that are runnable and make no progress, and then pauses.
    async fn boost_delayed_threads(&self, thread_ids: Vec<u32>);
    /// The threads of this process and of its descendants. Blocks.
    fn list_own_threads(&self) -> Vec<u32>;
    async fn list_all_threads(&self) -> Vec<u32>;
    /// The threads of the host that may use `inode`, or any file, and have made no progress during a scan that started after `start_time`.
    async fn list_delayed_users(&self, inode: Option<InodeNumber>, start_time: Instant) -> Vec<u32>;
}
