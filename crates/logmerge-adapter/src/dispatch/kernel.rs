//! The calls from the library to the kernel.

use std::sync::Arc;

use async_trait::async_trait;
use logmerge_fs::{Attributes, Caller, CheckedItem, Credentials, InodeEvent, InodeNumber, Kernel, LockMode};

use super::state::MountState;

#[async_trait]
impl Kernel for MountState {
    async fn invalidate_files(self: Arc<Self>, inodes: Vec<InodeNumber>, retained: Option<LockMode>) {
        self.files.release_locks(inodes, retained).await
    }

    async fn deliver_closes(self: Arc<Self>, has_closed_descriptor: bool) {
        // Without FLUSH requests, no closed descriptor is reported.
        if has_closed_descriptor || self.options.has_local_locks {
            // The caller may be a lock request that is cancelled.
            tokio::spawn(async move { self.port.wait_for_queued_requests().await }).await.ok();
        }
    }

    async fn handle_inode_event(self: Arc<Self>, event: InodeEvent) {
        self.apply_inode_event(event).await
    }

    fn read_credentials(&self, caller: Caller) -> Credentials {
        self.port.read_credentials(caller)
    }

    fn get_checked_attributes(&self, caller_id: u32, item: CheckedItem<'_>) -> Option<Attributes> {
        let (attributes, version) = self.names.thread_replies.get_attributes(caller_id, item)?;
        (self.attributes.permissions.get_version(attributes.inode) == Some(version)).then_some(attributes)
    }

    fn record_new_inode(&self, caller_id: u32, inode: InodeNumber) {
        self.names.pending_creations.record_new_inode(caller_id, inode)
    }

    fn find_cached_path(&self, inode: InodeNumber) -> Option<std::path::PathBuf> {
        self.port.find_directory_path(inode).or_else(|| {
            let (parent, name) = self.names.file_names.get_name(inode)?;
            Some(self.port.find_directory_path(parent)?.join(name))
        })
    }

    fn has_local_locks(&self) -> bool {
        self.options.has_local_locks
    }
}
