//! Notifications, which change the kernel's caches without a request.

use async_trait::async_trait;
use logmerge_fs::InodeNumber;

/// A size that stands for any size, so that every access sends a request. Its low 32 bits are 0.
pub const UNBOUNDED_BYTES: u64 = (1 << 63) - (1 << 48);

/// A notification that waits for locked pages.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PageNotification {
    /// Writes back and drops pages. A `length` of 0 extends to the end of the file.
    DropPages { offset: u64, length: u64 },
    /// See [`Notifier::raise_size`].
    RaiseSize { size_bytes: u64 },
}

pub enum NotificationWait {
    UntilFinished,
    /// Also ends at a locked page, whose request may be waiting for the caller. The notification then continues.
    UntilBlocked,
}

#[async_trait]
pub trait Notifier {
    /// Makes the kernel forget the ACLs of `inode`, and discard the attributes and ACLs in the replies to earlier requests.
    /// Returns whether the kernel has the inode.
    fn invalidate_attributes(&self, inode: InodeNumber) -> bool;

    /// Makes the kernel's size at least `size_bytes`, which must not be 0, and makes the kernel discard the attributes of
    /// every reply that it has not applied. Afterward, blocks while the last page is locked.
    fn raise_size(&self, inode: InodeNumber, size_bytes: u64);

    /// Calls `finish` directly after the end of the notification, even if the future has been dropped by then.
    async fn notify_pages(
        &self,
        inode: InodeNumber,
        notification: PageNotification,
        wait: NotificationWait,
        finish: Box<dyn FnOnce() + Send>,
    );

    fn supports_expiry(&self) -> bool;

    /// Ends the TTL of a dentry, for which it needs the parent's kernel lock. Returns `false` if the kernel cannot.
    async fn expire_entry(&self, location: super::Location) -> bool;

    fn supports_pruning(&self) -> bool;

    /// Evicts those of `inodes` that are unused, in that order, and frees their pages.
    async fn prune_inodes(&self, inodes: Vec<InodeNumber>);
}
