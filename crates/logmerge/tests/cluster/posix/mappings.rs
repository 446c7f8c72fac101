use std::fs::{self, File};
use std::io::{IoSliceMut, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};
use rustix::process::Signal;

use super::{
    assert_no_mount_was_fenced, get_round_count, open_read_write, run_in_each_kernel_mode, run_threads,
    run_with_background,
};

/// A shared writable mapping of a whole file.
pub struct Mapping(MmapRaw);

impl Mapping {
    pub fn new(file: &File) -> Self {
        Self(MmapRaw::map_raw(file).unwrap())
    }

    /// `length` may exceed the size of the file.
    pub fn new_read_only(file: &File, length: usize) -> Self {
        Self(MmapOptions::new().len(length).map_raw_read_only(file).unwrap())
    }

    /// Returns `None` where a load would raise `SIGBUS`.
    pub fn try_read_byte(&self, offset: usize) -> Option<u8> {
        assert!(offset < self.0.len());
        let ((mut reader, writer), mut byte) = (std::io::pipe().unwrap(), [0]);
        // SAFETY: `offset` is within the mapping, and only the kernel accesses the slice.
        rustix::io::write(writer, unsafe { std::slice::from_raw_parts(self.0.as_ptr().add(offset), 1) })
            .ok()?;
        std::io::Read::read_exact(&mut reader, &mut byte).unwrap();
        Some(byte[0])
    }

    /// Returns `false` where a store would raise `SIGBUS`.
    pub fn try_write_byte(&self, offset: usize, value: u8) -> bool {
        assert!(offset < self.0.len());
        let (reader, writer) = std::io::pipe().unwrap();
        rustix::io::write(writer, &[value]).unwrap();
        // SAFETY: as in `try_read_byte`.
        rustix::io::read(reader, unsafe {
            std::slice::from_raw_parts_mut(self.0.as_mut_ptr().add(offset), 1)
        })
        .is_ok()
    }

    fn read_byte(&self, offset: usize) -> u8 {
        assert!(offset < self.0.len());
        // SAFETY: `offset` is within the mapping, and no test shortens a mapped file.
        unsafe { self.0.as_ptr().add(offset).read_volatile() }
    }

    pub fn write_byte(&self, offset: usize, value: u8) {
        assert!(offset < self.0.len());
        // SAFETY: as in `read_byte`.
        unsafe { self.0.as_mut_ptr().add(offset).write_volatile(value) }
    }
}

#[test]
fn mappings_on_several_nodes_lose_no_store() {
    const PAGE_COUNT: usize = 8;
    run_in_each_kernel_mode("", |_, mounts| {
        fs::write(mounts[0].join("file"), [0; PAGE_COUNT * 4096]).unwrap();
        let mappings = mounts.each_ref().map(|mount| Mapping::new(&open_read_write(mount.join("file"))));
        for value in 1..30 {
            let writer = &mappings[usize::from(value) % 3];
            writer.write_byte(100, value);
            writer.0.flush().unwrap();
            assert_eq!(mappings.each_ref().map(|mapping| mapping.read_byte(100)), [value; 3]);
        }
        run_threads(3, |index| {
            for value in 0..50 {
                for offset in (0..PAGE_COUNT).map(|page_index| page_index * 4096 + index) {
                    assert_eq!(mappings[index].read_byte(offset), value);
                    mappings[index].write_byte(offset, value + 1);
                }
                mappings[index].0.flush_range(0, 1).unwrap();
            }
            mappings[index].0.flush().unwrap();
        });
        assert!(fs::read(mounts[0].join("file")).unwrap().chunks(4096).all(|page| page[..3] == [50; 3]));
    });
}

/// With the page cache, an `fstat` that applies a new mtime drops the pages, and the next fault can overtake a WRITE.
#[test]
fn mapping_shows_a_write_that_races_a_page_fault() {
    run_in_each_kernel_mode("", |_, [mount, ..]| {
        fs::write(mount.join("file"), [0; 8192]).unwrap();
        let file = open_read_write(mount.join("file"));
        let mapping = Mapping::new(&file);
        let refill_page = |index, _| match index {
            0 | 1 => assert_eq!(File::open(mount.join("file")).unwrap().metadata().unwrap().len(), 8192),
            _ => drop(mapping.read_byte(0)),
        };
        run_with_background(4, refill_page, || {
            for round in 0..get_round_count(10_000) {
                file.write_all_at(&vec![round as u8; [1, 4096, 4097][round % 3]], 0).unwrap();
                assert_eq!(mapping.read_byte(0), round as u8, "round={round}");
            }
        });
    });
}

/// A thread that drops a page flushes TLBs last, and a concurrent invalidation does not wait for that.
#[test]
fn stat_open_and_read_after_a_write_drop_no_mapped_page() {
    // A periodic writeback that times out drops the pages by itself.
    run_in_each_kernel_mode("--set commit_interval=1h", |_, [mount, ..]| {
        fs::write(mount.join("file"), [0; 8192]).unwrap();
        let file = open_read_write(mount.join("file"));
        let (mapping, page_map) = (Mapping::new(&file), File::open("/proc/self/pagemap").unwrap());
        for round in 0..20 {
            let assert_mapped = |call: &str| {
                let mut bytes = [0; 8];
                page_map.read_exact_at(&mut bytes, mapping.0.as_ptr() as u64 / 4096 * 8).unwrap();
                let entry = u64::from_ne_bytes(bytes);
                assert_ne!(
                    entry >> 63,
                    0,
                    "the page is unmapped (round={round}, call={call}, entry={entry:#x})"
                );
            };
            mapping.read_byte(0);
            assert_mapped("fault");
            file.write_all_at(&[round], 4096).unwrap();
            assert_mapped("write");
            assert_eq!(fs::read(mount.join("file")).unwrap()[4096], round);
            assert_mapped("read");
        }
    });
}

/// With direct I/O, each `mmap` unmaps the file's pages without a request, and flushes TLBs after the last.
#[test]
fn mapping_shows_a_write_that_races_another_mmap() {
    const FILE_BYTES: usize = 32 << 20;
    run_in_each_kernel_mode("", |_, [mount, ..]| {
        let file = open_read_write(mount.join("file"));
        file.set_len(FILE_BYTES as u64).unwrap();
        let mapping = Mapping::new_read_only(&file, FILE_BYTES);
        for round in 1..=get_round_count(100) {
            (0..FILE_BYTES).step_by(4096).for_each(|offset| _ = mapping.read_byte(offset));
            let step = AtomicUsize::new(0);
            // The threads spin, since a context switch could flush the TLB.
            run_threads(3, |index| {
                let wait_for_step = |expected| {
                    while step.load(Ordering::SeqCst) < expected {
                        mapping.read_byte(0);
                    }
                };
                wait_for_step(index);
                step.fetch_add(1, Ordering::SeqCst);
                match index {
                    0 => wait_for_step(4),
                    1 => return drop(Mapping::new_read_only(&file, 1)),
                    _ => file
                        .write_all_at(&[round as u8], 0)
                        .map(|()| step.store(4, Ordering::SeqCst))
                        .unwrap(),
                }
                assert_eq!(mapping.read_byte(0), round as u8, "round={round}");
            });
        }
    });
}

#[test]
fn program_rewritten_on_another_node_executes() {
    run_in_each_kernel_mode("", |cluster, _| {
        let script = "cp /bin/echo mnt/0/program; mnt/1/program first; cp /bin/cat mnt/0/program; echo second | mnt/1/program";
        assert_eq!(cluster.run_script(script), "first\nsecond\n");
    });
}

/// The paused stores delay the writeback, which exceeds the dirty limit, by almost half of the lease.
#[test]
fn slow_writeback_does_not_overwrite_a_later_write_by_another_node() {
    const PAGE_COUNT: usize = 256;
    run_in_each_kernel_mode("--set dirty_limit=64KiB", |cluster, [first, second, third]| {
        fs::write(first.join("file"), vec![0; PAGE_COUNT * 4096]).unwrap();
        let writer = open_read_write(second.join("file"));
        let mapping = Mapping::new(&open_read_write(first.join("file")));
        let offsets = (0..PAGE_COUNT).map(|page_index| page_index * 4096);
        offsets.clone().for_each(|offset| mapping.write_byte(offset, 1));

        let signal_stores = |signal| ["store-0", "store-1"].map(|store| cluster.send_signal(store, signal));
        signal_stores(Signal::STOP);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                offsets.rev().for_each(|offset| writer.write_all_at(&[2], offset as u64 + 1).unwrap())
            });
            std::thread::sleep(Duration::from_secs(4));
            signal_stores(Signal::CONT);
        });
        mapping.0.flush().unwrap();
        let contents = fs::read(third.join("file")).unwrap();
        assert_eq!(contents.chunks(4096).filter(|page| page[..2] == [1, 2]).count(), PAGE_COUNT);
    });
}

/// Each node caches pages through a read-only descriptor, and then needs the exclusive lock with a page locked.
#[test]
fn invalidation_does_not_deadlock_with_reads_writes_faults_and_renames() {
    run_in_each_kernel_mode("", |cluster, mounts| {
        let replace_file = |_, _| {
            let get_path = |name| mounts[2].join(name);
            fs::create_dir(get_path("new")).unwrap();
            fs::write(get_path("new/file"), [0; 1 << 16]).unwrap();
            fs::rename(get_path("new"), get_path("old")).unwrap();
            fs::rename(get_path("old/file"), get_path("replaced")).unwrap();
            fs::remove_dir(get_path("old")).unwrap();
            for name in ["replaced", "rewritten"] {
                open_read_write(get_path(name)).write_all_at(&[0; (1 << 16) - 4], 4).unwrap();
            }
        };
        replace_file(0, 0);
        let access_files = |index: usize| {
            for value in 0..60 {
                let mount = &mounts[index % 2];
                let path = mount.join(["rewritten", "replaced"][usize::from(value) % 2]);
                mount.join("old/file").try_exists().unwrap();
                let reader = File::open(&path).unwrap();
                let read_only = Mapping(MmapOptions::new().map_raw_read_only(&reader).unwrap());
                let same_file = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&reader));
                assert_eq!(read_only.read_byte(4), 0);
                let writer = File::options().read(index < 2).write(true).open(same_file).unwrap();
                assert_eq!(read_only.read_byte(4), 0);
                if index < 2 {
                    Mapping::new(&writer).write_byte(index, value);
                } else {
                    writer.write_all_at(&[value], index as u64).unwrap();
                }
                assert_eq!(read_only.read_byte(index), value, "index={index}");
            }
        };
        run_with_background(1, replace_file, || drop(run_threads(4, access_files)));
        assert_no_mount_was_fenced(cluster);
    });
}

/// Each call needs several READ requests, and its buffers start and end within pages.
#[test]
fn vectored_read_into_a_mapping_survives_releases_of_the_mapped_file() {
    const FILE_BYTES: usize = 6 << 20;
    run_in_each_kernel_mode("", |_, [local, remote, _]| {
        let expected = crate::fixture::generate_contents(1, FILE_BYTES);
        fs::write(remote.join("source"), &expected).unwrap();
        let mut source =
            File::options().read(true).custom_flags(libc::O_DIRECT).open(local.join("source")).unwrap();
        let destination = open_read_write(local.join("destination"));
        destination.set_len(FILE_BYTES as u64).unwrap();
        // SAFETY: nothing else changes the file.
        let mut mapping = unsafe { memmap2::MmapMut::map_mut(&destination) }.unwrap();
        let revoke_lock = |_, _| {
            fs::metadata(remote.join("destination")).unwrap();
            std::thread::sleep(Duration::from_millis(5));
        };
        run_with_background(1, revoke_lock, || {
            for part in mapping.chunks_mut(FILE_BYTES / 2) {
                let mut buffers = Vec::from_iter(part.chunks_mut(700_001).map(IoSliceMut::new));
                assert_eq!(source.read_vectored(&mut buffers).unwrap(), FILE_BYTES / 2);
            }
        });
        mapping.flush().unwrap();
        assert!(fs::read(remote.join("destination")).unwrap() == expected);
    });
}

#[test]
fn committed_rename_includes_the_earlier_stores_through_a_mapping() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [local, remote, _]| {
        cluster.run_script("cd mnt/0; mkdir directory; printf 0 | tee file directory/file unrelated; sync .");
        let mappings =
            ["file", "directory/file"].map(|path| Mapping::new(&open_read_write(local.join(path))));
        for (mapping, name) in mappings.iter().zip(["file", "directory"]).rev() {
            mapping.write_byte(0, b'1');
            // A new process would write the pages back when it unmaps its copy of the mapping.
            fs::rename(local.join(name), local.join(format!("new-{name}"))).unwrap();
        }
        File::open(local.join("unrelated")).unwrap().sync_all().unwrap();
        cluster.send_signal("mount-0", Signal::KILL);
        let contents = ["new-file", "new-directory/file"].map(|path| fs::read(remote.join(path)).unwrap());
        assert_eq!(contents, [b"1"; 2]);
        drop(mappings);
        cluster.restart_nodes(&[]);
    });
}
