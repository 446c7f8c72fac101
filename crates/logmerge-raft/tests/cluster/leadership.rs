//! Proposals, reads, failover and log compaction. Durations are simulated time.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use logmerge_raft::{NotLeader, ServerHealth};
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, LOG_SIZE, get_host, poll_until};
use crate::history::{Command, HashChain};

#[tokio::test(start_paused = true)]
async fn commands_apply_in_call_order_and_share_entries() {
    let cluster = Cluster::start(3).await;
    let (leader, leadership) = cluster.wait_for_leader().await;
    let first_index = leadership.read(HashChain::get_prefix).length + 1;
    let batch_count = cluster.get_counter(leader, "raft_applied_batches");
    let outputs: Vec<_> = (0..10_000).map(|value| leadership.propose(Command::new(value, 100))).collect();
    for (value, output) in outputs.into_iter().enumerate().rev() {
        assert_eq!(output.await.unwrap().1.length, first_index + value as u64);
    }
    assert_eq!(cluster.get_counter(leader, "raft_applied_batches") - batch_count, 4);
    cluster.verify().await;
}

#[tokio::test(start_paused = true)]
async fn batch_interval_limits_the_entries_and_does_not_delay_a_single_command() {
    let cluster = Cluster::start(3).await;
    let (leader, leadership) = &cluster.wait_for_leader().await;
    let interval = Duration::from_millis(20);
    leadership.set_batch_interval(interval);
    let initial_count = cluster.get_counter(*leader, "raft_applied_batches");
    let measure_commit = |delay_millis| async move {
        sleep(Duration::from_millis(delay_millis)).await;
        let start_time = Instant::now();
        leadership.propose(Command::default()).await.unwrap();
        start_time.elapsed()
    };
    let max_latency = join_all((0..200).map(measure_commit)).await.into_iter().max().unwrap();
    assert_eq!(cluster.get_counter(*leader, "raft_applied_batches") - initial_count, 11);
    assert!(max_latency < interval * 3 / 2, "max_latency={max_latency:?}");
    assert!(measure_commit(100).await < interval / 2);
}

#[tokio::test(start_paused = true)]
async fn overlapping_commits_each_take_one_round_trip() {
    let cluster = Cluster::start(3).await;
    let latency = Duration::from_millis(50);
    cluster.network.set_latency(latency..=latency);
    let (_, leadership) = &cluster.wait_for_leader().await;
    let measure_commit = |position| async move {
        sleep(Duration::from_millis(20) * position).await;
        let start_time = Instant::now();
        leadership.propose(Command::default()).await.unwrap();
        start_time.elapsed().div_duration_f64(2 * latency)
    };
    for round_trip_count in join_all((0..20).map(measure_commit)).await {
        assert!((1.0..1.2).contains(&round_trip_count), "round_trip_count={round_trip_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn confirmation_uses_a_round_that_starts_after_the_call() {
    let cluster = Cluster::start(3).await;
    let latency = Duration::from_millis(50);
    cluster.network.set_latency(latency..=latency);
    let (_, leadership) = &cluster.wait_for_leader().await;
    let measure_confirmation = |position| async move {
        sleep(Duration::from_micros(100) * position).await;
        assert_eq!(leadership.check_leader_lease().now_or_never(), Some(Ok(())));
        let start_time = Instant::now();
        leadership.confirm_leadership().await.unwrap();
        start_time.elapsed().div_duration_f64(2 * latency)
    };
    for round_trip_count in join_all((0..10_000).map(measure_confirmation)).await {
        assert!((1.0..2.6).contains(&round_trip_count), "round_trip_count={round_trip_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn isolated_leader_serves_no_read_after_its_successor_starts() {
    let cluster = Cluster::start(3).await;
    let (old_leader, old_leadership) = cluster.wait_for_leader().await;
    let expected = old_leadership.read(HashChain::get_prefix);
    cluster.network.isolate_host(&get_host(old_leader));
    let isolation_time = Instant::now();
    let lost_output = old_leadership.propose(Command::default());

    let (_, leadership) =
        poll_until(|| cluster.find_leader().filter(|(index, _)| *index != old_leader)).await.unwrap();
    assert!(isolation_time.elapsed() < Duration::from_secs(2), "elapsed={:?}", isolation_time.elapsed());
    assert!(leadership.term() > old_leadership.term());
    assert_eq!(old_leadership.check_leader_lease().await, Err(NotLeader));
    assert_eq!(lost_output.await, Err(NotLeader));
    assert!(old_leadership.has_ended());

    sleep(Duration::from_secs(20)).await;
    cluster.network.heal_partitions();
    cluster.verify().await;
    assert_eq!(leadership.read(HashChain::get_prefix), expected);
    assert!(!leadership.has_ended());
}

#[tokio::test(start_paused = true)]
async fn isolated_follower_does_not_depose_the_leader() {
    let cluster = Cluster::start(3).await;
    let [_, follower] = cluster.get_roles().await;
    let (_, leadership) = cluster.wait_for_leader().await;
    cluster.network.isolate_host(&get_host(follower));
    sleep(Duration::from_secs(20)).await;
    assert_eq!(leadership.get_server_health()[follower], ServerHealth { up: false, caught_up: false });
    cluster.network.heal_partitions();
    cluster.verify().await;
    assert!(!leadership.has_ended());
}

#[tokio::test(start_paused = true)]
async fn term_survives_an_outage_shorter_than_the_election_timeout() {
    let cluster = Cluster::start(3).await;
    let (leader, leadership) = cluster.wait_for_leader().await;
    cluster.commit_batches(1).await;
    cluster.network.isolate_host(&get_host(leader));
    // The leader lease has expired by then, so openraft refuses this command at first.
    sleep(Duration::from_millis(1000)).await;
    let first_output = leadership.propose(Command::default());
    sleep(Duration::from_millis(10)).await;
    cluster.network.heal_partitions();
    let second_output = leadership.propose(Command::default());
    assert_eq!(first_output.await.unwrap().1.length + 1, second_output.await.unwrap().1.length);
}

#[tokio::test(start_paused = true)]
async fn slow_disks_cause_no_election() {
    let cluster = Cluster::start(3).await;
    let (_, leadership) = cluster.wait_for_leader().await;
    for disk in &cluster.disks {
        disk.set_latency(Duration::from_secs(3)..=Duration::from_secs(5));
    }
    cluster.commit_batches(10).await;
    assert!(!leadership.has_ended());
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_stalled_disk_is_replaced_after_a_bounded_backlog() {
    let cluster = Cluster::start(3).await;
    let (leader, leadership) = cluster.wait_for_leader().await;
    cluster.disks[leader].set_latency(Duration::from_hours(1)..=Duration::from_hours(1));
    let mut committed_mebibytes = 0;
    while cluster.history.propose(&leadership, Command::new(0, 1 << 20)).await.is_ok() {
        committed_mebibytes += 1;
        assert!(committed_mebibytes <= 16);
    }
    cluster.commit_batches(1).await;
    assert_ne!(cluster.wait_for_leader().await.0, leader);
}

#[tokio::test(start_paused = true)]
async fn leader_that_reaches_one_follower_lets_a_quorum_elect_another() {
    let mut cluster = Cluster::start(5).await;
    let [leader, _reachable, first_unreachable, second_unreachable, crashed] = cluster.get_roles().await;
    cluster.crash_server(crashed).await;
    for follower in [first_unreachable, second_unreachable] {
        cluster.network.partition_hosts(&get_host(leader), &get_host(follower));
    }
    poll_until(|| cluster.find_leader().filter(|(index, _)| *index != leader)).await.unwrap();
    cluster.commit_batches(1).await;
}

#[tokio::test(start_paused = true)]
async fn stepping_down_passes_the_leadership_to_each_server_in_turn() {
    for server_count in [1, 3] {
        let cluster = Cluster::start(server_count).await;
        for _ in 0..3 {
            let (old_leader, old_leadership) = cluster.wait_for_leader().await;
            let expected = old_leadership.read(HashChain::get_prefix);
            old_leadership.step_down();
            let (leader, leadership) = cluster.wait_for_leader().await;
            assert_eq!(leader, (old_leader + 1) % server_count);
            assert_eq!(old_leadership.propose(Command::default()).await, Err(NotLeader));
            assert_eq!(old_leadership.check_leader_lease().await, Err(NotLeader));
            cluster.verify().await;
            assert_eq!(leadership.read(HashChain::get_prefix), expected);
            assert_eq!(cluster.get_replica(old_leader).get_leader_hint(), Some(leader as u32));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn shutdown_of_the_leader_needs_no_election_timeout() {
    let cluster = Cluster::start(3).await;
    let (old_leader, old_leadership) = cluster.wait_for_leader().await;
    let shutdown_time = Instant::now();
    cluster.get_replica(old_leader).shutdown().await;
    let operation_count = cluster.disks[old_leader].get_operation_count();
    assert!(old_leadership.has_ended());
    cluster.commit_batches(1).await;
    assert!(shutdown_time.elapsed() < Duration::from_millis(250), "elapsed={:?}", shutdown_time.elapsed());
    assert_eq!(cluster.disks[old_leader].get_operation_count(), operation_count);
}

#[tokio::test(start_paused = true)]
async fn dropped_replicas_leave_no_task() {
    drop(Cluster::start(3).await);
    let metrics = tokio::runtime::Handle::current().metrics();
    assert!(poll_until(|| (metrics.num_alive_tasks() == 0).then_some(())).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn log_stays_bounded_while_a_follower_is_unreachable() {
    let cluster = Cluster::start(3).await;
    let [leader, follower] = cluster.get_roles().await;
    cluster.network.isolate_host(&get_host(follower));
    for _ in 0..200 {
        cluster.commit_batches(5).await;
        sleep(Duration::from_millis(250)).await;
        // A segment is an eighth of `LOG_SIZE`, and the commands add up to 25 times `LOG_SIZE`.
        assert!(cluster.list_files(leader, "raft-log-").len() <= 24);
    }
    assert!(cluster.disks[leader].get_allocated_bytes() < 6 * LOG_SIZE.as_u64());
    cluster.network.heal_partitions();
    cluster.verify().await;
    assert_eq!(cluster.get_counter(follower, "raft_installed_snapshots"), 1);
}

#[tokio::test(start_paused = true)]
async fn large_checkpoint_is_sent_in_chunks_and_rewritten_less_often() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower] = cluster.get_roles().await;
    let (_, leadership) = cluster.wait_for_leader().await;
    cluster.crash_server(follower).await;
    let state_bytes = 5 << 20;
    leadership.propose(Command::new(0, state_bytes)).await.unwrap();
    // These entries are 30 times `LOG_SIZE`: enough to purge the log, but less than half of the checkpoint.
    for value in 0..4000 {
        leadership.propose(Command::new(value, 0)).await.unwrap();
    }
    assert_eq!(cluster.get_counter(leader, "raft_written_snapshots"), 1);
    cluster.start_server(follower).await;
    cluster.verify().await;
    assert_eq!(cluster.get_counter(follower, "raft_installed_snapshots"), 1);
    assert_eq!(cluster.get_replica(follower).read(|chain| chain.padding.len()), state_bytes);
}

#[tokio::test(start_paused = true)]
async fn large_commands_that_wait_together_do_not_end_the_term() {
    let cluster = Cluster::start(1).await;
    let (_, leadership) = cluster.wait_for_leader().await;
    let outputs = join_all((0..3).map(|value| leadership.propose(Command::new(value, 44 << 20)))).await;
    assert!(outputs.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn entry_that_takes_many_election_timeouts_to_send_commits_in_its_term() {
    let cluster = Cluster::start(3).await;
    let (_, leadership) = cluster.wait_for_leader().await;
    (0..3).for_each(|index| cluster.network.set_bandwidth(&get_host(index), 200_000));
    let start_time = Instant::now();
    let output = leadership.propose(Command::new(1, 2 << 20));
    tokio::time::timeout(Duration::from_secs(30), output).await.unwrap().unwrap();
    assert!(start_time.elapsed() > Duration::from_secs(10), "elapsed={:?}", start_time.elapsed());
}
