//! A second process that keeps the kernel from serving open files past the lease (I10).
//!
//! Mappings and `splice` read cached pages and sizes without a request, and a stopped or dead mount process cannot
//! invalidate them. So it publishes the **expiry** of its lease, and the inodes that are open for reading, in shared
//! memory. The expiry precedes the end of the granted lease by a **margin**. Within that margin the watchdog:
//!
//! 1. Cancels the replies that the mount process has prepared and that would make the kernel's copy outdated, and ends the [TTLs](ttls).
//! 2. Drops the pages. If that needs replies, it resumes a stopped mount process, and kills one that it cannot resume.
//! 3. Makes the sizes unbounded, so that every access needs a request.
//!
//! It repeats 2 and 3 when the mount process exits. If they are then known to be complete, it reports the exit, so that other
//! clients need not wait for the lease. See `journal/lease-expiry.md`.

mod abort;
mod child;
mod memory;
mod pages;
mod process;
mod spare_threads;
mod supervisor;
mod timer;
pub mod ttls;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use logmerge_fs::{FileSystem, InodeNumber};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::memory::{SLOT_COUNT, SharedMemory, read_clock};
pub use self::process::run_watchdog;
use self::timer::ExpiryTimer;
use crate::linux::notifications::is_connected;
use crate::linux::own_executable::build_own_command;
use crate::own_mount::identify_file;

/// An argument with which [`mount`](crate::mount) runs the current executable, which must then call [`run_watchdog`].
pub const WATCHDOG_ARGUMENT: &str = "mount-watchdog";
const MARGINS_PER_LEASE: u32 = 4;
/// How often each process reads the other's state after the expiry.
const POLLS_PER_LEASE: u32 = 200;
/// `_IOR(229, 0, uint32_t)`
const FUSE_DEV_IOC_CLONE: rustix::ioctl::Opcode = rustix::ioctl::opcode::read::<u32>(229, 0);

pub struct Watchdog {
    pub memory: SharedMemory,
    memory_file: File,
    /// See [`pin_mount_namespace`].
    namespace_descriptor: RawFd,
    free_slots: Mutex<Vec<usize>>,
    device: OnceLock<File>,
    /// Identifies the connection, whose number the kernel reuses after the unmount.
    abort_file: OnceLock<File>,
    start_event: OnceLock<()>,
    pub is_expired: watch::Sender<bool>,
    /// Cancelled if the watchdog cannot be restarted.
    pub failure: CancellationToken,
}

/// Keeps a file among those that the watchdog invalidates.
pub struct WatchedFile {
    watchdog: Arc<Watchdog>,
    slot_index: usize,
}

impl logmerge_adapter::port::WatchedFile for WatchedFile {
    fn mark_pages_cached(&self, is_modifiable: bool) {
        let slot = &self.watchdog.memory.slots[self.slot_index];
        slot.has_modifiable_pages.fetch_or(is_modifiable, SeqCst);
        slot.has_pages.store(true, SeqCst);
    }
}

impl Drop for WatchedFile {
    fn drop(&mut self) {
        self.watchdog.memory.slots[self.slot_index].inode.store(0, Release);
        self.watchdog.free_slots.lock().push(self.slot_index);
    }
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

/// Returns a descriptor of the mount namespace. Every process that has a device must keep one open until it exits.
///
/// An exiting process leaves its namespace before the kernel releases its files. The last one would thus unmount the file system
/// with its device still open, and wait forever for the reply to DESTROY. The descriptor defers that unmount until all files are released.
fn pin_mount_namespace() -> io::Result<RawFd> {
    File::open("/proc/self/ns/mnt").map(IntoRawFd::into_raw_fd)
}

impl Watchdog {
    /// Call it before mounting.
    pub fn new(lease: Duration) -> io::Result<Self> {
        let memory_file = SharedMemory::create_file()?;
        let memory = SharedMemory::map_file(&memory_file)?;
        memory.lease_nanos.store(lease.as_nanos() as u64, SeqCst);
        memory.mount_process_id.store(rustix::process::getpid().as_raw_pid(), SeqCst);
        let (free_slots, device, abort_file, is_expired, failure) = Default::default();
        let namespace_descriptor = pin_mount_namespace()?;
        Ok(Self {
            memory,
            memory_file,
            namespace_descriptor,
            free_slots,
            device,
            abort_file,
            start_event: OnceLock::new(),
            is_expired,
            failure,
        })
    }

    /// Returns the command for [`Self::start_process`].
    /// `backing_device` is the device number of the loop device's backing file, if this process serves that.
    pub fn prepare_command(
        self: &Arc<Self>,
        session_device: BorrowedFd<'_>,
        mount_point: &Path,
        backing_device: Option<(u32, u32)>,
    ) -> io::Result<Command> {
        let backing_abort_file = backing_device.map(abort::open_abort_file).transpose()?;
        let backing_abort_descriptor = backing_abort_file.map_or(-1, IntoRawFd::into_raw_fd);
        self.memory.backing_abort_descriptor.store(backing_abort_descriptor, SeqCst);
        let ((major, minor), _) =
            identify_file(rustix::fs::CWD, mount_point).ok_or(io::ErrorKind::NotConnected)?;
        self.memory.device[0].store(major, SeqCst);
        self.memory.device[1].store(minor, SeqCst);
        abort::start_abort_process(&self.memory, self.memory_file.try_clone()?)?;
        let abort_file = abort::open_abort_file(self.memory.get_device())?;
        self.abort_file.get_or_init(|| abort_file);
        let device = clone_device(session_device)?;
        let mut command = build_own_command();
        command.arg0("logmerge").arg(WATCHDOG_ARGUMENT);
        command.stdin(self.memory_file.try_clone()?).stdout(self.device.get_or_init(|| device).try_clone()?);
        let (parent_id, watchdog) = (rustix::process::getpid(), self.clone());
        // SAFETY: the closure is async-signal-safe.
        unsafe {
            command.pre_exec(move || {
                watchdog.memory.watchdog_process_id.store(rustix::process::getpid().as_raw_pid(), SeqCst);
                // Clears `FD_CLOEXEC`.
                libc::fcntl(watchdog.namespace_descriptor, libc::F_SETFD, 0);
                libc::fcntl(backing_abort_descriptor, libc::F_SETFD, 0);
                process::prepare_process(parent_id)
            })
        };
        Ok(command)
    }

    /// Starts the watchdog, and restarts it if it is killed. It exits after this process or the connection ends.
    ///
    /// This process must have no descriptor of the mount. A killed thread could otherwise wait for the reply to DESTROY, while
    /// the watchdog keeps the connection and waits for the exit of that thread.
    pub fn start_process(&self, command: Command) -> io::Result<()> {
        supervisor::start_supervisor(command, self.memory.get_lease(), self.failure.clone())?;
        self.start_event.get_or_init(|| ());
        Ok(())
    }

    pub fn has_started(&self) -> bool {
        self.start_event.get().is_some()
    }

    /// Blocks until [`Self::start_process`] has succeeded.
    pub fn wait_until_started(&self) {
        self.start_event.wait();
    }

    /// A device for notifications.
    pub fn device(&self) -> &File {
        self.device.get().expect("the watchdog starts before the first request")
    }

    /// Whether the connection has ended although the file system still exists, as after `umount -f` with open files.
    pub fn is_connection_aborted(&self) -> bool {
        let Some(first_file) = self.abort_file.get() else { return false };
        let get_inode = |file: &File| file.metadata().ok().map(|metadata| metadata.ino());
        !is_connected(self.device().as_fd())
            && abort::open_abort_file(self.memory.get_device())
                .is_ok_and(|file| get_inode(&file) == get_inode(first_file))
    }

    /// Returns `None` if every slot is in use.
    pub fn watch_file(self: &Arc<Self>, inode: InodeNumber) -> Option<WatchedFile> {
        let add_slot = |count| (count < SLOT_COUNT).then_some(count + 1);
        let free_index = self.free_slots.lock().pop();
        let slot_index =
            free_index.or_else(|| self.memory.used_slot_count.fetch_update(SeqCst, SeqCst, add_slot).ok())?;
        let slot = &self.memory.slots[slot_index];
        slot.has_pages.store(false, Release);
        slot.has_modifiable_pages.store(false, Release);
        slot.inode.store(inode.0, SeqCst);
        Some(WatchedFile { watchdog: self.clone(), slot_index })
    }

    fn update_expiry_state(&self) {
        self.is_expired.send_if_modified(|is_expired| {
            std::mem::replace(is_expired, self.memory.has_expired()) != *is_expired
        });
    }

    /// Changes whenever the watchdog may have made sizes unbounded.
    pub fn get_phase(&self) -> u64 {
        self.memory.phase.load(SeqCst)
    }

    /// Publishes each expiry before the client relies on it. The task calls `handle_outage` after each run of the watchdog, and
    /// after each fence.
    pub fn publish_lease(
        self: &Arc<Self>,
        file_system: FileSystem,
        handle_outage: impl Fn() -> AbortOnDropHandle<()> + Send + 'static,
    ) -> io::Result<AbortOnDropHandle<()>> {
        let (watchdog, lease) = (self.clone(), self.memory.get_lease());
        file_system.set_lease_observer(lease / MARGINS_PER_LEASE, move |expiry| {
            // The watchdog runs once for each value, and each fence reports 0.
            watchdog.memory.expiry_nanos.store(expiry.max(read_clock()).as_nanos() as u64, SeqCst);
            watchdog.update_expiry_state();
        });
        let (watchdog, timer) = (self.clone(), ExpiryTimer::new()?);
        Ok(AbortOnDropHandle::new(tokio::spawn(async move {
            let (mut handled_counts, mut _handler) = ((0, 0), None);
            loop {
                if let Some(registration) = file_system.get_registration() {
                    watchdog.memory.set_registration(registration);
                }
                let _ = tokio::time::timeout(lease / 20, timer.wait_for_expiry(&watchdog.memory)).await;
                watchdog.update_expiry_state();
                let counts @ (phase, _) = (watchdog.get_phase(), file_system.fence_count());
                watchdog.memory.acknowledged_phase.store(phase, SeqCst);
                if std::mem::replace(&mut handled_counts, counts) != counts {
                    _handler = Some(handle_outage());
                }
                sleep(lease / POLLS_PER_LEASE).await;
            }
        })))
    }
}
