//! The zeros past the end of the file in its cached last page, which become data when the kernel's size rises.
//!
//! A local write that bypasses the page cache changes the size before it invalidates that page. A request that has read the
//! new size drops the page itself. It cannot wait for the write, which waits for other nodes and for locked pages.

use std::os::fd::AsFd;

use logmerge_fs::{Bytes, File, InodeNumber, ReadMode, Result};

use crate::dispatch::Context;
use crate::notifications::{drop_pages, run_until_blocked};

impl Context {
    /// Makes the kernel's size of `inode`, which must be open, at least `size_bytes`.
    pub async fn raise_size(&self, inode: InodeNumber, size_bytes: u64) {
        self.drop_outdated_padding(inode, size_bytes).await;
        self.state.sizes.raise_size(inode, size_bytes).await;
    }

    /// Drops the pages that running writes have changed between the kernel's size and `size_bytes`.
    pub async fn drop_outdated_padding(&self, inode: InodeNumber, size_bytes: u64) {
        let sizes = &self.state.sizes;
        for range in self.file_system.list_bypassed_ranges(inode) {
            let offset = range.start.max(sizes.lock_table().get_bounds(inode).get_min_bytes());
            let length = range.end.min(size_bytes).saturating_sub(offset);
            if length == 0 {
                continue;
            }
            // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
            tokio::task::yield_now().await;
            // Afterward, a page that is still locked gets the written bytes from `read_pages`.
            Box::pin(sizes.wait_for_unapplied_replies(inode)).await;
            let watchdog = sizes.watchdog.clone();
            Box::pin(run_until_blocked(move || drop_pages(watchdog.device().as_fd(), inode, offset, length)))
                .await;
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
        let end_offset = offset + length as u64;
        let mut included_ranges = Vec::new();
        loop {
            let slices = file.read_slices(offset, length, mode).await?;
            let padding_offset = offset + slices.iter().map(Bytes::len).sum::<usize>() as u64;
            if padding_offset == end_offset {
                return Ok(slices);
            }
            self.prepare_last_page(file, if padding_offset == offset { 0 } else { padding_offset }).await?;
            // Each of these writes waits for a page that this request has locked, so the loop ends.
            let mut ranges = self.file_system.list_bypassed_ranges(file.inode());
            ranges.retain(|range| {
                range.start < end_offset && padding_offset < range.end && !included_ranges.contains(range)
            });
            if ranges.is_empty() {
                return Ok(slices);
            }
            included_ranges.extend(ranges);
            self.state.sizes.record_request(self.thread_id(), file.inode());
        }
    }
}
