//! Making and accepting authenticated connections.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::future::BoxFuture;
use logmerge_format::StoreId;
use logmerge_runtime::{
    ByteStream, ClusterConfig, ConfigError, Counter, Environment, StreamListener, TaskPool, TaskThread,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::channel::create_channel;
use crate::handshake::{Hello, SecureStream};
use crate::messages::RefusedPeer;
use crate::refused_peers::RefusedPeers;
use crate::rotation::{Keyring, KeyringEntry};
use crate::routes::{Route, RouteTable};
use crate::server_addresses::ServerAddresses;
use crate::{Backoff, Credentials, PROTOCOL_VERSION, Receiver, Role, RpcError, Sender, Service};

/// Further connections wait in the kernel's accept queue.
const MAX_CONCURRENT_HANDSHAKES: usize = 4096;
/// Peers that have not authenticated use at most the descriptor limit divided by this.
const HANDSHAKE_DESCRIPTOR_DIVISOR: usize = 4;
/// At either limit, a handshake is aborted after `lease / HANDSHAKE_EVICTION_DIVISOR`, before a queued peer's attempt times out.
const HANDSHAKE_EVICTION_DIVISOR: u32 = 4;

/// The environment, configuration and credentials of one node. Cheap to clone.
#[derive(Clone)]
pub struct Transport(Arc<TransportParts>);

struct TransportParts {
    environment: Environment,
    config: Arc<ClusterConfig>,
    keyring: parking_lot::Mutex<Keyring>,
    refused_peers: RefusedPeers,
    addresses: ServerAddresses,
    /// By store index, as last read from the configuration file.
    configured_store_addresses: parking_lot::Mutex<Vec<String>>,
    routes: RouteTable,
    leader_index: AtomicUsize,
}

fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

fn list_store_addresses(config: &ClusterConfig) -> Vec<String> {
    config.stores.iter().map(|store| store.address.clone()).collect()
}

impl Transport {
    pub fn new(environment: Environment, config: Arc<ClusterConfig>, credentials: Credentials) -> Self {
        let addresses = ServerAddresses::new(&config);
        let configured_store_addresses = list_store_addresses(&config).into();
        Self(Arc::new(TransportParts {
            environment,
            config,
            keyring: Keyring::new(credentials).into(),
            refused_peers: RefusedPeers::default(),
            addresses,
            configured_store_addresses,
            routes: RouteTable::default(),
            leader_index: AtomicUsize::new(0),
        }))
    }

    /// Uses the system environment and the credentials of `role` in `config.credentials_directory`.
    pub fn for_system(config: ClusterConfig, role: Role) -> Result<Self, ConfigError> {
        let credentials = Credentials::load(&config.credentials_directory, config.cluster_id, role)?;
        Ok(Self::new(Environment::for_system(config.settings.clone()), Arc::new(config), credentials))
    }

    pub fn environment(&self) -> &Environment {
        &self.0.environment
    }

    pub fn config(&self) -> &Arc<ClusterConfig> {
        &self.0.config
    }

    /// The server that this node's next request to the leader tries first.
    pub fn leader_index(&self) -> &AtomicUsize {
        &self.0.leader_index
    }

    pub fn role(&self) -> Role {
        self.lock_keyring().get_current().role
    }

    pub(crate) fn lock_keyring(&self) -> parking_lot::MutexGuard<'_, Keyring> {
        let mut keyring = self.0.keyring.lock();
        keyring.drop_expired_entries(&*self.0.environment.clock);
        keyring
    }

    pub(crate) fn addresses(&self) -> &ServerAddresses {
        &self.0.addresses
    }

    pub(crate) fn routes(&self) -> &RouteTable {
        &self.0.routes
    }

    pub fn list_refused_peers(&self) -> Vec<RefusedPeer> {
        self.0.refused_peers.list_peers()
    }

    pub fn server_addresses(&self) -> &[String] {
        &self.0.config.servers
    }

    pub fn is_configured_store_address(&self, store_index: usize, address: &str) -> bool {
        self.find_configured_store_address(store_index).is_some_and(|configured| configured == address)
    }

    pub fn find_configured_store_address(&self, store_index: usize) -> Option<String> {
        self.0.configured_store_addresses.lock().get(store_index).cloned()
    }

    /// Switches to the addresses of `config`, and ends the connections to other servers. Returns whether a server's has changed.
    pub fn update_server_addresses(&self, config: &ClusterConfig) -> Result<bool, ConfigError> {
        let has_changed = self.set_configured_servers(config)?;
        *self.0.configured_store_addresses.lock() = list_store_addresses(config);
        Ok(has_changed)
    }

    /// Times out after half a lease.
    pub async fn connect<Tx: Serialize, Rx: DeserializeOwned>(
        &self,
        address: &str,
        service: Service,
    ) -> Result<(Sender<Tx>, Receiver<Rx>), RpcError> {
        self.connect_with_timeout(address, service, self.environment().settings.lease / 2).await
    }

    pub async fn connect_with_timeout<Tx, Rx>(
        &self,
        address: &str,
        service: Service,
        timeout: Duration,
    ) -> Result<(Sender<Tx>, Receiver<Rx>), RpcError> {
        if service.get_provider_role() == Role::Store {
            return self
                .open_channel(address, self.connect_on_route(address, &Route::Direct, service), timeout)
                .await;
        }
        let connect = Box::pin(async {
            tokio::select! {
                biased;
                result = self.connect_on_current_route(address, service) => result,
                never = self.report_silence(address) => match never {},
            }
        });
        let used_address = self.resolve_server_address(address);
        let result = self.open_channel(address, connect, timeout).await;
        self.record_connection_attempt(address, &used_address, result.as_ref().err());
        result
    }

    pub(crate) async fn open_channel<Tx, Rx>(
        &self,
        address: &str,
        handshake: BoxFuture<'_, Result<SecureStream, RpcError>>,
        timeout: Duration,
    ) -> Result<(Sender<Tx>, Receiver<Rx>), RpcError> {
        let address = self.resolve_server_address(address);
        let stream = run_handshake(&address, timeout, handshake).await?;
        Ok(create_channel(stream, address, self.environment()))
    }

    async fn report_silence(&self, address: &str) -> Infallible {
        loop {
            sleep(self.get_route_timeouts().silence).await;
            self.request_route_check(address);
        }
    }

    /// Starts again if the route changes meanwhile.
    async fn connect_on_current_route(
        &self,
        address: &str,
        service: Service,
    ) -> Result<SecureStream, RpcError> {
        loop {
            let (route, revocation) = self.routes().get_route(address);
            if let Some(result) =
                revocation.run_until_revoked(self.connect_on_route(address, &route, service)).await
            {
                return result;
            }
        }
    }

    // The TLS state takes kilobytes, which every caller's future would otherwise hold permanently.
    pub(crate) fn connect_on_route<'a>(
        &'a self,
        address: &'a str,
        route: &'a Route,
        service: Service,
    ) -> BoxFuture<'a, Result<SecureStream, RpcError>> {
        Box::pin(async move {
            let mut stream = self.open_secure_stream(address, route, service).await?;
            let hello = Hello::new(self.config().cluster_id, service, self.environment());
            stream.send_hello(PROTOCOL_VERSION, hello, &self.environment().cluster_version).await?;
            Ok(stream)
        })
    }

    /// Uses this node's newest credentials that the peer has.
    ///
    /// A peer can switch between its refusal of the newer credentials and its acceptance of earlier ones. That connection would
    /// keep the rotation from ending, so the newer ones are tried again afterward. A later switch ends the connection itself.
    async fn open_secure_stream(
        &self,
        address: &str,
        route: &Route,
        service: Service,
    ) -> Result<SecureStream, RpcError> {
        let entries = self.lock_keyring().list_entries();
        let (mut index, mut stream) =
            self.open_first_accepted_stream(&entries, address, route, service).await?;
        while index > 0 {
            match self.open_first_accepted_stream(&entries[..index], address, route, service).await {
                Err(RpcError::Refused(_)) => break,
                result => (index, stream) = result?,
            }
        }
        let (credentials, peer_role) = (&entries[index].credentials, service.get_provider_role());
        stream.unswitched_peer = self.lock_keyring().record_peer(credentials, peer_role, get_host(address));
        Ok(stream)
    }

    /// Also returns the index of the first of `entries` that the peer accepts.
    async fn open_first_accepted_stream(
        &self,
        entries: &[KeyringEntry],
        address: &str,
        route: &Route,
        service: Service,
    ) -> Result<(usize, SecureStream), RpcError> {
        let mut first_refusal = None;
        for (index, KeyringEntry { credentials, revocation }) in entries.iter().enumerate() {
            let stream = revocation.bind_stream(self.open_stream(address, route, service).await?);
            match SecureStream::connect(stream, credentials, service).await {
                Err(error @ RpcError::Refused(_)) => _ = first_refusal.get_or_insert(error),
                result => return Ok((index, result?)),
            }
        }
        Err(first_refusal.expect("a keyring has an entry"))
    }

    /// A stream to a server ends when that server's route or address changes.
    async fn open_stream(
        &self,
        address: &str,
        route: &Route,
        service: Service,
    ) -> Result<Box<dyn ByteStream>, RpcError> {
        let network = &self.environment().network;
        if service.get_provider_role() == Role::Store {
            return Ok(network.connect(address).await?);
        }
        let (_, revocation) = self.routes().get_route(address);
        Ok(match route {
            Route::Direct => {
                revocation.bind_stream(network.connect(&self.resolve_server_address(address)).await?)
            }
            Route::Tunnel { forwarder_address } => self
                .open_tunnel(&self.get_tunnel_target(address), forwarder_address)
                .await?
                .into_tunnel(&revocation),
        })
    }

    pub async fn listen(&self, address: &str) -> io::Result<Listener> {
        let listener = self.environment().network.listen(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("listen failed: {error} (address={address})"))
        })?;
        let failure_count = self
            .environment()
            .metrics
            .register_metric("rpc_failed_handshakes", "Incoming connections that were refused or abandoned");
        Ok(Listener {
            transport: self.clone(),
            listener,
            store_id: None,
            handshakes: JoinSet::new(),
            eviction_queue: VecDeque::new(),
            failure_count,
        })
    }

    pub(crate) async fn accept_stream(
        self,
        stream: Box<dyn ByteStream>,
        peer_address: String,
        store_id: Option<StoreId>,
    ) -> Result<Incoming, RpcError> {
        let lease = self.environment().settings.lease;
        let handshake = async {
            let (mut stream, credentials) =
                SecureStream::accept(stream, |authority_id| self.lock_keyring().select_entry(authority_id))
                    .await?;
            let result = stream
                .answer_hello(self.config().cluster_id, credentials.role, store_id, self.environment())
                .await;
            // An administrator sees the refusal at once.
            if let Err(RpcError::Refused(reason)) = &result
                && let Some(role) = stream.get_peer_role()
                && role != Role::Admin
            {
                let host = get_host(&peer_address).to_owned();
                self.0.refused_peers.record_peer(RefusedPeer { role, host, reason: reason.clone() }, lease);
            }
            let (role, hello) = result?;
            stream.unswitched_peer =
                self.lock_keyring().record_peer(&credentials, role, get_host(&peer_address));
            Ok((role, hello, stream))
        };
        let (role, hello, stream) = run_handshake(&peer_address, lease, handshake).await?;
        Ok(Incoming {
            role,
            service: hello.service,
            peer_lease: hello.lease,
            peer_address,
            stream,
            transport: self,
        })
    }
}

async fn run_handshake<T>(
    peer_address: &str,
    timeout: Duration,
    handshake: impl Future<Output = Result<T, RpcError>>,
) -> Result<T, RpcError> {
    tokio::time::timeout(timeout, handshake)
        .await
        .unwrap_or_else(|_| Err(RpcError::TimedOut(format!("handshake timed out (timeout={timeout:?})"))))
        .map_err(|error| error.add_peer_address(peer_address))
}

pub struct Listener {
    transport: Transport,
    listener: Box<dyn StreamListener>,
    store_id: Option<StoreId>,
    handshakes: JoinSet<Result<Incoming, RpcError>>,
    /// Each of `handshakes`, with the time from which it may be aborted, oldest first.
    eviction_queue: VecDeque<(AbortHandle, Instant)>,
    failure_count: Counter,
}

impl Listener {
    /// Refuses the connections that are meant for another store.
    pub fn with_store_id(self, store_id: StoreId) -> Self {
        Self { store_id: Some(store_id), ..self }
    }

    /// Returns the next connection that passes the handshake, and logs those that fail. Cancel-safe.
    pub async fn accept(&mut self) -> Incoming {
        let mut backoff = Backoff::new(self.transport.environment());
        let max_count = MAX_CONCURRENT_HANDSHAKES
            .min(self.listener.get_descriptor_limit() / HANDSHAKE_DESCRIPTOR_DIVISOR);
        let eviction_delay = self.transport.environment().settings.lease / HANDSHAKE_EVICTION_DIVISOR;
        loop {
            let is_full = self.eviction_queue.len() >= max_count;
            let eviction_time = self.eviction_queue.front().map_or_else(Instant::now, |(_, time)| *time);
            tokio::select! {
                biased;
                Some(joined) = self.handshakes.join_next_with_id() => {
                    let task_id = joined.as_ref().map_or_else(JoinError::id, |(task_id, _)| *task_id);
                    if let Some(index) = self.eviction_queue.iter().position(|(task, _)| task.id() == task_id) {
                        self.eviction_queue.remove(index);
                    }
                    match joined.map(|(_, result)| result) {
                        Ok(Ok(incoming)) => return incoming,
                        Ok(Err(error @ RpcError::Disconnected(_))) => tracing::debug!(%error, "handshake abandoned"),
                        Ok(Err(error)) => tracing::warn!(%error, "connection refused"),
                        Err(error) if error.is_cancelled() => tracing::warn!(max_count, "too many handshakes; the oldest was aborted"),
                        Err(error) => tracing::warn!(%error, "handshake task failed"),
                    }
                    self.failure_count.inc();
                }
                () = sleep_until(eviction_time), if is_full => {
                    self.eviction_queue.pop_front().inspect(|(task, _)| task.abort());
                }
                accepted = self.listener.accept(), if self.handshakes.len() < max_count => {
                    match accepted {
                        Ok((stream, address)) => {
                            let transport = self.transport.clone();
                            let task = self.handshakes.spawn(transport.accept_stream(stream, address, self.store_id));
                            self.eviction_queue.push_back((task, Instant::now() + eviction_delay));
                        }
                        Err(error) => {
                            tracing::warn!(%error, "accept failed");
                            backoff.wait().await;
                        }
                    }
                }
            }
        }
    }
}

/// An accepted connection. Dropping it closes the connection.
pub struct Incoming {
    /// The role in the peer's certificate.
    pub role: Role,
    pub service: Service,
    pub peer_address: String,
    pub peer_lease: Duration,
    pub(crate) stream: SecureStream,
    transport: Transport,
}

impl Incoming {
    /// Runs `serve` on `thread`, which then also polls the socket. Dropping the future cancels `serve`.
    pub async fn serve_on_thread<F: Future<Output = ()> + Send>(
        mut self,
        thread: &TaskThread,
        serve: impl FnOnce(Self) -> F + Send + 'static,
    ) {
        let task = thread.handle().spawn(async move {
            match self.stream.stream.get_mut().0.move_to_current_runtime() {
                Ok(()) => serve(self).await,
                Err(error) => tracing::warn!(%error, "move connection to its thread failed"),
            }
        });
        resume_panic(AbortOnDropHandle::new(task).await);
    }

    /// Like [`Self::serve_on_thread`], as a task of `pool`.
    pub async fn serve_in_pool<F: Future<Output = ()> + Send + 'static>(
        mut self,
        pool: &TaskPool,
        serve: impl FnOnce(Self) -> F,
    ) {
        let result = {
            let _runtime_guard = pool.enter_home_runtime();
            self.stream.stream.get_mut().0.move_to_current_runtime()
        };
        match result {
            Ok(()) => pool.run_task(serve(self)).await,
            Err(error) => tracing::warn!(%error, "move connection to its pool failed"),
        }
    }

    pub fn into_channel<Tx: Serialize, Rx: DeserializeOwned>(self) -> (Sender<Tx>, Receiver<Rx>) {
        create_channel(self.stream, self.peer_address, self.transport.environment())
    }
}

/// Repeats a task's panic in the task that joins it.
pub fn resume_panic(result: Result<(), JoinError>) {
    if let Err(Ok(panic)) = result.map_err(JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}
