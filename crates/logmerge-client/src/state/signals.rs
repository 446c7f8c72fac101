//! Notifications from the state to the client's tasks.

use logmerge_format::InodeNumber;
use logmerge_rpc::messages::LockMode;
use tokio::sync::{Notify, mpsc};

/// Wakes the tasks that wait for the state.
pub(crate) struct Signals {
    /// The stream, the lease or the lifecycle changed, a revocation advanced, ids arrived, or the open
    /// transaction was frozen. Register for it while holding the state lock.
    pub state_changed: Notify,
    pub advisory_locks_changed: Notify,
    pub commit_needed: Notify,
    pub sync_needed: Notify,
    pub probe_received: Notify,
    pub sweep_requested: Notify,
    /// The leader has sent `RequestCommit`.
    pub commit_requested: Notify,
    pub confirmation_requested: Notify,
    /// Holds at most one entry for each revocation, lease expiry and fence.
    pub invalidations: mpsc::UnboundedSender<Invalidation>,
}

impl Signals {
    pub fn new(invalidations: mpsc::UnboundedSender<Invalidation>) -> Self {
        let [state_changed, advisory_locks_changed, commit_needed, sweep_requested] = Default::default();
        Self {
            state_changed,
            advisory_locks_changed,
            commit_needed,
            sweep_requested,
            commit_requested: Notify::new(),
            sync_needed: Notify::new(),
            probe_received: Notify::new(),
            confirmation_requested: Notify::new(),
            invalidations,
        }
    }
}

pub(crate) struct Invalidation {
    pub inodes: Vec<InodeNumber>,
    pub retained: Option<LockMode>,
}
