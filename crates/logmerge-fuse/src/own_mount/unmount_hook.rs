//! Makes the unmount of a `fuseblk` mount send a request even if a bind mount or another mount namespace keeps the file system.
//!
//! Only process accounting has a callback at the end of a single mount: the kernel closes the accounting file, and the
//! unmounting thread waits for the reply to that FLUSH. So a process in a PID namespace of its own turns accounting on for
//! that namespace, with a **hook file** that exists only in the kernel's cache. See `journal/unmount.md`.

use std::ffi::CString;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use fuser::{FileAttr, FileHandle, FopenFlags, INodeNo, ReplyAttr, ReplyEntry, ReplyOpen};
use logmerge_fs::{FileType, InodeNumber, MAX_NAME_BYTES};
use rustix::thread::UnshareFlags;

use super::build_placeholder_attributes;
use crate::linux::convert::{GENERATION, to_fuse_attributes};

/// The first element of the command line of the hook's process.
pub const HOOK_PROCESS_NAME: &str = "unmount-hook";
/// No file has this inode number, since the root is the only inode of its group.
pub const HOOK_NODE_ID: INodeNo = INodeNo(3);
/// The hook file's parent. A child of the root would send its events to the root's `inotify` watches.
const DIRECTORY_INODE: InodeNumber = InodeNumber(4);

#[derive(Default)]
pub struct UnmountHook {
    /// While this is true the mount has no mount point, so every request is from the hook's process.
    is_installing: AtomicBool,
    is_file_open: AtomicBool,
    /// The hook's process exits when this is closed.
    socket: OnceLock<UnixStream>,
}

impl UnmountHook {
    /// Blocks until the kernel has opened the hook file. `detached_mount` must have no other user.
    /// With `argument`, the current executable must call [`run_hook_process`].
    pub fn install(&self, detached_mount: BorrowedFd<'_>, argument: &str) -> io::Result<()> {
        self.is_installing.store(true, SeqCst);
        let result = start_hook_process(detached_mount, argument);
        self.is_installing.store(false, SeqCst);
        let socket = result.inspect_err(|_| _ = self.record_close())?;
        self.socket.get_or_init(|| socket);
        Ok(())
    }

    pub fn is_installing(&self) -> bool {
        self.is_installing.load(SeqCst)
    }

    /// False after the unmount, a read-only remount, or the death of the hook's process. Each of those sends the FLUSH.
    pub fn is_active(&self) -> bool {
        self.is_file_open.load(SeqCst)
    }

    /// Answers the permission check of the hook's process without the cluster.
    pub fn send_directory_attributes(&self, inode: InodeNumber, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &build_directory_attributes(inode));
    }

    /// The name has no TTL, so no later walk finds the file.
    pub fn send_entry(&self, parent: INodeNo, reply: ReplyEntry) {
        let attributes = if parent == INodeNo::ROOT {
            build_directory_attributes(DIRECTORY_INODE)
        } else {
            build_file_attributes()
        };
        reply.entry(&Duration::ZERO, &attributes, GENERATION);
    }

    pub fn send_file_attributes(&self, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &build_file_attributes());
    }

    /// A `fanotify` listener can open the file after its close. The handle belongs to no other file.
    pub fn open_file(&self, reply: ReplyOpen) {
        self.is_file_open.fetch_or(self.is_installing(), SeqCst);
        reply.opened(FileHandle(u64::MAX), FopenFlags::FOPEN_DIRECT_IO);
    }

    /// Returns whether the hook was active.
    pub fn record_close(&self) -> bool {
        self.is_file_open.swap(false, SeqCst)
    }
}

fn build_directory_attributes(inode: InodeNumber) -> FileAttr {
    to_fuse_attributes(&build_placeholder_attributes(inode, FileType::Directory, libc::S_IXUSR))
}

fn build_file_attributes() -> FileAttr {
    let inode = InodeNumber(HOOK_NODE_ID.0);
    to_fuse_attributes(&build_placeholder_attributes(inode, FileType::Regular, libc::S_IWUSR))
}

/// The process is no descendant of this one. Its standard input is the peer of the result, and its standard output is `detached_mount`.
fn start_hook_process(detached_mount: BorrowedFd<'_>, argument: &str) -> io::Result<UnixStream> {
    let (mut socket, peer) = UnixStream::pair()?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0(HOOK_PROCESS_NAME).arg(argument).current_dir("/");
    command.stdin(OwnedFd::from(peer)).stdout(detached_mount.try_clone_to_owned()?).stderr(Stdio::null());
    // SAFETY: the closure runs in a process with one thread, and calls only async-signal-safe functions.
    unsafe {
        command.pre_exec(|| {
            rustix::thread::unshare_unsafe(UnshareFlags::NEWPID)?;
            match libc::fork() {
                0 => Ok(rustix::process::setsid().map(drop)?),
                -1 => Err(io::Error::last_os_error()),
                _ => libc::_exit(0),
            }
        })
    };
    command.status()?;
    drop(command);
    let mut errno = [0; size_of::<i32>()];
    socket.read_exact(&mut errno)?;
    match i32::from_ne_bytes(errno) {
        0 => Ok(socket),
        errno => Err(io::Error::from_raw_os_error(errno)),
    }
}

/// Turns accounting on, and then only waits, since accounting ends with the first process of its PID namespace.
pub fn run_hook_process() -> io::Result<()> {
    // In any other namespace, `acct` would replace the accounting file of other processes.
    if !rustix::process::getpid().is_init() {
        return Err(io::Error::other("the unmount hook must be the first process of a PID namespace"));
    }
    rustix::thread::set_name(&CString::new(HOOK_PROCESS_NAME)?)?;
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    // The directory's name is too long to be that of another file.
    let path = CString::new(format!(
        "/proc/self/fd/{}/{}/file",
        libc::STDOUT_FILENO,
        "#".repeat(MAX_NAME_BYTES + 1)
    ))?;
    // SAFETY: `path` is a C string.
    let errno = match unsafe { libc::acct(path.as_ptr()) } {
        0 => 0,
        _ => io::Error::last_os_error().raw_os_error().unwrap_or(libc::EIO),
    };
    // The descriptor of the mount would make it busy.
    // SAFETY: both descriptors stay open.
    unsafe { libc::dup2(libc::STDERR_FILENO, libc::STDOUT_FILENO) };
    socket.write_all(&errno.to_ne_bytes())?;
    socket.read_to_end(&mut Vec::new()).map(drop)
}
