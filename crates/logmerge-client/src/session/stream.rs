//! The current stream to the leader: its requests, and the effect of each message on the state.
//!
//! Messages are sent and applied under the state lock, so the leader sees the client's state changes in order.

use logmerge_format::InodeNumber;
use logmerge_rpc::Sender;
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, ClientMessage, RequestId, ServerMessage, SessionReport,
};
use logmerge_runtime::HashMap;
use tokio::sync::oneshot;

use crate::ClientError;
use crate::client::Shared;

use crate::state::{Lifecycle, State};

/// A quarter of the count at which the leader ends a stream.
const MAX_OUTSTANDING_REQUESTS: usize = 4096;

/// A reply channel closes when its stream ends. The requester then sends the request again.
pub(crate) enum PendingRequest {
    Advisory(AdvisoryAction, AdvisoryLock, oneshot::Sender<Option<AdvisoryLock>>),
    Segments,
    InodeGroup,
}

impl PendingRequest {
    /// Requests that wait for a confirmation must leave capacity for the unlocks that it waits for, and for commits.
    fn get_outstanding_limit(&self) -> usize {
        match self {
            Self::Advisory(AdvisoryAction::Lock | AdvisoryAction::Test, ..) => MAX_OUTSTANDING_REQUESTS,
            _ => 2 * MAX_OUTSTANDING_REQUESTS,
        }
    }
}

pub(crate) struct Stream {
    sender: Sender<ClientMessage>,

    pub requests: HashMap<RequestId, PendingRequest>,

    /// The ids and inodes of unanswered `ConfirmAdvisoryLocks`, and whether their confirmation has started.
    pub confirmations: Vec<(u64, InodeNumber, bool)>,
}

/// A failure ends the connection, and so wakes its receiver.
pub(crate) fn queue_or_close<Message: serde::Serialize>(
    sender: &Sender<Message>,
    message: &Message,
    is_deferred: bool,
) {
    let result = if is_deferred { sender.send_deferred(message) } else { sender.send(message) };
    if let Err(error) = result {
        tracing::debug!(%error, "send to a server failed");
        sender.close();
    }
}

impl State {
    /// Makes `sender` the current stream, and sends the report on it.
    pub fn open_stream(&mut self, sender: Sender<ClientMessage>, name: String) {
        self.metrics.streams.inc();
        self.stream = Some(Stream { sender, requests: HashMap::default(), confirmations: Vec::new() });
        let report = SessionReport {
            first_pending_transaction: self
                .commits
                .iter_records()
                .map(|record| record.transaction_number)
                .min(),
            advisory_locks: self.advisory_locks.to_vec(),
            fenced_client_id: self.fenced_client_id,
            refusals: self.process.refusals.clone(),
            credit: self.compute_held_credit(),
            store_stall: self.store_stall.clone(),
        };
        let stream_number = self.advance_tick();
        let lease = self.environment.settings.lease;
        self.send(ClientMessage::Open {
            client_id: self.client_id,
            stream_number,
            name,
            lease,
            report,
            last_position: self.process.last_position,
        });

        for pending in self.commits.iter_records() {
            self.queue_message(&pending.message, false);
        }

        if self.process.lifecycle() == Lifecycle::Unregistering {
            self.send(ClientMessage::Close);
        }
        self.signals.state_changed.notify_waiters();
    }

    pub fn close_stream(&mut self) {
        self.stream = None;

        self.credit.cancel_requests();

        self.signals.state_changed.notify_waiters();
        self.signals.advisory_locks_changed.notify_waiters();
    }

    /// A message that cannot be sent is dropped: its stream has ended, and the next report supersedes it.
    pub fn send(&self, message: impl Into<ClientMessage>) {
        self.queue_message(&message.into(), false);
    }

    /// A deferred message shares the packet of the next other one, which is at the latest a lease renewal.
    pub fn queue_message(&self, message: &ClientMessage, is_deferred: bool) {
        if let Some(stream) = &self.stream {
            queue_or_close(&stream.sender, message, is_deferred);
        }
    }

    /// Returns `None` if no request can be sent until the state changes.
    pub fn send_request<Message: Into<ClientMessage>>(
        &mut self,
        pending: PendingRequest,
        create_message: impl FnOnce(RequestId) -> Message,
    ) -> Option<RequestId> {
        let request_id = self.advance_tick();
        let stream =
            self.stream.as_mut().filter(|stream| stream.requests.len() < pending.get_outstanding_limit())?;
        stream.requests.insert(request_id, pending);
        self.send(create_message(request_id));
        Some(request_id)
    }

    /// Sends a request unless one of its kind is outstanding.
    pub fn send_unique_request<Message: Into<ClientMessage>>(
        &mut self,
        pending: PendingRequest,
        create_message: impl FnOnce(RequestId) -> Message,
    ) {
        let kind = std::mem::discriminant(&pending);
        let mut outstanding = self.stream.iter().flat_map(|stream| stream.requests.values());
        if !outstanding.any(|request| std::mem::discriminant(request) == kind) {
            self.send_request(pending, create_message);
        }
    }

    pub fn remove_request(&mut self, request_id: RequestId) -> Option<PendingRequest> {
        let requests = &mut self.stream.as_mut()?.requests;
        if requests.len() >= MAX_OUTSTANDING_REQUESTS {
            self.signals.state_changed.notify_waiters();
        }
        requests.remove(&request_id)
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
            ServerMessage::RevokeCredit => self.return_all_credit(),
            // The request may have been delayed past a fence of other clients, after which the leader pauses the sweeps.
            ServerMessage::SweepOrphans if self.get_monotonic_time() >= self.process.lease.expiry() => {}
            ServerMessage::SweepOrphans => self.signals.sweep_requested.notify_one(),

            ServerMessage::ShardMap(map) => self.set_shard_map(map),
            ServerMessage::CheckHost(host_id) => self.ping_host(host_id),
            ServerMessage::Advisory(message) => self.apply_advisory_message(message),

            message => tracing::warn!(?message, "unexpected message from the leader"),
        }
    }
}

impl Shared {
    /// Waits for a stream and sends one request on it. Nothing is sent if the future is dropped.
    pub async fn send_request<Reply, Message: Into<ClientMessage>>(
        &self,
        create_pending: impl Fn(oneshot::Sender<Reply>) -> PendingRequest,
        create_message: impl Fn(RequestId) -> Message,
    ) -> Result<oneshot::Receiver<Reply>, ClientError> {
        self.wait_until(|state| {
            let (sender, receiver) = oneshot::channel();
            state.send_request(create_pending(sender), &create_message).map(|_| receiver)
        })
        .await
    }

    /// Sends a request on successive streams until it is answered.
    pub async fn call_leader<Reply, Message: Into<ClientMessage>>(
        &self,
        create_pending: impl Fn(oneshot::Sender<Reply>) -> PendingRequest,
        create_message: impl Fn(RequestId) -> Message,
    ) -> Result<Reply, ClientError> {
        loop {
            if let Ok(reply) = self.send_request(&create_pending, &create_message).await?.await {
                return Ok(reply);
            }
        }
    }
}
