//! Requests for inodes that were deleted after the kernel looked them up.
//!
//! `ESTALE` makes the kernel repeat the system call, exactly once. So a thread that was sent `ESTALE` is marked as
//! retrying, and each of its lookups then keeps the inode that it finds open. If another node replaces the name
//! again, that inode becomes an orphan instead of being deleted, and the retry succeeds.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logmerge_fs::{Error, FileType, InodePin};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// Limits the table (I12).
const MAX_RETRY_COUNT: usize = 1 << 16;

/// The kernel checks a directory directly after its lookup, except for the two parents and two children of a `rename`.
const MAX_PINNED_DIRECTORY_COUNT: usize = 64;

/// What the lookups since a thread's last `ESTALE` have found. A system call uses only the last inode, apart from permission checks.
#[derive(Default)]
struct Pins {
    file: Option<InodePin>,
    /// The most recent lookup is first.
    directories: VecDeque<InodePin>,
}

struct Retry {
    pins: Pins,
    error: Error,
    /// How many repetitions of `error` may belong to the first attempt of a system call.
    allowed_error_count: u8,
    _expiry_task: AbortOnDropHandle<()>,
}

/// The retrying threads. A retry ends when its thread opens a file, or after a timeout, since the end of other
/// system calls cannot be observed.
#[derive(Default)]
pub struct Retries {
    is_active: AtomicBool,
    by_thread: Mutex<HashMap<u32, Retry>>,
}

impl Retries {
    pub fn is_retrying(&self, thread_id: u32) -> bool {
        self.is_active.load(Ordering::Acquire) && self.by_thread.lock().contains_key(&thread_id)
    }

    /// Whether the last `ESTALE` of `thread_id` was for `error`.
    pub fn is_retrying_after(&self, thread_id: u32, error: &Error) -> bool {
        self.by_thread.lock().get(&thread_id).is_some_and(|retry| retry.error == *error)
    }

    /// Returns the errno for a request on a deleted inode. Two failures on one inode without a lookup between them concern a
    /// working directory or a descriptor, and the kernel would pass the second `ESTALE` on. After a lookup the retry cannot fail,
    /// so the request belongs to a later system call.
    pub fn handle_stale_error(self: &Arc<Self>, thread_id: u32, error: &Error, timeout: Duration) -> i32 {
        let allowed_error_count = (self.by_thread.lock().get(&thread_id))
            .filter(|retry| retry.error == *error)
            .map_or(1, |retry| retry.allowed_error_count);
        let (errno, remaining_count) = match allowed_error_count {
            // This ends the system call.
            0 => (libc::ENOENT, 1),
            count => (libc::ESTALE, count - 1),
        };
        self.start_retry(thread_id, error, timeout, remaining_count);
        errno
    }

    /// Called before an `ESTALE` that the kernel may ignore, so that the thread's next request can return `ESTALE` too.
    pub fn allow_ignored_error(self: &Arc<Self>, thread_id: u32, error: &Error, timeout: Duration) {
        self.start_retry(thread_id, error, timeout, 2);
    }

    fn start_retry(
        self: &Arc<Self>,
        thread_id: u32,
        error: &Error,
        timeout: Duration,
        allowed_error_count: u8,
    ) {
        let mut by_thread = self.by_thread.lock();
        if by_thread.len() >= MAX_RETRY_COUNT {
            return;
        }
        let retries = Arc::downgrade(self);
        let expiry_task = AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(timeout).await;
            if let Some(retries) = retries.upgrade() {
                retries.finish_retry(thread_id);
            }
        }));
        self.is_active.store(true, Ordering::Release);
        by_thread.insert(
            thread_id,
            Retry {
                pins: Pins::default(),
                error: error.clone(),
                allowed_error_count,
                _expiry_task: expiry_task,
            },
        );
    }

    pub fn pin_inode(&self, thread_id: u32, file_type: FileType, pin: InodePin) {
        let mut by_thread = self.by_thread.lock();
        let Some(Retry { pins, allowed_error_count, .. }) = by_thread.get_mut(&thread_id) else { return };
        *allowed_error_count = 1;
        if file_type == FileType::Directory {
            pins.directories.truncate(MAX_PINNED_DIRECTORY_COUNT - 1);
            pins.directories.push_front(pin);
        } else {
            pins.file = Some(pin);
        }
    }

    /// Does nothing if the thread has been sent another error since `error`.
    pub fn finish_retry_of(&self, thread_id: u32, error: &Error) {
        self.by_thread.lock().retain(|id, retry| *id != thread_id || retry.error != *error);
    }

    pub fn finish_retry(&self, thread_id: u32) {
        if self.is_active.load(Ordering::Acquire) {
            let mut by_thread = self.by_thread.lock();
            by_thread.remove(&thread_id);
            self.is_active.store(!by_thread.is_empty(), Ordering::Release);
        }
    }
}
