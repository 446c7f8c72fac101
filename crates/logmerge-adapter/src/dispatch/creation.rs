//! MKDIR, MKNOD and SYMLINK, and the steps of every creation.

use std::ffi::OsStr;
use std::path::Path;

use logmerge_fs::{Attributes, CreateOptions, FileSystem, FileType, InodeNumber, Owner, Result};

use super::attribute_replies::AttributeReply;
use super::state::MountState;
use crate::names::CreationGuard;

impl MountState {
    pub async fn create_directory(
        &self,
        caller: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        options: CreateOptions,
    ) -> Result<Attributes> {
        let _guard = self.names.pending_creations.start_creation(caller.caller().id);
        let attributes @ Attributes { inode, .. } = caller.mkdir(parent, name, options).await?;
        self.directories.locations.record_lookup(
            caller.caller().id,
            inode,
            parent,
            name,
            Some(caller.use_inode(inode)),
        );
        self.directories.locations.start_splice(caller.caller().id, inode);
        Ok(self.prepare_creation_reply(caller, parent, attributes).await.attributes)
    }

    pub async fn create_node(
        &self,
        caller: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        file_type: FileType,
        device: u32,
        options: CreateOptions,
    ) -> Result<Attributes> {
        let _guard = self.start_file_creation(caller, parent);
        let attributes = caller.mknod(parent, name, file_type, device.into(), options).await?;
        self.names.retained_inodes.retain_if_fifo(caller, &attributes).await;
        if file_type == FileType::Regular {
            // Records the kernel's size.
            self.files.caches.get_new_file(attributes.inode);
        }
        Ok(self.prepare_creation_reply(caller, parent, attributes).await.attributes)
    }

    pub async fn create_symlink(
        &self,
        caller: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        target: &Path,
        owner: Owner,
    ) -> Result<Attributes> {
        let _guard = self.names.pending_creations.start_creation(caller.caller().id);
        let attributes = caller.symlink(parent, name, target, Some(owner)).await?;
        Ok(self.prepare_creation_reply(caller, parent, attributes).await.attributes)
    }

    /// Keep the result until [`Self::prepare_creation_reply`] has returned.
    pub(super) fn start_file_creation(&self, caller: &FileSystem, parent: InodeNumber) -> CreationGuard<'_> {
        self.directories.yield_to_dentry_moves(caller.caller().id, [parent; 2]);
        self.names.pending_creations.start_creation(caller.caller().id)
    }

    /// The last step of a request whose reply creates an inode in the kernel.
    pub(super) async fn prepare_creation_reply(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        attributes: Attributes,
    ) -> AttributeReply {
        self.directories.locations.record_child(parent, attributes.inode);
        let (thread_id, mut reply) = (caller.caller().id, AttributeReply::new(attributes));
        // A retried CREATE can find another thread's file.
        self.wait_for_creator(thread_id, attributes.inode).await;
        self.prepare_created_attributes(thread_id, &mut reply).await;
        self.names
            .pending_creations
            .record_reply(thread_id, attributes.inode, |inode| self.port.invalidate_attributes(inode));
        reply
    }

    /// Returns whether it has waited.
    pub(super) async fn wait_for_creator(&self, thread_id: u32, inode: InodeNumber) -> bool {
        self.names
            .pending_creations
            .wait_for_creator(thread_id, inode, |creator_id| {
                self.port.invalidate_attributes(inode)
                    || self.port.read_status(creator_id).process_id.is_none()
            })
            .await
    }
}
