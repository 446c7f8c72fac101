//! Servers that lose their disks, and `logmerge recover`.

use rustix::process::Signal;

use crate::fixture::{Cluster, wait_until};

#[test]
fn recover_continues_with_one_server_and_admits_empty_replacements() {
    let cluster = Cluster::start("--set lease=4s");
    wait_until(|| cluster.get_status()["healthy"] == true);
    cluster.run_script("echo first > mnt/0/first && sync mnt/0/first");
    cluster.assert_command_fails("recover --lost-servers 2", "no recovery is needed");

    // The leader has every committed entry, so this recovery loses nothing.
    let leader = cluster.get_status_number("leader");
    let lost_indexes = [(leader + 1) % 3, (leader + 2) % 3];
    for index in lost_indexes {
        cluster.send_signal(&format!("server-{index}"), Signal::KILL);
    }
    cluster.assert_command_fails(&format!("recover --lost-servers {}", lost_indexes[0]), "not answer");
    let command = format!("recover --lost-servers {},{}", lost_indexes[0], lost_indexes[1]);
    let refusal = String::from_utf8(cluster.create_command(&command).output().unwrap().stderr).unwrap();
    let (_, code) = refusal.split_once("repeat the command with --confirm").expect(&refusal);
    cluster.run_command(&format!("{command} --confirm {code}"));
    assert!(cluster.run_command("status").contains("\nrollback "));
    cluster.run_script("echo second > mnt/0/second && sync mnt/0/second");

    for index in lost_indexes {
        cluster.run_script(&format!("rm server-{index}/data/*"));
    }
    cluster.run_command("cluster up .");
    wait_until(|| cluster.get_status()["healthy"] == true);
    cluster.send_signal(&format!("server-{leader}"), Signal::KILL);
    wait_until(|| cluster.get_status()["leader"].as_u64().is_some_and(|index| index != leader));
    cluster.run_script("grep -x first mnt/1/first && grep -x second mnt/1/second");
    cluster.run_command("fsck");
}

#[test]
fn recover_from_an_outdated_server_is_refused_and_loses_nothing() {
    let cluster = Cluster::start("--set lease=4s");
    wait_until(|| cluster.get_status()["healthy"] == true);
    cluster.send_signal("server-2", Signal::KILL);
    cluster.run_script("flock server-2/pid mv server-2/data outdated; mkdir server-2/data");
    cluster.run_script("echo later > mnt/0/later; sync mnt/0/later");
    cluster.run_command("merge wait");
    cluster.run_command("cluster down .");
    cluster.run_script("mv outdated/* server-2/data; for index in 0 1; do mv server-$index/data intact-$index; mkdir server-$index/data; done");
    cluster.assert_command_fails("cluster up . --timeout 1s", "no answer");
    wait_until(|| {
        let output = cluster.create_command("status --timeout 1s").output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("commits may be lost")
    });
    for node in ["server-0", "server-1"] {
        cluster.send_signal(node, Signal::KILL);
    }
    cluster.assert_command_fails("status --timeout 1s", "recover --lost-servers 0,1");
    cluster.assert_command_fails("recover --lost-servers 0,1", "commits may be lost");
    cluster.run_script(
        "for index in 0 1; do rm -r server-$index/data; mv intact-$index server-$index/data; done",
    );
    cluster.run_command("cluster up .");
    cluster.run_script("grep -x later mnt/1/later");
    assert!(cluster.get_status()["last_rollback_time"].is_null());
}
