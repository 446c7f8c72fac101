//! Merge rounds with dead and paused workers, clients and leaders.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use logmerge_simulation::{LEASE, Simulation, assert_fsck_clean, connect_client};
use logmerge_testkit::{ClusterOptions, NodeId};
use tokio::time::{Instant, sleep};

use crate::*;

const WORKER: NodeId = NodeId::Worker(0);
const INLINE_FILE_BYTES: usize = 4000;

/// Starts a round of one task over 1,000 files, and returns when half of its output is on a store.
async fn wait_for_half_of_a_task(Simulation { cluster, scheduler, .. }: &Simulation) {
    let client = connect_client(cluster).await;
    commit_files(&client, 0..1000, INLINE_FILE_BYTES).await;
    client.close().await.unwrap();
    sleep(LEASE).await;
    let get_stored_bytes = || cluster.get_store_used_bytes(NodeId::Store(0));
    let log_bytes = get_stored_bytes();
    let wait_for_output = async {
        while get_stored_bytes() < log_bytes * 14 / 10 {
            scheduler.wait_for_polls(10).await;
        }
    };
    tokio::select! {
        () = wait_for_output => {}
        _ = cluster.merge_and_wait() => panic!("the round ended first"),
    }
    assert!(get_stored_bytes() < log_bytes * 17 / 10);
}

#[test]
fn worker_dies_after_half_its_range() {
    run_scenario(ClusterOptions { worker_count: 1, ..create_options() }, async |simulation| {
        let cluster = &simulation.cluster;
        wait_for_half_of_a_task(simulation).await;
        cluster.stop_node(WORKER).await;
        sleep(LEASE * 2).await;
        let status = cluster.get_status().await;
        assert_eq!((status.main_tree.items, status.stores[0].used_bytes), (0, status.space.used_bytes));
        assert_eq!(assert_fsck_clean(cluster).await.inode_count, 1001);

        cluster.start_node(WORKER).await;
        cluster.merge_and_wait().await;
        assert_files_intact(&connect_client(cluster).await, 0..1000, INLINE_FILE_BYTES).await;
    });
}

#[test]
fn worker_paused_after_half_its_range_resumes_after_its_files_were_deleted_and_merged() {
    run_scenario(ClusterOptions { worker_count: 1, ..create_options() }, async |simulation| {
        let Simulation { cluster, scheduler, .. } = simulation;
        wait_for_half_of_a_task(simulation).await;
        scheduler.set_paused(&WORKER.to_host(), true);
        cluster.start_node(NodeId::Worker(1)).await;
        let client = connect_client(cluster).await;
        for number in 0..500 {
            client.remove_file(format!("file-{number}")).await.unwrap();
        }
        client.close().await.unwrap();
        let main_tree = cluster.merge_and_wait().await.main_tree;

        scheduler.set_paused(&WORKER.to_host(), false);
        sleep(LEASE * 2).await;
        assert_eq!(cluster.get_status().await.main_tree, main_tree);
        assert_eq!(assert_fsck_clean(cluster).await.inode_count, 501);
        assert_files_intact(&connect_client(cluster).await, 500..1000, INLINE_FILE_BYTES).await;
    });
}

#[test]
fn later_overwrite_and_delete_win_for_each_tree_order_cut_and_restart_between() {
    for case_index in 0..8 {
        run_scenario(create_deep_tree_options(), async move |Simulation { cluster, .. }| {
            let (first, second) = (connect_client(cluster).await, connect_client(cluster).await);
            cluster.merge_and_wait().await;
            if case_index % 2 == 1 {
                // The later changes then go to the tree with the lower id, under locks first granted as shared.
                commit_files(&second, 9..10, 10).await;
                second.read_dir("/").await.unwrap();
            }
            for _ in 0..5 {
                commit_files(&first, 0..2, 10).await;
            }
            match case_index / 2 {
                0 => {}
                1 => _ = cluster.finalize_trees().await,
                2 => _ = cluster.merge_and_wait().await,
                _ => restart_all_nodes(cluster).await,
            }
            second.write("file-0", "later").await.unwrap();
            second.remove_file("file-1").await.unwrap();
            second.close().await.unwrap();
            for _ in 0..2 {
                let reader = connect_client(cluster).await;
                assert_eq!(reader.read("file-0").await.unwrap(), b"later", "case_index={case_index}");
                assert!(reader.read("file-1").await.unwrap_err().is_not_found(), "case_index={case_index}");
                reader.close().await.unwrap();
                cluster.merge_and_wait().await;
            }
        });
    }
}

#[test]
fn backlog_stays_bounded_while_one_client_is_always_paused() {
    const CLIENT_COUNT: u64 = 60;
    let mut options = create_options();
    options.settings.merge_interval = LEASE / 4;
    run_scenario(options, async |simulation| {
        let mut clients = Vec::new();
        for host in (0..CLIENT_COUNT).map(|index| format!("mount-{index}")) {
            let client = start_client_process(simulation, &host).await;
            clients.push((client.create_dir(&host).await.unwrap(), client, host));
        }
        for (step_index, (paused_directory, paused_client, paused_host)) in
            clients.iter().take(10).enumerate()
        {
            paused_client.mkdir(*paused_directory, "uncommitted", 0o755).await.unwrap();
            simulation.scheduler.set_paused(paused_host, true);
            let commits = clients.iter().filter(|(.., host)| host != paused_host).map(
                async |(directory, client, _)| {
                    client.mkdir(*directory, step_index.to_string(), 0o755).await.unwrap();
                    client.commit().await.unwrap();
                },
            );
            join_all(commits).await;
            sleep(LEASE / 2).await;
            let backlog = simulation.cluster.get_status().await.backlog;
            assert_eq!((backlog.trees, backlog.active_trees), (0, 0));
            simulation.scheduler.set_paused(paused_host, false);
            paused_client.commit().await.unwrap();
        }
    });
}

#[test]
fn tree_of_a_dead_client_is_merged_when_the_leader_dies_at_any_step() {
    for event_name in ["fence", "cut", "plan", "attempt", "attempt_completed", "splice", "retire", "free"] {
        let mut options = create_options();
        options.settings.merge_interval = LEASE * 4;
        run_scenario(options, async move |Simulation { cluster, history, .. }| {
            let reader = connect_client(cluster).await;
            commit_files(&connect_client(cluster).await, 0..10, 5000).await;
            let kill_leader = async {
                history.wait_for_event(event_name).await;
                restart_leader(cluster).await;
            };
            tokio::join!(assert_files_intact(&reader, 0..10, 5000), kill_leader);
            cluster.wait_for_status(|status| status.backlog.trees + status.backlog.active_trees == 0).await;
            assert_eq!(assert_fsck_clean(cluster).await.data_bytes, 50_000, "event_name={event_name}");
        });
    }
}

#[test]
fn renames_stay_atomic_and_totals_exact_when_the_leader_dies_after_each_splice() {
    run_scenario(ClusterOptions { worker_count: 1, ..create_deep_tree_options() }, async |simulation| {
        let Simulation { cluster, history, scheduler } = simulation;
        let client = connect_client(cluster).await;
        commit_files(&client, 0..200, 10).await;
        client.create_dir("moved").await.unwrap();
        client.commit().await.unwrap();
        cluster.merge_and_wait().await;
        for number in 0..200 {
            client.rename_path(format!("file-{number}"), format!("moved/{number}")).await.unwrap();
        }
        client.close().await.unwrap();
        let expected_totals = assert_fsck_clean(cluster).await;

        cluster.network().set_latency(Duration::from_millis(3)..=Duration::from_millis(3));
        let cut_number = cluster.finalize_trees().await;
        let mut failover_count = 0;
        while cluster.get_status().await.merge.retired_cut_number < cut_number {
            history.wait_for_event("attempt_completed").await;
            history.wait_for_event("splice").await;
            scheduler.set_paused(&WORKER.to_host(), true);
            restart_leader(cluster).await;
            cluster.wait_until_healthy().await;
            failover_count += 1;
            assert_eq!(assert_fsck_clean(cluster).await, expected_totals);
            let reader = connect_client(cluster).await;
            let listings = (reader.read_dir("/").await.unwrap(), reader.read_dir("moved").await.unwrap());
            assert_eq!((listings.0.len(), listings.1.len()), (1, 200));
            reader.close().await.unwrap();
            scheduler.set_paused(&WORKER.to_host(), false);
        }
        assert!(failover_count >= 3, "failover_count={failover_count}");
    });
}

#[test]
fn partly_retired_round_shows_the_newest_versions_and_ends_after_a_failover() {
    const CUT_COUNT: u64 = 8;
    run_scenario(create_options(), async |Simulation { cluster, history, .. }| {
        let client = connect_client(cluster).await;
        cluster.set_merge_paused(true).await;
        client.write("file-0", "").await.unwrap();
        for number in 1..=CUT_COUNT {
            client.rename_path(format!("file-{}", number - 1), format!("file-{number}")).await.unwrap();
            commit_files(&client, number..number + 1, 5000).await;
            cluster.finalize_trees().await;
        }
        client.close().await.unwrap();

        cluster.network().set_latency(Duration::from_millis(3)..=Duration::from_millis(3));
        cluster.set_merge_paused(false).await;
        history.wait_for_event("retire").await;
        cluster.set_merge_paused(true).await;
        restart_leader(cluster).await;
        let tree_count = cluster.wait_until_healthy().await.backlog.trees;
        assert!((1..CUT_COUNT).contains(&tree_count), "tree_count={tree_count}");
        for _ in 0..2 {
            let reader = connect_client(cluster).await;
            assert_eq!(reader.read_dir("/").await.unwrap().len(), 1);
            assert_files_intact(&reader, CUT_COUNT..CUT_COUNT + 1, 5000).await;
            reader.close().await.unwrap();
            assert_eq!(assert_fsck_clean(cluster).await.data_bytes, 5000);
            cluster.set_merge_paused(false).await;
            cluster.merge_and_wait().await;
        }
    });
}

#[test]
fn listing_reads_no_deleted_entry_once_the_deletes_are_merged() {
    run_scenario(create_deep_tree_options(), async |Simulation { cluster, .. }| {
        let client = connect_client(cluster).await;
        commit_files(&client, 0..5000, 0).await;
        cluster.merge_and_wait().await;
        for number in 1..5000 {
            client.remove_file(format!("file-{number}")).await.unwrap();
        }
        client.close().await.unwrap();
        cluster.merge_and_wait().await;

        let count_reads = || -> u64 {
            let transports = (0..3).map(|index| cluster.get_transport(NodeId::Store(index)));
            transports
                .map(|store| store.environment().metrics.read_counter("store_read_blocks").unwrap())
                .sum()
        };
        let initial_count = count_reads();
        assert_eq!(connect_client(cluster).await.read_dir("/").await.unwrap().len(), 1);
        let read_count = count_reads() - initial_count;
        assert!((1..=8).contains(&read_count), "read_count={read_count}");
    });
}

#[test]
fn fsck_of_several_trees_can_be_cancelled_during_any_read() {
    run_scenario(create_deep_tree_options(), async |Simulation { cluster, .. }| {
        let client = connect_client(cluster).await;
        commit_files(&client, 0..2000, 0).await;
        cluster.merge_and_wait().await;
        commit_files(&client, 0..2000, 10).await;
        cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
        let mut duration = Duration::ZERO;
        while tokio::time::timeout(duration, assert_fsck_clean(cluster)).await.is_err() {
            duration += Duration::from_millis(3);
            // The leader holds only a few views, each for a lease.
            sleep(LEASE / 4).await;
        }
        assert!(duration > Duration::from_millis(20), "duration={duration:?}");
    });
}

/// Simulated time excludes CPU time, so this detects only a commit that waits for a step of the round.
#[test]
fn planning_splicing_and_retiring_3000_trees_delays_no_commit() {
    const ROUND_TRIP: Duration = Duration::from_millis(2);
    let mut options = create_options();
    options.settings.log_tree_limit = ByteSize::kib(1);
    run_scenario(options, async |Simulation { cluster, .. }| {
        let clients = join_all((0..30).map(|_| connect_client(cluster))).await;
        cluster.set_merge_paused(true).await;
        let commit_trees = (0..).zip(&clients).map(async |(index, client)| {
            for number in (index..3000).step_by(clients.len()) {
                commit_files(client, number..number + 1, 2000).await;
            }
        });
        join_all(commit_trees).await;
        cluster.finalize_trees().await;
        assert!(cluster.get_status().await.backlog.trees >= 3000);

        cluster.network().set_latency(ROUND_TRIP / 2..=ROUND_TRIP / 2);
        let file = clients[0].create_path("probe").await.unwrap();
        let measure_commit = async || {
            let start = Instant::now();
            file.write_at(0, b"contents").await.unwrap();
            clients[0].commit().await.unwrap();
            start.elapsed()
        };
        let (mut paused_latencies, mut merging_latencies) = (Vec::new(), Vec::new());
        for _ in 0..100 {
            paused_latencies.push(measure_commit().await);
        }
        // A commit that races a cut is refused and written again, so the cut precedes the measurement.
        let cut_number = cluster.finalize_trees().await;
        measure_commit().await;
        let is_merging = Cell::new(true);
        let merge_trees = async {
            cluster.set_merge_paused(false).await;
            cluster.wait_for_status(|status| status.merge.retired_cut_number == cut_number).await;
            // The stores drop the retired trees within this time.
            sleep(LEASE / 20).await;
            is_merging.set(false);
        };
        let measure_commits = async {
            while is_merging.get() {
                merging_latencies.push(measure_commit().await);
            }
        };
        tokio::join!(merge_trees, measure_commits);
        assert!(cluster.get_status().await.backlog.trees < 10);

        let [paused_maximum, merging_maximum] = [paused_latencies, merging_latencies].map(|mut latencies| {
            latencies.sort_unstable();
            let commit_count = latencies.len();
            let (median, maximum) = (latencies[commit_count / 2], latencies[commit_count - 1]);
            println!("commit_count={commit_count}, median={median:?}, maximum={maximum:?}");
            maximum
        });
        assert!(merging_maximum <= paused_maximum + ROUND_TRIP);
    });
}
