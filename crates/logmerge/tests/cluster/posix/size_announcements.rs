//! Results that the kernel computes from its copy of a file's size, without a request, after another node's call has returned.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;

use rustix::fs::{AtFlags, FallocateFlags, StatxFlags};
use rustix::process::Signal;

use super::lease_expiry::signal_servers;
use super::mappings::Mapping;
use super::{
    assert_no_mount_was_fenced, get_round_count, open_read_write, run_in_each_kernel_mode, run_threads,
    run_with_background,
};
use crate::fixture::wait_until;

fn count_available_bytes(file: &File) -> u64 {
    rustix::io::ioctl_fionread(file).unwrap()
}

#[test]
fn fionread_follows_each_kind_of_remote_size_change() {
    run_in_each_kernel_mode("", |_, [first, second, third]| {
        let path = first.join("file");
        let writer = open_read_write(path.clone());
        let readers = [File::open(second.join("file")).unwrap(), open_read_write(third.join("file"))];
        let check_size = |size| assert_eq!(readers.each_ref().map(count_available_bytes), [size; 2]);
        let call_fstat = |index: usize, _| {
            readers[index].metadata().unwrap();
            std::thread::sleep(std::time::Duration::from_micros(100));
        };
        for thread_count in [0, 2] {
            run_with_background(thread_count, call_fstat, || {
                for size in (1..get_round_count(500) as u64 / 20).map(|round| 4 + round * 7919 % 20_011) {
                    writer.write_all_at(&[1], size - 1).unwrap();
                    check_size(size);
                    writer.set_len(size / 2).unwrap();
                    check_size(size / 2);
                    rustix::fs::fallocate(&writer, FallocateFlags::empty(), 0, size).unwrap();
                    check_size(size);
                    File::create(&path).unwrap();
                    check_size(0);
                }
            });
        }
    });
}

/// The kernel writes no page back during a truncation, so that node cannot release the lock before the call returns.
#[test]
fn truncation_of_a_file_with_modified_pages_reaches_readers_and_appenders() {
    run_in_each_kernel_mode("", |cluster, [first, second, third]| {
        let writer = open_read_write(first.join("file"));
        writer.set_len(9000).unwrap();
        let mapping = Mapping::new(&writer);
        let mut reader = File::open(second.join("file")).unwrap();
        let mut appender = File::options().read(true).append(true).open(third.join("file")).unwrap();
        for size in (1..get_round_count(500) as u64 / 50).map(|round| 9000 - 10 * round) {
            mapping.write_byte(0, size as u8);
            writer.set_len(size).unwrap();
            assert_eq!([&reader, &appender].map(count_available_bytes), [size; 2]);
            assert_eq!(appender.write(&[1]).unwrap(), 1);
            assert_eq!(appender.stream_position().unwrap(), size + 1);
            assert_eq!(reader.seek(SeekFrom::End(0)).unwrap(), size + 1);
            reader.rewind().and(appender.rewind()).unwrap();
        }
        assert_no_mount_was_fenced(cluster);
    });
}

/// Neither kernel accepts a smaller size during its own truncation.
#[test]
fn fionread_omits_the_old_size_when_one_of_two_concurrent_truncations_has_returned() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        let files = [first, second].map(|mount| open_read_write(mount.join("file")));
        for round in 0..get_round_count(500) / 10 {
            files[round % 2].set_len(9000).unwrap();
            run_threads(2, |index| {
                files[index].set_len(100 + index as u64).unwrap();
                let size = count_available_bytes(&files[1 - index]);
                assert!(matches!(size, 100 | 101), "round={round}, size={size}");
            });
            let sizes = files.each_ref().map(count_available_bytes);
            assert_eq!(sizes, [files[0].metadata().unwrap().len(); 2], "round={round}");
        }
        assert_no_mount_was_fenced(cluster);
    });
}

/// The kernel raises its size to the end of a write after the reply, even if the file has been truncated since.
#[test]
fn fionread_is_exact_after_a_write_that_a_remote_truncation_overtook() {
    run_in_each_kernel_mode("--set lease=200s", |cluster, mounts| {
        let writers = [0, 1].map(|index| File::create(mounts[index].join("file")).unwrap());
        let readers = mounts.each_ref().map(|mount| File::open(mount.join("file")).unwrap());
        writers[0].set_len(1).unwrap();
        // Both calls wait for this reader, which now has no lock.
        cluster.send_signal("mount-2", Signal::STOP);
        std::thread::scope(|scope| {
            scope.spawn(|| writers[0].write_all_at(&[1; 1000], 0).unwrap());
            wait_until(|| count_available_bytes(&readers[1]) == 1000);
            scope.spawn(|| writers[1].set_len(10).unwrap());
            wait_until(|| count_available_bytes(&readers[0]) == 10);
            cluster.send_signal("mount-2", Signal::CONT);
        });
        assert_eq!(readers.each_ref().map(count_available_bytes), [10; 3]);
    });
}

/// An append reads its offset before it sends a request.
#[test]
fn fionread_is_exact_after_appends_that_overlap_a_remote_truncation() {
    run_in_each_kernel_mode("--set lease=200s", |_, mounts| {
        let open_file = |path| File::options().create(true).read(true).append(true).open(path).unwrap();
        let files = mounts.each_ref().map(|mount| open_file(mount.join("file")));
        let readers = mounts.each_ref().map(|mount| File::open(mount.join("file")).unwrap());
        for round in 0..get_round_count(500) / 10 {
            files[0].set_len(9000).unwrap();
            run_threads(3, |index| {
                std::thread::sleep(std::time::Duration::from_micros((round * index * 7919 % 2000) as u64));
                if index == 0 { files[0].set_len(10) } else { (&files[index]).write_all(&[1; 300]) }.unwrap()
            });
            let sizes = readers.each_ref().map(count_available_bytes);
            assert_eq!(sizes, [files[0].metadata().unwrap().len(); 3], "round={round}");
        }
    });
}

#[test]
fn append_after_a_remote_truncation_has_the_true_position_and_passes_the_file_size_limit() {
    run_in_each_kernel_mode("", |cluster, _| {
        cluster.run_script(
            "python3 - <<'END'
import os, resource
log = os.open('mnt/0/log', os.O_RDWR | os.O_APPEND | os.O_CREAT)
resource.setrlimit(resource.RLIMIT_FSIZE, (1100, 1100))
for size in range(20):
    os.truncate('mnt/1/log', size)
    assert os.write(log, bytes(1000)) == 1000
    assert os.lseek(log, 0, os.SEEK_CUR) == size + 1000
END",
        );
    });
}

#[test]
fn fionread_keeps_the_last_size_during_a_server_outage() {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        fs::write(first.join("file"), [1; 1000]).unwrap();
        let mut files = [open_read_write(first.join("file")), File::open(second.join("file")).unwrap()];
        files[0].set_len(700).unwrap();
        signal_servers(cluster, Signal::STOP);
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let counts = files.each_mut().map(|file| {
            wait_until(|| rustix::fs::statx(&*file, "", flags, StatxFlags::SIZE).unwrap().stx_size > 1 << 62);
            file.seek(SeekFrom::Start(100)).unwrap();
            count_available_bytes(file)
        });
        signal_servers(cluster, Signal::CONT);
        assert_eq!(counts, [600; 2]);
    });
}
