//! Requests for inodes that were deleted after the kernel looked them up.
//!
//! `ESTALE` makes the kernel repeat the system call, exactly once. So a thread that was sent `ESTALE` is marked as
//! retrying, and each of its lookups then keeps the inode that it finds open. If another node replaces the name
//! again, that inode becomes an orphan instead of being deleted, and the retry succeeds. A directory cannot be kept
//! open, so the lookup takes a snapshot of it, which answers the retry if the directory is removed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logmerge_fs::{Attributes, File, FileType, InodeNumber, InodePin, Xattrs};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// Limit of each table (I12).
const MAX_ENTRY_COUNT: usize = 1 << 16;

/// The kernel checks a directory directly after its lookup, except for the two parents and two children of a `rename`.
const MAX_SNAPSHOT_COUNT: usize = 64;

/// What the lookups since a thread's last `ESTALE` have found. A system call uses only the last inode, apart from permission checks.
#[derive(Default)]
struct Pins {
    file: Option<File>,
    /// The most recent lookup is first.
    directories: VecDeque<Attributes>,
    directory_xattrs: Option<(InodeNumber, Xattrs)>,
}

struct Retry {
    pins: Pins,
    /// How many further `ESTALE` replies may belong to the first attempt of a system call.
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

    /// Returns the errno for a request on a deleted inode. Two failures without a lookup between them concern a working
    /// directory or a descriptor, and the kernel would pass the second `ESTALE` on. After a lookup the retry cannot fail, so the
    /// request belongs to a later system call.
    pub fn handle_stale_error(self: &Arc<Self>, thread_id: u32, timeout: Duration) -> i32 {
        let allowed_error_count =
            self.by_thread.lock().get(&thread_id).map_or(1, |retry| retry.allowed_error_count);
        let (errno, remaining_count) = match allowed_error_count {
            // This ends the system call.
            0 => (libc::ENOENT, 1),
            count => (libc::ESTALE, count - 1),
        };
        self.start_retry(thread_id, timeout, remaining_count);
        errno
    }

    /// Called before an `ESTALE` that the kernel may ignore, so that the thread's next request can return `ESTALE` too.
    pub fn allow_ignored_error(self: &Arc<Self>, thread_id: u32, timeout: Duration) {
        self.start_retry(thread_id, timeout, 2);
    }

    fn start_retry(self: &Arc<Self>, thread_id: u32, timeout: Duration, allowed_error_count: u8) {
        let mut by_thread = self.by_thread.lock();
        if by_thread.len() >= MAX_ENTRY_COUNT {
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
            Retry { pins: Pins::default(), allowed_error_count, _expiry_task: expiry_task },
        );
    }

    pub fn pin_inode(&self, thread_id: u32, attributes: &Attributes, pin: InodePin) {
        let mut by_thread = self.by_thread.lock();
        let Some(Retry { pins, allowed_error_count, .. }) = by_thread.get_mut(&thread_id) else { return };
        *allowed_error_count = 1;
        match pin {
            InodePin::File(file) => pins.file = Some(file),
            InodePin::Directory(xattrs) => {
                pins.directories.truncate(MAX_SNAPSHOT_COUNT - 1);
                pins.directories.push_front(Attributes { link_count: 0, ..*attributes });
                pins.directory_xattrs = Some((attributes.inode, xattrs));
            }
        }
    }

    /// Discards the snapshot that the thread's own change to `inode` has outdated.
    pub fn discard_snapshot(&self, thread_id: u32, inode: InodeNumber) {
        if self.is_active.load(Ordering::Acquire)
            && let Some(Retry { pins, .. }) = self.by_thread.lock().get_mut(&thread_id)
        {
            pins.directories.retain(|directory| directory.inode != inode);
            pins.directory_xattrs.take_if(|(directory, _)| *directory == inode);
        }
    }

    pub fn get_directory(&self, thread_id: u32, inode: InodeNumber) -> Option<Attributes> {
        self.by_thread
            .lock()
            .get(&thread_id)?
            .pins
            .directories
            .iter()
            .find(|directory| directory.inode == inode)
            .copied()
    }

    pub fn get_directory_xattrs(&self, thread_id: u32, inode: InodeNumber) -> Option<Xattrs> {
        let by_thread = self.by_thread.lock();
        let (directory, xattrs) = by_thread.get(&thread_id)?.pins.directory_xattrs.as_ref()?;
        (*directory == inode).then(|| xattrs.clone())
    }

    pub fn finish_retry(&self, thread_id: u32) {
        if self.is_active.load(Ordering::Acquire) {
            let mut by_thread = self.by_thread.lock();
            by_thread.remove(&thread_id);
            self.is_active.store(!by_thread.is_empty(), Ordering::Release);
        }
    }
}

/// The last known attributes of inodes that a process can hold without an OPEN request: FIFOs, sockets, devices
/// and working directories. They answer `fstat` after the inode is deleted, until the kernel forgets it.
#[derive(Default)]
pub struct RetainedAttributes(Mutex<HashMap<InodeNumber, Attributes>>);

impl RetainedAttributes {
    pub fn record_attributes(&self, attributes: &Attributes) {
        let is_needed = match attributes.file_type {
            FileType::Regular | FileType::Symlink => false,
            FileType::Directory => attributes.link_count == 0,
            _ => true,
        };
        if is_needed {
            let mut by_inode = self.0.lock();
            if by_inode.len() < MAX_ENTRY_COUNT {
                by_inode.insert(attributes.inode, Attributes { link_count: 0, ..*attributes });
            }
        }
    }

    pub fn get_attributes(&self, inode: InodeNumber) -> Option<Attributes> {
        self.0.lock().get(&inode).copied()
    }

    pub fn list_fifos(&self) -> Vec<InodeNumber> {
        let by_inode = self.0.lock();
        by_inode
            .values()
            .filter(|attributes| attributes.file_type == FileType::Fifo)
            .map(|fifo| fifo.inode)
            .collect()
    }

    pub fn forget_inode(&self, inode: InodeNumber) {
        self.0.lock().remove(&inode);
    }
}
