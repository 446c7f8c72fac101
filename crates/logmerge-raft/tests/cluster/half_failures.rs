//! Servers that run and answer, but whose disks hang or that reach only some others.

use std::time::Duration;

use tokio::time::sleep;

use crate::harness::{Cluster, get_host, poll_until};
use crate::history::Command;

fn set_disk_latency(cluster: &Cluster, index: usize, latency: Duration) {
    cluster.disks[index].set_latency(latency..=latency);
}

async fn wait_for_commit(cluster: &Cluster) {
    let commit = async {
        while cluster.history.propose(&cluster.wait_for_leader().await.1, Command::new(0, 10)).await.is_err()
        {
        }
    };
    tokio::time::timeout(Duration::from_secs(40), commit).await.expect("a command commits");
}

async fn restart_servers(cluster: &mut Cluster, indexes: &[usize]) {
    for &index in indexes {
        cluster.crash_server(index).await;
    }
    cluster.start_stopped_servers().await;
}

#[tokio::test(start_paused = true)]
async fn four_servers_resume_beside_one_with_a_hung_disk() {
    for (is_leader_hung, restart_count) in [(false, 2), (false, 4), (true, 2), (true, 4)] {
        let mut cluster = Cluster::start(5).await;
        let mut roles: [usize; 5] = cluster.get_roles().await;
        roles.rotate_left(usize::from(!is_leader_hung));
        set_disk_latency(&cluster, roles[0], Duration::from_secs(100));
        cluster.commit_batches(1).await;
        restart_servers(&mut cluster, &roles[1..=restart_count]).await;
        wait_for_commit(&cluster).await;
        set_disk_latency(&cluster, roles[0], Duration::ZERO);
        sleep(Duration::from_secs(100)).await;
        cluster.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn four_servers_resume_if_the_disk_of_the_fifth_hangs_in_the_formation() {
    for hung_index in [0, 4] {
        let mut cluster = Cluster::start(5).await;
        cluster.crash_all_servers().await;
        cluster.start_server(hung_index).await;
        sleep(Duration::from_secs(1)).await;
        set_disk_latency(&cluster, hung_index, Duration::from_hours(1));
        cluster.start_stopped_servers().await;
        wait_for_commit(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn four_servers_resume_whichever_of_them_the_fifth_reaches() {
    for (reachable_mask, is_fifth_restarted) in (0..16).flat_map(|mask| [(mask, false), (mask, true)]) {
        let mut cluster = Cluster::start(5).await;
        for index in (0..4).filter(|index| reachable_mask >> index & 1 == 0) {
            cluster.network.partition_hosts(&get_host(4), &get_host(index));
        }
        restart_servers(&mut cluster, &[0, 1, 2, 3, 4][..4 + usize::from(is_fifth_restarted)]).await;
        wait_for_commit(&cluster).await;
        cluster.network.heal_partitions();
        cluster.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_hung_disk_is_replaced_and_counts_as_down() {
    let cluster = Cluster::start(3).await;
    let (leader, _) = cluster.wait_for_leader().await;
    set_disk_latency(&cluster, leader, Duration::from_hours(1));
    cluster.commit_batches(1).await;
    let (_, successor) =
        poll_until(|| cluster.find_leader().filter(|(index, _)| *index != leader)).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    for _ in 0..1000 {
        assert!(!successor.get_server_health()[leader].up && !successor.has_ended());
        sleep(Duration::from_millis(30)).await;
    }
    cluster.commit_batches(1).await;
}

#[tokio::test(start_paused = true)]
async fn leader_stays_while_every_disk_hangs() {
    let cluster = Cluster::start(3).await;
    let (_, leadership) = cluster.wait_for_leader().await;
    (0..3).for_each(|index| set_disk_latency(&cluster, index, Duration::from_secs(30)));
    cluster.history.propose(&leadership, Command::new(0, 10)).await.unwrap();
    assert!(!leadership.has_ended());
}
