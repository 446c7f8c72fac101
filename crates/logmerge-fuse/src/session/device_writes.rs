//! Connects the [loop device](crate::session::device_commits) to the commits of its mount.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use logmerge_adapter::MountState;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::session::block_mount::{FILE_SYSTEM_NAME, attach_loop_device};
use crate::session::device_commits::{DeviceCommits, is_syncfs_unsupported};

impl DeviceCommits {
    /// Creates the node of the mount's loop device in `node_directory`. Returns that device if it is an empty one. Blocks.
    pub fn attach_mount_device(
        self: &Arc<Self>,
        state: &Arc<MountState>,
        node_directory: &OwnedFd,
    ) -> io::Result<Option<OwnedFd>> {
        if state.options.is_read_only || !is_syncfs_unsupported() {
            let backing_file = memfd_create(FILE_SYSTEM_NAME, MemfdFlags::CLOEXEC)?;
            return attach_loop_device(node_directory, &backing_file).map(Some);
        }
        let (state, session_end, runtime) =
            (Arc::downgrade(state), self.session_end.clone(), Handle::current());
        let commit = move || {
            state
                .upgrade()
                .is_none_or(|state| runtime.block_on(commit_for_device_write(&state, &session_end)))
        };
        self.attach_device(node_directory, Box::new(commit)).map(|()| None)
    }
}

/// The flusher threads cause such writes too, so a lost change is left to the next `fsync` or the exit status.
async fn commit_for_device_write(state: &MountState, session_end: &CancellationToken) -> bool {
    let commit = async {
        state.write_back_all_files().await;
        state.commits.commit_before_unmount().await;
    };
    session_end.run_until_cancelled(commit).await.is_some()
        || state.commits.describe_uncommitted_inodes().is_none()
}
