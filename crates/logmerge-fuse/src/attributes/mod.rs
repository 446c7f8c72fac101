//! Replies with attributes, whose size, permissions and link count the kernel applies together or discards together.

mod changes;
mod directory_times;
mod link_counts;
mod permission_refresh;

use std::sync::Arc;
use std::time::Duration;

use fuser::{FileHandle, RequestId};
use logmerge_fs::{Attributes, CachePermit, FileSystem, InodeNumber, Result};

pub use self::changes::AssignmentReply;
use self::directory_times::DirectoryTimePolicy;
use self::link_counts::PendingRemovals;
pub use self::link_counts::RemovalGuard;
use self::permission_refresh::KernelPermissions;
use crate::file_cache::{AttributeUse, RequestGuard};
use crate::files::OpenFiles;
use crate::linux::encoded_reply::EncodedReply;
use crate::metadata_cache::KernelMetadataCache;
use crate::own_mount::OwnMount;
use crate::watchdog::Watchdog;

/// The contents of a reply to LOOKUP, GETATTR or CREATE. Must be dropped after that has been written.
pub struct AttributeReply {
    pub attributes: Attributes,
    pub permit: CachePermit,
    _guard: Option<RequestGuard>,
}

impl AttributeReply {
    pub fn new(attributes: Attributes, permit: CachePermit) -> Self {
        Self { attributes, permit, _guard: None }
    }

    pub fn without_permit(attributes: Attributes) -> Self {
        Self::new(attributes, CachePermit::default())
    }
}

/// Each `caller` argument acts for the thread that sent the request.
pub struct KernelAttributes {
    files: Arc<OpenFiles>,
    metadata_cache: Arc<KernelMetadataCache>,
    own_mount: Arc<OwnMount>,
    watchdog: Arc<Watchdog>,
    directory_time_policy: DirectoryTimePolicy,
    permissions: KernelPermissions,
    pending_removals: Arc<PendingRemovals>,
}

impl KernelAttributes {
    pub fn new(
        files: Arc<OpenFiles>,
        metadata_cache: Arc<KernelMetadataCache>,
        own_mount: Arc<OwnMount>,
        watchdog: Arc<Watchdog>,
    ) -> Self {
        let (directory_time_policy, permissions, pending_removals) = Default::default();
        Self {
            files,
            metadata_cache,
            own_mount,
            watchdog,
            directory_time_policy,
            permissions,
            pending_removals,
        }
    }

    /// Runs a GETATTR.
    pub async fn get_attributes(&self, caller: &FileSystem, inode: InodeNumber) -> Result<AttributeReply> {
        let is_own_thread = self.own_mount.is_own_thread(caller.caller().id);
        let usage = if is_own_thread { AttributeUse::OwnRefresh } else { AttributeUse::Stat };
        self.read_attributes(caller, inode, usage).await
    }

    pub async fn read_attributes(
        &self,
        caller: &FileSystem,
        inode: InodeNumber,
        usage: AttributeUse,
    ) -> Result<AttributeReply> {
        let (mut attributes, mut permit) = caller.get_attributes_for_walk(inode, false).await?;
        if permit.is_none()
            && usage == AttributeUse::Stat
            && self.directory_time_policy.should_lock_time(inode, caller)
        {
            (attributes, permit) = caller.get_attributes_for_walk(inode, true).await?;
        }
        let mut reply = AttributeReply::new(attributes, permit.unwrap_or_default());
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
            reply.permit.withdraw();
            self.permissions.track_inode(reply.attributes.inode);
            reply._guard = Box::pin(self.files.caches.prepare_uncached_attributes(
                &mut reply.attributes,
                usage,
                thread_id,
            ))
            .await;
        }
        self.refresh_permissions(thread_id, reply, is_reachable).await;
        self.protect_link_count(thread_id, reply, true).await;
    }

    /// Called before each CREATE and TMPFILE reply.
    pub async fn prepare_creation_reply(&self, thread_id: u32, reply: &mut AttributeReply) {
        self.permissions.record_reply(&reply.attributes);
        self.protect_link_count(thread_id, reply, false).await;
    }

    /// Called before each OPEN and OPENDIR reply. A `chown` since the lookup has not notified this node.
    pub async fn prepare_open_reply(&self, thread_id: u32, attributes: Attributes) {
        self.refresh_permissions(thread_id, &mut AttributeReply::without_permit(attributes), true).await;
    }

    /// Whether a READDIRPLUS reply may have `attributes`, which is the case if `prepare_reply` would only record them.
    pub fn try_prepare_listing_reply(&self, attributes: &Attributes) -> bool {
        self.files.caches.try_cache_attributes(attributes)
            && self.permissions.record_reply(attributes).is_none()
            && !self.pending_removals.contains(attributes.inode)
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
            // A cancelled reply leaves nothing to confirm.
            self.metadata_cache.record_request(thread_id);
            let phase = self.watchdog.get_phase();
            let read_attributes = async {
                let guard = self.files.prepare_size_read(handle, thread_id).await?;
                Ok((self.read_attributes(caller, inode, AttributeUse::SizeRead).await?, guard))
            };
            let result: Result<_> = read_attributes.await;
            if result.is_err() {
                // An open file that was deleted during a fence gives `EIO`, not `ESTALE`.
                self.files.get_file(caller, handle)?.get_size().await?;
            }
            let (AttributeReply { attributes, permit, .. }, _guard) = result?;
            let error = self.watchdog.get_reply_error(phase);
            let encode_reply =
                |ttl| EncodedReply::for_getattr(request_id, &attributes, ttl).with_error(error);
            self.metadata_cache.send_reply(
                (thread_id, request_id),
                &mut [permit],
                || encode_reply(Duration::ZERO),
                |ttls| is_sent = self.metadata_cache.try_send_reply(&encode_reply(ttls[0].attributes), &[]),
            );
        }
        Ok(())
    }
}
