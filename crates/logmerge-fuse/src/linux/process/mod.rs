//! What `/proc` says about a thread. Each read costs 10 to 30 µs.
//!
//! Kernel function names, from `wchan` and `stack`, are hints: a name that is present is evidence, and a missing one is none.
//! The exception is a complete stack without any of FUSE's functions, which the VFS calls through pointers.

mod credentials;
mod progress;
mod system_call;
mod thread_files;

use std::io;

use logmerge_adapter::port::{KernelPath, KernelStack};
use procfs::FromRead;
use procfs::process::{Process, Stat, Status};
use rustix::thread::CapabilitySet;

pub use self::credentials::{has_own_user_ids, read_credentials};
pub use self::progress::{
    ProgressProbe, RunnableThreads, Sleep, identify_sleep, is_suspended, list_all_threads,
    list_descendant_threads,
};
pub use self::system_call::{ReadArguments, SystemCall, WriteArguments};
pub use self::thread_files::ThreadFiles;

/// Enough for `stat`, and for the innermost 64 frames, which is all that `stack` has.
const USUAL_FILE_BYTES: usize = 4096;
/// The stack of a thread that is still on a CPU is empty or cut short.
const STACK_READ_ATTEMPTS: usize = 3;
/// Counts only the polls at which the thread sleeps.
const STACK_POLL_COUNT: usize = 4;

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

fn format_thread_path(thread_id: u32, name: &str) -> String {
    format!("/proc/{thread_id}/task/{thread_id}/{name}")
}

/// Returns an empty string if the file cannot be read. Except for `status`, this waits while the thread is in `execve`, which
/// may send a FLUSH: a FUSE thread may call it only for the sender of its current request, if that is not a FLUSH.
pub fn read_thread_file(thread_id: u32, name: &str) -> String {
    let mut bytes = Vec::with_capacity(USUAL_FILE_BYTES);
    // `Take` saves the two system calls with which a `File` estimates its length.
    let _ = std::fs::File::open(format_thread_path(thread_id, name))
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
        Self::find_request_stack(|| read_thread_file(thread_id, "stack"))
    }

    /// Like [`Self::read_request_stack`]. `read_stack` returns the contents of the thread's `stack` file.
    pub fn find_request_stack(read_stack: impl Fn() -> String) -> Option<Self> {
        let mut stacks = (0..STACK_READ_ATTEMPTS).map(|_| Self(read_stack()));
        stacks.find(|stack| stack.contains_any(&["fuse_"]))
    }

    /// The stack of the sender of a LOOKUP, once it has left its CPU.
    pub async fn read_lookup_stack(thread_id: u32) -> Option<Self> {
        let mut poll_count = 0;
        while poll_count < STACK_POLL_COUNT {
            match Self::read_request_stack(thread_id) {
                Some(stack) if stack.contains_any(&["fuse_dentry_revalidate", "fuse_lookup"]) => {
                    return Some(stack);
                }
                _ => tokio::time::sleep(logmerge_adapter::port::POLL_INTERVAL).await,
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

/// Each runs under the parent's lock. A stacked file system can start another lookup below them.
const NAME_CHANGE_FUNCTIONS: &[&str] = &[
    " may_create",
    " may_o_create",
    " may_delete",
    " lookup_open",
    " vfs_create",
    " vfs_mkdir",
    " vfs_mknod",
    " vfs_symlink",
    " vfs_link",
    " vfs_unlink",
    " vfs_rmdir",
    " vfs_rename",
];

impl KernelStack for KernelFunctions {
    fn is_in(&self, path: KernelPath) -> bool {
        let (present, absent): (&[&str], &[&str]) = match path {
            KernelPath::PermissionCheck => (&[" fuse_permission+"], &[" fuse_getattr+"]),
            KernelPath::PathWalk => (&[" link_path_walk"], &[]),
            KernelPath::Stat => (&[" fuse_update_get_attr+", " vfs_getattr"], &[]),
            KernelPath::Link => (&[" may_linkat"], &[]),
            KernelPath::AddWatch => (&["sys_inotify_add_watch"], &[" filename_lookup", " user_path_at"]),
            KernelPath::NameCreation => (&[" filename_create"], &["_parentat", " link_path_walk"]),
            KernelPath::NameChangeCheck => {
                (NAME_CHANGE_FUNCTIONS, &[" link_path_walk", " lookup_one", " ovl_"])
            }
            KernelPath::Revalidation => (&["fuse_dentry_revalidate"], &[]),
            KernelPath::OverlayLookup => (&[" ovl_lookup"], &[]),
        };
        self.contains_any(present) && !self.contains_any(absent)
    }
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

/// Returns the core on which a thread last ran, from the contents of its `stat` file. [`ThreadStatistics`] would parse all 52 fields.
pub fn parse_last_core(contents: &str) -> Option<usize> {
    // The name, which is field 2, can contain any character.
    const INDEX_AFTER_NAME: usize = 39 - 3;
    contents.rsplit_once(") ")?.1.split(' ').nth(INDEX_AFTER_NAME)?.parse().ok()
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

    pub fn is_runnable(&self) -> bool {
        self.has_state('R')
    }

    fn has_state(&self, state: char) -> bool {
        self.0.as_ref().is_some_and(|status| status.state.starts_with(state))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_core_is_found_for_a_thread_whose_name_has_a_parenthesis() {
        let read_cores = || {
            rustix::thread::set_name(c"a) 1 2").unwrap();
            let (core, mut cores) = (rustix::thread::sched_getcpu(), rustix::thread::CpuSet::new());
            cores.set(core);
            rustix::thread::sched_setaffinity(None, &cores).unwrap();
            let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
            (parse_last_core(&read_thread_file(thread_id, "stat")), core)
        };
        let (actual, expected) = std::thread::spawn(read_cores).join().unwrap();
        assert_eq!(actual, Some(expected));
    }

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
