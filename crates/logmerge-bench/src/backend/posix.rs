//! Blocking system calls on any mount. Paths are resolved from a descriptor of the root, so the mount point's own
//! depth does not affect the results.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{IntoRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{self, AtFlags, Mode, OFlags};

use super::{Backend, OpenMode};

/// Network file systems report write errors here, and dropping the file would ignore them.
pub(crate) fn close_descriptor(file: OwnedFd) -> io::Result<()> {
    // SAFETY: `into_raw_fd` transfers ownership of the descriptor, which is not used again.
    match unsafe { libc::close(file.into_raw_fd()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(crate) struct PosixBackend {
    root: OwnedFd,
}

impl PosixBackend {
    pub fn open(root: &Path) -> io::Result<Self> {
        Ok(Self { root: fs::open(root, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())? })
    }

    fn open_with_flags(&self, path: &str, flags: OFlags) -> io::Result<File> {
        Ok(fs::openat(&self.root, path, flags | OFlags::CLOEXEC, Mode::from(0o644))?.into())
    }
}

impl Backend for PosixBackend {
    const IS_BLOCKING: bool = true;
    type File = File;

    fn duplicate(&self) -> io::Result<Self> {
        Ok(Self { root: self.root.try_clone()? })
    }

    async fn open_file(&mut self, path: &str, mode: OpenMode) -> io::Result<File> {
        let flags = match mode {
            OpenMode::Read => OFlags::RDONLY,
            OpenMode::Append => OFlags::WRONLY | OFlags::APPEND,
            OpenMode::CreateAndAppend => OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::EXCL,
        };
        self.open_with_flags(path, flags)
    }

    async fn append_file(&mut self, file: &mut File, contents: &[u8]) -> io::Result<()> {
        file.write_all(contents)
    }

    async fn read_file_at(&mut self, file: &mut File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut contents = vec![0; length];
        let read_bytes = file.read_at(&mut contents, offset)?;
        contents.truncate(read_bytes);
        Ok(contents)
    }

    async fn create_file(&mut self, path: &str) -> io::Result<File> {
        self.open_with_flags(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)
    }

    async fn write_file(&mut self, file: &mut File, contents: &[u8]) -> io::Result<()> {
        file.write_all(contents)
    }

    async fn sync_file(&mut self, file: &mut File) -> io::Result<()> {
        file.sync_all()
    }

    async fn close_file(&mut self, file: File) -> io::Result<()> {
        close_descriptor(file.into())
    }

    async fn read_file(&mut self, path: &str, expected_bytes: usize) -> io::Result<Vec<u8>> {
        let mut file = self.open_with_flags(path, OFlags::RDONLY)?;
        let (mut contents, mut length) = (vec![0; expected_bytes + 1], 0);
        loop {
            let read_bytes = file.read(&mut contents[length..])?;
            length += read_bytes;
            if read_bytes == 0 || length >= expected_bytes {
                contents.truncate(length);
                return Ok(contents);
            }
        }
    }

    async fn get_file_size(&mut self, path: &str) -> io::Result<u64> {
        Ok(fs::statat(&self.root, path, AtFlags::empty())?.st_size as u64)
    }

    async fn rename_file(&mut self, path: &str, new_path: &str) -> io::Result<()> {
        Ok(fs::renameat(&self.root, path, &self.root, new_path)?)
    }

    async fn remove_file(&mut self, path: &str) -> io::Result<()> {
        Ok(fs::unlinkat(&self.root, path, AtFlags::empty())?)
    }

    async fn create_symlink(&mut self, path: &str, target: &str) -> io::Result<()> {
        Ok(fs::symlinkat(target, &self.root, path)?)
    }

    async fn read_symlink(&mut self, path: &str) -> io::Result<String> {
        Ok(fs::readlinkat(&self.root, path, Vec::new())?.to_string_lossy().into_owned())
    }

    async fn create_directory(&mut self, path: &str) -> io::Result<()> {
        Ok(fs::mkdirat(&self.root, path, Mode::from(0o755))?)
    }

    async fn list_directory(&mut self, path: &str) -> io::Result<Vec<String>> {
        fs::Dir::new(self.open_with_flags(path, OFlags::DIRECTORY)?)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .filter(|name| !matches!(name.as_deref(), Ok("." | "..")))
            .collect()
    }

    async fn remove_directory(&mut self, path: &str) -> io::Result<()> {
        Ok(fs::unlinkat(&self.root, path, AtFlags::REMOVEDIR)?)
    }

    async fn sync_directory(&mut self, path: &str) -> io::Result<()> {
        self.open_with_flags(path, OFlags::DIRECTORY)?.sync_all()
    }
}
