//! Ordinary programs on several mounts.

use std::fs;

use crate::fixture::{Cluster, generate_contents};
use crate::isolation::run_in_own_process;

/// The root directory's items, in one leaf.
const MAX_EMPTY_USED_BYTES: u64 = 16 << 10;

/// Unpacks this workspace's sources into `directory`.
fn unpack_source_tree(cluster: &Cluster, directory: &str) {
    let workspace = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    cluster.run_script(&format!(
        "tar -cf source.tar -C '{workspace}' crates; tar -xf source.tar; tar -xf source.tar -C {directory}"
    ));
}

#[test]
fn source_tree_is_unpacked_compared_renamed_and_removed_on_different_mounts() {
    let cluster = Cluster::start("--mounts 4");
    unpack_source_tree(&cluster, "mnt/0");
    cluster.run_script("diff -r crates mnt/1/crates");
    cluster.run_script("mv mnt/2/crates mnt/2/renamed");
    cluster.run_command("merge wait --timeout 2min");
    cluster.run_script("diff -r crates mnt/3/renamed; rm -r mnt/3/renamed");
    assert_eq!(cluster.run_script("ls -A mnt/0"), "");
    cluster.run_command("fsck");
}

#[test]
fn file_larger_than_the_dirty_limit_is_identical_on_another_mount() {
    run_in_own_process(|| {
        let cluster = Cluster::start("");
        let contents = generate_contents(1, (80 << 20) + 12_345);
        fs::write(cluster.get_path("mnt/0/large"), &contents).unwrap();
        assert!(fs::read(cluster.get_path("mnt/1/large")).unwrap() == contents);
    });
}

#[test]
fn deleting_everything_returns_the_space() {
    let cluster = Cluster::start("");
    unpack_source_tree(&cluster, "mnt/0");
    cluster.run_script("head -c 20M /dev/urandom > mnt/0/large; sync mnt/0");
    cluster.run_command("merge wait --timeout 2min");
    assert!(cluster.get_status_number("space.used_bytes") > 20 << 20);
    assert!(cluster.get_status_number("main_tree.items") > 200);

    cluster.run_script("rm -r mnt/1/*; sync mnt/1");
    cluster.run_command("merge wait --timeout 2min");
    let status = cluster.get_status();
    for space in status["stores"].as_array().unwrap().iter().chain([&status["space"]]) {
        assert!(space["used_bytes"].as_u64().unwrap() <= MAX_EMPTY_USED_BYTES, "{status:#}");
    }
    assert!(cluster.get_status_number("main_tree.items") <= 2, "{status:#}");
    cluster.run_command("fsck");
}

#[test]
fn churn_benchmark_passes_on_mounts_and_library_clients() {
    let cluster = Cluster::start("");
    cluster.run_command("bench churn --warmup 0s --duration 2s");
    cluster.run_command("bench churn --warmup 0s --duration 2s --clients 4 --rate 2000");
    cluster.run_command("merge wait --timeout 2min");
    cluster.run_command("fsck");
}
