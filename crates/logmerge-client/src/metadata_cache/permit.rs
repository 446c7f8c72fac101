//! The right to cache one inode's attributes or name outside the client.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

const UNKNOWN_EXPIRY: u64 = u64::MAX;

/// How long each item of a [`CachePermit`] may be cached. 0 forbids caching it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheTtls {
    pub attributes: Duration,
    pub name: Duration,
}

/// When the copies made under one permit expire, on the cache's clock. Unknown until they are known to have been made.
#[derive(Clone, Debug)]
pub struct PermitExpiry(Arc<AtomicU64>);

impl PartialEq for PermitExpiry {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl PermitExpiry {
    pub fn get(&self) -> Option<Duration> {
        Some(self.0.load(Ordering::Acquire))
            .filter(|nanos| *nanos != UNKNOWN_EXPIRY)
            .map(Duration::from_nanos)
    }

    pub fn set(&self, expiry: Duration) {
        let previous = self.0.swap(expiry.as_nanos() as u64, Ordering::Release);
        assert_eq!(previous, UNKNOWN_EXPIRY, "the expiry of a permit was set twice");
    }
}

/// Revocations of its items wait for a permit, so drop it before waiting for anything. The default permits nothing.
#[derive(Debug, Default)]
pub struct CachePermit {
    ttls: CacheTtls,
    lease_expiry: Duration,
    expiry: Option<PermitExpiry>,
}

impl CachePermit {
    pub fn new(ttls: CacheTtls, lease_expiry: Duration) -> (Self, PermitExpiry) {
        let expiry = PermitExpiry(Arc::new(AtomicU64::new(UNKNOWN_EXPIRY)));
        (Self { ttls, lease_expiry, expiry: Some(expiry.clone()) }, expiry)
    }

    pub fn ttls(&self) -> CacheTtls {
        self.ttls
    }

    /// No copy may outlast this time on the environment's monotonic clock. `None` if nothing is permitted.
    pub fn lease_expiry(&self) -> Option<Duration> {
        self.expiry.as_ref().map(|_| self.lease_expiry)
    }

    /// Uses the permit. Its items count as cached until the caller sets the result, and that time has passed.
    pub fn into_expiry(mut self) -> Option<PermitExpiry> {
        self.expiry.take()
    }

    pub fn withdraw(&mut self) {
        *self = Self::default();
    }
}

impl Drop for CachePermit {
    fn drop(&mut self) {
        self.expiry.as_ref().inspect(|expiry| expiry.set(Duration::ZERO));
    }
}
