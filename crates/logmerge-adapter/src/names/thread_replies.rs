//! What the last LOOKUP and GETATTR replies have shown each thread. The kernel bases the checks of a system call on them, although
//! no lock outlasts a reply.

use std::ffi::{OsStr, OsString};
use std::hash::BuildHasher;

use logmerge_fs::{Attributes, Caller, CheckedItem, FileType, InodeNumber};

use crate::sharded::{RecentMap, Sharded};

/// An entry is needed for one system call. Without it, the caller's credentials are checked.
const SHARD_REPLY_COUNT: usize = 112;
const SHARD_THREAD_COUNT: usize = 896;

/// A parent, a name in it, and the inode that had that name, with its type.
type FoundEntry = (InodeNumber, OsString, InodeNumber, FileType);

#[derive(Default)]
pub struct ThreadReplies {
    /// By the hash of the thread and the item.
    attributes: Sharded<RecentMap<u64, Option<Attributes>, SHARD_REPLY_COUNT>>,
    /// The first name that each thread has looked up since its last GETATTR.
    first_entries: Sharded<RecentMap<u32, Option<FoundEntry>, SHARD_THREAD_COUNT>>,
    hasher: std::hash::RandomState,
}

impl ThreadReplies {
    pub fn record_attributes(&self, caller: Caller, item: CheckedItem<'_>, attributes: Option<Attributes>) {
        // Root's permissions are not checked again.
        if caller.uid != 0 {
            let key = self.hasher.hash_one((caller.id, item));
            *self.attributes.lock_shard(key).get_or_insert_with(key, || None) = attributes;
        }
    }

    pub fn get_attributes(&self, thread_id: u32, item: CheckedItem<'_>) -> Option<Attributes> {
        let key = self.hasher.hash_one((thread_id, item));
        *self.attributes.lock_shard(key).get(&key)?
    }

    /// Returns the type of `inode` if the thread's last LOOKUP has found it.
    pub fn record_getattr(&self, thread_id: u32, inode: InodeNumber) -> Option<FileType> {
        let (.., found, file_type) =
            self.first_entries.lock_shard(thread_id).get_or_insert_with(thread_id, || None).take()?;
        (found == inode).then_some(file_type)
    }

    /// Includes every thread that is in a path walk.
    pub fn list_threads(&self) -> Vec<u32> {
        self.first_entries.iter_shards().flat_map(|shard| Vec::from_iter(shard.keys().copied())).collect()
    }

    /// Records that a LOOKUP has found `inode`. If that is the target of a rename whose source had `inode` too, returns the source.
    ///
    /// A path walk checks each directory with a GETATTR, so only a rename looks up two names in a row.
    pub fn record_lookup(
        &self,
        thread_id: u32,
        (parent, name): (InodeNumber, &OsStr),
        inode: InodeNumber,
        file_type: FileType,
    ) -> Option<(InodeNumber, OsString)> {
        match self.first_entries.lock_shard(thread_id).get_or_insert_with(thread_id, || None) {
            Some((first_parent, first_name, first_inode, _))
                if (*first_parent, &**first_name) != (parent, name) =>
            {
                (*first_inode == inode).then(|| (*first_parent, first_name.clone()))
            }
            entry => {
                *entry = Some((parent, name.to_owned(), inode, file_type));
                None
            }
        }
    }
}
