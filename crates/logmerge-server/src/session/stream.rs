//! The task that serves one client's stream.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logmerge_format::{ClientId, Version};
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{
    ClientIntentMessage, ClientMessage, ClientProcessMessage, CommitOutcome, RejoinDecision, ServerMessage,
};
use logmerge_rpc::{StreamReceiver, StreamSender};
use logmerge_state::{ClusterState, Command, IntentCommand, Output};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::admission::CreditRequest;
use super::lease::SharedLease;
use super::receive_progress::ProgressTimer;
use super::soft_state::{StreamError, StreamId};
use super::validation::validate_message;
use super::{Context, run_detached};

/// The stream is not read while this many of its messages wait for Raft.
const MAX_PENDING_REPLIES: usize = 256;

pub(super) async fn serve_stream(
    context: &Arc<Context>,
    sender: StreamSender<ServerMessage, ClientMessage>,
    mut receiver: StreamReceiver<ClientMessage>,
) {
    let id = StreamId { client_id: ClientId::default(), stream_number: 0 };
    let mut stream = Stream {
        context,
        sender,
        id,
        last_route: None,
        confirmed_transaction: 0,
        reclaiming_ids: Vec::new(),
        replies: FuturesUnordered::new(),
    };
    let Err(error) = tokio::select! {
        biased;
        () = context.leadership.wait_for_end() => Err(NotLeader.into()),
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
            let record = context.leadership.read(|state| state.get_fence_record(client_id));
            // The message acknowledges those commits.
            if record.get_last_applied_transaction() > Some(stream.confirmed_transaction)
                && context.witnesses.wait_until_recorded().await.is_err()
            {
                return;
            }
            if context.wait_until_seal_is_recorded(client_id).await.is_err() {
                return;
            }
            ServerMessage::Fenced(record)
        }
        StreamError::Protocol(reason) => {
            return context.update_state(|state| state.evict_stream_client(stream.id, &reason));
        }
        StreamError::Superseded | StreamError::NotRenewable | StreamError::Connection(_) => return,
    };
    // A client that misses this message learns the same on its next stream.
    let _ = stream.sender.send(&last_message);
}

pub(super) fn convert_refusal(output: Output) -> StreamError {
    match output {
        Output::Fenced(_) => StreamError::Fenced,
        Output::Invalid(reason) => StreamError::Protocol(reason),
        output => unreachable!("a client command returned {output:?}"),
    }
}

struct Stream<'a> {
    context: &'a Arc<Context>,
    sender: StreamSender<ServerMessage, ClientMessage>,
    id: StreamId,
    /// The route that the client was last asked to take on the open stream.
    last_route: Option<ServerMessage>,
    /// The client waits for the outcome of no transaction up to this number.
    confirmed_transaction: u64,
    /// The ids of this process that can reclaim locks until a renewal shows that it has received `Opened`.
    reclaiming_ids: Vec<ClientId>,
    /// Replies that wait for Raft.
    replies: FuturesUnordered<BoxFuture<'a, Result<ServerMessage, StreamError>>>,
}

impl<'a> Stream<'a> {
    async fn open_session(
        &mut self,
        receiver: &mut StreamReceiver<ClientMessage>,
    ) -> Result<(SharedLease, mpsc::UnboundedReceiver<ServerMessage>), StreamError> {
        let context = self.context;
        self.sender.send(&context.choose_route())?;
        let message = receiver.receive().await?;
        validate_message(&message).map_err(StreamError::Protocol)?;
        let ClientMessage::Open { client_id, stream_number, name, lease, report, last_position, identity } =
            message
        else {
            return Err(StreamError::Protocol("the first message is not Open".into()));
        };
        context.wait_for_rolled_back_clients().await;
        context.reference_clock.wait_for_reports(context.cluster_state.read(|state| state.max_time())).await;
        if let Some(record) = last_position
            && context.lacks_client_position(record).await?
        {
            tracing::error!(name, "refusing a client that has run since before the cluster was restored");
            self.sender.send(&ServerMessage::UnknownPosition)?;
            return Err(StreamError::NotRenewable);
        }
        let client_id = match client_id {
            Some(client_id) => context.leadership.confirm_leadership().await.map(|()| client_id)?,
            None => match run_detached(context, |context| async move {
                context.register_client(name, lease, identity).await
            })
            .await?
            {
                Output::Registered(client_id) => client_id,
                Output::AlreadyRegistered(client_id) if context.get_lease(client_id).is_some() => client_id,
                // The first registration has yet to add the lease, or a fence has removed it. The client tries again.
                Output::AlreadyRegistered(_) => return Err(StreamError::NotRenewable),
                output => return Err(convert_refusal(output)),
            },
        };
        let position = context.witnesses.create_record().await?;
        self.id = StreamId { client_id, stream_number };
        self.reclaiming_ids = report.fenced_client_id.into_iter().chain([client_id]).collect();
        self.confirmed_transaction = match report.first_pending_transaction {
            Some(transaction_number) => transaction_number.saturating_sub(1),
            None => {
                context
                    .leadership
                    .read_async(move |state| state.get_last_applied_transaction(client_id))
                    .await
            }
        };
        let rejoin_decision = match report.fenced_client_id {
            Some(fenced_id) => context.decide_rejoin(fenced_id, last_position).await,
            None => RejoinDecision::Replay,
        };
        let lease = context.get_lease(client_id).ok_or(StreamError::Fenced)?;
        let is_renewed = {
            let mut lease = lease.lock();
            if lease.stream_number >= Some(stream_number) {
                return Err(StreamError::Superseded);
            }
            lease.stream_number = Some(stream_number);
            if report.first_pending_transaction.is_none() {
                lease.confirm_commits(self.confirmed_transaction);
            }
            lease.try_renew(context.get_time())
        };
        let (id, (sender, outgoing)) = (self.id, mpsc::unbounded_channel());
        let may_reclaim = rejoin_decision == RejoinDecision::Replay;
        let lost_locks = context.update_state(|state| state.open_stream(id, report, may_reclaim, sender))?;
        if !is_renewed {
            return Err(StreamError::NotRenewable);
        }
        if let Some(message) = context.list_limited_ids().await {
            self.sender.send(&message.into())?;
        }
        let leader_time = context.reference_clock.get_wall_time();
        let has_decisions =
            context.environment.cluster_version.get_known_version() >= Version::FENCED_HOLDINGS;
        self.sender.send(&ServerMessage::Opened {
            client_id,
            raft_index: context.cluster_state.applied_index(),
            leader_time,
            position,
            lost_locks,
            rejoin_decision: if has_decisions { rejoin_decision } else { RejoinDecision::default() },
        })?;
        self.sender.send(&ServerMessage::ShardMap(context.shards.get_map()))?;
        Ok((lease, outgoing))
    }

    async fn exchange_messages(
        &mut self,
        receiver: &mut StreamReceiver<ClientMessage>,
        lease: &SharedLease,
        mut outgoing: mpsc::UnboundedReceiver<ServerMessage>,
    ) -> Result<std::convert::Infallible, StreamError> {
        let mut progress_timer = ProgressTimer::new(lease.lock().duration);
        loop {
            let report_progress = || {
                progress_timer.run_if_due(|| {
                    if lease.lock().try_renew(self.context.get_time()) {
                        _ = self.sender.send(&ServerMessage::ReceiveProgress);
                    }
                })
            };
            tokio::select! {
                biased;
                Some(reply) = self.replies.next() => {
                    let is_refused =
                        matches!(reply, Ok(ServerMessage::Committed { outcome: CommitOutcome::TreeFinalized, .. }));
                    if let Ok(ServerMessage::Committed { transaction_number, outcome: CommitOutcome::Applied { .. }, .. }) = reply {
                        self.confirmed_transaction = self.confirmed_transaction.max(transaction_number);
                        lease.lock().confirm_commits(transaction_number);
                    }
                    self.sender.send(&reply?)?;
                    if is_refused {
                        self.announce_cut().await;
                    }
                }
                message = outgoing.recv() => self.sender.send(&message.ok_or(StreamError::Superseded)?)?,
                message = receiver.receive_with_progress(report_progress), if self.replies.len() < MAX_PENDING_REPLIES => {
                    progress_timer.restart();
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

    /// Proposes `command`. `build_reply` returns the outputs that it does not expect.
    fn propose_command(
        &mut self,
        command: Command,
        build_reply: impl FnOnce(Output) -> Result<ServerMessage, Output> + Send + 'a,
    ) {
        let (output, witnesses) = (self.context.leadership.propose(command), &self.context.witnesses);
        let reply = async move {
            let reply = build_reply(output.await?).map_err(convert_refusal)?;
            // An inode number leaves its client only in a commit, but a segment id reaches the stores sooner.
            if matches!(reply, ServerMessage::Segments { .. }) {
                witnesses.wait_until_recorded().await?;
            }
            Ok(reply)
        };
        self.replies.push(reply.boxed());
    }

    async fn handle_message(
        &mut self,
        message: ClientMessage,
        lease: &SharedLease,
    ) -> Result<(), StreamError> {
        let (context, id, client_id) = (self.context, self.id, self.id.client_id);
        context.message_count.inc();
        // That message shares the packet of another.
        if !matches!(message, ClientMessage::ReturnCredit(_)) {
            context.relay_policy.record_request();
        }
        validate_message(&message).map_err(StreamError::Protocol)?;
        let is_superseded = || lease.lock().stream_number != Some(id.stream_number);
        match message {
            ClientMessage::Close => {
                context.state.lock().record_close(client_id);
                context.fence_stopped_client(client_id).await?;
                return Err(StreamError::Fenced);
            }
            ClientMessage::RenewLease { sent_at } => {
                let route = context.choose_route();
                if self.last_route.as_ref() != Some(&route) {
                    self.sender.send(self.last_route.insert(route))?;
                }
                if is_superseded() {
                    return Err(StreamError::Superseded);
                }
                if lease.lock().try_renew(context.get_time()) {
                    context.rebooted_ids.lock().remove(&client_id);
                    for client_id in self.reclaiming_ids.drain(..) {
                        context.update_state(|state| state.advisory.end_reclaims(client_id));
                    }
                    let confirmation = async move {
                        context.leadership.confirm_leadership().await?;
                        let leader_time = context.reference_clock.get_wall_time();
                        Ok(ServerMessage::LeaseRenewed { sent_at, leader_time })
                    };
                    self.replies.push(confirmation.boxed());
                }
            }
            ClientMessage::Commit(record) => {
                // A newer stream may have sent this record and the next, after which this one would be invalid.
                if is_superseded() {
                    return Ok(());
                }
                // The lock keeps a fence from starting between this check and the proposal.
                let mut lease = lease.lock();
                if !lease.try_start_commit(record.transaction_number) {
                    return Ok(());
                }
                let (transaction_number, start_time) = (record.transaction_number, Instant::now());
                let output = context.leadership.propose(Command::Commit { client_id, record });
                drop(lease);
                self.replies.push(Box::pin(async move {
                    let outcome = match output.await? {
                        Output::Committed(outcome) => outcome,
                        output => return Err(convert_refusal(output)),
                    };
                    let raft_index = context.cluster_state.applied_index();
                    if matches!(outcome, CommitOutcome::Applied { .. }) {
                        context.witnesses.wait_until_recorded().await?;
                    }
                    context.commit_seconds.record_duration(start_time.elapsed());
                    let position = context.cluster_state.get_committed_position();
                    Ok(ServerMessage::Committed { transaction_number, outcome, raft_index, position })
                }));
            }
            ClientMessage::AllocateSegments { request_id } => {
                self.propose_command(Command::AllocateSegments { client_id }, move |output| match output {
                    Output::Segments(batch) => {
                        let position = context.cluster_state.get_committed_position();
                        Ok(ServerMessage::Segments { request_id, batch, position })
                    }
                    output => Err(output),
                });
            }
            ClientMessage::SealSegments { end_id } => {
                context.leadership.propose(Command::SealSegments { client_id, end_id }).await?;
            }
            ClientMessage::AllocateInodeGroup { request_id } => {
                self.propose_command(Command::AllocateInodeGroup, move |output| match output {
                    Output::InodeGroup(group) => {
                        let position = context.cluster_state.get_committed_position();
                        Ok(ServerMessage::InodeGroup { request_id, group, position })
                    }
                    output => Err(output),
                });
            }
            ClientMessage::Intent(ClientIntentMessage::OpenSegment { request_id }) => {
                self.replies.push(context.open_intent_segment(client_id, request_id).boxed());
            }
            ClientMessage::Intent(ClientIntentMessage::CloseSegments { end_id, last_record_number }) => {
                let command = IntentCommand::CloseSegments { client_id, end_id, last_record_number };
                // The stream does not wait for the output. A refusal leaves the segments to the seal.
                drop(context.leadership.propose(Command::Intent(command)));
            }
            ClientMessage::CheckSweepPermit { request_id, permit } => {
                self.replies.push(Box::pin(async move {
                    context.leadership.confirm_leadership().await?;
                    let is_valid = context.state.lock().sweeps.permit() == permit;
                    Ok(ServerMessage::SweepPermitChecked { request_id, is_valid })
                }));
            }
            ClientMessage::Process(ClientProcessMessage::RequestOrphanPermit { request_id, inodes }) => {
                let permit = context.issue_orphan_permit(inodes).await;
                self.sender.send(&ServerMessage::OrphanPermitIssued((request_id, permit)))?;
            }
            ClientMessage::Process(ClientProcessMessage::FinishRejoin) => {
                context.finish_rejoin(client_id).await
            }
            // Its connections are still returning after its own outage, which is no fault of that host.
            ClientMessage::HostUnreachable(_) if context.state.lock().outages.is_recovering(client_id) => {}
            ClientMessage::Process(ClientProcessMessage::ReportBootId(boot_id)) => {
                run_detached(
                    context,
                    |context| async move { context.record_boot_id(client_id, boot_id).await },
                )
                .await?
            }
            ClientMessage::HostUnreachable(host_id) => {
                // Other clients may not have detected the fault yet, and the next host may be unreachable too.
                // A complaint is repeated while it has no effect, and must not then postpone the fence of a stuck client.
                if let Some(is_first) = context.shards.record_unreachable_host(client_id, host_id) {
                    context.update_state(|state| {
                        state.restart_deadlines(context.get_time(), |id| is_first || id == client_id)
                    });
                }
            }
            ClientMessage::RequestCredit { kind, required_bytes, desired_bytes, is_replay } => {
                let request = CreditRequest {
                    client_id,
                    kind,
                    required_bytes,
                    desired_bytes,
                    is_replay,
                    received_at: context.get_time(),
                };
                let load = context.leadership.read_async(context.create_load_reader()).await;
                context.update_state(|state| state.request_credit(id, request, &load))?;
            }
            message => context.update_state(|state| state.handle_message(id, message))?,
        }
        Ok(())
    }
}
