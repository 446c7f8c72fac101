//! Replies with attributes, whose size, permissions and link count the kernel applies together or discards together.

mod changes;
mod directory_times;
mod evicted_owners;
mod link_counts;
mod permission_refresh;

use std::sync::Arc;

use logmerge_fs::{Attributes, FileSystem, InodeNumber, Result};

pub use self::changes::AssignmentReply;
use self::directory_times::DirectoryTimePolicy;
use self::link_counts::PendingRemovals;
pub use self::link_counts::RemovalGuard;
use self::permission_refresh::KernelPermissions;
use crate::file_cache::{AttributeUse, RequestGuard};
use crate::files::OpenFiles;
use crate::port::{CancellableReply, FileHandle, Port, RequestId};

/// The contents of a reply to LOOKUP, GETATTR or CREATE. Must be dropped after that has been written.
pub struct AttributeReply {
    pub attributes: Attributes,
    _guard: Option<RequestGuard>,
}

impl AttributeReply {
    pub fn new(attributes: Attributes) -> Self {
        Self { attributes, _guard: None }
    }
}

/// Each `caller` argument acts for the thread that sent the request.
pub struct KernelAttributes {
    file_system: FileSystem,
    files: Arc<OpenFiles>,
    port: Arc<dyn Port>,

    directory_time_policy: DirectoryTimePolicy,
    permissions: KernelPermissions,
    pending_removals: Arc<PendingRemovals>,
}

impl KernelAttributes {
    pub fn new(file_system: FileSystem, files: Arc<OpenFiles>, port: Arc<dyn Port>) -> Self {
        let (directory_time_policy, permissions, pending_removals) = Default::default();
        Self { file_system, files, port, directory_time_policy, permissions, pending_removals }
    }

    /// Called before each GETXATTR reply with an ACL, or with its absence. The kernel would cache that without a time limit (I10).
    pub async fn prepare_acl_reply(&self, caller: &FileSystem, inode: InodeNumber) {
        if !self.port.is_own_thread(caller.caller().id) {
            Box::pin(self.wait_for_own_threads(inode)).await;
        }
        self.port.invalidate_attributes(inode);
    }

    /// Runs a GETATTR.
    pub async fn get_attributes(&self, caller: &FileSystem, inode: InodeNumber) -> Result<AttributeReply> {
        let thread_id = caller.caller().id;
        let usage = match self.port.get_use(thread_id) {
            Some(usage) if !usage.is_refresh => AttributeUse::OwnLookup,
            _ if self.port.is_own_thread(thread_id) => AttributeUse::OwnRefresh,
            _ => AttributeUse::Stat,
        };
        self.read_attributes(caller, inode, usage).await
    }

    pub async fn read_attributes(
        &self,
        caller: &FileSystem,
        inode: InodeNumber,
        usage: AttributeUse,
    ) -> Result<AttributeReply> {
        let (mut attributes, is_complete) = caller.get_attributes_for_walk(inode, false).await?;
        if !is_complete
            && usage == AttributeUse::Stat
            && self.directory_time_policy.should_lock_time(inode, caller, &*self.port)
        {
            (attributes, _) = caller.get_attributes_for_walk(inode, true).await?;
        }
        let mut reply = AttributeReply::new(attributes);
        self.prepare_reply(caller.caller().id, &mut reply, usage, true).await;
        Ok(reply)
    }

    /// Called before each LOOKUP or GETATTR reply. `is_reachable` is false if the reply may create the inode's only dentry.
    pub async fn prepare_reply(
        &self,
        thread_id: u32,
        reply: &mut AttributeReply,
        usage: AttributeUse,
        is_reachable: bool,
    ) {
        if !self.files.caches.try_cache_attributes(&reply.attributes) {
            self.permissions.track_inode(reply.attributes.inode);
            reply._guard = Box::pin(self.files.caches.prepare_uncached_attributes(
                &mut reply.attributes,
                usage,
                thread_id,
            ))
            .await;
        }
        self.prune_evicted_owners();
        if is_reachable {
            self.refresh_permissions(thread_id, &reply.attributes, true).await;
        } else {
            // The GETATTR of the next permission check runs the refresh.
            self.permissions.record_reply(&reply.attributes);
        }
        self.protect_link_count(thread_id, reply, true).await;
    }

    /// Called before each CREATE and TMPFILE reply.
    pub async fn prepare_creation_reply(&self, thread_id: u32, reply: &mut AttributeReply) {
        self.prune_evicted_owners();
        self.permissions.record_reply(&reply.attributes);
        self.protect_link_count(thread_id, reply, false).await;
    }

    /// Called before each OPEN and OPENDIR reply. A `chown` since the lookup has not notified this node.
    pub async fn prepare_open_reply(&self, thread_id: u32, attributes: Attributes) {
        self.refresh_permissions(thread_id, &attributes, false).await;
    }

    /// Answers a GETATTR with a handle. The watchdog leaves the kernel's size unchanged for at least 1/8 of the lease after the
    /// reply, wherever this process is stopped.
    pub async fn send_true_size(
        &self,
        caller: &FileSystem,
        request_id: RequestId,
        inode: InodeNumber,
        handle: FileHandle,
    ) -> Result<()> {
        let (thread_id, mut is_sent) = (caller.caller().id, false);
        while !is_sent {
            let phase = self.port.get_phase();
            let read_attributes = async {
                let guard = self.files.prepare_size_read(handle, thread_id).await?;
                Ok((self.read_attributes(caller, inode, AttributeUse::SizeRead).await?, guard))
            };
            let result: Result<_> = read_attributes.await;
            if result.is_err() {
                // An open file that was deleted during a fence gives `EIO`, not `ESTALE`.
                self.files.get_file(caller, handle)?.get_size().await?;
            }
            let (reply, _guard) = result?;
            is_sent =
                self.port.try_send_reply(phase, request_id, CancellableReply::Attributes(&reply.attributes));
        }
        Ok(())
    }
}
