//! The lock requests and the time of calls on what another client has just changed.
//!
//! The caller has made the same call before, so it has learned what follows its lookup.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::harness::{CLIENT_COUNT, Harness};
use crate::mount::Mount;

const REPETITION_COUNT: usize = 24;
/// The last this many repetitions are checked.
const CHECKED_COUNT: usize = 8;

/// Each call, its most lock requests, and its longest time in milliseconds.
const CALL_LIMITS: [(&str, u64, u128); 9] = [
    ("stat of a directory", 1, 24),
    ("readdir", 1, 24),
    ("rm -r", 1, 18),
    ("rename of a directory", 2, 24),
    ("link", 1, 18),
    ("append", 1, 18),
    ("rename over a file", 1, 18),
    ("stat in a new directory", 1, 14),
    ("stat in a known directory", 1, 14),
];

/// Runs `call`, and returns the lock requests of `caller` and the time.
async fn measure_call<T>(caller: &Mount, call: impl Future<Output = T>) -> (u64, u128) {
    let (initial_count, start_time) = (caller.read_counter("client_lock_requests"), Instant::now());
    Box::pin(call).await;
    (caller.read_counter("client_lock_requests") - initial_count, start_time.elapsed().as_millis())
}

/// Prepares and measures one call in `root`.
async fn run_repetition(harness: &Harness, call: &str, root: &str, index: usize) -> (u64, u128) {
    let [creator, caller] = [0, 3].map(|index| harness.get_mount(index));
    let (rotating_caller, path) = (harness.get_mount(index % 2), &format!("{root}/N{index}"));
    let (file, shared_file) = (&format!("{path}/output"), &format!("{root}/log"));
    match call {
        "stat of a directory" | "readdir" => {
            for writer_index in 0..3 {
                harness.get_mount(writer_index).write_file(&format!("{path}-{writer_index}"), 100).await;
            }
            match call {
                "readdir" => measure_call(caller, caller.list_directory(root)).await,
                _ => measure_call(caller, caller.get_attributes(root)).await,
            }
        }
        "rm -r" => {
            creator.create_directory(path).await;
            for file_index in 0..4 {
                creator.write_file(&format!("{file}.{file_index}"), 100).await;
                harness.get_mount(1).check_file(&format!("{file}.{file_index}"), 100).await;
            }
            let remove_tree = async {
                caller.get_attributes(path).await;
                caller.remove_tree(path).await
            };
            measure_call(caller, remove_tree).await
        }
        "rename of a directory" => {
            creator.create_directory(path).await;
            caller.write_file(file, 100).await;
            creator.check_file(file, 100).await;
            measure_call(creator, creator.rename_file(path, &format!("node-0/work/N{index}"))).await
        }
        "link" => {
            let new_path = format!("node-{}/work/L{index}", index % 2);
            measure_call(rotating_caller, rotating_caller.create_link(shared_file, &new_path)).await
        }
        "append" => {
            let append =
                async { rotating_caller.open_file(shared_file).await.append(b"line").await.unwrap() };
            measure_call(rotating_caller, append).await
        }
        "rename over a file" => {
            let temporary_path = format!("{path}.tmp");
            creator.write_file(path, 100).await;
            caller.write_file(&temporary_path, 100).await;
            measure_call(caller, caller.rename_file(&temporary_path, path)).await
        }
        "stat in a new directory" => {
            creator.create_directory(path).await;
            creator.write_file(file, 100).await;
            measure_call(caller, caller.get_attributes(file)).await
        }
        "stat in a known directory" => {
            creator.write_file(path, 100).await;
            measure_call(caller, caller.get_attributes(path)).await
        }
        _ => panic!("unknown call (call={call})"),
    }
}

#[tokio::test(start_paused = true)]
async fn hand_offs_stay_within_their_lock_requests() {
    let mut exceeded = Vec::new();
    for (call, request_limit, time_limit_millis) in CALL_LIMITS {
        let harness = &Harness::start(["root".to_owned()]).await;
        harness.cluster.set_merge_paused(true).await;
        harness.get_mount(0).write_file("root/log", 100).await;
        let mut costs = Vec::new();
        for index in 0..REPETITION_COUNT {
            costs.push(Box::pin(run_repetition(harness, call, "root", index)).await);
            sleep(Duration::from_millis(20)).await;
        }
        println!("{call}: (request_count, millis)={costs:?}");
        let is_exceeded =
            |&(request_count, millis)| request_count > request_limit || millis > time_limit_millis;
        exceeded.extend(costs.iter().rev().take(CHECKED_COUNT).any(is_exceeded).then_some(call));
    }
    assert!(exceeded.is_empty(), "calls are over their limits (calls={exceeded:?})");
}

/// Asserts the lock requests of the last repetitions. `run_repetition` gets a new directory of client 0, and returns its requests.
async fn assert_repeated_requests(expected_count: u64, run_repetition: impl AsyncFn(&Harness, &str) -> u64) {
    let (harness, mut request_counts) = (&Harness::start([]).await, Vec::new());
    for index in 0..REPETITION_COUNT {
        let directory = format!("node-0/work/N{index}");
        harness.get_mount(0).create_directory(&directory).await;
        request_counts.push(Box::pin(run_repetition(harness, &directory)).await);
    }
    assert_eq!(request_counts[REPETITION_COUNT - CHECKED_COUNT..], [expected_count; CHECKED_COUNT]);
}

#[tokio::test(start_paused = true)]
async fn walks_through_subdirectories_need_no_request_after_another_client_creates_beside_them() {
    assert_repeated_requests(0, async |harness, directory| {
        let paths = ["a", "b", "c", "d", "e"].map(|name| format!("{directory}/{name}"));
        for path in &paths {
            harness.get_mount(0).create_directory(path).await;
        }
        let mut request_count = 0;
        for index in 1..4 {
            assert!(harness.get_mount(index).is_present(&paths[0]).await);
        }
        for index in 1..4 {
            let mount = harness.get_mount(index);
            for name in ["log", "output"] {
                mount.write_file(&format!("{directory}/{name}.{index}"), 100).await;
            }
            for path in &paths {
                request_count += measure_call(mount, mount.is_present(path)).await.0;
            }
        }
        request_count
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn listing_after_a_lookup_needs_no_request_for_the_time() {
    assert_repeated_requests(0, async |harness, directory| {
        let [writer, reader] = [1, 0].map(|index| harness.get_mount(index));
        for name in ["output", "log", "status"] {
            writer.write_file(&format!("{directory}/{name}"), 100).await;
        }
        reader.check_file(&format!("{directory}/status"), 100).await;
        let list_directory = async {
            reader.get_attributes(directory).await;
            assert_eq!(reader.list_directory(directory).await.len(), 3);
        };
        measure_call(reader, list_directory).await.0
    })
    .await;
}

/// The client only reads most files with such names, so their shape predicts no change.
#[tokio::test(start_paused = true)]
async fn loop_that_changes_files_takes_one_request_for_each_after_the_first() {
    assert_repeated_requests(3, async |harness, directory| {
        let (caller, mut request_count) = (harness.get_mount(0), 0);
        let paths = |name| [1, 2, 3, 4].map(|index| format!("{directory}/{name}/{index}.bam"));
        for name in ["read", "changed"] {
            caller.create_directory(&format!("{directory}/{name}")).await;
            for (index, path) in paths(name).iter().enumerate() {
                harness.get_mount(1 + index).write_file(path, 100).await;
            }
        }
        for path in paths("read") {
            caller.check_file(&path, 100).await;
        }
        for (index, path) in paths("changed").iter().enumerate() {
            let count = measure_call(caller, caller.set_permissions(path, 0o444)).await.0;
            request_count += if index > 0 { count } else { 0 };
        }
        request_count
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn listing_of_an_empty_busy_directory_takes_one_request() {
    assert_repeated_requests(1, async |harness, directory| {
        for index in 1..6 {
            let (writer, path) = (harness.get_mount(index), format!("{directory}/{index}"));
            writer.write_file(&path, 100).await;
            writer.remove_entry(&path, false).await;
        }
        let lister = harness.get_mount(0);
        measure_call(lister, async { assert!(lister.list_directory(directory).await.is_empty()) }).await.0
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn consumer_of_a_queue_takes_only_its_own_entry() {
    let harness = &Harness::start(["queue".to_owned()]).await;
    let (mut revocation_count, consumers) = (0, [4, 5].map(|index| harness.get_mount(index)));
    for index in 0..60 {
        harness.get_mount(1 + index % 3).write_file(&format!("queue/{index:02}"), 100).await;
    }
    for index in 0..REPETITION_COUNT {
        let consumer = consumers[index % 2];
        let paths = consumer.list_directory("queue").await;
        consumer.remove_entry(&paths[0], false).await;
        let initial_count = consumer.read_counter("client_revocations");
        harness.get_mount(1).write_file(&format!("queue/{}", 60 + index), 100).await;
        if index >= REPETITION_COUNT - CHECKED_COUNT {
            revocation_count += consumer.read_counter("client_revocations") - initial_count;
        }
    }
    assert_eq!(revocation_count, 0);
}

#[tokio::test(start_paused = true)]
async fn change_of_a_tree_that_others_have_read_takes_few_requests() {
    const DIRECTORY_COUNT: u64 = 100;
    let harness = &Harness::start([]).await;
    let owner = harness.get_mount(0);
    for (directory, file) in
        (0..DIRECTORY_COUNT).flat_map(|directory| (0..10).map(move |file| (directory, file)))
    {
        owner.create_directories(&format!("node-0/work/{directory}")).await;
        owner.write_file(&format!("node-0/work/{directory}/{file}"), 100).await;
    }
    for index in [1, 2] {
        harness.get_mount(index).find_files("node-0/work", false).await;
    }
    let change_files = async {
        for directory in owner.list_directory("node-0/work").await {
            for path in owner.list_directory(&directory).await {
                owner.set_permissions(&path, 0o600).await;
            }
        }
    };
    let (request_count, _) = measure_call(owner, change_files).await;
    assert!(request_count <= DIRECTORY_COUNT / 2, "request_count={request_count}");
}

/// A revocation is what a silent lister would leave unanswered.
#[tokio::test(start_paused = true)]
async fn lister_of_a_busy_directory_keeps_no_lock_that_writers_need() {
    let harness = &Harness::start(["shared".to_owned()]).await;
    let (lister, mut paths) = (harness.get_mount(4), Vec::new());
    for round in 0..6 {
        let initial_count = lister.read_counter("client_revocations");
        for index in 0..300 {
            paths.push(format!("shared/{round}-{index:03}"));
            harness.get_mount(1 + index % 3).write_file(paths.last().unwrap(), 100).await;
        }
        harness.get_mount(1).remove_entry(&paths.remove(0), false).await;
        assert_eq!(lister.read_counter("client_revocations"), initial_count, "round={round}");
        // The calls of `ls`.
        lister.get_attributes("shared").await;
        lister.get_attributes("shared").await;
        assert_eq!(lister.list_directory("shared").await, paths);
    }
}

#[tokio::test(start_paused = true)]
async fn lister_of_an_ancestor_keeps_no_lock_that_writers_need() {
    let harness = &Harness::start(["top/results/shared".to_owned()]).await;
    harness.get_mount(1).write_file("top/results/shared/first", 100).await;
    harness.get_mount(1).file_system.commit().await.unwrap();
    let lister = Mount::connect(&harness.cluster).await;
    assert_eq!(lister.list_directory("top").await, ["top/results"]);
    harness.get_mount(1).remove_entry("top/results/shared/first", false).await;
    harness.get_mount(2).write_file("top/results/shared/second", 100).await;
    assert_eq!(lister.read_counter("client_revocations"), 0);
}

#[tokio::test(start_paused = true)]
async fn follower_of_a_large_directory_takes_only_its_files() {
    let harness = &Harness::start([]).await;
    let follow_writer = async |client_index, _| {
        for index in (0..400).filter(|_| client_index == 0) {
            let path = format!("node-0/work/{:x}.bam", index * 7919 % 1000);
            harness.time_call("create", harness.get_mount(0).write_file(&path, 1000)).await;
            harness.time_call("first_lookup", harness.get_mount(1).check_file(&path, 1000)).await;
        }
    };
    let costs =
        harness.measure_units("follower", 1, Duration::ZERO, 400 / *CLIENT_COUNT as u64, follow_writer).await;
    costs.assert_at_most(&[("client_lock_requests", 1.2)]);
}

#[tokio::test(start_paused = true)]
async fn repeated_listings_of_a_directory_that_was_busy_become_local() {
    let harness = &Harness::start(["shared".to_owned()]).await;
    for index in 0..60 {
        harness.get_mount(1 + index % 3).write_file(&format!("shared/{index}"), 100).await;
    }
    let (lister, mut request_count) = (harness.get_mount(0), 0);
    for _ in 0..100 {
        request_count += measure_call(lister, lister.list_directory("shared")).await.0;
    }
    assert!(request_count <= 5, "request_count={request_count}");
}

#[tokio::test(start_paused = true)]
async fn prefetch_of_many_inodes_takes_few_requests() {
    let harness = &Harness::start([]).await;
    let (creator, reader) = (&harness.get_mount(0).file_system, harness.get_mount(1));
    let (directory, mut inodes) = (creator.resolve_path("node-0/work").await.unwrap(), Vec::new());
    for index in 0..5000 {
        inodes.push(creator.create(directory, format!("{index}"), 0o644).await.unwrap().1.inode);
    }
    let prefetch = async { reader.file_system.prefetch_attributes(&inodes).await.unwrap() };
    let (request_count, _) = measure_call(reader, prefetch).await;
    assert!(request_count <= 5, "request_count={request_count}");
}

#[tokio::test(start_paused = true)]
async fn first_lookup_and_read_of_a_new_small_file_take_no_raft_record() {
    let harness = &Harness::start([]).await;
    harness.cluster.set_merge_paused(true).await;
    let (creator, reader) = (harness.get_mount(0), harness.get_mount(1));
    let hand_off_file = async |index: usize| {
        let directory = format!("node-0/work/{index}");
        creator.create_directory(&directory).await;
        creator.write_file(&format!("{directory}/output"), 1024).await;
        reader.check_file(&format!("{directory}/output"), 1024).await;
    };
    // The first two hand-offs commit, and open an intent segment.
    for index in 0..3 {
        hand_off_file(index).await;
        sleep(Duration::from_millis(50)).await;
    }
    creator.file_system.commit().await.unwrap();
    let get_applied_index = async || harness.cluster.get_leader_state().await.applied_index();
    let read_counters = || {
        [(creator, "client_commits"), (reader, "client_lookups"), (creator, "client_intent_records")]
            .map(|(mount, name)| mount.read_counter(name))
    };
    let (initial_index, [commit_count, lookup_count, record_count]) =
        (get_applied_index().await, read_counters());
    for index in 3..23 {
        hand_off_file(index).await;
    }
    assert_eq!(read_counters(), [commit_count, lookup_count, record_count + 20]);
    // The leader has periodic commands of its own.
    let entry_count = get_applied_index().await - initial_index;
    assert!(entry_count <= 2, "20 hand-offs took Raft entries (entry_count={entry_count})");
}
