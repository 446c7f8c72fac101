//! What `/proc` says about a thread. Each read costs 10 to 30 µs.
//!
//! Kernel function names, from `wchan` and `stack`, are hints: a name that is present is evidence, and a missing one is none.

mod credentials;
mod progress;
mod system_call;

use std::io;
use std::time::{Duration, Instant};

use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use procfs::FromRead;
use procfs::process::{Process, Stat, Status};
use rustix::thread::CapabilitySet;

pub use self::credentials::{has_own_user_ids, read_credentials};
pub use self::progress::{
    ProgressProbe, RunnableThreads, Sleep, identify_sleep, is_suspended, list_all_threads,
    list_descendant_threads,
};
pub use self::system_call::{EndRelativeRange, ReadArguments, SystemCall, WriteArguments};

/// Enough for `stat`, and for the innermost 64 frames, which is all that `stack` has.
const USUAL_FILE_BYTES: usize = 4096;
/// The stack of a thread that is still on a CPU is empty or cut short.
const STACK_READ_ATTEMPTS: usize = 3;
/// Counts only the polls at which the thread sleeps.
const STACK_POLL_COUNT: usize = 4;
/// Shorter than the kernel takes to cycle through its thread ids.
const PROCESS_ID_TTL: Duration = Duration::from_millis(250);
/// `ProcessIds` is cleared at this size (I12).
const MAX_CACHED_THREADS: usize = 1 << 12;

/// Fails unless `/proc` uses the thread ids of this process's PID namespace, which are those in requests.
pub fn check_proc_namespace() -> io::Result<()> {
    // `NSpid` has one id for each namespace from that of `/proc` down to that of the process.
    let ids = Process::myself()
        .and_then(|process| process.status())
        .map(|status| status.nspid.unwrap_or(vec![status.pid]));
    match ids {
        Ok(ids) if ids == [std::process::id() as i32] => Ok(()),
        ids => Err(io::Error::other(format!(
            "/proc does not belong to the PID namespace of this process; mount its own, as `unshare --mount-proc` does (NSpid={ids:?})"
        ))),
    }
}

/// Returns an empty string if the file cannot be read. Except for `status`, this waits while the thread is in `execve`, which
/// may send a FLUSH: a FUSE thread may call it only for the sender of its current request, if that is not a FLUSH.
fn read_thread_file(thread_id: u32, name: &str) -> String {
    let mut bytes = Vec::with_capacity(USUAL_FILE_BYTES);
    // `Take` saves the two system calls with which a `File` estimates its length.
    let _ = std::fs::File::open(format!("/proc/{thread_id}/task/{thread_id}/{name}"))
        .and_then(|file| io::Read::read_to_end(&mut io::Read::take(file, u64::MAX), &mut bytes));
    // A thread's name need not be UTF-8, which the parsers require.
    String::from_utf8_lossy(&bytes).into_owned()
}

fn parse_thread_file<T: FromRead>(thread_id: u32, name: &str) -> Option<T> {
    T::from_read(read_thread_file(thread_id, name).as_bytes()).ok()
}

/// Some of the kernel functions that a thread is in.
pub struct KernelFunctions(String);

impl KernelFunctions {
    /// The stack of a thread that is waiting for a reply.
    pub fn read_request_stack(thread_id: u32) -> Option<Self> {
        let mut stacks = (0..STACK_READ_ATTEMPTS).map(|_| Self(read_thread_file(thread_id, "stack")));
        stacks.find(|stack| stack.contains_any(&["fuse_"]))
    }

    /// The same, once the thread has left its CPU.
    pub async fn wait_for_request_stack(thread_id: u32) -> Option<Self> {
        let _ = SystemCall::read(thread_id).await;
        Self::read_request_stack(thread_id)
    }

    /// The stack of the sender of a LOOKUP, once it has left its CPU.
    pub async fn read_lookup_stack(thread_id: u32) -> Option<Self> {
        let mut poll_count = 0;
        while poll_count < STACK_POLL_COUNT {
            match Self::read_request_stack(thread_id) {
                Some(stack) if stack.contains_any(&["fuse_dentry_revalidate", "fuse_lookup"]) => {
                    return Some(stack);
                }
                _ => tokio::time::sleep(super::notifications::POLL_INTERVAL).await,
            }
            poll_count += usize::from(!ThreadStatistics::read(thread_id).is_runnable());
        }
        None
    }

    /// The function in which the thread sleeps.
    fn read_wait_channel(thread_id: u32) -> Self {
        Self(read_thread_file(thread_id, "wchan"))
    }

    pub fn contains_any(&self, name_parts: &[&str]) -> bool {
        name_parts.iter().any(|part| self.0.contains(part))
    }
}

/// Whether the thread, which is waiting for a GETATTR reply, is known to need it only for a permission check.
pub fn is_checking_permission(thread_id: u32) -> bool {
    KernelFunctions::read_request_stack(thread_id).is_some_and(|stack| {
        stack.contains_any(&[" fuse_permission+"]) && !stack.contains_any(&[" fuse_getattr+"])
    })
}

/// Whether the thread has the name of `program`.
pub fn is_running_program(thread_id: u32, program: &str) -> bool {
    read_thread_file(thread_id, "comm").trim_end() == program
}

/// Whether the thread, which is waiting for a LOOKUP reply, is known to be about to create that name: in `mkdir`, `mknod`, `symlink` or `link`.
pub fn is_creating_name(thread_id: u32) -> bool {
    KernelFunctions::read_request_stack(thread_id).is_some_and(|stack| {
        stack.contains_any(&[" filename_create"]) && !stack.contains_any(&["_parentat", " link_path_walk"])
    })
}

/// The thread's `RLIMIT_FSIZE`, if that is finite.
pub fn read_file_size_limit(thread_id: u32) -> Option<u64> {
    let limits = read_thread_file(thread_id, "limits");
    limits.split_once("Max file size")?.1.split_whitespace().next()?.parse().ok()
}

pub fn send_thread_signal(thread_id: u32, signal: i32) {
    if let Some(process_id) = ThreadStatus::read(thread_id).get_process_id() {
        // SAFETY: the call accesses no memory.
        unsafe { libc::syscall(libc::SYS_tgkill, process_id, thread_id, signal) };
    }
}

/// Probes at each `interval` until the thread is exiting or has a fatal signal. An exiting thread sends no INTERRUPT.
pub async fn wait_until_exiting(thread_id: u32, interval: Duration) {
    let is_exiting = move || {
        ThreadStatus::read(thread_id).has_fatal_signal()
            || ThreadStatistics::read(thread_id).has_flag(libc::PF_EXITING)
    };
    loop {
        tokio::time::sleep(interval).await;
        if tokio::task::spawn_blocking(is_exiting).await.unwrap_or(false) {
            return;
        }
    }
}

/// The number, arguments and stack pointer of the system call of a thread that is waiting for a reply.
pub async fn read_call_registers(thread_id: u32) -> Option<String> {
    SystemCall::read(thread_id).await.ok()?;
    Some(read_thread_file(thread_id, "syscall"))
}

/// The contents of `/proc/TID/stat`, unless the thread has exited.
pub struct ThreadStatistics(Option<Stat>);

impl ThreadStatistics {
    pub fn read(thread_id: u32) -> Self {
        Self(parse_thread_file(thread_id, "stat"))
    }

    /// `flag` is a `PF_*` constant.
    pub fn has_flag(&self, flag: i32) -> bool {
        self.0.as_ref().is_some_and(|stat| stat.flags & flag as u32 != 0)
    }

    /// The core on which the thread last ran.
    pub fn get_core(&self) -> Option<usize> {
        self.0.as_ref()?.processor?.try_into().ok()
    }

    /// As in `proc_pid_stat(5)`.
    pub fn get_state(&self) -> Option<char> {
        Some(self.0.as_ref()?.state)
    }

    pub fn is_runnable(&self) -> bool {
        self.get_state() == Some('R')
    }

    fn get_cpu_ticks(&self) -> Option<u64> {
        self.0.as_ref().map(|stat| stat.utime + stat.stime)
    }
}

/// The contents of `/proc/TID/status`, unless the thread has exited.
pub struct ThreadStatus(Option<Status>);

impl ThreadStatus {
    pub fn read(thread_id: u32) -> Self {
        Self(parse_thread_file(thread_id, "status"))
    }

    pub fn get_process_id(&self) -> Option<u32> {
        Some(self.0.as_ref()?.tgid as u32)
    }

    fn is_runnable(&self) -> bool {
        self.0.as_ref().is_some_and(|status| status.state.starts_with('R'))
    }

    fn count_sleeps(&self) -> Option<u64> {
        self.0.as_ref()?.voluntary_ctxt_switches
    }

    /// The kernel delivers every fatal signal that dumps no core as a pending `SIGKILL`.
    pub fn has_fatal_signal(&self) -> bool {
        self.0.as_ref().is_some_and(|status| status.sigpnd & 1 << (libc::SIGKILL - 1) != 0)
    }

    pub fn has_capability(&self, capability: CapabilitySet) -> bool {
        self.0.as_ref().is_some_and(|status| status.capeff & capability.bits() != 0)
    }
}

/// Caches the process of each thread, with the time at which it was read.
#[derive(Default)]
pub struct ProcessIds(Mutex<HashMap<u32, (u32, Instant)>>);

impl ProcessIds {
    /// Returns `thread_id` if that thread has exited.
    pub fn get_process_id(&self, thread_id: u32) -> u32 {
        let mut by_thread = self.0.lock();
        if let Some((process_id, _)) =
            by_thread.get(&thread_id).filter(|entry| entry.1.elapsed() < PROCESS_ID_TTL)
        {
            return *process_id;
        }
        if by_thread.len() >= MAX_CACHED_THREADS {
            by_thread.clear();
        }
        let process_id = ThreadStatus::read(thread_id).get_process_id().unwrap_or(thread_id);
        by_thread.insert(thread_id, (process_id, Instant::now()));
        process_id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_with_a_truncated_name_maps_to_its_process_and_group() {
        let read_status = || {
            rustix::thread::set_name(c"caf\xc3").unwrap();
            let id = rustix::thread::gettid().as_raw_pid() as u32;
            (
                ThreadStatus::read(id),
                read_credentials(logmerge_fs::Caller { id, uid: rustix::process::geteuid().as_raw() }),
            )
        };
        let (status, credentials) = std::thread::spawn(read_status).join().unwrap();
        assert_eq!(status.get_process_id(), Some(std::process::id()));
        assert!(!status.has_fatal_signal());
        assert_eq!(
            [rustix::process::getegid().as_raw(), 54_321].map(|gid| credentials.gids.contains(&gid)),
            [true, false]
        );
        assert_eq!(ThreadStatus::read(0).get_process_id(), None);
    }
}
