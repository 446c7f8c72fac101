//! The system calls that an own thread makes on a descriptor of one inode.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use logmerge_adapter::port::InodeUse;
use logmerge_fs::InodeNumber;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Statx, StatxFlags};
use tokio::time::timeout;

use super::{OwnMount, identify_file};

const REQUESTS_PER_ATTEMPT: usize = 4;
/// Each read of `/proc/locks` can wait for an RCU grace period.
const LEASE_LIST_TTL: Duration = Duration::from_millis(250);

/// `sync_flag` chooses between a request and the kernel's copy.
fn read_status(descriptor: BorrowedFd<'_>, sync_flag: AtFlags, fields: StatxFlags) -> io::Result<Statx> {
    Ok(rustix::fs::statx(descriptor, "", AtFlags::EMPTY_PATH | sync_flag, fields)?)
}

pub fn read_size(descriptor: BorrowedFd<'_>, sync_flag: AtFlags) -> io::Result<u64> {
    Ok(read_status(descriptor, sync_flag, StatxFlags::SIZE)?.stx_size)
}

pub fn get_reopening_path(descriptor: BorrowedFd<'_>) -> String {
    format!("/proc/thread-self/fd/{}", descriptor.as_raw_fd())
}

/// Requests the attributes until the kernel has applied them. Returns its size.
pub fn request_size(descriptor: BorrowedFd<'_>) -> io::Result<u64> {
    for _ in 0..REQUESTS_PER_ATTEMPT {
        if read_size(descriptor, AtFlags::STATX_FORCE_SYNC)?
            == read_size(descriptor, AtFlags::STATX_DONT_SYNC)?
        {
            break;
        }
    }
    read_size(descriptor, AtFlags::STATX_DONT_SYNC)
}

/// Requests the attributes of `descriptor` until the kernel's copy has the permissions of a reply.
pub fn update_permissions(descriptor: BorrowedFd<'_>, deadline: Instant) -> io::Result<()> {
    let read_permissions = |sync_flag| {
        read_status(descriptor, sync_flag, StatxFlags::BASIC_STATS)
            .map(|status| (status.stx_mode, status.stx_uid, status.stx_gid))
    };
    while read_permissions(AtFlags::STATX_FORCE_SYNC)? != read_permissions(AtFlags::STATX_DONT_SYNC)? {
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    Ok(())
}

/// Requests the attributes of `descriptor` until the kernel's link count is at least 2.
pub fn raise_link_count(descriptor: BorrowedFd<'_>, deadline: Instant) -> io::Result<()> {
    while read_status(descriptor, AtFlags::STATX_DONT_SYNC, StatxFlags::NLINK)?.stx_nlink < 2 {
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        read_status(descriptor, AtFlags::STATX_FORCE_SYNC, StatxFlags::NLINK)?;
    }
    Ok(())
}

/// Whether a process has a write lease (`F_SETLEASE`) on the file, and would get `SIGIO` if it were opened.
fn has_write_lease(descriptor: BorrowedFd<'_>) -> bool {
    static LEASES: Mutex<Option<(Instant, String)>> = Mutex::new(None);
    let Some(((major, minor), inode)) = identify_file(descriptor, "") else { return false };
    let mut leases = LEASES.lock();
    leases.take_if(|(read_time, _)| read_time.elapsed() > LEASE_LIST_TTL);
    let (_, text) = leases.get_or_insert_with(|| {
        let locks = std::fs::read_to_string("/proc/locks").unwrap_or_default();
        (
            Instant::now(),
            locks.lines().filter(|line| line.contains("LEASE") && line.contains("WRITE")).collect(),
        )
    });
    text.contains(&format!(" {major:02x}:{minor:02x}:{} ", inode.0))
}

impl OwnMount {
    pub async fn sync_pages(self: &Arc<Self>, inode: InodeNumber, open_timeout: Duration) -> io::Result<()> {
        let is_open = Arc::new(AtomicBool::new(false));
        let published_flag = is_open.clone();
        let sync_pages = move |descriptor: BorrowedFd<'_>| {
            if has_write_lease(descriptor) {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            // The thread's exit closes the file. Before Linux 5.16 that waits for the inode's lock, which a rename holds.
            let file = std::fs::File::open(get_reopening_path(descriptor))?.into_raw_fd();
            published_flag.store(true, Ordering::SeqCst);
            let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
                | libc::SYNC_FILE_RANGE_WRITE
                | libc::SYNC_FILE_RANGE_WAIT_AFTER;
            // SAFETY: the call accesses no memory.
            if unsafe { libc::sync_file_range(file, 0, 0, flags) } == 0 {
                Ok(())
            } else {
                Err(io::Error::last_os_error())
            }
        };
        let usage = InodeUse { inode, is_refresh: false };
        let mut thread = std::pin::pin!(self.use_kernel_inode(usage, 0, sync_pages));
        match timeout(open_timeout, &mut thread).await {
            Err(_) if is_open.load(Ordering::SeqCst) => thread.await,
            result => result.unwrap_or_else(|elapsed| Err(elapsed.into())),
        }
    }
}
