//! Revocations and releases.
//!
//! A revocation is answered when it needs none of the [`RevocationPhase`]s. No phase acquires a lock or credit, so a release
//! never waits for another client or for a merge.

use std::time::Duration;

use logmerge_format::{InodeNumber, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, Release, Revocation, ShardId, Transfer};

use super::offers::get_retained_mode;
use crate::keys::is_single_name;
use crate::operations::runner::OperationContext;
use crate::state::State;

/// The most held parts by which a release replaces its revoked range.
const MAX_LISTED_PARTS: usize = 4096;

/// A lock range and the strongest mode that the client keeps on it.
pub(super) type Restriction = (KeyRange, Option<LockMode>);

/// In their usual order. Operations that run during an invalidation can lead back to an earlier phase.
#[derive(Clone, Copy, Debug)]
pub(super) enum RevocationPhase {
    /// New operations cannot use the range, and those that have pinned it finish. They wait for no lock meanwhile.
    AwaitingPins,
    /// The listener drops the kernel's pages. That waits for reads and writes, so operations may use the range again.
    InvalidatingPages,
    /// The changes in the range are committed (I2), or their record is sent and the release is an early one.
    AwaitingCommit,
}

pub(crate) struct PendingRevocation {
    pub shard_id: ShardId,
    pub revocation: Revocation,
    pub received_time: Duration,
    /// The required range before `widen_revocation`.
    original_range: KeyRange,
    pub(super) phase: RevocationPhase,
}

impl PendingRevocation {
    pub fn forbids_reading(&self, key: &logmerge_format::Key) -> bool {
        !is_permitted(LockMode::Shared, self.revocation.retained) && self.revocation.required.contains(key)
    }
}

pub(super) fn is_permitted(mode: LockMode, retained: Option<LockMode>) -> bool {
    retained.is_some_and(|retained| retained.includes(mode))
}

pub(super) fn needs_range(context: &OperationContext, range: &KeyRange, retained: Option<LockMode>) -> bool {
    context.locks.iter().any(|(required, mode)| !is_permitted(*mode, retained) && required.overlaps(range))
}

impl State {
    pub fn add_revocation(&mut self, shard_id: ShardId, mut revocation: Revocation) {
        self.metrics.revocations.inc();
        tracing::trace!(required = ?revocation.required, retained = ?revocation.retained, "lock revoked");
        self.release_scanned_group(&revocation);
        self.volatile_locks.record_revocation(&revocation);
        let original_range = revocation.required.clone();
        self.widen_revocation(&mut revocation);
        let mut pending = PendingRevocation {
            shard_id,
            revocation,
            original_range,
            phase: RevocationPhase::AwaitingPins,
            received_time: self.get_monotonic_time(),
        };
        if !self.try_answer_revocation(&mut pending) {
            self.revocations.push(pending);
            self.resume_satisfied_requests();
        }
        self.release_excess_locks(1);
    }

    /// The oldest pending revocation that forbids new use of `range` in `mode`.
    pub fn find_blocking_revocation(&self, range: &KeyRange, mode: LockMode) -> Option<&PendingRevocation> {
        self.revocations.iter().find(|PendingRevocation { revocation, .. }| {
            !is_permitted(mode, revocation.retained)
                && revocation.required.overlaps(range)
                && !self.is_invalidating(&revocation.required)
        })
    }

    /// Every revocation of an inode waits for its invalidation, whichever of them started it.
    pub(super) fn is_invalidating(&self, range: &KeyRange) -> bool {
        self.process.invalidations.overlaps(range) && !self.process.replay_gate.ignores_invalidations()
    }

    /// Resumes the revocations that wait for an invalidation which has finished.
    pub fn finish_invalidation(&mut self, inodes: &[InodeNumber]) {
        self.process.invalidations.remove_inodes(inodes);
        for &inode in inodes.iter().filter(|inode| !self.process.invalidations.contains(**inode)) {
            if let Some(copy) = self.process.open_inodes.restrict_copy(inode) {
                self.log_end_of_caching(inode, copy.fingerprint);
            }
        }
        self.signals.state_changed.notify_waiters();
        self.answer_revocations();
    }

    /// Advances every pending revocation. Call it whenever a pin ends or a commit finishes.
    pub fn answer_revocations(&mut self) {
        if !self.revocations.is_empty() {
            let mut revocations = std::mem::take(&mut self.revocations);
            let pending_count = revocations.len();
            revocations.retain_mut(|pending| !self.try_answer_revocation(pending));
            if revocations.len() < pending_count {
                self.signals.state_changed.notify_waiters();
            }
            self.revocations = revocations;
            self.resume_satisfied_requests();
        }
    }

    fn try_answer_revocation(&mut self, pending: &mut PendingRevocation) -> bool {
        let phase = self.start_next_phase(&pending.revocation);
        match phase {
            Some(phase) => pending.phase = phase,
            None => self.answer_revocation(pending),
        }
        phase.is_none()
    }

    /// Returns `None` if the revocation can be answered now.
    fn start_next_phase(
        &mut self,
        &Revocation { ref required, retained, .. }: &Revocation,
    ) -> Option<RevocationPhase> {
        if self.is_invalidating(required) {
            return Some(RevocationPhase::InvalidatingPages);
        } else if self.is_pinned(required, retained) {
            return Some(RevocationPhase::AwaitingPins);
        }
        let inodes = self.process.open_inodes.take_cached_inodes(required, retained);
        if self.start_invalidation(inodes, retained) {
            self.signals.state_changed.notify_waiters();
            return Some(RevocationPhase::InvalidatingPages);
        }
        self.start_needed_commit(required, retained).then_some(RevocationPhase::AwaitingCommit)
    }

    /// Returns the result of `needs_commit`.
    fn start_needed_commit(&mut self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        let needs_commit = self.needs_commit(range, retained);
        if needs_commit && self.items.has_open_changes(range) {
            self.request_commit();
        }
        needs_commit
    }

    fn answer_revocation(&mut self, pending: &PendingRevocation) {
        let Revocation { revocation_id, ref required, retained, requester: recipient, .. } =
            pending.revocation;
        let mut offers = self.choose_offers(&pending.revocation);
        // Of several widened revocations, only the first has locks to release.
        let released =
            if self.locks.exceeds_mode(required, retained) { required } else { &pending.original_range };
        offers.insert(0, (released.clone(), retained.unwrap_or(LockMode::Exclusive)));
        let idle_region =
            if retained == Some(LockMode::Shared) { self.choose_idle_region(required) } else { None };
        let mut transfers = Vec::new();
        if recipient.is_some() {
            transfers = self.build_transfers(&offers);
            if idle_region.is_none() && *required == pending.original_range {
                self.record_lent_ranges(&offers);
            }
        }
        let restrictions = offers.into_iter().map(|(range, mode)| (range, get_retained_mode(mode)));
        let ranges = restrictions.chain(idle_region.map(|range| (range, retained))).collect();
        let revocation_id = Some(revocation_id);
        self.release_locks(
            Some(pending.shard_id),
            Release { revocation_id, recipient, ranges, transfers, ..Release::default() },
        );
    }

    /// Resumes the operations that wait for locks which another grant has since provided. Their requests may be
    /// queued behind a revocation, whose invalidation waits for them.
    fn resume_satisfied_requests(&mut self) {
        if !self.process.invalidations.is_empty() {
            self.resume_satisfied_operations(Self::is_invalidating);
        }
    }

    /// Resumes each operation that has all its locks, among them one for which `is_selected` is true.
    pub(super) fn resume_satisfied_operations(&mut self, is_selected: impl Fn(&Self, &KeyRange) -> bool) {
        let satisfied = self.operations.iter().filter(|(_, OperationContext { locks, .. })| {
            locks.iter().any(|(range, _)| is_selected(self, range))
                && locks.iter().all(|(range, mode)| self.is_lock_usable(range, *mode))
        });
        let operation_ids = Vec::from_iter(satisfied.map(|(operation_id, _)| *operation_id));
        self.shards.resume_operations(|operation_id| operation_ids.contains(&operation_id));
    }

    pub fn is_lock_usable(&self, range: &KeyRange, mode: LockMode) -> bool {
        self.locks.is_held(range, mode)
            && self.find_blocking_revocation(range, mode).is_none()
            && self.early_releases.find_blocking_time(range, mode).is_none()
    }

    pub(super) fn needs_commit(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.releases_changes(range, retained) && !self.can_release_early(range)
    }

    /// Whether restricting `range` to `retained` gives up the lock of an uncommitted change.
    fn releases_changes(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        let remains_writable =
            retained == Some(LockMode::ConcurrentWrite) && range.start.kind() == Some(KeyKind::DirectoryTime);
        !remains_writable && self.items.has_uncommitted_changes(range)
    }

    pub(super) fn is_pinned(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.operations
            .values()
            .any(|context| context.pinned_tick.is_some() && needs_range(context, range, retained))
            || self
                .iter_pinned_parts()
                .any(|(pinned, mode)| !is_permitted(mode, retained) && pinned.overlaps(range))
    }

    /// A grant omits the locks that the shard knows to be held. An operation that repeats its request would
    /// therefore never finish if each of its releases gave up another of them unasked.
    fn is_pinned_or_requested_again(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.operations.values().any(|context| {
            (context.pinned_tick.is_some() || context.requests.has_ticket())
                && needs_range(context, range, retained)
        })
    }

    /// Whether `range` can be restricted to `retained` at once, and contains no unallocated inode.
    pub(super) fn is_releasable(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.process.open_inodes.iter_locked(range).next().is_none()
            && !self.is_invalidating(range)
            && !self.needs_commit(range, retained)
            && !self.is_pinned_or_requested_again(range, retained)
            && !self.free_inodes.iter_ranges().any(|unallocated| unallocated.overlaps(range))
    }

    /// Releases `ranges`, which must be releasable. The shard learns of it with the next message.
    pub(super) fn release_voluntarily(&mut self, ranges: Vec<KeyRange>) {
        self.release_with_transfers(ranges, Vec::new());
    }

    pub(super) fn release_with_transfers(&mut self, ranges: Vec<KeyRange>, transfers: Vec<Transfer>) {
        if !ranges.is_empty() {
            let ranges = ranges.into_iter().map(|range| (range, None)).collect();
            self.release_locks(None, Release { ranges, transfers, ..Release::default() });
        }
    }

    fn release_locks(&mut self, revoking_shard_id: Option<ShardId>, mut release: Release) {
        for restriction in &release.ranges {
            if self.releases_changes(&restriction.0, restriction.1) {
                release.awaited_transaction = self.record_early_release(restriction);
            }
        }
        self.send_release(revoking_shard_id, release);
    }

    /// The held parts that a revocation of many names restricts. The shard visits every client's locks in a released
    /// range, so answering a listing with the whole directory would cost it holders times names.
    ///
    /// `None` releases the whole range. That includes the case of no parts, so a repeated revocation always ends.
    fn list_held_names(&self, (range, retained): &Restriction) -> Option<Vec<Restriction>> {
        if range.start.kind() != Some(KeyKind::DirectoryEntry) || is_single_name(range) {
            return None;
        }
        let restricted = self.locks.iter_held(range).filter(|(_, mode)| !is_permitted(*mode, *retained));
        let parts = Vec::from_iter(restricted.take(MAX_LISTED_PARTS + 1).map(|(part, _)| (part, *retained)));
        (1..=MAX_LISTED_PARTS).contains(&parts.len()).then_some(parts)
    }

    /// Fills in `open_inodes` and `time`, and restricts the locks.
    pub(super) fn send_release(&mut self, revoking_shard_id: Option<ShardId>, mut release: Release) {
        tracing::trace!(ranges = ?release.ranges, revocation_id = release.revocation_id, "releasing locks");
        let ranges = release.ranges.clone();
        ranges.iter().for_each(|(range, retained)| self.prepare_inode_release(range, *retained));
        if let Some(held_parts) = release.revocation_id.and_then(|_| self.list_held_names(&ranges[0])) {
            release.ranges.splice(..1, held_parts);
        }
        let open_inodes = ranges
            .iter()
            .flat_map(|(range, _)| self.process.open_inodes.iter_locked(range))
            .collect::<Vec<_>>();
        self.process.open_inodes.mark_reported(&open_inodes);
        self.queue_release(
            Release { open_inodes, time: self.process.hybrid_clock.get_latest_time(), ..release },
            revoking_shard_id,
        );
        for (range, retained) in ranges {
            self.locks.restrict_locks(&range, retained);
            self.process.replay_gate.record_release(&range, retained);
            if !is_permitted(LockMode::Shared, retained) {
                self.items.discard_range(&range);
            }
            if let Some((first, last)) = range.get_locked_inodes() {
                self.open_elsewhere.extract_if(first..=last, |_| true).for_each(drop);
            }
        }
        self.evict_cache_entries();
    }
}
