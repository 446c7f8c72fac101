//! The zeros past the end of a file in its cached last page, which no read may return.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};

use super::lease_expiry::signal_servers;
use super::mappings::Mapping;
use super::sizes::read_with_sendfile;
use super::{open_read_write, run_in_each_kernel_mode};
use crate::fixture::wait_until;

/// A process that has inherited a descriptor, never sleeps and sends no request. A mount cannot distinguish it from a
/// reader that was preempted between finding the last page and reading the size.
struct RunnableProcess {
    child: Child,
    process_id: Pid,
}

impl RunnableProcess {
    /// `script` passes its last argument, a command that prints its process id and spins, to a shell.
    fn spawn_with_input(file: File, script: &str) -> Self {
        let mut command = Command::new("sh");
        command
            .args(["-c", script, "echo $$; while :; do :; done"])
            .stdin(file)
            .stdout(std::process::Stdio::piped());
        let mut child = command.spawn().unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { child, process_id: Pid::from_raw(line.parse().unwrap()).unwrap() }
    }

    fn assert_runs_during(&self, round: usize, call: impl FnOnce() -> std::io::Result<()>) {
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
    run_in_each_kernel_mode("--set lease=200s", |_, [mount, ..]| {
        fs::write(mount.join("file"), "\n").unwrap();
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
