//! `getcwd` and `..`, which the kernel answers without a request, after renames by other nodes.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, XattrFlags};
use rustix::process::Signal;
use rustix::thread::UnshareFlags;

use super::{kill_leader, run_in_each_kernel_mode, run_threads, run_with_background};
use crate::fixture::wait_until;

/// Runs `test` on a thread whose working directory is `directory`.
fn run_in_directory(directory: &Path, test: impl Fn() + Sync) {
    run_threads(1, |_| {
        // SAFETY: `CLONE_FS` affects no descriptor.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }.unwrap();
        std::env::set_current_dir(directory).unwrap();
        // A mount finds the working directories of processes, not of threads. This one exits when its input closes.
        let mut child =
            std::process::Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
        test();
        child.wait().unwrap();
    });
}

fn get_working_directory() -> Option<PathBuf> {
    std::env::current_dir().ok()
}

#[test]
fn getcwd_and_parent_are_current_when_a_remote_rename_returns() {
    run_in_each_kernel_mode("--set lease=30s", |cluster, [local, remote, _]| {
        cluster.run_script("mkdir -p mnt/0/{a/b,opened} mnt/1/c/d");
        run_in_directory(&local.join("a/b"), || {
            for (from, to, expected) in
                [("a/b", "a/renamed", "a/renamed"), ("a", "c/d/moved", "c/d/moved/renamed")]
            {
                fs::rename(remote.join(from), remote.join(to)).unwrap();
                assert!(!local.join(from).try_exists().unwrap());
                assert_eq!(get_working_directory(), Some(local.join(expected)));
            }
        });
        let opened = File::open(local.join("opened")).unwrap();
        fs::rename(remote.join("opened"), remote.join("c/opened")).unwrap();
        let parent = rustix::fs::statat(&opened, "..", AtFlags::empty()).unwrap();
        assert_eq!(parent.st_ino, remote.join("c").metadata().unwrap().ino());
    });
}

/// A failed lookup of the old name unhashes the dentry, even if it has moved meanwhile.
#[test]
fn getcwd_recovers_from_lookups_that_race_a_remote_rename() {
    run_in_each_kernel_mode("", |_, [local, remote, _]| {
        fs::create_dir(local.join("0")).unwrap();
        run_in_directory(&local.join("0"), || {
            for round in 0..40 {
                let [from, to] = [round, round + 1].map(|number| number.to_string());
                let rename = || fs::rename(remote.join(&from), remote.join(&to)).unwrap();
                run_with_background(4, |_, _| _ = local.join(&from).exists(), rename);
                wait_until(|| get_working_directory() == Some(local.join(&to)));
            }
        });
    });
}

#[test]
fn getcwd_follows_a_rename_that_its_node_missed_before_a_leader_change() {
    run_in_each_kernel_mode("--set lease=3s", |cluster, [local, remote, _]| {
        cluster.run_script("mkdir -p mnt/0/old/child; sync mnt/0");
        run_in_directory(&local.join("old/child"), || {
            cluster.send_signal("mount-0", Signal::STOP);
            fs::rename(remote.join("old"), remote.join("new")).unwrap();
            kill_leader(cluster);
            cluster.send_signal("mount-0", Signal::CONT);
            wait_until(|| get_working_directory() == Some(local.join("new/child")));
        });
    });
}

#[test]
fn nodes_that_move_each_others_working_directories_do_not_deadlock() {
    run_in_each_kernel_mode("", |cluster, mounts| {
        cluster.run_script("mkdir -p mnt/2/{0/{0,1},{1..10}}");
        let barrier = std::sync::Barrier::new(2);
        run_threads(2, |index| {
            let get_path = |round, name| mounts[index].join(format!("{round}/{name}"));
            run_in_directory(&get_path(0, index), || {
                for round in 0..10 {
                    barrier.wait();
                    fs::rename(get_path(round, 1 - index), get_path(round + 1, 1 - index)).unwrap();
                    wait_until(|| get_working_directory() == Some(get_path(round + 1, index)));
                }
            })
        });
    });
}

/// The kernel marks the directory that it looked up as dead, although the name now belongs to another.
#[test]
fn directory_that_another_node_moves_away_during_an_rmdir_stays_usable() {
    run_in_each_kernel_mode("", |_, [local, remote, _]| {
        for round in 0..super::get_round_count(100) {
            let [name, other] = ["name", "other"].map(|prefix| format!("{prefix}{round}"));
            [&name, &other].iter().for_each(|name| fs::create_dir(remote.join(name)).unwrap());
            let _directory = File::open(local.join(&name)).unwrap();
            super::race_with_exchange(round, [&name, &other].map(|name| remote.join(name)), || {
                fs::remove_dir(local.join(&name)).unwrap()
            });
            fs::write(local.join(other).join("file"), "").unwrap();
        }
    });
}

/// The kernel moves a dentry only if it gets the mount's rename mutex without waiting.
#[test]
fn moved_directory_is_found_by_several_threads_during_unrelated_renames() {
    run_in_each_kernel_mode("", |cluster, [local, remote, _]| {
        cluster.run_script("mkdir -p mnt/0/{0/moved,1,a,b}; touch mnt/0/{0/moved,a}/file");
        let rename_file = |_, round: usize| {
            let [from, to] = [round, round + 1].map(|index| local.join(["a/file", "b/file"][index % 2]));
            fs::rename(from, to).unwrap();
        };
        run_with_background(1, rename_file, || {
            for round in 0..super::get_round_count(40) {
                let [from, to] = [round, round + 1].map(|index| format!("{}/moved", index % 2));
                fs::rename(remote.join(from), remote.join(&to)).unwrap();
                run_threads(3, |_| File::open(local.join(&to).join("file")).unwrap());
            }
        });
    });
}

/// The `O_PATH` descriptor reaches `parent` without a lookup of its new name.
#[test]
fn moved_directory_is_found_below_a_renamed_parent_during_unrelated_renames() {
    run_in_each_kernel_mode("", |cluster, [local, remote, _]| {
        cluster.run_script("mkdir mnt/0/{a,b}; touch mnt/0/a/file");
        let rename_file = |_, round: usize| {
            let [from, to] = [round, round + 1].map(|index| local.join(["a/file", "b/file"][index % 2]));
            fs::rename(from, to).unwrap();
        };
        run_with_background(1, rename_file, || {
            for round in 0..super::get_round_count(40) {
                let [parent, _moved] = ["parent", "moved"].map(|name| {
                    fs::create_dir(local.join(name)).unwrap();
                    rustix::fs::open(local.join(name), OFlags::PATH, Mode::empty()).unwrap()
                });
                fs::rename(remote.join("moved"), remote.join("parent/moved")).unwrap();
                fs::rename(remote.join("parent"), remote.join(round.to_string())).unwrap();
                rustix::fs::statat(parent, "moved", AtFlags::empty()).unwrap();
            }
        });
    });
}

#[test]
fn directory_under_atomic_replacement_always_opens() {
    run_in_each_kernel_mode("", |_, [local, remote, _]| {
        let replace_directory = |_, _| {
            fs::create_dir(remote.join("new")).unwrap();
            fs::rename(remote.join("new"), remote.join("name")).unwrap();
        };
        replace_directory(0, 0);
        run_with_background(1, replace_directory, || {
            for _ in 0..super::get_round_count(50) {
                let path = local.join("name");
                fs::set_permissions(&path, path.metadata().unwrap().permissions()).unwrap();
                File::open(path).unwrap();
            }
        });
    });
}

/// Runs `calls` concurrently on a name that another node keeps replacing with the result of `create_inode`.
fn run_during_replacement(create_inode: fn(&Path), calls: &[fn(&Path)]) {
    run_in_each_kernel_mode("", |_, [local, remote, _]| {
        let replace_name = |_, _| {
            create_inode(&remote.join("new"));
            rustix::fs::setxattr(remote.join("new"), "user.a", b"1", XattrFlags::CREATE).unwrap();
            fs::rename(remote.join("new"), remote.join("name")).unwrap();
        };
        replace_name(0, 0);
        run_with_background(1, replace_name, || {
            // A thread's first call has no retry state, and its later calls may have.
            for _ in 0..super::get_round_count(30) {
                run_threads(calls.len(), |index| (0..3).for_each(|_| calls[index](&local.join("name"))));
            }
        });
    });
}

const ATTRIBUTE_CALLS: [fn(&Path); 6] = [
    |path| _ = path.metadata().unwrap(),
    |path| rustix::fs::chmod(path, Mode::RWXU).unwrap(),
    // Like `truncate`, it starts with a GETXATTR whose error the kernel ignores.
    |path| std::os::unix::fs::chown(path, None, None).unwrap(),
    |path| rustix::fs::setxattr(path, "user.a", b"1", XattrFlags::REPLACE).unwrap(),
    |path| assert_eq!(rustix::fs::getxattr(path, "user.a", &mut [0u8; 8]), Ok(1)),
    |path| assert_eq!(rustix::fs::listxattr(path, &mut [0u8; 64]), Ok(b"user.a\0".len())),
];

#[test]
fn attribute_calls_succeed_on_a_directory_under_atomic_replacement() {
    run_during_replacement(|path| fs::create_dir(path).unwrap(), &ATTRIBUTE_CALLS);
}

#[test]
fn attribute_calls_succeed_on_a_file_under_atomic_replacement() {
    run_during_replacement(|path| fs::write(path, "data").unwrap(), &ATTRIBUTE_CALLS);
}

/// A mount does not learn of an `O_PATH` descriptor, so no notification moves its dentry.
#[test]
fn former_ancestor_is_found_below_a_path_descriptor() {
    run_in_each_kernel_mode("", |cluster, [local, ..]| {
        cluster.run_script("mkdir -p mnt/0/a/b/c");
        let directory = rustix::fs::open(local.join("a/b/c"), OFlags::PATH, Mode::empty()).unwrap();
        cluster.run_script("cd mnt/1; mv a/b b; mv a b/c/a");
        rustix::fs::statat(directory, "a", AtFlags::empty()).unwrap();
    });
}

#[test]
fn removed_working_directory_shows_no_mode_of_an_earlier_call() {
    run_in_each_kernel_mode("", |cluster, [local, remote, _]| {
        cluster.run_script("mkdir -m 777 mnt/1/directory; touch mnt/1/file");
        run_in_directory(local, || {
            // The error makes this thread's next lookups take snapshots.
            let deleted = rustix::fs::open("file", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
            fs::remove_file(remote.join("file")).unwrap();
            rustix::fs::fstat(&deleted).unwrap_err();
            std::env::set_current_dir("directory").unwrap();
            rustix::fs::chmod(remote.join("directory"), Mode::RWXU).unwrap();
            fs::remove_dir(remote.join("directory")).unwrap();
            let mode = fs::metadata(".").map(|metadata| metadata.mode() & 0o777).ok();
            assert!(matches!(mode, None | Some(0o700)), "mode={mode:?}");
        });
    });
}
