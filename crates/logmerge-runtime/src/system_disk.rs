//! A data directory on the operating system's file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{Advice, AtFlags, StatxFlags, fadvise, statx};

use crate::{Disk, DiskFile};

/// A data directory, locked against other processes until this value is dropped.
pub struct SystemDisk {
    path: PathBuf,
    directory: File,
    sync_delay: Duration,
}

impl SystemDisk {
    /// Creates the directory `path`, or opens it if it exists and is empty.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(path)
            .and_then(|()| File::open(path.join(".."))?.sync_all())
            .map_err(|error| add_path("create", path, error))?;
        let disk = Self::open(path)?;
        if !disk.list_files()?.is_empty() {
            return Err(add_path("create", path, io::ErrorKind::DirectoryNotEmpty.into()));
        }
        Ok(disk)
    }

    /// Opens the existing directory `path`. Fails with `ResourceBusy` if it is open elsewhere.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        let directory = File::open(path).map_err(|error| add_path("open", path, error))?;
        let error = match directory.try_lock() {
            Ok(()) => {
                // The previous process may have ended between a change of the directory and its sync.
                directory.sync_all().map_err(|error| add_path("sync", path, error))?;
                return Ok(Self { path: path.to_owned(), directory, sync_delay: Duration::ZERO });
            }
            Err(TryLockError::WouldBlock) => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it")
            }
            Err(TryLockError::Error(error)) => error,
        };
        Err(add_path("lock", path, error))
    }

    /// Makes each [`DiskFile::sync_data`] take `sync_delay` longer, to emulate a slower disk.
    pub fn with_sync_delay(self, sync_delay: Duration) -> Self {
        Self { sync_delay, ..self }
    }

    fn open_cached_file(&self, name: &str) -> io::Result<SystemFile> {
        let file = OpenOptions::new().read(true).write(true).open(self.path.join(name))?;
        Ok(SystemFile { file, direct_reader: None, sync_delay: self.sync_delay })
    }
}

fn add_path(action: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{action} data directory failed: {error} (path={})", path.display()))
}

impl Disk for SystemDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(self.open_cached_file(name)?))
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.open_cached_file(name)?;
        file.sync_data()?;
        file.drop_cached_pages();
        let result = OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(self.path.join(name));
        Ok(Arc::new(SystemFile { direct_reader: ignore_unsupported(result)?, ..file }))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(self.path.join(name))?;
        self.directory.sync_all()?;
        Ok(Arc::new(SystemFile { file, direct_reader: None, sync_delay: self.sync_delay }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))?;
        self.directory.sync_all()
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::hard_link(self.path.join(name), self.path.join(new_name))?;
        self.directory.sync_all()
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))?;
        self.directory.sync_all()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        // A data directory may be the root of an ext4 file system.
        names.retain(|name| name != "lost+found");
        names.sort();
        Ok(names)
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }
}

/// A large write starts the writeback of each part of this size, so that the disk works while the rest is copied.
const WRITEBACK_BYTES: usize = 1 << 20;

const DIRECT_IO_ALIGNMENT_BYTES: usize = 4096;

/// Returns `None` for `EINVAL`, with which a file system such as tmpfs refuses direct I/O.
fn ignore_unsupported<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(None),
        result => result.map(Some),
    }
}

fn read_direct(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let start = offset as usize % DIRECT_IO_ALIGNMENT_BYTES;
    let end = start + buffer.len();
    let aligned_length = end.next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES);
    let mut allocation = vec![0_u8; aligned_length + DIRECT_IO_ALIGNMENT_BYTES];
    let padding_bytes = allocation.as_ptr().align_offset(DIRECT_IO_ALIGNMENT_BYTES);
    let aligned_buffer = &mut allocation[padding_bytes..][..aligned_length];
    let mut read_bytes = 0;
    while read_bytes < end {
        match file.read_at(&mut aligned_buffer[read_bytes..], offset - start as u64 + read_bytes as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => read_bytes += byte_count,
        }
    }
    buffer.copy_from_slice(&aligned_buffer[start..end]);
    Ok(())
}

struct SystemFile {
    file: File,
    /// Opened with `O_DIRECT`, since the kernel does not drop a cached page that another process has mapped.
    direct_reader: Option<File>,
    sync_delay: Duration,
}

impl SystemFile {
    fn drop_cached_pages(&self) {
        // It cannot fail for a regular file.
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
    }
}

impl DiskFile for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if let Some(reader) = &self.direct_reader
            && ignore_unsupported(read_direct(reader, buffer, offset))?.is_some()
        {
            return Ok(());
        }
        self.file.read_exact_at(buffer, offset)
    }

    fn try_read_cached_at(&self, buffer: &mut [u8], offset: u64) -> bool {
        let flags = rustix::io::ReadWriteFlags::NOWAIT;
        rustix::io::preadv2(&self.file, &mut [io::IoSliceMut::new(buffer)], offset, flags) == Ok(buffer.len())
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        for (part, part_offset) in buffer.chunks(WRITEBACK_BYTES).zip((offset..).step_by(WRITEBACK_BYTES)) {
            self.file.write_all_at(part, part_offset)?;
            if part.len() == WRITEBACK_BYTES {
                // SAFETY: the call takes no pointer. It leaves any write error for `sync_data` to report.
                unsafe {
                    libc::sync_file_range(
                        self.file.as_raw_fd(),
                        part_offset as _,
                        part.len() as _,
                        libc::SYNC_FILE_RANGE_WRITE,
                    )
                };
            }
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        std::thread::sleep(self.sync_delay);
        // ext4 leaves the extent of a failed write marked as unwritten. A retry must look it up again, instead of
        // using the mapping that the cached page has.
        self.file.sync_data().inspect_err(|_| self.drop_cached_pages())?;
        // From Linux 6.13 on, reading the times would make the next write update the inode.
        if statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK)?.stx_nlink == 0 {
            return Err(io::Error::other("sync failed: the file was deleted from the data directory"));
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length_bytes: u64) -> io::Result<()> {
        self.file.set_len(length_bytes)
    }
}
