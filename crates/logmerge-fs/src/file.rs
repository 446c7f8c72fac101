//! Open files.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, Sequence};

use crate::chunks::{CHUNK_SIZE, compute_end};
use crate::error::ensure;
use crate::file_system::Shared;
use crate::handle_status::HandleStatus;
use crate::inode::Inode;
use crate::seeks::{find_data, find_hole};
use crate::{AttributeChanges, Attributes, Caller, Error, ErrorKind, FileSystem, Result};

/// The longest read, write or append that is one atomic operation. Longer ones are split.
pub const MAX_ATOMIC_BYTES: usize = 1 << 20;

const ADMISSION_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs one operation of a call that has several. A retryable error promises that nothing has changed, so once the call
/// `has_effect`, it waits for admission instead.
async fn run_step<T, F: Future<Output = Result<T>>>(
    has_effect: bool,
    operation: impl Fn() -> F,
) -> Result<T> {
    loop {
        match operation().await {
            Err(error) if has_effect && error.is_retryable() => {}
            result => return result,
        }
        tokio::time::sleep(ADMISSION_RETRY_DELAY).await;
    }
}

/// Where a write starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WritePosition {
    /// At this file offset.
    Offset(u64),
    /// At the end of the file, which is determined under the exclusive lock.
    End,
    /// Like `End`, but the write fails with [`ErrorKind::UnexpectedSize`] unless the file has this size.
    EndAt(u64),
}

impl WritePosition {
    fn to_offset(self, size_bytes: u64) -> Result<u64> {
        match self {
            Self::Offset(offset) => Ok(offset),
            Self::End => Ok(size_bytes),
            Self::EndAt(offset) => {
                (offset == size_bytes).then_some(offset).ok_or(ErrorKind::UnexpectedSize.into())
            }
        }
    }
}

/// Where a write goes, and how it relates to the pages that the [`Kernel`](crate::Kernel) caches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// A write that a program has made.
    Direct(WritePosition),
    /// Like `Direct`, for a program that wants the end of the file and does not learn the offset. If another client appends
    /// during a fence, the replay writes after that data.
    Append(WritePosition),
    /// Modified pages of a mapping. Never extends the file.
    Writeback {
        /// The file offset of the first byte.
        offset: u64,
        /// [`FileSystem::fence_count`] when the pages were read. After a later fence the write fails with `EIO`,
        /// unless the replay was clean and has found the file unchanged.
        fence_count: u64,
    },
}

/// An open regular file. Clones share one open file description, which is closed when the last is dropped.
///
/// After a fence that discarded one of its changes or advisory locks, every operation fails with `EIO`.
#[derive(Clone)]
pub struct File {
    pub(crate) description: Arc<FileDescription>,
    caller: Caller,
}

pub(crate) struct FileDescription {
    pub shared: Arc<Shared>,
    pub inode: InodeNumber,
    pub status: Arc<HandleStatus>,
    pub is_page_writer: AtomicBool,
    /// The client's fence count when a lock call last found the inode.
    pub checked_fence_count: std::sync::atomic::AtomicU64,
}

impl Drop for FileDescription {
    fn drop(&mut self) {
        self.release_locks_in_background();
        if *self.is_page_writer.get_mut() {
            self.shared.page_writers.remove_writer(self.inode, &self.status, &self.shared.lock_holders);
        }
        self.shared.client.close_inode(self.inode);
        self.shared.orphans.handle_close(self.inode);
    }
}

impl std::fmt::Debug for File {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("File").field("inode", &self.inode()).finish_non_exhaustive()
    }
}

impl Inode {
    /// Loads the inode of an open file. It can be missing only after a fence: its creation was lost, or another
    /// client deleted it while this client's opens did not count.
    pub fn load_open(
        operation: &mut Operation<'_>,
        number: InodeNumber,
        mode: LockMode,
        status: &HandleStatus,
    ) -> Result<Self> {
        let result = Self::load(operation, number, mode);
        if result.as_ref().is_err_and(|error| error.errno() == libc::ESTALE) {
            return Err(Error::with_kind(
                ErrorKind::Fenced,
                format!("open file was lost in a fence (inode={number})"),
            ));
        }
        status.check_usable(number)?;
        result.and_then(|inode| inode.check_regular().map(|()| inode))
    }

    /// Has all effects of a write of `data`, which is not empty.
    pub fn write_contents(
        &mut self,
        operation: &mut Operation<'_>,
        offset: u64,
        data: Bytes,
        caller: &FileSystem,
        clear_setid: bool,
    ) -> Result<()> {
        self.write_range(operation, offset, data)?;
        self.remove_privileges(operation, caller, clear_setid)?;
        self.update_mtime_and_ctime(operation);
        Ok(())
    }

    pub fn open_regular(operation: &mut Operation<'_>, number: InodeNumber) -> Result<InodeNumber> {
        Self::load(operation, number, LockMode::Shared)?.check_regular()?;
        operation.open_inode(number)?;
        Ok(number)
    }
}

impl FileSystem {
    /// Opens a regular file for reading and writing.
    pub async fn open(&self, inode: InodeNumber) -> Result<File> {
        self.shared.client.confirm_permission_check(self.caller.id, inode);
        self.run(|operation| {
            operation.declare_permission_check();
            Inode::open_regular(operation, inode)
        })
        .await?;
        Ok(File::new(self, inode))
    }
}

impl File {
    /// Takes over the open count of a completed `Operation::open_inode`.
    pub(crate) fn new(file_system: &FileSystem, inode: InodeNumber) -> Self {
        let description = FileDescription {
            shared: file_system.shared.clone(),
            inode,
            status: Arc::new(HandleStatus::new(&file_system.shared.losses)),
            is_page_writer: false.into(),
            checked_fence_count: 0.into(),
        };
        Self { description: Arc::new(description), caller: file_system.caller }
    }

    /// The file's inode number.
    pub fn inode(&self) -> InodeNumber {
        self.description.inode
    }

    /// Returns the same open file description, acting for `caller`.
    pub fn with_caller(&self, caller: Caller) -> Self {
        Self { description: self.description.clone(), caller }
    }

    pub(crate) fn to_file_system(&self) -> FileSystem {
        FileSystem { shared: self.description.shared.clone(), caller: self.caller }
    }

    /// Fails with `EIO` if the handle has lost a change or an advisory lock.
    pub fn check_usable(&self) -> Result<()> {
        self.description.status.check_usable(self.inode())
    }

    pub(crate) async fn inspect_inode<T>(
        &self,
        inspect: impl Fn(&mut Operation<'_>, &Inode) -> Result<T>,
    ) -> Result<T> {
        let FileDescription { shared, inode, status, .. } = &*self.description;
        let load_and_inspect = |operation: &mut Operation<'_>| {
            let inode = Inode::load_open(operation, *inode, LockMode::Shared, status)?;
            inspect(operation, &inode)
        };
        shared.client.run(load_and_inspect).await
    }

    pub(crate) async fn modify_inode<T>(
        &self,
        modify: impl Fn(&mut Operation<'_>, &mut Inode) -> Result<T>,
    ) -> Result<T> {
        self.to_file_system().modify_inode(self.inode(), Some(&self.description.status), modify).await
    }

    /// Reads `length` bytes, or fewer at the end of the file.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        let mut slices = Vec::new();
        for start in (0..length).step_by(MAX_ATOMIC_BYTES) {
            let part = self.read_slices(offset + start as u64, length - start, LockMode::Shared).await?;
            let is_last = part.iter().map(Bytes::len).sum::<usize>() < MAX_ATOMIC_BYTES;
            slices.extend(part);
            if is_last {
                break;
            }
        }
        Ok(if slices.len() == 1 { slices.swap_remove(0) } else { slices.concat().into() })
    }

    /// One atomic read of up to [`MAX_ATOMIC_BYTES`] under a lock of `mode`, without copying.
    pub async fn read_slices(&self, offset: u64, length: usize, mode: LockMode) -> Result<Vec<Bytes>> {
        self.read_slices_if(offset, length, mode, || {
            self.description.shared.refusals.check_inode(self.inode())
        })
        .await
    }

    /// Fails if `precondition` fails under the file's lock.
    pub(crate) async fn read_slices_if(
        &self,
        offset: u64,
        length: usize,
        mode: LockMode,
        precondition: impl Fn() -> Result<()>,
    ) -> Result<Vec<Bytes>> {
        let end = offset.saturating_add(length.min(MAX_ATOMIC_BYTES) as u64);
        let read = |operation: &mut Operation<'_>| {
            let inode = Inode::load_open(operation, self.inode(), mode, &self.description.status)?;
            precondition()?;
            inode.read_range(operation, offset..end)
        };
        let shared = &self.description.shared;
        shared.retry_after_closes(|| shared.client.run(read)).await
    }

    /// The size in bytes.
    pub async fn get_size(&self) -> Result<u64> {
        self.inspect_inode(|_, inode| Ok(inode.value.size_bytes)).await
    }

    /// Writes all of `data`. A gap between the end of the file and `offset` becomes a hole.
    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.write_parts(offset, data, false).await
    }

    /// `has_effect` is as in [`run_step`].
    pub(crate) async fn write_parts(&self, mut offset: u64, data: &[u8], mut has_effect: bool) -> Result<()> {
        compute_end(offset, data.len() as u64)?;
        for part in data.chunks(MAX_ATOMIC_BYTES).map(Bytes::copy_from_slice) {
            let mode = WriteMode::Direct(WritePosition::Offset(offset));
            run_step(has_effect, || self.write_bytes(part.clone(), mode, false)).await?;
            (offset, has_effect) = (offset + part.len() as u64, true);
        }
        Ok(())
    }

    /// Writes `data` at the end of the file, and returns the offset of its first byte. Appends of other clients
    /// come between two parts of [`MAX_ATOMIC_BYTES`], never within one.
    pub async fn append(&self, data: &[u8]) -> Result<u64> {
        let mut parts = data.chunks(MAX_ATOMIC_BYTES).map(Bytes::copy_from_slice);
        let mode = WriteMode::Direct(WritePosition::End);
        let offset = self.write_bytes(parts.next().unwrap_or_default(), mode, false).await?;
        for part in parts {
            run_step(true, || self.write_bytes(part.clone(), mode, false)).await?;
        }
        Ok(offset)
    }

    /// One atomic write of up to [`MAX_ATOMIC_BYTES`]. Returns its offset.
    /// `clear_setid` is as in [`AttributeChanges`].
    pub async fn write_bytes(&self, data: Bytes, mode: WriteMode, clear_setid: bool) -> Result<u64> {
        self.write_bytes_if(data, mode, clear_setid, || Ok(())).await
    }

    /// Like [`write_bytes`](Self::write_bytes), but fails without effect if `precondition` fails under the file's lock. That may
    /// be called several times.
    pub async fn write_bytes_if(
        &self,
        data: Bytes,
        mode: WriteMode,
        clear_setid: bool,
        precondition: impl Fn() -> Result<()>,
    ) -> Result<u64> {
        let result = self.apply_write(data, mode, clear_setid, precondition).await;
        if let (Err(error), WriteMode::Writeback { fence_count, .. }) = (&result, mode) {
            self.record_failed_writeback(fence_count, error);
        }
        result
    }

    async fn apply_write(
        &self,
        data: Bytes,
        mode: WriteMode,
        clear_setid: bool,
        precondition: impl Fn() -> Result<()>,
    ) -> Result<u64> {
        ensure(data.len() <= MAX_ATOMIC_BYTES, libc::EINVAL)?;
        let is_writeback = matches!(mode, WriteMode::Writeback { .. });
        if is_writeback {
            // Invalid pages must fail without a request for the lock.
            self.description.shared.client.wait_for_replay().await?;
            self.check_writeback(mode)?;
        }
        let write = |operation: &mut Operation<'_>, inode: &mut Inode| {
            precondition()?;
            let mut data = data.clone();
            let offset = match mode {
                WriteMode::Direct(position) => position.to_offset(inode.value.size_bytes)?,
                WriteMode::Append(position) => {
                    let offset = position.to_offset(inode.value.size_bytes)?;
                    if offset == inode.value.size_bytes {
                        operation.declare_append();
                    }
                    offset
                }
                WriteMode::Writeback { offset, .. } => {
                    self.check_writeback(mode)?;
                    operation.declare_writeback(inode.number);
                    operation.allow_quota_overdraft();
                    let uids = self.description.shared.page_writers.list_uids(inode.number);
                    uids.into_iter().for_each(|uid| operation.add_uid(uid));
                    data.truncate(inode.value.size_bytes.saturating_sub(offset) as usize);
                    offset
                }
            };
            if !data.is_empty() {
                inode.write_contents(operation, offset, data, &self.to_file_system(), clear_setid)?;
            }
            Ok((offset, is_writeback.then(|| operation.get_transaction())))
        };
        // The kernel sends a writeback with any mapped handle, so a failed one can carry the pages of a usable one.
        let status = if is_writeback { &HandleStatus::default() } else { &*self.description.status };
        let (offset, writeback_transaction) =
            self.to_file_system().modify_inode(self.inode(), Some(status), write).await?;
        if let (Some(transaction), WriteMode::Writeback { fence_count, .. }) = (writeback_transaction, mode) {
            self.record_writeback(transaction, fence_count);
        }
        Ok(offset)
    }

    /// Like [`FileSystem::set_attributes`], and the handle fails if the change is lost.
    pub async fn set_attributes(&self, changes: AttributeChanges) -> Result<Attributes> {
        let caller = self.to_file_system();
        self.modify_inode(|operation, inode| inode.apply_changes(operation, &caller, &changes)).await
    }

    /// `ftruncate`.
    pub async fn set_size(&self, size_bytes: u64) -> Result<Attributes> {
        self.set_attributes(AttributeChanges { size_bytes: Some(size_bytes), ..Default::default() }).await
    }

    /// `fallocate`: extends the file to at least `size_bytes`. It reserves no space, since every write is
    /// copy-on-write.
    pub async fn extend_to(&self, size_bytes: u64) -> Result<()> {
        compute_end(0, size_bytes)?;
        self.modify_inode(|operation, inode| {
            inode.update_ctime(operation);
            if size_bytes > inode.value.size_bytes {
                inode.value.size_bytes = size_bytes;
                inode.update_mtime_and_ctime(operation);
            }
            let caller = self.to_file_system();
            inode.remove_privileges(operation, &caller, caller.must_allocation_clear_setid(inode))
        })
        .await
    }

    /// Deallocates a range, which then reads as zeros. The size is unchanged. Atomic for each 64 MiB of data.
    pub async fn punch_hole(&self, offset: u64, length: u64) -> Result<()> {
        let end = compute_end(offset, length)?;
        let mut resume_offset = Some(offset);
        while let Some(start) = resume_offset {
            let zero_batch = |operation: &mut Operation<'_>, inode: &mut Inode| {
                operation.use_delete_credit();
                let caller = self.to_file_system();
                inode.update_mtime_and_ctime(operation);
                inode.remove_privileges(operation, &caller, caller.must_allocation_clear_setid(inode))?;
                inode.zero_range(operation, start..end)
            };
            resume_offset = run_step(start > offset, || self.modify_inode(zero_batch)).await?;
        }
        Ok(())
    }

    /// `SEEK_DATA`, with a granularity of one chunk. Fails with `ENXIO` if only a hole follows `offset`.
    pub async fn seek_data(&self, offset: u64) -> Result<u64> {
        find_data(offset, |offset, limit| self.list_chunks(offset, limit)).await
    }

    /// `SEEK_HOLE`, with a granularity of one chunk. Fails with `ENXIO` at or past the end of the file.
    pub async fn seek_hole(&self, offset: u64) -> Result<u64> {
        find_hole(offset, |offset, limit| self.list_chunks(offset, limit)).await
    }

    /// Returns the indexes of the first `limit` stored chunks between `offset` and the end, and the file size.
    async fn list_chunks(&self, offset: u64, limit: usize) -> Result<(Vec<u64>, u64)> {
        self.inspect_inode(|operation, inode| {
            let size_bytes = inode.value.size_bytes;
            if offset >= size_bytes {
                return Ok((Vec::new(), size_bytes));
            }
            let chunk_indexes = offset / CHUNK_SIZE..size_bytes.div_ceil(CHUNK_SIZE);
            let chunks = operation.scan_chunks(inode.number, chunk_indexes, limit)?;
            Ok((chunks.into_iter().map(|(chunk_index, _)| chunk_index).collect(), size_bytes))
        })
        .await
    }

    /// `fsync`. Commits every completed operation of this client, and returns the sequence of the commit.
    pub async fn sync(&self) -> Result<Sequence> {
        let file_system = self.to_file_system();
        let result = file_system.sync_inode(self.inode()).await;
        let refusal_result =
            self.description.shared.refusals.report_failed_writeback(&self.description.status);
        let sequence = self.report_writeback_error().and(refusal_result).and(result)?;
        if file_system.fence_count() > 0 {
            // Only the inode shows whether the creation of a file that was never written is lost.
            self.inspect_inode(|_, _| Ok(())).await?;
        }
        self.check_usable().map(|()| sequence)
    }
}
