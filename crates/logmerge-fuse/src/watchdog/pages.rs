//! Drops the cached pages of open files without the mount process.
//!
//! A notification blocks at two kinds of page. One that an unanswered READ has locked holds no data. A modified one stays
//! readable for `splice` until its writeback is answered. The watchdog cannot tell them apart.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use logmerge_fs::InodeNumber;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use super::process::DEVICE;
use crate::kernel_size::UNBOUNDED_BYTES;
use crate::notifications::{drop_pages, run_until_blocked};

/// Each locked or modified page blocks one until the mount process answers.
pub const MAX_THREAD_COUNT: usize = 8192;
/// With more blocked notifications, the remaining pages may not be reached in time.
const MAX_TOLERATED_NOTIFICATIONS: usize = 1024;
/// Notifications that are neither finished nor known to be blocked.
const MAX_RUNNING_NOTIFICATIONS: usize = 128;
/// The parts into which a range with a locked page is divided.
const SPLIT_PART_COUNT: u64 = 32;

#[derive(Clone, Copy)]
pub struct CachedFile {
    pub inode: InodeNumber,
    pub has_modifiable_pages: bool,
}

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
}

impl PageInvalidation {
    pub fn start(files: impl Iterator<Item = CachedFile>) -> Self {
        let blocked_counts = Arc::<BlockedCounts>::default();
        let ranges = files.map(|file| (file, 0..UNBOUNDED_BYTES)).collect();
        let task = tokio::spawn(drop_unlocked_pages(ranges, blocked_counts.clone()));
        Self { task: AbortOnDropHandle::new(task), blocked_counts }
    }

    pub fn count_blocked_notifications(&self) -> usize {
        self.blocked_counts.iter().map(|count| count.load(SeqCst)).sum()
    }

    /// Whether readable pages may remain until the mount process answers requests.
    pub fn needs_replies(&self) -> bool {
        self.blocked_counts[1].load(SeqCst) > 0
            || self.count_blocked_notifications() > MAX_TOLERATED_NOTIFICATIONS
    }

    pub fn has_reached_every_page(&self) -> bool {
        self.task.is_finished()
    }

    pub fn is_complete(&self) -> bool {
        self.has_reached_every_page() && !self.needs_replies()
    }
}

/// An invalidation stops at the first page that blocks it. Its range is then divided, until each blocked part is one page.
async fn drop_unlocked_pages(mut ranges: Vec<(CachedFile, Range<u64>)>, blocked_counts: Arc<BlockedCounts>) {
    let mut notifications = JoinSet::new();
    loop {
        while notifications.len() < MAX_RUNNING_NOTIFICATIONS
            && let Some((file, Range { start, end })) = ranges.pop()
        {
            let blocked_counts = blocked_counts.clone();
            notifications.spawn(async move {
                let (guard_sender, guard_receiver) = tokio::sync::oneshot::channel();
                let notify = move || {
                    drop_pages(DEVICE, file.inode, start, end - start);
                    drop(guard_receiver);
                };
                let is_blocked = !run_until_blocked(notify).await
                    && guard_sender.send(BlockedNotification::new(blocked_counts, file)).is_ok();
                is_blocked.then_some((file, start..end))
            });
        }
        let Some(result) = notifications.join_next().await else { return };
        if let Ok(Some((file, bytes))) = result {
            ranges.extend(
                split_range(bytes, rustix::param::page_size() as u64).into_iter().map(|part| (file, part)),
            );
        }
    }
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
