//! Drops pages and makes the size unbounded, before a release or a local change.

use std::ops::Range;
use std::time::Instant;

use logmerge_fs::LockMode;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::pages::WHOLE_FILE;
use super::size::KernelSize;
use super::state::FileState;
use super::table::CachedFile;
use crate::port::{NotificationWait, POLL_INTERVAL, PageNotification, UNBOUNDED_BYTES};

/// Holds back the fills of a range until it is dropped.
pub struct Invalidation(CachedFile);

impl Drop for Invalidation {
    fn drop(&mut self) {
        self.0.update_state(|state| state.pages.finish_invalidation());
    }
}

impl Invalidation {
    /// Writes back and drops the range's pages.
    pub(super) async fn drop_pages(&self) {
        let (mut has_dropped_pages, mut report_time) = (false, Instant::now());
        while let Some(Range { start, end }) = self.0.update_state(|state| state.pages.start_pass()) {
            let file = self.0.clone();
            // The task finishes the pass even if the request is aborted.
            let pass = tokio::spawn(async move {
                let notification =
                    PageNotification::DropPages { offset: start, length: (end - start).min(i64::MAX as u64) };
                let (kernel, inode) = (file.kernel().clone(), file.inode);
                let finish = Box::new(move || file.update_state(|state| state.pages.finish_pass()));
                kernel.port.notify_pages(inode, notification, NotificationWait::UntilFinished, finish).await
            });
            self.0.kernel().pass_counter.inc();
            has_dropped_pages = pass.await.is_ok();
            // Dropping tens of GiB can outlast the revocation's deadline.
            if report_time.elapsed() > self.0.kernel().get_caller_timeout() {
                self.0.kernel().file_system.report_invalidation_progress();
                report_time = Instant::now();
            }
        }
        if has_dropped_pages {
            self.0.kernel().wait_for_tlb_flushes(self.0.inode).await;
        }
    }

    /// Requires that the file has no pages.
    async fn make_size_unbounded(&self) {
        self.0.lock_state().size.record_contention(Instant::now());
        let old_size = self.0.lock_state().size.value();
        if old_size == KernelSize::Unbounded {
            return;
        }
        self.0.wait_for_users().await;
        self.0.update_state(FileState::record_unbounded_size);
        // `FIONREAD` returns only the low 32 bits.
        let size_bytes = UNBOUNDED_BYTES + u64::from(old_size.get_max_bytes() as u32);
        let (file, raise) = (self.0.clone(), PageNotification::RaiseSize { size_bytes });
        // The file stays in use until the notification has ended.
        let finish = Box::new(move || drop(file));
        self.0.kernel().port.notify_pages(self.0.inode, raise, NotificationWait::UntilBlocked, finish).await;
    }
}

impl CachedFile {
    pub(super) async fn start_invalidation(
        &self,
        range: Range<u64>,
        condition: impl Fn(&FileState) -> bool,
    ) -> Invalidation {
        self.wait_until(|state| condition(state) && state.pages.try_start_invalidation(&range)).await;
        Invalidation(self.clone())
    }

    /// Drops a page that a request may have locked while it waits for the current one. It is then dropped when it is unlocked.
    pub(super) async fn drop_page_unless_locked(&self, Range { start, end }: Range<u64>) {
        let notification = PageNotification::DropPages { offset: start, length: end - start };
        self.kernel()
            .port
            .notify_pages(self.inode, notification, NotificationWait::UntilBlocked, Box::new(|| ()))
            .await;
    }

    /// Makes the next grace periods wait for `thread_id`, which will read the kernel's size after its reply.
    pub(super) fn add_caller(&self, thread_id: u32) {
        self.callers.add_thread(thread_id, self.kernel().get_caller_timeout());
    }

    /// A grace period for the threads that use the file through a descriptor.
    pub(super) async fn wait_for_users(&self) {
        let wait_for_readers =
            async { self.kernel().port.wait_for_threads(self.list_padding_readers().await, None).await };
        let _ = tokio::join!(
            timeout(self.kernel().get_caller_timeout(), wait_for_readers),
            self.callers.wait_for_threads(self.kernel()),
            self.wait_for_ttl_users()
        );
        self.forget_dropped_padding();
    }

    /// Called for a request that holds the inode's kernel lock. It may have locked `locked_page` too.
    pub(super) async fn make_size_unbounded(&self, locked_page: Option<Range<u64>>) {
        let file = self.clone();
        // An aborted request must not end the invalidation before the raise.
        let task = tokio::spawn(async move {
            let invalidation = file.start_invalidation(WHOLE_FILE, |_| true).await;
            if let Some(page) = locked_page {
                file.lock_state().pages.remove_pages(page.clone());
                file.drop_page_unless_locked(page).await;
            }
            invalidation.drop_pages().await;
            invalidation.make_size_unbounded().await;
        });
        let _ = task.await;
    }

    /// Returns when the kernel's copy needs no stronger lock than `retained`.
    pub async fn release_lock(&self, retained: Option<LockMode>) {
        self.release_lock_with_permits(retained, &Semaphore::new(1)).await
    }

    /// Holds one of `permits`, and one of the mount's, during the steps that occupy threads.
    pub(super) async fn release_lock_with_permits(&self, retained: Option<LockMode>, permits: &Semaphore) {
        let acquire_permits =
            async || (permits.acquire().await, self.kernel().release_permits.acquire().await);
        let mut _permits = acquire_permits().await;
        while self.lock_state().time_slice.delays_release(retained, Instant::now()) {
            sleep(POLL_INTERVAL).await;
        }
        let needs_raise = |state: &FileState| retained.is_none() && state.has_lock(LockMode::Shared);
        self.wait_until(|state| state.try_start_release(retained)).await;
        let invalidation = self.stop_requests_and_drop_pages(retained).await;
        if needs_raise(&self.lock_state()) {
            if self.end_ttl() || self.has_padded_page() {
                // Meanwhile the other files drop their pages, and can then share a scan.
                drop(_permits);
                tokio::join!(self.wait_for_ttl_users(), self.list_padding_readers());
                _permits = acquire_permits().await;
            }
            invalidation.make_size_unbounded().await;
            if self.lock_state().has_ambiguous_direct_writes() {
                let kernel = self.kernel();
                let barrier =
                    timeout(kernel.get_caller_timeout(), kernel.port.lock_and_unlock_inode(self.inode));
                // The sender of a waiting request may hold the inode's kernel lock. The barrier then passes after the release.
                let may_skip_barrier = |state: &mut FileState| {
                    !state.has_ambiguous_direct_writes() || state.waiting_request_count > 0
                };
                tokio::select! {
                    biased;
                    _ = barrier => {}
                    () = self.wait_until(may_skip_barrier) => {}
                }
            }
        }
        self.lock_state().finish_release();
    }

    async fn stop_requests_and_drop_pages(&self, retained: Option<LockMode>) -> Invalidation {
        let is_idle = |state: &FileState| state.is_quiescent() && !state.has_locked_requests();
        let restoration_deadline = Instant::now() + self.kernel().lease;
        loop {
            // Only a stop of this process delays such a reply. A change that waits for credit does no harm after the release.
            self.wait_until(|state| !state.has_unsent_assignment()).await;
            let start_when_idle = async {
                loop {
                    self.wait_for_callers(FileState::is_quiescent).await;
                    tokio::select! {
                        biased;
                        invalidation = self.start_invalidation(WHOLE_FILE, is_idle) => return invalidation,
                        () = self.wait_until(|state| !state.is_quiescent()) => {}
                    }
                }
            };
            let idle_invalidation = tokio::select! {
                biased;
                invalidation = start_when_idle => Some(invalidation),
                () = self.wait_for_caller_timeout() => None,
            };
            let (invalidation, has_timed_out) = match idle_invalidation {
                Some(invalidation) => (invalidation, false),
                // A READ would fail if such a thread outlasted the release.
                None if self.lock_state().zeroing.has_restoring_threads()
                    && Instant::now() < restoration_deadline
                    && !self.kernel().port.has_expired() =>
                {
                    self.kernel().file_system.report_invalidation_progress();
                    continue;
                }
                None => {
                    tracing::warn!(inode = %self.inode, "a request or its caller has delayed the release of a file");
                    (self.start_invalidation(WHOLE_FILE, |state| !state.has_unsent_assignment()).await, true)
                }
            };
            if retained.is_none() && !has_timed_out {
                self.evict_padded_page().await;
            }
            if retained.is_none() || self.lock_state().has_modifiable_pages() {
                invalidation.drop_pages().await;
            }
            if self.lock_state().try_finalize_release(has_timed_out) {
                return invalidation;
            }
            drop(invalidation);
            tokio::task::yield_now().await;
        }
    }
}
