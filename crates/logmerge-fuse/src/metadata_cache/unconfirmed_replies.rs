//! The replies with a TTL that the kernel may not have applied yet.

use std::sync::Arc;
use std::time::Duration;

use fuser::RequestId;
use logmerge_fs::{CachePermit, PermitExpiry};
use logmerge_runtime::HashMap;
use rustix::time::{ClockId, clock_getres, clock_gettime};
use smallvec::SmallVec;

use crate::linux::process::ProgressProbe;
use crate::sharded::Sharded;

/// The kernel rounds a TTL up to ticks and includes the last one, and the coarse clock may lag by one.
const TTL_MARGIN_TICKS: u32 = 3;

/// The clock that advances together with the kernel's tick count, in which it measures TTLs.
pub fn read_coarse_clock() -> Duration {
    clock_gettime(ClockId::MonotonicCoarse).try_into().expect("a monotonic clock is not negative")
}

struct UnconfirmedReply {
    request_id: RequestId,
    /// Each permit with its longest TTL.
    permits: SmallVec<[(PermitExpiry, Duration); 1]>,
    send_time: Option<Duration>,
    /// Absent while it is in use.
    probe: Option<ProgressProbe>,
}

pub struct UnconfirmedReplies {
    /// A thread has one synchronous request at a time, and `probe_threads` removes those that have exited (I12).
    by_thread: Sharded<HashMap<u32, UnconfirmedReply>>,
    ttl_margin: Duration,
}

impl UnconfirmedReplies {
    pub fn new() -> Self {
        let tick =
            Duration::try_from(clock_getres(ClockId::MonotonicCoarse)).expect("a tick is not negative");
        Self { by_thread: Sharded::default(), ttl_margin: tick * TTL_MARGIN_TICKS }
    }

    /// Calls `send`, which writes a reply with the TTLs of `permits`.
    pub fn track_reply(
        &self,
        thread_id: u32,
        request_id: RequestId,
        permits: impl Iterator<Item = CachePermit>,
        send: impl FnOnce(),
    ) {
        let use_permit = |permit: CachePermit| {
            let ttl = permit.ttls().attributes.max(permit.ttls().name);
            Some((permit.into_expiry()?, ttl))
        };
        let (permits, probe) =
            (permits.filter_map(use_permit).collect(), Some(ProgressProbe::new(thread_id)));
        let reply = UnconfirmedReply { request_id, permits, send_time: None, probe };
        self.start_ttls(self.by_thread.lock_shard(thread_id).insert(thread_id, reply));
        send();
        // Another FUSE thread may already be answering the caller's next request.
        if let Some(reply) = self.by_thread.lock_shard(thread_id).get_mut(&thread_id)
            && reply.request_id == request_id
        {
            reply.send_time = Some(read_coarse_clock());
        }
    }

    /// Records that the kernel has applied the thread's last reply.
    pub fn confirm_reply(&self, thread_id: u32) {
        let reply = self.by_thread.lock_shard(thread_id).remove(&thread_id);
        self.start_ttls(reply);
    }

    fn start_ttls(&self, reply: Option<UnconfirmedReply>) {
        let Some(reply) = reply else { return };
        let start_time = read_coarse_clock() + self.ttl_margin;
        reply.permits.iter().for_each(|(expiry, ttl)| expiry.set(start_time + *ttl));
    }

    /// Confirms the sent replies whose threads have run since. `predicate` selects them by their send time and one of their permits.
    pub async fn probe_threads(self: &Arc<Self>, predicate: impl Fn(Duration, &PermitExpiry) -> bool) {
        let mut probes = Vec::new();
        for mut shard in self.by_thread.iter_shards() {
            let replies = shard.values_mut().filter(|reply| {
                reply
                    .send_time
                    .is_some_and(|time| reply.permits.iter().any(|(permit, _)| predicate(time, permit)))
            });
            probes.extend(replies.filter_map(|reply| Some((reply.request_id, reply.probe.take()?))));
        }
        if !probes.is_empty() {
            let replies = self.clone();
            let run_probes = move || probes.into_iter().for_each(|(id, probe)| replies.run_probe(id, probe));
            let _ = tokio::task::spawn_blocking(run_probes).await;
        }
    }

    fn run_probe(&self, request_id: RequestId, mut probe: ProgressProbe) {
        let (has_progressed, thread_id) = (probe.has_progressed(), probe.thread_id);
        let mut shard = self.by_thread.lock_shard(thread_id);
        match shard.get_mut(&thread_id).filter(|reply| reply.request_id == request_id) {
            Some(_) if has_progressed => self.start_ttls(shard.remove(&thread_id)),
            Some(reply) => reply.probe = Some(probe),
            None => {}
        }
    }
}
