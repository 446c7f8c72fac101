//! The current stream to the leader: its requests, and the effect of each message on the state.
//!
//! Messages are sent and applied under the state lock, so the leader sees the client's state changes in order.

use logmerge_format::{InodeGroup, KeyRange, Version};
use logmerge_rpc::Sender;
use logmerge_rpc::messages::{
    ClientMessage, ClientProcessMessage, LockMode, ProcessIdentity, RequestId, ServerMessage, SessionReport,
};

use super::State;
use super::process::Lifecycle;
use crate::delivery::Delivery;
use crate::session::PendingRequest;

impl State {
    /// Makes `sender` the current stream, and sends the report on it.
    pub fn open_stream(&mut self, sender: Sender<ClientMessage>, name: String) {
        self.metrics.streams.inc();
        self.session.open_stream(sender);
        self.quotas.cancel_exchanges();
        let report = SessionReport {
            first_pending_transaction: self
                .commits
                .iter_records()
                .map(|record| record.transaction_number)
                .min(),
            advisory_locks: self.advisory.list_reported_locks(),
            fenced_client_id: self.advisory.fenced_client_id(),
            refusals: self.process.refusals.clone(),
            credit: self
                .credit
                .compute_held_credit(self.items.iter_transactions().map(|transaction| transaction.credit)),
            store_stall: self.session.store_stall().cloned(),
        };
        let stream_number = self.advance_tick();
        let lease = self.environment.settings.lease;
        if self.has_fenced_holdings() {
            self.process.nonce.get_or_insert_with(|| self.environment.random.generate_u64());
        }
        self.process.has_unreported_rejoin = self.process.last_fence_record.is_some();
        self.send(ClientMessage::Open {
            client_id: self.session.client_id(),
            stream_number,
            name,
            lease,
            report,
            last_position: self.process.last_position,
            identity: ProcessIdentity {
                previous_client_id: self.process.last_client_id,
                max_version: self.environment.cluster_version.max_version(),
                nonce: self.process.nonce,
            },
        });

        self.report_boot_id();
        for pending in self.commits.iter_records() {
            self.session.queue_message(&pending.message, Delivery::Immediate);
        }
        self.intent_segments.get_last_close().into_iter().for_each(|message| self.send(message));
        if self.process.lifecycle() == Lifecycle::Unregistering {
            self.send(ClientMessage::Close);
        }
        self.signals.state_changed.notify_waiters();
    }

    /// Whether the leader keeps what a fenced client holds until its `FinishRejoin`.
    pub fn has_fenced_holdings(&self) -> bool {
        self.environment.cluster_version.get_known_version() >= Version::FENCED_HOLDINGS
    }

    pub fn report_boot_id(&self) {
        if let Some(boot_id) = self.process.boot_id.filter(|_| self.has_fenced_holdings()) {
            self.send(ClientProcessMessage::ReportBootId(boot_id));
        }
    }

    /// Call it before each lease renewal.
    pub fn report_finished_rejoin(&mut self) {
        if self.process.has_unreported_rejoin
            && self.has_fenced_holdings()
            && !self.process.replay_gate.is_closed()
            && !self.inode_uses.has_unchecked_fenced_inodes()
        {
            self.process.has_unreported_rejoin = false;
            self.send(ClientProcessMessage::FinishRejoin);
        }
    }

    pub fn close_stream(&mut self) {
        self.session.close_stream();

        self.credit.cancel_requests();

        self.signals.state_changed.notify_waiters();
        self.signals.advisory_locks_changed.notify_waiters();
    }

    /// A message that cannot be sent is dropped: its stream has ended, and the next report supersedes it.
    pub fn send(&self, message: impl Into<ClientMessage>) {
        self.session.queue_message(&message.into(), Delivery::Immediate);
    }

    /// Returns `None` if no request can be sent until the state changes.
    pub fn send_request<Message: Into<ClientMessage>>(
        &mut self,
        pending: PendingRequest,
        create_message: impl FnOnce(RequestId) -> Message,
    ) -> Option<RequestId> {
        let request_id = self.advance_tick();
        self.session.send_request(request_id, pending, create_message(request_id).into())
    }

    /// Sends a request unless one of its kind is outstanding.
    pub(super) fn send_unique_request(
        &mut self,
        pending: PendingRequest,
        create_message: impl FnOnce(RequestId) -> ClientMessage,
    ) {
        let kind = std::mem::discriminant(&pending);
        if !self.session.iter_requests().any(|request| std::mem::discriminant(request) == kind) {
            self.send_request(pending, create_message);
        }
    }

    pub(super) fn remove_request(&mut self, request_id: RequestId) -> Option<PendingRequest> {
        if self.session.is_at_request_limit() {
            self.signals.state_changed.notify_waiters();
        }
        self.session.remove_request(request_id)
    }

    /// Requests another inode group if few numbers would remain after `pending_count` allocations.
    pub fn prefetch_inode_group(&mut self, pending_count: usize) {
        if self.free_inodes.needs_group(pending_count) {
            self.send_unique_request(PendingRequest::InodeGroup, |request_id| {
                ClientMessage::AllocateInodeGroup { request_id }
            });
        }
    }

    fn add_inode_group(&mut self, group: InodeGroup) {
        // The operation that waits for a client's first group requests the lock itself.
        let is_prefetched = self.free_inodes.get(0).is_some();
        self.free_inodes.add_group(group);
        self.inode_uses.record_new_group(group);
        if is_prefetched {
            self.request_locks(
                None,
                &Default::default(),
                vec![(KeyRange::for_group(group), LockMode::Exclusive)],
            );
        }
        self.signals.state_changed.notify_waiters();
    }

    /// Applies a message that neither renews the lease nor ends the stream.
    pub fn apply_message(&mut self, message: ServerMessage) {
        match message {
            ServerMessage::Segments { request_id, batch, position } => {
                self.process.observe_position(position);
                self.remove_request(request_id);
                self.commits.add_segments(batch.map(logmerge_format::SegmentId));
                self.signals.state_changed.notify_waiters();
            }
            ServerMessage::InodeGroup { request_id, group, position } => {
                self.process.observe_position(position);
                self.remove_request(request_id);
                self.add_inode_group(group);
            }
            ServerMessage::Committed { transaction_number, outcome, raft_index, position } => {
                self.process.observe_position(position);
                self.apply_commit_outcome(transaction_number, outcome, raft_index);
            }
            ServerMessage::TreesFinalized { last_tree_id } => {
                self.commits.record_finalized_trees(last_tree_id);
            }
            ServerMessage::Credit { kind, result } => self.credit.apply_reply(kind, result),
            ServerMessage::Quota(message) => self.apply_quota_message(message),
            ServerMessage::RevokeCredit => self.return_all_credit(),
            ServerMessage::SweepOrphans(permit) => {
                self.process.sweep_permit = Some(permit);
                self.signals.sweep_requested.notify_one()
            }
            ServerMessage::RequestCommit(nonce) => {
                self.process.commit_request_nonce = Some(nonce);
                self.signals.commit_requested.notify_one()
            }
            ServerMessage::SweepPermitChecked { request_id, is_valid } => {
                if let Some(PendingRequest::SweepPermit(reply)) = self.remove_request(request_id) {
                    reply.send(is_valid).ok();
                }
            }
            ServerMessage::OrphanPermitIssued((request_id, permit)) => {
                if let Some(PendingRequest::OrphanPermit(reply)) = self.remove_request(request_id) {
                    reply.send(permit).ok();
                }
            }
            ServerMessage::ShardMap(map) => self.set_shard_map(map),
            ServerMessage::CheckHost(host_id) => self.shards.ping_host(host_id),
            ServerMessage::Advisory(message) => self.apply_advisory_message(message),
            ServerMessage::Intent(message) => self.apply_intent_message(message),
            message => tracing::warn!(?message, "unexpected message from the leader"),
        }
    }
}
