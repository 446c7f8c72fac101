//! Chooses TTLs. It affects no answer, only how many requests a path walk takes and how long a revocation can wait. No I/O.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use logmerge_fs::{CacheTtls, NameSource, PermitRequest};

/// For an inode that has just changed: 50 ms by default.
const MIN_TTLS_PER_LEASE: u32 = 200;
/// For an entry of a listing, which the caller is about to use once: 200 ms by default.
const LISTING_TTLS_PER_LEASE: u32 = 50;
/// 1 s by default.
const MAX_TTLS_PER_LEASE: u32 = 10;
/// The TTL is this fraction of the time since the inode last changed.
const TTLS_PER_AGE: u32 = 10;
/// After the revocation of a cached name, only listings cache the names of files for this many leases.
const UNCACHED_FILE_LEASES: u32 = 3;
/// After a revocation has waited for the end of a TTL, names get the minimum TTL for this many leases.
const SHORT_NAME_LEASES: u32 = 30;

pub struct TtlPolicy {
    lease: Duration,
    pub min_ttl: Duration,
    pub max_ttl: Duration,
    /// Whether the kernel has a notification that ends a name's TTL.
    pub can_expire_names: bool,
    uncached_files_end_millis: AtomicU64,
    short_names_end_millis: AtomicU64,
}

impl TtlPolicy {
    pub fn new(lease: Duration, can_expire_names: bool) -> Self {
        Self {
            lease,
            min_ttl: lease / MIN_TTLS_PER_LEASE,
            max_ttl: lease / MAX_TTLS_PER_LEASE,
            can_expire_names,
            uncached_files_end_millis: AtomicU64::new(0),
            short_names_end_millis: AtomicU64::new(0),
        }
    }

    pub fn choose_ttls(&self, request: &PermitRequest<'_>, now: Duration) -> CacheTtls {
        let has_passed = |millis: &AtomicU64| now.as_millis() as u64 >= millis.load(Ordering::Relaxed);
        let source = request.name.map(|(_, source)| source);
        let max_ttl = if source == Some(NameSource::Listing) {
            self.lease / LISTING_TTLS_PER_LEASE
        } else {
            self.max_ttl
        };
        let ttl = (request.age / TTLS_PER_AGE).clamp(self.min_ttl, max_ttl);
        let allows_long_names = self.can_expire_names && has_passed(&self.short_names_end_millis);
        let allows_files = has_passed(&self.uncached_files_end_millis);
        let caches_name = source.is_some_and(|source| match source {
            NameSource::Listing => true,
            NameSource::Creation => allows_files,
            // Nodes that keep replacing one file would each wait for the others' TTLs.
            NameSource::Lookup => request.is_directory || allows_files && allows_long_names && ttl == max_ttl,
        });
        // Both items of a permit have one expiry.
        let ttl = if caches_name && !allows_long_names { self.min_ttl } else { ttl };
        CacheTtls { attributes: ttl * request.has_attributes.into(), name: ttl * caches_name.into() }
    }

    pub fn record_name_revocation(&self, now: Duration) {
        let end_time = now + self.lease * UNCACHED_FILE_LEASES;
        self.uncached_files_end_millis.store(end_time.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn record_expiry_wait(&self, now: Duration) {
        let end_time = now + self.lease * SHORT_NAME_LEASES;
        self.short_names_end_millis.store(end_time.as_millis() as u64, Ordering::Relaxed);
    }
}
