//! Read errors that last through a start, and then end.

use std::time::Duration;

use logmerge_fs::{FileSystem, Options};
use logmerge_runtime::{Disk, Settings};
use logmerge_testkit::{NodeId, TestCluster};
use tokio::time::sleep;

const SERVERS: [NodeId; 3] = [NodeId::Server(0), NodeId::Server(1), NodeId::Server(2)];
const STORES: [NodeId; 3] = [NodeId::Store(0), NodeId::Store(1), NodeId::Store(2)];
const MARKER: &[u8] = b"contents of the unreadable file";
const FAULT_DURATION: Duration = Duration::from_secs(60);

fn create_contents() -> Vec<u8> {
    [MARKER, &[7; 20_000]].concat()
}

async fn connect_client(cluster: &TestCluster) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await.unwrap()
}

async fn commit_file(cluster: &TestCluster) {
    let client = connect_client(cluster).await;
    client.write("/file", create_contents()).await.unwrap();
    client.close().await.unwrap();
    cluster.wait_until_healthy().await;
}

async fn assert_file_intact(cluster: &TestCluster) {
    cluster.wait_until_healthy().await;
    assert!(connect_client(cluster).await.read("/file").await.unwrap() == create_contents());
}

async fn stop_nodes(cluster: &TestCluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.stop_node(node).await;
    }
}

async fn start_nodes(cluster: &TestCluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.start_node(node).await;
    }
}

fn list_discarded_files(cluster: &TestCluster, node: NodeId) -> Vec<String> {
    let mut names = cluster.get_disk(node).list_files().unwrap();
    names.retain(|name| name.ends_with(".discarded"));
    names
}

#[tokio::test(start_paused = true)]
async fn stores_find_a_block_that_was_unreadable_on_all_of_them_at_their_start() {
    let cluster = TestCluster::start(Settings::default()).await;
    commit_file(&cluster).await;
    stop_nodes(&cluster, &STORES).await;
    for disk in STORES.map(|node| cluster.get_disk(node)) {
        for offset in disk.find_bytes("blocks", MARKER).unwrap() {
            disk.add_bad_sector("blocks", offset + 10_000).unwrap();
        }
    }
    start_nodes(&cluster, &STORES).await;
    sleep(FAULT_DURATION).await;
    assert!(cluster.get_status().await.stores.iter().all(|store| store.lost_blocks > 0));
    STORES.iter().for_each(|&node| cluster.get_disk(node).remove_bad_sectors());
    assert_file_intact(&cluster).await;
}

/// Server 0 has the only current disk.
#[tokio::test(start_paused = true)]
async fn unreadable_disk_is_not_replaced_by_a_log_that_no_witness_has_confirmed() {
    for are_stores_down in [true, false] {
        let cluster = TestCluster::start(Settings::default()).await;
        cluster.wait_until_healthy().await;
        let old_images = SERVERS.map(|node| cluster.get_disk(node).take_image());
        commit_file(&cluster).await;
        stop_nodes(&cluster, &[SERVERS, STORES].concat()).await;
        (1..3).for_each(|index| cluster.get_disk(SERVERS[index]).restore_image(&old_images[index]));
        cluster.get_disk(SERVERS[0]).add_bad_sector("raft-identity", 0).unwrap();
        let (early_stores, late_stores) = STORES.split_at(if are_stores_down { 0 } else { STORES.len() });
        start_nodes(&cluster, &[early_stores, &SERVERS].concat()).await;
        sleep(FAULT_DURATION).await;
        assert_eq!(list_discarded_files(&cluster, SERVERS[0]), [""; 0]);
        cluster.get_disk(SERVERS[0]).remove_bad_sectors();
        start_nodes(&cluster, late_stores).await;
        assert_file_intact(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn server_with_a_confirmed_log_keeps_only_the_last_discarded_files() {
    let cluster = TestCluster::start(Settings::default()).await;
    for _ in 0..3 {
        cluster.stop_node(SERVERS[0]).await;
        cluster.get_disk(SERVERS[0]).add_bad_sector("raft-identity", 0).unwrap();
        cluster.start_node(SERVERS[0]).await;
        sleep(FAULT_DURATION).await;
    }
    let names = list_discarded_files(&cluster, SERVERS[0]);
    assert!(names.len() >= 2 && names.iter().all(|name| name.ends_with(".2.discarded")), "{names:?}");
}

#[tokio::test(start_paused = true)]
async fn stores_detect_old_disks_with_positions_that_were_unreadable_at_their_start() {
    let cluster = TestCluster::start(Settings::default()).await;
    cluster.wait_until_healthy().await;
    let old_images = SERVERS.map(|node| cluster.get_disk(node).take_image());
    commit_file(&cluster).await;
    stop_nodes(&cluster, &[SERVERS, STORES].concat()).await;
    STORES.iter().for_each(|&node| cluster.get_disk(node).add_bad_sector("log-position", 0).unwrap());
    start_nodes(&cluster, &STORES).await;
    STORES.iter().for_each(|&node| cluster.get_disk(node).remove_bad_sectors());
    SERVERS.iter().zip(&old_images).for_each(|(&node, image)| cluster.get_disk(node).restore_image(image));
    start_nodes(&cluster, &SERVERS).await;
    assert!(tokio::time::timeout(FAULT_DURATION, connect_client(&cluster)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn stores_with_unreadable_positions_confirm_no_log() {
    for unreadable_count in [2, 3] {
        let cluster = TestCluster::start(Settings::default()).await;
        cluster.wait_until_healthy().await;
        // This store lacks the position of the commit.
        cluster.stop_node(STORES[2]).await;
        let old_images = SERVERS.map(|node| cluster.get_disk(node).take_image());
        let client = connect_client(&cluster).await;
        client.write("/file", create_contents()).await.unwrap();
        client.close().await.unwrap();
        stop_nodes(&cluster, &[&SERVERS[..], &STORES[..2]].concat()).await;
        for &node in &STORES[..unreadable_count] {
            cluster.get_disk(node).add_bad_sector("log-position", 0).unwrap();
        }
        SERVERS
            .iter()
            .zip(&old_images)
            .for_each(|(&node, image)| cluster.get_disk(node).restore_image(image));
        start_nodes(&cluster, &[STORES, SERVERS].concat()).await;
        assert!(tokio::time::timeout(FAULT_DURATION, connect_client(&cluster)).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn one_unreadable_position_prevents_no_restart_and_is_replaced() {
    let cluster = TestCluster::start(Settings::default()).await;
    commit_file(&cluster).await;
    stop_nodes(&cluster, &[SERVERS, STORES].concat()).await;
    cluster.get_disk(STORES[0]).add_bad_sector("log-position", 0).unwrap();
    start_nodes(&cluster, &[STORES, SERVERS].concat()).await;
    assert_file_intact(&cluster).await;
    cluster.stop_node(STORES[1]).await;
    let client = connect_client(&cluster).await;
    client.write("/later", create_contents()).await.unwrap();
    tokio::time::timeout(FAULT_DURATION, client.commit()).await.unwrap().unwrap();
}
