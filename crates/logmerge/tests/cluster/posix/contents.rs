use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;

use memmap2::MmapRaw;
use rustix::io::Errno;
use rustix::process::Signal;

use super::{open_read_write, run_in_each_kernel_mode, run_threads};

/// A shared writable mapping of a whole file.
struct Mapping(MmapRaw);

impl Mapping {
    fn new(file: &File) -> Self {
        Self(MmapRaw::map_raw(file).unwrap())
    }

    fn read_byte(&self, offset: usize) -> u8 {
        assert!(offset < self.0.len());
        // SAFETY: `offset` is within the mapping, and no test shortens a mapped file.
        unsafe { self.0.as_ptr().add(offset).read_volatile() }
    }

    fn write_byte(&self, offset: usize, value: u8) {
        assert!(offset < self.0.len());
        // SAFETY: as in `read_byte`.
        unsafe { self.0.as_mut_ptr().add(offset).write_volatile(value) }
    }
}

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

#[test]
fn program_rewritten_on_another_node_executes() {
    run_in_each_kernel_mode("", |cluster, _| {
        let script = "cp /bin/echo mnt/0/program; mnt/1/program first; cp /bin/cat mnt/0/program; echo second | mnt/1/program";
        assert_eq!(cluster.run_script(script), "first\nsecond\n");
    });
}

#[test]
fn fenced_mount_reports_its_losses_and_overwrites_nothing() {
    run_in_each_kernel_mode("--set lease=3s --set commit_interval=1h", |cluster, [fenced, other, _]| {
        let [written, mapped, clean] =
            ["written", "mapped", "clean"].map(|name| open_read_write(fenced.join(name)));
        mapped.write_all_at(b"old", 0).unwrap();
        clean.sync_all().unwrap();
        let mapping = Mapping::new(&mapped);
        mapping.write_byte(0, b'O');
        run_threads(1, |_| written.write_all_at(b"lost", 0).unwrap());
        fs::create_dir(fenced.join("lost")).unwrap();

        cluster.send_signal("mount-0", Signal::STOP);
        let contents = fs::read(other.join("written"));
        let write_result = fs::write(other.join("mapped"), "new");
        cluster.send_signal("mount-0", Signal::CONT);
        assert_eq!(write_result.and(contents).unwrap(), b"");

        assert!(!fenced.join("lost").try_exists().unwrap());
        let sync_file = |file: &File| run_threads(1, |_| rustix::fs::fsync(file))[0];
        assert_eq!([&clean, &clean].map(sync_file), [Err(Errno::IO), Ok(())]);
        assert_eq!([&written, &written, &mapped].map(sync_file), [Err(Errno::IO); 3]);
        assert_eq!(fs::read(other.join("mapped")).unwrap(), b"new");
        assert_eq!(fs::read(fenced.join("mapped")).unwrap(), b"new");
    });
}
