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

use super::RequestThreads;
use crate::linux::request_buffer::RequestBuffer;
use crate::own_mount::OwnMount;

#[derive(Default)]
struct Round {
    caller_ids: HashSet<u32>,
    unread_count: usize,
    /// Of the threads that have read a request of this round.
    buffers: Vec<RequestBuffer>,
}

#[derive(Default)]
pub struct RequestBarrier {
    round: Mutex<Round>,
    all_read: Condvar,
    /// Locked for a whole round. Has the start time of the last one.
    last_start_time: tokio::sync::Mutex<Option<Instant>>,
}

impl RequestThreads {
    /// Concurrent callers share the next round. The future must not be dropped, since its round would overlap the next.
    pub async fn wait_for_queued_requests(&self, own_mount: &Arc<OwnMount>) {
        let call_time = Instant::now();
        let mut last_start_time = self.barrier.last_start_time.lock().await;
        if *last_start_time > Some(call_time) {
            return;
        }
        *last_start_time = Some(Instant::now());
        self.run_round(own_mount, None).await;
    }

    /// Returns the buffer of each thread. `root_path` reaches the mount, which is not attached yet.
    pub async fn list_request_buffers(
        &self,
        own_mount: &Arc<OwnMount>,
        root_path: &Path,
    ) -> Vec<RequestBuffer> {
        let _round_guard = self.barrier.last_start_time.lock().await;
        self.run_round(own_mount, Some(root_path)).await;
        std::mem::take(&mut self.barrier.round.lock().buffers)
    }

    async fn run_round(&self, own_mount: &Arc<OwnMount>, root_path: Option<&Path>) {
        let _suspension = self.parked_threads.suspend_parking();
        *self.barrier.round.lock() = Round { unread_count: self.thread_count, ..Round::default() };
        let calls = (0..self.thread_count).map(|_| {
            let (barrier, root_path) = (self.barrier.clone(), root_path.map(Path::to_owned));
            own_mount.clone().run_own_thread(move |own_mount, caller_id| {
                barrier.round.lock().caller_ids.insert(caller_id);
                let is_unread = || barrier.round.lock().caller_ids.contains(&caller_id);
                let mut paths =
                    root_path.into_iter().chain(own_mount.list_start_paths(0).map(|(path, _)| path));
                while is_unread()
                    && let Some(path) = paths.next()
                {
                    let _ = rustix::fs::statfs(path);
                }
                // The request is not sent if no path reaches the mount.
                barrier.block_thread(caller_id, None, Duration::ZERO);
                Ok(())
            })
        });
        futures::future::join_all(calls.map(tokio::spawn)).await;
    }
}

impl RequestBarrier {
    /// Called with each STATFS. Returns whether it belongs to the barrier, in which case the call blocks.
    pub fn block_thread(&self, caller_id: u32, buffer: Option<RequestBuffer>, timeout: Duration) -> bool {
        let mut round = self.round.lock();
        if !round.caller_ids.remove(&caller_id) {
            return false;
        }
        round.unread_count -= 1;
        round.buffers.extend(buffer);
        self.all_read.notify_all();
        self.all_read.wait_while_until(&mut round, |round| round.unread_count > 0, Instant::now() + timeout);
        true
    }
}
