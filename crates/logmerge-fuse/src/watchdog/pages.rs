//! Drops the cached pages of open files without the mount process.
//!
//! A notification blocks at two kinds of page. One that an unanswered READ has locked holds no data. A modified one stays
//! readable for `splice` until its writeback is answered. The watchdog cannot tell them apart.
//!
//! **Workers** are threads that send one notification after another. One exits when no range is queued, or when its blocked
//! notification returns. Tokio's blocking pool would add a thread whenever the others are merely waiting for a core.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use logmerge_adapter::port::{POLL_INTERVAL, UNBOUNDED_BYTES};
use logmerge_fs::InodeNumber;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::child::DEVICE;
use super::spare_threads::try_start_job;
use crate::linux::notifications::{BlockingDetector, drop_pages};

/// Each locked or modified page blocks one until the mount process answers.
const MAX_WORKER_COUNT: u32 = 8192;
/// With more blocked notifications, the remaining pages may not be reached in time.
const MAX_TOLERATED_NOTIFICATIONS: usize = 1024;
/// Workers that are not known to be blocked.
const MAX_RUNNING_WORKER_COUNT: usize = 128;
/// The parts into which a range with a locked page is divided.
const SPLIT_PART_COUNT: u64 = 32;

/// Shared by all invalidations, since a blocked worker outlives its own.
static WORKER_PERMITS: Semaphore = Semaphore::const_new(MAX_WORKER_COUNT as usize);

#[derive(Clone, Copy)]
pub struct CachedFile {
    pub inode: InodeNumber,
    pub has_modifiable_pages: bool,
}

type RangeQueue = Mutex<Vec<(CachedFile, Range<u64>)>>;

/// Notifications that have blocked and not yet returned, indexed by [`CachedFile::has_modifiable_pages`].
type BlockedCounts = [AtomicUsize; 2];

struct BlockedNotification(Arc<BlockedCounts>, usize);

impl BlockedNotification {
    fn new(counts: Arc<BlockedCounts>, file: CachedFile) -> Self {
        let index = usize::from(file.has_modifiable_pages);
        counts[index].fetch_add(1, SeqCst);
        Self(counts, index)
    }
}

impl Drop for BlockedNotification {
    fn drop(&mut self) {
        self.0[self.1].fetch_sub(1, SeqCst);
    }
}

pub struct PageInvalidation {
    task: AbortOnDropHandle<()>,
    blocked_counts: Arc<BlockedCounts>,
    /// Ranges are queued, but every worker is blocked and no other can start.
    is_stalled: Arc<AtomicBool>,
}

impl PageInvalidation {
    pub fn start(files: impl Iterator<Item = CachedFile>) -> Self {
        let blocked_counts = Arc::<BlockedCounts>::default();
        let queue = Arc::new(Mutex::new(files.map(|file| (file, 0..UNBOUNDED_BYTES)).collect()));
        let is_stalled = Arc::<AtomicBool>::default();
        let task = tokio::spawn(drop_unlocked_pages(queue, blocked_counts.clone(), is_stalled.clone()));
        Self { task: AbortOnDropHandle::new(task), blocked_counts, is_stalled }
    }

    pub fn count_blocked_notifications(&self) -> usize {
        self.blocked_counts.iter().map(|count| count.load(SeqCst)).sum()
    }

    /// Whether readable pages may remain until the mount process answers requests.
    pub fn needs_replies(&self) -> bool {
        self.blocked_counts[1].load(SeqCst) > 0
            || self.is_stalled.load(SeqCst)
            || self.count_blocked_notifications() > MAX_TOLERATED_NOTIFICATIONS
    }

    pub fn has_reached_every_page(&self) -> bool {
        self.task.is_finished()
    }

    pub fn is_complete(&self) -> bool {
        self.has_reached_every_page() && !self.needs_replies()
    }
}

struct Notification {
    thread_id: u32,
    file: CachedFile,
    bytes: Range<u64>,
    detector: BlockingDetector,
    blocked_guard: Option<BlockedNotification>,
}

/// Owned by its thread. Holds the current notification.
#[derive(Default)]
struct Worker(Mutex<Option<Notification>>);

impl Worker {
    fn start(queue: Weak<RangeQueue>) -> Option<Weak<Self>> {
        let (permit, worker) = (WORKER_PERMITS.try_acquire().ok()?, Arc::<Self>::default());
        let reference = Arc::downgrade(&worker);
        let run_thread = move || {
            worker.send_notifications(&queue);
            drop(permit);
        };
        try_start_job("page-worker", run_thread).then_some(reference)
    }

    fn send_notifications(&self, queue: &Weak<RangeQueue>) {
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        while let Some((file, bytes @ Range { start, end })) =
            queue.upgrade().and_then(|queue| queue.lock().pop())
        {
            *self.0.lock() = Some(Notification {
                thread_id,
                file,
                bytes,
                detector: BlockingDetector::default(),
                blocked_guard: None,
            });
            drop_pages(DEVICE, file.inode, start, end - start);
            if self.0.lock().take().is_some_and(|notification| notification.blocked_guard.is_some()) {
                return;
            }
        }
    }

    /// If this poll shows that the notification is blocked, queues the parts of its range and returns `true`.
    fn split_if_blocked(&self, queue: &RangeQueue, blocked_counts: &Arc<BlockedCounts>) -> bool {
        let mut guard = self.0.try_lock();
        let Some(Some(Notification { thread_id, file, bytes, detector, blocked_guard })) =
            guard.as_deref_mut()
        else {
            return false;
        };
        if detector.is_blocked(*thread_id) {
            *blocked_guard = Some(BlockedNotification::new(blocked_counts.clone(), *file));
            let parts = split_range(bytes.clone(), rustix::param::page_size() as u64);
            queue.lock().extend(parts.into_iter().map(|part| (*file, part)));
        }
        blocked_guard.is_some()
    }
}

pub async fn wait_for_workers() {
    let _permits = WORKER_PERMITS.acquire_many(MAX_WORKER_COUNT).await;
}

/// A notification stops at the first page that blocks it. Its range is then divided, until each blocked part is one page.
async fn drop_unlocked_pages(
    queue: Arc<RangeQueue>,
    blocked_counts: Arc<BlockedCounts>,
    is_stalled: Arc<AtomicBool>,
) {
    let mut running_workers = Vec::new();
    while !running_workers.is_empty() || !queue.lock().is_empty() {
        let missing_count = queue.lock().len().min(MAX_RUNNING_WORKER_COUNT - running_workers.len());
        let attempts = (0..missing_count).take_while(|_| !queue.lock().is_empty());
        running_workers.extend(attempts.map_while(|_| Worker::start(Arc::downgrade(&queue))));
        is_stalled.store(running_workers.is_empty() && !queue.lock().is_empty(), SeqCst);
        tokio::time::sleep(POLL_INTERVAL).await;
        running_workers.retain(|worker| {
            worker.upgrade().is_some_and(|worker| !worker.split_if_blocked(&queue, &blocked_counts))
        });
    }
    is_stalled.store(false, SeqCst);
}

/// Returns no parts for one page. The parts of a whole file double in length, since its size is unknown.
fn split_range(Range { mut start, end }: Range<u64>, page_bytes: u64) -> Vec<Range<u64>> {
    let (length, mut parts) = (end - start, Vec::new());
    while start < end && length > page_bytes {
        let part_bytes = if length == UNBOUNDED_BYTES { start } else { length / SPLIT_PART_COUNT };
        let part_end = end.min(start + part_bytes.max(1).next_multiple_of(page_bytes));
        parts.push(std::mem::replace(&mut start, part_end)..part_end);
    }
    parts
}
