//! What the leader and a client itself report when that client cannot serve.

use std::time::Duration;

use logmerge_format::Version;
use logmerge_fs::{FileSystem, LoadReport, Options, Outage};
use logmerge_rpc::messages::{ServerRequest, SilentClients};
use logmerge_runtime::Settings;
use logmerge_testkit::{NodeId, TestCluster};
use tokio::time::sleep;

const LEASE: Duration = Duration::from_secs(10);

async fn connect_client(cluster: &TestCluster, name: &str) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::for_mount(name)).await.unwrap()
}

/// Returns the name of each listed client, and whether it is fenced.
async fn list_silent_clients(cluster: &TestCluster) -> Vec<(String, bool)> {
    let clients = cluster.get_status().await.silent_clients.latest;
    clients.into_iter().map(|client| (client.name, client.fenced)).collect()
}

#[tokio::test(start_paused = true)]
async fn cut_off_client_is_listed_until_it_returns_whether_or_not_it_is_fenced() {
    for is_awaited in [false, true] {
        let cluster = TestCluster::start(Settings::default()).await;
        let (client, other) =
            (connect_client(&cluster, "cut off").await, connect_client(&cluster, "other").await);
        client.write("file", "contents").await.unwrap();
        client.commit().await.unwrap();
        cluster.network().isolate_host("client-0");
        sleep(LEASE * 3 / 4).await;
        assert_eq!((client.find_outage(), list_silent_clients(&cluster).await), (None, Vec::new()));

        if is_awaited {
            other.write("file", "").await.unwrap();
        }
        sleep(LEASE * 3).await;
        assert_eq!([client.find_outage(), other.find_outage()], [Some(Outage::Disconnected), None]);
        assert_eq!(list_silent_clients(&cluster).await, [("cut off".into(), is_awaited)]);
        let metrics =
            cluster.get_transport(cluster.wait_for_leader().await).environment().metrics.encode_text();
        assert!(metrics.contains("\nlogmerge_cluster_silent_clients 1\n"), "{metrics}");

        cluster.network().heal_partitions();
        sleep(LEASE * 2).await;
        assert_eq!((client.find_outage(), list_silent_clients(&cluster).await), (None, Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn crashed_client_is_listed_until_it_is_restarted_evicted_or_forgotten() {
    let cluster = TestCluster::start(Settings { lease: LEASE, ..Settings::default() }).await;
    connect_client(&cluster, "closed").await.close().await.unwrap();
    for index in 0..13 {
        drop(connect_client(&cluster, &format!("node {index}")).await);
    }
    let count_clients = async || {
        let SilentClients { count, recent_count, latest } = cluster.get_status().await.silent_clients;
        (count, recent_count, latest.len())
    };
    sleep(LEASE * 2).await;
    assert_eq!(count_clients().await, (13, 13, 10));
    let _restarted_before_fence = connect_client(&cluster, "node 0").await;
    assert_eq!(count_clients().await, (12, 12, 10));

    sleep(LEASE * 18).await;
    assert_eq!(count_clients().await, (12, 0, 10));
    connect_client(&cluster, "node 1").await.close().await.unwrap();
    let client_id = cluster.get_status().await.silent_clients.latest[0].id;
    cluster.call_leader(ServerRequest::EvictClient(client_id)).await;
    assert_eq!(count_clients().await, (10, 0, 10));
    sleep(LEASE * 345).await;
    assert_eq!(count_clients().await, (0, 0, 0));
}

#[tokio::test(start_paused = true)]
async fn old_cluster_lists_no_silent_client() {
    let cluster = TestCluster::start(Settings { max_version: Version(4), ..Settings::default() }).await;
    drop(connect_client(&cluster, "crashed").await);
    sleep(LEASE * 2).await;
    assert_eq!(list_silent_clients(&cluster).await, []);
}

#[tokio::test(start_paused = true)]
async fn idle_client_has_an_outage_only_without_a_majority_of_the_stores() {
    let cluster = TestCluster::start(Settings::default()).await;
    let client = connect_client(&cluster, "client").await;
    for (store_index, expected) in [(0, None), (1, Some(Outage::StoresUnreachable))] {
        cluster.network().partition_hosts("client-0", &NodeId::Store(store_index).to_host());
        sleep(LEASE * 3).await;
        assert_eq!(client.find_outage(), expected);
    }
    cluster.network().heal_partitions();
    sleep(LEASE * 2).await;
    assert_eq!(client.find_outage(), None);
}

#[tokio::test(start_paused = true)]
async fn commit_that_waits_for_hung_disks_is_an_outage() {
    let cluster = TestCluster::start(Settings::default()).await;
    let client = connect_client(&cluster, "client").await;
    let set_latency = |latency| {
        (0..3).for_each(|index| cluster.get_disk(NodeId::Store(index)).set_latency(latency..=latency))
    };
    set_latency(LEASE * 4);
    client.write("file", "contents").await.unwrap();
    sleep(LEASE * 2).await;
    assert_eq!(client.find_outage(), Some(Outage::CommitsStalled));
    set_latency(Duration::ZERO);
    client.commit().await.unwrap();
    sleep(LEASE * 2).await;
    assert_eq!(client.find_outage(), None);
}

#[tokio::test(start_paused = true)]
async fn period_of_load_reports_grows_with_the_number_of_clients() {
    let cluster = TestCluster::start(Settings::default()).await;
    let client = connect_client(&cluster, "client").await;
    let report = LoadReport { duration: LEASE, ..LoadReport::default() };
    assert_eq!(client.report_load(report.clone()).await, Some(LEASE / 5));
    let register = |_| {
        cluster.propose_command(logmerge_state::Command::RegisterClient { name: "idle".into(), lease: LEASE })
    };
    futures::future::join_all((1..4000).map(register)).await;
    cluster.wait_for_status(|status| status.clients == 4000).await;
    assert_eq!(client.report_load(report).await, Some(LEASE));
}
