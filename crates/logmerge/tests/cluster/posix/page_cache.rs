//! Pages that outlast a descriptor, and pages that a mapping has modified.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{AtFlags, SeekFrom, StatxFlags, seek};
use rustix::io::Errno;

use super::mappings::Mapping;
use super::sizes::read_with_sendfile;
use super::{open_read_write, run_in_each_kernel_mode};
use crate::fixture::{Cluster, generate_contents, wait_until};

const FILE_BYTES: usize = 4 << 20;

/// Sends no request, and fills no page.
fn count_cached_pages(file: &File) -> usize {
    let mapping = memmap2::MmapOptions::new().len(FILE_BYTES).map_raw_read_only(file).unwrap();
    let mut flags = [0u8; FILE_BYTES / 4096];
    // SAFETY: `flags` has one byte for each page of the mapping.
    assert_eq!(unsafe { libc::mincore(mapping.as_mut_ptr().cast(), FILE_BYTES, flags.as_mut_ptr()) }, 0);
    flags.iter().filter(|flag| *flag & 1 == 1).count()
}

/// The kernel sends RELEASE in the background, and a lock is free only after it.
fn close_and_wait(cluster: &Cluster, file: File) {
    file.lock().unwrap();
    drop(file);
    let probe = File::open(cluster.get_path("mnt/2/file")).unwrap();
    wait_until(|| probe.try_lock().is_ok());
}

#[test]
fn pages_of_an_unchanged_file_stay_across_opens_and_mappings() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        let contents = generate_contents(1, FILE_BYTES);
        fs::write(first.join("file"), &contents).unwrap();
        assert!(fs::read(second.join("file")).unwrap() == contents);
        for round in 0..3 {
            let file = File::open(second.join("file")).unwrap();
            assert_eq!([&file, &file].map(count_cached_pages), [FILE_BYTES / 4096; 2], "round={round}");
            close_and_wait(cluster, file);
        }
    });
}

#[test]
fn pages_of_a_closed_file_stay_across_changes_of_its_attributes() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        let contents = generate_contents(1, FILE_BYTES);
        fs::write(first.join("file"), &contents).unwrap();
        let mut file = File::open(second.join("file")).unwrap();
        std::io::copy(&mut file, &mut std::io::sink()).unwrap();
        close_and_wait(cluster, file);
        for mount_index in [0, 1] {
            for command in ["ln file link", "chmod 444 file", "mv link other", "rm other", "chown 7 file"] {
                cluster.run_script(&format!("cd mnt/{mount_index}; {command}"));
                let file = File::open(second.join("file")).unwrap();
                assert_eq!(count_cached_pages(&file), FILE_BYTES / 4096, "{command} on mount {mount_index}");
                close_and_wait(cluster, file);
            }
        }
    });
}

#[test]
fn pages_of_a_closed_file_are_dropped_after_each_change_of_contents_between_changes_of_attributes() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        fs::write(first.join("file"), generate_contents(1, FILE_BYTES)).unwrap();
        for command in [
            "echo changed | dd of=file conv=notrunc status=none",
            "fallocate --punch-hole --offset 8192 --length 4096 file",
            "truncate --size 1M file; truncate --size 4M file",
        ] {
            cluster.run_script("cd mnt/0; touch --date @1 file; chmod 644 file");
            let mut file = File::open(second.join("file")).unwrap();
            std::io::copy(&mut file, &mut std::io::sink()).unwrap();
            close_and_wait(cluster, file);
            cluster.run_script(&format!("cd mnt/0; {command}; touch --date @1 file; chmod 644 file"));
            cluster.run_script("dd if=mnt/2/file iflag=direct bs=1M status=none | cmp - mnt/1/file");
        }
    });
}

#[test]
fn pages_of_a_closed_file_are_dropped_after_a_change_that_keeps_its_size_and_mtime() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        fs::write(first.join("file"), [0; 10_000]).unwrap();
        let mtime = fs::metadata(first.join("file")).unwrap().modified().unwrap();
        let mut expected = [0; 10_000];
        for (index, mount) in [first, second].repeat(3).into_iter().enumerate() {
            let open_writer = || File::options().write(true).open(mount.join("file")).unwrap();
            let early_writer = (index >= 4).then(open_writer);
            let reader = File::open(second.join("file")).unwrap();
            assert_eq!(Mapping::new_read_only(&reader, 10_000).try_read_byte(5000), Some(expected[5000]));
            close_and_wait(cluster, reader);
            let writer = early_writer.unwrap_or_else(open_writer);
            expected[5000] += 1;
            writer.write_all_at(&expected[5000..5001], 5000).unwrap();
            writer.set_modified(mtime).unwrap();
        }
        assert!(fs::read(second.join("file")).unwrap() == expected);
    });
}

#[test]
fn appends_through_a_readable_descriptor_send_no_notification_until_a_page_is_read() {
    const APPEND_COUNT: u64 = 2000;
    run_in_each_kernel_mode("", |cluster, [mount, ..]| {
        let process_id = cluster.get_process_id("mount-0").as_raw_pid();
        let count_write_calls = || {
            let script = format!("grep -oP 'syscw: \\K.*' /proc/{process_id}/io");
            cluster.run_script(&script).trim().parse::<u64>().unwrap()
        };
        let mut file = File::options().read(true).append(true).create(true).open(mount.join("file")).unwrap();
        let first_count = count_write_calls();
        (0..APPEND_COUNT).for_each(|_| file.write_all(b"1").unwrap());
        let call_count = count_write_calls() - first_count;
        // A raise of the size takes three calls.
        assert!(call_count < 3 * APPEND_COUNT, "call_count={call_count}");
        for offset in APPEND_COUNT..APPEND_COUNT + 3 {
            file.write_all(b"2").unwrap();
            assert_eq!(read_with_sendfile(&file, offset, 10).unwrap(), b"2");
        }
    });
}

#[test]
fn every_call_sees_a_store_through_a_mapping_before_its_writeback() {
    const OFFSET: u64 = 2 << 20;
    run_in_each_kernel_mode("", |cluster, [mount, ..]| {
        let checks: [&dyn Fn(&File); 7] = [
            &|file| assert!(matches!(seek(file, SeekFrom::Data(0)), Ok(1..=OFFSET))),
            &|file| assert!(seek(file, SeekFrom::Hole(OFFSET)).unwrap() > OFFSET),
            &|file| assert!(file.metadata().unwrap().blocks() >= 8),
            &|file| {
                assert!(
                    rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::BLOCKS).unwrap().stx_blocks
                        >= 8
                )
            },
            &|file| assert_eq!(read_with_sendfile(file, OFFSET, 1).unwrap(), [7]),
            &|file| {
                let mut byte = [0];
                file.read_exact_at(&mut byte, OFFSET).unwrap();
                assert_eq!(byte, [7]);
            },
            &|_| {
                cluster.run_script("cp mnt/0/6 copy; cmp mnt/0/6 copy");
            },
        ];
        for (index, check) in checks.into_iter().enumerate() {
            let path = mount.join(index.to_string());
            let file = open_read_write(path.clone());
            file.set_len(FILE_BYTES as u64).unwrap();
            // In both kernel modes, this descriptor bypasses the page cache.
            let reader = File::options().read(true).append(true).open(path).unwrap();
            let mapping = Mapping::new(&file);
            assert_eq!(
                (seek(&reader, SeekFrom::Data(0)), reader.metadata().unwrap().blocks()),
                (Err(Errno::NXIO), 0)
            );
            mapping.write_byte(OFFSET as usize, 7);
            check(&reader);
        }
    });
}

/// The guests have `CAP_SYS_RESOURCE`, which a container may lack.
#[test]
fn mount_is_protected_from_memory_pressure_or_warns() {
    const PF_MEMALLOC_NOIO: u64 = 0x80000;
    run_in_each_kernel_mode("", |cluster, _| {
        let capabilities = rustix::thread::capabilities(None).unwrap().effective;
        if !capabilities.contains(rustix::thread::CapabilitySet::SYS_RESOURCE) {
            return drop(cluster.run_script("grep 'without CAP_SYS_RESOURCE' mount-0/log"));
        }
        let directory = format!("/proc/{}", cluster.get_process_id("mount-0").as_raw_pid());
        assert_eq!(cluster.run_script(&format!("cat {directory}/oom_score_adj")), "-900\n");
        let flags = cluster.run_script(&format!("cat {directory}/task/*/stat | cut -d ' ' -f 9"));
        assert!(flags.lines().all(|line| line.parse::<u64>().unwrap() & PF_MEMALLOC_NOIO != 0), "{flags}");
    });
}
