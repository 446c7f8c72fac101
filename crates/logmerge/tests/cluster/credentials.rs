//! Replacing leaked credentials.

use crate::fixture::{Cluster, wait_until};

#[test]
fn forced_rotation_on_a_running_cluster_refuses_the_old_credentials_and_keeps_the_data() {
    let cluster = Cluster::start("");
    cluster.run_script("mkdir leaked; cp -r cluster.toml credentials leaked; echo before > mnt/0/before");
    cluster.run_command("status --config leaked/cluster.toml");
    cluster.run_command("credentials rotate --force");
    wait_until(|| cluster.run_script("grep -L 'credentials changed' */log || true").is_empty());
    cluster.assert_command_fails("status --config leaked/cluster.toml", "were replaced");
    let script = "echo after > mnt/1/after; sync mnt/1/after; cat mnt/1/before mnt/0/after";
    assert_eq!(cluster.run_script(script), "before\nafter\n");
    wait_until(|| cluster.get_status()["healthy"] == true);
}

#[test]
fn rotation_refuses_the_old_credentials_once_every_node_has_switched() {
    let cluster = Cluster::start("");
    cluster.run_script("mkdir old; cp -r cluster.toml credentials old");
    cluster.run_command("credentials rotate");
    wait_until(|| {
        cluster.run_script("grep -L 'earlier credentials are now refused' */log || true").is_empty()
    });
    cluster.run_command("credentials status");
    cluster.assert_command_fails("status --config old/cluster.toml", "were replaced");
}

#[test]
fn rotation_replaces_a_lost_directory_and_the_next_command_waits_for_the_servers() {
    let cluster = Cluster::start("");
    cluster.run_script("rm -r credentials");
    cluster.run_command("credentials rotate");
    cluster.run_command("status --wait --timeout 1min");
    assert_eq!(cluster.run_script("stat -c %a credentials credentials/admin.pem"), "700\n600\n");
}
