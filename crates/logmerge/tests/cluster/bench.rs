//! `logmerge bench` on a real cluster.

use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::fixture::{Cluster, wait_until};
use crate::posix::killed_mounts::crash_mount;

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

/// The socket is bound but not listening, so host 0 can listen on its port.
fn reserve_port() -> tokio::net::TcpSocket {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

/// Host 1 forwards the handoffs from hosts 0 to 31 to host 33. The run ends only if each is answered.
#[test]
fn handoffs_through_a_silent_host_are_repeated() {
    let (cluster, socket) = (Cluster::create_directory(), reserve_port());
    let [first, mut silent, survivors @ ..]: [_; 34] = std::array::from_fn(|index| {
        let arguments = format!(
            "bench churn --rate 4000 --time-scale 0.001 --duration 8 --json --mounts . --runtime-threads 1 \
             --host-count 34 --host-index {index} --host-timeout 6 --coordinator {}",
            socket.local_addr().unwrap()
        );
        cluster
            .create_command(&arguments)
            .env_remove("LOGMERGE_CONFIG")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    });
    wait_until(|| !cluster.run_script("ls bench-*/node-0001/work || true").is_empty());
    kill_process(Pid::from_child(&silent), Signal::STOP).unwrap();
    let output = first.wait_with_output().unwrap();
    silent.kill().and_then(|()| silent.wait()).unwrap();
    assert!(output.status.success() && survivors.into_iter().all(|mut host| host.wait().unwrap().success()));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["lost_hosts"][0]["host_index"], 1);
    assert!(report["latencies"]["handoff_transit"]["max_ms"].as_f64() > Some(1_400.0));
}

/// Host 3 exits and host 4 becomes silent, each together with its mount, which loses its uncommitted changes.
#[test]
fn benchmark_on_several_hosts_survives_dead_clients() {
    // The number of commits times the fault, and intent records would lower it.
    let cluster = Cluster::start("--mounts 5 --set lease=4s --set intent_record_limit=0B");
    for workload in
        ["churn --rate 1000 --time-scale 0.02", "shared-directory --rate 300", "pipeline --rate 20"]
    {
        let socket = reserve_port();
        let first_commit_count = cluster.get_status_number("commit_count");
        let [first, survivors @ .., mut exited, mut silent] = [0, 1, 2, 3, 4].map(|index| {
            let arguments = format!(
                "bench {workload} --duration 8 --json --mounts mnt/{index} --host-count 5 --host-index {index} \
                 --host-timeout 6 --coordinator {}",
                socket.local_addr().unwrap()
            );
            cluster.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap()
        });
        let count_commits = || cluster.get_status_number("commit_count") - first_commit_count;
        wait_until(|| count_commits() > 20);
        // On an overloaded machine, the benchmark ends before its 100th commit.
        let deadline = Instant::now() + Duration::from_secs(3);
        wait_until(|| count_commits() > 100 || Instant::now() > deadline);
        exited.kill().unwrap();
        kill_process(Pid::from_child(&silent), Signal::STOP).unwrap();
        ["mount-3", "mount-4"].into_iter().for_each(|node| crash_mount(&cluster, node));

        let output = first.wait_with_output().unwrap();
        kill_process(Pid::from_child(&silent), Signal::CONT).unwrap();
        assert!([exited.wait(), silent.wait()].into_iter().all(|status| !status.unwrap().success()));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(output.status.success(), "{:#}{:#}", report["wrong_answers"], report["errors"]);
        assert!(survivors.into_iter().all(|mut host| host.wait().unwrap().success()));
        let lost_hosts = report["lost_hosts"].as_array().unwrap();
        assert!(lost_hosts.iter().map(|host| &host["host_index"]).eq([3, 4].iter()), "{lost_hosts:?}");
        assert!(report["created_files"].as_u64() > Some(0));
        cluster.restart_nodes(&[]);
    }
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
    assert_figures(&cluster, "populate --clients 2 --items 40k", &[("metadata_bytes_per_file", 13.5)]);
    let delete_arguments = "scattered-delete --clients 1 --threads 16";
    assert_figures(
        &cluster,
        &format!("{delete_arguments} --rounds 20"),
        &[("merge_bytes_per_delete", 1536.0)],
    );
    assert_figures(&cluster, "scan --duration 1", &[]);
    cluster.run_command("fsck");
    let limits = [("metadata_bytes_per_file", 30.0)];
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
}

#[test]
fn drain_shares_files_counts_only_its_backlog_and_ends_the_load_of_every_host() {
    let cluster = Cluster::start("--mounts 0 --set commit_interval=1s");
    let socket = reserve_port();
    let hosts = [0, 1].map(|index| {
        let arguments = format!(
            "bench drain --clients 2 --trees 8 --rate 400 --warmup 3 --duration 1h --time-scale 0.02 --json \
             --host-count 2 --host-index {index} --coordinator {}",
            socket.local_addr().unwrap()
        );
        cluster.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap()
    });
    let outputs = hosts.map(|host| host.wait_with_output().unwrap());
    assert!(outputs.iter().all(|output| output.status.success()));
    let report: Value = serde_json::from_slice(&outputs[0].stdout).unwrap();
    let get_figure = |path: &str| report.pointer(path).and_then(Value::as_f64).expect(path);
    for operation in ["rename_shared", "first_lookup", "unlink_remote"] {
        assert!(get_figure(&format!("/latencies/{operation}/count")) > 0.0);
    }
    let file_count = get_figure("/time_series/0/created_files") + get_figure("/time_series/1/created_files");
    let drain_seconds = get_figure("/drain/seconds");
    assert_eq!((get_figure("/drain/trees"), get_figure("/drain/files")), (8.0, file_count));
    assert_eq!((get_figure("/drain/files_per_second") * drain_seconds).round(), file_count);
    assert!(get_figure("/drain/arriving_files_per_second") > 0.0);
    assert!((drain_seconds..3600.0).contains(&get_figure("/duration_seconds")));
    assert_eq!(cluster.get_status()["merge"]["paused"], false);
}
