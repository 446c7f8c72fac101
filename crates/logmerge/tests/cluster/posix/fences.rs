//! How a mount reports the changes that it lost in a fence.

use std::fs::{self, File};

use rustix::process::Signal;

use super::{run_in_each_kernel_mode, run_threads};

#[test]
fn fsync_reports_a_change_that_an_exited_thread_lost() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=60s", |cluster, [fenced, other, _]| {
        cluster.run_script("mkdir mnt/0/{changed,unrelated}; sync mnt/0");
        let unrelated = File::open(fenced.join("unrelated")).unwrap();
        run_threads(1, |_| fs::create_dir(fenced.join("changed/lost")).unwrap());
        cluster.send_signal("mount-0", Signal::STOP);
        let is_present = other.join("changed/lost").try_exists();
        cluster.send_signal("mount-0", Signal::CONT);
        assert!(!is_present.unwrap() && !fenced.join("changed/lost").try_exists().unwrap());

        // This process lost nothing.
        cluster.run_script("sync mnt/0/unrelated");
        assert_eq!(rustix::fs::fsync(&unrelated), Err(rustix::io::Errno::IO));
        unrelated.sync_all().unwrap();
    });
}

#[test]
fn descriptor_fails_after_the_truncation_of_its_open_is_lost() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [fenced, other, _]| {
        cluster.run_script("echo old > mnt/0/file; sync mnt/0");
        let truncated = File::create(fenced.join("file")).unwrap();
        cluster.send_signal("mount-0", Signal::STOP);
        let contents = fs::read(other.join("file"));
        cluster.send_signal("mount-0", Signal::CONT);
        assert_eq!(contents.unwrap(), b"old\n");
        assert_eq!(fs::read(fenced.join("file")).unwrap(), b"old\n");
        assert_eq!(rustix::io::write(&truncated, b"x"), Err(rustix::io::Errno::IO));
    });
}
