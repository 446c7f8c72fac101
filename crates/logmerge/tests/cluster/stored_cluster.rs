//! The data directories of clusters of the released format versions, which every later version must open.
//!
//! Each archive has a main tree, finalized trees and the active trees of killed mounts, a Raft snapshot with later
//! log entries, and a listing of the files. It has no credentials. That of version 2 also has ACLs, and the receipts of
//! forwarded appends.

use rustix::process::Signal;

use crate::fixture::Cluster;

/// Prints every name, attribute and checksum of the current directory.
const LIST_FILES: &str = r"export LC_ALL=C
    find . -printf '%p %y %i %m %U:%G %n %s %T@ %C@ %l\n' | sort
    find . -type f -exec sha256sum {} + | sort
    getfacl --skip-base --numeric extents merged/empty";
const XATTR_NAME: &str = "user.origin";

fn get_archive_path(format_version: u8) -> String {
    format!("{}/tests/data/format-{format_version}.tar.gz", env!("CARGO_MANIFEST_DIR"))
}

fn list_files(cluster: &Cluster, mount_index: u32) -> String {
    cluster.run_script(&format!("cd mnt/{mount_index}; {LIST_FILES}"))
}

#[test]
#[ignore = "writes the archive of a new release, with the build that LOGMERGE_TEST_BINARY names"]
fn generate_archive() {
    let cluster = Cluster::start(
        "--mounts 4 --store-capacity 128MiB --set lease=3s --set raft_log_size=2KiB --set main_leaf_size=1KiB \
         --set main_parent_size=1KiB",
    );
    let format_version = std::fs::read(cluster.get_path("store-0/data/identity")).unwrap()[8];
    let archive_path = get_archive_path(format_version);
    assert!(
        !std::fs::exists(&archive_path).unwrap(),
        "a released archive must not change (path={archive_path})"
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
        format!("format {format_version}").as_bytes(),
        rustix::fs::XattrFlags::CREATE,
    )
    .unwrap();
    let append_concurrently = || {
        cluster.run_script(
            "for mount in mnt/*; do for index in {1..400}; do echo $mount $index; sleep 0.001; done >> $mount/log & done
            wait; sync mnt/*",
        )
    };
    append_concurrently();
    cluster.run_script("cd mnt/0; setfacl -m u:7001:r extents; setfacl -dm g:7002:rx merged/empty; sync .");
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
    append_concurrently();
    cluster
        .run_script("echo active >> mnt/0/link; chmod 755 mnt/1/extents; rm mnt/1/finalized/1?; sync mnt/*");
    std::fs::write(cluster.get_path("listing"), list_files(&cluster, 0)).unwrap();
    cluster.list_nodes().iter().for_each(|node| cluster.send_signal(node, Signal::KILL));
    cluster.run_command("cluster down .");
    cluster.run_script(&format!(
        "ls server-0/data/*snapshot*; tar --sparse --numeric-owner -czf '{archive_path}' cluster.toml listing s*/data"
    ));
}

#[test]
fn cluster_of_format_version_1_opens_whole_and_merges() {
    check_stored_cluster(1);
}

#[test]
fn cluster_of_format_version_2_opens_whole_and_merges() {
    check_stored_cluster(2);
}

fn check_stored_cluster(format_version: u8) {
    let archive_path = get_archive_path(format_version);
    let cluster = Cluster::create_directory();
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    cluster
        .run_script(&format!(r"tar -xzf '{archive_path}'; sed -Ei 's/127[.0-9]+:/{host}:/g' cluster.toml"));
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
    let expected_value = format!("format {format_version}").into_bytes();
    let mut value = vec![0; expected_value.len()];
    rustix::fs::getxattr(cluster.get_path("mnt/1/extents"), XATTR_NAME, &mut value[..]).unwrap();
    assert_eq!(value, expected_value);
    cluster.run_command("fsck --read-data");
}
