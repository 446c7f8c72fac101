//! Chooses TTLs. It affects no answer, only how many requests a path walk takes and how long a revocation can wait. No I/O.

use std::sync::atomic::{AtomicI32, AtomicU64, Ordering};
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
/// Names of files are cached while at most one in this many of their lookups and creations is followed by the revocation of a name.
const REQUESTS_PER_REVOCATION: i32 = 32;
/// The same if each such revocation waits for a TTL.
const REQUESTS_PER_EXPIRY_WAIT: i32 = 4096;
const MAX_FILE_CREDIT: i32 = 4 * REQUESTS_PER_REVOCATION;
/// After a revocation has waited for twice the minimum TTL, names get the minimum TTL for this many leases.
const SHORT_NAME_LEASES: u32 = 30;

pub struct TtlPolicy {
    lease: Duration,
    pub min_ttl: Duration,
    pub max_ttl: Duration,
    /// Whether the kernel has a notification that ends a name's TTL.
    pub can_expire_names: bool,
    /// Rises by 1 with each lookup or creation of a file. Only listings cache the names of files while it is negative.
    file_credit: AtomicI32,
    short_names_end_millis: AtomicU64,
}

impl TtlPolicy {
    pub fn new(lease: Duration, can_expire_names: bool) -> Self {
        Self {
            lease,
            min_ttl: lease / MIN_TTLS_PER_LEASE,
            max_ttl: lease / MAX_TTLS_PER_LEASE,
            can_expire_names,
            file_credit: AtomicI32::new(0),
            short_names_end_millis: AtomicU64::new(0),
        }
    }

    /// `is_repeated` tells whether the kernel already has the inode's attributes.
    pub fn choose_ttls(
        &self,
        request: &PermitRequest<'_>,
        now: Duration,
        is_repeated: impl Fn() -> bool,
    ) -> CacheTtls {
        let source = request.name.map(|(_, source)| source);
        let max_ttl = if source == Some(NameSource::Listing) {
            self.lease / LISTING_TTLS_PER_LEASE
        } else {
            self.max_ttl
        };
        let ttl = (request.age / TTLS_PER_AGE).clamp(self.min_ttl, max_ttl);
        let allows_long_names = self.can_expire_names
            && now.as_millis() as u64 >= self.short_names_end_millis.load(Ordering::Relaxed);
        let caches_name = source.is_some_and(|source| match source {
            NameSource::Listing => true,
            NameSource::Creation => self.add_file_credit(),
            // Otherwise each rename or removal of a new directory by its creator would wait for the TTL.
            NameSource::Lookup if request.is_directory => {
                self.can_expire_names
                    || request.age >= self.max_ttl
                    || self.file_credit.load(Ordering::Relaxed) >= 0
            }
            // Nodes that keep replacing one file would each wait for the others' TTLs.
            NameSource::Lookup => {
                self.add_file_credit() && allows_long_names && (ttl == max_ttl || is_repeated())
            }
        });
        // Both items of a permit have one expiry.
        let ttl = if caches_name && !allows_long_names { self.min_ttl } else { ttl };
        CacheTtls { attributes: ttl * request.has_attributes.into(), name: ttl * caches_name.into() }
    }

    /// Returns whether there is credit.
    fn add_file_credit(&self) -> bool {
        self.file_credit.load(Ordering::Relaxed) >= MAX_FILE_CREDIT
            || self.file_credit.fetch_add(1, Ordering::Relaxed) >= 0
    }

    fn remove_file_credit(&self, count: i32) {
        self.file_credit.update(Ordering::Relaxed, Ordering::Relaxed, |credit| {
            (credit - count).max(-REQUESTS_PER_EXPIRY_WAIT)
        });
    }

    pub fn record_name_revocation(&self) {
        self.remove_file_credit(REQUESTS_PER_REVOCATION);
    }

    pub fn record_expiry_wait(&self) {
        self.remove_file_credit(REQUESTS_PER_EXPIRY_WAIT);
    }

    pub fn record_long_wait(&self, now: Duration) {
        let end_time = now + self.lease * SHORT_NAME_LEASES;
        self.short_names_end_millis.store(end_time.as_millis() as u64, Ordering::Relaxed);
    }
}
