//! The task that serves one client's connection to a host. It adds to the shards' messages what needs the replicated state.

use std::convert::Infallible;
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use logmerge_format::{ClientId, KeyKind, KeyRange};
use logmerge_rpc::messages::{
    ClientHostMessage, ClientLockMessage, ClientShardMessage, Grant, Release, ServerHostMessage,
    ServerLockMessage, ServerShardMessage, ShardId, StreamStart,
};
use logmerge_rpc::{Incoming, Receiver, RpcError, Sender};
use logmerge_state::HostState;
use tokio::sync::mpsc;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};

use super::held_releases::HeldReleases;
use super::host::ShardHost;
use super::metrics::LatencySampler;
use super::shard::{OpenError, Shard};
use super::validation::{MessageError, validate_message, validate_report};
use crate::locks::LockStream;

#[derive(Debug, thiserror::Error)]
enum ConnectionError {
    #[error(transparent)]
    Connection(#[from] RpcError),
    #[error("timed out waiting for the leader or the Raft log")]
    TimedOut(#[from] Elapsed),
    #[error("a shard refused the stream")]
    Refused,
    #[error("too many messages wait for a commit or a recovery")]
    QueueFull,
    #[error("protocol violation: {0}")]
    Protocol(String),
}

/// The host's applied index, and the client's records that had applied by then. `None` if the client or the shard was gone.
type Outcomes = Option<(u64, RangeInclusive<u64>)>;

struct ShardStream<'a> {
    shard: Arc<Shard>,
    lock_stream: Arc<LockStream>,
    outgoing: mpsc::UnboundedReceiver<ServerShardMessage>,
    held_releases: HeldReleases,
    /// Completes when the first held release may take effect.
    outcomes: Option<BoxFuture<'a, Result<Outcomes, Elapsed>>>,
    revocation_sampler: LatencySampler,
}

enum StreamEvent {
    OutcomesWitnessed(Result<Outcomes, Elapsed>),
    /// `None` at the end of the stream.
    Outgoing(Option<ServerShardMessage>),
}

/// Returns when the witnesses have recorded a record of the client with at least `transaction_number`.
async fn wait_for_outcomes(
    host: &ShardHost,
    shard: Arc<Shard>,
    client_id: ClientId,
    transaction_number: u64,
) -> Result<Outcomes, Elapsed> {
    _ = host.outcomes.watch_outcome(client_id, transaction_number).await;
    let shard_id = shard.id;
    let read_outcomes = move |state: &dyn HostState| {
        state.shard_map().get_shard(shard_id)?;
        Some((state.applied_index(), state.find_applied_transactions(client_id)?))
    };
    let outcomes = read_state_at(host, shard.get_min_view_index(), read_outcomes).await?;
    host.wait_for_witnesses().await;
    Ok(outcomes)
}

impl<'a> ShardStream<'a> {
    fn poll_event(&mut self, context: &mut std::task::Context<'_>) -> Poll<StreamEvent> {
        if let Some(Poll::Ready(result)) = self.outcomes.as_mut().map(|outcomes| outcomes.poll_unpin(context))
        {
            self.outcomes = None;
            return Poll::Ready(StreamEvent::OutcomesWitnessed(result));
        }
        self.outgoing.poll_recv(context).map(StreamEvent::Outgoing)
    }

    fn watch_next_outcome(&mut self, host: &'a ShardHost) {
        if let Some(transaction_number) = self.held_releases.get_next_transaction() {
            self.outcomes.get_or_insert_with(|| {
                wait_for_outcomes(host, self.shard.clone(), self.lock_stream.client_id, transaction_number)
                    .boxed()
            });
        }
    }

    fn apply_held_releases(
        &mut self,
        host: &'a ShardHost,
        outcomes: Outcomes,
    ) -> Result<(), ConnectionError> {
        let Some((raft_index, applied_numbers)) = outcomes else { return Ok(()) };
        self.shard.raise_min_view_index(raft_index);
        while let Some(message) = self.held_releases.pop_message(&applied_numbers) {
            self.apply_message(host, message.into())?;
        }
        self.watch_next_outcome(host);
        Ok(())
    }

    fn check_protocol(&self, result: Result<(), MessageError>) -> Result<(), ConnectionError> {
        result.map_err(|error| match error {
            MessageError::Protocol(reason) => {
                self.shard.evict_client(&self.lock_stream);
                ConnectionError::Protocol(reason)
            }
            MessageError::QueueFull => ConnectionError::QueueFull,
        })
    }

    fn apply_message(&self, host: &ShardHost, message: ClientShardMessage) -> Result<(), ConnectionError> {
        let start_time = Instant::now();
        let now = host.environment().clock.get_monotonic_time();
        let result = self.shard.handle_message(&self.lock_stream, message, now);
        host.metrics.busy_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
        self.check_protocol(result)
    }
}

struct Connection<'a> {
    host: &'a ShardHost,
    sender: Sender<ServerHostMessage>,
    streams: Vec<ShardStream<'a>>,

    grant_sampler: LatencySampler,
}

pub(super) async fn serve_client(host: &ShardHost, incoming: Incoming) {
    host.context.load.client_count.inc();
    let _count_guard = scopeguard::guard((), |()| _ = host.context.load.client_count.dec());
    let peer_address = incoming.peer_address.clone();
    let (sender, receiver) = incoming.into_channel();
    let mut connection =
        Connection { host, sender, streams: Vec::new(), grant_sampler: LatencySampler::default() };
    match connection.exchange_messages(receiver).await {
        Err(ConnectionError::Protocol(reason)) => {
            tracing::error!(peer_address, reason, "a client violated the protocol")
        }
        Err(error) => tracing::debug!(peer_address, %error, "shard connection ended"),
    }
}

/// Adds what a grant needs from the replicated state. Returns `None` if `shard` has moved.
async fn complete_grant(host: &ShardHost, shard: &Shard, grant: &mut Grant) -> Option<()> {
    let mut view_index = shard.get_min_view_index();
    if !grant.unlocked_times.is_empty() {
        // No release has told this shard of the commits of their writers.
        view_index = view_index.max(Box::pin(host.leader.fetch_read_index()).await);
    }
    let times =
        grant.unlocked_times.iter().map(|directory| KeyRange::for_kind(*directory, KeyKind::DirectoryTime));
    let ranges = grant.locks.iter().map(|(range, _)| range.clone()).chain(times).collect();
    let (view, (max_sequence, max_time)) = host.build_view(shard.id, ranges, view_index).await?;
    (grant.view, grant.max_sequence, grant.time) = (view, max_sequence, grant.time.max(max_time));
    Some(())
}

/// Returns a stream's index and its next event.
async fn wait_for_stream_event(streams: &mut [ShardStream<'_>]) -> (usize, StreamEvent) {
    poll_fn(|context| {
        let poll_stream = |(index, stream): (usize, &mut ShardStream<'_>)| {
            stream.poll_event(context).map(|event| (index, event))
        };
        streams.iter_mut().enumerate().map(poll_stream).find(Poll::is_ready).unwrap_or(Poll::Pending)
    })
    .await
}

/// The timeout ends the connections of a server that has lost the leader, whose clients have long left.
async fn read_state_at<T: Send + 'static>(
    host: &ShardHost,
    raft_index: u64,
    reader: impl FnOnce(&dyn HostState) -> T + Send + 'static,
) -> Result<T, Elapsed> {
    timeout(host.environment().settings.lease, host.context.state.read_at(raft_index, reader)).await
}

impl Connection<'_> {
    async fn exchange_messages(
        &mut self,
        mut receiver: Receiver<ClientHostMessage>,
    ) -> Result<Infallible, ConnectionError> {
        let host = self.host;
        let mut leader_changes =
            pin!(futures::stream::unfold(host.leader.leader_index.subscribe(), |mut changes| async {
                changes.changed().await.ok()?;
                let leader_index = *changes.borrow_and_update();
                Some((leader_index, changes))
            }));
        loop {
            tokio::select! {
                biased;
                (index, event) = wait_for_stream_event(&mut self.streams) => match event {
                    StreamEvent::OutcomesWitnessed(outcomes) => self.streams[index].apply_held_releases(host, outcomes?)?,
                    StreamEvent::Outgoing(Some(message)) => self.send_message(index, message).await?,
                    StreamEvent::Outgoing(None) => drop(self.streams.remove(index)),
                },
                message = receiver.receive() => match message? {
                    ClientHostMessage::Open { shard_id, raft_index, start } => {
                        timeout(host.environment().settings.lease, host.wait_for_map(raft_index)).await?;
                        self.open_stream(shard_id, raft_index, *start).await?;
                    }
                    ClientHostMessage::Shard { shard_id, raft_index, message } => {
                        self.handle_message(shard_id, raft_index, message).await?;
                    }
                    ClientHostMessage::Ping => self.sender.send(&ServerHostMessage::Pong)?,
                },
                Some(Some(server_index)) = leader_changes.next() => {
                    self.sender.send(&ServerHostMessage::LeaderChanged { server_index })?;
                }
            }
        }
    }

    async fn open_stream(
        &mut self,
        shard_id: ShardId,
        raft_index: u64,
        mut start: StreamStart,
    ) -> Result<(), ConnectionError> {
        let host = self.host;
        let Some(shard) = host.get_shard(shard_id) else { return Ok(()) };
        validate_report(&shard.keys, &start.report).map_err(ConnectionError::Protocol)?;
        self.streams.retain(|stream| stream.shard.id != shard_id);
        shard.raise_min_view_index(raft_index);
        let (sender, outgoing) = mpsc::unbounded_channel();
        let lock_stream = loop {
            match shard.open_stream(start, sender.clone(), &host.context.state) {
                Ok(lock_stream) => break lock_stream,
                Err(OpenError::Refused) => return Err(ConnectionError::Refused),
                Err(OpenError::AppliedRelease(remaining_start)) => start = *remaining_start,
            }
            timeout(host.environment().settings.lease, host.wait_for_witnesses()).await?;
        };
        let (held_releases, revocation_sampler) = Default::default();
        self.streams.push(ShardStream {
            shard,
            lock_stream,
            outgoing,
            held_releases,
            outcomes: None,
            revocation_sampler,
        });
        Ok(())
    }

    async fn handle_message(
        &mut self,
        shard_id: ShardId,
        raft_index: u64,
        message: ClientShardMessage,
    ) -> Result<(), ConnectionError> {
        let host = self.host;
        let Some(stream) = self.streams.iter_mut().find(|stream| stream.shard.id == shard_id) else {
            return Ok(());
        };
        host.context.load.message_count.inc();
        host.metrics.message_count.inc();
        stream
            .check_protocol(validate_message(&stream.shard.keys, &message).map_err(MessageError::Protocol))?;
        if host.context.state.applied_index() < raft_index {
            let start_time = Instant::now();
            timeout(host.environment().settings.lease, host.context.state.wait_for_index(raft_index)).await?;
            host.metrics.log_wait_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
        }
        stream.shard.raise_min_view_index(raft_index);
        let ClientShardMessage::Lock(message) = message else { return stream.apply_message(host, message) };
        match message {
            ClientLockMessage::GetView { request_id, range } => {
                let build_view = host.build_view(shard_id, vec![range], stream.shard.get_min_view_index());
                // The client repeats the request at the successor of a shard that has moved.
                let Some((view, _)) = timeout(host.environment().settings.lease, build_view).await? else {
                    return Ok(());
                };
                let message = ServerLockMessage::View { request_id, view: Box::new(view) }.into();
                let position = Some(host.context.state.get_committed_position());
                return Ok(self.sender.send(&ServerHostMessage::Shard { shard_id, message, position })?);
            }
            ClientLockMessage::RequestLocks { request_id, .. } => {
                self.grant_sampler.record_request(request_id)
            }
            ClientLockMessage::Release(Release { revocation_id: Some(revocation_id), .. }) => {
                stream.revocation_sampler.record_answer(revocation_id, &host.metrics.revocation_seconds)
            }
            _ => {}
        }
        if !stream.held_releases.must_hold(&message, &stream.lock_stream) {
            return stream.apply_message(host, message.into());
        }
        let result = stream.held_releases.hold_message(message);
        stream.watch_next_outcome(host);
        stream.check_protocol(result)
    }

    async fn send_message(
        &mut self,
        stream_index: usize,
        mut message: ServerShardMessage,
    ) -> Result<(), ConnectionError> {
        let (host, stream) = (self.host, &mut self.streams[stream_index]);
        if let ServerShardMessage::Lock(ServerLockMessage::Revoke(revocation)) = &message {
            host.metrics.revocation_count.inc();
            stream.revocation_sampler.record_request(revocation.revocation_id);
        } else if let ServerShardMessage::Lock(ServerLockMessage::Grant(grant)) = &mut message {
            let (request_id, start_time) = (grant.request_id, Instant::now());
            if timeout(host.environment().settings.lease, complete_grant(host, &stream.shard, grant))
                .await?
                .is_none()
            {
                // The stream's later messages presuppose this grant.
                self.streams.remove(stream_index);
                return Ok(());
            }
            host.metrics.view_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
            if request_id != 0 {
                host.metrics.grant_count.inc();
                self.grant_sampler.record_answer(request_id, &host.metrics.grant_seconds);
            }
        }
        let position = matches!(message, ServerShardMessage::Lock(ServerLockMessage::Grant(_)))
            .then(|| host.context.state.get_committed_position());
        Ok(self.sender.send(&ServerHostMessage::Shard { shard_id: stream.shard.id, message, position })?)
    }
}
