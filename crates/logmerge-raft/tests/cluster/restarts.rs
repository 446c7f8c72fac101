//! The restart rule: old and empty disks, full restarts, and recovery.

use std::time::Duration;

use logmerge_runtime::simulated::DiskImage;
use tokio::time::sleep;

use crate::harness::{Cluster, get_host};
use crate::history::{HashChain, Prefix};

#[tokio::test(start_paused = true)]
async fn full_restart_keeps_every_command() {
    for server_count in [1, 2, 3, 5] {
        let mut cluster = Cluster::start(server_count).await;
        for batch_count in [1, 100, 3] {
            cluster.commit_batches(batch_count).await;
            cluster.crash_all_servers().await;
            cluster.start_stopped_servers().await;
            cluster.verify().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_server_in_turn_returns_with_an_old_disk_then_an_empty_one() {
    let mut cluster = Cluster::start(3).await;
    for index in 0..3 {
        for replacement in [cluster.disks[index].take_image(), DiskImage::default()] {
            cluster.commit_batches(80).await;
            cluster.crash_server(index).await;
            cluster.disks[index].restore_image(&replacement);
            cluster.start_server(index).await;
            cluster.verify().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_follower_keeps_its_log_and_does_not_end_the_term() {
    let mut cluster = Cluster::start(3).await;
    cluster.commit_batches(100).await;
    cluster.verify().await;
    let [_, follower] = cluster.get_roles().await;
    let (_, leadership) = cluster.wait_for_leader().await;
    cluster.crash_server(follower).await;
    cluster.start_server(follower).await;
    cluster.verify().await;
    assert_eq!(cluster.get_counter(follower, "raft_installed_snapshots"), 0);
    assert!(!leadership.has_ended());
}

/// Commits on two of three servers and crashes both. Returns their indexes, and the third's.
async fn crash_acknowledging_servers(cluster: &mut Cluster) -> [usize; 3] {
    let [leader, follower, stale] = cluster.get_roles().await;
    cluster.network.isolate_host(&get_host(stale));
    cluster.commit_batches(100).await;
    cluster.crash_server(leader).await;
    cluster.crash_server(follower).await;
    cluster.network.reset_connections(&get_host(stale));
    cluster.network.heal_partitions();
    [leader, follower, stale]
}

#[tokio::test(start_paused = true)]
async fn old_or_empty_disk_does_not_elect_a_stale_server() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::start(3).await;
        let old_disks: Vec<_> = cluster.disks.iter().map(|disk| disk.take_image()).collect();
        let [leader, follower, _] = crash_acknowledging_servers(&mut cluster).await;
        cluster.disks[follower].restore_image(&old_disks[follower]);
        if is_empty {
            cluster.erase_disk(follower);
        }
        cluster.start_server(follower).await;
        cluster.assert_no_leader().await;
        cluster.start_server(leader).await;
        cluster.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn history_check_detects_the_loss_of_every_acknowledging_disk() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = crash_acknowledging_servers(&mut cluster).await;
    cluster.erase_disk(leader);
    cluster.erase_disk(follower);
    cluster.start_stopped_servers().await;
    cluster.assert_no_leader().await;
    assert!(cluster.recover().await);
    assert!(cluster.wait_for_convergence().await[0].contains("lacks acknowledged commands"));
}

#[tokio::test(start_paused = true)]
async fn empty_disks_never_start_a_new_cluster() {
    let mut cluster = Cluster::format(3, 1);
    (0..3).for_each(|index| cluster.erase_disk(index));
    for _ in 0..2 {
        cluster.start_stopped_servers().await;
        cluster.assert_no_leader().await;
        cluster.crash_all_servers().await;
    }
}

#[tokio::test(start_paused = true)]
async fn any_server_may_restart_at_any_step_of_a_join() {
    let mut cluster = Cluster::start(3).await;
    for delay_millis in (0..300).step_by(7) {
        let roles: [usize; 3] = cluster.get_roles().await;
        cluster.crash_server(roles[1]).await;
        cluster.erase_disk(roles[1]);
        cluster.commit_batches(5).await;
        cluster.start_server(roles[1]).await;
        sleep(Duration::from_millis(delay_millis)).await;
        cluster.crash_server(roles[delay_millis as usize % 3]).await;
        cluster.start_stopped_servers().await;
        cluster.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn any_server_may_lose_its_disk_at_any_step_of_a_formation() {
    let mut cluster = Cluster::start(3).await;
    for delay_millis in (0..200).step_by(4) {
        cluster.commit_batches(5).await;
        cluster.crash_all_servers().await;
        cluster.start_stopped_servers().await;
        sleep(Duration::from_millis(delay_millis)).await;
        cluster.crash_server(delay_millis as usize % 3).await;
        cluster.erase_disk(delay_millis as usize % 3);
        cluster.start_stopped_servers().await;
        cluster.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_without_one_server_loses_nothing() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = crash_acknowledging_servers(&mut cluster).await;
    cluster.start_server(follower).await;
    cluster.assert_no_leader().await;
    assert!(!cluster.recover().await);
    cluster.commit_batches(1).await;
    cluster.verify().await;

    // A replacement restores the tolerance for one failure.
    cluster.erase_disk(leader);
    cluster.start_server(leader).await;
    cluster.verify().await;
    cluster.crash_server(follower).await;
    cluster.commit_batches(1).await;
    cluster.verify().await;
}

#[tokio::test(start_paused = true)]
async fn rolled_back_servers_keep_their_commands_and_do_not_bring_them_back() {
    for restarts_all in [false, true] {
        let mut cluster = Cluster::start(3).await;
        let [leader, follower, survivor] = crash_acknowledging_servers(&mut cluster).await;
        let lost_prefix: Prefix = std::mem::take(&mut cluster.history.acknowledged.lock());
        assert!(cluster.recover().await);
        cluster.commit_batches(2).await;
        if restarts_all {
            cluster.crash_server(survivor).await;
        }
        let expected_names = [leader, follower].map(|index| cluster.list_files(index, "raft-log-"));
        cluster.start_stopped_servers().await;
        for (index, expected_names) in [leader, follower].into_iter().zip(expected_names) {
            assert!(cluster.wait_for_exit(index).await.contains("rolled back"));
            assert_eq!(cluster.list_files(index, "raft-log-"), expected_names);
            cluster.erase_disk(index);
        }
        cluster.start_stopped_servers().await;
        if restarts_all {
            cluster.assert_no_leader().await;
            assert!(cluster.recover().await);
        }
        cluster.verify().await;
        assert!(!cluster.get_replica(leader).read(|chain: &HashChain| chain.contains(lost_prefix)));
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_is_refused_unless_it_names_the_unreachable_servers_of_a_cluster_without_quorum() {
    let mut cluster = Cluster::start(3).await;
    cluster.crash_server(2).await;
    let error = cluster.get_replica(0).assess_recovery(&[2]).await.unwrap_err();
    assert!(error.to_string().contains("no recovery is needed"), "{error}");

    cluster.crash_server(1).await;
    for lost_server_indexes in [&[][..], &[2], &[0, 1, 2], &[1, 2, 7]] {
        let error = cluster.get_replica(0).assess_recovery(lost_server_indexes).await.unwrap_err();
        assert!(error.to_string().contains("unreachable=[1, 2]"), "{error}");
    }
    cluster.assert_no_leader().await;
}

#[tokio::test(start_paused = true)]
async fn rollback_prevails_over_generations_that_its_server_missed() {
    let mut cluster = Cluster::start(3).await;
    for _ in 0..3 {
        cluster.crash_all_servers().await;
        for index in [0, 1] {
            cluster.start_server(index).await;
        }
        cluster.assert_no_leader().await;
        assert!(!cluster.recover().await);
        cluster.commit_batches(1).await;
    }
    cluster.crash_all_servers().await;
    cluster.start_server(2).await;
    cluster.assert_no_leader().await;
    assert!(cluster.get_replica(2).recover(vec![0, 1], Some(7)).await.is_err());
    assert!(cluster.recover().await);
    *cluster.history.acknowledged.lock() = Prefix::default();
    cluster.commit_batches(1).await;
    cluster.start_stopped_servers().await;
    for index in [0, 1] {
        assert!(cluster.wait_for_exit(index).await.contains("rolled back"));
    }
    cluster.verify().await;
}

#[tokio::test(start_paused = true)]
async fn commit_after_a_recovery_needs_a_majority_of_all_servers_and_the_lost_ones_may_return() {
    let mut cluster = Cluster::start(5).await;
    cluster.crash_all_servers().await;
    for index in 0..3 {
        cluster.start_server(index).await;
    }
    cluster.assert_no_leader().await;
    assert!(!cluster.recover().await);
    cluster.commit_batches(1).await;
    cluster.crash_server(0).await;
    cluster.assert_no_leader().await;
    cluster.start_stopped_servers().await;
    cluster.verify().await;
    assert_eq!(cluster.list_files(4, "raft-identity."), ["raft-identity.discarded"]);
}
