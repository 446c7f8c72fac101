//! `unlink` and `rmdir`.

use std::ffi::OsStr;

use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, InodeValue, Key, KeyKind, KeyRange};

use crate::error::ensure;
use crate::inode::{Entry, Inode};
use crate::orphans::Cleanup;
use crate::{ErrorKind, FileSystem, Result, UnlinkedInode};

impl FileSystem {
    /// Removes a name that is not a directory. A file stays usable while any client has it open.
    pub async fn unlink(&self, parent: InodeNumber, name: impl AsRef<OsStr>) -> Result<()> {
        self.remove_entry(parent, name.as_ref(), false, None).await.map(drop)
    }

    /// Removes an empty directory. It keeps its attributes while any client has it open, and accepts no entries.
    pub async fn rmdir(&self, parent: InodeNumber, name: impl AsRef<OsStr>) -> Result<()> {
        self.remove_entry(parent, name.as_ref(), true, None).await.map(drop)
    }

    /// [`rmdir`](Self::rmdir) if `is_directory`, otherwise [`unlink`](Self::unlink). Fails with [`ErrorKind::DirectoryMoved`] if
    /// `expected_directory` has another name by now.
    pub async fn remove_entry(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        is_directory: bool,
        expected_directory: Option<InodeNumber>,
    ) -> Result<UnlinkedInode> {
        let key = Entry::build_key(parent, name)?;
        let remove = |operation: &mut Operation<'_>| {
            operation.use_delete_credit();
            Entry::declare_change(operation, parent, &key);
            let directory = Inode::load_directory(operation, parent)?;
            let entry = Entry::load(operation, &key, LockMode::Exclusive)?;
            check_expected_directory(operation, expected_directory, Some(entry))?;
            let removed = self.unlink_inode(operation, (&directory, name), entry, is_directory)?;
            operation.delete(key.clone())?;
            operation.touch_directory(parent)?;
            Ok(removed)
        };
        let (unlinked, cleanup) = self.run_change(&[parent], remove).await?;
        self.finish_cleanup(cleanup).await;
        Ok(unlinked)
    }

    /// Drops the link that `entry` holds at `location`, a directory and a name. The caller deletes or overwrites the entry.
    pub(crate) fn unlink_inode(
        &self,
        operation: &mut Operation<'_>,
        location: (&Inode, &OsStr),
        entry: Entry,
        expects_directory: bool,
    ) -> Result<(UnlinkedInode, Cleanup)> {
        let type_errno = if expects_directory { libc::ENOTDIR } else { libc::EISDIR };
        ensure(entry.is_directory() == expects_directory, type_errno)?;
        let mut time = None;
        if entry.is_directory() {
            operation.declare_read(&Key::for_inode(entry.inode), LockMode::Exclusive);
            operation.declare_read(&Key::for_directory_time(entry.inode), LockMode::Exclusive);
            let children = KeyRange::for_kind(entry.inode, KeyKind::DirectoryEntry);
            ensure(operation.scan(&children, LockMode::Shared, 1)?.is_empty(), libc::ENOTEMPTY)?;
            time = operation.lock_directory_time(entry.inode)?;
        }
        let mut inode = Inode::load(operation, entry.inode, LockMode::Exclusive)?;
        self.check_removal(operation, location, &inode)?;
        let cleanup = inode.remove_link(operation)?;
        let is_deleted = inode.has_flag(InodeValue::DELETION_PENDING);
        Ok((UnlinkedInode { attributes: inode.to_complete_attributes(time), is_deleted }, cleanup))
    }
}

/// Fails with [`ErrorKind::DirectoryMoved`] if the directory `expected` still has a name and `entry` does not name it.
pub(crate) fn check_expected_directory(
    operation: &mut Operation<'_>,
    expected: Option<InodeNumber>,
    entry: Option<Entry>,
) -> Result<()> {
    match expected.filter(|expected| entry.is_none_or(|entry| entry.inode != *expected)) {
        Some(moved) => {
            let inode = Inode::find(operation, moved, LockMode::Shared)?;
            let has_name = inode.is_some_and(|inode| inode.value.link_count > 0);
            if has_name { Err(ErrorKind::DirectoryMoved.into()) } else { Ok(()) }
        }
        None => Ok(()),
    }
}
