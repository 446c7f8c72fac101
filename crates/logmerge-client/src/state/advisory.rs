//! Connects the advisory locks with the session.

use logmerge_rpc::messages::ServerAdvisoryMessage;

use super::State;
use crate::advisory::LockAttempt;
use crate::session::PendingRequest;

impl State {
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
                    if conflict.is_none() {
                        self.advisory.apply_success(request_id, action, lock);
                    }
                    reply.send(conflict).ok();
                }
            }
            ServerAdvisoryMessage::AdvisoryLocksChanged(_) => {
                self.signals.advisory_locks_changed.notify_waiters()
            }
            ServerAdvisoryMessage::ConfirmAdvisoryLocks { confirmation_id, inode } => {
                self.session.add_confirmation(confirmation_id, inode);
                self.signals.confirmation_requested.notify_one();
            }
        }
    }
}
