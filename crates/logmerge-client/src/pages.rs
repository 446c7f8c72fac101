//! The locks of pages that the kernel caches.
//!
//! A release waits for the invalidation of its pages without a timeout, so an invalidation must not wait for another
//! client. It waits for the reads and writebacks of those pages. Hence, while an inode has a **page writer** (a handle
//! through which pages can be modified), its pages are cached only under the exclusive lock.

use logmerge_format::{InodeNumber, Key};

use crate::state::State;
use crate::{Client, Operation};

impl Operation<'_> {
    /// Excludes this client's other operations on `inode`, without taking its lock.
    pub fn exclude_local_operations(&mut self, inode: InodeNumber) -> Result<(), crate::Blocked> {
        self.lock_shard(inode, crate::items::ShardMode::Write)
    }

    pub fn has_cached_pages(&self, inode: InodeNumber) -> bool {
        self.state.has_cached_pages(inode)
    }

    pub fn has_page_writer(&self, inode: InodeNumber) -> bool {
        self.state.open_inodes.has_page_writer(inode)
    }

    /// `inode` must be open, and locked exclusively if it has cached pages. Takes effect at once, so call it last, in
    /// an operation that writes nothing.
    pub fn add_page_writer(&mut self, inode: InodeNumber) {
        self.state.open_inodes.add_page_writers(inode, 1);
    }

    /// Until [`Client::end_retention`], revocations of `inode` wait as they do for an invalidation, and operations on it
    /// still run. Takes effect at once, so call it last, in an operation that locks `inode` and writes nothing.
    pub fn retain_lock(&mut self, inode: InodeNumber) {
        let Ok(state) = self.get_exclusive_state() else { return };
        *state.retention_counts.entry(inode).or_default() += 1;
        if !self.state.revocations.is_empty() {
            self.state.signals.state_changed.notify_waiters();
        }
    }

    /// Declares that this operation writes modified pages of `inode` back. If an invalidation waits for it, it is
    /// admitted on a full file system.
    pub fn declare_writeback(&mut self, inode: InodeNumber) {
        self.is_writeback = true;
        if self.state.invalidation_counts.contains_key(&inode)
            && let Ok(state) = self.get_exclusive_state()
        {
            state.is_writing_back = true;
            self.use_delete_credit();
        }
    }
}

impl Client {
    pub fn has_cached_pages(&self, inode: InodeNumber) -> bool {
        self.shared.state.read().has_cached_pages(inode)
    }

    pub fn has_pending_revocation(&self, inode: InodeNumber) -> bool {
        let key = Key::for_inode(inode);
        self.shared.state.read().revocations.iter().any(|pending| pending.revocation.required.contains(&key))
    }

    pub fn end_retention(&self, inode: InodeNumber) {
        let mut state = self.shared.state.lock();
        if let Some(count @ 2..) = state.retention_counts.remove(&inode) {
            state.retention_counts.insert(inode, count - 1);
        }
        state.answer_revocations();
    }

    pub fn remove_page_writer(&self, inode: InodeNumber) {
        self.shared.state.read().open_inodes.add_page_writers(inode, -1);
    }
}

impl State {
    fn has_cached_pages(&self, inode: InodeNumber) -> bool {
        self.open_inodes.has_cached_pages(inode) || self.invalidation_counts.contains_key(&inode)
    }
}
