//! Coherence of the kernel's page cache, which serves mappings and, on older kernels, ordinary reads.
//!
//! 1. Pages exist only for an open file whose lock this client holds: the first open drops older pages, and the client
//!    calls `Kernel::invalidate_pages` before a release, repeating it if pages were filled meanwhile.
//! 2. Pages that can become dirty are read under the exclusive lock, so their writeback waits for no other node.
//! 3. An invalidation is a series of passes over the file. A pass waits for each page that an unanswered request has
//!    locked, and then drops it. So a **fill** (a READ, or a WRITE of whole pages) that arrived before a pass began
//!    is harmless.
//! 4. A fill that arrives during a pass may or may not be in its way. It waits briefly; if the pass is then still
//!    running, it is answered. Such a READ causes another pass, and a WRITE drops its own pages. Fills also wait between
//!    passes and just after the last one, so that a process that keeps faulting falls under 3 and the series ends.
//!    The wait doubles with each pass, so that the process cannot modify pages as fast as they are written back.
//! 5. The kernel updates and unlocks a cached page before it sends the WRITE. If the page is then dropped, its next
//!    READ must not overtake that WRITE. One that arrives first cannot be recognized, so a WRITE drops its pages if
//!    they have been read since the previous WRITE.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use logmerge_fs::{InodeNumber, ReadMode, WriteMode};
use logmerge_runtime::{Counter, Environment, HashMap};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::linux::notifications::run_until_blocked;
use crate::pages::writebacks::Writebacks;
use crate::watchdog::Watchdog;

const FILL_DELAYS_PER_LEASE: u32 = 5000;
/// The delay at the default lease. A fill that is in the way of a pass delays the release by as much.
const MAX_FILL_DELAY: Duration = Duration::from_millis(2);
const MAX_DELAY_DOUBLINGS: u32 = 8;

#[derive(Clone, Copy, Default)]
struct InodePages {
    /// Handles opened `O_RDWR`, which a shared writable mapping requires.
    mappable_handle_count: u32,
    invalidation_count: u32,
    started_pass_count: u64,
    running_pass_count: u32,
    /// Passes of the current series that have had to be repeated.
    repeated_pass_count: u32,
    /// Odd until a WRITE through the page cache is applied. The kernel sends one at a time.
    write_phase: u64,
    /// The start and end of a range that contains every READ since the last such WRITE arrived.
    read_bytes: Option<(u64, u64)>,
    /// A WRITE that was started during a pass has yet to drop its pages.
    has_transient_write: bool,
    /// READ requests that arrived during a pass and were answered during it.
    refill_count: u64,
    /// The client's fence count at the first fill since the last invalidation.
    fill_fence_count: Option<u64>,
}

pub struct KernelPageCache {
    notifier: OnceLock<Notifier>,
    pub writebacks: Arc<Writebacks>,
    /// Only inodes with a nonzero count.
    inodes: Mutex<HashMap<InodeNumber, InodePages>>,
    write_applied: Notify,
    fill_delay: Duration,
    invalidation_counter: Counter,
}

/// Counts one `O_RDWR` handle until it is dropped.
pub struct MappableHandle(Arc<KernelPageCache>, InodeNumber);

impl Drop for MappableHandle {
    fn drop(&mut self) {
        self.0.update_pages(self.1, |pages| pages.mappable_handle_count -= 1);
    }
}

/// Calls `update` when a WRITE reaches its next step or is aborted.
struct UpdateGuard<'a> {
    cache: &'a KernelPageCache,
    inode: InodeNumber,
    update: fn(&mut InodePages),
}

impl Drop for UpdateGuard<'_> {
    fn drop(&mut self) {
        self.cache.update_pages(self.inode, self.update);
        self.cache.write_applied.notify_waiters();
    }
}

impl KernelPageCache {
    pub fn new(environment: &Environment, watchdog: Arc<Watchdog>) -> Self {
        Self {
            writebacks: Arc::new(Writebacks::new(watchdog)),
            notifier: OnceLock::new(),
            inodes: Mutex::default(),
            write_applied: Notify::new(),
            fill_delay: MAX_FILL_DELAY.min(environment.settings.lease / FILL_DELAYS_PER_LEASE),
            invalidation_counter: environment
                .metrics
                .register_metric("fuse_page_invalidations", "Invalidations of one file's kernel pages"),
        }
    }

    pub fn set_notifier(&self, notifier: Notifier) {
        self.notifier.get_or_init(|| notifier);
    }

    /// A `length` of 0 extends to the end of the file.
    pub async fn run_pass(&self, inode: InodeNumber, offset: u64, length: u64) {
        let _ = tokio::task::spawn_blocking(self.prepare_pass(inode, offset, length)).await;
        self.writebacks.wait_for_deferred_writes(inode).await;
    }

    fn prepare_pass(&self, inode: InodeNumber, offset: u64, length: u64) -> impl FnOnce() + use<> {
        self.invalidation_counter.inc();
        let notifier = self.notifier.get().cloned();
        move || {
            if let Some(Err(error)) =
                notifier.map(|notifier| notifier.inval_inode(INodeNo(inode.0), offset as i64, length as i64))
            {
                tracing::warn!(%inode, %error, "page invalidation failed");
            }
        }
    }

    fn get_pages(&self, inode: InodeNumber) -> InodePages {
        self.inodes.lock().get(&inode).copied().unwrap_or_default()
    }

    /// Returns the updated value.
    fn update_pages(&self, inode: InodeNumber, update: impl FnOnce(&mut InodePages)) -> InodePages {
        let mut inodes = self.inodes.lock();
        let mut pages = inodes.remove(&inode).unwrap_or_default();
        update(&mut pages);
        if pages.mappable_handle_count > 0 || pages.invalidation_count > 0 {
            inodes.insert(inode, pages);
        }
        pages
    }

    pub fn register_mappable_handle(self: &Arc<Self>, inode: InodeNumber) -> MappableHandle {
        self.update_pages(inode, |pages| pages.mappable_handle_count += 1);
        MappableHandle(self.clone(), inode)
    }

    /// Returns `false` if no invalidation is in progress. Otherwise calls `admit` during a pass, with whether that pass
    /// began before the fill arrived.
    async fn delay_fill(&self, inode: InodeNumber, admit: impl Fn(&mut InodePages, bool)) -> bool {
        let mut pages = self.get_pages(inode);
        let pass_count_at_arrival = pages.started_pass_count;
        let mut remaining_delay_count = 1u32 << pages.repeated_pass_count.min(MAX_DELAY_DOUBLINGS);
        let mut is_admitted = false;
        while pages.invalidation_count > 0 && !is_admitted {
            sleep(self.fill_delay).await;
            remaining_delay_count = remaining_delay_count.saturating_sub(1);
            pages = self.update_pages(inode, |pages| {
                let is_late = pages.started_pass_count == pass_count_at_arrival;
                is_admitted = pages.running_pass_count > 0 && (remaining_delay_count == 0 || !is_late);
                if is_admitted {
                    admit(pages, is_late);
                }
            });
        }
        is_admitted
    }

    /// Called before a READ that fills pages.
    pub async fn prepare_read(&self, inode: InodeNumber, bytes: Range<u64>) -> ReadMode {
        let is_transient =
            self.delay_fill(inode, |pages, is_late| pages.refill_count += u64::from(is_late)).await;
        let add_read = |pages: &mut InodePages| {
            let (start, end) = pages.read_bytes.unwrap_or((bytes.start, bytes.end));
            pages.read_bytes = Some((start.min(bytes.start), end.max(bytes.end)));
        };
        let phase = self.update_pages(inode, add_read).write_phase;
        while !phase.is_multiple_of(2) {
            let write_applied = self.write_applied.notified();
            if self.get_pages(inode).write_phase != phase {
                break;
            }
            write_applied.await;
        }
        if is_transient { ReadMode::TransientPages } else { ReadMode::CachedPages }
    }

    /// Runs the WRITE of `bytes` that the kernel has copied to its pages. `write` receives `adds_pages`.
    pub async fn write_through<F: Future>(
        &self,
        inode: InodeNumber,
        bytes: Range<u64>,
        write: impl FnOnce(bool) -> F,
    ) -> F::Output {
        let mut may_be_overtaken = false;
        self.update_pages(inode, |pages| {
            pages.write_phase += 1;
            may_be_overtaken =
                pages.read_bytes.take().is_some_and(|(start, end)| start < bytes.end && bytes.start < end);
        });
        let apply_guard = UpdateGuard { cache: self, inode, update: |pages| pages.write_phase += 1 };
        let _answer_guard =
            UpdateGuard { cache: self, inode, update: |pages| pages.has_transient_write = false };
        let page_bytes = rustix::param::page_size() as u64;
        let whole_pages = bytes.start.next_multiple_of(page_bytes)..bytes.end / page_bytes * page_bytes;
        let is_transient = !whole_pages.is_empty()
            && self.delay_fill(inode, |pages, _| pages.has_transient_write = true).await;
        let adds_pages = !whole_pages.is_empty() && !is_transient;
        let output = write(adds_pages).await;
        drop(apply_guard);
        if is_transient || may_be_overtaken {
            // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
            tokio::task::yield_now().await;
            if !whole_pages.is_empty() {
                self.run_pass(inode, bytes.start, whole_pages.end - bytes.start).await;
            }
        }
        // A last page that is partly written stays locked until the reply, unless it was cached.
        let rest_offset = if whole_pages.is_empty() { bytes.start } else { whole_pages.end };
        if may_be_overtaken && rest_offset < bytes.end {
            run_until_blocked(self.prepare_pass(inode, rest_offset, bytes.end - rest_offset)).await;
        }
        output
    }

    /// Returns whether a mapping can modify the pages.
    pub fn record_fill(&self, inode: InodeNumber, fence_count: u64) -> bool {
        let update =
            |pages: &mut InodePages| pages.fill_fence_count = pages.fill_fence_count.or(Some(fence_count));
        self.update_pages(inode, update).mappable_handle_count > 0
    }

    pub fn get_writeback_mode(&self, inode: InodeNumber, offset: u64, fence_count: u64) -> WriteMode {
        let pages = self.get_pages(inode);
        let fence_count = pages.fill_fence_count.unwrap_or(fence_count);
        WriteMode::Writeback { offset, fence_count }
    }

    /// Such an invalidation drops every page that is cached now, and writes the modified ones back one by one.
    pub fn has_running_pass(&self, inode: InodeNumber) -> bool {
        self.get_pages(inode).running_pass_count > 0
    }

    pub async fn invalidate_inode(self: Arc<Self>, inode: InodeNumber) {
        self.clone().delay_fills_during(inode, self.run_passes(inode)).await
    }

    /// `invalidation` must call [`Self::run_passes`].
    pub async fn delay_fills_during(self: Arc<Self>, inode: InodeNumber, invalidation: impl Future) {
        self.update_pages(inode, |pages| pages.invalidation_count += 1);
        invalidation.await;
        tokio::spawn(async move {
            sleep(self.fill_delay).await;
            self.update_pages(inode, |pages| pages.invalidation_count -= 1);
        });
    }

    pub async fn run_passes(&self, inode: InodeNumber) {
        loop {
            let before = self.update_pages(inode, |pages| {
                pages.started_pass_count += 1;
                pages.running_pass_count += 1;
            });
            self.run_pass(inode, 0, 0).await;
            let after = self.update_pages(inode, |pages| pages.running_pass_count -= 1);
            let is_refilled = after.refill_count != before.refill_count;
            if is_refilled || after.has_transient_write {
                sleep(self.fill_delay).await;
            }
            if !is_refilled && !self.get_pages(inode).has_transient_write {
                break;
            }
            self.update_pages(inode, |pages| pages.repeated_pass_count += 1);
        }
        self.update_pages(inode, |pages| (pages.fill_fence_count, pages.repeated_pass_count) = (None, 0));
    }
}
