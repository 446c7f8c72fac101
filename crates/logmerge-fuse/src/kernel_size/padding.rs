//! The zeros past the end of the file in its cached last page, which become data when the kernel's size rises.
//!
//! A local write that bypasses the page cache changes the size before it invalidates that page. A request that has read the
//! new size drops the page itself. It cannot wait for the write, which waits for other nodes and for locked pages.
//!
//! A reader may still have a reference to the dropped page, so the size rises only after a grace period ([`crate::pages::page_readers`]).

use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering};

use logmerge_fs::{Bytes, File, InodeNumber, ReadMode, Result};

use super::KernelSizes;
use super::unapplied_replies::LONG_WAITS_PER_LEASE;
use crate::dispatch::Context;
use crate::linux::notifications::{drop_pages, run_until_blocked};

fn round_down_to_page(offset: u64) -> u64 {
    offset - offset % rustix::param::page_size() as u64
}

impl KernelSizes {
    /// Called after the pages with padding below `size_bytes` are dropped, and before the kernel can get that size.
    pub(super) async fn wait_for_page_readers(&self, inode: InodeNumber, size_bytes: u64) {
        if self.page_readers.get_padded_size(inode, size_bytes).is_some() {
            let (device, timeout) = (self.watchdog.memory.get_device(), self.lease / LONG_WAITS_PER_LEASE);
            Box::pin(self.page_readers.wait_for_grace_period(device, inode, size_bytes, timeout)).await;
        }
    }
}

impl Context {
    /// Makes the kernel's size of `inode`, which must be open, at least `size_bytes`.
    pub async fn raise_size(&self, inode: InodeNumber, size_bytes: u64) {
        self.drop_outdated_padding(inode, size_bytes).await;
        self.state.sizes.raise_size(inode, size_bytes).await;
    }

    /// Drops the pages that running writes have changed between the kernel's size and `size_bytes`, and waits for their readers.
    pub async fn drop_outdated_padding(&self, inode: InodeNumber, size_bytes: u64) {
        let sizes = &self.state.sizes;
        for range in self.file_system.list_bypassed_ranges(inode) {
            let offset = range.start.max(sizes.lock_table().get_bounds(inode).get_min_bytes());
            if offset < range.end.min(size_bytes) {
                Box::pin(self.drop_padding(inode, offset..range.end.min(size_bytes))).await;
            }
        }
        // `size_bytes` may have been read before a truncation, and the current last page is still cached.
        let true_bytes = sizes.lock_table().get_true_size(inode);
        sizes.wait_for_page_readers(inode, size_bytes.min(true_bytes.unwrap_or(u64::MAX))).await;
    }

    async fn drop_padding(&self, inode: InodeNumber, bytes: Range<u64>) {
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        // Afterward, `read_pages` gives a page that is still locked its current bytes.
        self.state.sizes.wait_for_unapplied_replies(inode).await;
        if !self.try_drop_pages(inode, bytes.clone()).await
            && self.state.sizes.page_readers.get_padded_size(inode, bytes.end).is_some()
        {
            // The sender of an answered READ unlocks its page only when it next runs.
            self.repeat_grace_period(inode, bytes.clone()).await;
            self.try_drop_pages(inode, bytes.clone()).await;
            self.repeat_grace_period(inode, bytes).await;
        }
    }

    /// Waits for the readers of the padding in `bytes`, even if an earlier grace period has covered it.
    async fn repeat_grace_period(&self, inode: InodeNumber, bytes: Range<u64>) {
        self.state.sizes.page_readers.record_padding(inode, bytes.start, 0);
        self.state.sizes.wait_for_page_readers(inode, bytes.end).await;
    }

    /// Returns `false` if a page is locked. It is then dropped when it is unlocked.
    async fn try_drop_pages(&self, inode: InodeNumber, Range { start, end }: Range<u64>) -> bool {
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        let watchdog = self.state.watchdog.clone();
        run_until_blocked(move || drop_pages(watchdog.device().as_fd(), inode, start, end - start)).await
    }

    /// After the reply to a truncation, the kernel zeros its last page past `size_bytes`, although a reader that has the old
    /// size may have yet to copy from it. So that page is dropped first.
    pub async fn prepare_truncation_reply(&self, file: &File, size_bytes: u64) {
        let page_offset = round_down_to_page(size_bytes);
        if page_offset < size_bytes && self.state.sizes.has_filled_pages(file.inode(), page_offset) {
            self.try_drop_pages(file.inode(), page_offset..size_bytes).await;
        }
        self.state.sizes.wait_for_page_readers(file.inode(), size_bytes).await;
    }

    /// Called last before the reply to a write or an allocation, after which the kernel's size is at least `end_offset`.
    /// The file is shorter if another node has truncated it since, or before an append.
    pub async fn prepare_extension_reply(&self, file: &File, end_offset: u64) {
        let (sizes, inode) = (&self.state.sizes, file.inode());
        if let Some(padded_bytes) = sizes.page_readers.get_padded_size(inode, end_offset) {
            // An allocation, or a write through the page cache, would leave that page cached with less padding.
            if padded_bytes > round_down_to_page(end_offset) {
                Box::pin(self.try_drop_pages(inode, padded_bytes..end_offset)).await;
            }
            sizes.wait_for_page_readers(inode, end_offset).await;
        }
        if sizes.record_extension(self, inode, end_offset)
            && file.has_cached_pages()
            && let Ok(size_bytes) = Box::pin(file.get_size()).await
            && size_bytes < end_offset
        {
            Box::pin(self.drop_padding(inode, size_bytes..end_offset)).await;
            Box::pin(self.repeat_grace_period(inode, size_bytes..end_offset)).await;
        }
    }

    /// Reads the data of a READ that fills pages. If a write changes the padding of the result, a raise waits for the reply.
    pub async fn read_pages(
        &self,
        file: &File,
        offset: u64,
        length: usize,
        mode: ReadMode,
    ) -> Result<Vec<Bytes>> {
        let (sizes, inode, end_offset) = (&self.state.sizes, file.inode(), offset + length as u64);
        let mut included_ranges = Vec::new();
        loop {
            sizes.watchdog.wait_until_idle().await;
            // A release waits for the pages of an accepted read. A refresh must therefore come first: it may wait for a
            // truncation on this node, whose lock request is queued behind that release.
            let size_bytes = AtomicU64::new(0);
            let accepts_size = |current_bytes| {
                size_bytes.store(current_bytes, Ordering::Relaxed);
                sizes.get_max_bytes(inode) <= current_bytes
            };
            let slices = file.read_slices_if(offset, length, mode, accepts_size).await?;
            let size_bytes = size_bytes.load(Ordering::Relaxed);
            let slices = match slices {
                Some(slices) if size_bytes >= end_offset => return Ok(slices),
                Some(slices) if self.try_record_last_page(inode, size_bytes) => slices,
                _ => {
                    self.lower_size(file, size_bytes).await?;
                    continue;
                }
            };
            sizes.page_readers.record_padding(inode, size_bytes, self.thread_id());
            let padding_offset = size_bytes.max(offset);
            // Each of these writes waits for a page that this request has locked, so the loop ends.
            let mut ranges = self.file_system.list_bypassed_ranges(inode);
            ranges.retain(|range| {
                range.start < end_offset && padding_offset < range.end && !included_ranges.contains(range)
            });
            if ranges.is_empty() {
                return Ok(slices);
            }
            included_ranges.extend(ranges);
            sizes.record_fill(self.thread_id(), inode, end_offset);
        }
    }
}
