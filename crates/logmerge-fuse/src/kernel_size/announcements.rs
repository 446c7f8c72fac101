//! Applies the sizes that other nodes announce. The announcing call returns only afterward.
//!
//! A smaller size needs a refresh, and so the lock. That would form a wait cycle in two cases:
//!
//! 1. The kernel accepts no smaller size during a truncation on this node, which may wait for the announcing node.
//! 2. The announcing node cannot release the lock. During a truncation, its kernel writes no page back, and its READ
//!    requests keep their pages locked. It detects that, and the announcement is repeated `WithoutLock`.
//!
//! The size is then raised instead, to an unbounded one with the right low 32 bits, and the refresh continues afterward.
//! An append must not see that size, so a writable file needs the kernel's inode lock. In case 1 the truncation holds it.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use logmerge_fs::{InodeNumber, Result, SizeCache, SizeUpdate, SizeUpdateMode};
use tokio::task::JoinHandle;
use tokio::time::{sleep, sleep_until, timeout};

use super::table::{Resize, SizeTable};
use super::{KernelSizes, SHORT_WAITS_PER_LEASE, SizeHandle};
use crate::dispatch::{Context, MountState};
use crate::linux::notifications::{POLL_INTERVAL, drop_pages, run_until_blocked};
use crate::linux::process::identify_sleep;
use crate::own_mount::InodeUse;
use crate::watchdog::hold_inode_lock;

/// A thread that waits this long for a page or an inode lock counts as blocked.
const BLOCKED_THREAD_TIMEOUT: Duration = Duration::from_millis(20);

pub struct KernelSizeCache {
    sizes: Arc<KernelSizes>,
    /// Not upgraded under the client's mutex, where the last reference must not be dropped.
    state: Weak<MountState>,
}

impl KernelSizeCache {
    pub fn new(state: &Arc<MountState>) -> Self {
        Self { sizes: state.sizes.clone(), state: Arc::downgrade(state) }
    }
}

impl SizeCache for KernelSizeCache {
    fn record_size(&self, inode: InodeNumber, size_bytes: Option<u64>) {
        let mut table = self.sizes.lock_table();
        let Some(open_inode) = table.open_inodes.get_mut(&inode) else { return };
        let old_bytes = std::mem::replace(&mut open_inode.true_bytes, size_bytes);
        open_inode.has_shrunk = size_bytes < old_bytes;
        open_inode.needs_lowering &= open_inode.may_be_too_large();
        if let Some((slot_index, size_bytes)) = open_inode.slot_index.zip(size_bytes) {
            self.sizes.watchdog.set_size(slot_index, size_bytes);
        }
        if old_bytes != size_bytes && open_inode.is_refreshing {
            self.sizes.size_updated.notify_waiters();
        }
    }

    fn update_size(&self, inode: InodeNumber, mode: SizeUpdateMode) -> SizeUpdate {
        let mut table = self.sizes.lock_table();
        let Some(size_bytes) = table.get_true_size(inode) else { return Box::pin(async {}) };
        let open_inode = table.get_open_inode(inode);
        open_inode.announcement_count += 1;
        if mode == SizeUpdateMode::WithLock && open_inode.may_be_too_large() {
            open_inode.needs_lowering = true;
            open_inode.first_lowering_time.get_or_insert_with(Instant::now);
        }
        let state =
            (open_inode.needs_lowering && mode != SizeUpdateMode::RaiseOnly).then(|| self.state.clone());
        let is_truncation = mode == SizeUpdateMode::WithLock && open_inode.has_shrunk;
        let raise = self.sizes.start_raise(&mut table, inode, size_bytes);
        Box::pin(async move {
            let _ = raise.await;
            let Some(state) = state.and_then(|state| state.upgrade()) else { return };
            let _handle = state.sizes.add_handle(&mut state.sizes.lock_table(), inode);
            let lowering = async {
                let _ = state.start_lowering(inode).await;
                if is_truncation {
                    state.wait_for_overlapping_write(inode).await;
                }
            };
            tokio::select! {
                () = lowering => {}
                () = state.avoid_wait_cycle(inode, mode) => {}
            }
        })
    }
}

struct InodeLockGuard(SizeHandle);

impl Drop for InodeLockGuard {
    fn drop(&mut self) {
        self.0.sizes.lock_table().get_open_inode(self.0.inode).is_locked_until_lowered = false;
    }
}

impl Context {
    async fn lower_announced_size(&self, inode: InodeNumber) -> Result<()> {
        let sizes = &self.state.sizes;
        let _handle = sizes.add_handle(&mut sizes.lock_table(), inode);
        // The watcher's `open` may not have registered its handle yet.
        let lowering = async { self.lower_size(&self.file_system.open(inode).await?, 0).await };
        lowering
            .await
            .inspect_err(|error| tracing::debug!(%inode, %error, "lowering an announced size failed"))
    }

    /// Called for the request of [`hold_inode_lock`].
    pub async fn hold_lock_until_lowered(&self, inode: InodeNumber) {
        if !self.state.own_threads.contains(self.thread_id()) {
            return;
        }
        let sizes = &self.state.sizes;
        let _guard = InodeLockGuard(sizes.add_handle(&mut sizes.lock_table(), inode));
        let keeps_lock = || {
            let mut table = sizes.lock_table();
            let open_inode = table.get_open_inode(inode);
            open_inode.is_locked_until_lowered = open_inode.needs_lowering;
            sizes.size_updated.notify_waiters();
            open_inode.needs_lowering
        };
        while keeps_lock() && self.lower_announced_size(inode).await.is_ok() {}
    }
}

impl KernelSizes {
    /// If so, attributes must get no TTL, since a cached `stat` could return an unbounded size.
    pub(super) fn has_needed_lowering(&self, inode: InodeNumber) -> bool {
        self.lock_table().open_inodes.get(&inode).is_some_and(|open| open.first_lowering_time.is_some())
    }

    /// Makes a size that is still too large unbounded, as soon as `mode` permits that and no append can see it.
    async fn raise_instead_of_lowering(self: &Arc<Self>, inode: InodeNumber, mode: SizeUpdateMode) {
        let mut raise = None;
        let try_start_raise = |table: &mut SizeTable| {
            let open = table.get_open_inode(inode);
            // Its threads retain the lock while they wait for a READ, which the raise would make wait for the truncation.
            if open.has_running_attempt {
                return false;
            }
            let may_raise = open.running_resize == Some(Resize::Truncation)
                || mode == SizeUpdateMode::WithoutLock
                    && (open.is_locked_until_lowered || open.writable_handle_count == 0);
            if may_raise && open.needs_lowering {
                raise = Some(self.start_unbounded_raise(table, inode));
            }
            may_raise
        };
        self.wait_until(try_start_raise).await;
        futures::future::OptionFuture::from(raise).await;
    }
}

impl MountState {
    pub(super) fn start_lowering(self: &Arc<Self>, inode: InodeNumber) -> JoinHandle<Result<()>> {
        let context = self.create_context();
        tokio::spawn(async move { context.lower_announced_size(inode).await })
    }

    /// Returns only in the two cases in which the announcement must not wait for the refresh.
    async fn avoid_wait_cycle(self: &Arc<Self>, inode: InodeNumber, mode: SizeUpdateMode) {
        let sizes = &self.sizes;
        let Some(start_time) = sizes.lock_table().get_open_inode(inode).first_lowering_time else { return };
        // Lets a thread that has found the cached attributes valid read the size.
        sleep_until((start_time + sizes.lease / SHORT_WAITS_PER_LEASE).into()).await;
        let needs_inode_lock = |table: &mut SizeTable| {
            let open = table.get_open_inode(inode);
            open.writable_handle_count > 0
                && open.running_resize != Some(Resize::Truncation)
                && !open.is_locked_until_lowered
        };
        let lock_failure = async {
            sizes.wait_until(needs_inode_lock).await;
            let _ = timeout(sizes.lease / 4, self.lock_inode_until_failure(inode)).await;
        };
        tokio::select! {
            () = sizes.raise_instead_of_lowering(inode, mode) => {}
            () = lock_failure, if mode == SizeUpdateMode::WithoutLock => {}
        }
    }

    /// Starts a thread in [`hold_inode_lock`]. Returns only if another caller keeps that lock, and so may be waiting for the
    /// announcing node. Later appends then queue behind the thread.
    async fn lock_inode_until_failure(self: &Arc<Self>, inode: InodeNumber) {
        let thread_id = Arc::new(AtomicU32::new(0));
        let published_id = thread_id.clone();
        let hold_lock = move |descriptor: BorrowedFd<'_>| {
            published_id.store(rustix::thread::gettid().as_raw_pid() as u32, Ordering::Release);
            hold_inode_lock(descriptor)
        };
        let detect_blocking = async {
            loop {
                let sleep_id = identify_sleep(thread_id.load(Ordering::Acquire));
                sleep(BLOCKED_THREAD_TIMEOUT).await;
                if sleep_id.is_some() && sleep_id == identify_sleep(thread_id.load(Ordering::Acquire)) {
                    return;
                }
            }
        };
        tokio::select! {
            Err(_) = self.use_kernel_inode(InodeUse { inode, is_refresh: false }, 0, hold_lock) => {}
            () = detect_blocking => {}
        }
    }

    /// Returns when another node's refresh of `inode` may be waiting for a running request of this one.
    pub async fn wait_until_release_is_blocked(&self, inode: InodeNumber) {
        let sizes = &self.sizes;
        // Two allocations on different nodes would block each other's refresh.
        let blocks_refresh = || {
            let table = sizes.lock_table();
            let open_inode = table.open_inodes.get(&inode);
            open_inode
                .is_some_and(|open| open.needs_lowering && open.running_resize == Some(Resize::Allocation))
        };
        loop {
            sleep(POLL_INTERVAL).await;
            if blocks_refresh()
                || self.file_system.has_pending_revocation(inode)
                    && (sizes.caller_retentions.contains_inode(inode) || self.has_blocked_page(inode).await)
            {
                return;
            }
        }
    }

    /// Drops the pages of `inode`, as its pending release does.
    async fn has_blocked_page(&self, inode: InodeNumber) -> bool {
        let (watchdog, (end_sender, end_receiver)) =
            (self.watchdog.clone(), tokio::sync::oneshot::channel::<()>());
        let invalidate = move || {
            drop_pages(watchdog.device().as_fd(), inode, 0, 0);
            drop(end_sender);
        };
        self.sizes.has_filled_pages(inode, 0)
            && !run_until_blocked(invalidate).await
            && timeout(BLOCKED_THREAD_TIMEOUT, end_receiver).await.is_err()
            && self.file_system.has_pending_revocation(inode)
    }
}
