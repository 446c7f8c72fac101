//! Finds the threads that may have found a file's padded last page, in any process of the host.
//!
//! `splice` sends no request for a cached page, and a descriptor can reach any process without one. From the moment at which a thread
//! finds the page until it has read the size, it is runnable and has a reference to the page. So there are two ways:
//!
//! 1. An **eviction** succeeds only for a page without references. If it removes the only padded page that the kernel has had, no such
//!    thread exists.
//! 2. Otherwise a **scan** of all threads, after the page was dropped, finds it. One scan runs at a time, for all files.

use std::time::Instant;

use tokio::time::timeout_at;

use super::pages::{get_page_bytes, round_to_pages};
use super::table::{CachedFile, PaddedPage};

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
        let list_readers = self.kernel().port.list_delayed_users(Some(self.inode), drop_time);
        let deadline = drop_time + self.kernel().get_caller_timeout();
        timeout_at(deadline.into(), list_readers).await.unwrap_or_default()
    }

    /// Called after a grace period for the result of [`Self::list_padding_readers`].
    pub(super) fn forget_dropped_padding(&self) {
        self.padded_page.lock().take_if(|page| page.drop_time.is_some());
    }
}
