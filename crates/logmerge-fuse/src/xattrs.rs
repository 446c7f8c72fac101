//! Extended attributes. A retry on a directory that was removed after its lookup takes effect at that lookup (see `stale`).

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use logmerge_fs::{Bytes, Error, InodeNumber, Result, XattrMode, Xattrs};

use crate::dispatch::Context;

impl Context {
    /// Returns the snapshot of `inode` if `error` says that it is a removed directory, and otherwise `error`.
    fn find_removed_xattrs(&self, inode: InodeNumber, error: Error) -> Result<Xattrs> {
        if error.errno() != libc::ESTALE || !self.may_use_snapshot(inode) {
            return Err(error);
        }
        self.state.retries.get_directory_xattrs(self.thread_id(), inode).ok_or(error)
    }

    fn find_removed_xattr(&self, inode: InodeNumber, name: &OsStr, error: Error) -> Result<Bytes> {
        self.find_removed_xattrs(inode, error)?.remove(name).ok_or(Error::from_errno(libc::ENODATA))
    }

    pub async fn get_xattr(&self, inode: InodeNumber, name: &OsStr) -> Result<Bytes> {
        let result = self.file_system.get_xattr(inode, name).await;
        result.or_else(|error| self.find_removed_xattr(inode, name, error)).inspect_err(|error| {
            // `truncate` and `chown` read `security.capability`, and `cap_inode_need_killpriv` ignores an error.
            if error.errno() == libc::ESTALE && name.as_bytes().starts_with(b"security.") {
                self.state
                    .retries
                    .allow_ignored_error(self.thread_id(), self.file_system.environment().settings.lease);
            }
        })
    }

    pub async fn list_xattrs(&self, inode: InodeNumber) -> Result<Vec<OsString>> {
        let result = self.file_system.list_xattrs(inode).await;
        result.or_else(|error| Ok(self.find_removed_xattrs(inode, error)?.into_keys().collect()))
    }

    pub async fn set_xattr(
        &self,
        inode: InodeNumber,
        name: &OsStr,
        value: &[u8],
        mode: XattrMode,
    ) -> Result<()> {
        let result = self.file_system.set_xattr(inode, name, value, mode).await;
        result
            .map(|()| self.state.retries.discard_snapshot(self.thread_id(), inode))
            .or_else(|error| mode.check_existence(self.find_removed_xattrs(inode, error)?.contains_key(name)))
    }

    pub async fn remove_xattr(&self, inode: InodeNumber, name: &OsStr) -> Result<()> {
        let result = self.file_system.remove_xattr(inode, name).await;
        result
            .map(|()| self.state.retries.discard_snapshot(self.thread_id(), inode))
            .or_else(|error| self.find_removed_xattr(inode, name, error).map(drop))
    }
}
