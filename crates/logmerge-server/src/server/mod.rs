//! A server process: its Raft replica, its listener, and the services that it runs during each term as leader.

mod addresses;
mod block_verification;
mod client_load;
mod context;
mod digests;
mod group_sizes;
mod health;
mod held_views;
mod host_state_reader;
mod indexer;
mod leader;
mod limits;
mod quota_status;
mod relay;
mod repair;
mod requests;
mod roster;
mod shard_server;
mod slow_leader;
mod snapshot_damage;
mod snapshots;
mod status;
mod store_probe;
mod threads;
mod upgrade;
mod usage;
mod usage_count;
mod witness_changes;
mod witnessed_ledger;
mod witnesses;

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use logmerge_raft::{Leadership, NotLeader, Replica, ReplicaError};
use logmerge_rpc::messages::{ClientMessage, HostSpec, ServerId, ServerMessage};
use logmerge_rpc::{
    Incoming, Listener, ServerClient, Service, StreamReceiver, StreamSender, Transport, resume_panic,
};
use logmerge_runtime::{ClusterConfig, Disk, TaskPool, TaskThread};
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::task::{JoinError, JoinSet};

pub(crate) use self::context::ServerContext;
use self::digests::DigestLogger;
pub(crate) use self::host_state_reader::HostStateReader;
use self::leader::Leader;
use self::relay::RelayThread;
pub(crate) use self::roster::{Member, Roster};
pub use self::shard_server::ShardServer;
use self::threads::ThreadPool;
pub(crate) use self::witnesses::Witnesses;
use crate::shards::{FeedSource, ShardHost};
use crate::{ClusterState, Command};

/// Of one connection.
const MAX_CONCURRENT_REQUESTS: usize = 256;
/// Covers the default lease, and is far below the time after which a service manager kills the process.
const MAX_SHUTDOWN_DELAY: Duration = Duration::from_secs(15);

/// An error that keeps a server from starting, or stops it.
#[derive(Debug, thiserror::Error)]
pub enum ServerFailure {
    #[error(
        "server index is not in the configuration (server_index={server_index}, server_count={server_count})"
    )]
    UnknownIndex { server_index: u32, server_count: usize },
    #[error("a voting server has this address in the configuration (address={0})")]
    VoterAddress(String),
    #[error("register shard server failed: {0}")]
    Register(logmerge_rpc::RpcError),
    #[error(transparent)]
    Listen(std::io::Error),
    #[error("start thread failed: {0}")]
    StartThread(std::io::Error),
    #[error(transparent)]
    Replica(#[from] ReplicaError),
    #[error(transparent)]
    Panic(#[from] JoinError),
}

/// Stops when dropped.
pub struct Server {
    node: Arc<Node>,
    tasks: tokio::sync::Mutex<JoinSet<()>>,
}

struct Node {
    transport: Transport,
    server_index: u32,
    replica: Replica<ClusterState>,
    context: ServerContext,
    shard_host: Arc<ShardHost>,
    feed_source: Arc<FeedSource>,
    index_thread: TaskThread,
    leader: RwLock<Option<Arc<Leader>>>,
    /// Set before `leader`, which waits for the verification of the generation.
    witnesses: RwLock<Weak<Witnesses>>,
    leader_started: Notify,
    /// Runs the direct sessions, and the calls to the witnesses that their commits wait for.
    session_pool: TaskPool,
    /// Run the leader's side of relayed sessions.
    session_threads: ThreadPool<TaskThread>,
    /// Run the follower's side of relayed sessions, each with its own connection to the leader.
    relay_threads: ThreadPool<RelayThread>,
}

fn get_server_address(config: &ClusterConfig, server_index: u32) -> Result<&String, ServerFailure> {
    let server_count = config.servers.len();
    config
        .servers
        .get(server_index as usize)
        .ok_or(ServerFailure::UnknownIndex { server_index, server_count })
}

/// Runs `serve_connection` in a task for each connection. Dropping the future ends those tasks.
async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: &mut Listener,
    serve_connection: impl Fn(Incoming) -> F,
) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = connections.join_next() => resume_panic(result),
            incoming = listener.accept() => drop(connections.spawn(serve_connection(incoming))),
        }
    }
}

impl Server {
    /// Prepares the empty `disk` as one server of a new cluster. Blocks.
    pub fn format(
        config: &ClusterConfig,
        disk: Arc<dyn Disk>,
        server_index: u32,
    ) -> Result<(), ServerFailure> {
        get_server_address(config, server_index)?;
        Ok(Replica::<ClusterState>::format(
            disk,
            config.cluster_id,
            server_index,
            config.servers.len() as u32,
        )?)
    }

    /// Returns once the server listens.
    // Boxed, so that it is compiled in this crate and not again in each caller's.
    pub fn start(
        transport: Transport,
        disk: Arc<dyn Disk>,
        server_index: u32,
    ) -> BoxFuture<'static, Result<Self, ServerFailure>> {
        Box::pin(async move {
            transport.ignore_published_addresses();
            let address =
                transport.resolve_server_address(get_server_address(transport.config(), server_index)?);
            let listener = transport.listen(&address).await.map_err(ServerFailure::Listen)?;
            let replica = Replica::start(transport.clone(), disk.clone(), server_index).await?;
            let executor = transport.environment().executor;
            let follower_count = transport.config().servers.len().max(2) - 1;
            let relay_thread_count =
                transport.environment().settings.session_threads.div_ceil(follower_count);
            let get_leader_index = {
                let replica = replica.clone();
                move || replica.get_leader_hint()
            };
            let server_id = ServerId::for_voter(server_index);
            let context = ServerContext::new(
                transport.clone(),
                server_id,
                HostStateReader::Voter(replica.get_state_reader()),
                get_leader_index,
            );
            let node = Arc::new(Node {
                shard_host: ShardHost::new(context.clone()).map_err(ServerFailure::StartThread)?,
                feed_source: FeedSource::start(transport.environment(), replica.get_state_reader())
                    .map_err(ServerFailure::StartThread)?,
                context,
                session_pool: TaskPool::start(executor, "sessions").map_err(ServerFailure::StartThread)?,
                session_threads: ThreadPool::start(executor, "sessions", follower_count * relay_thread_count)
                    .map_err(ServerFailure::StartThread)?,
                relay_threads: ThreadPool::start(executor, "relay", relay_thread_count)
                    .map_err(ServerFailure::StartThread)?,
                index_thread: executor.start_thread("index").map_err(ServerFailure::StartThread)?,
                leader_started: Notify::new(),
                transport,
                server_index,
                replica,
                leader: RwLock::default(),
                witnesses: RwLock::default(),
            });
            let mut tasks = JoinSet::new();
            tasks.spawn(node.clone().serve_connections(listener));
            tasks.spawn(node.clone().lead_terms(disk));
            tasks.spawn(node.shard_host.clone().run());
            tasks.spawn(node.clone().update_gauges());
            tasks.spawn_on(
                indexer::maintain_log_index(node.replica.get_state_reader()),
                node.index_thread.handle(),
            );
            let reports = ServerClient::new(node.transport.clone())
                .repeat_reports(String::new(), move || Some(server_id.into()));
            tasks.spawn(async move { match reports.await {} });
            Ok(Self { node, tasks: tasks.into() })
        })
    }

    pub fn is_leader(&self) -> bool {
        self.node.get_leader().is_some()
    }

    pub fn replica(&self) -> &Replica<ClusterState> {
        &self.node.replica
    }

    /// Waits for an error after which the process must exit.
    pub async fn wait_for_failure(&self) -> ServerFailure {
        let mut tasks = self.tasks.lock().await;
        tokio::select! {
            biased;
            error = self.node.replica.wait_for_failure() => error.into(),
            Some(Err(error)) = tasks.join_next() => error.into(),
        }
    }

    /// Returns once the address and the disk are released.
    pub async fn shutdown(self) {
        if let Some(leader) = self.node.get_leader() {
            leader.sessions.wait_for_due_fences(MAX_SHUTDOWN_DELAY).await;
        }
        self.tasks.into_inner().shutdown().await;
        self.node.leader.write().take();
        self.node.replica.shutdown().await;
    }
}

impl Node {
    fn get_leader(&self) -> Option<Arc<Leader>> {
        self.leader.read().clone().filter(|leader| !leader.leadership.has_ended())
    }

    fn get_witnesses(&self) -> Option<Arc<Witnesses>> {
        self.witnesses.read().upgrade().filter(|witnesses| !witnesses.leadership.has_ended())
    }

    /// Waits for up to a quarter of a lease.
    async fn wait_for_leader(&self) -> Option<Arc<Leader>> {
        let leader_started = self.leader_started.notified();
        if self.get_leader().is_none() {
            let _ =
                tokio::time::timeout(self.transport.environment().settings.lease / 4, leader_started).await;
        }
        self.get_leader()
    }

    /// A new generation may follow a restore, and a shard server may have applied entries that the restored log lacks. So each
    /// registers again, and starts from an empty state.
    async fn remove_shard_servers(&self, leadership: &Leadership<ClusterState>) -> Result<(), NotLeader> {
        let state = leadership.read(ClusterState::clone_without_log_index);
        // The removals come first, so that the new shard asks none of these servers for its predecessor.
        let server_ids = Vec::from_iter(state.shard_servers.iter_servers().map(|(server_id, _)| server_id));
        try_join_all(server_ids.into_iter().map(|id| leadership.propose(Command::RemoveShardServer(id))))
            .await?;
        let shards = &state.shard_map().shards;
        if shards.iter().any(|shard| shard.host.id.server_id.voter_index().is_none()) {
            let address = self.transport.server_addresses()[self.server_index as usize].clone();
            let layout = vec![(shards[0].start.clone(), HostSpec { id: self.shard_host.id, address })];
            leadership.propose(Command::SetShardLayout(layout)).await?;
        }
        Ok(())
    }

    async fn lead_term(
        &self,
        leadership: &Leadership<ClusterState>,
        disk: Arc<dyn Disk>,
    ) -> Result<(), NotLeader> {
        let digest_logger = DigestLogger::new(&self.transport, leadership, self.server_index);
        digest_logger.resolve_dispute().await?;
        leader::initialize_map(&self.transport, leadership).await?;
        addresses::override_inherited_store_addresses(&self.transport, leadership).await?;
        let witnesses = Arc::new(Witnesses::new(self.transport.clone(), leadership.clone()));
        *self.witnesses.write() = Arc::downgrade(&witnesses);
        let serve = async {
            if leadership.needs_verification() {
                witnesses.wait_for_verification().await;
                self.remove_shard_servers(leadership).await?;
                leadership.record_verification().await?;
            }
            limits::update_limits(leadership).await?;
            let leader = Arc::new(Leader::start(self, witnesses.clone(), disk));
            tracing::info!(server_index = self.server_index, term = leadership.term(), "serving as leader");
            *self.leader.write() = Some(leader.clone());
            self.leader_started.notify_waiters();
            futures::try_join!(
                leader.sweep_log_index(),
                digest_logger.log_digests(),
                leader.roster.monitor_members(),
                leader.shards.maintain_map(),
                leader.repair_placement(),
                leader.sessions.maintain_intent_logs(|store_id| leader.is_store_writable(store_id)),
                leader.verify_blocks(),
                leader.maintain_usage(),
                leader.maintain_snapshots(),
                leader.publish_server_addresses(),
                leader.monitor_server_lag(),
                leader.monitor_quorum_round_trip(),
                leader.probe_reporting_stores(),
                witnesses.announce_generation(),
                leader.witnessed_ledger.maintain_copy(&witnesses),
                leader.replace_failed_witnesses(&witnesses),
                leader.extend_revocations_during_store_outages(&witnesses),
            )
        };
        let recording_witnesses = witnesses.clone();
        let maintain_records =
            self.session_pool.run_task(async move { recording_witnesses.maintain_records().await });
        futures::try_join!(maintain_records, self.monitor_store_reachability(&witnesses), serve).map(drop)
    }

    async fn lead_terms(self: Arc<Self>, disk: Arc<dyn Disk>) {
        loop {
            let leadership = self.replica.wait_for_leadership().await;
            tokio::select! {
                biased;
                () = leadership.wait_for_end() => {}
                _ = upgrade::maintain_version(&self.transport, &leadership) => {}
                _ = self.lead_term(&leadership, disk.clone()) => leadership.wait_for_end().await,
            }
            self.leader.write().take();
            tracing::info!(server_index = self.server_index, term = leadership.term(), "leadership ended");
        }
    }

    async fn serve_connections(self: Arc<Self>, mut listener: Listener) {
        match accept_connections(&mut listener, |incoming| self.clone().serve_connection(incoming)).await {}
    }

    async fn serve_session(
        &self,
        sender: StreamSender<ServerMessage, ClientMessage>,
        receiver: StreamReceiver<ClientMessage>,
    ) {
        // Clients probe all servers at once. Waiting here answers them as soon as an election ends, and saves the
        // handshakes of their retries.
        match self.wait_for_leader().await {
            Some(leader) => leader.sessions.serve_session(sender, receiver).await,
            None => _ = sender.send(&ServerMessage::NotLeader { leader: self.replica.get_leader_hint() }),
        }
    }

    async fn serve_connection(self: Arc<Self>, incoming: Incoming) {
        match incoming.service {
            Service::Raft => self.replica.serve_peer(incoming).await,
            Service::Shards => self.shard_host.serve_client(incoming).await,
            Service::ShardControl => self.shard_host.serve_server(incoming).await,
            Service::Feed => self.feed_source.serve_subscriber(incoming).await,
            Service::Tunnel => self.context.serve_tunnel(incoming).await,
            Service::Server => {
                let role = incoming.role;
                incoming
                    .serve_requests(MAX_CONCURRENT_REQUESTS, |request| self.handle_request(role, request))
                    .await;
            }
            Service::Session => {
                let node = self.clone();
                let serve = async move |incoming: Incoming| {
                    let (sender, receiver) = incoming.into_channel();
                    node.serve_session(StreamSender::Direct(sender), StreamReceiver::Direct(receiver)).await;
                };
                incoming.serve_in_pool(&self.session_pool, serve).await;
            }
            Service::RelayedSession => {
                let relay = self.relay_threads.acquire_thread();
                let (node, session_relay) = (self.clone(), relay.clone());
                let serve = async move |incoming| {
                    let Err(error) = node.relay_session(incoming, &session_relay).await;
                    tracing::debug!(%error, "relayed session ended");
                };
                incoming.serve_on_thread(&relay.thread, serve).await;
            }
            Service::Relay => {
                let thread = self.session_threads.acquire_thread();
                incoming.serve_on_thread(&thread, |incoming| self.serve_relayed_sessions(incoming)).await;
            }
            Service::Store(_) | Service::Witness => {
                tracing::warn!(
                    peer_address = incoming.peer_address,
                    "peer expects a store at this server's address"
                );
            }
        }
    }
}
