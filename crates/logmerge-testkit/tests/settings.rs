//! Clusters whose nodes have different settings.

use std::time::Duration;

use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::MAX_LEASE_RATIO;
use logmerge_runtime::Settings;
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{sleep, timeout};

const SHORT_LEASE: Duration = Duration::from_secs(3);
const LONG_LEASE: Duration = SHORT_LEASE.saturating_mul(MAX_LEASE_RATIO);

/// Applies to the processes that start from now on.
fn set_lease(cluster: &TestCluster, lease: Duration) {
    let settings = Settings { lease, ..cluster.config().settings.clone() };
    cluster.override_settings(move || settings.clone());
}

/// The client has a mount's margin of a quarter of its lease.
async fn connect_client(cluster: &TestCluster) -> FileSystem {
    let client = FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client"));
    let client = client.await.unwrap();
    client.set_lease_observer(client.environment().settings.lease / 4, drop);
    client
}

/// Restarts the followers with `SHORT_LEASE`, and returns the leader.
async fn shorten_follower_leases(cluster: &TestCluster) -> NodeId {
    let leader = cluster.wait_for_leader().await;
    set_lease(cluster, SHORT_LEASE);
    for follower in (0..3).map(NodeId::Server).filter(|&server| server != leader) {
        cluster.restart_node(follower).await;
        sleep(LONG_LEASE).await;
        cluster.wait_until_healthy().await;
    }
    assert_eq!(cluster.wait_for_leader().await, leader);
    leader
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_shorter_lease_waits_for_the_lease_of_an_isolated_client() {
    let cluster = TestCluster::start(Settings { lease: LONG_LEASE, ..Settings::default() }).await;
    let (reader, writer) = (connect_client(&cluster).await, connect_client(&cluster).await);
    let leader = shorten_follower_leases(&cluster).await;
    writer.write("/file", "old").await.unwrap();
    assert_eq!(reader.read("/file").await.unwrap(), b"old");
    cluster.network().isolate_host("client-0");
    cluster.restart_node(leader).await;
    writer.write("/file", "new").await.unwrap();
    writer.commit().await.unwrap();

    let mut read = std::pin::pin!(reader.read("/file"));
    timeout(LONG_LEASE, &mut read).await.expect_err("stale read");
    cluster.network().heal_partitions();
    assert_eq!(read.await.unwrap(), b"new");
}

#[tokio::test(start_paused = true)]
async fn nodes_work_without_retries_at_the_largest_lease_ratio() {
    for (server_lease, lease) in [(SHORT_LEASE, LONG_LEASE), (LONG_LEASE, SHORT_LEASE)] {
        let settings = Settings {
            lease: server_lease,
            direct_session_limit: 0,
            relay_request_rate: 0,
            ..Settings::default()
        };
        let options = ClusterOptions { settings, worker_count: 0, ..ClusterOptions::default() };
        let cluster = TestCluster::start_with_options(options).await;
        set_lease(&cluster, lease);
        cluster.restart_node(NodeId::Store(0)).await;
        cluster.start_node(NodeId::Worker(0)).await;
        let client = connect_client(&cluster).await;
        for index in 0..5 {
            sleep(LONG_LEASE).await;
            assert!(cluster.get_status().await.healthy);
            timeout(SHORT_LEASE, client.write(format!("/{index}"), "contents")).await.unwrap().unwrap();
            client.commit().await.unwrap();
            timeout(SHORT_LEASE, cluster.merge_and_wait()).await.expect("an abandoned poll got the task");
        }
        assert_eq!(client.environment().metrics.read_counter("client_streams"), Some(1));
    }
}

#[tokio::test(start_paused = true)]
async fn client_beyond_the_largest_lease_ratio_is_refused() {
    let cluster = TestCluster::start(Settings { lease: SHORT_LEASE, ..Settings::default() }).await;
    for lease in [Duration::from_millis(700), Duration::from_secs(20)] {
        set_lease(&cluster, lease);
        let result =
            FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await;
        let error = result.err().unwrap().to_string();
        assert!(error.contains(&format!("server_lease=3s, connecting_node_lease={lease:?}")), "{error}");
    }
}
