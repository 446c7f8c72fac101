//! The block client: the cached cluster map and the connections to stores.

mod confirm;
mod connection;
mod intents;
mod read;
mod replicate;
mod segment_writer;
mod verify;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use logmerge_format::{BlockError, BlockId, SegmentId, StoreId};
use logmerge_rpc::messages::{
    ClusterMap, MAX_SEGMENTS_PER_WRITABLE_SEGMENT, PlacementGroup, ServerRequest, ServerResponse,
};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_runtime::{Counter, HashMap};
use parking_lot::{Mutex, RwLock};
use roaring::RoaringBitmap;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::connection::StoreConnection;
pub use self::segment_writer::{SegmentAllocator, SegmentWriter};
use crate::protocol::{MAX_LISTED_SEGMENTS, StoreRequest, StoreResponse};

/// The share of writable groups is estimated from this many.
const SAMPLED_GROUP_COUNT: usize = 256;

/// A cluster map that has placement groups, with a connection for each store.
pub(crate) struct Placement {
    pub map: Arc<ClusterMap>,
    min_capacity_bytes: Option<u64>,
    connections: HashMap<StoreId, Arc<StoreConnection>>,
}

impl Placement {
    fn get_connections(&self, store_ids: &[StoreId]) -> Vec<&Arc<StoreConnection>> {
        store_ids.iter().filter_map(|store_id| self.connections.get(store_id)).collect()
    }

    fn has_majority(&self, group: &PlacementGroup, is_failed: fn(&StoreConnection) -> bool) -> bool {
        group.has_majority(|id| self.connections.get(&id).is_some_and(|connection| !is_failed(connection)))
    }

    /// Whether the group of `segment_id` has no writable majority, while enough other groups have one. If too few have, a
    /// refusal may be outdated, and only unresponsive stores count.
    fn should_avoid_segment(&self, segment_id: SegmentId) -> bool {
        self.has_better_groups(segment_id, StoreConnection::is_unwritable)
            || self.has_better_groups(segment_id, StoreConnection::is_unresponsive)
    }

    fn has_better_groups(&self, segment_id: SegmentId, is_failed: fn(&StoreConnection) -> bool) -> bool {
        let is_writable = |group: &&PlacementGroup| self.has_majority(group, is_failed);
        let sampled_groups = &self.map.groups[..self.map.groups.len().min(SAMPLED_GROUP_COUNT)];
        !is_writable(&self.map.get_group(segment_id))
            && sampled_groups.iter().filter(is_writable).count() * MAX_SEGMENTS_PER_WRITABLE_SEGMENT
                >= sampled_groups.len()
    }

    /// Returns the stores that may hold `segment_id`, in the order to try them. `seed` spreads the load.
    pub fn order_replicas(&self, segment_id: SegmentId, seed: u64) -> Vec<&Arc<StoreConnection>> {
        let group = self.map.get_group(segment_id);
        let mut replicas = self.get_connections(&group.stores);
        let first_index = seed.wrapping_add(segment_id.0) as usize % replicas.len().max(1);
        replicas.rotate_left(first_index);
        replicas.extend(self.get_connections(&group.leaving_stores));
        replicas.sort_by_cached_key(|replica| replica.is_slow().then(|| replica.is_down()));
        replicas
    }
}

struct ClientState {
    transport: Transport,
    server_client: ServerClient,
    placement: RwLock<Option<Arc<Placement>>>,
    generation_nonce: AtomicU64,
    /// `placement` is of an earlier generation. After a restore, its epoch may exceed the current one.
    is_placement_outdated: AtomicBool,
    /// Held during a map request. The value is the number of the last request that succeeded.
    completed_refresh_number: tokio::sync::Mutex<u64>,
    started_refresh_count: AtomicU64,
    /// Writes that are durable at a majority and still on their way to the other replicas.
    background_writes: Mutex<JoinSet<()>>,
    write_progress_count: AtomicU64,
    /// See [`BlockClient::confirm_disks`].
    confirmed_epoch: AtomicU64,
    /// No write is abandoned for mere silence before this time.
    silence_trust_time: Mutex<Instant>,
    /// The duration and the end time of the last request that returned a block.
    last_read: Mutex<Option<(Duration, Instant)>>,
    replica_seed: u64,
    block_reads: Counter,
    hedged_reads: Counter,
    skipped_writes: Counter,
}

/// Reads and writes replicated blocks. Connects on first use; clones share the connections.
#[derive(Clone)]
pub struct BlockClient(Arc<ClientState>);

impl BlockClient {
    pub fn new(transport: Transport, server_client: ServerClient) -> Self {
        let environment = transport.environment();
        let register = |name, help| environment.metrics.register_metric(name, help);
        Self(Arc::new(ClientState {
            server_client,
            placement: RwLock::default(),
            generation_nonce: AtomicU64::new(0),
            is_placement_outdated: AtomicBool::new(false),
            completed_refresh_number: Default::default(),
            started_refresh_count: AtomicU64::new(0),
            background_writes: Mutex::default(),
            write_progress_count: AtomicU64::new(0),
            confirmed_epoch: AtomicU64::new(0),
            silence_trust_time: Mutex::new(Instant::now()),
            last_read: Mutex::default(),
            replica_seed: environment.random.generate_u64(),
            block_reads: register("block_reads", "Blocks requested from stores, except leaf readahead"),
            hedged_reads: register("block_hedged_reads", "Reads repeated because a replica was slow"),
            skipped_writes: register(
                "block_skipped_writes",
                "Durable writes cancelled toward a slow replica",
            ),
            transport,
        }))
    }

    /// From now on, only stores of this generation accept the client's writes. Its leader must have the client's allocations.
    pub fn set_generation_nonce(&self, generation_nonce: u64) {
        if ![0, generation_nonce].contains(&self.get_generation_nonce()) {
            self.0.is_placement_outdated.store(true, Ordering::SeqCst);
        }
        self.0.generation_nonce.store(generation_nonce, Ordering::SeqCst);
    }

    pub(crate) fn get_generation_nonce(&self) -> u64 {
        self.0.generation_nonce.load(Ordering::SeqCst)
    }

    pub(crate) fn create_fetch_request(&self, ids: &[BlockId]) -> StoreRequest {
        StoreRequest::Fetch { generation_nonce: self.get_generation_nonce(), ids: ids.to_vec() }
    }

    /// Fetches the cluster map. Call it after a `StaleEpoch` refusal.
    pub async fn refresh_map(&self) -> Result<Arc<ClusterMap>, BlockError> {
        Ok(self.refresh_placement().await?.map.clone())
    }

    /// Returns the indexes of the intact blocks that one store holds, for each of `segment_ids`.
    pub async fn list_blocks(
        &self,
        store_id: StoreId,
        segment_ids: &[SegmentId],
    ) -> Result<Vec<RoaringBitmap>, BlockError> {
        let create_error = |detail: &str| {
            BlockError::Unavailable(format!("list blocks failed: {detail} (store_id={store_id})"))
        };
        let placement = self.get_placement().await?;
        let connection = placement.connections.get(&store_id).ok_or_else(|| create_error("unknown store"))?;
        let mut block_indexes = Vec::with_capacity(segment_ids.len());
        for chunk in segment_ids.chunks(MAX_LISTED_SEGMENTS) {
            let result =
                tokio::time::timeout(self.get_lease(), connection.call(&StoreRequest::List(chunk.to_vec())))
                    .await;
            match result.map_err(|_| create_error("request timed out"))? {
                Ok(StoreResponse::BlockIndexes(bitmaps)) if bitmaps.len() == chunk.len() => {
                    block_indexes.extend(bitmaps)
                }
                Ok(_) => return Err(create_error("unexpected response")),
                Err(error) => return Err(create_error(&error.to_string())),
            }
        }
        Ok(block_indexes)
    }

    /// Rises when a batch becomes durable, and periodically while one waits for a majority that is connected but busy.
    pub fn get_write_progress_count(&self) -> u64 {
        self.0.write_progress_count.load(Ordering::Relaxed)
    }

    /// Returns the stores whose last connection attempt failed. If there are any, it probes every store for a later call.
    pub fn find_unreachable_stores(&self) -> Vec<StoreId> {
        let Some(placement) = self.get_cached_placement() else { return Vec::new() };
        let stores =
            placement.get_connections(&Vec::from_iter(placement.map.store_addresses.keys().copied()));
        let store_ids =
            Vec::from_iter(stores.iter().filter(|store| store.is_down()).map(|store| store.store_id));
        if !store_ids.is_empty() {
            stores.iter().for_each(|store| store.probe_connection());
        }
        store_ids
    }

    /// Whether enough placement groups for a writer have a majority of stores that are not in `store_ids`.
    pub fn can_write_without(&self, store_ids: &[StoreId]) -> bool {
        self.get_cached_placement().is_none_or(|placement| {
            let groups = &placement.map.groups;
            let writable_count =
                groups.iter().filter(|group| group.has_majority(|id| !store_ids.contains(&id))).count();
            writable_count * logmerge_rpc::messages::MAX_SEGMENTS_PER_WRITABLE_SEGMENT >= groups.len()
        })
    }

    /// Sends an empty read to every store. Returns those that could not be reached.
    pub async fn probe_stores(&self) -> Vec<StoreId> {
        let Ok(placement) = self.get_placement().await else { return Vec::new() };
        let request = StoreRequest::Read(Vec::new());
        let calls = placement
            .connections
            .values()
            .map(|store| tokio::time::timeout(self.get_lease(), store.call(&request)));
        let epochs = join_all(calls).await.into_iter().filter_map(|result| match result {
            Ok(Ok(StoreResponse::Blocks { map_epoch, .. })) => Some(map_epoch),
            _ => None,
        });
        // Stores may have moved or joined.
        let placement = match epochs.max().is_none_or(|epoch| epoch > placement.map.epoch) {
            true => Box::pin(self.refresh_placement()).await.unwrap_or(placement),
            false => placement,
        };
        placement.connections.values().filter(|store| store.is_down()).map(|store| store.store_id).collect()
    }

    fn should_avoid_segment(&self, segment_id: SegmentId) -> bool {
        self.0.placement.read().as_ref().is_some_and(|placement| placement.should_avoid_segment(segment_id))
    }

    fn get_lease(&self) -> Duration {
        self.0.transport.environment().settings.lease
    }

    pub(crate) fn get_cached_placement(&self) -> Option<Arc<Placement>> {
        self.0.placement.read().clone()
    }

    async fn get_placement(&self) -> Result<Arc<Placement>, BlockError> {
        match self.get_cached_placement().filter(|_| !self.0.is_placement_outdated.load(Ordering::SeqCst)) {
            Some(placement) => Ok(placement),
            None => Box::pin(self.refresh_placement()).await,
        }
    }

    /// Concurrent callers share a request, provided that it was sent after they called.
    async fn refresh_placement(&self) -> Result<Arc<Placement>, BlockError> {
        let earlier_refresh_count = self.0.started_refresh_count.load(Ordering::SeqCst);
        // Later callers wait for this one, which its program may suspend.
        let task = AbortOnDropHandle::new(tokio::spawn(self.clone().request_map(earlier_refresh_count)));
        task.await.map_err(|error| match error.try_into_panic() {
            Ok(payload) => std::panic::resume_unwind(payload),
            Err(error) => BlockError::Unavailable(format!("get cluster map failed: {error}")),
        })?
    }

    async fn request_map(self, earlier_refresh_count: u64) -> Result<Arc<Placement>, BlockError> {
        let create_error =
            |detail: &str| BlockError::Unavailable(format!("get cluster map failed: {detail}"));
        let refresh = async {
            let mut completed_number = self.0.completed_refresh_number.lock().await;
            if *completed_number <= earlier_refresh_count {
                let refresh_number = self.0.started_refresh_count.fetch_add(1, Ordering::SeqCst) + 1;
                match self.0.server_client.call(ServerRequest::GetClusterMap).await {
                    Ok(ServerResponse::ClusterMap { map, min_capacity_bytes }) => {
                        self.install_map(map, min_capacity_bytes)
                    }
                    Ok(_) => return Err(create_error("unexpected response")),
                    Err(error) => return Err(create_error(&error.to_string())),
                }
                *completed_number = refresh_number;
            }
            self.get_cached_placement().ok_or_else(|| create_error("too few stores have registered"))
        };
        let result = tokio::time::timeout(self.get_lease(), refresh).await;
        result.map_err(|_| create_error(&format!("no leader answered (timeout={:?})", self.get_lease())))?
    }

    /// Ignores a map older than the cached one, which a deposed leader may send.
    pub fn install_map(&self, map: ClusterMap, min_capacity_bytes: Option<u64>) {
        let mut placement = self.0.placement.write();
        if map.groups.is_empty() {
            return;
        }
        let is_outdated = self.0.is_placement_outdated.swap(false, Ordering::SeqCst);
        if !is_outdated && placement.as_ref().is_some_and(|current| current.map.epoch > map.epoch) {
            return;
        }
        let get_connection = |(&store_id, address): (&StoreId, &String)| {
            let existing = placement.as_ref().and_then(|current| current.connections.get(&store_id));
            match existing.filter(|connection| connection.address() == address) {
                Some(connection) => (store_id, connection.clone()),
                None => (store_id, Arc::new(StoreConnection::new(&self.0.transport, store_id, address))),
            }
        };
        let connections = map.store_addresses.iter().map(get_connection).collect();
        *placement = Some(Arc::new(Placement { map: Arc::new(map), min_capacity_bytes, connections }));
    }
}
