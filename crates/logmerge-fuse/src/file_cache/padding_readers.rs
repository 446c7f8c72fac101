//! Finds the threads that may have found a file's padded last page, in any process of the host.
//!
//! `splice` sends no request for a cached page, and a descriptor can reach any process without one. From the moment at which a thread
//! finds the page until it has read the size, it is runnable and has a reference to the page. So there are two ways:
//!
//! 1. An **eviction** succeeds only for a page without references. If it removes the only padded page that the kernel has had, no such
//!    thread exists.
//! 2. Otherwise a **scan** of all threads, after the page was dropped, finds it. One scan runs at a time, for all files.

use std::time::Instant;

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;
use rustix::fs::CWD;
use tokio::time::timeout_at;

use super::grace_period::PROGRESS_TIMEOUT;
use super::pages::{get_page_bytes, round_to_pages};
use super::table::CachedFile;
use crate::linux::process::{RunnableThreads, ThreadStatistics, list_all_threads};
use crate::own_mount::identify_file;

/// A page with padding, which the kernel has had since the last grace period.
#[derive(Clone, Copy)]
pub struct PaddedPage {
    offset: u64,
    /// No other page has been padded in that time, and this one only once.
    is_only_copy: bool,
    /// When the page was first known to be dropped.
    drop_time: Option<Instant>,
}

/// A runnable thread that has made no progress during a scan.
struct DelayedThread {
    thread_id: u32,
    /// The results of [`truncate_inode_number`] for its descriptors. `None` if it may use any file.
    inode_numbers: Option<HashSet<u32>>,
}

/// The last scan of all threads of the host.
#[derive(Default)]
pub struct ThreadScan {
    start_time: Option<Instant>,
    delayed_threads: Vec<DelayedThread>,
}

/// A descriptor of overlayfs shows another device, and can show other high bits.
fn truncate_inode_number(inode: InodeNumber) -> u32 {
    inode.0 as u32
}

fn list_inode_numbers(thread_id: u32) -> Option<HashSet<u32>> {
    // These threads use files without descriptors.
    (!ThreadStatistics::read(thread_id).has_flag(libc::PF_KTHREAD | libc::PF_IO_WORKER)).then_some(())?;
    let entries = std::fs::read_dir(format!("/proc/{thread_id}/fd")).ok()?.flatten();
    let inodes = entries.filter_map(|entry| identify_file(CWD, entry.path()));
    Some(inodes.map(|(_, inode)| truncate_inode_number(inode)).collect())
}

fn scan_threads() -> ThreadScan {
    let start_time = Some(Instant::now());
    let delayed_threads = RunnableThreads::read(list_all_threads())
        .wait_for(PROGRESS_TIMEOUT)
        .list_ids()
        .into_iter()
        .map(|thread_id| DelayedThread { thread_id, inode_numbers: list_inode_numbers(thread_id) });
    ThreadScan { start_time, delayed_threads: delayed_threads.collect() }
}

impl CachedFile {
    /// Called before a reply after which the kernel may have pages that are padded from `end_offset` to `pages_end_offset`.
    pub(super) fn record_padding(&self, end_offset: u64, pages_end_offset: u64) {
        let (offset, mut page) = (round_to_pages(end_offset..end_offset).start, self.padded_page.lock());
        let is_only_copy = page.is_none() && pages_end_offset == offset + get_page_bytes();
        *page = Some(PaddedPage { offset, is_only_copy, drop_time: None });
    }

    /// Spares the scan if no thread has found the padded page. Call it during an invalidation of the file, before its passes.
    pub(super) async fn evict_padded_page(&self) {
        let Some(page) = self.padded_page.lock().filter(|page| page.is_only_copy) else { return };
        if !self.lock_state().may_kernel_drop_pages()
            && self.kernel().evict_page(self.inode, page.offset).await
        {
            self.padded_page.lock().take_if(|page| page.is_only_copy);
        }
    }

    pub(super) fn has_padded_page(&self) -> bool {
        self.padded_page.lock().is_some()
    }

    /// Returns the threads that may have found a padded page and may not have read the size yet. Concurrent calls share one scan.
    pub(super) async fn list_padding_readers(&self) -> Vec<u32> {
        let drop_time = {
            let (state, now) = (self.lock_state(), Instant::now());
            match &mut *self.padded_page.lock() {
                None => return Vec::new(),
                Some(page) if state.pages.may_be_cached(&(page.offset..page.offset + get_page_bytes())) => {
                    now
                }
                Some(page) => *page.drop_time.get_or_insert(now),
            }
        };
        let list_readers = async {
            // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
            tokio::task::yield_now().await;
            let mut scan = self.kernel().thread_scan.clone().lock_owned().await;
            if scan.start_time <= Some(drop_time) {
                self.kernel().scan_counter.inc();
                // The lock stays with the scan if this call times out, so that no second one starts.
                let replace_scan = move || {
                    *scan = scan_threads();
                    scan
                };
                scan = tokio::task::spawn_blocking(replace_scan).await.expect("scan_threads does not panic");
            }
            let inode_number = truncate_inode_number(self.inode);
            let may_use_file = |thread: &&DelayedThread| {
                thread.inode_numbers.as_ref().is_none_or(|numbers| numbers.contains(&inode_number))
            };
            Vec::from_iter(scan.delayed_threads.iter().filter(may_use_file).map(|thread| thread.thread_id))
        };
        let deadline = drop_time + self.kernel().get_caller_timeout();
        timeout_at(deadline.into(), list_readers).await.unwrap_or_default()
    }

    /// Called after a grace period for the result of [`Self::list_padding_readers`].
    pub(super) fn forget_dropped_padding(&self) {
        self.padded_page.lock().take_if(|page| page.drop_time.is_some());
    }
}
