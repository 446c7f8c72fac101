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
    cluster.run_command(&format!("recover --lost-servers {},{}", lost_indexes[0], lost_indexes[1]));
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
