//! Shared locks on whole inode groups, for a client that reads scattered keys of a merged tree.
//!
//! A **scan** is a series of `scan_grants` shared grants without unmerged items. During one, each shared request
//! desires its whole group. The first writer in such a group gets all idle parts of it back, so a scan costs writers
//! about one revocation for each group, however many files they change. Nothing here affects correctness.

use logmerge_format::{InodeGroup, InodeNumber, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode, Revocation};
use logmerge_runtime::HashSet;

use super::policy::REGION_INODE_COUNT;
use crate::keys::join_ranges;
use crate::state::State;

const MAX_SCANNED_GROUPS: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct ScanLocks {
    grant_count: u32,
    /// The groups that were desired whole.
    groups: HashSet<InodeGroup>,
}

impl ScanLocks {
    pub fn record_grant(&mut self, Grant { locks, view, .. }: &Grant) {
        if view.log_roots.is_empty() && locks.iter().all(|(_, mode)| *mode == LockMode::Shared) {
            self.grant_count = self.grant_count.saturating_add((!locks.is_empty()).into());
        } else {
            self.grant_count = 0;
        }
    }
}

impl State {
    /// Returns the desired range, if the request is part of a scan.
    pub(super) fn choose_scan_range(&mut self, required: &KeyRange, mode: LockMode) -> Option<KeyRange> {
        if mode != LockMode::Shared || self.scan_locks.grant_count < self.environment.settings.scan_grants {
            return None;
        }
        if self.scan_locks.groups.len() >= MAX_SCANNED_GROUPS {
            self.scan_locks.groups.clear();
        }
        self.scan_locks.groups.insert(required.start.group());
        Some(KeyRange::for_group(required.start.group()))
    }

    /// Ends the scan if `revocation` is for a writer, and releases the idle shared locks of its group, region by region.
    pub(super) fn release_scanned_group(&mut self, Revocation { required, retained, .. }: &Revocation) {
        if *retained == Some(LockMode::Shared) {
            return;
        }
        self.scan_locks.grant_count = 0;
        let group = required.start.group();
        if !self.scan_locks.groups.contains(&group) {
            return;
        }
        let mut shared_ranges = Vec::new();
        for first_index in (0..=u16::MAX).step_by(REGION_INODE_COUNT as usize) {
            let region =
                KeyRange::for_aligned_inodes(InodeNumber::new(group, first_index), REGION_INODE_COUNT);
            // A range within one inode was requested for its own sake.
            shared_ranges.extend(self.locks.iter_held(&region).filter_map(|(range, mode)| {
                let (first, last) = range.get_locked_inodes()?;
                (mode == LockMode::Shared && first < last).then_some(range)
            }));
        }
        let (mut idle, busy): (Vec<_>, Vec<_>) =
            shared_ranges.into_iter().partition(|range| self.is_releasable(range, None));
        if busy.is_empty() {
            self.scan_locks.groups.remove(&group);
        }
        join_ranges(&mut idle);
        self.release_voluntarily(idle);
    }
}
