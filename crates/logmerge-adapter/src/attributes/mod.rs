//! The permissions, link counts and ACLs that the kernel may have, and their refreshes.

mod directory_times;
mod evicted_owners;
mod link_counts;
mod permission_refresh;
mod reported_times;

use std::sync::Arc;

use async_trait::async_trait;
use logmerge_fs::{Attributes, FileSystem, InodeNumber};

use self::directory_times::DirectoryTimePolicy;
use self::link_counts::PendingRemovals;
pub use self::link_counts::RemovalGuard;
use self::permission_refresh::KernelPermissions;
use self::reported_times::ReportedTimes;
use crate::port::Port;

/// The SETATTR and LINK replies that the kernel has yet to apply, which it then does even over a refresh.
#[async_trait]
pub trait PendingAssignments: Send + Sync {
    /// Returns when the kernel has applied each one for `inode` that was prepared before the call.
    async fn wait_for_assignments(&self, inode: InodeNumber);

    /// Whether the kernel is known to have applied the last one for `inode`. Call it in a LOOKUP or GETATTR of `thread_id`.
    async fn probe_assignment(&self, inode: InodeNumber, thread_id: u32) -> bool;
}

/// Each `caller` argument acts for the thread that sent the request.
pub struct KernelAttributes {
    file_system: FileSystem,
    assignments: Arc<dyn PendingAssignments>,
    port: Arc<dyn Port>,
    pub directory_time_policy: DirectoryTimePolicy,
    pub permissions: KernelPermissions,
    pub reported_times: ReportedTimes,
    pending_removals: Arc<PendingRemovals>,
}

impl KernelAttributes {
    pub fn new(
        file_system: FileSystem,
        assignments: Arc<dyn PendingAssignments>,
        port: Arc<dyn Port>,
    ) -> Self {
        let (directory_time_policy, permissions, reported_times, pending_removals) = Default::default();
        Self {
            file_system,
            assignments,
            port,
            directory_time_policy,
            permissions,
            reported_times,
            pending_removals,
        }
    }

    /// Keeps the kernel from caching the ACL in a GETXATTR reply, or its absence, which has no TTL (I10).
    pub async fn prepare_acl_reply(&self, caller: &FileSystem, inode: InodeNumber) {
        if !self.port.is_own_thread(caller.caller().id) {
            Box::pin(self.wait_for_own_threads(inode)).await;
        }
        self.port.invalidate_attributes(inode);
    }

    /// Called before each OPEN and OPENDIR reply. A `chown` since the lookup has not notified this node.
    pub async fn prepare_open_reply(&self, thread_id: u32, attributes: Attributes) {
        self.refresh_permissions(thread_id, &attributes, false).await;
    }
}
