//! What the kernel serves from its own caches when the mount process is stopped or dead.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::process::Signal;

use super::mappings::Mapping;
use super::run_in_each_kernel_mode;
use super::sizes::read_with_sendfile;
use crate::fixture::wait_until;

const FILE_BYTES: usize = 8 << 20;
const LAST_OFFSET: usize = FILE_BYTES - 1;

/// Sends `signals` to a mount that has cached a file's last page, and then overwrites and extends the file elsewhere.
/// A read of each of the two bytes, by `sendfile` and through a mapping, must give `expected`.
fn check_reads_after_signals(signals: &[Signal], expected: Option<u8>) {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        fs::write(first.join("file"), vec![1; FILE_BYTES]).unwrap();
        let reader = &File::open(second.join("file")).unwrap();
        let appender = File::options().append(true).open(second.join("file")).unwrap();
        // A writable descriptor keeps the size bounded unless the mount process exits.
        let _appender = expected.is_none().then_some(appender);
        let mapping = &Mapping::new_read_only(reader, FILE_BYTES + 1);
        assert_eq!(mapping.try_read_byte(LAST_OFFSET), Some(1));
        let process_id = cluster.get_process_id("mount-1");
        let child_ids =
            cluster.run_script(&format!("cat /proc/{}/task/*/children || true", process_id.as_raw_pid()));

        cluster.send_signal("mount-1", signals[0]);
        let results = std::thread::scope(|scope| {
            // An unanswered READ keeps earlier pages locked, which blocks an invalidation of the whole file.
            scope.spawn(|| read_with_sendfile(reader, 0, 1));
            std::thread::sleep(Duration::from_millis(100));
            signals[1..].iter().for_each(|signal| cluster.send_signal("mount-1", *signal));
            let writer = File::options().write(true).open(first.join("file")).unwrap();
            writer.write_all_at(&[2, 2], LAST_OFFSET as u64).unwrap();
            writer.sync_all().unwrap();
            let threads = [LAST_OFFSET, FILE_BYTES].map(|offset| {
                let send_byte = move || read_with_sendfile(reader, offset as u64, 1).ok();
                [
                    scope.spawn(send_byte),
                    scope.spawn(move || mapping.try_read_byte(offset).map(|byte| vec![byte])),
                ]
            });
            std::thread::sleep(Duration::from_millis(500));
            if expected.is_some() {
                cluster.send_signal("mount-1", Signal::CONT);
            }
            Vec::from_iter(threads.into_iter().flatten().map(|thread| thread.join().unwrap()))
        });
        assert_eq!(results, vec![expected.map(|byte| vec![byte]); 4]);
        if expected.is_none() {
            wait_until(|| fs::read_link(format!("/proc/{}/exe", process_id.as_raw_pid())).is_err());
            assert_eq!(reader.metadata().unwrap_err().kind(), std::io::ErrorKind::NotConnected);
            wait_until(|| {
                child_ids.split_whitespace().all(|id| fs::read_link(format!("/proc/{id}/exe")).is_err())
            });
        }
    });
}

#[test]
fn mount_that_is_stopped_past_its_lease_serves_no_old_page_or_size() {
    check_reads_after_signals(&[Signal::STOP], Some(2));
}

#[test]
fn killed_mount_serves_no_old_page_or_size_and_leaves_no_process() {
    check_reads_after_signals(&[Signal::STOP, Signal::KILL], None);
}

#[test]
fn terminated_mount_serves_no_old_page_or_size() {
    check_reads_after_signals(&[Signal::TERM], None);
}

/// The reader holds no lock, so only the announcement of the new size waits for it.
#[test]
fn stopped_reader_is_fenced_before_an_append_returns_and_later_sees_further_appends() {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        let writer = File::create(first.join("file")).unwrap();
        let reader = File::open(second.join("file")).unwrap();
        writer.write_all_at(b"a", 0).unwrap();
        cluster.send_signal("mount-1", Signal::STOP);
        std::thread::sleep(Duration::from_millis(100));
        writer.write_all_at(b"b", 1).unwrap();
        std::thread::scope(|scope| {
            let read = scope.spawn(|| read_with_sendfile(&reader, 1, 100).unwrap());
            std::thread::sleep(Duration::from_millis(100));
            cluster.send_signal("mount-1", Signal::CONT);
            assert_eq!(read.join().unwrap(), b"b");
        });
        writer.write_all_at(b"c", 2).unwrap();
        assert_eq!(read_with_sendfile(&reader, 2, 100).unwrap(), b"c");
    });
}

#[test]
fn append_that_begins_past_the_lease_completes_at_the_true_end() {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        let mut file = super::open_read_write(second.join("file"));
        rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::APPEND).unwrap();
        file.sync_all().unwrap();
        cluster.send_signal("mount-1", Signal::STOP);
        std::thread::sleep(Duration::from_millis(100));
        fs::write(first.join("file"), "ab").unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(file.write(b"c").unwrap(), 1));
            std::thread::sleep(Duration::from_millis(100));
            cluster.send_signal("mount-1", Signal::CONT);
        });
        // The kernel took this position from its size before it sent the request.
        assert_eq!(file.stream_position().unwrap(), 1);
        assert_eq!(read_with_sendfile(&file, 0, 100).unwrap(), b"abc");
        assert_eq!(file.write(b"d").unwrap(), 1);
        assert_eq!(file.stream_position().unwrap(), 4);
    });
}

/// `echo` does not repeat a failed `write`, and an offset past `RLIMIT_FSIZE` raises `SIGXFSZ`.
#[test]
fn append_during_a_server_outage_completes_under_a_file_size_limit() {
    run_in_each_kernel_mode("--set lease=2s", |cluster, [first, second, _]| {
        let mut log = File::options().append(true).create(true).open(first.join("log")).unwrap();
        let _reader = File::open(first.join("log")).unwrap();
        // The first `echo` also calls `fstat`, which would wait for the end of the outage.
        let mut shell = std::process::Command::new("bash")
            .args(["-c", "ulimit -f 1024; echo first; read line; echo $line"])
            .stdin(std::process::Stdio::piped())
            .stdout(log.try_clone().unwrap())
            .spawn()
            .unwrap();
        wait_until(|| fs::read(second.join("log")).unwrap() == b"first\n");
        let signal_servers =
            |signal| (0..3).for_each(|index| cluster.send_signal(&format!("server-{index}"), signal));
        signal_servers(Signal::STOP);
        std::thread::sleep(Duration::from_secs(3));
        shell.stdin.take().unwrap().write_all(b"second\n").unwrap();
        std::thread::sleep(Duration::from_millis(500));
        signal_servers(Signal::CONT);
        let status = shell.wait().unwrap();
        assert!(status.success(), "status={status}");
        assert_eq!(log.stream_position().unwrap(), 13);
        assert_eq!(fs::read(second.join("log")).unwrap(), b"first\nsecond\n");
    });
}

#[test]
fn writable_file_gets_its_size_without_a_request_after_its_mount_rejoins() {
    run_in_each_kernel_mode("--set lease=2s", |cluster, [first, second, _]| {
        let file = super::open_read_write(second.join("file"));
        file.sync_all().unwrap();
        cluster.send_signal("mount-1", Signal::STOP);
        std::thread::sleep(Duration::from_millis(100));
        fs::write(first.join("file"), "ab").unwrap();
        cluster.send_signal("mount-1", Signal::CONT);
        wait_until(|| read_with_sendfile(&file, 0, 100).unwrap() == b"ab");
    });
}

/// After a remote truncation, each `lseek` waits while the mount lowers the kernel's size.
#[test]
fn mount_that_stops_during_lseek_serves_no_old_or_unbounded_size() {
    const FILE_COUNT: usize = 16;
    run_in_each_kernel_mode("--set lease=2s", |cluster, [first, second, _]| {
        let names: [_; FILE_COUNT] = std::array::from_fn(|index| index.to_string());
        let writers = names.each_ref().map(|name| File::create(first.join(name)).unwrap());
        writers.iter().for_each(|writer| writer.set_len(100).unwrap());
        let readers = names.each_ref().map(|name| File::open(second.join(name)).unwrap());
        let seek_to_end = |index: usize, _| {
            let size = (&readers[index]).seek(SeekFrom::End(0)).unwrap();
            assert!(size < 1 << 20, "size={size}");
            std::thread::sleep(Duration::from_micros(500));
        };
        let signal_during = |signal, delay, use_file: &(dyn Fn(usize) + Sync)| {
            std::thread::scope(|scope| {
                (0..FILE_COUNT).for_each(|index| drop(scope.spawn(move || use_file(index))));
                std::thread::sleep(delay);
                cluster.send_signal("mount-1", signal);
            })
        };
        super::run_with_background(FILE_COUNT, seek_to_end, || {
            for round in 1..=5 {
                let offset = 8192 * round;
                signal_during(Signal::STOP, Duration::from_millis(2 * round), &|index| {
                    writers[index].set_len(50).unwrap()
                });
                writers.iter().for_each(|writer| writer.write_all_at(b"b", offset).unwrap());
                signal_during(Signal::CONT, Duration::from_millis(100), &|index| {
                    assert_eq!(read_with_sendfile(&readers[index], offset, 1).unwrap(), b"b", "round={round}")
                });
                std::thread::sleep(Duration::from_millis(500));
            }
        });
    });
}
