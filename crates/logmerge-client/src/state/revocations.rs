//! Takes each revocation through its phases, and answers it.

use logmerge_format::{InodeNumber, KeyRange};
use logmerge_rpc::messages::{LockMode, Prefetch, Release, Revocation, ShardId};
use logmerge_runtime::HashSet;

use super::State;
use crate::contexts::OperationContext;
use crate::items::Durability;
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
        let last_commit_tick = Some(self.commits.last_commit_tick());
        self.start_revocation(PendingRevocation {
            original_range,
            slice_end_time,
            last_commit_tick,
            ..pending
        });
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
        let view = self.get_lock_view();
        if pending.is_transient {
            // An early or unpublished release can have left a shared lock on changes whose commit has not finished.
            return self.request_range_commit(self.iter_shared_parts(required).collect(), None);
        }
        if !view.needs_commit(required, retained) {
            let may_wait = pending.last_commit_tick == Some(self.commits.last_commit_tick());
            let offers = may_wait.then(|| self.predictor.list_awaited_offers(view, &pending.revocation))?;
            return self.request_range_commit(offers, None);
        }
        if !self.prefers_record(&pending.revocation) {
            return self.request_range_commit(vec![required.clone()], retained);
        } else if self.get_lock_view().can_release_unpublished(required) {
            return None;
        } else if self.items.get_durability(required) == Durability::Volatile {
            self.request_sync();
        }
        Some(RevocationPhase::AwaitingCommit)
    }

    /// Returns `None` if `ranges` can be restricted to `retained` without a further commit.
    fn request_range_commit(
        &mut self,
        mut ranges: Vec<KeyRange>,
        retained: Option<LockMode>,
    ) -> Option<RevocationPhase> {
        ranges.retain(|range| self.get_lock_view().needs_commit(range, retained));
        if ranges.iter().any(|range| self.items.has_open_changes(range)) {
            self.request_commit();
        }
        (!ranges.is_empty()).then_some(RevocationPhase::AwaitingCommit)
    }

    /// Whether `revocation` is to be answered by an unpublished release, once an intent record has the changes of its range.
    fn prefers_record(&mut self, revocation: &Revocation) -> bool {
        let (predictor, view) = self.split_predictor();
        revocation.retained == Some(LockMode::Shared)
            && revocation.requester.is_some()
            && view.is_readable_until_commit(&revocation.required)
            && predictor.prefers_record(view, Some(revocation))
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
            self.sync_for_walker(directory);
        }
        let mut offers = vec![(released.clone(), retained.unwrap_or(LockMode::Exclusive))];
        offers.extend(transferred.into_iter().map(IdleLock::into_parts));
        let view = self.get_lock_view();
        let needs_mark = |(range, mode): &&(KeyRange, LockMode)| {
            *mode == LockMode::Shared && view.needs_commit(range, Some(*mode))
        };
        let unpublished = Vec::from_iter(offers.iter().filter(needs_mark).map(|(range, _)| range.clone()));
        assert!(
            unpublished.iter().all(|range| view.can_release_unpublished(range)),
            "a released change is not durable (ranges={unpublished:?})"
        );
        // Together the two modes would leave this client no lock.
        offers.retain(|(range, mode)| {
            *mode != LockMode::ConcurrentWrite || !unpublished.iter().any(|shared| shared.overlaps(range))
        });
        let transfers =
            if recipient.is_some() { self.build_transfers(&offers, &unpublished) } else { Vec::new() };
        offers.extend(others.into_iter().map(IdleLock::into_parts));
        let ranges = offers.into_iter().map(|(range, mode)| (range, get_retained_mode(mode))).collect();
        let revocation_id = Some(revocation_id);
        self.release_locks(
            Some(pending.shard_id),
            Release { revocation_id, recipient, ranges, transfers, unpublished, ..Release::default() },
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
        let is_satisfied = |OperationContext { locks, .. }: &OperationContext| {
            locks.iter().any(|(range, _)| is_selected(&view, range))
                && locks.iter().all(|(range, mode)| view.is_lock_usable(range, *mode))
        };
        // Every attempt of an operation calls this, so it must not visit those that wait for something else.
        let waiting_ids = self.shards.iter_waiting_operations();
        let operation_ids =
            HashSet::from_iter(waiting_ids.filter(|id| self.operations.get(*id).is_some_and(is_satisfied)));
        self.shards.resume_operations(|operation_id| operation_ids.contains(&operation_id));
    }
}
