//! The data directories of a cluster of format version 1, which every later version must open.
//!
//! The archive has a main tree, finalized trees and the active trees of killed mounts, a Raft snapshot with later
//! log entries, and a listing of the files. It has no credentials.

use rustix::process::Signal;

use crate::fixture::Cluster;

const ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1.tar.gz");
/// Prints every name, attribute and checksum of the current directory.
const LIST_FILES: &str = r"export LC_ALL=C
    find . -printf '%p %y %i %m %U:%G %n %s %T@ %C@ %l\n' | sort
    find . -type f -exec sha256sum {} + | sort";
const XATTR_NAME: &str = "user.origin";
const XATTR_VALUE: &[u8] = b"format 1";

fn list_files(cluster: &Cluster, mount_index: u32) -> String {
    cluster.run_script(&format!("cd mnt/{mount_index}; {LIST_FILES}"))
}

#[test]
#[ignore = "overwrites the archive, which must not change once format version 1 is released"]
fn generate_archive() {
    let cluster = Cluster::start(
        "--store-capacity 128MiB --set lease=3s --set raft_log_size=2KiB --set main_leaf_size=1KiB \
         --set main_parent_size=1KiB",
    );
    cluster.run_script(
        "cd mnt/0; mkdir -p merged/empty
        for index in {1..300}; do echo $index > merged/$index; done
        seq 30000 > extents; echo end | dd of=sparse bs=1M seek=2; mkfifo fifo; ln -s merged/1 symlink
        ln merged/2 link; touch -d 2001-02-03 'näme with spaces'; sync .",
    );
    rustix::fs::setxattr(
        cluster.get_path("mnt/0/extents"),
        XATTR_NAME,
        XATTR_VALUE,
        rustix::fs::XattrFlags::CREATE,
    )
    .unwrap();
    cluster.run_command("merge wait");
    // A merge records scattered deletes in the parents, without rewriting the leaves.
    cluster.run_script("rm mnt/0/merged/{207,283}; sync mnt/0");
    cluster.run_command("merge wait");
    cluster.run_command("merge pause");
    cluster.run_script(
        "mkdir mnt/0/finalized
        for index in {10..69}; do mv mnt/$((index % 2))/{merged,finalized}/$index; done
        rm mnt/1/merged/1??; truncate -s 140000 mnt/1/extents; sync mnt/*",
    );
    cluster.run_command("merge finalize");
    cluster
        .run_script("echo active >> mnt/0/link; chmod 755 mnt/1/extents; rm mnt/1/finalized/1?; sync mnt/*");
    std::fs::write(cluster.get_path("listing"), list_files(&cluster, 0)).unwrap();
    cluster.list_nodes().iter().for_each(|node| cluster.send_signal(node, Signal::KILL));
    cluster.run_command("cluster down .");
    cluster.run_script(&format!(
        "ls server-0/data/*snapshot*; tar --sparse --numeric-owner -czf '{ARCHIVE_PATH}' cluster.toml listing s*/data"
    ));
}

#[test]
fn cluster_of_format_version_1_opens_whole_and_merges() {
    let cluster = Cluster::create_directory();
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    cluster
        .run_script(&format!(r"tar -xzf '{ARCHIVE_PATH}'; sed -Ei 's/127[.0-9]+:/{host}:/g' cluster.toml"));
    let config = logmerge_runtime::ClusterConfig::load(&cluster.get_path("cluster.toml"), &[]).unwrap();
    logmerge_rpc::ClusterCredentials::generate(config.cluster_id)
        .save(&config.credentials_directory)
        .unwrap();
    cluster.run_command("cluster up . --mounts 2");
    assert!(
        cluster.get_status_number("backlog.trees") >= 2 && cluster.get_status_number("main_tree.height") >= 2
    );

    let expected_listing = cluster.run_script("cat listing");
    assert_eq!(list_files(&cluster, 0), expected_listing);
    cluster.run_command("fsck --read-data");
    cluster.run_command("merge resume");
    cluster.run_command("merge wait");
    assert_eq!(list_files(&cluster, 1), expected_listing);
    let mut value = [0; XATTR_VALUE.len()];
    rustix::fs::getxattr(cluster.get_path("mnt/1/extents"), XATTR_NAME, &mut value).unwrap();
    assert_eq!(value, XATTR_VALUE);
    cluster.run_command("fsck --read-data");
}
