//! Decides which listings are prefetched.
//!
//! Prefetching the inodes of a listing saves a lock request for each name that the caller then uses, and wastes a lock for each other
//! one. So it starts only after a thread has looked up two files of one listing, and ends when it takes only one of several, as the
//! consumer of a queue does.

use logmerge_fs::{FileSystem, InodeNumber};

use crate::sharded::{RecentMap, Sharded};

const MAX_PREFETCH_COUNT: usize = 1024;
/// After this many listings without a lookup, the caller must show it again.
const PREFETCHED_LISTING_COUNT: u32 = 128;
/// With `.` and `..`. One lookup in a listing of this size shows that the caller skips most names.
const MIN_SKIPPED_LISTING_COUNT: usize = 5;

/// Of the files of one listing.
#[derive(Clone, Copy, Default, PartialEq)]
enum Lookups {
    #[default]
    None,
    One(InodeNumber),
    Several,
}

#[derive(Default)]
struct ListingThread {
    directory: Option<InodeNumber>,
    lookups: Lookups,
    /// How many more listings are prefetched at their first lookup.
    remaining_count: u32,
    /// The inodes that the replies for `directory` have listed. A prefetch after `Lookups::Several` removes them.
    inodes: Vec<InodeNumber>,
    /// The first this many of `inodes` have been prefetched.
    fetched_count: usize,
}

impl ListingThread {
    fn record_listing(
        &mut self,
        directory: InodeNumber,
        offset: u64,
        inodes: impl Iterator<Item = InodeNumber>,
    ) {
        if self.directory.replace(directory) != Some(directory) || offset == 0 {
            self.remaining_count = match std::mem::take(&mut self.lookups) {
                Lookups::One(_) if self.inodes.len() >= MIN_SKIPPED_LISTING_COUNT => 0,
                _ => self.remaining_count.saturating_sub(1),
            };
            self.inodes.clear();
            self.fetched_count = 0;
        }
        let free_count = MAX_PREFETCH_COUNT - self.inodes.len();
        self.inodes.extend(inodes.take(free_count));
    }

    /// Returns the inodes to prefetch.
    fn record_lookup(&mut self, parent: InodeNumber, inode: InodeNumber) -> Vec<InodeNumber> {
        let may_be_listed = self.directory == Some(parent)
            && (self.lookups == Lookups::Several
                || self.inodes.len() == MAX_PREFETCH_COUNT
                || self.inodes.contains(&inode));
        if !may_be_listed {
            return Vec::new();
        }
        if ![Lookups::None, Lookups::One(inode)].contains(&self.lookups) {
            (self.lookups, self.remaining_count) = (Lookups::Several, PREFETCHED_LISTING_COUNT);
            return self.inodes.drain(..).skip(std::mem::take(&mut self.fetched_count)).collect();
        }
        self.lookups = Lookups::One(inode);
        let end_index = if self.remaining_count > 0 { self.inodes.len() } else { 0 };
        self.inodes[std::mem::replace(&mut self.fetched_count, end_index)..end_index].to_vec()
    }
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
        self.update_thread(caller, |thread| thread.record_listing(directory, offset, inodes))
    }

    /// Called when a LOOKUP has found `inode`, which is no directory, in `parent`.
    pub fn record_lookup(&self, caller: &FileSystem, parent: InodeNumber, inode: InodeNumber) {
        let inodes = self.update_thread(caller, |thread| thread.record_lookup(parent, inode));
        if !inodes.is_empty() {
            let caller = caller.clone();
            // No request waits for it, since a lock may belong to a slow node. An unreadable inode fails its own lookup.
            logmerge_runtime::spawn_when_woken(
                async move { drop(caller.prefetch_attributes(&inodes).await) },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists the inodes 10 to 19, and returns how many inodes each lookup of `found_inodes` prefetches.
    fn count_prefetches<const COUNT: usize>(
        thread: &mut ListingThread,
        found_inodes: [u64; COUNT],
    ) -> [usize; COUNT] {
        thread.record_listing(InodeNumber::ROOT, 0, (10..20).map(InodeNumber));
        found_inodes.map(|inode| thread.record_lookup(InodeNumber::ROOT, InodeNumber(inode)).len())
    }

    #[test]
    fn prefetch_needs_two_listed_files() {
        assert_eq!(
            count_prefetches(&mut ListingThread::default(), [10, 10, 30, 31, 11, 12]),
            [0, 0, 0, 0, 10, 0]
        );
    }

    #[test]
    fn later_listings_are_prefetched_at_once_until_one_is_skipped() {
        let thread = &mut ListingThread::default();
        assert_eq!(count_prefetches(thread, [10, 11]), [0, 10]);
        assert_eq!(count_prefetches(thread, []), [0; 0]);
        assert_eq!(count_prefetches(thread, [10, 10, 11]), [10, 0, 0]);
        assert_eq!(count_prefetches(thread, [10]), [10]);
        assert_eq!(count_prefetches(thread, [10]), [0]);
    }
}
