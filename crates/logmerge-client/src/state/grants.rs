//! Lock requests and grants.

use std::sync::Arc;

use logmerge_format::{Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode, ServerLockMessage, ShardId};
use tokio::sync::oneshot;

use super::State;
use crate::contexts::{OperationId, RequestHistory, UnlockedTime};
use crate::items::ViewSlot;
use crate::shards::{GrantedPart, ShardRequest};

impl State {
    pub fn apply_lock_message(&mut self, shard_id: ShardId, message: ServerLockMessage) {
        match message {
            ServerLockMessage::Grant(grant) => {
                let part = self.record_grant(shard_id, grant.request_id, grant.ticket);
                self.apply_grant(*grant, part);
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
            ServerLockMessage::ProbeWriter(probe) => self.queue_writer_probe(probe),
            ServerLockMessage::DirectoryWalked(directory) => self.commit_for_walker(directory),
        }
    }

    /// See [`Self::send_lock_requests`].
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
        self.send_lock_requests(operation_id, history, locks)
    }

    pub(super) fn add_granted_lock(&mut self, range: &KeyRange, mode: LockMode) {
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
            let needs_view =
                mode.includes(LockMode::Shared) && !self.locks.held().is_held(range, LockMode::Shared);
            if needs_view && !self.shards.has_own_commits(&view, range) {
                // The first read requests a newer view.
                self.items.views.remove_range(range);
            } else if needs_view {
                let slot = slot.get_or_insert_with(|| {
                    self.items.views.add_view_size(&view);
                    Arc::new(ViewSlot { range: range.clone(), view: view.clone().into(), created_tick: tick })
                });
                self.items.views.insert(range, slot.clone());
            }
            self.add_granted_lock(range, *mode);
        }

        let range_count = grant.locks.len() + grant.transfers.len();
        grant.transfers.into_iter().for_each(|transfer| self.apply_transfer(transfer));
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
            }
            for directory in grant.unlocked_times {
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
