//! Inode numbers: free ones, open ones, and those being invalidated. This file obtains new groups.

mod free;
mod invalidations;
mod open;

pub(crate) use free::{FreeInodes, get_group_tail};
pub(crate) use invalidations::RunningInvalidations;
use logmerge_format::{InodeGroup, KeyRange};
use logmerge_rpc::messages::{ClientMessage, LockMode};
pub(crate) use open::OpenInodes;

use crate::session::stream::PendingRequest;
use crate::state::State;

impl State {
    /// Requests another inode group if few numbers would remain after `pending_count` allocations.
    pub fn prefetch_inode_group(&mut self, pending_count: usize) {
        if self.free_inodes.needs_group(pending_count) {
            self.send_unique_request(PendingRequest::InodeGroup, |request_id| {
                ClientMessage::AllocateInodeGroup { request_id }
            });
        }
    }

    pub fn add_inode_group(&mut self, group: InodeGroup) {
        // The operation that waits for a client's first group requests the lock itself.
        let is_prefetched = self.free_inodes.get(0).is_some();
        self.free_inodes.add_group(group);
        self.inode_uses.record_new_group(group);
        if is_prefetched {
            self.request_locks(
                None,
                &Default::default(),
                vec![(KeyRange::for_group(group), LockMode::Exclusive)],
            );
        }
        self.signals.state_changed.notify_waiters();
    }
}
