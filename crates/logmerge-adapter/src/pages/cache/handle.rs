//! What an open handle does to the kernel's copy of its file.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use logmerge_fs::{Error, File, LockMode, Result};
use rangemap::RangeSet;
use tokio::time::timeout;

use super::admission::RequestGuard;
use super::pages::{get_page_bytes, round_to_pages};
use super::size::is_near_unbounded_size;
use super::state::{Access, FileState, HandleKind};
use super::table::CachedFile;
use super::truncated_appends::CountedRead;
use crate::port::{Call, POLL_INTERVAL, Progress, WatchedFile, run_until_expiry, wait_for_lease};

/// How long a READ waits for a restoration that the READ itself may be preventing.
const BLOCKED_RESTORATION_DELAY: Duration = Duration::from_millis(100);

/// Counts one handle until it is dropped. The library's `File` must outlive it.
pub struct CacheHandle {
    pub file: CachedFile,
    pub kind: HandleKind,
    opener_id: u32,
    watch: Option<Arc<dyn WatchedFile>>,
}

impl Drop for CacheHandle {
    fn drop(&mut self) {
        self.file.update_state(|state| state.remove_handle(self.kind));
    }
}

/// A READ that fills pages.
pub struct PageRead {
    access: Access,
    thread_id: u32,
    /// That of the size when the READ was last admitted.
    size_version: u64,
    _count: CountedRead,
}

/// Counts a read in [`super::split_writes::SplitWrites::repeated_read_count`].
struct RepeatedRead<'a>(&'a CachedFile);

impl Drop for RepeatedRead<'_> {
    fn drop(&mut self) {
        self.0.update_state(|state| state.split_writes.repeated_read_count -= 1);
    }
}

impl CacheHandle {
    pub async fn register(file: CachedFile, kind: HandleKind, opener_id: u32) -> Result<Self> {
        let mut watch = None;
        if kind.is_readable {
            let mut shared_watch = file.watch.lock();
            let create_watch = || file.kernel().port.watch_file(file.inode);
            let current = shared_watch
                .as_ref()
                .and_then(Weak::upgrade)
                .or_else(create_watch)
                .ok_or(Error::from_errno(libc::ENFILE))?;
            *shared_watch = Some(Arc::downgrade(watch.insert(current)));
        }
        file.update_state(|state| {
            if state.handles().total == 0 {
                state.first_open_fence_count = file.kernel().file_system.fence_count();
            }
        });
        let try_add =
            |state: &mut FileState| (!state.needs_lock_to_add(kind)).then(|| state.add_handle(kind));
        if try_add(&mut file.lock_state()).is_none() {
            let _request = Box::pin(file.admit_request(&Access::Lock(LockMode::Exclusive))).await?;
            file.lock_state().add_handle(kind);
        }
        // A `stat` must write back the stores through its mappings.
        if kind.is_mappable() {
            file.end_ttl();
        }
        Ok(Self { file, kind, opener_id, watch })
    }

    fn mark_pages_cached(&self, is_modifiable: bool) {
        self.watch.iter().for_each(|watch| watch.mark_pages_cached(is_modifiable));
    }

    /// Gives the kernel the true size, which has just been `size_bytes`. Returns whether it may keep its pages.
    pub async fn finish_open(&self, size_bytes: u64) -> Result<bool> {
        let file = &self.file;
        let is_current =
            |state: &FileState| !state.is_protected() && state.size.get_known_bytes() == Some(size_bytes);
        // The watchdog cannot cancel the reply, so it is told of the pages before the lease is checked.
        if self.kind.is_buffered_writer || self.kind.is_readable && file.lock_state().pages.may_keep_pages() {
            // In legacy mode, a mapping can modify the pages that an earlier handle has read.
            self.mark_pages_cached(self.kind.is_buffered_writer);
        }
        let needs_size = !is_current(&file.lock_state());
        let _request =
            if needs_size { Some(file.admit_with_true_size(self.opener_id, None).await?) } else { None };
        let mut state = file.lock_state();
        if state.handles().writable == i32::from(self.kind.is_writable) {
            state.size.clear_earlier_sizes();
        }
        if self.kind.is_readable {
            state.has_reachable_pages = true;
            let had_pages = state.pages.has_pages();
            state.adopt_untracked_pages(file.kernel().file_system.fence_count());
            let is_padded = |size_bytes: &u64| !size_bytes.is_multiple_of(get_page_bytes());
            if let Some(size_bytes) = state.size.get_known_bytes().filter(is_padded)
                && state.pages.has_pages() != had_pages
            {
                file.record_padding(size_bytes, size_bytes.next_multiple_of(get_page_bytes()));
            }
        }
        // A write-only handle reaches no page.
        Ok(state.pages.is_tracked() || !self.kind.is_readable)
    }

    /// Called if the handle bypasses the page cache.
    pub fn record_direct_io(&self) {
        self.file.lock_state().has_had_direct_handle = true;
    }

    /// Whether this node has the file open for writing.
    pub fn has_local_writer(&self) -> bool {
        self.file.lock_state().handles().writable > 0
    }

    /// Whether another node has recently taken the file's lock from a reader on this one.
    pub fn is_contended(&self) -> bool {
        self.file.lock_state().size.is_contended(Instant::now(), self.file.kernel().lease)
    }

    /// Whether a sender that has just computed `offset` from the kernel's size has used the true one.
    pub fn had_true_size(&self, offset: u64) -> bool {
        let is_true =
            |state: &FileState| state.has_lock(LockMode::Shared) && state.size.get_known_bytes().is_some();
        !is_near_unbounded_size(offset) && is_true(&self.file.lock_state())
    }

    /// Returns the distance of `offset` from the kernel's size, if that is unbounded and near `offset`.
    pub async fn subtract_unbounded_size(&self, offset: u64, thread_id: u32) -> Option<i64> {
        is_near_unbounded_size(offset).then_some(())?;
        let kernel_bytes = self.file.kernel().port.read_cached_size(self.file.inode, thread_id).await.ok()?;
        is_near_unbounded_size(kernel_bytes).then(|| offset as i64 - kernel_bytes as i64)
    }

    /// Called for a GETATTR whose sender then uses the kernel's size instead of the reply's. Keep the result until the reply.
    pub async fn prepare_size_read(&self, thread_id: u32) -> Result<RequestGuard> {
        let request = self.file.admit_with_true_size(thread_id, None).await?;
        self.file.add_caller(thread_id);
        Ok(request)
    }

    /// Runs a direct `read` of `bytes`. If that may have seen a part of a `writev`, repeats it after the end of that call.
    pub async fn read_between_writes<T, F: Future<Output = Result<T>>>(
        &self,
        bytes: Range<u64>,
        thread_id: u32,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let count_writes =
            |state: &FileState| state.split_writes.count_complete_writes(state.may_continue_write);
        let mut repeated_read = None;
        loop {
            let start_count = count_writes(&self.file.lock_state());
            let output = read().await?;
            let may_be_torn = |state: &FileState| {
                state.split_writes.may_be_torn(thread_id, &bytes, start_count, state.may_continue_write)
            };
            if !may_be_torn(&self.file.lock_state()) {
                return Ok(output);
            }
            repeated_read.get_or_insert_with(|| {
                self.file.lock_state().split_writes.repeated_read_count += 1;
                RepeatedRead(&self.file)
            });
            Box::pin(self.file.wait_for_split_write()).await;
        }
    }

    /// Called after a read that bypasses the page cache, and after an open for reading. If that or an earlier `stat` has seen a
    /// running change of the size, `splice` and page faults must see it too.
    pub async fn wait_for_running_resize(&self, file: &File, thread_id: u32) -> Result<()> {
        self.file.confirm_thread(thread_id);
        let Some(change_number) = self.file.lock_state().get_unapplied_change() else { return Ok(()) };
        let size_bytes = file.get_size().await?;
        let is_visible = |state: &FileState| {
            state.get_unapplied_change() != Some(change_number) || state.is_size_visible(size_bytes)
        };
        loop {
            // The change may wait for its commit for any time.
            let is_running = self.file.lock_state().change_count > 0;
            Box::pin(self.file.wait_for_kernel_size(thread_id, is_visible)).await;
            if !is_running || is_visible(&self.file.lock_state()) {
                return Ok(());
            }
        }
    }

    pub fn start_page_read(&self, bytes: Range<u64>, thread_id: u32) -> PageRead {
        let count = self.file.count_page_read();
        let mut state = self.file.lock_state();
        state.has_had_page_read = true;
        let arrival_pass_count = state.pages.started_pass_count();
        PageRead {
            access: Access::Read { range: round_to_pages(bytes), arrival_pass_count },
            thread_id,
            size_version: 0,
            _count: count,
        }
    }

    pub fn try_fail_readahead(&self, bytes: Range<u64>) -> bool {
        self.file.lock_state().pages.try_fail_readahead(bytes)
    }

    /// Returns the lock under which to read. From now on an invalidation waits for the READ, through its locked pages.
    pub async fn admit_page_read(&self, read: &mut PageRead) -> Result<LockMode> {
        let (file, kernel) = (&self.file, self.file.kernel());
        loop {
            let (_request, needs_size) = tokio::select! {
                biased;
                request = file.admit_with_true_size(read.thread_id, Some(&read.access)) => match request {
                    Ok(request) => (request, true),
                    // A restoration needs a path to the file.
                    Err(error) => (Box::pin(self.admit_unpadded_read(&read.access)).await?.ok_or(error)?, false),
                },
                request = Box::pin(self.admit_without_size(&read.access)) => (request?, false),
                // This unlocks the pages, and the kernel repeats a failed readahead.
                () = self.wait_for_deadlock(&read.access) => return Err(Error::from_errno(libc::ETIMEDOUT)),
                () = self.yield_to_truncated_append(&read.access) => return Err(Error::from_errno(libc::EAGAIN)),
            };
            file.finish_size_raise().await;
            let mut state = file.lock_state();
            let had_pages = state.pages.has_pages();
            let try_add_read =
                if needs_size { FileState::try_add_read } else { FileState::try_add_unpadded_read };
            if try_add_read(&mut state, &read.access, kernel.file_system.fence_count()) {
                self.mark_pages_cached(state.has_modifiable_pages());
                if !had_pages && state.has_modifiable_pages() {
                    // The cached `st_blocks` omits these pages.
                    kernel.port.invalidate_attributes(file.inode);
                }
                read.size_version = state.size.version();
                return Ok(state.get_page_lock_mode());
            }
        }
    }

    /// The kernel accepts no size during `fallocate` or a write through the page cache, whose caller may be waiting for the pages of
    /// `access`. Pages without padding need none. Never returns for any other READ that is not a readahead.
    async fn admit_without_size(&self, access: &Access) -> Result<RequestGuard> {
        let (file, Access::Read { range, .. }) = (&self.file, access) else {
            unreachable!("access={access:?}")
        };
        loop {
            file.wait_until(|state| state.may_block_restoration(access)).await;
            tokio::time::sleep(BLOCKED_RESTORATION_DELAY).await;
            if let Some(request) = self.admit_unpadded_read(access).await? {
                return Ok(request);
            } else if self.try_fail_readahead(range.clone()) {
                return Err(Error::from_errno(libc::ETIMEDOUT));
            }
        }
    }

    /// Returns `None` unless all pages of `access` are inside the file.
    async fn admit_unpadded_read(&self, access: &Access) -> Result<Option<RequestGuard>> {
        let kernel = self.file.kernel();
        let request = self.file.admit_request(access).await?;
        kernel.wait_for_idle_watchdog().await;
        kernel.check_not_closing()?;
        let size_bytes = kernel.file_system.get_attributes(self.file.inode).await?.size_bytes;
        Ok(matches!(access, Access::Read { range, .. } if range.end <= size_bytes).then_some(request))
    }

    /// Returns if the READ of `access` is a readahead that must fail, to unlock the pages of a
    /// [`TruncatedAppend`](super::truncated_appends::TruncatedAppend).
    async fn yield_to_truncated_append(&self, access: &Access) {
        let Access::Read { range, .. } = access else { unreachable!("access={access:?}") };
        loop {
            self.file
                .wait_until(|state| {
                    state.find_truncated_append(range).is_some_and(|append| !append.is_blocked)
                })
                .await;
            if self.try_fail_readahead(range.clone()) {
                return;
            }
            self.file.update_state(|state| {
                state.find_truncated_append(range).map(|append| append.is_blocked = true)
            });
        }
    }

    /// Time without a lease does not count, since every change then waits.
    async fn wait_for_deadlock(&self, access: &Access) {
        let kernel = self.file.kernel();
        loop {
            let number = self.file.wait_for(|state| state.find_deadlocked_pass(access)).await;
            wait_for_lease(&*kernel.port).await;
            let progress = self.file.wait_until(|state| state.find_deadlocked_pass(access) != Some(number));
            let progress = timeout(kernel.get_caller_timeout(), progress);
            if matches!(run_until_expiry(&*kernel.port, progress).await, Some(Err(_))) {
                return;
            }
        }
    }

    /// Fails if a thread that is waiting for a page of this READ would then zero a part of its `bytes`. That unlocks the page, and
    /// the kernel repeats a failed readahead.
    pub async fn check_no_late_zeroing(&self, bytes: Range<u64>) -> Result<()> {
        let find_thread = || self.file.lock_state().zeroing.find_late_thread(&bytes);
        while let Some(thread_id) = find_thread() {
            let has_left = |state: &FileState| state.zeroing.find_late_thread(&bytes) != Some(thread_id);
            let port = &self.file.kernel().port;
            let probe = port.wait_for_progress(thread_id, Progress::AppliedResize, POLL_INTERVAL, &|| true);
            tokio::select! {
                biased;
                has_left = Box::pin(self.file.wait_for_callers(has_left)) => if !has_left && !port.read_status(thread_id).is_runnable {
                    let message = format!("thread {thread_id} is applying an outdated size (inode={})", self.file.inode);
                    return Err(Error::new(libc::EIO, message));
                },
                () = probe => self.file.update_state(|state| state.zeroing.remove_thread(thread_id)),
            }
        }
        Ok(())
    }

    /// Called if the file ends at or before `end_offset`, within the pages of `read`. The kernel pads them with zeros. Returns
    /// `false` if it may take those for data, because its size may be larger. The read must then be repeated.
    pub async fn accepts_padding(&self, read: &PageRead, end_offset: u64) -> bool {
        let (file, Access::Read { range, .. }) = (&self.file, &read.access) else {
            unreachable!("access={:?}", read.access)
        };
        file.add_caller(read.thread_id);
        file.record_padding(end_offset, range.end);
        let is_accepted = |state: &FileState| state.size.get_max_bytes() <= end_offset;
        if is_accepted(&file.lock_state()) {
            return true;
        }
        let is_stable = |state: &FileState| state.change_count == 0 && state.size.previous_bytes().is_none();
        let may_retry = |state: &FileState| {
            is_accepted(state) || is_stable(state) || state.size.version() != read.size_version
        };
        Box::pin(file.wait_for_kernel_size(read.thread_id, may_retry)).await;
        let mut state = file.lock_state();
        if is_stable(&state) && !is_accepted(&state) && state.size.version() == read.size_version {
            // A truncation was aborted.
            state.size.forget_value();
        }
        false
    }

    /// The ranges in which a mapping may have stored data that the file does not have yet.
    pub fn list_modifiable_ranges(&self) -> RangeSet<u64> {
        self.file.lock_state().list_modifiable_ranges()
    }

    /// The client's fence count when the oldest cached page was read.
    pub fn get_page_fence_count(&self) -> Option<u64> {
        self.file.lock_state().pages.fence_count()
    }

    /// The pages keep the data of a failed writeback, and cannot be dropped before its reply.
    pub fn handle_failed_writeback(&self) {
        if !self.file.lock_state().is_releasing() {
            self.file.release_in_background();
        }
    }
}

impl CachedFile {
    /// Whether `thread_id` may be in a `fallocate` that waits for the pages of a READ.
    async fn may_zero_pages(&self, thread_id: u32) -> bool {
        let is_possible = |state: &FileState| state.has_reachable_pages && state.handles().writable > 0;
        is_possible(&self.lock_state())
            && (self.kernel().port.is_calling(thread_id, Call::ZeroRange).await != Some(false)
                || self.kernel().port.is_io_worker(thread_id))
    }

    /// Called for a GETXATTR of the file's capabilities, which is the only request of a write through the page cache before it
    /// locks and zeros pages. From then on the kernel accepts no smaller size, so a release waits for the whole system call.
    /// The same applies to `FALLOC_FL_ZERO_RANGE`.
    pub async fn prepare_buffered_write(&self, thread_id: u32) -> Result<()> {
        if self.lock_state().handles().buffered_writers > 0 || self.may_zero_pages(thread_id).await {
            let _request =
                self.admit_with_true_size(thread_id, Some(&Access::Lock(LockMode::Exclusive))).await?;
            let _ = timeout(
                self.kernel().get_caller_timeout(),
                self.wait_until(|state| state.restoration.is_none()),
            )
            .await;
            self.update_state(|state| state.has_buffered_write = true);
        }
        Ok(())
    }
}
