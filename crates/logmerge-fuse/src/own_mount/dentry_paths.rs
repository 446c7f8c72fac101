//! Walks paths of any length on this process's own mount, and never enters a mount that covers one of its directories.
//!
//! A file handle leads to the covered directory itself, and a walk does not leave the directory at which it starts.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::path::Path;

use fuser::INodeNo;
use logmerge_adapter::port::{GENERATION, RootPath};
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use rustix::process::{chdir, fchdir};
use rustix::thread::UnshareFlags;

use super::OwnMount;
use crate::linux::convert::to_node_id;

/// The type of a `file_handle` that has the two halves of a node id, and a generation.
const FILEID_INO64_GEN: u32 = 0x81;

pub fn unshare_working_directory() -> Result<(), Errno> {
    // SAFETY: no descriptor is unshared.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }
}

/// Changes the calling thread's working directory to the root, through the first directory of `paths`. That works even if the root is
/// covered, or lies outside a bind mount.
pub fn enter_root(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> Result<(), Errno> {
    unshare_working_directory()?;
    paths.into_iter().find_map(|path| chdir(path.as_ref()).ok()).ok_or(Errno::ACCESS)?;
    fchdir(open_by_handle(INodeNo::ROOT, GENERATION)?)
}

/// Opens an inode on the working directory's mount.
fn open_by_handle(INodeNo(node_id): INodeNo, generation: u64) -> Result<OwnedFd, Errno> {
    let handle = [
        3 * size_of::<u32>() as u32,
        FILEID_INO64_GEN,
        (node_id >> 32) as u32,
        node_id as u32,
        generation as u32,
    ];
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // SAFETY: the kernel only reads the handle, and returns a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, handle.as_ptr(), flags) {
            -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

impl OwnMount {
    /// Returns an `O_PATH` descriptor of `path`, which starts at the root. May change the working directory of the calling thread.
    pub fn open_path(&self, root_path: &RootPath, path: &Path) -> Result<OwnedFd, Errno> {
        let root = match root_path {
            RootPath::Direct(path) => rustix::fs::open(path, OFlags::PATH, Mode::empty())?,
            RootPath::Covered(paths) => {
                enter_root(paths)?;
                rustix::fs::open(".", OFlags::PATH, Mode::empty())?
            }
        };
        // The mount has been moved or covered since `root_path` was found.
        if self.identify_own_inode(&root, "") != Some(self.root) {
            return Err(Errno::NOENT);
        }
        path.iter().try_fold(root, |parent, name| self.open_child(&parent, name))
    }

    fn open_child(&self, parent: &OwnedFd, name: &OsStr) -> Result<OwnedFd, Errno> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW;
        match rustix::fs::openat2(parent, name, flags, Mode::empty(), ResolveFlags::NO_XDEV) {
            // The lookup has succeeded, and has found a mount point.
            Err(Errno::XDEV) => {
                let parent_inode = self.identify_own_inode(parent, "").ok_or(Errno::NOENT)?;
                let directory = self.locations.get_directory(parent_inode, name).ok_or(Errno::NOENT)?;
                unshare_working_directory()?;
                fchdir(parent)?;
                open_by_handle(
                    to_node_id(directory, self.root),
                    self.locations.get_directory_generation(directory),
                )
            }
            result => result,
        }
    }
}
