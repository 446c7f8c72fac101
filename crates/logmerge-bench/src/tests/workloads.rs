use super::*;

async fn run_cleanly(command_line: &str) -> Report {
    let directory = TempDir::new().unwrap();
    let report = run_on_mounts(parse_args(command_line, &directory, 4)).await.unwrap();
    assert_clean_run(&report, &directory);
    report
}

/// Allows five standard deviations.
fn assert_one_in_ten(count: u64, total: u64) {
    let deviation = (count as f64 - 0.1 * total as f64).abs();
    assert!(deviation <= 1.0 + 5.0 * (0.09 * total as f64).sqrt(), "count={count}, total={total}");
}

#[tokio::test]
async fn churn_shares_reads_and_deletes_one_file_in_ten() {
    let report = run_cleanly("churn --duration 2 --rate 5000 --time-scale 0.005 --threads 2").await;
    let count = |operation| count_operations(&report, operation);
    let (created_files, deleted_files) = (report.throughput.created_files, report.throughput.deleted_files);
    assert_eq!(count(Operation::Rename) + count(Operation::RenameShared), created_files);
    assert_eq!(count(Operation::Unlink) + count(Operation::UnlinkRemote), deleted_files);
    assert_one_in_ten(count(Operation::RenameShared), created_files);
    assert_one_in_ten(count(Operation::FirstLookup), created_files);
    assert_one_in_ten(count(Operation::UnlinkRemote), deleted_files);
    assert_eq!((count(Operation::Fsync), count(Operation::Commit)), (0, 8));
    assert!((9_500..10_500).contains(&(created_files + report.throughput.unstarted_files)));
}

#[tokio::test]
async fn observers_follow_list_and_walk_while_every_finished_task_is_published() {
    let report = run_cleanly("churn --observers --duration 3 --rate 2000 --time-scale 0.01").await;
    let count = |operation| count_operations(&report, operation);
    assert_eq!(count(Operation::Publish), count(Operation::Append));
    // Each of the four generators may leave its last task unfinished.
    assert!((0..=4).contains(&(count(Operation::Mkdir) - count(Operation::Publish))), "{report}");
    for operation in [Operation::ReadLog, Operation::Poll, Operation::Readdir, Operation::Walk] {
        assert!(count(operation) > 0, "operation={operation:?}\n{report}");
    }
}

#[tokio::test]
async fn skewed_rate_gives_half_of_the_files_to_a_tenth_of_the_clients() {
    let directory = TempDir::new().unwrap();
    let args = parse_args("private --skewed --duration 2 --rate 1000 --keep", &directory, 10);
    let report = run_on_mounts(args).await.unwrap();
    let tasks = directory.path().join(&report.directory).join("node-0000/work").read_dir().unwrap();
    let file_count: usize = tasks.map(|task| task.unwrap().path().read_dir().unwrap().count()).sum();
    let unstarted_files = report.throughput.unstarted_files;
    for count in [file_count as u64, report.throughput.created_files - file_count as u64] {
        assert!(count < 1_150 && count + unstarted_files > 850, "count={count}\n{report}");
    }
}

#[tokio::test]
async fn append_verifies_the_records_of_the_warmup_and_the_timed_phase() {
    let report = run_cleanly("append --warmup 1 --duration 1 --rate 2000 --threads 2").await;
    assert_eq!(count_operations(&report, Operation::Append), report.throughput.created_files);
}

#[tokio::test]
async fn private_and_fsync_share_nothing() {
    for (workload, syncs_per_file) in [("private", 0), ("fsync", 1)] {
        let report = run_cleanly(&format!("{workload} --duration 1 --rate 2000")).await;
        let operations =
            [Operation::RenameShared, Operation::FirstLookup, Operation::UnlinkRemote, Operation::Fsync];
        let expected = [0, 0, 0, syncs_per_file * report.throughput.created_files];
        assert_eq!(operations.map(|operation| count_operations(&report, operation)), expected);
        assert!(!report.throughput.is_steady_state);
    }
}

#[tokio::test]
async fn shared_directory_hands_off_every_file() {
    let report = run_cleanly("shared-directory --duration 1 --time-scale 0.01").await;
    for operation in [Operation::Create, Operation::FirstLookup, Operation::Read, Operation::UnlinkRemote] {
        assert_eq!(count_operations(&report, operation), report.throughput.created_files);
    }
    assert!((1..=11).contains(&count_operations(&report, Operation::Readdir)));
    assert!(report.throughput.is_steady_state);
}

#[tokio::test]
async fn pipeline_finishes_every_task_within_the_timed_phase() {
    let report = run_cleanly("pipeline --duration 1 --rate 100").await;
    let task_count = count_operations(&report, Operation::Mkdir);
    let operations =
        [Operation::Create, Operation::Read, Operation::Symlink, Operation::UnlinkRemote, Operation::Rmdir];
    assert_eq!(
        operations.map(|operation| count_operations(&report, operation)),
        [14, 14, 2, 16, 1].map(|count| count * task_count)
    );
    assert_eq!(report.throughput.deleted_files, 14 * task_count);
}

#[tokio::test]
async fn seed_determines_names_and_keep_leaves_the_files() {
    let list_task_directories = async |seed| {
        let directory = TempDir::new().unwrap();
        let args =
            parse_args(&format!("private --duration 1 --rate 1000 --keep --seed {seed}"), &directory, 1);
        let path = directory.path().join(run_on_mounts(args).await.unwrap().directory).join("node-0000/work");
        path.read_dir()
            .unwrap()
            .map(|entry| entry.unwrap().file_name())
            .collect::<std::collections::HashSet<_>>()
    };
    let (first, repeated, other) =
        tokio::join!(list_task_directories(1), list_task_directories(1), list_task_directories(2));
    assert!(!first.is_disjoint(&repeated) && (first.is_subset(&repeated) || repeated.is_subset(&first)));
    assert!(first.is_disjoint(&other));
}

#[tokio::test]
async fn invalid_arguments_are_rejected_before_any_file_is_created() {
    for option in [
        "--rate 0",
        "--rate nan",
        "--threads 0",
        "--skewed",
        "--duration 9999years",
        "--time-scale 0",
        "--clients 2 --mounts a",
    ] {
        assert!(try_parse_args(&format!("churn {option}")).is_err(), "option={option}");
    }
    let directory = TempDir::new().unwrap();
    for (command_line, mount_count, expected) in [
        ("churn", 0, "no clients"),
        ("churn", 1, "at least 2 clients"),
        ("private --observers", 2, "--observers"),
        ("churn --duration 0", 2, "--duration"),
        ("churn --host-index 1", 2, "--host-index"),
        ("churn --host-count 2", 2, "--coordinator"),
    ] {
        let error = run_on_mounts(parse_args(command_line, &directory, mount_count)).await.unwrap_err();
        assert!(error.to_string().contains(expected), "error={error}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn unmounted_directory_of_a_local_cluster_is_rejected() {
    let directory = TempDir::new().unwrap();
    std::fs::create_dir_all(directory.path().join("mnt/0")).unwrap();
    let args = BenchArgs {
        config: Some(directory.path().join("cluster.toml")),
        ..parse_args("private", &directory, 0)
    };
    assert!(run_on_mounts(args).await.unwrap_err().to_string().contains("not mounted"));
}
