//! `logmerge bench` on a real cluster.

use serde_json::Value;

use crate::fixture::Cluster;

#[test]
fn every_workload_passes_its_checks_through_mounts_and_the_library() {
    let cluster = Cluster::start("--set merge_interval=200ms --set commit_interval=100ms");
    for workload in ["churn", "private", "fsync", "shared-directory", "pipeline --rate 20"] {
        for (backend, option) in [("mounts", ""), ("library", "--clients 4 --threads 2")] {
            let output = cluster
                .run_command(&format!("bench {workload} {option} --duration 1 --time-scale 0.02 --json"));
            let report: Value = serde_json::from_str(&output).unwrap();
            assert_eq!(report["backend"], backend);
            assert!(report["created_files"].as_u64() > Some(0), "{output}");
            assert!(report["cluster"]["samples"].is_array(), "{output}");
        }
    }
    assert_eq!(cluster.run_script("ls -A mnt/0"), "");
}

/// Runs a benchmark, and asserts an upper limit on each named figure.
#[track_caller]
fn assert_figures(cluster: &Cluster, arguments: &str, limits: &[(&str, f64)]) {
    let report: Value =
        serde_json::from_str(&cluster.run_command(&format!("bench {arguments} --json"))).unwrap();
    for &(name, limit) in limits {
        assert!(report[name].as_f64().expect(name) <= limit, "name={name}, limit={limit}\n{report:#}");
    }
}

#[test]
fn aged_tree_stays_compact_and_scattered_deletes_write_little() {
    let cluster = Cluster::start("--mounts 1");
    assert_figures(&cluster, "populate --clients 2 --items 40k", &[("metadata_bytes_per_file", 18.0)]);
    let delete_arguments = "scattered-delete --clients 1 --threads 16";
    assert_figures(
        &cluster,
        &format!("{delete_arguments} --rounds 20"),
        &[("merge_bytes_per_delete", 1536.0)],
    );
    assert_figures(&cluster, "scan --duration 1", &[]);
    cluster.run_command("fsck");
    let limits = [("metadata_bytes_per_file", 60.0)];
    assert_figures(&cluster, &format!("{delete_arguments} --rounds 9 --share 0.099"), &limits);
    assert_figures(&cluster, "scan --clients 2 --duration 1", &[]);
    cluster.run_command("fsck");
}

#[test]
fn backlog_benchmarks_drain_their_backlogs() {
    let cluster = Cluster::start("--mounts 0 --set commit_interval=100ms");
    assert_figures(&cluster, "overlap --trees 30", &[("read_bytes_per_input_byte", 1.1)]);
    let limits = [("backlog_shared_present_log_trees", 2.0), ("backlog_shared_absent_log_trees", 0.0)];
    assert_figures(&cluster, "backlog --clients 10 --trees 50 --tree-files 20 --lookups 20", &limits);
    let output = cluster.run_command("bench drain --clients 4 --trees 8 --rate 200 --warmup 2 --duration 1");
    assert!(output.contains("merged files/s"), "{output}");
    assert_eq!(cluster.get_status()["merge"]["paused"], false);
}
