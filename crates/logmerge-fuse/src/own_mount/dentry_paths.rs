//! Paths of any length on this process's own mount, whose root another mount may cover.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use logmerge_adapter::port::RootPath;
use rustix::io::Errno;
use rustix::process::{chdir, fchdir};
use rustix::thread::UnshareFlags;

/// Leaves room for two more names.
const MAX_PART_BYTES: usize = libc::PATH_MAX as usize - 1024;
/// A `file_handle` of the type `FILEID_INO64_GEN`, with 12 bytes: the two halves of the root's node id, and its generation.
const ROOT_HANDLE: [u32; 5] = [12, 0x81, 0, 1, 0];

pub fn unshare_working_directory() -> Result<(), Errno> {
    // SAFETY: no descriptor is unshared.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }
}

/// Changes the calling thread's working directory to the root, through the first directory of `paths`. That works even if the root is
/// covered, or lies outside a bind mount.
pub fn enter_root(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> Result<(), Errno> {
    unshare_working_directory()?;
    paths.into_iter().find_map(|path| chdir(path.as_ref()).ok()).ok_or(Errno::ACCESS)?;
    fchdir(open_root_by_handle()?)
}

/// Opens the root of the working directory's mount.
fn open_root_by_handle() -> Result<OwnedFd, Errno> {
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // SAFETY: the kernel only reads the handle, and returns a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, ROOT_HANDLE.as_ptr(), flags) {
            -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

/// Converts `relative_path`, which starts at the root, to a path that system calls accept. May change the working directory
/// of the calling thread.
pub fn resolve_path(root_path: &RootPath, relative_path: &Path) -> Result<PathBuf, Errno> {
    let mut path = match root_path {
        RootPath::Direct(path) => path.clone(),
        RootPath::Covered(paths) => {
            enter_root(paths)?;
            PathBuf::new()
        }
    };
    for name in relative_path {
        if path.as_os_str().len() > MAX_PART_BYTES {
            unshare_working_directory()?;
            chdir(std::mem::take(&mut path))?;
        }
        path.push(name);
    }
    Ok(path)
}
