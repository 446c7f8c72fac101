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

use super::release::{Restriction, is_permitted};
use crate::state::State;

/// Items of a commit record that one transferred range may contain.
const MAX_RECORD_ITEMS: usize = 512;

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

    pub fn list_released_locks(&self) -> Vec<ReleasedLocks> {
        self.0.iter().map(|releases| releases.released.clone()).collect()
    }
}

impl State {
    /// Whether all uncommitted changes of `range` are in records that have been sent, and are known to be the newest.
    pub(super) fn can_release_early(&self, range: &KeyRange) -> bool {
        !self.has_unsent_changes(range)
            && self.early_releases.find_blocking_time(range, LockMode::Shared).is_none()
    }

    /// Call it before the locks are restricted. Returns the number of the record that the release must wait for. That is
    /// the last one sent, so releases take effect in the order of their transactions.
    pub(super) fn record_early_release(&mut self, restriction: &Restriction) -> u64 {
        self.metrics.early_releases.inc();
        let pending = self.pending_records.last().expect("a dirty range is released only after its record");
        let previous = self.early_releases.0.pop_if(|releases| releases.sequence == pending.sequence);
        let mut releases = previous.unwrap_or_else(|| TransactionReleases {
            sequence: pending.sequence,
            restrictions: Vec::new(),
            first_release_time: self.get_monotonic_time(),
            released: ReleasedLocks::default(),
            open_elsewhere: Vec::new(),
        });
        releases.restrictions.push(restriction.clone());
        releases.released.locks.extend(self.locks.iter_held(&restriction.0));
        if let Some((first, last)) = restriction.0.get_locked_inodes() {
            releases.open_elsewhere.extend(self.open_elsewhere.range(first..=last));
        }
        releases.released.transaction_number = pending.transaction_number;
        self.early_releases.0.push(releases);
        pending.transaction_number
    }

    /// Call it after the report on a new stream. Every release waits for the last record, whose locks a later report
    /// may restore.
    pub fn repeat_early_releases(&mut self, keys: &ShardKeys) {
        let Some(last) = self.early_releases.0.last() else { return };
        let awaited_transaction = last.released.transaction_number;
        let restrictions = self.early_releases.0.iter().flat_map(|releases| &releases.restrictions);
        let ranges = Vec::from_iter(
            restrictions.filter_map(|(range, retained)| Some((keys.clip_range(range)?, *retained))),
        );
        if ranges.is_empty() {
            return;
        }
        self.send_release(None, Release { ranges, awaited_transaction, ..Release::default() });
        // The shard keeps the retained mode of a restored lock, which a later release may have given up.
        let mut ranges = Vec::new();
        for (range, _) in self.early_releases.0.iter().flat_map(|releases| &releases.released.locks) {
            let Some(range) = &keys.clip_range(range) else { continue };
            let held = RangeSet::from_iter(self.locks.iter_held(range).map(|lock| lock.0.to_std_range()));
            ranges.extend(
                held.gaps(&range.to_std_range()).map(|gap| (KeyRange::new(gap.start, gap.end), None)),
            );
        }
        if !ranges.is_empty() {
            self.send_release(None, Release { ranges, awaited_transaction, ..Release::default() });
        }
    }

    /// Call it when the items of the frozen transactions up to `sequence` have been cached. A release that waits for a
    /// later transaction may cover such items too.
    pub fn finish_early_releases(&mut self, sequence: Sequence) {
        if !self.early_releases.is_empty() {
            for (range, retained) in self.early_releases.0.iter().flat_map(|releases| &releases.restrictions)
            {
                if !is_permitted(LockMode::Shared, *retained) {
                    self.items.discard_range(range);
                }
            }
            self.early_releases.0.retain(|releases| releases.sequence > sequence);
            self.signals.state_changed.notify_waiters();
        }
    }

    /// Caches the pending records' items in a prefix of `keys`, and returns that prefix. Only transfers see them,
    /// since operations read the frozen transactions first.
    pub(super) fn cache_record_items(&mut self, mut keys: KeyRange) -> KeyRange {
        for pending in &self.pending_records {
            let items = &pending.items[pending.items.partition_point(|item| item.key < keys.start)..];
            if let Some(excess) = items.get(MAX_RECORD_ITEMS).filter(|item| item.key < keys.end) {
                keys.end = excess.key.clone();
            }
            for item in items.iter().take_while(|item| item.key < keys.end) {
                self.items.insert_committed_item(item, self.process.tick());
            }
        }
        keys
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::{Item, Key};
    use logmerge_runtime::{Environment, Settings};

    use super::*;
    use crate::keys::get_required_range;
    use crate::metrics::ClientMetrics;
    use crate::state::Signals;

    /// Its next holder may change it before this client has the second outcome, and a transfer reads the cache.
    #[test]
    fn item_of_the_first_record_is_discarded_under_a_release_that_waits_for_the_second() {
        let environment = Environment::for_system(Settings::default());
        let metrics = ClientMetrics::register(&environment.metrics);
        let signals = Signals::new(tokio::sync::mpsc::unbounded_channel().0);
        let mut state = State::new(environment, metrics, signals.into());
        let keys = [b"a", b"b"].map(|name| Key::for_entry(InodeNumber::ROOT, name));
        state.early_releases.0.push(TransactionReleases {
            sequence: 2,
            restrictions: keys.iter().map(get_required_range).zip([None, Some(LockMode::Shared)]).collect(),
            first_release_time: Duration::ZERO,
            released: ReleasedLocks::default(),
            open_elsewhere: Vec::new(),
        });
        for key in keys.clone() {
            state.items.insert_committed_item(&Item { key, sequence: 1, value: Some("value".into()) }, 0);
        }
        state.finish_early_releases(1);
        assert_eq!(
            keys.map(|key| state.items.get_shard(&key).get_committed(&key, 0)),
            [None, Some(Some("value".into()))]
        );
        assert!(!state.early_releases.is_empty());
    }
}
