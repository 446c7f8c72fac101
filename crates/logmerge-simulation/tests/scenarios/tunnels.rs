//! Clients that reach only some of the servers. Each must keep its uncommitted writes, and the leader must stay.

use futures::future::join_all;
use logmerge_simulation::connect_client;
use logmerge_testkit::NodeId;
use tokio::time::{sleep, timeout};

use crate::sessions::assert_leader_unchanged;
use crate::*;

const VOTERS: [NodeId; 3] = [NodeId::Server(0), NodeId::Server(1), NodeId::Server(2)];

fn create_tunnel_options(shard_server_count: u32) -> ClusterOptions {
    let mut options = ClusterOptions { shard_server_count, ..create_options() };
    options.settings.commit_interval = Duration::from_hours(1);
    options
}

/// Lets `host` reach no voter or shard server but `reachable_server`.
fn restrict_to_server(cluster: &TestCluster, host: &str, reachable_server: NodeId) {
    for node in cluster.list_nodes().into_iter().filter(|node| *node != reachable_server) {
        if matches!(node, NodeId::Server(_) | NodeId::ShardServer(_)) {
            cluster.network().partition_hosts(host, &node.to_host());
        }
    }
}

fn list_followers(leader: NodeId) -> Vec<NodeId> {
    VOTERS.into_iter().filter(|voter| *voter != leader).collect()
}

/// `writer` writes, `start_fault` runs, and another client must read that write before the writer's deadline.
async fn assert_write_survives(cluster: &TestCluster, writer: &FileSystem, start_fault: impl FnOnce()) {
    let (reader, leader) = (connect_client(cluster).await, cluster.wait_for_leader().await);
    writer.write("file", "old").await.unwrap();
    assert_eq!(reader.read("file").await.unwrap(), b"old");
    writer.write("file", "new").await.unwrap();
    start_fault();
    let (contents, ()) = tokio::join!(
        timeout(LEASE * 4 / 5, reader.read("file")),
        assert_leader_unchanged(cluster, leader, 2 * LEASE)
    );
    assert_eq!((contents.unwrap().unwrap(), writer.fence_count()), (b"new".to_vec(), 0));
    reader.close().await.unwrap();
}

#[test]
fn client_that_reaches_one_follower_keeps_its_write_when_the_follower_changes() {
    run_scenario(create_tunnel_options(0), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_client_process(simulation, "writer").await);
        for follower in list_followers(cluster.wait_for_leader().await) {
            assert_write_survives(cluster, &writer, || {
                cluster.network().heal_partitions();
                restrict_to_server(cluster, "writer", follower);
            })
            .await;
        }
        writer.close().await.unwrap();
    });
}

#[test]
fn client_that_reaches_one_voter_or_one_shard_server_keeps_its_write() {
    for reachable_server in VOTERS.into_iter().chain([NodeId::ShardServer(0)]) {
        run_scenario(create_tunnel_options(2), async move |simulation| {
            let (cluster, writer) = (&simulation.cluster, start_client_process(simulation, "writer").await);
            sleep(LEASE).await;
            assert_write_survives(cluster, &writer, || {
                restrict_to_server(cluster, "writer", reachable_server)
            })
            .await;
            cluster.network().heal_partitions();
            writer.close().await.unwrap();
        });
    }
}

#[test]
fn client_keeps_its_write_when_its_forwarder_dies() {
    run_scenario(create_tunnel_options(0), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_client_process(simulation, "writer").await);
        let leader = cluster.wait_for_leader().await;
        let forwarder = list_followers(leader)[0];
        assert_write_survives(cluster, &writer, || restrict_to_server(cluster, "writer", forwarder)).await;
        assert_write_survives(cluster, &writer, || {
            cluster.kill_node(forwarder);
            cluster.network().heal_partitions();
            cluster.network().partition_hosts("writer", &leader.to_host());
        })
        .await;
        writer.close().await.unwrap();
        cluster.start_node(forwarder).await;
    });
}

#[test]
fn clients_that_each_reach_a_different_server_append_to_one_file_after_a_client_has_died() {
    run_scenario(create_tunnel_options(0), async |simulation| {
        let (cluster, hosts) = (&simulation.cluster, ["first", "second", "third"]);
        connect_client(cluster).await.write("records", "").await.unwrap();
        let append_records = async |(host, server)| {
            restrict_to_server(cluster, host, server);
            let client = start_client_process(simulation, host).await;
            let (file, ..) =
                client.open_or_create(logmerge_fs::InodeNumber::ROOT, "records", 0o644).await.unwrap();
            for _ in 0..20 {
                file.append(b"x").await.unwrap();
                sleep(LEASE / 10).await;
            }
            assert_eq!(client.fence_count(), 0);
            client.close().await.unwrap();
        };
        let appends = timeout(5 * LEASE, join_all(hosts.into_iter().zip(VOTERS).map(append_records)));
        let leader = cluster.wait_for_leader().await;
        tokio::join!(appends, assert_leader_unchanged(cluster, leader, 5 * LEASE)).0.unwrap();
        assert_eq!(connect_client(cluster).await.read("records").await.unwrap().len(), 60);
    });
}
