//! Ids stay unique across `recover`, and each store index and server index counts as one process.

use std::sync::Arc;
use std::time::Duration;

use logmerge_check::fsck::{FsckOptions, check_cluster};
use logmerge_format::StoreId;
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::messages::{ClusterStatus, ServerError, ServerRequest, ServerResponse, StoreMembership};
use logmerge_rpc::{Role, RpcClient, Service};
use logmerge_runtime::Settings;
use logmerge_runtime::simulated::SimulatedDisk;
use logmerge_server::Server;
use logmerge_store::{StoreNode, StoreOptions};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);
const SURVIVOR: NodeId = NodeId::Server(0);
const FILE_BYTES: usize = 64 << 10;

async fn connect_client(cluster: &TestCluster) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await.unwrap()
}

fn create_contents(name: &str) -> Vec<u8> {
    name.bytes().cycle().take(FILE_BYTES).collect()
}

async fn commit_file(client: &FileSystem, name: &str) {
    client.write(name, create_contents(name)).await.unwrap();
    client.commit().await.unwrap();
}

async fn assert_files(client: &FileSystem, expected_names: &[&str]) {
    let mut names = Vec::from_iter(client.read_dir("/").await.unwrap().into_iter().map(|entry| entry.name));
    names.sort();
    assert_eq!(names, expected_names);
    for name in expected_names {
        assert!(client.read(name).await.unwrap() == create_contents(name), "wrong contents (name={name})");
    }
}

/// Also requires that the stores hold exactly three replicas of the live blocks.
async fn assert_consistent(cluster: &TestCluster, expected_names: &[&str]) {
    cluster.set_merge_paused(false).await;
    cluster.merge_and_wait().await;
    assert_files(&connect_client(cluster).await, expected_names).await;
    let is_reconciled = |status: &ClusterStatus| {
        let stored_bytes: u64 = status.stores.iter().map(|store| store.used_bytes).sum();
        status.healthy && status.moving_groups == 0 && stored_bytes == 3 * status.space.used_bytes
    };
    cluster.wait_for_status(is_reconciled).await;
    let options = FsckOptions { read_data: true, ..FsckOptions::default() };
    let report =
        check_cluster(cluster.create_transport("fsck", Role::Admin), &options, &|_| {}).await.unwrap();
    assert!(report.is_clean(), "{report}");
}

/// Commits the file `kept`, and stops [`SURVIVOR`]. Merging is paused, so that its state refers to no freed block.
async fn start_with_stopped_survivor(options: ClusterOptions) -> (TestCluster, FileSystem) {
    let cluster = TestCluster::start_with_options(options).await;
    cluster.set_merge_paused(true).await;
    let client = connect_client(&cluster).await;
    commit_file(&client, "kept").await;
    sleep(LEASE).await;
    cluster.stop_node(SURVIVOR).await;
    (cluster, client)
}

async fn erase_other_servers(cluster: &TestCluster) {
    for node in [1, 2].map(NodeId::Server) {
        cluster.stop_node(node).await;
        cluster.get_disk(node).restore_snapshot(&SimulatedDisk::new(0).take_snapshot());
    }
}

async fn start_servers(cluster: &TestCluster, server_indexes: &[u32]) {
    for &index in server_indexes {
        cluster.start_node(NodeId::Server(index)).await;
    }
}

async fn recover_from_survivor(cluster: &TestCluster) {
    erase_other_servers(cluster).await;
    cluster.start_node(SURVIVOR).await;
    sleep(LEASE / 10).await;
    let admin: RpcClient<_, Result<ServerResponse, ServerError>> = RpcClient::new(
        cluster.create_transport("admin", Role::Admin),
        SURVIVOR.to_address(),
        Service::Server,
    );
    let request = ServerRequest::Recover { lost_server_indexes: vec![1, 2] };
    admin.call(&request, 20 * LEASE).await.unwrap().unwrap();
    start_servers(cluster, &[1, 2]).await;
}

async fn start_store(cluster: &TestCluster, store_index: u32, host: &str, disk: SimulatedDisk) -> StoreNode {
    let options = StoreOptions {
        store_id: StoreId(store_index),
        address: format!("{host}:7000"),
        capacity_bytes: ClusterOptions::default().store_capacity.0,
    };
    StoreNode::start(cluster.create_transport(host, Role::Store), Arc::new(disk), options).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn running_clients_and_stores_discard_the_commits_that_a_recovery_lost() {
    let (cluster, known_client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    let unknown_client = connect_client(&cluster).await;
    cluster.restart_node(NodeId::Store(0)).await;
    commit_file(&known_client, "lost-1").await;
    commit_file(&unknown_client, "lost-2").await;
    recover_from_survivor(&cluster).await;

    commit_file(&connect_client(&cluster).await, "new-0").await;
    commit_file(&known_client, "new-1").await;
    commit_file(&unknown_client, "new-2").await;
    let expected_names = ["kept", "new-0", "new-1", "new-2"];
    assert_files(&known_client, &expected_names).await;
    assert_files(&unknown_client, &expected_names).await;
    assert_consistent(&cluster, &expected_names).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_recoveries_from_one_disk_copy_reuse_no_id() {
    let (cluster, client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    client.close().await.unwrap();
    let disk_copy = cluster.get_disk(SURVIVOR).take_snapshot();
    let mut previous_ids = [0; 4];
    for name in ["lost-1", "lost-2", "lost-3"] {
        let client = connect_client(&cluster).await;
        commit_file(&client, name).await;
        let state = cluster.get_leader_state().await;
        let (client_id, _) = state.get_clients().last().unwrap();
        let ids =
            [client_id.0, state.last_inode_group().0, state.ledger.version(), state.cluster_map().epoch];
        assert!(
            ids.iter().zip(previous_ids).all(|(id, previous_id)| *id > previous_id),
            "{ids:?} follow {previous_ids:?}"
        );
        previous_ids = ids;
        assert_files(&connect_client(&cluster).await, &["kept", name]).await;

        if cluster.is_running(SURVIVOR) {
            cluster.stop_node(SURVIVOR).await;
        }
        cluster.get_disk(SURVIVOR).restore_snapshot(&disk_copy);
        erase_other_servers(&cluster).await;
        start_servers(&cluster, &[0, 1, 2]).await;
        cluster.wait_until_healthy().await;
    }
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn recovery_outlasts_the_lease_of_an_unknown_client() {
    let (cluster, _client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    cluster.override_settings(|| Settings { lease: 4 * LEASE, ..Settings::default() });
    let transport = cluster.create_client_transport();
    cluster.override_settings(Settings::default);
    let unknown_client = FileSystem::connect(transport.clone(), Options::for_mount("unknown")).await.unwrap();
    commit_file(&unknown_client, "lost").await;
    unknown_client.metadata("lost").await.unwrap();
    let mut config = cluster.config().clone();
    config.servers = (1..=3).map(|port| format!("unreachable:{port}")).collect();
    transport.update_server_addresses(&config).unwrap();

    recover_from_survivor(&cluster).await;
    assert!(timeout(LEASE, unknown_client.metadata("lost")).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn recovery_finds_the_blocks_that_lost_maps_moved_to_other_stores() {
    for (store_count, spare_store_count) in [(6, 0), (3, 3)] {
        let options = ClusterOptions { store_count, spare_store_count, ..ClusterOptions::default() };
        let (cluster, _client) = start_with_stopped_survivor(options).await;
        let mut old_stores =
            cluster.wait_for_status(|status| status.stores.iter().all(|store| store.up)).await.stores;
        old_stores.retain(|store| store.used_bytes >= FILE_BYTES as u64);
        assert_eq!(old_stores.len(), 3);
        for index in store_count..6 {
            cluster.start_node(NodeId::Store(index)).await;
        }
        cluster.wait_for_status(|status| status.stores.len() == 6).await;
        for StoreId(index) in old_stores.iter().map(|store| store.index) {
            cluster.set_store_membership(index, StoreMembership::Draining).await.unwrap();
            cluster.wait_for_status(|status| status.stores[index as usize].used_bytes == 0).await;
        }
        recover_from_survivor(&cluster).await;
        cluster.wait_for_status(|status| status.healthy && status.stores.len() == 6).await;
        assert_consistent(&cluster, &["kept"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_behind_a_merge_reports_the_freed_blocks_until_a_store_restart_finds_them() {
    let (cluster, _client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    cluster.set_merge_paused(false).await;
    cluster.merge_and_wait().await;
    sleep(LEASE).await;
    recover_from_survivor(&cluster).await;
    cluster
        .wait_for_status(|status| !status.healthy && status.stores.iter().all(|store| store.lost_blocks > 0))
        .await;
    cluster.restart_node(NodeId::Store(0)).await;
    cluster.wait_until_healthy().await;
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn store_on_the_address_of_a_dead_store_counts_as_one_replica() {
    let cluster = TestCluster::start(Settings::default()).await;
    let client = connect_client(&cluster).await;
    for index in 0..3 {
        cluster.stop_node(NodeId::Store(index)).await;
    }
    let _first_store = start_store(&cluster, 0, "store-1", cluster.get_disk(NodeId::Store(0)).clone()).await;
    let mut commit = Box::pin(commit_file(&client, "file"));
    assert!(timeout(4 * LEASE, &mut commit).await.is_err());
    let _second_store = start_store(&cluster, 1, "store-0", cluster.get_disk(NodeId::Store(1)).clone()).await;
    timeout(4 * LEASE, commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn server_on_the_addresses_of_two_servers_counts_as_one() {
    let cluster = TestCluster::start(Settings::default()).await;
    for index in 0..3 {
        cluster.stop_node(NodeId::Server(index)).await;
    }
    let mut config = cluster.config().clone();
    config.servers[1..].fill("new-server:1".into());
    cluster.start_node(NodeId::Server(0)).await;
    cluster.get_transport(NodeId::Server(0)).update_server_addresses(&config).unwrap();
    let transport = cluster.create_transport("new-server", Role::Server);
    transport.update_server_addresses(&config).unwrap();
    let server =
        Server::start(transport, Arc::new(cluster.get_disk(NodeId::Server(1)).clone()), 1).await.unwrap();
    sleep(10 * LEASE).await;
    assert!(!server.is_leader() && cluster.find_leader().is_none());
}

#[tokio::test(start_paused = true)]
async fn replaced_store_takes_its_index_back_only_while_its_replacement_is_down() {
    let cluster = TestCluster::start(Settings::default()).await;
    let wait_for_address = async |address: &str| {
        cluster.wait_for_status(|status| status.healthy && status.stores[0].address == address).await
    };
    cluster.stop_node(NodeId::Store(0)).await;
    let _replacement = start_store(&cluster, 0, "replacement", SimulatedDisk::new(1)).await;
    wait_for_address("replacement:7000").await;
    cluster.start_node(NodeId::Store(0)).await;
    let map = cluster.get_leader_state().await.cluster_map().clone();
    cluster.restart_node(cluster.wait_for_leader().await).await;
    sleep(10 * LEASE).await;
    assert_eq!(cluster.get_leader_state().await.cluster_map().epoch, map.epoch);
    wait_for_address("replacement:7000").await;
    cluster.stop_node(NodeId::Store(0)).await;

    let second_replacement = start_store(&cluster, 0, "second-replacement", SimulatedDisk::new(2)).await;
    wait_for_address("second-replacement:7000").await;
    drop(second_replacement);
    wait_for_address("replacement:7000").await;
}
