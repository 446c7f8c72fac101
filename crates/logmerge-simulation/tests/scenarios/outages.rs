//! The cluster serves without an operator while two stores are down, or one server after a restart of all five.

use futures::future::join_all;
use logmerge_format::StoreId;
use logmerge_simulation::{LEASE, Simulation, connect_client};
use logmerge_testkit::NodeId;
use tokio::time::{sleep, timeout};

use crate::*;

const FILE_BYTES: usize = 5000;

fn create_cluster_options(server_count: u32, store_count: u32) -> ClusterOptions {
    ClusterOptions { server_count, store_count, ..create_options() }
}

async fn list_witnesses(cluster: &TestCluster) -> Vec<NodeId> {
    cluster.get_status().await.witnesses.into_iter().map(|StoreId(index)| NodeId::Store(index)).collect()
}

/// With `is_silent`, the nodes reset no connection.
async fn stop_nodes(cluster: &TestCluster, nodes: &[NodeId], is_silent: bool) {
    for &node in nodes {
        if is_silent {
            cluster.network().isolate_host(&node.to_host());
            cluster.kill_node(node);
        } else {
            cluster.stop_node(node).await;
        }
    }
    sleep(LEASE / 1000).await;
}

async fn start_nodes(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| cluster.network().reset_connections(&node.to_host()));
    cluster.network().heal_partitions();
    join_all(nodes.iter().map(|node| cluster.start_node(*node))).await;
}

#[test]
fn commits_and_merges_continue_while_any_two_stores_are_down() {
    for (store_count, witness_count, is_silent) in
        [(12, 2, false), (12, 2, true), (12, 0, false), (12, 1, true), (4, 2, false), (5, 1, true)]
    {
        run_scenario(create_cluster_options(3, store_count), async move |Simulation { cluster, .. }| {
            let client = connect_client(cluster).await;
            commit_files(&client, 0..1, FILE_BYTES).await;
            sleep(LEASE).await;
            let witnesses = list_witnesses(cluster).await;
            let other_stores = (0..store_count).map(NodeId::Store).filter(|node| !witnesses.contains(node));
            let nodes =
                Vec::from_iter(witnesses[..witness_count].iter().copied().chain(other_stores).take(2));
            stop_nodes(cluster, &nodes, is_silent).await;
            // Each merge makes the client and the workers draw new segments.
            for number in 1..30 {
                timeout(LEASE / 3, commit_files(&client, number..number + 1, FILE_BYTES))
                    .await
                    .expect("commit");
                timeout(LEASE * 2, cluster.merge_and_wait()).await.expect("merge");
            }
            let status = cluster.wait_for_status(|status| status.unwritable_groups > 0).await;
            assert!(status.witnesses.iter().filter(|id| status.stores[id.0 as usize].up).count() >= 2);
            assert_files_intact(&connect_client(cluster).await, 0..30, FILE_BYTES).await;
            start_nodes(cluster, &nodes).await;
        });
    }
}

/// Without `is_simultaneous`, the last stores die during the change that replaces the first two.
#[test]
fn commits_resume_when_most_stores_are_replaced() {
    for (store_count, dead_count, is_simultaneous) in
        [(5, 3, true), (7, 4, true), (7, 4, false), (12, 7, true)]
    {
        let mut options = create_cluster_options(3, store_count);
        options.settings.store_failure_timeout = LEASE * 3;
        run_scenario(options, async move |Simulation { cluster, .. }| {
            sleep(LEASE).await;
            let witnesses = list_witnesses(cluster).await;
            let other_stores =
                (0..store_count).rev().map(NodeId::Store).filter(|node| !witnesses.contains(node));
            let nodes = Vec::from_iter(witnesses[..2].iter().copied().chain(other_stores).take(dead_count));
            let (first_nodes, last_nodes) = nodes.split_at(if is_simultaneous { dead_count } else { 2 });
            stop_nodes(cluster, first_nodes, true).await;
            while !is_simultaneous && list_witnesses(cluster).await.len() == witnesses.len() {
                sleep(LEASE / 1000).await;
            }
            stop_nodes(cluster, last_nodes, true).await;
            sleep(LEASE * 5).await;
            let client = connect_client(cluster).await;
            timeout(LEASE * 2, commit_files(&client, 0..1, FILE_BYTES)).await.expect("commit");
            assert_files_intact(&connect_client(cluster).await, 0..1, FILE_BYTES).await;
            start_nodes(cluster, &nodes).await;
        });
    }
}

#[test]
fn dead_witness_of_an_idle_cluster_is_replaced() {
    run_scenario(create_cluster_options(3, 5), async |Simulation { cluster, .. }| {
        sleep(LEASE).await;
        let node = list_witnesses(cluster).await[0];
        stop_nodes(cluster, &[node], true).await;
        sleep(LEASE / 2).await;
        let witnesses = list_witnesses(cluster).await;
        assert!(witnesses.len() == 3 && !witnesses.contains(&node), "{witnesses:?}");
        start_nodes(cluster, &[node]).await;
    });
}

#[test]
fn replaced_witnesses_do_not_verify_servers_on_old_disks() {
    run_scenario(create_cluster_options(3, 7), async |Simulation { cluster, .. }| {
        let servers = [0, 1, 2].map(NodeId::Server);
        let client = connect_client(cluster).await;
        commit_files(&client, 0..1, FILE_BYTES).await;
        sleep(LEASE).await;
        let old_witnesses = &list_witnesses(cluster).await[..2];
        stop_nodes(cluster, old_witnesses, false).await;
        let old_disks = servers.map(|node| cluster.get_disk(node).take_image());
        commit_files(&client, 1..2, FILE_BYTES).await;
        client.close().await.unwrap();

        let other_stores =
            Vec::from_iter((0..7).map(NodeId::Store).filter(|node| !old_witnesses.contains(node)));
        stop_nodes(cluster, &[&servers[..], &other_stores].concat(), false).await;
        let current_disks = servers.map(|node| cluster.get_disk(node).take_image());
        servers.iter().zip(&old_disks).for_each(|(node, disk)| cluster.get_disk(*node).restore_image(disk));
        start_nodes(cluster, &[&servers, old_witnesses].concat()).await;
        sleep(LEASE * 3).await;
        assert!(cluster.get_status().await.waiting_for_stores);
        start_nodes(cluster, &other_stores).await;
        sleep(LEASE).await;
        assert_eq!(cluster.find_leader(), None);

        stop_nodes(cluster, &servers, false).await;
        servers
            .iter()
            .zip(&current_disks)
            .for_each(|(node, disk)| cluster.get_disk(*node).restore_image(disk));
        start_nodes(cluster, &servers).await;
        assert_files_intact(&connect_client(cluster).await, 0..2, FILE_BYTES).await;
    });
}

#[test]
fn four_of_five_servers_serve_after_each_loss_of_the_quorum() {
    run_scenario(create_cluster_options(5, 3), async |Simulation { cluster, .. }| {
        let client = connect_client(cluster).await;
        commit_files(&client, 0..1, FILE_BYTES).await;
        let missing_server = cluster.wait_for_leader().await;
        let servers = Vec::from_iter((0..5).map(NodeId::Server).filter(|node| *node != missing_server));
        let old_disk = cluster.get_disk(servers[0]).take_image();
        commit_files(&client, 1..2, FILE_BYTES).await;
        stop_nodes(cluster, &[missing_server], false).await;
        for (number, restart_count) in [(2, 4), (3, 2), (4, 3)] {
            stop_nodes(cluster, &servers[..restart_count], false).await;
            if number == 2 {
                cluster.get_disk(servers[0]).restore_image(&old_disk);
            }
            start_nodes(cluster, &servers[..restart_count]).await;
            timeout(LEASE * 2, commit_files(&client, number..number + 1, FILE_BYTES)).await.expect("commit");
            cluster
                .wait_for_status(|status| {
                    status.servers.iter().filter(|server| server.caught_up).count() == 4
                })
                .await;
        }
        assert_files_intact(&connect_client(cluster).await, 0..5, FILE_BYTES).await;

        // With one disk empty, another could be old.
        stop_nodes(cluster, &servers, false).await;
        cluster.get_disk(servers[0]).restore_image(&Default::default());
        start_nodes(cluster, &servers).await;
        sleep(LEASE * 5).await;
        assert_eq!(cluster.find_leader(), None);
        start_nodes(cluster, &[missing_server]).await;
        assert_files_intact(&connect_client(cluster).await, 0..5, FILE_BYTES).await;
    });
}
