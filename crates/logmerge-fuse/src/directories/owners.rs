//! Keeps the kernel's copy of an owner and group current for inodes that a process reaches without a lookup (P6).
//!
//! The kernel checks `chmod`, `chown` and `utimensat` against that copy without a request, so another node's `chown` waits
//! for this update. See `journal/permission-refresh.md`.

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;

use crate::dispatch::Context;

impl Context {
    /// Updates the inodes that are open, among `directories`, or ancestors of those.
    pub async fn update_all_owners(&self, directories: &HashSet<InodeNumber>) {
        let mut inodes = HashSet::from_iter([InodeNumber::ROOT]);
        inodes.extend(self.file_system.list_open_inodes());
        for directory in directories {
            inodes.extend(self.state.directory_locations.list_ancestors(*directory));
        }
        for inode in inodes {
            self.update_owner(inode).await;
        }
    }

    pub async fn update_owner(&self, inode: InodeNumber) {
        // Needed even if the kernel's copy is current, since a pending reply may change it.
        self.wait_for_assignments(inode).await;
        if let Ok((attributes, _)) = self.file_system.get_attributes_for_walk(inode, false).await {
            self.state.permissions.track_inode(inode);
            self.refresh_permissions(&attributes, true).await;
        }
    }
}
