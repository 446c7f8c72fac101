//! The inode that the kernel has found under a name.
//!
//! UNLINK, RMDIR and RENAME carry only names. The kernel then decrements the link count of the file, or marks the directory
//! as dead, that it found earlier. Another node may have given the name to a different inode meanwhile.

use std::ffi::OsStr;
use std::hash::BuildHasher;

use logmerge_fs::{InodeNumber, WalkEntry};

use crate::sharded::{RecentMap, Sharded};

/// A name is needed for one system call. An unknown file costs at most a failed `link`, in a race with another node.
const SHARD_FILE_COUNT: usize = 896;
/// More than the metadata cache has permits for.
const SHARD_DIRECTORY_COUNT: usize = 7168;

/// A parent directory and a name in it.
type Name<'a> = (InodeNumber, &'a OsStr);
/// A name's hash, and the thread that looked it up, or `None` if every thread can find it without a request.
type NameKey = (u64, Option<u32>);

#[derive(Clone, Copy, Default)]
pub enum ResolvedName {
    #[default]
    Absent,
    File(InodeNumber),
    Directory(InodeNumber),
}

impl ResolvedName {
    pub fn get_directory(self) -> Option<InodeNumber> {
        if let Self::Directory(directory) = self { Some(directory) } else { None }
    }
}

/// Values start with a sequence number.
#[derive(Default)]
struct Shard {
    directories: RecentMap<NameKey, (u64, ResolvedName), SHARD_DIRECTORY_COUNT>,
    other_names: RecentMap<NameKey, (u64, ResolvedName), SHARD_FILE_COUNT>,
    last_sequence: u64,
}

#[derive(Default)]
pub struct ResolvedNames {
    shards: Sharded<Shard>,
    hasher: std::hash::RandomState,
}

impl ResolvedNames {
    fn insert(&self, thread_id: Option<u32>, name: Name<'_>, resolved: ResolvedName) {
        let key = (self.hasher.hash_one(name), thread_id);
        let shard = &mut *self.shards.lock_shard(key.0);
        shard.last_sequence += 1;
        // A directory must not outlast the entry that replaces it.
        let entry = match resolved.get_directory().is_some() || shard.directories.get(&key).is_some() {
            true => shard.directories.get_or_insert_with(key, Default::default),
            false => shard.other_names.get_or_insert_with(key, Default::default),
        };
        *entry = (shard.last_sequence, resolved);
    }

    pub fn record_lookup(&self, thread_id: u32, name: Name<'_>, found: Option<&WalkEntry>) {
        match found {
            Some(WalkEntry { directory_use: Some(directory), .. }) => {
                self.insert(None, name, ResolvedName::Directory(directory.inode()))
            }
            Some(WalkEntry { attributes, .. }) => {
                self.insert(Some(thread_id), name, ResolvedName::File(attributes.inode))
            }
            None => self.insert(Some(thread_id), name, ResolvedName::Absent),
        }
    }

    /// Records the result of the thread's lookup, which other threads may not get.
    pub fn record_old_name(&self, thread_id: u32, name: Name<'_>, resolved: ResolvedName) {
        self.insert(Some(thread_id), name, resolved);
    }

    /// Records a dentry that any thread may use without a lookup.
    pub fn record_cached_name(&self, name: Name<'_>, resolved: ResolvedName) {
        self.insert(None, name, resolved);
    }

    /// Call it at the start of a request whose sender holds the kernel's lock of the parent.
    pub fn resolve_name(&self, thread_id: u32, name: Name<'_>) -> ResolvedName {
        let hash = self.hasher.hash_one(name);
        let (shard, shared_key) = (self.shards.lock_shard(hash), (hash, None));
        let entries = [
            shard.other_names.get(&(hash, Some(thread_id))),
            shard.directories.get(&(hash, Some(thread_id))),
            shard.other_names.get(&shared_key),
            shard.directories.get(&shared_key),
        ];
        entries
            .into_iter()
            .flatten()
            .max_by_key(|(sequence, _)| sequence)
            .map(|(_, resolved)| *resolved)
            .unwrap_or_default()
    }
}
