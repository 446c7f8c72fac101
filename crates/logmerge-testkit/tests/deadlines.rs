//! A client keeps its changes unless another one has to wait for them, and no wait exceeds its limit.

mod common;

use std::time::Duration;

use futures::future::join_all;
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_runtime::{ByteSize, Disk, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{sleep, timeout};

use self::common::raise_drain_limit;

const LEASE: Duration = Duration::from_secs(10);
const STORES: [NodeId; 3] = [NodeId::Store(0), NodeId::Store(1), NodeId::Store(2)];
const MIB: usize = 1 << 20;

async fn connect_client(cluster: &TestCluster, host: &str) -> FileSystem {
    FileSystem::connect(cluster.create_transport(host, Role::Client), Options::for_mount(host)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn new_leader_does_not_grant_the_space_of_a_client_that_has_not_reconnected() {
    let settings = Settings { commit_interval: 100 * LEASE, ..Settings::default() };
    // About 46 MiB are available, and data credit costs twice its size.
    let options = ClusterOptions { settings, store_capacity: ByteSize::mib(78), ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let (holder, writer) =
        (connect_client(&cluster, "holder").await, connect_client(&cluster, "writer").await);
    writer.write("output", Vec::new()).await.unwrap();
    writer.commit().await.unwrap();
    raise_drain_limit(&holder).await;
    holder.write("held", vec![1; 15 * MIB]).await.unwrap();
    writer.write("output", vec![2]).await.unwrap();
    cluster.network().isolate_host("holder");
    cluster.stop_node(cluster.wait_for_leader().await).await;
    timeout(LEASE * 9 / 10, writer.write("output", vec![2; 15 * MIB])).await.unwrap_err();
    cluster.network().heal_partitions();
    holder.commit().await.unwrap();
    writer.write("output", vec![2; 15 * MIB]).await.unwrap();
    writer.commit().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn several_unreachable_hosts_delay_a_lock_request_no_longer_than_one() {
    for phase_index in 0..4 {
        let options = ClusterOptions { shard_server_count: 3, ..ClusterOptions::default() };
        let cluster = TestCluster::start_with_options(options).await;
        let (writer, client) =
            (connect_client(&cluster, "writer").await, connect_client(&cluster, "client").await);
        writer.write("file", vec![1]).await.unwrap();
        writer.close().await.unwrap();
        sleep(2 * LEASE + LEASE / 80 + LEASE / 40 * phase_index).await;
        (0..3).for_each(|index| {
            cluster.network().partition_hosts("client", &NodeId::ShardServer(index).to_host())
        });
        let mut lookup = std::pin::pin!(client.metadata("file"));
        timeout(LEASE / 4, &mut lookup).await.unwrap_err();
        timeout(LEASE / 4, lookup).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn store_without_a_capacity_file_exits_if_its_capacity_was_lowered_too_far() {
    let options = ClusterOptions { store_capacity: ByteSize::mib(78), ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let client = connect_client(&cluster, "client").await;
    client.write("file", vec![1; 15 * MIB]).await.unwrap();
    client.close().await.unwrap();
    sleep(LEASE).await;
    // The blocks take nine zones of 2 MiB, so one is empty at the lower capacity.
    for (capacity_mib, expected) in [(20, true), (40, false)] {
        cluster.set_store_capacity(ByteSize::mib(capacity_mib));
        cluster.get_disk(STORES[0]).remove_file("capacity").ok();
        cluster.restart_node(STORES[0]).await;
        sleep(LEASE).await;
        let failure = cluster.find_store_failure(STORES[0]);
        assert_eq!(failure.is_some_and(|error| error.to_string().contains("minimum_bytes")), expected);
    }
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn client_whose_writes_are_queued_for_over_30_leases_is_not_fenced() {
    let options =
        ClusterOptions { server_count: 1, store_count: 1, worker_count: 0, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let reader = connect_client(&cluster, "reader").await;
    cluster.network().set_bandwidth(&STORES[0].to_host(), 20_000);
    let commit_file = async |name| {
        let writer = connect_client(&cluster, name).await;
        writer.write(name, vec![1; 4 * MIB]).await.unwrap();
        let (result, attributes) = tokio::join!(writer.commit(), reader.metadata(name));
        result.and(attributes).unwrap();
    };
    timeout(60 * LEASE, join_all(["first", "second"].map(commit_file))).await.unwrap();
    assert_eq!(cluster.sum_counters()["client_fences"], 0);
}

#[tokio::test(start_paused = true)]
async fn commit_record_that_takes_over_a_lease_to_send_is_sent_once() {
    for direct_session_limit in [0, Settings::default().direct_session_limit] {
        let settings = Settings { direct_session_limit, ..Settings::default() };
        let cluster = TestCluster::start(settings).await;
        let client = connect_client(&cluster, "client").await;
        let file = client.create_path("file").await.unwrap();
        for chunk_index in 0..20_000 {
            file.write_at(chunk_index << 17, &[1; 4200]).await.unwrap();
        }
        drop(file);
        client.commit().await.unwrap();
        sleep(2 * LEASE).await;
        client.remove_file("file").await.unwrap();
        // The record lists each freed block.
        cluster.network().set_bandwidth("client", 30_000);
        let start_time = tokio::time::Instant::now();
        sleep(LEASE / 10).await;
        timeout(10 * LEASE, client.commit()).await.unwrap().unwrap();
        assert!(start_time.elapsed() > LEASE, "elapsed={:?}", start_time.elapsed());
        assert_eq!(cluster.sum_counters()["client_fences"], 0);
    }
}

#[tokio::test(start_paused = true)]
async fn fenced_client_rejoins_over_a_slow_link_to_many_stores() {
    let options = ClusterOptions { store_count: 12, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let client = connect_client(&cluster, "client").await;
    cluster.network().set_bandwidth("client", 20_000);
    cluster.evict_clients().await;
    timeout(3 * LEASE, client.write("file", vec![1])).await.unwrap().unwrap();
    timeout(3 * LEASE, client.commit()).await.unwrap().unwrap();
    assert_eq!(cluster.sum_counters()["client_fences"], 1);
}
