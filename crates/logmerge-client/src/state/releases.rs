//! Gives up locks: after a revocation, on the predictor's advice, or because too many are held.

use logmerge_rpc::messages::{LockMode, Release, ShardId, ShardKeys, Transfer};

use super::State;
use crate::keys::{get_retained_mode, is_permitted};
use crate::locks::{IdleLock, RELEASE_STEPS_PER_RANGE};
use crate::prefetch::PeriodAction;

impl State {
    /// Ends a period of lock usage. Call it before each lease renewal.
    pub fn release_idle_locks(&mut self) {
        loop {
            let (predictor, view) = self.split_predictor();
            match predictor.choose_period_action(view) {
                Some(PeriodAction::Release(locks)) => self.release_voluntarily(locks, Vec::new()),
                Some(PeriodAction::Return(locks)) => {
                    // The lender has kept the items of a shared loan.
                    let ranges = locks.iter().map(IdleLock::range);
                    let exclusive =
                        ranges.filter(|range| self.locks.held().exceeds_mode(range, Some(LockMode::Shared)));
                    let offers = Vec::from_iter(exclusive.map(|range| (range.clone(), LockMode::Exclusive)));
                    let transfers = self.build_transfers(&offers, &[]);
                    self.release_voluntarily(locks, transfers);
                }
                Some(PeriodAction::Reclaim(ranges)) => self.shards.reclaim_locks(&ranges),
                None => break,
            }
        }
        self.locks.start_period();
        self.release_excess_locks(RELEASE_STEPS_PER_RANGE);
    }

    /// Releases a few idle ranges if the lock cache is over its limit.
    pub(super) fn release_excess_locks(&mut self, added_range_count: usize) {
        let ranges =
            self.locks.list_excess_ranges(added_range_count, self.environment.settings.lock_cache_ranges);
        self.release_voluntarily(self.get_lock_view().partition_idle(ranges).0, Vec::new());
    }

    /// The shard learns of it with the next message.
    pub(super) fn release_voluntarily(&mut self, locks: Vec<IdleLock>, transfers: Vec<Transfer>) {
        if !locks.is_empty() {
            let ranges = locks
                .into_iter()
                .map(IdleLock::into_parts)
                .map(|(range, mode)| (range, get_retained_mode(mode)))
                .collect();
            self.release_locks(None, Release { ranges, transfers, ..Release::default() });
        }
    }

    pub(super) fn release_locks(&mut self, revoking_shard_id: Option<ShardId>, mut release: Release) {
        for restriction in &release.ranges {
            if restriction.1 == Some(LockMode::Shared) && release.unpublished.contains(&restriction.0) {
                self.metrics.unpublished_releases.inc();
                self.locks.unpublished_mut().add_release(&restriction.0);
            } else if self.get_lock_view().releases_changes(&restriction.0, restriction.1) {
                self.metrics.early_releases.inc();
                // Waiting for the last record makes releases take effect in the order of their transactions.
                let record = self
                    .commits
                    .iter_records()
                    .last()
                    .expect("a dirty range is released only after its record");
                self.locks.record_early_release(restriction, record, self.get_monotonic_time());
                release.awaited_transaction = record.transaction_number;
            }
        }
        self.send_release(revoking_shard_id, release);
    }

    /// Tells the shards which marks have become needless. Call it when a commit has finished.
    pub(super) fn finish_unpublished_releases(&mut self) {
        let ranges =
            self.locks.unpublished_mut().take_releases(|range| !self.items.has_uncommitted_changes(range));
        let ranges = ranges.into_iter().map(|range| (range, Some(LockMode::Exclusive))).collect();
        self.shards.queue_release(Release { ranges, ..Release::default() }, None);
    }

    /// Call it after the report on a new stream.
    pub fn repeat_early_releases(&mut self, keys: &ShardKeys) {
        let Some(repetition) = self.locks.early_releases().build_repetition(keys) else { return };
        self.send_release(None, repetition);
        if let Some(correction) = self.locks.early_releases().build_correction(keys, self.locks.held()) {
            self.send_release(None, correction);
        }
    }

    /// Fills in `open_inodes` and `time`, and restricts the locks.
    fn send_release(&mut self, revoking_shard_id: Option<ShardId>, mut release: Release) {
        tracing::trace!(ranges = ?release.ranges, revocation_id = release.revocation_id, "releasing locks");
        let ranges = release.ranges.clone();
        self.report_releases_to_cache(&ranges);
        ranges.iter().for_each(|(range, retained)| self.get_use_protocol().prepare_release(range, *retained));
        if let Some(held_parts) =
            release.revocation_id.and_then(|_| self.locks.list_held_names(ranges.first()?))
        {
            release.ranges.splice(..1, held_parts);
        }
        let open_inodes = ranges
            .iter()
            .flat_map(|(range, _)| self.process.open_inodes.iter_locked(range))
            .collect::<Vec<_>>();
        self.process.open_inodes.mark_reported(&open_inodes);
        self.shards.queue_release(
            Release { open_inodes, time: self.process.hybrid_clock.get_latest_time(), ..release },
            revoking_shard_id,
        );
        for (range, retained) in ranges {
            self.locks.restrict_locks(&range, retained);
            self.process.replay_gate.record_release(&range, retained);
            if !is_permitted(LockMode::Shared, retained) {
                self.items.discard_range(&range);
            }
        }
        self.evict_cache_entries();
    }
}
