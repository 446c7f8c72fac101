//! What the leader and a client itself report when that client cannot serve.

use std::time::Duration;

use logmerge_format::Version;
use logmerge_fs::{FileSystem, LoadReport, Options, Outage};
use logmerge_rpc::messages::{ServerRequest, SilentClients};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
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
        let SilentClients { count, recent_count, latest, .. } = cluster.get_status().await.silent_clients;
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

/// Returns a client without a block cache, and the paths of `directory_count` directories that another client has filled.
async fn create_reader(
    options: ClusterOptions,
    directory_count: usize,
) -> (TestCluster, FileSystem, Vec<String>) {
    let settings = Settings { block_cache_size: ByteSize(0), ..Settings::default() };
    let cluster = TestCluster::start_with_options(ClusterOptions { settings, ..options }).await;
    let reader = connect_client(&cluster, "reader").await;
    let paths = Vec::from_iter((0..directory_count).map(|index| format!("directory-{index}")));
    for path in &paths {
        let writer = connect_client(&cluster, "writer").await;
        writer.create_dir(path).await.unwrap();
        writer.write(format!("{path}/file"), vec![1; 100_000]).await.unwrap();
        writer.close().await.unwrap();
    }
    (cluster, reader, paths)
}

#[tokio::test(start_paused = true)]
async fn reads_of_freed_blocks_while_one_store_is_down_are_no_outage() {
    let (cluster, reader, _) = create_reader(ClusterOptions::default(), 0).await;
    let writer = connect_client(&cluster, "writer").await;
    cluster.network().partition_hosts("client-0", &NodeId::Store(0).to_host());
    cluster.set_merge_paused(true).await;
    let mut directories = Vec::new();
    for directory_index in 0..10 {
        let directory = writer.create_dir(directory_index.to_string()).await.unwrap();
        for file_index in 0..1000 {
            writer.create(directory, file_index.to_string(), 0o644).await.unwrap();
        }
        directories.push(directory);
    }
    writer.close().await.unwrap();
    // The locks of keys that have changed recently would be released.
    sleep(LEASE * 10).await;
    let mut streams = Vec::new();
    for directory in directories {
        let stream = reader.open_directory(directory).await.unwrap();
        let offset = stream.read_entries(0, 1).await.unwrap()[0].1;
        streams.push((stream, offset));
    }
    cluster.set_merge_paused(false).await;
    cluster.merge_and_wait().await;
    for (stream, offset) in streams {
        stream.read_entries(offset, 2000).await.unwrap();
        sleep(LEASE / 5).await;
        assert_eq!(reader.find_outage(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn read_that_waits_for_stores_is_an_outage_although_commits_work() {
    let (cluster, reader, paths) =
        create_reader(ClusterOptions { store_count: 8, ..ClusterOptions::default() }, 100).await;
    cluster.merge_and_wait().await;
    (0..3).for_each(|index| cluster.network().partition_hosts("client-0", &NodeId::Store(index).to_host()));
    sleep(LEASE * 3).await;
    assert_eq!(reader.find_outage(), None);
    let reads = futures::future::try_join_all(paths.iter().map(|path| reader.read(format!("{path}/file"))));
    let (result, ()) = futures::join!(reads, async {
        sleep(LEASE * 3).await;
        assert_eq!(reader.find_outage(), Some(Outage::StoresUnreachable));
        cluster.network().heal_partitions();
    });
    result.unwrap();
    sleep(LEASE * 2).await;
    assert_eq!(reader.find_outage(), None);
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
