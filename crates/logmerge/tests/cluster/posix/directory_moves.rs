//! System calls that race with other nodes' renames of directories.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Barrier;

use rustix::fs::{CWD, Mode, OFlags, RenameFlags, renameat_with};
use rustix::io::Errno;
use rustix::process::Signal;

use super::{get_round_count, run_in_each_kernel_mode, run_threads, run_with_background};
use crate::fixture::{Cluster, wait_until};

fn exchange_paths(mount: &Path, first: &str, second: &str) -> Result<(), Errno> {
    renameat_with(CWD, mount.join(first), CWD, mount.join(second), RenameFlags::EXCHANGE)
}

fn open_path(path: PathBuf) -> OwnedFd {
    rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap()
}

/// Like `getcwd`, this reads dentries without a request.
fn read_kernel_path(descriptor: &OwnedFd) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", descriptor.as_raw_fd())).unwrap()
}

/// The kernel looks up both names under its rename mutex, where it cannot move a dentry.
#[test]
fn nodes_that_exchange_the_same_directories_always_succeed() {
    run_in_each_kernel_mode("", |cluster, mounts| {
        cluster.run_script("mkdir -p mnt/0/{a,b,c}/name; touch mnt/0/{a,b,c}/name/file");
        let names = ["a/name", "b/name", "c/name"];
        // A referenced dentry survives a failed revalidation.
        let _descriptors = mounts.each_ref().map(|mount| names.map(|name| open_path(mount.join(name))));
        run_threads(9, |index| {
            let (mount, first, second) = (&mounts[index / 3], names[index % 3], names[(index + 1) % 3]);
            for _ in 0..get_round_count(6) {
                exchange_paths(mount, first, second).unwrap();
                File::open(mount.join(first).join("file")).unwrap();
                mount.join(second).metadata().unwrap();
            }
        });
    });
}

#[test]
fn removal_of_a_name_whose_directory_keeps_changing_is_not_refused_as_busy() {
    run_in_each_kernel_mode("", |cluster, mounts @ [local, ..]| {
        cluster.run_script("mkdir -p mnt/0/{name,0,1}/child mnt/0/empty");
        let exchange =
            |index: usize, _| exchange_paths(&mounts[index + 1], "name", &index.to_string()).unwrap();
        run_with_background(2, exchange, || {
            for _ in 0..get_round_count(20) {
                assert_eq!(rustix::fs::rmdir(local.join("name")), Err(Errno::NOTEMPTY));
                assert_eq!(rustix::fs::rename(local.join("empty"), local.join("name")), Err(Errno::NOTEMPTY));
                exchange(0, 0);
            }
        });
    });
}

/// Each rename holds the kernel lock that the other's notification needs.
#[test]
fn concurrent_renames_return_after_each_others_mount_is_updated() {
    run_in_each_kernel_mode("--set lease=30s", |cluster, mounts| {
        cluster.run_script("mkdir -p mnt/2/{0/{0,1},{1..15}}");
        let descriptors = [0, 1].map(|index| open_path(mounts[index].join(format!("0/{index}"))));
        let barrier = Barrier::new(2);
        for round in 0..15 {
            run_threads(2, |index| {
                let [from, to] = [round, round + 1].map(|parent| format!("{parent}/{index}"));
                barrier.wait();
                fs::rename(mounts[1 - index].join(from), mounts[1 - index].join(&to)).unwrap();
                assert_eq!(read_kernel_path(&descriptors[index]), mounts[index].join(to));
            });
        }
    });
}

/// The kernel passes its rename mutex from one waiting thread to the next.
#[test]
fn rename_updates_a_mount_whose_rename_mutex_is_always_locked() {
    run_in_each_kernel_mode("--set lease=30s", |cluster, [local, remote, _]| {
        cluster.run_script("mkdir -p mnt/0/{0/moved,1,a,b}; touch mnt/0/a/{0..3}");
        let descriptor = open_path(local.join("0/moved"));
        let rename_file = |index, round: usize| {
            let [from, to] =
                [round, round + 1].map(|step| local.join(format!("{}/{index}", ["a", "b"][step % 2])));
            fs::rename(from, to).unwrap();
        };
        run_with_background(4, rename_file, || {
            for round in 0..10 {
                let [from, to] = [round, round + 1].map(|step| format!("{}/moved", step % 2));
                fs::rename(remote.join(from), remote.join(&to)).unwrap();
                assert_eq!(read_kernel_path(&descriptor), local.join(to));
            }
        });
    });
}

/// The mount is stopped for 0.35 leases, and holds no lock that the rename needs.
#[test]
fn rename_waits_for_a_stopped_mount_that_has_its_lease() {
    run_in_each_kernel_mode("--set lease=16s", |cluster, [local, remote, _]| {
        cluster.run_script("mkdir -p mnt/1/{a/old,b}");
        let descriptor = open_path(local.join("a/old"));
        // The failed rename and the `chmod` revoke the locks of the names and of the inode.
        fs::write(remote.join("a/old/file"), "").unwrap();
        assert_eq!(rustix::fs::rename(remote.join("b"), remote.join("a/old")), Err(Errno::NOTEMPTY));
        rustix::fs::chmod(remote.join("a/old"), Mode::RWXU).unwrap();
        cluster.send_signal("mount-0", Signal::STOP);
        let paths = run_threads(2, |index| {
            if index == 0 {
                fs::rename(remote.join("a/old"), remote.join("b/new")).unwrap();
            } else {
                std::thread::sleep(std::time::Duration::from_millis(5600));
                cluster.send_signal("mount-0", Signal::CONT);
            }
            read_kernel_path(&descriptor)
        });
        assert_eq!(paths[0], local.join("b/new"));
    });
}

/// Stops a fourth mount, for which mount 2 then waits under its rename mutex. So a move of `a/name` to `b` is applied and
/// then waits for mount 2. Returns the directory's descriptors on the first three mounts, and the waiting process.
fn prepare_blocked_rename(cluster: &Cluster) -> ([OwnedFd; 3], Child) {
    cluster.run_command("cluster up . --mounts 4");
    cluster.run_script("mkdir -p mnt/0/{a/name,b} mnt/2/{c,d}; touch mnt/2/c/file; ls mnt/3/d");
    let descriptors = [0, 1, 2].map(|index| open_path(cluster.get_path(format!("mnt/{index}/a/name"))));
    cluster.send_signal("mount-3", Signal::STOP);
    let paths = ["mnt/2/c/file", "mnt/2/d/file"].map(|path| cluster.get_path(path));
    let process = Command::new("mv").args(paths).spawn().unwrap();
    let read_system_call = || fs::read_to_string(format!("/proc/{}/syscall", process.id())).unwrap();
    wait_until(|| read_system_call().starts_with(&format!("{} ", libc::SYS_renameat2)));
    (descriptors, process)
}

#[test]
fn applied_rename_of_a_killed_process_updates_its_own_mount() {
    run_in_each_kernel_mode("--set lease=60s", |cluster, [local, remote, _]| {
        let (descriptors, mut blocked_process) = prepare_blocked_rename(cluster);
        let paths = ["a/name", "b/name"].map(|path| local.join(path));
        let mut process = Command::new("mv").args(paths).spawn().unwrap();
        wait_until(|| read_kernel_path(&descriptors[1]) == remote.join("b/name"));
        process.kill().unwrap();
        process.wait().unwrap();
        cluster.send_signal("mount-3", Signal::CONT);
        assert!(blocked_process.wait().unwrap().success());
        wait_until(|| read_kernel_path(&descriptors[0]) == local.join("b/name"));
    });
}

/// The first rename waits for a stopped mount, so its kernel still has the old path when the second one restores that path.
#[test]
fn rename_that_reverts_an_unanswered_rename_updates_its_mount() {
    run_in_each_kernel_mode("--set lease=60s", |cluster, [first, second, _]| {
        let (descriptors, mut blocked_process) = prepare_blocked_rename(cluster);
        std::thread::scope(|scope| {
            scope.spawn(|| fs::rename(first.join("a/name"), first.join("b/name")).unwrap());
            wait_until(|| read_kernel_path(&descriptors[1]) == second.join("b/name"));
            scope.spawn(|| fs::rename(second.join("b/name"), second.join("a/name")).unwrap());
            std::thread::sleep(std::time::Duration::from_secs(1));
            cluster.send_signal("mount-3", Signal::CONT);
            assert!(blocked_process.wait().unwrap().success());
        });
        assert_eq!(read_kernel_path(&descriptors[0]), first.join("a/name"));
    });
}
