//! `flock` and `fcntl` locks. The leader decides; the client keeps a copy of its locks for its next report.
//!
//! The copy survives a fence. The report of the next registration reclaims it, and the answer lists the locks that are lost.

use std::collections::BTreeSet;

use logmerge_format::ClientId;
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, AdvisoryLockSet, ClientAdvisoryMessage, RequestId,
};

use crate::ClientError;
use crate::session::PendingRequest;
use crate::writeback_locks::WritebackLocks;

/// Bounds the size of the client's report, and the time for which the leader applies it. Concurrent requests can exceed it slightly.
pub(crate) const MAX_ADVISORY_LOCKS: usize = 1 << 18;

/// A `Lock` request whose caller has not taken the answer. Those of one owner do not overlap, so each can be undone.
pub(crate) struct LockAttempt {
    request_id: RequestId,
    lock: AdvisoryLock,
    /// After the grant, the owner's previous locks that overlap `lock`.
    replaced: Option<Vec<AdvisoryLock>>,
    /// An overlapping request waits for this one.
    is_awaited: bool,
}

impl LockAttempt {
    pub fn request_id(&self) -> RequestId {
        self.request_id
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }
}

/// The common bytes of two locks, with the weaker type.
fn intersect_locks(first: &AdvisoryLock, second: &AdvisoryLock) -> Option<AdvisoryLock> {
    first.overlaps(second).then(|| AdvisoryLock {
        first_byte: first.first_byte.max(second.first_byte),
        last_byte: first.last_byte.min(second.last_byte),
        is_exclusive: first.is_exclusive && second.is_exclusive,
        ..*first
    })
}

/// Survives a fence.
#[derive(Default)]
pub(crate) struct AdvisoryLocks {
    held: AdvisoryLockSet,
    /// Those of `held` that have been granted since the last commit of a change other than a writeback started.
    pub recent_locks: AdvisoryLockSet,
    pub writeback_locks: WritebackLocks,
    /// Those that the registrations since the last finished replay could not reclaim, with the writeback locks that were used.
    pub lost_locks: Vec<AdvisoryLock>,
    /// The id under which `held` were held, until the next registration has reclaimed them.
    fenced_client_id: Option<ClientId>,
    attempts: Vec<LockAttempt>,
}

impl AdvisoryLocks {
    pub fn held(&self) -> &AdvisoryLockSet {
        &self.held
    }

    pub fn list_reported_locks(&self) -> Vec<AdvisoryLock> {
        let mut locks = self.held.to_vec();
        locks.extend(self.writeback_locks.list_locks(|_| true));
        locks
    }

    /// The uids whose programs have lost a lock.
    pub fn list_lost_lock_uids(&self) -> BTreeSet<u32> {
        self.lost_locks.iter().filter(|lock| !lock.is_writeback_lock()).map(|lock| lock.uid).collect()
    }

    pub fn fenced_client_id(&self) -> Option<ClientId> {
        self.fenced_client_id
    }

    /// Returns the state for the registration that follows that of `client_id`.
    pub fn reset_registration(&mut self, client_id: Option<ClientId>) -> Self {
        self.recent_locks = AdvisoryLockSet::default();
        Self { fenced_client_id: client_id.or(self.fenced_client_id), ..std::mem::take(self) }
    }

    pub fn finish_reclaim(&mut self, lost_locks: &[AdvisoryLock]) {
        self.fenced_client_id = None;
        for &lock in lost_locks {
            if !lock.is_writeback_lock() || self.writeback_locks.is_used(lock) {
                self.lost_locks.push(lock);
            }
            self.remove_lock(lock);
        }
    }

    /// Returns `false` if an attempt at `lock` must wait for the reclaim, or for an attempt that it then marks as awaited.
    pub fn admit_attempt(&mut self, lock: &AdvisoryLock) -> bool {
        if self.fenced_client_id.is_some() {
            return false;
        }
        let Some(other) = self.attempts.iter_mut().find(|other| other.lock.overlaps_with_same_owner(lock))
        else {
            return true;
        };
        other.is_awaited = true;
        false
    }

    pub fn add_attempt(&mut self, request_id: RequestId, lock: AdvisoryLock) {
        self.attempts.push(LockAttempt { request_id, lock, replaced: None, is_awaited: false });
    }

    pub fn remove_attempt(&mut self, request_id: RequestId) -> LockAttempt {
        let attempt = self.attempts.extract_if(.., |attempt| attempt.request_id == request_id).next();
        attempt.expect("only its guard removes a lock attempt")
    }

    /// Call it when the leader has answered a request without a conflict.
    pub fn apply_success(&mut self, request_id: RequestId, action: AdvisoryAction, lock: AdvisoryLock) {
        if let Some(index) = self.attempts.iter().position(|attempt| attempt.request_id == request_id) {
            self.attempts[index].replaced = Some(self.list_owner_locks(&lock));
        }
        if action != AdvisoryAction::Lock || self.iter_earlier_locks(lock).next().is_none() {
            self.recent_locks.apply_action(action, lock);
        }
        self.held.apply_action(action, lock);
    }

    pub fn remove_lock(&mut self, lock: AdvisoryLock) {
        match lock.is_writeback_lock() {
            true => self.writeback_locks.remove_lock(lock),
            false => {
                self.held.apply_action(AdvisoryAction::Unlock, lock);
                self.recent_locks.apply_action(AdvisoryAction::Unlock, lock);
            }
        }
    }

    /// The locks that the owner of `lock` holds in its range, and under which a change may have been committed.
    pub fn iter_earlier_locks(&self, lock: AdvisoryLock) -> impl Iterator<Item = AdvisoryLock> {
        self.held.iter_owner_locks(lock).filter(|held| !self.recent_locks.contains_lock(*held))
    }

    fn list_owner_locks(&self, lock: &AdvisoryLock) -> Vec<AdvisoryLock> {
        self.held.iter_owner_locks(*lock).collect()
    }

    pub fn check_lock_limit(&self, action: AdvisoryAction, lock: AdvisoryLock) -> Result<(), ClientError> {
        if self.held.len() >= MAX_ADVISORY_LOCKS && self.held.adds_locks(action, lock) {
            return Err(ClientError::TooManyLocks);
        }
        Ok(())
    }

    /// Leaves the owner what it holds whether or not the leader has granted the request. It needs no answer, which may depend on a
    /// confirmation that waits for the caller's close.
    pub fn cancel_attempt<'a>(
        &mut self,
        LockAttempt { request_id, lock, replaced, .. }: LockAttempt,
        requests: impl Iterator<Item = &'a PendingRequest>,
    ) -> Option<ClientAdvisoryMessage> {
        // `retained` could restore a lost lock at the leader.
        if self.fenced_client_id.is_some() {
            return None;
        }
        for request in requests {
            // The leader applies these first, and `retained` must not restore their locks.
            if let PendingRequest::Advisory(action @ AdvisoryAction::Unlock, unlocked, _) = request
                && unlocked.overlaps_with_same_owner(&lock)
            {
                self.held.apply_action(*action, *unlocked);
            }
        }
        let mut retained = Vec::from_iter(
            self.list_owner_locks(&lock).iter().filter_map(|held| intersect_locks(held, &lock)),
        );
        if let Some(replaced) = replaced {
            let list_parts = |old| retained.iter().filter_map(move |held| intersect_locks(old, held));
            retained = replaced.iter().flat_map(list_parts).collect();
        }
        self.held.replace_range(lock, &retained);
        self.recent_locks.apply_action(AdvisoryAction::Unlock, lock);
        Some(ClientAdvisoryMessage::CancelLock { request_id, lock, retained })
    }
}
