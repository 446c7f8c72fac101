//! Lets an unlock or a lock test skip the writeback of mapped pages while no other client uses the locks of its file.
//!
//! The client then holds a **writeback lock** on that file, which conflicts with every lock of another client. Such a request waits
//! until this client has written its pages back, committed, and released it. If it is lost in a fence, the replay treats the
//! uncommitted stores as if they had been made under a lost lock.

use std::collections::BTreeMap;

use logmerge_format::InodeNumber;
use logmerge_rpc::messages::{AdvisoryLock, RequestId};

/// Past it, the calls on further files write the pages back (I12). Concurrent requests can exceed it slightly.
const MAX_LOCK_COUNT: usize = 1 << 12;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum WritebackLockPhase {
    /// It has been granted, renewed or used since the start of the last round of writebacks.
    Active,
    Idle,
    /// Another client waits for it, so no further call may use it.
    Revoked,
    /// A writeback has started since its revocation.
    Releasing,
}

struct WritebackLock {
    phase: WritebackLockPhase,
    /// The requests after this one have been sent after its grant.
    last_earlier_request: RequestId,
    /// Whether a call has skipped a writeback for it. Otherwise it can be released or lost at any time.
    is_used: bool,
}

/// By inode and `is_flock`. Each is held from its grant until its unlock is sent.
#[derive(Default)]
pub(crate) struct WritebackLocks(BTreeMap<(InodeNumber, bool), WritebackLock>);

fn get_key(lock: AdvisoryLock) -> (InodeNumber, bool) {
    (lock.inode, lock.is_flock)
}

impl WritebackLocks {
    pub fn list_locks(&self, is_selected: impl Fn(WritebackLockPhase) -> bool) -> Vec<AdvisoryLock> {
        let selected = self.0.iter().filter(|(_, held)| is_selected(held.phase));
        selected.map(|(&(inode, is_flock), _)| AdvisoryLock::for_writeback(inode, is_flock)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_used(&self, lock: AdvisoryLock) -> bool {
        self.0.get(&get_key(lock)).is_some_and(|held| held.is_used)
    }

    pub fn may_request(&self, lock: AdvisoryLock) -> bool {
        self.0.len() < MAX_LOCK_COUNT && !self.0.contains_key(&get_key(lock))
    }

    pub fn add_lock(&mut self, lock: AdvisoryLock, last_earlier_request: RequestId) {
        let held = WritebackLock { phase: WritebackLockPhase::Active, last_earlier_request, is_used: false };
        self.0.insert(get_key(lock), held);
    }

    pub fn remove_lock(&mut self, lock: AdvisoryLock) {
        self.0.remove(&get_key(lock));
    }

    /// Keeps the current round from releasing the writeback lock on the file of `lock`.
    pub fn renew_lock(&mut self, lock: AdvisoryLock) {
        if let Some(held) =
            self.0.get_mut(&get_key(lock)).filter(|held| held.phase == WritebackLockPhase::Idle)
        {
            held.phase = WritebackLockPhase::Active;
        }
    }

    /// Returns whether the writeback lock on the file of `lock` has been held since `start_request` was sent, if that is given. It
    /// is then held until the earlier stores are committed.
    pub fn try_use(&mut self, lock: AdvisoryLock, start_request: Option<RequestId>) -> bool {
        let held = self.0.get_mut(&get_key(lock)).filter(|held| {
            held.phase < WritebackLockPhase::Revoked
                && start_request.is_none_or(|request_id| request_id > held.last_earlier_request)
        });
        held.map(|held| (held.phase, held.is_used) = (WritebackLockPhase::Active, true)).is_some()
    }

    /// The locks that are still `Idle` when that round has been committed can be released.
    pub fn start_round(&mut self) {
        self.0.values_mut().for_each(|held| held.phase = held.phase.max(WritebackLockPhase::Idle));
    }

    pub fn revoke_lock(&mut self, lock: AdvisoryLock) {
        self.0
            .entry(get_key(lock))
            .and_modify(|held| held.phase = held.phase.max(WritebackLockPhase::Revoked));
    }

    /// Returns whether a revoked lock needs a writeback. Those that are revoked later need a later one.
    pub fn start_releases(&mut self) -> bool {
        let mut needs_writeback = false;
        for held in self.0.values_mut().filter(|held| held.phase >= WritebackLockPhase::Revoked) {
            held.phase = WritebackLockPhase::Releasing;
            needs_writeback |= held.is_used;
        }
        needs_writeback
    }

    pub fn has_revoked_lock(&self) -> bool {
        self.0.values().any(|held| held.phase >= WritebackLockPhase::Revoked)
    }
}
