//! The zeros past the end of a file in its cached last page, which no read may return.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::{Pid, Signal, kill_process};

use super::directory_users::{read_metric, start_cluster};
use super::lease_expiry::signal_servers;
use super::mappings::Mapping;
use super::sizes::read_with_sendfile;
use super::{
    assert_no_mount_was_fenced, open_read_write, run_in_each_kernel_mode, run_threads, run_with_background,
};
use crate::fixture::wait_until;
use crate::isolation::run_in_own_process;

/// A process that has inherited a descriptor, never sleeps and sends no request. A mount cannot distinguish it from a
/// reader that was preempted between finding the last page and reading the size.
pub struct RunnableProcess {
    child: Child,
    process_id: Pid,
}

impl RunnableProcess {
    /// `script` passes its last argument, a command that prints its process id and spins, to a shell.
    pub fn spawn_with_input(file: File, script: &str) -> Self {
        let mut command = Command::new("sh");
        command
            .args(["-c", script, "echo $$; while :; do :; done"])
            .stdin(file)
            .stdout(std::process::Stdio::piped());
        let mut child = command.spawn().unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { child, process_id: Pid::from_raw(line.parse().unwrap()).unwrap() }
    }

    pub fn assert_runs_during(&self, round: usize, call: impl FnOnce() -> std::io::Result<()>) {
        let before = self.read_progress();
        call().unwrap();
        let after = self.read_progress();
        assert!(
            after.0 >= before.0 + 1_000_000 || after.1 != before.1,
            "round={round}, before={before:?}, after={after:?}"
        );
    }

    /// Returns the CPU time in nanoseconds, and the line that counts its sleeps.
    fn read_progress(&self) -> (u64, String) {
        let read_file = |name| fs::read_to_string(format!("/proc/{}/{name}", self.process_id)).unwrap();
        let cpu_nanoseconds = read_file("schedstat").split(' ').next().unwrap().parse().unwrap();
        let status = read_file("status");
        (cpu_nanoseconds, status.lines().find(|line| line.starts_with("voluntary")).unwrap().into())
    }
}

impl Drop for RunnableProcess {
    fn drop(&mut self) {
        kill_process(self.process_id, Signal::KILL).unwrap();
        self.child.wait().unwrap();
    }
}

#[test]
fn size_rises_over_a_padded_page_only_after_each_runnable_reader_has_run() {
    // The wait ends after 1/8 of the lease.
    run_in_each_kernel_mode("--set lease=200s", |_, [first, second, _]| {
        let path = first.join("file");
        fs::write(&path, [1; 10]).unwrap();
        let process = RunnableProcess::spawn_with_input(File::open(&path).unwrap(), r#"eval "$0""#);
        let file = open_read_write(path.clone());
        let [mut local, mut remote] =
            [first, second].map(|mount| File::options().append(true).open(mount.join("file")).unwrap());
        for round in 0..20 {
            let size = read_with_sendfile(&file, 0, 4096).unwrap().len() as u64;
            process.assert_runs_during(round, || match round % 5 {
                0 => remote.write_all(&[1; 10]),
                1 => local.write_all(&[1; 10]),
                2 => file.write_all_at(&[1; 10], size),
                3 => file.set_len(size + 10),
                _ => rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), size, 10)
                    .map_err(Into::into),
            });
        }
    });
}

#[test]
fn append_waits_for_a_reader_that_is_no_descendant_of_an_opener() {
    run_in_each_kernel_mode("--set lease=200s", |_, [mount, other_mount, _]| {
        // A RELEASE is asynchronous, and a reader that opens before its mount has the writer's uses no page cache.
        fs::write(other_mount.join("file"), "\n").unwrap();
        let reader = File::open(mount.join("file")).unwrap();
        let mut writer = File::options().append(true).open(mount.join("file")).unwrap();
        for round in 0..20 {
            reader.read_exact_at(&mut [0], 0).unwrap();
            let script = r#"setsid --fork sh -c "read line; $0""#;
            let mut process = RunnableProcess::spawn_with_input(reader.try_clone().unwrap(), script);
            process.child.wait().unwrap();
            process.assert_runs_during(round, || writer.write_all(b"\n"));
        }
    });
}

/// To the kernel, the pipe's reference is the same as that of a preempted `sendfile`.
#[test]
fn remote_append_scans_the_host_only_if_the_last_page_has_a_reference() {
    const ROUND_COUNT: usize = 20;
    run_in_own_process(|| {
        let cluster = start_cluster("--set lease=200s");
        let count_scans = || read_metric(&cluster, "mount-1", "fuse_thread_scans_total") as usize;
        let mut writer =
            File::options().create(true).append(true).open(cluster.get_path("mnt/0/file")).unwrap();
        writer.write_all(b"\n").unwrap();
        let reader = File::open(cluster.get_path("mnt/1/file")).unwrap();
        for round in 0..ROUND_COUNT {
            assert_eq!(reader.read_at(&mut [0; 100], 0).unwrap(), round + 1);
            writer.write_all(b"\n").unwrap();
        }
        // The kernel's own threads take references too, as in a compaction.
        let scan_count = count_scans();
        assert!(scan_count <= ROUND_COUNT / 10, "scan_count={scan_count}");

        let script = r#"setsid --fork sh -c "$0""#;
        let process = RunnableProcess::spawn_with_input(reader.try_clone().unwrap(), script);
        for round in 0..ROUND_COUNT {
            let (_pipe_reader, pipe_writer) = std::io::pipe().unwrap();
            rustix::fs::sendfile(&pipe_writer, &reader, Some(&mut 0), 100).unwrap();
            process.assert_runs_during(round, || writer.write_all(b"\n"));
        }
        assert_eq!(count_scans(), scan_count + ROUND_COUNT);
    })
}

#[test]
fn concurrent_releases_of_mapped_files_share_scans_and_threads() {
    const FILE_COUNT: usize = 1200;
    run_in_own_process(|| {
        let cluster = start_cluster("--set lease=200s");
        let get_path = |mount_index, index| cluster.get_path(format!("mnt/{mount_index}/{index}"));
        (0..FILE_COUNT).for_each(|index| fs::write(get_path(0, index), [1]).unwrap());
        // Each opener exits, so any process may have inherited its file.
        let _mappings = run_threads(FILE_COUNT, |index| {
            let mapping = Mapping::new_read_only(&File::open(get_path(1, index)).unwrap(), 1);
            assert_eq!(mapping.try_read_byte(0), Some(1));
            mapping
        });
        let task_directory = format!("/proc/{}/task", cluster.get_process_id("mount-1"));
        let count_threads = || fs::read_dir(&task_directory).unwrap().count();
        let (idle_count, peak_count) = (count_threads(), AtomicUsize::new(0));
        let record_peak = |_, _| _ = peak_count.fetch_max(count_threads(), Ordering::Relaxed);
        let change_mode =
            |index| fs::set_permissions(get_path(0, index), fs::Permissions::from_mode(0o444)).unwrap();
        run_with_background(1, record_peak, || drop(run_threads(FILE_COUNT, change_mode)));
        let peak_count = peak_count.into_inner();
        assert!(
            peak_count <= idle_count + FILE_COUNT / 2,
            "idle_count={idle_count}, peak_count={peak_count}"
        );
        let scan_count = read_metric(&cluster, "mount-1", "fuse_thread_scans_total") as usize;
        assert!((1..FILE_COUNT / 2).contains(&scan_count), "scan_count={scan_count}");
        assert_no_mount_was_fenced(&cluster);
    })
}

/// The pipe keeps a reference to the page, as does a `read` that has the old size and has yet to copy its data.
#[test]
fn truncation_zeros_no_page_that_a_reader_has_found() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        for truncating_mount in [first, second] {
            fs::write(first.join("file"), [1; 1000]).unwrap();
            let file = File::open(first.join("file")).unwrap();
            let (mut pipe_reader, pipe_writer) = std::io::pipe().unwrap();
            assert_eq!(rustix::fs::sendfile(&pipe_writer, &file, None, 4096), Ok(1000));
            File::options().write(true).open(truncating_mount.join("file")).unwrap().set_len(10).unwrap();
            let mut contents = [0; 1000];
            pipe_reader.read_exact(&mut contents).unwrap();
            assert!(!contents.contains(&0), "truncating_mount={truncating_mount:?}");
        }
    });
}

/// Linux 6.17 and 6.18 zero a page past the kernel's size when they write it back. So it must have no data there.
#[test]
fn page_has_no_appended_data_past_the_size_that_the_kernel_has() {
    run_in_each_kernel_mode("--set lease=200s", |cluster, [mount, ..]| {
        let path = mount.join("file");
        fs::write(&path, [1; 10]).unwrap();
        let file = open_read_write(path.clone());
        let writer = File::options().write(true).custom_flags(libc::O_DSYNC).open(path).unwrap();
        let mapping = Mapping::new_read_only(&file, 4096);
        writer.write_all_at(&[1], 0).unwrap();
        signal_servers(cluster, Signal::STOP);
        std::thread::scope(|scope| {
            scope.spawn(|| writer.write_all_at(&[2; 10], 10).unwrap());
            wait_until(|| mapping.try_read_byte(10) == Some(2));
            let contents = read_with_sendfile(&file, 0, 4096);
            signal_servers(cluster, Signal::CONT);
            assert_eq!(contents.unwrap(), [[1; 10], [2; 10]].concat());
        });
    });
}
