//! Syncs through the intent log: their cost, their fallback to commits, and the replay that follows a seal.

use std::time::Duration;

use futures::future::join_all;
use logmerge_fs::{AttributeChanges, File, Owner};
use logmerge_simulation::connect_client;
use logmerge_testkit::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::*;

const HOST: &str = "mount";
const LATENCY: Duration = Duration::from_millis(1);

/// No timer publishes the records.
fn create_intent_options() -> ClusterOptions {
    let mut options = create_options();
    options.settings.commit_interval = Duration::from_hours(1);
    options
}

fn get_counter(cluster: &TestCluster, name: &str) -> u64 {
    cluster.sum_counters()[name]
}

/// Syncs until one takes an intent record.
async fn open_intent_log(cluster: &TestCluster, client: &FileSystem) {
    let record_count = get_counter(cluster, "client_intent_records");
    let sync_repeatedly = async {
        while get_counter(cluster, "client_intent_records") == record_count {
            client.write("first", "").await.unwrap();
            client.remove_file("first").await.unwrap();
            client.sync().await.unwrap();
        }
    };
    timeout(LEASE * 10, sync_repeatedly).await.expect("no sync has taken an intent record");
}

/// Returns a client with an open segment and no uncommitted change.
async fn start_writer(simulation: &Simulation) -> FileSystem {
    simulation.cluster.network().set_latency(LATENCY..=LATENCY);
    let writer = start_client_process(simulation, HOST).await;
    open_intent_log(&simulation.cluster, &writer).await;
    writer.commit().await.unwrap();
    writer
}

async fn sync_files(client: &FileSystem, numbers: Range<u64>, length_bytes: usize) {
    for number in numbers {
        client.write(format!("file-{number}"), generate_contents(number, length_bytes)).await.unwrap();
        client.sync().await.unwrap();
    }
}

async fn create_file(client: &FileSystem, path: &str) -> File {
    client.write(path, "").await.unwrap();
    client.open_path(path).await.unwrap()
}

/// Returns another client.
async fn kill_writer(simulation: &Simulation) -> FileSystem {
    simulation.scheduler.kill_process(HOST);
    connect_client(&simulation.cluster).await
}

#[test]
fn sync_of_a_small_file_takes_one_round_trip_and_no_raft_record() {
    run_scenario(create_intent_options(), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
        // The first commands of the cluster and of the client finish.
        sleep(LEASE / 2).await;
        let get_counts = async || {
            let raft_index = cluster.get_leader_state().await.applied_index();
            (raft_index, get_counter(cluster, "client_intent_records"))
        };
        let ((raft_index, record_count), start_time) = (get_counts().await, Instant::now());
        sync_files(&writer, 0..100, 1024).await;
        assert!(start_time.elapsed() < 100 * 4 * LATENCY, "elapsed={:?}", start_time.elapsed());
        assert_eq!(get_counts().await, (raft_index, record_count + 100));

        let reader = kill_writer(simulation).await;
        assert_files_intact(&reader, 0..100, 1024).await;
        reader.close().await.unwrap();
    });
}

#[test]
fn record_has_only_the_changes_since_the_previous_one() {
    run_scenario(create_intent_options(), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
        let mut lengths = Vec::new();
        for number in 100..300 {
            let written_bytes = get_counter(cluster, "client_intent_bytes");
            sync_files(&writer, number..number + 1, 1024).await;
            lengths.push(get_counter(cluster, "client_intent_bytes") - written_bytes);
        }
        assert!(lengths.iter().all(|length| (1024..1536).contains(length)), "lengths={lengths:?}");
        writer.close().await.unwrap();
    });
}

#[test]
fn concurrent_syncs_share_records_and_fill_many_segments() {
    run_scenario(create_intent_options(), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
        join_all((0..16).map(|index| sync_files(&writer, index * 200..(index + 1) * 200, 3000))).await;
        let counts = ["client_intent_records", "client_commits", "client_intent_failures"];
        let counts @ [record_count, commit_count, failure_count] =
            counts.map(|name| get_counter(cluster, name));
        assert!(
            (150..1600).contains(&record_count) && commit_count < 30 && failure_count == 0,
            "counts={counts:?}"
        );

        let reader = kill_writer(simulation).await;
        assert_files_intact(&reader, 0..3200, 3000).await;
        reader.close().await.unwrap();
    });
}

#[test]
fn recorded_file_stays_deleted_after_a_seal_and_after_a_commit() {
    for is_killed in [true, false] {
        run_scenario(create_intent_options(), async move |simulation| {
            let writer = start_writer(simulation).await;
            // The first is committed with a data block, which the record of its deletion releases.
            commit_files(&writer, 0..1, 20_000).await;
            sync_files(&writer, 1..4, 20_000).await;
            for path in ["file-0", "file-1"] {
                writer.remove_file(path).await.unwrap();
            }
            writer.sync().await.unwrap();
            writer.remove_file("file-2").await.unwrap();
            let reader = if is_killed { kill_writer(simulation).await } else { writer };
            reader.commit().await.unwrap();
            let first_number = if is_killed { 2 } else { 3 };
            assert_files_intact(&reader, first_number..4, 20_000).await;
            assert_eq!(reader.read_dir("").await.unwrap().len() as u64, 4 - first_number);
            reader.close().await.unwrap();
        });
    }
}

#[test]
fn requested_merge_includes_synced_changes_and_fences_no_silent_client() {
    run_scenario(create_intent_options(), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
        sync_files(&writer, 0..3, 100).await;
        // The root has two items, and each file three.
        assert_eq!(cluster.merge_and_wait().await.main_tree.items, 2 + 3 * 3);
        open_intent_log(cluster, &writer).await;
        simulation.scheduler.set_paused(HOST, true);
        timeout(LEASE, cluster.finalize_trees()).await.expect("the cut has waited for the silent client");
        sleep(LEASE * 2).await;
        simulation.scheduler.set_paused(HOST, false);
        writer.close().await.unwrap();
        assert_eq!(writer.fence_count(), 0);
    });
}

#[test]
fn synced_change_of_owner_is_in_the_views_of_a_client_that_has_the_file_open() {
    run_scenario(create_intent_options(), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
        commit_files(&writer, 0..1, 100).await;
        let reader = connect_client(cluster).await;
        let file = reader.open_path("file-0").await.unwrap();
        let changes = AttributeChanges { uid: Some(7), gid: Some(7), ..AttributeChanges::default() };
        writer.set_attributes(file.inode(), changes).await.unwrap();
        writer.sync().await.unwrap();
        let new_owner = Some(Owner { uid: 7, gid: 7 });
        assert!(!reader.has_committed_change(file.inode(), new_owner, None).await.unwrap());
        drop(file);
        for client in [writer, reader] {
            client.close().await.unwrap();
        }
    });
}

#[test]
fn large_sync_takes_a_commit() {
    run_scenario(create_intent_options(), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
        let get_counts =
            || ["client_intent_records", "client_commits"].map(|name| get_counter(cluster, name));
        let [record_count, commit_count] = get_counts();
        sync_files(&writer, 0..3, 200_000).await;
        assert_eq!(get_counts(), [record_count, commit_count + 3]);
        writer.close().await.unwrap();
    });
}

#[test]
fn silent_store_delays_few_syncs_and_records_resume_after_it() {
    run_scenario(create_intent_options(), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
        // The leader still reaches the store, and so keeps opening segments on it.
        cluster.network().partition_hosts(HOST, &NodeId::Store(0).to_host());
        let start_time = Instant::now();
        let mut file_count = 0;
        while start_time.elapsed() < LEASE * 2 {
            let sync = sync_files(&writer, file_count..file_count + 1, 100);
            timeout(LEASE / 10, sync).await.expect("a sync has waited for the silent store");
            file_count += 1;
        }
        let failure_count = get_counter(cluster, "client_intent_failures");
        assert!((1..=8).contains(&failure_count), "failure_count={failure_count}, file_count={file_count}");
        cluster.network().heal_partitions();
        open_intent_log(cluster, &writer).await;
        sync_files(&writer, file_count..file_count + 3, 100).await;

        let reader = kill_writer(simulation).await;
        assert_files_intact(&reader, 0..file_count + 3, 100).await;
        reader.close().await.unwrap();
    });
}

#[test]
fn record_is_not_acknowledged_before_the_commit_that_precedes_it() {
    run_scenario(create_intent_options(), async |simulation| {
        let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
        let file = create_file(&writer, "marker").await;
        writer.write("data", "data").await.unwrap();
        for node in cluster.list_nodes().into_iter().filter(|node| matches!(node, NodeId::Server(_))) {
            cluster.network().partition_hosts(HOST, &node.to_host());
        }
        assert!(timeout(LATENCY * 10, writer.commit()).await.is_err());
        let record_count = get_counter(cluster, "client_intent_records");
        file.append(b"done").await.unwrap();
        assert!(timeout(LEASE / 4, file.sync()).await.is_err());
        assert_eq!(get_counter(cluster, "client_intent_records"), record_count + 1);

        let reader = kill_writer(simulation).await;
        assert!(reader.read_dir("").await.unwrap().is_empty());
        reader.close().await.unwrap();
    });
}

#[test]
fn replay_repeats_exactly_the_appends_that_the_seal_lacks() {
    // Whether the record of the pending sync reaches the stores.
    for reaches_stores in [true, false] {
        run_scenario(create_intent_options(), async move |simulation| {
            let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
            let file = create_file(&writer, "log").await;
            file.append(b"a").await.unwrap();
            file.sync().await.unwrap();
            cluster.network().add_partition(None, Some(HOST));
            if !reaches_stores {
                cluster.network().isolate_host(HOST);
            }
            file.append(b"b").await.unwrap();
            let cut_and_heal = async {
                // The commit that competes with the record has not started yet.
                sleep(LATENCY * 3).await;
                cluster.network().isolate_host(HOST);
                file.append(b"c").await.unwrap();
                let other = connect_client(cluster).await;
                let expected: &[u8] = if reaches_stores { b"ab" } else { b"a" };
                assert_eq!(other.read("log").await.unwrap(), expected);
                cluster.network().heal_partitions();
                other
            };
            let (synced, other) = tokio::join!(file.sync(), cut_and_heal);
            synced.unwrap();
            file.sync().await.unwrap();
            assert_eq!((writer.fence_count(), other.read("log").await.unwrap()), (1, b"abc".to_vec()));
            assert_eq!(get_counter(cluster, "client_replayed_operations"), 1 + u64::from(!reaches_stores));
            drop(file);
            for client in [writer, other] {
                client.close().await.unwrap();
            }
        });
    }
}

#[test]
fn pending_sync_of_an_evicted_client_succeeds_only_if_the_seal_has_its_record() {
    for reaches_stores in [true, false] {
        run_scenario(create_intent_options(), async move |simulation| {
            let (cluster, writer) = (&simulation.cluster, start_writer(simulation).await);
            cluster.network().add_partition(None, Some(HOST));
            if !reaches_stores {
                cluster.network().isolate_host(HOST);
            }
            writer.write("file", "data").await.unwrap();
            let evict = async {
                sleep(LATENCY * 3).await;
                cluster.network().isolate_host(HOST);
                cluster.evict_clients().await;
                cluster.network().heal_partitions();
            };
            let (synced, ()) = tokio::join!(writer.sync(), evict);
            assert_eq!((synced.is_ok(), writer.read("file").await.is_ok()), (reaches_stores, reaches_stores));
            writer.close().await.unwrap();
        });
    }
}

#[test]
fn synced_overwrites_survive_a_kill_at_each_step_of_a_concurrent_commit() {
    for poll_count in (0..400).step_by(20) {
        run_scenario(create_intent_options(), async move |simulation| {
            let writer = start_writer(simulation).await;
            let (sender, synced_count) = tokio::sync::watch::channel(0);
            let files = [create_file(&writer, "large").await, create_file(&writer, "small").await];
            writer.commit().await.unwrap();
            let committer = writer.clone();
            simulation.scheduler.spawn_task(HOST, async move {
                for number in 1..=u8::MAX {
                    // The larger write takes a data block in a commit, and none in a record.
                    files[usize::from(number % 2)]
                        .write_at(0, &vec![number; [6000, 1][usize::from(number % 2)]])
                        .await
                        .unwrap();
                    writer.sync().await.unwrap();
                    sender.send_replace(number);
                }
            });
            simulation.scheduler.spawn_task(HOST, async move {
                loop {
                    sleep(LATENCY * 5).await;
                    committer.commit().await.unwrap();
                }
            });
            simulation.scheduler.wait_for_polls(poll_count).await;
            let reader = kill_writer(simulation).await;
            let mut numbers = Vec::new();
            for path in ["large", "small"] {
                numbers.push(reader.read(path).await.unwrap().last().copied().unwrap_or(0));
            }
            let (last_number, synced_count) = (numbers[0].max(numbers[1]), *synced_count.borrow());
            assert!(
                (synced_count..=synced_count + 1).contains(&last_number)
                    && numbers[0].abs_diff(numbers[1]) <= 1,
                "numbers={numbers:?}, synced_count={synced_count}"
            );
            reader.close().await.unwrap();
        });
    }
}
