//! The task that serves one client's stream.

use std::future::poll_fn;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logmerge_format::{ClientId, KeyKind, KeyRange};
use logmerge_rpc::messages::{
    ClientLockMessage, ClientMessage, CommitOutcome, Grant, LockMode, Release, ServerLockMessage,
    ServerMessage,
};
use logmerge_rpc::{StreamReceiver, StreamSender};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::Context;
use super::admission::CreditRequest;
use super::held_releases::HeldReleases;
use super::lease::SharedLease;
use super::metrics::LatencySampler;
use super::soft_state::{StreamError, StreamId, apply_lock_message, check_request_count};
use super::validation::validate_message;
use crate::locks::LockStream;
use crate::state::{ClusterState, Command, Output};

/// The stream is not read while this many of its messages wait for Raft.
const MAX_PENDING_REPLIES: usize = 256;

pub(super) async fn serve_stream(
    context: &Context,
    sender: StreamSender<ServerMessage, ClientMessage>,
    mut receiver: StreamReceiver<ClientMessage>,
) {
    let id = StreamId { client_id: ClientId::default(), stream_number: 0 };
    let mut stream = Stream {
        context,
        sender,
        id,
        has_requested_relay: false,
        held_releases: HeldReleases::default(),
        replies: FuturesUnordered::new(),
        lock_stream: None,
        grant_sampler: LatencySampler::default(),
        revocation_sampler: LatencySampler::default(),
    };
    let Err(error) = tokio::select! {
        biased;
        () = context.leadership.wait_for_end() => Err(logmerge_raft::NotLeader.into()),
        result = async {
            let (lease, outgoing) = stream.open_session(&mut receiver).await?;
            stream.exchange_messages(&mut receiver, &lease, outgoing).await
        } => result,
    };
    let client_id = stream.id.client_id;
    tracing::debug!(client_id = client_id.0, %error, "session stream ended");
    let last_message = match error {
        StreamError::NotLeader(_) => ServerMessage::NotLeader { leader: None },
        StreamError::Fenced => {
            let last_applied_transaction =
                context.leadership.read(|state| state.get_last_applied_transaction(client_id));
            ServerMessage::Fenced { last_applied_transaction }
        }
        StreamError::Protocol(reason) => {
            return context.update_state(|state| state.evict_stream_client(stream.id, &reason));
        }
        StreamError::Superseded | StreamError::NotRenewable | StreamError::Connection(_) => return,
    };
    // A client that misses this message learns the same on its next stream.
    let _ = stream.sender.send(&last_message);
}

/// Adds what a grant needs from the replicated state. Every commit of the ranges' previous holders was applied
/// before their releases arrived, so any later snapshot is valid.
fn complete_grant(grant: &mut Grant, state: &ClusterState, max_name_count: usize) {
    let times =
        grant.unlocked_times.iter().map(|directory| KeyRange::for_kind(*directory, KeyKind::DirectoryTime));
    let ranges: Vec<_> = grant.locks.iter().map(|(range, _)| range.clone()).chain(times).collect();
    grant.view = state.build_view(&ranges, max_name_count);
    grant.max_sequence = state.max_sequence();
    grant.time = grant.time.max(state.max_time());
}

fn convert_refusal(output: Output) -> StreamError {
    match output {
        Output::Fenced { .. } => StreamError::Fenced,
        Output::Invalid(reason) => StreamError::Protocol(reason),
        output => unreachable!("a client command returned {output:?}"),
    }
}

struct Stream<'a> {
    context: &'a Context,
    sender: StreamSender<ServerMessage, ClientMessage>,
    id: StreamId,
    has_requested_relay: bool,
    held_releases: HeldReleases,
    /// Replies that wait for Raft.
    replies: FuturesUnordered<BoxFuture<'a, Result<ServerMessage, StreamError>>>,
    /// `None` until the session is open.
    lock_stream: Option<Arc<LockStream>>,
    grant_sampler: LatencySampler,
    revocation_sampler: LatencySampler,
}

impl<'a> Stream<'a> {
    /// Applies a message to the lock table or the soft state.
    fn apply_message(&self, mut message: ClientMessage) -> Result<(), StreamError> {
        let context = self.context;
        if let Some(lock_stream) = self.lock_stream.as_ref().filter(|_| !context.is_recovering()) {
            if matches!(message, ClientMessage::Lock(ClientLockMessage::RequestLocks { .. })) {
                check_request_count(lock_stream.count_waiters())?;
            }
            let start_time = Instant::now();
            let unhandled = apply_lock_message(&context.locks, lock_stream, message);
            context.metrics.busy_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
            let Some(unhandled) = unhandled else { return Ok(()) };
            message = unhandled;
        }
        context.update_state(|state| state.handle_message(self.id, message))
    }

    async fn open_session(
        &mut self,
        receiver: &mut StreamReceiver<ClientMessage>,
    ) -> Result<(SharedLease, mpsc::UnboundedReceiver<ServerMessage>), StreamError> {
        let context = self.context;
        self.sender.send(&if context.needs_relays() {
            ServerMessage::ReadyForRelay
        } else {
            ServerMessage::Ready
        })?;
        let message = receiver.receive().await?;
        validate_message(&message).map_err(StreamError::Protocol)?;
        let ClientMessage::Open { client_id, stream_number, name, lease, report } = message else {
            return Err(StreamError::Protocol("the first message is not Open".into()));
        };
        let client_id = match client_id {
            Some(client_id) => context.leadership.confirm_leadership().await.map(|()| client_id)?,
            None => match context.leadership.propose(Command::RegisterClient { name, lease }).await? {
                Output::Registered(client_id) => {
                    context.add_client(client_id, lease);
                    client_id
                }
                output => return Err(convert_refusal(output)),
            },
        };
        self.id = StreamId { client_id, stream_number };
        let lease = context.get_lease(client_id).ok_or(StreamError::Fenced)?;
        let is_renewed = {
            let mut lease = lease.lock();
            if lease.stream_number >= Some(stream_number) {
                return Err(StreamError::Superseded);
            }
            lease.stream_number = Some(stream_number);
            lease.try_renew(context.get_time())
        };
        let (id, (sender, outgoing)) = (self.id, mpsc::unbounded_channel());
        let get_last_applied =
            || context.leadership.read(|state| state.get_last_applied_transaction(client_id));
        self.lock_stream =
            Some(context.update_state(|state| state.open_stream(id, report, sender, get_last_applied))?);
        if !is_renewed {
            return Err(StreamError::NotRenewable);
        }
        let leader_time = context.environment.clock.get_wall_time_nanos();
        self.sender.send(&ServerMessage::Opened { client_id, leader_time })?;
        Ok((lease, outgoing))
    }

    async fn exchange_messages(
        &mut self,
        receiver: &mut StreamReceiver<ClientMessage>,
        lease: &SharedLease,
        mut outgoing: mpsc::UnboundedReceiver<ServerMessage>,
    ) -> Result<std::convert::Infallible, StreamError> {
        // Most messages come from other threads, which have locked a partition and would spend a system call on each wake-up.
        let waker = self.sender.create_paced_waker().await;
        loop {
            let next_outgoing = poll_fn(|_| outgoing.poll_recv(&mut std::task::Context::from_waker(&waker)));
            tokio::select! {
                biased;
                Some(reply) = self.replies.next() => {
                    if let Ok(ServerMessage::Committed { transaction_number, outcome }) = reply {
                        self.held_releases.record_outcome(transaction_number, outcome);
                    }
                    let is_refused =
                        matches!(reply, Ok(ServerMessage::Committed { outcome: CommitOutcome::TreeFinalized, .. }));
                    self.sender.send(&reply?)?;
                    if is_refused {
                        self.announce_cut().await;
                    }
                    self.apply_held_releases().await?;
                }
                message = next_outgoing => self.send_message(message.ok_or(StreamError::Superseded)?).await?,
                message = receiver.receive(), if self.replies.len() < MAX_PENDING_REPLIES => {
                    self.handle_message(message?, lease).await?;
                }
            }
        }
    }

    /// Called at the first refused commit. Waiting for the timer would refuse the commits of a whole tick.
    async fn announce_cut(&mut self) {
        let tree_id = self.context.leadership.read_async(ClusterState::last_finalized_tree_id).await;
        self.context.update_state(|state| state.announce_cut(tree_id));
    }

    /// Sends a message of the soft state.
    async fn send_message(&mut self, message: ServerMessage) -> Result<(), StreamError> {
        if let ServerMessage::Lock(ServerLockMessage::Grant(grant)) = message {
            return self.send_grant(grant).await;
        } else if let ServerMessage::Lock(ServerLockMessage::Revoke(revocation)) = &message {
            self.context.metrics.revocation_count.inc();
            self.revocation_sampler.record_request(revocation.revocation_id);
        }
        Ok(self.sender.send(&message)?)
    }

    async fn send_grant(&mut self, mut grant: Box<Grant>) -> Result<(), StreamError> {
        let (metrics, request_id, start_time) = (&self.context.metrics, grant.request_id, Instant::now());
        let max_name_count = self.context.environment.settings.view_names;
        let build_message = move |state: &ClusterState| {
            complete_grant(&mut grant, state, max_name_count);
            ServerMessage::Lock(ServerLockMessage::Grant(grant))
        };
        let message = self.context.leadership.read_async(build_message).await;
        metrics.view_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
        if message.is_deferrable() {
            return Ok(self.sender.send_deferred(&message)?);
        }
        metrics.grant_count.inc();
        self.grant_sampler.record_answer(request_id, &metrics.grant_seconds);
        Ok(self.sender.send(&message)?)
    }

    async fn apply_held_releases(&mut self) -> Result<(), StreamError> {
        let (context, id) = (self.context, self.id);
        if !self.held_releases.is_empty() {
            let last_applied = context
                .leadership
                .read_async(move |state| state.get_last_applied_transaction(id.client_id))
                .await;
            while let Some(message) = self.held_releases.pop_message(last_applied) {
                self.apply_message(message)?;
            }
        }
        Ok(())
    }

    /// Proposes `command`. `build_reply` returns the outputs that it does not expect.
    fn propose_command(
        &mut self,
        command: Command,
        build_reply: impl FnOnce(Output) -> Result<ServerMessage, Output> + Send + 'a,
    ) {
        let output = self.context.leadership.propose(command);
        self.replies.push(async move { build_reply(output.await?).map_err(convert_refusal) }.boxed());
    }

    async fn handle_message(
        &mut self,
        message: ClientMessage,
        lease: &SharedLease,
    ) -> Result<(), StreamError> {
        let (context, id, client_id) = (self.context, self.id, self.id.client_id);
        context.metrics.message_count.inc();
        match message {
            ClientMessage::Lock(ClientLockMessage::RequestLocks { request_id, .. }) => {
                self.grant_sampler.record_request(request_id)
            }
            ClientMessage::Lock(ClientLockMessage::Release(Release {
                revocation_id: Some(revocation_id),
                ..
            })) => self.revocation_sampler.record_answer(revocation_id, &context.metrics.revocation_seconds),
            _ => {}
        }
        validate_message(&message).map_err(StreamError::Protocol)?;
        let is_superseded = || lease.lock().stream_number != Some(id.stream_number);
        match message {
            ClientMessage::Close => {
                lease.lock().mark_fence_proposed();
                context.fence_client(client_id).await?;
                return Err(StreamError::Fenced);
            }
            ClientMessage::RenewLease { sent_at } => {
                if !self.has_requested_relay && context.needs_relays() {
                    self.has_requested_relay = true;
                    self.sender.send(&ServerMessage::ReadyForRelay)?;
                }
                if is_superseded() {
                    return Err(StreamError::Superseded);
                }
                if lease.lock().try_renew(context.get_time()) {
                    let confirmation = async move {
                        context.leadership.confirm_leadership().await?;
                        let leader_time = context.environment.clock.get_wall_time_nanos();
                        Ok(ServerMessage::LeaseRenewed { sent_at, leader_time })
                    };
                    self.replies.push(confirmation.boxed());
                }
            }
            ClientMessage::Commit(record) => {
                if !context.is_recovering() {
                    for directory in record.summary.iter_timed_directories() {
                        context.locks.record_directory_commit(client_id, directory);
                    }
                }
                // A newer stream may have sent this record and the next, after which this one would be invalid.
                if is_superseded() {
                    return Ok(());
                }
                let (transaction_number, start_time) = (record.transaction_number, Instant::now());
                self.propose_command(Command::Commit { client_id, record }, move |output| match output {
                    Output::Committed(outcome) => {
                        context.metrics.commit_seconds.record_duration(start_time.elapsed());
                        Ok(ServerMessage::Committed { transaction_number, outcome })
                    }
                    output => Err(output),
                });
            }
            ClientMessage::AllocateSegments { request_id } => {
                self.propose_command(Command::AllocateSegments { client_id }, move |output| match output {
                    Output::Segments(batch) => Ok(ServerMessage::Segments { request_id, batch }),
                    output => Err(output),
                });
            }
            ClientMessage::SealSegments { end_id } => {
                context.leadership.propose(Command::SealSegments { client_id, end_id }).await?;
            }
            ClientMessage::AllocateInodeGroup { request_id } => {
                self.propose_command(Command::AllocateInodeGroup, move |output| match output {
                    Output::InodeGroup(group) => Ok(ServerMessage::InodeGroup { request_id, group }),
                    output => Err(output),
                });
            }
            ClientMessage::Lock(ClientLockMessage::GetView { request_id, range }) => {
                let max_name_count = context.environment.settings.view_names;
                let build_view = move |state: &ClusterState| state.build_view(&[range], max_name_count);
                let view = Box::new(context.leadership.read_async(build_view).await);
                self.sender.send(&ServerMessage::Lock(ServerLockMessage::View { request_id, view }))?;
            }
            ClientMessage::RequestCredit { kind, required_bytes, desired_bytes } => {
                let request = CreditRequest {
                    client_id,
                    kind,
                    required_bytes,
                    desired_bytes,
                    received_at: context.get_time(),
                };
                let load = context.leadership.read_async(context.create_load_reader()).await;
                context.update_state(|state| state.request_credit(id, request, &load))?;
            }
            message if self.held_releases.must_hold(&message) => {
                self.held_releases.hold_message(message).map_err(StreamError::Protocol)?;
                self.apply_held_releases().await?;
            }
            message => {
                // A directory time may be read without a lock, which is linearizable only on a current leader.
                if let ClientMessage::Lock(ClientLockMessage::RequestLocks { locks, .. }) = &message
                    && locks.iter().any(|lock| {
                        lock.mode == LockMode::Shared
                            && lock.required.start.kind() == Some(KeyKind::DirectoryTime)
                    })
                {
                    context.leadership.check_leader_lease().await?;
                }
                self.apply_message(message)?;
            }
        }
        Ok(())
    }
}
