//! Extends the protection of locks to a cache of names and attributes outside the client (I10).
//!
//! An operation offers items to the cache while it holds their locks and no revocation is pending. From then on the
//! client keeps at least the shared lock, until the cache no longer contains them.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::LockMode;

use crate::locks::get_required_range;
use crate::state::State;
use crate::{Client, Operation};

/// In practice the kernel's dentries and inode attributes. Calls about one item do not overlap, except for offers of a name.
pub trait MetadataCache: Send + Sync {
    /// The reply to the current request of `caller_id` may cache the items `keys`, until `lease_expiry` (on the
    /// environment's monotonic clock) at the latest.
    fn offer_items(&self, caller_id: u32, keys: &[Key], lease_expiry: Duration);

    /// The offered entry `key` names one of `inodes`, and is invalidated with them too. Only a lookup updates the owner that
    /// the kernel checks for `chmod`, `chown`, `utimensat` and sticky directories.
    fn record_name(&self, key: &Key, inodes: [InodeNumber; 2]);

    /// Whether the name of a new file is worth offering.
    fn accepts_created_names(&self) -> bool;

    /// A running request may move a cached entry from either of `keys` to the other.
    fn record_rename(&self, keys: [&Key; 2]);

    /// An operation of this client changes the items `keys`.
    fn record_writes(&self, keys: &mut dyn Iterator<Item = &Key>);

    fn contains_items(&self, range: &KeyRange) -> bool;

    /// Returns whether no item of `range` is cached any longer. Otherwise the invalidation continues in the
    /// background, and then calls [`Client::resume_revocations`].
    fn invalidate_items(&self, range: &KeyRange) -> bool;
}

impl Client {
    pub fn set_metadata_cache(&self, cache: Arc<dyn MetadataCache>) {
        self.shared.state.lock().metadata_cache = Some(cache);
    }

    pub fn resume_revocations(&self) {
        self.shared.state.lock().answer_revocations();
    }
}

impl Operation<'_> {
    /// Offers all of `keys` to the [`MetadataCache`], or none if one of their locks is missing or being revoked.
    /// Takes effect at once, so call it last, in an operation that writes nothing.
    pub fn offer_items(&self, caller_id: u32, keys: &[Key]) {
        self.state.offer_items(caller_id, keys);
    }

    /// Like [`Self::offer_items`], for the entry `key` of `inode`.
    pub fn offer_name(&self, caller_id: u32, key: &Key, inode: InodeNumber) {
        self.state.offer_name(caller_id, key, inode);
    }

    /// Offers the inode item and the entry that this operation writes, if the operation succeeds.
    pub fn offer_created_file(&mut self, caller_id: u32, inode: InodeNumber, entry_key: Key) {
        self.offered_file = Some((caller_id, inode, entry_key));
    }

    /// See [`MetadataCache::record_rename`]. The operation must have locked both entries, which name `inodes`.
    pub fn record_rename(&self, keys: [&Key; 2], inodes: [InodeNumber; 2]) {
        if let Some(cache) = &self.state.metadata_cache {
            cache.record_rename(keys);
            keys.into_iter().for_each(|key| cache.record_name(key, inodes));
        }
    }

    /// Whether [`Self::get_directory_time`] needs no request to the leader.
    pub fn is_directory_time_readable(&mut self, directory: InodeNumber) -> bool {
        let (key, tick) = (Key::for_directory_time(directory), self.state.tick);
        self.state.remains_readable(&key)
            && self.lock_shard(directory, crate::items::ShardMode::Read).is_ok()
            && (self.state.get_shard(&key).get_committed(&key, tick).is_some()
                || self.state.items.views.get(&get_required_range(&key)).is_some())
    }
}

impl State {
    pub fn offer_items(&self, caller_id: u32, keys: &[Key]) {
        if let Some(cache) = &self.metadata_cache
            && keys.iter().all(|key| self.remains_readable(key))
        {
            cache.offer_items(caller_id, keys, self.lease_expiry);
        }
    }

    pub fn offer_name(&self, caller_id: u32, key: &Key, inode: InodeNumber) {
        if let Some(cache) = &self.metadata_cache
            && self.remains_readable(&Key::for_inode(inode))
        {
            self.offer_items(caller_id, std::slice::from_ref(key));
            cache.record_name(key, [inode; 2]);
        }
    }

    fn remains_readable(&self, key: &Key) -> bool {
        self.locks.get_mode(key).is_some_and(|mode| mode.includes(LockMode::Shared))
            && !self.revocations.iter().any(|pending| pending.forbids_reading(key))
    }

    /// The cache, if a client that keeps only `retained` must invalidate it.
    pub fn get_affected_cache(&self, retained: Option<LockMode>) -> Option<&dyn MetadataCache> {
        self.metadata_cache
            .as_deref()
            .filter(|_| !retained.is_some_and(|mode| mode.includes(LockMode::Shared)))
    }
}
