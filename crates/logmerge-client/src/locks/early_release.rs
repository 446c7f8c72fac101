//! An **early release** follows a commit record without waiting for its outcome, which saves a round trip.
//!
//! The shard holds it, and every later release, until the record's transaction has committed (I2). Until this client
//! learns of that commit, it cannot tell whether the lock is still its own or already another client's. So:
//!
//! 1. No operation uses the range beyond the retained mode, even if a grant returns it. The frozen transaction would
//!    hide the changes of later holders.
//! 2. A report lists the released locks apart, and the shard restores them only if the transaction has not committed.
//!    The release is then sent again.
//! 3. After the commit, the cached items of the range are discarded unless it has remained readable.

use std::time::Duration;

use logmerge_format::{InodeNumber, KeyRange, Sequence};
use logmerge_rpc::messages::{LockMode, Release, ReleasedLocks, ShardKeys};
use rangemap::RangeSet;

use super::cache::LockCache;
use crate::commit::PendingRecord;
use crate::keys::{Restriction, is_permitted};

/// The early releases that wait for one frozen transaction.
struct TransactionReleases {
    sequence: Sequence,
    restrictions: Vec<Restriction>,
    first_release_time: Duration,
    released: ReleasedLocks,
    /// The inodes of `released` that other clients had open.
    open_elsewhere: Vec<InodeNumber>,
}

/// Oldest transaction first.
#[derive(Default)]
pub(crate) struct EarlyReleases(Vec<TransactionReleases>);

impl EarlyReleases {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_oldest_time(&self) -> Option<Duration> {
        self.0.first().map(|releases| releases.first_release_time)
    }

    /// If an early release forbids the use of `range` in `mode`, returns the time of its transaction's first one.
    pub fn find_blocking_time(&self, range: &KeyRange, mode: LockMode) -> Option<Duration> {
        let is_blocking =
            |(released, retained): &Restriction| !is_permitted(mode, *retained) && released.overlaps(range);
        let blocking = self.0.iter().find(|releases| releases.restrictions.iter().any(is_blocking));
        blocking.map(|releases| releases.first_release_time)
    }

    pub fn iter_open_elsewhere(&self) -> impl Iterator<Item = &InodeNumber> {
        self.0.iter().flat_map(|releases| &releases.open_elsewhere)
    }

    /// `locks` are the held parts of the restricted range.
    pub(super) fn add_release<'a>(
        &mut self,
        restriction: &Restriction,
        record: &PendingRecord,
        now: Duration,
        locks: impl Iterator<Item = (KeyRange, LockMode)>,
        open_elsewhere: impl Iterator<Item = &'a InodeNumber>,
    ) {
        let previous = self.0.pop_if(|releases| releases.sequence == record.sequence);
        let mut releases = previous.unwrap_or_else(|| TransactionReleases {
            sequence: record.sequence,
            restrictions: Vec::new(),
            first_release_time: now,
            released: ReleasedLocks::default(),
            open_elsewhere: Vec::new(),
        });
        releases.restrictions.push(restriction.clone());
        releases.released.locks.extend(locks);
        releases.open_elsewhere.extend(open_elsewhere);
        releases.released.transaction_number = record.transaction_number;
        self.0.push(releases);
    }

    /// The release to repeat after the report on a new stream. It waits for the last record, whose locks a later report may
    /// restore.
    pub fn build_repetition(&self, keys: &ShardKeys) -> Option<Release> {
        let restrictions = self.0.iter().flat_map(|releases| &releases.restrictions);
        self.build_release(
            restrictions.filter_map(|(range, retained)| Some((keys.clip_range(range)?, *retained))).collect(),
        )
    }

    /// The release that follows the repetition. The shard keeps the retained mode of a restored lock, which a later release may
    /// have given up.
    pub fn build_correction(&self, keys: &ShardKeys, locks: &LockCache) -> Option<Release> {
        let mut ranges = Vec::new();
        for (range, _) in self.0.iter().flat_map(|releases| &releases.released.locks) {
            let Some(range) = &keys.clip_range(range) else { continue };
            let held = RangeSet::from_iter(locks.iter_held(range).map(|lock| lock.0.to_std_range()));
            ranges.extend(
                held.gaps(&range.to_std_range()).map(|gap| (KeyRange::new(gap.start, gap.end), None)),
            );
        }
        self.build_release(ranges)
    }

    fn build_release(&self, ranges: Vec<Restriction>) -> Option<Release> {
        let awaited_transaction = self.0.last()?.released.transaction_number;
        (!ranges.is_empty()).then(|| Release { ranges, awaited_transaction, ..Release::default() })
    }

    /// Call it when the items of the frozen transactions up to `sequence` have been cached. Returns the ranges whose items must be
    /// discarded, or `None` if there was no release. A release that waits for a later transaction may cover such items too.
    pub(super) fn finish_releases(&mut self, sequence: Sequence) -> Option<Vec<KeyRange>> {
        if self.is_empty() {
            return None;
        }
        let restrictions = self.0.iter().flat_map(|releases| &releases.restrictions);
        let unreadable = restrictions.filter(|(_, retained)| !is_permitted(LockMode::Shared, *retained));
        let ranges = unreadable.map(|(range, _)| range.clone()).collect();
        self.0.retain(|releases| releases.sequence > sequence);
        Some(ranges)
    }

    pub fn list_released_locks(&self) -> Vec<ReleasedLocks> {
        self.0.iter().map(|releases| releases.released.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::Key;

    use super::*;
    use crate::keys::get_required_range;

    /// Its next holder may change it before this client has the second outcome, and a transfer reads the cache.
    #[test]
    fn item_of_the_first_record_is_discarded_under_a_release_that_waits_for_the_second() {
        let mut releases = EarlyReleases::default();
        let keys = [b"a", b"b"].map(|name| Key::for_entry(InodeNumber::ROOT, name));
        releases.0.push(TransactionReleases {
            sequence: 2,
            restrictions: keys.iter().map(get_required_range).zip([None, Some(LockMode::Shared)]).collect(),
            first_release_time: Duration::ZERO,
            released: ReleasedLocks::default(),
            open_elsewhere: Vec::new(),
        });
        assert_eq!(releases.finish_releases(1), Some(vec![get_required_range(&keys[0])]));
        assert!(!releases.is_empty());
    }
}
