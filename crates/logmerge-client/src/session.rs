//! The registration with the leader, and the current stream to it.

use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::Sender;
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, ClientAdvisoryMessage, ClientMessage, OrphanPermit, RequestId, StoreStall,
};
use logmerge_runtime::HashMap;
use tokio::sync::oneshot;

use crate::delivery::{Delivery, queue_or_close};

/// A quarter of the count at which the leader ends a stream.
const MAX_OUTSTANDING_REQUESTS: usize = 4096;

/// A reply channel closes when its stream ends. The requester then sends the request again.
pub(crate) enum PendingRequest {
    Advisory(AdvisoryAction, AdvisoryLock, oneshot::Sender<Option<AdvisoryLock>>),
    Segments,
    IntentSegment,
    InodeGroup,
    SweepPermit(oneshot::Sender<bool>),
    OrphanPermit(oneshot::Sender<OrphanPermit>),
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

#[derive(PartialEq)]
enum ConfirmationPhase {
    Queued,
    Started,
}

/// An unanswered `ConfirmAdvisoryLocks`.
struct Confirmation {
    id: u64,
    inode: InodeNumber,
    phase: ConfirmationPhase,
}

/// What belongs to one connection to the leader.
struct Stream {
    sender: Sender<ClientMessage>,
    requests: HashMap<RequestId, PendingRequest>,
    confirmations: Vec<Confirmation>,
}

#[derive(Default)]
pub(crate) struct Session {
    client_id: Option<ClientId>,
    stream: Option<Stream>,
    /// As last reported to the leader.
    store_stall: Option<StoreStall>,
    /// How long the oldest commit has been running.
    pub commit_duration: Duration,
    /// The stores that answered the last probe are too few for a commit.
    pub lacks_writable_stores: bool,
    /// When a load last failed for an operation whose loads had been failing for a lease. Single failures are routine while a store
    /// is down, since a block that a merge has freed then counts as unavailable.
    pub blocked_load_time: Option<Duration>,
}

impl Session {
    /// `None` until the leader has registered the client.
    pub fn client_id(&self) -> Option<ClientId> {
        self.client_id
    }

    pub fn set_client_id(&mut self, client_id: ClientId) {
        self.client_id = Some(client_id);
    }

    pub fn has_stream(&self) -> bool {
        self.stream.is_some()
    }

    pub fn open_stream(&mut self, sender: Sender<ClientMessage>) {
        self.stream = Some(Stream { sender, requests: HashMap::default(), confirmations: Vec::new() });
    }

    pub fn close_stream(&mut self) {
        self.stream = None;
    }

    /// A message that cannot be sent is dropped: its stream has ended, and the next report supersedes it.
    pub fn queue_message(&self, message: &ClientMessage, delivery: Delivery) {
        if let Some(stream) = &self.stream {
            queue_or_close(&stream.sender, message, delivery);
        }
    }

    pub fn queue_messages(&self, messages: Vec<(ClientMessage, Delivery)>) {
        messages.iter().for_each(|(message, delivery)| self.queue_message(message, *delivery));
    }

    /// Returns `None` if no request can be sent until the state changes.
    pub fn send_request(
        &mut self,
        request_id: RequestId,
        pending: PendingRequest,
        message: ClientMessage,
    ) -> Option<RequestId> {
        let stream =
            self.stream.as_mut().filter(|stream| stream.requests.len() < pending.get_outstanding_limit())?;
        stream.requests.insert(request_id, pending);
        self.queue_message(&message, Delivery::Immediate);
        Some(request_id)
    }

    pub fn iter_requests(&self) -> impl Iterator<Item = &PendingRequest> {
        self.stream.iter().flat_map(|stream| stream.requests.values())
    }

    /// Whether a request may be waiting for the end of another.
    pub fn is_at_request_limit(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.requests.len() >= MAX_OUTSTANDING_REQUESTS)
    }

    pub fn remove_request(&mut self, request_id: RequestId) -> Option<PendingRequest> {
        self.stream.as_mut()?.requests.remove(&request_id)
    }

    pub fn store_stall(&self) -> Option<&StoreStall> {
        self.store_stall.as_ref()
    }

    pub fn report_store_stall(&mut self, stall: Option<StoreStall>) {
        if stall != self.store_stall {
            self.queue_message(&ClientMessage::SetStoreStall(stall.clone()), Delivery::Immediate);
            self.store_stall = stall;
        }
    }

    pub fn add_confirmation(&mut self, id: u64, inode: InodeNumber) {
        if let Some(stream) = &mut self.stream {
            stream.confirmations.push(Confirmation { id, inode, phase: ConfirmationPhase::Queued });
        }
    }

    /// Returns the inodes whose closes must finish before `finish_confirmations`.
    pub fn start_confirmations(&mut self) -> Vec<InodeNumber> {
        let mut inodes = Vec::new();
        for confirmation in self.stream.iter_mut().flat_map(|stream| &mut stream.confirmations) {
            confirmation.phase = ConfirmationPhase::Started;
            inodes.push(confirmation.inode);
        }
        inodes
    }

    pub fn finish_confirmations(&mut self) {
        let Some(Stream { sender, confirmations, .. }) = &mut self.stream else { return };
        for started in
            confirmations.extract_if(.., |confirmation| confirmation.phase == ConfirmationPhase::Started)
        {
            let message = ClientAdvisoryMessage::AdvisoryLocksConfirmed { confirmation_id: started.id };
            queue_or_close(sender, &message.into(), Delivery::Immediate);
        }
    }
}
