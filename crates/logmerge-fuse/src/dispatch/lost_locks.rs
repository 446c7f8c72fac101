//! Finds out whether a process or an ancestor has a descriptor that lost a file lock, however it got that descriptor.
//!
//! `/proc` shows a descriptor's file, but not its open file description. So a thread of this process duplicates each descriptor of
//! the file, and calls `ioctl` on it. That request names the handle.

use std::io;
use std::os::fd::{IntoRawFd, RawFd};

use fuser::{Errno, FileHandle, ReplyIoctl};
use logmerge_fs::{InodeNumber, LostDescriptor};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::{Context, MountState};
use crate::linux::process::{ThreadStatus, wait_until_exiting};
use crate::own_mount::OwnMount;

/// `_IO('L', 0xF0)`. It fails if the handle has lost a lock, and otherwise returns whether it has got one since the fence. Only this
/// process may send it.
pub(super) const CHECK_LOCK_COMMAND: u32 = 0x4CF0;
/// Limits the processes that one search examines.
const MAX_ANCESTOR_COUNT: usize = 256;

impl MountState {
    /// A descriptor of one of `inodes` that this process cannot examine counts as lost.
    pub(super) async fn search_descriptors(
        &self,
        thread_id: u32,
        inodes: Vec<InodeNumber>,
    ) -> LostDescriptor {
        let check = move |own_mount: &OwnMount, _| Ok(search_ancestors(own_mount, thread_id, &inodes));
        let task = tokio::spawn(self.own_mount.clone().run_own_thread(check));
        // The check waits for an `execve` of that process, which can wait for a writeback that needs the check.
        let result = tokio::time::timeout(self.file_system.environment().settings.lease, task).await;
        if let Ok(Ok(Ok(found))) = result { found } else { LostDescriptor::InCaller }
    }

    pub(super) fn answer_lock_check(&self, handle: FileHandle, reply: ReplyIoctl) {
        match self.files.get_file(&self.file_system, handle) {
            Ok(file) if !file.has_lost_lock() => reply.ioctl(file.has_new_lock_grant().into(), &[]),
            _ => reply.error(Errno::EIO),
        }
    }
}

impl Context {
    /// Called for a FLUSH. If `handle` has lost a lock, the caller's earlier stores through mappings must fail before its guard ends.
    pub(super) async fn discard_stores_under_lost_lock(&self, handle: FileHandle) -> logmerge_fs::Result<()> {
        if self.caller.fence_count() == 0 || !self.caller.has_mapped_inodes() {
            return Ok(());
        }
        let file = self.files.get_file(&self.caller, handle)?;
        // This process closes the duplicates of `check_descriptors`.
        if file.has_lost_lock()
            && ThreadStatus::read(self.thread_id()).get_process_id() != Some(std::process::id())
        {
            file.record_lost_lock_holder();
            let probe_interval = self.file_system.environment().settings.lease / 20;
            tokio::select! {
                _ = Box::pin(self.write_back_all_files()) => {}
                () = Box::pin(wait_until_exiting(self.thread_id(), probe_interval)) => {}
            }
        }
        Ok(())
    }
}

/// Stops at a process that has locked all of `inodes` again.
///
/// An orphan has lost its parent, but a session's leader is an ancestor of every other member. The leaders follow the parents.
fn search_ancestors(own_mount: &OwnMount, thread_id: u32, inodes: &[InodeNumber]) -> LostDescriptor {
    let (mut inodes, mut pending_ids, mut visited_ids) = (inodes.to_vec(), vec![thread_id], Vec::new());
    while let Some(id) = pending_ids.pop()
        && !inodes.is_empty()
        && visited_ids.len() < MAX_ANCESTOR_COUNT
    {
        if visited_ids.contains(&id) {
            continue;
        }
        visited_ids.push(id);
        // A process that may not be inspected, such as `init`, belongs to a user without access to this mount.
        if id == thread_id || std::fs::read_link(format!("/proc/{id}/cwd")).is_ok() {
            match check_descriptors(own_mount, id, &inodes) {
                Ok(locked_inodes) => inodes.retain(|inode| !locked_inodes.contains(inode)),
                Err(_) if id == thread_id => return LostDescriptor::InCaller,
                Err(_) => return LostDescriptor::InAncestor,
            }
        }
        let status = ThreadStatus::read(id);
        let ancestor_ids = [status.get_session_id(), status.get_parent_id()];
        pending_ids.extend(ancestor_ids.into_iter().flatten().filter(|id| *id != 0));
    }
    LostDescriptor::Absent
}

/// Fails if the thread has a descriptor of one of `inodes` that lost a lock. Otherwise returns those that it has locked again.
fn check_descriptors(
    own_mount: &OwnMount,
    thread_id: u32,
    inodes: &[InodeNumber],
) -> io::Result<Vec<InodeNumber>> {
    let is_listed = |inode: Option<InodeNumber>| inode.is_some_and(|inode| inodes.contains(&inode));
    let mut locked_inodes = Vec::new();
    let entries = match std::fs::read_dir(format!("/proc/{thread_id}/fd")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(locked_inodes),
        entries => entries?.flatten(),
    };
    for entry in
        entries.filter(|entry| is_listed(own_mount.identify_own_inode(rustix::fs::CWD, entry.path())))
    {
        let number: RawFd = entry.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
        let duplicate = match pidfd_getfd(open_thread(thread_id)?, number, PidfdGetfdFlags::empty()) {
            Err(rustix::io::Errno::BADF) => continue,
            duplicate => duplicate?,
        };
        // The process may have reused the number.
        let inode = own_mount.identify_own_inode(&duplicate, "");
        // The exit of this thread closes it. A `close` would wait for the kernel's lock of the inode, which `thread_id` may hold.
        let duplicate = duplicate.into_raw_fd();
        if !is_listed(inode) {
            continue;
        }
        // SAFETY: the command has no argument.
        match unsafe { libc::ioctl(duplicate, CHECK_LOCK_COMMAND as _, 0) } {
            0 => {}
            1 => locked_inodes.extend(inode),
            _ => {
                let error = io::Error::last_os_error();
                // That is the error of an `O_PATH` descriptor.
                if error.raw_os_error() != Some(libc::EBADF) {
                    return Err(error);
                }
            }
        }
    }
    Ok(locked_inodes)
}

/// Before Linux 6.9, a pidfd can refer only to the first thread of a process.
fn open_thread(thread_id: u32) -> io::Result<std::os::fd::OwnedFd> {
    let open = |id: Option<u32>, flags| {
        let id = id.and_then(|id| Pid::from_raw(id as i32)).ok_or(io::ErrorKind::NotFound)?;
        io::Result::Ok(pidfd_open(id, flags)?)
    };
    open(Some(thread_id), PidfdFlags::from_bits_retain(libc::PIDFD_THREAD))
        .or_else(|_| open(ThreadStatus::read(thread_id).get_process_id(), PidfdFlags::empty()))
}
