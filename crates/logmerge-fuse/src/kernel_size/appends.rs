//! Appends. The kernel takes their offset from its own size, without a request.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_fs::{Bytes, Error, File, InodeNumber, Result, WriteMode};
use rustix::fs::AtFlags;

use crate::dispatch::Context;
use crate::notifications::POLL_INTERVAL;
use crate::process::read_short_file;

/// How long a write waits for the thread that lowers the size to start.
const MAX_POLL_COUNT: usize = 1000;

impl Context {
    fn may_be_kernel_size(&self, inode: InodeNumber, offset: u64) -> bool {
        let bounds = *self.state.sizes.lock_table().get_bounds(inode);
        (bounds.min_append_offset..=bounds.max_append_offset).contains(&offset)
    }

    /// Called before a WRITE can fail.
    pub fn record_write_start(&self, inode: InodeNumber) {
        self.state.sizes.lock_table().get_open_inode(inode).unfinished_writer_id = Some(self.thread_id());
    }

    /// After an extending write of AIO or `io_uring` fails, the kernel truncates the file to its own size, which would remove
    /// other nodes' appends. Returns whether a truncation through a handle is of that kind. Fails if that is unknown and data would be removed.
    pub async fn detect_write_rollback(&self, file: &File, size_bytes: u64) -> Result<bool> {
        let (inode, thread_id) = (file.inode(), self.thread_id());
        let writer_id = self.state.sizes.lock_table().get_open_inode(inode).unfinished_writer_id.take();
        if !self.may_be_kernel_size(inode, size_bytes) {
            return Ok(false);
        }
        match self.is_rolling_back(inode).await {
            Some(is_rollback) => Ok(is_rollback),
            None if writer_id == Some(thread_id) => Ok(true),
            None if file.get_size().await? > size_bytes => self.reject_ambiguous_request(file).await,
            None => Ok(read_short_file(thread_id, "stack").contains("fuse_direct_IO")),
        }
    }

    /// Whether the caller's write is an append, if that is known. An unknown `RWF_NOAPPEND` is ignored, which replaces no data.
    async fn detect_append(&self, inode: InodeNumber, has_append_flag: bool) -> Option<bool> {
        let Some(flags) = self.read_append_flags(inode).await else {
            return has_append_flag.then_some(true);
        };
        Some(flags & libc::RWF_APPEND != 0 || has_append_flag && flags & libc::RWF_NOAPPEND == 0)
    }

    /// Fails a request that would destroy data if its offset is the kernel's outdated size. A repetition is unambiguous.
    async fn reject_ambiguous_request<T>(&self, file: &File) -> Result<T> {
        let size_bytes = file.get_size().await?;
        self.raise_size(file.inode(), size_bytes).await;
        // The caller holds the inode's lock, so no other write has read an earlier size.
        let mut table = self.state.sizes.lock_table();
        let bounds = table.get_bounds(file.inode());
        bounds.min_append_offset = bounds.get_min_bytes().min(size_bytes);
        Err(Error::from_errno(libc::EINTR))
    }

    /// Whether a WRITE through the page cache, without `O_APPEND`, belongs at the end of the file instead of `offset`. The
    /// caller's retention keeps other nodes from changing the answer.
    pub async fn detect_buffered_append(&self, file: &File, offset: u64) -> Result<bool> {
        if !self.may_be_kernel_size(file.inode(), offset) || file.get_size().await? == offset {
            return Ok(false);
        }
        match self.detect_append(file.inode(), false).await {
            Some(is_append) => Ok(is_append),
            None if file.get_size().await? < offset => Ok(false),
            None => {
                // The pages have the rejected data, and one of them may be locked until the reply.
                tokio::spawn(self.state.page_cache.clone().invalidate_inode(file.inode()));
                self.reject_ambiguous_request(file).await
            }
        }
    }

    /// Runs a WRITE that bypasses the page cache, and returns the offset of its first byte.
    pub async fn write_directly(
        &self,
        file: &File,
        offset: u64,
        data: Bytes,
        has_append_flag: bool,
        clear_setid: bool,
    ) -> Result<u64> {
        self.state.sizes.end_caller_retention(file.inode());
        let may_append = has_append_flag || self.may_be_kernel_size(file.inode(), offset);
        let mut mode = if may_append { WriteMode::AppendAt { offset } } else { WriteMode::Direct { offset } };
        loop {
            let result = file.write_bytes(data.clone(), mode, clear_setid).await;
            mode = match (mode, result.as_ref().map_err(Error::errno)) {
                (WriteMode::AppendAt { .. }, Err(libc::EAGAIN)) => {
                    match Box::pin(self.detect_append(file.inode(), has_append_flag)).await {
                        Some(true) => WriteMode::Append,
                        Some(false) => WriteMode::Direct { offset },
                        None => WriteMode::NoReplace { offset },
                    }
                }
                (WriteMode::NoReplace { .. }, Err(libc::EEXIST)) => {
                    return Box::pin(self.reject_ambiguous_request(file)).await;
                }
                _ => return result,
            };
        }
    }

    /// Called for an append whose offset was past the end of `inode`. Its reply raises the kernel's size to that offset, and
    /// so would that of the next append, so a refresh is futile. A `chown` that changes nothing sets the size between two writes.
    pub async fn lower_size_after_reply(&self, inode: InodeNumber) {
        let (state, sizes) = (self.state.clone(), &self.state.sizes);
        if std::mem::replace(&mut sizes.lock_table().get_open_inode(inode).has_queued_setattr, true) {
            return;
        }
        let (handle, has_started) =
            (sizes.add_handle(&mut sizes.lock_table(), inode), Arc::new(AtomicBool::new(false)));
        let (start_flag, thread_id) = (has_started.clone(), self.thread_id());
        let send_setattr = move |descriptor: BorrowedFd<'_>| {
            start_flag.store(true, Ordering::Relaxed);
            Ok(rustix::fs::chownat(descriptor, "", None, None, AtFlags::EMPTY_PATH)?)
        };
        let task = tokio::spawn(async move {
            if let Err(error) = state.with_kernel_inode(inode, thread_id, send_setattr).await {
                tracing::debug!(%inode, %error, "lowering the size failed");
            }
            handle.sizes.lock_table().get_open_inode(inode).has_queued_setattr = false;
            drop(handle);
        });
        for _ in 0..MAX_POLL_COUNT {
            let is_waiting = has_started.load(Ordering::Relaxed) || task.is_finished();
            tokio::time::sleep(POLL_INTERVAL).await;
            if is_waiting {
                break;
            }
        }
    }
}
