//! Commits the changes of one call or one handle, and tells whether a fence has lost any of those.

use std::cell::RefCell;

use logmerge_client::{TransactionHandle, TransactionStatus};

use crate::{File, FileSystem, Result};

tokio::task_local! {
    static CALL_TRANSACTIONS: RefCell<Vec<TransactionHandle>>;
}

/// Runs `call`, and records the changes that it makes for [`FileSystem::commit_tracked_changes`].
pub fn track_changes<F: Future>(call: F) -> impl Future<Output = F::Output> {
    CALL_TRANSACTIONS.scope(RefCell::default(), call)
}

pub(crate) fn record_tracked_change(transaction: &TransactionHandle) {
    let _ = CALL_TRANSACTIONS.try_with(|transactions| transactions.borrow_mut().push(transaction.clone()));
}

impl FileSystem {
    /// Whether `credentials rotate` may cut this client off. A change should then be committed before it is acknowledged.
    pub fn is_rotation_pending(&self) -> bool {
        self.shared.client.is_rotation_pending()
    }

    /// Commits the changes that the enclosing [`track_changes`] has recorded. Fails with `EIO` only if a fence lost one of them.
    pub async fn commit_tracked_changes(&self) -> Result<()> {
        self.commit_transactions(CALL_TRANSACTIONS.try_with(RefCell::take).unwrap_or_default()).await
    }

    async fn commit_transactions(&self, transactions: Vec<TransactionHandle>) -> Result<()> {
        let has_status = |status| transactions.iter().any(|transaction| transaction.get_status() == status);
        if has_status(TransactionStatus::Pending) {
            let result = self.shared.client.commit().await;
            // Otherwise an error is that of a later transaction. An empty transaction stays pending.
            if has_status(TransactionStatus::Pending) {
                result?;
            }
        }
        crate::losses::fail_if_lost(has_status(TransactionStatus::Lost))
    }
}

impl File {
    /// Commits if this handle has an uncommitted change. Unlike [`sync`](Self::sync), it reports no loss of another handle.
    pub async fn commit_own_changes(&self) -> Result<()> {
        self.to_file_system().commit_transactions(self.description.status.list_transactions()).await
    }
}
