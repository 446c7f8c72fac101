//! A shard server: a server without a vote or a disk, which follows a voter's feed and holds lock shards.
//!
//! It registers with the leader, whose probes then tell it where to get the feed. When the probes stop, it repeats the
//! registration. A new id or generation shows that it was removed meanwhile, and it then starts again from an empty state.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::BoxFuture;
use logmerge_raft::FollowedState;
use logmerge_rpc::messages::{
    ServerError, ServerId, ServerProbe, ServerProbeAnswer, ServerRequest, ServerResponse,
};
use logmerge_rpc::{Incoming, Listener, Role, RpcError, ServerClient, Service, Transport};
use logmerge_runtime::TaskThread;
use logmerge_state::{HostState, ShardServerState};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::requests::authorize_request;
use super::{HostStateReader, MAX_CONCURRENT_REQUESTS, ServerContext, ServerFailure, accept_connections};
use crate::shards::{FeedSubscriber, ShardHost};

/// Stops when dropped.
pub struct ShardServer {
    process: Arc<Process>,
    /// Of the current registration.
    context: watch::Receiver<Option<ServerContext>>,
    tasks: tokio::sync::Mutex<JoinSet<Result<Infallible, ServerFailure>>>,
}

struct Process {
    transport: Transport,
    leader: ServerClient,
    address: String,
    nonce: u64,
    drain_requested: CancellationToken,
    /// Answers the leader, so that a server whose shards are busy does not count as down.
    probe_thread: TaskThread,
}

/// What a shard server runs under one id.
struct Registration {
    process: Arc<Process>,
    context: ServerContext,
    shard_host: Arc<ShardHost>,
    subscriber: FeedSubscriber,
    /// The term and the server index of the latest leader that has sent a probe.
    leader: Arc<Mutex<Option<(u64, u32)>>>,
    probe_received: Notify,
}

impl ShardServer {
    /// Returns once the server listens on `address`, at which the other nodes must reach it.
    // Boxed, so that it is compiled in this crate and not again in each caller's.
    pub fn start(transport: Transport, address: String) -> BoxFuture<'static, Result<Self, ServerFailure>> {
        Box::pin(async move {
            if transport.server_addresses().contains(&address) {
                return Err(ServerFailure::VoterAddress(address));
            }
            let listener = transport.listen(&address).await.map_err(ServerFailure::Listen)?;
            let process = Arc::new(Process {
                leader: ServerClient::new(transport.clone()),
                nonce: transport.environment().random.generate_u64(),
                probe_thread: (transport.environment().executor.start_priority_thread("probes"))
                    .map_err(ServerFailure::StartThread)?,
                drain_requested: CancellationToken::new(),
                transport,
                address,
            });
            let (context_sender, context) = watch::channel(None);
            let mut tasks = JoinSet::new();
            tasks.spawn(process.clone().run_registrations(listener, context_sender));
            Ok(Self { process, context, tasks: tasks.into() })
        })
    }

    /// Returns the applied state, or `None` before the first registration.
    pub fn get_state(&self) -> Option<ShardServerState> {
        let HostStateReader::ShardServer(state) = self.context.borrow().as_ref()?.state.clone() else {
            unreachable!("a shard server is no voter")
        };
        Some(state.read(ShardServerState::clone))
    }

    /// Waits for an error after which the process must exit.
    pub async fn wait_for_failure(&self) -> ServerFailure {
        match self.tasks.lock().await.join_next().await {
            Some(Ok(Err(failure))) => failure,
            Some(Err(error)) => error.into(),
            None => std::future::pending().await,
        }
    }

    /// Waits, for at most a lease, until the leader has moved the server's shards and removed it. Returns once the address
    /// is released.
    pub async fn shutdown(self) {
        self.process.drain_requested.cancel();
        let context = self.context.borrow().clone();
        if let Some(ServerContext { state, server_id, transport, .. }) = context {
            let wait_for_removal = async {
                let find_next_index = move |state: &dyn HostState| {
                    (!state.shard_servers().is_removed(server_id)).then(|| state.applied_index() + 1)
                };
                while let Some(next_index) = state.read_async(find_next_index).await {
                    state.wait_for_index(next_index).await;
                }
            };
            let drain_timeout = transport.environment().settings.lease;
            if timeout(drain_timeout, wait_for_removal).await.is_err() {
                tracing::warn!(?drain_timeout, "stopping before the leader has moved this server's shards");
            }
        }
        self.tasks.into_inner().shutdown().await;
    }
}

impl Process {
    /// Returns the id, and the nonce of its generation. An id is issued again after a restore.
    async fn register_server(&self) -> Result<(ServerId, u64), ServerFailure> {
        let request =
            ServerRequest::RegisterShardServer { address: self.address.clone(), process_nonce: self.nonce };
        match self.leader.call(request).await.map_err(ServerFailure::Register)? {
            ServerResponse::ShardServerRegistration { server_id, generation_nonce } => {
                Ok((server_id, generation_nonce))
            }
            response => Err(ServerFailure::Register(RpcError::InvalidMessage(format!(
                "unexpected response (response={response:?})"
            )))),
        }
    }

    async fn run_registrations(
        self: Arc<Self>,
        mut listener: Listener,
        current_context: watch::Sender<Option<ServerContext>>,
    ) -> Result<Infallible, ServerFailure> {
        let (mut server_id, mut generation_nonce) = self.register_server().await?;
        loop {
            tracing::info!(server_id = server_id.0, "registered as a shard server");
            let (registration, feed) =
                Registration::start(self.clone(), server_id).map_err(ServerFailure::StartThread)?;
            current_context.send_replace(Some(registration.context.clone()));
            let serve_connection = |incoming| registration.clone().serve_connection(incoming);
            let shards = AbortOnDropHandle::new(tokio::spawn(registration.shard_host.clone().run()));
            (server_id, generation_nonce) = tokio::select! {
                biased;
                Err(error) = shards => return Err(error.into()),
                Err(error) = feed => return Err(error.into()),
                new_id = registration.wait_for_new_id(generation_nonce) => new_id?,
                never = self.leader.clone().repeat_reports(String::new(), move || Some(server_id.into())) => match never {},
                never = accept_connections(&mut listener, serve_connection) => match never {},
            };
        }
    }
}

impl Registration {
    /// Also returns the task that applies the feed.
    fn start(
        process: Arc<Process>,
        server_id: ServerId,
    ) -> std::io::Result<(Arc<Self>, AbortOnDropHandle<Infallible>)> {
        let transport = process.transport.clone();
        let state = FollowedState::new(transport.environment());
        let leader: Arc<Mutex<Option<(u64, u32)>>> = Arc::default();
        let get_leader_index = {
            let leader = leader.clone();
            move || leader.lock().map(|(_, server_index)| server_index)
        };
        let state_reader = HostStateReader::ShardServer(state.reader().clone());
        let context = ServerContext::new(transport, server_id, state_reader, get_leader_index);
        let shard_host = ShardHost::new(context.clone())?;
        let (subscriber, feed) = FeedSubscriber::start(shard_host.clone(), state)?;
        Ok((
            Arc::new(Self {
                process,
                context,
                shard_host,
                subscriber,
                leader,
                probe_received: Notify::new(),
            }),
            feed,
        ))
    }

    async fn wait_for_new_id(&self, generation_nonce: u64) -> Result<(ServerId, u64), ServerFailure> {
        let probe_timeout = self.context.transport.environment().settings.lease / 5;
        loop {
            if timeout(probe_timeout, self.probe_received.notified()).await.is_err()
                && !self.process.drain_requested.is_cancelled()
            {
                match self.process.register_server().await {
                    Ok(new_id) if new_id != (self.context.server_id, generation_nonce) => return Ok(new_id),
                    Ok(_) => {}
                    // The new credentials of a rotation may not have reached this machine yet.
                    Err(ServerFailure::Register(error @ RpcError::Refused(_))) => {
                        tracing::warn!(%error, "register shard server failed; retrying")
                    }
                    Err(failure) => return Err(failure),
                }
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, incoming: Incoming) {
        match incoming.service {
            Service::Shards => self.shard_host.serve_client(incoming).await,
            Service::ShardControl => self.shard_host.serve_server(incoming).await,
            Service::Tunnel => self.context.serve_tunnel(incoming).await,
            Service::Server => {
                let (role, registration) = (incoming.role, self.clone());
                let serve = async move |incoming: Incoming| {
                    let handle_request = |request| registration.handle_request(role, request);
                    incoming.serve_requests(MAX_CONCURRENT_REQUESTS, handle_request).await;
                };
                incoming.serve_on_thread(&self.process.probe_thread, serve).await;
            }
            service => {
                tracing::warn!(
                    peer_address = incoming.peer_address,
                    ?service,
                    "a shard server lacks this service"
                );
            }
        }
    }

    async fn handle_request(
        &self,
        role: Role,
        request: ServerRequest,
    ) -> Result<ServerResponse, ServerError> {
        authorize_request(role, &request)?;
        match request {
            ServerRequest::ProbeServer(probe) => {
                self.answer_probe(probe).await.map(ServerResponse::ProbeAnswer)
            }
            _ => Err(ServerError::NotLeader { leader: self.context.get_leader_index() }),
        }
    }

    async fn answer_probe(&self, probe: ServerProbe) -> Result<ServerProbeAnswer, ServerError> {
        self.context.check_probe(&probe)?;
        {
            let mut leader = self.leader.lock();
            if leader.is_none_or(|(term, _)| term <= probe.term) {
                *leader = Some((probe.term, probe.leader_index));
                self.probe_received.notify_one();
                let voter_addresses = self.context.transport.server_addresses();
                if let Some(address) =
                    probe.feed_source_index.and_then(|index| voter_addresses.get(index as usize))
                {
                    self.subscriber.set_source(address.clone());
                }
            }
        }
        let answer = self.context.answer_probe(&probe).await;
        Ok(ServerProbeAnswer { is_draining: self.process.drain_requested.is_cancelled(), ..answer })
    }
}
