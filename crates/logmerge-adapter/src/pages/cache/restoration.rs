//! Gives the kernel the true size of a file, before a reply whose result depends on it.
//!
//! Only a reply can lower the size, and the kernel discards one that another change of the inode overlaps. So a thread of this
//! process calls `statx` and checks the result. Changes and releases wait for that thread, since it then zeros the last page past
//! the new size, whichever page it finds by then.

use std::future::pending;
use std::io;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_fs::{Error, LockMode, Result};
use tokio::time::{sleep, timeout};

use super::admission::RequestGuard;
use super::size::{KernelSize, ReplyEffect};
use super::state::{Access, FileState};
use super::table::CachedFile;
use crate::port::{POLL_INTERVAL, Progress};

/// The kernel accepts no reply during a truncation, which may be waiting for a dead node's lock.
const RESTORATION_TIMEOUT_LEASES: u32 = 3;
const MAX_RETRY_DELAY: Duration = Duration::from_millis(50);
/// How long the lock is kept after a restoration, so that the caller gets to use the size.
const MIN_HOLD_TIME: Duration = Duration::from_millis(1);
/// The caller of a displaced append may be waiting for a page of the request that needs the size.
const DISPLACED_APPEND_TIMEOUT: Duration = Duration::from_millis(50);
/// A file gets at most this many assignments in the background. Each takes its lock.
const ASSIGNMENTS_PER_LEASE: u32 = 40;

impl CachedFile {
    /// Admits a request once the kernel has a size that the file has had since the call. If the file is protected, that size
    /// stays true until the result is dropped. The default `access` is the weakest that suffices.
    pub(super) async fn admit_with_true_size(
        &self,
        caller_id: u32,
        access: Option<&Access>,
    ) -> Result<RequestGuard> {
        let (mut deadline, mut retry_delay) = (None, POLL_INTERVAL);
        self.confirm_thread(caller_id);
        let is_delayed =
            |state: &FileState| state.delays_size_reads && !matches!(access, Some(Access::Read { .. }));
        loop {
            if is_delayed(&self.lock_state()) {
                Box::pin(self.wait_until(|state| !is_delayed(state))).await;
            }
            self.kernel().wait_for_idle_watchdog().await;
            let default_access = Access::Lock(self.lock_state().get_restoration_lock_mode());
            let request = self.admit_request(access.unwrap_or(&default_access)).await?;
            self.kernel().check_not_closing()?;
            if request.is_locked && self.lock_state().size.get_known_bytes().is_some()
                || Box::pin(self.restore_size(&request, caller_id)).await?
            {
                if is_delayed(&self.lock_state()) {
                    continue;
                }
                return Ok(request);
            }
            // The lock request of a truncation may be queued behind a release.
            drop(request);
            if Instant::now()
                > *deadline.get_or_insert(Instant::now() + self.kernel().lease * RESTORATION_TIMEOUT_LEASES)
            {
                return Err(Error::new(
                    libc::EIO,
                    format!("the kernel keeps an outdated size (inode={})", self.inode),
                ));
            }
            if retry_delay == MAX_RETRY_DELAY {
                self.schedule_assignment(caller_id);
            }
            Box::pin(sleep(retry_delay)).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// Makes one attempt, or joins the running one. Returns whether it has succeeded.
    async fn restore_size(&self, request: &RequestGuard, caller_id: u32) -> Result<bool> {
        if self.try_raise_to_true_size().await? {
            return Ok(true);
        }
        let is_restored = |state: &FileState| request.is_locked && state.size.get_known_bytes().is_some();
        // After its timeout, a release takes the lock from a slow restoration.
        let is_decided = |state: &FileState| is_restored(state) || !state.permits_restoration();
        if !self.lock_state().try_start_restoration(request.is_locked) {
            self.wait_until(|state| is_decided(state) || state.restoration.is_none()).await;
            return Ok(is_restored(&self.lock_state()));
        }
        let (is_locked, request) = (request.is_locked, request.clone());
        let attempt = tokio::spawn(async move {
            let result = request.file.attempt_restoration(is_locked, caller_id).await;
            request.file.update_state(FileState::finish_restoration);
            tokio::spawn(async move {
                sleep(MIN_HOLD_TIME).await;
                drop(request);
            });
            result
        });
        tokio::select! {
            () = self.wait_until(|state| is_decided(state)) => Ok(is_restored(&self.lock_state())),
            result = attempt => match result.unwrap_or(Ok(false)) {
                Ok(has_succeeded) => Ok(has_succeeded && !is_locked || is_restored(&self.lock_state())),
                Err(error) => Err(Error::new(libc::EIO, format!("restore size failed: {error} (inode={})", self.inode))),
            },
        }
    }

    /// A raise needs no thread, but waits for a locked page.
    async fn try_raise_to_true_size(&self) -> Result<bool> {
        let Some(version) = self.lock_state().get_raisable_version() else { return Ok(false) };
        let size_bytes = self.kernel().file_system.get_attributes(self.inode).await?.size_bytes;
        Ok(self.update_state(|state| {
            state.get_raisable_version() == Some(version) && self.try_raise_size(state, size_bytes)
        }))
    }

    /// No request may have locked a page. Returns whether the kernel's size is now `size_bytes`.
    pub(super) fn try_raise_size(&self, state: &mut FileState, size_bytes: u64) -> bool {
        let is_possible = state.size.get_max_bytes() <= size_bytes;
        if is_possible {
            if size_bytes > 0
                && (state.size.get_known_bytes(), state.size.previous_bytes()) != (Some(size_bytes), None)
            {
                self.kernel().port.raise_size(self.inode, size_bytes);
            }
            state.size.set_value(KernelSize::Known(size_bytes));
        }
        is_possible
    }

    async fn attempt_restoration(&self, is_locked: bool, caller_id: u32) -> io::Result<bool> {
        let reply = self
            .wait_for(|state| (!state.has_change_before_restoration()).then(|| state.size.unapplied_reply()))
            .await;
        if is_locked && self.lock_state().size.get_known_bytes().is_some() {
            return Ok(true);
        }
        let wait_for_blocked_caller = async {
            let Some(reply) = reply.filter(|_| is_locked) else { return pending().await };
            match reply.effect {
                // If its caller can wait for a page, the lock has been held since that write, so the true size includes it.
                ReplyEffect::Extension => {}
                ReplyEffect::DisplacedExtension { was_unbounded: false } => {
                    self.wait_until(|state| {
                        state.truncated_append.as_ref().is_none_or(|append| append.is_blocked)
                    })
                    .await;
                    sleep(DISPLACED_APPEND_TIMEOUT).await;
                }
                _ => return pending().await,
            }
            // A caller that only lacks CPU time would raise the restored size to the end of its write.
            let port = &self.kernel().port;
            port.wait_for_progress(reply.thread_id, Progress::AppliedReply, POLL_INTERVAL, &|| true).await;
            reply.effect == ReplyEffect::Extension
        };
        let is_size_final = tokio::select! {
            biased;
            is_confirmed = self.wait_for_callers(|state| state.size.unapplied_reply().is_none()) => is_confirmed,
            is_size_final = wait_for_blocked_caller => is_size_final,
        };
        let result = self.run_restoring_threads(is_locked, caller_id).await;
        if !is_size_final {
            // That caller may yet change the size.
            self.release_in_background();
        }
        result
    }

    /// A thread that has set the size then waits for the pages that the current request has locked. So further threads are
    /// started until one finds the size set. Returns when all have exited.
    async fn run_restoring_threads(&self, is_locked: bool, caller_id: u32) -> io::Result<bool> {
        self.kernel().restoration_counter.inc();
        // Without the lock, the threads may wait for another node. Each such restoration has a blocked caller of its own.
        let mut permit =
            if is_locked { self.kernel().restoration_permits.acquire().await.ok() } else { None };
        if !self.update_state(FileState::prepare_restoring_thread) {
            return Ok(false);
        }
        let start_thread = || self.kernel().port.refresh_size(self.inode, caller_id);
        let (mut threads, mut delay, mut result) =
            (FuturesUnordered::from_iter([start_thread()]), POLL_INTERVAL, Ok(false));
        let mut has_exited_thread = false;
        loop {
            if has_exited_thread || !self.lock_state().has_restoring_thread() {
                // The remaining threads wait for READ requests, which can take any time.
                drop(permit.take());
            }
            match timeout(delay, threads.next()).await {
                Ok(None) => return result,
                Ok(Some(kernel_bytes)) => {
                    has_exited_thread = true;
                    let is_restored = kernel_bytes
                        .map(|bytes| self.update_state(|state| state.record_restored_size(bytes)));
                    if !matches!(result, Ok(true)) {
                        result = is_restored;
                    }
                }
                Err(_) => {
                    // An outage may have voided the result of that thread, while another still waits for a page.
                    let needs_replacement =
                        self.lock_state().has_restoring_thread() && std::mem::take(&mut has_exited_thread);
                    if self.lock_state().needs_another_restoring_thread() || needs_replacement {
                        threads.push(start_thread());
                    }
                    delay = MAX_RETRY_DELAY.min(delay + delay / 2);
                }
            }
        }
    }

    /// Has the size set between two requests that hold the inode's kernel lock. No other reply can succeed during continuous
    /// appends or allocations.
    pub(super) fn schedule_assignment(&self, caller_id: u32) {
        let (mut next_time, lease) = (self.next_assignment_time.lock(), self.kernel().lease);
        if *next_time <= Some(Instant::now()) {
            *next_time = Some(Instant::now() + lease * RESTORATION_TIMEOUT_LEASES);
            let file = self.clone();
            tokio::spawn(async move {
                if let Err(error) = file.kernel().port.request_assignment(file.inode, caller_id).await {
                    tracing::debug!(inode = %file.inode, %error, "size assignment failed");
                }
                *file.next_assignment_time.lock() = Some(Instant::now() + lease / ASSIGNMENTS_PER_LEASE);
            });
        }
    }

    /// Called when the kernel may have pages or a size that the file does not have.
    pub fn release_in_background(&self) {
        if self.lock_state().has_lock(LockMode::Shared) {
            let file = self.clone();
            tokio::spawn(async move { file.release_lock(None).await });
        }
    }
}
