//! Keeps the dentries of directories at their current paths.
//!
//! `getcwd` and `..` read dentries without a request, and only a lookup of its new path moves a dentry.
//! See `journal/directory-moves.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;

use super::KernelDirectories;
use crate::names::directories::move_retries::wait_until;
use crate::port::{Dentry, MoveError, POLL_INTERVAL, Progress};

/// Until the kernel has applied a local rename, a lookup can find the old dentry. The backoff lasts a 40th of the lease.
const MAX_PATH_FAILURE_COUNT: u32 = 8;

impl KernelDirectories {
    /// The working directories and open directories that may be at or below `ancestor`.
    pub async fn list_used_directories(self: &Arc<Self>, ancestor: InodeNumber) -> HashSet<InodeNumber> {
        let mut directories = self.port.list_working_directories().await;
        directories.extend(self.streams.filter_map(|directory| Some(directory.inode())));
        directories.retain(|directory| {
            *directory != self.port.root() && self.locations.is_within(*directory, ancestor)
        });
        directories
    }

    pub fn start_path_updates(self: &Arc<Self>, directories: HashSet<InodeNumber>) {
        let state = self.clone();
        tokio::spawn(async move { state.update_directory_paths(directories).await });
    }

    pub fn has_path_update(&self) -> bool {
        Arc::strong_count(&self.move_retries.path_updates) > 1
    }

    pub async fn update_directory_paths(self: &Arc<Self>, directories: HashSet<InodeNumber>) {
        let lease = self.file_system.environment().settings.lease;
        let notification_count = self.lookup_barrier.count_notifications();
        for directory in directories {
            let (state, guard) = (self.clone(), self.move_retries.path_updates.clone());
            let update = tokio::spawn(async move {
                state.locations.start_update(directory);
                state.update_directory_path(directory).await;
                state.locations.finish_update(directory);
                drop(guard);
            });
            // Such a rename may hold a kernel lock that the move needs, and wait for the node that waits for this update.
            let may_be_deadlocked = || {
                (Arc::strong_count(&self.move_retries.waiting_renames) > 1
                    && self.move_retries.checked_notification_count.load(Ordering::SeqCst)
                        >= notification_count
                    || self.file_system.has_unordered_move())
                    && self.locations.has_move_older_than(lease / 100)
            };
            tokio::select! {
                _ = update => {}
                () = wait_until(may_be_deadlocked) => {}
            }
        }
    }

    async fn update_directory_path(self: &Arc<Self>, directory: InodeNumber) {
        // A local rename can hold the kernel's locks while it waits 1.1 leases for a dead node.
        let deadline = Instant::now() + self.file_system.environment().settings.lease * 2;
        while let Err(blocking_dentry) = self.move_to_current_path(directory, deadline).await
            && Instant::now() < deadline
        {
            self.displace_dentry(blocking_dentry, directory, deadline).await;
        }
    }

    /// Fails if a name in the path still has the dentry of a directory with submounts, and returns that.
    pub(super) async fn move_to_current_path(
        &self,
        directory: InodeNumber,
        deadline: Instant,
    ) -> Result<(), Dentry> {
        let (locations, lease) = (&self.locations, self.file_system.environment().settings.lease);
        for thread_id in locations.list_splicing_threads(directory) {
            let is_splicing = || locations.list_splicing_threads(directory).contains(&thread_id);
            let progress =
                self.port.wait_for_progress(thread_id, Progress::AppliedReply, POLL_INTERVAL, &is_splicing);
            let _ = tokio::time::timeout(lease / 8, progress).await;
            locations.confirm_splice(thread_id, directory);
        }
        let (timeout, mut previous_path, mut failure_count) = (deadline - Instant::now(), None, 0);
        let get_old_name = |directory| locations.get_location(directory).map(|(_, name)| name);
        // Each step can overlap another rename.
        while self.is_linked(directory).await
            && let Ok(root_path) = self.port.find_root_path().await
        {
            match self.file_system.find_directory_path(self.port.root(), directory, get_old_name).await {
                Ok(path) => match self.port.move_dentry(root_path, path.clone(), timeout).await {
                    Ok(found) if found == directory => return Ok(()),
                    // The dentry has moved during its revalidation.
                    Err(MoveError::Blocked((other, _))) if other == directory => {}
                    Err(MoveError::Blocked(dentry)) => return Err(dentry),
                    _ if previous_path.replace(path.clone()) != Some(path) => failure_count = 1,
                    Ok(_) | Err(MoveError::NotFound) if failure_count < MAX_PATH_FAILURE_COUNT => {
                        tokio::time::sleep(lease / 10_000 * (1 << failure_count)).await;
                        failure_count += 1;
                    }
                    // The path is unsearchable.
                    _ => break,
                },
                Err(error) if error.is_not_found() => tokio::time::sleep(POLL_INTERVAL).await,
                Err(_) => break,
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        let cached_path = locations.get_relative_path(self.port.root(), directory);
        locations.cancel_move(directory, previous_path.is_none() || cached_path != previous_path);
        Ok(())
    }

    /// A failed revalidation has unhashed the dentry of `directory`, in which `getcwd` now fails with `ENOENT`.
    /// The wait is short, because the sender of this request may hold a kernel lock that the update needs.
    pub async fn restore_dentry(self: &Arc<Self>, directory: InodeNumber) {
        let state = self.clone();
        let update = tokio::spawn(async move {
            // Usually it has been removed.
            if state.is_linked(directory).await {
                state.update_directory_paths(state.list_used_directories(directory).await).await;
            }
        });
        let _ = tokio::time::timeout(self.file_system.environment().settings.lease / 100, update).await;
    }
}
