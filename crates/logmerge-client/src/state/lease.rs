//! The time until which the client may answer from its caches (I10), on the monotonic clock.

use std::time::Duration;

type LeaseObserver = Box<dyn Fn(Duration) + Send + Sync>;

#[derive(Default)]
pub(crate) struct Lease {
    expiry: Duration,
    /// See [`Client::set_lease_observer`](crate::Client::set_lease_observer).
    margin: Duration,
    observer: Option<LeaseObserver>,
}

impl Lease {
    pub fn expiry(&self) -> Duration {
        self.expiry
    }

    pub fn set_observer(&mut self, margin: Duration, observer: LeaseObserver) {
        (self.margin, self.observer) = (margin, Some(observer));
        self.set_expiry(self.expiry.saturating_sub(margin));
    }

    /// Never shortens the lease.
    pub(super) fn extend_to(&mut self, expiry: Duration) {
        self.set_expiry(self.expiry.max(expiry.saturating_sub(self.margin)));
    }

    pub fn end_after_fence(&mut self) {
        self.set_expiry(Duration::ZERO);
    }

    /// Does not call the observer.
    pub(super) fn clear_expiry(&mut self) {
        self.expiry = Duration::ZERO;
    }

    fn set_expiry(&mut self, expiry: Duration) {
        self.expiry = expiry;
        self.observer.iter().for_each(|observer| observer(expiry));
    }
}
