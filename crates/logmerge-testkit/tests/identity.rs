//! Each store index and server index counts as one process.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::StoreId;
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_runtime::Settings;
use logmerge_runtime::simulated::SimulatedDisk;
use logmerge_server::Server;
use logmerge_store::{StoreNode, StoreOptions};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);

async fn start_store(cluster: &TestCluster, store_index: u32, host: &str, disk: SimulatedDisk) -> StoreNode {
    let options = StoreOptions {
        store_id: StoreId(store_index),
        address: format!("{host}:7000"),
        capacity_bytes: ClusterOptions::default().store_capacity.0,
    };
    StoreNode::start(cluster.create_transport(host, Role::Store), Arc::new(disk), options).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn store_on_the_address_of_a_dead_store_counts_as_one_replica() {
    let cluster = TestCluster::start(Settings::default()).await;
    let client =
        FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await.unwrap();
    for index in 0..3 {
        cluster.stop_node(NodeId::Store(index)).await;
    }
    let _first_store = start_store(&cluster, 0, "store-1", cluster.get_disk(NodeId::Store(0)).clone()).await;
    let mut commit = Box::pin(async {
        client.write("file", vec![1; 64 << 10]).await.unwrap();
        client.commit().await.unwrap();
    });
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
