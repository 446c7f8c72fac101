//! The requests that look up, list, create, open or remove names.

mod creation;
mod deleted_targets;
mod file_names;
mod listings;
mod lookups;
mod moved_names;
mod name_changes;
mod opens;
mod pending_creations;
mod resolved_names;
mod retained_inodes;
mod thread_replies;

use std::sync::Arc;

use logmerge_fs::{CheckedItem, FileSystem, InodeNumber, Result};

pub use self::deleted_targets::find_unrepeated_call;
use self::listings::ListingPolicy;
pub use self::lookups::LookupReply;
pub use self::opens::CreationReply;
use self::pending_creations::PendingCreations;
use self::resolved_names::ResolvedNames;
use self::retained_inodes::RetainedInodes;
use self::thread_replies::ThreadReplies;
use crate::attributes::{AttributeReply, KernelAttributes};
use crate::directories::KernelDirectories;
use crate::files::OpenFiles;
use crate::port::{ALIAS_DIRECTORY, Port, RequestId};

/// Each `caller` argument acts for the thread that sent the request.
pub struct KernelNames {
    attributes: Arc<KernelAttributes>,
    directories: Arc<KernelDirectories>,
    files: Arc<OpenFiles>,
    port: Arc<dyn Port>,
    /// FLUSH is the only notice that a `close` must release the process's `fcntl` locks.
    needs_flush: bool,
    listing_policy: ListingPolicy,
    resolved_names: ResolvedNames,
    retained_inodes: RetainedInodes,
    pub pending_creations: PendingCreations,
    pub file_names: file_names::FileNames,
    pub thread_replies: ThreadReplies,
}

impl KernelNames {
    pub fn new(
        attributes: Arc<KernelAttributes>,
        directories: Arc<KernelDirectories>,
        files: Arc<OpenFiles>,
        port: Arc<dyn Port>,
        needs_flush: bool,
    ) -> Self {
        let (listing_policy, resolved_names, retained_inodes, pending_creations, thread_replies) =
            Default::default();
        Self {
            file_names: file_names::FileNames::default(),
            attributes,
            directories,
            files,
            port,
            needs_flush,
            listing_policy,
            resolved_names,
            retained_inodes,
            pending_creations,
            thread_replies,
        }
    }

    /// Runs a GETATTR without a handle, which may be the start of a path walk.
    pub async fn get_attributes(
        &self,
        caller: &FileSystem,
        request_id: RequestId,
        inode: InodeNumber,
    ) -> Result<AttributeReply> {
        self.directories.wait_for_directory_moves(caller.caller().id, request_id, inode).await?;
        self.directories.wait_for_moved_children(caller.caller().id, inode).await;
        let found_type = self.thread_replies.record_getattr(caller.caller().id, inode);
        let result = self.attributes.get_attributes(caller, inode).await.or_else(|error| {
            self.retained_inodes.find_deleted_directory(caller, inode, error).map(AttributeReply::new)
        });
        if let Err(error) = &result
            && let Some(reply) =
                Box::pin(self.build_discarded_reply(caller.caller().id, inode, found_type, error)).await
        {
            return Ok(reply);
        }
        let reply = result?;
        self.thread_replies.record_attributes(
            caller.caller(),
            CheckedItem::Inode(inode),
            (!self.attributes.has_failed_refresh(inode)).then_some(reply.attributes),
        );
        self.directories.wait_for_dentry_exchange(inode).await;
        Ok(reply)
    }

    pub fn forget_inode(&self, inode: InodeNumber, lookup_count: u64) {
        if inode == ALIAS_DIRECTORY {
            return self.port.cache_alias_directory();
        }
        self.pending_creations.finish_creation(inode);
        self.retained_inodes.forget_inode(inode, lookup_count);
        self.directories.locations.forget_inode(inode, lookup_count);
    }

    pub async fn release_unused_fifos(&self, file_system: &FileSystem) {
        self.retained_inodes.release_unused_fifos(file_system, &*self.port).await
    }
}
