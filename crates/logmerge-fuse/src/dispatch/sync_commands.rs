//! Commits for `sync -f` and `umount`, whose system calls the kernel does not always forward.
//!
//! `syncfs` sends no request on a plain FUSE mount, and `umount2` sends none either while a bind mount remains. Both programs
//! send another request first, whose reply can wait for the commit. A commit for a program that only has their name does no harm.

use fuser::OpenFlags;

use super::Context;
use crate::linux::process::is_running_program;

impl Context {
    /// Called for an OPEN or OPENDIR. `sync` opens its arguments with `O_NONBLOCK`, and unlike `opendir` without `O_DIRECTORY`.
    pub(super) async fn commit_for_sync_command(&self, flags: OpenFlags) {
        if flags.0 & (libc::O_NONBLOCK | libc::O_DIRECTORY) == libc::O_NONBLOCK {
            self.commit_for_program("sync").await;
        }
    }

    /// Commits if the caller is running `program`.
    pub(super) async fn commit_for_program(&self, program: &str) {
        if is_running_program(self.thread_id(), program) {
            self.write_back_all_files().await;
            Box::pin(self.commits.commit_without_report()).await;
        }
    }
}
