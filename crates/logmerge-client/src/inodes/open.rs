//! The inodes that are open on this client.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use crossbeam_utils::CachePadded;
use logmerge_format::{InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::LockMode;
use parking_lot::{Mutex, MutexGuard};

use crate::keys::{Sharding, parse_item_key};
use crate::operation_log::Fingerprint;

const OPEN_INODE_SHARD_COUNT: usize = 32;

/// What the listener may be answering from. It outlasts `OpenInode::cached_mode` until the invalidation has finished.
#[derive(Clone, Copy)]
pub(crate) struct ListenerCopy {
    pub mode: LockMode,
    /// Of the current inode item.
    pub fingerprint: Fingerprint,
}

#[derive(Default)]
struct OpenInode {
    open_count: u64,
    /// The shard has been told that the inode is open, and must be told when it is closed.
    is_reported: bool,
    /// The lock on which the listener's cache relies.
    cached_mode: Option<LockMode>,
    copy: Option<ListenerCopy>,
}

/// Invariant: the client holds the lock of each open inode, or has reported the inode to the shard.
pub(crate) struct OpenInodes {
    sharding: Sharding,
    shards: Box<[CachePadded<Mutex<OpenInodeShard>>]>,
    /// Saves a client without a kernel the search for a copy at each write.
    has_had_copies: AtomicBool,
}

type OpenInodeShard = BTreeMap<InodeNumber, OpenInode>;

const ALL_INODES: RangeInclusive<InodeNumber> = InodeNumber(0)..=InodeNumber(u64::MAX);

impl Default for OpenInodes {
    fn default() -> Self {
        let sharding = Sharding::new(OPEN_INODE_SHARD_COUNT);
        Self { sharding, shards: sharding.create_shards(), has_had_copies: false.into() }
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

    /// Like `close_inode`, but has no effect and returns `false` if the shard must be told. The last close passes the listener's copy
    /// to `end_copy`.
    pub fn try_close_locally(&self, inode: InodeNumber, end_copy: impl FnOnce(ListenerCopy)) -> bool {
        match self.lock_shard(inode).entry(inode) {
            Entry::Occupied(mut entry) if entry.get().open_count > 1 => entry.get_mut().open_count -= 1,
            Entry::Occupied(entry) if entry.get().is_reported => return false,
            Entry::Occupied(entry) => entry.remove().copy.map_or((), end_copy),
            Entry::Vacant(_) => {}
        }
        true
    }

    /// Returns whether the shard must be told.
    pub fn close_inode(&self, inode: InodeNumber, end_copy: impl Fn(ListenerCopy)) -> bool {
        !self.try_close_locally(inode, &end_copy)
            && self.lock_shard(inode).remove(&inode).map(|open| open.copy.map(end_copy)).is_some()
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

    /// Returns whether the listener has had no copy.
    pub fn mark_cached(&self, inode: InodeNumber, mode: LockMode, fingerprint: Fingerprint) -> bool {
        if !self.has_had_copies.load(Relaxed) {
            self.has_had_copies.store(true, Relaxed);
        }
        self.access_inode(inode, |open| {
            let mode = open.cached_mode.map_or(mode, |old| old.union(mode));
            open.cached_mode = Some(mode);
            open.copy.replace(ListenerCopy { mode, fingerprint }).is_none()
        }) == Some(true)
    }

    /// Call it for each item that an operation puts.
    pub fn update_cached_fingerprint(&self, key: &Key, value: &Bytes) {
        if key.kind() == Some(KeyKind::Inode) && self.has_had_copies.load(Relaxed) {
            self.access_inode(parse_item_key(key).inode, |open| {
                if let Some(copy) = &mut open.copy {
                    copy.fingerprint = Fingerprint::for_item(key, Some(value));
                }
            });
        }
    }

    /// Call it after the last running invalidation of `inode`. Returns the copy if nothing remains of it.
    pub fn restrict_copy(&self, inode: InodeNumber) -> Option<ListenerCopy> {
        self.access_inode(inode, |open| {
            let copy = open.copy.take()?;
            open.copy = open.cached_mode.map(|mode| ListenerCopy { mode, ..copy });
            open.copy.is_none().then_some(copy)
        })?
    }

    pub fn take_copies(&mut self) -> Vec<(InodeNumber, ListenerCopy)> {
        let inodes = self.select_inodes(ALL_INODES, |open| open.copy.is_some()).into_iter();
        inodes
            .filter_map(|inode| Some((inode, self.access_inode(inode, |open| open.copy.take())??)))
            .collect()
    }

    /// Reverses `take_copies` for a file whose modified pages have outlasted a replay, until its running invalidation ends.
    pub fn restore_copy(&self, inode: InodeNumber, fingerprint: Fingerprint) {
        self.access_inode(inode, |open| {
            open.copy = Some(ListenerCopy { mode: LockMode::Exclusive, fingerprint })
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
