//! Slow stores cost only time, and a lack of progress still ends each wait.

mod common;

use std::time::Duration;

use futures::future::{join, join_all};
use logmerge_fs::{FileSystem, InodeNumber, Options};
use logmerge_rpc::Role;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{sleep, timeout};

use self::common::raise_drain_limit;

const LEASE: Duration = Duration::from_secs(10);
const STORES: [NodeId; 3] = [NodeId::Store(0), NodeId::Store(1), NodeId::Store(2)];
const MIB: usize = 1 << 20;

async fn start_cluster(options: ClusterOptions) -> TestCluster {
    let settings = Settings { lease: LEASE, ..Settings::default() };
    TestCluster::start_with_options(ClusterOptions { settings, ..options }).await
}

async fn connect_client(cluster: &TestCluster, host: &str) -> FileSystem {
    FileSystem::connect(cluster.create_transport(host, Role::Client), Options::for_mount(host)).await.unwrap()
}

fn limit_bandwidth(cluster: &TestCluster, nodes: &[NodeId], bytes_per_lease: usize) {
    for node in nodes {
        cluster.network().set_bandwidth(&node.to_host(), bytes_per_lease as u64 / LEASE.as_secs());
    }
}

fn partition_from_stores(cluster: &TestCluster, host: &str) {
    STORES.iter().for_each(|store| cluster.network().partition_hosts(host, &store.to_host()));
}

fn count_fences(cluster: &TestCluster) -> u64 {
    cluster.sum_counters()["client_fences"]
}

/// Returns a client that has written `/input`, and one that has cached only its attributes.
async fn create_input(cluster: &TestCluster) -> (FileSystem, FileSystem) {
    let (writer, reader) = (connect_client(cluster, "writer").await, connect_client(cluster, "reader").await);
    writer.write("/input", vec![1; MIB]).await.unwrap();
    writer.commit().await.unwrap();
    reader.metadata("/input").await.unwrap();
    (writer, reader)
}

async fn link_input(client: &FileSystem) {
    let inode = client.metadata("/input").await.unwrap().inode;
    client.link(inode, InodeNumber::ROOT, "link").await.unwrap();
}

/// Returns a client whose uncommitted file holds most of the credit, and another client.
async fn exhaust_credit(cluster: &TestCluster) -> (FileSystem, FileSystem) {
    let (holder, writer) = (connect_client(cluster, "holder").await, connect_client(cluster, "writer").await);
    writer.write("/output", Vec::new()).await.unwrap();
    writer.commit().await.unwrap();
    raise_drain_limit(&holder).await;
    holder.write("/held", vec![1; 20 * MIB]).await.unwrap();
    writer.metadata("/output").await.unwrap();
    (holder, writer)
}

/// About 46 MiB are available.
async fn start_small_cluster() -> TestCluster {
    start_cluster(ClusterOptions { store_capacity: ByteSize::mib(78), ..ClusterOptions::default() }).await
}

#[tokio::test(start_paused = true)]
async fn writes_that_are_queued_for_several_leases_are_sent_once() {
    let cluster = start_cluster(ClusterOptions::default()).await;
    limit_bandwidth(&cluster, &STORES, 4 * MIB);
    let commit_file = async |index| {
        let client = connect_client(&cluster, &format!("writer-{index}")).await;
        client.write(format!("/{index}"), vec![1; 4 * MIB]).await.unwrap();
        client.commit().await.unwrap();
    };
    timeout(LEASE * 5, join_all((0..4).map(commit_file))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn client_whose_read_pins_a_lock_for_several_leases_is_not_fenced() {
    let cluster = start_cluster(ClusterOptions::default()).await;
    let (writer, reader) = create_input(&cluster).await;
    limit_bandwidth(&cluster, &STORES, MIB / 8);
    let (contents, ()) = tokio::join!(reader.read("/input"), async {
        sleep(LEASE).await;
        link_input(&writer).await
    });

    assert!(contents.unwrap() == vec![1; MIB]);
    assert_eq!(count_fences(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn suspended_read_releases_its_lock_while_other_reads_of_its_client_progress() {
    let cluster = start_cluster(ClusterOptions::default()).await;
    let (writer, reader) = create_input(&cluster).await;
    let other_writer = connect_client(&cluster, "other-writer").await;
    other_writer.write("/other", vec![2; 8 * MIB]).await.unwrap();
    other_writer.close().await.unwrap();
    // Only a read that has requested its lock pins it.
    let file = reader.open_path("/input").await.unwrap();
    writer.set_attributes(file.inode(), Default::default()).await.unwrap();
    writer.commit().await.unwrap();
    limit_bandwidth(&cluster, &STORES, MIB / 4);
    let mut suspended_read = std::pin::pin!(file.read_at(0, MIB));
    timeout(LEASE / 2, &mut suspended_read).await.unwrap_err();
    tokio::select! {
        biased;
        _ = reader.read("/other") => panic!("the link waited for the read of another file"),
        result = timeout(LEASE / 2, link_input(&writer)) => result.unwrap(),
    };
    sleep(LEASE * 4).await;
    assert!(suspended_read.await.unwrap() == vec![1; MIB]);
    assert_eq!(count_fences(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn suspended_read_under_a_cached_lock_delays_no_other_client() {
    let cluster = start_cluster(ClusterOptions::default()).await;
    let (writer, reader) = create_input(&cluster).await;
    limit_bandwidth(&cluster, &STORES, MIB / 4);
    let mut suspended_read = std::pin::pin!(reader.read("/input"));
    timeout(LEASE / 2, &mut suspended_read).await.unwrap_err();
    timeout(LEASE / 2, link_input(&writer)).await.unwrap();
    sleep(LEASE * 4).await;
    assert!(suspended_read.await.unwrap() == vec![1; MIB]);
    assert_eq!(count_fences(&cluster), 0);
}

/// Calls `interrupt_commit` while the first write of the commit is queued.
async fn assert_commit_behind_reads_succeeds(interrupt_commit: impl AsyncFn(&TestCluster)) {
    let cluster = start_cluster(ClusterOptions::default()).await;
    let (remote, reader) = create_input(&cluster).await;
    remote.write("/input", vec![1; 16 * MIB]).await.unwrap();
    remote.commit().await.unwrap();
    reader.write("/output", "").await.unwrap();
    reader.commit().await.unwrap();
    reader.write("/output", "text").await.unwrap();
    limit_bandwidth(&cluster, &STORES, MIB / 2);
    let read_size = async {
        sleep(LEASE / 10).await;
        let interruption = async {
            sleep(LEASE / 10).await;
            interrupt_commit(&cluster).await;
        };
        join(remote.metadata("/output"), interruption).await.0.unwrap().size_bytes
    };
    let (size_bytes, _) = join(read_size, reader.read("/input")).await;
    assert_eq!((size_bytes, count_fences(&cluster)), (4, 0));
}

#[tokio::test(start_paused = true)]
async fn client_that_repeats_a_refused_record_behind_its_reads_is_not_fenced() {
    assert_commit_behind_reads_succeeds(async |cluster| _ = cluster.finalize_trees().await).await;
}

#[tokio::test(start_paused = true)]
async fn client_that_confirms_its_writes_behind_its_reads_is_not_fenced() {
    assert_commit_behind_reads_succeeds(async |cluster| cluster.restart_node(STORES[0]).await).await;
}

#[tokio::test(start_paused = true)]
async fn client_whose_awaited_commit_reaches_no_store_is_fenced() {
    let cluster = start_cluster(ClusterOptions::default()).await;
    let (writer, reader) = create_input(&cluster).await;
    writer.write("/input", "text").await.unwrap();
    partition_from_stores(&cluster, "writer");
    let attributes = timeout(LEASE * 5 / 2, reader.metadata("/input")).await.unwrap().unwrap();
    assert_eq!(attributes.size_bytes, MIB as u64);
}

#[tokio::test(start_paused = true)]
async fn slow_commits_cause_enospc_only_when_the_file_system_is_full() {
    let cluster = start_small_cluster().await;
    let (_holder, writer) = exhaust_credit(&cluster).await;
    limit_bandwidth(&cluster, &STORES, 3 * MIB);
    writer.write("/output", vec![2; 16 * MIB]).await.unwrap();
    let result = timeout(LEASE * 20, writer.write("/excess", vec![3; 16 * MIB])).await.unwrap();
    assert_eq!(result.unwrap_err().errno(), libc::ENOSPC);
    assert_eq!(count_fences(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn store_outage_causes_no_enospc() {
    let cluster = start_small_cluster().await;
    let (_holder, writer) = exhaust_credit(&cluster).await;
    STORES[..2].iter().for_each(|&store| cluster.kill_node(store));
    let (result, _) = tokio::join!(writer.write("/output", vec![2; 16 * MIB]), async {
        sleep(LEASE * 8).await;
        join_all(STORES[..2].iter().map(|&store| cluster.start_node(store))).await
    });
    result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn credit_of_a_client_that_reaches_no_store_blocks_no_write_indefinitely() {
    let cluster = start_small_cluster().await;
    let (_holder, writer) = exhaust_credit(&cluster).await;
    partition_from_stores(&cluster, "holder");
    timeout(LEASE * 2, writer.write("/output", vec![2; 16 * MIB])).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn commit_stalls_only_when_its_writes_stop() {
    for is_partitioned in [false, true] {
        let cluster = start_cluster(ClusterOptions::default()).await;
        let client = connect_client(&cluster, "writer").await;
        raise_drain_limit(&client).await;
        client.write("/output", vec![1; 8 * MIB]).await.unwrap();
        limit_bandwidth(&cluster, &STORES, MIB);
        let wait_for_stall = join(client.wait_for_commit_stall(LEASE * 2), async {
            sleep(LEASE * 3).await;
            if is_partitioned {
                partition_from_stores(&cluster, "writer");
            }
        });
        let has_stalled = tokio::select! {
            biased;
            result = timeout(LEASE * 10, client.close()) => result.unwrap().map(|()| false).unwrap(),
            _ = wait_for_stall => true,
        };
        assert_eq!(has_stalled, is_partitioned);
    }
}
