//! The current stream to the leader: its requests, and the effect of each message on the state.
//!
//! Messages are sent and applied under the state mutex, so the leader sees the client's state changes in order.

use logmerge_format::{InodeNumber, KeyRange};
use logmerge_rpc::Sender;
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, ClientMessage, ClientReport, RequestId, ServerMessage,
};
use logmerge_runtime::HashMap;
use tokio::sync::oneshot;

use crate::ClientError;
use crate::client::Shared;
use crate::runner::OperationId;
use crate::state::{Lifecycle, State};

/// The leader ends a stream that has more requests outstanding.
const MAX_OUTSTANDING_REQUESTS: usize = 4096;

/// A reply channel closes when its stream ends. The requester then sends the request again.
pub(crate) enum PendingRequest {
    /// Dropping the sender resumes the operation.
    Locks(Option<(OperationId, oneshot::Sender<()>)>),
    View(oneshot::Sender<Box<logmerge_rpc::messages::View>>),
    OpenElsewhere(oneshot::Sender<bool>),
    Advisory(AdvisoryAction, AdvisoryLock, oneshot::Sender<Option<AdvisoryLock>>),
    Segments,
    InodeGroup,
}

pub(crate) struct Stream {
    sender: Sender<ClientMessage>,
    pub requests: HashMap<RequestId, PendingRequest>,
    pub grant_count: u64,
    /// The ids and inodes of unanswered `ConfirmAdvisoryLocks`, and whether their confirmation has started.
    pub confirmations: Vec<(u64, InodeNumber, bool)>,
    /// The `grant_count` of the last release.
    pub reported_grant_count: u64,
}

impl State {
    /// Makes `sender` the current stream, and sends the report on it.
    pub fn open_stream(&mut self, sender: Sender<ClientMessage>, name: String) {
        self.metrics.streams.inc();
        self.stream = Some(Stream {
            sender,
            requests: HashMap::default(),
            grant_count: 0,
            reported_grant_count: 0,
            confirmations: Vec::new(),
        });
        let report = ClientReport {
            locks: self.locks.iter_held(&KeyRange::for_all_keys()).collect(),
            released: self.early_releases.list_released_locks(),
            open_inodes: self.open_inodes.to_vec(),
            used_inodes: self.list_used_inodes(),
            advisory_locks: self.advisory_locks.clone(),
            credit: self.compute_held_credit(),
            time: self.hybrid_clock.get_latest_time(),
        };
        self.open_inodes.mark_reported(&report.open_inodes);
        let stream_number = self.advance_tick();
        let lease = self.environment.settings.lease;
        self.send(ClientMessage::Open { client_id: self.client_id, stream_number, name, lease, report });
        self.repeat_change_requests(|_| true);
        for pending in &self.pending_records {
            self.queue_message(&pending.message, false);
        }
        self.repeat_early_releases();
        if self.lifecycle == Lifecycle::Unregistering {
            self.send(ClientMessage::Close);
        }
        self.signals.state_changed.notify_waiters();
    }

    pub fn close_stream(&mut self) {
        self.stream = None;
        self.revocations.clear();
        self.credit.cancel_requests();
        self.operations.values_mut().for_each(|context| context.ticket = None);
        self.signals.state_changed.notify_waiters();
        self.signals.advisory_locks_changed.notify_waiters();
    }

    /// A message that cannot be sent is dropped: its stream has ended, and the next report supersedes it.
    pub fn send(&self, message: impl Into<ClientMessage>) {
        self.queue_message(&message.into(), false);
    }

    /// A deferred message shares the packet of the next other one, which is at the latest a lease renewal.
    pub fn queue_message(&self, message: &ClientMessage, is_deferred: bool) {
        let Some(stream) = &self.stream else { return };
        let result =
            if is_deferred { stream.sender.send_deferred(message) } else { stream.sender.send(message) };
        if let Err(error) = result {
            tracing::debug!(%error, "send to the leader failed");
            stream.sender.close();
        }
    }

    /// Returns `None` if no request can be sent until the state changes.
    pub fn send_request<Message: Into<ClientMessage>>(
        &mut self,
        pending: PendingRequest,
        create_message: impl FnOnce(RequestId) -> Message,
    ) -> Option<()> {
        let request_id = self.advance_tick();
        let stream =
            self.stream.as_mut().filter(|stream| stream.requests.len() < MAX_OUTSTANDING_REQUESTS)?;
        stream.requests.insert(request_id, pending);
        self.send(create_message(request_id));
        Some(())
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
        if requests.len() == MAX_OUTSTANDING_REQUESTS {
            self.signals.state_changed.notify_waiters();
        }
        requests.remove(&request_id)
    }

    /// Applies a message that neither renews the lease nor ends the stream.
    pub fn apply_message(&mut self, message: ServerMessage) {
        match message {
            ServerMessage::Segments { request_id, batch } => {
                self.remove_request(request_id);
                self.free_segments.extend(batch.map(logmerge_format::SegmentId));
                self.signals.state_changed.notify_waiters();
            }
            ServerMessage::InodeGroup { request_id, group } => {
                self.remove_request(request_id);
                self.add_inode_group(group);
            }
            ServerMessage::Committed { transaction_number, outcome } => {
                self.apply_commit_outcome(transaction_number, outcome);
            }
            ServerMessage::TreesFinalized { last_tree_id } => {
                self.last_finalized_tree = self.last_finalized_tree.max(Some(last_tree_id));
            }
            ServerMessage::Credit { kind, result } => self.credit.apply_reply(kind, result),
            ServerMessage::RevokeCredit => self.return_all_credit(),
            ServerMessage::SweepOrphans => self.signals.sweep_requested.notify_one(),
            ServerMessage::Lock(message) => self.apply_lock_message(message),
            ServerMessage::Advisory(message) => self.apply_advisory_message(message),
            ServerMessage::Change(message) => self.apply_change_message(message),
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
            state.send_request(create_pending(sender), &create_message).map(|()| receiver)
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
