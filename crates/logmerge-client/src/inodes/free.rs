//! Unallocated inode numbers.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crossbeam_utils::CachePadded;
use logmerge_format::{InodeGroup, InodeNumber, KeyRange};

/// The next group is requested when fewer inode numbers than this remain.
const PREFETCH_INODE_COUNT: usize = 8192;

/// Below that, one allocation in this many checks that the request has been sent.
const PREFETCH_CHECK_INTERVAL: u16 = 256;

#[derive(Default)]
pub(crate) struct FreeInodes {
    /// The first unallocated inode of each group that the client owns.
    group_starts: VecDeque<InodeNumber>,
    /// How many of those operations have taken since the last exclusive access.
    taken_count: CachePadded<AtomicUsize>,
}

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
        let mut inodes = self.group_starts.iter().flat_map(|first| first.0..get_last_inode(*first).0 + 1);
        inodes.nth(index).map(InodeNumber)
    }

    /// Reserves an index for `get`.
    pub fn take_index(&self) -> usize {
        self.taken_count.fetch_add(1, Relaxed)
    }

    /// The inode number stays unused if another operation has taken a later one.
    pub fn return_index(&self, index: usize) {
        self.taken_count.compare_exchange(index + 1, index, Relaxed, Relaxed).ok();
    }

    /// Whether the operation that has taken `index` is to call `State::prefetch_inode_group`.
    pub fn is_prefetch_due(&self, index: usize) -> bool {
        self.get(index).is_some_and(|inode| inode.index().is_multiple_of(PREFETCH_CHECK_INTERVAL))
            && self.needs_group(index + 1)
    }

    /// Whether few numbers would remain after `pending_count` allocations.
    pub fn needs_group(&self, pending_count: usize) -> bool {
        self.get(pending_count + PREFETCH_INODE_COUNT).is_none()
    }

    pub fn add_group(&mut self, group: InodeGroup) {
        self.group_starts.push_back(InodeNumber::new(group, 0));
    }

    pub fn remove_taken_inodes(&mut self) {
        for _ in 0..std::mem::take(self.taken_count.get_mut()) {
            if let Some(first) = self.group_starts.pop_front().filter(|first| first.index() < u16::MAX) {
                self.group_starts.push_front(InodeNumber(first.0 + 1));
            }
        }
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.group_starts.iter().copied().map(get_group_tail)
    }
}
