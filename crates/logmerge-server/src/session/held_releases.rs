//! Holds the early releases of one stream until their transaction has committed (I2).
//!
//! Later releases and closes wait behind them, so the lock table sees what it would see after a network delay. The
//! messages end with their stream; the client's next report replaces them.

use std::collections::VecDeque;

use logmerge_rpc::messages::{ClientLockMessage, ClientMessage, CommitOutcome};

use super::validation::MAX_REQUEST_COUNT;

#[derive(Default)]
pub(super) struct HeldReleases {
    messages: VecDeque<ClientMessage>,
    /// The highest number of a record that this stream has reported as refused.
    last_refused_transaction: u64,
}

fn get_awaited_transaction(message: &ClientMessage) -> u64 {
    if let ClientMessage::Lock(ClientLockMessage::Release(release)) = message {
        release.awaited_transaction
    } else {
        0
    }
}

impl HeldReleases {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn must_hold(&self, message: &ClientMessage) -> bool {
        get_awaited_transaction(message) > 0
            || !self.is_empty()
                && matches!(
                    message,
                    ClientMessage::Lock(ClientLockMessage::Release(_))
                        | ClientMessage::Lock(ClientLockMessage::CloseInodes(_))
                )
    }

    pub fn hold_message(&mut self, message: ClientMessage) -> Result<(), String> {
        if self.messages.len() == MAX_REQUEST_COUNT {
            return Err(format!("too many releases wait for a commit (limit={MAX_REQUEST_COUNT})"));
        }
        self.messages.push_back(message);
        Ok(())
    }

    /// Call it before the outcome is sent, and so before the client can repeat a refused transaction.
    pub fn record_outcome(&mut self, transaction_number: u64, outcome: CommitOutcome) {
        if !matches!(outcome, CommitOutcome::Applied { .. }) {
            self.last_refused_transaction = self.last_refused_transaction.max(transaction_number);
        }
    }

    /// Returns the next message that may take effect.
    pub fn pop_message(&mut self, last_applied_transaction: u64) -> Option<ClientMessage> {
        let mut message = self
            .messages
            .pop_front_if(|message| get_awaited_transaction(message) <= last_applied_transaction)?;
        if let ClientMessage::Lock(ClientLockMessage::Release(release)) = &mut message
            && (1..=self.last_refused_transaction).contains(&release.awaited_transaction)
        {
            // The awaited record was refused, so the contents may refer to data blocks that were never published.
            release.transfers.clear();
        }
        Some(message)
    }
}
