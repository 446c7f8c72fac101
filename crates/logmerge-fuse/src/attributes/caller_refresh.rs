//! Lets callers refresh the permissions of an inode that no thread of this process can reach.
//!
//! The kernel discards an attribute reply if an invalidation has followed the start of its request, and each request for an ACL
//! causes one. A path walk sends a LOOKUP and then a GETATTR. So invalidations wait from a thread's first reply until it has
//! applied its second.

use std::time::{Duration, Instant};

use logmerge_runtime::HashMap;
use parking_lot::Mutex;

use crate::directories::moved_directories::insert_transient;

/// The second request starts after the first reply, so no invalidation overlaps it.
const APPLIED_REPLY_COUNT: u32 = 2;

#[derive(Default)]
struct State {
    /// Each thread's number of replies since the last invalidation, and the time of the last one.
    replies: HashMap<u32, (u32, Instant)>,
    is_finished: bool,
}

impl State {
    /// A thread's request shows that it has applied its earlier replies. Returns their number.
    fn remove_thread(&mut self, thread_id: u32) -> u32 {
        let reply_count = self.replies.remove(&thread_id).map_or(0, |(count, _)| count);
        self.is_finished |= reply_count >= APPLIED_REPLY_COUNT;
        reply_count
    }
}

#[derive(Default)]
pub struct CallerRefresh(Mutex<State>);

impl CallerRefresh {
    /// Call it before each reply with the inode's attributes.
    pub fn record_reply(&self, thread_id: u32) {
        let state = &mut *self.0.lock();
        let reply_count = state.remove_thread(thread_id) + 1;
        if !state.is_finished {
            insert_transient(&mut state.replies, thread_id, (reply_count, Instant::now()));
        }
    }

    /// Whether a request of the thread may invalidate the inode now. Another thread counts for `timeout` after its last reply.
    pub fn may_invalidate(&self, thread_id: u32, timeout: Duration) -> bool {
        let state = &mut *self.0.lock();
        state.remove_thread(thread_id);
        state.is_finished || state.replies.values().all(|(_, time)| time.elapsed() >= timeout)
    }

    pub fn record_invalidation(&self) {
        self.0.lock().replies.clear();
    }
}
