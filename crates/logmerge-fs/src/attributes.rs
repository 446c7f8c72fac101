//! Lookups, `stat` and attribute changes.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, InodeValue, Key};

use crate::chunks::compute_end;
use crate::error::ensure;
use crate::handle_status::HandleStatus;
use crate::inode::{Entry, Inode, read_symlink_target};
use crate::orphans::{Cleanup, reclaim_inode};
use crate::types::PERMISSION_MASK;
use crate::{AttributeChanges, Attributes, FileSystem, FileType, Result, TimeChange};

/// An operation can declare about 3,000 locks. It would request each further one alone, and then run again from its start.
const PREFETCH_BATCH_COUNT: usize = 1024;

/// Whether a program with `mode` would run as its owner or group.
fn is_setid(mode: u32) -> bool {
    const SETGID_BITS: u32 = libc::S_ISGID | libc::S_IXGRP;
    mode & libc::S_ISUID != 0 || mode & SETGID_BITS == SETGID_BITS
}

impl Attributes {
    /// Whether a program with these permissions would run as its owner or group.
    pub fn is_setid(&self) -> bool {
        is_setid(self.permissions)
    }
}

impl FileSystem {
    /// Returns the attributes of `name` in `parent`.
    pub async fn lookup(&self, parent: InodeNumber, name: impl AsRef<OsStr>) -> Result<Attributes> {
        let key = Entry::build_key(parent, name.as_ref())?;
        self.run(|operation| Inode::load_child(operation, &key)?.read_attributes(operation)).await
    }

    /// Returns the inode number of `name` in `parent`, without reading the inode.
    pub async fn lookup_inode(&self, parent: InodeNumber, name: impl AsRef<OsStr>) -> Result<InodeNumber> {
        let key = Entry::build_key(parent, name.as_ref())?;
        self.run(|operation| Ok(Entry::load(operation, &key, LockMode::Shared)?.inode)).await
    }

    /// The inodes that have a [`File`](crate::File), a [`Directory`](crate::Directory) or an [`InodePin`](crate::InodePin) on this client.
    pub fn list_open_inodes(&self) -> Vec<InodeNumber> {
        self.shared.client.list_open_inodes()
    }

    /// `stat`.
    pub async fn get_attributes(&self, inode: InodeNumber) -> Result<Attributes> {
        self.run(|operation| Inode::load(operation, inode, LockMode::Shared)?.read_attributes(operation))
            .await
    }

    /// Caches `inodes` with one lock request for each 1,024, ahead of a [`get_attributes`](Self::get_attributes) of each.
    pub async fn prefetch_attributes(&self, inodes: &[InodeNumber]) -> Result<()> {
        for batch in inodes.chunks(PREFETCH_BATCH_COUNT) {
            self.prefetch_attribute_batch(batch).await?;
        }
        Ok(())
    }

    async fn prefetch_attribute_batch(&self, inodes: &[InodeNumber]) -> Result<()> {
        self.run(|operation| {
            operation.declare_internal();
            for inode in inodes {
                operation.declare_read(&Key::for_inode(*inode), LockMode::Shared);
            }
            inodes.iter().try_for_each(|inode| Inode::find(operation, *inode, LockMode::Shared).map(drop))
        })
        .await
    }

    /// Returns the target of the symlink `inode`.
    pub async fn read_link(&self, inode: InodeNumber) -> Result<PathBuf> {
        let target = self.run(|operation| read_symlink_target(operation, inode)).await?;
        Ok(OsString::from_vec(target.into()).into())
    }

    /// Applies `changes` atomically, and returns the new attributes.
    pub async fn set_attributes(&self, inode: InodeNumber, changes: AttributeChanges) -> Result<Attributes> {
        self.modify_inode(inode, None, |operation, inode| {
            let changes = self.check_attribute_changes(operation, inode, changes)?;
            inode.apply_changes(operation, self, &changes)
        })
        .await
    }

    /// Applies `modify` to an inode that has no pending truncation, and stores it. A truncation that `modify`
    /// starts is finished before this returns. `handle` is the open file, if any, that makes the change.
    pub(crate) async fn modify_inode<T>(
        &self,
        number: InodeNumber,
        handle: Option<&HandleStatus>,
        modify: impl Fn(&mut Operation<'_>, &mut Inode) -> Result<T>,
    ) -> Result<T> {
        let try_modify = |operation: &mut Operation<'_>| {
            self.shared.refusals.check_inode(number)?;
            let mut inode = match handle {
                Some(handle) => Inode::load_open(operation, number, LockMode::Exclusive, handle)?,
                None => Inode::load(operation, number, LockMode::Exclusive)?,
            };
            if inode.has_flag(InodeValue::TRUNCATION_PENDING) {
                return Ok(None);
            }
            let (old_owner, was_setid) = ((inode.value.uid, inode.value.gid), is_setid(inode.value.mode));
            let output = modify(operation, &mut inode)?;
            inode.store(operation)?;
            let is_truncating = inode.has_flag(InodeValue::TRUNCATION_PENDING);
            let changes_owner = old_owner != (inode.value.uid, inode.value.gid);
            // A kernel also checks the source of a hard link against its copy of the set-id bits, without a request.
            let changes_setid =
                inode.file_type == FileType::Regular && was_setid != is_setid(inode.value.mode);
            let announces_owner = (changes_owner || changes_setid)
                && match inode.file_type {
                    FileType::Regular => operation.may_be_open_elsewhere(number),
                    FileType::Directory | FileType::Fifo => operation.may_be_shared(number),
                    // These cannot be opened.
                    _ => false,
                };
            if announces_owner {
                operation.declare_announced_change();
            }
            // The recipients need the file's lock, which a mount keeps until its change of the contents has returned.
            let awaits_announcement = announces_owner.then_some(changes_owner || !inode.has_cleared_setid);
            Ok(Some((output, is_truncating, awaits_announcement, operation.get_transaction())))
        };
        loop {
            let Some((output, is_truncating, awaits_announcement, transaction)) =
                self.run_change(&[number], try_modify).await?
            else {
                let _ = Box::pin(reclaim_inode(&self.shared.client, number)).await?;
                continue;
            };
            if let Some(handle) = handle {
                handle.record_change(transaction);
            }
            match awaits_announcement {
                Some(true) => Box::pin(self.shared.client.announce_owner_change(number)).await,
                Some(false) => self.shared.client.start_owner_announcement(number),
                None => {}
            }
            if is_truncating {
                self.finish_cleanup(Cleanup::MoreChunks(number)).await;
            }
            return Ok(output);
        }
    }
}

impl Inode {
    /// Loads the inode that the entry `key` names.
    pub fn load_child(operation: &mut Operation<'_>, key: &Key) -> Result<Self> {
        let entry = Entry::load(operation, key, LockMode::Shared)?;
        Self::load(operation, entry.inode, LockMode::Shared)
    }

    pub fn apply_changes(
        &mut self,
        operation: &mut Operation<'_>,
        caller: &FileSystem,
        changes: &AttributeChanges,
    ) -> Result<Attributes> {
        self.update_ctime(operation);
        let now = self.value.ctime;
        let resolve_time = |change| match change {
            TimeChange::Now => now,
            TimeChange::At(time) => time,
        };
        let (atime, mtime) = (changes.atime.map(resolve_time), changes.mtime.map(resolve_time));
        let are_times_valid = [atime, mtime].iter().flatten().all(|time| time.nanoseconds < 1_000_000_000);
        ensure(are_times_valid, libc::EINVAL)?;

        if let Some(size_bytes) = changes.size_bytes {
            self.check_regular()?;
            if size_bytes <= self.value.size_bytes {
                operation.use_delete_credit();
            }
            self.truncate(operation, compute_end(0, size_bytes)?)?;
            self.value.mtime = now;
        }
        let changes_owner = changes.uid.is_some() || changes.gid.is_some();
        if !self.is_directory() && (changes_owner || changes.size_bytes.is_some() || changes.clear_setid) {
            self.remove_privileges(operation, caller, changes.clear_setid)?;
        }
        if let Some(permissions) = changes.permissions {
            self.value.mode = self.value.mode & !PERMISSION_MASK | permissions & PERMISSION_MASK;
        }
        self.value.uid = changes.uid.unwrap_or(self.value.uid);
        self.value.gid = changes.gid.unwrap_or(self.value.gid);
        self.value.atime = atime.unwrap_or(self.value.atime);
        if let Some(mtime) = mtime {
            self.value.mtime = mtime;
            if self.is_directory() {
                operation.set_directory_mtime(self.number, mtime)?;
            }
        }
        self.read_attributes(operation)
    }

    /// What a write, truncate or chown removes: file capabilities and, with `clear_setid`, the set-id bits.
    pub fn remove_privileges(
        &mut self,
        operation: &mut Operation<'_>,
        caller: &FileSystem,
        clear_setid: bool,
    ) -> Result<()> {
        if clear_setid {
            self.clear_setid_bits(caller);
        }
        self.delete_xattr(operation, b"security.capability").map(drop)
    }

    fn clear_setid_bits(&mut self, caller: &FileSystem) {
        let mode = self.value.mode;
        let clears_setgid = mode & libc::S_ISGID != 0
            && (mode & libc::S_IXGRP != 0 || !caller.may_keep_setgid(self, self.value.gid));
        let setgid = if clears_setgid { libc::S_ISGID } else { 0 };
        self.value.mode &= !(libc::S_ISUID | setgid);
        self.has_cleared_setid = self.value.mode != mode;
    }
}
