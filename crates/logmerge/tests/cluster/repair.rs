//! Every repair, in one pass under load, and the commands that watch a cluster.

use rustix::process::Signal;

use crate::fixture::{Cluster, wait_until};
use crate::isolation::run_in_own_process;
use crate::load::Load;

const WAIT_UNTIL_HEALTHY: &str = "status --wait --timeout 2min";

#[track_caller]
fn wait_for_problem(cluster: &Cluster, expected_text: &str) {
    wait_until(|| cluster.get_status()["problems"].to_string().contains(expected_text));
}

#[test]
fn every_repair_under_load_loses_nothing() {
    run_in_own_process(|| {
        let cluster = Cluster::start("--mounts 3 --workers 0 --set lease=3s --set store_failure_timeout=4s");
        let load = Load::start(&cluster, "load");
        load.wait_for_files(20);
        cluster.assert_command_fails("stores drain 0", "too few active stores");
        cluster.assert_command_fails("stores remove 0", "not drained");
        cluster.assert_command_fails("stores drain 9", "not in the cluster map");

        cluster.run_command("cluster up . --stores 5");
        wait_until(|| cluster.get_status()["stores"][4]["groups"].as_u64() > Some(0));
        cluster.run_command("stores drain 0");
        cluster.run_command("stores remove 0");
        cluster.send_signal("store-1", Signal::KILL);
        wait_for_problem(&cluster, "have restored its replicas");
        cluster.run_command("stores remove 1");

        let leader = cluster.get_status_number("leader");
        let address =
            cluster.get_status()["servers"][leader as usize]["address"].as_str().unwrap().to_owned();
        cluster.send_signal(&format!("server-{leader}"), Signal::KILL);
        wait_for_problem(&cluster, &format!("Server {leader} ({address}) is down"));
        let host = address.split_once(':').unwrap().0;
        cluster
            .run_script(&format!("rm server-{leader}/data/*; sed -i s/{address}/{host}:9999/ cluster.toml"));
        cluster.run_command("cluster up .");
        cluster.run_command(WAIT_UNTIL_HEALTHY);

        let clients = cluster.run_command("clients list");
        let client_id =
            clients.lines().find(|line| line.ends_with("mnt/2")).unwrap().split(' ').next().unwrap();
        cluster.run_command(&format!("clients evict {client_id}"));

        for node in ["server-0", "server-1", "server-2", "store-2", "store-3", "store-4", "mount-2"] {
            cluster.send_signal(node, Signal::TERM);
            cluster.run_script(&format!("flock {node}/pid flock {node}/data true"));
            cluster.run_command("cluster up .");
            cluster.run_command(WAIT_UNTIL_HEALTHY);
        }
        load.wait_for_files(20);
        for record in load.stop() {
            assert!(record.error.is_none(), "a writer failed (error={:?})", record.error);
            assert_eq!(record.find_violations(&cluster.get_path("mnt/2")).first(), None);
        }
        cluster.run_command("fsck --read-data");
        assert_eq!(cluster.get_status()["problems"].to_string(), "[]");
    });
}

#[test]
fn commands_explain_a_missing_leader() {
    let cluster = Cluster::start("--mounts 0 --workers 0 --set lease=3s");
    cluster.send_signal("server-0", Signal::KILL);
    cluster.send_signal("server-2", Signal::KILL);
    wait_until(|| !cluster.create_command("status --timeout 1s").output().unwrap().status.success());
    for command in ["status", "fsck", "mount store-0"] {
        cluster.assert_command_fails(&format!("{command} --timeout 1s"), "recover --lost-servers 0,2");
    }
}

#[test]
fn top_names_a_directory_with_two_writers() {
    let cluster = Cluster::start("--workers 0");
    cluster.run_script("mkdir -p mnt/0/results/shared");
    wait_until(|| {
        cluster
            .run_script("for index in {1..10}; do sync $(mktemp -p mnt/$((index % 2))/results/shared); done");
        cluster.run_command("top --once --paths --interval 50ms").contains(r#"contended   "/results/shared""#)
    });
}

#[test]
fn status_summarizes_healthy_stores_and_ok_to_stop_counts_only_running_ones() {
    let cluster = Cluster::start("--mounts 0 --workers 0 --stores 10 --store-capacity 256MiB");
    let status = cluster.run_command("status");
    assert!(status.contains("survives the loss of any one store, but NOT of a host"), "{status}");
    assert!(status.contains("10 up, in 1 failure domain") && !status.contains("store 9"), "{status}");
    let status = cluster.run_command("status --all-stores");
    assert!(status.contains("store 9") && status.matches(", witness").count() >= 3, "{status}");

    wait_until(|| cluster.create_command("stores ok-to-stop 1").status().unwrap().success());
    cluster.assert_command_fails("stores ok-to-stop 10", "not in the cluster map");
    cluster.assert_command_fails("stores ok-to-stop 0 1", "would lack a majority");
    // The leader still counts this store as up.
    cluster.send_signal("store-0", Signal::KILL);
    cluster.assert_command_fails("stores ok-to-stop 1", "down_or_catching_up={0");
    cluster.send_signal("store-1", Signal::KILL);
    wait_for_problem(&cluster, "Commits use the other groups");
    let status = cluster.run_command("status");
    assert!(status.matches("DOWN, in ").count() == 2, "{status}");
}
