//! The locks of open files whose contents the [listener](crate::ClientListener) caches.

use logmerge_format::{InodeNumber, Key};
use logmerge_rpc::messages::LockMode;

use crate::{Blocked, Client, Operation};

impl Operation<'_> {
    /// Locks the open `inode`. The listener invalidates it before the client has less than `mode`. Takes effect at once, so
    /// call it last, in an operation that writes nothing.
    pub fn lock_for_listener(&mut self, inode: InodeNumber, mode: LockMode) -> Result<(), Blocked> {
        self.get(&Key::for_inode(inode), mode)?;
        // Other operations run during an invalidation, but this one would have it repeated.
        if self.state.invalidation_counts.contains_key(&inode) {
            return Err(self.mark_blocked());
        }
        self.state.open_inodes.mark_cached(inode, mode);
        Ok(())
    }

    /// Declares that this operation writes modified pages of `inode` back. If an invalidation waits for it, it is
    /// admitted on a full file system.
    pub fn declare_writeback(&mut self, inode: InodeNumber) {
        if self.state.invalidation_counts.contains_key(&inode)
            && let Ok(state) = self.get_exclusive_state()
        {
            state.is_writing_back = true;
            self.use_delete_credit();
        }
    }
}

impl Client {
    /// Extends the deadline of the revocations that wait for an invalidation.
    pub fn report_invalidation_progress(&self) {
        self.shared.state.lock().is_writing_back = true;
    }

    /// A hint, since the lock may be released at any time.
    pub fn has_exclusive_lock(&self, inode: InodeNumber) -> bool {
        self.shared.state.read().locks.get_mode(&Key::for_inode(inode)) == Some(LockMode::Exclusive)
    }
}
