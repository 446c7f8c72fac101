//! The inode that the kernel has found under a name.
//!
//! UNLINK, RMDIR and RENAME carry only names. The kernel then decrements the link count of the file, or marks the directory
//! as dead, that it found earlier. Another node may have given the name to a different inode meanwhile.

use std::ffi::OsStr;
use std::hash::BuildHasher;

use logmerge_fs::{Attributes, FileType, InodeNumber};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;

/// Names in each of two generations (I12). A name is needed for one system call or one TTL.
const GENERATION_NAME_COUNT: usize = 1 << 13;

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

#[derive(Default)]
struct NameTable {
    /// The current and the previous one. Values start with a sequence number.
    generations: [HashMap<NameKey, (u64, ResolvedName)>; 2],
    hasher: std::hash::RandomState,
    last_sequence: u64,
}

impl NameTable {
    fn insert(&mut self, thread_id: Option<u32>, name: Name<'_>, resolved: ResolvedName) {
        if self.generations[0].len() >= GENERATION_NAME_COUNT {
            self.generations.reverse();
            self.generations[0].clear();
        }
        self.last_sequence += 1;
        self.generations[0].insert((self.hasher.hash_one(name), thread_id), (self.last_sequence, resolved));
    }
}

#[derive(Default)]
pub struct ResolvedNames(Mutex<NameTable>);

impl ResolvedNames {
    /// With `fails_revalidation`, the kernel discards the reply.
    pub fn record_lookup(
        &self,
        thread_id: u32,
        name: Name<'_>,
        found: Option<&Attributes>,
        fails_revalidation: bool,
    ) {
        let (thread_id, resolved) = match found {
            _ if fails_revalidation => return,
            Some(found) if found.file_type == FileType::Directory => {
                (None, ResolvedName::Directory(found.inode))
            }
            Some(found) => (Some(thread_id), ResolvedName::File(found.inode)),
            None => (Some(thread_id), ResolvedName::Absent),
        };
        self.0.lock().insert(thread_id, name, resolved);
    }

    /// Records a dentry that a CREATE or RENAME may leave with a TTL.
    pub fn record_cached_name(&self, name: Name<'_>, resolved: ResolvedName) {
        self.0.lock().insert(None, name, resolved);
    }

    /// Call it at the start of a request whose sender holds the kernel's lock of the parent.
    pub fn resolve_name(&self, thread_id: u32, name: Name<'_>) -> ResolvedName {
        let table = self.0.lock();
        let hash = table.hasher.hash_one(name);
        let find_entry = |thread_id| table.generations.iter().find_map(|names| names.get(&(hash, thread_id)));
        let entries = [Some(thread_id), None].into_iter().filter_map(find_entry);
        entries.max_by_key(|(sequence, _)| sequence).map(|(_, resolved)| *resolved).unwrap_or_default()
    }
}
