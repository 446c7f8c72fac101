//! The time for which an announced replacement of the credentials is expected.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::Transport;

/// Ends when this node has replaced its credentials, or at a timeout in case the rotation was abandoned.
pub struct PendingRotation {
    is_revoked: Arc<AtomicBool>,
    end_time: Duration,
}

impl PendingRotation {
    pub fn new(transport: &Transport, timeout: Duration) -> Self {
        let end_time = transport.environment().clock.get_monotonic_time().saturating_add(timeout);
        Self { is_revoked: transport.get_revocation_flag(), end_time }
    }

    /// Returns `None` if the rotation has ended at the monotonic time `now`.
    pub fn get_remaining_time(&self, now: Duration) -> Option<Duration> {
        self.end_time.checked_sub(now).filter(|_| !self.is_revoked.load(Ordering::Relaxed))
    }
}
