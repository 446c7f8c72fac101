//! What the kernel serves from its own caches when the mount process is stopped or dead.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::process::{Pid, Signal, kill_process};

use super::mappings::Mapping;
use super::run_in_each_kernel_mode;
use super::sizes::read_with_sendfile;
use crate::fixture::{Cluster, wait_until};

const FILE_BYTES: usize = 8 << 20;
const LAST_OFFSET: usize = FILE_BYTES - 1;

pub fn signal_servers(cluster: &Cluster, signal: Signal) {
    (0..3).for_each(|index| cluster.send_signal(&format!("server-{index}"), signal));
}

/// Stops the mount `node`, whose lease is at most 4 s, in a way that lets it be fenced although it has modified pages.
pub fn stop_after_expiry(cluster: &Cluster, node: &str) {
    signal_servers(cluster, Signal::STOP);
    std::thread::sleep(Duration::from_millis(4400));
    // Until its last notification has returned, the watchdog would resume the mount.
    wait_until(|| count_threads(find_watchdog(cluster, node).unwrap(), "comm", "page-worker") == 0);
    cluster.send_signal(node, Signal::STOP);
    signal_servers(cluster, Signal::CONT);
}

/// Calls `function` while the process of `node` is stopped, and resumes it in case the call waits.
fn call_and_resume<T: Send>(cluster: &Cluster, node: &str, function: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = scope.spawn(function);
        std::thread::sleep(Duration::from_millis(200));
        cluster.send_signal(node, Signal::CONT);
        thread.join().unwrap()
    })
}

/// Sends no request.
fn has_unbounded_size(file: &File) -> bool {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    rustix::fs::statx(file, "", flags, StatxFlags::SIZE).unwrap().stx_size > 1 << 62
}

fn has_exited(process_id: Pid) -> bool {
    fs::read_to_string(format!("/proc/{process_id}/status"))
        .map_or(true, |status| status.contains("State:\tZ"))
}

pub fn find_watchdog(cluster: &Cluster, node: &str) -> Option<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.get_process_id(node))).ok()?;
    let parent_thread = threads
        .flatten()
        .map(|thread| thread.path())
        .find(|path| fs::read(path.join("comm")).is_ok_and(|name| name == b"watchdog-parent\n"))?;
    let child_ids = fs::read_to_string(parent_thread.join("children")).ok()?;
    child_ids.split_whitespace().flat_map(|id| Pid::from_raw(id.parse().unwrap())).find(|id| !has_exited(*id))
}

/// Counts the threads whose file `name` in `/proc` starts with `prefix`.
fn count_threads(process_id: Pid, name: &str, prefix: &str) -> usize {
    let threads = fs::read_dir(format!("/proc/{process_id}/task")).unwrap().flatten();
    threads
        .flat_map(|thread| fs::read_to_string(thread.path().join(name)))
        .filter(|text| text.starts_with(prefix))
        .count()
}

/// Sends `signals` to a mount that has cached a file's last page, and then overwrites and extends the file elsewhere.
/// A read of each of the two bytes, by `sendfile` and through a mapping, must give `expected`.
fn check_reads_after_signals(signals: &[Signal], expected: Option<u8>) {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        fs::write(first.join("file"), vec![1; FILE_BYTES]).unwrap();
        let reader = &File::open(second.join("file")).unwrap();
        let _appender = File::options().append(true).open(second.join("file")).unwrap();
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

#[test]
fn stopped_reader_is_fenced_before_an_append_returns_and_later_sees_further_appends() {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        let writer = File::create(first.join("file")).unwrap();
        let reader = File::open(second.join("file")).unwrap();
        writer.write_all_at(b"a", 0).unwrap();
        assert_eq!(read_with_sendfile(&reader, 0, 100).unwrap(), b"a");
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
fn append_that_begins_past_the_lease_is_written_at_the_true_end() {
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
        assert_eq!(read_with_sendfile(&file, 0, 100).unwrap(), b"abc");
        assert_eq!(file.write(b"d").unwrap(), 1);
        assert_eq!(fs::read(first.join("file")).unwrap(), b"abcd");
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

/// At the expiry, one thread of each file holds the kernel's inode lock, and any other waits for it.
#[test]
fn busy_appenders_get_no_error_in_outages_and_stops() {
    run_in_each_kernel_mode("--set lease=2s", |cluster, [mount, ..]| {
        let open_log =
            |name| File::options().read(true).append(true).create(true).open(mount.join(name)).unwrap();
        let files = ["shared", "shared", "shared", "single", "synced", "synced"].map(open_log);
        let append_count = std::sync::atomic::AtomicU64::new(0);
        let append_byte = |index: usize, _| {
            let mut file = &files[index];
            assert_eq!(file.write(b"x").map_err(|error| error.kind()), Ok(1), "index={index}");
            append_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            if index == 4 {
                file.sync_all().unwrap();
            }
        };
        super::run_with_background(files.len(), append_byte, || {
            for round in 0..6 {
                for (signal, delay_millis) in [(Signal::STOP, 2200), (Signal::CONT, 1000)] {
                    match round % 3 {
                        0 => signal_servers(cluster, signal),
                        _ => cluster.send_signal("mount-0", signal),
                    }
                    std::thread::sleep(Duration::from_millis(delay_millis));
                }
                files[0].sync_all().unwrap();
            }
        });
        let total_bytes: u64 = [0, 3, 4].iter().map(|index| files[*index].metadata().unwrap().len()).sum();
        assert_eq!(total_bytes, append_count.into_inner());
    });
}

const MODIFIED_PAGE_COUNT: usize = 1000;

/// Creates a file whose last page is partial, and stores 1 in the first byte of each page.
fn modify_pages(path: std::path::PathBuf) -> (File, Mapping) {
    let file = super::open_read_write(path);
    file.set_len(MODIFIED_PAGE_COUNT as u64 * 4096 - 100).unwrap();
    file.sync_all().unwrap();
    let mapping = Mapping::new(&file);
    (0..MODIFIED_PAGE_COUNT).for_each(|page_index| mapping.write_byte(page_index * 4096, 1));
    (file, mapping)
}

/// Called once a fault has begun. Before it, the kernel may have written the pages back.
fn repeat_last_store(mapping: &Mapping) {
    mapping.try_write_byte((MODIFIED_PAGE_COUNT - 1) * 4096, 1);
}

/// Writes 2 to the first byte of the last modified page, and returns its offset.
fn overwrite_last_page(path: std::path::PathBuf) -> u64 {
    let offset = (MODIFIED_PAGE_COUNT as u64 - 1) * 4096;
    File::options().write(true).open(path).unwrap().write_all_at(&[2], offset).unwrap();
    offset
}

/// The watchdog resumes the mount, which renews its lease and loses nothing.
#[test]
fn stopped_mount_serves_no_old_modified_page() {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        let (file, mapping) = modify_pages(second.join("file"));
        cluster.send_signal("mount-1", Signal::STOP);
        repeat_last_store(&mapping);
        let offset = overwrite_last_page(first.join("file"));
        assert_eq!(
            call_and_resume(cluster, "mount-1", || read_with_sendfile(&file, offset, 1)).unwrap(),
            [2]
        );
        assert_eq!(fs::read(first.join("file")).unwrap()[offset as usize - 4096], 1);
    });
}

/// `SIGCONT` does not resume a process that a debugger has stopped.
#[test]
fn mount_under_a_debugger_is_killed_if_it_has_modified_pages() {
    let test = |cluster: &Cluster, [first, second, _]: &super::Mounts| {
        let (file, mapping) = modify_pages(second.join("file"));
        let thread_directory = format!("/proc/{}/task", cluster.get_process_id("mount-1"));
        cluster.send_signal("mount-1", Signal::STOP);
        // The exit of this thread detaches the traced ones.
        let results = super::run_threads(1, |_| {
            for entry in fs::read_dir(&thread_directory).unwrap() {
                let thread_id: i32 = entry.unwrap().file_name().to_str().unwrap().parse().unwrap();
                // SAFETY: this request uses no pointer.
                assert_eq!(unsafe { libc::ptrace(libc::PTRACE_SEIZE, thread_id, 0usize, 0usize) }, 0);
            }
            repeat_last_store(&mapping);
            read_with_sendfile(&file, overwrite_last_page(first.join("file")), 1).ok()
        });
        let _ = kill_process(cluster.get_process_id("mount-1"), Signal::CONT);
        assert_eq!(results, [None]);
        wait_until(|| has_exited(cluster.get_process_id("mount-1")));
    };
    super::run_as_root(|| run_in_each_kernel_mode("--set lease=4s", test));
}

/// A frozen child of this process's cgroup.
struct FrozenGroup(std::path::PathBuf);

impl FrozenGroup {
    fn create(process_id: Pid) -> Self {
        let [mounts, groups] =
            ["mounts", "cgroup"].map(|name| fs::read_to_string(format!("/proc/self/{name}")).unwrap());
        let mount_line =
            mounts.lines().find(|line| line.contains(" cgroup2 ")).expect("cgroup2 is not mounted");
        let own_group = groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap();
        let group = Self(
            format!("{}{own_group}/logmerge-test-{process_id}", mount_line.split(' ').nth(1).unwrap()).into(),
        );
        fs::create_dir(&group.0).unwrap();
        fs::write(group.0.join("cgroup.procs"), process_id.to_string()).unwrap();
        fs::write(group.0.join("cgroup.freeze"), "1").unwrap();
        wait_until(|| fs::read_to_string(group.0.join("cgroup.events")).unwrap().contains("frozen 1"));
        group
    }
}

impl Drop for FrozenGroup {
    fn drop(&mut self) {
        fs::write(self.0.join("cgroup.kill"), "1").unwrap();
        wait_until(|| fs::remove_dir(&self.0).is_ok());
    }
}

/// Neither does `SIGCONT` thaw a cgroup.
#[test]
fn mount_in_a_frozen_cgroup_is_killed_if_it_has_modified_pages() {
    let test = |cluster: &Cluster, [first, second, _]: &super::Mounts| {
        let (file, mapping) = modify_pages(second.join("file"));
        let _group = FrozenGroup::create(cluster.get_process_id("mount-1"));
        repeat_last_store(&mapping);
        assert_eq!(read_with_sendfile(&file, overwrite_last_page(first.join("file")), 1).ok(), None);
    };
    super::run_as_root(|| run_in_each_kernel_mode("--set lease=6s", test));
}

/// The mount cannot tell this outage from a partition in which it is fenced, so `sendfile` must wait.
#[test]
fn modified_pages_leave_the_kernel_during_a_server_outage_and_are_written_after_it() {
    run_in_each_kernel_mode("--set lease=4s --set dirty_limit=1MiB", |cluster, [first, second, _]| {
        let (file, mapping) = &modify_pages(second.join("file"));
        signal_servers(cluster, Signal::STOP);
        std::thread::sleep(Duration::from_millis(4400));
        std::thread::scope(|scope| {
            let threads = [0, MODIFIED_PAGE_COUNT as u64 - 1].map(|page_index| {
                scope.spawn(move || read_with_sendfile(file, page_index * 4096, 4096).unwrap())
            });
            scope.spawn(|| mapping.write_byte(4097, 3));
            scope.spawn(|| file.write_all_at(&[4], 8192).unwrap());
            std::thread::sleep(Duration::from_millis(200));
            let has_early_result = threads.iter().any(|thread| thread.is_finished());
            signal_servers(cluster, Signal::CONT);
            assert!(!has_early_result);
            let pages = threads.map(|thread| thread.join().unwrap());
            assert_eq!(pages.map(|page| (page[0], page.len())), [(1, 4096), (1, 3996)]);
        });
        file.sync_all().unwrap();
        let contents = fs::read(first.join("file")).unwrap();
        assert_eq!([contents[4097], contents[8192]], [3, 4]);
        assert_eq!(contents.chunks(4096).filter(|page| page[0] == 1).count(), MODIFIED_PAGE_COUNT - 1);
    });
}

/// If the kernel writes the pages back before the expiry, no timer may commit them.
#[test]
fn fence_discards_the_pages_that_were_written_back_past_the_lease() {
    run_in_each_kernel_mode("--set lease=4s --set commit_interval=1h", |cluster, [first, second, _]| {
        let (file, mapping) = modify_pages(second.join("file"));
        let reader = File::open(second.join("file")).unwrap();
        signal_servers(cluster, Signal::STOP);
        repeat_last_store(&mapping);
        stop_after_expiry(cluster, "mount-1");
        let offset = overwrite_last_page(first.join("file"));
        // No page is filled while a uid that has lost a store can map the file.
        let result = call_and_resume(cluster, "mount-1", || read_with_sendfile(&reader, offset, 1));
        assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EIO));
        assert_eq!([&reader, &file].map(rustix::fs::fsync), [Err(rustix::io::Errno::IO); 2]);
        super::resume_mount(second);
        assert_eq!(read_with_sendfile(&reader, offset, 1).unwrap(), [2]);
        assert_eq!(fs::read(first.join("file")).unwrap()[offset as usize], 2);
    });
}

/// Unanswered readahead locks more pages than the watchdog has threads, on both sides of the cached page.
#[test]
fn cached_page_among_32768_locked_pages_is_dropped() {
    const OFFSET: u64 = (72 << 20) + 21 * 4096;
    run_in_each_kernel_mode("--set lease=8s", |cluster, [mount, ..]| {
        File::create(mount.join("file")).unwrap().set_len(2 * OFFSET).unwrap();
        let reader = &File::open(mount.join("file")).unwrap();
        reader.sync_all().unwrap();
        assert_eq!(read_with_sendfile(reader, OFFSET, 1).unwrap(), [0]);
        signal_servers(cluster, Signal::STOP);
        cluster.send_signal("mount-0", Signal::STOP);
        for offset in (OFFSET - (64 << 20)..OFFSET + (64 << 20)).step_by(128 << 10) {
            rustix::fs::fadvise(reader, offset, (128 << 10).try_into().ok(), rustix::fs::Advice::WillNeed)
                .unwrap();
        }
        std::thread::sleep(Duration::from_millis(8800));
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| assert_eq!(read_with_sendfile(reader, OFFSET, 1).unwrap(), [0]));
            std::thread::sleep(Duration::from_millis(200));
            let has_early_result = thread.is_finished();
            cluster.send_signal("mount-0", Signal::CONT);
            signal_servers(cluster, Signal::CONT);
            assert!(!has_early_result);
        });
    });
}

#[test]
fn watchdog_that_is_killed_or_stopped_is_running_again_at_the_expiry() {
    run_in_each_kernel_mode("--set lease=2s", |cluster, [first, second, _]| {
        let writer = File::create(first.join("file")).unwrap();
        let reader = File::open(second.join("file")).unwrap();
        for (offset, signal) in [(0, Signal::KILL), (1, Signal::STOP)] {
            kill_process(find_watchdog(cluster, "mount-1").unwrap(), signal).unwrap();
            std::thread::sleep(Duration::from_secs(1));
            cluster.send_signal("mount-1", Signal::STOP);
            writer.write_all_at(b"a", offset).unwrap();
            assert_eq!(
                call_and_resume(cluster, "mount-1", || read_with_sendfile(&reader, offset, 1)).unwrap(),
                b"a"
            );
        }
    });
}

#[test]
fn mount_stops_if_its_watchdog_keeps_failing() {
    run_in_each_kernel_mode("", |cluster, _| {
        wait_until(|| {
            find_watchdog(cluster, "mount-1").map(|process_id| kill_process(process_id, Signal::KILL));
            has_exited(cluster.get_process_id("mount-1"))
        });
        cluster.run_script("grep 'the watchdog could not be restarted' mount-1/log");
    });
}

/// A thread of the mount process waits for the writeback of a modified page, and thus for the paused stores.
#[test]
fn mount_exits_on_a_signal_that_dumps_core_while_it_waits_for_its_own_request() {
    // SAFETY: no handler is involved. The nodes would inherit that a shell's background job ignores this signal.
    unsafe { libc::signal(libc::SIGQUIT, libc::SIG_DFL) };
    for signal in [Signal::ABORT, Signal::QUIT, Signal::SEGV] {
        run_in_each_kernel_mode("--set lease=4s --set dirty_limit=64KiB", |cluster, [first, second, _]| {
            let (file, _mapping) = modify_pages(second.join("file"));
            let signal_stores =
                |signal| ["store-0", "store-1"].map(|store| cluster.send_signal(store, signal));
            signal_stores(Signal::STOP);
            std::thread::scope(|scope| {
                scope.spawn(|| fs::metadata(first.join("file")).unwrap());
                std::thread::sleep(Duration::from_millis(500));
                cluster.send_signal("mount-1", signal);
                std::thread::sleep(Duration::from_millis(100));
                signal_stores(Signal::CONT);
            });
            wait_until(|| has_exited(cluster.get_process_id("mount-1")));
            assert!(read_with_sendfile(&file, 0, 1).is_err());
        });
    }
}

#[test]
fn killed_writer_exits_during_a_server_outage() {
    run_in_each_kernel_mode("--set lease=2s", |cluster, [mount, ..]| {
        let mut shell = std::process::Command::new("bash")
            .args(["-c", "exec 1<>log; echo first; read line; echo second"])
            .current_dir(mount)
            .stdin(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        wait_until(|| fs::read(mount.join("log")).is_ok_and(|contents| contents == b"first\n"));
        signal_servers(cluster, Signal::STOP);
        std::thread::sleep(Duration::from_secs(3));
        drop(shell.stdin.take());
        std::thread::sleep(Duration::from_millis(500));
        shell.kill().unwrap();
        wait_until(|| shell.try_wait().unwrap().is_some());
        signal_servers(cluster, Signal::CONT);
        assert_eq!(shell.wait().unwrap().code(), None);
        assert_eq!(cluster.run_script("echo third >> mnt/0/log; cat mnt/1/log"), "first\nthird\n");
    });
}

/// The first append holds the inode lock, and the second waits for it.
#[test]
fn append_completes_after_an_outage_in_which_the_previous_appender_is_killed() {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        let open_log =
            || File::options().read(true).append(true).create(true).open(first.join("log")).unwrap();
        let mut log = open_log();
        let mut shell = std::process::Command::new("bash")
            .args(["-c", "echo first; read line; echo killed"])
            .stdin(std::process::Stdio::piped())
            .stdout(open_log())
            .spawn()
            .unwrap();
        wait_until(|| fs::read(second.join("log")).unwrap() == b"first\n");
        signal_servers(cluster, Signal::STOP);
        drop(shell.stdin.take());
        std::thread::sleep(Duration::from_millis(500));
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(log.write(b"second\n").unwrap(), 7));
            std::thread::sleep(Duration::from_secs(4));
            shell.kill().unwrap();
            std::thread::sleep(Duration::from_secs(1));
            signal_servers(cluster, Signal::CONT);
        });
        shell.wait().unwrap();
        assert_eq!(fs::read(second.join("log")).unwrap(), b"first\nsecond\n");
    });
}

/// Counts the READ requests of this thread that `node` has failed as `pages/last-page-read-fails-after-pause` describes.
fn count_refused_reads(cluster: &Cluster, node: &str) -> usize {
    let thread_field = format!(r#""thread_id":{},"#, rustix::thread::gettid().as_raw_pid());
    let is_refusal =
        |line: &&str| line.contains("is applying an outdated size") && line.contains(&thread_field);
    fs::read_to_string(cluster.get_path(node).join("log")).unwrap().lines().filter(is_refusal).count()
}

/// Resumes `mount` if a fence has lost an earlier change.
fn set_old_time(mount: &std::path::Path, file: &File) {
    wait_until(|| match file.set_modified(std::time::UNIX_EPOCH) {
        Err(error) if error.raw_os_error() == Some(libc::EIO) => {
            super::resume_mount(mount);
            false
        }
        result => result.map(|()| true).unwrap(),
    });
}

/// Some stops come between the lease check of a READ or SETATTR and its reply. `get_file_bytes` receives the round.
///
/// In each round, a thread repeats up to `max_refusal_count` reads that return only the new first page, one for each logged refusal.
fn check_replies_across_stops(get_file_bytes: fn(usize) -> usize, max_refusal_count: usize) {
    const FILE_COUNT: usize = 16;
    run_in_each_kernel_mode("--set lease=2s", |cluster, [first, second, _]| {
        let names: [_; FILE_COUNT] = std::array::from_fn(|index| index.to_string());
        let writers = names.each_ref().map(|name| File::create(first.join(name)).unwrap());
        writers.iter().for_each(|writer| writer.set_len(4096).unwrap());
        let readers = names.each_ref().map(|name| File::open(second.join(name)).unwrap());
        let send_request = |index: usize, _| match index % 2 {
            0 => {
                rustix::fs::fadvise(&readers[index], 0, None, rustix::fs::Advice::DontNeed).unwrap();
                read_with_sendfile(&readers[index], 0, 1).unwrap();
            }
            _ => set_old_time(second, &readers[index]),
        };
        super::run_with_background(FILE_COUNT, send_request, || {
            for round in 1..=super::get_round_count(500) / 100 {
                std::thread::sleep(Duration::from_millis(300));
                cluster.send_signal("mount-1", Signal::STOP);
                let expected = vec![round as u8; get_file_bytes(round)];
                let read_length = (expected.len() + 1).next_multiple_of(4096);
                writers.iter().for_each(|writer| writer.write_all_at(&expected, 0).unwrap());
                let check_file = |index: usize| {
                    let read_file = || read_with_sendfile(&readers[index], 0, read_length).unwrap();
                    let mut refusal_count = 0;
                    for _ in 0..20 {
                        let mut contents = read_file();
                        while refusal_count < max_refusal_count && contents == expected[..4096] {
                            // The mount logs asynchronously. Without such a line, the test fails here.
                            wait_until(|| count_refused_reads(cluster, "mount-1") > refusal_count);
                            (refusal_count, contents) = (refusal_count + 1, read_file());
                        }
                        assert!(
                            contents == expected,
                            "round={round}, index={index}, length={}",
                            contents.len()
                        );
                    }
                };
                call_and_resume(cluster, "mount-1", || super::run_threads(FILE_COUNT, check_file));
            }
        });
    });
}

#[test]
#[ignore = "expected failure: a stop during a restoration shows pages/last-page-read-fails-after-pause"]
fn reply_that_a_stop_has_delayed_restores_no_old_page_or_size() {
    check_replies_across_stops(|round| 4096 + round, 0);
}

/// Checks the partial last page while the test above is an expected failure. It cannot detect a false refusal.
#[test]
fn reply_that_a_stop_has_delayed_restores_no_old_page_or_size_apart_from_refused_reads() {
    check_replies_across_stops(|round| 4096 + round, 20);
}

/// No thread zeros a part of a page, so no read may fail. A pipe holds 16 pages.
#[test]
fn reply_that_a_stop_has_delayed_restores_no_old_page_or_size_of_whole_pages() {
    check_replies_across_stops(|round| 4096 * (1 + round).min(15), 0);
}

/// After the fence, the release of each file waits for a READ, that for the size, and the size for a SETATTR, which waits for the stores.
/// The size is a multiple of the page size, so no thread zeros one.
///
/// Such a SETATTR must have run its operation before the stop, and start its change after it. A running restoration delays that
/// start by the caller timeout, so each file gets one whose thread waits for a READ from the stopped stores.
#[test]
fn read_behind_a_change_of_times_waits_for_a_slow_rejoin() {
    const FILE_COUNT: usize = 32;
    const FILE_BYTES: usize = 64 << 10;
    run_in_each_kernel_mode("--set lease=2s", |cluster, [first, second, _]| {
        let names: [_; FILE_COUNT] = std::array::from_fn(|index| index.to_string());
        let writers = names.each_ref().map(|name| File::create(first.join(name)).unwrap());
        writers.iter().for_each(|writer| writer.set_len(FILE_BYTES as u64).unwrap());
        let readers = names.each_ref().map(|name| File::open(second.join(name)).unwrap());
        let fill_files = |byte| {
            writers.iter().for_each(|writer| writer.write_all_at(&[byte; FILE_BYTES], 0).unwrap());
            writers[0].sync_all().unwrap();
        };
        let check_files = |expected_bytes: &[u8]| {
            super::run_threads(FILE_COUNT, |index| {
                let contents = read_with_sendfile(&readers[index], 0, 4096).unwrap();
                assert!(expected_bytes.iter().any(|byte| contents == [*byte; 4096]), "index={index}");
            })
        };
        let signal_stores =
            |signal| (0..3).for_each(|index| cluster.send_signal(&format!("store-{index}"), signal));
        let set_time = |index: usize, _| set_old_time(second, &readers[index]);
        let sleep_millis = |count| std::thread::sleep(Duration::from_millis(count));
        for (old_byte, new_byte) in [(1, 2), (3, 4), (5, 6)] {
            fill_files(old_byte);
            // Caches the inodes. Unlike `stat`, a lookup restores no size.
            for name in &names {
                rustix::fs::open(second.join(name), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
            }
            signal_stores(Signal::STOP);
            std::thread::scope(|scope| {
                scope.spawn(|| check_files(&[old_byte, new_byte]));
                sleep_millis(200);
                super::run_with_background(FILE_COUNT, set_time, || {
                    sleep_millis(400);
                    cluster.send_signal("mount-1", Signal::STOP);
                    signal_stores(Signal::CONT);
                    fill_files(new_byte);
                    signal_stores(Signal::STOP);
                    scope.spawn(|| check_files(&[new_byte]));
                    sleep_millis(200);
                    cluster.send_signal("mount-1", Signal::CONT);
                    sleep_millis(1500);
                    signal_stores(Signal::CONT);
                });
            });
        }
    });
}

/// Thousands of invalidations would use up the watchdog's margin. Each is one `writev`, and its runtime adds a few writes.
#[test]
fn watchdog_invalidates_no_file_that_has_had_no_pages() {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        cluster.run_script("echo | tee mnt/2/{1..200}");
        let [unread_files, read_files] = [first, second].map(|mount| {
            Vec::from_iter((1..=200).map(|index| File::open(mount.join(index.to_string())).unwrap()))
        });
        read_files.iter().for_each(|file| assert_eq!(read_with_sendfile(file, 0, 1).unwrap(), b"\n"));
        let count_writes = |node| -> i64 {
            let text =
                fs::read_to_string(format!("/proc/{}/io", find_watchdog(cluster, node).unwrap())).unwrap();
            text.lines().find_map(|line| line.strip_prefix("syscw: ")).unwrap().parse().unwrap()
        };
        let count_saved_writes = || count_writes("mount-1") - count_writes("mount-0");
        let first_count = count_saved_writes();
        signal_servers(cluster, Signal::STOP);
        std::thread::sleep(Duration::from_millis(4400));
        // A watchdog that has yet to run has made no writes either.
        wait_until(|| unread_files.iter().chain(&read_files).all(has_unbounded_size));
        wait_until(|| count_saved_writes() - first_count >= 190);
        signal_servers(cluster, Signal::CONT);
    });
}
