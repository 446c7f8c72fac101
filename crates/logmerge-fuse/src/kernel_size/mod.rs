//! Coherence of the kernel's copy of a file's size (P6).
//!
//! Page faults, `splice`, `copy_file_range`, appends and `FIONREAD` use that size without a request. `lseek(SEEK_END)` and
//! cached reads use it after a reply that the kernel may have discarded.
//!
//! 1. While a file is open for reading, the size is never too small. A writer on another node waits until this one has
//!    **raised** it, which the kernel cannot refuse.
//! 2. Only an attribute reply lowers it, in a **refresh**: a thread of this process repeats `statx` until the size is right.
//!    A truncation on another node waits for that (see `announcements`), and so does a request whose result depends on it.
//! 3. When the lease expires, the watchdog raises it to at least [`UNBOUNDED_BYTES`]. By 2, the next access restores it.
//!
//! See `journal/kernel-file-size.md`.

mod announcements;
mod append_offsets;
mod appends;
mod assignment;
mod overlapping_writes;
mod padding;
mod refresh;
mod request_origin;
mod retention;
mod system_calls;
mod table;
mod unapplied_replies;

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use fuser::{OpenAccMode, OpenFlags};
use logmerge_fs::{Attributes, Error, FileType, InodeNumber, Result};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

pub use self::announcements::KernelSizeCache;
pub use self::appends::WriteRequest;
use self::request_origin::ThreadHistories;
use self::retention::CallerRetentions;
pub use self::table::Resize;
use self::table::{OpenInode, ReplyEffect, SizeTable};
use crate::dispatch::Context;
use crate::linux::notifications::{raise_size, run_until_blocked};
use crate::pages::page_readers::PageReaders;
use crate::watchdog::Watchdog;

/// This size and every larger one stand for any size. Its low 32 bits are 0, and `FIONREAD` returns only those.
pub const UNBOUNDED_BYTES: u64 = (1 << 63) - (1 << 48);
/// The time in which a thread that has found cached attributes or pages valid reads the size: 250 ms by default.
pub const IDLE_PERIODS_PER_LEASE: u32 = 40;
/// How long a write waits for a refresh, and a raise for a reader of the last page: 50 ms by default.
const SHORT_WAITS_PER_LEASE: u32 = 200;

pub struct KernelSizes {
    table: Mutex<SizeTable>,
    /// Notified at the end of each raise, refresh and [`Resize`].
    size_updated: Notify,
    refresh_count: AtomicU32,
    has_unsent_replies: AtomicBool,
    caller_retentions: CallerRetentions,
    thread_histories: ThreadHistories,
    pub page_readers: Arc<PageReaders>,
    watchdog: Arc<Watchdog>,
    lease: Duration,
}

/// Keeps an inode among the table's open inodes.
pub struct SizeHandle {
    sizes: Arc<KernelSizes>,
    inode: InodeNumber,
    is_writable: bool,
    /// Set for a readable handle.
    reader_slot_index: Option<usize>,
}

impl SizeHandle {
    pub fn mark_pages_cached(&self, is_modifiable: bool) {
        self.reader_slot_index
            .inspect(|slot_index| self.sizes.watchdog.mark_pages_cached(*slot_index, is_modifiable));
    }
}

impl Drop for SizeHandle {
    fn drop(&mut self) {
        if let Some(slot_index) = self.reader_slot_index {
            self.sizes.watchdog.remove_reader(slot_index);
        }
        let mut table = self.sizes.lock_table();
        let open_inode = table.get_open_inode(self.inode);
        open_inode.writable_handle_count -= u32::from(self.is_writable);
        self.sizes.publish_writers(open_inode);
        if let Some(slot_index) = table.remove_handle(self.inode) {
            self.sizes.watchdog.free_slot(slot_index);
        }
    }
}

impl KernelSizes {
    pub fn new(watchdog: Arc<Watchdog>, lease: Duration) -> Self {
        Self {
            table: Mutex::default(),
            size_updated: Notify::new(),
            refresh_count: AtomicU32::new(0),
            has_unsent_replies: AtomicBool::new(false),
            caller_retentions: CallerRetentions::default(),
            thread_histories: ThreadHistories::default(),
            page_readers: Arc::default(),
            watchdog,
            lease,
        }
    }

    fn lock_table(&self) -> MutexGuard<'_, SizeTable> {
        let mut table = self.table.lock();
        let phase = self.watchdog.get_phase();
        if std::mem::replace(&mut table.expiry_phase, phase) != phase {
            let max_bytes = UNBOUNDED_BYTES + u64::from(u32::MAX);
            table.open_inodes.values_mut().for_each(|open_inode| open_inode.bounds.add_size(max_bytes));
        }
        table
    }

    async fn wait_until(&self, mut condition: impl FnMut(&mut SizeTable) -> bool) {
        loop {
            let size_updated = self.size_updated.notified();
            if condition(&mut self.lock_table()) {
                return;
            }
            size_updated.await;
        }
    }

    fn add_handle(self: &Arc<Self>, table: &mut SizeTable, inode: InodeNumber) -> SizeHandle {
        table.add_handle(inode);
        SizeHandle { sizes: self.clone(), inode, is_writable: false, reader_slot_index: None }
    }

    fn publish_writers(&self, open_inode: &OpenInode) {
        if let Some(slot_index) = open_inode.slot_index {
            self.watchdog.set_writers(
                slot_index,
                open_inode.writable_handle_count > 0,
                open_inode.has_had_appender,
            );
        }
    }

    pub fn register_handle(self: &Arc<Self>, inode: InodeNumber, flags: OpenFlags) -> Result<SizeHandle> {
        let mut table = self.lock_table();
        let mut slot_index = table.open_inodes.get(&inode).and_then(|open_inode| open_inode.slot_index);
        if slot_index.is_none() && flags.acc_mode() != OpenAccMode::O_WRONLY {
            slot_index = Some(self.watchdog.allocate_slot(inode).ok_or(Error::from_errno(libc::ENFILE))?);
        }
        let mut handle = self.add_handle(&mut table, inode);
        handle.is_writable = flags.acc_mode() != OpenAccMode::O_RDONLY;
        let open_inode = table.get_open_inode(inode);
        open_inode.writable_handle_count += u32::from(handle.is_writable);
        open_inode.has_had_appender |= flags.0 & libc::O_APPEND != 0;
        open_inode.slot_index = slot_index;
        // A new file has no recorded size.
        if open_inode.bounds.append_offsets.get_extremes().is_none() {
            open_inode.bounds.append_offsets.insert(0);
        }
        self.publish_writers(open_inode);
        handle.reader_slot_index = slot_index.filter(|_| flags.acc_mode() != OpenAccMode::O_WRONLY);
        if let Some(slot_index) = handle.reader_slot_index {
            self.watchdog.add_reader(slot_index);
        }
        Ok(handle)
    }

    /// Records a reply that the kernel discards if another change of the inode overlaps it.
    /// Returns whether it may change the size of a file that has been open for reading.
    pub fn record_reply(&self, thread_id: u32, attributes: &Attributes) -> bool {
        if attributes.file_type != FileType::Regular {
            return false;
        }
        let mut table = self.lock_table();
        table.record_request(thread_id);
        let bounds = table.get_bounds(attributes.inode);
        bounds.add_size(attributes.size_bytes);
        bounds.has_new_mtime |=
            bounds.mtime.replace(attributes.mtime).is_some_and(|mtime| mtime != attributes.mtime);
        table.open_inodes.get(&attributes.inode).is_some_and(|open_inode| {
            open_inode.slot_index.is_some()
                && (open_inode.bounds.min_bytes < open_inode.bounds.max_bytes
                    || open_inode.running_raise_count > 0)
        })
    }

    /// Whether `inode` is open, and has had a readable handle since it was last closed.
    pub fn has_had_reader(&self, inode: InodeNumber) -> bool {
        self.lock_table().open_inodes.get(&inode).is_some_and(|open_inode| open_inode.slot_index.is_some())
    }

    /// Changes with each announcement for `inode`, while it is open.
    pub fn count_announcements(&self, inode: InodeNumber) -> u64 {
        self.lock_table().count_announcements(inode)
    }

    /// Records a write or an allocation that, for the kernel, ends at `end_offset`. Returns whether the file has been
    /// open for reading.
    fn record_extension(&self, context: &Context, inode: InodeNumber, end_offset: u64) -> bool {
        let mut table = self.lock_table();
        table.unapplied_replies.remove(&context.thread_id());
        let open_inode = table.get_open_inode(inode);
        let is_readable = open_inode.slot_index.is_some();
        let bounds = &mut open_inode.bounds;
        let append_offsets = bounds.append_offsets.with_extension(end_offset);
        bounds.raise_size(end_offset);
        (bounds.append_offsets, bounds.has_new_mtime) = (append_offsets, true);
        if is_readable {
            self.add_unapplied_reply(&mut table, context, inode, ReplyEffect::Extension);
        }
        // The refresh after another node's truncation may have ended before this reply.
        if table.get_true_size(inode).is_some_and(|true_bytes| true_bytes < end_offset) {
            let open_inode = table.get_open_inode(inode);
            open_inode.needs_lowering |= open_inode.first_lowering_time.is_some();
            context.state.start_lowering(inode);
        }
        is_readable
    }

    /// Whether `inode` has been open for reading, and the kernel may have another mtime than the last reply.
    pub fn has_new_mtime(&self, inode: InodeNumber) -> bool {
        let table = self.lock_table();
        table
            .open_inodes
            .get(&inode)
            .is_some_and(|open| open.slot_index.is_some() && open.bounds.has_new_mtime)
    }

    /// Called at the start of a READ or WRITE that fills pages up to `end_offset`.
    pub fn record_fill(&self, thread_id: u32, inode: InodeNumber, end_offset: u64) {
        let mut table = self.lock_table();
        table.record_request(thread_id);
        let fill_end_offset = &mut table.get_open_inode(inode).fill_end_offset;
        *fill_end_offset =
            end_offset.next_multiple_of(rustix::param::page_size() as u64).max(*fill_end_offset);
    }

    /// Whether a page at or after `offset` has been filled since `inode` was opened.
    pub fn has_filled_pages(&self, inode: InodeNumber, offset: u64) -> bool {
        self.lock_table().open_inodes.get(&inode).is_some_and(|open| offset < open.fill_end_offset)
    }

    /// Makes every later access to the pages of `inode` send a request.
    pub async fn make_size_unbounded(self: &Arc<Self>, inode: InodeNumber) {
        let raise = self.start_unbounded_raise(&mut self.lock_table(), inode);
        let _ = raise.await;
    }

    /// The new size has the low 32 bits of the true one.
    fn start_unbounded_raise(self: &Arc<Self>, table: &mut SizeTable, inode: InodeNumber) -> JoinHandle<()> {
        let true_bytes = table.get_true_size(inode).unwrap_or(0);
        let min_bytes = table.get_bounds(inode).max_bytes.max(UNBOUNDED_BYTES);
        let size_bytes = min_bytes + u64::from(true_bytes.wrapping_sub(min_bytes) as u32);
        self.start_raise(table, inode, size_bytes.min(i64::MAX as u64))
    }

    /// Makes the kernel's size at least `size_bytes`.
    async fn raise_size(self: &Arc<Self>, inode: InodeNumber, size_bytes: u64) {
        let raise = {
            let mut table = self.lock_table();
            let open_inode = table.get_open_inode(inode);
            if open_inode.running_raise_count == 0 && open_inode.bounds.get_min_bytes() >= size_bytes {
                return;
            }
            self.start_raise(&mut table, inode, size_bytes)
        };
        let _ = raise.await;
    }

    fn start_raise(
        self: &Arc<Self>,
        table: &mut SizeTable,
        inode: InodeNumber,
        size_bytes: u64,
    ) -> JoinHandle<()> {
        // `size_bytes` may have been read before a truncation.
        let limit_bytes = table.get_true_size(inode).filter(|_| size_bytes < UNBOUNDED_BYTES);
        let size_bytes = size_bytes.min(limit_bytes.unwrap_or(u64::MAX));
        let handle = self.add_handle(table, inode);
        let open_inode = table.get_open_inode(inode);
        open_inode.running_raise_count += 1;
        open_inode.bounds.raise_size(size_bytes);
        tokio::spawn(async move {
            let SizeHandle { sizes, .. } = &handle;
            if size_bytes >= UNBOUNDED_BYTES {
                sizes
                    .wait_for_replies(|reply| reply.inode == inode && reply.effect == ReplyEffect::SizeRead)
                    .await;
            }
            if size_bytes > 0 {
                sizes.wait_for_unapplied_replies(inode).await;
                sizes.wait_for_page_readers(inode, size_bytes).await;
                let watchdog = sizes.watchdog.clone();
                run_until_blocked(move || raise_size(watchdog.device().as_fd(), inode, size_bytes)).await;
            }
            sizes.lock_table().get_open_inode(inode).running_raise_count -= 1;
            sizes.size_updated.notify_waiters();
            drop(handle);
        })
    }
}
