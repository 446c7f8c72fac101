//! How much the client requests beyond what it needs, and releases beyond what it must. No choice made here
//! affects correctness: `IdleLock` guards every voluntary release.

use std::collections::{BTreeSet, VecDeque};

use logmerge_format::{InodeGroup, InodeNumber, Key, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode, LockSpec, Prefetch, Revocation};
use logmerge_runtime::HashMap;

use super::misses::{FoundInode, MissHistory};
use super::name_prefixes::MissedNames;
use super::regions::REGION_INODE_COUNT;
use super::scan::ScanLocks;
use crate::items::{Changes, FrozenChanges};
use crate::keys::{BLOCK_INODE_COUNT, get_spanned_inodes, is_single_name, parse_item_key};
use crate::locks::{IdleLock, LockView};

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
const IDLE_READ_THRESHOLD: u64 = 4;
const MAX_SHARED_REGIONS: usize = 64;
const MAX_CREATED_NAMES: usize = 2048;

/// Recent use of locks. A period is the interval between lease renewals.
#[derive(Default)]
pub(super) struct LockUsage {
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
}

impl LockUsage {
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

    pub fn start_period(&mut self) {
        self.misses.start_period();
        self.group_miss_counts = HashMap::default();
        self.period_count += 1;
        if self.period_count.is_multiple_of(ABSENT_NAME_PERIODS) {
            self.revoked_absent_names = HashMap::default();
        }
    }
}

/// The orphan items of the inodes of `group`.
fn get_orphan_range(group: InodeGroup) -> KeyRange {
    let [first, last] = [0, u16::MAX].map(|index| Key::for_orphan(InodeNumber::new(group, index)));
    KeyRange::new(first, last.to_successor())
}

impl LockUsage {
    /// Records a miss unless the lock is held.
    pub(super) fn build_lock_spec(
        &mut self,
        view: LockView<'_>,
        scan: &mut ScanLocks,
        required: KeyRange,
        mode: LockMode,
    ) -> LockSpec {
        let (KeyFields { inode, kind, .. }, misses) = (parse_item_key(&required.start), &self.misses);
        let mut inodes = None;
        let prefetch = match kind {
            _ if view.locks.held().is_held(&required, mode) => Prefetch::default(),
            KeyKind::DirectoryEntry if required.is_single_name() => {
                misses.record_name_miss(&required.start, mode)
            }
            KeyKind::DirectoryEntry => misses.record_listing_miss(inode),
            KeyKind::DirectoryTime if mode == LockMode::Shared => misses.record_time_miss(inode),
            KeyKind::Inode => {
                let mut found = misses.find_inode(inode);
                if mode == LockMode::Shared {
                    found.footprint.change = found.footprint.change.max(misses.record_inode_miss(inode));
                }
                inodes = Some(self.choose_adjacent_inodes(view, inode, mode, &mut found));
                Prefetch { absent: None, present: Some(found.footprint) }
            }
            _ => Prefetch::default(),
        };
        let desired = (self.choose_prefix_range(&required))
            .or_else(|| scan.choose_scan_range(view, &required, mode))
            .unwrap_or_else(|| self.choose_desired_range(view, &required, mode, inodes));
        LockSpec { required, desired, mode, prefetch }
    }

    /// The inodes to desire with a missing one. Those of other directories would be separated from their names, and cause
    /// further misses, so a busy client in a small directory desires only its own.
    fn choose_adjacent_inodes(
        &mut self,
        view: LockView<'_>,
        inode: InodeNumber,
        mode: LockMode,
        found: &mut FoundInode,
    ) -> KeyRange {
        let miss_count = self.group_miss_counts.entry(inode.group()).or_default();
        *miss_count += 1;
        let is_frequent = *miss_count >= REGION_MISS_THRESHOLD && !self.is_own_group(view, inode.group());
        let is_traversal = found.traversed_name_count >= TRAVERSAL_THRESHOLD;
        // The grant of an upgrade has no items either.
        let is_cold = self.cold_grant_count >= COLD_GRANT_THRESHOLD
            && !view.locks.held().is_held(&KeyRange::for_attributes(inode), LockMode::Shared);
        let (range, includes_used_inodes) = match found.name.parse_fields().filter(|_| !is_cold) {
            _ if found.traversed_name_count >= LARGE_TRAVERSAL_THRESHOLD => {
                (KeyRange::for_aligned_inodes(inode, REGION_INODE_COUNT), true)
            }
            None if is_frequent || is_traversal => {
                (KeyRange::for_aligned_inodes(inode, REGION_INODE_COUNT), false)
            }
            Some(fields) if is_traversal => (self.find_sibling_run(view, fields.inode, inode), true),
            _ => (KeyRange::for_inodes(inode, inode), false),
        };
        found.footprint.siblings = includes_used_inodes.then_some(mode);
        range
    }

    /// The consecutive inodes around `inode` that all have cached names in `directory`.
    fn find_sibling_run(&self, view: LockView<'_>, directory: InodeNumber, inode: InodeNumber) -> KeyRange {
        let entries = view.list_cached_entries(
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
        required.is_single_name().then(|| self.missed_names.record_miss(&required.start))?
    }

    /// Whether this client allocates inodes from `group`.
    fn is_own_group(&self, view: LockView<'_>, group: InodeGroup) -> bool {
        view.free_inodes.iter_ranges().any(|range| range.start.group() == group)
    }

    fn choose_desired_range(
        &mut self,
        view: LockView<'_>,
        required: &KeyRange,
        mode: LockMode,
        inodes: Option<KeyRange>,
    ) -> KeyRange {
        if let Some(unallocated) = view.free_inodes.iter_ranges().find(|range| range.contains_range(required))
        {
            return unallocated;
        }
        let fields @ KeyFields { inode, kind, .. } = parse_item_key(&required.start);
        let region = inode.0 / REGION_INODE_COUNT;
        if mode == LockMode::Exclusive && self.shared_regions.contains(&region) {
            return KeyRange::for_aligned_inodes(inode, REGION_INODE_COUNT);
        }
        match kind {
            KeyKind::DirectoryEntry => KeyRange::for_directory(inode),
            KeyKind::DirectoryTime if mode != LockMode::Shared => KeyRange::for_directory(inode),
            KeyKind::Inode => inodes.unwrap_or_else(|| KeyRange::for_inodes(inode, inode)),
            // Otherwise each removal of an open directory would cost a request.
            KeyKind::Orphan => match fields.parse_numeric_suffix().map(InodeNumber) {
                Some(orphan)
                    if self.is_own_group(view, orphan.group()) && view.is_cached_directory(orphan) =>
                {
                    get_orphan_range(orphan.group())
                }
                _ => required.clone(),
            },
            _ => required.clone(),
        }
    }

    /// Returns all names of a directory in which other clients keep creating. That may cost one
    /// commit, but otherwise each of their creates would wait for this client.
    pub(super) fn widen_revocation(
        &mut self,
        view: LockView<'_>,
        revocation: &Revocation,
    ) -> Option<KeyRange> {
        let KeyRange { start, end } = &revocation.required;
        if let Some(KeyFields { inode, kind: kind @ KeyKind::DirectoryEntry, .. }) = start.parse_fields()
            && is_single_name(&revocation.required)
            && view.locks.held().get_mode(end).is_some()
            && view.locks.held().exceeds_mode(&revocation.required, revocation.retained)
            && view.items.get(&Changes::new(), start, view.tick).flatten().is_none()
        {
            let revoked_count = self.revoked_absent_names.entry(inode).or_default();
            *revoked_count += 1;
            if *revoked_count >= ABSENT_NAME_THRESHOLD && !view.operations.has_ticket() {
                *revoked_count = 0;
                return Some(KeyRange::for_kind(inode, kind));
            }
        }
        None
    }

    /// The range around `required` to downgrade for a reader, if this client has stopped writing in that inode
    /// group. Otherwise each first read of its old files would be a revocation.
    pub(super) fn choose_idle_region(&mut self, view: LockView<'_>, required: &KeyRange) -> Option<IdleLock> {
        let inode = required.start.parse_fields()?.inode;
        let group = get_spanned_inodes(&KeyRange::for_group(inode.group()));
        if view.locks.recent_uses().is_recently_written(group) {
            self.idle_read_count = 0;
            return None;
        }
        // Every walker would get all names of a directory, and the next create there would revoke them all.
        if !view.locks.held().is_next_to_exclusive_range(required) || view.is_path_walk(required) {
            return None;
        }
        self.idle_read_count += 1;
        if self.idle_read_count < IDLE_READ_THRESHOLD {
            return None;
        }
        let mut range = KeyRange::for_aligned_inodes(inode, REGION_INODE_COUNT);
        if let Some(unallocated) =
            view.free_inodes.iter_ranges().find(|unallocated| unallocated.overlaps(&range))
        {
            range.end = unallocated.start;
        }
        if range.is_empty() {
            return None;
        }
        let region = view.check_idle(range, LockMode::Shared).ok()?;
        let regions = &mut self.shared_regions;
        regions.truncate(MAX_SHARED_REGIONS - 1);
        regions.push_front(inode.0 / REGION_INODE_COUNT);
        Some(region)
    }

    /// Makes the created names that a commit deleted due for release at the end of this period.
    pub fn expire_deleted_names(&mut self, changes: &FrozenChanges) {
        let LockUsage { single_names, created_names, .. } = self;
        if !created_names.is_empty() {
            let deleted = changes.iter().filter(|(key, change)| {
                change.value.is_none()
                    && !change.is_cancelled_name
                    && key.kind() == Some(KeyKind::DirectoryEntry)
            });
            single_names[1].extend(deleted.filter_map(|(key, _)| created_names.take(key)));
        }
    }

    /// Keeps the names of inodes that this client holds exclusively. Their first reader must revoke a lock in any
    /// case, and gets the inode with the name.
    pub fn choose_single_names(&mut self, view: LockView<'_>) -> Vec<IdleLock> {
        self.single_names.swap(0, 1);
        let names = std::mem::take(&mut self.single_names[0]);
        let mut released = Vec::new();
        for mut name in names {
            let child = view.get_cached_entry(&name);
            let child_mode =
                child.and_then(|child| view.locks.held().get_mode(&Key::for_inode(InodeNumber(child.inode))));
            if child_mode == Some(LockMode::Exclusive) {
                let created_names = &mut self.created_names;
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
            let is_due = (view.locks.held().get_mode(&range.start))
                .is_some_and(|mode| mode == LockMode::Exclusive || child.is_none());
            // Releasing a name inside a larger held range would split that range.
            if !is_due || view.locks.held().get_mode(&range.end).is_some() {
                continue;
            }
            match view.check_idle(range, LockMode::Exclusive) {
                Ok(lock) => released.push(lock),
                Err(range) => self.single_names[0].push(range.start),
            }
        }
        released
    }
}
