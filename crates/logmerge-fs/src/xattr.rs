//! Extended attributes. The limits let one operation list or delete all those of an inode.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use logmerge_client::{LockMode, Operation};
use logmerge_format::{
    AppendReceipt, InodeNumber, InodeValue, KEY_PREFIX_BYTES, Key, KeyRange, MAX_NAME_BYTES, MAX_VALUE_BYTES,
};

use crate::error::ensure;
use crate::inode::Inode;
use crate::{AclKind, Error, FileSystem, Result, XattrMode};

/// Attributes per inode. 256 names of 255 bytes and a terminator fill the 64 KiB that `listxattr` can return.
pub const MAX_XATTR_COUNT: usize = 256;
/// The sum of the value lengths of one inode's attributes.
pub const MAX_XATTR_TOTAL_BYTES: usize = 1 << 20;

pub(crate) fn validate_name(name: &OsStr) -> Result<&[u8]> {
    let name = name.as_bytes();
    ensure((1..=MAX_NAME_BYTES).contains(&name.len()), libc::ERANGE)?;
    ensure(!name.contains(&0), libc::EINVAL)?;
    let namespaces: [&[u8]; 3] = [b"user.", b"security.", b"trusted."];
    ensure(namespaces.iter().any(|namespace| name.starts_with(namespace)), libc::EOPNOTSUPP)?;
    Ok(name)
}

/// The name in an xattr key or a directory entry key.
pub(crate) fn extract_name(key: &Key) -> OsString {
    OsStr::from_bytes(&key.as_bytes()[KEY_PREFIX_BYTES..]).to_owned()
}

impl Inode {
    pub fn find_xattr(&self, operation: &mut Operation<'_>, name: &[u8]) -> Result<Option<Bytes>> {
        if !self.has_flag(InodeValue::HAS_XATTRS) {
            return Ok(None);
        }
        Ok(operation.get(&Key::for_xattr(self.number, name), LockMode::Shared)?)
    }

    pub fn scan_xattrs(&self, operation: &mut Operation<'_>) -> Result<Vec<(Key, Bytes)>> {
        if !self.has_flag(InodeValue::HAS_XATTRS) {
            return Ok(Vec::new());
        }
        Ok(operation.scan(&self.build_xattr_range(), LockMode::Shared, MAX_XATTR_COUNT)?)
    }

    pub fn build_xattr_range(&self) -> KeyRange {
        KeyRange::new(Key::for_xattr(self.number, &[]), AppendReceipt::build_key_range(self.number).start)
    }

    /// Whether the xattr `name` may exist and have an effect. Format version 2 stored the ACL of an `O_TMPFILE` file without its flag.
    pub fn may_have_xattr(&self, name: &OsStr) -> bool {
        self.has_flag(InodeValue::HAS_XATTRS)
            && AclKind::from_xattr_name(name).is_none_or(|kind| self.has_flag(kind.inode_flag()))
    }

    pub fn store_xattr(
        &mut self,
        operation: &mut Operation<'_>,
        name: &[u8],
        value: Bytes,
        mode: XattrMode,
    ) -> Result<()> {
        let (key, mut others) = (Key::for_xattr(self.number, name), self.scan_xattrs(operation)?);
        let exists = others.extract_if(.., |(other_key, _)| *other_key == key).count() > 0;
        ensure(mode != XattrMode::Create || !exists, libc::EEXIST)?;
        ensure(mode != XattrMode::Replace || exists, libc::ENODATA)?;
        let total_bytes = value.len() + others.iter().map(|(_, value)| value.len()).sum::<usize>();
        ensure(others.len() < MAX_XATTR_COUNT && total_bytes <= MAX_XATTR_TOTAL_BYTES, libc::ENOSPC)?;
        self.value.flags |= InodeValue::HAS_XATTRS;
        Ok(operation.put(key, value)?)
    }

    /// Returns whether the attribute existed.
    pub fn delete_xattr(&self, operation: &mut Operation<'_>, name: &[u8]) -> Result<bool> {
        let exists = self.find_xattr(operation, name)?.is_some();
        if exists {
            operation.delete(Key::for_xattr(self.number, name))?;
        }
        Ok(exists)
    }
}

impl FileSystem {
    /// Fails with `ENODATA` if the attribute does not exist.
    pub async fn get_xattr(&self, inode: InodeNumber, name: impl AsRef<OsStr>) -> Result<Bytes> {
        let (name, acl_kind) = (name.as_ref(), AclKind::from_xattr_name(name.as_ref()));
        let name = if acl_kind.is_some() { name.as_bytes() } else { validate_name(name)? };
        self.run(|operation| {
            operation.declare_permission_check();
            let inode = Inode::load(operation, inode, LockMode::Shared)?;
            match acl_kind {
                Some(kind) => inode.read_acl(operation, kind),
                None => inode.find_xattr(operation, name),
            }
        })
        .await?
        .ok_or(Error::from_errno(libc::ENODATA))
    }

    /// Returns the attribute names in byte order.
    pub async fn list_xattrs(&self, inode: InodeNumber) -> Result<Vec<OsString>> {
        self.run(|operation| {
            let inode = Inode::load(operation, inode, LockMode::Shared)?;
            let mut names =
                Vec::from_iter(inode.scan_xattrs(operation)?.iter().map(|(key, _)| extract_name(key)));
            names.retain(|name| inode.may_have_xattr(name));
            Ok(names)
        })
        .await
    }

    /// Sets an attribute in the `user`, `security` or `trusted` namespace, or an [ACL](Self::set_acl). Fails with `E2BIG` for a value over
    /// 64 KiB, and with `ENOSPC` past [`MAX_XATTR_COUNT`] or [`MAX_XATTR_TOTAL_BYTES`].
    pub async fn set_xattr(
        &self,
        inode: InodeNumber,
        name: impl AsRef<OsStr>,
        value: &[u8],
        mode: XattrMode,
    ) -> Result<()> {
        if let Some(kind) = AclKind::from_xattr_name(name.as_ref()) {
            return self.set_acl(inode, kind, value, false).await;
        }
        let name = validate_name(name.as_ref())?;
        ensure(value.len() <= MAX_VALUE_BYTES, libc::E2BIG)?;
        let value = Bytes::copy_from_slice(value);
        self.modify_inode(inode, None, |operation, inode| {
            self.check_xattr_change(operation, inode, name)?;
            inode.update_ctime(operation);
            inode.store_xattr(operation, name, value.clone(), mode)
        })
        .await
    }

    /// Fails with `ENODATA` if the attribute does not exist.
    pub async fn remove_xattr(&self, inode: InodeNumber, name: impl AsRef<OsStr>) -> Result<()> {
        if let Some(kind) = AclKind::from_xattr_name(name.as_ref()) {
            return self.set_acl(inode, kind, &[], false).await;
        }
        let name = validate_name(name.as_ref())?;
        self.modify_inode(inode, None, |operation, inode| {
            self.check_xattr_change(operation, inode, name)?;
            operation.use_delete_credit();
            inode.update_ctime(operation);
            ensure(inode.delete_xattr(operation, name)?, libc::ENODATA)
        })
        .await
    }
}
