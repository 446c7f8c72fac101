//! An **early release** follows a commit record without waiting for its outcome, which saves a round trip.
//!
//! The leader holds it, and every later release, until the frozen transaction has committed (I2). Until this client
//! learns of that commit, it cannot tell whether the lock is still its own or already another client's. So:
//!
//! 1. No operation uses the range beyond the retained mode, even if a grant returns it. The frozen transaction would
//!    hide the changes of later holders.
//! 2. A report lists the released locks apart, and the leader restores them only if the transaction has not committed.
//!    The release is then sent again.
//! 3. After the commit, the cached items of the range are discarded unless it has remained readable.

use std::time::Duration;

use logmerge_format::KeyRange;
use logmerge_rpc::messages::{LockMode, Release, ReleasedLocks};
use rangemap::RangeSet;

use super::release::{Restriction, is_permitted};
use crate::state::State;

/// Items of the commit record that one transferred range may contain.
const MAX_RECORD_ITEMS: usize = 512;

/// The early releases of the frozen transaction.
#[derive(Default)]
pub(crate) struct EarlyReleases {
    restrictions: Vec<Restriction>,
    first_release_time: Duration,
    pub released: ReleasedLocks,
}

impl EarlyReleases {
    pub fn is_empty(&self) -> bool {
        self.restrictions.is_empty()
    }

    /// If an early release forbids the use of `range` in `mode`, returns the time of the first one.
    pub fn find_blocking_time(&self, range: &KeyRange, mode: LockMode) -> Option<Duration> {
        let is_blocking =
            |(released, retained): &Restriction| !is_permitted(mode, *retained) && released.overlaps(range);
        self.restrictions.iter().any(is_blocking).then_some(self.first_release_time)
    }
}

impl State {
    /// Whether all uncommitted changes of `range` are in a record that has been sent, and are known to be the newest.
    pub(super) fn can_release_early(&self, range: &KeyRange) -> bool {
        self.pending_record.is_some()
            && !self.items.has_open_changes(range)
            && self.early_releases.find_blocking_time(range, LockMode::Shared).is_none()
    }

    /// Call it before the locks are restricted. Returns the number of the record that the release must wait for.
    pub(super) fn record_early_release(&mut self, restriction: &Restriction) -> u64 {
        self.metrics.early_releases.inc();
        if self.early_releases.is_empty() {
            self.early_releases.first_release_time = self.get_monotonic_time();
        }
        let EarlyReleases { restrictions, released, .. } = &mut self.early_releases;
        restrictions.push(restriction.clone());
        released.locks.extend(self.locks.iter_held(&restriction.0));
        released.transaction_number = self
            .pending_record
            .as_ref()
            .expect("a dirty range is released only after its record")
            .transaction_number;
        released.transaction_number
    }

    /// Call it after the report on a new stream.
    pub fn repeat_early_releases(&mut self) {
        if !self.early_releases.is_empty() {
            let EarlyReleases { restrictions, released, .. } = &self.early_releases;
            self.send_release(Release {
                ranges: restrictions.clone(),
                awaited_transaction: released.transaction_number,
                ..Release::default()
            });
            // The leader keeps the retained mode of a restored lock, which a later release may have given up.
            let ReleasedLocks { locks, transaction_number } = &self.early_releases.released;
            let mut ranges = Vec::new();
            for (range, _) in locks {
                let held = RangeSet::from_iter(self.locks.iter_held(range).map(|lock| lock.0.to_std_range()));
                ranges.extend(
                    held.gaps(&range.to_std_range()).map(|gap| (KeyRange::new(gap.start, gap.end), None)),
                );
            }
            self.send_release(Release {
                ranges,
                awaited_transaction: *transaction_number,
                ..Release::default()
            });
        }
    }

    /// Call it when the items of the frozen transaction have been cached.
    pub fn finish_early_releases(&mut self) {
        if !self.early_releases.is_empty() {
            for (range, retained) in std::mem::take(&mut self.early_releases).restrictions {
                if !is_permitted(LockMode::Shared, retained) {
                    self.items.discard_range(&range);
                }
            }
            self.signals.state_changed.notify_waiters();
        }
    }

    /// Caches the pending record's items in a prefix of `keys`, and returns that prefix. Only transfers see them,
    /// since operations read the frozen transaction first.
    pub(super) fn cache_record_items(&mut self, mut keys: KeyRange) -> KeyRange {
        let items = self.pending_record.as_ref().map_or(&[][..], |pending| &pending.items);
        let items = &items[items.partition_point(|item| item.key < keys.start)..];
        if let Some(excess) = items.get(MAX_RECORD_ITEMS).filter(|item| item.key < keys.end) {
            keys.end = excess.key.clone();
        }
        for item in items.iter().take_while(|item| item.key < keys.end) {
            self.items.insert_committed_item(item, self.tick);
        }
        keys
    }
}
