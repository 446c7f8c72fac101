//! Orders a CREATE that has found an existing file with the other changes of that file.
//!
//! Its sender does not hold the inode's kernel lock, yet the kernel assigns the reply's size whenever that thread next runs, and
//! truncates the pages to it. So it starts after the earlier replies have been applied, and the next change after its own.

use std::future::pending;

use logmerge_fs::Result;

use super::admission::RequestGuard;
use super::size::ReplyEffect;
use super::state::{Access, FileState};
use super::table::CachedFile;

#[derive(Default)]
pub struct ExistingOpens {
    /// Those that have been admitted, and have not started.
    pub waiting_count: u32,
    pub is_running: bool,
}

/// Counts a request in [`ExistingOpens::waiting_count`].
struct WaitingOpen<'a>(&'a CachedFile);

impl Drop for WaitingOpen<'_> {
    fn drop(&mut self) {
        self.0.update_state(|state| state.existing_opens.waiting_count -= 1);
    }
}

impl FileState {
    fn may_start_existing_open(&self) -> bool {
        self.change_count == 0 && self.restoration.is_none() && self.size.unapplied_reply().is_none()
    }

    pub fn try_start_existing_open(&mut self) -> bool {
        let may_start = self.may_start_existing_open();
        if may_start {
            self.start_change();
            self.existing_opens.is_running = true;
        }
        may_start
    }

    /// Whether a change must not start. A waiting CREATE has priority, unless what it waits for may need that change to end: only
    /// a direct write locks no page and holds back no writeback.
    pub fn is_blocked_by_existing_open(&self, is_direct_write: bool) -> bool {
        let ExistingOpens { waiting_count, is_running } = self.existing_opens;
        is_running
            || self.size.unapplied_reply().is_some_and(|reply| reply.effect == ReplyEffect::ExistingOpen)
            || waiting_count > 0 && self.restoration.is_none() && (is_direct_write || self.change_count == 0)
    }
}

impl CachedFile {
    /// Also returns the argument of [`FileState::accepts_assignment`].
    pub(super) async fn start_existing_open(&self, thread_id: u32) -> Result<(RequestGuard, u64)> {
        self.confirm_thread(thread_id);
        let access = Access::Lock(self.lock_state().get_page_lock_mode());
        let request = self.admit_request(&access).await?;
        let release_count = self.update_state(|state| {
            state.existing_opens.waiting_count += 1;
            state.finished_release_count()
        });
        let _waiting = WaitingOpen(self);
        while !self.lock_state().try_start_existing_open() {
            self.wait_with_probes(FileState::may_start_existing_open, pending, pending()).await;
        }
        Ok((request, release_count))
    }

    pub(super) async fn wait_for_existing_opens(&self, is_direct_write: bool, thread_id: u32) {
        self.confirm_thread(thread_id);
        let may_start = |state: &FileState| !state.is_blocked_by_existing_open(is_direct_write);
        self.wait_with_probes(may_start, pending, pending()).await;
    }
}
