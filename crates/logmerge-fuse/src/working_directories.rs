//! Keeps the dentries of directories at their current paths.
//!
//! `getcwd` and `..` read dentries without a request, and only a lookup of its new path moves a dentry.
//! See `journal/directory-moves.md`.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;
use rustix::fs::CWD;

use crate::dispatch::{Context, MountState};
use crate::move_retries::wait_until;
use crate::notifications::POLL_INTERVAL;
use crate::own_mount::identify_file;
use crate::process::ProgressProbe;

/// The working directories, on the mount at `mount_point`, of the processes that this one may inspect.
fn list_working_directories(mount_point: &Path) -> Option<HashSet<InodeNumber>> {
    let (mount_device, _) =
        identify_file(CWD, mount_point).filter(|(_, inode)| *inode == InodeNumber::ROOT)?;
    let directories = std::fs::read_dir("/proc")
        .ok()?
        .filter_map(|entry| identify_file(CWD, entry.ok()?.path().join("cwd")));
    Some(directories.filter_map(|(device, inode)| (device == mount_device).then_some(inode)).collect())
}

impl MountState {
    /// The working directories and open directories that may be at or below `ancestor`.
    pub async fn list_used_directories(&self, ancestor: InodeNumber) -> HashSet<InodeNumber> {
        let mount_point = self.mount_point.clone();
        let listing = tokio::task::spawn_blocking(move || list_working_directories(&mount_point)).await;
        let Ok(Some(mut directories)) = listing else { return HashSet::default() };
        directories.extend(self.directories.filter_map(|directory| Some(directory.inode())));
        directories.retain(|directory| {
            *directory != InodeNumber::ROOT && self.directory_locations.is_within(*directory, ancestor)
        });
        directories
    }

    pub async fn update_directory_paths(self: &Arc<Self>, directories: HashSet<InodeNumber>) {
        let lease = self.file_system.environment().settings.lease;
        for directory in directories {
            let (state, guard) = (self.clone(), self.move_retries.path_updates.clone());
            let update = tokio::spawn(async move {
                state.update_directory_path(directory).await;
                drop(guard);
            });
            // Such a rename may hold a kernel lock that the move needs, and wait for the node that waits for this update.
            let may_be_deadlocked = || {
                Arc::strong_count(&self.move_retries.refused_renames) > 1
                    && self.directory_locations.has_move_older_than(lease / 100)
            };
            tokio::select! {
                _ = update => {}
                () = wait_until(may_be_deadlocked) => {}
            }
        }
    }

    async fn update_directory_path(&self, directory: InodeNumber) {
        let (locations, lease) = (&self.directory_locations, self.file_system.environment().settings.lease);
        for thread_id in locations.list_splicing_threads(directory) {
            let is_splicing = || locations.list_splicing_threads(directory).contains(&thread_id);
            let progress = ProgressProbe::new(thread_id).wait_while(POLL_INTERVAL, is_splicing);
            let _ = tokio::time::timeout(lease / 8, progress).await;
            locations.confirm_splice(thread_id, directory);
        }
        // A local rename can hold the kernel's locks while it waits 1.1 leases for a dead node.
        let timeout = lease * 2;
        let (deadline, mut previous_path) = (Instant::now() + timeout, None);
        let get_old_name = |directory| locations.get_location(directory).map(|(_, name)| name);
        // Each step can overlap another rename.
        while self.file_system.get_parent(directory).await.is_ok() {
            match self.file_system.find_directory_path(directory, get_old_name).await {
                Ok(path) => match locations.move_dentry(self.mount_point.join(&path), timeout).await {
                    Ok(found) if found == directory => return,
                    // The path is unsearchable or too long, or another mount covers it.
                    _ if previous_path.replace(path.clone()) == Some(path) => break,
                    _ => {}
                },
                Err(error) if error.is_not_found() => tokio::time::sleep(POLL_INTERVAL).await,
                Err(_) => break,
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        locations.cancel_move(directory);
    }
}

impl Context {
    /// A failed revalidation has unhashed the dentry of `directory`, in which `getcwd` now fails with `ENOENT`.
    /// The wait is short, because the sender of this request may hold a kernel lock that the update needs.
    pub async fn restore_dentry(&self, directory: InodeNumber) {
        self.state.metadata_cache.confirm_reply(self.thread_id());
        let state = self.state.clone();
        let update = tokio::spawn(async move {
            // Usually it has been removed.
            if state.file_system.get_parent(directory).await.is_ok() {
                state.update_directory_paths(state.list_used_directories(directory).await).await;
            }
        });
        let _ = tokio::time::timeout(self.file_system.environment().settings.lease / 100, update).await;
    }
}
