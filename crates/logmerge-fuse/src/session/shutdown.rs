//! Ends a mount: unmounts, invalidates the open files, commits and unregisters the client.
//!
//! In an outage, only uncommitted changes keep the process waiting. It abandons them only after a shutdown request.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use futures::FutureExt;
use logmerge_fs::InodeNumber;
use rustix::mount::UnmountFlags;
use tokio::time::{sleep, timeout};

use crate::Mount;
use crate::dispatch::{Context, MountState};
use crate::linux::notifications::is_connected;
use crate::linux::process::SystemCall;
use crate::own_mount::call_without_descriptors;
use crate::own_mount::mount_paths::unmount_path;

/// An unlisted xattr of the root. It describes the lost changes that no `fsync` has reported, and is absent if there are none.
pub const LOSSES_XATTR_NAME: &str = "system.logmerge.losses";
const MAX_LOGGED_INODE_COUNT: usize = 20;

fn describe_inodes(inodes: &BTreeSet<InodeNumber>) -> Option<String> {
    let first_inodes = Vec::from_iter(inodes.iter().take(MAX_LOGGED_INODE_COUNT).map(|inode| inode.0));
    (!inodes.is_empty()).then(|| format!("inode_count={}, first_inodes={first_inodes:?}", inodes.len()))
}

impl Mount {
    /// Waits for an external unmount, or unmounts when `shutdown` completes. Then commits and closes the client.
    /// Processes that still have files open after a shutdown get `ENOTCONN`.
    ///
    /// Fails if a lost change has not been reported, or if after `shutdown` the last commit makes no progress for `commit_timeout`.
    pub async fn serve_until(
        mut self,
        shutdown: impl Future<Output = ()>,
        commit_timeout: Duration,
    ) -> io::Result<()> {
        let state = self.state.clone();
        let shutdown = state.watchdog.failure.run_until_cancelled(shutdown).shared();
        let result = tokio::select! {
            result = &mut self.session_result => {
                result.unwrap_or_else(|_| Err(io::Error::other("the FUSE session thread panicked")))
            }
            signal = shutdown.clone() => signal.ok_or_else(|| io::Error::other("the watchdog could not be restarted")),
        };
        let deadline = shutdown.then(|_| state.file_system.wait_for_commit_stall(commit_timeout)).shared();
        // Starts the timeout, if `shutdown` has completed.
        deadline.clone().now_or_never();

        let lease = state.file_system.environment().settings.lease;
        // After it has detached the mount, the call may wait for the commit.
        let unmount = timeout(lease, tokio::task::spawn_blocking(self.prepare_unmount())).await;
        state.is_closing.store(true, std::sync::atomic::Ordering::SeqCst);
        // If the cluster is unreachable, the watchdog takes over at the end of the lease.
        let _ = timeout(lease, state.files.caches.invalidate_open_files()).await;
        match (state.close_client(deadline).await, state.describe_losses()) {
            (Ok(()), Some(losses)) => return Err(io::Error::other(losses)),
            (Err(error), Some(losses)) => return Err(io::Error::other(format!("{losses}; {error}"))),
            (close_result, None) => close_result?,
        }
        unmount.map_or(Ok(()), |result| result?).and(result)
    }

    /// Returns a call that blocks. It has no effect if this mount is covered or detached: the connection outlasts
    /// an external unmount while a bind mount or another mount namespace has the file system.
    fn prepare_unmount(&mut self) -> impl FnOnce() -> io::Result<()> + use<> {
        let (attachment, state) = (self.attachment.take(), self.state.clone());
        move || {
            let Some((mount_id, device)) = attachment else { return Ok(()) };
            // The kernel reuses mount ids too.
            let mount_point = state.find_mount_point(mount_id).filter(|_| is_connected(device.as_fd()));
            let Some(path) = mount_point else { return Ok(()) };
            call_without_descriptors(move || unmount_path(&path, UnmountFlags::DETACH))
                .unwrap_or_else(|| Err(io::Error::other("the thread for the unmount failed")))
        }
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.prepare_unmount()() {
            tracing::warn!(%error, "unmount failed");
        }
    }
}

impl MountState {
    /// The value of [`LOSSES_XATTR_NAME`].
    pub fn describe_losses(&self) -> Option<String> {
        let inodes = describe_inodes(&self.file_system.list_inodes_with_losses())?;
        Some(format!("a fence discarded changes of this mount ({inodes})"))
    }

    fn describe_uncommitted_inodes(&self) -> Option<String> {
        // A deferred write becomes a change before it leaves its queue.
        let mut inodes = BTreeSet::from_iter(self.files.writebacks.list_deferred_inodes());
        inodes.extend(self.file_system.list_uncommitted_inodes());
        describe_inodes(&inodes)
    }

    /// Checks once in each lease, and logs what is uncommitted.
    async fn wait_until_committed(&self) {
        loop {
            sleep(self.file_system.environment().settings.lease).await;
            let Some(inodes) = self.describe_uncommitted_inodes() else { return };
            tracing::warn!(inodes, "waiting for the last commit");
        }
    }

    /// Commits for a caller that cannot receive an error. A loss is left to the next `fsync`, `syncfs` or exit status.
    pub async fn commit_without_report(&self) {
        self.files.writebacks.wait_for_all_deferred_writes().await;
        let _ = self.file_system.commit().await;
    }

    /// Handles DESTROY, for whose reply `umount` waits.
    pub async fn commit_before_unmount(&self) {
        if self.describe_uncommitted_inodes().is_some() {
            tokio::select! {
                () = self.commit_without_report() => {}
                () = self.wait_until_committed() => {}
            }
        }
    }

    async fn close_client(&self, deadline: impl Future<Output = ()>) -> io::Result<()> {
        let close = async {
            self.files.writebacks.wait_for_all_deferred_writes().await;
            self.file_system.close().await
        };
        tokio::select! {
            result = close => return Ok(result?),
            () = self.wait_until_committed() => {}
            () = deadline => {}
        }
        if let Some(inodes) = self.describe_uncommitted_inodes() {
            let message = format!("the last commit timed out; its changes may be lost ({inodes})");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        tracing::warn!("unregistering timed out; no change is uncommitted");
        Ok(())
    }
}

impl Context {
    /// Handles SYNCFS. `sync` sends it too, but ignores the result, so it must not use up the report of a loss.
    pub async fn sync_file_system(&self) -> logmerge_fs::Result<()> {
        self.state.commit_without_report().await;
        if self.state.describe_losses().is_some()
            && matches!(SystemCall::read(self.thread_id()).await, Ok(SystemCall::Sync))
        {
            return Ok(());
        }
        self.state.files.report_process_loss(&self.file_system, self.file_system.sync_file_system().await)
    }
}
