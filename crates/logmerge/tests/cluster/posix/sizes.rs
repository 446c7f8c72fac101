//! System calls that use the kernel's copy of a file's size, while another node changes the size.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::io::ReadWriteFlags;

use super::mappings::Mapping;
use super::{
    Mounts, assert_no_mount_was_fenced, get_round_count, kill_leader, open_read_write, run_with_background,
};
use crate::fixture::Cluster;
use crate::isolation::run_in_own_pid_namespace;

const MAX_READ_BYTES: usize = 1 << 15;

/// Most rounds of these tests make a mount scan all threads.
fn run_in_each_kernel_mode(options: &str, test: impl Fn(&Cluster, &Mounts)) {
    run_in_own_pid_namespace(|| super::run_in_each_kernel_mode(options, test))
}

pub fn read_with_sendfile(file: &File, mut offset: u64, length: usize) -> std::io::Result<Vec<u8>> {
    let (mut reader, writer) = std::io::pipe()?;
    let mut contents = vec![0; rustix::fs::sendfile(&writer, file, Some(&mut offset), length)?];
    reader.read_exact(&mut contents).map(|()| contents)
}

fn read_with_copy(file: &File, mut offset: u64, target: &File) -> Vec<u8> {
    let length = rustix::fs::copy_file_range(file, Some(&mut offset), target, Some(&mut 0), MAX_READ_BYTES);
    read_with_pread(target, 0, length.unwrap())
}

fn read_with_pread(file: &File, offset: u64, length: usize) -> Vec<u8> {
    let mut contents = vec![0; length];
    let length = file.read_at(&mut contents, offset).unwrap();
    contents[..length].to_vec()
}

/// Asserts that `expected` is at `offset` and ends the file, with the system call that `round` selects.
#[track_caller]
fn assert_file_end(
    round: usize,
    file: &File,
    mapping: &Mapping,
    target: &File,
    offset: u64,
    expected: &[u8],
) {
    let size = offset as usize + expected.len();
    let contents = match round % 5 {
        0 => read_with_copy(file, offset, target),
        1 => read_with_sendfile(file, offset, MAX_READ_BYTES).unwrap(),
        2 => read_with_pread(file, offset, MAX_READ_BYTES),
        3 => return assert_eq!((&*file).seek(SeekFrom::End(0)).unwrap(), size as u64, "round={round}"),
        _ => {
            let bytes = [size - 1, size.next_multiple_of(4096)].map(|offset| mapping.try_read_byte(offset));
            return assert_eq!(bytes, [expected.last().copied(), None], "round={round}");
        }
    };
    assert_eq!(contents.len(), expected.len(), "round={round}");
    assert!(contents == expected, "round={round}");
}

/// A release waits for a thread that never sleeps, which would hide races.
fn call_fstat(file: &File) {
    assert!(file.metadata().unwrap().len() <= 20_011);
    std::thread::sleep(Duration::from_micros(10));
}

/// Extends and truncates a file on one node, and checks its end on another, where `thread_count` threads call `use_file`.
fn check_remote_size_changes(thread_count: usize, use_file: fn(&File)) {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        let writer = open_read_write(first.join("file"));
        let (reader, target) =
            (File::open(second.join("file")).unwrap(), open_read_write(second.join("copy")));
        let mapping = Mapping::new_read_only(&reader, MAX_READ_BYTES);
        let change_sizes = || {
            let mut expected = Vec::new();
            for round in 0..get_round_count(500) {
                let (old_size, size) = (expected.len(), 1 + (round + 1) * 7919 % 20_011);
                expected.resize(size, round as u8 | 1);
                match expected.get(old_size..) {
                    Some(appended) => writer.write_all_at(appended, old_size as u64).unwrap(),
                    None => writer.set_len(size as u64).unwrap(),
                }
                assert_file_end(round, &reader, &mapping, &target, 0, &expected);
            }
        };
        run_with_background(thread_count, |_, _| use_file(&reader), change_sizes);
        assert_no_mount_was_fenced(cluster);
    });
}

#[test]
fn open_file_ends_where_another_node_extended_or_truncated_it() {
    check_remote_size_changes(0, call_fstat);
}

#[test]
fn concurrent_fstat_does_not_hide_a_remote_size_change() {
    check_remote_size_changes(4, call_fstat);
}

/// The kernel applies the size of a SETATTR reply even if it is outdated.
#[test]
fn concurrent_futimens_does_not_hide_a_remote_size_change() {
    check_remote_size_changes(1, |file| file.set_modified(std::time::UNIX_EPOCH).unwrap());
}

/// The timeouts that end a wait cycle between a release and a size change are at least 1/8 of the lease.
#[test]
fn truncations_and_appends_on_two_nodes_wait_for_no_timeout() {
    run_in_each_kernel_mode("--set lease=40s", |_, [first, second, _]| {
        let paths = [first, first, first, first, second, second].map(|mount| mount.join("file"));
        let files = paths.clone().map(open_read_write);
        for round in 0..get_round_count(500) / 4 {
            let start_time = Instant::now();
            super::run_threads(files.len(), |index| {
                let value = (round * files.len() + index) * 7919;
                std::thread::sleep(Duration::from_micros(value as u64 % 4000));
                match (index, round % 2) {
                    (0, _) | (5, 0) => files[index].set_len(value as u64 % 9000).unwrap(),
                    (1, 0) | (3, 1) => drop(fs::metadata(&paths[index]).unwrap()),
                    (2 | 3, _) => drop(read_with_sendfile(&files[index], 0, MAX_READ_BYTES).unwrap()),
                    _ => {
                        let mut appender = File::options().append(true).open(&paths[index]).unwrap();
                        appender.write_all(&vec![1; 1 + value % 3000]).unwrap()
                    }
                }
            });
            let elapsed = start_time.elapsed();
            assert!(elapsed.as_secs() < 5, "round={round}, elapsed={elapsed:?}");
        }
    });
}

/// Runs rounds of concurrent calls on several files. `call` receives a random number, a path and a readable descriptor.
/// Each timeout that ends a wait cycle is 10 s or more.
fn run_random_calls(round_count: usize, call: impl Fn(usize, &Path, &File) + Sync) {
    run_in_each_kernel_mode("--set lease=200s", |_, mounts| {
        super::run_threads(4, |file_index| {
            let paths = mounts.each_ref().map(|mount| mount.join(file_index.to_string()));
            fs::write(&paths[0], [1; 10]).unwrap();
            // Pages are read under the exclusive lock only while a file is open `O_RDWR`.
            let files = paths
                .each_ref()
                .map(|path| File::options().read(true).write(file_index < 2).open(path).unwrap());
            let mut random = SmallRng::seed_from_u64(file_index as u64);
            for round in 0..round_count {
                let (values, start_time) = ([(); 8].map(|()| random.next_u64() as usize), Instant::now());
                super::run_threads(values.len(), |index| {
                    std::thread::sleep(Duration::from_micros(values[index] as u64 % 4001));
                    let mount_index = index.saturating_sub(3).div_ceil(2);
                    call(values[index], &paths[mount_index], &files[mount_index]);
                });
                let elapsed = start_time.elapsed();
                assert!(
                    elapsed.as_secs() < 10,
                    "file_index={file_index}, round={round}, elapsed={elapsed:?}"
                );
            }
        });
    });
}

#[test]
fn extending_writes_and_reads_during_remote_truncations_wait_for_no_timeout() {
    run_random_calls(get_round_count(500) / 2, |value, path, file| match value % 7 {
        0 | 1 => File::options().write(true).open(path).unwrap().set_len(value as u64 % 9000).unwrap(),
        2 | 3 => {
            let write = |file: &File| file.write_all_at(&vec![2; 1 + value % 5003], value as u64 % 12_000);
            let is_writable = rustix::fs::fcntl_getfl(file).unwrap().contains(rustix::fs::OFlags::RDWR);
            if is_writable { write(file) } else { write(&File::options().write(true).open(path).unwrap()) }
                .unwrap()
        }
        4 => drop(read_with_pread(file, 0, MAX_READ_BYTES)),
        _ => drop(read_with_sendfile(file, 0, MAX_READ_BYTES).unwrap()),
    });
}

#[test]
fn allocations_and_reads_during_remote_truncations_wait_for_no_timeout() {
    run_random_calls(get_round_count(500) / 8, |value, path, file| {
        let (writer, size) = (File::options().write(true).open(path).unwrap(), 1 + value as u64 % 9001);
        match value % 5 {
            0 => writer.set_len(size).unwrap(),
            1 | 2 => rustix::fs::fallocate(writer, rustix::fs::FallocateFlags::empty(), 0, size).unwrap(),
            _ => drop(read_with_sendfile(file, 0, MAX_READ_BYTES).unwrap()),
        }
    });
}

/// The kernel raises its size to the end of an append at its own offset, even if the file has been truncated since.
#[test]
fn append_that_overlaps_a_remote_truncation_exposes_no_padding() {
    run_random_calls(get_round_count(500) / 2, |value, path, file| {
        let open_appender = || File::options().append(true).open(path).unwrap();
        match value % 5 {
            0 => open_appender().set_len(10).unwrap(),
            1 | 2 => open_appender().write_all(&[1; 300]).unwrap(),
            _ => assert!(!read_with_pread(file, 0, MAX_READ_BYTES).contains(&0)),
        }
    });
}

/// The thread that lowers the kernel's size then zeros the last page past that size, after the READ that has locked it.
#[test]
fn remote_truncation_does_not_zero_a_later_write() {
    run_in_each_kernel_mode("--set lease=200s", |_, [first, second, _]| {
        super::run_threads(8, |file_index| {
            let name = file_index.to_string();
            let remote = File::create(second.join(&name)).unwrap();
            // `O_APPEND` overrides the offset. Without it, legacy mode writes through the page cache.
            let is_append = file_index % 2 == 0;
            let writer = File::options()
                .read(!is_append)
                .write(true)
                .append(is_append)
                .open(first.join(&name))
                .unwrap();
            let reader = File::open(first.join(&name)).unwrap();
            let mut random = SmallRng::seed_from_u64(file_index as u64);
            for round in 0..get_round_count(500) / 10 {
                let check_contents = || {
                    assert!(
                        !read_with_sendfile(&reader, 0, MAX_READ_BYTES).unwrap().contains(&0),
                        "round={round}"
                    )
                };
                writer.write_all_at(&[1; 5000], 0).unwrap();
                let delays =
                    [(); 4].map(|()| Duration::from_micros(random.next_u64() % (2500 << (round % 4))));
                super::run_threads(delays.len(), |index| {
                    if index == 0 {
                        return remote.set_len(10).unwrap();
                    }
                    std::thread::sleep(delays[index]);
                    match index {
                        1 => writer.write_all_at(&[2; 200], 10).unwrap(),
                        _ => (0..3).for_each(|_| check_contents()),
                    }
                });
                check_contents();
            }
        });
    });
}

/// A refresh starts threads until one finishes, and the others outlive the request.
#[test]
fn size_refresh_may_outlive_the_last_descriptor() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        super::run_threads(8, |index| {
            let writer = File::create(first.join(index.to_string())).unwrap();
            for _ in 0..get_round_count(500) / 10 {
                writer.set_len(9000).unwrap();
                let reader = open_read_write(second.join(index.to_string()));
                writer.set_len(10).unwrap();
                let seek_and_close = || assert_eq!({ reader }.seek(SeekFrom::End(0)).unwrap(), 10);
                run_with_background(1, |_, _| writer.write_all_at(&[1], 0).unwrap(), seek_and_close);
            }
        });
    });
}

#[test]
fn write_past_the_end_leaves_no_cached_zeros_over_a_remote_append() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        super::run_threads(8, |file_index| {
            let name = file_index.to_string();
            let local = open_read_write(first.join(&name));
            let remote = File::options().read(true).append(true).open(second.join(&name)).unwrap();
            let mut size = 0;
            for round in 0..get_round_count(500) {
                super::run_threads(5, |index| {
                    let delay_micros = (round * 7919 * (index + 1) + file_index * 613) % 4000;
                    std::thread::sleep(Duration::from_micros(delay_micros as u64));
                    match index {
                        0 => local.write_all_at(&[2], size + 1000).unwrap(),
                        1 | 2 => (&remote).write_all(&[1; 100]).unwrap(),
                        _ => {
                            drop(read_with_sendfile(&local, size.saturating_sub(1), MAX_READ_BYTES).unwrap())
                        }
                    }
                });
                let contents = read_with_sendfile(&local, size, MAX_READ_BYTES).unwrap();
                assert!(contents == read_with_pread(&remote, size, MAX_READ_BYTES), "round={round}");
                size += contents.len() as u64;
            }
        });
    });
}

#[test]
fn write_only_descriptor_seeks_to_the_true_end_during_concurrent_fstat() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let [remote, local] = [first, second].map(|mount| File::create(mount.join("file")).unwrap());
        let change_sizes = || {
            for size in (0..get_round_count(500) as u64).map(|round| round * 7919 % 20_011) {
                remote.set_len(size).unwrap();
                assert_eq!((&local).seek(SeekFrom::End(0)).unwrap(), size);
            }
        };
        run_with_background(4, |_, _| call_fstat(&local), change_sizes);
    });
}

#[test]
fn readers_that_follow_a_growing_file_get_every_completed_append_and_no_padding() {
    run_in_each_kernel_mode("", |cluster, mounts| {
        let mut writer = open_read_write(mounts[0].join("file"));
        let readers = [1, 2].map(|index| File::open(mounts[index].join("file")).unwrap());
        let completed_bytes = AtomicU64::new(0);
        let read_last_byte = |index: usize, _| {
            let Some(offset) = completed_bytes.load(Ordering::SeqCst).checked_sub(1) else { return };
            let contents = match index {
                0 => read_with_sendfile(&readers[0], offset, MAX_READ_BYTES).unwrap(),
                _ => read_with_pread(&readers[1], offset, MAX_READ_BYTES),
            };
            assert!(
                !contents.is_empty() && !contents.contains(&0),
                "index={index}, offset={offset}, contents={contents:?}"
            );
        };
        run_with_background(2, read_last_byte, || {
            for _ in 0..get_round_count(500) {
                writer.write_all(&[1; 100]).unwrap();
                completed_bytes.fetch_add(100, Ordering::SeqCst);
            }
        });
        assert_no_mount_was_fenced(cluster);
    });
}

#[test]
fn concurrent_futimens_does_not_zero_appended_data() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let mut writer = File::create(first.join("file")).unwrap();
        let readers = [(); 8].map(|()| File::open(second.join("file")).unwrap());
        let completed_bytes = AtomicU64::new(0);
        let sleep_micros = |micros: usize| std::thread::sleep(Duration::from_micros(micros as u64));
        let use_file = |index: usize, round: usize| {
            let reader = &readers[index];
            if index < 2 {
                reader.set_modified(std::time::SystemTime::now()).unwrap();
                return sleep_micros(300);
            }
            sleep_micros((round + index) * 7919 % 2000);
            let offset = completed_bytes.load(Ordering::SeqCst).saturating_sub(1);
            assert!(
                !read_with_sendfile(reader, offset, MAX_READ_BYTES).unwrap().contains(&0),
                "offset={offset}"
            );
        };
        run_with_background(readers.len(), use_file, || {
            for round in 0..get_round_count(500) {
                let length = writer.write(&vec![1; [1, 100, 3000, 4096][round % 4]]).unwrap();
                completed_bytes.fetch_add(length as u64, Ordering::SeqCst);
                sleep_micros(round * 7919 % 4000);
            }
        });
    });
}

/// Local attribute replies have the new size before the append returns.
#[test]
fn size_replies_during_a_local_append_expose_no_padding() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let path = first.join("file");
        let mut writer = File::options().create(true).append(true).open(&path).unwrap();
        let _remote_reader = open_read_write(second.join("file"));
        let readers = [(); 4].map(|()| File::open(&path).unwrap());
        let completed_bytes = AtomicU64::new(0);
        let read_tail = |index: usize, round: usize| {
            std::thread::sleep(Duration::from_micros((round + index) as u64 * 7919 % 1000));
            match index {
                0 => drop(File::open(&path).unwrap()),
                1 | 2 => drop(readers[index].metadata().unwrap()),
                _ => {}
            }
            let offset = completed_bytes.load(Ordering::SeqCst).saturating_sub(1);
            let contents = read_with_sendfile(&readers[index], offset, MAX_READ_BYTES).unwrap();
            assert!(!contents.contains(&0), "index={index}, offset={offset}");
        };
        run_with_background(readers.len(), read_tail, || {
            for round in 0..2 * get_round_count(500) as u64 {
                writer.write_all(&[1; 700]).unwrap();
                completed_bytes.fetch_add(700, Ordering::SeqCst);
                std::thread::sleep(Duration::from_micros(round * 7919 % 2000));
            }
        });
    });
}

#[test]
fn stopped_idle_reader_delays_no_resize_and_then_finds_the_true_end() {
    run_in_each_kernel_mode("--set lease=60s", |cluster, [first, second, _]| {
        let mut writer = File::create(first.join("file")).unwrap();
        let target = open_read_write(second.join("copy"));
        for round in 0..10 {
            let reader = File::options().read(true).write(round >= 5).open(second.join("file")).unwrap();
            let mapping = Mapping::new_read_only(&reader, 1 << 30);
            writer.write_all(b"record\n").unwrap();
            cluster.send_signal("mount-1", rustix::process::Signal::STOP);
            writer.set_len(1).unwrap();
            (0..1000).for_each(|_| writer.write_all(b"record\n").unwrap());
            cluster.send_signal("mount-1", rustix::process::Signal::CONT);
            assert_file_end(
                round,
                &reader,
                &mapping,
                &target,
                writer.stream_position().unwrap() - 7,
                b"record\n",
            );
            assert_no_mount_was_fenced(cluster);
        }
    });
}

/// Needs `lease=200s`, so that each timeout of a mount is over 20 s.
fn store_and_truncate_alternately(mounts: [&std::path::Path; 2], round_count: usize) {
    let files = mounts.map(|mount| open_read_write(mount.join("file")));
    files[0].set_len(1 << 20).unwrap();
    let mappings = files.each_ref().map(Mapping::new);
    for round in 0..round_count {
        let start_time = Instant::now();
        mappings[round % 2].write_byte(60_000, round as u8);
        files[round % 2].set_len(65_000 + round as u64).unwrap();
        assert!(start_time.elapsed().as_secs() < 20, "round={round}");
    }
}

/// The thread that restores the size for the fault then drops every page, and so waits for the writeback of the store.
#[test]
fn truncation_after_the_first_store_since_a_remote_change_waits_for_no_timeout() {
    run_in_each_kernel_mode("--set lease=200s", |_, [first, second, _]| {
        store_and_truncate_alternately([first, second], get_round_count(500) / 2)
    });
}

/// A release for the other node waits for that thread too.
#[test]
fn truncation_after_a_store_and_during_a_release_waits_for_no_timeout() {
    run_in_each_kernel_mode("--set lease=200s", |_, [first, second, third]| {
        File::create(third.join("file")).unwrap();
        let poll_file = |_, round: usize| {
            fs::metadata(third.join("file")).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(round as u64 % 20));
        };
        run_with_background(1, poll_file, || {
            store_and_truncate_alternately([first, second], get_round_count(500) / 5)
        });
    });
}

/// The kernel writes no page back during a truncation.
#[test]
fn truncation_of_a_file_with_modified_pages_reaches_readers_and_appenders() {
    run_in_each_kernel_mode("", |cluster, [first, second, third]| {
        let writer = open_read_write(first.join("file"));
        writer.set_len(9000).unwrap();
        let mapping = Mapping::new(&writer);
        let mut reader = File::open(second.join("file")).unwrap();
        let mut appender = File::options().read(true).append(true).open(third.join("file")).unwrap();
        let poll_file = |_, _| assert!(fs::metadata(second.join("file")).unwrap().len() <= 9001);
        run_with_background(1, poll_file, || {
            for size in (1..get_round_count(500) as u64 / 10).map(|round| 9000 - round % 900 * 10) {
                mapping.write_byte(0, size as u8);
                writer.set_len(size).unwrap();
                for contents in
                    [&reader, &appender].map(|file| read_with_sendfile(file, 0, MAX_READ_BYTES).unwrap())
                {
                    assert_eq!((contents.len() as u64, contents[0]), (size, size as u8));
                }
                assert_eq!(appender.write(&[1]).unwrap(), 1);
                assert_eq!(reader.seek(SeekFrom::End(0)).unwrap(), size + 1);
            }
        });
        assert_no_mount_was_fenced(cluster);
    });
}

/// Linux 7.3 then shows its own size, which may be outdated or unbounded, instead of the reply's.
#[test]
fn stat_during_a_local_resize_shows_a_completed_remote_one() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        for is_readable in [false, true] {
            let remote = File::create(first.join("file")).unwrap();
            let local = File::options().read(is_readable).write(true).open(second.join("file")).unwrap();
            let completed_bytes = AtomicU64::new(0);
            let check_size = |_, _| {
                let min_bytes = completed_bytes.load(Ordering::SeqCst);
                let size = local.metadata().unwrap().len();
                assert!((min_bytes..1 << 30).contains(&size), "size={size}, min_bytes={min_bytes}");
            };
            run_with_background(2, check_size, || {
                for size in (1..get_round_count(500) as u64 / 10).map(|round| 2 * round) {
                    remote.set_len(size).unwrap();
                    completed_bytes.store(size, Ordering::SeqCst);
                    match size % 4 {
                        0 => local.set_len(size + 1).unwrap(),
                        _ => rustix::fs::fallocate(&local, rustix::fs::FallocateFlags::empty(), size, 1)
                            .unwrap(),
                    }
                }
            });
        }
    });
}

/// Neither kernel accepts a smaller size during its own truncation.
#[test]
fn old_size_is_gone_when_one_of_two_concurrent_truncations_has_returned() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        let files = [first, second].map(|mount| open_read_write(mount.join("file")));
        for round in 0..get_round_count(500) / 10 {
            files[round % 2].set_len(9000).unwrap();
            super::run_threads(2, |index| {
                files[index].set_len(100 + index as u64).unwrap();
                let size = read_with_sendfile(&files[1 - index], 0, MAX_READ_BYTES).unwrap().len();
                assert!(matches!(size, 100 | 101), "round={round}, size={size}");
            });
        }
        assert_no_mount_was_fenced(cluster);
    });
}

#[test]
fn readers_that_resume_during_appends_get_no_zeros() {
    run_in_each_kernel_mode("--set lease=4s", |_, [first, second, _]| {
        let writers = ["a", "b", "c", "d"].map(|name| File::create(first.join(name)).unwrap());
        let readers = ["a", "b", "c", "d"].map(|name| File::open(second.join(name)).unwrap());
        let append_byte = |index: usize, _| {
            (&writers[index]).write_all(&[1]).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        };
        let follow_file = |index: usize| {
            let mut offset = 0;
            for _ in 0..get_round_count(500) / 10 {
                std::thread::sleep(Duration::from_millis(150));
                let contents = read_with_sendfile(&readers[index], offset, MAX_READ_BYTES).unwrap();
                assert!(!contents.contains(&0), "offset={offset}, contents={contents:?}");
                offset += contents.len() as u64;
            }
            assert!(offset > 0);
        };
        run_with_background(4, append_byte, || drop(super::run_threads(4, follow_file)));
    });
}

#[test]
fn readable_descriptor_appends_at_the_true_end_across_a_failover() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        fs::write(first.join("file"), "").unwrap();
        let files = [first, second]
            .map(|mount| File::options().read(true).append(true).open(mount.join("file")).unwrap());
        for round in 1..=20 {
            if round == 11 {
                kill_leader(cluster);
            }
            let mut file = &files[round / 2 % 2];
            file.write_all(b"record\n").unwrap();
            assert_eq!(read_with_sendfile(file, 0, MAX_READ_BYTES).unwrap(), b"record\n".repeat(round));
        }
    });
}

#[test]
fn write_only_descriptor_appends_at_its_reported_position_under_a_file_lock() {
    run_in_each_kernel_mode("", |_, mounts| {
        let files = mounts
            .each_ref()
            .map(|mount| File::options().create(true).append(true).open(mount.join("file")).unwrap());
        for round in 0..30 {
            let mut file = &files[round % 3];
            file.lock().unwrap();
            file.write_all(b"record\n").unwrap();
            assert_eq!(file.stream_position().unwrap(), 7 * (round as u64 % 10 + 1), "round={round}");
            if round % 10 == 9 {
                file.set_len(0).unwrap();
            }
            file.unlock().unwrap();
        }
    });
}

#[test]
fn append_flags_of_pwritev2_apply_after_a_remote_append() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let local = File::create(first.join("file")).unwrap();
        let remote = File::options().append(true).open(second.join("file")).unwrap();
        let write = |file: &File, text: &str, flags| {
            rustix::io::pwritev2(file, &[std::io::IoSlice::new(text.as_bytes())], 1, flags)
        };
        for _ in 0..2 {
            (&remote).write_all(b"remote").unwrap();
            write(&local, "local", ReadWriteFlags::APPEND).unwrap();
        }
        assert_eq!(fs::read_to_string(second.join("file")).unwrap(), "remotelocal".repeat(2));
        // `RWF_NOAPPEND` needs Linux 6.9.
        if write(&remote, "E", ReadWriteFlags::from_bits_retain(0x20)) != Err(rustix::io::Errno::OPNOTSUPP) {
            assert_eq!(fs::read_to_string(first.join("file")).unwrap(), "rEmotelocalremotelocal");
        }
    });
}

/// The kernel also checks `RLIMIT_FSIZE` against the file position.
#[test]
fn position_of_continuous_appends_recovers_from_a_remote_truncation() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        for is_readable in [false, true].repeat(3) {
            let mut log =
                File::options().create(true).read(is_readable).append(true).open(first.join("log")).unwrap();
            log.write_all(&[1; 1000]).unwrap();
            File::create(second.join("log")).unwrap();
            let mut size = 0;
            crate::fixture::wait_until(|| {
                size += (0..100).map(|_| log.write(&[1]).unwrap() as u64).sum::<u64>();
                log.stream_position().unwrap() == size
            });
        }
    });
}

#[test]
fn seek_to_the_end_during_the_termination_of_its_mount_is_exact_or_fails() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        let names = (0..40).map(|index| index.to_string());
        names.clone().for_each(|name| fs::write(second.join(name), [1; 100]).unwrap());
        let files = Vec::from_iter(names.map(|name| File::open(first.join(name)).unwrap()));
        super::run_threads(4, |index| {
            if index == 3 {
                return cluster.send_signal("mount-0", rustix::process::Signal::TERM);
            }
            let get_size = |mut file: &File| file.seek(SeekFrom::End(0)).ok();
            while files.iter().filter_map(get_size).inspect(|size| assert_eq!(*size, 100)).count() > 0 {}
        });
    });
}

/// The kernel takes any resize of a file whose size is unbounded for a shrink.
#[test]
fn file_size_limit_applies_to_a_resize_after_a_remote_change() {
    run_in_each_kernel_mode("", |cluster, _| {
        let script = r#"python3 -c '
import ctypes, errno, os, resource, signal
signals, libc = [], ctypes.CDLL(None, use_errno=True)
signal.signal(signal.SIGXFSZ, lambda *_: signals.append(1))
local, remote = (os.open(f"mnt/{index}/file", os.O_RDWR | os.O_CREAT) for index in range(2))
os.ftruncate(remote, 3000)
resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
for size in map(ctypes.c_long, (4000, 2000)):
    for resize in (lambda: libc.ftruncate(local, size), lambda: libc.fallocate(local, 0, ctypes.c_long(0), size)):
        os.pwrite(remote, b"x", 0)
        print(resize() and errno.errorcode[ctypes.get_errno()], os.fstat(remote).st_size, len(signals))
' | cat"#;
        assert_eq!(cluster.run_script(script), "EFBIG 3000 1\nEFBIG 3000 2\n0 2000 2\n0 2000 2\n");
    });
}
