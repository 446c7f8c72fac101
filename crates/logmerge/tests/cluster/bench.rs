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
