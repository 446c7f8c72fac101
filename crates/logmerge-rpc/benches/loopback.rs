//! Measures the transport over TLS on loopback: `cargo bench -p logmerge-rpc`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use logmerge_format::StoreId;
use logmerge_rpc::{ClusterCredentials, Role, RpcClient, Service, Transport};
use logmerge_runtime::{ClusterConfig, ClusterId, Environment, Settings};
use tokio::runtime::Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_TIME: Duration = Duration::from_secs(1);
const IDLE_CONNECTION_COUNT: usize = 480;

/// Each response is the length of its request.
type LengthClient = RpcClient<Bytes, usize>;

async fn send_payload(client: &LengthClient, payload: &Bytes) {
    assert_eq!(client.call(payload, Duration::MAX).await, Ok(payload.len()));
}

async fn measure_throughput(client: LengthClient, request_bytes: usize, concurrency: usize) {
    let payload = Bytes::from(vec![1; request_bytes]);
    let started_at = Instant::now();
    let count_requests = async || {
        let mut request_count = 0;
        while started_at.elapsed() < RUN_TIME {
            send_payload(&client, &payload).await;
            request_count += 1;
        }
        request_count
    };
    let request_count: u64 = join_all((0..concurrency).map(|_| count_requests())).await.iter().sum();
    let rate = request_count as f64 / started_at.elapsed().as_secs_f64();
    let megabytes = rate * request_bytes as f64 / 1e6;
    println!(
        "{request_bytes:>6} bytes, {concurrency:>3} outstanding: {rate:>9.0} requests/s {megabytes:>6.0} MB/s"
    );
}

fn read_resident_kibibytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1).unwrap().parse().unwrap()
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let config = Arc::new(ClusterConfig::new(ClusterId(1), Vec::new(), Vec::new(), Settings::default()));
    let credentials = ClusterCredentials::generate(config.cluster_id).get_credentials(Role::Store);
    let transport = Transport::new(Environment::for_system(Settings::default()), config, credentials);

    // On one runtime, the two sides of a connection alternate on one core.
    let server_runtime =
        Box::leak(Box::new(Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()));
    let (server_transport, server_address) = (transport.clone(), address.clone());
    let listen = async move { server_transport.listen(&server_address).await.unwrap() };
    let mut listener = server_runtime.spawn(listen).await.unwrap();
    server_runtime.spawn(async move {
        loop {
            tokio::spawn(
                listener.accept().await.serve_requests(256, |request: Bytes| async move { request.len() }),
            );
        }
    });
    let create_client = || LengthClient::new(transport.clone(), &address, Service::Store(StoreId(0)));

    let clients: Vec<_> = (0..=IDLE_CONNECTION_COUNT).map(|_| create_client()).collect();
    let mut initial_kibibytes = None;
    for client in &clients {
        send_payload(client, &vec![1; 128 << 10].into()).await;
        initial_kibibytes.get_or_insert_with(read_resident_kibibytes);
    }
    let added_kibibytes = read_resident_kibibytes() - initial_kibibytes.unwrap();
    println!(
        "resident KiB for each side of an idle connection: {}",
        added_kibibytes / (2 * IDLE_CONNECTION_COUNT)
    );

    for (request_bytes, concurrency) in [(64, 1), (64, 256), (4 << 10, 64), (128 << 10, 32)] {
        tokio::spawn(measure_throughput(create_client(), request_bytes, concurrency)).await.unwrap();
    }
}
