//! The `churn` workload: files are created, renamed, sometimes read by another client, and removed.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;
use tokio::time::sleep;

use crate::choose_peer;
use crate::harness::{CLIENT_COUNT, Harness};
use crate::mount::Mount;

/// The files of each directory.
const FILE_COUNT: u64 = 20;
const SHARED_DIRECTORY_COUNT: i32 = 8;

fn format_shared_directory(index: i32) -> String {
    format!("results/project-{index}")
}

async fn start_harness(directories: impl IntoIterator<Item = String>) -> Harness {
    Harness::start((0..SHARED_DIRECTORY_COUNT).map(format_shared_directory).chain(directories)).await
}

struct Churn<'a> {
    harness: &'a Harness,
    /// The mean time between two creates in one directory.
    file_interval: Duration,
    name_prefix: &'a str,
    /// Appended to the name of a file that moves to a shared directory.
    shared_suffix: &'a str,
    choose_lifetime_millis: fn(&mut StdRng) -> Range<u64>,
}

impl Churn<'_> {
    async fn run_directory(&self, creator: usize, directory: &str, seed: u64) {
        let mount = self.harness.get_mount(creator);
        self.harness.time_call("mkdir", mount.create_directory(directory)).await;
        join_all((0..FILE_COUNT).map(|index| self.run_file(creator, directory, seed * FILE_COUNT + index)))
            .await;
        self.harness.time_call("rmdir", mount.remove_entry(directory, true)).await;
    }

    async fn run_file(&self, creator: usize, directory: &str, seed: u64) {
        let &Self { harness, file_interval, name_prefix, shared_suffix, choose_lifetime_millis } = self;
        let (mount, mut random) = (harness.get_mount(creator), StdRng::seed_from_u64(seed));
        let name = format!("{name_prefix}{:016x}.bam", random.random::<u64>());
        sleep(random.random_range(Duration::ZERO..file_interval * FILE_COUNT as u32)).await;
        let temporary_path = format!("{directory}/{name}.tmp");
        harness.time_call("create", mount.write_file(&temporary_path, 1024)).await;
        let (label, path) = match random.random_range(0..10 * SHARED_DIRECTORY_COUNT) {
            index @ 0..SHARED_DIRECTORY_COUNT => {
                ("rename_shared", format!("{}/{name}{shared_suffix}", format_shared_directory(index)))
            }
            _ => ("rename", format!("{directory}/{name}")),
        };
        harness.time_call(label, mount.rename_file(&temporary_path, &path)).await;
        if random.random_bool(0.1) {
            let reader = harness.get_mount(choose_peer(&mut random, creator));
            assert!(harness.time_call("first_lookup", reader.is_present(&path)).await);
            harness.time_call("read", reader.check_file(&path, 1024)).await;
        }
        let lifetime_millis = choose_lifetime_millis(&mut random);
        sleep(Duration::from_millis(random.random_range(lifetime_millis))).await;
        if random.random_bool(0.1) {
            let remover = harness.get_mount(choose_peer(&mut random, creator));
            harness.time_call("unlink_remote", remover.remove_entry(&path, false)).await;
        } else {
            harness.time_call("unlink", mount.remove_entry(&path, false)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn churn_stays_within_its_costs() {
    let harness = &start_harness((0..*CLIENT_COUNT).map(|index| format!("node-{index}/work"))).await;
    let churn = Churn {
        harness,
        file_interval: Duration::from_millis(15),
        name_prefix: "",
        shared_suffix: "",
        choose_lifetime_millis: |_| 5_000..25_000,
    };
    let run_directory = async |creator: usize, seed: u64| {
        churn.run_directory(creator, &format!("node-{creator}/work/{seed:x}"), seed).await
    };
    let costs = harness.measure_units("churn", 12, churn.file_interval * 20, FILE_COUNT, run_directory).await;
    costs.assert_at_most(&[
        ("leader_packets", 4.0),
        ("client_lock_requests", 0.57),
        ("first_lookup", 27.0),
        ("mean_first_lookup", 9.0),
        ("client_commits", 0.09),
        ("store_read_blocks", 1.0),
    ]);
}

/// `bench churn --threads 4` at 67 files a second for each client, with its lifetimes and its first walks.
#[tokio::test(start_paused = true)]
async fn long_lived_churn_stays_within_its_costs() {
    const THREAD_COUNT: u64 = 4;
    let harness = &start_harness(["run".to_owned()]).await;
    for index in 0..*CLIENT_COUNT * THREAD_COUNT as usize {
        let mount = harness.get_mount(index % *CLIENT_COUNT);
        mount.create_directory(&format!("run/thread-{index:04}")).await;
        mount.create_directory(&format!("run/thread-{index:04}/work")).await;
    }
    let churn = Churn {
        harness,
        file_interval: Duration::from_millis(60),
        name_prefix: "SRR",
        shared_suffix: "_1_1.",
        choose_lifetime_millis: |random| if random.random() { 5_000..15_000 } else { 60_000..180_000 },
    };
    let run_directory = async |creator: usize, seed: u64| {
        let thread_index = (seed % THREAD_COUNT) as usize * *CLIENT_COUNT + creator;
        let directory =
            format!("run/thread-{thread_index:04}/work/{:016x}", StdRng::seed_from_u64(seed).random::<u64>());
        churn.run_directory(creator, &directory, seed).await
    };
    let interval = churn.file_interval * (FILE_COUNT / THREAD_COUNT) as u32;
    let costs = harness.measure_units("long-lived churn", 40, interval, FILE_COUNT, run_directory).await;
    costs.assert_at_most(&[
        ("client_lock_requests", 0.63),
        ("client_revocations", 0.33),
        ("client_view_requests", 0.06),
    ]);
}

/// Each client walks through several directories of each writer in a second.
#[tokio::test(start_paused = true)]
async fn removal_of_a_short_lived_directory_revokes_only_its_walkers() {
    let harness = &start_harness((0..*CLIENT_COUNT).map(|index| format!("node-{index}/work"))).await;
    let churn = Churn {
        harness,
        file_interval: Duration::from_millis(5),
        name_prefix: "",
        shared_suffix: "",
        choose_lifetime_millis: |_| 200..4_000,
    };
    let run_directory = async |creator: usize, seed: u64| {
        churn.run_directory(creator, &format!("node-{creator}/work/{seed:x}"), seed).await
    };
    let interval = churn.file_interval * FILE_COUNT as u32;
    let costs = harness.measure_units("short-lived churn", 40, interval, FILE_COUNT, run_directory).await;
    costs.assert_at_most(&[("client_revocations", 0.78)]);
}

/// The shard has no item of these directories, so each rename must find its target absent in the main tree.
#[tokio::test(start_paused = true)]
async fn rename_into_a_merged_directory_overlaps_its_lock_request_and_its_read() {
    const MERGED_FILE_COUNT: u64 = 20_000;
    let harness = &Harness::start([]).await;
    let format_path = |seed: u64| {
        let mut random = StdRng::seed_from_u64(seed);
        format!("results/{:032x}{}.bam", random.random::<u128>(), "x".repeat(200))
    };
    let creator = Mount::connect(&harness.cluster).await;
    creator.create_directory("results").await;
    for seed in 0..MERGED_FILE_COUNT {
        creator.write_file(&format_path(!seed), 0).await;
    }
    creator.file_system.close().await.unwrap();
    harness.cluster.merge_and_wait().await;
    let measure_renames = async |workload, first_seed: u64| {
        let rename_file = async |client_index: usize, seed: u64| {
            let (mount, path) = (harness.get_mount(client_index), format!("node-{client_index}/work/{seed}"));
            mount.write_file(&path, 0).await;
            harness.time_call("rename", mount.rename_file(&path, &format_path(first_seed + seed))).await;
        };
        harness.measure_units(workload, 20, Duration::from_millis(100), 1, rename_file).await
    };
    measure_renames("first renames", 0).await;
    let costs = measure_renames("later renames", MERGED_FILE_COUNT).await;
    costs.assert_at_most(&[("mean_rename", 4.0), ("client_lock_requests", 1.05)]);
}

/// Each directory has another creator than its neighbours, and one subdirectory.
#[tokio::test(start_paused = true)]
async fn first_walks_through_popular_siblings_share_their_requests() {
    const DIRECTORY_COUNT: usize = 1200;
    let harness = &start_harness(["run".to_owned()]).await;
    let format_path = |index: usize| format!("run/{index:04}/work");
    for index in 0..DIRECTORY_COUNT {
        harness.get_mount(index % *CLIENT_COUNT).create_directories(&format_path(index)).await;
    }
    sleep(Duration::from_secs(5)).await;
    let walk_paths = async |walker: usize, label, walk_count| {
        let mut indexes = Vec::from_iter(0..DIRECTORY_COUNT);
        indexes.shuffle(&mut StdRng::seed_from_u64(walker as u64));
        for index in indexes.into_iter().take(walk_count) {
            assert!(
                harness.time_call(label, harness.get_mount(walker).is_present(&format_path(index))).await
            );
        }
    };
    let early_count = *CLIENT_COUNT * 3 / 4;
    join_all((0..early_count).map(|walker| walk_paths(walker, "early_walk", DIRECTORY_COUNT))).await;
    let walk_later = async |walker: usize, _| {
        if walker >= early_count {
            walk_paths(walker, "walk", DIRECTORY_COUNT).await
        }
    };
    let costs =
        harness.measure_units("later walks", 1, Duration::ZERO, DIRECTORY_COUNT as u64 / 4, walk_later).await;
    costs.assert_at_most(&[("client_lock_requests", 0.2)]);
}
