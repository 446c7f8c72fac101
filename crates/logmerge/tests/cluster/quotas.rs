//! `logmerge quota`, and its limits through mounts.

use serde_json::{Value, json};

use crate::fixture::Cluster;

fn list_quotas(cluster: &Cluster, kind: &str) -> Vec<Value> {
    let rows: Vec<Value> = serde_json::from_str(&cluster.run_command("quota list --json")).unwrap();
    rows.into_iter().filter(|row| row["kind"] == kind).collect()
}

/// Runs `command`, which must fail with `EDQUOT`.
#[track_caller]
fn assert_refused(cluster: &Cluster, command: &str) {
    let message = cluster.run_script(&format!("! (LC_ALL=C {command}) 2>&1"));
    assert!(message.contains("Disk quota exceeded"), "command={command:?}, message={message:?}");
}

#[test]
fn project_limit_is_reached_by_several_mounts_and_shown_by_df() {
    let cluster = Cluster::start("--mounts 3");
    cluster.run_script("mkdir -p mnt/0/projects/a; head -c 1M /dev/zero > mnt/0/projects/a/earlier");
    cluster.run_command("quota set --path mnt/1/projects/a --bytes 4MiB");
    cluster.run_command("quota set --path /projects/a --inodes 0.2k");
    let get_df =
        |fields| cluster.run_script(&format!("df -B1 --output={fields} mnt/2/projects/a | tail -1 | xargs"));
    assert_eq!(get_df("size,used,avail,itotal,iused"), "4194304 1048576 3145728 200 2\n");

    cluster.run_script(
        "for index in 0 1 2; do touch mnt/$index/projects/a/$index-{1..200} 2> /dev/null & done; wait
         touch mnt/0/projects/a/last-{1..3} 2> /dev/null || true",
    );
    assert_eq!(cluster.run_script("find mnt/1/projects/a | wc -l"), "200\n");
    assert_refused(&cluster, "mkdir mnt/2/projects/a/directory");
    // A close reaches its mount late, so a file that another mount has just used could be left to the sweeper.
    cluster.run_script("touch mnt/2/outside; head -c 3M /dev/zero >> mnt/2/projects/a/earlier");
    assert_refused(&cluster, "mv mnt/2/outside mnt/2/projects/a");
    assert_refused(
        &cluster,
        "dd if=/dev/zero of=mnt/2/projects/a/earlier bs=1 count=1 oflag=append conv=notrunc",
    );
    let expected = json!({"kind": "project", "id": 1, "name": "/projects/a", "used_bytes": 4 << 20, "limit_bytes": 4 << 20,
        "used_inodes": 200, "limit_inodes": 200});
    assert_eq!(list_quotas(&cluster, "project"), [expected]);

    cluster.run_script(
        "cd mnt/2/projects/a; exec 3< earlier; rm earlier; exec 3<&-; head -c 4M /dev/zero > later",
    );
    cluster.run_command("quota remove --path /projects/a");
    cluster.run_script("cp mnt/0/projects/a/later mnt/0/projects/a/copy");
    assert!(list_quotas(&cluster, "project").is_empty());
    cluster.run_command("fsck");
}

#[test]
fn owners_are_limited_by_name_or_number_and_invalid_input_changes_nothing() {
    let cluster = Cluster::start("");
    cluster.run_script("mkdir -p mnt/0/outer/inner; touch mnt/0/file");
    cluster.run_command("quota set --path /outer --bytes unlimited");
    cluster.run_command("quota set --user root --inodes 5");
    cluster.run_command("quota set --group 4242 --inodes 0");
    cluster.run_script("touch mnt/1/last");
    assert_refused(&cluster, "touch mnt/0/excess");
    assert_refused(&cluster, "chgrp 4242 mnt/0/file");
    let listing = cluster.run_command("quota list");
    for (arguments, expected_message) in [
        ("set --user no-such-user --bytes 1G", "no such user"),
        ("set --group no-such-group --bytes 1G", "no such group"),
        ("set --user 0 --bytes 1X", "invalid value '1X'"),
        ("set --user 0 --inodes 1GiB", "invalid value '1GiB'"),
        ("set --user 0", "required"),
        ("set --user 0 --group 0 --bytes 1G", "cannot be used with"),
        ("set --path /missing --bytes 1G", "neither below a logmerge mount nor in the file system"),
        ("set --path mnt/0/file --bytes 1G", "not a directory"),
        ("set --path /outer/inner --bytes 1G", "cannot be nested"),
        ("set --project 7 --bytes 1G", "no such project"),
        ("remove --path /outer/inner", "not the top of a project"),
        ("remove --user 77", "user 77 has no limit"),
    ] {
        cluster.assert_command_fails(&format!("quota {arguments}"), expected_message);
    }
    // A relative path in a mount does not start at the root of the file system.
    let mut command = cluster.create_command("quota set --path outer --bytes 1G");
    command
        .current_dir(cluster.get_path("mnt/0/outer"))
        .env("LOGMERGE_CONFIG", cluster.get_path("cluster.toml"));
    let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(message.contains("resolve the path below a logmerge mount failed"), "message={message:?}");
    assert_eq!(cluster.run_command("quota list"), listing);

    cluster.run_command("quota remove --user 0");
    cluster.run_script("touch mnt/0/excess; rm -r mnt/0/outer");
    assert_eq!(list_quotas(&cluster, "project")[0]["name"], Value::Null);
    cluster.run_command("quota remove --project 1");
    assert!(list_quotas(&cluster, "project").is_empty());
}
