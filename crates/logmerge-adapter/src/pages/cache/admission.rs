//! Admits the requests that rely on the kernel's copy of a file, and waits for their callers to apply the replies.

use std::future::pending;
use std::time::{Duration, Instant};

use logmerge_fs::{LockMode, Result};
use tokio::time::{sleep, timeout};

use super::size::{ReplyEffect, UnappliedReply};
use super::state::{Access, Admission, FileState};
use super::table::CachedFile;
use crate::port::{POLL_INTERVAL, Progress};

/// A request that is in the way of a pass delays the release by as much.
const PASS_DELAY: Duration = Duration::from_millis(2);

const WRITER_PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// The most requests of an atomic `writev`: 1,024 buffers and 1 MiB have at most 2,304 segments.
const MAX_WRITE_PART_COUNT: usize = 9;

/// An admitted request. If it `is_locked`, the release of the file's lock waits until this is dropped.
pub struct RequestGuard {
    pub(super) file: CachedFile,
    pub(super) is_locked: bool,
}

impl Clone for RequestGuard {
    fn clone(&self) -> Self {
        self.file.lock_state().duplicate_request(self.is_locked);
        Self { file: self.file.clone(), is_locked: self.is_locked }
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.file.update_state(|state| {
            state.finish_request(self.is_locked);
            state.time_slice.record_use(Instant::now());
        });
    }
}

/// Counts a request in [`FileState::waiting_request_count`].
struct WaitingRequest<'a>(&'a CachedFile);

impl Drop for WaitingRequest<'_> {
    fn drop(&mut self) {
        self.0.lock_state().waiting_request_count -= 1;
    }
}

impl CachedFile {
    /// Takes the lock if the file is protected.
    pub(super) async fn admit_request(&self, access: &Access) -> Result<RequestGuard> {
        let mut admission = self.lock_state().admit_request(access, None);
        if let Admission::Admitted { is_locked } = admission {
            return Ok(RequestGuard { file: self.clone(), is_locked });
        }
        self.update_state(|state| state.waiting_request_count += 1);
        let _waiting = WaitingRequest(self);
        let wait = async {
            loop {
                admission = self.wait_for_admission(access, admission).await?;
                if let Admission::Admitted { is_locked } = admission {
                    return Ok(RequestGuard { file: self.clone(), is_locked });
                }
            }
        };
        let is_write = matches!(access, Access::Lock(LockMode::Exclusive) | Access::BlockingChange);
        Box::pin(
            self.start_time_slice_after(if is_write { LockMode::Exclusive } else { LockMode::Shared }, wait),
        )
        .await
    }

    async fn start_time_slice_after<T>(&self, mode: LockMode, wait: impl Future<Output = T>) -> T {
        let (start_time, pause) =
            (Instant::now(), self.lock_state().time_slice.last_use_time().map(|time| time.elapsed()));
        let output = wait.await;
        self.lock_state().time_slice.record_wait(
            mode,
            pause,
            start_time..Instant::now(),
            self.kernel().lease,
        );
        output
    }

    /// Called before a write. If a reader on another node has downgraded the lock of an unprotected file, takes it in a way that
    /// lets [`Self::release_lock`] delay the next downgrade.
    pub async fn prepare_write(&self) -> Result<()> {
        let file_system = &self.kernel().file_system;
        // A release waits for the rest of a `writev`, so that must not wait for the release.
        let may_be_busy = |state: &FileState| {
            !state.is_protected() && !state.may_continue_write && state.time_slice.last_use_time().is_some()
        };
        if may_be_busy(&self.lock_state()) && file_system.get_lock_mode(self.inode) == Some(LockMode::Shared)
        {
            let lock = file_system.lock_for_kernel(self.inode, LockMode::Exclusive, |_| ());
            Box::pin(self.start_time_slice_after(LockMode::Exclusive, lock)).await?;
        }
        Ok(())
    }

    /// Called before a read that bypasses the page cache, which needs admission only for its time slice.
    pub async fn prepare_direct_read(&self) -> Result<()> {
        self.admit_request(&Access::Lock(LockMode::Shared)).await.map(drop)
    }

    async fn wait_for_admission(&self, access: &Access, current: Admission) -> Result<Admission> {
        // Another request may bring the lock first, and a release may then wait for this one's pages.
        let change =
            self.wait_for(|state| Some(state.admit_request(access, None)).filter(|next| *next != current));
        let progress = async {
            match current {
                Admission::NeedsLock(mode) => self.take_lock(mode).await,
                Admission::Delayed(pass_number) => {
                    sleep(PASS_DELAY).await;
                    Ok(self.lock_state().admit_request(access, Some(pass_number)))
                }
                _ => pending().await,
            }
        };
        tokio::select! {
            biased;
            next = change => Ok(next),
            next = progress => next,
        }
    }

    async fn take_lock(&self, mode: LockMode) -> Result<Admission> {
        let record_lock = |version| self.lock_state().record_lock(mode, version);
        let is_admitted = self.kernel().file_system.lock_for_kernel(self.inode, mode, record_lock).await?;
        self.update_state(|_| {
            Ok(if is_admitted { Admission::Admitted { is_locked: true } } else { Admission::Blocked })
        })
    }

    /// Called for a request that `thread_id` waits for, which shows that it has applied its earlier replies.
    pub(super) fn confirm_thread(&self, thread_id: u32) {
        let is_applied = |reply: UnappliedReply| reply.thread_id == thread_id;
        if self.lock_state().size.unapplied_reply().is_some_and(is_applied) {
            self.update_state(|state| state.size.confirm_reply_if(is_applied));
        }
    }

    /// Confirms each written reply once `/proc` shows that its thread has run, or once it must have.
    async fn probe_callers(&self) {
        let port = &self.kernel().port;
        loop {
            let reply =
                self.wait_for(|state| state.size.unapplied_reply().filter(|_| state.change_count == 0)).await;
            // Some kernels drop the pages of a direct write before they raise the size.
            let may_wait_for_page = {
                let state = self.lock_state();
                reply.effect == ReplyEffect::Extension
                    && state.has_reachable_pages
                    && !state.has_buffered_write
            };
            let progress = match reply.effect {
                ReplyEffect::Creation | ReplyEffect::Extension if !may_wait_for_page => {
                    Progress::AppliedReply
                }
                // With an unchanged size it truncates no page, but may wait for one that the next change has locked.
                ReplyEffect::ExistingOpen if self.lock_state().size.previous_bytes().is_none() => {
                    Progress::AppliedReply
                }
                _ => Progress::AppliedResize,
            };
            // Until the caller has lowered the size, the padding of a page would be read as data. That of a CREATE would lower
            // the size of the next change.
            let is_waiting_to_lower_size = || {
                let is_lowering =
                    |state: &FileState| state.size.get_max_bytes() > state.size.value().get_max_bytes();
                port.read_status(reply.thread_id).is_runnable
                    && (reply.effect == ReplyEffect::ExistingOpen || is_lowering(&self.lock_state()))
            };
            let is_unapplied = || {
                self.lock_state().size.unapplied_reply() == Some(reply)
                    && (reply.time.elapsed() < self.kernel().get_caller_timeout()
                        || is_waiting_to_lower_size())
            };
            tokio::task::yield_now().await;
            port.wait_for_progress(reply.thread_id, progress, POLL_INTERVAL, &is_unapplied).await;
            let is_late = reply.time.elapsed() >= self.kernel().get_caller_timeout()
                && (port.is_sleeping_uninterruptibly(reply.thread_id)
                    || port.read_status(reply.thread_id).is_runnable);
            self.update_state(|state| {
                if is_late && state.size.unapplied_reply() == Some(reply) {
                    state.record_late_threads();
                }
                state.size.confirm_reply_if(|current| current == reply)
            });
        }
    }

    /// Waits for a `condition` that holds once the callers of earlier requests have returned. A busy thread cannot be probed
    /// quickly, so `send_request` is repeated too. Returns `false` once `deadline` completes.
    pub(super) async fn wait_with_probes<F: Future<Output = std::io::Result<()>>>(
        &self,
        condition: impl Fn(&FileState) -> bool,
        send_request: impl Fn() -> F,
        deadline: impl Future<Output = ()>,
    ) -> bool {
        let send_requests = async {
            self.finish_size_raise().await;
            sleep(POLL_INTERVAL).await;
            while self.lock_state().handles().total > 0 && send_request().await.is_ok() {
                sleep(POLL_INTERVAL).await;
            }
            pending().await
        };
        tokio::select! {
            biased;
            () = self.wait_until(|state| condition(state)) => true,
            () = self.probe_callers() => false,
            () = send_requests => false,
            () = deadline => false,
        }
    }

    /// Sleeps for the caller timeout, which starts again after the commit of each part of a `writev`. A release needs those commits anyway.
    pub(super) async fn wait_for_caller_timeout(&self) {
        let is_committing = |state: &FileState| state.may_continue_write && state.split_writes.is_committing;
        let duration = self.kernel().get_caller_timeout();
        // The barrier can queue behind a second call.
        for _ in 0..2 * MAX_WRITE_PART_COUNT {
            let commit_start = self.wait_for(|state| is_committing(state).then_some(state.last_writer));
            let Ok(writer) = timeout(duration, commit_start).await else { return };
            self.wait_until(|state| !is_committing(state) || state.last_writer != writer).await;
        }
        sleep(duration).await
    }

    /// For a `condition` on the callers that hold the inode's kernel lock.
    pub(super) async fn wait_for_callers(&self, condition: impl Fn(&FileState) -> bool) -> bool {
        self.wait_for_callers_until(condition, self.wait_for_caller_timeout()).await
    }

    /// Whether the last assignment is confirmed within `POLL_INTERVAL`.
    pub(super) async fn probe_assignment(&self, thread_id: u32) -> bool {
        self.confirm_thread(thread_id);
        self.wait_with_probes(|state| !state.has_unapplied_assignment(), pending, sleep(POLL_INTERVAL)).await
    }

    /// Returns when no call that may be split is running.
    pub(super) async fn wait_for_split_write(&self) {
        self.wait_for_callers_until(|state| !state.may_continue_write, pending()).await;
    }

    async fn wait_for_callers_until(
        &self,
        condition: impl Fn(&FileState) -> bool,
        deadline: impl Future<Output = ()>,
    ) -> bool {
        let pass_inode_lock = || async {
            let result = self.kernel().port.lock_and_unlock_inode(self.inode).await;
            // Nothing else shows the end of an idle writer's last call.
            result.inspect_err(|_| self.update_state(|state| state.may_continue_write = false))
        };
        tokio::select! {
            biased;
            is_met = self.wait_with_probes(condition, pass_inode_lock, deadline) => is_met,
            () = self.probe_last_writer() => false,
        }
    }

    /// Ends the wait for the rest of a `writev` if its sender is in another call. That call may hold the inode's kernel lock while
    /// its buffer's page fault waits for another node. Never returns.
    async fn probe_last_writer(&self) {
        let get_writer = |state: &FileState| state.may_continue_write.then_some(state.last_writer);
        loop {
            sleep(WRITER_PROBE_INTERVAL).await;
            let writer @ (thread_id, _) = self.wait_for(|state| get_writer(state)).await;
            if self.kernel().port.is_in_unvectored_write(thread_id).await {
                self.update_state(|state| state.may_continue_write &= get_writer(state) != Some(writer));
            }
        }
    }

    /// For a `condition` on the size alone. The caller that has set it may be waiting for a page of the current request.
    pub(super) async fn wait_for_kernel_size(&self, caller_id: u32, condition: impl Fn(&FileState) -> bool) {
        let observe_size = || async {
            let version =
                self.wait_for(|state| state.size.previous_bytes().map(|_| state.size.version())).await;
            let kernel_bytes = self.kernel().port.read_cached_size(self.inode, caller_id).await?;
            self.update_state(|state| state.size.record_observation(version, kernel_bytes));
            Ok(())
        };
        self.wait_with_probes(condition, observe_size, sleep(self.kernel().get_caller_timeout())).await;
    }
}
