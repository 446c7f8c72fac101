//! The kernel answers with no name or attribute that has changed.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use rustix::fs::{AtFlags, FileType, Mode, OFlags};
use rustix::process::Signal;

use super::{run_in_each_kernel_mode, run_threads};
use crate::fixture::Cluster;
use crate::isolation::run_in_own_process;

/// Sends no request if the name is cached, and otherwise only a LOOKUP.
fn is_name_present(path: &Path) -> bool {
    rustix::fs::open(path, OFlags::PATH, Mode::empty()).is_ok()
}

/// Calls `change` with the numbers `1..=round_count`. Meanwhile two threads call `check` with the last number whose
/// change has completed.
fn check_during_changes(round_count: u32, change: impl Fn(u32) + Sync, check: impl Fn(u32) + Sync) {
    let completed_round = AtomicU32::new(0);
    std::thread::scope(|scope| {
        let changer = scope.spawn(|| {
            for round in 1..=round_count {
                change(round);
                completed_round.store(round, Ordering::SeqCst);
                check(round);
            }
        });
        run_threads(2, |_| {
            while !changer.is_finished() {
                check(completed_round.load(Ordering::SeqCst));
                std::thread::yield_now();
            }
        });
    });
}

#[test]
fn renaming_mount_shows_what_another_mount_has_seen() {
    run_in_each_kernel_mode("--set lease=60s", |_, [renamer, observer, _]| {
        for round in 0..50 {
            let name = round.to_string();
            fs::create_dir(renamer.join(&name)).unwrap();
            assert!([observer, renamer].iter().all(|mount| is_name_present(&mount.join(&name))));
            std::thread::scope(|scope| {
                scope.spawn(|| fs::rename(renamer.join(&name), renamer.join(format!("{name}.new"))).unwrap());
                assert!((0..10_000_000).any(|_| !is_name_present(&observer.join(&name))), "round={round}");
                assert!(!is_name_present(&renamer.join(&name)), "round={round}");
            });
        }
    });
}

#[test]
fn remote_changes_to_cached_items_are_visible_at_once() {
    run_in_each_kernel_mode("--set lease=60s", |_, [reader, writer, _]| {
        let [cached, changed] = [reader, writer].map(|mount| mount.join("directory"));
        let assert_equal_attributes = |name: &str| {
            let [actual, expected] = [reader, writer].map(|mount| {
                let metadata = mount.join(name).metadata().ok()?;
                Some((
                    metadata.ino(),
                    metadata.mode(),
                    metadata.nlink(),
                    metadata.len(),
                    metadata.modified().ok(),
                    metadata.ctime_nsec(),
                ))
            });
            assert_eq!(actual, expected, "name={name}");
        };
        let changes: [&dyn Fn() -> std::io::Result<()>; 10] = [
            &|| fs::create_dir(&changed),
            &|| fs::set_permissions(&changed, Permissions::from_mode(0o700)),
            &|| fs::write(changed.join("file"), "short"),
            &|| fs::write(changed.join("file"), "much longer"),
            &|| fs::hard_link(changed.join("file"), writer.join("link")),
            &|| fs::remove_file(changed.join("file")),
            &|| fs::rename(&changed, writer.join("renamed")).and_then(|()| fs::create_dir(&changed)),
            &|| fs::remove_dir(&changed),
            &|| {
                fs::rename(reader.join("renamed"), &cached)
                    .and_then(|()| fs::rename(&changed, writer.join("renamed")))
            },
            &|| File::open(writer.join("renamed"))?.set_modified(std::time::UNIX_EPOCH),
        ];
        for change in changes {
            change().unwrap();
            ["directory/file", "directory", "renamed", "."]
                .repeat(2)
                .into_iter()
                .for_each(assert_equal_attributes);
        }
    });
}

#[test]
fn name_under_constant_revalidation_disappears_with_its_rename() {
    run_in_each_kernel_mode("--set lease=4s", |_, [reader, writer, _]| {
        fs::create_dir(writer.join("1")).unwrap();
        let rename = |round: u32| {
            assert!(is_name_present(&reader.join(round.to_string())));
            fs::rename(writer.join(round.to_string()), writer.join((round + 1).to_string())).unwrap();
        };
        check_during_changes(60, rename, |round| {
            assert!(!is_name_present(&reader.join(round.to_string())), "round={round}");
            is_name_present(&reader.join((round + 1).to_string()));
        });
    });
}

#[test]
fn attributes_under_constant_stat_follow_local_and_remote_changes() {
    run_in_each_kernel_mode("", |_, mounts| {
        let files = [0, 1].map(|index| File::create(mounts[index].join("file")).unwrap());
        // The checks overlap each change, and their replies have been applied when the time is read. A read that overlaps the
        // kernel's store of a reply is the subject of the next test.
        let running_checks = RwLock::new(());
        let read_time = || {
            let _guard = running_checks.write().unwrap();
            mounts[0].metadata().unwrap().modified().unwrap()
        };
        let change = |round: u32| {
            let previous_time = read_time();
            let mount_index = round as usize / 4 % 2;
            File::create(mounts[mount_index].join(round.to_string())).unwrap();
            assert!(read_time() > previous_time, "round={round}");
            files[round as usize % 2].set_len(round.into()).unwrap();
        };
        check_during_changes(200, change, |round| {
            let _guard = running_checks.read().unwrap();
            assert!(mounts[0].is_dir());
            assert!(mounts[0].join("file").metadata().unwrap().len() >= round.into(), "round={round}");
        });
    });
}

#[test]
#[ignore = "expected failure: the kernel marks attributes as valid before it stores them"]
fn stat_that_overlaps_the_reply_to_another_thread_returns_the_new_time() {
    let cluster = Cluster::start("--mounts 1");
    let directory = File::open(cluster.get_path("mnt/0")).unwrap();
    let read_time = || directory.metadata().unwrap().modified().unwrap();
    let change = |round: u32| {
        // The last of these replies has a TTL.
        let [.., previous_time] = [(); 3].map(|()| read_time());
        match round % 2 {
            1 => rustix::fs::mknodat(&directory, "file", FileType::RegularFile, Mode::empty(), 0).unwrap(),
            _ => rustix::fs::unlinkat(&directory, "file", AtFlags::empty()).unwrap(),
        }
        assert!(read_time() > previous_time, "round={round}");
    };
    check_during_changes(500_000, change, |_| (0..16).for_each(|_| _ = read_time()));
}

#[test]
fn nodes_that_remove_each_others_cached_directories_do_not_deadlock() {
    run_in_each_kernel_mode("", |_, mounts| {
        for _ in 0..10 {
            for (index, mount) in mounts.iter().enumerate() {
                fs::create_dir(mount.join(index.to_string())).unwrap();
            }
            mounts
                .iter()
                .for_each(|mount| assert!((0..3).all(|index| mount.join(index.to_string()).is_dir())));
            run_threads(3, |index| {
                fs::remove_dir(mounts[index].join(((index + 1) % 3).to_string())).unwrap()
            });
        }
    });
}

#[test]
fn revocation_of_an_unchanged_name_keeps_getcwd_and_bind_mounts() {
    run_in_each_kernel_mode("--set lease=60s", |cluster, _| {
        cluster.run_script(
            r#"mkdir -p mnt/0/a/target source; touch source/marker
            if [[ $EUID == 0 ]]; then isolate='unshare --mount'; else isolate=; fi
            $isolate bash -euc '
                top=$PWD
                if [[ $EUID == 0 ]]; then mount --bind source mnt/0/a/target; else touch mnt/0/a/target/marker; fi
                cd mnt/0/a
                if rmdir "$top/mnt/1/a" 2>/dev/null; then exit 1; fi
                [[ $(readlink /proc/self/cwd) == */mnt/0/a && -e target/marker ]]'"#,
        );
    });
}

#[test]
fn paused_daemon_leaves_nothing_cached_past_its_lease() {
    let cluster = Cluster::start("--mounts 2 --set lease=2s");
    let [reader, writer] = ["mnt/0", "mnt/1"].map(|path| cluster.get_path(path));
    fs::create_dir(writer.join("1")).unwrap();
    std::thread::scope(|scope| {
        let rename_during_pause = |round: u32| {
            assert!(reader.join(round.to_string()).is_dir());
            cluster.send_signal("mount-0", Signal::STOP);
            fs::rename(writer.join(round.to_string()), writer.join((round + 1).to_string())).unwrap();
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(100));
                cluster.send_signal("mount-0", Signal::CONT);
            });
        };
        check_during_changes(3, rename_during_pause, |round| {
            assert!(!is_name_present(&reader.join(round.to_string())), "round={round}");
            is_name_present(&reader.join((round + 1).to_string()));
        });
    });
}

#[test]
fn stat_forces_the_commit_of_a_directory_and_a_walk_does_not() {
    run_in_own_process(|| {
        for has_records in [false, true] {
            let settings = if has_records { "" } else { "--set intent_record_limit=0B" };
            let cluster =
                Cluster::start(&format!("--mounts 2 --set lease=120s --set commit_interval=60s {settings}"));
            cluster.run_script("mkdir -p mnt/0/{1..40}/child; sync mnt/0");
            // One script runs both passes. Starting a process can wait for another test's stopped mount, until the warm-up's locks are idle.
            let count_commits = |check: &str| {
                let first_status = cluster.run_script(&format!(
            r#"for name in {{1..40}}; do mktemp -p mnt/0/$name; test -d mnt/1/$name/child; done > /dev/null
            "{}" status --json --config cluster.toml
            for name in {{1..40}}; do mktemp -p mnt/0/$name; {check}; done > /dev/null"#,
            env!("CARGO_BIN_EXE_logmerge")
        ));
                let first_status: serde_json::Value = serde_json::from_str(&first_status).unwrap();
                cluster.get_status_number("commit_count") - first_status["commit_count"].as_u64().unwrap()
            };
            let walk_count = count_commits("test -d mnt/1/$name/child");
            assert!(walk_count < 40, "walk_count={walk_count}");
            let stat_count = count_commits("test $(stat -c %.9Y mnt/1/$name) = $(stat -c %.9Y mnt/0/$name)");
            // An intent record can take the place of each commit. The times must be equal in both cases.
            assert!(has_records || stat_count >= 40, "stat_count={stat_count}");
        }
    });
}

#[test]
fn fuse_threads_return_to_normal_scheduling_after_a_burst() {
    let cluster = Cluster::start("--mounts 1");
    (0..2000).for_each(|_| assert!(!cluster.get_path("mnt/0/absent").exists()));
    let script = format!(
        "cd /proc/{}/task; for thread in $(grep -ls ^fuser- */comm | xargs dirname); do
            echo $(cut -d' ' -f41 $thread/stat) $(grep Cpus_allowed: $thread/status)
        done | sort -u",
        cluster.get_process_id("mount-0").as_raw_pid()
    );
    let expected =
        cluster.run_script("echo $(cut -d' ' -f41 /proc/self/stat) $(grep Cpus_allowed: /proc/self/status)");
    crate::fixture::wait_until(|| cluster.run_script(&script) == expected);
}

#[test]
fn reply_that_a_starved_caller_applies_late_is_invalidated() {
    run_in_each_kernel_mode("", |_, [reader, writer, _]| {
        let wait_for_flag = |flag: &AtomicBool| {
            while !flag.load(Ordering::SeqCst) {
                std::thread::sleep(Duration::from_millis(1));
            }
        };
        let mut core = rustix::thread::CpuSet::new();
        core.set(rustix::thread::sched_getcpu());
        for round in 0..10 {
            // The next walk revalidates the new dentry, under no kernel lock.
            fs::create_dir(reader.join("directory")).unwrap();
            let [is_started, is_removed, is_finished] = [false; 3].map(AtomicBool::new);
            let is_stale = run_threads(3, |index| match index {
                0 => {
                    wait_for_flag(&is_started);
                    let result = fs::remove_dir(writer.join("directory"));
                    is_removed.store(true, Ordering::SeqCst);
                    result.map(|()| false).unwrap()
                }
                1 => {
                    rustix::thread::sched_setaffinity(None, &core).unwrap();
                    while !is_finished.load(Ordering::SeqCst) {
                        std::hint::spin_loop();
                    }
                    false
                }
                _ => {
                    rustix::thread::sched_setaffinity(None, &core).unwrap();
                    rustix::process::nice(19).unwrap();
                    // The scheduler then owes the other thread on this core 68 times as much.
                    let start_time = std::time::Instant::now();
                    while start_time.elapsed() < Duration::from_micros(600) {
                        std::hint::spin_loop();
                    }
                    is_started.store(true, Ordering::SeqCst);
                    is_name_present(&reader.join("directory"));
                    wait_for_flag(&is_removed);
                    let is_present = is_name_present(&reader.join("directory"));
                    is_finished.store(true, Ordering::SeqCst);
                    is_present
                }
            });
            assert!(!is_stale.contains(&true), "round={round}");
        }
    });
}

#[test]
fn cached_name_of_a_new_file_follows_remote_changes() {
    run_in_each_kernel_mode("--set lease=120s", |_, mounts| {
        let [first, second, third] = mounts;
        fs::write(first.join("removed"), "old").unwrap();
        fs::remove_file(second.join("removed")).unwrap();
        assert!(!is_name_present(&first.join("removed")));

        fs::create_dir(third.join("directory")).unwrap();
        fs::write(third.join("directory/temporary"), "old").unwrap();
        fs::rename(third.join("directory/temporary"), third.join("directory/final")).unwrap();
        fs::rename(first.join("directory/final"), first.join("directory/moved")).unwrap();
        assert!(!is_name_present(&third.join("directory/final")));
    });
}
