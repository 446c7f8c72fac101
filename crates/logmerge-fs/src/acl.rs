//! POSIX access control lists. They are stored as xattrs in the encoding of Linux, whose kernel enforces them.
//!
//! The permission bits of an inode are the owner, mask and other entries of its access ACL. Only the mode holds them, so
//! `chmod` changes no ACL item, and an ACL of only those three entries has none.

use std::ffi::OsStr;

use bytes::Bytes;
use logmerge_client::Operation;
use logmerge_format::{FormatError, InodeNumber, InodeValue, Key};

use crate::error::ensure;
use crate::inode::Inode;
use crate::{Error, FileSystem, FileType, Result, XattrMode};

const VERSION: [u8; 4] = 2u32.to_le_bytes();
/// A kernel reads an ACL into one page.
const MAX_ACL_BYTES: usize = 4096;

// The tags of entries, in the order that an ACL has them.
const OWNER: u16 = 0x01;
const NAMED_USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const NAMED_GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHER: u16 = 0x20;

/// The two ACLs of an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AclKind {
    /// Controls access to the inode.
    Access,
    /// New inodes in the directory inherit it, and then ignore the umask.
    Default,
}

impl AclKind {
    /// The xattr that holds this ACL.
    pub fn xattr_name(self) -> &'static str {
        match self {
            Self::Access => "system.posix_acl_access",
            Self::Default => "system.posix_acl_default",
        }
    }

    /// The inverse of [`Self::xattr_name`].
    pub fn from_xattr_name(name: &OsStr) -> Option<Self> {
        [Self::Access, Self::Default].into_iter().find(|kind| name == kind.xattr_name())
    }

    pub(crate) fn inode_flag(self) -> u32 {
        match self {
            Self::Access => InodeValue::HAS_ACCESS_ACL,
            Self::Default => InodeValue::HAS_DEFAULT_ACL,
        }
    }
}

struct AclEntry {
    tag: u16,
    permissions: u16,
    id: u32,
}

/// A valid ACL.
struct Acl(Vec<AclEntry>);

impl Acl {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (records, []) = bytes.strip_prefix(&VERSION)?.as_chunks::<8>() else { return None };
        let entries =
            Vec::from_iter(records.iter().map(|record| u64::from_le_bytes(*record)).map(|record| AclEntry {
                tag: record as u16,
                permissions: (record >> 16) as u16,
                id: (record >> 32) as u32,
            }));
        let (named_tags, other_tags): (Vec<_>, Vec<_>) =
            entries.iter().map(|entry| entry.tag).partition(|tag| [NAMED_USER, NAMED_GROUP].contains(tag));
        let has_required_tags = other_tags == [OWNER, OWNING_GROUP, MASK, OTHER]
            || other_tags == [OWNER, OWNING_GROUP, OTHER] && named_tags.is_empty();
        let is_valid = has_required_tags
            && entries.is_sorted_by_key(|entry| entry.tag)
            && entries.iter().all(|entry| entry.permissions <= 0o7);
        is_valid.then_some(Self(entries))
    }

    fn encode(&self) -> Bytes {
        let records = self.0.iter().flat_map(|entry| {
            (u64::from(entry.tag) | u64::from(entry.permissions) << 16 | u64::from(entry.id) << 32)
                .to_le_bytes()
        });
        VERSION.into_iter().chain(records).collect()
    }

    /// Whether the permission bits cannot express it.
    fn is_extended(&self) -> bool {
        self.0.len() > 3
    }

    /// The index of each entry that the permission bits hold, and its shift there.
    fn list_mode_entries(&self) -> [(usize, u32); 3] {
        [(0, 6), (self.0.len() - 2, 3), (self.0.len() - 1, 0)]
    }

    fn get_mode(&self) -> u32 {
        self.list_mode_entries()
            .iter()
            .map(|(index, shift)| u32::from(self.0[*index].permissions) << shift)
            .sum()
    }

    fn set_mode(&mut self, mode: u32) {
        for (index, shift) in self.list_mode_entries() {
            self.0[index].permissions = (mode >> shift & 0o7) as u16;
        }
    }
}

impl Inode {
    fn find_acl(&self, operation: &mut Operation<'_>, kind: AclKind) -> Result<Option<Acl>> {
        if !self.has_flag(kind.inode_flag()) {
            return Ok(None);
        }
        let bytes = self.find_xattr(operation, kind.xattr_name().as_bytes())?;
        bytes.map(|bytes| self.decode_acl(kind, &bytes)).transpose()
    }

    fn decode_acl(&self, kind: AclKind, bytes: &[u8]) -> Result<Acl> {
        let mut acl =
            Acl::decode(bytes).ok_or_else(|| FormatError(format!("invalid ACL (inode={})", self.number)))?;
        if kind == AclKind::Access {
            acl.set_mode(self.value.mode);
        }
        Ok(acl)
    }

    /// Converts the value of an ACL item to the result of `getxattr`.
    pub fn complete_acl(&self, kind: AclKind, bytes: &[u8]) -> Result<Bytes> {
        Ok(self.decode_acl(kind, bytes)?.encode())
    }

    pub fn read_acl(&self, operation: &mut Operation<'_>, kind: AclKind) -> Result<Option<Bytes>> {
        Ok(self.find_acl(operation, kind)?.as_ref().map(Acl::encode))
    }

    /// Whether the mode and the access ACL give `access`, a union of `R_OK`, `W_OK` and `X_OK`, to `uid` with `gids`. See `acl(5)`.
    pub fn grants_access(
        &self,
        operation: &mut Operation<'_>,
        uid: u32,
        gids: &[u32],
        access: u32,
    ) -> Result<bool> {
        let InodeValue { mode, uid: owner_uid, gid: owner_gid, .. } = self.value;
        let includes_access = |bits: u32| bits & access == access;
        if uid == owner_uid {
            return Ok(includes_access(mode >> 6));
        }
        // Linux ignores an ACL whose mask is empty.
        let Some(Acl(entries)) =
            self.find_acl(operation, AclKind::Access)?.filter(|_| mode & libc::S_IRWXG != 0)
        else {
            return Ok(includes_access(if gids.contains(&owner_gid) { mode >> 3 } else { mode }));
        };
        let is_sufficient = |entry: &AclEntry| includes_access(u32::from(entry.permissions) & mode >> 3);
        let user_entry = entries.iter().find(|entry| entry.tag == NAMED_USER && entry.id == uid);
        let group_entries = entries.iter().filter(|entry| {
            entry.tag == OWNING_GROUP && gids.contains(&owner_gid)
                || entry.tag == NAMED_GROUP && gids.contains(&entry.id)
        });
        Ok(user_entry
            .map(is_sufficient)
            .or(group_entries.map(is_sufficient).max())
            .unwrap_or(includes_access(mode)))
    }

    /// Restricts a new inode by the default ACL of its `directory`, or else by `umask`.
    pub fn inherit_acls(
        &mut self,
        operation: &mut Operation<'_>,
        directory: &Inode,
        umask: u32,
    ) -> Result<()> {
        if self.file_type == FileType::Symlink {
            return Ok(());
        }
        let Some(acl) = directory.find_acl(operation, AclKind::Default)? else {
            self.value.mode &= !(umask & 0o777);
            return Ok(());
        };
        self.value.mode &= !0o777 | acl.get_mode();
        for (kind, is_inherited) in
            [(AclKind::Access, acl.is_extended()), (AclKind::Default, self.is_directory())]
        {
            if is_inherited {
                self.value.flags |= InodeValue::HAS_XATTRS | kind.inode_flag();
                operation.put(Key::for_xattr(self.number, kind.xattr_name().as_bytes()), acl.encode())?;
            }
        }
        Ok(())
    }
}

impl FileSystem {
    /// Sets an ACL to `value`, which is encoded as its xattr, or removes it if `value` has no entry. An access ACL also sets
    /// the permission bits, and clears the setgid bit if `clears_setgid`. [`Self::get_xattr`] reads it.
    pub async fn set_acl(
        &self,
        inode: InodeNumber,
        kind: AclKind,
        value: &[u8],
        clears_setgid: bool,
    ) -> Result<()> {
        ensure(value.len() <= MAX_ACL_BYTES, libc::E2BIG)?;
        let acl = Acl::decode(value);
        if acl.is_none() && !value.is_empty() && value != VERSION {
            return Err(Error::new(
                libc::EINVAL,
                format!("invalid ACL (kind={kind:?}, length={})", value.len()),
            ));
        }
        self.modify_inode(inode, None, |operation, inode| {
            ensure(inode.file_type != FileType::Symlink, libc::EOPNOTSUPP)?;
            ensure(kind == AclKind::Access || inode.is_directory() || acl.is_none(), libc::EACCES)?;
            self.check_owner(inode)?;
            inode.update_ctime(operation);
            if let (Some(acl), AclKind::Access) = (&acl, kind) {
                let clears_setgid = clears_setgid
                    || inode.value.mode & libc::S_ISGID != 0 && !self.may_keep_setgid(inode, inode.value.gid);
                let cleared_bits = if clears_setgid { libc::S_ISGID | 0o777 } else { 0o777 };
                inode.value.mode = inode.value.mode & !cleared_bits | acl.get_mode();
            }
            let name = kind.xattr_name().as_bytes();
            match acl.as_ref().filter(|acl| kind == AclKind::Default || acl.is_extended()) {
                Some(acl) => {
                    inode.value.flags |= kind.inode_flag();
                    inode.store_xattr(operation, name, acl.encode(), XattrMode::CreateOrReplace)
                }
                None => inode.delete_xattr(operation, name).map(drop),
            }
        })
        .await
    }
}
