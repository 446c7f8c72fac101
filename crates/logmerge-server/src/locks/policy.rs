//! How much a grant gives beyond the required range and mode. No choice made here affects correctness.

use logmerge_format::{ClientId, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, LockSpec, Transfer};

use super::contention::Contention;
use super::holders::Holders;
use super::queue::WaitQueue;

/// A desired range with more held ranges than this is in use by many clients, and is not examined further.
const MAX_EXAMINED_RANGES: usize = 64;
/// The same limit for a region, whose grant replaces many requests.
const MAX_REGION_RANGES: usize = 1024;
const REGION_INODE_COUNTS: [u64; 4] = [1 << 6, 1 << 10, 1 << 13, 1 << 16];

pub(super) struct GrantPolicy<'a> {
    pub client_id: ClientId,
    pub holders: &'a Holders,
    pub queue: &'a WaitQueue,
    pub contention: &'a Contention,
}

impl GrantPolicy<'_> {
    /// Chooses the range and mode to grant for `lock`, whose required range has no conflicting holder.
    pub fn choose_lock(&self, lock: &LockSpec) -> (KeyRange, LockMode) {
        let LockSpec { required, desired, mode } = lock;
        if let Some(range) = self.find_free_region(lock) {
            return (range, *mode);
        }
        let upgrade_if_free = || {
            let is_free = *mode == LockMode::Exclusive || self.is_free(required, LockMode::Exclusive);
            (required.clone(), if is_free { LockMode::Exclusive } else { *mode })
        };
        let Some(KeyFields {
            inode,
            kind: kind @ (KeyKind::DirectoryEntry | KeyKind::DirectoryTime),
            suffix,
        }) = required.start.parse_fields()
        else {
            return (self.extend_range(lock), *mode);
        };
        if self.contention.has_several_writers(inode) {
            // The kernel looks a name up before it creates it; an exclusive lock saves the second round trip.
            let is_one_name = kind == KeyKind::DirectoryEntry
                && !suffix.is_empty()
                && required.end == required.start.to_successor();
            if !is_one_name {
                return (required.clone(), *mode);
            }
            // A client that uses many names with one prefix desires only those.
            let is_prefix = desired.start > KeyRange::for_kind(inode, kind).start;
            let prefix_mode = [LockMode::Exclusive, *mode]
                .into_iter()
                .find(|mode| is_prefix && self.is_free(desired, *mode));
            return prefix_mode.map_or_else(upgrade_if_free, |mode| (desired.clone(), mode));
        }
        if *mode == LockMode::ConcurrentWrite {
            // A single writer can then read the time that it wrote.
            return upgrade_if_free();
        }
        let names = KeyRange::for_kind(inode, kind);
        if *mode == LockMode::Exclusive && self.holders.is_held(self.client_id, &names, LockMode::Shared) {
            // After a listing, names are removed in order.
            return (self.extend_range(lock), *mode);
        }
        // Otherwise names are unordered in use, so part of a directory would only have to be revoked again.
        let mut candidates = [desired, &names].into_iter().filter(|range| desired.contains_range(range));
        let range = candidates.find(|range| range.contains_range(required) && self.is_free(range, *mode));
        (range.unwrap_or(required).clone(), *mode)
    }

    /// For a reader that desires a whole group: the largest aligned region around its required range in which no
    /// other client writes.
    fn find_free_region(&self, LockSpec { required, desired, mode }: &LockSpec) -> Option<KeyRange> {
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

    /// Never accepts a transfer that conflicts with another client's lock.
    pub fn accepts_transfer(&self, Transfer { range, mode, .. }: &Transfer) -> bool {
        let is_shared_directory = range.start.parse_fields().is_some_and(|fields| {
            range.contains_range(&KeyRange::for_kind(fields.inode, KeyKind::DirectoryEntry))
                && self.contention.is_contended(fields.inode)
        });
        !is_shared_directory && self.is_free(range, *mode)
            || self.holders.is_held(self.client_id, range, *mode)
    }

    fn is_free(&self, range: &KeyRange, mode: LockMode) -> bool {
        self.is_free_within(range, mode, MAX_EXAMINED_RANGES)
    }

    fn is_free_within(&self, range: &KeyRange, mode: LockMode, max_range_count: usize) -> bool {
        self.holders.iter_overlapping(range).enumerate().all(|(index, (_, holders))| {
            index < max_range_count && holders.iter_conflicts(self.client_id, mode).next().is_none()
        }) && self.queue.iter_conflicts(self.client_id, range, mode).next().is_none()
    }

    /// The required range, extended in both directions up to the nearest conflict within the desired range.
    fn extend_range(&self, LockSpec { required, desired, mode }: &LockSpec) -> KeyRange {
        if required == desired {
            return required.clone();
        }
        let mut conflicts = Vec::new();
        for (index, (range, holders)) in self.holders.iter_overlapping(desired).enumerate() {
            if index == MAX_EXAMINED_RANGES {
                return required.clone();
            }
            conflicts.extend(
                holders.iter_conflicts(self.client_id, *mode).next().map(|_| (range.start, range.end)),
            );
        }
        let waiting = self.queue.iter_conflicts(self.client_id, desired, *mode);
        conflicts.extend(waiting.map(|(_, range)| (&range.start, &range.end)));

        let (mut start, mut end) = (&desired.start, &desired.end);
        for (conflict_start, conflict_end) in conflicts {
            if *conflict_start < required.start {
                start = start.max(conflict_end.min(&required.start));
            }
            if *conflict_end > required.end {
                end = end.min(conflict_start.max(&required.end));
            }
        }
        KeyRange::new(start.clone(), end.clone())
    }
}
