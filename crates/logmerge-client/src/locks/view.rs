//! The components on which the use and the release of a lock depend, borrowed together.

use logmerge_format::{EntryValue, FixedValue, InodeNumber, InodeValue, Key, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, MAX_TRANSFER_BYTES};
use logmerge_runtime::Settings;

use super::revocations::PendingRevocation;
use super::table::Locks;
use crate::commit::Commits;
use crate::contexts::BlockedOperations;
use crate::inodes::{FreeInodes, OpenInodes, RunningInvalidations};
use crate::items::{Changes, Durability, Items, omit_receipts};
use crate::keys::{get_retained_mode, is_permitted, join_ranges};

/// For the metadata and for the data of one range. A release then has space for both.
const MAX_UNPUBLISHED_BYTES: usize = MAX_TRANSFER_BYTES / 4;

/// A held range that can be given to a requester in `mode` at once. Only [`LockView`] creates one, so no predictor
/// can release a lock that is in use.
#[derive(Debug)]
pub(crate) struct IdleLock {
    range: KeyRange,
    mode: LockMode,
}

impl IdleLock {
    pub fn range(&self) -> &KeyRange {
        &self.range
    }

    pub fn mode(&self) -> LockMode {
        self.mode
    }

    pub fn into_parts(self) -> (KeyRange, LockMode) {
        (self.range, self.mode)
    }

    /// Sorts `locks`, which have one mode, and joins those that overlap or are adjacent.
    pub fn join(locks: Vec<Self>) -> Vec<Self> {
        let Some(&Self { mode, .. }) = locks.first() else { return locks };
        assert!(locks.iter().all(|lock| lock.mode == mode), "joined locks differ in mode (locks={locks:?})");
        let mut ranges = locks.into_iter().map(|lock| lock.range).collect();
        join_ranges(&mut ranges);
        ranges.into_iter().map(|range| Self { range, mode }).collect()
    }
}

/// The methods that read items need exclusive access to the state.
#[derive(Clone, Copy)]
pub(crate) struct LockView<'a> {
    pub settings: &'a Settings,
    pub tick: u64,
    pub locks: &'a Locks,
    pub items: &'a Items,
    pub commits: &'a Commits,
    pub operations: &'a BlockedOperations,
    pub open_inodes: &'a OpenInodes,
    pub free_inodes: &'a FreeInodes,
    /// Those that revocations wait for.
    pub invalidations: &'a RunningInvalidations,
}

impl<'a> LockView<'a> {
    /// Every revocation of an inode waits for its invalidation, whichever of them started it.
    pub fn is_invalidating(&self, range: &KeyRange) -> bool {
        self.invalidations.overlaps(range)
    }

    /// The pending revocations that forbid new use of `range` in `mode` once their time slice has ended, oldest first.
    pub fn iter_blocking_revocations(
        self,
        range: &KeyRange,
        mode: LockMode,
    ) -> impl Iterator<Item = &'a PendingRevocation> {
        self.locks.revocations().iter().filter(move |PendingRevocation { revocation, .. }| {
            !is_permitted(mode, revocation.retained)
                && revocation.required.overlaps(range)
                && !self.is_invalidating(&revocation.required)
        })
    }

    pub fn is_revoked(&self, range: &KeyRange, mode: LockMode) -> bool {
        self.iter_blocking_revocations(range, mode).next().is_some()
    }

    pub fn is_lock_usable(&self, range: &KeyRange, mode: LockMode) -> bool {
        self.locks.held().is_held(range, mode)
            && !self.is_revoked(range, mode)
            && self.locks.early_releases().find_blocking_time(range, mode).is_none()
    }

    pub fn needs_commit(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.releases_changes(range, retained) && !self.can_release_early(range)
    }

    /// Whether restricting `range` to `retained` gives up the lock of an uncommitted change.
    pub fn releases_changes(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        let remains_writable = retained == Some(LockMode::ConcurrentWrite)
            && range.start.kind() == Some(KeyKind::DirectoryTime)
            && !self.locks.unpublished().has_release(range);
        !remains_writable && self.items.has_uncommitted_changes(range)
    }

    /// Whether all uncommitted changes of `range` are in records that have been sent, and are known to be the newest.
    fn can_release_early(&self, range: &KeyRange) -> bool {
        !self.commits.has_unsent_changes(self.items, range)
            && self.locks.early_releases().find_blocking_time(range, LockMode::Shared).is_none()
    }

    /// Whether `range` has uncommitted changes, and an unpublished release of it is safe.
    pub fn can_release_unpublished(&self, range: &KeyRange) -> bool {
        self.is_readable_until_commit(range) && self.items.get_durability(range) == Durability::Recorded
    }

    /// Whether the client has the newest items of `range`, and keeps a lock on all of it after a downgrade.
    pub fn is_readable_until_commit(&self, range: &KeyRange) -> bool {
        self.locks.held().is_held(range, LockMode::Shared)
            && self.locks.early_releases().find_blocking_time(range, LockMode::Shared).is_none()
    }

    /// Whether an unpublished release of `range` would carry all its items, so that its readers need no commit.
    pub fn is_transferable(&self, range: &KeyRange) -> bool {
        self.is_readable_until_commit(range)
            && range.iter_protected_ranges().all(|keys| {
                let prefix =
                    self.items.copy_recorded_prefix(&keys, MAX_UNPUBLISHED_BYTES, self.tick, self.settings);
                prefix.map(omit_receipts).is_some_and(|prefix| prefix.keys == keys)
            })
    }

    /// Whether only its changes may keep `range` from being restricted to `retained` at once, and it contains no unallocated inode.
    fn is_unused(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.open_inodes.iter_locked(range).next().is_none()
            && !self.is_invalidating(range)
            && !self.operations.is_pinned_or_requested_again(range, retained)
            && !self.free_inodes.iter_ranges().any(|unallocated| unallocated.overlaps(range))
    }

    /// Returns `range` as an error unless another client can get it in `mode` at once.
    pub fn check_idle(&self, range: KeyRange, mode: LockMode) -> Result<IdleLock, KeyRange> {
        let retained = get_retained_mode(mode);
        if self.is_unused(&range, retained) && !self.needs_commit(&range, retained) {
            Ok(IdleLock { range, mode })
        } else {
            Err(range)
        }
    }

    /// Like `check_idle`, and also accepts what an unpublished release can transfer. Only for an answer to a reader.
    pub fn check_transferable(&self, range: KeyRange, mode: LockMode) -> Result<IdleLock, KeyRange> {
        self.check_idle(range, mode).or_else(|range| {
            let is_accepted = mode == LockMode::Shared
                && self.can_release_unpublished(&range)
                && self.is_unused(&range, Some(mode))
                && self.is_transferable(&range);
            if is_accepted { Ok(IdleLock { range, mode }) } else { Err(range) }
        })
    }

    /// Returns the ranges that can be released at once, and the others.
    pub fn partition_idle(
        &self,
        ranges: impl IntoIterator<Item = KeyRange>,
    ) -> (Vec<IdleLock>, Vec<KeyRange>) {
        let (mut idle, mut busy) = (Vec::new(), Vec::new());
        for range in ranges {
            match self.check_idle(range, LockMode::Exclusive) {
                Ok(lock) => idle.push(lock),
                Err(range) => busy.push(range),
            }
        }
        (idle, busy)
    }

    /// The first `limit` cached entries of `directory` in the held parts of `range`.
    pub fn list_cached_entries(
        &self,
        directory: InodeNumber,
        range: &KeyRange,
        limit: usize,
    ) -> Vec<(Key, EntryValue)> {
        let mut entries = Vec::new();
        let Some(names) = KeyRange::for_kind(directory, KeyKind::DirectoryEntry).intersect(range) else {
            return entries;
        };
        for (part, _) in self.locks.held().iter_held(&names).take(2 * limit + 1) {
            let scan =
                |keys: &KeyRange| self.items.scan(&Changes::new(), keys, limit - entries.len(), self.tick);
            let items =
                scan(&part).or_else(|unknown| scan(&KeyRange::new(part.start, unknown))).unwrap_or_default();
            entries.extend(
                items
                    .into_iter()
                    .filter_map(|(key, value)| Some((key, EntryValue::decode(&value.bytes).ok()?))),
            );
        }
        entries
    }

    /// Whether `required` is known to be the name or the attributes of a directory.
    pub fn is_path_walk(&self, required: &KeyRange) -> bool {
        match required.start.parse_fields() {
            Some(KeyFields { inode, kind: KeyKind::Inode, .. }) => self.is_cached_directory(inode),
            _ => self.get_cached_entry(&required.start).is_some_and(|entry| entry.is_directory()),
        }
    }

    pub fn get_cached_entry(&self, name: &Key) -> Option<EntryValue> {
        EntryValue::decode(&self.items.get(&Changes::new(), name, self.tick)??.bytes).ok()
    }

    pub fn is_cached_directory(&self, inode: InodeNumber) -> bool {
        let value = self.items.get(&Changes::new(), &Key::for_inode(inode), self.tick).flatten();
        let value = value.and_then(|value| InodeValue::decode(&value.bytes).ok());
        value.is_some_and(|value| value.mode >> 12 == u32::from(EntryValue::DIRECTORY_FILE_TYPE))
    }
}
