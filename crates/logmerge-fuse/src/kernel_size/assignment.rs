//! Replies after which the kernel assigns a size whenever the caller next runs, even over a later raise.

use std::time::Instant;

use logmerge_fs::{Attributes, File, InodeNumber, Result};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::refresh::{RefreshThreadGuard, SHORT_WAITS_PER_LEASE};
use crate::dispatch::{Context, MountState};
use crate::notifications::POLL_INTERVAL;
use crate::process::{ProgressProbe, identify_sleep};

impl MountState {
    /// Returns when a release of `inode` is waiting and the thread sleeps in a later system call, which may depend on that
    /// release. An invalidation locks every page of `inode`, so a truncation's wait for a page cannot outlast it.
    async fn detect_unrelated_sleep(&self, thread_id: u32, inode: InodeNumber) {
        let read_sleep_id = async || spawn_blocking(move || identify_sleep(thread_id)).await.ok().flatten();
        loop {
            sleep(POLL_INTERVAL).await;
            if self.sizes.has_waiting_release(inode)
                && let Some(sleep_id) = read_sleep_id().await
            {
                self.page_cache.run_pass(inode, 0, 0).await;
                sleep(POLL_INTERVAL).await;
                if read_sleep_id().await == Some(sleep_id) {
                    return;
                }
            }
        }
    }
}

impl Context {
    /// Makes later raises wait until the caller has assigned `assigned_bytes`, and restores `size_bytes` if that is larger.
    /// Returns `false`, and updates `announcement_count`, if `size_bytes` may be outdated.
    fn try_record_assignment(
        &self,
        inode: InodeNumber,
        announcement_count: &mut u64,
        assigned_bytes: u64,
        size_bytes: u64,
    ) -> bool {
        let sizes = &self.state.sizes;
        let mut table = sizes.lock_table();
        let current_count = table.count_announcements(inode);
        if std::mem::replace(announcement_count, current_count) != current_count {
            return false;
        }
        table.get_bounds(inode).add_size(assigned_bytes);
        sizes.add_unapplied_reply(&mut table, self.thread_id(), inode, sizes.lease / 8);
        if size_bytes > assigned_bytes {
            sizes.start_raise(&mut table, inode, size_bytes);
        }
        true
    }

    /// Prepares a reply after which the kernel's size is 0. `size_bytes` was read after `announcement_count`.
    pub async fn prepare_empty_size(
        &self,
        inode: InodeNumber,
        mut announcement_count: u64,
        mut size_bytes: u64,
    ) {
        while !self.try_record_assignment(inode, &mut announcement_count, 0, size_bytes) {
            size_bytes = Box::pin(self.read_size(inode)).await.unwrap_or(size_bytes);
        }
    }

    async fn read_size(&self, inode: InodeNumber) -> Result<u64> {
        Ok(self.file_system.get_attributes(inode).await?.size_bytes)
    }

    /// Prepares a SETATTR or LINK reply, whose `attributes` were read after `announcement_count`.
    ///
    /// A caller that changes the kernel's size then truncates pages (see [`RefreshThreadGuard`]). So a smaller size is raised
    /// beforehand. After a truncation, here or on another node, the release waits for the caller.
    pub async fn prepare_setattr_reply(
        &self,
        attributes: &mut Attributes,
        mut announcement_count: u64,
        is_truncation: bool,
    ) {
        let (sizes, inode, thread_id) = (&self.state.sizes, attributes.inode, self.thread_id());
        let may_race_reads = || {
            sizes
                .lock_table()
                .open_inodes
                .get(&inode)
                .is_some_and(|open| open.has_read_pages || open.announcement_count > 0)
        };
        sizes.lock_table().record_request(thread_id, inode);
        let mut guard = None;
        if (is_truncation || sizes.lock_table().get_bounds(inode).max_bytes > attributes.size_bytes)
            && may_race_reads()
            && let Some(file) = self.find_usable_file(inode)
        {
            guard = Box::pin(self.delay_release(&file)).await.ok();
            attributes.size_bytes = Box::pin(self.read_size(inode)).await.unwrap_or(attributes.size_bytes);
        }
        loop {
            if !is_truncation && may_race_reads() {
                let _handle = sizes.add_handle(&mut sizes.lock_table(), inode);
                self.raise_size(inode, attributes.size_bytes).await;
            }
            let size_bytes = attributes.size_bytes;
            if self.try_record_assignment(inode, &mut announcement_count, size_bytes, size_bytes) {
                break;
            }
            attributes.size_bytes = Box::pin(self.read_size(inode)).await.unwrap_or(size_bytes);
        }
        let Some(guard) = guard else { return };
        let (sizes, deadline) = (sizes.clone(), Instant::now() + sizes.lease / 8);
        let state = self.state.clone();
        tokio::spawn(async move {
            let is_unsent =
                || sizes.lock_table().unapplied_replies.get(&thread_id).is_some_and(|reply| !reply.is_sent);
            while is_unsent() {
                sleep(POLL_INTERVAL).await;
            }
            let probe = ProgressProbe::for_truncation(thread_id);
            tokio::select! {
                () = probe.wait_while(POLL_INTERVAL, || Instant::now() < deadline) => {}
                () = state.detect_unrelated_sleep(thread_id, inode) => {}
            }
            drop(guard);
        });
    }

    /// Locks `file`, and keeps the lock until the result is dropped.
    async fn delay_release(&self, file: &File) -> Result<RefreshThreadGuard> {
        let (sizes, inode) = (&self.state.sizes, file.inode());
        // Like a fill, this lets a release that has started finish. That may wait for a refresh, which waits for this reply.
        let deadline = Instant::now() + sizes.lease / SHORT_WAITS_PER_LEASE;
        while Instant::now() < deadline && sizes.has_waiting_release(inode) {
            sleep(POLL_INTERVAL).await;
        }
        let mode = self.state.page_cache.prepare_read(inode, 0..0).await;
        sizes.retain_lock(file, mode).await
    }
}
