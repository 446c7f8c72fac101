//! Checks for which the kernel uses its copy of an inode's owner or group without a request.

use std::fs::{self, File, FileTimes, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown, fchown};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{AtFlags, StatxFlags};
use rustix::process::{Signal, Uid};

use super::{open_read_write, run_as_root, run_in_each_kernel_mode, run_threads, run_with_background};

/// Calls `function` on a thread that has `uid`, the group 0 and no capabilities.
pub fn run_as_user<T: Send>(uid: u32, function: impl Fn() -> T + Sync) -> T {
    let run_thread = |_| {
        rustix::thread::set_thread_uid(Uid::from_raw(uid)).unwrap();
        function()
    };
    run_threads(1, run_thread).remove(0)
}

fn change_attributes_as_user(uid: u32, file: &File) -> Result<(), ErrorKind> {
    let change_attributes = || {
        file.set_permissions(Permissions::from_mode(0o755))?;
        fchown(file, None, Some(0))?;
        file.set_times(FileTimes::new().set_modified(SystemTime::UNIX_EPOCH))
    };
    run_as_user(uid, change_attributes).map_err(|error| error.kind())
}

/// `remote_path` names `file` on another mount.
fn check_owner_changes(remote_path: &Path, file: &File) {
    for uid in [1001, 1002].repeat(10) {
        chown(remote_path, Some(uid), None).unwrap();
        assert_eq!(change_attributes_as_user(uid, file), Ok(()), "path={remote_path:?}, uid={uid}");
    }
}

#[test]
fn new_owner_can_change_an_inode_that_was_already_open() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |cluster, [changer, user, _]| {
            cluster.run_script("cd mnt/0; touch read written; mkdir directory; mkfifo fifo");
            for name in ["read", "directory"] {
                check_owner_changes(&changer.join(name), &File::open(user.join(name)).unwrap());
            }
            check_owner_changes(&changer.join("fifo"), &open_read_write(user.join("fifo")));
            let (path, file) = (changer.join("written"), File::create(user.join("written")).unwrap());
            run_with_background(
                2,
                |_, _| file.write_all_at(b"x", 0).unwrap(),
                || check_owner_changes(&path, &file),
            );

            // The kernel clears the setgid bit for a caller outside the file's group.
            fchown(&file, Some(1001), Some(2000)).unwrap();
            chown(&path, None, Some(0)).unwrap();
            run_as_user(1001, || file.set_permissions(Permissions::from_mode(0o2755))).unwrap();
            assert_eq!(path.metadata().unwrap().mode() & 0o7777, 0o2755);
        })
    });
}

/// Each of two nodes moves a directory that the other has open, so their path updates wait for their own renames.
#[test]
fn new_owner_can_change_an_open_file_while_its_node_renames_directories() {
    run_as_root(|| {
        run_in_each_kernel_mode("--set lease=30s", |cluster, mounts| {
            cluster.run_script("mkdir -p mnt/2/{0/{0,1},1}; touch mnt/2/file");
            let _directories =
                [0, 1].map(|index| File::open(mounts[index].join(format!("0/{index}"))).unwrap());
            let move_directory = |index: usize, round: usize| {
                let [from, to] = [round, round + 1]
                    .map(|parent| mounts[index].join(format!("{}/{}", parent % 2, 1 - index)));
                fs::rename(from, to).unwrap();
            };
            let file = File::open(mounts[0].join("file")).unwrap();
            run_with_background(2, move_directory, || check_owner_changes(&mounts[2].join("file"), &file));
        })
    });
}

/// The stopped stores delay the commit that the notified mount needs by three tenths of the lease.
#[test]
fn chown_waits_for_a_slow_mount_that_renews_its_lease() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |cluster, [changer, user, _]| {
            let [changed, file] = [changer, user].map(|mount| open_read_write(mount.join("file")));
            fchown(&changed, Some(0), None).unwrap();
            let signal_stores =
                |signal| ["store-0", "store-1"].map(|store| cluster.send_signal(store, signal));
            signal_stores(Signal::STOP);
            run_threads(2, |index| {
                if index == 0 {
                    std::thread::sleep(std::time::Duration::from_secs(3));
                    signal_stores(Signal::CONT);
                } else {
                    fchown(&changed, Some(1001), None).unwrap();
                    assert_eq!(change_attributes_as_user(1001, &file), Ok(()));
                }
            });
        })
    });
}

#[test]
fn new_owner_can_change_a_directory_that_it_reaches_without_a_lookup() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |cluster, _| {
            cluster.run_script(
                r#"changer=$PWD/mnt/0; mkdir -p mnt/0/a/b; cd mnt/1/a/b
                for paths in a/b:/proc/self/cwd a/b:. a:.. :../..; do
                    for uid in 1001 1002; do
                        chown $uid "$changer/${paths%:*}"
                        setpriv --reuid $uid perl -e 'chmod 0755, @ARGV or die "@ARGV: $!"' "${paths#*:}"
                    done
                done"#,
            );
        })
    });
}

#[test]
fn owner_is_refreshed_below_a_root_directory_with_mode_0() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |cluster, [changer, user, _]| {
            cluster.run_script("cd mnt/0; touch file; mkdir directory; chmod 0 .");
            for name in ["file", "directory"] {
                check_owner_changes(&changer.join(name), &File::open(user.join(name)).unwrap());
            }
        })
    });
}

#[test]
fn delayed_chown_reply_does_not_restore_an_old_owner() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |_, mounts| {
            let files = mounts.each_ref().map(|mount| open_read_write(mount.join("file")));
            for round in 0..200 {
                // In every other round, mount 0 restores the owner that the kernels had before the race.
                fchown(&files[0], Some(round * 3 + round % 2 * 1000), None).unwrap();
                run_threads(3, |index| fchown(&files[index], Some(round * 3 + index as u32), None).unwrap());
                let read_uids = |sync_flag| {
                    files.each_ref().map(|file| {
                        rustix::fs::statx(file, "", AtFlags::EMPTY_PATH | sync_flag, StatxFlags::UID)
                            .unwrap()
                            .stx_uid
                    })
                };
                assert_eq!(read_uids(AtFlags::STATX_DONT_SYNC), read_uids(AtFlags::STATX_FORCE_SYNC));
            }
        })
    });
}

/// A notification of the stopped mount would block the `chown` for a tenth of the lease.
#[test]
fn chown_of_a_file_notifies_only_mounts_that_have_it_open() {
    run_as_root(|| {
        run_in_each_kernel_mode("--set lease=300s", |cluster, [changer, user, _]| {
            cluster.run_script("touch mnt/0/{open,closed}; stat mnt/2/{open,closed}");
            let file = File::open(user.join("open")).unwrap();
            // Revokes the locks of the mount that is stopped next.
            ["open", "closed"].iter().for_each(|name| fs::write(changer.join(name), "x").unwrap());
            cluster.send_signal("mount-2", Signal::STOP);
            let exit_status =
                cluster.run_script("timeout -s KILL 20 chown 1001 mnt/0/{open,closed} || echo $?");
            cluster.send_signal("mount-2", Signal::CONT);
            assert_eq!(exit_status, "");
            assert_eq!(change_attributes_as_user(1001, &file), Ok(()));
        })
    });
}
