//! A second process that keeps the kernel from serving open files past the lease (I10).
//!
//! Mappings and `splice` read cached pages and sizes without a request, and a stopped or dead mount process cannot
//! invalidate them. So it publishes the **expiry** of its lease, and the inodes that are open for reading, in shared
//! memory. The expiry precedes the end of the granted lease by a **margin**. Within that margin the watchdog:
//!
//! 1. Cancels the replies that the mount process has prepared and that would make the kernel's copy outdated.
//! 2. Drops the pages. If that needs replies, it resumes a stopped mount process, and kills one that it cannot resume.
//! 3. Locks the inodes that are also open for writing.
//! 4. Makes the sizes unbounded, so that every access needs a request.
//!
//! It repeats 2 and 4 when the mount process exits. See `journal/lease-expiry.md`.

mod inode_locks;
mod memory;
mod pages;
mod process;
mod recovery;
mod supervisor;
mod timer;

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use self::inode_locks::{LOCK_XATTR_NAME, hold_inode_lock};
use self::memory::{SLOT_COUNT, SharedMemory};
pub use self::process::run_watchdog;
use self::timer::{ExpiryTimer, read_clock};
use crate::dispatch::MountState;
use crate::linux::notifications::POLL_INTERVAL;
use crate::own_mount::identify_file;

/// The only argument with which [`mount`](crate::mount) runs the current executable, which must then call [`run_watchdog`].
pub const WATCHDOG_ARGUMENT: &str = "mount-watchdog";
const MARGINS_PER_LEASE: u32 = 4;
/// How often each process reads the other's state after the expiry.
const POLLS_PER_LEASE: u32 = 200;
/// `_IOR(229, 0, uint32_t)`
const FUSE_DEV_IOC_CLONE: rustix::ioctl::Opcode = rustix::ioctl::opcode::read::<u32>(229, 0);

pub struct Watchdog {
    pub memory: SharedMemory,
    memory_file: File,
    free_slots: Mutex<Vec<usize>>,
    device: OnceLock<File>,
    is_expired: watch::Sender<bool>,
    /// The last phase after which every size has been restored.
    restored_phase: AtomicU64,
    /// The start time and result of the last [`inode_locks::list_writable_inodes`].
    writable_inodes: tokio::sync::Mutex<Option<(Instant, HashSet<InodeNumber>)>>,
    /// Cancelled if the watchdog cannot be restarted.
    pub failure: CancellationToken,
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
        memory.mount_process_id.store(rustix::process::getpid().as_raw_pid(), SeqCst);
        let (free_slots, device, is_expired, restored_phase, writable_inodes, failure) = Default::default();
        Ok(Self {
            memory,
            memory_file,
            free_slots,
            device,
            is_expired,
            restored_phase,
            writable_inodes,
            failure,
        })
    }

    /// Starts the watchdog, and restarts it if it is killed. It exits after this process or the connection ends.
    pub fn start_process(&self, session_device: BorrowedFd<'_>, mount_point: &Path) -> io::Result<()> {
        let ((major, minor), _) =
            identify_file(rustix::fs::CWD, mount_point).ok_or(io::ErrorKind::NotConnected)?;
        self.memory.device[0].store(major, SeqCst);
        self.memory.device[1].store(minor, SeqCst);
        let device = clone_device(session_device)?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0("logmerge").arg(WATCHDOG_ARGUMENT).current_dir("/");
        command.stdin(self.memory_file.try_clone()?).stdout(self.device.get_or_init(|| device).try_clone()?);
        let parent_id = rustix::process::getpid();
        // SAFETY: the function is async-signal-safe.
        unsafe { command.pre_exec(move || process::prepare_process(parent_id)) };
        supervisor::start_supervisor(command, self.memory.get_lease(), self.failure.clone())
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
        self.memory.slots[index].has_pages.store(false, Release);
        self.memory.slots[index].has_modifiable_pages.store(false, Release);
        self.memory.slots[index].inode.store(inode.0, SeqCst);
        Some(index)
    }

    pub fn free_slot(&self, index: usize) {
        self.memory.slots[index].inode.store(0, Release);
        self.free_slots.lock().push(index);
    }

    pub fn set_size(&self, index: usize, size_bytes: u64) {
        self.memory.slots[index].low_size_bits.store(size_bytes as u32, Release);
    }

    pub fn add_reader(&self, index: usize) {
        self.memory.slots[index].reader_count.fetch_add(1, SeqCst);
    }

    pub fn remove_reader(&self, index: usize) {
        self.memory.slots[index].reader_count.fetch_sub(1, SeqCst);
    }

    /// Takes effect after the next [`Self::wait_until_idle`].
    pub fn set_writers(&self, index: usize, has_writer: bool, has_appender: bool) {
        self.memory.slots[index].has_appender.store(has_appender, Release);
        self.memory.slots[index].has_writer.store(has_writer, SeqCst);
    }

    /// Called before the reply after which the kernel may have pages.
    pub fn mark_pages_cached(&self, index: usize, is_modifiable: bool) {
        self.memory.slots[index].has_modifiable_pages.fetch_or(is_modifiable, SeqCst);
        self.memory.slots[index].has_pages.store(true, SeqCst);
    }

    /// Drops `future`, and returns `None`, if the lease is expired while it waits.
    pub async fn run_until_expiry<F: Future>(&self, future: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = async { _ = self.is_expired.subscribe().wait_for(|is_expired| *is_expired).await } => None,
        }
    }

    pub async fn wait_for_lease(&self) {
        let _ = self.is_expired.subscribe().wait_for(|is_expired| !is_expired).await;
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

    /// See [`memory::SharedState::get_reply_error`].
    pub fn get_reply_error(&self, phase: u64) -> &AtomicU32 {
        self.memory.get_reply_error(phase)
    }

    /// Waits for at most one lease, since the watchdog may have been stopped or killed during an invalidation.
    pub async fn wait_until_idle(&self) {
        let mut start_time = None;
        while !self.get_phase().is_multiple_of(2)
            && start_time.get_or_insert_with(Instant::now).elapsed() < self.memory.get_lease()
        {
            Box::pin(sleep(POLL_INTERVAL)).await;
        }
    }
}

impl MountState {
    /// Publishes each expiry before the client relies on it. The task restores the sizes after each run of the watchdog.
    pub fn publish_lease(self: &Arc<Self>) -> io::Result<AbortOnDropHandle<()>> {
        let (watchdog, lease) = (self.watchdog.clone(), self.watchdog.memory.get_lease());
        self.file_system.set_lease_observer(lease / MARGINS_PER_LEASE, move |expiry| {
            // The watchdog runs once for each value, and each fence reports 0.
            watchdog.memory.expiry_nanos.store(expiry.max(read_clock()).as_nanos() as u64, SeqCst);
            watchdog.update_expiry_state();
        });
        Ok(AbortOnDropHandle::new(tokio::spawn(self.clone().follow_watchdog(ExpiryTimer::new()?))))
    }

    async fn follow_watchdog(self: Arc<Self>, timer: ExpiryTimer) {
        let (watchdog, lease) = (&self.watchdog, self.watchdog.memory.get_lease());
        let (mut handled_counts, mut _restoration) = ((0, 0), None);
        loop {
            let _ = tokio::time::timeout(lease / 20, timer.wait_for_expiry(&watchdog.memory)).await;
            watchdog.update_expiry_state();
            let counts @ (phase, _) = (watchdog.get_phase(), self.file_system.fence_count());
            watchdog.memory.acknowledged_phase.store(phase, SeqCst);
            if std::mem::replace(&mut handled_counts, counts) != counts {
                _restoration = Some(AbortOnDropHandle::new(tokio::spawn(self.clone().restore_sizes(phase))));
            }
            sleep(lease / POLLS_PER_LEASE).await;
        }
    }
}
