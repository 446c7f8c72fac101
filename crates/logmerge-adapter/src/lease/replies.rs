//! The replies that the kernel may have yet to apply. It does so when their thread next runs, and starts a TTL only then.

use std::sync::{Arc, Weak};
use std::time::Duration;

use logmerge_runtime::HashMap;

use crate::port::{Port, Progress};
use crate::sharded::Sharded;

/// Must be dropped after the reply has been written.
pub struct TtlGrant(Arc<u32>);

/// Has the id of the thread that received the reply.
#[derive(Clone, Default)]
pub struct TrackedReply(Weak<u32>);

impl TtlGrant {
    pub(super) fn track_reply(&self) -> TrackedReply {
        TrackedReply(Arc::downgrade(&self.0))
    }
}

impl TrackedReply {
    pub fn is_unconfirmed(&self) -> bool {
        self.0.strong_count() > 0
    }
}

/// The last reply to each thread, while a record refers to it (I12).
#[derive(Default)]
pub(super) struct UnconfirmedReplies(Sharded<HashMap<u32, Arc<u32>>>);

impl UnconfirmedReplies {
    pub fn start_reply(&self, thread_id: u32) -> TtlGrant {
        TtlGrant(self.0.lock_shard(thread_id).entry(thread_id).or_insert_with(|| Arc::new(thread_id)).clone())
    }

    pub fn confirm_reply(&self, thread_id: u32) {
        self.0.lock_shard(thread_id).remove(&thread_id);
    }

    pub fn remove_untracked_replies(&self) {
        for mut shard in self.0.iter_shards() {
            shard.retain(|_, reply| Arc::get_mut(reply).is_none());
        }
    }

    /// Probes the thread at each `interval`. There is no timeout.
    pub async fn wait_for_confirmation(&self, reply: &TrackedReply, port: &dyn Port, interval: Duration) {
        let Some(thread_id) = reply.0.upgrade().map(|thread_id| *thread_id) else { return };
        // Until its grant is dropped, the thread may be asleep in the request.
        while reply.0.strong_count() > 1 {
            tokio::time::sleep(interval).await;
        }
        port.wait_for_progress(thread_id, Progress::AppliedReply, interval, &|| reply.is_unconfirmed()).await;
        let mut shard = self.0.lock_shard(thread_id);
        if shard.get(&thread_id).is_some_and(|last| Arc::as_ptr(last) == reply.0.as_ptr()) {
            shard.remove(&thread_id);
        }
    }
}
