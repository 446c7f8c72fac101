//! A shard host's metrics. The histograms show where the time of a lock's transfer goes.

use logmerge_runtime::{Counter, DurationHistogram, Gauge, Metrics};
use tokio::time::Instant;

pub(super) struct ShardMetrics {
    pub message_count: Counter,
    pub grant_count: Counter,
    pub revocation_count: Counter,
    pub range_count: Gauge,
    pub waiter_count: Gauge,
    pub busy_nanos: Counter,
    pub view_nanos: Counter,
    pub forwarded_view_count: Counter,
    pub grant_seconds: DurationHistogram,
    pub revocation_seconds: DurationHistogram,
    pub log_wait_nanos: Counter,
    pub map_change_count: Counter,
    pub handover_count: Counter,
    pub partial_recovery_count: Counter,
}

impl ShardMetrics {
    pub fn register(metrics: &Metrics) -> Self {
        Self {
            message_count: metrics.register_metric("session_messages", "Messages received from clients"),
            grant_count: metrics.register_metric("lock_grants", "Lock requests granted"),
            revocation_count: metrics.register_metric("lock_revocations", "Lock revocations sent"),
            range_count: metrics.register_metric("lock_ranges", "Key ranges that clients hold"),
            waiter_count: metrics.register_metric("lock_waiters", "Lock requests that are waiting"),
            busy_nanos: metrics.register_metric(
                "lock_busy_nanoseconds",
                "Time that all threads together spent on lock messages",
            ),
            view_nanos: metrics.register_metric(
                "lock_view_nanoseconds",
                "Time that all grants together waited for their views",
            ),
            forwarded_view_count: metrics
                .register_metric("lock_forwarded_views", "Views that the leader built for this shard server"),
            grant_seconds: metrics
                .register_histogram("lock_grant_seconds", "Time from a lock request to its grant, sampled"),
            revocation_seconds: metrics.register_histogram(
                "lock_revocation_seconds",
                "Time from a revocation to its release, sampled",
            ),
            log_wait_nanos: metrics.register_metric(
                "lock_log_wait_nanoseconds",
                "Time that all lock messages together waited for this server to apply the Raft log",
            ),
            map_change_count: metrics
                .register_metric("shard_map_changes", "Shard maps that this server has written as leader"),
            handover_count: metrics.register_metric(
                "shard_handovers",
                "New shards that got the locks of silent clients from their predecessors",
            ),
            partial_recovery_count: metrics.register_metric(
                "shard_partial_recoveries",
                "New shards that started to grant locks without every client's report",
            ),
        }
    }
}

/// Times one of a stream's outstanding requests at a time.
#[derive(Default)]
pub(super) struct LatencySampler(Option<(u64, Instant)>);

impl LatencySampler {
    pub fn record_request(&mut self, request_id: u64) {
        self.0.get_or_insert_with(|| (request_id, Instant::now()));
    }

    pub fn record_answer(&mut self, request_id: u64, histogram: &DurationHistogram) {
        if let Some((_, start_time)) = self.0.take_if(|sample| sample.0 == request_id) {
            histogram.record_duration(start_time.elapsed());
        }
    }
}
