//! Checks of a running cluster.

use std::time::Duration;

use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_rpc::messages::{HeldViewRequest, HeldViewResponse, ServerRequest, ServerResponse};
use logmerge_runtime::simulated::DiskImage;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::sleep;

use super::corruption::assert_problem_kinds;
use crate::fsck::{FsckOptions, FsckReport, ProblemKind, check_cluster};

async fn start_cluster() -> (TestCluster, FileSystem) {
    let settings = Settings {
        main_leaf_size: ByteSize::kib(1),
        main_parent_size: ByteSize::b(256),
        merge_interval: Duration::from_millis(500),
        ..Settings::default()
    };
    let cluster = TestCluster::start_with_options(ClusterOptions {
        settings,
        store_capacity: ByteSize::mib(128),
        ..ClusterOptions::default()
    })
    .await;
    let file_system =
        FileSystem::connect(cluster.create_client_transport(), Options::for_mount("test")).await.unwrap();
    (cluster, file_system)
}

/// Replaces `file_count` files, in ten directories. One in ten has an extent.
async fn write_files(file_system: &FileSystem, file_count: usize) {
    for index in 0..file_count {
        let directory = format!("work/{}", index % 10);
        file_system.create_dir_all(&directory).await.unwrap();
        file_system.write("temporary", vec![1; if index % 10 == 0 { 10_000 } else { 500 }]).await.unwrap();
        file_system.rename_path("temporary", format!("{directory}/{index}")).await.unwrap();
    }
    file_system.commit().await.unwrap();
}

async fn run_check(cluster: &TestCluster) -> FsckReport {
    let options = FsckOptions { read_data: true, ..FsckOptions::default() };
    check_cluster(cluster.create_transport("fsck", Role::Admin), &options, &|_| {}).await.unwrap()
}

async fn send_view_request(cluster: &TestCluster, request: HeldViewRequest) -> HeldViewResponse {
    match cluster.call_leader(ServerRequest::HeldView { view_id: 1, request }).await {
        ServerResponse::HeldView(response) => response,
        response => panic!("unexpected response {response:?}"),
    }
}

async fn assert_stores_hold_only_live_blocks(cluster: &TestCluster) {
    let status = cluster.merge_and_wait().await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.get_store_used_bytes(NodeId::Store(0)), status.space.used_bytes);
}

#[tokio::test(start_paused = true)]
async fn check_is_clean_while_every_block_of_its_view_is_freed() {
    let (cluster, file_system) = start_cluster().await;
    write_files(&file_system, 1000).await;
    cluster.merge_and_wait().await;
    write_files(&file_system, 100).await;
    // The check takes its view, but reads no block until every file has been replaced and merged.
    for store_index in 0..3 {
        cluster.network().partition_hosts("fsck", &NodeId::Store(store_index).to_host());
    }
    let replace_files = async {
        sleep(Duration::from_millis(500)).await;
        write_files(&file_system, 1100).await;
        cluster.merge_and_wait().await;
        cluster.network().heal_partitions();
    };
    let (report, ()) = tokio::join!(run_check(&cluster), replace_files);
    assert!(report.is_clean(), "{report}");
    assert_eq!((report.totals.inode_count, report.totals.data_bytes), (1012, 1_450_000));
    assert_stores_hold_only_live_blocks(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn check_restarts_with_a_new_view_after_a_failover() {
    let (cluster, file_system) = start_cluster().await;
    write_files(&file_system, 1000).await;
    cluster.merge_and_wait().await;
    cluster.network().set_latency(Duration::from_millis(10)..=Duration::from_millis(20));
    let fail_over = async {
        sleep(Duration::from_secs(1)).await;
        file_system.write("after-first-view", "").await.unwrap();
        file_system.commit().await.unwrap();
        cluster.stop_node(cluster.wait_for_leader().await).await;
    };
    let (report, ()) = tokio::join!(run_check(&cluster), fail_over);
    assert!(report.is_clean(), "{report}");
    assert_eq!(report.totals.inode_count, 1013);
}

#[tokio::test(start_paused = true)]
async fn view_ends_when_it_expires_or_a_store_needs_the_space() {
    let (cluster, file_system) = start_cluster().await;
    let contents = vec![1; 54 << 20];
    let hold_deleted_file = async || {
        file_system.commit().await.unwrap();
        send_view_request(&cluster, HeldViewRequest::Create).await;
        file_system.remove_file("large").await.unwrap();
        file_system.commit().await.unwrap();
        cluster.merge_and_wait().await;
        assert!(cluster.get_store_used_bytes(NodeId::Store(0)) > contents.len() as u64);
    };
    file_system.write("large", &contents).await.unwrap();
    hold_deleted_file().await;
    file_system.write("large", &contents[..48 << 20]).await.unwrap();
    file_system.commit().await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(matches!(send_view_request(&cluster, HeldViewRequest::Renew).await, HeldViewResponse::Lost));

    file_system.write("large", &contents).await.unwrap();
    hold_deleted_file().await;
    sleep(cluster.config().settings.lease).await;
    assert_stores_hold_only_live_blocks(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn unreachable_store_and_missing_replicas_are_found() {
    let (cluster, file_system) = start_cluster().await;
    write_files(&file_system, 100).await;
    cluster.merge_and_wait().await;
    let store = NodeId::Store(0);
    cluster.stop_node(store).await;
    assert_problem_kinds("stopped", &run_check(&cluster).await, &[ProblemKind::UnreachableStore]);

    cluster.get_disk(store).restore_image(&DiskImage::default());
    for peer in [NodeId::Store(1), NodeId::Store(2)] {
        cluster.network().partition_hosts(&store.to_host(), &peer.to_host());
    }
    cluster.start_node(store).await;
    assert_problem_kinds("empty", &run_check(&cluster).await, &[ProblemKind::MissingReplica]);
    assert!(!cluster.get_status().await.healthy);

    cluster.network().heal_partitions();
    cluster.wait_until_healthy().await;
    assert_problem_kinds("reconciled", &run_check(&cluster).await, &[]);
    assert_stores_hold_only_live_blocks(&cluster).await;
}
