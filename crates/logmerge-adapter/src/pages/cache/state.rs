//! The rules that combine one file's lock, size and pages. No I/O.

use std::ops::Range;
use std::time::{Duration, Instant};

use logmerge_fs::{Attributes, ContentsVersion, LockMode, Timestamp};
use rangemap::RangeSet;

use super::attribute_ttls::RequestBurst;
use super::existing_opens::ExistingOpens;
use super::extensions::SizeRaise;
use super::pages::{Conflict, PageState, WHOLE_FILE, get_page_bytes};
use super::size::{KernelSize, ReplyEffect, SizeState};
use super::split_writes::SplitWrites;
use super::time_slice::TimeSlice;
use super::truncated_appends::TruncatedAppend;
use super::zeroing::ZeroingThreads;
use crate::port::UNBOUNDED_BYTES;

/// What a descriptor lets the kernel do without a request.
#[derive(Clone, Copy, Default)]
pub struct HandleKind {
    pub is_readable: bool,
    pub is_writable: bool,
    /// It is writable and has `O_DIRECT`, which lets `io_uring` write during an unrelated system call. `/proc` may then not show whether
    /// a write is an append, so only an unbounded size can.
    pub is_direct_writer: bool,
    /// Its writes go through the page cache.
    pub is_buffered_writer: bool,
}

impl HandleKind {
    /// Whether it allows a shared writable mapping.
    pub fn is_mappable(self) -> bool {
        self.is_readable && self.is_writable
    }
}

#[derive(Default)]
pub struct HandleCounts {
    pub total: i32,
    pub readable: i32,
    pub writable: i32,
    pub mappable: i32,
    pub direct_writers: i32,
    pub buffered_writers: i32,
}

impl HandleCounts {
    fn add_handles(&mut self, kind: HandleKind, count: i32) {
        self.total += count;
        self.readable += count * i32::from(kind.is_readable);
        self.writable += count * i32::from(kind.is_writable);
        self.mappable += count * i32::from(kind.is_mappable());
        self.direct_writers += count * i32::from(kind.is_direct_writer);
        self.buffered_writers += count * i32::from(kind.is_buffered_writer);
    }
}

/// What a request needs before it may change the kernel's copy, or let its caller rely on it.
#[derive(Clone, Debug)]
pub enum Access {
    Lock(LockMode),
    /// The exclusive lock, for a request that a pass may be waiting for. A truncation holds back writebacks, and a WRITE
    /// through the page cache locks a page.
    BlockingChange,
    /// The lock for a READ of `range`, which arrived after `arrival_pass_count` passes had started.
    Read {
        range: Range<u64>,
        arrival_pass_count: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Admission {
    /// The request counts as running until [`FileState::finish_request`].
    Admitted {
        is_locked: bool,
    },
    NeedsLock(LockMode),
    /// The request is admitted if the pass with this number outlasts a delay.
    Delayed(u64),
    Blocked,
}

/// A lock whose release the client announces.
#[derive(Clone, Copy)]
struct HeldLock {
    mode: LockMode,
    /// The file's, until this node changes it. A fence can undo that change, and so bring that time back without the contents.
    contents_time: Option<Timestamp>,
}

/// Threads of this process are giving the kernel the true size.
#[derive(Clone, Copy, Default)]
pub struct Restoration {
    /// The size in the last reply to them, and the version of the kernel's size at that time.
    offer: Option<(u64, u64)>,
    /// Whether that reply came after the start of the last thread.
    is_offer_new: bool,
}

/// See `short_reads`.
#[derive(Default)]
pub struct ShortReads {
    /// The unanswered ones.
    pub running_count: u32,
    /// Whether one has started since the last change's grace period.
    pub needs_grace_period: bool,
}

#[derive(Default)]
pub struct FileState {
    pub size: SizeState,
    pub size_raise: SizeRaise,
    pub pages: PageState,
    pub time_slice: TimeSlice,
    pub request_burst: RequestBurst,
    handles: HandleCounts,
    /// The client's fence count when the file was last opened while it had no handle.
    pub first_open_fence_count: u64,
    lock: Option<HeldLock>,
    /// The mode that the running release keeps.
    release: Option<Option<LockMode>>,
    /// Whether that release waits for no more requests.
    is_release_final: bool,
    finished_release_count: u64,
    /// Running requests that were admitted while the file was not protected, and under its lock.
    request_counts: [u32; 2],
    /// Those of them that may change the size.
    pub change_count: u32,
    /// Those of them that only read the inode and assign its size. They wait for no pass, and for no exclusive lock.
    pub assignment_count: u32,
    pub existing_opens: ExistingOpens,
    started_change_count: u64,
    /// The running change is a direct write that is not being applied, and waits for READ requests. A restoration may overtake it.
    pub is_change_suspended: bool,
    /// Whether the last change is a truncation or an allocation.
    pub is_resizing: bool,
    /// Such requests that have not been admitted yet, and other requests whose senders hold the inode's kernel lock.
    pub waiting_change_count: u32,
    /// Requests of any kind that have not been admitted yet.
    pub waiting_request_count: u32,
    pub restoration: Option<Restoration>,
    pub zeroing: ZeroingThreads,
    /// A thread may be within a write through the page cache.
    pub has_buffered_write: bool,
    /// The call that sent the last WRITE may send more, which must be applied under the same lock. While this is set, the client
    /// has the exclusive lock, and its release has not become final.
    pub may_continue_write: bool,
    pub split_writes: SplitWrites,
    pub short_reads: ShortReads,
    /// Set by each displaced append.
    pub truncated_append: Option<TruncatedAppend>,
    /// Until the running change ends, only a READ is admitted with the true size.
    pub delays_size_reads: bool,
    /// The unanswered READ requests for pages.
    pub page_read_count: u32,
    /// The thread that sent the last direct WRITE, and the number of that request.
    pub last_writer: (u32, u64),
    /// Whether an OPEN for reading has been answered, so that requests can lock pages.
    pub has_reachable_pages: bool,
    pub has_had_page_read: bool,
    /// Whether a handle has bypassed the page cache since the file was last closed.
    pub has_had_direct_handle: bool,
    /// Whether pages may have data that no writeback has stored.
    has_been_mappable: bool,
    /// That of the last attributes that the kernel was allowed to apply.
    cached_mtime: Option<Timestamp>,
}

impl FileState {
    pub fn new(size: SizeState, pages: PageState) -> Self {
        Self { size, pages, ..Self::default() }
    }

    pub fn handles(&self) -> &HandleCounts {
        &self.handles
    }

    pub fn finished_release_count(&self) -> u64 {
        self.finished_release_count
    }

    /// Whether the kernel's size must never be too small.
    pub fn is_protected(&self) -> bool {
        self.handles.readable + self.handles.direct_writers > 0
    }

    pub fn has_lock(&self, mode: LockMode) -> bool {
        self.lock.is_some_and(|lock| lock.mode.includes(mode))
    }

    /// The lock under which pages are cached. A writeback during a release could not wait for a stronger one.
    pub fn get_page_lock_mode(&self) -> LockMode {
        if self.handles.mappable > 0 { LockMode::Exclusive } else { LockMode::Shared }
    }

    pub fn has_modifiable_pages(&self) -> bool {
        self.handles.mappable > 0 && self.pages.has_pages()
    }

    /// Whether the kernel may drop a page that has references, without a notification. It does so in a write or an `mmap` of a direct
    /// handle, and after a reply with a new size or mtime, which follows a write or an outage.
    pub fn may_kernel_drop_pages(&self) -> bool {
        self.has_had_direct_handle
            || self.has_been_mappable
            || self.restoration.is_some()
            || self.size.get_known_bytes().is_none()
    }

    pub fn list_modifiable_ranges(&self) -> RangeSet<u64> {
        if self.has_modifiable_pages() { self.pages.list_cached_ranges() } else { RangeSet::new() }
    }

    /// Counts the pages that a mapping may have modified, so that no program takes the file for a hole.
    pub fn estimate_allocated_bytes(
        &self,
        &Attributes { allocated_bytes, size_bytes, .. }: &Attributes,
    ) -> u64 {
        let modifiable_bytes: u64 =
            self.list_modifiable_ranges().iter().map(|range| range.end - range.start).sum();
        allocated_bytes
            .max((allocated_bytes + modifiable_bytes).min(size_bytes.next_multiple_of(get_page_bytes())))
    }

    /// Whether a handle of `kind` may be added only by a request that has the exclusive lock.
    pub fn needs_lock_to_add(&self, kind: HandleKind) -> bool {
        kind.is_mappable()
            && self.handles.mappable == 0
            && (self.pages.has_pages()
                || self.restoration.is_some()
                || self.lock.is_some() && self.has_unapplied_assignment())
    }

    pub fn add_handle(&mut self, kind: HandleKind) {
        self.handles.add_handles(kind, 1);
        self.has_been_mappable |= kind.is_mappable();
    }

    pub fn remove_handle(&mut self, kind: HandleKind) {
        self.handles.add_handles(kind, -1);
        self.has_buffered_write &= self.handles.buffered_writers > 0;
        self.may_continue_write &= self.handles.writable > 0;
        if self.handles.readable == 0 {
            let is_current = !std::mem::take(&mut self.has_been_mappable) && self.change_count == 0;
            self.pages.stop_tracking(self.lock.filter(|_| is_current).and_then(|lock| lock.contents_time));
            self.has_reachable_pages = false;
        }
        self.has_had_direct_handle &= self.handles.total > 0;
        if !self.is_protected() {
            self.lock = None;
        }
    }

    /// Called before the reply to an OPEN for reading, which has the lock.
    pub fn adopt_untracked_pages(&mut self, fence_count: u64) {
        if let Some((contents_time, size_bytes)) =
            self.lock.and_then(|lock| lock.contents_time).zip(self.size.get_known_bytes())
            && self.handles.mappable == 0
            && !self.pages.is_invalidating_file()
        {
            self.pages.adopt_untracked_pages(contents_time, size_bytes, fence_count);
        }
    }

    /// Called for a request whose sender holds the inode's kernel lock, and is not writing through the page cache.
    pub fn confirm_earlier_requests(&mut self) {
        self.size.confirm_reply_if(|reply| {
            !matches!(reply.effect, ReplyEffect::Creation | ReplyEffect::ExistingOpen)
        });
        (self.has_buffered_write, self.may_continue_write) = (false, false);
        self.zeroing.remove_caller();
    }

    /// Called when the lock may be lost before the threads that have been given a size have applied it.
    pub fn record_late_threads(&mut self) {
        let reply = self.size.unapplied_reply().filter(|_| self.has_unapplied_assignment());
        self.zeroing.mark_late(reply.map(|reply| reply.thread_id).zip(self.size.get_known_bytes()));
    }

    /// Called before the size is made unbounded.
    pub fn record_unbounded_size(&mut self) {
        // Until now, a restoration that has outlasted a release could give its threads the old size.
        self.zeroing.mark_late(None);
        self.size.set_value(KernelSize::Unbounded)
    }

    /// Whether no thread is in kernel code that the running release would break.
    pub fn is_quiescent(&self) -> bool {
        let is_downgrade = matches!(self.release, Some(Some(_)));
        !(self.has_buffered_write || self.may_continue_write)
            && self.size.unapplied_reply().is_none_or(|reply| match reply.effect {
                effect if effect.is_assignment() => false,
                // The caller may wait for a page, and raise the size to the end of its write after the next restoration. The READ of
                // that page may need the exclusive lock.
                _ if self.has_reachable_pages => false,
                // Another node must not see a size before this one's kernel has it. An unbounded size includes it.
                _ => !is_downgrade || self.size.previous_bytes().is_none(),
            })
    }

    /// `overdue_pass` is one that has outlasted the request's delay.
    pub fn admit_request(&mut self, access: &Access, overdue_pass: Option<u64>) -> Admission {
        let is_invalidating = self.pages.is_invalidating_file();
        // Until then, the thread for which the release waits may need more replies.
        let is_closed = is_invalidating || self.release.is_some() && self.is_quiescent();
        let (mode, conflict) = match access {
            Access::Read { range, arrival_pass_count } => match self.pages.find_conflict(range) {
                Conflict::Pass(number) if number > *arrival_pass_count => {
                    (self.get_page_lock_mode(), Conflict::None)
                }
                conflict => (self.get_page_lock_mode(), conflict),
            },
            Access::BlockingChange if is_invalidating => {
                (LockMode::Exclusive, self.pages.find_conflict(&WHOLE_FILE))
            }
            // The release waits for the restoration, whose thread may be waiting for a writeback that a truncation holds back.
            Access::BlockingChange if self.restoration.is_some() && self.has_modifiable_pages() => {
                (LockMode::Exclusive, Conflict::None)
            }
            _ if is_closed => return Admission::Blocked,
            Access::BlockingChange => (LockMode::Exclusive, Conflict::None),
            Access::Lock(mode) => (*mode, Conflict::None),
        };
        if matches!(access, Access::Lock(LockMode::Exclusive)) {
            self.adopt_split_write_lock();
        }
        let is_locked = self.is_protected();
        match conflict {
            Conflict::Invalidation => Admission::Blocked,
            // Such a request may be waiting for the lock, so no holder of the lock may wait for it.
            _ if is_locked && self.request_counts[0] > 0 => Admission::Blocked,
            _ if is_locked && !self.has_lock(mode) && self.accepts_lock() => Admission::NeedsLock(mode),
            _ if is_locked && !self.has_lock(mode) => Admission::Blocked,
            Conflict::Pass(number) if overdue_pass != Some(number) => Admission::Delayed(number),
            _ => {
                self.request_counts[usize::from(is_locked)] += 1;
                Admission::Admitted { is_locked }
            }
        }
    }

    fn accepts_lock(&self) -> bool {
        self.is_protected() && self.release.is_none() && !self.pages.is_invalidating_file()
    }

    /// Called for a direct WRITE that may be split, and that was admitted under the lock. `timeout_count` is
    /// [`SplitWrites::release_timeout_count`] before that admission.
    pub fn record_split_write(&mut self, timeout_count: u64) {
        self.may_continue_write |=
            self.split_writes.release_timeout_count == timeout_count && !self.is_release_final;
    }

    /// Records the lock of a `writev` that started before the file was protected. A release that waits for the rest of that call
    /// would refuse it a new lock.
    fn adopt_split_write_lock(&mut self) {
        if self.may_continue_write && self.is_protected() && !self.has_lock(LockMode::Exclusive) {
            if let (None, Some(kernel_bytes)) = (self.lock, self.size.get_known_bytes()) {
                self.size.set_value(KernelSize::AtMost(kernel_bytes));
            }
            self.lock = Some(HeldLock { mode: LockMode::Exclusive, contents_time: None });
        }
    }

    /// Records a lock under which the file has `version`. Returns whether the request that took it is admitted.
    pub fn record_lock(&mut self, mode: LockMode, version: ContentsVersion) -> bool {
        if !self.accepts_lock() {
            return false;
        }
        if let (None, Some(kernel_bytes)) = (self.lock, self.size.get_known_bytes())
            && kernel_bytes != version.size_bytes
        {
            self.size.set_value(KernelSize::AtMost(kernel_bytes));
        }
        let lock = self.lock.get_or_insert(HeldLock { mode, contents_time: Some(version.time) });
        lock.mode = lock.mode.union(mode);
        self.request_counts[1] += 1;
        true
    }

    /// Counts work that an admitted request starts, and that may outlast it.
    pub fn duplicate_request(&mut self, is_locked: bool) {
        self.request_counts[usize::from(is_locked)] += 1;
    }

    pub fn finish_request(&mut self, is_locked: bool) {
        self.request_counts[usize::from(is_locked)] -= 1;
    }

    pub fn has_locked_requests(&self) -> bool {
        self.request_counts[1] > 0
    }

    /// Returns `false` if the READ of an admitted `access` must be admitted again.
    pub fn try_add_read(&mut self, access: &Access, fence_count: u64) -> bool {
        self.size.get_known_bytes().is_some() && self.try_add_unpadded_read(access, fence_count)
    }

    /// The same for pages that end before the file does. They are valid with any size that is not too small.
    pub fn try_add_unpadded_read(&mut self, access: &Access, fence_count: u64) -> bool {
        let Access::Read { range, arrival_pass_count } = access else { return false };
        self.has_lock(self.get_page_lock_mode())
            && self.pages.try_add_read(range.clone(), *arrival_pass_count, fence_count)
    }

    /// Whether the caller of a change may be waiting for the READ of `access`, and keeping the kernel from accepting a size.
    pub fn may_block_restoration(&self, access: &Access) -> bool {
        let is_allocating =
            self.is_resizing && self.change_count == 0 && self.size.get_known_bytes().is_none();
        is_allocating && self.has_lock(LockMode::Shared) || self.find_blocked_pass(access).is_some()
    }

    /// Returns the last append if it is truncated, and its caller may be waiting for a page of `range`.
    pub fn find_truncated_append(&mut self, range: &Range<u64>) -> Option<&mut TruncatedAppend> {
        let effect = self.size.unapplied_reply()?.effect;
        self.truncated_append.as_mut().filter(|TruncatedAppend { pages, .. }| {
            effect == ReplyEffect::DisplacedExtension { was_unbounded: false }
                && pages.start < range.end
                && range.start < pages.end
        })
    }

    /// The number of the pass that may close a wait cycle after an outage: the READ of `access` waits for a restoration, that for
    /// a change, and the change for the pass.
    pub fn find_blocked_pass(&self, access: &Access) -> Option<u64> {
        let Access::Read { range, .. } = access else { return None };
        let Conflict::Pass(number) = self.pages.find_conflict(range) else { return None };
        (self.has_change_before_restoration() && self.size.get_known_bytes().is_none()).then_some(number)
    }

    /// Like [`Self::find_blocked_pass`], but only if that change can wait for the pass.
    pub fn find_deadlocked_pass(&self, access: &Access) -> Option<u64> {
        self.find_blocked_pass(access)
            .filter(|_| self.change_count > u32::from(self.is_change_suspended) + self.assignment_count)
    }

    /// Records the pages of a WRITE through the page cache. Returns whether that request must drop them.
    pub fn add_buffered_write(&mut self, range: Range<u64>, fence_count: u64) -> bool {
        let may_be_outdated = self.pages.take_recent_reads(&range) || self.size.get_known_bytes().is_none();
        self.pages.add_pages(range, fence_count);
        may_be_outdated && !self.pages.is_invalidating_file()
    }

    /// Returns the argument of [`Self::accepts_assignment`].
    pub fn start_change(&mut self) -> u64 {
        self.change_count += 1;
        self.started_change_count += 1;
        self.size.confirm_reply();
        self.finished_release_count
    }

    /// Called before this node changes the contents.
    pub fn forget_contents_time(&mut self) {
        self.pages.take_untracked_time();
        self.lock.iter_mut().for_each(|lock| lock.contents_time = None);
    }

    /// The number of the last change, if the kernel may not have its size yet.
    pub fn get_unapplied_change(&self) -> Option<u64> {
        (self.change_count > 0 || self.size.previous_bytes().is_some()).then_some(self.started_change_count)
    }

    pub fn has_change_before_restoration(&self) -> bool {
        self.change_count > u32::from(self.is_change_suspended)
    }

    /// Returns `false` while a restoration that may have overtaken the change is running.
    pub fn try_resume_change(&mut self) -> bool {
        self.is_change_suspended &= self.restoration.is_some();
        !self.is_change_suspended
    }

    pub fn try_start_change(&mut self, ignores_restoration: bool) -> Option<u64> {
        (ignores_restoration || self.restoration.is_none()).then(|| self.start_change())
    }

    /// Whether the next release is certain to wait for an assignment.
    pub fn accepts_assignment(&self, release_count: u64) -> bool {
        self.finished_release_count == release_count
            && !self.is_release_final
            && (self.handles.mappable == 0 || self.has_lock(LockMode::Exclusive))
    }

    pub fn has_unapplied_assignment(&self) -> bool {
        self.size.unapplied_reply().is_some_and(|reply| reply.effect.is_assignment())
    }

    pub fn has_unsent_assignment(&self) -> bool {
        self.change_count > 0 && self.has_unapplied_assignment()
    }

    /// Whether the next `O_DIRECT` write could be taken for an append at an earlier size, although none is in progress.
    pub fn has_ambiguous_direct_writes(&self) -> bool {
        self.handles.direct_writers > 0 && self.size.has_earlier_sizes() && self.waiting_change_count == 0
    }

    /// A restoring thread waits for the READ requests, so they must need no stronger lock.
    pub fn get_restoration_lock_mode(&self) -> LockMode {
        let may_wait_for_reads = self.has_had_page_read && self.size.get_known_bytes().is_none();
        if may_wait_for_reads { self.get_page_lock_mode() } else { LockMode::Shared }
    }

    /// The version of the size, if a raise would wait for no page and no reply could undo it.
    pub fn get_raisable_version(&self) -> Option<u64> {
        let is_idle =
            self.change_count == 0 && self.restoration.is_none() && !self.has_unapplied_assignment();
        (is_idle && !self.has_reachable_pages && self.size.get_max_bytes() < u64::MAX)
            .then_some(self.size.version())
    }

    pub fn try_start_restoration(&mut self, is_locked: bool) -> bool {
        let is_possible =
            self.restoration.is_none() && (!is_locked || self.has_lock(self.get_restoration_lock_mode()));
        if is_possible {
            self.restoration = Some(Restoration::default());
        }
        is_possible
    }

    /// Called when its threads have exited.
    pub fn finish_restoration(&mut self) {
        self.restoration = None;
        self.zeroing.remove_restoring_threads();
    }

    pub fn has_restoring_thread(&self) -> bool {
        self.restoration.is_some() && self.size.value() == KernelSize::UNKNOWN
    }

    /// Whether a release would follow a size that is lowered now.
    pub fn permits_restoration(&self) -> bool {
        !self.is_protected() || self.lock.is_some() && !self.is_release_final
    }

    /// Returns whether the thread may start.
    pub fn prepare_restoring_thread(&mut self) -> bool {
        if self.permits_restoration() {
            self.size.set_value(KernelSize::UNKNOWN);
        }
        self.permits_restoration()
    }

    pub fn needs_another_restoring_thread(&mut self) -> bool {
        match (self.size.value(), &mut self.restoration) {
            (KernelSize::Known(_), _) | (_, None) => false,
            (KernelSize::UNKNOWN, Some(restoration)) => std::mem::take(&mut restoration.is_offer_new),
            _ => self.prepare_restoring_thread(),
        }
    }

    /// Returns the size for a reply that the kernel applies for a thread of this process.
    pub fn choose_refreshed_size(&mut self, true_bytes: u64) -> u64 {
        match self.size.value() {
            KernelSize::Known(kernel_bytes) => {
                // That thread may wait for a page too. If the size is then forgotten, only another one can restore it.
                self.restoration.iter_mut().for_each(|restoration| restoration.is_offer_new = true);
                return kernel_bytes;
            }
            KernelSize::Unbounded => return UNBOUNDED_BYTES,
            _ if self.has_restoring_thread() => {
                self.restoration =
                    Some(Restoration { offer: Some((true_bytes, self.size.version())), is_offer_new: true })
            }
            KernelSize::AtMost(max_bytes) => {
                self.size.set_value(KernelSize::AtMost(max_bytes.max(true_bytes)))
            }
        }
        self.size.add_earlier_size(true_bytes);
        true_bytes
    }

    /// Returns whether `kernel_bytes`, which a restoring thread has read, shows that it has succeeded.
    pub fn record_restored_size(&mut self, kernel_bytes: u64) -> bool {
        let is_restored = self
            .restoration
            .is_some_and(|restoration| restoration.offer == Some((kernel_bytes, self.size.version())));
        if is_restored {
            self.size.set_value(KernelSize::Known(kernel_bytes));
            self.size.record_observation(self.size.version(), kernel_bytes);
        }
        is_restored
    }

    pub fn is_releasing(&self) -> bool {
        self.release.is_some()
    }

    /// Called after the passes of a release. Returns `false` if they have had to admit a request that needs another round.
    pub fn try_finalize_release(&mut self, has_timed_out: bool) -> bool {
        let has_pages =
            if self.release == Some(None) { self.pages.has_pages() } else { self.has_modifiable_pages() };
        // A request that was admitted without the lock may be waiting for the network, or for this release.
        let is_changing = self.has_locked_requests() && (self.change_count > 0 || self.restoration.is_some());
        let is_undisturbed = self.is_quiescent() && !is_changing && !has_pages;
        if has_timed_out {
            self.record_late_threads();
            self.may_continue_write = false;
            self.split_writes.release_timeout_count += 1;
        }
        self.is_release_final = has_timed_out || is_undisturbed;
        self.is_release_final
    }

    /// Returns `false` during another release.
    pub fn try_start_release(&mut self, retained: Option<LockMode>) -> bool {
        let is_first = self.release.is_none();
        self.release.get_or_insert(retained);
        is_first
    }

    pub fn finish_release(&mut self) {
        let retained = self.release.take().expect("a release is running");
        self.is_release_final = false;
        self.lock = self.lock.zip(retained).map(|(lock, mode)| HeldLock { mode, ..lock });
        self.finished_release_count += 1;
    }

    /// Returns whether the kernel may apply and cache `attributes`.
    ///
    /// A thread that applies a new size then zeros the last page past it, even if the file has grown by then. One that applies a
    /// new mtime drops every page, which a file that is being written through a mapping would have to read again. It also waits for the
    /// fills that an invalidation holds back.
    pub fn try_cache_attributes(&mut self, attributes: &Attributes, now: Instant, lease: Duration) -> bool {
        let drops_pages = self.handles.writable > 0
            && self.pages.has_pages()
            && self.cached_mtime != Some(attributes.mtime);
        let has_same_size = self.size.value() == KernelSize::Known(attributes.size_bytes)
            && self.size.previous_bytes().is_none();
        let is_cacheable = !self.size.is_contended(now, lease)
            && !self.has_restoring_thread()
            && !self.is_resize_pending(attributes.size_bytes)
            && self.pages.find_conflict(&WHOLE_FILE) == Conflict::None
            && (self.handles.total == 0 || has_same_size && !drops_pages && !self.has_modifiable_pages());
        if is_cacheable {
            self.size.record_discardable_reply(attributes.size_bytes);
            self.cached_mtime = Some(attributes.mtime);
        }
        is_cacheable
    }

    /// Whether the kernel has `size_bytes` under the lock, and only a new request can change the file or end that lock.
    pub fn is_read_only_with_size(&self, size_bytes: u64) -> bool {
        self.has_lock(LockMode::Shared)
            && (self.handles.writable, self.change_count) == (0, 0)
            && (self.size.get_known_bytes(), self.size.previous_bytes()) == (Some(size_bytes), None)
            && self.release.is_none()
            && self.restoration.is_none()
    }

    /// While a truncation or `fallocate` runs, Linux 7.3 shows the kernel's size in `stat` instead of the reply's `size_bytes`.
    pub fn needs_true_size_for_stat(&self, size_bytes: u64) -> bool {
        let is_outdated =
            self.size.get_known_bytes() != Some(size_bytes) && (self.change_count == 0 || self.is_resizing);
        self.is_protected() || self.handles.total > 0 && is_outdated
    }

    /// Whether a resize may keep the kernel's size from being `size_bytes`. After a truncation by path, only `size` outlasts the reply.
    fn is_resize_pending(&self, size_bytes: u64) -> bool {
        let is_running = self.change_count > 0 && self.size.get_known_bytes() != Some(size_bytes);
        self.is_resizing && (is_running || self.size.previous_bytes().is_some())
            || self.handles.total == 0 && self.size.has_unapplied_resize()
    }

    /// Whether a caller that is shown `size_bytes` can then fault in the last page, and no resize makes the kernel show an older size.
    pub fn is_size_visible(&self, size_bytes: u64) -> bool {
        if self.is_resize_pending(size_bytes) {
            return false;
        }
        self.size.get_known_bytes().filter(|_| self.has_reachable_pages).is_none_or(|kernel_bytes| {
            (kernel_bytes >= size_bytes || self.change_count == 0)
                && self
                    .size
                    .previous_bytes()
                    .is_none_or(|previous_bytes| previous_bytes >= size_bytes.min(kernel_bytes))
        })
    }
}
