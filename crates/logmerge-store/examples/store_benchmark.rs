//! Measures one store on a real disk, through the block client and TLS on loopback, with a mock leader.
//!
//! Usage: `cargo run --release --example store_benchmark -- DIRECTORY`. Writes about 4 GB there, then removes it.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use logmerge_format::{BlockError, BlockReader, BlockWriter, SegmentId, StoreId};
use logmerge_rpc::messages::*;
use logmerge_rpc::{ClusterCredentials, Listener, Role, ServerClient, Transport};
use logmerge_runtime::{ClusterConfig, ClusterId, Counter, Environment, Settings, SystemDisk};
use logmerge_store::{BlockClient, SegmentAllocator, SegmentWriter, StoreNode, StoreOptions};
use tokio::task::JoinSet;

struct Workload {
    client_count: usize,
    flush_count: usize,
    blocks_per_flush: usize,
    block_bytes: usize,
}

const WORKLOADS: [Workload; 4] = [
    Workload { client_count: 1, flush_count: 3000, blocks_per_flush: 1, block_bytes: 2048 },
    Workload { client_count: 200, flush_count: 500, blocks_per_flush: 4, block_bytes: 2048 },
    Workload { client_count: 1, flush_count: 8, blocks_per_flush: 2048, block_bytes: 128 << 10 },
    Workload { client_count: 20, flush_count: 250, blocks_per_flush: 2000, block_bytes: 64 },
];

#[derive(Default)]
struct SequentialAllocator(AtomicU64);

#[async_trait::async_trait]
impl SegmentAllocator for SequentialAllocator {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        Ok(SegmentId(self.0.fetch_add(1, Ordering::Relaxed)))
    }
}

/// Answers with `map` and an empty ledger, so the store drops nothing.
async fn run_mock_leader(mut listener: Listener, map: ClusterMap) {
    let page = LedgerPage {
        version: 0,
        map_epoch: map.epoch,
        covered_ids: 0..0,
        segments: Vec::new(),
        is_last: true,
    };
    let handle_request = move |request| {
        std::future::ready(Ok::<_, ServerError>(match request {
            ServerRequest::ReadLedger { .. } => ServerResponse::LedgerPage(page.clone()),
            ServerRequest::ReadLedgerChanges { .. } => ServerResponse::LedgerChanges(None),
            ServerRequest::ExchangePosition { .. } => {
                let record = logmerge_rpc::messages::WitnessRecord {
                    position: Default::default(),
                    generation_nonce: 1,
                    time: std::time::UNIX_EPOCH,
                    store_count: 3,
                };
                ServerResponse::CommittedPosition {
                    record,
                    generations: Vec::new(),
                    witness_lists: Vec::new(),
                }
            }
            _ => ServerResponse::ClusterMap { map: map.clone(), min_capacity_bytes: None },
        }))
    };
    loop {
        tokio::spawn(listener.accept().await.serve_requests(1, handle_request.clone()));
    }
}

async fn run_workload(
    workload: &'static Workload,
    transport: &Transport,
    allocator: &Arc<SequentialAllocator>,
) {
    let &Workload { client_count, flush_count, blocks_per_flush, block_bytes } = workload;
    let syncs: Counter = transport.environment().metrics.register_metric("store_syncs", "");
    let (start_time, initial_sync_count) = (Instant::now(), syncs.get());
    let writers = JoinSet::from_iter((0..client_count).map(|_| {
        let client = BlockClient::new(transport.clone(), ServerClient::new(transport.clone()));
        let mut writer = SegmentWriter::new(client.clone(), allocator.clone());
        async move {
            let contents = Bytes::from_iter(rand::random_iter().take(block_bytes));
            let (mut latencies, mut sampled_blocks) = (Vec::new(), Vec::new());
            for _ in 0..flush_count {
                let flush_start_time = Instant::now();
                sampled_blocks.push(writer.write_block(contents.clone()).await.unwrap());
                for _ in 1..blocks_per_flush {
                    writer.write_block(contents.clone()).await.unwrap();
                }
                writer.flush().await.unwrap();
                latencies.push(flush_start_time.elapsed());
            }
            (client, latencies, sampled_blocks)
        }
    }));
    let results = writers.join_all().await;
    let block_rate =
        (client_count * flush_count * blocks_per_flush) as f64 / start_time.elapsed().as_secs_f64();
    let mut latencies: Vec<Duration> =
        results.iter().flat_map(|(_, latencies, _)| latencies).copied().collect();
    latencies.sort();

    let start_time = Instant::now();
    let readers = JoinSet::from_iter(results.into_iter().map(|(client, _, sampled_blocks)| async move {
        for block in sampled_blocks {
            client.read_block(block).await.unwrap();
        }
    }));
    readers.join_all().await;
    println!(
        "{client_count} clients, {blocks_per_flush} x {block_bytes} bytes: {block_rate:.0} blocks/s, {:.0} MB/s, \
         flush p50 {:.1?} p99 {:.1?}, {} syncs; {:.0} reads/s",
        block_rate * block_bytes as f64 / 1e6,
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        syncs.get() - initial_sync_count,
        latencies.len() as f64 / start_time.elapsed().as_secs_f64()
    );
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir_in(std::env::args().nth(1).ok_or("usage: store_benchmark DIRECTORY")?)?;
    let find_free_address =
        || Ok::<_, std::io::Error>(std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string());
    let options =
        StoreOptions { store_id: StoreId(0), address: find_free_address()?, capacity_bytes: 16 << 30 };
    let config = Arc::new(ClusterConfig::new(
        ClusterId(1),
        vec![find_free_address()?],
        Vec::new(),
        Settings::default(),
    ));
    let credentials = ClusterCredentials::generate(config.cluster_id);
    let environment = Environment::for_system(Settings::default());
    let create_transport =
        |role| Transport::new(environment.clone(), config.clone(), credentials.get_credentials(role));

    let map = ClusterMap {
        epoch: 1,
        store_addresses: [(options.store_id, options.address.clone())].into(),
        groups: vec![PlacementGroup { epoch: 1, stores: vec![options.store_id], leaving_stores: Vec::new() }],
    };
    tokio::spawn(run_mock_leader(create_transport(Role::Server).listen(&config.servers[0]).await?, map));
    let disk = Arc::new(SystemDisk::open(directory.path())?);
    let store = StoreNode::start(create_transport(Role::Store), disk.clone(), options.clone()).await?;
    tokio::time::sleep(Duration::from_millis(200)).await;
    let allocator = Arc::default();
    for workload in &WORKLOADS {
        run_workload(workload, &create_transport(Role::Client), &allocator).await;
    }

    let used_bytes = store.get_used_bytes();
    drop(store);
    let start_time = Instant::now();
    let options = StoreOptions { address: find_free_address()?, ..options };
    assert_eq!(
        StoreNode::start(create_transport(Role::Store), disk, options).await?.get_used_bytes(),
        used_bytes
    );
    println!("restart with {used_bytes} bytes: {:.1?}", start_time.elapsed());
    Ok(())
}
