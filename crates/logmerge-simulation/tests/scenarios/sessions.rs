//! Fencing, failover and lock recovery.

use std::time::Duration;

use futures::future::join_all;
use logmerge_simulation::{LEASE, Simulation, assert_fsck_clean, connect_client};
use logmerge_testkit::NodeId;
use tokio::time::{sleep, timeout};

use crate::*;

/// Panics as soon as `leader` is not the leader.
pub async fn assert_leader_unchanged(cluster: &TestCluster, leader: NodeId, duration: Duration) {
    for _ in 0..duration.as_millis() {
        assert_eq!(cluster.find_leader(), Some(leader));
        sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn paused_client_returns_after_its_file_was_deleted_and_the_delete_marker_dropped() {
    // The pause starts at each step of a commit.
    for poll_count in (0..100).step_by(10) {
        run_scenario(create_options(), async move |simulation| {
            let Simulation { cluster, scheduler, .. } = simulation;
            let (paused, other) =
                (start_client_process(simulation, "mount").await, connect_client(cluster).await);
            commit_files(&paused, 0..1, 10_000).await;
            paused.write("file-0", generate_contents(1, 10_000)).await.unwrap();
            let committer = paused.clone();
            scheduler.spawn_task("mount", async move { _ = committer.commit().await });
            scheduler.wait_for_polls(poll_count).await;
            scheduler.set_paused("mount", true);

            other.remove_file("file-0").await.unwrap();
            other.commit().await.unwrap();
            assert_eq!(cluster.merge_and_wait().await.main_tree.items, 2, "the delete markers are dropped");

            let reader = paused.clone();
            let first_read = scheduler.run_task("mount", async move { reader.read("file-0").await });
            scheduler.set_paused("mount", false);
            assert!(first_read.await.unwrap_err().is_not_found());
            assert_eq!(paused.fence_count(), 1);
            sleep(LEASE).await;
            assert_eq!(cluster.merge_and_wait().await.main_tree.items, 2);
            assert!(other.read("file-0").await.unwrap_err().is_not_found());
        });
    }
}

#[test]
fn each_request_applies_once_when_its_reply_is_lost_and_the_leader_dies() {
    // A message takes a millisecond, so some case loses the reply to each request from `connect` to `close`.
    let mut is_finished = false;
    for delay in (0..).step_by(2).map(Duration::from_millis) {
        let (sender, receiver) = std::sync::mpsc::channel();
        run_scenario(create_options(), async move |simulation| {
            let cluster = &simulation.cluster;
            cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
            let run_client = async {
                let client = start_client_process(simulation, "mount").await;
                let file = client.create_path("records").await.unwrap();
                for _ in 0..2 {
                    file.append(&[1; 5000]).await.unwrap();
                    client.commit().await.unwrap();
                }
                client.close().await.unwrap();
                sender.send(true).unwrap();
            };
            let lose_replies = async {
                sleep(delay).await;
                sender.send(false).unwrap();
                cluster.network().partition_one_way(&cluster.find_leader().unwrap().to_host(), "mount");
                sleep(LEASE / 50).await;
                restart_leader(cluster).await;
                cluster.network().heal_partitions();
            };
            tokio::join!(run_client, lose_replies);
            let totals = assert_fsck_clean(cluster).await;
            assert_eq!((totals.inode_count, totals.data_bytes), (2, 10_000), "delay={delay:?}");
            assert_eq!(cluster.get_status().await.commit_count, 3, "delay={delay:?}");
        });
        if std::mem::replace(&mut is_finished, receiver.recv().unwrap()) {
            break;
        }
    }
}

#[test]
fn death_of_the_leader_and_100_clients_causes_one_failover() {
    run_scenario(create_options(), async |Simulation { cluster, .. }| {
        let survivor = connect_client(cluster).await;
        let clients = join_all((0..100).map(|_| connect_client(cluster))).await;
        join_all((0..).zip(&clients).map(|(number, client)| commit_files(client, number..number + 1, 10)))
            .await;
        survivor.write("uncommitted", "kept").await.unwrap();
        drop(clients);
        cluster.stop_node(cluster.find_leader().unwrap()).await;

        let leader = cluster.wait_for_leader().await;
        tokio::join!(
            assert_leader_unchanged(cluster, leader, LEASE * 2),
            assert_files_intact(&survivor, 0..100, 10)
        );
        assert_eq!((cluster.get_status().await.clients, survivor.fence_count()), (1, 0));
        survivor.close().await.unwrap();
        join_all(
            cluster
                .list_nodes()
                .into_iter()
                .filter(|node| !cluster.is_running(*node))
                .map(|node| cluster.start_node(node)),
        )
        .await;
    });
}

#[test]
fn paused_follower_does_not_depose_the_leader() {
    run_scenario(create_options(), async |Simulation { cluster, scheduler, .. }| {
        let leader = cluster.wait_for_leader().await;
        for follower in (0..3).map(NodeId::Server).filter(|node| *node != leader) {
            for (is_paused, duration) in [(true, LEASE * 6), (false, LEASE)] {
                scheduler.set_paused(&follower.to_host(), is_paused);
                assert_leader_unchanged(cluster, leader, duration).await;
            }
        }
    });
}

#[test]
fn lock_moves_only_after_the_commit_when_the_leader_dies_twice_during_a_revocation() {
    run_scenario(create_options(), async |simulation| {
        let cluster = &simulation.cluster;
        let (writer, reader) =
            (start_client_process(simulation, "writer").await, connect_client(cluster).await);
        writer.write("file", "dirty").await.unwrap();
        (0..3).for_each(|index| cluster.network().partition_hosts("writer", &NodeId::Store(index).to_host()));
        let mut read = std::pin::pin!(reader.read("file"));
        for _ in 0..2 {
            assert!(timeout(LEASE / 5, &mut read).await.is_err(), "the lock moved before the commit");
            restart_leader(cluster).await;
            tokio::select! {
                result = &mut read => panic!("the lock moved before the commit (result={result:?})"),
                _ = cluster.wait_until_healthy() => {}
            }
        }
        cluster.network().heal_partitions();
        assert_eq!((read.await.unwrap(), writer.fence_count()), (b"dirty".to_vec(), 0));
    });
}

#[test]
fn clients_that_connect_and_close_during_failovers_leave_no_lock() {
    run_scenario(create_options(), async |Simulation { cluster, .. }| {
        cluster.network().set_latency(Duration::ZERO..=Duration::from_millis(5));
        let append_records = async |_| {
            for _ in 0..25 {
                let client = connect_client(cluster).await;
                let (file, ..) =
                    client.open_or_create(logmerge_fs::InodeNumber::ROOT, "records", 0o644).await.unwrap();
                file.append(b"x").await.unwrap();
                client.close().await.unwrap();
            }
        };
        let fail_over = async {
            for _ in 0..8 {
                sleep(LEASE / 5).await;
                restart_leader(cluster).await;
                cluster.wait_until_healthy().await;
            }
        };
        tokio::join!(join_all((0..4).map(append_records)), fail_over);
        // A registration whose reply was lost delays lock recovery for a lease.
        sleep(LEASE * 2).await;
        let client = connect_client(cluster).await;
        assert_eq!(timeout(LEASE / 2, client.read("records")).await.unwrap().unwrap().len(), 100);
    });
}

#[test]
fn creates_renames_and_removals_of_32_clients_in_nested_directories_do_not_deadlock() {
    run_scenario(create_options(), async |Simulation { cluster, .. }| {
        cluster.network().set_latency(Duration::ZERO..=Duration::from_millis(2));
        let run_client = async |seed| {
            let (client, mut random) = (connect_client(cluster).await, Random::seed_from_u64(seed));
            let mut directory_count = 0i64;
            for _ in 0..40 {
                let [path, new_path] = std::array::from_fn(|_| {
                    let depth = random.random_range(1..=3);
                    (0..depth).map(|_| format!("/{}", random.random_range(0..3))).collect::<String>()
                });
                let result = match random.random_range(0..3) {
                    0 => client.create_dir(path).await.map(|_| 1),
                    1 => client.rename_path(path, new_path).await.map(|()| 0),
                    _ => client.remove_dir(path).await.map(|()| -1),
                };
                let race_errnos = [libc::ENOENT, libc::ESTALE, libc::EEXIST, libc::ENOTEMPTY, libc::EINVAL];
                directory_count += result
                    .inspect_err(|error| assert!(race_errnos.contains(&error.errno()), "{error}"))
                    .unwrap_or(0);
            }
            assert_eq!(client.fence_count(), 0);
            client.close().await.unwrap();
            directory_count
        };
        let max_count: i64 = join_all((0..32).map(run_client)).await.into_iter().sum();
        // A rename may replace an empty directory.
        assert!((2..=max_count + 1).contains(&(assert_fsck_clean(cluster).await.directory_count as i64)));
    });
}

#[test]
fn requested_sweep_deletes_every_orphan_although_it_waits_for_a_fence() {
    run_scenario(create_options(), async |simulation| {
        let Simulation { cluster, scheduler, .. } = simulation;
        let (mut open_files, hosts) = (Vec::new(), ["mount-0", "mount-1", "mount-2"]);
        for host in hosts {
            let client = start_client_process(simulation, host).await;
            open_files.push(client.create_unnamed(logmerge_fs::InodeNumber::ROOT, 0o600).await.unwrap());
            client.commit().await.unwrap();
        }
        hosts.iter().for_each(|host| scheduler.kill_process(host));
        let sweeper = connect_client(cluster).await;
        sweeper.sweep_orphans().await.unwrap();
        sweeper.close().await.unwrap();
        assert_eq!(assert_fsck_clean(cluster).await.inode_count, 1);
    });
}
