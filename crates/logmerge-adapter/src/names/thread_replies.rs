//! What the last LOOKUP and GETATTR replies have shown each thread. The kernel bases the checks of a system call on them, although
//! no lock outlasts a reply.

use std::ffi::{OsStr, OsString};
use std::hash::BuildHasher;

use logmerge_fs::{Attributes, Caller, CheckedItem, FileType, InodeNumber};

use crate::port::Location;
use crate::sharded::{RecentMap, Sharded};

/// Without an entry, the caller's credentials are checked.
const SHARD_REPLY_COUNT: usize = 112;
const SHARD_THREAD_COUNT: usize = 896;

/// A parent, a name in it, and the inode that had that name, with its type.
type FoundEntry = (InodeNumber, OsString, InodeNumber, FileType);
/// With the version of their permissions. During a TTL the kernel checks the reply to another thread, which may be newer.
pub type CheckedAttributes = (Attributes, u64);

#[derive(Default)]
pub struct ThreadReplies {
    /// By the hash of the thread and the item.
    attributes: Sharded<RecentMap<u64, Option<CheckedAttributes>, SHARD_REPLY_COUNT>>,
    /// The last two names that each thread has found since its last GETATTR or change, the latest first.
    entries: Sharded<RecentMap<u32, [Option<FoundEntry>; 2], SHARD_THREAD_COUNT>>,
    hasher: std::hash::RandomState,
}

impl ThreadReplies {
    pub fn record_attributes(
        &self,
        caller: Caller,
        item: CheckedItem<'_>,
        get_attributes: impl FnOnce() -> Option<CheckedAttributes>,
    ) {
        // Root's permissions are not checked again.
        if caller.uid != 0 {
            let (key, attributes) = (self.hasher.hash_one((caller.id, item)), get_attributes());
            *self.attributes.lock_shard(key).get_or_insert_with(key, || None) = attributes;
        }
    }

    pub fn get_attributes(&self, thread_id: u32, item: CheckedItem<'_>) -> Option<CheckedAttributes> {
        let key = self.hasher.hash_one((thread_id, item));
        *self.attributes.lock_shard(key).get(&key)?
    }

    /// Call it in a request that no rename sends between its two lookups. Returns what the thread's last LOOKUP has found.
    pub fn finish_lookups(&self, thread_id: u32) -> Option<(InodeNumber, FileType)> {
        let [last, _] = std::mem::take(
            self.entries.lock_shard(thread_id).get_or_insert_with(thread_id, Default::default),
        );
        last.map(|(.., inode, file_type)| (inode, file_type))
    }

    /// Records that a LOOKUP has found `inode`. Returns the previous name if that had `inode` too, as the source of a rename would.
    pub fn record_lookup(
        &self,
        thread_id: u32,
        (parent, name): (InodeNumber, &OsStr),
        inode: InodeNumber,
        file_type: FileType,
    ) -> Option<Location> {
        let mut shard = self.entries.lock_shard(thread_id);
        let [last, previous] = shard.get_or_insert_with(thread_id, Default::default);
        // After a failed revalidation, the kernel looks the name up again.
        if let Some(entry) = last.replace((parent, name.to_owned(), inode, file_type))
            && (entry.0, &*entry.1) != (parent, name)
        {
            *previous = Some(entry);
        }
        previous.as_ref().filter(|entry| entry.2 == inode).map(|entry| (entry.0, entry.1.clone()))
    }
}
