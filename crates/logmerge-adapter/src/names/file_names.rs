//! The last name under which each recently used file was found, for the log of lost changes. A file has no parent pointer.

use std::ffi::{OsStr, OsString};

use logmerge_fs::InodeNumber;

use crate::sharded::{RecentMap, Sharded};

const SHARD_NAME_COUNT: usize = 224;

#[derive(Default)]
pub struct FileNames(Sharded<RecentMap<InodeNumber, (InodeNumber, OsString), SHARD_NAME_COUNT>>);

impl FileNames {
    pub fn record_name(&self, inode: InodeNumber, (parent, name): (InodeNumber, &OsStr)) {
        let mut shard = self.0.lock_shard(inode);
        let entry = shard.get_or_insert_with(inode, || (parent, OsString::new()));
        entry.0 = parent;
        name.clone_into(&mut entry.1);
    }

    /// Returns the parent and the name.
    pub fn get_name(&self, inode: InodeNumber) -> Option<(InodeNumber, OsString)> {
        self.0.lock_shard(inode).get(&inode).cloned()
    }
}
