//! Stores on a simulated network, and a mock leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use logmerge_format::{
    BLOCK_OVERHEAD_BYTES, BlockError, BlockReader, BlockRef, BlockWriter, SegmentId, StoreId, Version,
};
use logmerge_rpc::messages::*;
use logmerge_rpc::{ClusterCredentials, Role, ServerClient, Transport};
use logmerge_runtime::simulated::{SimulatedDisk, SimulatedNetwork};
use logmerge_runtime::{ClusterConfig, ClusterId, Settings};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{BlockClient, SegmentAllocator, SegmentWriter, StoreNode, StoreOptions};

pub const LEASE: Duration = Duration::from_secs(10);
const PAGE_SEGMENT_COUNT: u64 = 2;

/// The state of the mock leader. Its map has one placement group.
#[derive(Clone, Default)]
pub struct LeaderState {
    pub map: ClusterMap,
    pub version: u64,
    pub restore_count: u64,
    /// By segment id.
    pub segments: Vec<SegmentState>,
    pub reports: BTreeMap<StoreId, StoreReport>,
}

impl LeaderState {
    pub fn set_placement(&mut self, stores: &[u32], leaving_stores: &[u32]) {
        let to_ids = |indexes: &[u32]| indexes.iter().copied().map(StoreId).collect();
        self.map.epoch += 1;
        self.map.groups = vec![PlacementGroup {
            epoch: self.map.epoch,
            stores: to_ids(stores),
            leaving_stores: to_ids(leaving_stores),
        }];
    }

    pub fn publish_writes(&mut self, writes: &[SegmentWrite]) {
        for write in writes {
            assert_eq!(write.epoch, self.map.epoch);
            let segment = &mut self.segments[write.segment_id.0 as usize];
            segment.published_count = write.block_indexes.end;
            segment.live_blocks.insert_range(write.block_indexes.clone());
            self.version += 1;
        }
    }

    /// Also seals their segments.
    pub fn free_blocks(&mut self, blocks: &[BlockRef]) {
        for block in blocks {
            let segment = &mut self.segments[block.id.segment_id.0 as usize];
            segment.sealed = true;
            segment.live_blocks.remove(block.id.block_index);
            self.version += 1;
        }
    }

    fn list_segments(&self, store_id: StoreId, filter: impl Fn(&SegmentState) -> bool) -> Vec<SegmentState> {
        let is_placed = self.map.groups[0].contains_store(store_id);
        self.segments.iter().filter(|segment| is_placed && filter(segment)).cloned().collect()
    }

    fn handle_request(&mut self, request: ServerRequest) -> Result<ServerResponse, ServerError> {
        let (version, map_epoch) = (self.version, self.map.epoch);
        Ok(match request {
            ServerRequest::GetClusterMap => {
                ServerResponse::ClusterMap { map: self.map.clone(), min_capacity_bytes: None }
            }
            ServerRequest::RegisterStore { store_id, address, .. } => {
                self.map.store_addresses.insert(store_id, address);
                self.map.epoch += 1;
                self.map.groups[0].epoch = self.map.epoch;
                ServerResponse::ClusterMap { map: self.map.clone(), min_capacity_bytes: None }
            }
            ServerRequest::ExchangePosition { .. } => {
                let record = logmerge_rpc::messages::WitnessRecord {
                    position: Default::default(),
                    generation_nonce: 1 + self.restore_count,
                    time: std::time::UNIX_EPOCH,
                    store_count: self.map.store_addresses.len() as u32,
                };
                ServerResponse::CommittedPosition {
                    record,
                    generations: Vec::new(),
                    witness_lists: Vec::new(),
                }
            }
            ServerRequest::ReportStore(report) => {
                self.reports.insert(report.store_id, report);
                ServerResponse::MapEpoch(map_epoch)
            }
            ServerRequest::ReadLedger { store_id, first_segment_id } => {
                let allocated_count = self.segments.len() as u64;
                let covered_ids =
                    first_segment_id..allocated_count.min(first_segment_id + PAGE_SEGMENT_COUNT);
                let segments = self.list_segments(store_id, |segment| {
                    covered_ids.contains(&segment.segment_id.0)
                        && !(segment.sealed && segment.live_blocks.is_empty())
                });
                let is_last = covered_ids.end == allocated_count;
                ServerResponse::LedgerPage(LedgerPage { version, map_epoch, covered_ids, segments, is_last })
            }
            ServerRequest::ReadLedgerChanges { store_id, after_version } => {
                let segments = self.list_segments(store_id, |_| after_version < version);
                let changes = LedgerChanges { version, map_epoch, segments, is_last: true };
                ServerResponse::LedgerChanges((after_version <= version).then_some(changes))
            }
            ServerRequest::GetStatus => ServerResponse::Status(Box::default()),
            request => panic!("unexpected request {request:?}"),
        })
    }
}

#[derive(Default)]
pub struct MockLeader(pub Mutex<LeaderState>);

#[async_trait]
impl SegmentAllocator for MockLeader {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        let segments = &mut self.0.lock().segments;
        let segment_id = SegmentId(segments.len() as u64);
        segments.push(SegmentState {
            segment_id,
            sealed: false,
            published_count: 0,
            live_blocks: Default::default(),
            live_bytes: 0,
        });
        Ok(segment_id)
    }
}

pub struct Cluster {
    pub network: SimulatedNetwork,
    pub disks: Vec<SimulatedDisk>,
    pub stores: BTreeMap<u32, StoreNode>,
    pub client: BlockClient,
    leader: Arc<MockLeader>,
    client_transport: Transport,
    create_transport: Box<dyn Fn(String, Role) -> Transport>,
}

pub fn sum_footprints(blocks: &[BlockRef]) -> u64 {
    blocks.iter().map(|block| u64::from(block.length_bytes + BLOCK_OVERHEAD_BYTES)).sum()
}

pub async fn write_blocks(
    writer: &mut SegmentWriter,
    block_count: usize,
    length_bytes: usize,
) -> Vec<BlockRef> {
    let mut blocks = Vec::new();
    for index in 0..block_count {
        blocks.push(writer.write_block(Bytes::from(vec![index as u8; length_bytes])).await.unwrap());
    }
    blocks
}

impl Cluster {
    /// Starts four stores. The placement group has the first three.
    pub async fn start(settings: Settings) -> Self {
        let network = SimulatedNetwork::new(1);
        network.set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
        let config =
            Arc::new(ClusterConfig::new(ClusterId(1), vec!["server:1".to_owned()], Vec::new(), settings));
        let credentials = ClusterCredentials::generate(config.cluster_id);
        let shared_network = network.clone();
        let create_transport = Box::new(move |host: String, role| {
            let environment = shared_network.create_environment(&host, config.settings.clone());
            Transport::new(environment, config.clone(), credentials.get_credentials(role))
        });

        let leader = Arc::new(MockLeader::default());
        leader.0.lock().set_placement(&[0, 1, 2], &[]);
        let mut listener =
            create_transport("server".to_owned(), Role::Server).listen("server:1").await.unwrap();
        let shared_leader = leader.clone();
        tokio::spawn(async move {
            loop {
                let leader = shared_leader.clone();
                let handler = move |request| std::future::ready(leader.0.lock().handle_request(request));
                tokio::spawn(listener.accept().await.serve_requests(8, handler));
            }
        });

        let client_transport = create_transport("client".to_owned(), Role::Client);
        let client = BlockClient::new(client_transport.clone(), ServerClient::new(client_transport.clone()));
        let disks = (0..4).map(SimulatedDisk::new).collect();
        let mut cluster = Self {
            network,
            disks,
            stores: BTreeMap::new(),
            client,
            leader,
            client_transport,
            create_transport,
        };
        for store_index in 0..4 {
            cluster.start_store(store_index).await;
        }
        cluster.wait_until_reconciled().await;
        cluster
    }

    pub fn lock_leader(&self) -> parking_lot::MutexGuard<'_, LeaderState> {
        self.leader.0.lock()
    }

    pub async fn start_store(&mut self, store_index: u32) {
        let options = StoreOptions {
            store_id: StoreId(store_index),
            address: format!("store{store_index}:1"),
            capacity_bytes: 256 << 20,
        };
        let transport = (self.create_transport)(format!("store{store_index}"), Role::Store);
        let disk = Arc::new(self.disks[store_index as usize].clone());
        self.stores.insert(store_index, StoreNode::start(transport, disk, options).await.unwrap());
    }

    pub async fn stop_store(&mut self, store_index: u32) {
        self.stores.remove(&store_index);
        self.disks[store_index as usize].lose_power();
        sleep(Duration::from_millis(10)).await;
        self.lock_leader().reports.remove(&StoreId(store_index));
    }

    pub fn is_reconciled(&self, store_index: u32) -> bool {
        let leader = self.lock_leader();
        let report = leader.reports.get(&StoreId(store_index));
        report.is_some_and(|report| {
            (report.reconciled_epoch, report.reconciled_version) == (leader.map.epoch, leader.version)
        })
    }

    pub async fn wait_until_reconciled(&self) {
        let wait = async {
            while !self.stores.keys().all(|&store_index| self.is_reconciled(store_index)) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(10 * LEASE, wait).await.expect("stores reconcile");
    }

    /// Returns a client with connections of its own.
    pub fn create_client(&self) -> BlockClient {
        BlockClient::new(self.client_transport.clone(), ServerClient::new(self.client_transport.clone()))
    }

    pub fn create_writer(&self) -> SegmentWriter {
        SegmentWriter::new(self.client.clone(), self.leader.clone())
    }

    /// Writes and publishes `segment_count` segments of 100 blocks.
    pub async fn publish_segments(&self, segment_count: usize) -> Vec<BlockRef> {
        let mut writer = self.create_writer();
        let mut blocks = Vec::new();
        for _ in 0..segment_count {
            blocks.extend(write_blocks(&mut writer, 100, 1000).await);
            writer.finish_segment();
        }
        let writes = writer.flush().await.unwrap();
        self.lock_leader().publish_writes(&writes);
        blocks
    }

    pub async fn assert_readable(&self, blocks: &[BlockRef]) {
        for &block in blocks {
            assert_eq!(BlockRef::new(block.id, &self.client.read_block(block).await.unwrap()), block);
        }
    }

    pub fn get_used_bytes(&self, store_index: u32) -> u64 {
        self.stores[&store_index].get_used_bytes()
    }

    pub fn raise_client_version(&self, version: Version) {
        self.client_transport.environment().cluster_version.observe_version(version, "the test").unwrap();
    }

    pub fn get_client_counter(&self, name: &'static str) -> u64 {
        self.client_transport.environment().metrics.read_counter(name).expect(name)
    }
}
