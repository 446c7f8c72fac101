//! What voters and shard servers have in common.

use std::sync::Arc;

use logmerge_rpc::messages::{ServerError, ServerId, ServerProbe, ServerProbeAnswer, ShardLoad};
use logmerge_rpc::{Forwarder, Incoming, Transport};
use logmerge_runtime::{Counter, Gauge, Metrics};
use logmerge_state::HostState;

use super::HostStateReader;

/// The figures of [`ShardLoad`], which a server's lock shards keep current.
pub(crate) struct ShardLoadCounters {
    pub shard_count: Gauge,
    pub client_count: Gauge,
    pub lock_range_count: Gauge,
    pub message_count: Counter,
}

impl ShardLoadCounters {
    fn register(metrics: &Metrics) -> Self {
        Self {
            shard_count: metrics.register_metric("shard_count", "Lock shards on this server"),
            client_count: metrics
                .register_metric("shard_clients", "Clients connected to this server's lock shards"),
            lock_range_count: metrics
                .register_metric("shard_lock_ranges", "Lock ranges in this server's shards"),
            message_count: metrics
                .register_metric("shard_messages", "Client messages to this server's lock shards"),
        }
    }

    pub fn get_load(&self) -> ShardLoad {
        let [shards, clients, lock_ranges] = [&self.shard_count, &self.client_count, &self.lock_range_count]
            .map(|gauge| gauge.get().max(0) as u64);
        ShardLoad { shards, clients, lock_ranges, messages: self.message_count.get() }
    }
}

#[derive(Clone)]
pub(crate) struct ServerContext {
    pub transport: Transport,
    pub server_id: ServerId,
    pub state: HostStateReader,
    pub load: Arc<ShardLoadCounters>,
    forwarder: Arc<Forwarder>,
    get_leader_index: Arc<dyn Fn() -> Option<u32> + Send + Sync>,
}

impl ServerContext {
    pub(super) fn new(
        transport: Transport,
        server_id: ServerId,
        state: HostStateReader,
        get_leader_index: impl Fn() -> Option<u32> + Send + Sync + 'static,
    ) -> Self {
        let load = Arc::new(ShardLoadCounters::register(&transport.environment().metrics));
        let forwarder = Arc::new(Forwarder::new(transport.clone()));
        Self { transport, server_id, state, load, forwarder, get_leader_index: Arc::new(get_leader_index) }
    }

    /// Returns the server index of the last known leader.
    pub fn get_leader_index(&self) -> Option<u32> {
        (self.get_leader_index)()
    }

    pub(super) async fn serve_tunnel(&self, incoming: Incoming) {
        let list_addresses = |state: &dyn HostState| {
            state.shard_servers().iter_servers().map(|(_, address)| address.to_owned()).collect()
        };
        self.forwarder.serve_tunnel(incoming, self.state.read_async(list_addresses).await).await;
    }

    pub(super) fn check_probe(&self, probe: &ServerProbe) -> Result<(), ServerError> {
        if probe.server_id != self.server_id {
            return Err(ServerError::Rejected(format!(
                "another server has this address (expected={}, actual={})",
                probe.server_id, self.server_id
            )));
        }
        Ok(())
    }

    pub(super) async fn answer_probe(&self, probe: &ServerProbe) -> ServerProbeAnswer {
        let max_wait = probe.max_wait.min(self.transport.environment().settings.lease);
        let _ = tokio::time::timeout(max_wait, self.state.wait_for_index(probe.applied_index)).await;
        ServerProbeAnswer {
            applied_index: self.state.applied_index(),
            is_draining: false,
            load: self.load.get_load(),
        }
    }
}
