//! Shard servers join, follow their feeds, fail and leave.

use std::time::Duration;

use logmerge_rpc::messages::{ClusterStatus, ServerCondition, ShardServerStatus};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{Instant, sleep};

const LATENCY: Duration = Duration::from_millis(1);

async fn start_cluster(shard_server_count: u32, settings: Settings) -> TestCluster {
    let options =
        ClusterOptions { shard_server_count, worker_count: 0, settings, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    cluster.network().set_latency(LATENCY..=LATENCY);
    cluster
        .wait_for_status(|status| status.healthy && status.shard_servers.len() == shard_server_count as usize)
        .await;
    sleep(cluster.config().settings.lease / 2).await;
    cluster
}

fn read_counter(cluster: &TestCluster, node: NodeId, name: &str) -> u64 {
    cluster.get_transport(node).environment().metrics.read_counter(name).expect(name)
}

fn find_server(status: &ClusterStatus, node: NodeId) -> Option<&ShardServerStatus> {
    status.shard_servers.iter().find(|server| server.address == node.to_address())
}

fn list_shard_servers(cluster: &TestCluster) -> Vec<NodeId> {
    let mut nodes = cluster.list_nodes();
    nodes.retain(|node| matches!(node, NodeId::ShardServer(_)) && cluster.is_running(*node));
    nodes
}

/// Returns a follower that is the source of a shard server.
async fn find_feeding_follower(cluster: &TestCluster) -> NodeId {
    let status = cluster.get_status().await;
    let mut source_indexes = status.shard_servers.iter().filter_map(|server| server.source?.voter_index());
    NodeId::Server(
        source_indexes.find(|index| Some(*index) != status.leader).expect("a follower is a source"),
    )
}

async fn commit_entries(cluster: &TestCluster, entry_count: u64) {
    for index in 0..entry_count {
        cluster.set_merge_paused(index % 2 == 0).await;
    }
}

/// Commits an entry, and returns the shard servers that lack the leader's state three network hops later.
async fn list_lagging_servers(cluster: &TestCluster) -> Vec<NodeId> {
    commit_entries(cluster, 1).await;
    sleep(LATENCY * 3).await;
    let expected = cluster.get_server_state(cluster.find_leader().unwrap());
    let is_lagging =
        |node: &NodeId| cluster.find_shard_server_state(*node).unwrap().find_difference(&expected).is_some();
    list_shard_servers(cluster).into_iter().filter(is_lagging).collect()
}

#[tokio::test(start_paused = true)]
async fn leader_sends_each_entry_to_sixteen_of_thirty_shard_servers_and_no_checkpoint_for_a_restart() {
    let cluster = start_cluster(30, Settings::default()).await;
    let leader = cluster.wait_for_leader().await;
    let read_counters =
        || ["feed_sent_entries", "feed_sent_snapshots"].map(|name| read_counter(&cluster, leader, name));
    let [entry_count, checkpoint_count] = read_counters();
    commit_entries(&cluster, 100).await;
    assert_eq!(read_counters(), [entry_count + 16 * 100, checkpoint_count]);
    assert_eq!(list_lagging_servers(&cluster).await, []);

    let node = NodeId::ShardServer(0);
    let old_id = find_server(&cluster.get_status().await, node).unwrap().id;
    cluster.restart_node(node).await;
    let status = cluster
        .wait_for_status(|status| status.healthy && find_server(status, node).unwrap().id > old_id)
        .await;
    assert_eq!((status.shard_servers.len(), read_counters()[1]), (30, checkpoint_count));
    sleep(cluster.config().settings.lease / 10).await;
    assert_eq!(list_lagging_servers(&cluster).await, []);
}

#[tokio::test(start_paused = true)]
async fn slow_follower_loses_its_subscribers_before_they_count_as_slow() {
    let cluster = start_cluster(24, Settings::default()).await;
    let follower = find_feeding_follower(&cluster).await;
    cluster.network().set_send_delay(&follower.to_host(), Duration::from_millis(100));
    assert_ne!(list_lagging_servers(&cluster).await, []);
    let end_time = Instant::now() + cluster.config().settings.lease;
    cluster
        .wait_for_status(|status| {
            let mut conditions = status.shard_servers.iter().map(|server| server.condition);
            assert!(conditions.all(|condition| condition == ServerCondition::Ready), "status={status:#?}");
            Instant::now() > end_time && status.servers.iter().any(|server| server.slow)
        })
        .await;
    assert_eq!(list_lagging_servers(&cluster).await, []);
    cluster.network().set_send_delay(&follower.to_host(), Duration::ZERO);
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn delayed_shard_server_counts_as_slow() {
    let (cluster, node) = (start_cluster(24, Settings::default()).await, NodeId::ShardServer(0));
    cluster.network().set_send_delay(&node.to_host(), Duration::from_millis(100));
    cluster
        .wait_for_status(|status| find_server(status, node).unwrap().condition == ServerCondition::Slow)
        .await;
}

#[tokio::test(start_paused = true)]
async fn election_costs_no_checkpoint_and_no_registration() {
    let cluster = start_cluster(24, Settings::default()).await;
    let list_ids =
        |status: ClusterStatus| Vec::from_iter(status.shard_servers.iter().map(|server| server.id));
    let expected = (list_ids(cluster.get_status().await), cluster.sum_counters()["feed_sent_snapshots"]);
    cluster.network().isolate_host(&cluster.wait_for_leader().await.to_host());
    sleep(cluster.config().settings.lease * 3 / 10).await;
    assert_eq!(list_lagging_servers(&cluster).await, []);
    assert_eq!(
        (list_ids(cluster.get_status().await), cluster.sum_counters()["feed_sent_snapshots"]),
        expected
    );
}

#[tokio::test(start_paused = true)]
async fn isolated_shard_server_catches_up_or_rejoins_under_a_new_id() {
    let cluster =
        start_cluster(2, Settings { raft_log_size: ByteSize::kib(16), ..Settings::default() }).await;
    let node = NodeId::ShardServer(0);
    let first_id = find_server(&cluster.get_status().await, node).unwrap().id;
    for expected_condition in [Some(ServerCondition::Down), None] {
        cluster.network().isolate_host(&node.to_host());
        cluster.network().reset_connections(&node.to_host());
        commit_entries(&cluster, 100).await;
        cluster
            .wait_for_status(|status| {
                find_server(status, node).map(|server| server.condition) == expected_condition
            })
            .await;
        assert_eq!(list_lagging_servers(&cluster).await, [node]);
        cluster.network().heal_partitions();
        let status =
            cluster.wait_for_status(|status| status.healthy && status.shard_servers.len() == 2).await;
        assert_eq!(find_server(&status, node).unwrap().id == first_id, expected_condition.is_some());
        sleep(cluster.config().settings.lease / 10).await;
        assert_eq!(list_lagging_servers(&cluster).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn drained_shard_server_is_removed_and_delays_no_other() {
    let cluster = start_cluster(24, Settings::default()).await;
    cluster.drain_shard_server(0).await;
    assert_eq!(list_lagging_servers(&cluster).await, []);
    let status = cluster.get_status().await;
    assert!(status.healthy && find_server(&status, NodeId::ShardServer(0)).is_none(), "status={status:#?}");
}
