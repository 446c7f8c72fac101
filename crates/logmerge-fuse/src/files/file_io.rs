//! Reads and writes of an open file.

use std::sync::atomic::Ordering;

use fuser::{FallocateFlags, FileHandle, OpenFlags, RequestId, WriteFlags};
use logmerge_fs::{Bytes, Error, File, InodeNumber, ReadMode, Result, Sequence, WriteMode, WritePosition};
use rustix::thread::CapabilitySet;

use crate::dispatch::Context;
use crate::kernel_size::WriteRequest;
use crate::linux::process::ThreadStatus;
use crate::metadata_cache::EncodedReply;
use crate::pages::writebacks::Writeback;

impl Context {
    pub async fn read_file(&self, handle: FileHandle, offset: u64, length: usize) -> Result<Vec<Bytes>> {
        self.get_current_file(handle).await?.read_slices(offset, length, ReadMode::Direct).await
    }

    /// Answers a READ that fills pages, unless it fails.
    pub async fn fill_pages(
        &self,
        request_id: RequestId,
        handle: FileHandle,
        offset: u64,
        length: usize,
    ) -> Result<()> {
        let fill = async {
            loop {
                let file = self.get_current_file(handle).await?;
                if self.state.is_closing.load(Ordering::SeqCst) {
                    return Err(Error::from_errno(libc::ENOTCONN));
                }
                let phase = self.state.watchdog.get_phase();
                self.state.sizes.record_fill(self.thread_id(), file.inode(), offset + length as u64);
                let mode =
                    self.state.page_cache.prepare_read(file.inode(), offset..offset + length as u64).await;
                let slices = self.read_pages(&file, offset, length, mode).await?;
                self.record_handle_fill(handle)?;
                if self.try_send_reply(phase, EncodedReply::for_fields(request_id, &[]), &slices) {
                    return Ok(());
                }
            }
        };
        if length <= rustix::param::page_size() {
            return fill.await;
        }
        // Each locked page blocks a thread of the watchdog. After a failed readahead, the kernel requests one page.
        self.state.watchdog.run_until_expiry(fill).await.unwrap_or(Err(Error::from_errno(libc::ETIMEDOUT)))
    }

    pub async fn write_pages_back(&self, handle: FileHandle, offset: u64, data: Bytes) -> Result<()> {
        let (file, page_cache) = (self.get_file(handle)?, &self.state.page_cache);
        let mode = page_cache.get_writeback_mode(file.inode(), offset, self.file_system.fence_count());
        let result = page_cache.writebacks.write_or_defer(Writeback { file: file.clone(), data, mode }).await;
        if result.is_err() && !page_cache.has_running_pass(file.inode()) {
            // The pages keep the lost data, and cannot be dropped before the reply.
            tokio::spawn(page_cache.clone().invalidate_inode(file.inode()));
        }
        // The kernel reports an error to any descriptor of the file, and the failed ones report it themselves.
        result.or_else(|error| if file.has_only_failed_page_writers() { Ok(()) } else { Err(error) })
    }

    /// Returns the length that was written, unless the request has been answered.
    pub async fn write_file(
        &self,
        request_id: RequestId,
        handle: FileHandle,
        offset: u64,
        data: Bytes,
        write_flags: WriteFlags,
        flags: OpenFlags,
    ) -> Result<Option<u32>> {
        let has_lock_owner = write_flags.contains(WriteFlags::FUSE_WRITE_LOCKOWNER);
        let request = WriteRequest { offset, data, open_flags: flags.0, has_lock_owner };
        self.record_write_request(&request);
        let file = self.get_current_file(handle).await?;
        self.state.permissions.wait_for_refresh(file.inode()).await;
        let (sizes, length) = (&self.state.sizes, request.data.len() as u64);
        sizes.wait_for_refresh(file.inode()).await;
        let clear_setid = write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        if request.has_flag(libc::O_APPEND) {
            self.check_append_offset(&file, offset).await?;
        }
        let uses_page_cache = self.state.files.inspect(handle, |open_file| open_file.uses_page_cache)?;
        let position = self.predict_write_position(file.inode(), &request);
        let true_offset = if uses_page_cache {
            let result = Box::pin(self.write_through_cache(&file, &request, position, clear_setid)).await;
            if result.as_ref().ok() != Some(&offset) {
                // The pages have data that the file lacks at that offset, and one of them may be locked until the reply.
                tokio::spawn(self.state.page_cache.clone().invalidate_inode(file.inode()));
            }
            let true_offset = result?;
            self.record_handle_fill(handle)?;
            true_offset
        } else {
            sizes.end_caller_retention(file.inode());
            let write = |position| sizes.write_between_refreshes(&file, &request.data, position, clear_setid);
            self.write_at_position(&file, &request, position, write).await?
        };
        if true_offset > offset {
            self.raise_size(file.inode(), true_offset + length).await;
        } else if true_offset < offset {
            Box::pin(self.lower_size_after_reply(file.inode())).await;
        }
        // The kernel sends no FSYNC for a direct write. `O_SYNC` includes the bit of `O_DSYNC`.
        if request.has_flag(libc::O_DSYNC) {
            self.report_process_loss(Box::pin(file.sync()).await)?;
        }
        self.prepare_extension_reply(&file, offset + length).await;
        sizes.record_successful_write(file.inode());
        // The kernel's size cannot be lowered during a write that extends the file through the page cache.
        if uses_page_cache {
            return Ok(Some(length as u32));
        }
        // `fuse_write_out`
        let fields = [length as u32, 0];
        Ok(self.send_with_restored_size(request_id, file.inode(), &fields).await.map(|()| length as u32))
    }

    /// Calls `write` with `position`, and again with the resolved position if that was not the end of the file.
    async fn write_at_position<F: Future<Output = Result<u64>>>(
        &self,
        file: &File,
        request: &WriteRequest,
        mut position: WritePosition,
        write: impl Fn(WritePosition) -> F,
    ) -> Result<u64> {
        loop {
            match (position, write(position).await) {
                (WritePosition::EndAt(_), Err(error)) if error.errno() == libc::EAGAIN => {}
                (_, result) => return result,
            }
            position = Box::pin(self.resolve_write_position(file, request)).await?;
        }
    }

    /// Runs a WRITE whose data the page cache keeps, and returns the offset of its first byte.
    async fn write_through_cache(
        &self,
        file: &File,
        request: &WriteRequest,
        mut position: WritePosition,
        clear_setid: bool,
    ) -> Result<u64> {
        let (inode, offset, data) = (file.inode(), request.offset, &request.data);
        let clear_setid = clear_setid || self.must_clear_setid(inode).await?;
        // A failed attempt would end the caller's retention.
        if position == WritePosition::EndAt(offset) && file.get_size().await? != offset {
            position = Box::pin(self.resolve_write_position(file, request)).await?;
        }
        let end_offset = offset + data.len() as u64;
        let write = |position| async move {
            // A page that was read again before this request arrived lacks the data, and may be written back.
            let _writeback_guard =
                (position != WritePosition::End).then(|| file.override_writebacks(offset, data.clone()));
            let write = |adds_pages| {
                file.write_bytes(data.clone(), WriteMode::WriteThrough { position, adds_pages }, clear_setid)
            };
            let write = self.state.page_cache.write_through(inode, offset..end_offset, write);
            let may_append = position != WritePosition::Offset(offset);
            self.run_buffered_write(inode, end_offset, may_append, write).await
        };
        self.write_at_position(file, request, position, write).await
    }

    pub async fn allocate_range(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
    ) -> Result<()> {
        if !FallocateFlags::all().contains(mode) {
            return Err(Error::from_errno(libc::EOPNOTSUPP));
        }
        let file = self.get_current_file(handle).await?;
        if mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE) {
            file.punch_hole(offset, length).await?;
        }
        if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) {
            self.extend_file(&file, offset.saturating_add(length)).await?;
            self.prepare_extension_reply(&file, offset + length).await;
            self.state.sizes.record_successful_write(file.inode());
        }
        Ok(())
    }

    /// Whether a write or truncation of `inode` must clear its set-id bits although the request does not say so, which is
    /// the case without `FUSE_HANDLE_KILLPRIV_V2`.
    pub async fn must_clear_setid(&self, inode: InodeNumber) -> Result<bool> {
        if self.state.has_direct_io_mmap.load(Ordering::Relaxed) {
            return Ok(false);
        }
        let read_uid_map = |process: &str| std::fs::read(format!("/proc/{process}/uid_map")).ok();
        // A capability held in another user namespace does not count.
        Ok(self.file_system.get_attributes(inode).await?.permissions & (libc::S_ISUID | libc::S_ISGID) == 0
            || !ThreadStatus::read(self.thread_id()).has_capability(CapabilitySet::FSETID)
            || read_uid_map(&self.thread_id().to_string()) != read_uid_map("self"))
    }

    /// Completes an `fsync`. The library reports losses by thread; this extends them to the whole process.
    pub fn report_process_loss(&self, commit_result: Result<Sequence>) -> Result<()> {
        let get_process_id = |thread_id| ThreadStatus::read(thread_id).get_process_id();
        let mut processes = self.state.processes_with_losses.lock();
        let process_ids = self.file_system.take_processes_with_losses();
        if !process_ids.is_empty() {
            processes.extend(process_ids);
            processes.retain(|process_id| get_process_id(*process_id).is_some());
        }
        if !processes.is_empty()
            && let Some(process_id) = get_process_id(self.thread_id())
            && processes.remove(&process_id)
        {
            return Err(Error::new(
                libc::EIO,
                format!("a fence discarded changes (process_id={process_id})"),
            ));
        }
        commit_result.map(drop)
    }
}
