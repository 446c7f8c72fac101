//! Applies the library's events about inodes in use to the kernel. A mount uses each directory that its kernel has cached.

use std::sync::Arc;

use logmerge_fs::{InodeEvent, InodeNumber};
use logmerge_runtime::HashSet;

use super::KernelDirectories;

impl KernelDirectories {
    pub async fn apply_inode_event(self: &Arc<Self>, event: InodeEvent) {
        match event {
            InodeEvent::Unlocked(directories) => self.pruner.prune_unlocked_directories(directories).await,
            InodeEvent::MoveRequested(directory) => self.pruner.prune_before_move(directory).await,
            InodeEvent::Moved(directory) => {
                self.lookup_barrier.start_notification().await;
                if self.locations.may_be_cached(directory) {
                    self.update_directory_paths(HashSet::from_iter([directory])).await;
                }
            }
            InodeEvent::OwnerChanged(inode) => {
                self.lookup_barrier.start_notification().await;
                if inode == self.own_mount.root()
                    || self.locations.may_be_cached(inode)
                    || self.file_system.list_open_inodes().contains(&inode)
                {
                    self.attributes.update_owner(&self.file_system, inode).await;
                }
            }
            InodeEvent::Reconnected => {
                self.lookup_barrier.start_notification().await;
                let directories = self.list_used_directories(self.own_mount.root()).await;
                tokio::join!(
                    self.update_directory_paths(directories.clone()),
                    self.update_all_owners(&directories)
                );
            }
        }
    }

    /// Updates the inodes that are open, among `directories`, or ancestors of those.
    async fn update_all_owners(&self, directories: &HashSet<InodeNumber>) {
        let mut inodes = HashSet::from_iter([self.own_mount.root()]);
        inodes.extend(self.file_system.list_open_inodes());
        for directory in directories {
            inodes.extend(self.locations.list_ancestors(*directory));
        }
        for inode in inodes {
            self.attributes.update_owner(&self.file_system, inode).await;
        }
    }
}
