//! A WRITE, from the request to the reply.
//!
//! The kernel takes an append's offset from its copy of the size, which may be outdated or unbounded. A WRITE carries the
//! descriptor's flags, but not `RWF_APPEND` or `RWF_NOAPPEND`. Neither matters if the offset is the true size, or cannot be the
//! kernel's. Otherwise the sender's system call decides, and if that is unknown, the write fails without effect.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use logmerge_fs::{Error, FileSystem, InodeNumber, LockMode, Result, WriteMode, WritePosition};

use super::writebacks::Writeback;
use super::{OpenFile, OpenFiles};
use crate::pages::cache::{ChangeKind, FileChange, is_unbounded_offset, may_be_split_write};
use crate::port::{WriteOrigin, WriteRequest};

impl WriteRequest {
    fn has_flag(&self, flag: i32) -> bool {
        self.open_flags & flag != 0
    }

    fn may_have_append_offset(&self, change: &FileChange) -> bool {
        // The kernel sends the rest of a short direct write through the page cache, from the offset that was rejected.
        self.has_flag(libc::O_DIRECT) && self.is_buffered || change.may_be_append_offset(self.offset)
    }
}

impl OpenFiles {
    /// Called for a GETXATTR of the capabilities of `inode`, with which a write through the page cache or a `fallocate` starts.
    pub async fn prepare_buffered_write(&self, inode: InodeNumber, thread_id: u32) -> Result<()> {
        match self.caches.find_open_file(inode) {
            Some(file) => Box::pin(file.prepare_buffered_write(thread_id)).await,
            None => Ok(()),
        }
    }

    /// Runs a WRITE other than a writeback. Keep the result until the reply has been written.
    pub async fn write_file(&self, file_system: &FileSystem, request: WriteRequest) -> Result<FileChange> {
        let (open_file, file) = self.get_current_file(file_system, request.handle).await?;
        let (inode, length) = (file.inode(), request.data.len() as u64);
        let bytes = request.offset..request.offset + length;
        let kind = if request.is_buffered { ChangeKind::Buffered(bytes.clone()) } else { ChangeKind::Direct };
        open_file.cache.file.prepare_write().await?;
        let may_continue = kind == ChangeKind::Direct && may_be_split_write(length);
        if may_continue {
            open_file.cache.file.prepare_split_write().await;
        }
        let mut change = open_file.cache.file.start_change(kind, file_system.caller().id).await?;
        if may_continue {
            change.start_split_write().await?;
        }
        let clear_setid = request.clears_setid
            || request.is_buffered && Box::pin(self.must_clear_setid(file_system, inode)).await?;

        let mut position = match request.has_flag(libc::O_APPEND) {
            // Another node has probably appended, and the library need not take the lock to append after it.
            true if file_system.get_lock_mode(inode) != Some(LockMode::Exclusive) => None,
            false if !request.may_have_append_offset(&change) => Some(WritePosition::Offset(request.offset)),
            _ => Some(WritePosition::EndAt(request.offset)),
        };
        // `O_SYNC` includes the bit of `O_DSYNC`.
        let (is_synchronous, mut is_outdated) = (request.has_flag(libc::O_DSYNC), false);
        let true_offset = loop {
            let position = match position.take() {
                Some(position) => position,
                None => {
                    Box::pin(self.resolve_position(file_system, &open_file, &request, &change, is_outdated))
                        .await?
                }
            };
            let _invalidation = change
                .invalidate_pages((position != WritePosition::End).then_some(request.offset), length)
                .await;
            // The lease may have expired during that invalidation.
            self.writebacks.wait_for_deferred_writes(inode).await;
            // A synchronous write reports losses as `fsync` does. It must then have no effect, since its caller may repeat it.
            let fence_count = file_system.fence_count();
            if is_synchronous {
                file_system.report_earlier_losses(inode).await?;
            }
            let check_no_new_fence = || match is_synchronous && file_system.fence_count() != fence_count {
                true => Err(Error::from_errno(libc::ERESTART)),
                false => Ok(()),
            };
            // The file position after an append is not promised past another node's change.
            let is_append = position == WritePosition::End
                || request.has_flag(libc::O_APPEND) && matches!(position, WritePosition::EndAt(_));
            let write = file.write_bytes_if(
                request.data.clone(),
                if is_append { WriteMode::Append(position) } else { WriteMode::Direct(position) },
                clear_setid,
                check_no_new_fence,
            );
            match change.apply_operation(write).await {
                Err(error) if error.kind() == logmerge_fs::ErrorKind::UnexpectedSize => is_outdated = true,
                Err(error) if error.errno() == libc::ERESTART => {}
                result => {
                    let true_offset = result?;
                    change.publish_size(bytes.clone(), true_offset).await;
                    break true_offset;
                }
            }
        };

        if true_offset != request.offset && is_unbounded_offset(request.offset) {
            open_file.has_unbounded_position.store(true, Ordering::SeqCst);
        }
        if !may_continue {
            change.finish_split_write();
        }
        let commit = may_continue.then(|| change.record_commit());
        // The kernel sends no FSYNC for a direct write.
        if is_synchronous {
            Box::pin(file.sync()).await?;
        }
        drop(commit);
        change.finish_write(bytes, true_offset, request.has_flag(libc::O_APPEND)).await;
        Ok(change)
    }

    /// Returns the position of a WRITE that may be an append. `is_outdated` is set if its offset is known not to be the true size.
    async fn resolve_position(
        &self,
        file_system: &FileSystem,
        open_file: &OpenFile,
        request: &WriteRequest,
        change: &FileChange,
        is_outdated: bool,
    ) -> Result<WritePosition> {
        let (offset, is_appending) = (request.offset, request.has_flag(libc::O_APPEND));
        if is_appending && is_unbounded_offset(offset) {
            return Ok(WritePosition::End);
        }
        match self
            .port
            .identify_write(file_system.caller().id, open_file.file.inode(), request.open_flags)
            .await
        {
            WriteOrigin::Offset => Ok(WritePosition::Offset(offset)),
            WriteOrigin::Append => Ok(WritePosition::End),
            WriteOrigin::Position if !open_file.has_unbounded_position.load(Ordering::SeqCst) => {
                Ok(WritePosition::Offset(offset))
            }
            // That includes the file position after such an append.
            _ if is_unbounded_offset(offset) => Ok(WritePosition::End),
            WriteOrigin::Position => Ok(WritePosition::Offset(offset)),
            _ if !request.may_have_append_offset(change) && !change.is_kernel_size_unknown() => {
                Ok(WritePosition::Offset(offset))
            }
            // Otherwise each plain append to a shared log could fail, and C stdio does not retry.
            WriteOrigin::Untraceable if is_appending => Ok(WritePosition::End),
            _ if !is_outdated => Ok(WritePosition::EndAt(offset)),
            origin => {
                change.prepare_retry().await;
                // `io_uring` itself retries an inline write after `EAGAIN`.
                let is_retried = origin == WriteOrigin::InlineIoUring && !request.has_flag(libc::O_NONBLOCK);
                Err(Error::from_errno(if is_retried { libc::EAGAIN } else { libc::EINTR }))
            }
        }
    }

    /// Runs a WRITE of pages that a mapping has modified.
    pub async fn write_pages_back(&self, file_system: &FileSystem, request: WriteRequest) -> Result<()> {
        let open_file = self.handles.inspect(request.handle, Arc::clone)?;
        let fence_count = open_file.cache.get_page_fence_count().unwrap_or(file_system.fence_count());
        let writeback = Writeback {
            // The thread that causes a writeback need not be the one that has modified the pages, so it acts for the opener.
            file: open_file.file.clone(),
            data: request.data,
            mode: WriteMode::Writeback { offset: request.offset, fence_count },
        };
        // The kernel would report an error to any descriptor of the file. The handles of mappings report it themselves.
        if let Err(error) = self.writebacks.run_writeback(writeback).await {
            tracing::warn!(inode = %open_file.file.inode(), %error, "writeback failed");
            open_file.cache.handle_failed_writeback();
        }
        Ok(())
    }
}
