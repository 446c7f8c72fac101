//! Merge rounds on a simulated cluster, with failures of workers, stores and the leader.

mod fixture;

use std::time::Duration;

use logmerge_client::ClientError;
use logmerge_format::Version;
use logmerge_merge::Worker;
use logmerge_rpc::messages::{Assignment, AttemptReport, MergeTarget, WorkerRequest, WorkerResponse};
use logmerge_runtime::simulated::list_test_seeds;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId};
use rand::prelude::*;
use tokio::time::sleep;

use crate::fixture::{Fixture, LEASE, create_options};

#[tokio::test(start_paused = true)]
async fn commits_are_merged_after_the_merge_interval_and_deleting_frees_all_space() {
    let mut options = ClusterOptions { worker_count: 2, ..create_options() };
    options.settings.merge_interval = Duration::from_secs(3);
    let mut fixture = Fixture::start(options).await;
    fixture.commit_items(0..2_000, Some(80)).await.unwrap();
    let status = fixture.cluster.wait_for_status(|status| status.merge.retired_cut_number == 1).await;
    assert_eq!(status.main_tree.items, 2_000);
    assert_eq!(status.merge.progress.written_bytes, status.main_tree.bytes);

    fixture.commit_items(0..2_000, None).await.unwrap();
    assert_eq!(fixture.merge_and_verify().await.space.used_bytes, 0);
    assert!(fixture.count_completed_attempts(0) > 1 && fixture.count_completed_attempts(1) > 1);
}

#[tokio::test(start_paused = true)]
async fn pause_stops_rounds_and_tasks_until_resume() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.cluster.set_merge_paused(true).await;
    fixture.start_round([0, 999]).await;
    assert!(fixture.poll_task().await.is_none());
    assert_eq!(fixture.cluster.get_status().await.merge.progress.round, None);

    fixture.cluster.set_merge_paused(false).await;
    let completion = fixture.execute_next_task().await;
    fixture.cluster.set_merge_paused(true).await;
    assert!(fixture.send_completion(&completion).await);
    assert!(fixture.poll_task().await.is_none());
    let round = fixture.cluster.get_status().await.merge.progress.round.unwrap();
    assert_eq!((round.spliced_tasks, round.planned_tasks), (1, 2));

    fixture.cluster.set_merge_paused(false).await;
    fixture.start_worker_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn output_of_a_worker_that_dies_before_its_report_is_freed() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let (assignment, _) = fixture.execute_next_task().await;
    for _ in 0..4 {
        sleep(LEASE / 2).await;
        assert!(fixture.send_report(assignment.attempt_id, AttemptReport::Running).await);
    }
    sleep(LEASE * 2).await;
    assert!(!fixture.is_attempt_open(&assignment).await);
    let Assignment { attempt_id, generation_nonce, .. } = assignment;
    let response = fixture.call_leader(WorkerRequest::AllocateSegment { attempt_id, generation_nonce }).await;
    assert!(matches!(response, WorkerResponse::Obsolete));
    fixture.start_worker_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn paused_worker_returns_after_its_task_was_redone_and_the_inputs_freed() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let completion = fixture.execute_next_task().await;
    fixture.commit_items([5], None).await.unwrap();
    fixture.start_worker_and_verify().await;
    assert!(!fixture.send_completion(&completion).await);
    fixture.merge_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn slow_task_is_handed_out_twice_and_the_first_result_wins() {
    for winner_index in 0..2 {
        let mut fixture = Fixture::start_with_items(create_options()).await;
        fixture.start_round([5]).await;
        let completions = [fixture.execute_next_task().await, fixture.execute_next_task().await];
        assert_eq!(completions[0].0.task, completions[1].0.task);
        assert!(fixture.send_completion(&completions[winner_index]).await);
        assert!(!fixture.send_completion(&completions[1 - winner_index]).await);
        fixture.merge_and_verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn task_of_three_starved_workers_is_completed_by_a_fourth() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let (mut assignments, start) = (Vec::<Assignment>::new(), tokio::time::Instant::now());
    while assignments.len() < 4 {
        assert!(start.elapsed() < 4 * LEASE, "too few attempts (attempt_count={})", assignments.len());
        assignments.extend(fixture.poll_task().await);
        for assignment in &assignments {
            assert!(fixture.send_report(assignment.attempt_id, AttemptReport::Running).await);
        }
    }
    let completion = fixture.execute_assignment(assignments.pop().unwrap()).await;
    assert!(fixture.send_completion(&completion).await);
    for Assignment { attempt_id, .. } in assignments {
        assert!(!fixture.send_report(attempt_id, AttemptReport::Running).await);
    }
    fixture.merge_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn attempts_of_a_task_alternate_between_dedicated_and_mount_workers() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let first_id = fixture.poll_task().await.unwrap().attempt_id;
    assert!(fixture.send_report(first_id, AttemptReport::Failed("test".into())).await);
    // One gets the retry, and the other its duplicate.
    let (dedicated, mount) = tokio::join!(fixture.poll_as_worker(true), fixture.poll_as_worker(false));
    assert!(mount.unwrap().attempt_id < dedicated.unwrap().attempt_id);
}

#[tokio::test(start_paused = true)]
async fn completion_repeated_across_a_failover_changes_nothing() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([0, 500, 999]).await;
    let (unreported, spliced) = (fixture.execute_next_task().await, fixture.execute_next_task().await);
    assert!(fixture.send_completion(&spliced).await);
    assert!(!fixture.send_completion(&spliced).await);
    // The outstanding task delays the retirement, but not the splice of another parent.
    let status = (fixture.cluster)
        .wait_for_status(|status| status.merge.progress.round.as_ref().unwrap().spliced_tasks == 1)
        .await;
    assert_eq!(status.backlog.trees, 3);
    assert!(fixture.is_attempt_open(&unreported.0).await);

    fixture.restart_leader().await;
    assert!(!fixture.send_completion(&spliced).await && !fixture.send_completion(&unreported).await);
    assert!(!fixture.is_attempt_open(&unreported.0).await);
    fixture.start_worker_and_verify().await;
    assert_eq!(fixture.count_completed_attempts(0), 2, "the spliced range is not merged again");

    fixture.start_round([500]).await;
    assert!(!fixture.send_completion(&spliced).await);
    fixture.merge_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn attempt_written_under_a_stale_epoch_is_confirmed() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let completion = fixture.execute_next_task().await;
    fixture.cluster.restart_node(NodeId::Store(0)).await;
    sleep(LEASE / 10).await;
    assert!(fixture.send_completion(&completion).await);
    fixture.start_worker_and_verify().await;
    assert_eq!(fixture.count_completed_attempts(0), 0);
}

#[tokio::test(start_paused = true)]
async fn attempt_whose_blocks_were_lost_in_store_restarts_is_redone() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let stores = [0, 1, 2].map(NodeId::Store);
    let images = stores.map(|store| fixture.cluster.get_disk(store).take_image());
    let completion = fixture.execute_next_task().await;
    for (store, image) in stores.into_iter().zip(images) {
        fixture.cluster.stop_node(store).await;
        fixture.cluster.get_disk(store).restore_image(&image);
        fixture.cluster.start_node(store).await;
    }
    sleep(LEASE / 10).await;
    assert!(fixture.send_completion(&completion).await);
    fixture.start_worker_and_verify().await;
    assert_eq!(fixture.count_completed_attempts(0), 1);
}

#[tokio::test(start_paused = true)]
async fn failed_attempts_and_invalid_results_are_retried() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let root = fixture.cluster.get_leader_state().await.main_root;
    for failure_index in 0..7 {
        let (assignment, mut result) = fixture.execute_next_task().await;
        match failure_index % 2 {
            0 => result.nodes.reverse(),
            _ => result.writes[0].segment_id.0 += 1,
        }
        let report = if failure_index < 2 {
            AttemptReport::Completed(result)
        } else {
            AttemptReport::Failed("injected".to_owned())
        };
        assert!(fixture.send_report(assignment.attempt_id, report).await);
    }
    assert_eq!(fixture.cluster.get_leader_state().await.main_root, root);
    fixture.start_worker_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn splice_of_unpublished_leaves_is_refused() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let mut completion = fixture.execute_next_task().await;
    completion.1.writes.clear();
    assert!(fixture.send_completion(&completion).await);
    fixture.start_worker_and_verify().await;
    assert_eq!(fixture.count_completed_attempts(0), 1);
}

#[tokio::test(start_paused = true)]
async fn round_that_skipped_an_item_does_not_retire() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.start_round([5]).await;
    let mut completion = fixture.execute_next_task().await;
    completion.1.input_item_count -= 1;
    assert!(fixture.send_completion(&completion).await);
    sleep(LEASE).await;
    assert_eq!(fixture.cluster.get_status().await.backlog.trees, 1);
}

#[tokio::test(start_paused = true)]
async fn dedicated_worker_is_preferred_and_mount_workers_take_the_rest() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    let start_worker =
        |index| Worker::start(fixture.cluster.create_client_transport(), format!("mount-{index}"));
    let _mount_workers: Vec<_> = (0..100).map(start_worker).collect();
    fixture.cluster.start_node(NodeId::Worker(0)).await;
    sleep(LEASE * 2).await;
    fixture.start_round([5]).await;
    let task_count = fixture.merge_and_verify().await.merge.progress.tasks;
    assert_eq!(fixture.count_completed_attempts(0), 1);

    fixture.start_round((0..1_000).step_by(100)).await;
    assert_eq!(fixture.merge_and_verify().await.merge.progress.tasks, task_count + 10);
    assert_eq!(fixture.count_completed_attempts(0), 2);
}

/// Returns a cluster whose leader has restarted after the first splice from an intermediate tree.
async fn interrupt_round_with_intermediate_tree() -> Fixture {
    let mut options = create_options();
    options.settings.merge_task_size = ByteSize::kib(64);
    let mut fixture = Fixture::start_with_items(options).await;
    fixture.cluster.set_merge_paused(true).await;
    for index in 0..60 {
        fixture.commit_items((index % 40..1_000).step_by(50), (index % 3 > 0).then_some(80)).await.unwrap();
        fixture.cluster.finalize_trees().await;
    }
    fixture.cluster.set_merge_paused(false).await;
    for (is_intermediate, input_count) in [(true, 60), (false, 1)] {
        let completion = fixture.execute_next_task().await;
        let task = &completion.0.task;
        assert_eq!(
            (task.target == MergeTarget::IntermediateTree, task.inputs.len()),
            (is_intermediate, input_count)
        );
        assert!(fixture.send_completion(&completion).await);
    }
    sleep(LEASE).await;
    fixture.restart_leader().await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn intermediate_trees_keep_markers_and_are_rebuilt_after_a_failover() {
    interrupt_round_with_intermediate_tree().await.start_worker_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn replanned_round_with_intermediate_trees_that_skipped_an_item_does_not_retire() {
    let fixture = interrupt_round_with_intermediate_tree().await;
    let mut has_skipped_item = false;
    while !has_skipped_item {
        let mut completion = fixture.execute_next_task().await;
        has_skipped_item = completion.0.task.target != MergeTarget::IntermediateTree;
        completion.1.input_item_count -= u64::from(has_skipped_item);
        assert!(fixture.send_completion(&completion).await);
    }
    fixture.cluster.start_node(NodeId::Worker(0)).await;
    sleep(LEASE * 2).await;
    let status = fixture.cluster.get_status().await;
    assert_eq!(status.backlog.trees, 60);
    assert!(status.merge.last_error.unwrap().contains("item_count=1)"));
}

#[tokio::test(start_paused = true)]
async fn round_that_rewrites_every_leaf_completes_on_a_full_store() {
    let settings =
        Settings { merge_interval: create_options().settings.merge_interval, ..Settings::default() };
    let options =
        ClusterOptions { worker_count: 16, store_capacity: ByteSize::mib(96), settings, ..create_options() };
    let mut fixture = Fixture::start(options).await;
    let mut item_count = 0;
    let error = loop {
        match fixture.commit_items(item_count..item_count + 100, Some(4_000)).await {
            Ok(()) => item_count += 100,
            Err(error) => break error,
        }
    };
    assert!(matches!(error, ClientError::NoSpace), "{error}");
    let before = fixture.merge_and_verify().await;
    let count_attempts =
        |fixture: &Fixture| (0..16).map(|index| fixture.count_completed_attempts(index)).sum::<u64>();

    fixture.commit_items((0..item_count).step_by(4), None).await.unwrap();
    let after = fixture.merge_and_verify().await;
    let written_bytes = after.merge.progress.written_bytes - before.merge.progress.written_bytes;
    assert!(
        written_bytes > 2 * (before.space.capacity_bytes - before.space.used_bytes),
        "{before:?} {after:?}"
    );
    assert_eq!(count_attempts(&fixture), after.merge.progress.tasks, "no result was discarded");
}

#[tokio::test(start_paused = true)]
async fn rounds_converge_while_random_nodes_restart() {
    for seed in list_test_seeds(0..4) {
        let mut options = ClusterOptions { seed, worker_count: 3, ..create_options() };
        options.settings.merge_task_size = ByteSize::kib(3);
        options.settings.merge_window_size = ByteSize::kib(16);
        let mut fixture = Fixture::start(options).await;
        fixture.cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(3));
        for _ in 0..12 {
            for _ in 0..6 {
                let numbers: Vec<u32> = (0..40).map(|_| fixture.random.random_range(0..1_500)).collect();
                let value_bytes = fixture.random.random_bool(0.7).then_some(80);
                fixture.commit_items(numbers, value_bytes).await.unwrap();
            }
            fixture.cluster.finalize_trees().await;
            let index = fixture.random.random_range(0..3);
            let nodes =
                [fixture.cluster.wait_for_leader().await, NodeId::Store(index), NodeId::Worker(index)];
            sleep(Duration::from_millis(fixture.random.random_range(0..700))).await;
            fixture.cluster.restart_node(*nodes.choose(&mut fixture.random).unwrap()).await;
            fixture.cluster.wait_until_healthy().await;
        }
        fixture.merge_and_verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn routine_round_spreads_its_tasks_until_a_merge_is_requested() {
    let mut options = create_options();
    options.settings.merge_interval = LEASE * 3;
    let mut fixture = Fixture::start_with_items(options).await;
    fixture.commit_items(0..1_000, Some(80)).await.unwrap();
    fixture.cluster.start_node(NodeId::Worker(0)).await;
    let count_attempts = || fixture.cluster.sum_counters()["merge_started_attempts"];
    let initial_count = count_attempts();
    let status = fixture.cluster.wait_for_status(|status| status.merge.progress.round.is_some()).await;
    let task_count = status.merge.progress.round.unwrap().planned_tasks;
    tokio::time::sleep(LEASE / 20).await;
    let started_count = count_attempts() - initial_count;
    assert!(
        (6..=7).contains(&started_count) && task_count > 10,
        "started_count={started_count}, task_count={task_count}"
    );

    fixture.cluster.finalize_trees().await;
    tokio::time::sleep(LEASE / 100).await;
    assert_eq!(count_attempts() - initial_count, task_count);
    fixture.merge_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn busy_stores_double_the_merge_interval_for_one_round() {
    let mut options = create_options();
    let merge_interval = LEASE / 10;
    options.settings = Settings { merge_interval, ..Settings::default() };
    let mut fixture = Fixture::start(ClusterOptions { worker_count: 1, ..options }).await;
    let mut cut_times = Vec::new();
    // The first round has 4 MB for three stores.
    for (cut_number, item_count) in (1..).zip([1_000, 1, 1]) {
        fixture.commit_items(0..item_count, Some(4_000)).await.unwrap();
        fixture.cluster.wait_for_status(|status| status.merge.last_cut_number == cut_number).await;
        cut_times.push(tokio::time::Instant::now());
    }
    let intervals =
        cut_times.windows(2).map(|pair| (pair[1] - pair[0]).div_duration_f64(merge_interval).round());
    assert_eq!(Vec::from_iter(intervals), [2.0, 1.0]);
    fixture.merge_and_verify().await;
}

#[tokio::test(start_paused = true)]
async fn busy_stores_merge_deletes_of_large_values_with_less_traffic_from_version_5() {
    let mut byte_counts = Vec::new();
    for max_version in [Version::FIRST_GATED, Version::MASKED_LEAVES] {
        let mut options = create_options();
        options.settings = Settings { merge_interval: LEASE / 100, max_version, ..Settings::default() };
        let mut fixture = Fixture::start(ClusterOptions { worker_count: 1, ..options }).await;
        fixture.commit_items(0..1_000, Some(4_000)).await.unwrap();
        fixture.merge_and_verify().await;
        fixture.cluster.set_merge_paused(true).await;
        let before = fixture.cluster.wait_for_status(|_| true).await.merge.progress;
        // The deletes remove five eighths of each leaf, and 400 kB of other items make the stores busy.
        fixture.commit_items((0..1_000).filter(|number| number % 8 < 5), None).await.unwrap();
        fixture.commit_items(1_000..1_100, Some(4_000)).await.unwrap();
        fixture.cluster.set_merge_paused(false).await;
        fixture.merge_and_verify().await;
        let after = fixture.cluster.wait_for_status(|_| true).await.merge.progress;
        byte_counts.push([after.read_bytes - before.read_bytes, after.written_bytes - before.written_bytes]);
    }
    let is_halved = |index: usize| byte_counts[1][index] < byte_counts[0][index] / 2;
    assert!(is_halved(0) && is_halved(1), "byte_counts={byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn report_from_before_a_restore_is_obsolete_although_its_attempt_id_is_reused() {
    let mut fixture = Fixture::start_with_items(create_options()).await;
    fixture.cluster.set_merge_paused(true).await;
    fixture.start_round([5]).await;
    let cluster = &fixture.cluster;
    let nodes = [[0, 1, 2].map(NodeId::Store), [0, 1, 2].map(NodeId::Server)].concat();
    let backup = Vec::from_iter(nodes.iter().map(|node| cluster.get_disk(*node).take_image()));
    cluster.set_merge_paused(false).await;
    let (Assignment { attempt_id, generation_nonce, .. }, result) = fixture.execute_next_task().await;
    for node in &nodes {
        cluster.stop_node(*node).await;
    }
    for (node, disk) in nodes.iter().zip(&backup) {
        cluster.get_disk(*node).restore_image(disk);
        cluster.start_node(*node).await;
    }
    cluster.set_merge_paused(false).await;
    assert_eq!(fixture.poll_task().await.unwrap().attempt_id, attempt_id);
    let report = AttemptReport::Completed(result);
    let response =
        fixture.call_leader(WorkerRequest::ReportAttempt { attempt_id, generation_nonce, report }).await;
    assert!(matches!(response, WorkerResponse::Obsolete));
    fixture.start_worker_and_verify().await;
}
