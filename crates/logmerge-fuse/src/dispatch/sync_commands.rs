//! Commits for `sync -f` and `umount` on a `fuseblk` mount, where the kernel does not always forward their system calls.
//!
//! `syncfs` sends no request before Linux 6.18, and `umount2` sends none while a bind mount remains. Both programs
//! send another request first, whose reply can wait for the commit. A commit for a program that only has their name does no harm.

use fuser::OpenFlags;

use super::Context;
use crate::linux::process::is_running_program;
use crate::session::request_commits::CommitPolicy;

impl Context {
    /// Called for an OPEN or OPENDIR. `sync` opens its arguments with `O_NONBLOCK`, and unlike `opendir` without `O_DIRECTORY`.
    pub(super) async fn commit_for_sync_command(&self, policy: CommitPolicy, flags: OpenFlags) {
        if policy == CommitPolicy::OnSyncCommand
            && flags.0 & (libc::O_NONBLOCK | libc::O_DIRECTORY) == libc::O_NONBLOCK
        {
            self.commit_for_program("sync").await;
        }
    }

    /// Called for a STATFS.
    pub(super) async fn commit_for_umount_command(&self, policy: CommitPolicy) {
        if policy != CommitPolicy::EveryChange {
            self.commit_for_program("umount").await;
        }
    }

    async fn commit_for_program(&self, program: &str) {
        if is_running_program(self.thread_id(), program) {
            self.write_back_all_files().await;
            Box::pin(self.commits.commit_without_report()).await;
        }
    }
}
