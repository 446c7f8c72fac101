//! Files whose size and pages the [`Kernel`](crate::Kernel) caches.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use logmerge_client::{LockMode, Operation, TransactionHandle};
use logmerge_format::InodeNumber;
use logmerge_runtime::HashMap;
use parking_lot::Mutex;

use crate::inode::Inode;
use crate::losses::HandleStatus;
use crate::{Attributes, File, FileSystem, Result, WriteMode};

/// The open handles through which a mapping can modify each inode's pages.
#[derive(Default)]
pub(crate) struct PageWriters(Mutex<HashMap<InodeNumber, Vec<Arc<HandleStatus>>>>);

fn have_all_failed(writers: &[Arc<HandleStatus>], inode: InodeNumber) -> bool {
    writers.iter().all(|writer| writer.check_usable(inode).is_err())
}

impl PageWriters {
    pub fn remove_writer(&self, inode: InodeNumber, handle: &Arc<HandleStatus>) {
        if let Entry::Occupied(mut entry) = self.0.lock().entry(inode) {
            entry.get_mut().retain(|writer| !Arc::ptr_eq(writer, handle));
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }

    /// A writeback does not show whose mapping modified the page. It is refused if that must be a failed handle, or may be
    /// one that lost an advisory lock.
    fn refuses_writebacks(&self, inode: InodeNumber) -> bool {
        self.0.lock().get(&inode).is_some_and(|writers| {
            have_all_failed(writers, inode) || writers.iter().any(|writer| writer.has_lost_lock())
        })
    }
}

impl FileSystem {
    /// Locks the open file `inode`, and calls `record_lock` before any revocation of that lock. The kernel
    /// [invalidates the file](crate::Kernel::invalidate_files) before this client has less than `mode`.
    pub async fn lock_for_kernel<T>(
        &self,
        inode: InodeNumber,
        mode: LockMode,
        record_lock: impl Fn(&Attributes) -> T,
    ) -> Result<T> {
        let lock_file = |operation: &mut Operation<'_>| {
            let attributes =
                Inode::load_open(operation, inode, mode, &HandleStatus::default())?.to_attributes();
            operation.lock_for_listener(inode, mode)?;
            Ok(record_lock(&attributes))
        };
        self.run(lock_file).await
    }

    /// Keeps a slow [`Kernel::invalidate_files`](crate::Kernel::invalidate_files) from causing a fence.
    pub fn report_invalidation_progress(&self) {
        self.shared.client.report_invalidation_progress();
    }

    /// This client's lock of `inode`, which it may release at any time.
    pub fn get_lock_mode(&self, inode: InodeNumber) -> Option<LockMode> {
        self.shared.client.get_lock_mode(inode)
    }
}

impl File {
    /// Reports, as after a fence, that writebacks through `files` were discarded. They are handles of one inode.
    pub fn record_lost_writes(files: impl Iterator<Item = Self>) {
        if let Some(file) = files.inspect(|file| file.description.status.mark_failed()).last() {
            file.description.shared.losses.record_change(
                TransactionHandle::create_lost(),
                0,
                || None,
                &[file.inode()],
            );
        }
    }

    /// Fails the handle if `mode` is a writeback that a fence has invalidated.
    pub(crate) fn check_writeback(&self, mode: WriteMode) -> Result<()> {
        let WriteMode::Writeback { fence_count, .. } = mode else { return Ok(()) };
        if fence_count == self.to_file_system().fence_count()
            && (fence_count == 0 || !self.description.shared.page_writers.refuses_writebacks(self.inode()))
        {
            return Ok(());
        }
        Self::record_lost_writes(std::iter::once(self.clone()));
        self.check_usable()
    }

    /// Whether the file has [page writers](Self::allow_page_writes) on this client, and all of them have failed.
    pub fn has_only_failed_page_writers(&self) -> bool {
        let writers = self.description.shared.page_writers.0.lock();
        writers.get(&self.inode()).is_some_and(|writers| have_all_failed(writers, self.inode()))
    }

    /// Declares that cached pages may be modified through this handle.
    pub fn allow_page_writes(&self) {
        if !self.description.is_page_writer.swap(true, Ordering::Relaxed) {
            let mut writers = self.description.shared.page_writers.0.lock();
            writers.entry(self.inode()).or_default().push(self.description.status.clone());
        }
    }
}
