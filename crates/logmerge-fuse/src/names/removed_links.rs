//! The names that this mount has removed from files that have other links.
//!
//! overlayfs keeps revalidating the first upper dentry of a file, even without its name, and fails calls on every link if that fails.
//! Usually `unhashed_dentries` prevents that request, but the kernel forces it for the target of a rename or a creation.

use std::ffi::OsStr;
use std::hash::BuildHasher;

use logmerge_fs::{Attributes, FileSystem, FileType, InodeNumber};

use super::KernelNames;
use super::resolved_names::ResolvedName;
use crate::attributes::AttributeReply;
use crate::file_cache::AttributeUse;
use crate::linux::process::KernelFunctions;
use crate::sharded::{RecentMap, Sharded};

const SHARD_LINK_COUNT: usize = 3584;

#[derive(Clone, Copy)]
pub struct RemovedLink {
    pub inode: InodeNumber,
    /// overlayfs has removed the name, and `inode` has had no hashed dentry under it since. A reply may then set an unlimited TTL.
    pub is_unhashed: bool,
}

#[derive(Default)]
pub struct RemovedLinks {
    /// By the hash of the parent and the name.
    inodes: Sharded<RecentMap<u64, RemovedLink, SHARD_LINK_COUNT>>,
    hasher: std::hash::RandomState,
}

pub fn is_whiteout(attributes: &Attributes) -> bool {
    attributes.file_type == FileType::CharacterDevice && attributes.device == 0
}

impl RemovedLinks {
    fn record_removal(&self, parent: InodeNumber, name: &OsStr, link: RemovedLink) {
        let key = self.hasher.hash_one((parent, name));
        *self.inodes.lock_shard(key).get_or_insert_with(key, || link) = link;
    }

    pub fn get_link(&self, parent: InodeNumber, name: &OsStr) -> Option<RemovedLink> {
        let key = self.hasher.hash_one((parent, name));
        self.inodes.lock_shard(key).get(&key).copied()
    }
}

impl KernelNames {
    /// Call it before answering the removal of `name`, under which the kernel has `resolved`. `attributes` are those after the removal.
    pub(super) async fn retain_removed_link(
        &self,
        caller: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        resolved: ResolvedName,
        attributes: Attributes,
    ) {
        if attributes.link_count == 0
            || attributes.file_type == FileType::Directory
            || is_whiteout(&attributes)
        {
            return;
        }
        let link = RemovedLink { inode: attributes.inode, is_unhashed: false };
        self.removed_links.record_removal(parent, name, link);
        if self.attributes.has_upper_layer()
            && matches!(resolved, ResolvedName::File(inode) if inode == attributes.inode)
            && Box::pin(KernelFunctions::wait_for_request_stack(caller.caller().id))
                .await
                .is_some_and(|stack| stack.contains_any(&[" ovl_"]))
        {
            self.removed_links.record_removal(parent, name, RemovedLink { is_unhashed: true, ..link });
            Box::pin(self.start_ttl_update(caller, (parent, name), attributes)).await;
        }
    }

    /// Call it before a reply that gives `name` a hashed dentry of `inode`, which is `None` if it is unknown.
    pub(super) fn record_link_name(&self, (parent, name): (InodeNumber, &OsStr), inode: Option<InodeNumber>) {
        if self.attributes.has_upper_layer()
            && let Some(link) = self.removed_links.get_link(parent, name)
            && inode.is_none_or(|inode| inode == link.inode)
        {
            self.removed_links.record_removal(parent, name, RemovedLink { is_unhashed: false, ..link });
        }
    }

    /// Returns a LOOKUP reply with `inode` if overlayfs is revalidating a dentry. Such a reply creates none.
    pub(super) async fn confirm_removed_link(
        &self,
        caller: &FileSystem,
        inode: InodeNumber,
    ) -> Option<AttributeReply> {
        let stack = KernelFunctions::read_lookup_stack(caller.caller().id).await?;
        stack.contains_any(&[" ovl_revalidate_real", " ovl_dentry_revalidate"]).then_some(())?;
        let reply = self.attributes.read_attributes(caller, inode, AttributeUse::Lookup).await.ok()?;
        self.retained_inodes.retain_if_fifo(caller, &reply.attributes).await;
        Some(reply)
    }
}
