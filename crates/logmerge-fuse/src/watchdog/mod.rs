//! A second process that keeps the kernel from serving open files past the lease (I10).
//!
//! Mappings and `splice` read cached pages and sizes without a request, and a stopped or dead mount process cannot
//! invalidate them. So it publishes the end of its lease, and the inodes that are open for reading, in shared memory. When
//! the lease ends or the mount process exits, the watchdog drops their pages and makes their sizes unbounded, so that every
//! access needs a request. While the mount process exists, a file that is open for writing keeps its size, from which the
//! kernel takes the offset of an append. See `journal/kernel-file-size.md`.

mod memory;
mod process;

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use logmerge_fs::InodeNumber;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use self::memory::{SLOT_COUNT, SharedMemory};
pub use self::process::run_watchdog;
use crate::dispatch::MountState;
use crate::notifications::POLL_INTERVAL;

/// The only argument with which [`mount`](crate::mount) runs the current executable, which must then call [`run_watchdog`].
pub const WATCHDOG_ARGUMENT: &str = "mount-watchdog";
/// Twice as many as renewals.
const PUBLICATIONS_PER_LEASE: u32 = 20;
const RESTART_DELAY: Duration = Duration::from_millis(100);
/// `_IOR(229, 0, uint32_t)`
const FUSE_DEV_IOC_CLONE: rustix::ioctl::Opcode = rustix::ioctl::opcode::read::<u32>(229, 0);

pub struct Watchdog {
    memory: SharedMemory,
    memory_file: File,
    free_slots: Mutex<Vec<usize>>,
    device: OnceLock<File>,
}

/// Opens another device of the same connection. The kernel fails the requests that were read from a device when that
/// device is closed, which a duplicated descriptor would prevent.
fn clone_device(device: BorrowedFd<'_>) -> io::Result<File> {
    let clone = File::options().read(true).write(true).open("/dev/fuse")?;
    // SAFETY: this request reads one 32-bit descriptor number.
    match unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE as _, &device.as_raw_fd()) } {
        0 => Ok(clone),
        _ => Err(io::Error::last_os_error()),
    }
}

impl Watchdog {
    pub fn new(lease: Duration) -> io::Result<Self> {
        let memory_file = SharedMemory::create_file()?;
        let memory = SharedMemory::map_file(&memory_file)?;
        memory.lease_nanos.store(lease.as_nanos() as u64, SeqCst);
        Ok(Self { memory, memory_file, free_slots: Mutex::default(), device: OnceLock::new() })
    }

    /// Starts the watchdog, and restarts it if it is killed. It exits after this process or the connection ends.
    pub fn start_process(&self, session_device: BorrowedFd<'_>) -> io::Result<()> {
        let device = clone_device(session_device)?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0("logmerge").arg(WATCHDOG_ARGUMENT).current_dir("/");
        command.stdin(self.memory_file.try_clone()?).stdout(self.device.get_or_init(|| device).try_clone()?);
        let parent_id = rustix::process::getpid();
        // SAFETY: the function is async-signal-safe.
        unsafe { command.pre_exec(move || process::prepare_process(parent_id)) };
        let (sender, receiver) = std::sync::mpsc::channel();
        // The watchdog takes the exit of the thread that started it for the exit of this process.
        std::thread::Builder::new().name("watchdog-parent".into()).spawn(move || {
            let run_child = |command: &mut Command| {
                let mut child = command.spawn()?;
                sender.send(Ok(())).ok();
                child.wait()
            };
            loop {
                match run_child(&mut command) {
                    Ok(status) if status.success() => return,
                    Ok(status) => tracing::warn!(%status, "the watchdog ended; restarting it"),
                    Err(error) => match sender.send(Err(error)) {
                        Ok(()) => return,
                        Err(unsent) => tracing::error!(result = ?unsent.0, "restart of the watchdog failed"),
                    },
                }
                std::thread::sleep(RESTART_DELAY);
            }
        })?;
        receiver.recv().map_err(io::Error::other)?
    }

    /// A device for notifications.
    pub fn device(&self) -> &File {
        self.device.get().expect("the watchdog starts before the first request")
    }

    pub fn allocate_slot(&self, inode: InodeNumber) -> Option<usize> {
        let add_slot = |count| (count < SLOT_COUNT).then_some(count + 1);
        let free_index = self.free_slots.lock().pop();
        let index =
            free_index.or_else(|| self.memory.used_slot_count.fetch_update(SeqCst, SeqCst, add_slot).ok())?;
        self.memory.slots[index].inode.store(inode.0, SeqCst);
        Some(index)
    }

    pub fn free_slot(&self, index: usize) {
        self.memory.slots[index].inode.store(0, Release);
        self.free_slots.lock().push(index);
    }

    pub fn add_reader(&self, index: usize) {
        self.memory.slots[index].reader_count.fetch_add(1, SeqCst);
    }

    pub fn remove_reader(&self, index: usize) {
        self.memory.slots[index].reader_count.fetch_sub(1, SeqCst);
    }

    /// Takes effect after the next [`Self::wait_until_idle`].
    pub fn set_has_writer(&self, index: usize, has_writer: bool) {
        self.memory.slots[index].has_writer.store(has_writer, SeqCst);
    }

    /// Changes whenever the watchdog may have made sizes unbounded.
    pub fn get_phase(&self) -> u64 {
        self.memory.phase.load(SeqCst)
    }

    /// See [`memory::SharedState::get_reply_error`].
    pub fn get_reply_error(&self, phase: u64) -> &AtomicU32 {
        self.memory.get_reply_error(phase)
    }

    /// Waits for at most one lease, since the watchdog may have been stopped or killed during an invalidation.
    pub async fn wait_until_idle(&self) {
        let mut start_time = None;
        while !self.get_phase().is_multiple_of(2)
            && start_time.get_or_insert_with(std::time::Instant::now).elapsed() < self.memory.get_lease()
        {
            Box::pin(sleep(POLL_INTERVAL)).await;
        }
    }
}

impl MountState {
    /// Publishes the end of the lease. After each expiry, restores the sizes of the open files.
    pub async fn publish_lease(self: Arc<Self>) {
        let (mut handled_phase, mut _restoration) = (0, None);
        loop {
            self.watchdog
                .memory
                .expiry_nanos
                .store(self.file_system.get_lease_expiry().as_nanos() as u64, SeqCst);
            sleep(self.file_system.environment().settings.lease / PUBLICATIONS_PER_LEASE).await;
            let phase = self.watchdog.get_phase();
            if std::mem::replace(&mut handled_phase, phase) != phase {
                _restoration =
                    Some(AbortOnDropHandle::new(tokio::spawn(self.create_context().restore_sizes())));
            }
        }
    }
}
