//! The store node: its shared state and its background tasks.
//!
//! A rollback makes blocks live again that the store has dropped from its index, and compaction would overwrite them. So
//! the store then starts anew within its process, which finds them, before it accepts a write.

mod fetch;
mod generations;
mod intents;
mod maintenance;
mod missing;
mod reconcile;
mod service;
mod version;
mod witness;
mod write_monitor;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use logmerge_format::StoreId;
use logmerge_rpc::messages::{MIN_ROLLBACK_EPOCH_INCREMENT, ServerRequest, ServerResponse};
use logmerge_rpc::{Listener, ServerClient, Transport};
use logmerge_runtime::{Counter, Disk, Environment, TaskPool, run_blocking};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use self::missing::MissingBlocks;
use self::witness::Witness;
use crate::protocol::RequestError;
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
    address: String,
    failure_domain: Option<String>,
    environment: Environment,
    storage: Arc<BlockStorage>,
    witness: Arc<Witness>,
    server_client: ServerClient,
    /// Holds the newest known map, which is at least as new as the registration, and the connections to peers.
    block_client: BlockClient,
    is_registered: AtomicBool,
    /// Of the map that answered the last registration.
    registration_epoch: AtomicU64,
    /// If not, the disk may be a replacement, whatever an administrator confirms.
    had_blocks_at_start: bool,
    sealed_segments: Mutex<intents::SealedSegments>,
    /// The highest epoch of any map or write. It is raised before the write reaches `storage`.
    highest_epoch: AtomicU64,
    /// A rollback has been announced or seen since the index was loaded.
    is_index_outdated: AtomicBool,
    reload_requested: Notify,
    /// If set, the store stops instead of reloading.
    stop_reason: Mutex<Option<String>>,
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
        self.environment.settings.get_retry_base() / 50
    }

    /// Ends every task of the store, the caller included.
    async fn stop_store(&self, reason: String) -> ! {
        *self.stop_reason.lock() = Some(reason);
        self.reload_requested.notify_one();
        std::future::pending().await
    }

    fn check_index(&self) -> Result<(), RequestError> {
        if self.is_index_outdated.load(Ordering::SeqCst) {
            return Err(RequestError::Unavailable(
                "store has to reload its index after a rollback".to_owned(),
            ));
        }
        Ok(())
    }

    /// Raises `highest_epoch`. Fails if `epoch` follows a rollback.
    fn observe_epoch(&self, epoch: u64) -> Result<(), RequestError> {
        let highest_epoch = self.highest_epoch.load(Ordering::SeqCst);
        if highest_epoch > 0 && epoch.saturating_sub(highest_epoch) >= MIN_ROLLBACK_EPOCH_INCREMENT {
            self.is_index_outdated.store(true, Ordering::SeqCst);
            self.reload_requested.notify_one();
        }
        self.highest_epoch.fetch_max(epoch, Ordering::SeqCst);
        self.check_index()
    }

    /// Earlier format versions stored no capacity, so only the servers know the previous one.
    async fn check_registered_capacity(&self) {
        while let Some(refusal) = &self.storage.lowered_capacity_refusal {
            if let Ok(ServerResponse::Status(status)) =
                self.server_client.call(ServerRequest::GetUnverifiedStatus).await
            {
                let store = status.stores.iter().find(|store| store.index == self.store_id);
                if store.is_some_and(|store| store.capacity_bytes > self.storage.get_capacity_bytes()) {
                    self.stop_store(refusal.clone()).await
                }
                return;
            }
            tokio::time::sleep(self.get_poll_interval()).await;
        }
    }

    async fn register_store(&self) {
        self.check_registered_capacity().await;
        let capacity_bytes = self.storage.get_capacity_bytes();
        let has_blocks = self.storage.get_used_bytes() > 0;
        let failure_domain = self.failure_domain.clone();
        let request = ServerRequest::RegisterStore {
            store_id: self.store_id,
            address: self.address.clone(),
            capacity_bytes,
            has_blocks,
            failure_domain,
        };
        self.is_registered.store(false, Ordering::SeqCst);
        let (map, min_capacity_bytes) = loop {
            self.exchange_position().await;
            match self.server_client.call(request.clone()).await {
                Ok(ServerResponse::ClusterMap { map, min_capacity_bytes }) => {
                    break (map, min_capacity_bytes);
                }
                result => tracing::error!(store_id = self.store_id.0, ?result, "register store failed"),
            }
            tokio::time::sleep(self.get_lease()).await;
        };
        tracing::info!(store_id = self.store_id.0, epoch = map.epoch, capacity_bytes, "store registered");
        let is_index_current = self.observe_epoch(map.epoch).is_ok();
        self.registration_epoch.store(map.epoch, Ordering::SeqCst);
        self.block_client.install_map(map, min_capacity_bytes);
        self.is_registered.store(is_index_current, Ordering::SeqCst);
    }
}

/// Loads the index from `disk`.
async fn load_state(
    transport: &Transport,
    disk: &Arc<dyn Disk>,
    options: &StoreOptions,
    witness: Option<Arc<Witness>>,
) -> Result<Arc<NodeState>, StoreError> {
    let (environment, store_id) = (transport.environment().clone(), options.store_id);
    let storage_options = StorageOptions {
        cluster_id: transport.config().cluster_id,
        store_id,
        max_file_bytes: options.capacity_bytes,
    };
    let (metrics, disk) = (environment.metrics.clone(), disk.clone());
    let (storage, witness) = run_blocking(&*disk.clone(), move || {
        let storage = BlockStorage::open(disk.clone(), storage_options, &metrics)?;
        Ok::<_, StoreError>((storage, witness.map_or_else(|| Witness::open(&*disk).map(Arc::new), Ok)?))
    })
    .await?;

    let server_client = ServerClient::new(transport.clone());
    Ok(Arc::new(NodeState {
        store_id,
        failure_domain: transport
            .config()
            .stores
            .get(store_id.0 as usize)
            .and_then(|store| store.failure_domain.clone()),
        address: options.address.clone(),
        fetched_blocks: environment
            .metrics
            .register_metric("store_fetched_blocks", "Blocks copied from peers"),
        had_blocks_at_start: storage.get_used_bytes() > 0,
        environment,
        storage,
        witness,
        block_client: BlockClient::new(transport.clone(), server_client.clone()),
        server_client,
        is_registered: AtomicBool::new(false),
        registration_epoch: AtomicU64::new(u64::MAX),
        sealed_segments: Mutex::default(),
        highest_epoch: AtomicU64::new(0),
        is_index_outdated: AtomicBool::new(false),
        reload_requested: Notify::new(),
        stop_reason: Mutex::default(),
        is_disk_hung: watch::Sender::new(false),
        missing_blocks: Mutex::default(),
    }))
}

/// Returns when the index has to be loaded again or the store has to stop, after closing the storage.
async fn run_tasks(state: Arc<NodeState>, listener: &mut Listener, pool: &TaskPool) {
    let mut tasks = JoinSet::new();
    tasks.spawn(reconcile::run_reconciliation(state.clone()));
    tasks.spawn(witness::record_positions(state.clone()));
    tasks.spawn(version::maintain_version(state.clone()));
    tasks.spawn(fetch::run_fetcher(state.clone()));
    tasks.spawn(maintenance::run_compaction(state.clone()));
    tasks.spawn(maintenance::retry_unreadable_pages(state.clone()));
    tasks.spawn(intents::wait_for_earlier_segments(state.clone()));
    tasks.spawn(maintenance::run_scrubber(state.clone()));
    tokio::select! {
        biased;
        () = state.reload_requested.notified() => {}
        () = service::serve_connections(state.clone(), listener, pool) => {}
    }
    tasks.shutdown().await;
    state.storage.run_blocking(BlockStorage::close).await;
}

/// A running store. It stops when dropped.
pub struct StoreNode {
    state: watch::Receiver<Arc<NodeState>>,
    tasks: JoinSet<StoreError>,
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
            version::check_directory_version(&transport, &disk).await?;
            let listener = transport.listen(&options.address).await.map_err(StoreError::Listen)?;
            let mut listener = listener.with_store_id(options.store_id);
            let (current_state, state) = watch::channel(load_state(&transport, &disk, &options, None).await?);
            let pool = TaskPool::start(transport.environment().executor, "connections")
                .map_err(StoreError::StartThread)?;
            let mut tasks = JoinSet::new();
            tasks.spawn(async move {
                loop {
                    let state = current_state.borrow().clone();
                    let witness = state.witness.clone();
                    run_tasks(state, &mut listener, &pool).await;
                    if let Some(reason) = current_state.borrow().stop_reason.lock().take() {
                        return StoreError::Refused(reason);
                    }
                    tracing::warn!(
                        store_id = options.store_id.0,
                        "reloading the index after a rollback or a read error"
                    );
                    current_state.send_replace(loop {
                        match load_state(&transport, &disk, &options, Some(witness.clone())).await {
                            Ok(state) => break state,
                            Err(error) => tracing::error!(%error, "reload index failed; retrying"),
                        }
                        tokio::time::sleep(transport.environment().settings.lease).await;
                    });
                }
            });
            Ok(Self { state, tasks })
        })
    }

    /// Waits for an error after which the process must exit.
    pub async fn wait_for_failure(&mut self) -> StoreError {
        let Some(result) = self.tasks.join_next().await else { return std::future::pending().await };
        result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }

    /// The space that the store's blocks occupy, per-block overhead included.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.borrow().storage.get_used_bytes()
    }
}

impl Drop for StoreNode {
    fn drop(&mut self) {
        self.state.borrow().storage.close();
    }
}
