//! Applies the library's events about inodes in use to the kernel. A mount uses each directory that its kernel has cached.

use std::collections::BTreeSet;

use logmerge_fs::{InodeEvent, InodeNumber};
use logmerge_runtime::HashSet;

use super::state::MountState;
use crate::port::POLL_INTERVAL;

impl MountState {
    pub async fn apply_inode_event(&self, event: InodeEvent) {
        let _guard = match event {
            InodeEvent::Moved(_) | InodeEvent::OwnerChanged(_) => {
                Some(self.directories.event_lock.read().await)
            }
            _ => None,
        };
        match event {
            InodeEvent::Unlocked(directories) => {
                tokio::join!(
                    self.directories.pruner.prune_unlocked_directories(directories),
                    self.directories.pruner.limit_reported_uses()
                );
            }
            InodeEvent::MoveRequested(directory) => {
                self.directories.start_submount_scan();
                self.directories.pruner.prune_directory(directory).await;
                self.directories.record_move_request(directory);
            }
            InodeEvent::Moved(directory) => {
                self.directories.lookup_barrier.start_notification().await;
                if self.directories.locations.may_be_cached(directory) {
                    self.directories.update_directory_paths(HashSet::from_iter([directory])).await;
                }
                self.directories.finish_move_request(directory);
            }
            InodeEvent::OwnerChanged(inode) => {
                self.directories.lookup_barrier.start_notification().await;
                // The update would force a commit on the other node.
                self.directories.pruner.prune_directory(inode).await;
                if inode == self.port.root()
                    || self.directories.locations.may_be_cached(inode)
                    || self.file_system.list_open_inodes().contains(&inode)
                {
                    self.attributes.update_owner(&self.file_system, inode).await;
                }
            }
            InodeEvent::Reconnected(inodes) => {
                self.directories.lookup_barrier.start_notification().await;
                self.recheck_inodes(&inodes).await;
                self.recheck_locations(&inodes).await;
            }
            InodeEvent::StreamReplaced(inodes) => {
                self.directories.lookup_barrier.start_notification().await;
                let inodes = self.find_changed_inodes(inodes).await;
                if !inodes.is_empty() {
                    self.recheck_inodes(&inodes).await;
                    self.recheck_locations(&inodes).await;
                }
            }
        }
    }

    /// Call it in a STATFS, which `umount` sends before it unmounts. Events then wait until it exits, or for a 20th of the lease.
    pub async fn pause_events_for_unmount(&self, thread_id: u32) {
        let timeout = self.file_system.environment().settings.lease / 20;
        if !self.port.is_umount_program(thread_id) {
            return;
        }
        self.port.wait_for_alias_walks().await;
        if let Ok(guard) =
            tokio::time::timeout(timeout, self.directories.event_lock.clone().write_owned()).await
        {
            let port = self.port.clone();
            tokio::spawn(async move {
                let _ =
                    tokio::time::timeout(timeout, port.wait_until_exiting(thread_id, POLL_INTERVAL)).await;
                drop(guard);
            });
        }
    }

    /// Takes no lock. After a failover, a lock request would get the clients fenced that have not reconnected yet.
    async fn find_changed_inodes(&self, inodes: BTreeSet<InodeNumber>) -> BTreeSet<InodeNumber> {
        let mut changed_inodes = BTreeSet::new();
        for inode in inodes {
            let (owner, location) =
                (self.attributes.get_replied_owner(inode), self.directories.locations.get_location(inode));
            let location = location.as_ref().map(|(parent, name)| (*parent, name.as_os_str()));
            if self.file_system.has_committed_change(inode, owner, location).await.unwrap_or(true) {
                changed_inodes.insert(inode);
            }
        }
        changed_inodes
    }

    /// Updates those of `inodes` that are open, working directories, or ancestors of such directories.
    async fn recheck_inodes(&self, inodes: &BTreeSet<InodeNumber>) {
        let mut directories = self.directories.list_used_directories(self.port.root()).await;
        let mut referenced = HashSet::from_iter([self.port.root()]);
        referenced.extend(self.file_system.list_open_inodes());
        directories.retain(|directory| {
            let ancestors = self.directories.locations.list_ancestors(*directory);
            referenced.extend(&ancestors);
            ancestors.last() != Some(&self.port.root())
                || ancestors.iter().any(|inode| inodes.contains(inode))
        });
        let update_owners = async {
            for inode in referenced.into_iter().filter(|inode| inodes.contains(inode)) {
                self.attributes.update_owner(&self.file_system, inode).await;
            }
        };
        tokio::join!(self.directories.update_directory_paths(directories), update_owners);
    }

    /// Updates the paths of those of `inodes` that have left their cached locations. `/proc` does not show every reference to a directory.
    async fn recheck_locations(&self, inodes: &BTreeSet<InodeNumber>) {
        for &inode in inodes {
            if let Some((parent, name)) = self.directories.locations.get_location(inode)
                && !(self.file_system.lookup_for_walk(parent, &name, false).await)
                    .is_ok_and(|entry| entry.attributes.inode == inode)
            {
                self.directories.update_directory_paths(HashSet::from_iter([inode])).await;
            }
        }
    }
}
