//! Attributes of directories and special files after the removal of their name.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

use rustix::fs::{CWD, FileType, Mode, OFlags, XattrFlags, chmod, fstat, getxattr, setxattr};
use rustix::io::Errno;

use super::{open_read_write, run_in_each_kernel_mode};
use crate::fixture::wait_until;

fn open_path(path: PathBuf) -> OwnedFd {
    rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap()
}

/// Returns an `O_PATH` descriptor of a deleted file. A call on it makes its thread's next lookups pin their inodes.
fn open_deleted_file([local, remote, _]: &super::Mounts) -> OwnedFd {
    rustix::fs::mknodat(CWD, remote.join("deleted"), FileType::RegularFile, Mode::RWXU, 0).unwrap();
    let descriptor = open_path(local.join("deleted"));
    fs::remove_file(remote.join("deleted")).unwrap();
    descriptor
}

/// Returns `None` if the inode has been deleted.
#[track_caller]
fn unwrap_unless_deleted<T>(result: rustix::io::Result<T>) -> Option<T> {
    result.inspect_err(|errno| assert!([Errno::STALE, Errno::NOENT].contains(errno), "errno={errno}")).ok()
}

fn get_mode_and_link_count(file: &File) -> (u32, u64) {
    file.metadata().map(|metadata| (metadata.mode() & 0o777, metadata.nlink())).unwrap()
}

fn read_xattr(descriptor: &impl AsRawFd) -> rustix::io::Result<[u8; 3]> {
    let mut value = [0; 3];
    getxattr(format!("/proc/self/fd/{}", descriptor.as_raw_fd()), "user.a", &mut value).map(|_| value)
}

#[test]
fn open_directory_has_current_attributes_after_its_removal() {
    run_in_each_kernel_mode("", |cluster, [local, remote, third]| {
        for removal in ["rmdir mnt/$1/name", "mkdir mnt/$1/new; mv -T mnt/$1/{new,name}; rmdir mnt/$1/name"] {
            for remover_index in [0, 1] {
                cluster.run_script("mkdir -m 777 mnt/1/name; setfattr -n user.a -v old mnt/1/name");
                let [directory, other] = [local, third].map(|mount| File::open(mount.join("name")).unwrap());
                cluster.run_script(
                    "cd mnt/1/name; chmod 750 .; setfattr -n user.a -v new .; touch file; rm file",
                );
                let expected_mtime = remote.join("name").metadata().unwrap().modified().unwrap();
                cluster.run_script(&format!("set -- {remover_index}; {removal}"));

                assert_eq!(get_mode_and_link_count(&directory), (0o750, 0));
                assert_eq!(directory.metadata().unwrap().modified().unwrap(), expected_mtime);
                assert_eq!(read_xattr(&directory), Ok(*b"new"));
                assert_eq!(rustix::fs::mkdirat(&directory, "child", Mode::RWXU), Err(Errno::NOENT));
                assert_eq!(
                    fs::read_dir(format!("/proc/self/fd/{}", directory.as_raw_fd())).unwrap().count(),
                    0
                );
                rustix::fs::fchmod(&other, Mode::RWXU).unwrap();
                assert_eq!(get_mode_and_link_count(&directory), (0o700, 0));
                other.sync_all().unwrap();
                cluster.run_command("fsck");
            }
        }
    });
}

#[test]
fn path_descriptor_shows_no_older_attributes_after_a_remote_removal() {
    run_in_each_kernel_mode("", |cluster, mounts @ [local, remote, _]| {
        let deleted = open_deleted_file(mounts);
        cluster.run_script("cd mnt/1; mkdir -m 777 plain pinned; setfattr -n user.a -v old plain pinned");
        rustix::fs::mknodat(CWD, remote.join("socket"), FileType::Socket, Mode::RUSR, 0).unwrap();
        for name in ["plain", "socket", "pinned"] {
            // An `open` ends the thread's retry, and an error starts one.
            File::create(local.join("file")).unwrap();
            if name == "pinned" {
                fstat(&deleted).unwrap_err();
            }
            let (descriptor, path) = (open_path(local.join(name)), remote.join(name));
            chmod(&path, Mode::RWXU).unwrap();
            assert_eq!(fstat(&descriptor).unwrap().st_mode & 0o777, 0o700);
            if name == "socket" {
                fs::remove_file(path).unwrap();
            } else {
                setxattr(&path, "user.a", b"new", XattrFlags::REPLACE).unwrap();
                fs::remove_dir(path).unwrap();
            }
            if let Some(status) = unwrap_unless_deleted(fstat(&descriptor)) {
                assert_eq!((status.st_mode & 0o777, status.st_nlink), (0o700, 0), "name={name}");
            }
            if name != "socket"
                && let Some(value) = unwrap_unless_deleted(read_xattr(&descriptor))
            {
                assert_eq!(value, *b"new", "name={name}");
            }
        }
    });
}

/// Like a working directory, an `O_PATH` descriptor sends no OPENDIR.
#[test]
fn unopened_directory_has_its_final_attributes_after_a_local_removal() {
    run_in_each_kernel_mode("", |cluster, [local, ..]| {
        for removal in ["rmdir name", "mkdir new; mv -T new name"] {
            cluster.run_script("mkdir -m 750 mnt/0/name; touch -d @0 mnt/0/name");
            let directory = File::from(open_path(local.join("name")));
            cluster.run_script(&format!("cd mnt/0; touch name/file; rm name/file; {removal}"));
            assert_eq!(get_mode_and_link_count(&directory), (0o750, 0));
            assert_ne!(directory.metadata().unwrap().modified().unwrap(), SystemTime::UNIX_EPOCH);
            rustix::fs::openat(&directory, ".", OFlags::CLOEXEC, Mode::empty()).unwrap();
        }
    });
}

#[test]
fn fifo_outlives_a_remote_removal_only_if_it_is_open() {
    run_in_each_kernel_mode("--set lease=3s", |cluster, [local, ..]| {
        cluster.run_script("mkfifo -m 666 mnt/1/{open,closed}");
        let fifo = open_read_write(local.join("open"));
        drop(open_read_write(local.join("closed")));
        cluster.run_script("cd mnt/1; chmod 600 open; rm open closed; sync .");
        assert_eq!(get_mode_and_link_count(&fifo), (0o600, 0));
        wait_until(|| cluster.run_command("fsck").contains("orphans=1,"));
        rustix::fs::fchmod(&fifo, Mode::RUSR).unwrap();
        assert_eq!(get_mode_and_link_count(&fifo), (0o400, 0));
    });
}

/// A call can reach an inode through a cached name, and the kernel looks that name up again only after `ESTALE`.
#[test]
fn first_error_on_each_deleted_inode_lets_the_kernel_retry() {
    run_in_each_kernel_mode("", |_, mounts| {
        for descriptor in [open_deleted_file(mounts), open_deleted_file(mounts)] {
            assert_eq!(fstat(descriptor).err(), Some(Errno::STALE));
        }
    });
}
