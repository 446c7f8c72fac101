//! Makes the kernel forget the directories that no process refers to, so that other nodes need not wait for this mount.
//!
//! Only FORGET proves that a directory is no working directory and has no descriptor. `FUSE_NOTIFY_PRUNE` (Linux 6.18) causes
//! it, and leaves an inode in use alone. A cached child counts as a use, so the children are pruned first.
//! See `journal/directory-moves.md`.

use std::sync::OnceLock;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use logmerge_fs::{FileSystem, InodeNumber};
use tokio::time::{sleep, timeout};

use crate::directories::moved_directories::DirectoryLocations;

/// Attempts for a directory whose lock was released. The interval starts at a fifth of the lease and doubles.
const ATTEMPT_COUNT: u32 = 7;
/// How long a move waits for the FORGET that would save its announcement.
const FORGET_TIMEOUT: Duration = Duration::from_millis(2);

pub struct DirectoryPruner {
    file_system: FileSystem,
    locations: DirectoryLocations,
    /// Unset if the kernel cannot prune.
    notifier: OnceLock<Notifier>,
}

impl DirectoryPruner {
    pub fn new(file_system: FileSystem, locations: DirectoryLocations) -> Self {
        Self { file_system, locations, notifier: OnceLock::new() }
    }

    /// Does nothing if the kernel cannot prune.
    pub fn enable_pruning(&self, notifier: Notifier) {
        if notifier.prune(&[]).is_ok() {
            self.notifier.get_or_init(|| notifier);
        }
    }

    /// Keeps the inodes whose lock the client holds: their uses are unreported, and their pages may be cached.
    pub async fn prune_unlocked_directories(&self, mut directories: Vec<InodeNumber>) {
        let Some(notifier) = self.notifier.get() else { return };
        for attempt_index in 0..ATTEMPT_COUNT {
            directories.retain(|directory| self.locations.is_tracked(*directory));
            self.file_system.retain_unlocked_inodes(&mut directories);
            if directories.is_empty() {
                return;
            }
            let mut inodes = self.locations.list_cached_subtrees(&directories);
            self.file_system.retain_unlocked_inodes(&mut inodes);
            prune_inodes(notifier, inodes).await;
            sleep(self.file_system.environment().settings.lease / 5 * (1 << attempt_index)).await;
        }
    }

    pub async fn prune_before_move(&self, directory: InodeNumber) {
        let Some(notifier) = self.notifier.get().filter(|_| self.locations.is_tracked(directory)) else {
            return;
        };
        prune_inodes(notifier, self.locations.list_cached_subtrees(&[directory])).await;
        let _ = timeout(FORGET_TIMEOUT, self.locations.wait_until_forgotten(directory)).await;
    }
}

/// The kernel evicts the inodes during the call, and frees their pages.
async fn prune_inodes(notifier: &Notifier, inodes: Vec<InodeNumber>) {
    let (notifier, node_ids) =
        (notifier.clone(), Vec::from_iter(inodes.into_iter().map(|inode| INodeNo(inode.0))));
    if let Ok(Err(error)) = tokio::task::spawn_blocking(move || notifier.prune(&node_ids)).await {
        tracing::debug!(%error, "prune notification failed");
    }
}
