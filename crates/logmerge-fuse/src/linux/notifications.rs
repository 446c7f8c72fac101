//! Notifications about an inode, written to a `/dev/fuse` descriptor without a `fuser` session.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use logmerge_adapter::port::POLL_INTERVAL;
use logmerge_fs::InodeNumber;

use crate::linux::blocking::spawn_unqueued;
use crate::linux::process::{Sleep, identify_sleep};

const FUSE_NOTIFY_INVAL_INODE: u32 = 2;
const FUSE_NOTIFY_STORE: u32 = 4;
/// Consecutive polls that must find a thread in one uninterruptible sleep, unless that is known to be for a page.
const BLOCKED_POLL_COUNT: u32 = 20;

/// Until this returns `false`, no other file system can have the mount's device number.
pub fn is_connected(device: BorrowedFd<'_>) -> bool {
    // With no events requested, only the end of the connection is reported.
    let mut entry = libc::pollfd { fd: device.as_raw_fd(), events: 0, revents: 0 };
    // SAFETY: the pointer is to one valid entry.
    unsafe { libc::poll(&mut entry, 1, 0) <= 0 }
}

/// The message ends with `unreadable_bytes` at the null address. Returns whether the kernel has accepted it.
fn send_notification(
    device: BorrowedFd<'_>,
    code: u32,
    arguments: [[u8; 8]; 3],
    unreadable_bytes: usize,
) -> bool {
    // `fuse_out_header`
    let mut header = [0, code, 0, 0];
    header[0] = (size_of_val(&header) + size_of_val(&arguments) + unreadable_bytes) as u32;
    let parts = [
        libc::iovec { iov_base: header.as_ptr() as _, iov_len: size_of_val(&header) },
        libc::iovec { iov_base: arguments.as_ptr() as _, iov_len: size_of_val(&arguments) },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: unreadable_bytes },
    ];
    // SAFETY: the kernel only reads `parts`, and reports an invalid address as `EFAULT`.
    if unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), parts.len() as _) } < 0 {
        let error = io::Error::last_os_error();
        // `ENOENT` means that the kernel has no such inode. After the end of the connection, the errno depends on the kernel.
        if !matches!(error.raw_os_error(), Some(libc::EFAULT | libc::ENOENT)) && is_connected(device) {
            tracing::warn!(code, %error, "notification failed");
        }
        return false;
    }
    true
}

/// Writes back and drops pages, and waits for each locked one. A `length` of 0 extends to the end of the file.
pub fn drop_pages(device: BorrowedFd<'_>, inode: InodeNumber, offset: u64, length: u64) {
    send_notification(device, FUSE_NOTIFY_INVAL_INODE, [inode.0, offset, length].map(u64::to_ne_bytes), 0);
}

/// Returns whether the kernel has the inode.
pub fn invalidate_attributes(device: BorrowedFd<'_>, inode: InodeNumber) -> bool {
    // A negative offset drops no page.
    send_notification(device, FUSE_NOTIFY_INVAL_INODE, [inode.0, u64::MAX, 0].map(u64::to_ne_bytes), 0)
}

/// See [`logmerge_adapter::port::Notifier::raise_size`].
pub fn raise_size(device: BorrowedFd<'_>, inode: InodeNumber, size_bytes: u64) {
    invalidate_attributes(device, inode);
    // A store of no bytes leaves the size alone. The kernel sets the size before it copies the byte, so the failed copy
    // changes no page.
    let mut arguments = [inode.0, size_bytes - 1, 0].map(u64::to_ne_bytes);
    arguments[2][..size_of::<u32>()].copy_from_slice(&1u32.to_ne_bytes());
    send_notification(device, FUSE_NOTIFY_STORE, arguments, 1);
    // The store has allocated an empty page.
    drop_pages(device, inode, size_bytes - 1, 1);
}

/// Finds out whether a notification is waiting for a page.
#[derive(Default)]
pub struct BlockingDetector {
    last_sleep: Option<Sleep>,
    poll_count: u32,
}

impl BlockingDetector {
    /// Call it at each [`POLL_INTERVAL`].
    pub fn is_blocked(&mut self, thread_id: u32) -> bool {
        let sleep = identify_sleep(thread_id);
        let is_same_sleep = std::mem::replace(&mut self.last_sleep, sleep) == sleep && sleep.is_some();
        self.poll_count = if is_same_sleep { self.poll_count + 1 } else { 0 };
        is_same_sleep && (sleep == Some(Sleep::ForPage) || self.poll_count >= BLOCKED_POLL_COUNT)
    }
}

/// Calls `notify` on another thread. Returns when it has finished or waits for a page, which may be locked by a request that
/// waits for the caller.
pub async fn run_until_blocked(notify: impl FnOnce() + Send + 'static) {
    let (thread_id, mut detector) = (Arc::new(AtomicU32::new(0)), BlockingDetector::default());
    let published_id = thread_id.clone();
    let mut task = spawn_unqueued(move || {
        published_id.store(rustix::thread::gettid().as_raw_pid() as u32, Ordering::Release);
        notify();
    });
    while tokio::time::timeout(POLL_INTERVAL, &mut task).await.is_err()
        && !detector.is_blocked(thread_id.load(Ordering::Acquire))
    {}
}
