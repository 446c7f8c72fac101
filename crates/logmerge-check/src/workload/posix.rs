//! Runs the workload as system calls, which block the calling thread.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use logmerge_fs::RenameMode;
use rustix::fs::{self, AtFlags, Mode, OFlags, RenameFlags};
use rustix::io::{self, Errno};

use super::{Backend, SystemResult, WritePosition};

/// The kernel sends a read of this length as one request, at any alignment.
const READ_BUFFER_BYTES: usize = 512 << 10;

pub struct PosixBackend {
    root: Arc<OwnedFd>,
    read_buffer: Vec<u8>,
}

impl PosixBackend {
    /// A descriptor stays with one mount process: after that has died, every call fails with `ENOTCONN`.
    pub fn new(root: Arc<OwnedFd>) -> Self {
        Self { root, read_buffer: vec![0; READ_BUFFER_BYTES] }
    }

    fn open_path(&self, path: &str, flags: OFlags) -> SystemResult<OwnedFd> {
        fs::openat(&self.root, path, flags | OFlags::CLOEXEC, Mode::from(0o600)).map_err(Errno::raw_os_error)
    }
}

#[async_trait]
impl Backend for PosixBackend {
    async fn write_file(&mut self, path: &str, mut contents: &[u8], position: WritePosition) -> SystemResult {
        let mut flags = OFlags::WRONLY | OFlags::CREATE;
        flags.set(OFlags::APPEND, position == WritePosition::End);
        let file = self.open_path(path, flags)?;
        while !contents.is_empty() {
            contents = &contents[io::write(&file, contents).map_err(Errno::raw_os_error)?..];
        }
        Ok(())
    }

    async fn read_file(&mut self, path: &str) -> SystemResult<Vec<u8>> {
        let (file, mut contents) = (self.open_path(path, OFlags::RDONLY)?, Vec::new());
        loop {
            let length = io::read(&file, &mut self.read_buffer[..]).map_err(Errno::raw_os_error)?;
            contents.extend_from_slice(&self.read_buffer[..length]);
            if length < READ_BUFFER_BYTES {
                return Ok(contents);
            }
        }
    }

    fn has_atomic_reads(&self) -> bool {
        false
    }

    async fn remove_file(&mut self, path: &str) -> SystemResult {
        fs::unlinkat(&self.root, path, AtFlags::empty()).map_err(Errno::raw_os_error)
    }

    async fn rename_path(&mut self, path: &str, new_path: &str, mode: RenameMode) -> SystemResult {
        let mut flags = RenameFlags::empty();
        flags.set(RenameFlags::NOREPLACE, mode == RenameMode::NoReplace);
        flags.set(RenameFlags::EXCHANGE, mode == RenameMode::Exchange);
        fs::renameat_with(&self.root, path, &self.root, new_path, flags).map_err(Errno::raw_os_error)
    }

    async fn create_directory(&mut self, path: &str, permissions: u32) -> SystemResult {
        fs::mkdirat(&self.root, path, permissions.into()).map_err(Errno::raw_os_error)
    }

    async fn list_directory(&mut self, path: &str) -> SystemResult<Vec<String>> {
        fs::Dir::new(self.open_path(path, OFlags::DIRECTORY)?)
            .and_then(|entries| {
                entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
            })
            .map_err(Errno::raw_os_error)
    }

    async fn remove_directory(&mut self, path: &str) -> SystemResult {
        fs::unlinkat(&self.root, path, AtFlags::REMOVEDIR).map_err(Errno::raw_os_error)
    }

    async fn get_permissions(&mut self, path: &str) -> SystemResult<u32> {
        Ok(fs::statat(&self.root, path, AtFlags::empty()).map_err(Errno::raw_os_error)?.st_mode)
    }

    async fn set_permissions(&mut self, path: &str, permissions: u32) -> SystemResult {
        fs::chmodat(&self.root, path, permissions.into(), AtFlags::empty()).map_err(Errno::raw_os_error)
    }

    async fn commit_changes(&mut self) -> SystemResult {
        fs::fsync(self.open_path(".", OFlags::DIRECTORY)?).map_err(Errno::raw_os_error)
    }

    async fn resume_changes(&mut self) -> SystemResult {
        fs::fsetxattr(&self.root, "system.logmerge.resume", &[], fs::XattrFlags::empty())
            .map_err(Errno::raw_os_error)
    }

    async fn sleep_for(&mut self, duration: Duration) {
        std::thread::sleep(duration);
    }
}
