//! Names in the log what a fence or a failed writeback has lost.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use logmerge_client::{AdvisoryLock, DroppedOperation};
use logmerge_format::{InodeNumber, Key, KeyKind};

use crate::file_system::Shared;

/// For each fence.
const MAX_LOGGED_PATH_COUNT: usize = 1000;

impl Shared {
    /// Returns `<inode NUMBER>` if the path is unknown.
    fn describe_inode(&self, inode: InodeNumber) -> PathBuf {
        let path = self.get_kernel().and_then(|kernel| kernel.find_cached_path(inode));
        path.unwrap_or_else(|| format!("<inode {}>", inode.0).into())
    }

    /// The names that `operation` has changed or, without any, its inodes.
    fn list_changed_paths(&self, operation: &DroppedOperation) -> Vec<PathBuf> {
        let select_keys =
            |kind| operation.keys.iter().filter_map(Key::parse_fields).filter(move |key| key.kind == kind);
        let entries = select_keys(KeyKind::DirectoryEntry);
        let mut paths = Vec::from_iter(
            entries.map(|key| self.describe_inode(key.inode).join(OsStr::from_bytes(key.suffix))),
        );
        if paths.is_empty() {
            paths.extend(select_keys(KeyKind::Inode).map(|key| self.describe_inode(key.inode)));
        }
        paths
    }

    pub fn log_dropped_operations(&self, operations: &[DroppedOperation]) {
        let mut logged = BTreeSet::new();
        for operation in operations {
            for path in self.list_changed_paths(operation) {
                if logged.len() == MAX_LOGGED_PATH_COUNT {
                    return tracing::error!(
                        operation_count = operations.len(),
                        "further lost paths are omitted"
                    );
                } else if logged.insert((operation.uid, path.clone())) {
                    tracing::error!(uid = operation.uid, ?path, "a fence has discarded a change");
                }
            }
        }
    }

    pub fn log_lost_pages(&self, inode: InodeNumber) {
        tracing::error!(path = ?self.describe_inode(inode), "a fence has discarded stores through a mapping");
    }

    pub fn log_failed_writeback(&self, inode: InodeNumber, error: &crate::Error) {
        tracing::error!(path = ?self.describe_inode(inode), %error, "a failed writeback has discarded stores through a mapping");
    }

    pub fn log_lost_locks(&self, locks: &[AdvisoryLock]) {
        for &AdvisoryLock { inode, uid, process_id, .. } in locks.iter().take(MAX_LOGGED_PATH_COUNT) {
            tracing::error!(uid, process_id, path = ?self.describe_inode(inode), "a fence has ended a file lock");
        }
    }
}
