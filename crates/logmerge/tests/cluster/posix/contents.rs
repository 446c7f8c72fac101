use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use rustix::fs::{FallocateFlags, OFlags, SeekFrom, fallocate, ftruncate, seek};
use rustix::io::Errno;
use rustix::process::Signal;

use super::mappings::Mapping;
use super::{get_round_count, open_read_write, run_in_each_kernel_mode, run_threads, run_with_background};

#[test]
fn appends_from_several_nodes_keep_every_record() {
    run_in_each_kernel_mode("", |_, mounts| {
        run_threads(6, |index| {
            let open_log =
                || File::options().append(true).create(true).open(mounts[index % 3].join("log")).unwrap();
            let mut file = open_log();
            for record_index in 0..40 {
                file.write_all(&[(index * 40 + record_index) as u8; 1000]).unwrap();
                if index < 3 {
                    file = open_log();
                }
            }
        });
        let contents = fs::read(mounts[0].join("log")).unwrap();
        let mut records: Vec<_> = contents.chunks(1000).collect();
        records.sort();
        assert!(records == (0..240).map(|value| [value; 1000]).collect::<Vec<_>>());
    });
}

#[test]
fn open_descriptor_sees_remote_writes_and_survives_remote_unlink() {
    run_in_each_kernel_mode("", |_, [first, second, third]| {
        let mut writer = open_read_write(first.join("file"));
        let mut reader = File::open(second.join("file")).unwrap();
        for round in 0..20 {
            if round == 10 {
                fs::remove_file(third.join("file")).unwrap();
            }
            writer.write_all(&[round; 3000]).unwrap();
            let mut contents = Vec::new();
            reader.read_to_end(&mut contents).unwrap();
            assert!(contents == [round; 3000]);
            writer.write_all_at(&[!round; 3000], 0).unwrap();
            reader.read_exact_at(&mut contents, 0).unwrap();
            assert!(contents == [!round; 3000]);
        }
    });
}

#[test]
fn fenced_mount_reports_its_losses_and_overwrites_nothing() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [fenced, other, _]| {
        let [written, mapped, clean] =
            ["written", "mapped", "clean"].map(|name| open_read_write(fenced.join(name)));
        mapped.write_all_at(b"old", 0).unwrap();
        clean.sync_all().unwrap();
        let evict_client = cluster.prepare_eviction("mnt/0");
        let mapping = Mapping::new(&mapped);
        mapping.write_byte(0, b'O');
        run_threads(1, |_| written.write_all_at(b"lost", 0).unwrap());
        fs::create_dir(fenced.join("lost")).unwrap();

        super::lease_expiry::stop_after_expiry(cluster, "mount-0");
        evict_client();
        let contents = fs::read(other.join("written"));
        let write_result = fs::write(other.join("mapped"), "new");
        cluster.send_signal("mount-0", Signal::CONT);
        assert_eq!(write_result.and(contents).unwrap(), b"");

        assert!(!fenced.join("lost").try_exists().unwrap());
        assert_eq!([&clean, &clean].map(rustix::fs::fsync), [Err(Errno::IO), Ok(())]);
        let sync_file = |file: &File| run_threads(1, |_| rustix::fs::fsync(file))[0];
        assert_eq!(sync_file(&clean), Err(Errno::IO));
        assert_eq!(sync_file(&mapped), Err(Errno::IO));
        super::resume_mount(fenced);
        assert_eq!([&written, &written, &mapped].map(sync_file), [Err(Errno::IO); 3]);
        assert_eq!(fs::read(other.join("mapped")).unwrap(), b"new");
        assert_eq!(fs::read(fenced.join("mapped")).unwrap(), b"new");
    });
}

#[test]
fn holes_are_visible_on_other_nodes_and_the_size_limit_loses_nothing() {
    const OFFSET: u64 = 1 << 40;
    const MAX_SIZE: u64 = i64::MAX as u64;
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let writer = open_read_write(first.join("file"));
        let reader = File::open(second.join("file")).unwrap();
        let read_pair = |offset| {
            let mut bytes = [9; 2];
            reader.read_exact_at(&mut bytes, offset).unwrap();
            bytes
        };
        writer.write_all_at(&vec![1; 1 << 20], OFFSET).unwrap();
        assert_eq!((read_pair(OFFSET - 1), reader.metadata().unwrap().blocks()), ([0, 1], 2048));
        assert_eq!(seek(&reader, SeekFrom::Data(0)), Ok(OFFSET));
        assert_eq!(seek(&reader, SeekFrom::Hole(OFFSET)), Ok(OFFSET + (1 << 20)));

        fallocate(&writer, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, OFFSET, 1 << 19).unwrap();
        assert_eq!((read_pair(OFFSET + (1 << 19) - 1), reader.metadata().unwrap().blocks()), ([0, 1], 1024));
        writer.set_len(OFFSET + 600_000).unwrap();
        fallocate(&writer, FallocateFlags::empty(), OFFSET, 1 << 30).unwrap();
        assert_eq!(
            (read_pair(OFFSET + 599_999), reader.metadata().unwrap().len()),
            ([1, 0], OFFSET + (1 << 30))
        );

        ftruncate(&writer, MAX_SIZE).unwrap();
        let appender = File::options().append(true).open(second.join("file")).unwrap();
        assert_eq!(rustix::io::write(&appender, b"x"), Err(Errno::FBIG));
        assert_eq!(fallocate(&writer, FallocateFlags::empty(), MAX_SIZE, 1), Err(Errno::FBIG));
        assert_eq!((read_pair(OFFSET + 599_999), reader.metadata().unwrap().len()), ([1, 0], MAX_SIZE));
    });
}

/// Linux continues a short direct read through the page cache, if the handle uses that and the file has grown.
#[test]
fn short_direct_read_returns_one_version() {
    run_in_each_kernel_mode("", |_, [local, remote, _]| {
        for (name, writer_mount) in [("local", local), ("remote", remote)] {
            fs::write(local.join(name), [0; 512]).unwrap();
            let readers = [0, libc::O_DIRECT].map(|flag| {
                let file = File::options().read(true).custom_flags(flag).open(local.join(name)).unwrap();
                rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).unwrap();
                file
            });
            let check_read = |index: usize, _| {
                let mut buffer = memmap2::MmapMut::map_anon(4096).unwrap();
                let length = readers[index % 2].read_at(&mut buffer, 0).unwrap();
                let is_uniform = buffer[..length].iter().all(|byte| *byte == buffer[0]);
                let last_byte = buffer[..length].last();
                assert!(
                    is_uniform && [512, 1024].contains(&length),
                    "name={name}, index={index}, length={length}, first_byte={}, last_byte={last_byte:?}",
                    buffer[0]
                );
            };
            let writer = File::options().write(true).open(writer_mount.join(name)).unwrap();
            run_with_background(6, check_read, || {
                for round in 0..get_round_count(200) {
                    writer.write_all_at(&[round as u8; 1024], 0).unwrap();
                    writer.set_len(512).unwrap();
                }
            });
        }
    });
}
