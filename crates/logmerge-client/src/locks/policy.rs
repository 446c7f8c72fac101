//! How much the client requests beyond what it needs, and releases beyond what it must. No choice made here
//! affects correctness: `State::is_releasable` guards every voluntary release.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use logmerge_format::{InodeGroup, InodeNumber, Key, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode, LockSpec, Prefetch, Revocation};
use logmerge_runtime::HashMap;

use super::misses::{FoundInode, MissHistory};
use super::name_prefixes::MissedNames;
use super::used_inodes::UsedInodes;
use crate::items::{Changes, FrozenChanges};
use crate::keys::{get_spanned_inodes, is_single_name, parse_item_key};
use crate::state::State;

/// Neighbouring inodes are locked, and their views requested, in aligned blocks of this many.
pub(super) const BLOCK_INODE_COUNT: u64 = u64::BITS as u64;
/// Traversed names of a directory at which a miss on the next one's inode requests the adjacent ones, and its region.
const TRAVERSAL_THRESHOLD: u32 = 2;
const LARGE_TRAVERSAL_THRESHOLD: u32 = 32;
/// Consecutive grants without items from which a client is taken to read files that nobody is using.
const COLD_GRANT_THRESHOLD: u32 = 3;
/// Lock misses on inodes of another client's group, within one period, at which whole regions are requested.
const REGION_MISS_THRESHOLD: u32 = 24;
/// Revocations of absent names in one directory, within `ABSENT_NAME_PERIODS`, at which all its names are released.
const ABSENT_NAME_THRESHOLD: u32 = 4;
const ABSENT_NAME_PERIODS: u64 = 8;
/// An idle writer shares its locks, and takes them back, in aligned regions of this many inodes.
pub(super) const REGION_INODE_COUNT: u64 = 1024;
const IDLE_READ_THRESHOLD: u64 = 4;
const MAX_SHARED_REGIONS: usize = 64;
const MAX_CREATED_NAMES: usize = 2048;
/// Held ranges examined for each range that a grant adds while the lock cache is over its limit.
const RELEASE_STEPS_PER_RANGE: usize = 32;

/// Recent use of locks. A period is the interval between lease renewals.
#[derive(Default)]
pub(crate) struct LockUsage {
    used_inodes: UsedInodes,
    /// For this period and the previous one: the names that were granted alone and exclusively.
    single_names: [Vec<Key>; 2],
    /// The single names that are kept after their commit.
    created_names: BTreeSet<Key>,
    period_count: u64,
    /// Consecutive revocations for readers, in groups that were not being written.
    idle_read_count: u64,
    /// The regions that this client shared most recently.
    shared_regions: VecDeque<u64>,
    /// The lock misses on inodes of each group in this period.
    group_miss_counts: HashMap<InodeGroup, u32>,
    pub misses: MissHistory,
    /// Consecutive grants that came with a view and no items.
    cold_grant_count: u32,
    /// The names that lacked a lock, or a view of their own.
    pub missed_names: MissedNames,
    /// For each directory, the number of its absent names that were revoked in this period.
    revoked_absent_names: HashMap<InodeNumber, u32>,
    /// Where the search for excess locks resumes.
    release_position: Key,
}

impl LockUsage {
    pub fn record_use(&self, inode: InodeNumber, mode: LockMode) {
        self.used_inodes.record_use(inode, mode != LockMode::Shared);
    }

    pub fn record_grant(&mut self, range: &KeyRange, mode: LockMode) {
        if mode == LockMode::Exclusive && is_single_name(range) {
            self.single_names[0].push(range.start.clone());
        }
    }

    pub fn record_grant_contents(&mut self, grant: &Grant) {
        let has_items = grant.transfers.iter().any(|transfer| !transfer.contents.is_empty());
        self.cold_grant_count = if has_items {
            0
        } else {
            self.cold_grant_count.saturating_add((!grant.locks.is_empty()).into())
        };
    }

    fn start_period(&mut self) {
        self.used_inodes.start_period();
        self.misses.start_period();
        self.group_miss_counts = HashMap::default();
        self.period_count += 1;
        if self.period_count.is_multiple_of(ABSENT_NAME_PERIODS) {
            self.revoked_absent_names = HashMap::default();
        }
    }

    pub(super) fn is_used_in_period(&self, inodes: RangeInclusive<InodeNumber>) -> bool {
        self.used_inodes.is_used_in_period(inodes)
    }

    pub(super) fn is_recently_used(&self, inodes: RangeInclusive<InodeNumber>) -> bool {
        self.used_inodes.is_recently_used(inodes)
    }

    pub(super) fn is_recently_written(&self, inode: InodeNumber) -> bool {
        self.used_inodes.is_recently_written(inode..=inode)
    }
}

fn get_block_range(inode: InodeNumber) -> KeyRange {
    KeyRange::for_aligned_inodes(inode, BLOCK_INODE_COUNT)
}

/// The orphan items of the inodes of `group`.
fn get_orphan_range(group: InodeGroup) -> KeyRange {
    let [first, last] = [0, u16::MAX].map(|index| Key::for_orphan(InodeNumber::new(group, index)));
    KeyRange::new(first, last.to_successor())
}

/// The largest range for which a view is requested in order to read the lock range `required`.
pub(crate) fn get_view_bounds(required: &KeyRange) -> KeyRange {
    match parse_item_key(&required.start) {
        KeyFields { inode, kind: KeyKind::Inode, .. } => get_block_range(inode),
        // `rmdir` reads both.
        KeyFields { inode, kind: KeyKind::DirectoryTime | KeyKind::DirectoryEntry, .. } => {
            KeyRange::for_directory(inode)
        }
        KeyFields { inode, kind, .. } => KeyRange::for_kind(inode, kind),
    }
}

impl State {
    /// Records a miss unless the lock is held.
    pub(super) fn build_lock_spec(&mut self, required: KeyRange, mode: LockMode) -> LockSpec {
        let (KeyFields { inode, kind, .. }, misses) =
            (parse_item_key(&required.start), &self.lock_usage.misses);
        let mut inodes = None;
        let prefetch = match kind {
            _ if self.locks.is_held(&required, mode) => Prefetch::default(),
            KeyKind::DirectoryEntry if required.is_single_name() => {
                misses.record_name_miss(&required.start, mode)
            }
            KeyKind::DirectoryEntry => misses.record_listing_miss(inode),
            KeyKind::DirectoryTime if mode == LockMode::Shared => misses.record_time_miss(inode),
            KeyKind::Inode => {
                let mut found = misses.find_inode(inode);
                inodes = Some(self.choose_adjacent_inodes(inode, mode, &mut found));
                Prefetch { absent: None, present: Some(found.footprint) }
            }
            _ => Prefetch::default(),
        };
        let desired = (self.choose_prefix_range(&required))
            .or_else(|| self.choose_scan_range(&required, mode))
            .unwrap_or_else(|| self.choose_desired_range(&required, mode, inodes));
        LockSpec { required, desired, mode, prefetch }
    }

    /// The inodes to desire with a missing one. Those of other directories would be separated from their names, and cause
    /// further misses, so a busy client in a small directory desires only its own.
    fn choose_adjacent_inodes(
        &mut self,
        inode: InodeNumber,
        mode: LockMode,
        found: &mut FoundInode,
    ) -> KeyRange {
        let miss_count = self.lock_usage.group_miss_counts.entry(inode.group()).or_default();
        *miss_count += 1;
        let is_frequent = *miss_count >= REGION_MISS_THRESHOLD && !self.is_own_group(inode.group());
        let is_traversal = found.traversed_name_count >= TRAVERSAL_THRESHOLD;
        let is_cold = self.lock_usage.cold_grant_count >= COLD_GRANT_THRESHOLD;
        let (range, includes_used_inodes) = match found.name.parse_fields().filter(|_| !is_cold) {
            _ if found.traversed_name_count >= LARGE_TRAVERSAL_THRESHOLD => {
                (KeyRange::for_aligned_inodes(inode, REGION_INODE_COUNT), true)
            }
            None if is_frequent || is_traversal => {
                (KeyRange::for_aligned_inodes(inode, REGION_INODE_COUNT), false)
            }
            Some(fields) if is_traversal => (self.find_sibling_run(fields.inode, inode), true),
            _ => (KeyRange::for_inodes(inode, inode), false),
        };
        found.footprint.siblings = includes_used_inodes.then_some(mode);
        range
    }

    /// The consecutive inodes around `inode` that all have cached names in `directory`.
    fn find_sibling_run(&self, directory: InodeNumber, inode: InodeNumber) -> KeyRange {
        let entries = self.list_cached_entries(
            directory,
            &KeyRange::for_directory(directory),
            BLOCK_INODE_COUNT as usize,
        );
        let is_sibling = |other: &InodeNumber| {
            other.group() == inode.group()
                && entries.iter().any(|(_, entry)| InodeNumber(entry.inode) == *other)
        };
        let first = (0..inode.0).rev().map(InodeNumber).take_while(is_sibling).last();
        let last = (inode.0 + 1..).map(InodeNumber).take_while(is_sibling).last();
        KeyRange::for_inodes(first.unwrap_or(inode), last.unwrap_or(inode))
    }

    /// Takes precedence over a scan, whose group is not free while other clients hold many names of the directory.
    fn choose_prefix_range(&mut self, required: &KeyRange) -> Option<KeyRange> {
        required.is_single_name().then(|| self.lock_usage.missed_names.record_miss(&required.start))?
    }

    /// Whether this client allocates inodes from `group`.
    fn is_own_group(&self, group: InodeGroup) -> bool {
        self.free_inodes.iter_ranges().any(|range| range.start.group() == group)
    }

    fn choose_desired_range(
        &mut self,
        required: &KeyRange,
        mode: LockMode,
        inodes: Option<KeyRange>,
    ) -> KeyRange {
        if let Some(unallocated) = self.free_inodes.iter_ranges().find(|range| range.contains_range(required))
        {
            return unallocated;
        }
        let fields @ KeyFields { inode, kind, .. } = parse_item_key(&required.start);
        let region = inode.0 / REGION_INODE_COUNT;
        if mode == LockMode::Exclusive && self.lock_usage.shared_regions.contains(&region) {
            return KeyRange::for_aligned_inodes(inode, REGION_INODE_COUNT);
        }
        match kind {
            KeyKind::DirectoryEntry => KeyRange::for_directory(inode),
            KeyKind::DirectoryTime if mode != LockMode::Shared => KeyRange::for_directory(inode),
            KeyKind::Inode => inodes.unwrap_or_else(|| KeyRange::for_inodes(inode, inode)),
            // Otherwise each removal of an open directory would cost a request.
            KeyKind::Orphan => match fields.parse_numeric_suffix().map(InodeNumber) {
                Some(orphan) if self.is_own_group(orphan.group()) && self.is_cached_directory(orphan) => {
                    get_orphan_range(orphan.group())
                }
                _ => required.clone(),
            },
            _ => required.clone(),
        }
    }

    /// Extends `revocation` to all names of a directory in which other clients keep creating. That may cost one
    /// commit, but otherwise each of their creates would wait for this client.
    pub(super) fn widen_revocation(&mut self, revocation: &mut Revocation) {
        let KeyRange { start, end } = &revocation.required;
        if let Some(KeyFields { inode, kind: kind @ KeyKind::DirectoryEntry, .. }) = start.parse_fields()
            && is_single_name(&revocation.required)
            && self.locks.get_mode(end).is_some()
            && self.locks.exceeds_mode(&revocation.required, revocation.retained)
            && self.items.get(&Changes::new(), start, self.process.tick()).flatten().is_none()
        {
            let revoked_count = self.lock_usage.revoked_absent_names.entry(inode).or_default();
            *revoked_count += 1;
            // An operation that has repeated its request must keep the names that nobody has asked for.
            if *revoked_count >= ABSENT_NAME_THRESHOLD
                && self.operations.values().all(|context| !context.requests.has_ticket())
            {
                (revocation.required, revocation.retained) = (KeyRange::for_kind(inode, kind), None);
                revocation.prefetch = Prefetch::default();
                *revoked_count = 0;
            }
        }
    }

    /// The range around `required` to downgrade for a reader, if this client has stopped writing in that inode
    /// group. Otherwise each first read of its old files would be a revocation.
    pub(super) fn choose_idle_region(&mut self, required: &KeyRange) -> Option<KeyRange> {
        let inode = required.start.parse_fields()?.inode;
        let group = get_spanned_inodes(&KeyRange::for_group(inode.group()));
        if self.lock_usage.used_inodes.is_recently_written(group) {
            self.lock_usage.idle_read_count = 0;
            return None;
        }
        // Every walker would get all names of a directory, and the next create there would revoke them all.
        if !self.locks.is_next_to_exclusive_range(required) || self.is_path_walk(required) {
            return None;
        }
        self.lock_usage.idle_read_count += 1;
        if self.lock_usage.idle_read_count < IDLE_READ_THRESHOLD {
            return None;
        }
        let mut range = KeyRange::for_aligned_inodes(inode, REGION_INODE_COUNT);
        if let Some(unallocated) =
            self.free_inodes.iter_ranges().find(|unallocated| unallocated.overlaps(&range))
        {
            range.end = unallocated.start;
        }
        if range.is_empty() || !self.is_releasable(&range, Some(LockMode::Shared)) {
            return None;
        }
        let regions = &mut self.lock_usage.shared_regions;
        regions.truncate(MAX_SHARED_REGIONS - 1);
        regions.push_front(inode.0 / REGION_INODE_COUNT);
        Some(range)
    }

    /// Makes the created names that a commit deleted due for release at the end of this period.
    pub fn expire_deleted_names(&mut self, changes: &FrozenChanges) {
        let LockUsage { single_names, created_names, .. } = &mut self.lock_usage;
        if !created_names.is_empty() {
            let deleted = changes.iter().filter(|(key, change)| {
                change.value.is_none() && key.kind() == Some(KeyKind::DirectoryEntry)
            });
            single_names[1].extend(deleted.filter_map(|(key, _)| created_names.take(key)));
        }
    }

    /// Ends a period of lock usage.
    pub fn release_idle_locks(&mut self) {
        self.release_borrowed_locks();
        self.release_volatile_locks();
        self.reclaim_lent_locks();
        self.offer_history.start_period();
        self.lock_usage.start_period();
        self.lock_usage.single_names.swap(0, 1);
        let names = std::mem::take(&mut self.lock_usage.single_names[0]);
        self.release_single_names(names);
        self.release_excess_locks(RELEASE_STEPS_PER_RANGE);
    }

    /// Keeps the names of inodes that this client holds exclusively. Their first reader must revoke a lock in any
    /// case, and gets the inode with the name.
    fn release_single_names(&mut self, names: Vec<Key>) {
        let mut released = Vec::new();
        for mut name in names {
            let child = self.get_cached_entry(&name);
            let child_mode =
                child.and_then(|child| self.locks.get_mode(&Key::for_inode(InodeNumber(child.inode))));
            if child_mode == Some(LockMode::Exclusive) {
                let created_names = &mut self.lock_usage.created_names;
                created_names.insert(name.clone());
                if created_names.len() <= MAX_CREATED_NAMES {
                    continue;
                }
                let evicted = created_names.range::<Key, _>(..&name).next_back().or(created_names.last());
                name = evicted.expect("created_names is not empty").clone();
                created_names.remove(&name);
            }
            let range = KeyRange::for_key(name);
            // A listing downgrades absent names too, and nothing else would release those.
            let is_due = (self.locks.get_mode(&range.start))
                .is_some_and(|mode| mode == LockMode::Exclusive || child.is_none());
            // Releasing a name inside a larger held range would split that range.
            if !is_due || self.locks.get_mode(&range.end).is_some() {
                continue;
            }
            if self.is_releasable(&range, None) {
                released.push(range);
            } else {
                self.lock_usage.single_names[0].push(range.start);
            }
        }
        self.release_voluntarily(released);
    }

    /// Releases a few idle ranges if the lock cache is over its limit.
    pub(super) fn release_excess_locks(&mut self, added_range_count: usize) {
        if self.locks.count_ranges() <= self.environment.settings.lock_cache_ranges {
            return;
        }
        let step_count = added_range_count.max(1) * RELEASE_STEPS_PER_RANGE;
        let remainder = KeyRange::new(std::mem::take(&mut self.lock_usage.release_position), Key::maximum());
        let mut ranges: Vec<_> =
            self.locks.iter_held(&remainder).take(step_count).map(|held| held.0).collect();
        if let Some(last) = ranges.get(step_count - 1) {
            self.lock_usage.release_position = last.end.clone();
        }
        // Use is tracked by directory, so it says nothing about one of its names.
        ranges.retain(|range| {
            let inodes = get_spanned_inodes(range);
            let is_names =
                range.start.kind() == Some(KeyKind::DirectoryEntry) && inodes.start() == inodes.end();
            (is_names || !self.lock_usage.is_recently_used(inodes)) && self.is_releasable(range, None)
        });
        self.release_voluntarily(ranges);
    }
}
