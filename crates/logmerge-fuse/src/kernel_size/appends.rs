//! Requests whose offset may be the kernel's size, which it reads without a request and which may be outdated.
//!
//! - A WRITE carries the descriptor's flags, but not `RWF_APPEND` or `RWF_NOAPPEND`.
//! - After an extending asynchronous write fails, the kernel truncates the file to its own size. That **rollback** has the
//!   fields of an `ftruncate`.
//!
//! Neither matters if the offset is the true size, or cannot be the kernel's (`append_offsets`). Otherwise the sender's system
//! call decides (`request_origin`). If that is unknown too, the request is **ambiguous** and is rejected.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_fs::{
    AttributeChanges, Attributes, Bytes, Error, File, FileType, InodeNumber, LockMode, Result, TimeChange,
    WritePosition,
};
use rustix::fs::{AtFlags, StatxFlags};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::append_offsets::AppendOffsets;
use super::request_origin::WriteOrigin;
use super::{KernelSizes, SHORT_WAITS_PER_LEASE, UNBOUNDED_BYTES};
use crate::dispatch::Context;
use crate::linux::notifications::POLL_INTERVAL;
use crate::own_mount::{InodeUse, read_status};

/// How long a write waits for the thread that lowers the size to start.
const MAX_POLL_COUNT: usize = 1000;

/// A WRITE other than a writeback.
#[derive(Clone)]
pub struct WriteRequest {
    pub offset: u64,
    pub data: Bytes,
    pub open_flags: i32,
    /// Set unless the kernel has copied the data to the page cache.
    pub has_lock_owner: bool,
}

impl WriteRequest {
    pub fn has_flag(&self, flag: i32) -> bool {
        self.open_flags & flag != 0
    }

    /// `append_flags` are the `RWF_*` flags of the system call.
    pub(super) fn is_append(&self, append_flags: i32) -> bool {
        append_flags & libc::RWF_APPEND != 0
            || self.has_flag(libc::O_APPEND) && append_flags & libc::RWF_NOAPPEND == 0
    }
}

/// An append reads the size under the inode's kernel lock. So the sender of a request that holds that lock leaves no append
/// with an earlier size.
impl KernelSizes {
    fn get_append_offsets(&self, inode: InodeNumber) -> AppendOffsets {
        self.lock_table().get_bounds(inode).append_offsets
    }

    /// Called for an OPEN. The table may have dropped the sizes of a closed file.
    pub fn record_existing_file(&self, inode: InodeNumber) {
        let mut table = self.lock_table();
        let offsets = &mut table.get_bounds(inode).append_offsets;
        if offsets.get_extremes().is_none() {
            offsets.insert_all();
        }
    }

    /// Called when a WRITE or an extending FALLOCATE can no longer fail.
    pub fn record_successful_write(&self, inode: InodeNumber) {
        let mut table = self.lock_table();
        let open_inode = table.get_open_inode(inode);
        open_inode.bounds.append_offsets.confirm_extension();
        open_inode.retry_retention = None;
    }

    /// Called when a SETATTR can no longer fail. The kernel assigns its size, and then discards older replies.
    pub fn record_successful_setattr(&self, &Attributes { inode, file_type, size_bytes, .. }: &Attributes) {
        if file_type == FileType::Regular {
            let mut table = self.lock_table();
            let is_raising = table.open_inodes.get(&inode).is_some_and(|open| open.running_raise_count > 0);
            let offsets = &mut table.get_bounds(inode).append_offsets;
            offsets.retain_range(size_bytes..=if is_raising { u64::MAX } else { size_bytes });
            offsets.insert(size_bytes);
        }
    }
}

impl Context {
    fn may_be_kernel_size(&self, inode: InodeNumber, offset: u64) -> bool {
        offset >= UNBOUNDED_BYTES || self.state.sizes.get_append_offsets(inode).contains(offset)
    }

    fn may_have_append_offset(&self, inode: InodeNumber, request: &WriteRequest) -> bool {
        // The kernel sends the rest of a short direct write through the page cache, from the offset that was rejected.
        request.has_flag(libc::O_DIRECT) && !request.has_lock_owner
            || self.may_be_kernel_size(inode, request.offset)
    }

    async fn read_kernel_size(&self, inode: InodeNumber) -> Result<u64> {
        let read_size = |descriptor: BorrowedFd<'_>| {
            Ok(read_status(descriptor, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?.stx_size)
        };
        // A thread that applied a new size or mtime would wait for locked pages.
        let result = self
            .state
            .use_kernel_inode(InodeUse { inode, is_refresh: false }, self.thread_id(), read_size)
            .await;
        result.map_err(|error| {
            Error::new(libc::EIO, format!("read kernel size failed: {error} (inode={inode})"))
        })
    }

    /// Makes the kernel's size exact, and removes the other append offsets. Unless the caller `holds_inode_lock`, that
    /// requires its new handle to be the only writable one.
    async fn reset_append_offsets(&self, file: &File, holds_inode_lock: bool) -> Result<()> {
        let (sizes, inode, size_bytes) = (&self.state.sizes, file.inode(), file.get_size().await?);
        self.synchronize_size(file, size_bytes).await?;
        // A refresh also succeeds if no path reaches the inode.
        let kernel_bytes = match sizes.get_append_offsets(inode).get_extremes() {
            Some((_, max_offset)) if max_offset > size_bytes => self.read_kernel_size(inode).await?,
            _ => size_bytes,
        };
        let mut table = sizes.lock_table();
        let open_inode = table.get_open_inode(inode);
        if holds_inode_lock || open_inode.writable_handle_count == 1 {
            let bounds = &mut open_inode.bounds;
            bounds.append_offsets.retain_range(bounds.get_min_bytes().min(size_bytes)..=bounds.max_bytes);
            bounds.append_offsets.insert(kernel_bytes);
            if kernel_bytes > bounds.max_bytes {
                bounds.add_size(kernel_bytes);
            }
        }
        Ok(())
    }

    /// Called for a new writable handle, so that no change of size before its `open` makes a request ambiguous.
    pub async fn prepare_first_write(&self, file: &File) {
        let extremes = self.state.sizes.get_append_offsets(file.inode()).get_extremes();
        if extremes.is_some_and(|(min_offset, max_offset)| min_offset < max_offset)
            && let Err(error) = Box::pin(self.reset_append_offsets(file, false)).await
        {
            tracing::debug!(%error, "size synchronization failed");
        }
    }

    /// Called before an ambiguous request fails. Gives the kernel the true size, and briefly keeps other nodes from changing
    /// it, so that the offset of a retry is either that size or not the kernel's.
    async fn prepare_retry(&self, file: &File, is_truncation: bool) -> Result<()> {
        let (sizes, inode) = (&self.state.sizes, file.inode());
        let (lock, retry_timeout) =
            (file.retain_lock(LockMode::Exclusive).await?, sizes.lease / SHORT_WAITS_PER_LEASE);
        let update_size = async {
            // The kernel accepts no smaller size while a truncation is unanswered.
            if is_truncation
                && sizes.get_max_bytes(inode).max(self.read_kernel_size(inode).await?)
                    > file.get_size().await?
            {
                self.lower_size_after_reply(inode).await;
                return Ok(());
            }
            self.reset_append_offsets(file, true).await
        };
        timeout(sizes.lease / 4, update_size).await.unwrap_or(Ok(()))?;
        let task = tokio::spawn(async move {
            sleep(retry_timeout).await;
            drop(lock);
        });
        // An earlier retention is not extended, so that rejections cannot postpone a release.
        let mut table = sizes.lock_table();
        let retention = &mut table.get_open_inode(inode).retry_retention;
        *retention =
            retention.take().filter(|task| !task.is_finished()).or(Some(AbortOnDropHandle::new(task)));
        Ok(())
    }

    /// Called for a SETATTR through a handle. Keeps a rollback from undoing another node's change of size. The kernel
    /// ignores a rollback's error.
    pub async fn check_truncation(&self, file: &File, changes: &mut AttributeChanges) -> Result<()> {
        let (inode, Some(size_bytes)) = (file.inode(), changes.size_bytes) else { return Ok(()) };
        let is_duplicate = self.record_truncation(inode, size_bytes);
        if !self.may_be_kernel_size(inode, size_bytes)
            || !is_duplicate && self.is_explicit_truncation(inode, size_bytes).await
        {
            return Ok(());
        }
        if file.get_size().await? != size_bytes {
            self.prepare_retry(file, true).await?;
            return Err(Error::from_errno(libc::EINTR));
        }
        // Another node may change the size before `changes` are applied.
        (changes.size_bytes, changes.mtime) = (None, changes.mtime.or(Some(TimeChange::Now)));
        Ok(())
    }

    /// Returns the position to try first. After `EAGAIN`, call [`Self::resolve_write_position`].
    pub fn predict_write_position(&self, inode: InodeNumber, request: &WriteRequest) -> WritePosition {
        match request.has_flag(libc::O_APPEND) || self.may_have_append_offset(inode, request) {
            true => WritePosition::EndAt(request.offset),
            false => WritePosition::Offset(request.offset),
        }
    }

    /// Returns the position of a WRITE that may be an append, and whose offset is not the true size.
    pub async fn resolve_write_position(&self, file: &File, request: &WriteRequest) -> Result<WritePosition> {
        let (inode, offset) = (file.inode(), request.offset);
        let origin = self.identify_write(inode, request).await;
        if let WriteOrigin::Identified { is_append } = origin {
            return Ok(if is_append { WritePosition::End } else { WritePosition::Offset(offset) });
        }
        // The append offsets miss a size that the kernel takes from a delayed CREATE reply.
        if !self.may_have_append_offset(inode, request)
            && self.read_kernel_size(inode).await.ok() != Some(offset)
        {
            return Ok(WritePosition::Offset(offset));
        }
        // Otherwise each plain append to a shared log could fail, and C stdio does not retry.
        if origin == WriteOrigin::Untraceable && request.has_flag(libc::O_APPEND) {
            return Ok(WritePosition::End);
        }
        self.prepare_retry(file, false).await?;
        // `io_uring` itself retries an inline write after `EAGAIN`.
        let is_retried = origin == WriteOrigin::InlineIoUring && !request.has_flag(libc::O_NONBLOCK);
        Err(Error::from_errno(if is_retried { libc::EAGAIN } else { libc::EINTR }))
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
            sleep(POLL_INTERVAL).await;
            if is_waiting {
                break;
            }
        }
    }
}
