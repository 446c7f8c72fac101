//! Bounds the watchdog's work, however many files are open (I10).
//!
//! The watchdog has a fixed part of the lease to invalidate the **active** files, whose pages or true size the kernel may have. So
//! the mount invalidates the least recently used ones in advance, as it does for a release. Their next access restores them.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_fs::LockMode;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::kernel::KernelAccess;
use super::table::CachedFile;
use super::{FileCaches, MAX_CONCURRENT_FILES};
use crate::linux::notifications::POLL_INTERVAL;

/// 25,000 files at the default lease. The watchdog then has 40 µs for each within a tenth of the lease.
const LEASE_TIME_PER_FILE: Duration = Duration::from_micros(400);
const CHECKS_PER_LEASE: u32 = 40;
/// These files share a search for the readers of their last pages.
const BATCH_LENGTH: usize = 1024;

impl KernelAccess {
    fn get_max_active_files(&self) -> usize {
        self.lease.div_duration_f64(LEASE_TIME_PER_FILE) as usize
    }

    /// Called before an OPEN adds an active file.
    pub async fn wait_for_file_limit(&self) {
        let mut start_time = None;
        while self.watchdog.count_active_files() > self.get_max_active_files()
            && start_time.get_or_insert_with(Instant::now).elapsed() < self.get_caller_timeout()
        {
            Box::pin(sleep(POLL_INTERVAL)).await;
        }
    }
}

impl CachedFile {
    /// Each admitted request sets this before it changes the kernel's copy.
    pub(super) fn set_watch_active(&self, is_active: bool) {
        if let Some(watch) = self.watch.lock().upgrade() {
            watch.set_active(is_active);
        }
    }

    /// Returns whether the file is now inactive.
    fn try_deactivate(&self) -> bool {
        let state = self.lock_state();
        if state.is_invalidated() {
            self.set_watch_active(false);
        }
        state.is_invalidated()
    }
}

impl FileCaches {
    /// Never returns.
    pub async fn limit_active_files(&self) {
        let (watchdog, max_count) = (&self.kernel.watchdog, self.kernel.get_max_active_files());
        loop {
            sleep(self.kernel.lease / CHECKS_PER_LEASE).await;
            if watchdog.count_active_files() <= max_count * 7 / 8 {
                continue;
            }
            let files = self.table.list_files();
            // This visits every open file.
            let Ok(files) = tokio::task::spawn_blocking(move || select_files(files, max_count * 3 / 4)).await
            else {
                continue;
            };
            for batch in files.chunks(BATCH_LENGTH) {
                // A release must not be cancelled.
                let _ = timeout(self.kernel.lease, tokio::spawn(invalidate_files(batch.to_vec()))).await;
            }
        }
    }
}

async fn invalidate_files(files: Vec<CachedFile>) {
    let permits = Semaphore::new(MAX_CONCURRENT_FILES);
    let invalidate_file = async |file: CachedFile| {
        file.release_lock_with_permits(None, &permits).await;
        file.try_deactivate();
    };
    FuturesUnordered::from_iter(files.into_iter().map(invalidate_file)).count().await;
}

/// Returns the active ones of `files`, except for the `kept_count` that were used last.
fn select_files(mut files: Vec<CachedFile>, kept_count: usize) -> Vec<CachedFile> {
    files.retain(|file| {
        let is_active = !file.try_deactivate();
        let state = file.lock_state();
        is_active && state.handles().readable > 0 && state.has_lock(LockMode::Shared) && !state.is_releasing()
    });
    files.sort_by_cached_key(|file| file.lock_state().time_slice.last_use_time());
    files.truncate(files.len().saturating_sub(kept_count));
    files
}
