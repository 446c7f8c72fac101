//! Lock requests and grants.

use std::sync::Arc;

use logmerge_format::{Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{ClientLockMessage, Grant, LockMode, ServerLockMessage, Ticket};
use tokio::sync::oneshot;

use crate::items::ViewSlot;
use crate::runner::{OperationId, UnlockedTime};
use crate::state::State;
use crate::stream::PendingRequest;

impl State {
    pub fn apply_lock_message(&mut self, message: ServerLockMessage) {
        match message {
            ServerLockMessage::Grant(grant) => {
                self.stream.iter_mut().for_each(|stream| stream.grant_count += 1);
                let waiter = match self.remove_request(grant.request_id) {
                    Some(PendingRequest::Locks(waiter)) => waiter,
                    _ => None,
                };
                self.apply_grant(*grant, waiter.as_ref().map(|(operation_id, _)| *operation_id));
            }
            ServerLockMessage::Revoke(revocation) => self.add_revocation(revocation),
            ServerLockMessage::View { request_id, view } => {
                if let Some(PendingRequest::View(reply)) = self.remove_request(request_id) {
                    reply.send(view).ok();
                }
            }
            ServerLockMessage::OpenElsewhere { request_id, is_open } => {
                if let Some(PendingRequest::OpenElsewhere(reply)) = self.remove_request(request_id) {
                    reply.send(is_open).ok();
                }
            }
            ServerLockMessage::ProbeWriter(directory) => self.answer_writer_probe(directory),
            ServerLockMessage::DirectoryWalked(directory) => self.commit_for_walker(directory),
        }
    }

    /// Sends one request for `locks`. The grant pins them for the operation and then completes the receiver,
    /// which also completes if the stream ends. Returns `None` if no request can be sent now.
    pub fn request_locks(
        &mut self,
        operation_id: Option<OperationId>,
        ticket: Option<Ticket>,
        mut locks: Vec<(KeyRange, LockMode)>,
    ) -> Option<oneshot::Receiver<()>> {
        locks.sort_by(|first, second| first.0.cmp(&second.0));
        tracing::trace!(missing = ?Vec::from_iter(locks.iter().filter(|lock| !self.locks.is_held(&lock.0, lock.1))), "requesting locks");
        let locks = locks.into_iter().map(|(required, mode)| self.build_lock_spec(required, mode)).collect();
        let (sender, receiver) = oneshot::channel();
        let pending = PendingRequest::Locks(operation_id.map(|id| (id, sender)));
        self.send_request(pending, |request_id| ClientLockMessage::RequestLocks {
            request_id,
            ticket,
            locks,
        })?;
        self.metrics.lock_requests.inc();
        Some(receiver)
    }

    pub(super) fn add_granted_lock(&mut self, range: &KeyRange, mode: LockMode) {
        if !self.locks.is_held(range, mode) {
            self.locks.add_lock(range, mode);
            self.lock_usage.record_grant(range, mode);
        }
    }

    /// The grant's view includes every commit that this stream has acknowledged, so it satisfies I4.
    pub fn apply_grant(&mut self, grant: Grant, operation_id: Option<OperationId>) {
        tracing::trace!(
            locks = ?grant.locks,
            transfers = ?Vec::from_iter(grant.transfers.iter().map(|transfer| (&transfer.range, transfer.mode))),
            is_loan = grant.is_loan,
            "locks granted"
        );
        self.max_sequence = self.max_sequence.max(grant.max_sequence);
        self.observe_time(grant.time);
        self.scan_locks.record_grant(&grant);
        let tick = self.advance_tick();
        let view = Arc::new(grant.view);
        let mut slot = None;
        for (range, mode) in &grant.locks {
            // Replacing the view of a range that is already readable would discard the loads in progress.
            if mode.includes(LockMode::Shared) && !self.locks.is_held(range, LockMode::Shared) {
                let slot = slot.get_or_insert_with(|| {
                    self.items.views.add_view_size(&view);
                    Arc::new(ViewSlot { range: range.clone(), view: view.clone().into(), created_tick: tick })
                });
                self.items.views.insert(range, slot.clone());
            }
            self.add_granted_lock(range, *mode);
        }
        if grant.is_loan {
            self.loans.record_borrowed_ranges(&grant.transfers);
        }
        let range_count = grant.locks.len() + grant.transfers.len();
        grant.transfers.into_iter().for_each(|transfer| self.apply_transfer(transfer));
        self.open_elsewhere.extend(grant.open_elsewhere);

        if let Some(context) = operation_id.and_then(|id| self.operations.get_mut(&id)) {
            context.ticket = Some(grant.ticket);
            context.grant_count += 1;
            context.pinned_tick = Some(tick);
            for directory in grant.unlocked_times {
                context
                    .locks
                    .remove(&(KeyRange::for_kind(directory, KeyKind::DirectoryTime), LockMode::Shared));
                let written = self.items.get_uncommitted(&Key::for_directory_time(directory));
                context
                    .unlocked_times
                    .insert(directory, UnlockedTime::Unread { view: view.clone(), written });
            }
        }
        self.release_excess_locks(range_count);
        self.evict_cache_entries();
    }
}
