//! Releases the shared locks that writers are likely to need, so that they do not wait for an idle client that has died.
//!
//! Keys are **volatile** if their grant was a loan or had unmerged items, or if a writer has revoked a lock of their
//! inode group from this client while it was idle. Other shared locks stay cached. Nothing here affects correctness.

use logmerge_format::{InodeGroup, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode, Revocation};
use logmerge_runtime::HashSet;

use crate::keys::{get_spanned_inodes, join_ranges};
use crate::locks::{IdleLock, LockView};

/// A client is idle once this many periods have ended since its last grant or blocked operation.
const IDLE_PERIODS: u32 = 4;
/// Further ranges are recorded by their group.
const MAX_RECORDED_RANGES: usize = 4096;
const MAX_RECORDED_GROUPS: usize = 1 << 14;
/// Limits the load on the shards when all clients of a job become idle together.
const MAX_RELEASES_PER_PERIOD: usize = 1024;

#[derive(Default)]
pub(super) struct VolatileLocks {
    ranges: Vec<KeyRange>,
    groups: HashSet<InodeGroup>,
    idle_period_count: u32,
}

impl VolatileLocks {
    pub fn record_grant(&mut self, Grant { locks, transfers, view, is_loan, .. }: &Grant) {
        self.idle_period_count = 0;
        if *is_loan || !view.log_roots.is_empty() || !view.directory_times.is_empty() {
            let transferred = transfers.iter().map(|transfer| (&transfer.range, transfer.mode));
            let granted = locks.iter().map(|(range, mode)| (range, *mode)).chain(transferred);
            granted
                .filter(|(_, mode)| *mode == LockMode::Shared)
                .for_each(|(range, _)| self.record_range(range));
        }
    }

    pub fn record_revocation(&mut self, Revocation { required, retained, .. }: &Revocation) {
        if self.idle_period_count >= IDLE_PERIODS && *retained != Some(LockMode::Shared) {
            self.record_group(required.start.group());
        }
    }

    fn record_range(&mut self, range: &KeyRange) {
        if self.ranges.len() < MAX_RECORDED_RANGES {
            self.ranges.push(range.clone());
        } else {
            self.record_group(range.start.group());
        }
    }

    fn record_group(&mut self, group: InodeGroup) {
        if self.groups.len() < MAX_RECORDED_GROUPS {
            self.groups.insert(group);
        }
    }

    /// The result is sorted and disjoint.
    fn take_ranges(&mut self) -> Vec<KeyRange> {
        let mut ranges = std::mem::take(&mut self.ranges);
        // The grant for a listing omits the names that were already held.
        for range in ranges.iter_mut().filter(|range| !range.is_single_name()) {
            if let Some(KeyFields { inode, kind: kind @ KeyKind::DirectoryEntry, .. }) =
                range.start.parse_fields()
            {
                let names = KeyRange::for_kind(inode, kind);
                *range = KeyRange::new(names.start, names.end.max(range.end.clone()));
            }
        }
        ranges.extend(self.groups.drain().map(KeyRange::for_group));
        join_ranges(&mut ranges);
        ranges
    }

    /// Call it at the end of each period.
    pub(super) fn choose_releases(&mut self, view: LockView<'_>) -> Vec<IdleLock> {
        let period_count = &mut self.idle_period_count;
        *period_count = if view.operations.is_empty() { period_count.saturating_add(1) } else { 0 };
        if *period_count < IDLE_PERIODS {
            return Vec::new();
        }
        let candidates = self.take_ranges();
        let (mut released, mut deferred) = (Vec::new(), Vec::new());
        let held = candidates.iter().flat_map(|range| view.locks.held().iter_held(range));
        // `choose_single_names` has kept the absent names within a listed range.
        let is_absent_name =
            |range: &KeyRange| range.is_single_name() && view.get_cached_entry(&range.start).is_none();
        for (range, _) in held.filter(|(range, mode)| *mode == LockMode::Shared || is_absent_name(range)) {
            let Some(range) = self.exclude_path_walk(view, range) else { continue };
            if released.len() >= MAX_RELEASES_PER_PERIOD
                || view.locks.recent_uses().is_recently_used(get_spanned_inodes(&range))
            {
                deferred.push(range);
                continue;
            }
            match view.check_idle(range, LockMode::Exclusive) {
                Ok(lock) => released.push(lock),
                Err(range) => deferred.push(range),
            }
        }
        deferred.iter().for_each(|range| self.record_range(range));
        IdleLock::join(released)
    }

    /// Removes the name or attributes of a directory from a held range that has no other entry. Clients that resume together would
    /// otherwise all prefetch that directory, and then revoke its names from each other.
    fn exclude_path_walk(&self, view: LockView<'_>, range: KeyRange) -> Option<KeyRange> {
        let Some(fields) = range.start.parse_fields().filter(|_| view.is_path_walk(&range)) else {
            return Some(range);
        };
        let time_range = KeyRange::for_kind(fields.inode, KeyKind::DirectoryTime);
        if range.is_single_name() || range.end <= time_range.end {
            range.intersect(&time_range)
        } else {
            Some(range)
        }
    }
}
