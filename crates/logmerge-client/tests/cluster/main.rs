//! Clients against real servers, stores and workers, on a simulated network.

mod commits;
mod early_releases;
mod locks;
mod model;
mod panics;
mod pipelined_commits;
mod reads;
mod sessions;
mod shards;
mod streaming;
mod unpublished_releases;

use std::time::Duration;

use bytes::Bytes;
use logmerge_client::{BacklogPolicy, Blocked, Client, ClientError, ClientOptions, LockMode, Operation};
use logmerge_format::{InodeNumber, Key, StoreId};
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{ServerRequest, ServerResponse};
use logmerge_runtime::Settings;
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};

/// Simulated time after which an operation counts as deadlocked.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(120);

trait ReadChunk {
    /// Returns the stored bytes of a chunk.
    fn read_chunk(&mut self, inode: InodeNumber, chunk_index: u64) -> Result<Option<Bytes>, Blocked>;
}

impl ReadChunk for Operation<'_> {
    fn read_chunk(&mut self, inode: InodeNumber, chunk_index: u64) -> Result<Option<Bytes>, Blocked> {
        let Some(length) = self.get_chunk_length(inode, chunk_index)? else { return Ok(None) };
        let offset = chunk_index * logmerge_format::CHUNK_BYTES as u64;
        Ok(Some(self.read_data(inode, offset..offset + length as u64)?.concat().into()))
    }
}

async fn connect_client(cluster: &TestCluster, backlog_policy: BacklogPolicy) -> Client {
    let options = ClientOptions { name: "test".into(), backlog_policy };
    Client::connect(cluster.create_client_transport(), options).await.unwrap()
}

async fn start_with_options<const N: usize>(options: ClusterOptions) -> (TestCluster, [Client; N]) {
    let cluster = TestCluster::start_with_options(options).await;
    cluster.network().set_latency(Duration::ZERO..=Duration::from_millis(3));
    let mut clients = Vec::new();
    for _ in 0..N {
        clients.push(connect_client(&cluster, BacklogPolicy::Block).await);
    }
    (cluster, std::array::from_fn(|index| clients[index].clone()))
}

/// The clients commit only on demand, and trees are merged only on demand.
async fn start_cluster<const N: usize>(settings: Settings) -> (TestCluster, [Client; N]) {
    let interval = Duration::from_secs(3600);
    let settings = Settings { commit_interval: interval, merge_interval: interval, ..settings };
    start_with_options(ClusterOptions { settings, ..ClusterOptions::default() }).await
}

async fn try_operation<T>(
    client: &Client,
    mut body: impl FnMut(&mut Operation<'_>) -> Result<T, Blocked>,
) -> Result<T, ClientError> {
    let mut call_count = 0;
    let result = client.run(|operation| {
        call_count += 1;
        Ok(body(operation)?)
    });
    tokio::time::timeout(OPERATION_TIMEOUT, result).await.unwrap_or_else(|_| {
        let metrics = client.transport().environment().metrics.encode_text();
        let metrics: Vec<_> = metrics.lines().filter(|line| !line.starts_with('#')).collect();
        panic!("operation timed out (call_count={call_count}, metrics={metrics:?})")
    })
}

async fn run_operation<T>(client: &Client, body: impl FnMut(&mut Operation<'_>) -> Result<T, Blocked>) -> T {
    try_operation(client, body).await.unwrap()
}

fn create_name(name: impl ToString) -> Key {
    Key::for_entry(InodeNumber::ROOT, name.to_string().as_bytes())
}

async fn put_item(client: &Client, key: &Key, value: &'static str) {
    run_operation(client, |operation| operation.put(key.clone(), value.into())).await;
}

async fn get_item(client: &Client, key: &Key) -> Option<Bytes> {
    run_operation(client, |operation| operation.get(key, LockMode::Shared)).await
}

async fn create_inode(client: &Client) -> InodeNumber {
    let inode = run_operation(client, |operation| operation.allocate_inode()).await;
    put_item(client, &Key::for_inode(inode), "inode").await;
    inode
}

fn get_counter(client: &Client, name: &'static str) -> u64 {
    client.transport().environment().metrics.read_counter(name).expect(name)
}

/// Merges everything, and checks that only the main tree occupies space.
async fn assert_no_leaked_blocks(cluster: &TestCluster) {
    let status = cluster.merge_and_wait().await;
    let store = ServerClient::new(cluster.get_transport(NodeId::Store(0)));
    let response = store.call(ServerRequest::ReadLedger { store_id: StoreId(0), first_segment_id: 0 }).await;
    let Ok(ServerResponse::LedgerPage(page)) = response else { panic!("unexpected response: {response:?}") };
    assert!(page.is_last);
    assert_eq!(page.segments.iter().map(|segment| segment.live_bytes).sum::<u64>(), status.main_tree.bytes);
}
