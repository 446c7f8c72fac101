//! Write errors of real block devices, after which Linux keeps the failed pages cached and marks them clean.

use crate::fixture::{Cluster, wait_until};

/// Defines `load_table NODE TARGET [PARAMETER]...`, which replaces the device-mapper target below that node's data.
const LOAD_TABLE: &str = r#"load_table() {
    device=$(losetup --noheadings --output NAME --associated $1.img)
    dmsetup load $1 --table "0 $(blockdev --getsz $device) $2 $device 0 ${*:3}"
    dmsetup resume --nolockfs --noudevsync $1
}"#;
/// The record of this many new names is a frame of several pages.
const FILE_COUNT: usize = 3_000;

fn move_to_devices(cluster: &Cluster, nodes: &str) {
    cluster.run_command("merge pause");
    cluster.run_command("cluster down .");
    // With a journal, an error would usually make the file system read-only, and the operator would remount it.
    cluster.run_script(&format!(
        "{LOAD_TABLE}
        for node in {nodes}; do
            mkfs.ext4 -q -b 4096 -O ^has_journal -e continue -d $node/data $node.img 256M
            losetup --find $node.img; dmsetup create --notable $node; load_table $node linear; dmsetup mknodes
            mount /dev/mapper/$node $node/data; rmdir $node/data/lost+found
        done"
    ));
    cluster.restart_nodes(&[]);
}

fn remount_devices(cluster: &Cluster, nodes: &str) {
    cluster.run_command("cluster down .");
    cluster.run_script(&format!(
        "for node in {nodes}; do umount $node/data; mount /dev/mapper/$node $node/data; done"
    ));
    cluster.restart_nodes(&[]);
}

fn check_and_remove_devices(cluster: &Cluster, nodes: &str) {
    cluster.run_command("fsck");
    cluster.run_command("cluster down .");
    cluster.run_script(&format!(
        "for node in {nodes}; do
            umount $node/data; dmsetup remove --noudevsync $node
            losetup --detach $(losetup --noheadings --output NAME --associated $node.img)
        done"
    ));
}

#[test]
#[ignore = "needs dm-flakey; scripts/test runs it in a guest"]
fn synced_files_survive_a_failed_sync_on_each_server_and_a_remount_of_the_disks() {
    let cluster = Cluster::start("--mounts 1 --set commit_interval=10min");
    let run_script = |script: &str| cluster.run_script(&format!("{LOAD_TABLE}\n{script}"));
    move_to_devices(&cluster, "server-{0..2}");

    for node in ["server-0", "server-1", "server-2"] {
        run_script(&format!(
            "mkdir mnt/0/{node}; sync mnt/0
            perl -e 'symlink(0, $_) or die for @ARGV' mnt/0/{node}/{{1..{FILE_COUNT}}}
            load_table {node} flakey 0 1000 1 error_writes
            sync mnt/0; flock {node}/pid true
            load_table {node} linear"
        ));
        cluster.restart_nodes(&[]);
        wait_until(|| cluster.get_status()["healthy"] == true);
        run_script(&format!("echo {node} > mnt/0/after-{node}; sync mnt/0"));
    }

    remount_devices(&cluster, "server-{0..2}");
    assert_eq!(run_script("cat mnt/0/after-*"), "server-0\nserver-1\nserver-2\n");
    assert_eq!(run_script("find mnt/0/server-* -type l").lines().count(), 3 * FILE_COUNT);
    check_and_remove_devices(&cluster, "server-{0..2}");
}

#[test]
#[ignore = "needs dm-flakey; scripts/test runs it in a guest"]
fn scrubber_finds_and_repairs_corruption_behind_the_page_cache() {
    let cluster =
        Cluster::start("--mounts 1 --servers 1 --stores 2 --store-capacity 128MiB --set scrub_interval=1s");
    move_to_devices(&cluster, "store-0");
    cluster.run_script(
        "{ head -c 50000 /dev/urandom; echo MARKER; } > mnt/0/file; sync mnt/0/file
        offset=$(grep --text --byte-offset --only-matching MARKER store-0.img | cut -d: -f1)
        echo marker | dd of=store-0.img bs=1 seek=$offset conv=notrunc",
    );
    wait_until(|| cluster.run_script("grep --count --text MARKER store-0.img || true") != "0\n");
    assert!(cluster.run_script("cat store-0/log").contains("checksum mismatch"));
    check_and_remove_devices(&cluster, "store-0");
}
