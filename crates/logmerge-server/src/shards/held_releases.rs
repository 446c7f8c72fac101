//! Holds the early releases of one stream until their transaction has committed (I2), and the witnesses have recorded that.
//!
//! Later releases and closes wait behind them, so the lock table sees what it would see after a network delay. The
//! messages end with their stream; the client's next report replaces them.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use logmerge_rpc::messages::ClientLockMessage;

use super::validation::{MessageError, check_queue_length};

#[derive(Default)]
pub(super) struct HeldReleases(VecDeque<ClientLockMessage>);

fn get_awaited_transaction(message: &ClientLockMessage) -> u64 {
    if let ClientLockMessage::Release(release) = message { release.awaited_transaction } else { 0 }
}

impl HeldReleases {
    /// The record that the first message waits for.
    pub fn get_next_transaction(&self) -> Option<u64> {
        self.0.front().map(get_awaited_transaction)
    }

    pub fn must_hold(&self, message: &ClientLockMessage) -> bool {
        get_awaited_transaction(message) > 0
            || !self.0.is_empty()
                && matches!(message, ClientLockMessage::Release(_) | ClientLockMessage::CloseInodes(_))
    }

    pub fn hold_message(&mut self, message: ClientLockMessage) -> Result<(), MessageError> {
        check_queue_length(self.0.len()).map(|()| self.0.push_back(message))
    }

    /// Returns the next message that may take effect. The records `applied_numbers` have applied, and no later one has.
    pub fn pop_message(&mut self, applied_numbers: &RangeInclusive<u64>) -> Option<ClientLockMessage> {
        let mut message =
            self.0.pop_front_if(|message| get_awaited_transaction(message) <= *applied_numbers.end())?;
        if let ClientLockMessage::Release(release) = &mut message
            && (1..*applied_numbers.start()).contains(&release.awaited_transaction)
        {
            // If the awaited record was refused, the contents may refer to data blocks that were never published.
            release.transfers.clear();
        }
        Some(message)
    }
}
