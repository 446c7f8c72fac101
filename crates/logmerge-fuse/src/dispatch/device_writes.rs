//! Connects the [loop device](crate::session::device_commits) to the commits of its mount.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use rustix::fs::{MemfdFlags, memfd_create};
use tokio::runtime::Handle;

use super::MountState;
use crate::session::block_mount::{FILE_SYSTEM_NAME, attach_loop_device};
use crate::session::device_commits::is_syncfs_unsupported;

impl MountState {
    /// Creates the node of the mount's loop device in `node_directory`. Returns that device if it is an empty one. Blocks.
    pub fn attach_device(self: &Arc<Self>, node_directory: &OwnedFd) -> io::Result<Option<OwnedFd>> {
        if self.options.read_only || !is_syncfs_unsupported() {
            let backing_file = memfd_create(FILE_SYSTEM_NAME, MemfdFlags::CLOEXEC)?;
            return attach_loop_device(node_directory, &backing_file).map(Some);
        }
        let (state, runtime) = (Arc::downgrade(self), Handle::current());
        let commit =
            move || state.upgrade().is_none_or(|state| runtime.block_on(state.commit_for_device_write()));
        self.device_commits.attach_device(node_directory, Box::new(commit)).map(|()| None)
    }

    /// The flusher threads cause such writes too, so a lost change is left to the next `fsync` or the exit status.
    async fn commit_for_device_write(&self) -> bool {
        let commit = async {
            self.write_back_all_files().await;
            self.commits.commit_before_unmount().await;
        };
        self.device_commits.session_end.run_until_cancelled(commit).await.is_some()
            || self.commits.describe_uncommitted_inodes().is_none()
    }
}
