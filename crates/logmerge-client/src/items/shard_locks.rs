//! Two-phase locking of item shards, which makes concurrent operations serializable.
//!
//! An operation holds each shard that it uses until it has applied its writes. It waits only for a shard above all that it
//! holds, so waits form no cycle. Any other busy shard is a **conflict**: the operation restarts, and first takes all
//! shards that it has needed so far, in ascending order.

use std::ops::Deref;

use logmerge_format::InodeNumber;
use parking_lot::{RwLockReadGuard, RwLockWriteGuard};
use smallvec::SmallVec;

use super::Items;
use super::shard::Shard;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ShardMode {
    Read,
    Write,
}

enum ShardGuard<'a> {
    Read(RwLockReadGuard<'a, Shard>),
    Write(RwLockWriteGuard<'a, Shard>),
}

impl ShardGuard<'_> {
    fn get_mode(&self) -> ShardMode {
        match self {
            Self::Read(_) => ShardMode::Read,
            Self::Write(_) => ShardMode::Write,
        }
    }
}

impl Deref for ShardGuard<'_> {
    type Target = Shard;

    fn deref(&self) -> &Shard {
        match self {
            Self::Read(guard) => guard,
            Self::Write(guard) => guard,
        }
    }
}

pub(crate) struct ShardLocks<'a> {
    items: &'a Items,
    guards: SmallVec<[(usize, ShardGuard<'a>); 8]>,
    /// The first shard that could not be locked.
    conflict: Option<(usize, ShardMode)>,
}

impl<'a> ShardLocks<'a> {
    pub fn new(items: &'a Items) -> Self {
        Self { items, guards: SmallVec::new(), conflict: None }
    }

    /// Returns `None` after a conflict.
    pub fn lock_shard(&mut self, inode: InodeNumber, mode: ShardMode) -> Option<&Shard> {
        self.acquire_guard(inode, mode).map(|guard| &**guard)
    }

    pub fn lock_shard_mut(&mut self, inode: InodeNumber) -> Option<&mut Shard> {
        match self.acquire_guard(inode, ShardMode::Write)? {
            ShardGuard::Write(guard) => Some(guard),
            ShardGuard::Read(_) => None,
        }
    }

    fn acquire_guard(&mut self, inode: InodeNumber, mode: ShardMode) -> Option<&mut ShardGuard<'a>> {
        let shard_index = self.items.sharding.get_index(inode);
        let position =
            self.guards.iter().position(|(held_index, _)| *held_index == shard_index).or_else(|| {
                let may_wait = self.guards.iter().all(|(held_index, _)| *held_index < shard_index);
                self.push_guard(shard_index, mode, may_wait)
            });
        let guard =
            position.map(|position| &mut self.guards[position].1).filter(|guard| guard.get_mode() >= mode);
        if guard.is_none() {
            self.conflict.get_or_insert((shard_index, mode));
        }
        guard
    }

    /// Returns the position in `guards`.
    fn push_guard(&mut self, shard_index: usize, mode: ShardMode, may_wait: bool) -> Option<usize> {
        let lock = &self.items.shards[shard_index];
        let guard = match (mode, may_wait) {
            (ShardMode::Read, true) => ShardGuard::Read(lock.read()),
            (ShardMode::Read, false) => ShardGuard::Read(lock.try_read()?),
            (ShardMode::Write, true) => ShardGuard::Write(lock.write()),
            (ShardMode::Write, false) => ShardGuard::Write(lock.try_write()?),
        };
        self.guards.push((shard_index, guard));
        Some(self.guards.len() - 1)
    }

    /// Call it before a restart.
    pub fn resolve_conflict(&mut self) {
        let Some(conflict) = self.conflict.take() else { return };
        let held = self.guards.drain(..).map(|(shard_index, guard)| (shard_index, guard.get_mode()));
        let mut needed: SmallVec<[_; 8]> =
            held.filter(|held| held.0 != conflict.0).chain([conflict]).collect();
        needed.sort_unstable();
        for (shard_index, mode) in needed {
            self.push_guard(shard_index, mode, true);
        }
    }
}
