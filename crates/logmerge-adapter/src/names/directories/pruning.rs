//! Makes the kernel forget the directories that no process refers to, so that other nodes need not wait for this mount.
//!
//! Only FORGET proves that a directory is no working directory and has no descriptor. `FUSE_NOTIFY_PRUNE` (Linux 6.18) causes
//! it, and leaves an inode in use alone. A cached child counts as a use, so the children are pruned first.
//!
//! That fails on older kernels, and below a directory with a negative dentry. So before the client has too many uses to report
//! them by inode, or the kernel has too many directories, the mount drops all unused dentries. See `journal/directory-moves.md`.

use std::sync::Arc;
use std::time::Duration;

use logmerge_fs::{FileSystem, InodeNumber, MAX_REPORTED_USES};
use tokio::time::{sleep, timeout};

use crate::names::directories::moved_directories::DirectoryLocations;
use crate::port::Port;

/// Attempts for a directory whose lock was released. The interval starts at a fifth of the lease and doubles.
const ATTEMPT_COUNT: u32 = 7;
/// Dropping all unused dentries also drops the pages of closed files, so it is not repeated within this many leases.
const DENTRY_DROP_INTERVAL_LEASES: u32 = 30;
/// With this many more directories than the last such drop has left, the next follows at once.
const MAX_UNUSED_DIRECTORY_COUNT: usize = 1 << 17;
/// How long a move or a change of owner waits for the FORGET that would save its update.
const FORGET_TIMEOUT: Duration = Duration::from_millis(2);

pub struct DirectoryPruner {
    file_system: FileSystem,
    locations: DirectoryLocations,
    port: Arc<dyn Port>,
    /// Locked from the start of `drop_unused_dentries` until it may be repeated.
    dentry_drop: tokio::sync::Mutex<()>,
}

impl DirectoryPruner {
    pub fn new(file_system: FileSystem, locations: DirectoryLocations, port: Arc<dyn Port>) -> Self {
        Self { file_system, locations, port, dentry_drop: Default::default() }
    }

    pub async fn limit_reported_uses(&self) {
        let lease = self.file_system.environment().settings.lease;
        let Ok(_guard) = self.dentry_drop.try_lock() else { return };
        // Meanwhile the pruned directories are withdrawn.
        sleep(lease / 5).await;
        if self.file_system.count_reported_uses() > MAX_REPORTED_USES / 2 {
            self.drop_unused_dentries().await;
            sleep(lease * DENTRY_DROP_INTERVAL_LEASES).await;
        }
    }

    /// Runs for as long as the mount.
    pub async fn limit_cached_directories(&self) {
        let (interval, mut kept_count) = (self.file_system.environment().settings.lease / 10, 0);
        loop {
            sleep(interval).await;
            let count = self.locations.count_directories();
            kept_count = count.min(kept_count);
            if count >= kept_count + MAX_UNUSED_DIRECTORY_COUNT {
                self.drop_unused_dentries().await;
                kept_count = count;
            }
        }
    }

    async fn drop_unused_dentries(&self) {
        if let Err(error) = self.port.drop_unused_dentries().await {
            tracing::info!(%error, "dropping unused dentries failed");
        }
    }

    /// Keeps the inodes whose lock the client holds: their uses are unreported, and their pages may be cached.
    pub async fn prune_unlocked_directories(&self, mut directories: Vec<InodeNumber>) {
        if !self.port.supports_pruning() {
            return;
        }
        for attempt_index in 0..ATTEMPT_COUNT {
            directories.retain(|directory| self.locations.is_tracked(*directory));
            self.file_system.retain_unlocked_inodes(&mut directories);
            if directories.is_empty() {
                return;
            }
            let mut inodes = self.locations.list_cached_subtrees(&directories);
            self.file_system.retain_unlocked_inodes(&mut inodes);
            self.port.prune_inodes(inodes).await;
            sleep(self.file_system.environment().settings.lease / 5 * (1 << attempt_index)).await;
        }
    }

    pub async fn prune_directory(&self, directory: InodeNumber) {
        if !self.port.supports_pruning() || !self.locations.is_tracked(directory) {
            return;
        }
        self.port.prune_inodes(self.locations.list_cached_subtrees(&[directory])).await;
        let _ = timeout(FORGET_TIMEOUT, self.locations.wait_until_forgotten(directory)).await;
    }
}
