//! Everything that the adapter knows of the kernel. A mount implements these traits with system calls, and a test with a model.
//!
//! A method that is not `async` does not wait for a reply of the adapter, unless it says so.

mod callers;
mod lease;
mod messages;
mod notifier;
mod own_mount;

use std::time::Duration;

pub use self::callers::{
    Call, Callers, EndRelativeRange, KernelPath, KernelStack, LockRange, Progress, ThreadStatus, WriteOrigin,
};
pub use self::lease::{MAX_TTL_COUNT, Watchdog, WatchedFile, run_until_expiry, wait_for_lease};
pub use self::messages::{
    CancellableReply, FMODE_EXEC, FileHandle, GENERATION, OpenFlags, OpenMode, RequestId, SeekTarget,
    WriteRequest, build_placeholder_attributes,
};
pub use self::notifier::{NotificationWait, Notifier, PageNotification, UNBOUNDED_BYTES};
pub use self::own_mount::{
    ALIAS_DIRECTORY, Dentry, InodeUse, LOCK_XATTR_NAME, Location, MoveError, OwnMount, PageCommand,
    RefreshedFields, RootPath,
};

/// For the conditions whose change no request reports.
pub const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub trait Port: Callers + Notifier + OwnMount + Watchdog + Send + Sync {}

impl<T: Callers + Notifier + OwnMount + Watchdog + Send + Sync> Port for T {}
