//! Connects the advisory locks with the session.

use std::collections::BTreeSet;

use logmerge_format::Version;
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, AdvisoryLockSet, ClientAdvisoryMessage, ServerAdvisoryMessage,
};
use tokio::sync::oneshot;

use super::State;
use crate::TransactionStatus;
use crate::advisory::LockAttempt;
use crate::session::PendingRequest;
use crate::writeback_locks::WritebackLockPhase;

impl State {
    /// Returns the channel for the conflicting lock, or `None` if no request can be sent until the state changes.
    pub fn send_advisory_request(
        &mut self,
        action: AdvisoryAction,
        lock: AdvisoryLock,
        confirms_conflict: bool,
    ) -> Option<oneshot::Receiver<Option<AdvisoryLock>>> {
        let (sender, reply) = oneshot::channel();
        self.send_request(PendingRequest::Advisory(action, lock, sender), |request_id| {
            ClientAdvisoryMessage::Advisory { request_id, action, lock, confirms_conflict }
        })?;
        // The leader may apply an unlock without an answer. A later report of that lock would make it count as lost.
        if action == AdvisoryAction::Unlock {
            self.advisory.remove_lock(lock);
        }
        Some(reply)
    }

    /// Renews or requests the writeback lock on the file of `lock`, if it can save a later writeback. No call waits for the answer.
    pub fn prefetch_writeback_lock(&mut self, lock: AdvisoryLock) {
        if !self.process.earlier_answers.is_active() {
            return;
        }
        let lock = lock.to_writeback_lock();
        self.advisory.writeback_locks.renew_lock(lock);
        // With one outstanding request for each, no grant arrives after a later unlock has been sent.
        let is_same_lock = |request: &PendingRequest| matches!(request, PendingRequest::Advisory(_, other, _) if *other == lock);
        if self.environment.cluster_version.get_known_version() >= Version::WRITEBACK_LOCKS
            && self.advisory.writeback_locks.may_request(lock)
            && !self.session.iter_requests().any(is_same_lock)
        {
            self.send_advisory_request(AdvisoryAction::Lock, lock, false);
        }
    }

    /// Call it before the operations of the open transaction enter a commit or an intent record.
    pub fn expire_recent_locks(&mut self) {
        if !self.advisory.recent_locks.is_empty() && !self.items.open().log.list_changing_uids().is_empty() {
            self.advisory.recent_locks = AdvisoryLockSet::default();
        }
    }

    /// The uids with uncommitted changes other than writebacks, and those that may have committed one under the locks in the range
    /// of `lock`. Returns `None` while a replay has the log.
    pub fn list_changing_uids(&self, lock: AdvisoryLock) -> Option<BTreeSet<u32>> {
        let batches = self.items.list_batches().into_iter();
        let pending = batches
            .filter(|batch| batch.has_writes && batch.handle.get_status() == TransactionStatus::Pending);
        let uids = pending.flat_map(|batch| batch.log.list_changing_uids());
        let holder_uids = self.advisory.iter_earlier_locks(lock).map(|held| held.uid);
        (!self.process.replay_gate.is_closed()).then(|| uids.chain(holder_uids).collect())
    }

    /// Call it when the stores on which the locks in `phase` depend are committed. Returns `None` unless all unlocks have been sent.
    pub fn release_writeback_locks(&mut self, phase: WritebackLockPhase) -> Option<()> {
        let mut locks = self.advisory.writeback_locks.list_locks(|other| other == phase).into_iter();
        locks.try_for_each(|lock| self.send_advisory_request(AdvisoryAction::Unlock, lock, true).map(drop))
    }

    pub fn cancel_lock_attempt(&mut self, attempt: LockAttempt) {
        self.remove_request(attempt.request_id());
        if let Some(message) = self.advisory.cancel_attempt(attempt, self.session.iter_requests()) {
            self.send(message);
        }
    }

    pub(super) fn apply_advisory_message(&mut self, message: ServerAdvisoryMessage) {
        match message {
            ServerAdvisoryMessage::Advisory { request_id, conflict } => {
                if let Some(PendingRequest::Advisory(action, lock, reply)) = self.remove_request(request_id) {
                    if lock.is_writeback_lock() {
                        if action == AdvisoryAction::Lock && conflict.is_none() {
                            let last_earlier_request = self.advance_tick();
                            self.advisory.writeback_locks.add_lock(lock, last_earlier_request);
                        }
                    } else if conflict.is_none() {
                        self.advisory.apply_success(request_id, action, lock);
                    }
                    reply.send(conflict).ok();
                }
            }
            ServerAdvisoryMessage::AdvisoryLocksChanged(_) => {
                self.signals.advisory_locks_changed.notify_waiters()
            }
            ServerAdvisoryMessage::RevokeWritebackLock(lock) => {
                self.advisory.writeback_locks.revoke_lock(lock);
                self.signals.confirmation_requested.notify_one();
            }
            ServerAdvisoryMessage::ConfirmAdvisoryLocks { confirmation_id, inode } => {
                self.session.add_confirmation(confirmation_id, inode);
                self.signals.confirmation_requested.notify_one();
            }
        }
    }
}
