//! The messages between servers, and the sending side of their connections.
//!
//! A connection answers requests in order. openraft makes one client each for replication, heartbeats and
//! checkpoints, and each has its own connection, so a heartbeat never waits behind entries.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use logmerge_rpc::messages::WitnessRecord;
use logmerge_rpc::{Receiver, Sender, Service, Transport};
use logmerge_runtime::{Disk, run_blocking};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{
    Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use crate::incarnation::StopReason;
use crate::restart_rule::Activation;
use crate::storage::{Checkpoint, CheckpointFile, ChunkPosition};
use crate::timeouts::Timeouts;
use crate::types::{CheckpointMeta, RaftId, Report, Types, Vote};

/// The most unanswered requests on one connection.
pub(crate) const PIPELINE_DEPTH: usize = 32;
/// The slowest rate at which a follower is expected to load a checkpoint.
const MIN_INSTALL_BYTES_PER_SECOND: u64 = 4 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Probe {
        sender: RaftId,
    },
    Stop {
        target: RaftId,
        reason: StopReason,
    },
    Activate {
        target: RaftId,
        activation: Activation,
        /// The nonce of `activation.log_generation` in the sender's log, or zero.
        log_nonce: u64,
    },
    /// Succeeds if the receiver's log has the entry.
    CheckEntry(WitnessRecord),
    /// Only the incarnation `target` accepts it.
    Raft {
        target: RaftId,
        request: RaftRequest,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    CheckpointChunk(Bytes),
    /// Installs the chunks that this connection has carried.
    InstallCheckpoint {
        vote: Vote,
        meta: CheckpointMeta,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Done,
    Refused(String),
    Report(Report),
    Append(StreamAppendResult<Types>),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    InstallCheckpoint(SnapshotResponse<Types>),
    /// Answers no request. More of a large one has arrived, so its timeout starts again.
    Progress,
}

impl Response {
    /// For a response of a variant that the request does not expect.
    fn into_error(self) -> io::Error {
        io::Error::other(format!("Raft request failed (response={self:?})"))
    }
}

/// What a server knows about the servers of its cluster.
pub(crate) struct Peers {
    pub transport: Transport,
    pub timeouts: Timeouts,
    disk: Arc<dyn Disk>,
    /// The incarnation that was last heard from, by server index; `None` if the last probe got no answer.
    pub live_ids: Mutex<Vec<Option<RaftId>>>,
    /// No entries or heartbeats are sent before this time.
    pub replication_resume_time: Mutex<Instant>,
    /// See [`crate::Leadership::set_prompt_commit_notices`].
    pub has_prompt_commit_notices: AtomicBool,
    /// Rises while a follower receives an append request over a slow link.
    pub append_progress_count: AtomicU64,
}

impl Peers {
    pub fn new(transport: Transport, disk: Arc<dyn Disk>) -> Self {
        Self {
            timeouts: Timeouts::new(&transport.environment().settings),
            disk,
            live_ids: Mutex::new(vec![None; transport.server_addresses().len()]),
            replication_resume_time: Mutex::new(Instant::now()),
            has_prompt_commit_notices: AtomicBool::new(false),
            append_progress_count: AtomicU64::new(0),
            transport,
        }
    }
}

struct Channel {
    sender: Sender<Request>,
    receiver: Receiver<Response>,
    unanswered_count: usize,
}

impl Channel {
    fn send(&mut self, request: &Request) -> io::Result<()> {
        self.unanswered_count += 1;
        self.sender.send(request).map_err(io::Error::other)
    }

    async fn receive(&mut self) -> io::Result<Response> {
        let response = self.receiver.receive().await.map_err(io::Error::other)?;
        self.unanswered_count =
            self.unanswered_count.saturating_sub((!matches!(response, Response::Progress)).into());
        Ok(response)
    }
}

/// A connection to one server. It is made on first use, and again after a request was left unanswered.
pub(crate) struct Connection {
    peers: Arc<Peers>,
    pub server_index: u32,
    channel: Option<Channel>,
}

impl Connection {
    pub fn new(peers: &Arc<Peers>, server_index: u32) -> Self {
        Self { peers: peers.clone(), server_index, channel: None }
    }

    async fn get_channel(&mut self) -> io::Result<&mut Channel> {
        if let Some(channel) = self.channel.take().filter(|channel| channel.unanswered_count == 0) {
            return Ok(self.channel.insert(channel));
        }
        let transport = &self.peers.transport;
        let connect =
            transport.connect(&transport.server_addresses()[self.server_index as usize], Service::Raft);
        let (sender, receiver) =
            timeout(self.peers.timeouts.request, connect).await?.map_err(io::Error::other)?;
        Ok(self.channel.insert(Channel { sender, receiver, unanswered_count: 0 }))
    }

    async fn call(&mut self, request: &Request, response_timeout: Duration) -> io::Result<Response> {
        let channel = self.get_channel().await?;
        channel.send(request)?;
        loop {
            match timeout(response_timeout, channel.receive()).await?? {
                Response::Progress => {}
                response => return Ok(response),
            }
        }
    }

    /// Sends a request that is answered by `Response::Done`, possibly after several syncs.
    pub async fn execute(&mut self, request: &Request) -> io::Result<()> {
        match self.call(request, self.peers.timeouts.election * 2).await? {
            Response::Done => Ok(()),
            response => Err(response.into_error()),
        }
    }

    pub async fn probe(&mut self, sender: RaftId) -> io::Result<Report> {
        match self.call(&Request::Probe { sender }, self.peers.timeouts.request).await? {
            Response::Report(report) if report.id.server_index == self.server_index => Ok(report),
            response => Err(response.into_error()),
        }
    }
}

pub(crate) struct RaftClientFactory(pub Arc<Peers>);

impl openraft::RaftNetworkFactory<Types> for RaftClientFactory {
    type Network = RaftClient;

    async fn new_client(&mut self, target: RaftId, _node: &()) -> RaftClient {
        let connection = Mutex::new(Connection::new(&self.0, target.server_index));
        RaftClient { peers: self.0.clone(), target, connection }
    }
}

pub(crate) struct RaftClient {
    peers: Arc<Peers>,
    target: RaftId,
    /// Never locked: the mutex makes the client `Sync`, as openraft requires.
    connection: Mutex<Connection>,
}

/// Every failure is reported as `Unreachable`, the only error after which openraft backs off.
fn convert_error<E: From<Unreachable<Types>>>(error: io::Error) -> E {
    Unreachable::new(&error).into()
}

impl RaftClient {
    async fn call(&mut self, request: RaftRequest, response_timeout: Duration) -> io::Result<Response> {
        self.connection
            .get_mut()
            .call(&Request::Raft { target: self.target, request }, response_timeout)
            .await
    }

    async fn request_vote(&mut self, request: RaftRequest) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request, self.peers.timeouts.request).await {
            Ok(Response::Vote(response)) => Ok(response),
            result => Err(convert_error(result.map_or_else(|error| error, Response::into_error))),
        }
    }

    async fn send_checkpoint(
        &mut self,
        vote: Vote,
        checkpoint: Checkpoint,
    ) -> io::Result<SnapshotResponse<Types>> {
        // The receiver appends to the chunks that the connection has already carried, so this needs a new one.
        let mut connection = Connection::new(&self.peers, self.target.server_index);
        let create_request = |request| Request::Raft { target: self.target, request };
        let mut position = ChunkPosition::FIRST;
        loop {
            let file = checkpoint.snapshot.clone();
            let read_chunk = move || file.read_chunk(&mut position).map(|chunk| (chunk, position));
            let (chunk, next_position) = run_blocking(&*self.peers.disk, read_chunk).await?;
            if chunk.is_empty() {
                break;
            }
            connection.execute(&create_request(RaftRequest::CheckpointChunk(chunk.into()))).await?;
            position = next_position;
        }
        let request = create_request(RaftRequest::InstallCheckpoint { vote, meta: checkpoint.meta });
        let load_time = Duration::from_secs(position.offset / MIN_INSTALL_BYTES_PER_SECOND);
        match connection.call(&request, self.peers.timeouts.election * 2 + load_time).await? {
            Response::InstallCheckpoint(response) => Ok(response),
            response => Err(response.into_error()),
        }
    }
}

impl NetBackoff<Types> for RaftClient {
    fn backoff(&self) -> Option<Backoff> {
        let Timeouts { retry_interval, poll_interval, .. } = self.peers.timeouts;
        Some(Backoff::new(std::iter::once(retry_interval).chain(std::iter::repeat(poll_interval))))
    }
}

impl NetVote<Types> for RaftClient {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(RaftRequest::PreVote(request)).await
    }
}

impl NetTransferLeader<Types> for RaftClient {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(RaftRequest::TransferLeader(request), self.peers.timeouts.request).await {
            Ok(Response::TransferLeader(response)) => Ok(response),
            result => Err(convert_error(result.map_or_else(|error| error, Response::into_error))),
        }
    }
}

impl NetSnapshot<Types> for RaftClient {
    type SnapshotData = Arc<CheckpointFile>;

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        checkpoint: Checkpoint,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancellation => Err(closed.into()),
            result = self.send_checkpoint(vote, checkpoint) => result.map_err(convert_error),
        }
    }
}

/// openraft follows each entry with an empty request that only raises the commit index. The next request carries that
/// index too, so it replaces an empty one that is less than `get_max_delay()` older. A heartbeat ends its stream, and so is
/// not delayed.
fn merge_empty_requests(
    requests: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
    get_max_delay: impl Fn() -> Duration,
) -> impl Stream<Item = AppendEntriesRequest<Types>> {
    futures::stream::unfold((requests.fuse(), get_max_delay), |(mut requests, get_max_delay)| async move {
        let mut request = requests.next().await?;
        let max_delay = get_max_delay();
        let deadline = Instant::now() + max_delay;
        while request.entries.is_empty()
            && !max_delay.is_zero()
            && let Ok(Some(next_request)) = timeout_at(deadline, requests.next()).await
        {
            request = next_request;
        }
        Some((request, (requests, get_max_delay)))
    })
}

/// Sends append requests without waiting for the answers to earlier ones.
struct AppendPipeline<'a, Requests> {
    channel: &'a mut Channel,
    target: RaftId,
    requests: futures::stream::Fuse<Requests>,
    peers: &'a Peers,
}

impl<Requests: Stream<Item = AppendEntriesRequest<Types>> + Unpin> AppendPipeline<'_, Requests> {
    fn send(&mut self, request: AppendEntriesRequest<Types>) -> io::Result<()> {
        self.channel.send(&Request::Raft { target: self.target, request: RaftRequest::Append(request) })
    }

    /// Returns `None` when every request has been answered.
    async fn receive_result(&mut self) -> io::Result<Option<AppendResult<Types>>> {
        if self.channel.unanswered_count == 0 {
            let Some(request) = self.requests.next().await else { return Ok(None) };
            self.send(request)?;
        }
        loop {
            match timeout(self.peers.timeouts.election, self.send_until_response()).await?? {
                Response::Progress => _ = self.peers.append_progress_count.fetch_add(1, Ordering::Relaxed),
                Response::Append(result) => return Ok(Some(result.map_err(Into::into))),
                response => return Err(response.into_error()),
            }
        }
    }

    async fn send_until_response(&mut self) -> io::Result<Response> {
        loop {
            let has_capacity = self.channel.unanswered_count < PIPELINE_DEPTH;
            tokio::select! {
                biased;
                Some(request) = self.requests.next(), if has_capacity => self.send(request)?,
                response = self.channel.receive() => return response,
            }
        }
    }
}

impl NetStreamAppend<Types> for RaftClient {
    fn stream_append<'s, Requests>(
        &'s mut self,
        requests: Requests,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        Requests: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        Box::pin(async move {
            if Instant::now() < *self.peers.replication_resume_time.lock() {
                return Err(convert_error(io::Error::other("replication is suspended")));
            }
            let peers = self.peers.clone();
            let get_max_delay = move || match peers.has_prompt_commit_notices.load(Ordering::Relaxed) {
                true => Duration::ZERO,
                false => peers.timeouts.retry_interval / 5,
            };
            let pipeline = AppendPipeline {
                channel: self
                    .connection
                    .get_mut()
                    .get_channel()
                    .await
                    .map_err(convert_error::<RPCError<Types>>)?,
                target: self.target,
                requests: merge_empty_requests(requests, get_max_delay).boxed().fuse(),
                peers: &self.peers,
            };
            let results = futures::stream::try_unfold(pipeline, |mut pipeline| async move {
                let result = pipeline.receive_result().await;
                result.map(|result| result.map(|result| (result, pipeline))).map_err(convert_error)
            });
            Ok(results.boxed())
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn empty_request_waits_for_a_successor_but_not_past_its_deadline_or_its_stream() {
        let max_delay = Duration::from_millis(10);
        let create_request = |term| AppendEntriesRequest::<Types> {
            vote: Vote::new(term, RaftId::default()),
            prev_log_id: None,
            entries: Vec::new(),
            leader_commit: None,
        };
        for (rest, expected_delay) in
            [(stream::empty().boxed(), Duration::ZERO), (stream::pending().boxed(), max_delay)]
        {
            let (requests, start_time) =
                (stream::iter([1, 2]).map(create_request).chain(rest), Instant::now());
            let merged = merge_empty_requests(requests, || max_delay).boxed().next().await.unwrap();
            assert_eq!((merged.vote, start_time.elapsed()), (create_request(2).vote, expected_delay));
        }
    }
}
