//! Mounts that are unmounted or terminated during an outage, or while a copy of the mount remains.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Child;

use rustix::process::{Pid, Signal};

use crate::fixture::{Cluster, send_signal, wait_until};
use crate::isolation::run_as_root;

/// A child process, so that its exit code is available.
struct MountProcess(Child);

impl MountProcess {
    /// Mounts the directory `extra`, and logs to `extra.log`.
    fn start(cluster: &Cluster, options: &str) -> Self {
        let log = File::create(cluster.get_path("extra.log")).unwrap();
        let process =
            Self(cluster.create_command(&format!("mount extra {options}")).stderr(log).spawn().unwrap());
        wait_until(|| read_log(cluster).contains(r#""mounted""#));
        process
    }

    fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until(|| self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }

    fn terminate_process(&mut self) -> Option<i32> {
        send_signal(Pid::from_child(&self.0), Signal::TERM);
        self.wait_for_exit()
    }
}

impl Drop for MountProcess {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            send_signal(Pid::from_child(&self.0), Signal::TERM);
        }
    }
}

fn read_log(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.get_path("extra.log")).unwrap()
}

/// `test` receives a mount that has not committed the file `extra/file`.
fn run_with_uncommitted_file(shutdown_timeout: &str, test: impl Fn(&Cluster, MountProcess)) {
    run_as_root(|| {
        for kernel_option in ["", "--legacy-kernel"] {
            let cluster =
                Cluster::start("--mounts 1 --servers 1 --workers 0 --set lease=3s --set commit_interval=1h");
            fs::create_dir(cluster.get_path("extra")).unwrap();
            let process = MountProcess::start(
                &cluster,
                &format!("--shutdown-timeout {shutdown_timeout} {kernel_option}"),
            );
            fs::write(cluster.get_path("extra/file"), "text").unwrap();
            test(&cluster, process);
            assert_eq!(cluster.run_script("ls -A extra"), "");
        }
    });
}

#[test]
fn sigterm_during_an_outage_fails_and_names_the_uncommitted_inodes() {
    run_with_uncommitted_file("1s", |cluster, mut process| {
        let inode = cluster.get_path("extra/file").metadata().unwrap().ino();
        cluster.send_signal("server-0", Signal::STOP);
        assert_eq!(process.terminate_process(), Some(1));
        let log = read_log(cluster);
        assert!(log.contains(&format!("may be lost (inode_count=2, first_inodes=[1, {inode}])")), "{log}");
    });
}

#[test]
fn sigterm_during_an_outage_succeeds_if_every_change_is_committed() {
    run_with_uncommitted_file("5min", |cluster, mut process| {
        let file = File::open(cluster.get_path("extra/file")).unwrap();
        file.sync_all().unwrap();
        cluster.run_script("umount --lazy extra");
        cluster.send_signal("server-0", Signal::STOP);
        assert_eq!(process.terminate_process(), Some(0), "{}", read_log(cluster));
    });
}

#[test]
fn unmounted_process_waits_for_the_end_of_an_outage_and_commits() {
    run_with_uncommitted_file("1s", |cluster, mut process| {
        let signal_stores = |signal| ["store-0", "store-1"].map(|store| cluster.send_signal(store, signal));
        signal_stores(Signal::STOP);
        cluster.assert_command_fails("umount extra --timeout 200ms", "timed out");
        // Ends the connection, also if another test's mount namespace has the file system.
        rustix::mount::unmount(
            cluster.get_path("extra"),
            rustix::mount::UnmountFlags::FORCE | rustix::mount::UnmountFlags::DETACH,
        )
        .unwrap();
        wait_until(|| read_log(cluster).contains("waiting for the last commit"));
        signal_stores(Signal::CONT);
        assert_eq!(process.wait_for_exit(), Some(0), "{}", read_log(cluster));
        assert_eq!(cluster.run_script("cat mnt/0/file"), "text");
    });
}

#[test]
fn sigterm_to_a_detached_mount_leaves_its_successor_mounted() {
    run_with_uncommitted_file("5min", |cluster, mut process| {
        let _file = File::open(cluster.get_path("extra/file")).unwrap();
        cluster.run_script("umount --lazy extra");
        let mut successor = MountProcess::start(cluster, "");
        assert_eq!(process.terminate_process(), Some(0));
        assert_eq!(cluster.run_script("cat extra/file"), "text");
        assert_eq!(successor.terminate_process(), Some(0));
    });
}

#[test]
fn umount_and_the_mount_process_report_a_change_that_a_fence_discarded() {
    run_with_uncommitted_file("5min", |cluster, mut process| {
        let inode = cluster.run_script("sync extra; echo lost >> extra/file; stat --printf %i extra/file");
        cluster.evict_mount("extra", Pid::from_child(&process.0));
        assert_eq!(fs::read(cluster.get_path("mnt/0/file")).unwrap(), b"text");

        let expected =
            format!("a fence discarded changes of this mount (inode_count=1, first_inodes=[{inode}])");
        cluster.assert_command_fails("umount extra", &expected);
        // Another test's mount namespace may keep the process running.
        assert_eq!(process.terminate_process(), Some(1));
        assert!(read_log(cluster).contains(&expected));
    });
}

#[test]
fn sigterm_unmounts_after_a_rename_of_the_mount_points_parent() {
    let cluster = Cluster::start("--mounts 1 --servers 1 --workers 0");
    cluster.run_script("touch mnt/0/file; mv mnt renamed");
    cluster.send_signal("mount-0", Signal::TERM);
    let names = cluster.run_script("flock mount-0/pid true; ls -A renamed/0 2>&1 || true; mv renamed mnt");
    assert_eq!(names, "");
}

#[test]
fn exiting_process_unmounts_no_file_system_that_reuses_its_device_number() {
    run_with_uncommitted_file("5min", |cluster, mut process| {
        send_signal(Pid::from_child(&process.0), Signal::STOP);
        cluster.run_script(
            "umount --no-canonicalize --force --lazy extra; mount -t tmpfs none extra; touch extra/other",
        );
        send_signal(Pid::from_child(&process.0), Signal::CONT);
        assert_eq!(process.wait_for_exit(), Some(0));
        assert_eq!(cluster.run_script("ls extra; umount --lazy extra"), "other\n");
    });
}
