//! Unallocated inode numbers, and the inodes that are open on this client.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;

use logmerge_format::{InodeGroup, InodeNumber, KeyRange};
use logmerge_rpc::messages::{ClientMessage, LockMode};

use crate::state::State;
use crate::stream::PendingRequest;

/// The next group is requested when fewer inode numbers than this remain.
const PREFETCH_INODE_COUNT: usize = 8192;

/// The first unallocated inode of each group that the client owns.
#[derive(Default)]
pub(crate) struct FreeInodes(VecDeque<InodeNumber>);

fn get_last_inode(inode: InodeNumber) -> InodeNumber {
    InodeNumber::new(inode.group(), u16::MAX)
}

/// The lock range from `inode` to the end of its group.
pub(crate) fn get_group_tail(inode: InodeNumber) -> KeyRange {
    KeyRange::for_inodes(inode, get_last_inode(inode))
}

impl FreeInodes {
    /// The inode that is allocated after `index` others.
    pub fn get(&self, index: usize) -> Option<InodeNumber> {
        self.0.iter().flat_map(|first| first.0..get_last_inode(*first).0 + 1).nth(index).map(InodeNumber)
    }

    pub fn remove_first(&mut self) {
        if let Some(first) = self.0.pop_front().filter(|first| first.index() < u16::MAX) {
            self.0.push_front(InodeNumber(first.0 + 1));
        }
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.0.iter().copied().map(get_group_tail)
    }
}

#[derive(Default)]
struct OpenInode {
    open_count: u64,
    /// The leader has been told that the inode is open, and must be told when it is closed.
    is_reported: bool,
    /// The kernel may have cached pages since the last invalidation started.
    has_cached_pages: bool,
    page_writer_count: i32,
}

/// Invariant: the client holds the lock of each open inode, or has reported the inode to the leader.
#[derive(Default)]
pub(crate) struct OpenInodes(BTreeMap<InodeNumber, OpenInode>);

impl OpenInodes {
    pub fn open_inode(&mut self, inode: InodeNumber) {
        self.0.entry(inode).or_default().open_count += 1;
    }

    /// Returns whether the leader must be told.
    pub fn close_inode(&mut self, inode: InodeNumber) -> bool {
        let Entry::Occupied(mut entry) = self.0.entry(inode) else { return false };
        entry.get_mut().open_count -= 1;
        entry.get().open_count == 0 && entry.remove().is_reported
    }

    pub fn contains(&self, inode: InodeNumber) -> bool {
        self.0.contains_key(&inode)
    }

    pub fn to_vec(&self) -> Vec<InodeNumber> {
        self.0.keys().copied().collect()
    }

    /// The open inodes that the lock range `range` protects.
    pub fn iter_locked(&self, range: &KeyRange) -> impl Iterator<Item = InodeNumber> {
        let bounds = range.get_locked_inodes().into_iter();
        bounds.flat_map(|(first, last)| self.0.range(first..=last)).map(|(inode, _)| *inode)
    }

    pub fn has_cached_pages(&self, inode: InodeNumber) -> bool {
        self.0.get(&inode).is_some_and(|open| open.has_cached_pages)
    }

    pub fn has_page_writer(&self, inode: InodeNumber) -> bool {
        self.0.get(&inode).is_some_and(|open| open.page_writer_count > 0)
    }

    pub fn add_page_writers(&mut self, inode: InodeNumber, count: i32) {
        self.0.entry(inode).and_modify(|open| open.page_writer_count += count);
    }

    pub fn mark_pages_cached(&mut self, inode: InodeNumber) {
        self.0.entry(inode).and_modify(|open| open.has_cached_pages = true);
    }

    /// Returns the inodes of the lock range `range` that have cached pages, and clears their marks.
    pub fn take_cached_inodes(&mut self, range: &KeyRange) -> Vec<InodeNumber> {
        range.get_locked_inodes().map_or_else(Vec::new, |(first, last)| self.take_marks(first..=last))
    }

    pub fn take_all_cached_inodes(&mut self) -> Vec<InodeNumber> {
        self.take_marks(..)
    }

    fn take_marks(&mut self, inodes: impl RangeBounds<InodeNumber>) -> Vec<InodeNumber> {
        let open_inodes = self.0.range_mut(inodes);
        open_inodes
            .filter_map(|(inode, open)| std::mem::take(&mut open.has_cached_pages).then_some(*inode))
            .collect()
    }

    pub fn mark_reported(&mut self, inodes: &[InodeNumber]) {
        for inode in inodes {
            self.0.entry(*inode).and_modify(|open| open.is_reported = true);
        }
    }
}

impl State {
    /// Requests another inode group if few numbers would remain after `pending_count` allocations.
    pub fn prefetch_inode_group(&mut self, pending_count: usize) {
        if self.free_inodes.get(pending_count + PREFETCH_INODE_COUNT).is_none() {
            self.send_unique_request(PendingRequest::InodeGroup, |request_id| {
                ClientMessage::AllocateInodeGroup { request_id }
            });
        }
    }

    pub fn add_inode_group(&mut self, group: InodeGroup) {
        // The operation that waits for a client's first group requests the lock itself.
        let is_prefetched = !self.free_inodes.0.is_empty();
        self.free_inodes.0.push_back(InodeNumber::new(group, 0));
        self.inode_uses.record_new_group(group);
        if is_prefetched {
            self.request_locks(None, None, vec![(KeyRange::for_group(group), LockMode::Exclusive)]);
        }
        self.signals.state_changed.notify_waiters();
    }
}
