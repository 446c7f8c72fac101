//! The requests that take more than one call of a component.

use std::pin::pin;

use logmerge_fs::{Bytes, Error, FileLock, InodeNumber, Result, Usage};
use tokio_util::sync::CancellationToken;

use super::attribute_replies::AttributeReply;
use super::context::Context;
use crate::pages::cache::FileChange;
use crate::port::{FileHandle, WriteRequest};

pub enum LockChange {
    /// Waits until the token is cancelled.
    Lock(CancellationToken),
    TryLock,
    Unlock,
}

impl Context {
    /// With a `handle`, the caller is `lseek` or a cached read, and uses the kernel's size. Returns `None` if it has answered the request.
    pub async fn get_attributes(
        &self,
        inode: InodeNumber,
        handle: Option<FileHandle>,
    ) -> Result<Option<AttributeReply>> {
        let Context { caller, request_id, .. } = self;
        // A writeback sets the times, which must not change after a `stat` unless there is another store.
        if handle.is_none() && !self.port.is_own_thread(self.thread_id()) {
            self.write_back_files([inode]).await;
        }
        match handle {
            Some(handle) => {
                Box::pin(self.send_true_size(caller, *request_id, inode, handle)).await.map(|()| None)
            }
            None => {
                let request = pin!(self.get_walk_attributes(caller, *request_id, inode));
                self.limit_wait_of_umount(inode, request).await
            }
        }
    }

    /// Runs a READ that bypasses the page cache. Returns `None` if it has answered the request.
    pub async fn read_file(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u32,
    ) -> Result<Option<Vec<Bytes>>> {
        let bytes = offset..offset + u64::from(length);
        self.write_back_files(self.files.find_unflushed_file(handle, bytes)?).await;
        self.files.read_file(&self.caller, self.request_id, handle, offset, length as usize).await
    }

    /// Answers any other READ, unless it fails.
    pub async fn fill_pages(&self, handle: FileHandle, offset: u64, length: u32) -> Result<()> {
        self.files
            .get_file(&self.caller, handle)?
            .record_page_read(|| self.files.get_mapper_id(&self.caller));
        self.files.fill_pages(&self.caller, self.request_id, handle, offset, length as usize).await
    }

    /// Keep the result until the reply has been written.
    pub async fn write_file(&self, inode: InodeNumber, write: WriteRequest) -> Result<FileChange> {
        self.attributes.wait_for_refresh(inode).await;
        self.files.write_file(&self.caller, write).await
    }

    pub async fn release_file(self, handle: FileHandle) -> Result<()> {
        // Older kernels make `close` wait for this reply, and no signal ends that wait.
        let mut close = Box::pin(async move { self.files.close_file(handle).await });
        if futures::poll!(&mut close).is_pending() {
            tokio::spawn(close);
        }
        Ok(())
    }

    pub async fn sync_directory(&self, inode: InodeNumber, handle: FileHandle) -> Result<()> {
        self.write_back_all_files().await;
        self.commits.sync_directory(&self.caller, inode).await?;
        self.check_directory_handle(&self.caller, handle).await
    }

    pub async fn sync_file_system(&self) -> Result<()> {
        self.write_back_all_files().await;
        self.commits.sync_file_system(&self.caller).await
    }

    /// Runs a STATFS.
    pub async fn report_usage(&self, inode: InodeNumber) -> Result<Usage> {
        let usage = self.get_usage(inode).await;
        self.pause_events_for_unmount(self.thread_id()).await;
        usage
    }

    pub async fn change_lock(&self, handle: FileHandle, lock: FileLock, change: LockChange) -> Result<()> {
        let file = self.files.get_file(&self.caller, handle)?;
        let lock = Box::pin(self.files.resolve_lock(&self.caller, handle, lock)).await?;
        match change {
            LockChange::Unlock => return file.unlock(lock).await,
            LockChange::Lock(signal) => file.lock(lock, signal.cancelled()).await?,
            LockChange::TryLock => {
                file.try_lock(lock).await?.then_some(()).ok_or(Error::from_errno(libc::EAGAIN))?
            }
        }
        self.files.prepare_appends(handle, self.thread_id()).await
    }
}
