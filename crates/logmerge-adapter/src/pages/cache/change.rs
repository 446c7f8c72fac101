//! The steps of a request that changes a file's data or size, and whose sender holds the inode's kernel lock.

use std::ops::Range;
use std::time::Instant;

use logmerge_fs::{LockMode, MAX_ATOMIC_BYTES, Result};
use tokio::time::timeout;

use super::abort::delay_abort;
use super::admission::RequestGuard;
use super::extensions::SizeRaise;
use super::grace_period::wait_for_own_threads;
use super::pages::{WHOLE_FILE, get_page_bytes, round_to_pages};
use super::size::{KernelSize, ReplyEffect, UnappliedReply, is_unbounded_offset};
use super::state::{Access, FileState};
use super::table::CachedFile;
use super::truncated_appends::TruncatedAppend;

#[derive(Clone, Debug, PartialEq)]
pub enum ChangeKind {
    /// A WRITE that bypasses the page cache.
    Direct,
    Allocation,
    /// A WRITE of these bytes, which the kernel has copied to its pages.
    Buffered(Range<u64>),
    Truncation,
    /// Any other SETATTR, or a LINK.
    Assignment,
    /// A CREATE of a new file, whose sender does not hold that lock.
    Creation,
    /// A CREATE that has [found an existing file](super::existing_opens).
    ExistingOpen,
}

impl ChangeKind {
    fn is_assignment(&self) -> bool {
        matches!(self, Self::Assignment | Self::Creation | Self::ExistingOpen)
    }
}

/// Must be dropped after the reply has been written.
pub struct FileChange {
    request: RequestGuard,
    kind: ChangeKind,
    thread_id: u32,
    release_count: u64,
    release_timeout_count: u64,
    /// Whether an error reply would leave the kernel with data or a size that the file does not have.
    is_inconsistent: bool,
    /// Its reply has then been recorded.
    has_deferred_raise: bool,
}

impl Drop for FileChange {
    fn drop(&mut self) {
        let mut state = self.request.file.lock_state();
        state.change_count -= 1;
        state.assignment_count -= u32::from(self.kind.is_assignment());
        state.existing_opens.is_running &= self.kind != ChangeKind::ExistingOpen;
        state.is_change_suspended &= self.kind != ChangeKind::Direct;
        state.delays_size_reads &= self.kind != ChangeKind::Direct;
        state.size.record_reply_time(Instant::now());
        if self.is_inconsistent && self.is_locked_resize() {
            state.size.forget_value();
        }
        drop(state);
        if self.is_inconsistent {
            self.request.file.release_in_background();
        }
    }
}

/// Counts a request in [`FileState::waiting_change_count`].
pub struct WaitingChange(CachedFile);

impl Drop for WaitingChange {
    fn drop(&mut self) {
        self.0.lock_state().waiting_change_count -= 1;
    }
}

/// Holds back the fills of the pages that a change makes outdated.
pub struct WrittenPages(CachedFile);

impl Drop for WrittenPages {
    fn drop(&mut self) {
        self.0.update_state(|state| state.pages.written_range = None);
    }
}

/// Sets [`super::split_writes::SplitWrites::is_committing`] until it is dropped.
pub struct WriteCommit(CachedFile);

impl Drop for WriteCommit {
    fn drop(&mut self) {
        self.0.update_state(|state| state.split_writes.is_committing = false);
    }
}

/// Whether a direct WRITE of `length` bytes may be an incomplete part of an atomic write. A request has at most 256 segments, and
/// each buffer of a `writev` takes at least one.
pub fn may_be_split_write(length: u64) -> bool {
    let max_bytes = MAX_ATOMIC_BYTES as u64;
    (max_bytes / get_page_bytes()..max_bytes).contains(&length)
}

impl CachedFile {
    /// Called for a request other than a WRITE, whose sender holds the inode's kernel lock. Keep the result while it waits.
    pub(super) fn record_lock_holder(self) -> WaitingChange {
        self.update_state(|state| {
            state.confirm_earlier_requests();
            state.waiting_change_count += 1;
        });
        WaitingChange(self)
    }

    /// Called before a WRITE that [may be split](may_be_split_write). Lets the repeated reads finish first.
    pub async fn prepare_split_write(&self) {
        let may_start =
            |state: &FileState| state.may_continue_write || state.split_writes.repeated_read_count == 0;
        if !may_start(&self.lock_state()) {
            let _waiting = self.clone().record_lock_holder();
            let wait = self.wait_until(|state| may_start(state));
            let _ = Box::pin(timeout(self.kernel().get_caller_timeout(), wait)).await;
        }
    }

    pub async fn start_change(&self, kind: ChangeKind, thread_id: u32) -> Result<FileChange> {
        let release_timeout_count = self.lock_state().split_writes.release_timeout_count;
        let (request, release_count) = match kind {
            ChangeKind::ExistingOpen => Box::pin(self.start_existing_open(thread_id)).await?,
            _ => self.start_ordered_change(&kind, thread_id).await?,
        };
        self.update_state(|state| match kind.is_assignment() {
            true => state.assignment_count += 1,
            false => state.forget_contents_time(),
        });
        let change = FileChange {
            request,
            is_inconsistent: matches!(kind, ChangeKind::Buffered(_)),
            kind,
            thread_id,
            release_count,
            release_timeout_count,
            has_deferred_raise: false,
        };
        self.finish_size_raise().await;
        self.wait_for_short_reads().await;
        Ok(change)
    }

    /// For a change that the kernel orders with the others. Also returns the argument of [`FileState::accepts_assignment`].
    async fn start_ordered_change(&self, kind: &ChangeKind, thread_id: u32) -> Result<(RequestGuard, u64)> {
        let (is_buffered, is_direct) = (matches!(kind, ChangeKind::Buffered(_)), *kind == ChangeKind::Direct);
        let mut is_blocked = self.update_state(|state| {
            let may_be_continuation = state.may_continue_write && is_direct;
            if !may_be_continuation {
                state.split_writes.finish_run();
            }
            // A release that waits for a prepared `fallocate` must admit it.
            let is_prepared = *kind == ChangeKind::Allocation
                && state.has_buffered_write
                && state.has_lock(LockMode::Exclusive);
            state.confirm_earlier_requests();
            state.may_continue_write = may_be_continuation;
            if is_direct {
                state.last_writer = (thread_id, state.last_writer.1 + 1);
            }
            state.has_buffered_write = is_buffered || is_prepared;
            state.is_resizing = matches!(kind, ChangeKind::Truncation | ChangeKind::Allocation);
            state.waiting_change_count += 1;
            state.is_blocked_by_existing_open(is_direct)
        });
        let _waiting = WaitingChange(self.clone());
        loop {
            if is_blocked {
                Box::pin(self.wait_for_existing_opens(is_direct, thread_id)).await;
            }
            let access = match kind {
                ChangeKind::Direct | ChangeKind::Allocation => Access::Lock(LockMode::Exclusive),
                ChangeKind::Buffered(_) | ChangeKind::Truncation => Access::BlockingChange,
                // The caller then waits for the READ requests, so they must need no stronger lock.
                _ => Access::Lock(self.lock_state().get_page_lock_mode()),
            };
            let request = self.admit_request(&access).await?;
            // A restoring thread may be waiting for the page that a buffered write has locked.
            let attempt = attempt_start(&mut self.lock_state(), is_direct, is_buffered);
            let release_count = match attempt {
                Some(release_count) => release_count,
                None => Box::pin(self.start_after_restoration(kind)).await,
            };
            if let Some(release_count) = release_count {
                if *kind == ChangeKind::Allocation {
                    self.update_state(|state| state.has_buffered_write = false);
                }
                return Ok((request, release_count));
            }
            is_blocked = true;
        }
    }

    /// Returns `None` if a CREATE blocks the change.
    async fn start_after_restoration(&self, kind: &ChangeKind) -> Option<u64> {
        let wait_for_cycle = async {
            self.wait_until(|state| *kind == ChangeKind::Truncation && state.has_modifiable_pages()).await;
            // A restoring thread that sleeps after this may be waiting for a writeback, which the truncation holds back.
            wait_for_own_threads(self.kernel()).await
        };
        let is_direct = *kind == ChangeKind::Direct;
        tokio::select! {
            release_count = self.wait_for(|state| attempt_start(state, is_direct, false)) => release_count,
            _ = timeout(self.kernel().get_caller_timeout(), wait_for_cycle) => {
                attempt_start(&mut self.lock_state(), is_direct, true).flatten()
            }
        }
    }
}

/// Returns `None` if the change must wait for the restoration, and `Some(None)` if for a CREATE.
fn attempt_start(state: &mut FileState, is_direct: bool, ignores_restoration: bool) -> Option<Option<u64>> {
    if state.is_blocked_by_existing_open(is_direct) {
        return Some(None);
    }
    state.try_start_change(ignores_restoration).map(Some)
}

impl FileChange {
    fn file(&self) -> &CachedFile {
        &self.request.file
    }

    pub fn is_protected(&self) -> bool {
        self.request.is_locked
    }

    /// Makes a release wait for the sender's next WRITE or for the end of its call.
    pub async fn start_split_write(&self) -> Result<()> {
        let file = self.file();
        if self.request.is_locked {
            file.lock_state().record_split_write(self.release_timeout_count);
        } else if !file.lock_state().may_continue_write {
            // The client would not announce the release of an unprotected file otherwise.
            let file_system = &file.kernel().file_system;
            let record_write = |_| file.lock_state().may_continue_write = true;
            Box::pin(file_system.lock_for_kernel(file.inode, LockMode::Exclusive, record_write)).await?;
        }
        file.update_state(|_| Ok(()))
    }

    /// Called for a WRITE that is known to be the last of its call.
    pub fn finish_split_write(&self) {
        self.file().update_state(|state| state.may_continue_write = false);
    }

    /// Keep the result while a WRITE that may be split waits for its commit.
    pub fn record_commit(&self) -> WriteCommit {
        self.file().update_state(|state| state.split_writes.is_committing = true);
        WriteCommit(self.file().clone())
    }

    /// Whether the sender may have taken `offset` from the kernel's size.
    pub fn may_be_append_offset(&self, offset: u64) -> bool {
        self.file().lock_state().size.may_be_append_offset(offset)
    }

    pub fn is_kernel_size_unknown(&self) -> bool {
        matches!(self.file().lock_state().size.value(), KernelSize::AtMost(_))
    }

    /// The last page of a buffered write, if it is partly written. It stays locked until the reply unless it was cached.
    fn get_locked_page(&self) -> Option<Range<u64>> {
        let ChangeKind::Buffered(Range { start, end }) = self.kind else { return None };
        Some(round_to_pages(end - 1..end)).filter(|page| page.start < start || end < page.end)
    }

    /// Writes back and drops the pages that a change of `length` bytes at `offset`, or at the end, makes outdated. They are not
    /// filled until the result is dropped.
    pub async fn invalidate_pages(&self, offset: Option<u64>, length: u64) -> WrittenPages {
        if self.kind == ChangeKind::Direct {
            let bytes = offset.map_or(WHOLE_FILE, |offset| offset..offset + length);
            self.file().lock_state().split_writes.record_write(self.thread_id, bytes);
        }
        loop {
            let written_pages = self.attempt_invalidation(offset, length).await;
            if self.file().lock_state().try_resume_change() {
                return written_pages;
            }
            // The restoring threads wait for the fills that this holds back.
            drop(written_pages);
            self.file().wait_until(FileState::try_resume_change).await;
        }
    }

    async fn attempt_invalidation(&self, offset: Option<u64>, length: u64) -> WrittenPages {
        let written_pages = WrittenPages(self.file().clone());
        let cached_pages = {
            let mut state = self.file().lock_state();
            let size_bytes = state.size.get_known_bytes();
            let range = match (&self.kind, offset.or(size_bytes)) {
                (ChangeKind::Buffered(bytes), _) => round_to_pages(bytes.clone()),
                (_, Some(offset)) => {
                    // A mapping may have stored past the end, in bytes that an extension must turn into a hole.
                    let padding_start = size_bytes.filter(|_| state.has_modifiable_pages()).unwrap_or(offset);
                    round_to_pages(offset.min(padding_start)..offset.saturating_add(length))
                }
                (_, None) => WHOLE_FILE,
            };
            let may_be_cached = state.pages.start_write(&range);
            let is_needed = match self.kind {
                ChangeKind::Buffered(_) => {
                    state.add_buffered_write(range.clone(), self.file().kernel().file_system.fence_count())
                }
                _ => may_be_cached,
            };
            let is_last_page = size_bytes.is_none_or(|size_bytes| size_bytes < range.end);
            is_needed.then_some((range, is_last_page))
        };
        if let Some((range, is_last_page)) = cached_pages {
            Box::pin(self.drop_pages(range, is_last_page)).await;
        }
        written_pages
    }

    async fn drop_pages(&self, range: Range<u64>, is_last_page: bool) {
        let file = self.file();
        // After an outage, a pass can wait for a READ that needs a restoration.
        file.update_state(|state| state.is_change_suspended = self.kind == ChangeKind::Direct);
        let invalidation = file.start_invalidation(range, |_| true).await;
        if let Some(page) = self.get_locked_page() {
            file.lock_state().pages.remove_pages(page.clone());
            file.drop_page_unless_locked(page).await;
            file.kernel().wait_for_tlb_flushes(file.inode).await;
        }
        invalidation.drop_pages().await;
        if is_last_page {
            file.wait_for_users().await;
        }
    }

    /// Runs the library's `operation`, which has no effect if it fails.
    pub async fn apply_operation<T>(&mut self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let was_inconsistent = std::mem::replace(&mut self.is_inconsistent, true);
        // A resize goes on to delete data after it has taken effect.
        let result =
            if self.is_locked_resize() { Box::pin(delay_abort(operation)).await } else { operation.await };
        result.inspect_err(|_| self.is_inconsistent = was_inconsistent)
    }

    fn is_locked_resize(&self) -> bool {
        self.request.is_locked && matches!(self.kind, ChangeKind::Truncation | ChangeKind::Allocation)
    }

    /// Called after a write of `kernel_bytes`, which the file has at `true_offset`, while their fills are still held back.
    pub async fn publish_size(&mut self, kernel_bytes: Range<u64>, true_offset: u64) {
        let (file, size_bytes) = (&self.request.file, kernel_bytes.end);
        let version = {
            let mut state = file.lock_state();
            let may_extend = match state.size.value() {
                KernelSize::Known(old_bytes) => old_bytes < size_bytes,
                value => value != KernelSize::Unbounded,
            };
            let is_direct = self.kind == ChangeKind::Direct && true_offset == kernel_bytes.start;
            if !(may_extend && is_direct && self.request.is_locked && state.has_reachable_pages) {
                return;
            }
            let (effect, thread_id) = (ReplyEffect::Extension, self.thread_id);
            state.size.record_reply(UnappliedReply { effect, thread_id, time: Instant::now() }, size_bytes);
            if state.size.get_known_bytes().is_some() && !state.has_had_page_read && !state.pages.has_pages()
            {
                self.has_deferred_raise = true;
                return state.size_raise = SizeRaise::Deferred(size_bytes, state.size.version());
            }
            state.size.version()
        };
        Box::pin(delay_abort(file.raise_size(size_bytes, version))).await
    }

    fn record_reply(&mut self, state: &mut FileState, effect: ReplyEffect, size_bytes: u64) {
        state.size.record_reply(
            UnappliedReply { effect, thread_id: self.thread_id, time: Instant::now() },
            size_bytes,
        );
        self.is_inconsistent = false;
    }

    /// Called last for a write of `kernel_bytes`, which the file has at `true_offset`. The reply raises the kernel's size to
    /// their end.
    pub async fn finish_write(&mut self, kernel_bytes: Range<u64>, true_offset: u64, has_position: bool) {
        let file = self.file().clone();
        if self.has_deferred_raise {
            return self.is_inconsistent = false;
        } else if true_offset == kernel_bytes.start {
            return self.record_reply(&mut file.lock_state(), ReplyEffect::Extension, kernel_bytes.end);
        }
        if self.request.is_locked && file.lock_state().size.value() != KernelSize::Unbounded {
            Box::pin(file.make_size_unbounded(self.get_locked_page())).await;
        }
        let is_truncated = true_offset < kernel_bytes.start && !is_unbounded_offset(kernel_bytes.start);
        if is_truncated
            && self.request.is_locked
            && self.kind == ChangeKind::Direct
            && file.lock_state().has_had_page_read
        {
            Box::pin(file.drain_page_reads()).await;
        }
        let mut state = file.lock_state();
        let true_bytes = true_offset + (kernel_bytes.end - kernel_bytes.start);
        let is_exact = !self.request.is_locked
            && kernel_bytes.end < true_bytes
            && file.try_raise_size(&mut state, true_bytes);
        let effect =
            ReplyEffect::DisplacedExtension { was_unbounded: is_unbounded_offset(kernel_bytes.start) };
        self.record_reply(&mut state, effect, kernel_bytes.end);
        state.truncated_append =
            is_truncated.then(|| TruncatedAppend { pages: round_to_pages(kernel_bytes), is_blocked: false });
        if has_position && !is_exact {
            file.schedule_assignment(self.thread_id);
        }
    }

    /// Called last for a FALLOCATE after which the size is at least `min_bytes`.
    pub fn finish_allocation(&mut self, min_bytes: u64) {
        let file = self.file().clone();
        let mut state = file.lock_state();
        match state.size.get_known_bytes() {
            // As after a truncation, the caller then locks and zeros pages, and the kernel accepts no size meanwhile.
            Some(size_bytes) => {
                self.record_reply(&mut state, ReplyEffect::Assignment, size_bytes.max(min_bytes))
            }
            None => self.record_reply(&mut state, ReplyEffect::Extension, min_bytes),
        }
    }

    /// After the reply to a truncation, the kernel zeros its last page past `size_bytes`, although a reader that has the old size
    /// may have yet to copy from it. So that page is dropped first.
    pub async fn drop_truncated_page(&self, size_bytes: u64) {
        let file = self.file();
        let old_bytes = file.lock_state().size.value().get_max_bytes();
        let page = round_to_pages(size_bytes.min(old_bytes)..size_bytes.min(old_bytes));
        if old_bytes != size_bytes && file.lock_state().pages.may_be_cached(&(page.start..WHOLE_FILE.end)) {
            if !page.is_empty() {
                file.drop_page_unless_locked(page).await;
            }
            file.wait_for_users().await;
        }
    }

    /// Whether a size that was read before this change started may be assigned.
    pub fn accepts_earlier_size(&self, size_bytes: u64) -> bool {
        !self.request.is_locked || self.file().lock_state().size.get_known_bytes() == Some(size_bytes)
    }

    /// Called last for a reply that assigns `size_bytes`. Returns `false` if a release has stopped waiting for this change.
    pub fn try_finish_assignment(&mut self, size_bytes: u64) -> bool {
        let file = self.file().clone();
        let effect = match self.kind {
            ChangeKind::Creation => ReplyEffect::Creation,
            ChangeKind::ExistingOpen => ReplyEffect::ExistingOpen,
            _ => ReplyEffect::Assignment,
        };
        file.update_state(|state| {
            let is_current = !self.request.is_locked || state.accepts_assignment(self.release_count);
            if is_current {
                self.record_reply(state, effect, size_bytes);
                // The kernel discards this reply if a resize through another handle has started, and may be waiting for it.
                let may_be_discarded = effect == ReplyEffect::ExistingOpen && state.handles().total > 1;
                if may_be_discarded && state.size.previous_bytes().is_some() {
                    state.size.forget_value();
                }
            }
            is_current
        })
    }

    /// Called if the watchdog has made the kernel refuse that reply.
    pub fn cancel_assignment(&self) {
        self.file().update_state(|state| state.size.cancel_reply());
    }

    /// Called before a request fails because its offset may be an outdated size. The offset of its retry cannot be one.
    pub async fn prepare_retry(&self) {
        let file = self.file();
        if !self.request.is_locked || file.lock_state().size.get_known_bytes().is_none() {
            file.make_size_unbounded(self.get_locked_page()).await;
        }
        file.lock_state().size.clear_earlier_sizes();
    }
}
