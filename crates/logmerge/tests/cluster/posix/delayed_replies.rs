//! A FUSE thread is stopped at its last instruction before it writes a reply that assigns a file's size or starts a TTL.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use rustix::fs::{AtFlags, StatxFlags};
use rustix::process::{Pid, Signal, kill_process};

use super::lease_expiry::{find_watchdog, signal_servers};
use super::sizes::read_with_sendfile;
use super::{Mounts, open_read_write, run_as_root, run_in_each_kernel_mode, run_threads};
use crate::fixture::Cluster;

/// `fuse_out_header`, `fuse_entry_out` and `fuse_open_out`
const CREATE_REPLY_BYTES: u32 = 160;
/// `fuse_out_header` and `fuse_attr_out`
const SETATTR_REPLY_BYTES: u32 = 120;
const SYSCALL_INSTRUCTION_BYTES: u64 = 2;
const SYSCALL_STOP_SIGNAL: i32 = libc::SIGTRAP | 0x80;

fn find_fuse_thread(process_id: Pid) -> i32 {
    let mut threads = fs::read_dir(format!("/proc/{process_id}/task")).unwrap().flatten();
    let thread =
        threads.find(|thread| fs::read(thread.path().join("comm")).is_ok_and(|name| name == b"fuser-0\n"));
    thread.unwrap().file_name().to_str().unwrap().parse().unwrap()
}

/// Traces the only FUSE thread of `process_id`. It stays stopped until the calling thread exits.
fn stop_before_reply(process_id: Pid, reply_bytes: u32) {
    let (thread_id, memory) =
        (find_fuse_thread(process_id), File::open(format!("/proc/{process_id}/mem")).unwrap());
    let read_word = |address| {
        let mut bytes = [0; 8];
        memory.read_exact_at(&mut bytes, address).unwrap();
        u64::from_ne_bytes(bytes)
    };
    // SAFETY: zeros are valid registers, and each pointer is to a local variable of the type that its call requires.
    unsafe {
        let send_request =
            |request, data: usize| assert_eq!(libc::ptrace(request, thread_id, 0usize, data), 0);
        send_request(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACESYSGOOD as usize);
        send_request(libc::PTRACE_INTERRUPT, 0);
        let (mut status, mut registers) = (0, std::mem::zeroed::<libc::user_regs_struct>());
        loop {
            assert_eq!(libc::waitpid(thread_id, &mut status, libc::__WALL), thread_id);
            send_request(libc::PTRACE_GETREGS, &raw mut registers as usize);
            let is_entry = status >> 8 == SYSCALL_STOP_SIGNAL && registers.rax == -libc::ENOSYS as u64;
            if is_entry
                && registers.orig_rax == libc::SYS_writev as u64
                && read_word(read_word(registers.rsi)) as u32 == reply_bytes
            {
                break;
            }
            let signal = Some(status >> 8).filter(|signal| *signal <= libc::SIGRTMAX());
            send_request(libc::PTRACE_SYSCALL, signal.unwrap_or(0) as usize);
        }
        // Skips the system call, and repeats its instruction.
        (registers.rax, registers.orig_rax) = (registers.orig_rax, u64::MAX);
        registers.rip -= SYSCALL_INSTRUCTION_BYTES;
        send_request(libc::PTRACE_SETREGS, &raw const registers as usize);
        // An implicit detach from a system call stop would deliver its signal.
        send_request(libc::PTRACE_INTERRUPT, 0);
        send_request(libc::PTRACE_CONT, 0);
        assert_eq!(libc::waitpid(thread_id, &mut status, libc::__WALL), thread_id);
    }
}

/// Lets the thread of [`stop_before_reply`] run alone, although its process is stopped, while `condition` is true.
fn resume_fuse_thread(process_id: Pid, condition: impl Fn() -> bool) {
    let (thread_id, mut status, mut is_stopped) = (find_fuse_thread(process_id), 0, true);
    // SAFETY: the only pointer is to a local variable.
    unsafe {
        while condition() {
            if is_stopped {
                let signal =
                    Some(status >> 8).filter(|signal| (libc::SIGRTMIN()..=libc::SIGRTMAX()).contains(signal));
                assert_eq!(
                    libc::ptrace(libc::PTRACE_CONT, thread_id, 0usize, signal.unwrap_or(0) as usize),
                    0
                );
            }
            std::thread::sleep(Duration::from_millis(1));
            is_stopped = libc::waitpid(thread_id, &mut status, libc::__WALL | libc::WNOHANG) == thread_id;
        }
    }
}

fn run_with_one_fuse_thread(lease: &str, test: impl Fn(&Cluster, &Mounts)) {
    run_as_root(|| {
        run_in_each_kernel_mode(&format!("--set lease={lease} --mount-option --fuse-threads=1"), test)
    });
}

/// Repeats `send_request` until its reply has been delayed. Another thread answers a request that has had to wait.
fn repeat_until_delayed<T>(is_stopped: &AtomicBool, send_request: impl Fn(usize) -> T) -> T {
    (0..100_000).map(send_request).find(|_| is_stopped.load(Ordering::SeqCst)).expect("no reply was delayed")
}

/// The permission check of `open` sends a GETATTR. The stopped servers keep the rejoin from
/// restoring the size first.
#[test]
fn create_reply_that_is_delayed_past_a_fence_gives_no_false_end_of_file() {
    run_with_one_fuse_thread("4s", |cluster, [first, second, _]| {
        let (file_index, is_stopped) = (AtomicUsize::new(0), AtomicBool::new(false));
        let get_path = |mount: &Path| mount.join(file_index.load(Ordering::SeqCst).to_string());
        let create_file = |index| {
            file_index.store(index, Ordering::SeqCst);
            open_read_write(get_path(second))
        };
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| {
                read_with_sendfile(&repeat_until_delayed(&is_stopped, create_file), 0, 100).unwrap()
            });
            run_threads(1, |_| {
                stop_before_reply(cluster.get_process_id("mount-1"), CREATE_REPLY_BYTES);
                is_stopped.store(true, Ordering::SeqCst);
                let writer = File::options().write(true).open(get_path(first)).unwrap();
                cluster.send_signal("mount-1", Signal::STOP);
                writer.write_all_at(b"data", 0).unwrap();
                writer.sync_all().unwrap();
            });
            signal_servers(cluster, Signal::STOP);
            cluster.send_signal("mount-1", Signal::CONT);
            std::thread::sleep(Duration::from_millis(300));
            signal_servers(cluster, Signal::CONT);
            assert_eq!(reader.join().unwrap(), b"data");
        });
    });
}

/// The delay exceeds an eighth of the lease, which is the timeout of a raise's wait for a reply.
#[test]
fn setattr_reply_that_is_delayed_within_the_lease_gives_no_false_end_of_file() {
    run_with_one_fuse_thread("20s", |cluster, [first, second, _]| {
        let writer = File::create(first.join("file")).unwrap();
        let (reader, is_stopped) = (File::open(second.join("file")).unwrap(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                repeat_until_delayed(&is_stopped, |_| reader.set_modified(std::time::UNIX_EPOCH).unwrap())
            });
            run_threads(1, |_| {
                stop_before_reply(cluster.get_process_id("mount-1"), SETATTR_REPLY_BYTES);
                is_stopped.store(true, Ordering::SeqCst);
                std::thread::sleep(Duration::from_secs(3));
                scope.spawn(|| writer.write_all_at(b"data", 0).unwrap());
                std::thread::sleep(Duration::from_millis(500));
            });
        });
        assert_eq!(read_with_sendfile(&reader, 0, 100).unwrap(), b"data");
    });
}

/// No other thread of the mount, and no watchdog, can invalidate the reply.
#[test]
fn getattr_reply_that_is_delayed_past_a_fence_starts_no_ttl() {
    run_with_one_fuse_thread("2s", |cluster, [first, second, _]| {
        fs::create_dir(second.join("directory")).unwrap();
        let directory = File::open(second.join("directory")).unwrap();
        directory.sync_all().unwrap();
        let (mount_id, watchdog_id) =
            (cluster.get_process_id("mount-1"), find_watchdog(cluster, "mount-1").unwrap());
        let (is_stopped, has_returned) = (AtomicBool::new(false), AtomicBool::new(false));
        let request_attributes = |_| {
            rustix::fs::statx(
                &directory,
                "",
                AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC,
                StatxFlags::MODE,
            )
            .unwrap()
        };
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| {
                repeat_until_delayed(&is_stopped, request_attributes);
                has_returned.store(true, Ordering::SeqCst);
                directory.metadata().unwrap().mode() & 0o777
            });
            run_threads(1, |_| {
                stop_before_reply(mount_id, SETATTR_REPLY_BYTES);
                is_stopped.store(true, Ordering::SeqCst);
                cluster.send_signal("mount-1", Signal::STOP);
                kill_process(watchdog_id, Signal::STOP).unwrap();
                fs::set_permissions(first.join("directory"), fs::Permissions::from_mode(0o701)).unwrap();
                resume_fuse_thread(mount_id, || !has_returned.load(Ordering::SeqCst));
                std::thread::sleep(Duration::from_millis(200));
            });
            kill_process(watchdog_id, Signal::CONT).unwrap();
            cluster.send_signal("mount-1", Signal::CONT);
            assert_eq!(reader.join().unwrap(), 0o701);
        });
    });
}
