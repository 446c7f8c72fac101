//! What the sharing workloads cost in messages, commits and block I/O. Run with `--nocapture` for the counts and for
//! the simulated latencies, with a 2 ms round trip and a 2 ms `fdatasync`. The environment variables `CLIENT_COUNT` (20) and
//! `DURATION_FACTOR` (1) scale the runs. From `DIRECT_SESSION_LIMIT` (128) clients on, or with a `SHARD_SERVER_COUNT` (0), the locks
//! leave the leader, and `leader_packets` has no meaning. `RELAY_REQUEST_RATE` and `REBALANCE_MESSAGE_RATE` are the settings.

mod appends;
mod churn;
mod hand_offs;
mod harness;
mod mount;
mod system_calls;
mod traces;
mod trees;
mod workflows;

use std::time::Duration;

use futures::future::join_all;
use harness::{CLIENT_COUNT, Harness};
use rand::prelude::*;
use tokio::time::sleep;

fn choose_peer(random: &mut StdRng, client_index: usize) -> usize {
    (client_index + random.random_range(1..*CLIENT_COUNT)) % *CLIENT_COUNT
}

#[tokio::test(start_paused = true)]
async fn shared_directory_stays_within_its_costs() {
    let harness = &Harness::start(["results/incoming".to_owned()]).await;
    let run_file = async |creator: usize, seed: u64| {
        let mut random = StdRng::seed_from_u64(seed);
        let path = format!("results/incoming/{:032x}", random.random::<u128>());
        harness.time_call("create", harness.get_mount(creator).write_file(&path, 3901)).await;
        let reader = harness.get_mount(choose_peer(&mut random, creator));
        assert!(harness.time_call("first_lookup", reader.is_present(&path)).await);
        harness.time_call("read", reader.check_file(&path, 3901)).await;
        harness.time_call("unlink_remote", reader.remove_entry(&path, false)).await;
    };
    let (mut random, mut permanent_paths) = (StdRng::seed_from_u64(u64::MAX), Vec::new());
    for index in 0..*CLIENT_COUNT {
        permanent_paths.push(format!("results/incoming/{:032x}", random.random::<u128>()));
        harness.get_mount(index).write_file(&permanent_paths[index], 3901).await;
    }
    let list_periodically = async {
        loop {
            sleep(Duration::from_secs(10)).await;
            let paths =
                harness.time_call("list", harness.get_mount(0).list_directory("results/incoming")).await;
            assert!(paths.is_sorted_by(|first, second| first < second));
            assert!(permanent_paths.iter().all(|path| paths.contains(path)));
        }
    };
    let costs = tokio::select! {
        costs = harness.measure_units("shared-directory", 200, Duration::from_millis(60), 1, run_file) => costs,
        never = list_periodically => never,
    };
    costs.assert_at_most(&[
        ("leader_packets", 13.0),
        ("session_messages", 4.8),
        ("lock_release_steps", 7.0),
        ("create", 200.0),
        ("list", 1000.0),
        ("client_lock_requests", 2.3),
        ("store_read_blocks", 2.0),
    ]);
}

#[tokio::test(start_paused = true)]
async fn absent_names_are_released_after_a_listing() {
    measure_creates_after_listing(10).await.assert_at_most(&[("lock_release_steps", 0.2)]);
}

#[tokio::test(start_paused = true)]
async fn absent_names_are_released_after_a_listing_by_an_idle_client() {
    measure_creates_after_listing(1).await.assert_at_most(&[("lock_release_steps", 0.6)]);
}

async fn measure_creates_after_listing(listing_count: u32) -> harness::Costs {
    const NAME_COUNT: u64 = 50;
    let harness = &Harness::start(["shared".to_owned()]).await;
    let format_path = |seed| format!("shared/{:032x}", StdRng::seed_from_u64(seed).random::<u128>());
    let create_and_remove = async |client_index: usize, seed| {
        harness.get_mount(client_index).write_file(&format_path(seed), 0).await;
        harness.get_mount(client_index).remove_entry(&format_path(seed), false).await;
    };
    harness.measure_units("absent names", NAME_COUNT, Duration::from_millis(10), 1, create_and_remove).await;
    for _ in 0..listing_count {
        assert_eq!(harness.get_mount(0).list_directory("shared").await, [""; 0]);
        sleep(Duration::from_secs(10) / listing_count).await;
    }
    // The lister releases the whole directory, so the leader visits every name that is still held.
    let create_file = async |client_index: usize, seed: u64| {
        harness.get_mount(client_index).write_file(&format_path(!seed), 0).await
    };
    harness.measure_units("after a listing", 1, Duration::ZERO, NAME_COUNT, create_file).await
}

#[tokio::test(start_paused = true)]
async fn fsync_stays_within_its_costs() {
    let harness = &Harness::start([]).await;
    let run_file = async |creator: usize, seed: u64| {
        let (mount, path) = (harness.get_mount(creator), format!("node-{creator}/work/{seed:x}"));
        let temporary_path = format!("{path}.tmp");
        mount.write_file(&temporary_path, 1024).await;
        harness.time_call("fsync", mount.file_system.commit()).await.unwrap();
        mount.rename_file(&temporary_path, &path).await;
        sleep(Duration::from_millis(StdRng::seed_from_u64(seed).random_range(100..1_000))).await;
        mount.remove_entry(&path, false).await;
    };
    let costs = harness.measure_units("fsync", 60, Duration::from_millis(60), 1, run_file).await;
    costs.assert_at_most(&[("leader_packets", 6.6), ("store_written_blocks", 15.0)]);
}

#[tokio::test(start_paused = true)]
async fn pipeline_stays_within_its_costs() {
    let harness = &Harness::start((0..4).map(|index| format!("work/{index}"))).await;
    let run_task = async |creator: usize, seed: u64| {
        let mut random = StdRng::seed_from_u64(seed);
        let directory = format!("work/{}/{:032x}", seed % 4, random.random::<u128>());
        let head = harness.get_mount(creator);
        let [compute, reader, remover] =
            [(); 3].map(|()| harness.get_mount(choose_peer(&mut random, creator)));
        let files: Vec<_> = (0..13).map(|index| (format!("{directory}/file-{index}"), 8 << index)).collect();
        let ((scripts, outputs), exit_code) = (files.split_at(2), format!("{directory}/.exitcode"));
        let submit = async {
            head.create_directory(&directory).await;
            for (path, size_bytes) in scripts {
                head.write_file(path, *size_bytes).await;
            }
        };
        harness.time_call("submit", submit).await;
        let execute = async {
            for (path, size_bytes) in scripts {
                compute.check_file(path, *size_bytes).await;
            }
            for (path, size_bytes) in outputs {
                compute.write_file(path, *size_bytes).await;
            }
            compute.write_file(&format!("{exit_code}.tmp"), 1).await;
            compute.rename_file(&format!("{exit_code}.tmp"), &exit_code).await;
        };
        let poll = async {
            sleep(Duration::from_millis(100)).await;
            while !harness.time_call("poll", head.is_present(&exit_code)).await {
                sleep(Duration::from_millis(100)).await;
            }
            head.check_file(&exit_code, 1).await;
        };
        tokio::join!(harness.time_call("execute", execute), poll);
        let read_outputs = async {
            assert_eq!(reader.list_directory(&directory).await.len(), files.len() + 1);
            for (path, size_bytes) in outputs {
                reader.check_file(path, *size_bytes).await;
            }
        };
        harness.time_call("read_outputs", read_outputs).await;
        let remove_task = async {
            for path in remover.list_directory(&directory).await {
                remover.remove_entry(&path, false).await;
            }
            remover.remove_entry(&directory, true).await;
        };
        harness.time_call("remove_task", remove_task).await;
    };
    let costs = harness.measure_units("pipeline", 8, Duration::from_millis(600), 1, run_task).await;
    costs.assert_at_most(&[("leader_packets", 64.0), ("client_commits", 2.5), ("store_read_blocks", 10.0)]);
}

#[tokio::test(start_paused = true)]
async fn recursive_removal_stays_within_its_costs() {
    const FILE_COUNT: u64 = 10_000;
    let harness = &Harness::start([]).await;
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..FILE_COUNT {
        let path = format!("node-0/work/{:016x}", random.random::<u64>());
        harness.get_mount(0).write_file(&path, 100).await;
    }
    let remove_tree = async |client_index: usize, _| {
        let remover = harness.get_mount(client_index);
        if client_index == 1 {
            sleep(Duration::from_secs(3)).await;
            for path in remover.list_directory("node-0/work").await {
                harness.time_call("unlink", remover.remove_entry(&path, false)).await;
            }
        }
    };
    let keep_writing = async {
        for index in 0.. {
            harness.get_mount(0).write_file(&format!("node-0/{index}"), 100).await;
            sleep(Duration::from_millis(500)).await;
        }
    };
    let costs = tokio::select! {
        costs = harness.measure_units("rm -r", 1, Duration::ZERO, FILE_COUNT / *CLIENT_COUNT as u64, remove_tree) => costs,
        () = keep_writing => unreachable!(),
    };
    costs.assert_at_most(&[("client_lock_requests", 0.05)]);
}

#[tokio::test(start_paused = true)]
async fn removal_of_an_open_private_directory_stays_within_its_costs() {
    const DIRECTORY_COUNT: u64 = 100;
    let harness = &Harness::start([]).await;
    let run_directory = async |creator: usize, seed: u64| {
        let (file_system, path) =
            (&harness.get_mount(creator).file_system, format!("node-{creator}/work/{seed}"));
        file_system.create_dir(&path).await.unwrap();
        let inode = file_system.metadata(&path).await.unwrap().inode;
        let _directory = file_system.open_directory(inode).await.unwrap();
        harness.time_call("rmdir", file_system.remove_dir(&path)).await.unwrap();
    };
    // A client's first orphan directory locks the orphan items of its inode group.
    harness.measure_units("first open directory", 1, Duration::ZERO, 1, &run_directory).await;
    let costs = harness
        .measure_units("open directory", DIRECTORY_COUNT, Duration::from_millis(100), 1, &run_directory)
        .await;
    costs.assert_at_most(&[("client_lock_requests", 0.01), ("rmdir", 0.0)]);
}

#[tokio::test(start_paused = true)]
async fn first_walk_stays_within_its_costs() {
    let harness = &Harness::start([]).await;
    let walk_paths = async |walker: usize, _| {
        for offset in 1..*CLIENT_COUNT {
            let path = format!("node-{}/work", (walker + offset) % *CLIENT_COUNT);
            assert!(harness.time_call("walk", harness.get_mount(walker).is_present(&path)).await);
            sleep(Duration::from_millis(75)).await;
        }
    };
    let costs =
        harness.measure_units("first walk", 1, Duration::ZERO, *CLIENT_COUNT as u64 - 1, walk_paths).await;
    costs.assert_at_most(&[("client_lock_requests", 1.3)]);
}

/// Like `mdtest -N 1` in one directory. `limits` are those of the leader's messages for each file, by phase.
async fn run_phased_handoff(format_name: impl Fn(usize, u64) -> String, limits: [f64; 4]) {
    const FILE_COUNT: u64 = 1000;
    let harness = &Harness::start(["shared".to_owned()]).await;
    for (offset, phase) in ["create", "stat", "open", "unlink"].into_iter().enumerate() {
        let run_phase = async |creator: usize, _| {
            let mount = harness.get_mount((creator + offset) % *CLIENT_COUNT);
            for path in (0..FILE_COUNT).map(|index| format!("shared/{}", format_name(creator, index))) {
                match phase {
                    "create" => harness.time_call(phase, mount.write_file(&path, 0)).await,
                    "stat" => assert!(harness.time_call(phase, mount.is_present(&path)).await),
                    "open" => harness.time_call(phase, mount.check_file(&path, 0)).await,
                    _ => harness.time_call(phase, mount.remove_entry(&path, false)).await,
                }
            }
            mount.file_system.commit().await.unwrap();
        };
        let costs = harness.measure_units(phase, 1, Duration::ZERO, FILE_COUNT, run_phase).await;
        costs.assert_at_most(&[("session_messages", limits[offset])]);
    }
    assert_eq!(harness.get_mount(0).list_directory("shared").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn phased_handoff_stays_within_its_costs() {
    run_phased_handoff(|creator, index| format!("file.{creator}.{index}"), [0.03, 0.2, 0.15, 0.1]).await;
}

#[tokio::test(start_paused = true)]
async fn phased_handoff_of_interleaved_names_stays_within_its_costs() {
    run_phased_handoff(|creator, index| format!("file.{index}.{creator}"), [1.1, 0.2, 0.2, 0.8]).await;
}

#[tokio::test(start_paused = true)]
async fn merged_prefix_beside_a_writer_is_locked_as_one_range() {
    const FILE_COUNT: u64 = 1000;
    let harness = &Harness::start(["shared".to_owned()]).await;
    let format_path = |creator: usize, index| format!("shared/file.{creator}.{index}");
    for (creator, index) in (0..FILE_COUNT).flat_map(|index| [(1, index), (2, index)]) {
        harness.get_mount(creator).write_file(&format_path(creator, index), 0).await;
    }
    harness.get_mount(1).file_system.close().await.unwrap();
    sleep(Duration::from_secs(30)).await;
    let look_up_files = async |client_index: usize, _| {
        for index in (0..FILE_COUNT).filter(|_| client_index == 3) {
            assert!(harness.get_mount(client_index).is_present(&format_path(1, index)).await);
        }
    };
    let costs = harness
        .measure_units("merged prefix", 1, Duration::ZERO, FILE_COUNT / *CLIENT_COUNT as u64, look_up_files)
        .await;
    costs.assert_at_most(&[("client_lock_requests", 0.1)]);
}

#[tokio::test(start_paused = true)]
async fn listing_under_writers_is_detached_few_times() {
    let harness = &Harness::start(["shared".to_owned()]).await;
    let mut expected_paths = Vec::from_iter((0..9000).map(|index| format!("shared/{index:04}")));
    let write_files = expected_paths.chunks(1000).enumerate().map(async |(index, paths)| {
        for path in paths {
            harness.get_mount(index).write_file(path, 0).await;
        }
    });
    join_all(write_files).await;
    let (lister, writer) = (harness.get_mount(0), harness.get_mount(1));
    lister.file_system.commit().await.unwrap();
    lister.remove_entry(&expected_paths.remove(5), false).await;
    let keep_writing = async {
        for index in 0.. {
            writer.write_file(&format!("shared/8500.{index}"), 0).await;
            sleep(Duration::from_millis(1)).await;
        }
    };
    let mut paths = tokio::select! {
        paths = lister.list_directory("shared") => paths,
        () = keep_writing => unreachable!(),
    };
    paths.retain(|path| !path.contains('.'));
    assert!(paths == expected_paths, "wrong listing (entry_count={})", paths.len());
    // Each of the two batches is read again if it was cached and its lock then revoked.
    let detached_count =
        lister.file_system.environment().metrics.read_counter("client_snapshot_scans").unwrap();
    assert!((2..=4).contains(&detached_count), "detached_count={detached_count}");
}

#[tokio::test(start_paused = true)]
async fn idle_observer_of_new_files_gets_no_revocation() {
    let harness = &Harness::start(["shared".to_owned()]).await;
    let (writer, observer) = (harness.get_mount(1), harness.get_mount(2));
    for index in 0..100 {
        harness.get_mount(3).write_file(&format!("shared/{index}"), 100).await;
    }
    // The observer's locks are then no loans.
    harness.get_mount(3).file_system.close().await.unwrap();
    let paths = observer.list_directory("shared").await;
    for path in &paths {
        assert!(observer.is_present(path).await);
    }
    sleep(Duration::from_secs(6)).await;
    let count_revocations =
        || observer.file_system.environment().metrics.read_counter("client_revocations").unwrap();
    let initial_count = count_revocations();
    for path in &paths {
        writer.remove_entry(path, false).await;
        writer.write_file(&format!("{path}.new"), 100).await;
    }
    assert_eq!(count_revocations(), initial_count);
}

#[tokio::test(start_paused = true)]
async fn idle_reader_of_merged_files_keeps_its_locks() {
    let harness = &Harness::start([]).await;
    let (writer, reader) = (harness.get_mount(1), harness.get_mount(2));
    let paths = Vec::from_iter((0..100).map(|index| format!("node-1/work/{index}")));
    for path in &paths {
        writer.write_file(path, 100).await;
    }
    writer.file_system.close().await.unwrap();
    let mut request_counts = Vec::new();
    for _ in 0..3 {
        sleep(Duration::from_secs(30)).await;
        for path in &paths {
            reader.check_file(path, 100).await;
        }
        request_counts
            .push(reader.file_system.environment().metrics.read_counter("client_lock_requests").unwrap());
    }
    // Each pass borrows one name from the holder of the root directory.
    assert!(request_counts[2] <= request_counts[0] + 2, "request_counts={request_counts:?}");
}
