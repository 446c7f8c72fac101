//! The operating system's clock, network, randomness and disk.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::{
    ByteStream, Clock, Disk, DiskFile, Environment, Executor, Network, Random, Settings, StreamListener,
};

/// Every client reconnects at once after a failover. The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;

impl Environment {
    pub fn for_system(settings: Settings) -> Self {
        Self {
            clock: Arc::new(SystemClock),
            executor: Executor::System,
            network: Arc::new(SystemNetwork { lease: settings.lease }),
            random: Arc::new(SystemRandom),
            metrics: Arc::default(),
            settings: Arc::new(settings),
        }
    }
}

struct SystemClock;

impl Clock for SystemClock {
    fn get_monotonic_time(&self) -> Duration {
        clock_gettime(ClockId::Boottime).try_into().expect("CLOCK_BOOTTIME is not negative")
    }

    fn get_wall_time_nanos(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
    }
}

struct SystemRandom;

impl Random for SystemRandom {
    fn generate_u64(&self) -> u64 {
        rand::random()
    }
}

impl ByteStream for TcpStream {
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        *self = TcpStream::from_std(self.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

#[derive(Clone, Copy)]
struct SystemNetwork {
    lease: Duration,
}

impl SystemNetwork {
    /// Makes the kernel end the connection, idle or not, when the peer's host has been silent for three leases.
    fn configure_stream(self, stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
        // Keepalive times are whole seconds.
        let probe_interval = self.lease.max(Duration::from_secs(1));
        let socket = SockRef::from(&stream);
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_keepalive(
            &TcpKeepalive::new().with_time(probe_interval).with_interval(probe_interval),
        )?;
        socket.set_tcp_user_timeout(Some(3 * probe_interval))?;
        Ok(Box::new(stream))
    }
}

#[async_trait]
impl Network for SystemNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        self.configure_stream(TcpStream::connect(address).await?)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn StreamListener>> {
        let address =
            tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(SystemListener { listener: socket.listen(ACCEPT_BACKLOG)?, network: *self }))
    }
}

struct SystemListener {
    listener: TcpListener,
    network: SystemNetwork,
}

#[async_trait]
impl StreamListener for SystemListener {
    async fn accept(&mut self) -> io::Result<(Box<dyn ByteStream>, String)> {
        let (stream, peer_address) = self.listener.accept().await?;
        Ok((self.network.configure_stream(stream)?, peer_address.to_string()))
    }
}

/// A data directory, locked against other processes until this value is dropped.
pub struct SystemDisk {
    path: PathBuf,
    directory: File,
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
            Ok(()) => return Ok(Self { path: path.to_owned(), directory }),
            Err(TryLockError::WouldBlock) => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it")
            }
            Err(TryLockError::Error(error)) => error,
        };
        Err(add_path("lock", path, error))
    }
}

fn add_path(action: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{action} data directory failed: {error} (path={})", path.display()))
}

impl Disk for SystemDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(SystemFile(OpenOptions::new().read(true).write(true).open(self.path.join(name))?)))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(self.path.join(name))?;
        self.directory.sync_all()?;
        Ok(Arc::new(SystemFile(file)))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))?;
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

struct SystemFile(File);

impl DiskFile for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn try_read_cached_at(&self, buffer: &mut [u8], offset: u64) -> bool {
        let flags = rustix::io::ReadWriteFlags::NOWAIT;
        rustix::io::preadv2(&self.0, &mut [io::IoSliceMut::new(buffer)], offset, flags) == Ok(buffer.len())
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        for (part, part_offset) in buffer.chunks(WRITEBACK_BYTES).zip((offset..).step_by(WRITEBACK_BYTES)) {
            self.0.write_all_at(part, part_offset)?;
            if part.len() == WRITEBACK_BYTES {
                // SAFETY: the call takes no pointer. It leaves any write error for `sync_data` to report.
                unsafe {
                    libc::sync_file_range(
                        self.0.as_raw_fd(),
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
        self.0.sync_data()?;
        // From Linux 6.13 on, reading the times would make the next write update the inode.
        if statx(&self.0, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK)?.stx_nlink == 0 {
            return Err(io::Error::other("sync failed: the file was deleted from the data directory"));
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_length(&self, length_bytes: u64) -> io::Result<()> {
        self.0.set_len(length_bytes)
    }
}
