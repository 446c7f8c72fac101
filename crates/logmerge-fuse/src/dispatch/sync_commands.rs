//! Commits for `sync -f` on a `fuseblk` mount before Linux 6.18, whose `syncfs` sends no request, and for `umount`, which sends
//! none while another mount has the file system.
//!
//! Each program sends another request first, whose reply can wait for the commit. A commit for a program that only has its name does no harm.

use std::time::Duration;

use fuser::OpenFlags;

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

    /// Called for a STATFS. `umount` must not wait through an outage unless it ends the last mount, so this has a timeout.
    pub(super) async fn commit_for_umount_command(&self) {
        if is_running_program(self.thread_id(), "umount") {
            let state = self.state.clone();
            let commit = tokio::spawn(async move { state.commits.commit_without_report().await });
            let _ = tokio::time::timeout(UMOUNT_COMMIT_TIMEOUT, commit).await;
        }
    }
}
