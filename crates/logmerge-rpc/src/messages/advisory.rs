//! `flock` and `fcntl` locks.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use logmerge_format::{InodeNumber, VariantSince};
use serde::{Deserialize, Serialize};

use super::RequestId;

/// A `flock` or `fcntl` lock. The two families do not conflict with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdvisoryLock {
    pub inode: InodeNumber,
    pub is_flock: bool,
    /// Unique within a client.
    pub owner: u64,
    pub process_id: u32,
    /// Its changes are refused if the lock is lost.
    pub uid: u32,
    pub first_byte: u64,
    pub last_byte: u64,
    pub is_exclusive: bool,
}

impl AdvisoryLock {
    /// A **writeback lock** stands for the unlocks and tests on `inode` that may follow uncommitted stores through mappings. It
    /// conflicts with all locks of other clients, and with none of its own client. No lock of a program ends at its last byte.
    pub fn for_writeback(inode: InodeNumber, is_flock: bool) -> Self {
        let (owner, process_id, uid, last_byte) = (u64::MAX, 0, u32::MAX, u64::MAX);
        Self { inode, is_flock, owner, process_id, uid, first_byte: 0, last_byte, is_exclusive: true }
    }

    pub fn to_writeback_lock(self) -> Self {
        Self::for_writeback(self.inode, self.is_flock)
    }

    pub fn is_writeback_lock(&self) -> bool {
        *self == self.to_writeback_lock()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        (self.inode, self.is_flock) == (other.inode, other.is_flock)
            && self.first_byte <= other.last_byte
            && other.first_byte <= self.last_byte
    }

    pub fn overlaps_with_same_owner(&self, other: &Self) -> bool {
        self.owner == other.owner && self.overlaps(other)
    }

    fn get_key(&self) -> LockKey {
        (self.inode, self.is_flock, self.owner, self.first_byte)
    }

    /// Extends the range by one byte at each end, so that it overlaps the adjacent locks.
    fn widen_range(self) -> Self {
        Self {
            first_byte: self.first_byte.saturating_sub(1),
            last_byte: self.last_byte.saturating_add(1),
            ..self
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdvisoryAction {
    Test,
    /// Never waits. After a conflict the leader sends one `AdvisoryLocksChanged` when a retry may succeed.
    Lock,
    Unlock,
}

/// `inode`, `is_flock`, `owner` and `first_byte`.
type LockKey = (InodeNumber, bool, u64, u64);

/// The locks of one client. Those of one owner are disjoint.
#[derive(Clone, Debug, Default)]
pub struct AdvisoryLockSet(BTreeMap<LockKey, AdvisoryLock>);

impl AdvisoryLockSet {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn to_vec(&self) -> Vec<AdvisoryLock> {
        self.0.values().copied().collect()
    }

    /// The locks of the owner of `lock` that overlap it, in byte order.
    pub fn iter_owner_locks(&self, lock: AdvisoryLock) -> impl Iterator<Item = AdvisoryLock> {
        let (first_key, last_key) =
            (lock.get_key(), AdvisoryLock { first_byte: lock.last_byte, ..lock }.get_key());
        let following = self.0.range(first_key..).take_while(move |(key, _)| **key <= last_key);
        let candidates = self.0.range(..first_key).next_back().into_iter().chain(following);
        candidates.map(|(_, held)| *held).filter(move |held| held.overlaps_with_same_owner(&lock))
    }

    /// Whether the owner of `lock` holds all of it, or a stronger lock.
    pub fn contains_lock(&self, lock: AdvisoryLock) -> bool {
        self.iter_owner_locks(lock).any(|held| {
            held.first_byte <= lock.first_byte
                && held.last_byte >= lock.last_byte
                && held.is_exclusive >= lock.is_exclusive
        })
    }

    pub fn has_inode(&self, inode: InodeNumber) -> bool {
        self.0.range((inode, false, 0, 0)..).next().is_some_and(|(_, held)| held.inode == inode)
    }

    pub fn iter_inodes(&self) -> impl Iterator<Item = InodeNumber> {
        let find_next = |inode: &InodeNumber| {
            let mut following = self.0.range((Excluded((*inode, true, u64::MAX, u64::MAX)), Unbounded));
            following.next().map(|(_, held)| held.inode)
        };
        std::iter::successors(self.0.values().next().map(|held| held.inode), find_next)
    }

    /// The locks that conflict with `lock`, except those of `ignored_owner`.
    pub fn iter_conflicts(
        &self,
        lock: AdvisoryLock,
        ignored_owner: Option<u64>,
    ) -> impl Iterator<Item = AdvisoryLock> {
        let owners = self.iter_owners(lock).filter(move |owner| Some(*owner) != ignored_owner);
        let overlapping = owners.flat_map(move |owner| self.iter_owner_locks(AdvisoryLock { owner, ..lock }));
        overlapping.filter(move |other| other.is_exclusive || lock.is_exclusive)
    }

    /// The owners that have a lock with the inode and family of `lock`.
    pub fn iter_owners(
        &self,
        AdvisoryLock { inode, is_flock, .. }: AdvisoryLock,
    ) -> impl Iterator<Item = u64> {
        let find_owner = move |start| {
            let end = Included((inode, is_flock, u64::MAX, u64::MAX));
            self.0.range((start, end)).next().map(|(_, held)| held.owner)
        };
        std::iter::successors(find_owner(Included((inode, is_flock, 0, 0))), move |owner| {
            find_owner(Excluded((inode, is_flock, *owner, u64::MAX)))
        })
    }

    /// Applies an action that has succeeded.
    pub fn apply_action(&mut self, action: AdvisoryAction, lock: AdvisoryLock) {
        if action == AdvisoryAction::Test {
            return;
        }
        let mut merged = lock;
        for old in Vec::from_iter(self.iter_owner_locks(lock.widen_range())) {
            self.0.remove(&old.get_key());
            // POSIX merges the adjacent locks of one owner and type.
            if action == AdvisoryAction::Lock && old.is_exclusive == lock.is_exclusive {
                merged.first_byte = merged.first_byte.min(old.first_byte);
                merged.last_byte = merged.last_byte.max(old.last_byte);
                continue;
            }
            if old.first_byte < lock.first_byte {
                self.insert_lock(AdvisoryLock { last_byte: lock.first_byte - 1, ..old });
            }
            if old.last_byte > lock.last_byte {
                self.insert_lock(AdvisoryLock { first_byte: lock.last_byte + 1, ..old });
            }
        }
        if action == AdvisoryAction::Lock {
            self.insert_lock(merged);
        }
    }

    /// Whether [`Self::apply_action`] would raise the number of locks.
    pub fn adds_locks(&self, action: AdvisoryAction, lock: AdvisoryLock) -> bool {
        let mut affected =
            Self(self.iter_owner_locks(lock.widen_range()).map(|old| (old.get_key(), old)).collect());
        let previous_count = affected.len();
        affected.apply_action(action, lock);
        affected.len() > previous_count
    }

    /// Replaces the locks that have the owner and range of `lock` by `retained`.
    pub fn replace_range(&mut self, lock: AdvisoryLock, retained: &[AdvisoryLock]) {
        self.apply_action(AdvisoryAction::Unlock, lock);
        retained.iter().for_each(|lock| self.apply_action(AdvisoryAction::Lock, *lock));
    }

    fn insert_lock(&mut self, lock: AdvisoryLock) {
        self.0.insert(lock.get_key(), lock);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientAdvisoryMessage {
    Advisory {
        request_id: RequestId,
        action: AdvisoryAction,
        lock: AdvisoryLock,
        /// A conflict is answered only after its holder has confirmed that it is not closing the file.
        confirms_conflict: bool,
    },
    /// Withdraws a `Lock` request, whether or not it was granted, and is not answered. In the range of `lock`, its owner then holds
    /// `retained`, which is a subset of its locks both before and after a grant.
    CancelLock { request_id: RequestId, lock: AdvisoryLock, retained: Vec<AdvisoryLock> },
    /// Follows the unlocks of every file that was closed when `ConfirmAdvisoryLocks` arrived on this stream.
    AdvisoryLocksConfirmed { confirmation_id: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerAdvisoryMessage {
    /// `conflict: None` is success.
    Advisory {
        request_id: RequestId,
        conflict: Option<AdvisoryLock>,
    },
    AdvisoryLocksChanged(InodeNumber),
    ConfirmAdvisoryLocks {
        confirmation_id: u64,
        inode: InodeNumber,
    },
    /// The client commits its mapped pages and unlocks this writeback lock before it answers the next `ConfirmAdvisoryLocks`.
    #[serde(with = "VariantSince::<6>")]
    RevokeWritebackLock(AdvisoryLock),
}
