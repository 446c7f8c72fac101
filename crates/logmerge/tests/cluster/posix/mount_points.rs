//! Mounts that are no longer at the path at which they were mounted.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::AtFlags;
use rustix::process::Signal;

use super::mappings::Mapping;
use super::sizes::read_with_sendfile;
use super::{Mounts, open_read_write, run_as_root, run_in_each_kernel_mode};
use crate::fixture::Cluster;

/// Pairs of scripts: the first makes `mnt/0` unusable as a path of its mount, and the second cleans up.
const RENAME_PARENT: [&str; 2] = ["mv mnt 'new name'", "mv 'new name' mnt"];
const COVER_MOUNT: [&str; 2] = ["mount -t tmpfs none mnt/0", "umount --lazy mnt/0"];
const DETACH_MOUNT: [&str; 2] = ["umount --lazy mnt/0", ""];

struct PathChange<'a> {
    cluster: &'a Cluster,
    cleanup_script: &'a str,
}

impl<'a> PathChange<'a> {
    fn apply(cluster: &'a Cluster, [script, cleanup_script]: [&'a str; 2]) -> Self {
        cluster.run_script(script);
        Self { cluster, cleanup_script }
    }
}

impl Drop for PathChange<'_> {
    fn drop(&mut self) {
        self.cluster.run_script(self.cleanup_script);
    }
}

fn run_with_short_lease(test: impl Fn(&Cluster, &Mounts)) {
    run_as_root(|| run_in_each_kernel_mode("--set lease=4s", test));
}

fn check_open_files_after_an_outage(scripts: [&str; 2]) {
    const NEW_BYTES: usize = 9000;
    run_with_short_lease(|cluster, [local, remote, _]| {
        let writers = ["opened", "mapped"].map(|name| open_read_write(remote.join(name)));
        let write_files = |contents: &[u8]| {
            writers
                .iter()
                .try_for_each(|writer| writer.write_all_at(contents, 0).and_then(|()| writer.sync_all()))
        };
        write_files(&[1; 5000]).unwrap();
        let mut file = File::options().read(true).append(true).open(local.join("opened")).unwrap();
        let mappings = ["opened", "mapped"]
            .map(|name| Mapping::new_read_only(&File::open(local.join(name)).unwrap(), NEW_BYTES));
        let read_mappings = |offset| mappings.each_ref().map(|mapping| mapping.try_read_byte(offset));
        assert_eq!(read_mappings(0), [Some(1); 2]);
        let _change = PathChange::apply(cluster, scripts);

        cluster.send_signal("mount-0", Signal::STOP);
        let result = write_files(&[2; NEW_BYTES]);
        cluster.send_signal("mount-0", Signal::CONT);
        result.unwrap();
        for offset in [0, NEW_BYTES - 1] {
            assert_eq!(read_mappings(offset), [Some(2); 2], "offset={offset}");
            assert_eq!(read_with_sendfile(&file, offset as u64, 1).unwrap(), [2], "offset={offset}");
        }
        file.write_all(&[3]).unwrap();
        assert_eq!(read_with_sendfile(&writers[0], NEW_BYTES as u64 - 1, 10).unwrap(), [2, 3]);
    });
}

#[test]
fn open_files_survive_an_outage_after_a_rename_of_the_mount_points_parent() {
    check_open_files_after_an_outage(RENAME_PARENT);
}

#[test]
fn open_files_of_a_covered_mount_survive_an_outage() {
    check_open_files_after_an_outage(COVER_MOUNT);
}

#[test]
fn open_files_of_a_detached_mount_survive_an_outage() {
    check_open_files_after_an_outage(DETACH_MOUNT);
}

#[test]
fn parent_of_an_open_directory_is_current_without_the_original_mount_point() {
    run_as_root(|| {
        run_in_each_kernel_mode("--set lease=30s", |cluster, [local, remote, _]| {
            fs::create_dir_all(remote.join("0/child")).unwrap();
            let (child, remote_root) =
                (File::open(local.join("0/child")).unwrap(), File::open(remote).unwrap());
            for (index, scripts) in [RENAME_PARENT, DETACH_MOUNT].into_iter().enumerate() {
                let new_parent = remote.join((index + 1).to_string());
                fs::create_dir(&new_parent).unwrap();
                let expected = new_parent.metadata().unwrap().ino();
                let _change = PathChange::apply(cluster, scripts);
                let [from, to] = [index, index + 1].map(|index| format!("{index}/child"));
                rustix::fs::renameat(&remote_root, from, &remote_root, to).unwrap();
                let parent = rustix::fs::statat(&child, "..", AtFlags::empty()).unwrap();
                assert_eq!(parent.st_ino, expected, "scripts={scripts:?}");
            }
        })
    });
}
