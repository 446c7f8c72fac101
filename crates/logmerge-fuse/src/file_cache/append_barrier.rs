//! Keeps an append under a finite `RLIMIT_FSIZE` from reading an unbounded size, for which the kernel would send `SIGXFSZ`.
//!
//! An append reads the size under the inode's kernel lock. A **barrier** is a REMOVEXATTR by a thread of this process, which holds
//! that lock from before the size becomes unbounded until it has been restored. Nothing shows whether an append waits, so the
//! restoration starts at once. A request that has the kernel lock before the barrier restores the size itself.

use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use logmerge_fs::InodeNumber;
use logmerge_runtime::{HashMap, HashSet};
use rustix::fs::{Mode, OFlags};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::change::WaitingChange;
use super::kernel::{KernelAccess, send_lock_request};
use super::state::FileState;
use super::table::CachedFile;
use crate::linux::blocking::spawn_unqueued;
use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::{
    ThreadStatus, identify_sleep, is_exiting, list_all_threads, read_descriptor_field, read_file_size_limit,
};
use crate::own_mount::OwnMount;
use crate::own_mount::mount_paths::list_paths;

/// Each barrier occupies two threads (I12).
static BARRIER_PERMITS: Semaphore = Semaphore::const_new(1024);
const SIGNAL_PROBES_PER_LEASE: u32 = 40;
/// After this time, a barrier is taken to be queued behind a write that waits for a page which the release keeps from being filled.
const BLOCKED_WRITE_DELAY: Duration = Duration::from_millis(100);

/// Sends the reply that releases the inode's kernel lock.
pub type LockReply = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub struct AppendBarrier {
    /// Whether the last search has found an appender with a limit.
    is_needed: bool,
    /// Whether one has opened the file. A search misses a descriptor that is being created or moved.
    has_limited_opener: bool,
    /// Whether a task is waiting to restore the size.
    is_active: bool,
    reply: Option<LockReply>,
}

/// Returns a link to a descriptor with `O_APPEND` for each file that has one in a thread of `thread_ids` with a limit.
fn find_limited_appenders(own_mount: &OwnMount, thread_ids: Vec<u32>) -> HashMap<InodeNumber, PathBuf> {
    let limited_ids = thread_ids.into_iter().filter(|thread_id| read_file_size_limit(*thread_id).is_some());
    let mut process_ids = HashSet::default();
    let mut paths = HashMap::default();
    for thread_id in limited_ids.filter(|id| process_ids.insert(ThreadStatus::read(*id).get_process_id())) {
        for path in list_paths(format!("/proc/{thread_id}/fd").as_ref()) {
            if let Some(inode) = own_mount.identify_own_inode(rustix::fs::CWD, &path)
                && let Some(descriptor) = path.file_name().and_then(|name| name.to_str()?.parse().ok())
                && let Some(flags) = read_descriptor_field(thread_id, descriptor, "flags:")
                && i32::from_str_radix(&flags, 8).is_ok_and(|flags| flags & libc::O_APPEND != 0)
            {
                paths.insert(inode, path);
            }
        }
    }
    paths
}

/// Called when the lease has expired, before the watchdog makes the sizes of `files` unbounded.
pub async fn block_appends_in_outage(kernel: &Arc<KernelAccess>, files: &[CachedFile]) {
    let own_mount = kernel.own_mount.clone();
    let search = spawn_unqueued(move || find_limited_appenders(&own_mount, list_all_threads()));
    let mut paths = search.await.unwrap_or_default();
    files.iter().for_each(|file| file.start_append_barrier(paths.remove(&file.inode)));
}

/// Called before a reply that releases the inode's kernel lock and assigns no size. An append may be queued ahead of the barrier.
pub async fn finish_lock_holder(holder: Option<WaitingChange>) {
    let Some(holder) = holder else { return };
    let is_active = holder.0.append_barrier.lock().is_active;
    if is_active || holder.0.needs_bounded_size() {
        let _request = Box::pin(holder.0.admit_with_true_size(0, None)).await;
        drop(holder);
    }
}

impl CachedFile {
    /// Called before the size is restored for an open with `O_APPEND`.
    pub fn record_appender(&self, opener_id: u32) {
        if read_file_size_limit(opener_id).is_some() {
            self.append_barrier.lock().has_limited_opener = true;
        }
    }

    /// Called during a release, before the size becomes unbounded.
    pub(super) async fn block_appends(&self) {
        if self.lock_state().handles().writable == 0 {
            self.append_barrier.lock().has_limited_opener = false;
            return;
        }
        self.start_append_barrier(self.find_limited_appender().await);
        let is_blocked = |state: &mut FileState| {
            let barrier = self.append_barrier.lock();
            // The sender of such a request has the kernel lock.
            !barrier.is_active
                || barrier.reply.is_some()
                || state.waiting_change_count + state.change_count > 0
        };
        let wait_for_blocked_read = async {
            sleep(BLOCKED_WRITE_DELAY).await;
            // One request is the barrier's own.
            self.wait_until(|state| state.has_had_page_read && state.waiting_request_count > 1).await
        };
        tokio::select! {
            _ = timeout(self.kernel().get_caller_timeout(), self.wait_until(is_blocked)) => {}
            () = wait_for_blocked_read => {}
        }
    }

    /// Whether a WRITE must restore the size before its reply, after which the next append could overtake the barrier.
    pub(super) fn needs_bounded_size(&self) -> bool {
        self.append_barrier.lock().is_needed && self.lock_state().size.value().get_max_bytes() == u64::MAX
    }

    /// Calls `reply` at once, unless the request is to serve as the barrier.
    pub(super) fn answer_lock_request(&self, reply: LockReply) {
        let unused_reply = self.update_state(|_| {
            let mut barrier = self.append_barrier.lock();
            if barrier.is_active { barrier.reply.replace(reply) } else { Some(reply) }
        });
        unused_reply.into_iter().for_each(|reply| reply());
    }

    pub(super) fn unblock_appends(&self) {
        let reply = self.update_state(|_| {
            let mut barrier = self.append_barrier.lock();
            barrier.is_active = false;
            barrier.reply.take()
        });
        reply.into_iter().for_each(|reply| reply());
    }

    async fn find_limited_appender(&self) -> Option<PathBuf> {
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        let file = self.clone();
        let search = move || find_limited_appenders(&file.kernel().own_mount, file.users.list_threads());
        spawn_unqueued(search).await.ok()?.remove(&self.inode)
    }

    /// `path` is from [`find_limited_appenders`].
    fn start_append_barrier(&self, path: Option<PathBuf>) {
        let mut barrier = self.append_barrier.lock();
        barrier.is_needed = path.is_some() || barrier.has_limited_opener;
        if !barrier.is_needed || barrier.is_active || self.kernel().is_closing.load(Ordering::SeqCst) {
            return;
        }
        let Ok(permit) = BARRIER_PERMITS.try_acquire() else { return };
        barrier.is_active = true;
        let file = self.clone();
        tokio::spawn(async move {
            file.run_append_barrier(path).await;
            drop(permit);
        });
    }

    async fn run_append_barrier(&self, path: Option<PathBuf>) {
        let inode = self.inode;
        // Past the lease, only a link in `/proc` leads to the inode without a request.
        let hold_lock = move |own_mount: &OwnMount, _| {
            let descriptor =
                rustix::fs::open(path.ok_or(io::ErrorKind::NotFound)?, OFlags::PATH, Mode::empty())?;
            let is_same_file = own_mount.identify_own_inode(&descriptor, "") == Some(inode);
            is_same_file.then(|| send_lock_request(descriptor.as_fd())).ok_or(io::ErrorKind::NotFound.into())
        };
        let kernel = self.kernel().clone();
        let thread = tokio::spawn(async move {
            if kernel.own_mount.clone().run_own_thread(hold_lock).await.is_err() {
                let _ = kernel.lock_and_unlock_inode(inode).await;
            }
        });
        let is_interrupted = tokio::select! {
            () = self.restore_size_and_unblock() => return,
            _ = thread => false,
            () = self.wait_for_killed_user() => true,
        };
        self.unblock_appends();
        if is_interrupted {
            self.start_append_barrier(self.find_limited_appender().await);
        }
    }

    async fn restore_size_and_unblock(&self) {
        let watchdog = &self.kernel().watchdog;
        loop {
            watchdog.wait_for_lease().await;
            let (phase, request) = (watchdog.get_phase(), self.admit_with_true_size(0, None).await);
            // The next release waits for `request`, and the next run of the watchdog has not started.
            if request.is_err() || phase == watchdog.get_phase() && !watchdog.memory.has_expired() {
                return self.unblock_appends();
            }
            drop(request);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// No signal ends a wait for the inode's kernel lock. Returns when a killed user of the file stays in such a sleep.
    async fn wait_for_killed_user(&self) {
        let mut last_sleeps = Vec::new();
        loop {
            sleep(self.kernel().lease / SIGNAL_PROBES_PER_LEASE).await;
            let file = self.clone();
            let list_sleeps = move || {
                let threads = file.users.list_threads().into_iter();
                let sleeps = threads.filter_map(|thread_id| Some((thread_id, identify_sleep(thread_id)?)));
                Vec::from_iter(sleeps.filter(|(thread_id, _)| is_exiting(*thread_id)))
            };
            let sleeps = spawn_unqueued(list_sleeps).await.unwrap_or_default();
            if self.append_barrier.lock().reply.is_some()
                && sleeps.iter().any(|sleep| last_sleeps.contains(sleep))
            {
                return;
            }
            last_sleeps = sleeps;
        }
    }
}
