//! An in-process cluster of real servers, stores and workers, on a simulated network and simulated disks.
//!
//! Use it with `#[tokio::test(start_paused = true)]`, so that timeouts take no real time. Hosts are named
//! `server-0`, `shard-server-0`, `store-0`, `worker-0`, `client-0` and so on, and `admin`. Set `RUST_LOG` to see the nodes' logs.
//! Every method panics on failure. A test that pauses nodes runs under a [`Scheduler`] instead.

mod null_crypto;
mod scheduler;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::FutureExt;
use logmerge_format::{StoreId, Version};
use logmerge_merge::Worker;
use logmerge_raft::Leadership;
use logmerge_rpc::messages::{ClusterStatus, ServerRequest, ServerResponse, StoreMembership, UpgradeStatus};
use logmerge_rpc::{ClusterCredentials, Credentials, Role, RpcError, ServerClient, Transport};
use logmerge_runtime::simulated::{SimulatedDisk, SimulatedNetwork};
use logmerge_runtime::{ByteSize, ClusterConfig, ClusterId, Metrics, Settings, StoreConfig};
pub use logmerge_server::HostState;
use logmerge_server::{ClusterState, Command, Server, ServerFailure, ShardServer, ShardServerState};
use logmerge_store::{StoreNode, StoreOptions};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing_subscriber::EnvFilter;

pub use self::scheduler::Scheduler;

/// The number of leases after which a request or a wait fails.
const TIMEOUT_LEASES: u32 = 30;
const PORT: u16 = 7000;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub seed: u64,
    pub server_count: u32,
    pub shard_server_count: u32,
    pub store_count: u32,
    /// Further stores, which are not configured or started. `start_node` adds one to the cluster.
    pub spare_store_count: u32,
    pub worker_count: u32,
    pub store_capacity: ByteSize,
    pub settings: Settings,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            seed: 1,
            server_count: 3,
            shard_server_count: 0,
            store_count: 3,
            spare_store_count: 0,
            worker_count: 2,
            store_capacity: ByteSize::gib(4),
            settings: Settings::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeId {
    Server(u32),
    Store(u32),
    Worker(u32),
    ShardServer(u32),
}

impl NodeId {
    pub fn to_host(self) -> String {
        match self {
            Self::Server(index) => format!("server-{index}"),
            Self::Store(index) => format!("store-{index}"),
            Self::Worker(index) => format!("worker-{index}"),
            Self::ShardServer(index) => format!("shard-server-{index}"),
        }
    }

    pub fn to_address(self) -> String {
        format!("{}:{PORT}", self.to_host())
    }
}

/// A running node, which stops when dropped.
enum Process {
    Server(Server),
    ShardServer(ShardServer),
    Store(StoreNode),
    Worker { _worker: Worker },
}

async fn start_process(
    node: NodeId,
    transport: Transport,
    disk: Option<SimulatedDisk>,
    capacity_bytes: u64,
) -> Process {
    let open_disk = || Arc::new(disk.expect("servers and stores have disks"));
    match node {
        NodeId::Server(index) => {
            Process::Server(Server::start(transport, open_disk(), index).await.expect("start server"))
        }
        NodeId::ShardServer(_) => Process::ShardServer(
            ShardServer::start(transport, node.to_address()).await.expect("start shard server"),
        ),
        NodeId::Store(index) => {
            let options =
                StoreOptions { store_id: StoreId(index), address: node.to_address(), capacity_bytes };
            Process::Store(StoreNode::start(transport, open_disk(), options).await.expect("start store"))
        }
        NodeId::Worker(_) => Process::Worker { _worker: Worker::start(transport, node.to_host()) },
    }
}

struct TransportFactory {
    config: Arc<ClusterConfig>,
    /// By role.
    credentials: [Credentials; Role::ALL.len()],
    network: SimulatedNetwork,
    /// Called for each new process.
    generate_settings: Mutex<Box<dyn FnMut() -> Settings + Send>>,
    /// Of every process that was started.
    metrics: Mutex<Vec<Arc<Metrics>>>,
}

impl TransportFactory {
    fn create_transport(&self, host: &str, role: Role) -> Transport {
        let mut settings = self.generate_settings.lock()();
        if role == Role::Admin {
            settings.max_version = Version::LATEST;
        }
        let environment = self.network.create_environment(host, settings);
        self.metrics.lock().push(environment.metrics.clone());
        Transport::new(environment, self.config.clone(), self.credentials[role as usize].clone())
    }
}

pub struct TestCluster {
    factory: TransportFactory,
    scheduler: Option<Scheduler>,
    admin_client: ServerClient,
    disks: BTreeMap<NodeId, SimulatedDisk>,
    processes: Mutex<BTreeMap<NodeId, (Process, Transport)>>,
    store_capacity: Mutex<ByteSize>,
    client_count: AtomicU32,
}

impl TestCluster {
    /// Starts three servers, three stores and two workers, and waits until the cluster is healthy.
    pub async fn start(settings: Settings) -> Self {
        Self::start_with_options(ClusterOptions { settings, ..ClusterOptions::default() }).await
    }

    pub async fn start_with_options(options: ClusterOptions) -> Self {
        Self::start_nodes(SimulatedNetwork::new(options.seed), options, None).await
    }

    /// Runs each node in the process of `scheduler` that has the name of the node's host.
    pub async fn start_with_scheduler(options: ClusterOptions, scheduler: Scheduler) -> Self {
        let network = SimulatedNetwork::with_time_source(options.seed, scheduler.create_time_source());
        Self::start_nodes(network, options, Some(scheduler)).await
    }

    async fn start_nodes(
        network: SimulatedNetwork,
        options: ClusterOptions,
        scheduler: Option<Scheduler>,
    ) -> Self {
        // Only the first cluster of a process can install the subscriber.
        let _ = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::from_default_env())
            .with_test_writer()
            .try_init();
        let servers = (0..options.server_count).map(NodeId::Server);
        let stores = (0..options.store_count).map(NodeId::Store);
        let workers = (0..options.worker_count).map(NodeId::Worker);
        let shard_servers = (0..options.shard_server_count).map(NodeId::ShardServer);
        let spare_stores: Vec<_> =
            (options.store_count..).take(options.spare_store_count as usize).map(NodeId::Store).collect();
        let config = ClusterConfig::new(
            ClusterId(options.seed),
            servers.clone().map(NodeId::to_address).collect(),
            stores.clone().map(|node| StoreConfig::new(node.to_address(), options.store_capacity)).collect(),
            options.settings.clone(),
        );
        let credentials = ClusterCredentials::generate(config.cluster_id);
        let factory = TransportFactory {
            credentials: Role::ALL.map(|role| match scheduler {
                Some(_) => credentials
                    .get_credentials_with_provider(role, null_crypto::disable_public_key_algorithms),
                None => credentials.get_credentials(role),
            }),
            generate_settings: Mutex::new(Box::new(move || options.settings.clone())),
            config: Arc::new(config),
            network,
            metrics: Mutex::default(),
        };
        let disks = (0..).map(|index| SimulatedDisk::new(options.seed.rotate_left(16) ^ index));
        let cluster = Self {
            admin_client: ServerClient::new(factory.create_transport("admin", Role::Admin)),
            factory,
            scheduler,
            disks: servers
                .chain(stores)
                .chain(workers)
                .chain(spare_stores.clone())
                .chain(shard_servers)
                .zip(disks)
                .collect(),
            processes: Mutex::default(),
            store_capacity: Mutex::new(options.store_capacity),
            client_count: AtomicU32::new(0),
        };
        for node in cluster.list_nodes().into_iter().filter(|node| !spare_stores.contains(node)) {
            if let NodeId::Server(index) = node {
                Server::format(cluster.config(), Arc::new(cluster.get_disk(node).clone()), index)
                    .expect("format server");
            }
            cluster.start_node(node).await;
        }
        cluster.wait_until_healthy().await;
        cluster
    }

    pub fn config(&self) -> &ClusterConfig {
        &self.factory.config
    }

    pub fn network(&self) -> &SimulatedNetwork {
        &self.factory.network
    }

    /// Stopped nodes included.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.disks.keys().copied().collect()
    }

    pub fn get_disk(&self, node: NodeId) -> &SimulatedDisk {
        &self.disks[&node]
    }

    /// Returns the transport of a running node, whose environment has the node's metrics.
    pub fn get_transport(&self, node: NodeId) -> Transport {
        self.processes.lock()[&node].1.clone()
    }

    /// Returns the transport of a new process on `host`.
    pub fn create_transport(&self, host: &str, role: Role) -> Transport {
        self.factory.create_transport(host, role)
    }

    /// Returns a transport on a new host: `client-0`, then `client-1` and so on.
    pub fn create_client_transport(&self) -> Transport {
        self.create_transport(
            &format!("client-{}", self.client_count.fetch_add(1, Ordering::Relaxed)),
            Role::Client,
        )
    }

    /// Returns each counter's sum over all processes, those that have ended included.
    pub fn sum_counters(&self) -> BTreeMap<&'static str, u64> {
        let mut sums = BTreeMap::new();
        for (name, value) in self.factory.metrics.lock().iter().flat_map(|metrics| metrics.list_counters()) {
            *sums.entry(name).or_default() += value;
        }
        sums
    }

    /// Each process that starts from now on gets its settings from `generate_settings`, as with `--set`.
    pub fn override_settings(&self, generate_settings: impl FnMut() -> Settings + Send + 'static) {
        *self.factory.generate_settings.lock() = Box::new(generate_settings);
    }

    /// Applies to each store from its next start.
    pub fn set_store_capacity(&self, capacity: ByteSize) {
        *self.store_capacity.lock() = capacity;
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.processes.lock().contains_key(&node)
    }

    /// Returns once the node listens. A worker or a shard server may have any index.
    pub async fn start_node(&self, node: NodeId) {
        assert!(!self.is_running(node), "node is already running (node={node:?})");
        let role = match node {
            NodeId::Server(_) | NodeId::ShardServer(_) => Role::Server,
            NodeId::Store(_) => Role::Store,
            NodeId::Worker(_) => Role::Worker,
        };
        let transport = self.create_transport(&node.to_host(), role);
        let start = start_process(
            node,
            transport.clone(),
            self.disks.get(&node).cloned(),
            self.store_capacity.lock().as_u64(),
        )
        .boxed();
        let process = match &self.scheduler {
            Some(scheduler) => scheduler.run_task(&node.to_host(), start).await,
            None => start.await,
        };
        self.processes.lock().insert(node, (process, transport));
    }

    /// Kills the node: its connections are reset and its disk loses a random part of the unsynced writes.
    pub async fn stop_node(&self, node: NodeId) {
        self.network().reset_connections(&node.to_host());
        self.kill_node(node);
        self.disks.get(&node).inspect(|disk| disk.lose_power());
        // The runtime drops the aborted tasks, which releases the node's address.
        sleep(self.config().settings.lease / 1000).await;
    }

    /// Ends the node's process, and loses no write and no byte in transit. The node can start again after a sleep.
    pub fn kill_node(&self, node: NodeId) {
        self.disks.get(&node).inspect(|disk| disk.close_files());
        let process = self.processes.lock().remove(&node);
        assert!(process.is_some(), "node is not running (node={node:?})");
        if let Some(scheduler) = &self.scheduler {
            self.network().close_streams(&node.to_host());
            scheduler.kill_process(&node.to_host());
        }
    }

    /// Stops a shard server as SIGTERM does.
    pub async fn drain_shard_server(&self, index: u32) {
        let node = NodeId::ShardServer(index);
        let process = self.processes.lock().remove(&node);
        let Some((Process::ShardServer(server), _)) = process else {
            panic!("node is not running (node={node:?})")
        };
        match &self.scheduler {
            Some(scheduler) => {
                scheduler.run_task(&node.to_host(), server.shutdown().boxed()).await;
                scheduler.kill_process(&node.to_host());
            }
            None => server.shutdown().await,
        }
    }

    pub async fn restart_node(&self, node: NodeId) {
        self.stop_node(node).await;
        self.start_node(node).await;
    }

    /// Sends `request` to the leader as an administrator.
    pub async fn call_leader(&self, request: ServerRequest) -> ServerResponse {
        let result = self.try_call_leader(request.clone()).await;
        result.unwrap_or_else(|error| panic!("request failed (request={request:?}): {error}"))
    }

    pub async fn try_call_leader(&self, request: ServerRequest) -> Result<ServerResponse, RpcError> {
        self.admin_client.call_with_timeout(request, self.config().settings.lease * TIMEOUT_LEASES).await
    }

    pub async fn get_upgrade_status(&self) -> UpgradeStatus {
        match self.call_leader(ServerRequest::GetUpgradeStatus).await {
            ServerResponse::UpgradeStatus(status) => status,
            response => panic!("unexpected response to GetUpgradeStatus (response={response:?})"),
        }
    }

    /// Returns the leader's refusal, if any.
    pub async fn finalize_upgrade(&self) -> Result<(), RpcError> {
        self.try_call_leader(ServerRequest::FinalizeUpgrade(Version::LATEST)).await.map(drop)
    }

    pub async fn get_status(&self) -> ClusterStatus {
        match self.call_leader(ServerRequest::GetUnverifiedStatus).await {
            ServerResponse::Status(status) => *status,
            response => panic!("unexpected response to GetStatus (response={response:?})"),
        }
    }

    /// Returns the first status that satisfies `condition`.
    pub async fn wait_for_status(&self, condition: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        let lease = self.config().settings.lease;
        let deadline = Instant::now() + lease * TIMEOUT_LEASES;
        loop {
            let status = self.get_status().await;
            if condition(&status) {
                return status;
            }
            assert!(
                Instant::now() < deadline,
                "timed out waiting for a status condition (status={status:#?})"
            );
            sleep(lease / 100).await;
        }
    }

    /// Returns when the leader needs no recount.
    pub async fn wait_for_exact_usage(&self) {
        let lease = self.config().settings.lease;
        let deadline = Instant::now() + lease * TIMEOUT_LEASES;
        while !self.get_leader_state().await.is_usage_exact() {
            assert!(Instant::now() < deadline, "timed out waiting for a recount of usage");
            sleep(lease / 100).await;
        }
    }

    pub async fn wait_until_healthy(&self) -> ClusterStatus {
        self.wait_for_status(|status| status.healthy).await
    }

    pub async fn wait_for_leader(&self) -> NodeId {
        NodeId::Server(self.get_status().await.leader.expect("only the leader answers GetStatus"))
    }

    /// Returns the state that a running server has applied.
    pub fn get_server_state(&self, node: NodeId) -> ClusterState {
        match self.processes.lock().get(&node) {
            Some((Process::Server(server), _)) => server.replica().read(ClusterState::clone),
            _ => panic!("node is not a running server (node={node:?})"),
        }
    }

    /// Returns `None` unless `node` is a running shard server that has registered.
    pub fn find_shard_server_state(&self, node: NodeId) -> Option<ShardServerState> {
        let processes = self.processes.lock();
        let (Process::ShardServer(server), _) = processes.get(&node)? else { return None };
        server.get_state()
    }

    /// Returns a running server that considers itself the leader, without a request.
    pub fn find_leader(&self) -> Option<NodeId> {
        self.processes.lock().iter().find_map(|(node, (process, _))| {
            matches!(process, Process::Server(server) if server.is_leader()).then_some(*node)
        })
    }

    /// Proposes `command` at the leader, without waiting for its output.
    pub async fn propose_command(&self, command: Command) {
        drop(self.wait_for_leadership().await.propose(command));
    }

    /// Returns before the server `successor_index` leads.
    pub async fn transfer_leadership(&self, successor_index: u32) {
        self.wait_for_leadership().await.transfer_leadership(successor_index);
    }

    async fn wait_for_leadership(&self) -> Leadership<ClusterState> {
        let leader = self.wait_for_leader().await;
        let replica = match &self.processes.lock()[&leader].0 {
            Process::Server(server) => server.replica().clone(),
            _ => unreachable!("the leader is a server"),
        };
        replica.wait_for_leadership().await
    }

    /// Changes the state in the memory of one running server.
    pub fn corrupt_server_state(&self, node: NodeId) {
        match &self.processes.lock()[&node].0 {
            Process::Server(server) => server.replica().apply_unlogged_command(Command::AllocateInodeGroup),
            _ => panic!("node is not a server (node={node:?})"),
        }
    }

    /// Returns the error at which a running server's process would have exited, if there was one.
    pub fn find_server_failure(&self, node: NodeId) -> Option<ServerFailure> {
        match self.processes.lock().get(&node) {
            Some((Process::Server(server), _)) => server.wait_for_failure().now_or_never(),
            Some((Process::ShardServer(server), _)) => server.wait_for_failure().now_or_never(),
            _ => None,
        }
    }

    /// Returns the error at which a running store's process would have exited, if there was one.
    pub fn find_store_failure(&self, node: NodeId) -> Option<logmerge_store::StoreError> {
        match self.processes.lock().get_mut(&node) {
            Some((Process::Store(store), _)) => store.wait_for_failure().now_or_never(),
            _ => None,
        }
    }

    pub async fn get_leader_state(&self) -> ClusterState {
        self.get_server_state(self.wait_for_leader().await)
    }

    /// Corrupts the blocks of one store that contain `pattern`. Returns whether there were any.
    pub fn corrupt_blocks(&self, store_index: u32, pattern: &[u8]) -> bool {
        let disk = self.get_disk(NodeId::Store(store_index));
        let offsets = disk.find_bytes("blocks", pattern).unwrap();
        offsets.iter().for_each(|&offset| disk.corrupt_byte("blocks", offset).unwrap());
        !offsets.is_empty()
    }

    pub fn get_store_used_bytes(&self, node: NodeId) -> u64 {
        match self.processes.lock().get(&node) {
            Some((Process::Store(store), _)) => store.get_used_bytes(),
            _ => panic!("node is not a running store (node={node:?})"),
        }
    }

    /// Returns the leader's refusal, if any. Groups move in the background.
    pub async fn set_store_membership(
        &self,
        store_index: u32,
        membership: StoreMembership,
    ) -> Result<(), RpcError> {
        let request = ServerRequest::SetStoreMembership { store_id: StoreId(store_index), membership };
        self.admin_client.call(request).await.map(drop)
    }

    pub async fn set_merge_paused(&self, is_paused: bool) {
        self.call_leader(ServerRequest::SetMergePaused(is_paused)).await;
    }

    /// Returns once every client that is registered now has been fenced.
    pub async fn evict_clients(&self) {
        let client_ids: Vec<_> = self.get_leader_state().await.get_clients().map(|client| client.0).collect();
        loop {
            let state = self.get_leader_state().await;
            let mut remaining_ids =
                client_ids.iter().filter(|client_id| state.is_registered(**client_id)).peekable();
            if remaining_ids.peek().is_none() {
                return;
            }
            for client_id in remaining_ids {
                self.call_leader(ServerRequest::EvictClient(*client_id)).await;
            }
            sleep(self.config().settings.lease / 20).await;
        }
    }

    /// Makes a cut, and returns its number.
    pub async fn finalize_trees(&self) -> u64 {
        match self.call_leader(ServerRequest::Finalize).await {
            ServerResponse::Cut { cut_number } => cut_number,
            response => panic!("unexpected response to Finalize (response={response:?})"),
        }
    }

    /// Returns once every earlier commit is merged, and the stores that are up have dropped the freed blocks.
    pub async fn merge_and_wait(&self) -> ClusterStatus {
        let cut_number = self.finalize_trees().await;
        let version =
            self.wait_for_status(|status| status.merge.retired_cut_number >= cut_number).await.ledger_version;
        self.wait_for_status(|status| {
            status.stores.iter().all(|store| !store.up || store.reconciled_version >= version)
        })
        .await
    }
}
