//! A rolling upgrade of real processes and mounts.

use std::process::Command;

use logmerge_format::Version;
use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::{Cluster, wait_until};
use crate::isolation::run_in_own_process;
use crate::load::Load;

const OLD: Version = Version(Version::LATEST.0 - 1);
const NEW: Version = Version::LATEST;
const NODES: [&str; 8] =
    ["store-0", "server-0", "worker-0", "server-1", "store-1", "shard-server-0", "server-2", "store-2"];
const OPTIONS: &str = "--mounts 3 --workers 1 --shard-servers 1 --set lease=2s --set raft_log_size=16KiB";

/// The old version is this build with a limit, or the build that `LOGMERGE_TEST_OLD_BINARY` names.
fn create_command(cluster: &Cluster, version: Version, arguments: &str) -> Command {
    let mut command = cluster.create_command(arguments);
    if version == OLD
        && let Some(path) = std::env::var_os("LOGMERGE_TEST_OLD_BINARY")
    {
        command = Command::new(path);
        command.args(arguments.split_whitespace()).current_dir(cluster.get_path(""));
    }
    command.env("LOGMERGE_MAX_VERSION", version.to_string());
    command
}

fn start_stopped_nodes(cluster: &Cluster, version: Version) {
    let output = create_command(cluster, version, &format!("cluster up . {OPTIONS}")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn stop_node(cluster: &Cluster, node: &str, signal: Signal) {
    cluster.send_signal(node, signal);
    cluster.run_script(&format!("flock {node}/pid true; [[ ! -d {node}/data ]] || flock {node}/data true"));
}

fn get_upgrade_status(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.run_command("upgrade status --json")).unwrap()
}

fn count_nodes(cluster: &Cluster, version: Version) -> usize {
    get_upgrade_status(cluster)["nodes"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|node| node["version"] == version.0)
        .count()
}

fn assert_intact(cluster: &Cluster, load: Load) {
    for record in load.stop() {
        assert!(record.error.is_none(), "a writer failed (error={:?})", record.error);
        assert_eq!(record.find_violations(&cluster.get_path("mnt/2")).first(), None);
    }
}

#[test]
fn cluster_is_upgraded_rolled_back_upgraded_and_finalized_under_load() {
    run_in_own_process(|| {
        let cluster = Cluster::create_directory();
        start_stopped_nodes(&cluster, OLD);
        let restart_mount = |index| {
            cluster.stop_mount(index);
            start_stopped_nodes(&cluster, NEW);
        };
        restart_mount(1);
        let load = Load::start(&cluster, "mixed");
        for (version, signal) in [(NEW, Signal::TERM), (OLD, Signal::KILL), (NEW, Signal::TERM)] {
            for node in NODES {
                stop_node(&cluster, node, signal);
                start_stopped_nodes(&cluster, version);
                load.wait_for_files(3);
            }
            wait_until(|| count_nodes(&cluster, NEW) == if version == NEW { NODES.len() + 1 } else { 1 });
            cluster.assert_command_fails("upgrade finalize", &format!("mnt/0) supports only version {OLD}"));
        }
        assert_intact(&cluster, load);
        assert_eq!(get_upgrade_status(&cluster)["cluster_version"], OLD.0);

        restart_mount(0);
        restart_mount(2);
        let load = Load::start(&cluster, "final");
        load.wait_for_files(3);
        assert!(cluster.run_command("upgrade finalize").contains(&format!("from version {OLD} to {NEW}")));
        load.wait_for_files(3);
        assert!(cluster.run_command("upgrade status").contains("no upgrade is in progress"));
        assert_eq!(cluster.run_command("servers list").matches("follower").count(), 2);
        for (role, index) in [("server", 1), ("store", 1)] {
            let node = format!("{role}-{index}");
            wait_until(|| std::fs::read(cluster.get_path("store-1/data/identity")).unwrap()[8] == NEW.0);
            stop_node(&cluster, &node, Signal::TERM);
            let hash_files = || cluster.run_script(&format!("sha256sum {node}/data/*"));
            let expected_hashes = hash_files();
            let arguments =
                format!("{role} --config cluster.toml --index {index} --data-directory {node}/data");
            let output = create_command(&cluster, OLD, &arguments).output().unwrap();
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(
                message.contains(&format!("unsupported format version (maximum={OLD}, actual={NEW})")),
                "{message}"
            );
            assert_eq!(hash_files(), expected_hashes);
            start_stopped_nodes(&cluster, NEW);
        }
        load.wait_for_files(3);
        assert_intact(&cluster, load);
        cluster.run_command("fsck --read-data");
    });
}

#[test]
fn fenced_old_mount_blocks_the_finalization_and_exits_with_the_cause_if_it_was_evicted() {
    run_in_own_process(|| {
        let cluster = Cluster::create_directory();
        start_stopped_nodes(&cluster, OLD);
        (1..3).for_each(|index| cluster.stop_mount(index));
        NODES.into_iter().for_each(|node| stop_node(&cluster, node, Signal::TERM));
        start_stopped_nodes(&cluster, NEW);
        wait_until(|| count_nodes(&cluster, NEW) == NODES.len() + 2 && count_nodes(&cluster, OLD) == 1);
        // The call waits until the mount has rejoined, if the restart has fenced it.
        cluster.run_script("touch mnt/0/rejoined; sync mnt/0/rejoined");
        cluster.assert_command_fails("upgrade finalize --evict-fenced", "mnt/0) supports only version");

        cluster.run_script("touch mnt/0/file");
        cluster.send_signal("mount-0", Signal::STOP);
        // A silent client is fenced sooner if another one waits for it.
        cluster.run_script("touch mnt/1/file");
        wait_until(|| cluster.run_command("upgrade status").contains("(fenced)"));
        cluster.assert_command_fails("upgrade finalize", "may return with uncommitted changes");
        assert!(cluster.run_command("upgrade finalize --evict-fenced").contains("mnt/0) is evicted"));

        cluster.send_signal("mount-0", Signal::CONT);
        cluster.run_script("flock mount-0/pid true; grep 'error: the cluster was upgraded' mount-0/log");
        cluster.assert_command_fails("status mnt/0", "the mount's process has exited");
    });
}
