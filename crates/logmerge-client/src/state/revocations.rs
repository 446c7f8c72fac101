//! Takes each revocation through its phases, and answers it.

use logmerge_format::{InodeNumber, KeyRange};
use logmerge_rpc::messages::{LockMode, Prefetch, Release, Revocation, ShardId};

use super::State;
use crate::contexts::OperationContext;
use crate::keys::{get_retained_mode, is_permitted};
use crate::locks::{IdleLock, LockView, PendingRevocation, RevocationPhase};
use crate::prefetch::Offers;

impl State {
    pub fn add_revocation(&mut self, shard_id: ShardId, mut revocation: Revocation) {
        self.metrics.revocations.inc();
        tracing::trace!(required = ?revocation.required, retained = ?revocation.retained, "lock revoked");
        let (predictor, view) = self.split_predictor();
        let idle = predictor.record_revocation(view, &revocation);
        self.release_voluntarily(idle, Vec::new());
        let original_range = revocation.required.clone();
        let (predictor, view) = self.split_predictor();
        // An operation that has repeated its request must keep the keys that nobody has asked for.
        if let Some(range) =
            predictor.widen_revocation(view, &revocation).filter(|_| !view.operations.has_ticket())
        {
            assert!(
                range.contains_range(&original_range),
                "a revocation was narrowed (range={range:?}, required={original_range:?})"
            );
            (revocation.required, revocation.retained, revocation.prefetch) =
                (range, None, Prefetch::default());
        }
        let now = self.get_monotonic_time();
        let slice_end_time = self.locks.time_slices().find_end_time(&original_range, now);
        let pending = PendingRevocation::new(shard_id, revocation, now);
        self.start_revocation(PendingRevocation { original_range, slice_end_time, ..pending });
    }

    /// Call it for each of `Grant::revocations`, after the grant has pinned its locks.
    pub(super) fn add_transient_revocation(&mut self, shard_id: ShardId, revocation: Revocation) {
        let pending = PendingRevocation::new(shard_id, revocation, self.get_monotonic_time());
        self.start_revocation(PendingRevocation { is_transient: true, ..pending });
    }

    fn start_revocation(&mut self, mut pending: PendingRevocation) {
        if !self.try_answer_revocation(&mut pending) {
            self.locks.add_revocations([pending]);
            self.resume_satisfied_requests();
        }
        self.release_excess_locks(1);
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
        if !self.locks.revocations().is_empty() {
            let mut revocations = self.locks.take_revocations();
            let pending_count = revocations.len();
            revocations.retain_mut(|pending| !self.try_answer_revocation(pending));
            if revocations.len() < pending_count {
                self.signals.state_changed.notify_waiters();
            }
            self.locks.add_revocations(revocations);
            self.resume_satisfied_requests();
        }
    }

    fn try_answer_revocation(&mut self, pending: &mut PendingRevocation) -> bool {
        let phase = self.start_next_phase(pending);
        match phase {
            Some(phase) => pending.phase = phase,
            None if pending.is_transient => self.answer_transient_revocation(pending),
            None => self.answer_revocation(pending),
        }
        phase.is_none()
    }

    /// Returns `None` if the revocation can be answered now.
    fn start_next_phase(&mut self, pending: &PendingRevocation) -> Option<RevocationPhase> {
        let Revocation { ref required, retained, .. } = pending.revocation;
        let is_part_pinned = |(pinned, mode): (&KeyRange, LockMode)| {
            !is_permitted(mode, retained) && pinned.overlaps(required)
        };
        if self.get_lock_view().is_invalidating(required) {
            return Some(RevocationPhase::InvalidatingPages);
        } else if self.operations.is_pinned(required, retained)
            || self.shards.iter_pinned_parts(&self.operations).any(is_part_pinned)
        {
            return Some(RevocationPhase::AwaitingPins);
        }
        let inodes = self.process.open_inodes.take_cached_inodes(required, retained);
        if self.start_invalidation(inodes, retained) {
            self.signals.state_changed.notify_waiters();
            return Some(RevocationPhase::InvalidatingPages);
        }
        if pending.is_transient {
            // An early release can have left a shared lock on changes whose commit has not finished.
            let view = self.get_lock_view();
            let needs_commit = self.iter_shared_parts(required).any(|part| view.needs_commit(&part, None));
            return needs_commit.then_some(RevocationPhase::AwaitingCommit);
        }
        let needs_commit = self.get_lock_view().needs_commit(required, retained);
        if needs_commit && self.items.has_open_changes(required) {
            self.request_commit();
        }
        needs_commit.then_some(RevocationPhase::AwaitingCommit)
    }

    fn iter_shared_parts<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = KeyRange> {
        self.locks.held().iter_held(range).filter(|(_, mode)| *mode == LockMode::Shared).map(|(part, _)| part)
    }

    fn answer_transient_revocation(&mut self, pending: &PendingRevocation) {
        let Revocation { revocation_id, ref required, .. } = pending.revocation;
        let ranges = self.iter_shared_parts(required).map(|part| (part, None)).collect();
        let release = Release { revocation_id: Some(revocation_id), ranges, ..Release::default() };
        self.release_locks(Some(pending.shard_id), release);
    }

    fn answer_revocation(&mut self, pending: &PendingRevocation) {
        let Revocation { revocation_id, ref required, retained, requester: recipient, .. } =
            pending.revocation;
        // Of several widened revocations, only the first has locks to release.
        let released = if self.locks.held().exceeds_mode(required, retained) {
            required
        } else {
            &pending.original_range
        };
        let (predictor, view) = self.split_predictor();
        let Offers { transferred, released: others, walked_directory } =
            predictor.choose_offers(view, pending, released);
        if let Some(directory) = walked_directory {
            self.commit_for_walker(directory);
        }
        let mut offers = vec![(released.clone(), retained.unwrap_or(LockMode::Exclusive))];
        offers.extend(transferred.into_iter().map(IdleLock::into_parts));
        let transfers = if recipient.is_some() { self.build_transfers(&offers) } else { Vec::new() };
        offers.extend(others.into_iter().map(IdleLock::into_parts));
        let ranges = offers.into_iter().map(|(range, mode)| (range, get_retained_mode(mode))).collect();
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
            self.resume_satisfied_operations(|view, range| view.is_invalidating(range));
        }
    }

    /// Resumes each operation that has all its locks, among them one for which `is_selected` is true.
    pub(super) fn resume_satisfied_operations(
        &mut self,
        is_selected: impl Fn(&LockView<'_>, &KeyRange) -> bool,
    ) {
        let view = self.get_lock_view();
        let operation_ids = self.operations.list_ids(|OperationContext { locks, .. }| {
            locks.iter().any(|(range, _)| is_selected(&view, range))
                && locks.iter().all(|(range, mode)| view.is_lock_usable(range, *mode))
        });
        self.shards.resume_operations(|operation_id| operation_ids.contains(&operation_id));
    }
}
