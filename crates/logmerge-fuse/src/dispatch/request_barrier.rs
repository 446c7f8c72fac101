//! Waits until every request that the kernel has queued so far has been started.
//!
//! The kernel's queue is FIFO, but a thread that has read a request may be preempted before it starts it. So this
//! process sends one STATFS for each FUSE thread, and a thread that reads one blocks until all have been read. Each
//! thread has then returned from every earlier request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_runtime::HashSet;
use parking_lot::{Condvar, Mutex};

use crate::dispatch::MountState;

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

impl MountState {
    pub async fn wait_for_queued_requests(self: &Arc<Self>) {
        let thread_count = self.options.thread_count.expect("mount sets thread_count");
        *self.request_barrier.round.lock() = Round { unread_count: thread_count, ..Round::default() };
        let calls = (0..thread_count).map(|_| {
            self.clone().run_own_thread(|state, caller_id| {
                state.request_barrier.round.lock().caller_ids.insert(caller_id);
                let is_unread = || state.request_barrier.round.lock().caller_ids.contains(&caller_id);
                let mut paths = state.list_start_paths(0);
                while is_unread()
                    && let Some((path, _)) = paths.next()
                {
                    let _ = rustix::fs::statfs(path);
                }
                // The request is not sent if no path reaches the mount.
                state.request_barrier.block_thread(caller_id, Duration::ZERO);
                Ok(())
            })
        });
        futures::future::join_all(calls.map(|call| self.runtime.spawn(call))).await;
    }
}

impl RequestBarrier {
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
