//! Whether one open file has lost anything. A handle that lost a change or an advisory lock fails until it is closed.
//!
//! After a rollback or a discard of lost metadata, the client cannot tell which of its commits remain. So each handle with an earlier
//! change fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use logmerge_client::{TransactionHandle, TransactionStatus};
use logmerge_format::{InodeNumber, Sequence};
use parking_lot::Mutex;

use crate::losses::{LossTracker, is_committed};
use crate::{Error, ErrorKind, Result};

#[derive(Default)]
pub(crate) struct HandleStatus {
    changes: Mutex<HandleChanges>,
    /// [`LossTracker::max_lost_sequence`]. `None` for a call without a handle.
    max_lost_sequence: Option<Arc<AtomicU64>>,
}

#[derive(Default)]
struct HandleChanges {
    is_failed: bool,
    is_used_for_locks: bool,
    /// Of a writeback that failed for another reason than a fence. Reported once.
    writeback_error: Option<Error>,
    /// The transaction of the first change, and the later ones that may be uncommitted.
    transactions: Vec<TransactionHandle>,
}

impl HandleStatus {
    pub fn new(losses: &LossTracker) -> Self {
        Self { changes: Mutex::default(), max_lost_sequence: Some(losses.max_lost_sequence.clone()) }
    }

    pub fn record_change(&self, transaction: TransactionHandle) {
        let transactions = &mut self.changes.lock().transactions;
        if !transactions.contains(&transaction) {
            if !transactions.is_empty() {
                transactions.extract_if(1.., |earlier| is_committed(earlier)).for_each(drop);
            }
            transactions.push(transaction);
        }
    }

    pub fn mark_failed(&self) {
        self.changes.lock().is_failed = true;
    }

    /// Returns whether the handle had no unreported error.
    pub fn record_writeback_error(&self, error: Error) -> bool {
        self.changes.lock().writeback_error.replace(error).is_none()
    }

    pub fn report_writeback_error(&self) -> Result<()> {
        self.changes.lock().writeback_error.take().map_or(Ok(()), Err)
    }

    pub fn record_lock_request(&self) {
        self.changes.lock().is_used_for_locks = true;
    }

    pub fn is_used_for_locks(&self) -> bool {
        self.changes.lock().is_used_for_locks
    }

    pub fn check_usable(&self, inode: InodeNumber) -> Result<()> {
        let changes = self.changes.lock();
        let is_lost = |transaction: &TransactionHandle| match transaction.get_status() {
            TransactionStatus::Pending => false,
            TransactionStatus::Committed(sequence) => self.may_have_lost_commit(sequence),
            TransactionStatus::Lost => true,
        };
        if changes.is_failed || changes.transactions.iter().any(is_lost) {
            let message = format!(
                "handle lost a change or a lock in a fence, a rollback or a failed writeback; reopen the file (inode={inode})"
            );
            return Err(Error::with_kind(ErrorKind::Fenced, message));
        }
        Ok(())
    }

    fn may_have_lost_commit(&self, sequence: Sequence) -> bool {
        // An empty transaction before the first commit has the sequence zero.
        self.max_lost_sequence
            .as_ref()
            .is_some_and(|max| (1..=max.load(Ordering::Acquire)).contains(&sequence))
    }
}
