//! Lock requests and grants.

use std::sync::Arc;

use logmerge_format::{Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode, ServerLockMessage, ShardId};
use tokio::sync::{OnceCell, oneshot};

use super::State;
use crate::contexts::{OperationId, RequestHistory, UnlockedTime};
use crate::items::ViewSlot;
use crate::keys::get_view_bounds;
use crate::shards::{GrantedPart, ShardRequest};

impl State {
    pub fn apply_lock_message(&mut self, shard_id: ShardId, message: ServerLockMessage) {
        match message {
            ServerLockMessage::Grant(mut grant) => {
                let request = self.remove_shard_request(shard_id, grant.request_id);
                let part = self.shards.count_grant(shard_id, request).and_then(|wait_id| {
                    let (ticket, now) = ((shard_id, grant.ticket), self.get_monotonic_time());
                    let Self { shards, operations, process, metrics, .. } = self;
                    shards.record_granted_part(wait_id, ticket, now, operations, &mut process.ticks, metrics)
                });
                let revocations = std::mem::take(&mut grant.revocations);
                self.apply_grant(*grant, part);
                revocations
                    .into_iter()
                    .for_each(|revocation| self.add_transient_revocation(shard_id, revocation));
            }
            ServerLockMessage::Revoke(revocation) => self.add_revocation(shard_id, revocation),
            ServerLockMessage::View { request_id, view } => {
                self.shards.observe_raft_index(view.applied_index);
                if let Some(ShardRequest::View(reply)) = self.remove_shard_request(shard_id, request_id) {
                    reply.send(view).ok();
                }
            }
            ServerLockMessage::OpenElsewhere { request_id, is_open } => {
                if let Some(ShardRequest::OpenElsewhere(reply)) =
                    self.remove_shard_request(shard_id, request_id)
                {
                    reply.send(is_open).ok();
                }
            }
            ServerLockMessage::ProbeWriter { probe, window } => self.queue_writer_probe(probe, window),
            ServerLockMessage::FencedLocksChecked { request_id, are_intact } => {
                if let Some(ShardRequest::FencedLocks(reply)) =
                    self.remove_shard_request(shard_id, request_id)
                {
                    reply.send(are_intact).ok();
                }
            }
            ServerLockMessage::DirectoryWalked(directory) => self.sync_for_walker(directory),
        }
    }

    /// The receiver completes after the last grant, or when a stream ends. Returns `None` if `locks` cannot be requested until the
    /// state changes.
    pub fn request_locks(
        &mut self,
        operation_id: Option<OperationId>,
        history: &RequestHistory,
        mut locks: Vec<(KeyRange, LockMode)>,
    ) -> Option<oneshot::Receiver<()>> {
        locks.sort_by(|first, second| first.0.cmp(&second.0));
        tracing::trace!(missing = ?Vec::from_iter(locks.iter().filter(|lock| !self.locks.held().is_held(&lock.0, lock.1))), "requesting locks");
        let (predictor, view) = self.split_predictor();
        let locks = locks
            .into_iter()
            .map(|(required, mode)| predictor.build_lock_spec(view, required, mode))
            .collect();
        let version = self.environment.cluster_version.get_known_version();
        let wait = self.shards.plan_lock_requests(history, locks, self.get_lock_view(), version)?;
        Some(self.shards.send_lock_requests(wait, operation_id, &mut self.process.ticks, &self.metrics))
    }

    /// Returns the view slot of the lock range `required`, which must be readable and have no mark.
    pub fn get_view_slot(&mut self, required: &KeyRange) -> Arc<ViewSlot> {
        if let Some(slot) = self.items.views().get(required) {
            return slot.clone();
        }
        let range = self.locks.held().extend_readable_range(required, &get_view_bounds(required));
        let slot = Arc::new(ViewSlot { range, view: OnceCell::new(), created_tick: self.advance_tick() });
        self.items.views_mut().insert(&slot.range, slot.clone());
        for marked in self.locks.unpublished().iter_marked_ranges(&slot.range) {
            assert!(
                !marked.overlaps(required),
                "a view of an unpublished range is needed (range={required:?})"
            );
            self.items.views_mut().remove_range(&marked);
        }
        slot
    }

    pub(super) fn add_granted_lock(&mut self, range: &KeyRange, mode: LockMode) {
        self.locks.unpublished_mut().remove_marks(range);
        if self.locks.add_lock(range, mode) {
            self.predictor.record_new_lock(range, mode);
        }
    }

    fn apply_grant(&mut self, grant: Grant, part: Option<GrantedPart>) {
        tracing::trace!(
            locks = ?grant.locks,
            transfers = ?Vec::from_iter(grant.transfers.iter().map(|transfer| (&transfer.range, transfer.mode))),
            is_loan = grant.is_loan,
            "locks granted"
        );
        self.process.observe_sequence(grant.max_sequence);
        self.observe_time(grant.time);
        self.predictor.record_grant(&grant);
        let tick = self.advance_tick();
        let view = Arc::new(grant.view);
        self.shards.observe_raft_index(view.applied_index);
        let mut slot = None;
        for (range, mode) in &grant.locks {
            // Replacing the view of a range that is already readable would discard the loads in progress.
            let needs_view = mode.includes(LockMode::Shared)
                && (!self.locks.held().is_held(range, LockMode::Shared)
                    || self.locks.unpublished().has_mark(range));
            if needs_view && !self.shards.has_own_commits(&view, range) {
                // The first read requests a newer view.
                self.items.views_mut().remove_range(range);
            } else if needs_view {
                let slot = slot.get_or_insert_with(|| {
                    self.items.views().add_view_size(&view);
                    Arc::new(ViewSlot { range: range.clone(), view: view.clone().into(), created_tick: tick })
                });
                self.items.views_mut().insert(range, slot.clone());
            }
            self.add_granted_lock(range, *mode);
        }

        let range_count = grant.locks.len() + grant.transfers.len();
        grant.transfers.into_iter().for_each(|transfer| self.apply_transfer(transfer));
        for mark in grant.unpublished {
            self.items.views_mut().remove_range(&mark.range);
            self.locks.unpublished_mut().add_mark(mark);
        }
        self.locks.add_open_elsewhere(grant.open_elsewhere);
        if grant.is_loan && grant.request_id == 0 {
            // The name may have arrived first, from another shard, and its operation has then requested the inode.
            self.resume_satisfied_operations(|_, _| true);
        }

        let grant_time = self.get_monotonic_time();
        if let Some(part) = part
            && let Some(context) = self.operations.get_mut(part.operation_id)
        {
            if part.completion.is_some() {
                context.grant_count += 1;
                (context.pinned_tick, context.activity_time) = (Some(tick), grant_time);
                let end_time = grant_time + self.environment.settings.compute_lock_timeouts().time_slice;
                for (range, _) in context.locks.iter().filter(|(_, mode)| *mode != LockMode::Shared) {
                    self.locks.start_time_slice(range.clone(), end_time);
                }
            }
            for directory in grant.unlocked_times {
                context.has_inexact_time |= !grant.is_time_exact;
                context
                    .locks
                    .remove(&(KeyRange::for_kind(directory, KeyKind::DirectoryTime), LockMode::Shared));
                let written = self.items.get_uncommitted(&Key::for_directory_time(directory));
                context.unlocked_times.insert(
                    directory,
                    UnlockedTime::Unread {
                        view: self
                            .shards
                            .has_own_commits(&view, &KeyRange::for_kind(directory, KeyKind::DirectoryTime))
                            .then(|| view.clone()),
                        written,
                    },
                );
            }
        }
        self.release_excess_locks(range_count);
        self.evict_cache_entries();
    }
}
