//! Keeps the dentries of working directories and open directories at their current paths.
//!
//! `getcwd` and `..` read dentries without a request, and only a lookup of its new path moves a dentry.
//! See `journal/posix-across-mounts.md`.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_fs::{InodeNumber, InodeSet};
use logmerge_runtime::HashSet;
use rustix::fs::CWD;
use rustix::io::Errno;
use tokio::sync::watch;

use crate::dispatch::{Context, MountState};
use crate::own_mount::identify_file;

const RETRY_INTERVAL: Duration = Duration::from_millis(10);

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
    /// The directories in use that may be at or below one of `changed`.
    pub async fn list_used_directories(&self, changed: InodeSet) -> HashSet<InodeNumber> {
        let ancestors = match changed {
            InodeSet::Listed(directories) => self.directory_locations.filter_cached(directories),
            InodeSet::All => HashSet::from_iter([InodeNumber::ROOT]),
        };
        if ancestors.is_empty() {
            return HashSet::default();
        }
        let mount_point = self.mount_point.clone();
        let listing = tokio::task::spawn_blocking(move || list_working_directories(&mount_point)).await;
        let Ok(Some(mut directories)) = listing else { return HashSet::default() };
        directories.extend(self.directories.filter_map(|directory| Some(directory.inode())));
        directories.retain(|directory| {
            *directory != InodeNumber::ROOT && self.directory_locations.is_within(*directory, &ancestors)
        });
        directories
    }

    pub async fn update_directory_paths(self: &Arc<Self>, directories: HashSet<InodeNumber>) {
        for directory in directories {
            let (state, (move_started, mut has_move_started)) = (self.clone(), watch::channel(false));
            let update =
                tokio::spawn(async move { state.update_directory_path(directory, move_started).await });
            // The move may need a kernel lock that a rename or `chown` on this node holds until the next notification.
            let detect_cycle = async {
                while has_move_started.wait_for(|has_started| *has_started).await.is_ok() {
                    tokio::time::sleep(self.file_system.environment().settings.lease / 100).await;
                    if self.file_system.is_announcing_change() {
                        return;
                    }
                }
            };
            tokio::select! {
                _ = update => {}
                () = detect_cycle => {}
            }
        }
    }

    async fn update_directory_path(&self, directory: InodeNumber, move_started: watch::Sender<bool>) {
        let timeout = self.file_system.environment().settings.lease;
        let deadline = Instant::now() + timeout;
        let get_old_name = |directory| self.directory_locations.get_location(directory).map(|(_, name)| name);
        // Both steps fail with `ENOENT` if they overlap another rename.
        while self.file_system.get_parent(directory).await.is_ok() {
            let result = match self.file_system.find_directory_path(directory, get_old_name).await {
                Ok(path) => {
                    move_started.send_replace(true);
                    self.directory_locations.move_dentry(self.mount_point.join(path), timeout).await
                }
                Err(error) => Err(Errno::from_raw_os_error(error.errno())),
            };
            if result != Err(Errno::NOENT) || Instant::now() >= deadline {
                return;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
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
                state
                    .update_directory_paths(
                        state.list_used_directories(InodeSet::Listed(vec![directory])).await,
                    )
                    .await;
            }
        });
        let _ = tokio::time::timeout(self.file_system.environment().settings.lease / 100, update).await;
    }
}
