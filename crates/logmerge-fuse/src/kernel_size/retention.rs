//! Keeps other nodes from changing a file's size while a thread of this node is in kernel code that such a change would break.
//!
//! 1. A thread that applies a new size then zeros the last page past that size, whichever page it finds by then. The file
//!    must not grow meanwhile.
//! 2. While a write through the page cache extends the file, the kernel accepts no smaller size. If that write waits for a
//!    page whose READ needs one, neither can finish. The file must not shrink meanwhile. The only earlier request of such a
//!    write is a GETXATTR of its capabilities.
//! 3. The same holds for `fallocate`, which locks the old last page after its reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use fuser::RequestId;
use logmerge_fs::{File, InodeNumber, LockMode, Result, RetainedLock};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{KernelSizes, Resize};
use crate::dispatch::{Context, MountState};
use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::{ProgressProbe, identify_sleep};

/// A client that leaves a revocation unanswered for a whole lease is fenced.
const RETENTION_TIMEOUTS_PER_LEASE: u32 = 2;
/// How long a caller waits for a release before it retains the lock again: 250 ms by default.
const RELEASE_WAITS_PER_LEASE: u32 = 40;

/// Retains a lock until the last clone is dropped, or until the timeout.
#[derive(Clone)]
pub(super) struct Retention {
    _lock: Arc<Mutex<Option<RetainedLock>>>,
    _expiry_task: Arc<AbortOnDropHandle<()>>,
}

/// Lasts until the thread has left its system call, or until the timeout.
struct CallerRetention {
    /// The last request of the system call.
    request_id: RequestId,
    is_answered: bool,
    _lock: RetainedLock,
    probe_task: AbortOnDropHandle<()>,
}

/// An inode and a thread id.
type Caller = (InodeNumber, u32);

/// An entry must not be dropped under the mutex, since that takes the client's.
#[derive(Default)]
pub(super) struct CallerRetentions {
    by_caller: Mutex<BTreeMap<Caller, CallerRetention>>,
    has_entries: AtomicBool,
}

impl CallerRetentions {
    pub fn record_sent_reply(&self, request_id: RequestId) {
        if self.has_entries.load(Ordering::Relaxed) {
            for retention in self.by_caller.lock().values_mut() {
                retention.is_answered |= retention.request_id == request_id;
            }
        }
    }

    pub fn contains_inode(&self, inode: InodeNumber) -> bool {
        self.by_caller.lock().range((inode, 0)..=(inode, u32::MAX)).next().is_some()
    }

    fn get_answered_request(&self, caller: Caller) -> Option<RequestId> {
        Some(self.by_caller.lock().get(&caller).filter(|retention| retention.is_answered)?.request_id)
    }

    fn update_entry(&self, caller: Caller, update: impl FnOnce(&mut CallerRetention)) {
        self.by_caller.lock().entry(caller).and_modify(update);
    }

    /// `predicate` receives the thread id of each entry of `inode`.
    fn remove_if(&self, inode: InodeNumber, predicate: impl Fn(u32, &CallerRetention) -> bool) {
        let mut by_caller = self.by_caller.lock();
        let entries =
            by_caller.extract_if((inode, 0)..=(inode, u32::MAX), |caller, entry| predicate(caller.1, entry));
        let _removed = Vec::from_iter(entries);
        self.has_entries.store(!by_caller.is_empty(), Ordering::Relaxed);
        drop(by_caller);
    }
}

impl KernelSizes {
    /// Called for a request whose sender holds the kernel's lock of `inode`, so that no other caller is changing its size.
    /// That excludes GETXATTR, which a truncation sends before it takes that lock.
    pub fn end_caller_retention(&self, inode: InodeNumber) {
        if self.caller_retentions.has_entries.load(Ordering::Relaxed) {
            self.caller_retentions.remove_if(inode, |_, _| true);
        }
    }
}

impl MountState {
    async fn wait_for_caller(&self, thread_id: u32, inode: InodeNumber) {
        let get_request = || self.sizes.caller_retentions.get_answered_request((inode, thread_id));
        let mut finished_id = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let request_id @ Some(_) = get_request() else { continue };
            let probe = ProgressProbe::for_truncation(thread_id);
            tokio::select! {
                () = probe.wait_while(POLL_INTERVAL, || get_request() == request_id) => {}
                () = self.detect_unrelated_sleep(thread_id, inode) => {}
            }
            // One probe can misread a thread that is about to sleep.
            if std::mem::replace(&mut finished_id, request_id) == request_id && get_request() == request_id {
                return;
            }
        }
    }

    /// Returns when the thread sleeps for something other than a page of `inode`, which may depend on the release. An
    /// invalidation locks every page, so a wait for one cannot outlast it.
    async fn detect_unrelated_sleep(&self, thread_id: u32, inode: InodeNumber) {
        let read_sleep_id = async || spawn_blocking(move || identify_sleep(thread_id)).await.ok().flatten();
        loop {
            sleep(POLL_INTERVAL).await;
            if self.file_system.has_pending_revocation(inode)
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
    pub(super) async fn retain_lock(&self, file: &File) -> Result<Retention> {
        let lock = Arc::new(Mutex::new(Some(file.retain_lock(LockMode::Shared).await?)));
        let (weak_lock, lease) = (Arc::downgrade(&lock), self.state.sizes.lease);
        let expiry_task = tokio::spawn(async move {
            sleep(lease / RETENTION_TIMEOUTS_PER_LEASE).await;
            weak_lock.upgrade().inspect(|lock| *lock.lock() = None);
        });
        Ok(Retention { _lock: lock, _expiry_task: Arc::new(AbortOnDropHandle::new(expiry_task)) })
    }

    /// Locks `file` until the sender of this request has left its system call.
    pub(super) async fn retain_lock_for_caller(&self, file: &File, min_mode: LockMode) -> Result<()> {
        let (sizes, inode) = (&self.state.sizes, file.inode());
        self.add_caller_retention(inode, file.retain_lock(min_mode).await?);
        // While the caller is in its system call, the kernel may not let a refresh undo a raise to an earlier, larger size.
        sizes
            .wait_until(|table| {
                table.open_inodes.get(&inode).is_none_or(|open| open.running_raise_count == 0)
            })
            .await;
        Ok(())
    }

    fn add_caller_retention(&self, inode: InodeNumber, _lock: RetainedLock) {
        let (state, thread_id, request_id) = (self.state.clone(), self.thread_id(), self.request_id);
        let retentions = &self.state.sizes.caller_retentions;
        let mut by_caller = retentions.by_caller.lock();
        let probe_task = AbortOnDropHandle::new(tokio::spawn(async move {
            let max_duration = state.sizes.lease / RETENTION_TIMEOUTS_PER_LEASE;
            let _ = timeout(max_duration, state.wait_for_caller(thread_id, inode)).await;
            state.sizes.caller_retentions.remove_if(inode, |_, retention| {
                retention.probe_task.abort_handle().id() == tokio::task::id()
            });
        }));
        let retention = CallerRetention { request_id, is_answered: false, _lock, probe_task };
        let _previous = by_caller.insert((inode, thread_id), retention);
        retentions.has_entries.store(true, Ordering::Relaxed);
        drop(by_caller);
    }

    /// Called for a GETXATTR of the capabilities of `inode`, which may start a write through the page cache.
    pub async fn prepare_buffered_write(&self, inode: InodeNumber) -> Result<()> {
        self.state.sizes.caller_retentions.remove_if(inode, |thread_id, _| thread_id == self.thread_id());
        let _guard = self.state.sizes.start_write_request(inode);
        // Overlapping retentions would otherwise postpone a release. A truncation starts with this request too.
        let deadline = Instant::now() + self.state.sizes.lease / RELEASE_WAITS_PER_LEASE;
        while self.file_system.has_pending_revocation(inode) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        let Some(file) = self.find_buffered_writer(inode) else { return Ok(()) };
        self.retain_lock_for_caller(&file, LockMode::Exclusive).await?;
        self.restore_size(&file).await?;
        self.state.sizes.wait_for_refresh_threads(inode, Instant::now()).await;
        Ok(())
    }

    /// Runs a FALLOCATE that makes the size of `file` at least `size_bytes`.
    pub async fn extend_file(&self, file: &File, size_bytes: u64) -> Result<()> {
        let (sizes, inode) = (&self.state.sizes, file.inode());
        sizes.end_caller_retention(inode);
        let extension = async {
            if sizes.has_had_reader(inode) {
                Box::pin(self.retain_lock_for_caller(file, LockMode::Exclusive)).await?;
            }
            file.extend_to(size_bytes).await
        };
        sizes.run_resize(inode, Resize::Allocation, extension).await
    }

    /// Runs `write` for a WRITE through the page cache that ends at `end_offset`.
    pub async fn run_buffered_write<F: Future>(
        &self,
        inode: InodeNumber,
        end_offset: u64,
        may_append: bool,
        write: F,
    ) -> F::Output {
        let sizes = &self.state.sizes;
        sizes.caller_retentions.remove_if(inode, |thread_id, _| thread_id != self.thread_id());
        sizes.caller_retentions.update_entry((inode, self.thread_id()), |retention| {
            (retention.request_id, retention.is_answered) = (self.request_id, false);
        });
        sizes.record_fill(self.thread_id(), inode, end_offset);
        // The kernel divides a write at page boundaries, and reads no page past its size. The next part of an append must
        // find the end of the file unchanged.
        let keeps_retention = end_offset.is_multiple_of(rustix::param::page_size() as u64)
            && (may_append || end_offset < sizes.get_max_bytes(inode));
        let output = write.await;
        sizes.caller_retentions.remove_if(inode, |_, _| !keeps_retention);
        output
    }
}
