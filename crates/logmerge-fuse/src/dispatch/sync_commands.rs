//! Commits for `sync -f` on a `fuseblk` mount before Linux 6.18, whose `syncfs` sends no request.
//!
//! That program sends another request first, whose reply can wait for the commit. A commit for a program that only has its name does no harm.

use fuser::OpenFlags;

use super::Context;
use crate::linux::process::is_running_program;
use crate::session::request_commits::CommitPolicy;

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
}
