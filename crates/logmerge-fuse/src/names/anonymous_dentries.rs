//! overlayfs's revalidations of dentries that have no name. Each is a LOOKUP of `/`, and no reply can create a dentry.
//!
//! - The dentry of a decoded file handle is its own parent. Only kernels before Linux 6.16 send that request.
//! - That of an `O_TMPFILE` file never expires, but the kernel revalidates it if a link of the file is the target of a rename or a
//!   creation. The request has only the directory, so the caller's arguments select the file. The kernel rejects a wrong one.

use std::ffi::OsStr;
use std::hash::BuildHasher;

use logmerge_fs::{Error, FileSystem, FileType, InodeNumber, Result};

use super::KernelNames;
use crate::attributes::AttributeReply;
use crate::file_cache::AttributeUse;
use crate::linux::process::read_target_name;
use crate::sharded::{RecentMap, Sharded};

const SHARD_FILE_COUNT: usize = 3584;

/// The files that were created with `O_TMPFILE` while the mount had an upper layer.
#[derive(Default)]
pub struct UnnamedFiles {
    /// The directory in which each was created.
    parents: Sharded<RecentMap<InodeNumber, InodeNumber, SHARD_FILE_COUNT>>,
    /// By the hash of that directory and a name that the file was given in any directory.
    inodes: Sharded<RecentMap<u64, InodeNumber, SHARD_FILE_COUNT>>,
    hasher: std::hash::RandomState,
}

impl UnnamedFiles {
    pub fn record_creation(&self, inode: InodeNumber, parent: InodeNumber) {
        *self.parents.lock_shard(inode).get_or_insert_with(inode, || parent) = parent;
    }

    pub fn record_name(&self, inode: InodeNumber, name: &OsStr) {
        let Some(parent) = self.parents.lock_shard(inode).get(&inode).copied() else { return };
        let key = self.hasher.hash_one((parent, name));
        *self.inodes.lock_shard(key).get_or_insert_with(key, || inode) = inode;
    }

    fn get_inode(&self, parent: InodeNumber, name: &OsStr) -> Option<InodeNumber> {
        let key = self.hasher.hash_one((parent, name));
        self.inodes.lock_shard(key).get(&key).copied()
    }
}

impl KernelNames {
    /// Answers a LOOKUP of `/`. Also returns whether the dentry is that of an `O_TMPFILE` file.
    pub(super) async fn lookup_anonymous_dentry(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
    ) -> Result<(AttributeReply, bool)> {
        let (attributes, _) = caller.get_attributes_for_walk(parent, false).await?;
        if attributes.file_type != FileType::Directory {
            self.retained_inodes.retain_if_fifo(caller, &attributes).await;
            return Ok((self.attributes.read_attributes(caller, parent, AttributeUse::Lookup).await?, false));
        }
        let inode = (read_target_name(caller.caller().id).await)
            .and_then(|name| self.unnamed_files.get_inode(parent, &name))
            .ok_or(Error::from_errno(libc::ENOENT))?;
        Ok((self.attributes.read_attributes(caller, inode, AttributeUse::Lookup).await?, true))
    }
}
