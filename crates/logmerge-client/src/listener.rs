//! Callbacks from the client to the file system layer.

use async_trait::async_trait;
use logmerge_format::{InodeNumber, InodeValue};
use logmerge_rpc::messages::SweepPermit;

/// The client holds none of its mutexes during a call.
#[async_trait]
pub trait ClientListener: Send + Sync {
    /// Called before the locks on `inodes` are restricted to `retained`, for the inodes that have had a stronger
    /// [`lock_for_listener`](crate::Operation::lock_for_listener). Until it returns, other operations on them still run, and
    /// what they write is committed before the release. It must not wait for another client. Also called after a fence.
    async fn invalidate_inodes(&self, inodes: Vec<InodeNumber>, retained: Option<crate::LockMode>);

    /// Called before the client registers again. No operation runs until [`Self::handle_replay`] has returned.
    fn handle_fence(&self);

    /// Called after one or more fences, when every earlier [`TransactionHandle`](crate::TransactionHandle) is committed or lost.
    fn handle_replay(&self, _report: &crate::ReplayReport) {}

    /// Writes `data` at the end of `inode`, for an operation that has called [`declare_append`](crate::Operation::declare_append).
    /// Returns `None` if it fails or is blocked.
    fn repeat_append(
        &self,
        _operation: &mut crate::Operation<'_>,
        _inode: InodeNumber,
        _data: bytes::Bytes,
    ) -> Option<()> {
        None
    }

    /// Called in a replay, after an operation has given the existing `inode` a name in `directory`. The projects of both can have
    /// changed since the fence. `old_value` is the inode before that operation. Returns `None` if it fails or is blocked.
    fn repeat_project_update(
        &self,
        _operation: &mut crate::Operation<'_>,
        _inode: InodeNumber,
        _old_value: &InodeValue,
        _directory: InodeNumber,
    ) -> Option<()> {
        Some(())
    }

    /// Called after a fence, before any operation runs, with the advisory locks that this client could not reclaim.
    fn handle_lost_locks(&self, _locks: &[crate::AdvisoryLock]) {}

    /// Called after a fence, before any operation runs, if the cluster may have lost any of this client's commits up to `_last_sequence`.
    fn handle_lost_commits(&self, _last_sequence: logmerge_format::Sequence) {}

    /// The leader asks this client to delete the orphans that nobody has open. Calls do not overlap. See
    /// [`Client::check_sweep_permit`](crate::Client::check_sweep_permit).
    async fn sweep_orphans(&self, permit: SweepPermit);

    /// Returns when the advisory locks on `inodes` of every file that has been closed so far are released.
    async fn finish_closes(&self, _inodes: Vec<InodeNumber>) {}

    /// Calls can overlap.
    async fn handle_inode_event(&self, _event: crate::InodeEvent) {}
}
