//! Waits until every request that the kernel has queued so far has been started.
//!
//! The kernel's queue is FIFO, but a thread that has read a request may be preempted before it starts it. So this
//! process sends one STATFS for each FUSE thread, and a thread that reads one blocks until all have been read. Each
//! thread has then returned from every earlier request.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_runtime::HashSet;
use parking_lot::{Condvar, Mutex};
use tokio::task::JoinSet;

use crate::own_mount::run_without_descriptors;

#[derive(Default)]
struct Round {
    caller_ids: HashSet<u32>,
    unread_count: usize,
}

/// Used by one task at a time.
#[derive(Default)]
pub struct RequestBarrier {
    round: Mutex<Round>,
    all_read: Condvar,
}

impl RequestBarrier {
    pub async fn wait_for_queued_requests(self: &Arc<Self>, mount_point: &Path, thread_count: usize) {
        *self.round.lock() = Round { unread_count: thread_count, ..Round::default() };
        let calls = (0..thread_count).map(|_| {
            let (barrier, mount_point) = (self.clone(), mount_point.to_owned());
            run_without_descriptors(move || {
                let caller_id = rustix::thread::gettid().as_raw_pid() as u32;
                barrier.round.lock().caller_ids.insert(caller_id);
                let _ = rustix::fs::statfs(mount_point);
                // The request is not sent if the mount is no longer at `mount_point`.
                barrier.block_thread(caller_id, Duration::ZERO);
            })
        });
        JoinSet::from_iter(calls).join_all().await;
    }

    /// Called with each STATFS. Returns whether it belongs to the barrier, in which case the call blocks.
    pub fn block_thread(&self, caller_id: u32, timeout: Duration) -> bool {
        let mut round = self.round.lock();
        if !round.caller_ids.remove(&caller_id) {
            return false;
        }
        round.unread_count -= 1;
        self.all_read.notify_all();
        self.all_read.wait_while_until(&mut round, |round| round.unread_count > 0, Instant::now() + timeout);
        true
    }
}
