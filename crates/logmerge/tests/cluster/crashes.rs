//! Processes that are killed or paused under load.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::Signal;

use crate::fixture::{Cluster, wait_until};
use crate::isolation::run_in_own_process;
use crate::load::{Load, WriterRecord};

/// Frequent merge rounds and small nodes, so that a fault also interrupts merging.
const OPTIONS: &str = "--mounts 3 --set lease=4s --set merge_interval=200ms --set main_leaf_size=1KiB";

#[track_caller]
fn assert_confirmed_changes_are_visible(cluster: &Cluster, records: &[WriterRecord]) {
    for record in records {
        assert_eq!(record.find_violations(&cluster.get_path("mnt/2")), Vec::<PathBuf>::new());
    }
}

fn assert_cluster_recovers(cluster: &Cluster) {
    cluster.run_command("cluster up .");
    wait_until(|| cluster.get_status()["healthy"] == true);
    cluster.run_command("merge wait --timeout 2min");
    cluster.run_command("fsck --read-data");
}

#[test]
fn fsynced_changes_survive_killing_every_process() {
    run_in_own_process(|| {
        let cluster = Cluster::start(OPTIONS);
        let mut records = Vec::new();
        for name in ["first", "second"] {
            let load = Load::start(&cluster, name);
            load.wait_for_files(50);
            cluster.run_command("merge wait --timeout 2min");
            load.wait_for_files(20);
            assert!(!load.has_failed(), "{:?}", load.stop().map(|record| record.error));
            cluster.list_nodes().iter().for_each(|node| cluster.send_signal(node, Signal::KILL));
            records.extend(load.stop());
            cluster.run_command("cluster up .");
            assert_confirmed_changes_are_visible(&cluster, &records);
        }
        assert_cluster_recovers(&cluster);
        assert_confirmed_changes_are_visible(&cluster, &records);
    });
}

/// Requires that no system call fails, and that merging continues, while the chosen node is down.
fn check_service_continues(signal: Signal, choose_node: impl FnOnce(&Cluster) -> String) {
    run_in_own_process(|| {
        let cluster = Cluster::start(&format!("{OPTIONS} --set mount_worker=false"));
        let load = Load::start(&cluster, "load");
        load.wait_for_files(30);
        let node = choose_node(&cluster);
        cluster.send_signal(&node, signal);
        load.wait_for_files(30);
        cluster.run_command("merge wait --timeout 2min");
        let records = load.stop();
        for record in &records {
            assert!(record.error.is_none(), "{:?}", record.error);
        }
        assert_confirmed_changes_are_visible(&cluster, &records);
        wait_until(|| cluster.get_status()["healthy"] == node.starts_with("worker"));
        if signal == Signal::STOP {
            cluster.send_signal(&node, Signal::CONT);
        }
        assert_cluster_recovers(&cluster);
    });
}

fn get_leader(cluster: &Cluster) -> String {
    format!("server-{}", cluster.get_status_number("leader"))
}

#[test]
fn service_continues_when_the_leader_is_killed() {
    check_service_continues(Signal::KILL, get_leader);
}

#[test]
fn service_continues_when_the_leader_is_paused() {
    check_service_continues(Signal::STOP, get_leader);
}

#[test]
fn service_continues_when_a_store_is_killed() {
    check_service_continues(Signal::KILL, |_| "store-1".into());
}

#[test]
fn service_continues_when_a_store_is_paused() {
    check_service_continues(Signal::STOP, |_| "store-1".into());
}

#[test]
fn service_continues_when_a_worker_is_killed() {
    check_service_continues(Signal::KILL, |_| "worker-0".into());
}

/// The watchdog's exit must interrupt the copy of a request to expose a wrong error, so the test needs many kills.
#[test]
fn writes_to_a_killed_mount_fail_with_a_connection_error() {
    run_in_own_process(|| {
        const MOUNT_COUNT: usize = 12;
        let cluster =
            Cluster::start(&format!("--mounts {MOUNT_COUNT} --set lease=2s --set dirty_limit=1MiB"));
        let signal_servers =
            |signal| (0..3).for_each(|index| cluster.send_signal(&format!("server-{index}"), signal));
        let contents = &vec![1; 1 << 20];
        for _ in 0..4 {
            let files = Vec::from_iter((0..MOUNT_COUNT * 4).map(|index| {
                File::create(cluster.get_path(format!("mnt/{}/{index}", index % MOUNT_COUNT))).unwrap()
            }));
            signal_servers(Signal::STOP);
            std::thread::scope(|scope| {
                for mut file in files {
                    scope.spawn(move || {
                        let error = std::iter::repeat_with(|| file.write_all(contents))
                            .find_map(Result::err)
                            .unwrap();
                        assert!(
                            matches!(error.kind(), ErrorKind::NotConnected | ErrorKind::ConnectionAborted),
                            "{error}"
                        );
                    });
                }
                for index in 0..MOUNT_COUNT {
                    std::thread::sleep(Duration::from_millis(30));
                    cluster.send_signal(&format!("mount-{index}"), Signal::KILL);
                }
            });
            signal_servers(Signal::CONT);
            cluster.restart_nodes(&[]);
        }
    });
}
