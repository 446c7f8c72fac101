//! Repeats a kernel's permission checks inside the operation that makes the change.
//!
//! A kernel checks before it sends its request, so another client can change the mode, owner or ACL, or give the name to another
//! inode, in between. Its result stands only if the operation finds what the kernel has checked. Otherwise the caller's
//! credentials decide. See `journal/bugs/names-old-owner-sets-acl.md` for the checks of each operation.

use std::ffi::OsStr;
use std::ops::Range;

use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, InodeValue};

use crate::error::ensure;
use crate::inode::Inode;
use crate::{AttributeChanges, FileSystem, Result, TimeChange};

const WRITE_ACCESS: u32 = libc::W_OK as u32;
const SEARCH_ACCESS: u32 = libc::X_OK as u32;

/// The discriminant is Linux's number.
#[derive(Clone, Copy)]
enum Capability {
    Chown = 0,
    DacOverride = 1,
    DacReadSearch = 2,
    Fowner = 3,
    Fsetid = 4,
}

/// What a caller has besides its uid. The default is nothing.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// The primary and supplementary groups.
    pub gids: Vec<u32>,
    /// The effective set, as a bit mask.
    pub capabilities: u64,
    /// The uids that the caller's user namespace maps. Its capabilities apply only to inodes with such an owner.
    pub mapped_uids: Vec<Range<u64>>,
    /// The same for gids.
    pub mapped_gids: Vec<Range<u64>>,
}

/// What a kernel requests attributes for.
#[derive(Clone, Copy, Debug, Hash)]
pub enum CheckedItem<'a> {
    /// An inode.
    Inode(InodeNumber),
    /// The inode that has this name in this directory.
    Entry(InodeNumber, &'a OsStr),
}

fn is_mapped(ranges: &[Range<u64>], id: u32) -> bool {
    ranges.iter().any(|range| range.contains(&id.into()))
}

impl Credentials {
    fn has_capability_for_uid(&self, capability: Capability, uid: u32) -> bool {
        self.capabilities >> capability as u8 & 1 != 0 && is_mapped(&self.mapped_uids, uid)
    }

    fn has_capability(&self, capability: Capability, inode: &Inode) -> bool {
        self.has_capability_for_uid(capability, inode.value.uid)
            && is_mapped(&self.mapped_gids, inode.value.gid)
    }
}

impl FileSystem {
    /// Returns `None` if nothing is checked: for root, and without a kernel.
    fn read_credentials(&self) -> Option<Credentials> {
        (self.caller.uid != 0).then_some(())?;
        Some(self.shared.get_kernel()?.read_credentials(self.caller))
    }

    /// Whether the kernel's last check of `item` for the caller used `inode` with its current permissions.
    fn is_checked_by_kernel(&self, item: CheckedItem<'_>, inode: &Inode) -> bool {
        let checked =
            self.shared.get_kernel().and_then(|kernel| kernel.get_checked_attributes(self.caller.id, item));
        let Some(checked) = checked else { return false };
        let current = inode.to_attributes();
        let [old, new] =
            [checked, current].map(|value| (value.inode, value.permissions, value.uid, value.gid));
        // Only the ctime shows a change of the ACL.
        old == new && (!inode.has_flag(InodeValue::HAS_ACCESS_ACL) || current.ctime <= checked.ctime)
    }

    fn has_access(
        &self,
        operation: &mut Operation<'_>,
        inode: &Inode,
        access: u32,
        credentials: Option<Credentials>,
    ) -> Result<bool> {
        let Some(credentials) = credentials else { return Ok(true) };
        Ok(inode.grants_access(operation, self.caller.uid, &credentials.gids, access)?
            || credentials.has_capability(Capability::DacOverride, inode)
            || access & WRITE_ACCESS == 0 && credentials.has_capability(Capability::DacReadSearch, inode))
    }

    fn check_access(
        &self,
        operation: &mut Operation<'_>,
        item: CheckedItem<'_>,
        inode: &Inode,
        access: u32,
    ) -> Result<()> {
        let is_permitted = self.caller.uid == 0
            || self.caller.uid == inode.value.uid && inode.value.mode >> 6 & access == access
            || self.is_checked_by_kernel(item, inode)
            || self.has_access(operation, inode, access, self.read_credentials())?;
        ensure(is_permitted, libc::EACCES)
    }

    /// Fails with `EACCES` unless a mount's caller has `access`, a union of `R_OK`, `W_OK` and `X_OK`, to `inode`. Root passes.
    pub async fn check_caller_access(&self, inode: InodeNumber, access: u32) -> Result<()> {
        self.run(|operation| {
            operation.declare_permission_check();
            let inode = Inode::load(operation, inode, LockMode::Shared)?;
            ensure(self.has_access(operation, &inode, access, self.read_credentials())?, libc::EACCES)
        })
        .await
    }

    /// For an open that no kernel has checked, not even for root's capabilities.
    pub(crate) fn check_open(&self, operation: &mut Operation<'_>, inode: &Inode, access: u32) -> Result<()> {
        let credentials = self.shared.get_kernel().map(|kernel| kernel.read_credentials(self.caller));
        ensure(self.has_access(operation, inode, access, credentials)?, libc::EACCES)
    }

    /// For adding or removing a name in `directory`.
    pub(crate) fn check_entry_change(&self, operation: &mut Operation<'_>, directory: &Inode) -> Result<()> {
        self.check_access(
            operation,
            CheckedItem::Inode(directory.number),
            directory,
            WRITE_ACCESS | SEARCH_ACCESS,
        )
    }

    /// For removing `name`, which names `child`, from `directory`. The sticky bit applies without a kernel too.
    pub(crate) fn check_removal(
        &self,
        operation: &mut Operation<'_>,
        (directory, name): (&Inode, &OsStr),
        child: &Inode,
    ) -> Result<()> {
        self.check_entry_change(operation, directory)?;
        let is_permitted = directory.value.mode & libc::S_ISVTX == 0
            || [0, directory.value.uid, child.value.uid].contains(&self.caller.uid)
            || self.is_checked_by_kernel(CheckedItem::Inode(directory.number), directory)
                && self.is_checked_by_kernel(CheckedItem::Entry(directory.number, name), child)
            || self.read_credentials().unwrap_or_default().has_capability(Capability::Fowner, child);
        ensure(is_permitted, libc::EPERM)
    }

    /// For giving another parent to `directory`, which has `name` in `parent`.
    pub(crate) fn check_parent_change(
        &self,
        operation: &mut Operation<'_>,
        (parent, name): (&Inode, &OsStr),
        directory: &Inode,
    ) -> Result<()> {
        self.check_access(operation, CheckedItem::Entry(parent.number, name), directory, WRITE_ACCESS)
    }

    /// For setting or removing the xattr `name`. Only those of the `user` namespace depend on the inode.
    pub(crate) fn check_xattr_change(
        &self,
        operation: &mut Operation<'_>,
        inode: &Inode,
        name: &[u8],
    ) -> Result<()> {
        let item = CheckedItem::Inode(inode.number);
        if !name.starts_with(b"user.") || self.is_checked_by_kernel(item, inode) {
            return Ok(());
        }
        if inode.is_directory() && inode.value.mode & libc::S_ISVTX != 0 {
            self.check_owner(inode)?;
        }
        self.check_access(operation, item, inode, WRITE_ACCESS)
    }

    /// A kernel checks its copy of the owner without a request, however old that is. So its result never stands.
    fn is_owner(&self, inode: &Inode) -> bool {
        let uid = inode.value.uid;
        self.caller.uid == uid
            || self
                .read_credentials()
                .is_none_or(|credentials| credentials.has_capability_for_uid(Capability::Fowner, uid))
    }

    pub(crate) fn check_owner(&self, inode: &Inode) -> Result<()> {
        ensure(self.is_owner(inode), libc::EPERM)
    }

    /// Whether the caller's change may leave `inode` setgid for `gid`.
    pub(crate) fn may_keep_setgid(&self, inode: &Inode, gid: u32) -> bool {
        self.read_credentials().is_none_or(|credentials| {
            credentials.gids.contains(&gid) || credentials.has_capability(Capability::Fsetid, inode)
        })
    }

    /// Whether the caller's `fallocate` clears set-id bits of `inode`. `CAP_FSETID` counts only if every uid is mapped.
    pub(crate) fn must_allocation_clear_setid(&self, inode: &Inode) -> bool {
        self.caller.uid != 0
            && inode.value.mode & (libc::S_ISUID | libc::S_ISGID) != 0
            && !self.read_credentials().is_some_and(|credentials| {
                credentials.has_capability(Capability::Fsetid, inode)
                    && credentials
                        .mapped_uids
                        .iter()
                        .any(|range| range.start == 0 && range.end >= u32::MAX.into())
            })
    }

    fn check_owner_change(&self, inode: &Inode, uid: u32, gid: u32) -> Result<()> {
        let stays_owner = [uid, inode.value.uid] == [self.caller.uid; 2];
        let is_permitted = stays_owner && gid == inode.value.gid
            || self.read_credentials().is_none_or(|credentials| {
                stays_owner && credentials.gids.contains(&gid)
                    || credentials.has_capability(Capability::Chown, inode)
            });
        ensure(is_permitted, libc::EPERM)
    }

    /// Returns what the caller may apply of `changes`. As on a local file system, a truncation is checked only before it locks the inode.
    pub(crate) fn check_attribute_changes(
        &self,
        operation: &mut Operation<'_>,
        inode: &Inode,
        mut changes: AttributeChanges,
    ) -> Result<AttributeChanges> {
        let gid = changes.gid.unwrap_or(inode.value.gid);
        if changes.uid.or(changes.gid).is_some() {
            self.check_owner_change(inode, changes.uid.unwrap_or(inode.value.uid), gid)?;
        }
        if let Some(permissions) = &mut changes.permissions {
            self.check_owner(inode)?;
            if *permissions & libc::S_ISGID != 0 && !self.may_keep_setgid(inode, gid) {
                *permissions &= !libc::S_ISGID;
            }
        }
        let mut is_owner_or_writer = || -> Result<bool> {
            Ok(self.is_owner(inode)
                || self.has_access(operation, inode, WRITE_ACCESS, self.read_credentials())?)
        };
        match [changes.atime, changes.mtime] {
            _ if changes.size_bytes.is_some() => {}
            [None, None] => {}
            [Some(TimeChange::Now), Some(TimeChange::Now)] => ensure(is_owner_or_writer()?, libc::EACCES)?,
            _ => self.check_owner(inode)?,
        }
        // A kernel requests this for any caller's `chown(-1, -1)`, and before a write, which must not fail.
        if changes == (AttributeChanges { clear_setid: true, ..Default::default() }) {
            changes.clear_setid = is_owner_or_writer()?;
        }
        Ok(changes)
    }
}
