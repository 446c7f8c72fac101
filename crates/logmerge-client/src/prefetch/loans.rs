//! Moves transferred locks back to the client that holds the range around them.
//!
//! Most transfers serve one operation, and the previous holder needs the lock next. So the **borrower** releases a
//! transferred lock that it has not used for a period, and the **lender** then reclaims it if it is free. Both
//! messages travel with lease renewals. Nothing here affects correctness.

use std::collections::VecDeque;

use logmerge_format::{KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, Transfer, get_child_range};

use crate::keys::{get_spanned_inodes, is_single_name, join_ranges};
use crate::locks::{IdleLock, LockView};

/// Ranges that one period records, of each direction.
const MAX_PERIOD_RANGES: usize = 4096;

/// Periods that end before a lock is reclaimed. A borrower that changes something must commit it first.
const SHARED_LOAN_PERIODS: usize = 3;
const WRITABLE_LOAN_PERIODS: usize = 4;
/// The lender needs the name and attributes of a directory only to remove or change them, and meanwhile the leader
/// answers other walkers without a revocation.
const DIRECTORY_LOAN_PERIODS: usize = 16;
/// From the first attempt to the second, for a lock that another client borrowed meanwhile.
const RETRY_PERIODS: usize = 5;

#[derive(Default)]
pub(super) struct Loans {
    /// For this period and the previous one: the ranges that each grant transferred to this client.
    borrowed: [Vec<Vec<KeyRange>>; 2],
    /// The ranges to reclaim at the end of this period, and of each following one.
    lent: VecDeque<Vec<KeyRange>>,
}

impl Loans {
    pub fn record_borrowed_ranges(&mut self, transfers: &[Transfer]) {
        if !transfers.is_empty() && self.borrowed[0].len() < MAX_PERIOD_RANGES {
            self.borrowed[0].push(transfers.iter().map(|transfer| transfer.range.clone()).collect());
        }
    }

    fn schedule_reclaim(&mut self, range: &KeyRange, period_count: usize) {
        self.lent.resize_with(self.lent.len().max(period_count + RETRY_PERIODS), Vec::new);
        for index in [period_count - 1, period_count + RETRY_PERIODS - 1] {
            if self.lent[index].len() < MAX_PERIOD_RANGES {
                self.lent[index].push(range.clone());
            }
        }
    }

    /// Call it before the locks are restricted.
    pub(super) fn record_lent_ranges<'a>(
        &mut self,
        view: LockView<'_>,
        offers: impl Iterator<Item = (&'a KeyRange, LockMode)>,
    ) {
        for (range, mode) in offers.filter(|offer| view.locks.held().is_held(offer.0, LockMode::Exclusive)) {
            let period_count = match mode {
                LockMode::Shared if view.is_path_walk(range) => DIRECTORY_LOAN_PERIODS,
                LockMode::Shared => SHARED_LOAN_PERIODS,
                _ => WRITABLE_LOAN_PERIODS,
            };
            self.schedule_reclaim(range, period_count);
        }
    }

    /// Call it at the end of each period.
    pub(super) fn choose_returns(&mut self, view: LockView<'_>) -> Vec<IdleLock> {
        self.borrowed.swap(0, 1);
        // Use is tracked by directory, so it says nothing about one of its names.
        let is_used = |range: &KeyRange| {
            !is_single_name(range) && view.locks.recent_uses().is_used_in_period(get_spanned_inodes(range))
        };
        let grants = std::mem::take(&mut self.borrowed[0]).into_iter();
        let (used, unused): (Vec<_>, Vec<_>) = grants.partition(|ranges| ranges.iter().any(is_used));
        self.borrowed[1].extend(used);
        let mut ranges =
            unused.into_iter().flatten().map(|range| self.include_directory_time(view, range)).collect();
        join_ranges(&mut ranges);
        // Releasing part of a larger held range would split that range.
        ranges.retain(|range| {
            view.locks.held().get_mode(&range.end).is_none() && view.locks.held().exceeds_mode(range, None)
        });
        let (idle, busy) = view.partition_idle(ranges);
        self.borrowed[1].extend(busy.into_iter().map(|range| vec![range]));
        self.borrowed[1].truncate(MAX_PERIOD_RANGES);
        idle
    }

    /// Call it at the end of each period.
    pub(super) fn choose_reclaims(&mut self, view: LockView<'_>) -> Vec<KeyRange> {
        let mut ranges = self.lent.pop_front().unwrap_or_default();
        ranges.retain(|range| {
            !view.locks.held().is_held(range, LockMode::Exclusive) && self.should_reclaim(view, range)
        });
        ranges
    }

    /// A name returns together with its inode. Otherwise their next reader would request them one after the other.
    fn should_reclaim(&self, view: LockView<'_>, range: &KeyRange) -> bool {
        let entry = view.get_cached_entry(&range.start).filter(|_| is_single_name(range));
        view.locks.held().is_next_to_exclusive_range(range)
            || entry.is_some_and(|entry| {
                view.locks.held().get_mode(&range.end) == Some(LockMode::Exclusive)
                    || view
                        .locks
                        .held()
                        .is_next_to_exclusive_range(&get_child_range(&entry, LockMode::Shared))
            })
    }

    /// Extends the attributes of a directory over its time, which a separate grant may have added.
    fn include_directory_time(&self, view: LockView<'_>, mut range: KeyRange) -> KeyRange {
        if let Some(KeyFields { inode, kind: kind @ KeyKind::DirectoryTime, .. }) = range.end.parse_fields()
            && view.locks.held().get_mode(&range.end).is_some()
        {
            range.end = KeyRange::for_kind(inode, kind).end;
        }
        range
    }
}
