//! The calls from the library to the kernel.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use logmerge_fs::{InodeEvent, InodeNumber, Kernel};

use crate::dispatch::MountState;

#[async_trait]
impl Kernel for MountState {
    async fn invalidate_pages(self: Arc<Self>, inodes: Vec<InodeNumber>) {
        for inode in inodes {
            let invalidation = async {
                self.page_cache.run_passes(inode).await;
                // Otherwise the lease has ended, and the barrier's requests would wait.
                if self.file_system.has_pending_revocation(inode) {
                    self.wait_for_tlb_flushes(inode, 0).await;
                }
            };
            self.page_cache.clone().delay_fills_during(inode, invalidation).await;
        }
    }

    async fn detect_blocked_release(self: Arc<Self>, inode: InodeNumber) {
        self.wait_until_release_is_blocked(inode).await
    }

    async fn invalidate_range(self: Arc<Self>, inode: InodeNumber, bytes: Range<u64>) {
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        self.page_cache.run_pass(inode, bytes.start, bytes.end - bytes.start).await;
        self.wait_for_tlb_flushes(inode, bytes.start).await;
    }

    async fn deliver_closes(self: Arc<Self>, has_closed_descriptor: bool) {
        // Without FLUSH requests, no closed descriptor is reported.
        if has_closed_descriptor || self.options.local_posix_locks {
            self.wait_for_queued_requests().await;
        }
    }

    async fn handle_inode_event(self: Arc<Self>, event: InodeEvent) {
        self.apply_inode_event(event).await
    }

    fn get_process_id(&self, caller_id: u32) -> Option<u32> {
        self.process_ids.get_process_id(caller_id)
    }
}
