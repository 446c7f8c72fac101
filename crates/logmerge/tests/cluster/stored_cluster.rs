//! The data directories of clusters of the released format versions, which every later version must open.
//!
//! Each `format-N` archive has a main tree, finalized trees and the active trees of killed mounts, a Raft checkpoint with later
//! log entries, and a listing of the files. It has no credentials. That of version 2 also has ACLs, and the receipts of
//! forwarded appends. That of version 5 also has quotas, a project, a ready and a pending snapshot, and unsealed intent logs.
//!
//! `tests/data/record-log` writes the `small-stores` archives, in which the cut limit decides outcomes. Their `events` are
//! the outcomes that the last serving build logged.

use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::{Cluster, wait_until};
use crate::snapshots::SnapshotMount;

/// Prints every name, attribute and checksum of the current directory.
const LIST_FILES: &str = r"export LC_ALL=C
    find . -printf '%p %y %i %m %U:%G %n %s %T@ %C@ %l\n' | sort
    find . -type f -exec sha256sum {} + | sort
    [[ ! -e extents ]] || getfacl --skip-base --numeric extents merged/empty";
const XATTR_NAME: &str = "user.origin";

fn get_archive_path(format_version: u8) -> String {
    format!("{}/tests/data/format-{format_version}.tar.gz", env!("CARGO_MANIFEST_DIR"))
}

fn get_log_archive_path(name: &str) -> String {
    format!("{}/tests/data/small-stores-{name}.tar.xz", env!("CARGO_MANIFEST_DIR"))
}

fn list_files(cluster: &Cluster, mount_index: u32) -> String {
    cluster.run_script(&format!("cd mnt/{mount_index}; {LIST_FILES}"))
}

#[test]
#[ignore = "writes the archive of a new release, with the build that LOGMERGE_TEST_BINARY names"]
fn generate_archive() {
    let cluster = Cluster::start(
        "--mounts 4 --store-capacity 128MiB --set lease=3s --set raft_log_size=2KiB --set main_leaf_size=1KiB \
         --set main_parent_size=1KiB --set commit_interval=1min",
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
    cluster.run_script("cd mnt/0; mkdir project; seq 9000 > project/input; chown 7001 project/input; sync .");
    cluster.run_command("quota set --path /project --bytes 1MiB --inodes 3");
    cluster.run_command("quota set --user 7001 --inodes 10");
    cluster.run_command("snapshot create ready");
    std::fs::write(cluster.get_path("listing-ready"), list_files(&cluster, 0)).unwrap();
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
    cluster.run_command("snapshot create pending --no-wait");
    std::fs::write(cluster.get_path("listing-pending"), list_files(&cluster, 0)).unwrap();
    append_concurrently();
    cluster
        .run_script("echo active >> mnt/0/link; chmod 755 mnt/1/extents; rm mnt/1/finalized/1?; sync mnt/*");
    // A repeated small sync writes an intent record.
    cluster.run_script(
        "for index in {1..9}; do echo $index >> mnt/0/project/synced; sync mnt/0/project/synced; done",
    );
    std::fs::write(cluster.get_path("listing"), list_files(&cluster, 0)).unwrap();
    cluster.list_nodes().iter().for_each(|node| cluster.send_signal(node, Signal::KILL));
    cluster.run_command("cluster down .");
    cluster.run_script(&format!(
        "ls server-0/data/*snapshot*; tar --sparse --numeric-owner -czf '{archive_path}' cluster.toml listing* s*/data"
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

#[test]
fn cluster_of_format_version_3_opens_whole_and_merges() {
    check_stored_cluster(3);
}

#[test]
fn cluster_of_format_version_4_opens_whole_and_merges() {
    check_stored_cluster(4);
}

#[test]
fn cluster_of_format_version_5_opens_whole_and_merges() {
    let cluster = check_stored_cluster(5);
    let metrics = String::from_iter(
        (0..3).map(|index| cluster.get_metrics_page(&format!("server-{index}"), "/metrics")),
    );
    assert!(
        metrics
            .lines()
            .any(|line| line.starts_with("logmerge_intent_sealed_records") && !line.ends_with(" 0")),
        "no intent record was sealed"
    );
    cluster.run_script("cd mnt/0/project; [[ $(touch third 2>&1) == *'quota exceeded'* ]]");
    let _snapshot_mount = SnapshotMount::start(&cluster);
    // A snapshot has its own inode numbers, which are the third field.
    let filter = "sed -E '/^[.]/ s/ ([dflp]) [0-9]+ / \\1 /'";
    for name in ["ready", "pending"] {
        assert_eq!(
            cluster.run_script(&format!("cd snapshots/{name}; ({LIST_FILES}) | {filter}")),
            cluster.run_script(&format!("{filter} listing-{name}"))
        );
    }
}

#[test]
fn log_of_format_version_1_replays_with_its_outcomes() {
    check_recorded_log("1");
}

#[test]
fn log_of_format_version_2_replays_with_its_outcomes() {
    check_recorded_log("2");
}

#[test]
fn log_of_format_version_3_replays_with_its_outcomes() {
    check_recorded_log("3");
}

#[test]
fn log_on_which_version_3_has_only_started_replays_with_the_outcomes_of_version_2() {
    check_recorded_log("2-started-3");
}

#[test]
fn log_of_version_2_on_which_version_3_has_served_replays_with_the_outcomes_of_version_3() {
    check_recorded_log("2-served-3");
}

#[test]
fn servers_that_diverged_under_version_3_all_get_the_state_of_its_leader() {
    check_recorded_log("2-diverged-3");
}

#[test]
fn wrong_blocks_of_a_store_that_missed_a_restore_under_version_2_are_replaced() {
    let cluster = extract_archive(&get_log_archive_path("2-missed-restore")).start_nodes("--mounts 1");
    cluster.run_command("status --wait");
    cluster.run_script("grep -q 'differs from its reference' store-2/log");
    cluster.run_command("cluster down .");
    // Only store 2 keeps its blocks.
    cluster.run_script("rm store-[01]/data/*");
    cluster.restart_nodes(&[]);
    cluster.run_command("fsck --read-data");
    assert!(
        list_files(&cluster, 0) == cluster.run_script("cat listing"),
        "the files differ from the listing"
    );
}

#[test]
fn store_that_no_server_accepts_leaves_a_directory_of_an_earlier_version_unchanged() {
    let cluster = extract_archive(&get_archive_path(3));
    let hash_files = || cluster.run_script("sha256sum store-0/data/*");
    let expected_hashes = hash_files();
    let log = std::fs::File::create(cluster.get_path("store-0/log")).unwrap();
    let mut command = cluster.create_command("store --index 0 --data-directory store-0/data");
    let store = scopeguard::guard(command.stderr(log).spawn().unwrap(), |mut child| {
        child.kill().unwrap();
        child.wait().unwrap();
    });
    wait_until(|| cluster.run_script("cat store-0/log").contains("waiting for a server of this release"));
    drop(store);
    assert_eq!(hash_files(), expected_hashes);
}

#[test]
fn nodes_that_cannot_join_leave_directories_of_an_earlier_version_unchanged() {
    let cluster = extract_archive(&get_archive_path(3));
    // A store closes the zones that were open at its crash, as every version does.
    let hash_files = || cluster.run_script("sha256sum server-*/data/* store-*/data/{identity,log-position}");
    let expected_hashes = hash_files();
    // Server 2 stays down, so no generation forms.
    let nodes = [("server", 0), ("server", 1), ("store", 0)].map(|(role, index)| {
        let log = std::fs::File::create(cluster.get_path(format!("{role}-{index}/log"))).unwrap();
        let mut command =
            cluster.create_command(&format!("{role} --index {index} --data-directory {role}-{index}/data"));
        scopeguard::guard(command.stderr(log).spawn().unwrap(), |mut child| {
            child.kill().unwrap();
            child.wait().unwrap();
        })
    });
    for node in ["server-0", "server-1"] {
        wait_until(|| cluster.run_script(&format!("cat {node}/log")).contains("no leader"));
    }
    drop(nodes);
    assert_eq!(hash_files(), expected_hashes);
}

/// Returns the events of the applied commands in `log`, without their times.
fn parse_events(log: &str) -> Vec<Value> {
    let lines = log.lines().filter(|line| line.contains(r#""raft_index""#));
    let mut events = Vec::from_iter(lines.map(|line| serde_json::from_str::<Value>(line).unwrap()));
    events.iter_mut().for_each(|event| event["timestamp"] = Value::Null);
    events
}

fn check_recorded_log(name: &str) {
    let cluster = extract_archive(&get_log_archive_path(name));
    let mut command = cluster.create_command("cluster up . --mounts 1");
    assert!(command.env("RUST_LOG", "info,logmerge::event=debug").status().unwrap().success());
    let expected_listing = cluster.run_script("cat listing");
    assert!(list_files(&cluster, 0) == expected_listing, "the files differ from the listing");

    let expected_events = parse_events(&cluster.run_script("cat events"));
    let log =
        cluster.run_script("cat $(grep -l 'replaying a log of an earlier format version' server-*/log)");
    let mut events = parse_events(&log);
    events.retain(|event| {
        event["raft_index"].as_u64() <= expected_events.last().unwrap()["raft_index"].as_u64()
    });
    assert_eq!(events, expected_events);

    cluster.run_command("fsck --read-data");
    cluster.run_command("merge resume");
    cluster.run_command("merge wait");
    let leader = format!("server-{}", cluster.get_status_number("leader"));
    cluster.run_command("status --wait");
    cluster.send_signal(&leader, Signal::KILL);
    cluster.stop_mount(0);
    cluster.run_command("cluster up . --mounts 1");
    assert!(
        list_files(&cluster, 0) == expected_listing,
        "the files differ from the listing under another leader"
    );
    cluster.run_command("fsck --read-data");
}

fn extract_archive(archive_path: &str) -> Cluster {
    let cluster = Cluster::create_directory();
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    cluster.run_script(&format!(r"tar -xf '{archive_path}'; sed -Ei 's/127[.0-9]+:/{host}:/g' cluster.toml"));
    let config = logmerge_runtime::ClusterConfig::load(&cluster.get_path("cluster.toml"), &[]).unwrap();
    logmerge_rpc::ClusterCredentials::generate(config.cluster_id)
        .save(&config.credentials_directory)
        .unwrap();
    cluster
}

fn check_stored_cluster(format_version: u8) -> Cluster {
    let cluster = extract_archive(&get_archive_path(format_version));
    let mut command = cluster.create_command("cluster up . --mounts 2");
    assert!(command.env("LOGMERGE_METRICS_ADDRESS", "127.0.0.1:0").status().unwrap().success());
    assert!(
        cluster.get_status_number("backlog.trees") >= 2 && cluster.get_status_number("main_tree.height") >= 2
    );

    let expected_listing = cluster.run_script("cat listing");
    assert_eq!(list_files(&cluster, 0), expected_listing);
    cluster.run_command("fsck --read-data");
    cluster.run_command("merge resume");
    cluster.run_command("merge wait");
    // From format 4 on, the archive records its mounts, which were killed.
    if format_version >= 4 {
        cluster.assert_command_fails("upgrade finalize", "may return with uncommitted changes");
        cluster.run_command("upgrade finalize --evict-fenced");
    } else {
        cluster.run_command("upgrade finalize");
    }
    assert_eq!(list_files(&cluster, 1), expected_listing);
    let expected_value = format!("format {format_version}").into_bytes();
    let mut value = vec![0; expected_value.len()];
    rustix::fs::getxattr(cluster.get_path("mnt/1/extents"), XATTR_NAME, &mut value[..]).unwrap();
    assert_eq!(value, expected_value);
    // The finalization starts a recount.
    wait_until(|| {
        let report: Value = serde_json::from_str(&cluster.run_command("fsck --read-data --json")).unwrap();
        report["is_usage_checked"] == true
    });
    cluster
}
