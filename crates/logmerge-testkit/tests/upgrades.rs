//! Clusters of two versions, the finalization of an upgrade, and the servers' published addresses.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use logmerge_check::fsck::{FsckOptions, check_cluster};
use logmerge_format::{ClientId, Version};
use logmerge_fs::{ErrorKind, FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_rpc::messages::{NodeKind, ServerRequest};
use logmerge_runtime::simulated::SimulatedDisk;
use logmerge_runtime::{ByteSize, Disk, Settings};
use logmerge_server::Server;
use logmerge_store::{StoreNode, StoreOptions};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);
const OLD: Version = Version(Version::LATEST.0 - 1);
const NEW: Version = Version::LATEST;
const SERVERS: [NodeId; 3] = [NodeId::Server(0), NodeId::Server(1), NodeId::Server(2)];

/// The log is short, so that servers of both versions write, send and load checkpoints.
fn create_settings(max_version: Version) -> Settings {
    Settings { max_version, raft_log_size: ByteSize::kib(4), direct_session_limit: 0, ..Settings::default() }
}

async fn start_cluster(version: Version) -> TestCluster {
    let settings = create_settings(version);
    TestCluster::start_with_options(ClusterOptions {
        settings,
        shard_server_count: 1,
        ..ClusterOptions::default()
    })
    .await
}

fn install_version(cluster: &TestCluster, version: Version) {
    cluster.override_settings(move || create_settings(version));
}

async fn connect_client(cluster: &TestCluster) -> logmerge_fs::Result<FileSystem> {
    FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await
}

async fn commit_file(client: &FileSystem, name: &str) {
    client.write(name, name.repeat(1000)).await.unwrap();
    client.commit().await.unwrap();
}

async fn restart_nodes(cluster: &TestCluster, nodes: impl IntoIterator<Item = NodeId>) {
    for node in nodes {
        cluster.restart_node(node).await;
        sleep(LEASE).await;
        cluster.wait_until_healthy().await;
    }
}

/// Returns a cluster of the old version in which every node supports the new one.
async fn start_upgraded_cluster() -> TestCluster {
    let cluster = start_cluster(OLD).await;
    install_version(&cluster, NEW);
    join_all(cluster.list_nodes().into_iter().map(|node| cluster.restart_node(node))).await;
    cluster.wait_until_healthy().await;
    sleep(LEASE * 3 / 2).await;
    cluster
}

/// Runs `action` while `writer` commits files and `reader` checks each. No call may fail.
async fn run_under_load(
    writer: &FileSystem,
    reader: &FileSystem,
    prefix: &str,
    action: impl Future<Output = ()>,
) {
    let is_stopped = AtomicBool::new(false);
    let load = async {
        for number in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
            let name = format!("{prefix}-{number}");
            commit_file(writer, &name).await;
            assert!(
                reader.read(&name).await.unwrap() == name.repeat(1000).as_bytes(),
                "wrong contents (name={name})"
            );
            sleep(LEASE / 20).await;
        }
    };
    tokio::join!(load, async {
        action.await;
        is_stopped.store(true, Ordering::Relaxed);
    });
    assert_eq!([writer.fence_count(), reader.fence_count()], [0, 0]);
}

fn read_files(disk: &SimulatedDisk) -> Vec<(String, Vec<u8>)> {
    let read_file = |name: String| {
        let file = disk.open_file(&name).unwrap();
        let mut contents = vec![0; file.get_length().unwrap() as usize];
        file.read_exact_at(&mut contents, 0).unwrap();
        (name, contents)
    };
    disk.list_files().unwrap().into_iter().map(read_file).collect()
}

#[tokio::test(start_paused = true)]
async fn cluster_is_upgraded_rolled_back_upgraded_and_finalized_without_a_failed_call() {
    let cluster = start_cluster(OLD).await;
    let old_client = connect_client(&cluster).await.unwrap();
    install_version(&cluster, NEW);
    let new_client = connect_client(&cluster).await.unwrap();
    let roll_nodes = async {
        for version in [NEW, OLD, NEW] {
            install_version(&cluster, version);
            restart_nodes(&cluster, cluster.list_nodes()).await;
            let status = cluster.get_upgrade_status().await;
            let mut versions =
                status.nodes.iter().filter(|node| node.kind != NodeKind::Client).map(|node| node.version);
            assert!(
                versions.all(|actual| actual == Some(version)) && status.nodes.len() == 11,
                "{status:#?}"
            );
            assert!(
                cluster.finalize_upgrade().await.unwrap_err().to_string().contains("supports only version")
            );
        }
    };
    run_under_load(&old_client, &new_client, "mixed", roll_nodes).await;
    assert_eq!(cluster.get_upgrade_status().await.cluster_version, OLD);
    assert!(cluster.sum_counters()["raft_written_snapshots"] > 10);

    old_client.close().await.unwrap();
    let reader = connect_client(&cluster).await.unwrap();
    run_under_load(&new_client, &reader, "final", async {
        sleep(LEASE).await;
        cluster.finalize_upgrade().await.unwrap();
        restart_nodes(&cluster, cluster.list_nodes()).await;
    })
    .await;
    assert_eq!(cluster.get_upgrade_status().await.cluster_version, NEW);
    assert!(reader.read("mixed-0").await.unwrap() == "mixed-0".repeat(1000).as_bytes());
    let report =
        check_cluster(cluster.create_transport("fsck", Role::Admin), &FsckOptions::default(), &|_| {}).await;
    assert!(report.unwrap().problem_counts.is_empty());
}

#[tokio::test(start_paused = true)]
async fn each_old_or_stopped_node_blocks_the_finalization() {
    let cluster = start_upgraded_cluster().await;
    for node in [NodeId::Server(1), NodeId::Store(2), NodeId::ShardServer(0), NodeId::Worker(0)] {
        let assert_blocked = async |expected: &str| {
            let error = cluster.finalize_upgrade().await.unwrap_err().to_string();
            assert!(
                [expected, &node.to_host(), "blocking_node_count=1"].iter().all(|text| error.contains(text)),
                "{error}"
            );
        };
        install_version(&cluster, OLD);
        restart_nodes(&cluster, [node]).await;
        assert_blocked("supports only version").await;
        cluster.stop_node(node).await;
        sleep(LEASE).await;
        if matches!(node, NodeId::Server(_) | NodeId::Store(_)) {
            assert_blocked("is down").await;
        }
        install_version(&cluster, NEW);
        cluster.start_node(node).await;
        sleep(LEASE).await;
    }
    cluster.finalize_upgrade().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn old_node_is_refused_after_the_finalization_and_changes_nothing_on_its_disk() {
    let cluster = start_upgraded_cluster().await;
    cluster.finalize_upgrade().await.unwrap();
    sleep(LEASE).await;
    install_version(&cluster, OLD);
    let error = connect_client(&cluster).await.err().unwrap();
    assert!(error.to_string().contains("does not support the cluster's version"), "{error}");

    let nodes = [NodeId::Server(1), NodeId::Store(1)];
    join_all(nodes.map(|node| cluster.stop_node(node))).await;
    let expected_files = nodes.map(|node| read_files(cluster.get_disk(node)));
    cluster.start_node(nodes[0]).await;
    let options = StoreOptions {
        store_id: logmerge_format::StoreId(1),
        address: nodes[1].to_address(),
        capacity_bytes: 4 << 30,
    };
    let transport = cluster.create_transport(&nodes[1].to_host(), Role::Store);
    let store_error =
        StoreNode::start(transport, Arc::new(cluster.get_disk(nodes[1]).clone()), options).await.err();
    sleep(LEASE).await;
    for error in
        [cluster.find_server_failure(nodes[0]).unwrap().to_string(), store_error.unwrap().to_string()]
    {
        assert!(
            error.contains(&format!("unsupported format version (maximum={OLD}, actual={NEW})")),
            "{error}"
        );
    }
    assert!(nodes.map(|node| read_files(cluster.get_disk(node))) == expected_files);
}

/// Runs `join_node` at each of many offsets around the start of a finalization. Both outcomes must occur.
async fn race_finalization(join_node: impl AsyncFn(&TestCluster)) {
    let mut outcomes = Vec::new();
    for offset_millis in [0, 200].into_iter().chain(88..102) {
        let cluster = start_upgraded_cluster().await;
        cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
        let finalize = async {
            sleep(Duration::from_millis(100)).await;
            cluster.finalize_upgrade().await.is_ok()
        };
        install_version(&cluster, OLD);
        let (is_finalized, ()) = tokio::join!(finalize, async {
            sleep(Duration::from_millis(offset_millis)).await;
            join_node(&cluster).await;
        });
        assert_eq!(cluster.get_upgrade_status().await.cluster_version, if is_finalized { NEW } else { OLD });
        outcomes.push(is_finalized);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn old_client_that_joins_during_a_finalization_is_refused_or_prevents_it() {
    race_finalization(async |cluster| {
        if let Ok(Ok(client)) = timeout(2 * LEASE, connect_client(cluster)).await {
            timeout(3 * LEASE, async {
                sleep(2 * LEASE).await;
                commit_file(&client, "file").await;
            })
            .await
            .expect("a registered client keeps its service");
        }
        let status = cluster.get_upgrade_status().await;
        assert!(
            status.cluster_version == OLD || status.nodes.iter().all(|node| node.kind != NodeKind::Client),
            "{status:#?}"
        );
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn server_that_is_downgraded_during_a_finalization_is_refused_or_prevents_it() {
    race_finalization(async |cluster| {
        let leader = cluster.find_leader();
        cluster.restart_node(SERVERS.into_iter().find(|node| Some(*node) != leader).unwrap()).await;
        sleep(2 * LEASE).await;
        install_version(cluster, NEW);
        commit_file(&connect_client(cluster).await.unwrap(), "file").await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn version_that_one_node_knows_is_logged_again_if_the_log_lacks_it() {
    let cluster = start_upgraded_cluster().await;
    let transport = cluster.get_transport(NodeId::Store(0));
    transport.environment().cluster_version.observe_version(NEW, "a restored cluster").unwrap();
    sleep(LEASE).await;
    assert_eq!(cluster.get_upgrade_status().await.cluster_version, NEW);
}

/// Only the servers' files get the new address. With `is_old_server_running`, the replaced process answers at the old one.
async fn check_moved_server(is_old_server_running: bool) {
    let cluster = start_cluster(NEW).await;
    let (writer, reader) = (connect_client(&cluster).await.unwrap(), connect_client(&cluster).await.unwrap());
    let mut config = cluster.config().clone();
    config.servers[2] = "new-server:1".into();
    cluster.stop_node(SERVERS[2]).await;
    let transport = cluster.create_transport("new-server", Role::Server);
    for transport in [transport.clone(), cluster.get_transport(SERVERS[0]), cluster.get_transport(SERVERS[1])]
    {
        transport.update_server_addresses(&config).unwrap();
    }
    let server = Server::start(transport, Arc::new(SimulatedDisk::new(9)), 2).await.unwrap();
    run_under_load(&writer, &reader, "moved", async {
        cluster.wait_until_healthy().await;
        if is_old_server_running {
            cluster.start_node(SERVERS[2]).await;
        }
        while !server.is_leader() {
            cluster.transfer_leadership(2).await;
            sleep(LEASE).await;
        }
        // Each of these starts with the old file, while the moved server leads.
        restart_nodes(&cluster, [NodeId::Store(0), NodeId::Worker(0), NodeId::ShardServer(0)]).await;
        let client = timeout(LEASE / 2, connect_client(&cluster)).await.unwrap().unwrap();
        commit_file(&client, "file").await;
        client.close().await.unwrap();
        sleep(2 * LEASE).await;
    })
    .await;
    let status = cluster.get_status().await;
    assert!(server.is_leader() && status.healthy);
    // Three stores, a shard server, two workers and two clients.
    assert_eq!(status.outdated_file_count, 8, "{:#?}", status.outdated_files);
    assert!(
        status
            .outdated_files
            .iter()
            .all(|file| file.server_index == 2 && file.published_address == "new-server:1")
    );
    for node in &SERVERS[..2] {
        let metrics = cluster.get_transport(*node).environment().metrics.encode_text();
        assert!(metrics.contains("open_tunnels 0\n"), "a node reaches the moved server only through another");
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_with_the_old_file_follow_a_moved_server() {
    check_moved_server(false).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_with_the_old_file_leave_a_replaced_server_that_still_runs() {
    check_moved_server(true).await;
}

const ISOLATED_HOST: &str = "isolated";

/// Returns a client of `version` that has an uncommitted file, is cut off, and has been fenced.
async fn create_fenced_client(cluster: &TestCluster, version: Version) -> FileSystem {
    install_version(cluster, version);
    let transport = cluster.create_transport(ISOLATED_HOST, Role::Client);
    let client = FileSystem::connect(transport, Options::for_mount(ISOLATED_HOST)).await.unwrap();
    install_version(cluster, NEW);
    commit_file(&client, "committed").await;
    client.write("uncommitted", "contents").await.unwrap();
    cluster.network().isolate_host(ISOLATED_HOST);
    // A silent client is fenced after one lease only if another one waits for it.
    let reader = connect_client(cluster).await.unwrap();
    reader.read("uncommitted").await.unwrap_err();
    reader.close().await.unwrap();
    sleep(LEASE).await;
    let status = cluster.get_upgrade_status().await;
    assert_eq!(status.nodes.iter().filter(|node| node.is_fenced).count(), 1, "{status:#?}");
    client
}

#[tokio::test(start_paused = true)]
async fn fenced_old_client_blocks_the_finalization_until_it_has_replayed_and_closed() {
    let cluster = start_upgraded_cluster().await;
    let client = create_fenced_client(&cluster, OLD).await;
    restart_nodes(&cluster, SERVERS).await;
    let error = cluster.finalize_upgrade().await.unwrap_err().to_string();
    assert!(
        ["is fenced", ISOLATED_HOST, "blocking_node_count=1"].iter().all(|text| error.contains(text)),
        "{error}"
    );
    cluster.network().heal_partitions();
    client.commit().await.unwrap();
    assert_eq!(client.fence_count(), 1);
    client.close().await.unwrap();
    cluster.finalize_upgrade().await.unwrap();
    assert_eq!(connect_client(&cluster).await.unwrap().read("uncommitted").await.unwrap(), b"contents");
}

#[tokio::test(start_paused = true)]
async fn fenced_new_client_replays_after_the_finalization() {
    let cluster = start_upgraded_cluster().await;
    let client = create_fenced_client(&cluster, NEW).await;
    cluster.finalize_upgrade().await.unwrap();
    cluster.network().heal_partitions();
    client.commit().await.unwrap();
    assert_eq!(client.fence_count(), 1);
    assert_eq!(connect_client(&cluster).await.unwrap().read("uncommitted").await.unwrap(), b"contents");
}

#[tokio::test(start_paused = true)]
async fn calls_of_an_evicted_old_client_fail_with_the_cause_after_the_finalization() {
    let cluster = start_upgraded_cluster().await;
    let client = create_fenced_client(&cluster, OLD).await;
    let status = cluster.get_upgrade_status().await;
    let client_id = ClientId(status.nodes.iter().find(|node| node.is_fenced).unwrap().id);
    cluster.call_leader(ServerRequest::EvictClient(client_id)).await;
    cluster.finalize_upgrade().await.unwrap();
    let (waiting_read, ()) = tokio::join!(timeout(3 * LEASE, client.read("committed")), async {
        sleep(LEASE).await;
        cluster.network().heal_partitions();
    });
    assert_eq!(client.commit().await.unwrap_err().kind(), ErrorKind::Fenced, "the loss is reported once");
    for error in [waiting_read.unwrap().unwrap_err(), client.commit().await.unwrap_err()] {
        assert!(error.to_string().contains(&format!("cluster_version={NEW}, max_version={OLD}")), "{error}");
    }
}
