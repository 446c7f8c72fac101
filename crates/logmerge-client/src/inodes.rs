//! Unallocated inode numbers, and the inodes that are open on this client.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crossbeam_utils::CachePadded;
use logmerge_format::{InodeGroup, InodeNumber, KeyRange};
use logmerge_rpc::messages::{ClientMessage, LockMode};
use parking_lot::{Mutex, MutexGuard};

use crate::inode_shards::Sharding;
use crate::state::State;
use crate::stream::PendingRequest;

/// The next group is requested when fewer inode numbers than this remain.
const PREFETCH_INODE_COUNT: usize = 8192;

/// Below that, one allocation in this many checks that the request has been sent.
const PREFETCH_CHECK_INTERVAL: u16 = 256;
const OPEN_INODE_SHARD_COUNT: usize = 32;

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
            && self.get(index + 1 + PREFETCH_INODE_COUNT).is_none()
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

#[derive(Default)]
struct OpenInode {
    open_count: u64,
    /// The shard has been told that the inode is open, and must be told when it is closed.
    is_reported: bool,
    /// The lock on which the listener's cache relies.
    cached_mode: Option<LockMode>,
}

/// Invariant: the client holds the lock of each open inode, or has reported the inode to the shard.
pub(crate) struct OpenInodes {
    sharding: Sharding,
    shards: Box<[CachePadded<Mutex<OpenInodeShard>>]>,
}

type OpenInodeShard = BTreeMap<InodeNumber, OpenInode>;

const ALL_INODES: RangeInclusive<InodeNumber> = InodeNumber(0)..=InodeNumber(u64::MAX);

impl Default for OpenInodes {
    fn default() -> Self {
        let sharding = Sharding::new(OPEN_INODE_SHARD_COUNT);
        Self { sharding, shards: sharding.create_shards() }
    }
}

impl OpenInodes {
    fn lock_shard(&self, inode: InodeNumber) -> MutexGuard<'_, OpenInodeShard> {
        self.shards[self.sharding.get_index(inode)].lock()
    }

    /// Returns `None` unless `inode` is open.
    fn access_inode<T>(&self, inode: InodeNumber, access: impl FnOnce(&mut OpenInode) -> T) -> Option<T> {
        self.lock_shard(inode).get_mut(&inode).map(access)
    }

    /// The open ones of `inodes` for which `is_selected` is true, in ascending order.
    fn select_inodes(
        &self,
        inodes: RangeInclusive<InodeNumber>,
        is_selected: impl Fn(&mut OpenInode) -> bool,
    ) -> Vec<InodeNumber> {
        let mut selected = Vec::new();
        for shard_index in self.sharding.iter_inode_indexes(inodes.clone()) {
            let mut shard = self.shards[shard_index].lock();
            selected.extend(
                shard
                    .range_mut(inodes.clone())
                    .filter_map(|(inode, open)| is_selected(open).then_some(*inode)),
            );
        }
        selected.sort_unstable();
        selected
    }

    pub fn open_inode(&self, inode: InodeNumber) {
        self.lock_shard(inode).entry(inode).or_default().open_count += 1;
    }

    /// Like `close_inode`, but has no effect and returns `false` if the shard must be told.
    pub fn try_close_locally(&self, inode: InodeNumber) -> bool {
        match self.lock_shard(inode).entry(inode) {
            Entry::Occupied(mut entry) if entry.get().open_count > 1 => entry.get_mut().open_count -= 1,
            Entry::Occupied(entry) if entry.get().is_reported => return false,
            Entry::Occupied(entry) => drop(entry.remove_entry()),
            Entry::Vacant(_) => {}
        }
        true
    }

    /// Returns whether the shard must be told.
    pub fn close_inode(&mut self, inode: InodeNumber) -> bool {
        !self.try_close_locally(inode) && self.lock_shard(inode).remove(&inode).is_some()
    }

    pub fn contains(&self, inode: InodeNumber) -> bool {
        self.lock_shard(inode).contains_key(&inode)
    }

    pub fn to_vec(&self) -> Vec<InodeNumber> {
        self.select_inodes(ALL_INODES, |_| true)
    }

    /// The open inodes that the lock range `range` protects.
    pub fn iter_locked(&self, range: &KeyRange) -> impl Iterator<Item = InodeNumber> {
        range
            .get_locked_inodes()
            .into_iter()
            .flat_map(|(first, last)| self.select_inodes(first..=last, |_| true))
    }

    pub fn is_cached(&self, inode: InodeNumber) -> bool {
        self.access_inode(inode, |open| open.cached_mode).flatten().is_some()
    }

    pub fn mark_cached(&self, inode: InodeNumber, mode: LockMode) {
        self.access_inode(inode, |open| {
            open.cached_mode = Some(open.cached_mode.map_or(mode, |old| old.union(mode)))
        });
    }

    /// Returns the inodes of the lock range `range` that are cached under more than `retained`, and lowers their marks.
    pub fn take_cached_inodes(&mut self, range: &KeyRange, retained: Option<LockMode>) -> Vec<InodeNumber> {
        range
            .get_locked_inodes()
            .map_or_else(Vec::new, |(first, last)| self.lower_marks(first..=last, retained))
    }

    pub fn take_all_cached_inodes(&mut self) -> Vec<InodeNumber> {
        self.lower_marks(ALL_INODES, None)
    }

    fn lower_marks(
        &mut self,
        inodes: RangeInclusive<InodeNumber>,
        retained: Option<LockMode>,
    ) -> Vec<InodeNumber> {
        self.select_inodes(inodes, |open| {
            let is_affected =
                open.cached_mode.is_some_and(|mode| retained.is_none_or(|retained| !retained.includes(mode)));
            if is_affected {
                open.cached_mode = retained;
            }
            is_affected
        })
    }

    pub fn mark_reported(&mut self, inodes: &[InodeNumber]) {
        for inode in inodes {
            self.access_inode(*inode, |open| open.is_reported = true);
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
        let is_prefetched = !self.free_inodes.group_starts.is_empty();
        self.free_inodes.group_starts.push_back(InodeNumber::new(group, 0));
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
