//! Connects the credit account with the session, the blocked operations and the commits.

use logmerge_rpc::messages::{ClientMessage, Credit, CreditKind, CreditRefusal};
use tokio::sync::oneshot;

use super::State;
use crate::credit::CreditMessages;

impl State {
    /// The receiver yields a refusal, or closes when the operation should run again. Returns `None` if there is no stream.
    pub fn wait_for_credit(
        &mut self,
        kind: CreditKind,
        needed_bytes: u64,
        delays_invalidation: bool,
    ) -> Option<oneshot::Receiver<CreditRefusal>> {
        if !self.session.has_stream() {
            return None;
        }
        let ((sender, receiver), settings) = (oneshot::channel(), &self.environment.settings);
        // A refusal can take three leases, and another client waits for every writeback of an invalidation.
        if delays_invalidation
            && self.credit.has_space_refusal(
                kind,
                needed_bytes,
                settings.compute_lock_timeouts().space_refusal_window,
            )
        {
            sender.send(CreditRefusal::NoSpace).ok();
        } else {
            let messages = self.credit.add_waiter(kind, needed_bytes, sender, settings);
            self.queue_credit_requests(messages);
        }
        Some(receiver)
    }

    pub fn prefetch_credit(&mut self, spent: Credit) {
        if self.session.has_stream() {
            let messages = self.credit.prefetch_credit(spent, &self.environment.settings);
            self.queue_credit_requests(messages);
        }
    }

    fn queue_credit_requests(&self, mut messages: CreditMessages) {
        for (message, _) in &mut messages {
            if let ClientMessage::RequestCredit { is_replay, .. } = message {
                *is_replay = self.process.replay_gate.is_closed() && self.has_fenced_holdings();
            }
        }
        self.session.queue_messages(messages);
    }

    /// Call it before each lease renewal.
    pub fn maintain_credit(&mut self) {
        self.credit.finish_period();
        // A fence of a client whose writebacks wait for admission would lose more than their pages.
        if !self.process.invalidations.is_empty() && self.credit.has_waiters() {
            self.revocation_delays.record_writeback();
        }
        if self.credit.has_overdue_reservations() {
            // The operations may be waiting for a dead client's lock.
            self.operations.clear_reserved_credit();
            self.return_all_credit();
        }
        self.session.queue_messages(self.credit.return_committed_credit());
    }

    /// Returns the credit that is neither spent nor reserved, and starts the commit that returns the spent credit.
    pub(super) fn return_all_credit(&mut self) {
        self.session.queue_messages(self.credit.revoke_credit(self.operations.iter_reserved_credit()));
        self.request_commit();
    }

    /// Call it after removing the context of the operation that had `reserved` credit.
    pub fn end_credit_reservation(&mut self, reserved: Credit) {
        if self.credit.is_revoked() && reserved != Credit::default() {
            self.return_all_credit();
        }
    }
}
