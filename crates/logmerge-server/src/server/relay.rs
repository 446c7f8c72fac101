//! Carries the sessions of many clients from a follower to the leader on one connection, which reduces the leader's
//! packets and system calls (`relay_sessions`).
//!
//! A relay holds no state and changes no message. To both ends it is a connection that may be slow or may break.

use std::sync::Arc;

use logmerge_rpc::messages::{ClientMessage, ServerMessage};
use logmerge_rpc::{Incoming, MultiplexedConnection, Multiplexer, RpcError, Service, resume_panic};
use logmerge_runtime::{Environment, TaskThread};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Node;
use crate::session::receive_progress::ProgressTimer;

struct RelayConnection {
    leader_index: u32,
    multiplexer: Arc<Multiplexer<ClientMessage, ServerMessage>>,
    _task: AbortOnDropHandle<()>,
}

pub(super) struct RelayThread {
    connection: tokio::sync::Mutex<Option<RelayConnection>>,
    pub thread: TaskThread,
}

impl From<TaskThread> for RelayThread {
    fn from(thread: TaskThread) -> Self {
        Self { connection: Default::default(), thread }
    }
}

impl Node {
    async fn connect_to_leader(
        self: &Arc<Self>,
        relay: &RelayThread,
    ) -> Result<Arc<Multiplexer<ClientMessage, ServerMessage>>, RpcError> {
        let mut current = relay.connection.lock().await;
        let leader_index = self
            .replica
            .get_leader_hint()
            .ok_or_else(|| RpcError::Disconnected("no leader is known".into()))?;
        if let Some(current) = current
            .as_ref()
            .filter(|current| current.leader_index == leader_index && !current.multiplexer.is_closed())
        {
            return Ok(current.multiplexer.clone());
        }
        let address = &self.transport.server_addresses()[leader_index as usize];
        let connection = MultiplexedConnection::new(self.transport.connect(address, Service::Relay).await?);
        let multiplexer = connection.multiplexer.clone();
        let (environment, node) = (self.transport.environment().clone(), Arc::downgrade(self));
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            // A leader that has lost power closes no connection.
            let wait_for_leader_change = async {
                while node.upgrade().and_then(|node| node.replica.get_leader_hint()) == Some(leader_index) {
                    sleep(environment.settings.lease / 200).await;
                }
            };
            tokio::select! {
                biased;
                _ = connection.run(&environment, drop) => {}
                () = wait_for_leader_change => {}
            }
        }));
        *current = Some(RelayConnection { leader_index, multiplexer: multiplexer.clone(), _task: task });
        Ok(multiplexer)
    }

    /// The follower's side. Returns why the session ended.
    pub(super) async fn relay_session(
        self: &Arc<Self>,
        incoming: Incoming,
        relay: &RelayThread,
    ) -> Result<std::convert::Infallible, RpcError> {
        let heartbeat_interval = self.transport.environment().settings.lease.min(incoming.peer_lease) / 100;
        let mut progress_timer = ProgressTimer::new(incoming.peer_lease);
        let (client_sender, mut client_receiver) = incoming.into_channel::<ServerMessage, ClientMessage>();
        let timeout = self.transport.environment().settings.lease / 2;
        let multiplexer =
            tokio::time::timeout(timeout, self.connect_to_leader(relay)).await.map_err(|_| {
                RpcError::TimedOut(format!("connect to the leader timed out (timeout={timeout:?})"))
            })??;
        let (leader_sender, mut leader_receiver) = multiplexer.open_stream()?;
        let Environment { metrics, .. } = self.transport.environment();
        let commit_seconds = metrics
            .register_histogram("relayed_commit_seconds", "Time from a commit to its outcome, at a relay");
        let mut heartbeat_timer = tokio::time::interval(heartbeat_interval);
        heartbeat_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        client_sender.send(&leader_receiver.receive().await?)?;
        let (mut is_idle, mut commit_time) = (false, Instant::now());
        loop {
            let report_progress =
                || progress_timer.run_if_due(|| _ = client_sender.send(&ServerMessage::ReceiveProgress));
            tokio::select! {
                biased;
                message = leader_receiver.receive() => {
                    if let Ok(ServerMessage::Committed { .. }) = message {
                        commit_seconds.record_duration(commit_time.elapsed());
                    }
                    is_idle = false;
                    client_sender.send(&message?)?;
                }
                message = client_receiver.receive_with_progress(report_progress) => {
                    progress_timer.restart();
                    if let Ok(ClientMessage::Commit { .. }) = message {
                        commit_time = Instant::now();
                    }
                    leader_sender.send(&message?)?;
                }
                _ = heartbeat_timer.tick() => {
                    // Without heartbeats, the clients of a relay that is cut off from the leader look for another route.
                    if is_idle && !self.replica.is_leader_silent() {
                        client_sender.send(&ServerMessage::RelayHeartbeat)?;
                    }
                    is_idle = !is_idle;
                }
            }
        }
    }

    /// The leader's side.
    pub(super) async fn serve_relayed_sessions(self: Arc<Self>, incoming: Incoming) {
        let (connection, mut sessions) =
            (MultiplexedConnection::new(incoming.into_channel()), JoinSet::new());
        let accept_stream = |(sender, receiver)| {
            std::iter::from_fn(|| sessions.try_join_next()).for_each(resume_panic);
            let node = self.clone();
            sessions.spawn(async move { node.serve_session(sender, receiver).await });
        };
        let Err(error) = connection.run(self.transport.environment(), accept_stream).await;
        tracing::debug!(%error, "relay connection ended");
    }
}
