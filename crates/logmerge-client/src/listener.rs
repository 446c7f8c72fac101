//! Callbacks from the client to the file system layer.

use async_trait::async_trait;
use logmerge_format::InodeNumber;

/// The client holds none of its mutexes during a call.
#[async_trait]
pub trait ClientListener: Send + Sync {
    /// Called before the locks on `inodes`, which are open here, are released or downgraded. Until it returns,
    /// operations on them still run, and what they write is committed before the release. Also called, with
    /// every open inode, when the lease expires and after a fence; operations then wait for the session.
    async fn invalidate_inodes(&self, inodes: Vec<InodeNumber>);

    /// Called before any operation runs under the new client id. Every pending
    /// [`TransactionHandle`](crate::TransactionHandle) is already `Lost`.
    fn handle_fence(&self, lost_advisory_locks: Vec<crate::AdvisoryLock>);

    /// The leader asks this client to delete the orphans that nobody has open. Calls do not overlap.
    async fn sweep_orphans(&self);
}
