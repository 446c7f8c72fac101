//! Writes to files whose pages the [`Kernel`](crate::Kernel) caches.
//!
//! A write that bypasses cached pages invalidates them before it returns. A modified one is written back first, and
//! may have been read before the write. So until the write returns, its bytes replace those of each writeback.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use logmerge_client::{LockMode, Operation, TransactionHandle};
use logmerge_format::InodeNumber;
use logmerge_runtime::HashMap;
use parking_lot::Mutex;

use crate::file_system::Shared;
use crate::inode::Inode;
use crate::losses::HandleStatus;
use crate::{File, FileSystem, ReadMode, Result, WriteMode};

pub(crate) struct BypassingWrite {
    pub inode: InodeNumber,
    pub offset: u64,
    pub data: Bytes,
}

/// At most one live entry for each running write.
#[derive(Default)]
pub(crate) struct BypassingWrites(Mutex<Vec<Weak<BypassingWrite>>>);

impl BypassingWrites {
    /// The registration ends when the result is dropped.
    pub fn register_write(&self, write: BypassingWrite) -> Arc<BypassingWrite> {
        let (write, mut writes) = (Arc::new(write), self.0.lock());
        writes.retain(|write| write.strong_count() > 0);
        writes.push(Arc::downgrade(&write));
        write
    }

    /// Returns `pages`, which start at `offset`, with the bytes of every running write.
    pub fn update_pages(&self, inode: InodeNumber, offset: u64, mut pages: Bytes) -> Bytes {
        for write in self.0.lock().iter().filter_map(Weak::upgrade).filter(|write| write.inode == inode) {
            let start = offset.max(write.offset);
            let end = (offset + pages.len() as u64).min(write.offset + write.data.len() as u64);
            if start < end {
                let get_overlap = |base: u64| (start - base) as usize..(end - base) as usize;
                let mut updated = Vec::from(pages);
                updated[get_overlap(offset)].copy_from_slice(&write.data[get_overlap(write.offset)]);
                pages = updated.into();
            }
        }
        pages
    }
}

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
    /// Whether another client waits for this one's lock of `inode`.
    pub fn has_pending_revocation(&self, inode: InodeNumber) -> bool {
        self.shared.client.has_pending_revocation(inode)
    }

    /// The byte ranges of `inode` that running writes have changed and whose cached pages they have yet to invalidate.
    pub fn list_bypassed_ranges(&self, inode: InodeNumber) -> Vec<Range<u64>> {
        let writes = self.shared.bypassing_writes.0.lock();
        let running_writes = writes.iter().filter_map(Weak::upgrade).filter(|write| write.inode == inode);
        running_writes
            .map(|write| write.offset..write.offset.saturating_add(write.data.len() as u64))
            .collect()
    }
}

/// Delays the release of a file's lock until it is dropped. It does not keep the file open.
pub struct RetainedLock(Arc<Shared>, InodeNumber);

impl Drop for RetainedLock {
    fn drop(&mut self) {
        self.0.client.end_retention(self.1);
    }
}

impl File {
    /// Takes the lock that a read of pages needs, in at least `min_mode`. Other clients wait for the result, so its holder must
    /// not wait for their use of the lock.
    pub async fn retain_lock(&self, min_mode: LockMode) -> Result<RetainedLock> {
        let retain = |operation: &mut Operation<'_>| {
            if min_mode == LockMode::Exclusive {
                Inode::find(operation, self.inode(), min_mode)?;
            }
            self.load_for_read(operation, ReadMode::CachedPages)
                .map(|inode| operation.retain_lock(inode.number))
        };
        self.description.shared.client.run(retain).await?;
        Ok(RetainedLock(self.description.shared.clone(), self.inode()))
    }

    /// Whether pages have been read, and not invalidated, since the file was last open through no handle.
    pub fn has_cached_pages(&self) -> bool {
        self.description.shared.client.has_cached_pages(self.inode())
    }

    /// Until the result is dropped, `data` replaces the bytes at `offset` in each writeback.
    pub fn override_writebacks(&self, offset: u64, data: Bytes) -> impl Send + use<> {
        self.description.shared.bypassing_writes.register_write(BypassingWrite {
            inode: self.inode(),
            offset,
            data,
        })
    }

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

    /// Declares, once, that cached pages may be modified through this handle. Until it is closed, they are read under
    /// the exclusive lock, because their writeback during a revocation could not wait for that lock.
    pub async fn allow_page_writes(&self) -> Result<()> {
        let add_writer = |operation: &mut Operation<'_>| {
            operation.exclude_local_operations(self.inode())?;
            if operation.has_cached_pages(self.inode()) {
                Inode::load_open(operation, self.inode(), LockMode::Exclusive, &self.description.status)?;
            }
            if !self.description.is_page_writer.swap(true, Ordering::Relaxed) {
                operation.add_page_writer(self.inode());
                let mut writers = self.description.shared.page_writers.0.lock();
                writers.entry(self.inode()).or_default().push(self.description.status.clone());
            }
            Ok(())
        };
        self.description.shared.client.run(add_writer).await
    }
}
