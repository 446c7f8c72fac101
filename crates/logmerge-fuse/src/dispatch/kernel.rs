//! The calls from the library to the kernel.

use std::sync::Arc;

use async_trait::async_trait;
use logmerge_fs::{InodeEvent, InodeNumber, Kernel, LockMode};

use crate::dispatch::MountState;

#[async_trait]
impl Kernel for MountState {
    async fn invalidate_files(self: Arc<Self>, inodes: Vec<InodeNumber>, retained: Option<LockMode>) {
        self.files.release_locks(inodes, retained).await
    }

    async fn deliver_closes(self: Arc<Self>, has_closed_descriptor: bool) {
        // Without FLUSH requests, no closed descriptor is reported.
        if has_closed_descriptor || self.options.local_posix_locks {
            self.threads.wait_for_queued_requests(&self.own_mount).await;
        }
    }

    async fn handle_inode_event(self: Arc<Self>, event: InodeEvent) {
        self.directories.apply_inode_event(event).await
    }

    fn get_process_id(&self, caller_id: u32) -> Option<u32> {
        self.process_ids.get_membership(caller_id).process_id
    }

    fn get_session_id(&self, caller_id: u32) -> Option<u32> {
        self.process_ids.get_membership(caller_id).session_id
    }
}
