//! Keeps a connection to each host of the shard map.
//!
//! There are no heartbeats. The leader notices a failed host and sends a new map. The client pings a host only when one of them
//! waits for the other or another host is silent, and tells the leader of a host that it reaches on no route while it reaches the leader.

use std::convert::Infallible;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use logmerge_rpc::messages::{ClientHostMessage, ClientMessage, HostId, HostSpec, ServerHostMessage};
use logmerge_rpc::{Receiver, Sender, Service, Transport};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::client::Shared;
use crate::session::stream::queue_or_close;
use crate::state::State;

/// Periods between lease renewals after which an unanswered ping causes a check of the route. The first may be short.
const ROUTE_CHECK_PERIODS: u32 = 2;
/// Periods between lease renewals after which an unanswered ping ends its connection, and is reported to the leader.
const PING_TIMEOUT_PERIODS: u32 = 3;

/// With this many messages from a host in one period, deferred messages will soon share the packet of another.
const BUSY_MESSAGE_COUNT: u32 = 4;

pub(super) struct Host {
    spec: HostSpec,
    /// Dropping it ends `serve_host`. `None` until that has started.
    task_guard: Option<DropGuard>,
    sender: Option<Sender<ClientHostMessage>>,
    /// The messages that have arrived in this period.
    received_count: u32,
    /// The periods since the connection's unanswered ping.
    ping_age: Option<u32>,
    /// Consecutive periods in which the leader has answered and this host has not.
    unreachable_period_count: u32,
}

impl Host {
    pub fn new(spec: HostSpec) -> Self {
        Self {
            spec,
            task_guard: None,
            sender: None,
            received_count: 0,
            ping_age: None,
            unreachable_period_count: 0,
        }
    }

    pub fn get_sender(&self) -> Option<Sender<ClientHostMessage>> {
        self.sender.clone()
    }

    fn is_silent(&self) -> bool {
        self.sender.is_none() || self.ping_age.is_some()
    }

    fn send_ping(&mut self) {
        if let Some(sender) = self.sender.as_ref().filter(|_| self.ping_age.is_none()) {
            self.ping_age = Some(0);
            queue_or_close(sender, &ClientHostMessage::Ping, false);
        }
    }
}

impl State {
    pub fn ping_host(&mut self, host_id: HostId) {
        self.shards.hosts.entry(host_id).and_modify(Host::send_ping);
    }

    /// Call it last before each lease renewal. Sends the deferred messages, and checks the silent hosts.
    pub fn finish_shard_period(&mut self, transport: &Transport, has_leader_answered: bool) {
        self.report_grant_counts();
        let (host_count, mut unreachable_ids) = (self.shards.hosts.len(), Vec::new());
        // One fault often affects several hosts. Detecting them in turn would move the shards from each to the next.
        let has_silent_host = self.shards.hosts.values().any(Host::is_silent);
        for (&host_id, host) in &mut self.shards.hosts {
            let is_unreachable = has_leader_answered && host.is_silent();
            host.unreachable_period_count =
                if is_unreachable { host.unreachable_period_count + 1 } else { 0 };
            unreachable_ids.extend((host.unreachable_period_count > PING_TIMEOUT_PERIODS).then_some(host_id));
            if host.unreachable_period_count == PING_TIMEOUT_PERIODS + 1 {
                tracing::warn!(
                    address = host.spec.address,
                    "a server with lock shards is unreachable, and calls that need its locks wait"
                );
            }
            host.ping_age = host.ping_age.map(|age| age + 1);
            if host.ping_age == Some(ROUTE_CHECK_PERIODS) {
                transport.request_route_check(host.spec.get_address(transport.server_addresses()));
            }
            let mut streams = self.shards.streams.values().filter(|stream| stream.host_id == host_id);
            let received_count = std::mem::take(&mut host.received_count);
            if received_count == 0 && (has_silent_host || streams.any(|stream| !stream.requests.is_empty())) {
                // The silent host was pinged a period earlier, and both are reported together.
                if has_silent_host && has_leader_answered && !host.is_silent() {
                    host.unreachable_period_count = 1;
                }
                host.send_ping();
            }
            match &host.sender {
                Some(sender) if host.ping_age >= Some(PING_TIMEOUT_PERIODS) => sender.close(),
                Some(sender) if host_count == 1 || received_count < BUSY_MESSAGE_COUNT => {
                    sender.flush_deferred()
                }
                _ => {}
            }
        }
        unreachable_ids.into_iter().for_each(|host_id| self.send(ClientMessage::HostUnreachable(host_id)));
    }
}

/// Runs the connections of one client id. `leader_hints` gets the server index of each new leader that a host announces.
pub(crate) async fn maintain_connections(
    shared: &Shared,
    leader_hints: &watch::Sender<Option<u32>>,
) -> Infallible {
    let maintenance_due = shared.state.lock().shards.maintenance_due.clone();
    let mut connections = FuturesUnordered::new();
    loop {
        let next_pin_timeout = {
            let mut state = shared.state.lock();
            for host in state.shards.hosts.values_mut().filter(|host| host.task_guard.is_none()) {
                let token = CancellationToken::new();
                host.task_guard = Some(token.clone().drop_guard());
                connections.push(token.clone().run_until_cancelled_owned(serve_host(
                    shared,
                    host.spec.clone(),
                    token,
                    leader_hints,
                )));
            }
            state.end_overdue_pins()
        };
        tokio::select! {
            biased;
            () = maintenance_due.notified() => {}
            Some(()) = OptionFuture::from(next_pin_timeout.map(sleep)) => {}
            Some(_) = connections.next() => {}
        }
    }
}

/// Attempts overlap, so that one which hangs does not outlast the end of a partition.
async fn connect_to_host(
    shared: &Shared,
    spec: &HostSpec,
) -> (Sender<ClientHostMessage>, Receiver<ServerHostMessage>) {
    let address = spec.get_address(shared.transport.server_addresses());
    let (mut attempts, mut failure_count) = (FuturesUnordered::new(), 0);
    loop {
        attempts.push(shared.transport.connect(address, Service::Shards));
        match tokio::time::timeout(shared.settings().lease / 10, attempts.select_next_some()).await {
            Ok(Ok(connection)) => return connection,
            Ok(Err(error)) => {
                tracing::debug!(address, %error, "connect to shard host failed");
                failure_count += 1;
                shared.sleep_before_retry(failure_count).await;
            }
            Err(_) => {}
        }
    }
}

/// `token` is cancelled, under the state lock, when the host leaves the map.
async fn serve_host(
    shared: &Shared,
    spec: HostSpec,
    token: CancellationToken,
    leader_hints: &watch::Sender<Option<u32>>,
) -> Option<Infallible> {
    let lock_state = || Some(shared.state.lock()).filter(|_| !token.is_cancelled());
    let mut failure_count = 0;
    loop {
        let (sender, mut receiver) = connect_to_host(shared, &spec).await;
        {
            let mut state = lock_state()?;
            let host = state.shards.hosts.get_mut(&spec.id)?;
            (host.sender, host.ping_age) = (Some(sender), None);
            state.open_shard_streams();
            state.ping_host(spec.id);
        }
        let error = loop {
            let result = receiver.receive().await;
            let mut state = lock_state()?;
            match result {
                Ok(ServerHostMessage::Shard { shard_id, message, position }) => {
                    if let Some(position) = position {
                        state.process.observe_position(position);
                    }
                    state.apply_shard_message(shard_id, message)
                }
                Ok(ServerHostMessage::Pong) => failure_count = 0,
                Ok(ServerHostMessage::LeaderChanged { server_index }) => {
                    _ = leader_hints.send_replace(Some(server_index))
                }
                Err(error) => {
                    state.shards.hosts.get_mut(&spec.id)?.sender = None;
                    state.close_shard_streams(|_, stream| stream.host_id == spec.id);
                    break error;
                }
            }
            let host = state.shards.hosts.get_mut(&spec.id)?;
            host.received_count = host.received_count.saturating_add(1);
            (host.ping_age, host.unreachable_period_count) = (None, 0);
        };
        tracing::info!(address = spec.address, %error, "connection to a shard host ended");
        shared.sleep_before_retry(failure_count).await;
        failure_count += 1;
    }
}
