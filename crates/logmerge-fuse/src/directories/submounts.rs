//! Keeps the mounts below a directory that another node has moved.
//!
//! The kernel detaches them, in every mount namespace, if a revalidation of the directory's old name fails, or if a RMDIR or
//! RENAME of it fails with `ENOENT`. So the old name is confirmed, and the caller's next request restarts its system call.

use std::ffi::OsStr;
use std::sync::Arc;

use logmerge_fs::{InodeNumber, MAX_NAME_BYTES};
use logmerge_runtime::HashSet;

use super::KernelDirectories;
use super::dentry_paths::RootPath;
use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::KernelFunctions;

const STACK_POLL_COUNT: usize = 4;

/// Whether the thread's LOOKUP is the revalidation of a dentry. Only root can tell.
async fn is_revalidating(thread_id: u32) -> Option<bool> {
    rustix::process::geteuid().is_root().then_some(())?;
    for _ in 0..STACK_POLL_COUNT {
        match KernelFunctions::read_request_stack(thread_id) {
            Some(stack) if stack.contains_any(&["fuse_dentry_revalidate"]) => return Some(true),
            Some(stack) if stack.contains_any(&["fuse_lookup"]) => return Some(false),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
    None
}

impl KernelDirectories {
    /// Call it in a LOOKUP of `name`, which no longer names `directory`. Returns whether the reply must name it nevertheless.
    pub async fn protect_submounts(
        self: &Arc<Self>,
        thread_id: u32,
        directory: InodeNumber,
        (parent, name): (InodeNumber, &OsStr),
    ) -> bool {
        let was_at_old_name = self.locations.get_directory(parent, name) == Some(directory);
        if !is_revalidating(thread_id).await.unwrap_or(was_at_old_name)
            || !self.has_moved_submounts(directory, (parent, name)).await
        {
            return false;
        }
        if !self.locations.is_move_thread(thread_id) {
            self.restart_at_next_request(thread_id, directory).await;
            // The notification may have been lost.
            if !self.has_path_update() {
                self.start_path_updates(HashSet::from_iter([directory]));
            }
        } else if self.move_to_temporary_name(directory, (parent, name)).await.is_some() {
            self.start_path_updates(HashSet::from_iter([directory]));
        }
        true
    }

    /// Whether `directory` is still in the mounted tree, and is or contains a mount point.
    async fn has_moved_submounts(
        &self,
        directory: InodeNumber,
        (parent, name): (InodeNumber, &OsStr),
    ) -> bool {
        let (root, own_mount) = (self.own_mount.root(), self.own_mount.clone());
        let get_cached_path = |directory| self.locations.get_relative_path(root, directory);
        if !self.is_linked(directory).await {
            return false;
        }
        // The dentry may move during the scan.
        let mut paths = vec![get_cached_path(parent).map(|path| path.join(name)), get_cached_path(directory)];
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        let scan = tokio::task::spawn_blocking(move || own_mount.list_submount_paths());
        let mount_points = scan.await.unwrap_or_default();
        paths.push(get_cached_path(directory));
        paths
            .iter()
            .flatten()
            .any(|path| mount_points.iter().any(|mount_point| mount_point.starts_with(path)))
    }

    /// Whether `directory` has a name.
    pub async fn is_linked(&self, directory: InodeNumber) -> bool {
        self.file_system.get_parent(directory).await.is_ok()
    }

    /// Frees the old name for another directory. After an exchange, the new name is not free either.
    /// Returns `None` if it has left the dentry alone.
    async fn move_to_temporary_name(
        &self,
        directory: InodeNumber,
        (parent, old_name): (InodeNumber, &OsStr),
    ) -> Option<()> {
        // Too long to be the name of a file.
        let name = format!("{:_<1$}", directory.0, MAX_NAME_BYTES + 1);
        let root_path = RootPath::find(&self.own_mount).await.ok()?;
        let path = self.locations.get_relative_path(self.own_mount.root(), parent)?.join(&name);
        self.locations.try_change_name(directory, (parent, old_name.into()), name.into()).then_some(())?;
        let lookup = (self.own_mount.clone())
            .run_own_thread(move |_, _| std::fs::symlink_metadata(root_path.resolve_path(&path)?));
        let timeout = self.file_system.environment().settings.lease / 8;
        let _ = tokio::time::timeout(timeout, tokio::spawn(lookup)).await;
        Some(())
    }
}
