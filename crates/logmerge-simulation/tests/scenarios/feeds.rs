//! Shard servers that have only their own rows, through moves, failovers and gaps in their feeds. Nothing is merged, so
//! every read needs those rows.

use std::collections::BTreeSet;

use futures::future::join_all;
use logmerge_simulation::{compare_states_forever, connect_client};
use logmerge_testkit::NodeId;
use tokio::time::sleep;

use crate::*;

const SHARD_SERVER_COUNT: u32 = 6;
const WRITER_COUNT: u64 = 12;
const FILES_PER_WRITER: u64 = 10;
const FILE_BYTES: usize = 100;

fn list_shard_servers() -> impl Iterator<Item = NodeId> {
    (0..SHARD_SERVER_COUNT).map(NodeId::ShardServer)
}

async fn list_host_addresses(cluster: &TestCluster) -> BTreeSet<String> {
    cluster
        .get_leader_state()
        .await
        .shard_map()
        .shards
        .iter()
        .map(|shard| shard.host.address.clone())
        .collect()
}

/// Each writer has its own inode group, and leaves no lock and no cached item.
async fn write_batch(cluster: &TestCluster, batch_index: u64) {
    for writer_index in batch_index * WRITER_COUNT..(batch_index + 1) * WRITER_COUNT {
        let (writer, first_number) = (connect_client(cluster).await, writer_index * FILES_PER_WRITER);
        commit_files(&writer, first_number..first_number + FILES_PER_WRITER, FILE_BYTES).await;
        writer.close().await.unwrap();
    }
}

async fn assert_batches_intact(cluster: &TestCluster, batch_count: u64) {
    let reader = connect_client(cluster).await;
    assert_files_intact(&reader, 0..batch_count * WRITER_COUNT * FILES_PER_WRITER, FILE_BYTES).await;
    reader.close().await.unwrap();
}

/// Runs `inject_fault` between two batches of files, on a cluster whose shard servers host all shards.
fn run_feed_scenario(inject_fault: impl AsyncFnOnce(&TestCluster) + 'static) {
    let mut options = ClusterOptions { shard_server_count: SHARD_SERVER_COUNT, ..create_options() };
    // A voter then retains at most 16 KiB of changes.
    options.settings.raft_log_size = ByteSize::kib(2);
    run_scenario(options, async |Simulation { cluster, .. }| {
        let run_steps = async {
            sleep(LEASE).await;
            assert_eq!(
                list_host_addresses(cluster).await,
                list_shard_servers().map(NodeId::to_address).collect()
            );
            write_batch(cluster, 0).await;
            inject_fault(cluster).await;
            assert_batches_intact(cluster, 1).await;
            write_batch(cluster, 1).await;
            assert_batches_intact(cluster, 2).await;
            assert_eq!(cluster.get_status().await.merge.retired_cut_number, 0);
        };
        tokio::select! {
            biased;
            never = compare_states_forever(cluster) => never,
            () = Box::pin(run_steps) => {}
        }
    });
}

/// Returns the node that hosts the names of the root directory.
async fn find_root_host(cluster: &TestCluster) -> NodeId {
    let address = cluster.get_leader_state().await.shard_map().shards[0].host.address.clone();
    list_shard_servers().find(|node| node.to_address() == address).unwrap()
}

#[test]
fn shard_servers_divide_the_rows_and_ask_the_leader_for_no_view() {
    run_feed_scenario(async |cluster| {
        assert_batches_intact(cluster, 1).await;
        sleep(LEASE / 10).await;
        let leader_state = cluster.get_leader_state().await;
        assert!(leader_state.is_indexing_in_background() && leader_state.start_index_job().is_none());
        let sizes =
            list_shard_servers().map(|node| cluster.find_shard_server_state(node).unwrap().get_index_bytes());
        // Each file has a name and an inode. A row takes 32 bytes until it is packed.
        let (total_bytes, row_bytes) = (sizes.sum::<u64>(), 2 * 32 * WRITER_COUNT * FILES_PER_WRITER);
        assert!((row_bytes / 2..row_bytes * 3 / 2).contains(&total_bytes), "total_bytes={total_bytes}");
        assert_eq!(cluster.sum_counters()["lock_forwarded_views"], 0);
    });
}

/// Adds more names to the root directory than one page of rows has.
async fn write_pages_of_names(cluster: &TestCluster) {
    let writer = connect_client(cluster).await;
    for number in 0..20_000 {
        writer.write(format!("empty-{number}"), "").await.unwrap();
    }
    writer.close().await.unwrap();
}

#[test]
fn host_that_loads_rows_asks_a_slow_leader_for_fewer_views_than_clients_wait() {
    const READER_COUNT: u64 = 64;
    run_feed_scenario(async |cluster| {
        write_pages_of_names(cluster).await;
        let readers = join_all((0..READER_COUNT).map(|_| connect_client(cluster))).await;
        let (host, leader) = (find_root_host(cluster).await, cluster.wait_for_leader().await.to_host());
        let earlier_count = cluster.sum_counters()["lock_forwarded_views"];
        cluster.network().set_send_delay(&leader, LEASE / 100);
        cluster.kill_node(host);
        join_all(readers.iter().zip(0..).map(async |(reader, index)| {
            reader.resolve_path(format!("empty-{}", index * 300)).await.unwrap();
        }))
        .await;
        let view_count = cluster.sum_counters()["lock_forwarded_views"] - earlier_count;
        assert!((1..READER_COUNT).contains(&view_count), "view_count={view_count}");
        cluster.network().set_send_delay(&leader, Duration::ZERO);
        for reader in readers {
            reader.close().await.unwrap();
        }
        cluster.start_node(host).await;
    });
}

#[test]
fn successor_of_a_killed_host_loads_several_pages_of_rows() {
    run_feed_scenario(async |cluster| {
        write_pages_of_names(cluster).await;
        let (host, map) =
            (find_root_host(cluster).await, cluster.get_leader_state().await.shard_map().clone());
        let page_count = cluster.sum_counters()["feed_loaded_pages"];
        cluster.kill_node(host);
        sleep(LEASE).await;
        let new_shard_count =
            cluster.get_leader_state().await.shard_map().get_last_shard_id().0 - map.get_last_shard_id().0;
        assert!(cluster.sum_counters()["feed_loaded_pages"] > page_count + new_shard_count);
        let reader = connect_client(cluster).await;
        for number in (0..20_000).step_by(97) {
            reader.resolve_path(format!("empty-{number}")).await.unwrap();
        }
        reader.close().await.unwrap();
        cluster.start_node(host).await;
    });
}

#[test]
fn host_that_misses_more_than_the_retained_changes_reloads_its_rows_and_keeps_its_shards() {
    run_feed_scenario(async |cluster| {
        let (host, leader, writer) =
            (find_root_host(cluster).await, cluster.wait_for_leader().await, connect_client(cluster).await);
        writer.create_dir("private").await.unwrap();
        writer.write("private/first", "").await.unwrap();
        let counters = cluster.sum_counters();
        cluster.network().partition_hosts(&leader.to_host(), &host.to_host());
        cluster.network().reset_connections(&host.to_host());
        for number in 0..3000 {
            writer.write(format!("private/{number}"), "").await.unwrap();
            if number % 1000 == 999 {
                writer.commit().await.unwrap();
            }
        }
        cluster.network().heal_partitions();
        writer.close().await.unwrap();
        sleep(LEASE / 2).await;
        let get_growth = |name| cluster.sum_counters()[name] - counters[name];
        assert_eq!(["feed_sent_snapshots", "shard_map_changes"].map(get_growth), [1, 0]);
        assert!(get_growth("feed_loaded_pages") > 0);
    });
}

#[test]
fn new_leader_has_the_rows_of_a_host_that_fails_with_the_old_one() {
    run_feed_scenario(async |cluster| {
        let nodes = [find_root_host(cluster).await, cluster.wait_for_leader().await];
        nodes.into_iter().for_each(|node| cluster.kill_node(node));
        assert_batches_intact(cluster, 1).await;
        futures::future::join_all(nodes.map(|node| cluster.start_node(node))).await;
    });
}

#[test]
fn voters_take_over_from_all_shard_servers_and_index_commits_at_once_again() {
    run_feed_scenario(async |cluster| {
        list_shard_servers().for_each(|node| cluster.kill_node(node));
        assert_batches_intact(cluster, 1).await;
        sleep(LEASE / 10).await;
        assert!(!cluster.get_leader_state().await.is_indexing_in_background());
        futures::future::join_all(list_shard_servers().map(|node| cluster.start_node(node))).await;
    });
}
