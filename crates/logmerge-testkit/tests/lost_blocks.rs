//! Repairs of a cluster in which no store that is up has an intact copy of one data block.

use std::time::Duration;

use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::messages::StoreMembership::Draining;
use logmerge_runtime::Settings;
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::sleep;

const MARKER: &[u8] = b"contents of the damaged file";

fn create_contents() -> Vec<u8> {
    [MARKER, &[7; 20_000]].concat()
}

async fn connect_client(cluster: &TestCluster) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await.unwrap()
}

/// Also returns the indexes of the stores with the file's block, and of those without.
async fn start_cluster() -> (TestCluster, Vec<u32>, Vec<u32>) {
    let settings = Settings {
        store_failure_timeout: Duration::from_secs(10),
        scrub_interval: Duration::from_secs(1),
        ..Settings::default()
    };
    let options = ClusterOptions { store_count: 6, settings, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let client = connect_client(&cluster).await;
    client.write("/file", create_contents()).await.unwrap();
    client.close().await.unwrap();
    cluster.merge_and_wait().await;
    let (holders, others) = (0..6).partition(|&index| {
        !cluster.get_disk(NodeId::Store(index)).find_bytes("blocks", MARKER).unwrap().is_empty()
    });
    (cluster, holders, others)
}

#[tokio::test(start_paused = true)]
async fn lost_block_stops_neither_a_replacement_nor_the_drain_of_its_own_store() {
    let (cluster, holders, others) = start_cluster().await;
    assert!(holders.iter().all(|&index| cluster.corrupt_blocks(index, MARKER)));
    cluster
        .wait_for_status(|status| status.stores.iter().map(|store| store.lost_blocks).sum::<u64>() == 3)
        .await;
    for &index in &others[..2] {
        cluster.stop_node(NodeId::Store(index)).await;
        cluster.wait_for_status(|status| status.stores[index as usize].is_drained()).await;
    }
    cluster.set_store_membership(holders[0], Draining).await.unwrap();
    let status = cluster.wait_for_status(|status| status.stores[holders[0] as usize].is_drained()).await;
    assert!(!status.healthy);
}

#[tokio::test(start_paused = true)]
async fn dead_store_with_the_last_copy_of_a_block_keeps_only_that_group() {
    let (cluster, holders, _) = start_cluster().await;
    cluster.stop_node(NodeId::Store(holders[0])).await;
    assert!(holders[1..].iter().all(|&index| cluster.corrupt_blocks(index, MARKER)));
    sleep(Duration::from_secs(40)).await;
    let store = &cluster.get_status().await.stores[holders[0] as usize];
    assert_eq!((store.groups, store.leaving_groups), (0, 1));
    cluster.start_node(NodeId::Store(holders[0])).await;
    cluster.wait_until_healthy().await;
    assert!(connect_client(&cluster).await.read("/file").await.unwrap() == create_contents());
}

#[tokio::test(start_paused = true)]
async fn draining_store_keeps_the_last_copy_of_a_block_that_it_cannot_read() {
    let (cluster, holders, _) = start_cluster().await;
    let disk = cluster.get_disk(NodeId::Store(holders[0]));
    disk.add_bad_sector("blocks", disk.find_bytes("blocks", MARKER).unwrap()[0] + 10_000).unwrap();
    assert!(holders[1..].iter().all(|&index| cluster.corrupt_blocks(index, MARKER)));
    cluster.set_store_membership(holders[0], Draining).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    let store = &cluster.get_status().await.stores[holders[0] as usize];
    assert_eq!((store.groups, store.leaving_groups), (0, 1));
}
