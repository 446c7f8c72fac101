//! `find`, `cp -r` and `rm -r` of a tree of small files that another client has made.

use std::time::Duration;

use rand::prelude::*;
use tokio::time::sleep;

use crate::harness::{CLIENT_COUNT, Harness};

const DIRECTORY_COUNT: u64 = 20;
const FILES_PER_DIRECTORY: u64 = 50;

/// `limits` are the milliseconds of `find`, `cp -r` and `rm -r`, each on another client.
async fn traverse_tree(workload: &str, prepare: impl AsyncFn(&Harness), limits: [f64; 3]) {
    let (harness, mut random) = (&Harness::start([]).await, StdRng::seed_from_u64(1));
    for index in 0..DIRECTORY_COUNT {
        let directory = format!("node-0/work/tree/{}/{:08x}", index % 4, random.random::<u32>());
        harness.get_mount(0).create_directories(&directory).await;
        for _ in 0..FILES_PER_DIRECTORY {
            let path = format!("{directory}/{:08x}.py", random.random::<u32>());
            harness.get_mount(0).write_file(&path, 100 << random.random_range(0..8)).await;
        }
    }
    prepare(harness).await;
    let labels = ["find", "copy", "remove"];
    let traverse = async |client_index: usize, _| {
        for (index, label) in labels.into_iter().enumerate().filter(|_| client_index == 0) {
            let (mount, root) = (harness.get_mount(index + 1), "node-0/work/tree");
            if label == "remove" {
                return harness.time_call(label, mount.remove_tree(root)).await;
            }
            let files = harness.time_call(label, mount.find_files(root, label == "copy")).await;
            assert_eq!(files.len() as u64, DIRECTORY_COUNT * FILES_PER_DIRECTORY);
        }
    };
    let unit_count = (DIRECTORY_COUNT / *CLIENT_COUNT as u64).max(1);
    let costs = harness.measure_units(workload, 1, Duration::ZERO, unit_count, traverse).await;
    costs.assert_at_most(&Vec::from_iter(labels.into_iter().zip(limits)));
}

#[tokio::test(start_paused = true)]
async fn new_tree_stays_within_its_costs() {
    traverse_tree("new tree", async |_| {}, [70.0, 330.0, 250.0]).await;
}

#[tokio::test(start_paused = true)]
async fn idle_tree_stays_within_its_costs() {
    traverse_tree("idle tree", async |_| sleep(Duration::from_secs(30)).await, [40.0, 260.0, 170.0]).await;
}

#[tokio::test(start_paused = true)]
async fn cold_tree_stays_within_its_costs() {
    let unmount_and_merge = async |harness: &Harness| {
        harness.get_mount(0).file_system.close().await.unwrap();
        harness.cluster.merge_and_wait().await;
    };
    traverse_tree("cold tree", unmount_and_merge, [90.0, 330.0, 230.0]).await;
}
