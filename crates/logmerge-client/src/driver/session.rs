//! Finds the leader, keeps a stream to it, renews the lease, and rejoins after a fence.
//!
//! After one unanswered renewal the client checks its route to the leader. After two it probes the other servers, but
//! keeps its stream. It leaves only for a server that says `Ready`, so a slow leader loses no clients and a dead one is
//! replaced as soon as its successor is elected.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::{self, BoxFuture, FutureExt, OptionFuture};
use logmerge_rpc::messages::{AdvisoryLock, ClientMessage, FenceRecord, RejoinDecision, ServerMessage};
use logmerge_rpc::{Receiver, RpcError, Sender, Service};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::commits::run_commits;
use super::fence::FenceRecovery;
use super::hosts::maintain_connections;
use super::intents::run_intent_appends;
use super::rejoin::wait_for_stores;
use super::stagger::stagger_first_period;
use super::store_probes::report_unreachable_stores;
use super::store_stall::report_store_stalls;
use crate::shared::Shared;
use crate::state::Lifecycle;

/// Checks without a message after which the client looks for another route. That is over two heartbeat gaps.
const SILENT_RELAY_CHECKS: u32 = 4;

/// A connection on which a server has said `Ready`.
pub(crate) struct LeaderConnection {
    server_index: usize,
    /// The followers through one of which the leader asks to be reached.
    requested_relays: Vec<u32>,
    /// The server that passes the session on.
    relay_index: Option<u32>,
    sender: Sender<ClientMessage>,
    receiver: Receiver<ServerMessage>,
}

/// The server index of the last new leader that a shard host has announced.
type LeaderHints = watch::Receiver<Option<u32>>;

enum StreamEnd {
    Disconnected,
    Replaced(LeaderConnection),
    Fenced(FenceRecord),
}

/// Returns `None` unless the server answers `Ready`.
async fn connect_session(
    shared: &Shared,
    server_index: usize,
    service: Service,
) -> Result<Option<LeaderConnection>, RpcError> {
    let address = &shared.transport.server_addresses()[server_index];
    let (sender, mut receiver) = shared.transport.connect(address, service).await?;
    let answer = timeout(shared.settings().compute_lock_timeouts().ready_timeout, receiver.receive()).await;
    let requested_relays = match answer {
        Ok(Ok(ServerMessage::Ready)) => Vec::new(),
        Ok(Ok(ServerMessage::ReadyForRelay { relay_indexes })) => relay_indexes,
        _ => return Ok(None),
    };
    let relay_index = (service == Service::RelayedSession).then_some(server_index as u32);
    Ok(Some(LeaderConnection { server_index, requested_relays, relay_index, sender, receiver }))
}

/// Connects to one server repeatedly until it is the leader. Fails only if it refuses the handshake.
async fn probe_server(shared: &Shared, server_index: usize) -> Result<LeaderConnection, RpcError> {
    let refusal_deadline = Instant::now() + logmerge_rpc::compute_refusal_timeout(shared.settings());
    let mut failure_count = 0;
    loop {
        match connect_session(shared, server_index, Service::Session).await {
            Ok(Some(connection)) => return Ok(connection),
            Ok(None) => {}
            Err(error @ RpcError::Refused(_)) if Instant::now() >= refusal_deadline => return Err(error),
            Err(error) => tracing::debug!(server_index, %error, "connect to server failed"),
        }
        failure_count += 1;
        shared.sleep_before_retry(failure_count).await;
    }
}

fn choose_delay(shared: &Shared, max_delay: Duration) -> Duration {
    let random = shared.transport.environment().random.generate_u64();
    max_delay.mul_f64(random as f64 / u64::MAX as f64)
}

/// Connects to the leader through a random one of `relays`, or through another if that does not answer promptly.
async fn connect_through_relay(
    shared: &Shared,
    leader_index: usize,
    mut relays: Vec<u32>,
) -> Option<LeaderConnection> {
    relays.retain(|index| (*index as usize) < shared.transport.server_addresses().len());
    relays.sort_by_cached_key(|_| shared.transport.environment().random.generate_u64());
    let attempts = [0, 1].map(|attempt_index| {
        let relay_index = relays.get(attempt_index as usize).copied();
        Box::pin(async move {
            let relay_index = relay_index.ok_or(())? as usize;
            sleep(shared.settings().compute_lock_timeouts().second_relay_delay * attempt_index).await;
            connect_session(shared, relay_index, Service::RelayedSession).await.ok().flatten().ok_or(())
        })
    });
    let (relayed, _) = future::select_ok(attempts).await.ok()?;
    Some(LeaderConnection { server_index: leader_index, ..relayed })
}

/// The clients spread their moves over `relay_move_window`.
async fn find_relay(shared: &Shared, leader_index: usize, relays: Vec<u32>) -> LeaderConnection {
    loop {
        sleep(choose_delay(shared, shared.settings().compute_lock_timeouts().relay_move_window)).await;
        if let Some(relayed) = connect_through_relay(shared, leader_index, relays.clone()).await {
            return relayed;
        }
    }
}

/// If the leader asks for it, replaces `direct` by a connection through a follower, if one answers promptly.
async fn choose_route(shared: &Shared, direct: LeaderConnection) -> LeaderConnection {
    if direct.requested_relays.is_empty() || direct.relay_index.is_some() {
        return direct;
    }

    timeout(
        shared.settings().compute_lock_timeouts().connect_timeout,
        connect_through_relay(shared, direct.server_index, direct.requested_relays.clone()),
    )
    .await
    .ok()
    .flatten()
    .unwrap_or(direct)
}

/// Fails if every server refuses the handshake.
pub(crate) async fn find_first_leader(shared: &Shared) -> Result<LeaderConnection, RpcError> {
    let server_count = shared.transport.server_addresses().len();
    let refusal_count = &AtomicUsize::new(0);
    let probe = |index| async move {
        let mut result = probe_server(shared, index).await;
        // This may be the leader, which accepts the client once it has loaded rotated credentials.
        if result.is_err() && refusal_count.fetch_add(1, Ordering::Relaxed) + 1 < server_count {
            while result.is_err() {
                result = probe_server(shared, index).await;
            }
        }
        result
    };
    future::select_all((0..server_count).map(|index| probe(index).boxed())).await.0
}

/// Probes every server, each after the delay that `get_delay` returns for its index.
async fn find_leader(shared: &Shared, get_delay: impl Fn(usize) -> Option<Duration>) -> LeaderConnection {
    let probes = (0..shared.transport.server_addresses().len()).map(|server_index| {
        let mut delay = get_delay(server_index);
        Box::pin(async move {
            loop {
                OptionFuture::from(delay.map(sleep)).await;
                match probe_server(shared, server_index).await {
                    Ok(connection) => return connection,
                    Err(error) => tracing::warn!(server_index, %error, "server refused the connection"),
                }
                delay = Some(shared.settings().compute_lock_timeouts().server_probe_delay);
            }
        })
    });
    future::select_all(probes).await.0
}

/// Runs one registration after another until the client is closed.
pub(crate) async fn run_session(shared: Arc<Shared>, mut connection: LeaderConnection) {
    let mut recovery = FenceRecovery::default();
    loop {
        let mut committer = AbortOnDropHandle::new(tokio::spawn(run_commits(shared.clone())));
        let (hint_sender, leader_hints) = watch::channel(None);
        let fence_record = tokio::select! {
            biased;
            fence_record = run_registration(&shared, connection, leader_hints) => fence_record,
            never = maintain_connections(&shared, &hint_sender) => match never {},
            never = run_intent_appends(&shared) => match never {},
            never = report_store_stalls(&shared) => match never {},
            never = report_unreachable_stores(&shared) => match never {},
            never = recovery.run_replay(&shared) => match never {},
            // Without renewals the client is fenced, so its locks do not block the cluster.
            result = &mut committer => panic!("commit task ended (result={result:?})"),
        };
        // The commit task must not touch the state of the next registration.
        committer.abort();
        committer.await.ok();

        if recovery.handle_fence(&shared, fence_record) == Lifecycle::Closed {
            return;
        }
        Box::pin(wait_for_stores(&shared)).await;
        connection = find_leader(&shared, |_| None).await;
    }
}

/// Runs the streams of one client id. Returns when it is fenced.
async fn run_registration(
    shared: &Shared,
    mut connection: LeaderConnection,
    mut leader_hints: LeaderHints,
) -> FenceRecord {
    let mut failure_count = 0;
    loop {
        let start_time = Instant::now();
        let end =
            run_stream(shared, Box::pin(choose_route(shared, connection)).await, &mut leader_hints).await;
        shared.state.lock().close_stream();
        connection = match end {
            StreamEnd::Fenced(record) => return record,
            StreamEnd::Replaced(connection) => connection,
            StreamEnd::Disconnected => {
                let was_stable =
                    start_time.elapsed() > shared.settings().compute_lock_timeouts().stable_stream_duration;
                failure_count = if was_stable { 0 } else { failure_count + 1 };
                shared.sleep_before_retry(failure_count).await;
                find_leader(shared, |_| None).await
            }
        };
    }
}

impl Shared {
    /// Applies the answer to a report. Call it before the lease is renewed.
    fn finish_lock_reclaim(&self, lost_locks: &[AdvisoryLock]) {
        let program_locks =
            Vec::from_iter(lost_locks.iter().copied().filter(|lock| !lock.is_writeback_lock()));
        if let Some(listener) = self.get_listener().filter(|_| !program_locks.is_empty()) {
            listener.handle_lost_locks(&program_locks);
        }
        self.state.lock().advisory.finish_reclaim(lost_locks);
    }

    /// Call it before the replay can start.
    fn apply_rejoin_decision(&self, decision: RejoinDecision) {
        // A fence record acknowledges commits without their position, and a rollback causes no `Expired`.
        let has_earlier_fence =
            matches!(self.state.lock().process.last_fence_record, Some(FenceRecord::Expired { .. }));
        let has_lost_commits = decision == RejoinDecision::LostCommits
            || decision == RejoinDecision::Rollback && has_earlier_fence;
        if let Some(listener) = self.get_listener().filter(|_| has_lost_commits) {
            let last_sequence = self.state.lock().process.last_commit_sequence();
            listener.handle_lost_commits(last_sequence);
        }
        self.state.lock().process.is_replay_forbidden |= decision != RejoinDecision::Replay;
    }
}

async fn run_stream(
    shared: &Shared,
    connection: LeaderConnection,
    leader_hints: &mut LeaderHints,
) -> StreamEnd {
    let LeaderConnection { server_index, relay_index, sender, mut receiver, .. } = connection;
    let is_relayed = relay_index.is_some();
    shared.transport.leader_index().store(server_index, Ordering::Relaxed);
    let clock = &shared.transport.environment().clock;
    let open_time = clock.get_monotonic_time();
    shared.state.lock().open_stream(sender, shared.options.name.clone());

    let (lease, timeouts) = (shared.settings().lease, shared.settings().compute_lock_timeouts());
    let mut renewal_timer = std::pin::pin!(sleep(timeouts.renewal_period));
    let mut is_open = false;
    // `Open` counts as a renewal.
    let mut unanswered_renewal_count = 1;
    let mut search: Option<BoxFuture<'_, LeaderConnection>> = None;
    let mut relay_search: Option<BoxFuture<'_, LeaderConnection>> = None;
    let mut relay_timer = std::pin::pin!(sleep(timeouts.relay_check_period));
    let mut silent_check_count = 0;
    let mut progress_count = shared.blocks.get_write_progress_count();
    loop {
        tokio::select! {
            biased;
            () = &mut renewal_timer => {
                renewal_timer.as_mut().reset(Instant::now() + timeouts.renewal_period);
                if is_open && unanswered_renewal_count == 1 {
                    let peer_index = relay_index.map_or(server_index, |index| index as usize);
                    shared.transport.request_route_check(&shared.transport.server_addresses()[peer_index]);
                }
                if unanswered_renewal_count == 2 {
                    // The connection alone may be broken, so this server is probed too, before the lease expires.
                    // A leader that is processing every client's report gets longer.
                    let delay = if is_open { timeouts.silent_leader_probe_delay } else { timeouts.server_probe_delay };
                    search = Some(find_leader(shared, move |index| (index == server_index).then_some(delay)).boxed());
                }
                unanswered_renewal_count += 1;
                if is_open {
                    let mut state = shared.state.lock();
                    state.report_finished_rejoin();
                    state.maintain_credit();
                    state.return_idle_quota_credit();
                    state.release_idle_locks();
                    state.retire_idle_intent_segments();
                    state.get_use_protocol().maintain_uses();
                    let previous_count = std::mem::replace(&mut progress_count, shared.blocks.get_write_progress_count());
                    state.extend_revocations(progress_count > previous_count);
                    state.log_overdue_revocation();
                    let silent = state.shards.finish_period(unanswered_renewal_count == 1, |host| {
                        shared.transport.request_route_check(host.get_address(shared.transport.server_addresses()));
                    });
                    silent.into_iter().for_each(|host_id| state.send(ClientMessage::HostUnreachable(host_id)));
                    state.send(ClientMessage::RenewLease { sent_at: clock.get_monotonic_time() });
                }
            }
            message = receiver.receive() => {
                if std::mem::take(&mut silent_check_count) >= SILENT_RELAY_CHECKS {
                    relay_search = None;
                }
                if let Ok(ServerMessage::Opened { lost_locks, rejoin_decision, .. }) = &message {
                    shared.apply_rejoin_decision(*rejoin_decision);
                    shared.finish_lock_reclaim(lost_locks);
                }
                let mut state = shared.state.lock();
                match message {
                    Ok(ServerMessage::RelayHeartbeat) => {}
                    // The next renewal starts the search again.
                    Ok(ServerMessage::ReceiveProgress) => {
                        (unanswered_renewal_count, search) = (unanswered_renewal_count.min(2), None);
                    }
                    Ok(ServerMessage::Opened { client_id, raft_index, leader_time, position, .. }) => {
                        state.process.last_position = Some(position);
                        state.process.last_client_id = Some(client_id);
                        shared.blocks.set_generation_nonce(position.generation_nonce);
                        tracing::debug!(%client_id, server_index, "session opened");
                        (is_open, unanswered_renewal_count, search) = (true, 0, None);
                        state.session.set_client_id(client_id);
                        state.shards.observe_raft_index(raft_index);
                        state.renew_lease(open_time, leader_time);
                        // Renewals carry idle releases, which clients that connected together would send in bursts.
                        let delay = stagger_first_period(client_id, timeouts.renewal_period);
                        renewal_timer.as_mut().reset(Instant::now() + delay);
                    }
                    Ok(ServerMessage::LeaseRenewed { sent_at, leader_time }) => {
                        (unanswered_renewal_count, search) = (0, None);
                        state.renew_lease(sent_at, leader_time);
                    }
                    Ok(ServerMessage::Ready) => {
                        let delay = choose_delay(shared, lease);
                        relay_search = is_relayed.then(|| find_leader(shared, move |_| Some(delay)).boxed());
                    }
                    Ok(ServerMessage::ReadyForRelay { relay_indexes }) => {
                        let needs_move = relay_index.is_none_or(|index| !relay_indexes.contains(&index));
                        relay_search = needs_move.then(|| find_relay(shared, server_index, relay_indexes).boxed());
                    }
                    Ok(ServerMessage::UnknownPosition) => {
                        tracing::error!("the cluster was restored to an earlier state; restart this client");
                        state.process.lease.end_after_fence();
                        state.advance_lifecycle(Lifecycle::Unregistering);
                        return StreamEnd::Fenced(FenceRecord::Forgotten);
                    }
                    Ok(ServerMessage::Fenced(record)) => {
                        state.process.lease.end_after_fence();
                        return StreamEnd::Fenced(record);
                    }
                    end @ (Ok(ServerMessage::NotLeader { .. }) | Err(_)) => {
                        tracing::info!(server_index, ?end, "stream to the leader ended");
                        return StreamEnd::Disconnected;
                    }
                    Ok(message) => state.apply_message(message),
                }
            }
            () = &mut relay_timer, if is_relayed => {
                relay_timer.as_mut().reset(Instant::now() + timeouts.relay_check_period);
                silent_check_count += 1;
                if silent_check_count == SILENT_RELAY_CHECKS {
                    relay_search = Some(find_leader(shared, |_| None).boxed());
                }
            }
            Ok(()) = leader_hints.changed() => {
                if leader_hints.borrow().is_some_and(|index| index as usize != server_index) {
                    search = Some(find_leader(shared, move |index| (index == server_index).then_some(timeouts.server_probe_delay)).boxed());
                }
            }
            Some(connection) = OptionFuture::from(search.as_mut()) => return StreamEnd::Replaced(connection),
            Some(connection) = OptionFuture::from(relay_search.as_mut()) => return StreamEnd::Replaced(connection),
        }
    }
}
