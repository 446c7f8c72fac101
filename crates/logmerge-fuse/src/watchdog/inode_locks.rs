//! Keeps appends from reading an unbounded size, by holding the kernel's lock of each inode.
//!
//! The kernel takes an append's offset from its size, and checks `RLIMIT_FSIZE`, under that lock and without a request.
//! `removexattr` holds the lock until it is answered, which [`super::recovery`] delays until the size is restored.
//!
//! A path walk would need the mount process. So an inode is reached through a descriptor in `/proc`.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;
use parking_lot::Mutex;
use rustix::fs::{CWD, Mode, OFlags};

use super::memory::SharedState;
use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::ThreadStatus;
use crate::own_mount::mount_paths::list_paths;
use crate::own_mount::{identify_file, run_without_descriptors};

/// The kernel checks no permission for this namespace, and no inode can have such an xattr.
pub const LOCK_XATTR_NAME: &str = "system.logmerge.lock";
/// Each takes a thread (I12).
const MAX_LOCKED_INODE_COUNT: usize = 1024;
const MAX_SEARCH_THREAD_COUNT: usize = 64;

/// Holds the kernel's lock of the inode of `descriptor` until the mount process has restored its size.
pub fn hold_inode_lock(descriptor: BorrowedFd<'_>) -> io::Result<()> {
    // Unless the first waiter is a real-time thread, the thread that releases the lock can take it again first.
    // SAFETY: the parameter is valid. Without `CAP_SYS_NICE` the call has no effect.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 }) };
    match rustix::fs::removexattr(format!("/proc/thread-self/fd/{}", descriptor.as_raw_fd()), LOCK_XATTR_NAME)
    {
        Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
        result => Ok(result?),
    }
}

struct Search {
    device: (u32, u32),
    missing_inodes: Mutex<HashSet<InodeNumber>>,
    process_paths: Mutex<Vec<PathBuf>>,
}

impl Search {
    fn lock_if_missing(&self, path: &Path) -> Option<()> {
        let (device, inode) = identify_file(CWD, path)?;
        (device == self.device && self.missing_inodes.lock().contains(&inode)).then_some(())?;
        let descriptor = rustix::fs::open(path, OFlags::PATH, Mode::empty()).ok()?;
        if identify_file(&descriptor, "")? == (device, inode) && self.missing_inodes.lock().remove(&inode) {
            std::thread::Builder::new().spawn(move || hold_inode_lock(descriptor.as_fd())).ok()?;
        }
        Some(())
    }

    fn search_processes(&self) {
        std::iter::from_fn(|| self.process_paths.lock().pop())
            .flat_map(|process_path| list_paths(&process_path.join("fd")))
            .take_while(|_| !self.missing_inodes.lock().is_empty())
            .for_each(|path| _ = self.lock_if_missing(&path));
    }
}

/// `fcntl` can add `O_APPEND` to any writable handle, but those that are known to have it come first.
pub fn choose_locked_inodes(state: &SharedState) -> HashSet<InodeNumber> {
    // `has_writer` is set before `reader_count` rises, so it is loaded second.
    let slots = state.list_used_slots().filter(|(_, slot)| slot.has_reader() && slot.has_writer.load(SeqCst));
    let (appended, others): (Vec<_>, Vec<_>) = slots.partition(|(_, slot)| slot.has_appender.load(SeqCst));
    appended.into_iter().chain(others).take(MAX_LOCKED_INODE_COUNT).map(|(inode, _)| inode).collect()
}

/// Starts a thread in [`hold_inode_lock`] for each of `inodes` that a visible process has open.
pub async fn lock_inodes(device: (u32, u32), inodes: HashSet<InodeNumber>) {
    let run_search = move || {
        // SAFETY: this thread has its own descriptor table, and does not use the FUSE device.
        unsafe { libc::close(libc::STDOUT_FILENO) };
        let process_paths = Mutex::new(list_paths(Path::new("/proc")).collect());
        let search = std::sync::Arc::new(Search { device, missing_inodes: inodes.into(), process_paths });
        let mut threads: Vec<std::thread::JoinHandle<()>> = Vec::new();
        // A process in `execve`, or another file system, can block a thread. So threads are added while processes remain.
        while !search.missing_inodes.lock().is_empty() {
            threads.retain(|thread| !thread.is_finished());
            let has_processes = !search.process_paths.lock().is_empty();
            if has_processes && threads.len() < MAX_SEARCH_THREAD_COUNT {
                let search = search.clone();
                threads.extend(std::thread::Builder::new().spawn(move || search.search_processes()));
            } else if threads.is_empty() {
                return;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    run_without_descriptors(run_search).await;
}

/// Returns the inodes that a visible process without a fatal signal has open for writing.
pub fn list_writable_inodes(device: (u32, u32)) -> HashSet<InodeNumber> {
    let is_surviving = |process_path: &Path| {
        let process_id = process_path.file_name()?.to_str()?.parse().ok()?;
        Some(!ThreadStatus::read(process_id).has_fatal_signal())
    };
    list_paths(Path::new("/proc"))
        .filter(|process_path| is_surviving(process_path) == Some(true))
        .flat_map(|process_path| list_paths(&process_path.join("fd")))
        .filter(|path| path.symlink_metadata().is_ok_and(|link| link.mode() & libc::S_IWUSR != 0))
        .filter_map(|path| identify_file(CWD, path).filter(|identity| identity.0 == device))
        .map(|(_, inode)| inode)
        .collect()
}
