//! Keeps a new inode from every other thread until the kernel has applied the reply that creates it.
//!
//! The kernel assigns that reply's attributes when the creator next runs, over any later ones. A size of 0 then discards modified
//! pages. The kernel has the inode from that moment on, which a notification shows.

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashMap;

use crate::port::POLL_INTERVAL;
use crate::sharded::Sharded;

/// At this size, a shard drops its applied creations. Each other one has a waiting thread (I12).
const SHARD_SWEEP_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq)]
struct Creation {
    thread_id: u32,
    is_answered: bool,
}

#[derive(Default)]
pub struct PendingCreations {
    by_inode: Sharded<HashMap<InodeNumber, Creation>>,
    /// The threads with a [`CreationGuard`], and the last inode that each has allocated.
    by_thread: Sharded<HashMap<u32, Option<InodeNumber>>>,
}

/// Dropping it cancels a creation that has not been [answered](PendingCreations::record_reply).
pub struct CreationGuard<'a> {
    creations: &'a PendingCreations,
    thread_id: u32,
}

impl Drop for CreationGuard<'_> {
    fn drop(&mut self) {
        let inode = self.creations.by_thread.lock_shard(self.thread_id).remove(&self.thread_id);
        self.creations.cancel_creation(self.thread_id, inode.flatten());
    }
}

impl PendingCreations {
    pub fn start_creation(&self, thread_id: u32) -> CreationGuard<'_> {
        self.by_thread.lock_shard(thread_id).insert(thread_id, None);
        CreationGuard { creations: self, thread_id }
    }

    pub fn record_new_inode(&self, thread_id: u32, inode: InodeNumber) {
        if let Some(last_inode) = self.by_thread.lock_shard(thread_id).get_mut(&thread_id) {
            self.cancel_creation(thread_id, last_inode.replace(inode));
            self.by_inode.lock_shard(inode).insert(inode, Creation { thread_id, is_answered: false });
        }
    }

    fn cancel_creation(&self, thread_id: u32, inode: Option<InodeNumber>) {
        let Some(inode) = inode else { return };
        let mut shard = self.by_inode.lock_shard(inode);
        // Another thread may have allocated the number again.
        if shard.get(&inode) == Some(&Creation { thread_id, is_answered: false }) {
            shard.remove(&inode);
        }
    }

    /// Call it last before a reply with `inode`. `is_in_kernel` tells whether the kernel has an inode.
    pub fn record_reply(
        &self,
        thread_id: u32,
        inode: InodeNumber,
        is_in_kernel: impl Fn(InodeNumber) -> bool,
    ) {
        let mut shard = self.by_inode.lock_shard(inode);
        shard.entry(inode).and_modify(|creation| creation.is_answered |= creation.thread_id == thread_id);
        if shard.len() >= SHARD_SWEEP_COUNT {
            let inodes = Vec::from_iter(shard.keys().copied());
            drop(shard);
            inodes
                .into_iter()
                .filter(|inode| is_in_kernel(*inode))
                .for_each(|inode| self.finish_creation(inode));
        }
    }

    /// Records that the kernel has, or has had, `inode`.
    pub fn finish_creation(&self, inode: InodeNumber) {
        self.by_inode.lock_shard(inode).remove(&inode);
    }

    pub fn is_answered(&self, inode: InodeNumber) -> bool {
        self.by_inode.lock_shard(inode).get(&inode).is_some_and(|creation| creation.is_answered)
    }

    /// Waits until a reply to `thread_id` may have `inode`. Returns whether it has waited. `is_finished` receives the
    /// creator, and tells whether that has exited or the kernel has `inode`.
    pub async fn wait_for_creator(
        &self,
        thread_id: u32,
        inode: InodeNumber,
        is_finished: impl Fn(u32) -> bool,
    ) -> bool {
        let get_creator = || self.by_inode.lock_shard(inode).get(&inode).map(|creation| creation.thread_id);
        let mut has_waited = false;
        while let Some(creator_id) = get_creator().filter(|creator_id| *creator_id != thread_id) {
            if is_finished(creator_id) {
                self.finish_creation(inode);
            } else {
                has_waited = true;
                Box::pin(tokio::time::sleep(POLL_INTERVAL)).await;
            }
        }
        has_waited
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn lookup_waits_only_for_a_creation_that_the_kernel_will_apply() {
        let (creations, creator_id) = (PendingCreations::default(), std::process::id());
        let is_blocked = |inode, is_in_kernel| {
            creations.wait_for_creator(0, inode, move |_| is_in_kernel).now_or_never().is_none()
        };
        let [restarted, failed, created] = [3, 4, 5].map(InodeNumber);
        let guard = creations.start_creation(creator_id);
        creations.record_new_inode(creator_id, restarted);
        creations.record_new_inode(creator_id, failed);
        assert!(!is_blocked(restarted, false) && is_blocked(failed, false));
        drop(guard);
        assert!(!is_blocked(failed, false));

        let guard = creations.start_creation(creator_id);
        creations.record_new_inode(creator_id, created);
        creations.record_reply(creator_id, created, |_| false);
        drop(guard);
        assert!(is_blocked(created, false) && !is_blocked(created, true) && !is_blocked(created, false));
    }
}
