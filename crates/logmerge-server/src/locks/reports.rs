//! Adds reported locks to a partition.
//!
//! Each report touches the groups of all clients, so adding one after another misses the CPU's caches on every range. A
//! partition therefore collects reports until its holders are next needed, and adds them in key order.

use std::collections::BTreeMap;

use logmerge_format::{ClientId, KeyRange};
use logmerge_rpc::messages::LockMode;

use super::holders::Holders;
use super::item_cache::ItemCache;
use super::reservation::Reservation;

#[derive(Default)]
pub(super) struct PendingReports {
    pub locks: BTreeMap<ClientId, Vec<(KeyRange, LockMode)>>,
    /// For each client that reported any, one lock that was skipped because it conflicts with another client's.
    pub conflicts: BTreeMap<ClientId, KeyRange>,
}

impl PendingReports {
    pub fn apply_reports(
        &mut self,
        holders: &mut Holders,
        item_cache: &mut ItemCache,
        reservation: &mut Reservation,
    ) {
        if self.locks.is_empty() {
            return;
        }
        let reports = std::mem::take(&mut self.locks);
        let mut locks = Vec::from_iter(
            reports.iter().flat_map(|(client_id, locks)| locks.iter().map(|lock| (*client_id, lock))),
        );
        locks.sort_by_key(|(_, (range, _))| &range.start);
        for locks in locks.chunk_by(|left, right| left.1.0.start.group() == right.1.0.start.group()) {
            let group = locks[0].1.0.start.group();
            if reservation.try_build_group(holders, group, locks) {
                let writable_locks = locks.iter().filter(|(_, (_, mode))| *mode != LockMode::Shared);
                writable_locks.for_each(|(_, (range, _))| item_cache.remove_items(range));
                continue;
            }
            for &(client_id, (range, mode)) in locks {
                reservation.admit_lock(holders, range, *mode);
                if holders.has_conflict(client_id, range, *mode) {
                    self.conflicts.insert(client_id, range.clone());
                } else {
                    holders.add_lock(client_id, range, *mode);
                    if *mode != LockMode::Shared {
                        item_cache.remove_items(range);
                    }
                }
            }
        }
    }
}
