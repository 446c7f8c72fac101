//! Shared locks on whole inode groups, for a client that reads scattered keys of a merged tree.
//!
//! A **scan** is a series of `scan_grants` shared grants without unmerged items. During one, each shared request
//! desires its whole group. The first writer in such a group gets all idle parts of it back, so a scan costs writers
//! about one revocation for each group, however many files they change. Nothing here affects correctness.

use logmerge_format::{InodeGroup, InodeNumber, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode, Revocation};
use logmerge_runtime::HashSet;

use super::regions::REGION_INODE_COUNT;
use crate::locks::{IdleLock, LockView};

const MAX_SCANNED_GROUPS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct ScanLocks {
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

    /// Returns the desired range, if the request is part of a scan.
    pub(super) fn choose_scan_range(
        &mut self,
        view: LockView<'_>,
        required: &KeyRange,
        mode: LockMode,
    ) -> Option<KeyRange> {
        if mode != LockMode::Shared || self.grant_count < view.settings.scan_grants {
            return None;
        }
        if self.groups.len() >= MAX_SCANNED_GROUPS {
            self.groups.clear();
        }
        self.groups.insert(required.start.group());
        Some(KeyRange::for_group(required.start.group()))
    }

    /// Ends the scan if `revocation` is for a writer, and returns the idle shared locks of its group, region by region.
    pub(super) fn choose_releases(
        &mut self,
        view: LockView<'_>,
        Revocation { required, retained, .. }: &Revocation,
    ) -> Vec<IdleLock> {
        if *retained == Some(LockMode::Shared) {
            return Vec::new();
        }
        self.grant_count = 0;
        let group = required.start.group();
        if !self.groups.contains(&group) {
            return Vec::new();
        }
        let mut shared_ranges = Vec::new();
        for first_index in (0..=u16::MAX).step_by(REGION_INODE_COUNT as usize) {
            let region =
                KeyRange::for_aligned_inodes(InodeNumber::new(group, first_index), REGION_INODE_COUNT);
            // A range within one inode was requested for its own sake.
            shared_ranges.extend(view.locks.held().iter_held(&region).filter_map(|(range, mode)| {
                let (first, last) = range.get_locked_inodes()?;
                (mode == LockMode::Shared && first < last).then_some(range)
            }));
        }
        let (idle, busy) = view.partition_idle(shared_ranges);
        if busy.is_empty() {
            self.groups.remove(&group);
        }
        IdleLock::join(idle)
    }
}
