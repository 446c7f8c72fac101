//! Makes the kernel's size exact before a reply whose result depends on it.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use fuser::RequestId;
use logmerge_fs::{Attributes, Bytes, Error, File, InodeNumber, Result, WriteMode, WritePosition};
use rustix::fs::{AtFlags, StatxFlags};
use tokio::task::JoinSet;
use tokio::time::{timeout, timeout_at};

use super::retention::Retention;
use super::table::{ReplyEffect, Resize};
use super::unapplied_replies::LONG_WAITS_PER_LEASE;
use super::{KernelSizes, SHORT_WAITS_PER_LEASE, SizeHandle, UNBOUNDED_BYTES};
use crate::dispatch::Context;
use crate::linux::notifications::POLL_INTERVAL;

/// A refresh fails after this many attempts, if a quarter of the lease has passed too.
const MIN_ATTEMPT_COUNT: u32 = 16;

struct RefreshGuard<'a>(&'a KernelSizes, InodeNumber);

impl Drop for RefreshGuard<'_> {
    fn drop(&mut self) {
        let mut table = self.0.lock_table();
        let open_inode = table.get_open_inode(self.1);
        (open_inode.is_refreshing, open_inode.has_running_attempt) = (false, false);
        self.0.refresh_count.fetch_sub(1, Ordering::Relaxed);
        self.0.size_updated.notify_waiters();
    }
}

struct ResizeGuard(SizeHandle);

impl Drop for ResizeGuard {
    fn drop(&mut self) {
        self.0.sizes.lock_table().get_open_inode(self.0.inode).running_resize = None;
        self.0.sizes.size_updated.notify_waiters();
    }
}

struct RefreshThreadGuard(SizeHandle);

impl Drop for RefreshThreadGuard {
    fn drop(&mut self) {
        self.0.sizes.lock_table().get_open_inode(self.0.inode).refresh_thread_count -= 1;
        self.0.sizes.size_updated.notify_waiters();
    }
}

/// Requests the attributes, after which the kernel discards every older reply. Returns the kernel's size.
fn update_kernel_size(descriptor: BorrowedFd<'_>) -> io::Result<u64> {
    let get_status =
        |sync_flag| rustix::fs::statx(descriptor, "", AtFlags::EMPTY_PATH | sync_flag, StatxFlags::SIZE);
    get_status(AtFlags::STATX_FORCE_SYNC)?;
    Ok(get_status(AtFlags::STATX_DONT_SYNC)?.stx_size)
}

impl KernelSizes {
    /// Called before a write, since writes could make the kernel discard every reply of a refresh.
    pub async fn wait_for_refresh(&self, inode: InodeNumber) {
        if self.refresh_count.load(Ordering::Relaxed) > 0 {
            let refresh_end =
                self.wait_until(|table| table.open_inodes.get(&inode).is_none_or(|open| !open.is_refreshing));
            let _ = Box::pin(timeout(self.lease / SHORT_WAITS_PER_LEASE, refresh_end)).await;
        }
    }

    /// A thread that has lowered the size then zeros the last page past that size, and a write could first put its bytes there.
    /// Returns `false` after the timeout, which runs from `start_time`.
    pub(super) async fn wait_for_refresh_threads(&self, inode: InodeNumber, start_time: Instant) -> bool {
        let deadline = start_time + self.lease / LONG_WAITS_PER_LEASE;
        let _ = timeout_at(deadline.into(), self.wait_until(|table| !table.has_refresh_thread(inode))).await;
        Instant::now() < deadline
    }

    /// Runs a direct write once `file` has no refresh thread. One can start while the write waits for its lock.
    pub async fn write_between_refreshes(
        &self,
        file: &File,
        data: &Bytes,
        position: WritePosition,
        clear_setid: bool,
    ) -> Result<u64> {
        let (mut start_time, mut has_timed_out) = (None, false);
        loop {
            let may_write = || has_timed_out || !self.lock_table().has_refresh_thread(file.inode());
            match file.write_bytes_if(data.clone(), WriteMode::Direct(position), clear_setid, may_write).await
            {
                Err(error) if error.errno() == libc::EBUSY && !has_timed_out => {}
                result => return result,
            }
            let start_time = *start_time.get_or_insert_with(Instant::now);
            has_timed_out = !Box::pin(self.wait_for_refresh_threads(file.inode(), start_time)).await;
        }
    }

    fn add_refresh_thread(self: &Arc<Self>, inode: InodeNumber) -> RefreshThreadGuard {
        let mut table = self.lock_table();
        let handle = self.add_handle(&mut table, inode);
        table.get_open_inode(inode).refresh_thread_count += 1;
        RefreshThreadGuard(handle)
    }

    /// Runs a truncation or an allocation. It may wait for a dead node, and no refresh can succeed before its reply.
    pub async fn run_resize<F: Future>(
        self: &Arc<Self>,
        inode: InodeNumber,
        kind: Resize,
        resize: F,
    ) -> F::Output {
        let _guard = {
            let mut table = self.lock_table();
            let handle = self.add_handle(&mut table, inode);
            table.get_open_inode(inode).running_resize = Some(kind);
            table.get_open_inode(inode).started_resize_count += 1;
            ResizeGuard(handle)
        };
        self.size_updated.notify_waiters();
        resize.await
    }

    fn finish_attempt(&self, inode: InodeNumber, kernel_bytes: u64) {
        let mut table = self.lock_table();
        let open_inode = table.get_open_inode(inode);
        open_inode.bounds.max_bytes = open_inode.bounds.recent_max_bytes.max(kernel_bytes);
        open_inode.needs_lowering &= open_inode.may_be_too_large();
        open_inode.has_running_attempt = false;
        self.size_updated.notify_waiters();
    }

    pub(super) fn get_max_bytes(&self, inode: InodeNumber) -> u64 {
        self.lock_table().get_bounds(inode).max_bytes
    }

    pub fn may_be_unbounded(&self, inode: InodeNumber) -> bool {
        self.get_max_bytes(inode) >= UNBOUNDED_BYTES
    }
}

impl Context {
    /// Called before a LOOKUP or GETATTR reply. If that would change the size of a file that is open for reading, this
    /// process changes it first, since it cannot wait for another thread (see `retention`).
    pub async fn prepare_attribute_reply(&self, attributes: &Attributes) {
        if self.state.sizes.has_needed_lowering(attributes.inode) {
            self.state.metadata_cache.confirm_reply(self.thread_id());
        }
        if !self.state.sizes.record_reply(self.thread_id(), attributes) {
            return;
        }
        if self.state.own_threads.contains(self.thread_id()) {
            self.drop_outdated_padding(attributes.inode, attributes.size_bytes).await;
        } else if let Some(file) = self.find_usable_file(attributes.inode)
            && let Err(error) = Box::pin(self.synchronize_size(&file, attributes.size_bytes)).await
        {
            tracing::debug!(%error, "size synchronization failed");
        }
    }

    /// Answers a GETATTR whose caller then uses the kernel's size. The watchdog leaves that size unchanged for at least 1/8
    /// of the lease after the reply, wherever this process is stopped.
    pub async fn send_exact_size(
        &self,
        request_id: RequestId,
        file: &File,
        attributes: &Attributes,
    ) -> Result<()> {
        let state = &self.state;
        loop {
            let phase = self.synchronize_size(file, attributes.size_bytes).await?;
            if !self.try_record_size_read(file.inode()) {
                self.lower_size(file, 0).await?;
                continue;
            }
            let error = state.watchdog.get_reply_error(phase);
            if state.metadata_cache.try_send_attributes(self.thread_id(), request_id, attributes, error) {
                return Ok(());
            }
        }
    }

    /// Returns `false` if an announcement has made the size unbounded.
    fn try_record_size_read(&self, inode: InodeNumber) -> bool {
        let mut table = self.state.sizes.lock_table();
        let open_inode = table.get_open_inode(inode);
        let is_bounded = open_inode.bounds.max_bytes < UNBOUNDED_BYTES || !open_inode.may_be_too_large();
        if is_bounded {
            self.state.sizes.add_unapplied_reply(&mut table, self, inode, ReplyEffect::SizeRead);
        }
        is_bounded
    }

    /// Gives the kernel a size that `file` has had since `size_bytes` was read. Returns the watchdog's phase at that time.
    pub async fn synchronize_size(&self, file: &File, size_bytes: u64) -> Result<u64> {
        let (sizes, inode) = (&self.state.sizes, file.inode());
        let _handle = sizes.add_handle(&mut sizes.lock_table(), inode);
        loop {
            let phase = sizes.watchdog.get_phase();
            self.raise_size(inode, size_bytes).await;
            if sizes.get_max_bytes(inode) > size_bytes {
                // A reply with a TTL would block the revocation behind which the refresh's lock request is queued.
                self.state.metadata_cache.confirm_reply(self.thread_id());
            }
            self.lower_size(file, size_bytes).await?;
            if self.state.is_closing.load(Ordering::SeqCst) {
                return Err(Error::from_errno(libc::ENOTCONN));
            }
            if sizes.watchdog.get_phase() == phase {
                return Ok(phase);
            }
        }
    }

    /// Called before the reply to a READ that fills pages and reaches the end of the file, at `size_bytes`. The kernel pads
    /// the last page with zeros. Returns `false` if it may take them for data, because its size may be larger.
    pub(super) fn try_record_last_page(&self, inode: InodeNumber, size_bytes: u64) -> bool {
        let sizes = &self.state.sizes;
        let mut table = sizes.lock_table();
        let is_exact = table.get_bounds(inode).max_bytes <= size_bytes;
        if is_exact {
            sizes.add_unapplied_reply(&mut table, self, inode, ReplyEffect::Padding);
        }
        is_exact
    }

    /// Returns when the kernel's size is no larger than that of `file`, which is at least `min_bytes`.
    pub(super) async fn lower_size(&self, file: &File, min_bytes: u64) -> Result<()> {
        self.state.sizes.watchdog.wait_until_idle().await;
        if self.state.sizes.get_max_bytes(file.inode()) <= min_bytes {
            return Ok(());
        }
        Box::pin(self.refresh_size(file)).await
    }

    async fn refresh_size(&self, file: &File) -> Result<()> {
        let (sizes, inode) = (&self.state.sizes, file.inode());
        sizes
            .wait_until(|table| !std::mem::replace(&mut table.get_open_inode(inode).is_refreshing, true))
            .await;
        sizes.refresh_count.fetch_add(1, Ordering::Relaxed);
        let _guard = RefreshGuard(sizes, inode);
        let mut deadline = Instant::now() + sizes.lease / 4;
        let (mut attempt_count, mut size_bytes) = (0, file.get_size().await?);
        while sizes.get_max_bytes(inode) > size_bytes {
            if attempt_count >= MIN_ATTEMPT_COUNT && Instant::now() >= deadline {
                let message = format!(
                    "the kernel keeps an outdated size (inode={inode}, attempt_count={attempt_count})"
                );
                return Err(Error::new(libc::EIO, message));
            }
            if attempt_count > 0 {
                // Until this raise, each request of the refresh may drop outdated padding, which discards its own reply.
                self.raise_size(inode, size_bytes).await;
            }
            attempt_count += 1;
            let lock = self.retain_lock(file).await?;
            let mut resize_count = 0;
            let start_attempt = |table: &mut super::SizeTable| {
                let open_inode = table.get_open_inode(inode);
                open_inode.bounds.recent_max_bytes = 0;
                (open_inode.has_running_attempt, resize_count) = (true, open_inode.started_resize_count);
                open_inode.running_raise_count == 0
            };
            sizes.wait_until(start_attempt).await;
            sizes
                .wait_for_replies(|reply| reply.inode == inode && reply.effect != ReplyEffect::SizeRead)
                .await;
            let kernel_bytes = self.read_updated_size(inode, &lock).await.or_else(|error| {
                tracing::warn!(%inode, %error, "size refresh failed");
                if sizes.may_be_unbounded(inode) {
                    return Err(Error::from_errno(libc::ENOTCONN));
                }
                // No path reaches the inode. The reply to the current request still lowers the size, unless it is discarded.
                sizes.lock_table().get_bounds(inode).has_new_mtime = false;
                Ok(0)
            })?;
            size_bytes = file.get_size().await?;
            sizes.finish_attempt(inode, kernel_bytes);
            drop(lock);
            let wait_start_time = Instant::now();
            // A resize that began after this attempt may follow a reply that has lowered the size.
            let may_succeed = |table: &mut super::SizeTable| {
                let open = table.get_open_inode(inode);
                open.running_resize.is_none()
                    || open.started_resize_count != resize_count
                    || kernel_bytes <= size_bytes.max(open.true_bytes.unwrap_or(0))
            };
            sizes.wait_until(may_succeed).await;
            deadline += wait_start_time.elapsed();
        }
        Ok(())
    }

    /// A thread that lowers the size then waits for the pages that the current request has locked. So further threads are
    /// started until one finds the size lowered.
    async fn read_updated_size(&self, inode: InodeNumber, lock: &Retention) -> io::Result<u64> {
        let (mut threads, mut delay) = (JoinSet::new(), POLL_INTERVAL);
        loop {
            let (state, lock, thread_id) = (self.state.clone(), lock.clone(), self.thread_id());
            // The inner task outlives `threads`, and may outlive every handle of `inode`.
            let thread_guard = state.sizes.add_refresh_thread(inode);
            let task = tokio::spawn(async move {
                let _guards = (thread_guard, lock);
                state.with_kernel_inode(inode, thread_id, update_kernel_size).await
            });
            threads.spawn(task);
            if let Ok(Some(result)) = timeout(delay, threads.join_next()).await {
                return result??;
            }
            delay *= 2;
        }
    }
}
