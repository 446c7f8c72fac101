//! The connections to the hosts of the shard map.
//!
//! There are no heartbeats. The leader notices a failed host and sends a new map. The client pings a host only when one of them
//! waits for the other or another host is silent, and tells the leader of a host that it reaches on no route while it reaches the leader.

use logmerge_rpc::Sender;
use logmerge_rpc::messages::{ClientHostMessage, HostId, HostSpec};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Shards;
use crate::delivery::{Delivery, queue_or_close};

/// Periods between lease renewals after which an unanswered ping causes a check of the route. The first may be short.
const ROUTE_CHECK_PERIODS: u32 = 2;
/// Periods between lease renewals after which an unanswered ping ends its connection, and is reported to the leader.
const PING_TIMEOUT_PERIODS: u32 = 3;

/// With this many messages from a host in one period, deferred messages will soon share the packet of another.
const BUSY_MESSAGE_COUNT: u32 = 4;

pub(crate) struct Host {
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

    pub fn set_sender(&mut self, sender: Sender<ClientHostMessage>) {
        (self.sender, self.ping_age) = (Some(sender), None);
    }

    pub fn remove_sender(&mut self) {
        self.sender = None;
    }

    pub fn record_message(&mut self) {
        self.received_count = self.received_count.saturating_add(1);
        (self.ping_age, self.unreachable_period_count) = (None, 0);
    }

    fn is_silent(&self) -> bool {
        self.sender.is_none() || self.ping_age.is_some()
    }

    fn send_ping(&mut self) {
        if let Some(sender) = self.sender.as_ref().filter(|_| self.ping_age.is_none()) {
            self.ping_age = Some(0);
            queue_or_close(sender, &ClientHostMessage::Ping, Delivery::Immediate);
        }
    }
}

impl Shards {
    pub fn get_host_mut(&mut self, host_id: HostId) -> Option<&mut Host> {
        self.hosts.get_mut(&host_id)
    }

    /// Returns the hosts that have no task, each with the token that ends it.
    pub fn start_host_tasks(&mut self) -> Vec<(HostSpec, CancellationToken)> {
        let start_task = |host: &mut Host| {
            let token = CancellationToken::new();
            host.task_guard = Some(token.clone().drop_guard());
            (host.spec.clone(), token)
        };
        self.hosts.values_mut().filter(|host| host.task_guard.is_none()).map(start_task).collect()
    }

    pub fn ping_host(&mut self, host_id: HostId) {
        self.hosts.entry(host_id).and_modify(Host::send_ping);
    }

    /// Call it last before each lease renewal. Sends the deferred messages, and checks the silent hosts. Returns those
    /// that must be reported to the leader.
    pub fn finish_period(
        &mut self,
        has_leader_answered: bool,
        check_route: impl Fn(&HostSpec),
    ) -> Vec<HostId> {
        self.report_grant_counts();
        let (host_count, mut unreachable_ids) = (self.hosts.len(), Vec::new());
        // One fault often affects several hosts. Detecting them in turn would move the shards from each to the next.
        let has_silent_host = self.hosts.values().any(Host::is_silent);
        for (&host_id, host) in &mut self.hosts {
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
                check_route(&host.spec);
            }
            let mut streams = self.streams.values().filter(|stream| stream.host_id == host_id);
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
        unreachable_ids
    }
}
