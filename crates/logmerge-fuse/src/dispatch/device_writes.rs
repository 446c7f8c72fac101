//! Connects the [loop device](crate::session::device_commits) to the commits of its mount.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use tokio::runtime::Handle;

use super::MountState;
use crate::session::device_commits::is_syncfs_unsupported;

impl MountState {
    /// Returns whether the kernel needs a device that commits, and `node_directory` has received its node. Blocks.
    pub fn attach_committing_device(self: &Arc<Self>, node_directory: &OwnedFd) -> bool {
        if self.options.read_only || !is_syncfs_unsupported() {
            return false;
        }
        let (state, runtime) = (Arc::downgrade(self), Handle::current());
        let commit =
            move || state.upgrade().is_none_or(|state| runtime.block_on(state.commit_for_device_write()));
        (self.device_commits.attach_device(node_directory, Box::new(commit)))
            .inspect_err(|error| {
                tracing::warn!(%error, "attach loop device for syncfs failed, so each change waits for its commit")
            })
            .is_ok()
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
