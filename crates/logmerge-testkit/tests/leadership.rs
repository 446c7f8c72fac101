//! A leader that cannot do its work gives up its role.

use std::time::Duration;

use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_runtime::Settings;
use logmerge_testkit::TestCluster;
use tokio::time::{sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);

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
