//! Keeps the kernel's copy of an owner and group current for inodes that a process reaches without a lookup (P6).
//!
//! The kernel checks `chmod`, `chown` and `utimensat` against that copy without a request, so another node's `chown` waits
//! for this update. See `journal/permission-refresh.md`.

use logmerge_fs::{InodeNumber, InodeSet};
use logmerge_runtime::HashSet;

use crate::dispatch::Context;

impl Context {
    /// Updates those of `changed` that are open, among `directories`, or ancestors of those.
    pub async fn update_owners(&self, changed: InodeSet, directories: &HashSet<InodeNumber>) {
        let mut inodes = HashSet::from_iter([InodeNumber::ROOT]);
        inodes.extend(self.file_system.list_open_inodes());
        for directory in directories {
            inodes.extend(self.state.directory_locations.list_ancestors(*directory));
        }
        if let InodeSet::Listed(listed) = changed {
            inodes = listed.into_iter().filter(|inode| inodes.contains(inode)).collect();
        }
        for inode in inodes {
            // Needed even if the kernel's copy is current, since a pending reply may change it.
            self.wait_for_assignments(inode).await;
            if let Ok((attributes, _)) = self.file_system.get_attributes_for_walk(inode, false).await {
                self.state.permissions.track_inode(inode);
                self.refresh_permissions(&attributes, true).await;
            }
        }
    }
}
