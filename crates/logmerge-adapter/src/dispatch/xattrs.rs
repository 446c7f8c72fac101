//! GETXATTR and LISTXATTR.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use logmerge_fs::{AclKind, Bytes, Error, InodeNumber, Result};

use super::context::Context;
use super::deleted_targets::find_unrepeated_call;

impl Context {
    pub async fn get_xattr(&self, inode: InodeNumber, name: &OsStr) -> Result<Bytes> {
        if name == "security.capability" && !self.port.is_own_thread(self.thread_id()) {
            self.files.prepare_buffered_write(inode, self.thread_id()).await?;
        }
        if inode == self.port.root() && name == super::commits::LOSSES_XATTR_NAME {
            return self.commits.describe_losses().map(Bytes::from).ok_or(Error::from_errno(libc::ENODATA));
        }
        if name == super::control::STATUS_XATTR_NAME {
            return Box::pin(self.encode_status()).await;
        }
        let is_acl = AclKind::from_xattr_name(name).is_some();
        if is_acl && !self.ttls.may_cache_acl(inode) {
            self.attributes.prepare_acl_reply(&self.caller, inode).await;
        } else if name.as_bytes().starts_with(b"user.") {
            self.attributes.recheck_access(&self.caller, inode, libc::R_OK).await?;
        }
        let result = self.caller.get_xattr(inode, name).await;
        if is_acl {
            self.directories.wait_for_dentry_exchange(inode).await;
            if let Err(error) = &result
                && Box::pin(find_unrepeated_call(&*self.port, self.thread_id(), error)).await.is_some()
            {
                return Err(Error::from_errno(libc::ENODATA));
            }
        }
        result.inspect_err(|error| {
            // `truncate` and `chown` read `security.capability`, and `cap_inode_need_killpriv` ignores an error.
            if error.errno() == libc::ESTALE && name.as_bytes().starts_with(b"security.") {
                let timeout = self.caller.environment().settings.lease;
                self.directories.retries.allow_ignored_error(self.thread_id(), error, timeout);
            }
        })
    }

    pub async fn list_xattrs(&self, inode: InodeNumber) -> Result<Bytes> {
        Ok(encode_xattr_names(&self.caller.list_xattrs(inode).await?, self.caller.caller().uid))
    }
}

/// Returns the names that `uid` may see, each followed by a NUL.
pub fn encode_xattr_names(names: &[OsString], uid: u32) -> Bytes {
    let names =
        names.iter().map(|name| name.as_bytes()).filter(|name| uid == 0 || !name.starts_with(b"trusted."));
    names.flat_map(|name| name.iter().copied().chain([0])).collect()
}
