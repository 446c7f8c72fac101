//! Truncations, FALLOCATE, and the other replies that assign the kernel's size.

use libc::{FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE};
use logmerge_fs::{AttributeChanges, Attributes, Error, File, FileSystem, InodeNumber, Result, TimeChange};

use super::OpenFiles;
use super::size_checks::check_size_limit;
use crate::pages::cache::{ChangeKind, FileChange, delay_abort};
use crate::port::{CancellableReply, FileHandle, RequestId};

/// Attributes that the kernel applies whenever the caller next runs, even over a later size. Must be dropped after the reply has
/// been written.
pub struct Assignment {
    pub attributes: Attributes,
    pub(super) change: FileChange,
    /// The watchdog's, before `attributes` were read.
    phase: u64,
}

impl OpenFiles {
    /// Runs an `operation` whose SETATTR or LINK reply has its result.
    pub async fn run_assignment(
        &self,
        file_system: &FileSystem,
        operation: impl Future<Output = Result<Attributes>>,
    ) -> Result<Assignment> {
        let phase = self.port.get_phase();
        // It may wait for other nodes, so no release may wait for it.
        let attributes = operation.await?;
        self.prepare_assignment(file_system, attributes, ChangeKind::Assignment, phase).await
    }

    pub(super) async fn prepare_assignment(
        &self,
        file_system: &FileSystem,
        mut attributes: Attributes,
        kind: ChangeKind,
        phase: u64,
    ) -> Result<Assignment> {
        let cached_file = self.caches.get_file(attributes.inode);
        loop {
            let mut change = cached_file.start_change(kind.clone(), file_system.caller().id).await?;
            if !change.accepts_earlier_size(attributes.size_bytes) {
                attributes = Box::pin(file_system.get_attributes(attributes.inode)).await?;
            }
            if change.try_finish_assignment(attributes.size_bytes) {
                return Ok(Assignment { attributes, change, phase });
            }
        }
    }

    /// Writes `reply` if the watchdog may have to cancel it. Returns whether that has succeeded, or `None` for any other reply.
    pub fn try_send_assignment(
        &self,
        request_id: RequestId,
        assignment: &Assignment,
        build_reply: fn(&Attributes) -> CancellableReply<'_>,
    ) -> Option<bool> {
        let Assignment { attributes, change, phase } = assignment;
        let is_sent = change
            .is_protected()
            .then(|| self.port.try_send_reply(*phase, request_id, build_reply(attributes)))?;
        if !is_sent {
            change.cancel_assignment();
        }
        Some(is_sent)
    }

    pub async fn change_attributes(
        &self,
        file_system: &FileSystem,
        inode: InodeNumber,
        handle: Option<FileHandle>,
        changes: AttributeChanges,
    ) -> Result<Assignment> {
        self.writebacks.wait_for_deferred_writes(inode).await;
        let file = handle.map(|handle| self.get_file(file_system, handle)).transpose()?;
        match changes.size_bytes {
            Some(size_bytes) => {
                Box::pin(self.truncate_file(file_system, inode, file, changes, size_bytes)).await
            }
            None => self.run_assignment(file_system, set_attributes(file_system, inode, file, changes)).await,
        }
    }

    async fn truncate_file(
        &self,
        file_system: &FileSystem,
        inode: InodeNumber,
        file: Option<File>,
        mut changes: AttributeChanges,
        size_bytes: u64,
    ) -> Result<Assignment> {
        let phase = self.port.get_phase();
        let mut change =
            self.caches.get_file(inode).start_change(ChangeKind::Truncation, file_system.caller().id).await?;
        changes.clear_setid |= self.must_clear_setid(file_system, inode).await?;
        // After an extending asynchronous write fails, the kernel truncates the file to its own size. That rollback has the fields
        // of an `ftruncate`, and must not undo another node's change. The kernel ignores its error.
        if let Some(file) = &file
            && change.may_be_append_offset(size_bytes)
            && !self.port.is_explicit_truncation(file_system.caller().id, inode, size_bytes).await
        {
            if file.get_size().await? != size_bytes {
                change.prepare_retry().await;
                return Err(Error::from_errno(libc::EINTR));
            }
            // Another node may change the size before `changes` are applied.
            (changes.size_bytes, changes.mtime) = (None, changes.mtime.or(Some(TimeChange::Now)));
        }
        check_size_limit(&*self.port, file_system, inode, size_bytes).await?;
        let file = file.or_else(|| self.take_truncating_file(file_system, inode).filter(|_| size_bytes == 0));
        let attributes = change.apply_operation(set_attributes(file_system, inode, file, changes)).await?;
        delay_abort(change.drop_truncated_page(attributes.size_bytes)).await;
        if change.try_finish_assignment(attributes.size_bytes) {
            return Ok(Assignment { attributes, change, phase });
        }
        drop(change);
        self.prepare_assignment(file_system, attributes, ChangeKind::Assignment, phase).await
    }

    /// Runs a FALLOCATE. Keep the result until the reply has been written.
    pub async fn allocate_range(
        &self,
        file_system: &FileSystem,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: i32,
    ) -> Result<FileChange> {
        if mode & !(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE) != 0 {
            return Err(Error::from_errno(libc::EOPNOTSUPP));
        }
        let (open_file, file) = self.get_current_file(file_system, handle).await?;
        let mut change =
            open_file.cache.file.start_change(ChangeKind::Allocation, file_system.caller().id).await?;
        if mode & FALLOC_FL_KEEP_SIZE == 0 {
            check_size_limit(&*self.port, file_system, file.inode(), offset.saturating_add(length)).await?;
        }
        if mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE) != 0 {
            // The kernel zeros its pages only after the reply. A writeback until then would restore the punched bytes.
            let _invalidation = change.invalidate_pages(Some(offset), length).await;
            self.writebacks.wait_for_deferred_writes(file.inode()).await;
            change.apply_operation(file.punch_hole(offset, length)).await?;
        }
        let mut min_bytes = 0;
        if mode & FALLOC_FL_KEEP_SIZE == 0 {
            min_bytes = offset.saturating_add(length);
            let _invalidation = change.invalidate_pages(None, 0).await;
            self.writebacks.wait_for_deferred_writes(file.inode()).await;
            change.apply_operation(file.extend_to(min_bytes)).await?;
        } else if mode == FALLOC_FL_KEEP_SIZE {
            // This sets the ctime and clears the set-id bits.
            change.apply_operation(file.extend_to(0)).await?;
        }
        change.finish_allocation(min_bytes);
        Ok(change)
    }
}

async fn set_attributes(
    file_system: &FileSystem,
    inode: InodeNumber,
    file: Option<File>,
    changes: AttributeChanges,
) -> Result<Attributes> {
    match file {
        Some(file) => file.set_attributes(changes).await,
        None => file_system.set_attributes(inode, changes).await,
    }
}
