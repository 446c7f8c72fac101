//! READ and LSEEK, and the GETATTR that precedes a use of the kernel's size.

use std::ops::Range;
use std::sync::Arc;

use logmerge_fs::{Bytes, Error, FileSystem, InodeNumber, LockMode, Result};

use super::OpenFiles;
use crate::pages::cache::RequestGuard;
use crate::port::{CancellableReply, FileHandle, RequestId, SeekTarget, run_until_expiry};

impl OpenFiles {
    /// Returns the inode of `handle` if a READ of `bytes` that bypasses the page cache must first have modified pages written back.
    pub fn find_unflushed_file(&self, handle: FileHandle, bytes: Range<u64>) -> Result<Option<InodeNumber>> {
        self.handles.inspect(handle, |open_file| {
            // A newer kernel has done that.
            (!self.has_direct_io_mmap() && open_file.cache.list_modifiable_ranges().overlaps(&bytes))
                .then(|| open_file.file.inode())
        })
    }

    /// Runs a READ that bypasses the page cache. Returns `None` if it has answered the request.
    pub async fn read_file(
        &self,
        file_system: &FileSystem,
        request_id: RequestId,
        handle: FileHandle,
        offset: u64,
        length: usize,
    ) -> Result<Option<Vec<Bytes>>> {
        let (open_file, thread_id) = (self.handles.inspect(handle, Arc::clone)?, file_system.caller().id);
        loop {
            open_file.cache.file.prepare_direct_read().await?;
            let (_, file) = self.get_current_file(file_system, handle).await?;
            let read = || file.read_slices(offset, length, LockMode::Shared);
            let bytes = offset..offset + length as u64;
            let slices = open_file.cache.read_between_writes(bytes, thread_id, read).await?;
            open_file.cache.wait_for_running_resize(&file, thread_id).await?;
            self.port.copy_to_mapped_buffer(thread_id, file.inode(), offset, &slices).await.map_err(
                |error| {
                    Error::new(
                        libc::EIO,
                        format!("copy to a mapped buffer failed: {error} (thread_id={thread_id})"),
                    )
                },
            )?;
            let read_length: usize = slices.iter().map(Bytes::len).sum();
            if !open_file.uses_page_cache || [0, length].contains(&read_length) {
                self.load.record_read(file_system.caller(), read_length);
                return Ok(Some(slices));
            }
            let phase = self.port.get_phase();
            let end_offset = offset + read_length as u64;
            if let Some(_size) = Box::pin(open_file.cache.fix_size(&file, end_offset, thread_id)).await?
                && self.port.try_send_reply(phase, request_id, CancellableReply::Data(&slices))
            {
                self.load.record_read(file_system.caller(), read_length);
                return Ok(None);
            }
        }
    }

    /// Answers a READ that fills pages, unless it fails.
    pub async fn fill_pages(
        &self,
        file_system: &FileSystem,
        request_id: RequestId,
        handle: FileHandle,
        offset: u64,
        length: usize,
    ) -> Result<()> {
        let open_file = self.handles.inspect(handle, Arc::clone)?;
        // Only a readahead uses a write-only handle.
        if !open_file.cache.kind.is_readable {
            return Err(Error::from_errno(libc::EBADF));
        }
        let pending_read = self.caches.pending_reads.add_read(file_system.caller().id, request_id.0);
        let fill = async {
            let mut read =
                open_file.cache.start_page_read(offset..offset + length as u64, file_system.caller().id);
            loop {
                let phase = self.port.get_phase();
                let mode = open_file.cache.admit_page_read(&mut read).await?;
                let slices = self
                    .get_current_file(file_system, handle)
                    .await?
                    .1
                    .read_pages(offset, length, mode)
                    .await?;
                let read_length: usize = slices.iter().map(Bytes::len).sum();
                open_file.cache.check_no_late_zeroing(offset..offset + read_length as u64).await?;
                if (read_length == length
                    || open_file.cache.accepts_padding(&read, offset + read_length as u64).await)
                    && self.port.try_send_reply(phase, request_id, CancellableReply::Data(&slices))
                {
                    self.load.record_read(file_system.caller(), read_length);
                    return Ok(());
                }
            }
        };
        let mut fill = std::pin::pin!(fill);
        let mut fill = std::pin::pin!(async {
            tokio::select! {
                biased;
                result = &mut fill => result,
                () = pending_read.cancellation.cancelled() => Err(Error::from_errno(libc::EAGAIN)),
            }
        });
        match run_until_expiry(&*self.port, &mut fill).await {
            Some(result) => result,
            // Each locked page blocks a thread of the watchdog.
            None if open_file.cache.try_fail_readahead(offset..offset + length as u64) => {
                Err(Error::from_errno(libc::ETIMEDOUT))
            }
            None => fill.await,
        }
    }

    /// Called for a GETATTR with a handle. Its sender is `lseek` or a cached read, and uses the kernel's size instead of the
    /// reply's. Keep the result until the reply has been written.
    pub async fn prepare_size_read(&self, handle: FileHandle, thread_id: u32) -> Result<RequestGuard> {
        let open_file = self.handles.inspect(handle, Arc::clone)?;
        // `lseek` holds the inode's kernel lock.
        let _lock_holder = (!open_file.uses_page_cache)
            .then(|| self.caches.confirm_earlier_requests(open_file.file.inode()));
        open_file.file.check_usable()?;
        open_file.cache.prepare_size_read(thread_id).await
    }

    /// `SEEK_DATA` and `SEEK_HOLE`. The kernel writes no page back first, so each page that a mapping can modify counts as data.
    pub async fn seek_file(
        &self,
        file_system: &FileSystem,
        handle: FileHandle,
        offset: u64,
        whence: SeekTarget,
    ) -> Result<u64> {
        // A page that is dropped after this has been written back.
        let modifiable_ranges =
            self.handles.inspect(handle, |open_file| open_file.cache.list_modifiable_ranges())?;
        let (_, file) = self.get_current_file(file_system, handle).await?;
        let size_bytes = if modifiable_ranges.is_empty() { u64::MAX } else { file.get_size().await? };
        if whence == SeekTarget::Data {
            let first_range = modifiable_ranges.overlapping(offset..u64::MAX).next();
            let page_offset =
                first_range.map(|range| range.start.max(offset)).filter(|start| *start < size_bytes);
            return match (file.seek_data(offset).await, page_offset) {
                (Ok(data_offset), Some(page_offset)) => Ok(data_offset.min(page_offset)),
                (Err(error), Some(page_offset)) if error.errno() == libc::ENXIO => Ok(page_offset),
                (result, _) => result,
            };
        }
        let mut hole_offset = file.seek_hole(offset).await?;
        while let Some(range) = modifiable_ranges.get(&hole_offset) {
            if range.end >= size_bytes {
                return Ok(size_bytes);
            }
            hole_offset = file.seek_hole(range.end).await?;
        }
        Ok(hole_offset)
    }
}
