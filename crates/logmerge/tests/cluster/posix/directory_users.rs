//! Which mounts the rename of a directory involves, and what it costs them.

use std::fs::{self, File};
use std::os::fd::AsRawFd;

use super::{run_as_root, run_in_own_process};
use crate::fixture::{Cluster, wait_until};

const KERNEL_OPTIONS: [&str; 2] = ["", "--mount-option --legacy-kernel"];

/// `options` are those of `cluster up`. The mounts 1 and 2 export metrics.
pub fn start_cluster(options: &str) -> Cluster {
    let cluster = Cluster::start(&format!("--mounts 1 {options}"));
    let mut command = cluster.create_command(&format!("cluster up . --mounts 3 {options}"));
    assert!(command.env("LOGMERGE_METRICS_ADDRESS", "127.0.0.1:0").output().unwrap().status.success());
    cluster
}

/// A counter that has never been incremented may be absent.
pub fn read_metric(cluster: &Cluster, node: &str, name: &str) -> u64 {
    let (page, prefix) = (cluster.get_metrics_page(node, "/metrics"), format!("logmerge_{name} "));
    page.lines().find_map(|line| line.strip_prefix(&prefix)).map_or(0, |value| value.parse().unwrap())
}

#[test]
fn rename_reaches_only_the_users_of_its_directory_and_they_list_no_parent() {
    run_in_own_process(|| {
        for cluster in KERNEL_OPTIONS.into_iter().map(start_cluster) {
            cluster.run_script(
                "mkdir -p mnt/0/old/a; du mnt/2/old; mkdir -p mnt/0/{task,results/{0..9}/sample}",
            );
            let directory = File::open(cluster.get_path("mnt/1/task")).unwrap();
            cluster.run_script("mv mnt/0/task mnt/0/results/7/sample/new-name");
            assert_eq!(
                fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).unwrap(),
                cluster.get_path("mnt/1/results/7/sample/new-name")
            );
            let names =
                ["client_move_requests_total", "client_inode_changes_total", "directory_name_scans_total"];
            let counts =
                ["mount-1", "mount-2"].map(|node| names.map(|name| read_metric(&cluster, node, name)));
            // The first attempt of a rename is repeated if its user is slow.
            assert!(matches!(counts, [[1 | 2, 1, 0], [0, 0, 0]]), "counts={counts:?}");
        }
    });
}

/// Makes mount 1 report `count` directories and the root. Returns a descriptor of one of them.
fn report_directories(cluster: &Cluster, count: u64, child_name: &str) -> File {
    let get_path = |mount_index, number| cluster.get_path(format!("mnt/{mount_index}/{number}"));
    (0..count).for_each(|number| fs::create_dir(get_path(0, number)).unwrap());
    (0..count.min(10)).for_each(|number| fs::write(get_path(0, number).join("file"), "").unwrap());
    (0..count).for_each(|number| _ = get_path(1, number).join(child_name).try_exists().unwrap());
    let directory = File::open(get_path(1, 0)).unwrap();
    cluster.run_script("cd mnt/0; chmod 700 . *");
    directory
}

#[track_caller]
fn assert_only_open_directory_stays_used(cluster: &Cluster, directory: &File) {
    wait_until(|| read_metric(cluster, "mount-1", "client_reported_uses") == 2);
    cluster.run_script("mv mnt/0/0 mnt/0/open; mv mnt/0/1 mnt/0/forgotten");
    let path = fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).unwrap();
    assert_eq!(path, cluster.get_path("mnt/1/open"));
    assert_eq!(read_metric(cluster, "mount-1", "client_inode_changes_total"), 1);
}

#[test]
fn unreferenced_directories_are_pruned_after_their_locks_are_released() {
    if crate::isolation::is_skipped_before_linux([6, 18]) {
        return;
    }
    run_in_own_process(|| {
        let cluster = start_cluster("");
        assert_only_open_directory_stays_used(&cluster, &report_directories(&cluster, 10, "file"));
    });
}

/// No LOOKUP has found these children.
#[test]
fn directory_is_pruned_on_the_mount_that_has_filled_it() {
    if crate::isolation::is_skipped_before_linux([6, 18]) {
        return;
    }
    run_in_own_process(|| {
        let cluster = start_cluster("");
        let get_path = |name: &str| cluster.get_path(format!("mnt/1/{name}"));
        for name in ["task", "task/subdirectory"] {
            fs::create_dir(get_path(name)).unwrap();
        }
        for name in ["task/created", "linked", "renamed"] {
            fs::write(get_path(name), "").unwrap();
        }
        std::os::unix::fs::symlink("created", get_path("task/symlink")).unwrap();
        fs::hard_link(get_path("linked"), get_path("task/linked")).unwrap();
        fs::rename(get_path("renamed"), get_path("task/renamed")).unwrap();
        let directory = File::open(get_path("task")).unwrap();
        cluster.run_script(
            "cd mnt/0; chmod 700 . task task/subdirectory; touch -h task/{created,symlink,linked,renamed}",
        );
        let count_uses = || read_metric(&cluster, "mount-1", "client_reported_uses");
        wait_until(|| count_uses() >= 2);
        drop(directory);
        wait_until(|| count_uses() == 1);
    });
}

/// A negative dentry keeps its directory from being pruned.
#[test]
fn unreferenced_directories_are_dropped_before_they_must_be_reported_by_group() {
    run_as_root(|| {
        for cluster in KERNEL_OPTIONS.into_iter().map(start_cluster) {
            let count = logmerge_fs::MAX_REPORTED_USES as u64 / 2;
            assert_only_open_directory_stays_used(&cluster, &report_directories(&cluster, count, "absent"));
        }
    });
}
