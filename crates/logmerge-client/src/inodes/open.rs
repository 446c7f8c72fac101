//! The inodes that are open on this client.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use crossbeam_utils::CachePadded;
use logmerge_format::{InodeNumber, KeyRange};
use logmerge_rpc::messages::LockMode;
use parking_lot::{Mutex, MutexGuard};

use crate::keys::Sharding;

const OPEN_INODE_SHARD_COUNT: usize = 32;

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
