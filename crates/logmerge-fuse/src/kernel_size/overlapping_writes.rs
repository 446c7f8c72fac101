//! Makes another node's truncation wait for a write on this node that overlaps it.
//!
//! After the reply to a write, the kernel raises its size to its own offset plus the length, and sends no further request.
//! An append may have read that offset before the truncation and not have sent its WRITE yet. So a thread of this process
//! takes the kernel's lock of the inode, and the size is lowered again before the announcement is answered.
//!
//! A write does not wait for that answer: its own announcement is no truncation, and a truncating node that cannot release
//! the file's lock repeats the announcement `WithoutLock`. Any other holder of the inode's lock may wait for it.

use std::sync::Arc;

use logmerge_fs::InodeNumber;
use tokio::time::sleep;

use super::{IDLE_PERIODS_PER_LEASE, KernelSizes, SizeHandle};
use crate::dispatch::MountState;
use crate::own_mount::InodeUse;
use crate::watchdog::hold_inode_lock;

pub struct WriteGuard(SizeHandle);

impl Drop for WriteGuard {
    fn drop(&mut self) {
        self.0.sizes.lock_table().get_open_inode(self.0.inode).finished_write_count += 1;
    }
}

impl KernelSizes {
    /// Called for each request of a write. Keep the result until the reply.
    pub fn start_write_request(self: &Arc<Self>, inode: InodeNumber) -> Option<WriteGuard> {
        let mut table = self.lock_table();
        table.open_inodes.get_mut(&inode).filter(|open| open.slot_index.is_some())?.started_write_count += 1;
        Some(WriteGuard(self.add_handle(&mut table, inode)))
    }

    /// Returns after a whole period without a request of a write.
    async fn wait_for_idle_writers(&self, inode: InodeNumber) {
        loop {
            let finished_count = self.lock_table().get_open_inode(inode).finished_write_count;
            sleep(self.lease / IDLE_PERIODS_PER_LEASE).await;
            if self.lock_table().get_open_inode(inode).started_write_count == finished_count {
                return;
            }
        }
    }
}

impl MountState {
    /// Called with a handle of `inode`, once its size has been lowered for an announced truncation.
    pub(super) async fn wait_for_overlapping_write(self: &Arc<Self>, inode: InodeNumber) {
        if self.sizes.lock_table().get_open_inode(inode).writable_handle_count > 0 {
            tokio::select! {
                _ = self.use_kernel_inode(InodeUse { inode, is_refresh: false }, 0, hold_inode_lock) => {}
                () = self.sizes.wait_for_idle_writers(inode) => {}
                // Without `CAP_SYS_NICE`, continuous writes can keep that thread from getting the lock.
                () = sleep(self.sizes.lease / 4) => {}
            }
        }
        if self.sizes.lock_table().get_open_inode(inode).needs_lowering {
            let _ = self.start_lowering(inode).await;
        }
    }
}
