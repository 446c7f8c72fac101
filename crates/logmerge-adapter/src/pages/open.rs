//! Opens and closes files, and chooses between direct I/O and the page cache.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::sync::Arc;

use logmerge_fs::{
    AttributeChanges, Attributes, CreateOptions, Error, File, FileSystem, InodeNumber, LockOwner, Result,
    Timestamp,
};
use logmerge_runtime::HashMap;
use parking_lot::MutexGuard;

use super::{OPENER_SHARD_COUNT, OpenFile, OpenFiles};
use crate::pages::cache::{CacheHandle, CachedFile, ChangeKind, FileChange, HandleKind};
use crate::port::{FMODE_EXEC, FileHandle, OpenFlags, OpenMode};

pub type OpenReply = (FileHandle, OpenMode);
/// The last part must be dropped after the reply has been written.
pub type CreateReply = (Attributes, OpenReply, Option<FileChange>);

fn has_flag(flags: OpenFlags, flag: i32) -> bool {
    flags.0 & flag != 0
}

fn is_recently_modified(file_system: &FileSystem, attributes: &Attributes) -> bool {
    let environment = file_system.environment();
    let lease_nanos = environment.settings.lease.as_nanos() as u64;
    attributes.mtime > Timestamp::from(environment.clock.get_wall_time_nanos().saturating_sub(lease_nanos))
}

/// Whether `fs.protected_regular` at `level` forbids `O_CREAT` of an existing file in `directory`. See `proc_sys_fs(5)`.
fn is_protected_file(level: u8, directory: &Attributes, owner_uid: u32, caller_uid: u32) -> bool {
    let writer_bits = match level {
        0 => 0,
        1 => libc::S_IWOTH,
        _ => libc::S_IWOTH | libc::S_IWGRP,
    };
    directory.permissions & libc::S_ISVTX != 0
        && directory.permissions & writer_bits != 0
        && ![directory.uid, caller_uid].contains(&owner_uid)
}

impl OpenFiles {
    fn lock_opened_handles(&self, thread_id: u32) -> MutexGuard<'_, HashMap<u32, FileHandle>> {
        self.last_opened_handles[thread_id as usize % OPENER_SHARD_COUNT].lock()
    }

    /// `attributes` were read after `file` was opened.
    async fn prepare_handle(
        &self,
        file_system: &FileSystem,
        (file, attributes): (File, &Attributes),
        cached_file: CachedFile,
        flags: OpenFlags,
    ) -> Result<(OpenFile, OpenMode)> {
        let (opener_id, is_appending) = (file_system.caller().id, has_flag(flags, libc::O_APPEND));
        let is_writable = flags.is_writable();
        let kind = HandleKind {
            is_readable: flags.is_readable(),
            is_writable,
            is_direct_writer: is_writable && has_flag(flags, libc::O_DIRECT),
            // An older kernel allows no shared mapping otherwise. The page cache would divide an append at page boundaries.
            is_buffered_writer: flags.is_readable()
                && is_writable
                && !is_appending
                && !self.has_direct_io_mmap(),
        };
        if kind.is_mappable() {
            file.allow_page_writes(self.get_mapper_id(file_system)).await?;
        }
        // Its mappings can use pages that no READ has filled.
        if kind.is_buffered_writer {
            file.record_page_read(|| self.get_mapper_id(file_system));
        }
        let cache = CacheHandle::register(cached_file, kind, opener_id).await?;
        let keeps_pages = cache.finish_open(attributes.size_bytes).await?;
        if kind.is_readable {
            cache.wait_for_running_resize(&file, opener_id).await?;
        }
        // Each write would have to drop the pages that such a reader has cached.
        let is_being_written = || {
            cache.has_local_writer() || cache.is_contended() && is_recently_modified(file_system, attributes)
        };
        let avoids_page_cache = || has_flag(flags, libc::O_DIRECT) || is_being_written();
        let uses_page_cache =
            kind.is_buffered_writer || !(is_writable || self.has_direct_io_mmap() && avoids_page_cache());
        if !uses_page_cache {
            cache.record_direct_io();
        }
        // The FLUSH of a writable handle reports its lost writes.
        let mode = OpenMode { uses_direct_io: !uses_page_cache, keeps_pages, omits_flush: !is_writable };
        let is_executing = has_flag(flags, FMODE_EXEC);
        let has_unbounded_position = false.into();
        Ok((
            OpenFile {
                cache,
                file,
                uses_page_cache,
                is_appending,
                is_executing,
                has_unbounded_position,
                opener_id,
            },
            mode,
        ))
    }

    /// `attributes` were read after `file` was opened.
    pub async fn open_file(
        &self,
        file_system: &FileSystem,
        file: File,
        attributes: &Attributes,
        flags: OpenFlags,
    ) -> Result<OpenReply> {
        let cached_file = self.caches.get_file(file.inode());
        let (open_file, mode) =
            self.prepare_handle(file_system, (file, attributes), cached_file, flags).await?;
        let (opener_id, is_writable) = (open_file.opener_id, open_file.cache.kind.is_writable);
        let handle = self.handles.insert(Arc::new(open_file));
        if is_writable {
            self.lock_opened_handles(opener_id).insert(opener_id, handle);
        }
        Ok((handle, mode))
    }

    /// The kernel completes `O_TRUNC` with a SETATTR that has no handle. Returns the handle that must fail if a fence
    /// discards that truncation: the one that the caller opened last, if it is of `inode`.
    pub(super) fn take_truncating_file(&self, file_system: &FileSystem, inode: InodeNumber) -> Option<File> {
        let thread_id = file_system.caller().id;
        let handle = self.lock_opened_handles(thread_id).remove(&thread_id)?;
        let file = self.get_file(file_system, handle).ok()?;
        (file.inode() == inode && file.check_usable().is_ok()).then_some(file)
    }

    pub fn is_file_open(&self, inode: InodeNumber) -> bool {
        self.handles.filter_map(|open_file| Some(open_file.file.inode())).contains(&inode)
    }

    /// Registers the file of a CREATE or TMPFILE, whose reply assigns the kernel's size.
    pub async fn open_created_file(
        &self,
        file_system: &FileSystem,
        created: (File, Attributes),
        flags: OpenFlags,
    ) -> Result<CreateReply> {
        let cached_file = self.caches.get_new_file(created.1.inode);
        // The kernel's size of an unprotected file may be outdated.
        let is_protected = flags.is_readable() || has_flag(flags, libc::O_DIRECT);
        let kind = is_protected.then_some(ChangeKind::Creation);
        self.finish_create(file_system, created, cached_file, flags, kind).await
    }

    async fn finish_create(
        &self,
        file_system: &FileSystem,
        (file, mut attributes): (File, Attributes),
        cached_file: CachedFile,
        flags: OpenFlags,
        assignment_kind: Option<ChangeKind>,
    ) -> Result<CreateReply> {
        let (open_file, mode) =
            self.prepare_handle(file_system, (file, &attributes), cached_file, flags).await?;
        let mut change = None;
        if let Some(kind) = assignment_kind {
            let assignment = self.prepare_assignment(file_system, attributes, kind, 0);
            let assignment = Box::pin(assignment).await?;
            (attributes, change) = (assignment.attributes, Some(assignment.change));
        }
        Ok((attributes, (self.handles.insert(Arc::new(open_file)), mode), change))
    }

    /// Runs a CREATE that must not fail if the name exists. The kernel checks no permission on the result.
    pub async fn open_or_create_file(
        &self,
        file_system: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        options: CreateOptions,
        flags: OpenFlags,
        clear_setid: bool,
    ) -> Result<CreateReply> {
        let access = flags.to_access_mask() as u32;
        let (file, mut attributes, is_created) =
            file_system.open_or_create_with_access(parent, name, options, access).await?;
        if is_created {
            return self.open_created_file(file_system, (file, attributes), flags).await;
        }
        let directory = file_system.get_attributes_for_walk(parent, false).await?.0;
        let protection_level = self.port.read_protection_level();
        if is_protected_file(protection_level, &directory, attributes.uid, file_system.caller().uid) {
            return Err(Error::from_errno(libc::EACCES));
        }
        // The kernel would refuse the open only after the truncation.
        let is_running = |other: &Arc<OpenFile>| other.is_executing && other.file.inode() == file.inode();
        if has_flag(flags, libc::O_TRUNC)
            && !self.handles.filter_map(|other| is_running(other).then_some(())).is_empty()
        {
            return Err(Error::from_errno(libc::ETXTBSY));
        }
        let cached_file = self.caches.get_file(file.inode());
        if has_flag(flags, libc::O_TRUNC) {
            let clear_setid = clear_setid || self.must_clear_setid(file_system, file.inode()).await?;
            attributes = file
                .set_attributes(AttributeChanges { size_bytes: Some(0), clear_setid, ..Default::default() })
                .await?;
            // The kernel does not know of this truncation, and another process may have the file open.
            cached_file.release_lock(None).await;
        }
        let kind = Some(ChangeKind::ExistingOpen);
        self.finish_create(file_system, (file, attributes), cached_file, flags, kind).await
    }

    /// The kernel takes the file position after an append from its size. Called when a file lock has been acquired, after
    /// which cooperating nodes leave the size alone.
    pub async fn prepare_appends(&self, handle: FileHandle, thread_id: u32) -> Result<()> {
        let open_file = self.handles.inspect(handle, Arc::clone)?;
        if open_file.is_appending {
            Box::pin(open_file.cache.prepare_size_read(thread_id)).await?;
        }
        Ok(())
    }

    /// Releases the `fcntl` locks of `owner`.
    /// If that is slow and the caller has been killed, it finishes in the background.
    pub async fn flush_file(
        &self,
        file_system: &FileSystem,
        handle: FileHandle,
        owner: LockOwner,
    ) -> Result<()> {
        let (file, writebacks) = (self.get_file(file_system, handle)?, self.writebacks.clone());
        let mut release = Box::pin(async move {
            writebacks.wait_for_deferred_writes(file.inode()).await;
            let close_result = file.close_descriptor(owner).await;
            close_result.and(file.check_usable()).and(file.report_writeback_error())
        });
        let probe_interval = file_system.environment().settings.lease / 20;
        // Only a request that has to wait allocates.
        let wait_until_exiting =
            async { self.port.wait_until_exiting(file_system.caller().id, probe_interval).await };
        tokio::select! {
            biased;
            result = &mut release => result,
            () = wait_until_exiting => {
                tokio::spawn(release);
                Err(Error::from_errno(libc::EINTR))
            }
        }
    }

    pub async fn close_file(&self, handle: FileHandle) -> Result<()> {
        let open_file = self.handles.remove(handle).ok_or(Error::from_errno(libc::EBADF))?;
        if open_file.cache.kind.is_writable
            && let Entry::Occupied(entry) =
                self.lock_opened_handles(open_file.opener_id).entry(open_file.opener_id)
            && *entry.get() == handle
        {
            entry.remove();
        }
        let (result, file) = (open_file.file.unlock_all().await, open_file.file.clone());
        drop(open_file);
        // If they fail, the users of this handle must be told.
        self.writebacks.wait_for_deferred_writes(file.inode()).await;
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::port::build_placeholder_attributes;

    #[test]
    fn only_a_third_users_file_in_a_shared_sticky_directory_is_protected() {
        let is_protected = |level, permissions, owner_uid| {
            let directory = build_placeholder_attributes(
                InodeNumber::ROOT,
                logmerge_fs::FileType::Directory,
                permissions,
            );
            is_protected_file(level, &Attributes { uid: 1, ..directory }, owner_uid, 2)
        };
        assert_eq!([1, 2, 3].map(|owner_uid| is_protected(1, 0o1777, owner_uid)), [false, false, true]);
        assert_eq!([0, 1, 2].map(|level| is_protected(level, 0o1770, 3)), [false, false, true]);
        assert!(!is_protected(2, 0o777, 3));
    }
}
