//! `flock` and `fcntl` locks.

use logmerge_format::InodeNumber;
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
    pub first_byte: u64,
    pub last_byte: u64,
    pub is_exclusive: bool,
}

impl AdvisoryLock {
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.inode, self.is_flock) == (other.inode, other.is_flock)
            && self.first_byte <= other.last_byte
            && other.first_byte <= self.last_byte
    }

    pub fn overlaps_with_same_owner(&self, other: &Self) -> bool {
        self.owner == other.owner && self.overlaps(other)
    }

    /// Replaces the locks of `held` that have this owner and range by `retained`.
    pub fn replace_range(self, held: &mut Vec<Self>, retained: &[Self]) {
        AdvisoryAction::Unlock.apply_to(held, self);
        retained.iter().for_each(|lock| AdvisoryAction::Lock.apply_to(held, *lock));
    }

    /// POSIX merges the adjacent locks of one owner and type.
    fn can_merge_with(&self, other: &Self) -> bool {
        let (first_byte, last_byte) = (self.first_byte.saturating_sub(1), self.last_byte.saturating_add(1));
        self.is_exclusive == other.is_exclusive
            && Self { first_byte, last_byte, ..*self }.overlaps_with_same_owner(other)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdvisoryAction {
    Test,
    /// Never waits. After a conflict the leader sends one `AdvisoryLocksChanged` when a retry may succeed.
    Lock,
    Unlock,
}

impl AdvisoryAction {
    /// Applies this successful action to `held`, the locks of one client.
    pub fn apply_to(self, held: &mut Vec<AdvisoryLock>, lock: AdvisoryLock) {
        if self == Self::Test {
            return;
        }
        let replaced: Vec<_> = held.extract_if(.., |old| old.overlaps_with_same_owner(&lock)).collect();
        for old in replaced {
            if old.first_byte < lock.first_byte {
                held.push(AdvisoryLock { last_byte: lock.first_byte - 1, ..old });
            }
            if old.last_byte > lock.last_byte {
                held.push(AdvisoryLock { first_byte: lock.last_byte + 1, ..old });
            }
        }
        if self == Self::Lock {
            let mut merged = lock;
            for adjacent in held.extract_if(.., |old| old.can_merge_with(&lock)) {
                merged.first_byte = merged.first_byte.min(adjacent.first_byte);
                merged.last_byte = merged.last_byte.max(adjacent.last_byte);
            }
            held.push(merged);
        }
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
}
