//! Requests for inodes that were deleted after the kernel looked them up.
//!
//! `ESTALE` makes the kernel repeat the system call, exactly once. So a thread that was sent `ESTALE` is marked as
//! retrying, and each of its lookups then keeps the inode that it finds open. If another node replaces the name
//! again, that inode becomes an orphan instead of being deleted, and the retry succeeds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logmerge_fs::{Attributes, File, FileType, InodeNumber};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::moved_directories::insert_transient;

/// Limit of each table (I12).
const MAX_ENTRY_COUNT: usize = 1 << 16;

struct Retry {
    pinned_file: Option<File>,
    _expiry_task: AbortOnDropHandle<()>,
}

/// The retrying threads. A retry ends when its thread opens a file, or after a timeout, since the end of other
/// system calls cannot be observed.
#[derive(Default)]
pub struct Retries {
    is_active: AtomicBool,
    by_thread: Mutex<HashMap<u32, Retry>>,
    /// The directories that were looked up during a retry. They cannot be kept open, and any thread's lookup can cache a name.
    directories: Mutex<HashMap<InodeNumber, Attributes>>,
}

impl Retries {
    pub fn is_retrying(&self, thread_id: u32) -> bool {
        self.is_active.load(Ordering::Acquire) && self.by_thread.lock().contains_key(&thread_id)
    }

    /// Starts or prolongs the thread's retry, and returns whether it is new.
    pub fn start_retry(self: &Arc<Self>, thread_id: u32, timeout: Duration) -> bool {
        let mut by_thread = self.by_thread.lock();
        if by_thread.len() >= MAX_ENTRY_COUNT {
            return true;
        }
        let retries = Arc::downgrade(self);
        let expiry_task = AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(timeout).await;
            if let Some(retries) = retries.upgrade() {
                retries.finish_retry(thread_id);
            }
        }));
        self.is_active.store(true, Ordering::Release);
        by_thread.insert(thread_id, Retry { pinned_file: None, _expiry_task: expiry_task }).is_none()
    }

    /// A system call uses only the last non-directory that it looked up, so one pin per thread is enough.
    pub fn pin_file(&self, thread_id: u32, file: File) {
        if let Some(retry) = self.by_thread.lock().get_mut(&thread_id) {
            retry.pinned_file = Some(file);
        }
    }

    pub fn record_directory(&self, attributes: &Attributes) {
        if attributes.file_type == FileType::Directory && self.is_active.load(Ordering::Acquire) {
            insert_transient(
                &mut self.directories.lock(),
                attributes.inode,
                Attributes { link_count: 0, ..*attributes },
            );
        }
    }

    pub fn get_directory(&self, inode: InodeNumber) -> Option<Attributes> {
        self.directories.lock().get(&inode).copied()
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
