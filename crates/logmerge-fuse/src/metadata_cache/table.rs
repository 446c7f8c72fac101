//! The items that the kernel may have cached. No I/O.
//!
//! Times are on the kernel's clock of TTLs. An item is in the shard of its key's inode, so a name is in that of its directory.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::{InodeNumber, Key, KeyFields, KeyKind, KeyRange};
use logmerge_fs::{CachePermit, CacheTtls, NameSource, PermitExpiry, PermitRequest};
use parking_lot::MutexGuard;
use smallvec::SmallVec;

use crate::sharded::{SHARD_COUNT, Sharded};

/// Beyond these, replies get no TTL (I12). All names can be in one directory, while inodes spread over the shards.
const MAX_SHARD_ITEMS: usize = 1 << 17;
const MAX_SHARD_NAMED_INODES: usize = MAX_SHARD_ITEMS / SHARD_COUNT;
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

pub fn parse_key(key: &Key) -> KeyFields<'_> {
    key.parse_fields().expect("only item keys have permits")
}

pub fn is_name(key: &Key) -> bool {
    key.kind() == Some(KeyKind::DirectoryEntry)
}

/// Until when the kernel may have an item.
#[derive(Clone, Default)]
struct Lifetime {
    /// The permits whose expiry is not yet included in `expiry`.
    permits: SmallVec<[PermitExpiry; 2]>,
    expiry: Duration,
}

impl Lifetime {
    /// Returns `None` while a reply is unsent or unconfirmed.
    fn get_expiry(&mut self) -> Option<Duration> {
        self.permits
            .retain(|permit| permit.get().inspect(|expiry| self.expiry = self.expiry.max(*expiry)).is_none());
        self.permits.is_empty().then_some(self.expiry)
    }

    fn is_cached(&mut self, now: Duration) -> bool {
        self.get_expiry().is_none_or(|expiry| expiry > now)
    }

    fn extend_to(&mut self, other: &Self) {
        self.get_expiry();
        self.expiry = self.expiry.max(other.expiry);
        for permit in &other.permits {
            if !self.permits.contains(permit) {
                self.permits.push(permit.clone());
            }
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Cached,
    /// The operation that has the permit is about to write the item.
    Creating,
    Invalidating,
    /// A rename has added the item again, perhaps after its notification.
    AddedWhileInvalidating,
}

#[derive(Default)]
struct Item {
    lifetime: Lifetime,
    phase: Phase,
}

impl Item {
    fn is_invalidating(&self) -> bool {
        matches!(self.phase, Phase::Invalidating | Phase::AddedWhileInvalidating)
    }
}

#[derive(Default)]
struct Shard {
    items: BTreeMap<Key, Item>,
    names_by_inode: BTreeMap<(InodeNumber, Key), Lifetime>,
    sweep_time: Duration,
}

impl Shard {
    fn add_item(&mut self, key: Key, lifetime: &Lifetime, phase: Phase) {
        let item = self.items.entry(key).or_default();
        item.lifetime.extend_to(lifetime);
        item.phase = if item.is_invalidating() { Phase::AddedWhileInvalidating } else { phase };
    }

    fn remove_expired(&mut self, now: Duration) {
        if now >= self.sweep_time {
            self.sweep_time = now + SWEEP_INTERVAL;
            self.items.retain(|_, item| item.lifetime.is_cached(now) || item.is_invalidating());
            self.names_by_inode.retain(|_, lifetime| lifetime.is_cached(now));
        }
    }

    fn has_capacity(&mut self, now: Duration) -> bool {
        self.remove_expired(now);
        self.items.len() < MAX_SHARD_ITEMS && self.names_by_inode.len() < MAX_SHARD_NAMED_INODES
    }
}

/// What [`CacheTable::start_invalidation`] leaves to its caller.
#[derive(Debug, Default, PartialEq)]
pub struct Invalidation {
    /// Their attributes must be invalidated at once.
    pub inodes: SmallVec<[InodeNumber; 2]>,
    /// They must be confirmed, invalidated, and passed to [`CacheTable::finish_invalidation`].
    pub keys: Vec<Key>,
    /// Whether this or an earlier call has returned `keys` that are not finished.
    pub is_pending: bool,
}

#[derive(Default)]
pub struct CacheTable(Sharded<Shard>);

impl CacheTable {
    fn lock_shard(&self, key: &Key) -> MutexGuard<'_, Shard> {
        self.0.lock_shard(parse_key(key).inode)
    }

    pub fn issue_permit(
        &self,
        request: &PermitRequest<'_>,
        ttls: CacheTtls,
        lease_expiry: Duration,
        now: Duration,
    ) -> Option<CachePermit> {
        let (permit, expiry) = CachePermit::new(ttls, lease_expiry);
        let lifetime = Lifetime { permits: SmallVec::from_iter([expiry]), expiry: Duration::ZERO };
        let (inode, mut shard) = (request.inode, self.0.lock_shard(request.inode));
        shard.has_capacity(now).then_some(())?;
        if !ttls.attributes.is_zero() {
            let is_new = matches!(request.name, Some((_, NameSource::Creation)));
            shard.add_item(
                Key::for_inode(inode),
                &lifetime,
                if is_new { Phase::Creating } else { Phase::Cached },
            );
            if request.is_directory {
                shard.add_item(Key::for_directory_time(inode), &lifetime, Phase::Cached);
            }
        }
        if let Some((key, _)) = request.name.filter(|_| !ttls.name.is_zero()) {
            shard.names_by_inode.entry((inode, key.clone())).or_default().extend_to(&lifetime);
            drop(shard);
            let mut shard = self.lock_shard(key);
            shard.has_capacity(now).then_some(())?;
            shard.add_item(key.clone(), &lifetime, Phase::Cached);
        }
        Some(permit)
    }

    /// A dentry keeps its TTL when it is renamed, and an unconfirmed reply applies to it under its new name.
    /// The expiry does not advance, or repeated renames would postpone a revocation forever.
    pub fn record_rename(&self, old_key: &Key, new_key: &Key, inodes: [InodeNumber; 2]) {
        let lifetime = self.lock_shard(old_key).items.get(old_key).map(|item| item.lifetime.clone());
        let Some(lifetime) = lifetime else { return };
        self.lock_shard(new_key).add_item(new_key.clone(), &lifetime, Phase::Cached);
        for inode in &inodes[usize::from(inodes[0] == inodes[1])..] {
            let mut shard = self.0.lock_shard(inode);
            shard.names_by_inode.entry((*inode, new_key.clone())).or_default().extend_to(&lifetime);
        }
    }

    /// Records a change of `key` by this client. Returns whether the attributes of its inode must be invalidated.
    pub fn record_write(&self, key: &Key, now: Duration) -> bool {
        // The kernel updates the names that its own requests change.
        let Some(kind @ (KeyKind::Inode | KeyKind::DirectoryTime)) = key.kind() else { return false };
        let mut shard = self.lock_shard(key);
        let Some(item) = shard.items.get_mut(key) else { return false };
        if item.phase == Phase::Creating {
            item.phase = Phase::Cached;
            return false;
        }
        // It also invalidates the times of their directories, but an unconfirmed reply could restore those.
        item.lifetime.get_expiry().is_none()
            || kind == KeyKind::Inode && std::mem::take(&mut item.lifetime.expiry) > now
    }

    /// Visits the cached items of `range`, and the cached names of the inodes that it locks.
    fn visit_cached_items(&self, range: &KeyRange, now: Duration, mut visit: impl FnMut(&Key, &mut Item)) {
        let mut visit_if_cached = |key: &Key, item: &mut Item| {
            if item.lifetime.is_cached(now) {
                visit(key, item);
            }
        };
        let (inodes, mut name_keys) = (range.get_locked_inodes(), Vec::new());
        let mut visit_shard = |mut shard: MutexGuard<'_, Shard>| {
            for (key, item) in shard.items.range_mut::<Key, _>(&range.start..&range.end) {
                visit_if_cached(key, item);
            }
            if let Some((first, last)) = inodes {
                let names = shard.names_by_inode.range((first, Key::minimum())..(last, Key::maximum()));
                name_keys.extend(names.map(|((_, key), _)| key.clone()));
            }
        };
        match range
            .start
            .parse_fields()
            .filter(|fields| range.end <= KeyRange::for_inodes(fields.inode, fields.inode).end)
        {
            Some(fields) => visit_shard(self.0.lock_shard(fields.inode)),
            None => self.0.iter_shards().for_each(visit_shard),
        }
        for key in name_keys {
            self.lock_shard(&key).items.entry(key.clone()).and_modify(|item| visit_if_cached(&key, item));
        }
    }

    pub fn has_attributes(&self, inode: InodeNumber, now: Duration) -> bool {
        self.0
            .lock_shard(inode)
            .items
            .get_mut(&Key::for_inode(inode))
            .is_some_and(|item| item.lifetime.is_cached(now))
    }

    pub fn contains_items(&self, range: &KeyRange, now: Duration) -> bool {
        let mut has_items = false;
        self.visit_cached_items(range, now, |_, _| has_items = true);
        has_items
    }

    pub fn start_invalidation(&self, range: &KeyRange, now: Duration) -> Invalidation {
        let mut invalidation = Invalidation::default();
        self.visit_cached_items(range, now, |key, item| {
            if !is_name(key) && item.lifetime.get_expiry().is_some() {
                item.lifetime = Lifetime::default();
                return invalidation.inodes.push(parse_key(key).inode);
            }
            invalidation.is_pending = true;
            if !item.is_invalidating() {
                item.phase = Phase::Invalidating;
                invalidation.keys.push(key.clone());
            }
        });
        invalidation.inodes.dedup();
        invalidation
    }

    /// Returns the expiry of a key that is being invalidated, or else the permits of its unsent and unconfirmed replies.
    pub fn get_expiry(&self, key: &Key) -> Result<Duration, Vec<PermitExpiry>> {
        let mut shard = self.lock_shard(key);
        let lifetime = &mut shard.items.get_mut(key).expect("an invalidation keeps its items").lifetime;
        lifetime.get_expiry().ok_or_else(|| lifetime.permits.to_vec())
    }

    pub fn finish_invalidation(&self, key: &Key) {
        let mut shard = self.lock_shard(key);
        let item = shard.items.get_mut(key).expect("an invalidation keeps its items");
        if std::mem::take(&mut item.phase) == Phase::Invalidating {
            shard.items.remove(key);
        }
    }

    pub fn list_cached_directories(&self, now: Duration) -> Vec<InodeNumber> {
        let mut directories = Vec::new();
        for mut shard in self.0.iter_shards() {
            for (key, item) in &mut shard.items {
                if key.kind() == Some(KeyKind::DirectoryTime) && item.lifetime.is_cached(now) {
                    directories.push(parse_key(key).inode);
                }
            }
        }
        directories
    }

    /// Returns the number of remaining items.
    pub fn remove_expired(&self, now: Duration) -> usize {
        let sweep_shard = |mut shard: MutexGuard<'_, Shard>| {
            shard.remove_expired(now);
            shard.items.len()
        };
        self.0.iter_shards().map(sweep_shard).sum()
    }
}
