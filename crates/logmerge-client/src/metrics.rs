//! The client's counters.

use logmerge_runtime::{Counter, Gauge, Metrics};

#[derive(Clone)]
pub(crate) struct ClientMetrics {
    pub exclusive_calls: Counter,
    pub lock_requests: Counter,
    pub revocations: Counter,
    pub early_releases: Counter,
    pub unpublished_releases: Counter,
    pub writer_probes: Counter,
    pub transferred_items: Counter,
    pub view_requests: Counter,
    pub reported_uses: Gauge,
    pub move_requests: Counter,
    pub inode_changes: Counter,
    pub lookups: Counter,
    pub lookup_log_trees: Counter,
    pub name_readaheads: Counter,
    pub scans: Counter,
    pub detached_listings: Counter,
    pub commits: Counter,
    pub pipelined_commits: Counter,
    pub committed_items: Counter,
    pub commit_retries: Counter,
    pub intent_records: Counter,
    pub intent_bytes: Counter,
    pub intent_failures: Counter,
    pub streams: Counter,
    pub shard_streams: Counter,
    pub pinned_lock_requests: Counter,
    pub fences: Counter,
    unclean_replays: Counter,
    replayed_operations: Counter,
    dropped_operations: Counter,
}

impl ClientMetrics {
    pub fn register(metrics: &Metrics) -> Self {
        let register = |name, help| metrics.register_metric::<Counter>(name, help);
        Self {
            exclusive_calls: register(
                "client_exclusive_calls",
                "Attempts of operations during which no other operation could run",
            ),
            lock_requests: register("client_lock_requests", "Lock requests sent"),
            revocations: register("client_revocations", "Lock revocations received"),
            early_releases: register(
                "client_early_releases",
                "Lock ranges released before the outcome of their commit",
            ),
            unpublished_releases: register(
                "client_unpublished_releases",
                "Lock ranges released to readers after an intent record, before their commit",
            ),
            writer_probes: register(
                "client_writer_probes",
                "Queries whether this client is writing a directory",
            ),
            transferred_items: register("client_transferred_items", "Items received in grants"),
            view_requests: register("client_view_requests", "Views requested apart from grants"),
            reported_uses: metrics
                .register_metric("client_reported_uses", "Directories whose moves wait for this client"),
            move_requests: register(
                "client_move_requests",
                "Other clients' directory moves that needed acceptance",
            ),
            inode_changes: register(
                "client_inode_changes",
                "Other clients' moves and owner changes received",
            ),
            lookups: register("client_lookups", "Item lookups that missed the item cache"),
            lookup_log_trees: register("client_lookup_log_trees", "Log trees read by item lookups"),
            name_readaheads: register(
                "client_name_readaheads",
                "Names whose main tree nodes were read ahead during their lock request",
            ),
            scans: register("client_scans", "Range scans that missed the item cache"),
            detached_listings: register(
                "client_snapshot_scans",
                "Listings read from many log trees without pinning their lock",
            ),
            commits: register("client_commits", "Transactions committed"),
            pipelined_commits: register(
                "client_pipelined_commits",
                "Commits started before the outcome of the previous one",
            ),
            committed_items: register("client_committed_items", "Items committed, delete markers included"),
            commit_retries: register("client_commit_retries", "Commit attempts that failed or were refused"),
            intent_records: register("client_intent_records", "Intent records that all their stores have"),
            intent_bytes: register(
                "client_intent_bytes",
                "Bytes of intent records sent to each of their stores",
            ),
            intent_failures: register(
                "client_intent_failures",
                "Intent records that failed or were slower than a commit",
            ),
            streams: register("client_streams", "Session streams opened"),
            shard_streams: register("client_shard_streams", "Streams opened to lock shards"),
            pinned_lock_requests: register(
                "client_pinned_lock_requests",
                "Lock requests that pinned locks of one shard while waiting for another",
            ),
            fences: register("client_fences", "Times that the client was fenced"),
            unclean_replays: register(
                "client_unclean_replays",
                "Fences after which an operation was dropped or an answer had changed",
            ),
            replayed_operations: register("client_replayed_operations", "Changes repeated after a fence"),
            dropped_operations: register("client_dropped_operations", "Changes lost in a fence"),
        }
    }

    pub fn record_replay(&self, report: &crate::ReplayReport) {
        self.unclean_replays.inc_by(u64::from(!report.is_clean));
        self.replayed_operations.inc_by(report.replayed_count as u64);
        self.dropped_operations.inc_by(report.dropped_operations.len() as u64);
    }
}
