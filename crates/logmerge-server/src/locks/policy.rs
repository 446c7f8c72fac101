//! How much a grant gives beyond the required range and mode. No choice made here affects correctness.

use logmerge_format::{ClientId, InodeNumber, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{Footprint, Likelihood, LockMode, LockSpec};
use smallvec::SmallVec;

use super::busy_directories::BusyDirectories;
use super::contention::Contention;
use super::fenced_ranges::FencedRanges;
use super::holders::Holders;
use super::item_cache::ItemCache;
use super::queue::WaitQueue;

/// A desired range with more held ranges than this is in use by many clients, and is not examined further.
const MAX_EXAMINED_RANGES: usize = 64;
/// The same limit for a region, whose grant replaces many requests.
const MAX_REGION_RANGES: usize = 1024;
/// The holders of a range that has more than this many offer no transfers.
pub(super) const MAX_TRANSFERRING_HOLDERS: usize = 8;
/// A directory is popular if this many other clients hold its attributes.
const POPULAR_DIRECTORY_USER_COUNT: usize = 6;
const REGION_INODE_COUNTS: [u64; 4] = [1 << 6, 1 << 10, 1 << 13, 1 << 16];

pub(super) struct GrantPolicy<'a> {
    pub client_id: ClientId,
    pub holders: &'a Holders,
    pub queue: &'a WaitQueue,
    pub contention: &'a Contention,
    pub busy_directories: &'a BusyDirectories,
    pub item_cache: &'a ItemCache,
    pub fenced_ranges: &'a FencedRanges,
}

impl GrantPolicy<'_> {
    /// Chooses the range and mode to grant for `lock`, whose required range has no holder that conflicts with `mode`.
    pub fn choose_lock(&self, lock: &LockSpec, mode: LockMode) -> (KeyRange, LockMode) {
        let lock @ LockSpec { required, desired, mode, prefetch } = &LockSpec { mode, ..lock.clone() };
        if let Some(range) = self.find_free_region(lock) {
            return (range, *mode);
        }
        let upgrade_if_free = || {
            let is_free = *mode == LockMode::Exclusive || self.is_free(required, LockMode::Exclusive);
            (required.clone(), if is_free { LockMode::Exclusive } else { *mode })
        };
        let Some(KeyFields {
            inode, kind: kind @ (KeyKind::DirectoryEntry | KeyKind::DirectoryTime), ..
        }) = required.start.parse_fields()
        else {
            return (self.extend_range(lock), *mode);
        };
        if self.contention.has_several_writers(inode) {
            if !required.is_single_name() {
                return (required.clone(), *mode);
            }
            // A client that uses many names with one prefix desires only those.
            let is_prefix = desired.start > KeyRange::for_kind(inode, kind).start;
            let prefix_mode = [LockMode::Exclusive, *mode]
                .into_iter()
                .find(|mode| is_prefix && self.is_free(desired, *mode));
            // The kernel looks a name up before it creates it; an exclusive lock saves the second round trip.
            let may_create = self.item_cache.get_entry(&required.start).flatten().is_none()
                && prefetch.absent.is_none_or(|absent| absent.change > Likelihood::Low);
            return match prefix_mode {
                Some(mode) => (desired.clone(), mode),
                None if may_create => upgrade_if_free(),
                None => (required.clone(), *mode),
            };
        }
        if *mode == LockMode::ConcurrentWrite {
            // A single writer can then read the time that it wrote.
            return upgrade_if_free();
        }
        let names = KeyRange::for_kind(inode, kind);
        // Names are unordered in use, so part of a directory would only have to be revoked again.
        let mut candidates = [desired, &names].into_iter().filter(|range| desired.contains_range(range));
        let range = candidates.find(|range| range.contains_range(required) && self.is_free(range, *mode));
        (range.unwrap_or(required).clone(), *mode)
    }

    /// For a reader that desires a whole group: the largest aligned region around its required range in which no
    /// other client writes.
    fn find_free_region(&self, LockSpec { required, desired, mode, .. }: &LockSpec) -> Option<KeyRange> {
        if *mode != LockMode::Shared || *desired != KeyRange::for_group(required.start.group()) {
            return None;
        }
        let inode = required.start.parse_fields()?.inode;
        let regions = REGION_INODE_COUNTS.into_iter().map(|count| KeyRange::for_aligned_inodes(inode, count));
        regions
            .take_while(|region| {
                region.contains_range(required) && self.is_free_within(region, *mode, MAX_REGION_RANGES)
            })
            .last()
    }

    /// The footprint for the name of `lock`. Creators keep their names, so one that is not cached is probably absent.
    pub fn select_footprint(&self, LockSpec { required, prefetch, .. }: &LockSpec) -> Footprint {
        let entry = || self.item_cache.get_entry(&required.start);
        prefetch.select_footprint(
            !required.is_single_name() || entry().map_or(prefetch.absent.is_none(), |entry| entry.is_some()),
        )
    }

    /// Removes from the footprints of `lock` the siblings that other clients are using too.
    pub fn restrict_prefetch(&self, LockSpec { required, desired, prefetch, .. }: &mut LockSpec) {
        let has_other_users = |footprint: &Footprint| {
            !self.permits_range(desired, footprint.is_recursive)
                && !self.is_undivided_prefix(required, desired)
        };
        for footprint in [&mut prefetch.absent, &mut prefetch.present].into_iter().flatten() {
            if footprint.siblings.is_some() && has_other_users(footprint) {
                // A listing has the names in any case, and still needs their inodes.
                footprint.siblings = (!required.is_single_name()).then_some(LockMode::Shared);
            }
        }
    }

    /// Whether `desired` is a prefix whose other holders all have the range around the `required` name.
    fn is_undivided_prefix(&self, required: &KeyRange, desired: &KeyRange) -> bool {
        required.is_single_name()
            && desired.start.kind() == Some(KeyKind::DirectoryEntry)
            && self.list_few_conflicts(desired, LockMode::Exclusive).is_some_and(|holder_ids| {
                let adjacent = KeyRange::for_key(required.end.clone());
                holder_ids
                    .iter()
                    .all(|holder_id| self.holders.is_held(*holder_id, &adjacent, LockMode::Shared))
            })
    }

    /// The lock that the requester of `lock` would probably request next.
    pub fn find_expected_lock<'a>(&self, lock: &'a LockSpec) -> Option<(&'a KeyRange, LockMode)> {
        let (footprint, fields) = (self.select_footprint(lock), lock.required.start.parse_fields()?);
        let is_change = footprint.change == Likelihood::High;
        // The writer of a directory keeps it from a client that only walks through.
        let is_walk = || {
            self.item_cache
                .get_entry(&lock.required.start)
                .flatten()
                .is_some_and(|entry| entry.is_directory())
        };
        let is_unawaited =
            |mode| self.queue.iter_conflicts(self.client_id, &lock.desired, mode).next().is_none();
        match footprint
            .siblings
            .filter(|mode| lock.desired == KeyRange::for_directory(fields.inode) && is_unawaited(*mode))
        {
            Some(mode) if is_change || !is_walk() => Some((&lock.desired, mode)),
            _ => is_change.then_some((&lock.required, LockMode::Exclusive)),
        }
    }

    /// Whether `range` may be granted unasked. A directory with several writers is locked name by name, except for a
    /// client that `is_listing` it while it is not contended, or while its writers pause.
    pub fn permits_range(&self, range: &KeyRange, is_listing: bool) -> bool {
        range.start.parse_fields().is_none_or(|KeyFields { inode, .. }| {
            let is_shared = match is_listing {
                true => self.contention.is_contended(inode) && !self.busy_directories.is_paused(inode),
                false => self.contention.has_several_writers(inode),
            };
            !is_shared
                || range.is_single_name()
                || !range.overlaps(&KeyRange::for_kind(inode, KeyKind::DirectoryEntry))
        })
    }

    /// Whether `range` is a whole directory that many clients use and several write. A reader gets that only on request.
    pub fn is_popular_directory(&self, range: &KeyRange) -> bool {
        range.start.parse_fields().is_some_and(|KeyFields { inode, .. }| {
            *range == KeyRange::for_directory(inode)
                && self.contention.has_several_writers(inode)
                && self.has_users(inode, POPULAR_DIRECTORY_USER_COUNT)
        })
    }

    /// Whether another client holds the names after `name` exclusively, as the only writer of a directory does.
    pub fn is_in_written_directory(&self, name: &KeyRange) -> bool {
        self.holders.has_conflict(self.client_id, &KeyRange::for_key(name.end.clone()), LockMode::Shared)
    }

    /// Whether at least `user_count` other clients hold the attributes of `directory`.
    pub fn has_users(&self, directory: InodeNumber, user_count: usize) -> bool {
        self.holders.iter_overlapping(&KeyRange::for_attributes(directory)).any(|(_, holders)| {
            holders.iter_conflicts(self.client_id, LockMode::Exclusive).nth(user_count - 1).is_some()
        })
    }

    /// The parts of `range` for which no other client holds or awaits a lock that conflicts with `mode`.
    pub fn list_free_parts(&self, range: &KeyRange, mode: LockMode) -> SmallVec<[KeyRange; 1]> {
        let mut conflicts = SmallVec::<[_; 4]>::new();
        for (index, (held, holders)) in self.holders.iter_overlapping(range).enumerate() {
            if index == MAX_REGION_RANGES || conflicts.len() == MAX_EXAMINED_RANGES {
                return SmallVec::new();
            }
            conflicts
                .extend(holders.iter_conflicts(self.client_id, mode).next().map(|_| (held.start, held.end)));
        }
        let waiting = self.queue.iter_conflicts(self.client_id, range, mode);
        conflicts.extend(waiting.map(|(_, awaited)| (&awaited.start, &awaited.end)));
        conflicts.extend(self.fenced_ranges.iter_conflicts(self.client_id, range, mode));
        conflicts.sort_unstable();
        let (mut parts, mut start) = (SmallVec::new(), &range.start);
        for (conflict_start, conflict_end) in conflicts.into_iter().chain([(&range.end, &range.end)]) {
            parts.extend(
                (start < conflict_start).then(|| KeyRange::new(start.clone(), conflict_start.clone())),
            );
            start = start.max(conflict_end);
        }
        parts
    }

    /// The other clients whose locks on `range` conflict with `mode`, unless the range is in use by many.
    pub fn list_few_conflicts(&self, range: &KeyRange, mode: LockMode) -> Option<SmallVec<[ClientId; 4]>> {
        let mut holder_ids = SmallVec::new();
        for (index, (_, holders)) in self.holders.iter_overlapping(range).enumerate() {
            for holder_id in holders.iter_conflicts(self.client_id, mode).take(MAX_TRANSFERRING_HOLDERS + 1) {
                holder_ids.extend((!holder_ids.contains(&holder_id)).then_some(holder_id));
            }
            if index == MAX_EXAMINED_RANGES || holder_ids.len() > MAX_TRANSFERRING_HOLDERS {
                return None;
            }
        }
        Some(holder_ids)
    }

    pub fn is_free(&self, range: &KeyRange, mode: LockMode) -> bool {
        self.is_free_within(range, mode, MAX_EXAMINED_RANGES)
    }

    fn is_free_within(&self, range: &KeyRange, mode: LockMode, max_range_count: usize) -> bool {
        self.holders.iter_overlapping(range).enumerate().all(|(index, (_, holders))| {
            index < max_range_count && holders.iter_conflicts(self.client_id, mode).next().is_none()
        }) && self.queue.iter_conflicts(self.client_id, range, mode).next().is_none()
            && self.fenced_ranges.iter_conflicts(self.client_id, range, mode).next().is_none()
    }

    /// The required range, extended in both directions up to the nearest conflict within the desired range.
    fn extend_range(&self, LockSpec { required, desired, mode, .. }: &LockSpec) -> KeyRange {
        if required == desired {
            return required.clone();
        }
        let mut parts = self.list_free_parts(desired, *mode).into_iter();
        parts.find(|part| part.contains_range(required)).unwrap_or_else(|| required.clone())
    }
}
