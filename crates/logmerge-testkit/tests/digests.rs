//! A disagreement about the replicated state stops at most a minority of the servers.

use std::time::Duration;

use logmerge_fs::{FileSystem, Options};
use logmerge_runtime::Settings;
use logmerge_state::{Command, DigestVotes};
use logmerge_testkit::{NodeId, TestCluster};
use tokio::time::{sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);
const SERVERS: [NodeId; 3] = [NodeId::Server(0), NodeId::Server(1), NodeId::Server(2)];

/// Returns the servers too, the leader first.
async fn start_cluster() -> (TestCluster, FileSystem, [NodeId; 3]) {
    let cluster = TestCluster::start(Settings::default()).await;
    let client = FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await;
    let (leader, mut servers) = (cluster.wait_for_leader().await, SERVERS);
    servers.sort_by_key(|node| *node != leader);
    (cluster, client.unwrap(), servers)
}

async fn commit_file(client: &FileSystem, name: &str) {
    timeout(3 * LEASE, client.write(name, name.to_owned())).await.expect("no leader serves").unwrap();
    timeout(3 * LEASE, client.commit()).await.expect("no leader serves").unwrap();
    sleep(LEASE).await;
}

fn list_failed_servers(cluster: &TestCluster) -> Vec<NodeId> {
    let has_failed = |node: &NodeId| {
        let failure = cluster.find_server_failure(*node);
        failure
            .inspect(|error| assert!(error.to_string().contains("state digest mismatch"), "{error}"))
            .is_some()
    };
    SERVERS.into_iter().filter(has_failed).collect()
}

async fn assert_log_replays(cluster: &TestCluster, client: &FileSystem) {
    futures::future::join_all(SERVERS.map(|node| cluster.restart_node(node))).await;
    cluster.wait_until_healthy().await;
    commit_file(client, "after-restart").await;
    assert_eq!(list_failed_servers(cluster), []);
    assert_eq!(client.read("file").await.unwrap(), "file".as_bytes());
}

#[tokio::test(start_paused = true)]
async fn only_the_server_with_a_wrong_state_stops_even_if_it_leads() {
    for server_rank in [0, 1] {
        let (cluster, client, servers) = start_cluster().await;
        cluster.corrupt_server_state(servers[server_rank]);
        commit_file(&client, "file").await;
        assert_eq!(list_failed_servers(&cluster), [servers[server_rank]]);
        commit_file(&client, "second-file").await;
        assert_log_replays(&cluster, &client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_wrong_digest_in_the_log_stops_no_server() {
    let (cluster, client, _) = start_cluster().await;
    commit_file(&client, "file").await;
    let (_, digest) = cluster.get_leader_state().await.get_recorded_digest();
    let votes = DigestVotes { server_count: 3, digests: vec![!digest, digest] };
    cluster.propose_command(Command::CheckDigests(votes)).await;
    commit_file(&client, "second-file").await;
    assert_eq!(list_failed_servers(&cluster), []);
    assert_log_replays(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn two_servers_that_disagree_serve_nothing_until_the_third_returns() {
    let (cluster, client, [leader, _, follower]) = start_cluster().await;
    cluster.stop_node(follower).await;
    commit_file(&client, "file").await;
    cluster.corrupt_server_state(leader);
    cluster.propose_command(Command::SetMergePaused(false)).await;
    sleep(LEASE).await;
    assert!(timeout(5 * LEASE, cluster.get_status()).await.is_err());
    assert_eq!(list_failed_servers(&cluster), []);

    cluster.start_node(follower).await;
    commit_file(&client, "second-file").await;
    assert_eq!(list_failed_servers(&cluster), [leader]);
    assert_log_replays(&cluster, &client).await;
}
