//! Clients that reach only some servers keep working, and the leadership stays.

use std::time::Duration;

use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_runtime::Settings;
use logmerge_testkit::{NodeId, TestCluster};
use tokio::time::{sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);
const SERVERS: [NodeId; 3] = [NodeId::Server(0), NodeId::Server(1), NodeId::Server(2)];

async fn connect_client(cluster: &TestCluster, host: &str) -> FileSystem {
    let client = FileSystem::connect(cluster.create_transport(host, Role::Client), Options::for_mount(host));
    let client = client.await.unwrap();
    client.write(host, vec![1]).await.unwrap();
    client.commit().await.unwrap();
    client
}

fn restrict_to_servers(cluster: &TestCluster, host: &str, servers: &[NodeId]) {
    for server in SERVERS.iter().filter(|server| !servers.contains(server)) {
        cluster.network().partition_hosts(&server.to_host(), host);
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_reach_only_followers_commit_within_a_lease() {
    for partitioned_count in [1, 3] {
        let cluster = TestCluster::start(Settings::default()).await;
        let mut clients = Vec::new();
        for host in ["first", "second", "third"] {
            let transport = cluster.create_transport(host, Role::Client);
            clients.push((host, FileSystem::connect(transport, Options::for_mount(host)).await.unwrap()));
        }
        sleep(LEASE).await;
        let leader = cluster.wait_for_leader().await;
        for (host, _) in &clients[..partitioned_count] {
            cluster.network().partition_hosts(&leader.to_host(), host);
        }
        let commit_files = async {
            for (host, client) in &clients {
                client.write(*host, vec![1]).await.unwrap();
                client.commit().await.unwrap();
            }
        };
        timeout(LEASE, commit_files).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn new_leader_does_not_fence_an_awaited_client_that_reaches_only_a_follower() {
    for has_dead_client in [false, true] {
        let cluster =
            TestCluster::start(Settings { commit_interval: 100 * LEASE, ..Settings::default() }).await;
        let (writer, reader) =
            (connect_client(&cluster, "writer").await, connect_client(&cluster, "reader").await);
        for round_index in 2..5 {
            let leader = cluster.wait_for_leader().await;
            cluster.network().heal_partitions();
            restrict_to_servers(&cluster, "writer", &[leader]);
            let _dead_client = match has_dead_client {
                true => Some(connect_client(&cluster, &format!("dead{round_index}")).await),
                false => None,
            };
            writer.write("writer", vec![round_index]).await.unwrap();
            cluster.network().isolate_host(&format!("dead{round_index}"));
            cluster.stop_node(leader).await;
            let successor = cluster.wait_for_leader().await;
            cluster.start_node(leader).await;
            let max_wait = if has_dead_client { LEASE * 3 / 2 } else { LEASE };
            assert_eq!(timeout(max_wait, reader.read("writer")).await.unwrap().unwrap(), vec![round_index]);
            sleep(6 * LEASE).await;
            assert_eq!(cluster.wait_for_leader().await, successor);
            assert_eq!(writer.fence_count(), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn leadership_stays_if_only_another_server_is_reachable_for_all_clients() {
    for offset in [1, 2] {
        let cluster = TestCluster::start(Settings::default()).await;
        let clients = [connect_client(&cluster, "first").await, connect_client(&cluster, "second").await];
        sleep(2 * LEASE).await;
        let leader = cluster.wait_for_leader().await;
        let leader_index = SERVERS.iter().position(|server| *server == leader).unwrap();
        let [common, other] = [offset, 3 - offset].map(|offset| SERVERS[(leader_index + offset) % 3]);
        restrict_to_servers(&cluster, "first", &[common, other]);
        restrict_to_servers(&cluster, "second", &[common, leader]);
        sleep(3 * LEASE).await;
        assert_eq!(cluster.wait_for_leader().await, leader);
        for client in clients {
            client.write("first", vec![2]).await.unwrap();
        }
        assert_eq!(cluster.sum_counters()["client_fences"], 0);
    }
}

#[tokio::test(start_paused = true)]
async fn wait_is_bounded_if_no_server_is_reachable_for_all_clients() {
    let cluster = TestCluster::start(Settings::default()).await;
    let mut clients = Vec::new();
    for host in ["first", "second", "third", "reader"] {
        clients.push(connect_client(&cluster, host).await);
    }
    for (host, server) in ["first", "second", "third"].into_iter().zip(SERVERS) {
        restrict_to_servers(&cluster, host, &[server]);
    }
    let reads = ["first", "second", "third"].map(|name| clients[3].write(name, vec![2]));
    timeout(4 * LEASE, futures::future::try_join_all(reads)).await.unwrap().unwrap();
}
