//! Starting, stopping, unmounting and controlling merges.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::fixture::{Cluster, wait_until};
use crate::isolation::{run_as_root, run_in_own_process};

/// Nothing commits unless the test causes it.
const NO_TIMER_COMMITS: &str = "--set commit_interval=1h";

#[test]
fn cluster_down_commits_and_cluster_up_remembers_its_options() {
    let cluster = Cluster::start(&format!(
        "--mounts 3 --workers 1 --stores 4 --store-capacity 1GiB {NO_TIMER_COMMITS}"
    ));
    cluster.run_script("echo uncommitted > mnt/2/file");
    for _ in 0..2 {
        cluster.run_command("cluster down .");
    }
    assert_eq!(cluster.run_script("find mnt -mindepth 2"), "");
    cluster.assert_command_fails("status --timeout 200ms", "no leader answered");
    assert!(cluster.run_command("cluster up .").contains("processes started: 11\n"));
    assert_eq!(cluster.run_script("cat mnt/0/file"), "uncommitted\n");
    assert_eq!(cluster.get_status_number("clients"), 3);
}

#[test]
fn cluster_down_reports_a_mount_that_cannot_commit_and_stops_everything() {
    let cluster = Cluster::start(&format!("--mounts 1 --servers 1 --set lease=3s {NO_TIMER_COMMITS}"));
    cluster.run_script("echo uncommitted > mnt/0/file");
    cluster.send_signal("server-0", Signal::KILL);
    cluster.send_signal("store-0", Signal::STOP);
    cluster.assert_command_fails("cluster down .", "stop mount-0 failed");
    assert_eq!(cluster.run_script("ls -A mnt/0"), "");
    assert!(cluster.run_command("cluster up .").contains("processes started: 7\n"));
}

#[test]
fn cluster_up_restarts_only_killed_processes() {
    let cluster = Cluster::start("");
    let nodes = cluster.list_nodes();
    let process_ids: Vec<_> = nodes.iter().map(|node| cluster.get_process_id(node)).collect();
    let killed_nodes = ["mount-1", "server-2", "store-0", "worker-1"];
    killed_nodes.iter().for_each(|node| cluster.send_signal(node, Signal::KILL));
    cluster.run_command("cluster up .");
    for (node, process_id) in nodes.iter().zip(process_ids) {
        assert_eq!(
            cluster.get_process_id(node) != process_id,
            killed_nodes.contains(&node.as_str()),
            "{node}"
        );
    }
    assert_eq!(cluster.run_script("echo text > mnt/1/file; cat mnt/0/file"), "text\n");
}

#[test]
fn reused_process_id_is_neither_signalled_nor_taken_for_the_node() {
    let cluster = Cluster::start("--mounts 0 --servers 1");
    cluster.run_command("cluster down .");
    let mut unrelated_process = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    fs::write(cluster.get_path("worker-0/pid"), unrelated_process.id().to_string()).unwrap();
    cluster.run_command("cluster down .");
    assert!(cluster.run_command("cluster up .").contains("processes started: 6\n"));
    assert!(unrelated_process.wait().unwrap().success());
}

#[test]
fn umount_refuses_a_busy_mount_and_returns_after_the_commit() {
    run_in_own_process(|| {
        let cluster = Cluster::start(NO_TIMER_COMMITS);
        let open_file = File::create(cluster.get_path("mnt/0/file")).unwrap();
        cluster.assert_command_fails("umount mnt/0", "busy");
        drop(open_file);
        cluster.run_script("echo uncommitted > mnt/0/file");
        cluster.stop_mount(0);
        assert_eq!(cluster.get_status_number("clients"), 1);
        assert_eq!(cluster.run_script("ls -A mnt/0; cat mnt/1/file"), "uncommitted\n");

        cluster.send_signal("mount-1", Signal::KILL);
        wait_until(|| cluster.get_path("mnt/1/file").metadata().is_err());
        cluster.run_command("umount mnt/1");
        assert_eq!(cluster.run_script("ls -A mnt/1"), "");
    });
}

#[test]
fn umount_returns_while_a_bind_mount_remains() {
    run_as_root(|| {
        let cluster = Cluster::start(NO_TIMER_COMMITS);
        let contents = cluster.run_script(&format!(
            r#"mkdir bound; mount --bind mnt/0 bound; trap "umount bound" EXIT
            echo before > mnt/0/file
            timeout 60 "{}" umount mnt/0
            echo after >> bound/file
            ls -A mnt/0; cat mnt/1/file"#,
            env!("CARGO_BIN_EXE_logmerge")
        ));
        assert_eq!(contents, "before\nafter\n");
    });
}

#[test]
fn sigterm_commits_a_mount_with_an_open_file() {
    run_in_own_process(|| {
        let cluster = Cluster::start(NO_TIMER_COMMITS);
        cluster.run_script("echo uncommitted > mnt/0/file");
        let _open_file = File::open(cluster.get_path("mnt/0/file")).unwrap();
        cluster.run_command("cluster down .");
        cluster.run_command("cluster up .");
        assert_eq!(cluster.run_script("cat mnt/1/file"), "uncommitted\n");
    });
}

#[test]
fn paused_merging_builds_a_backlog_that_drains_after_resume() {
    let cluster = Cluster::start("--mounts 1");
    cluster.run_command("merge wait --timeout 2min");
    cluster.run_command("merge pause");
    for expected_tree_count in 1..=3 {
        cluster.run_script(&format!("touch mnt/0/{expected_tree_count}; sync mnt/0"));
        cluster.run_command("merge finalize");
        assert_eq!(cluster.get_status_number("backlog.trees"), expected_tree_count);
    }
    assert!(cluster.run_command("status").contains("PAUSED"));
    cluster.assert_command_fails("merge wait --timeout 1s", "merging has not finished");
    cluster.run_command("merge resume");
    cluster.run_command("merge wait --timeout 2min");
    assert_eq!(["backlog.trees", "backlog.bytes"].map(|name| cluster.get_status_number(name)), [0, 0]);
}

#[test]
fn separately_formatted_nodes_form_a_cluster() {
    let cluster = Cluster::create_directory();
    let host = format!("127.255.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    cluster.run_command(&format!(
        "format cluster --servers {host}:17400 --stores {host}:17401,{host}:17402,{host}:17403"
    ));
    for (role, index) in [("server", 0), ("store", 0), ("store", 1), ("store", 2)] {
        cluster.run_command(&format!("format {role} --index {index} --data-directory {role}-{index}/data"));
    }
    cluster.run_command("cluster up . --mounts 2");
    assert_eq!(cluster.run_script("echo text > mnt/0/file; cat mnt/1/file"), "text\n");
}

#[test]
fn shard_servers_join_show_their_load_and_leave() {
    let cluster = Cluster::start("");
    cluster.run_script("echo first > mnt/0/file");
    assert!(cluster.run_command("cluster up . --shard-servers 2").contains("processes started: 2\n"));
    let count_loaded_servers = || {
        let status = cluster.run_command("status");
        status.lines().filter(|line| line.contains("up, no vote") && line.contains("shards")).count()
    };
    wait_until(|| count_loaded_servers() == 2);
    assert!(cluster.run_command("top --once --interval 100ms").contains("lock messages/s"));

    cluster.run_script("echo second >> mnt/1/file");
    cluster.send_signal("shard-server-0", Signal::TERM);
    wait_until(|| cluster.get_status()["shard_servers"].as_array().unwrap().len() == 1);
    assert_eq!(cluster.run_script("cat mnt/0/file"), "first\nsecond\n");
    cluster.run_command("cluster down .");
}
