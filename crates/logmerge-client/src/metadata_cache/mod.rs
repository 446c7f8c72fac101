//! Extends the protection of locks to a cache of names and attributes outside the client (I10).
//!
//! An operation gets a [`CachePermit`] for items while it holds their locks and no revocation is pending. From then on the
//! client keeps at least the shared lock, until the cache no longer contains them.

mod permit;

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::LockMode;

pub use self::permit::{CachePermit, CacheTtls, PermitExpiry};
use crate::keys::get_required_range;
use crate::state::State;
use crate::{Client, Operation};

/// The kind of operation that has found a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameSource {
    Lookup,
    Listing,
    /// The operation writes the inode item and the entry.
    Creation,
}

/// The items of one inode that a reply could cache.
#[derive(Clone, Copy, Debug)]
pub struct PermitRequest<'a> {
    pub inode: InodeNumber,
    pub is_directory: bool,
    /// Whether the reply has all attributes, a directory's time included.
    pub has_attributes: bool,
    /// An entry that names the inode.
    pub name: Option<(&'a Key, NameSource)>,
    /// The time since the inode item last changed.
    pub age: Duration,
}

/// In practice the kernel's dentries and inode attributes. Calls about one item do not overlap, except for offers of a name.
pub trait MetadataCache: Send + Sync {
    /// `lease_expiry` is on the environment's monotonic clock.
    fn issue_permit(&self, request: &PermitRequest<'_>, lease_expiry: Duration) -> Option<CachePermit>;

    /// A running request may move a cached entry from either of `keys` to the other.
    fn record_rename(&self, keys: [&Key; 2], inodes: [InodeNumber; 2]);

    /// An operation of this client changes the items `keys`.
    fn record_writes(&self, keys: &mut dyn Iterator<Item = &Key>);

    fn contains_items(&self, range: &KeyRange) -> bool;

    /// Returns whether no item of `range` is cached any longer. Otherwise the invalidation continues in the
    /// background, and then calls [`Client::resume_revocations`].
    fn invalidate_items(&self, range: &KeyRange) -> bool;
}

impl Client {
    pub fn set_metadata_cache(&self, cache: Arc<dyn MetadataCache>) {
        self.shared.state.lock().process.metadata_cache = Some(cache);
    }

    pub fn resume_revocations(&self) {
        self.shared.state.lock().answer_revocations();
    }
}

impl Operation<'_> {
    /// Permits nothing if one of the locks is missing or being revoked. The operation must not change the items afterward, unless
    /// it creates them.
    pub fn issue_permit(&self, mut request: PermitRequest<'_>) -> CachePermit {
        let state = &self.state;
        let cache = state.process.metadata_cache.as_ref().filter(|_| {
            state.remains_readable(&Key::for_inode(request.inode))
                && request.name.is_none_or(|(key, _)| state.remains_readable(key))
        });
        let Some(cache) = cache else { return CachePermit::default() };
        request.has_attributes &=
            !request.is_directory || state.remains_readable(&Key::for_directory_time(request.inode));
        cache.issue_permit(&request, state.process.lease.expiry()).unwrap_or_default()
    }

    /// Calls `read`, and requests nothing that it lacks. The operation then finishes even if `read` has failed.
    pub fn read_cached<T, E>(&mut self, read: impl FnOnce(&mut Self) -> Result<T, E>) -> Option<T> {
        let (misses, context) = (std::mem::take(&mut self.misses), self.context.take());
        let output = read(self).ok();
        (self.misses, self.context) = (misses, context);
        output
    }

    /// See [`MetadataCache::record_rename`]. The operation must have locked both entries, which name `inodes`.
    pub fn record_rename(&self, keys: [&Key; 2], inodes: [InodeNumber; 2]) {
        if let Some(cache) = &self.state.process.metadata_cache {
            cache.record_rename(keys, inodes);
        }
    }

    /// Whether [`Self::get_directory_time`] needs no request to the leader.
    pub fn is_directory_time_readable(&mut self, directory: InodeNumber) -> bool {
        let (key, tick) = (Key::for_directory_time(directory), self.state.process.tick());
        self.state.remains_readable(&key)
            && self.lock_shard(directory, crate::items::ShardMode::Read).is_ok()
            && (self.state.get_shard(&key).get_committed(&key, tick).is_some()
                || self.state.items.views.get(&get_required_range(&key)).is_some())
    }
}

impl State {
    fn remains_readable(&self, key: &Key) -> bool {
        self.locks.get_mode(key).is_some_and(|mode| mode.includes(LockMode::Shared))
            && !self.revocations.iter().any(|pending| pending.forbids_reading(key))
    }

    /// The cache, if a client that keeps only `retained` must invalidate it.
    pub fn get_affected_cache(&self, retained: Option<LockMode>) -> Option<&dyn MetadataCache> {
        self.process
            .metadata_cache
            .as_deref()
            .filter(|_| !retained.is_some_and(|mode| mode.includes(LockMode::Shared)))
    }
}
