//! Commits for `sync -f` on a `fuseblk` mount before Linux 6.18, whose `syncfs` sends no request, and for `umount`, which sends
//! none while another mount has the file system.
//!
//! Each program sends another request first, whose reply can wait for the commit. A commit for a program that only has its name does no harm.

use std::time::Duration;

use fuser::OpenFlags;
use logmerge_fs::{Error, Result, Usage};
use tokio::time::{Instant, timeout_at};

use super::Context;
use crate::linux::process::is_running_program;
use crate::session::request_commits::CommitPolicy;

const UMOUNT_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

impl Context {
    /// Called for an OPEN or OPENDIR. `sync` opens its arguments with `O_NONBLOCK`, and unlike `opendir` without `O_DIRECTORY`.
    pub(super) async fn commit_for_sync_command(&self, policy: CommitPolicy, flags: OpenFlags) {
        if policy == CommitPolicy::OnSyncCommand
            && flags.0 & (libc::O_NONBLOCK | libc::O_DIRECTORY) == libc::O_NONBLOCK
            && is_running_program(self.thread_id(), "sync")
        {
            self.write_back_all_files().await;
            Box::pin(self.commits.commit_without_report()).await;
        }
    }

    /// Handles a STATFS. `umount` must not wait through an outage unless it ends the last mount, so its commit and its status
    /// request have a timeout. It ignores the error.
    pub(super) async fn get_usage_and_commit_for_umount(&self) -> Result<Usage> {
        if !is_running_program(self.thread_id(), "umount") {
            return self.caller.get_usage().await;
        }
        let (state, deadline) = (self.state.clone(), Instant::now() + UMOUNT_COMMIT_TIMEOUT);
        let commit = tokio::spawn(async move { state.commits.commit_without_report().await });
        let usage = timeout_at(deadline, Box::pin(self.caller.get_usage())).await;
        let _ = timeout_at(deadline, commit).await;
        usage.map_err(|_| {
            Error::new(libc::EIO, format!("get status timed out (timeout={UMOUNT_COMMIT_TIMEOUT:?})"))
        })?
    }
}
