//! Files that are read in a loop, so that the kernel answers `read` and `fstat` by itself.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use rustix::process::Signal;

use super::directory_users::{read_metric, start_cluster};
use super::lease_expiry::find_watchdog;
use super::mappings::Mapping;
use super::padding::RunnableProcess;
use super::{open_read_write, run_in_each_kernel_mode, run_threads};
use crate::fixture::send_signal;
use crate::isolation::run_in_own_process;

/// No page has padding, so only the TTL can cause a scan.
const FILE_BYTES: u64 = 8192;

/// The first byte, the size, the mode, the link count and the mtime.
type Observation = (u8, u64, u32, u64, SystemTime);

fn read_observation(file: &File) -> Observation {
    let (metadata, mut byte) = (file.metadata().unwrap(), [0]);
    file.read_exact_at(&mut byte, 0).unwrap();
    (byte[0], metadata.len(), metadata.mode(), metadata.nlink(), metadata.modified().unwrap())
}

fn start_ttl(file: &File) {
    (0..20).for_each(|_| _ = read_observation(file));
}

fn create_and_open(writer_path: &Path, reader_path: &Path) -> File {
    fs::write(writer_path, [1; FILE_BYTES as usize]).unwrap();
    File::open(reader_path).unwrap()
}

fn write_byte(path: &Path, offset: u64) {
    File::options().write(true).open(path).unwrap().write_all_at(&[2], offset).unwrap()
}

const CHANGES: [fn(&Path); 7] = [
    |path| write_byte(path, 0),
    |path| write_byte(path, FILE_BYTES),
    |path| File::options().write(true).open(path).unwrap().set_len(1).unwrap(),
    |path| fs::set_permissions(path, fs::Permissions::from_mode(0o400)).unwrap(),
    |path| fs::hard_link(path, path.with_extension("link")).unwrap(),
    |path| File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap(),
    |path| fs::remove_file(path).unwrap(),
];

#[test]
fn repeated_reads_send_no_request_and_the_next_write_waits_for_every_thread() {
    const ROUND_COUNT: u64 = 10_000;
    run_in_own_process(|| {
        let cluster = start_cluster("--set lease=200s");
        let [request_count, scan_count] = ["fuse_requests_total", "fuse_thread_scans_total"]
            .map(|name| (&cluster, name))
            .map(|(cluster, name)| move || read_metric(cluster, "mount-1", name));
        let path = cluster.get_path("mnt/0/file");
        let reader = create_and_open(&path, &cluster.get_path("mnt/1/file"));
        let first_count = request_count();
        (0..ROUND_COUNT).for_each(|_| _ = read_observation(&reader));
        let sent_count = request_count() - first_count;
        assert!(sent_count < ROUND_COUNT / 20, "sent_count={sent_count}");

        // To the mount it may be in a `stat` of the file, which has yet to read the size.
        let process = RunnableProcess::spawn_with_input(File::open("/dev/null").unwrap(), r#"eval "$0""#);
        process.assert_runs_during(0, || File::options().write(true).open(&path)?.write_all_at(&[2], 0));
        assert_eq!(scan_count(), 1);
    })
}

#[test]
fn each_local_or_remote_change_ends_the_ttl_before_it_returns() {
    run_in_each_kernel_mode("", |_, [first, second, third]| {
        for (index, change) in CHANGES.into_iter().enumerate() {
            for (location, mount) in [("remote", first), ("local", second)] {
                let name = format!("{location}-{index}");
                let reader = create_and_open(&first.join(&name), &second.join(&name));
                let (witness, is_finished) = (File::open(third.join(&name)).unwrap(), AtomicBool::new(false));
                let old = read_observation(&reader);
                start_ttl(&reader);
                run_threads(2, |thread_index| {
                    if thread_index == 0 {
                        change(&mount.join(&name));
                        let actual = read_observation(&reader);
                        is_finished.store(true, Ordering::SeqCst);
                        assert_ne!(actual, old, "name={name}");
                        assert_eq!(actual, read_observation(&witness), "name={name}");
                    }
                    // Renews the TTL, however long the change takes.
                    while !is_finished.load(Ordering::SeqCst) {
                        let size_bytes = reader.metadata().unwrap().len();
                        assert!(size_bytes <= FILE_BYTES + 1, "name={name}, size_bytes={size_bytes}");
                    }
                });
            }
        }
    });
}

#[test]
fn stat_shows_a_store_through_a_mapping_that_was_created_during_a_ttl() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let reader = create_and_open(&first.join("file"), &second.join("file"));
        reader.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        start_ttl(&reader);
        // This path sends no LOOKUP, whose reply would end the TTL.
        let writer =
            open_read_write(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&reader)).into());
        let mapping = Mapping::new(&writer);
        start_ttl(&reader);
        mapping.write_byte(0, 2);
        assert_ne!(reader.metadata().unwrap().modified().unwrap(), SystemTime::UNIX_EPOCH);
    });
}

#[test]
fn mount_that_is_stopped_with_its_watchdog_answers_from_no_ttl_after_its_fence() {
    run_in_each_kernel_mode("--set lease=3s", |cluster, [first, second, _]| {
        let reader = create_and_open(&first.join("file"), &second.join("file"));
        let process_ids = [cluster.get_process_id("mount-1"), find_watchdog(cluster, "mount-1").unwrap()];
        start_ttl(&reader);
        process_ids.into_iter().for_each(|process_id| send_signal(process_id, Signal::STOP));
        let writer = File::options().write(true).open(first.join("file")).unwrap();
        writer.write_all_at(&[2; FILE_BYTES as usize + 1], 0).unwrap();
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| read_observation(&reader));
            std::thread::sleep(Duration::from_millis(200));
            process_ids.into_iter().for_each(|process_id| send_signal(process_id, Signal::CONT));
            assert_eq!(thread.join().unwrap(), read_observation(&File::open(first.join("file")).unwrap()));
        });
    });
}

#[test]
fn cached_read_fails_for_a_descriptor_that_has_lost_its_file_lock() {
    run_in_each_kernel_mode("--set lease=3s", |cluster, [first, second, _]| {
        let holder = create_and_open(&first.join("file"), &second.join("file"));
        holder.lock().unwrap();
        cluster.send_signal("mount-1", Signal::STOP);
        File::open(first.join("file")).unwrap().lock().unwrap();
        cluster.send_signal("mount-1", Signal::CONT);
        let reader = File::open(second.join("file")).unwrap();
        // This ends the failure of the file's other descriptors.
        let _ = holder.unlock();
        for _ in 0..3 {
            start_ttl(&reader);
            assert_eq!(holder.read_at(&mut [0], 0).unwrap_err().raw_os_error(), Some(libc::EIO));
        }
    });
}
