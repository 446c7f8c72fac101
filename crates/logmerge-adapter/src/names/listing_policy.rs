//! Decides which listings are prefetched.
//!
//! Prefetching the inodes of a listing saves a lock request for each name that the caller then uses, and wastes a lock for each other
//! one. So it starts only after a thread has looked up files in a directory that it was listing.

use logmerge_fs::{FileSystem, InodeNumber};

use crate::sharded::{RecentMap, Sharded};

/// The lookups in one directory that show a caller to use most names.
const MIN_LOOKUP_COUNT: u32 = 2;
const MAX_PREFETCH_COUNT: usize = 1024;
/// After this many listings without a lookup, the caller must show it again.
const PREFETCHED_LISTING_COUNT: u32 = 128;

#[derive(Default)]
struct ListingThread {
    directory: Option<InodeNumber>,
    lookup_count: u32,
    /// How many more listings are prefetched at their first lookup.
    remaining_count: u32,
    /// The inodes that the replies for `directory` have listed, and that no prefetch has covered.
    unfetched_inodes: Vec<InodeNumber>,
}

#[derive(Default)]
pub struct ListingPolicy(Sharded<RecentMap<u32, ListingThread, 16>>);

impl ListingPolicy {
    fn update_thread<T>(&self, caller: &FileSystem, update: impl FnOnce(&mut ListingThread) -> T) -> T {
        let thread_id = caller.caller().id;
        update(self.0.lock_shard(thread_id).get_or_insert_with(thread_id, ListingThread::default))
    }

    pub fn record_listing(
        &self,
        caller: &FileSystem,
        directory: InodeNumber,
        offset: u64,
        inodes: impl Iterator<Item = InodeNumber>,
    ) {
        self.update_thread(caller, |thread| {
            if thread.directory.replace(directory) != Some(directory) || offset == 0 {
                (thread.lookup_count, thread.remaining_count) = (0, thread.remaining_count.saturating_sub(1));
                thread.unfetched_inodes.clear();
            }
            let free_count = MAX_PREFETCH_COUNT - thread.unfetched_inodes.len();
            thread.unfetched_inodes.extend(inodes.take(free_count));
        })
    }

    /// Called when a LOOKUP has found anything but a directory in `parent`.
    pub fn record_lookup(&self, caller: &FileSystem, parent: InodeNumber) {
        let inodes = self.update_thread(caller, |thread| {
            (thread.directory == Some(parent)).then_some(())?;
            thread.lookup_count = thread.lookup_count.saturating_add(1);
            (thread.lookup_count >= MIN_LOOKUP_COUNT || thread.remaining_count > 0).then_some(())?;
            thread.remaining_count = PREFETCHED_LISTING_COUNT;
            Some(std::mem::take(&mut thread.unfetched_inodes)).filter(|inodes| !inodes.is_empty())
        });
        if let Some(inodes) = inodes {
            let caller = caller.clone();
            // No request waits for it, since a lock may belong to a slow node. An unreadable inode fails its own lookup.
            logmerge_runtime::spawn_when_woken(
                async move { drop(caller.prefetch_attributes(&inodes).await) },
            );
        }
    }
}
