//! The store node: its shared state and its background tasks.

mod fetch;
mod maintenance;
mod missing;
mod reconcile;
mod service;
mod witness;
mod write_monitor;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use logmerge_format::StoreId;
use logmerge_rpc::messages::{ServerRequest, ServerResponse};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_runtime::{Counter, Disk, Environment, run_blocking};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::missing::MissingBlocks;
use self::witness::Witness;
use crate::storage::{BlockStorage, StorageOptions};
use crate::{BlockClient, StoreError};

#[derive(Clone, Debug)]
pub struct StoreOptions {
    pub store_id: StoreId,
    pub address: String,
    /// Limit on the size of the data directory.
    pub capacity_bytes: u64,
}

struct NodeState {
    store_id: StoreId,
    failure_domain: Option<String>,
    environment: Environment,
    storage: Arc<BlockStorage>,
    witness: Witness,
    server_client: ServerClient,
    /// Holds the newest known map, which is at least as new as the registration, and the connections to peers.
    block_client: BlockClient,
    is_registered: AtomicBool,
    /// The highest epoch of any map or write. It is raised before the write reaches `storage`.
    highest_epoch: AtomicU64,
    missing_blocks: Mutex<MissingBlocks>,
    fetched_blocks: Counter,
    /// One batch of writes has run for over a lease.
    is_disk_hung: watch::Sender<bool>,
}

impl NodeState {
    fn get_lease(&self) -> Duration {
        self.environment.settings.lease
    }

    /// 200 ms by default.
    fn get_poll_interval(&self) -> Duration {
        self.get_lease() / 50
    }

    async fn register_store(&self, address: String) {
        let capacity_bytes = self.storage.get_capacity_bytes();
        let has_blocks = self.storage.get_used_bytes() > 0;
        let failure_domain = self.failure_domain.clone();
        let request = ServerRequest::RegisterStore {
            store_id: self.store_id,
            address,
            capacity_bytes,
            has_blocks,
            failure_domain,
        };
        self.is_registered.store(false, Ordering::SeqCst);
        let map = loop {
            self.exchange_position().await;
            match self.server_client.call(request.clone()).await {
                Ok(ServerResponse::ClusterMap(map)) => break map,
                result => tracing::error!(store_id = self.store_id.0, ?result, "register store failed"),
            }
            tokio::time::sleep(self.get_lease()).await;
        };
        tracing::info!(store_id = self.store_id.0, epoch = map.epoch, capacity_bytes, "store registered");
        self.highest_epoch.fetch_max(map.epoch, Ordering::SeqCst);
        self.block_client.install_map(map);
        self.is_registered.store(true, Ordering::SeqCst);
    }
}

/// A running store. It stops when dropped.
pub struct StoreNode {
    state: Arc<NodeState>,
    _tasks: JoinSet<()>,
}

impl StoreNode {
    /// Formats `disk` if it is empty, and returns once the store serves reads. It registers in the background, and
    /// serves writes from then on.
    // Boxed, so that it is compiled in this crate and not again in each caller's.
    pub fn start(
        transport: Transport,
        disk: Arc<dyn Disk>,
        options: StoreOptions,
    ) -> BoxFuture<'static, Result<Self, StoreError>> {
        Box::pin(async move {
            let StoreOptions { store_id, address, capacity_bytes } = options;
            let listener =
                transport.listen(&address).await.map_err(StoreError::Listen)?.with_store_id(store_id);
            let environment = transport.environment().clone();
            let storage_options = StorageOptions {
                cluster_id: transport.config().cluster_id,
                store_id,
                max_file_bytes: capacity_bytes,
            };
            let metrics = environment.metrics.clone();
            let (storage, witness) = run_blocking(&*disk.clone(), move || {
                let storage = BlockStorage::open(disk.clone(), storage_options, &metrics)?;
                Ok::<_, StoreError>((storage, Witness::open(&*disk)?))
            })
            .await?;

            let server_client = ServerClient::new(transport.clone());
            let state = Arc::new(NodeState {
                store_id,
                failure_domain: transport
                    .config()
                    .stores
                    .get(store_id.0 as usize)
                    .and_then(|store| store.failure_domain.clone()),
                fetched_blocks: environment
                    .metrics
                    .register_metric("store_fetched_blocks", "Blocks copied from peers"),
                environment,
                storage,
                witness,
                block_client: BlockClient::new(transport, server_client.clone()),
                server_client,
                is_registered: AtomicBool::new(false),
                highest_epoch: AtomicU64::new(0),
                is_disk_hung: watch::Sender::new(false),
                missing_blocks: Mutex::default(),
            });
            let mut tasks = JoinSet::new();
            tasks.spawn(service::serve_connections(state.clone(), listener));
            tasks.spawn(reconcile::run_reconciliation(state.clone(), address));
            tasks.spawn(witness::record_positions(state.clone()));
            tasks.spawn(fetch::run_fetcher(state.clone()));
            tasks.spawn(maintenance::run_compaction(state.clone()));
            tasks.spawn(maintenance::run_scrubber(state.clone()));
            Ok(Self { state, _tasks: tasks })
        })
    }

    /// The space that the store's blocks occupy, per-block overhead included.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.storage.get_used_bytes()
    }
}

impl Drop for StoreNode {
    fn drop(&mut self) {
        self.state.storage.close();
    }
}
