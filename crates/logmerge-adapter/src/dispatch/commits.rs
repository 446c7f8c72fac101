//! The commits that cover a whole mount: for `syncfs`, `umount` and the exit of the process.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use logmerge_fs::{FileSystem, InodeNumber};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::pages::OpenFiles;
use crate::pages::cache::delay_abort;
use crate::port::{Call, Port};

/// An unlisted xattr of the root. It describes the lost changes that no `fsync` has reported, and is absent if there are none.
pub const LOSSES_XATTR_NAME: &str = "system.logmerge.losses";
const MAX_LOGGED_INODE_COUNT: usize = 20;

fn describe_inodes(inodes: &BTreeSet<InodeNumber>) -> Option<String> {
    let first_inodes = Vec::from_iter(inodes.iter().take(MAX_LOGGED_INODE_COUNT).map(|inode| inode.0));
    (!inodes.is_empty()).then(|| format!("inode_count={}, first_inodes={first_inodes:?}", inodes.len()))
}

/// Runs `request` and commits. A fatal signal cancels `abort_token`, which ends the wait without an error: the kernel must apply
/// the change to its caches, and no program sees the result.
pub async fn run_and_commit<T>(
    caller: FileSystem,
    abort_token: CancellationToken,
    request: impl Future<Output = logmerge_fs::Result<T>>,
) -> logmerge_fs::Result<T> {
    let output = request.await?;
    delay_abort(abort_token.run_until_cancelled(caller.sync_without_report())).await.transpose()?;
    Ok(output)
}

pub struct MountCommits {
    file_system: FileSystem,
    files: Arc<OpenFiles>,
    port: Arc<dyn Port>,
}

impl MountCommits {
    pub fn new(file_system: FileSystem, files: Arc<OpenFiles>, port: Arc<dyn Port>) -> Self {
        Self { file_system, files, port }
    }

    /// Handles FSYNCDIR.
    pub async fn sync_directory(
        &self,
        caller: &FileSystem,
        directory: InodeNumber,
    ) -> logmerge_fs::Result<()> {
        self.files.writebacks.wait_for_all_deferred_writes().await;
        caller.sync_inode(directory).await?;
        caller.check_writebacks()
    }

    /// The value of [`LOSSES_XATTR_NAME`].
    pub fn describe_losses(&self) -> Option<String> {
        let inodes = describe_inodes(&self.file_system.list_inodes_with_losses())?;
        Some(format!("a failed writeback or a fence discarded changes of this mount ({inodes})"))
    }

    pub fn describe_uncommitted_inodes(&self) -> Option<String> {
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

    /// Writes back and drops the pages of open files. Fails if a mapping's stores may remain in the kernel at the `deadline`.
    pub async fn invalidate_open_files(&self, deadline: impl Future<Output = ()>) -> io::Result<()> {
        let describe_remaining_files = || {
            let inodes = self.file_system.list_mapped_inodes().into_iter();
            describe_inodes(
                &inodes.filter(|inode| self.files.caches.find_modifiable_file(*inode).is_some()).collect(),
            )
        };
        // If the cluster is unreachable, the watchdog drops the other pages.
        let wait_for_modified_pages = async {
            loop {
                sleep(self.file_system.environment().settings.lease).await;
                let Some(inodes) = describe_remaining_files() else { return };
                tracing::warn!(inodes, "waiting for the writeback of mapped files");
            }
        };
        tokio::select! {
            () = self.files.caches.invalidate_open_files() => return Ok(()),
            () = wait_for_modified_pages => {}
            () = deadline => {}
        }
        describe_remaining_files().map_or(Ok(()), |inodes| {
            let message =
                format!("the last writeback timed out; stores through mappings may be lost ({inodes})");
            Err(io::Error::new(io::ErrorKind::TimedOut, message))
        })
    }

    pub async fn close_client(&self, deadline: impl Future<Output = ()>) -> io::Result<()> {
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

    /// Handles SYNCFS. `sync` sends it too, but ignores the result, so it must not use up the report of a loss.
    pub async fn sync_file_system(&self, caller: &FileSystem) -> logmerge_fs::Result<()> {
        self.commit_without_report().await;
        if self.describe_losses().is_some()
            && self.port.is_calling(caller.caller().id, Call::Sync).await == Some(true)
        {
            return Ok(());
        }
        caller.sync_file_system().await.map(drop)
    }
}
