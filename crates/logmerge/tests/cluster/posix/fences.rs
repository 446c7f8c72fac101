//! How a mount reports the changes that it lost in a fence.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::OpenOptionsExt;

use rustix::process::Signal;

use super::{resume_mount, run_in_each_kernel_mode, run_threads};
use crate::fixture::{Cluster, wait_until};

/// Makes the first mount lose its uncommitted changes, and waits until it has rejoined.
fn evict_first_mount(cluster: &Cluster) {
    cluster.evict_mount("mnt/0", cluster.get_process_id("mount-0"));
}

#[test]
fn fsync_reports_a_change_that_an_exited_thread_lost() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=60s", |cluster, [fenced, other, _]| {
        cluster.run_script("mkdir mnt/0/{changed,unrelated}; sync mnt/0");
        let unrelated = File::open(fenced.join("unrelated")).unwrap();
        run_threads(1, |_| fs::create_dir(fenced.join("changed/lost")).unwrap());
        evict_first_mount(cluster);
        assert!(![fenced, other].iter().any(|mount| mount.join("changed/lost").try_exists().unwrap()));

        // This user lost nothing.
        cluster.run_script("cd mnt/0; setpriv --reuid=1000 sync unrelated");
        assert_eq!(rustix::fs::fsync(&unrelated), Err(rustix::io::Errno::IO));
        unrelated.sync_all().unwrap();
    });
}

#[test]
fn descriptor_fails_after_the_truncation_of_its_open_is_lost() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [fenced, other, _]| {
        cluster.run_script("echo old > mnt/0/file; sync mnt/0");
        let truncated = File::create(fenced.join("file")).unwrap();
        evict_first_mount(cluster);
        resume_mount(fenced);
        assert_eq!(fs::read(other.join("file")).unwrap(), b"old\n");
        assert_eq!(fs::read(fenced.join("file")).unwrap(), b"old\n");
        assert_eq!(rustix::io::write(&truncated, b"x"), Err(rustix::io::Errno::IO));
    });
}

#[test]
fn mapping_of_a_descriptor_that_lost_its_lock_cannot_overwrite_the_new_holder() {
    run_in_each_kernel_mode("--set lease=3s", |cluster, [fenced, other, _]| {
        cluster.run_script("echo old | tee mnt/0/{file,deleted}; sync mnt/0");
        let [file, other_file] = [fenced, other].map(|mount| super::open_read_write(mount.join("file")));
        let (mapping, mut deleted) =
            (super::mappings::Mapping::new(&file), File::open(fenced.join("deleted")).unwrap());
        file.lock().unwrap();
        cluster.send_signal("mount-0", Signal::STOP);
        other_file.lock().unwrap();
        fs::write(other.join("file"), "new").unwrap();
        fs::remove_file(other.join("deleted")).unwrap();
        cluster.send_signal("mount-0", Signal::CONT);

        let reader = File::open(fenced.join("file")).unwrap();
        assert_eq!(deleted.seek(SeekFrom::End(0)).unwrap_err().raw_os_error(), Some(libc::EIO));
        assert_eq!(
            super::sizes::read_with_sendfile(&reader, 0, 3).unwrap_err().raw_os_error(),
            Some(libc::EIO)
        );
        assert!(!mapping.try_write_byte(0, b'x'));
        drop(mapping);
        assert_eq!(fs::read(other.join("file")).unwrap(), b"new");
        assert_eq!(
            fs::rename(fenced.join("file"), fenced.join("renamed")).unwrap_err().raw_os_error(),
            Some(libc::EIO)
        );
    });
}

#[test]
fn store_through_a_failed_descriptor_fails_no_other_descriptor() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [fenced, other, _]| {
        cluster.run_script("printf old > mnt/0/file; sync mnt/0");
        let writer = super::open_read_write(fenced.join("file"));
        let mapping = super::mappings::Mapping::new(&writer);
        rustix::io::write(&writer, b"lost").unwrap();
        evict_first_mount(cluster);
        resume_mount(fenced);

        let reader = File::open(fenced.join("file")).unwrap();
        wait_until(|| {
            super::sizes::read_with_sendfile(&reader, 0, 3).unwrap() == b"old"
                && mapping.try_write_byte(0, b'x')
        });
        // SAFETY: nothing else owns the descriptor.
        assert_eq!(unsafe { libc::close(reader.into_raw_fd()) }, 0);
        assert_eq!(rustix::fs::fsync(&writer), Err(rustix::io::Errno::IO));
        let reader = File::open(fenced.join("file")).unwrap();
        wait_until(|| super::sizes::read_with_sendfile(&reader, 0, 3).unwrap() == b"old");
        assert_eq!(fs::read(other.join("file")).unwrap(), b"old");
    });
}

#[test]
fn open_directory_is_usable_by_name_after_its_removal_is_lost() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [fenced, other, _]| {
        cluster.run_script("mkdir mnt/0/directory; sync mnt/0");
        let _directory = File::open(fenced.join("directory")).unwrap();
        fs::remove_dir(fenced.join("directory")).unwrap();
        evict_first_mount(cluster);
        resume_mount(fenced);
        fs::write(other.join("directory/file"), "data").unwrap();
        assert_eq!(cluster.run_script("cd mnt/0/directory; touch new; ls; cat file"), "file\nnew\ndata");
    });
}

#[test]
fn recursive_removal_after_a_lost_copy_removes_nothing_in_any_session() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, _| {
        cluster.run_script("cd mnt/0; mkdir input; touch input/{a,b,c}; sync .; cp -r input output");
        evict_first_mount(cluster);
        let script = "cd mnt/0; rm -r input || setsid --wait rm -r input || echo refused; ls -A . input";
        assert_eq!(cluster.run_script(script), "refused\n.:\ninput\n\ninput:\na\nb\nc\n");
    });
}

#[test]
fn input_of_a_lost_copy_cannot_be_overwritten_until_the_resume() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [fenced, ..]| {
        cluster.run_script("cd mnt/0; echo data > input; sync .; cp input output");
        evict_first_mount(cluster);
        let script = "cd mnt/0
            echo appended >> input || echo append
            printf x | dd of=input conv=notrunc || echo write
            fallocate --punch-hole --length 2 input || echo punch
            echo replaced > input || echo truncate
            cat ../1/input";
        assert_eq!(cluster.run_script(script), "append\nwrite\npunch\ntruncate\ndata\n");
        resume_mount(fenced);
        assert_eq!(cluster.run_script(script), "replaced\n");
    });
}

#[test]
fn synchronous_append_that_reports_an_earlier_loss_has_no_effect() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [fenced, other, _]| {
        cluster.run_script("touch mnt/0/log; sync mnt/0");
        let log = File::options().append(true).custom_flags(libc::O_SYNC).open(fenced.join("log")).unwrap();
        fs::write(fenced.join("lost"), "data").unwrap();
        evict_first_mount(cluster);
        resume_mount(fenced);
        assert_eq!(rustix::io::write(&log, b"record"), Err(rustix::io::Errno::IO));
        assert_eq!(rustix::io::write(&log, b"record"), Ok(6));
        assert_eq!(fs::read(other.join("log")).unwrap(), b"record");
    });
}
