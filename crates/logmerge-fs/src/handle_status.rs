//! Whether one open file has lost anything. A handle that lost a change or an advisory lock fails until it is closed.

use logmerge_client::{TransactionHandle, TransactionStatus};
use logmerge_format::InodeNumber;
use parking_lot::Mutex;

use crate::losses::is_committed;
use crate::{Error, ErrorKind, Result};

#[derive(Default)]
pub(crate) struct HandleStatus(Mutex<HandleChanges>);

#[derive(Default)]
struct HandleChanges {
    is_failed: bool,
    is_used_for_locks: bool,
    /// Of a writeback that failed for another reason than a fence. Reported once.
    writeback_error: Option<Error>,
    uncommitted: Vec<TransactionHandle>,
}

impl HandleStatus {
    pub fn record_change(&self, transaction: TransactionHandle) {
        let uncommitted = &mut self.0.lock().uncommitted;
        if !uncommitted.contains(&transaction) {
            uncommitted.retain(|earlier| !is_committed(earlier));
            uncommitted.push(transaction);
        }
    }

    pub fn mark_failed(&self) {
        self.0.lock().is_failed = true;
    }

    /// Returns whether the handle had no unreported error.
    pub fn record_writeback_error(&self, error: Error) -> bool {
        self.0.lock().writeback_error.replace(error).is_none()
    }

    pub fn report_writeback_error(&self) -> Result<()> {
        self.0.lock().writeback_error.take().map_or(Ok(()), Err)
    }

    pub fn record_lock_request(&self) {
        self.0.lock().is_used_for_locks = true;
    }

    pub fn is_used_for_locks(&self) -> bool {
        self.0.lock().is_used_for_locks
    }

    pub fn check_usable(&self, inode: InodeNumber) -> Result<()> {
        let changes = self.0.lock();
        let is_lost = |transaction: &TransactionHandle| transaction.get_status() == TransactionStatus::Lost;
        if changes.is_failed || changes.uncommitted.iter().any(is_lost) {
            let message = format!(
                "handle lost a change or a lock in a fence or a failed writeback; reopen the file (inode={inode})"
            );
            return Err(Error::with_kind(ErrorKind::Fenced, message));
        }
        Ok(())
    }
}
