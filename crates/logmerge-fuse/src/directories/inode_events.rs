//! Applies the library's events about inodes in use to the kernel. A mount uses each directory that its kernel has cached.

use std::sync::Arc;

use logmerge_fs::{InodeEvent, InodeNumber};
use logmerge_runtime::HashSet;

use crate::dispatch::MountState;

impl MountState {
    pub async fn apply_inode_event(self: &Arc<Self>, event: InodeEvent) {
        match event {
            InodeEvent::Unlocked(directories) => self.pruner.prune_unlocked_directories(directories).await,
            InodeEvent::MoveRequested(directory) => self.pruner.prune_before_move(directory).await,
            InodeEvent::Moved(directory) => {
                self.lookup_barrier.start_notification().await;
                if self.directory_locations.may_be_cached(directory) {
                    self.update_directory_paths(HashSet::from_iter([directory])).await;
                }
            }
            InodeEvent::OwnerChanged(inode) => {
                self.lookup_barrier.start_notification().await;
                if self.directory_locations.may_be_cached(inode)
                    || self.file_system.list_open_inodes().contains(&inode)
                {
                    self.create_context().update_owner(inode).await;
                }
            }
            InodeEvent::Reconnected => {
                self.lookup_barrier.start_notification().await;
                let (context, directories) =
                    (self.create_context(), self.list_used_directories(InodeNumber::ROOT).await);
                tokio::join!(
                    self.update_directory_paths(directories.clone()),
                    context.update_all_owners(&directories)
                );
            }
        }
    }
}
