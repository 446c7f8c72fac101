//! The `[settings]` table of the configuration file.

use std::time::Duration;

pub use bytesize::ByteSize;
use logmerge_format::Version;
use serde::{Deserialize, Serialize};

use crate::config::{ConfigError, check_range};

const DEFAULT_LEASE: Duration = Duration::from_secs(10);

/// Chooses the locks that a client requests and releases beyond what it must.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LockPredictorKind {
    #[default]
    Learning,
    None,
    Random,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a client may use its caches without a renewal. Every other timeout derives from it.
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    /// Not in the configuration file. Tests lower it, and the process then refuses later versions as an older build does.
    #[serde(skip)]
    pub max_version: Version,

    /// Longest time that a change stays uncommitted.
    #[serde(with = "humantime_serde")]
    pub commit_interval: Duration,
    /// Uncommitted bytes at which a client commits.
    pub dirty_limit: ByteSize,
    pub item_cache_size: ByteSize,
    pub block_cache_size: ByteSize,
    /// Lock ranges above which a client releases idle ones.
    pub lock_cache_ranges: usize,
    /// Consecutive shared grants on merged keys after which a client requests whole inode groups.
    pub scan_grants: u32,
    /// Not in the configuration file. The other kinds only cost time, and let tests check that no promise depends on a
    /// prediction.
    #[serde(skip)]
    pub lock_predictor: LockPredictorKind,
    /// Unmerged names of a directory above which a view lists only its trees.
    pub view_names: usize,
    /// Largest chunk of file data that is stored in its item.
    pub inline_data_limit: ByteSize,
    /// Bytes written to a log tree at which its client starts a new one.
    pub log_tree_limit: ByteSize,
    /// Most changes that a sync writes as an intent record instead of a commit. Zero disables the intent log.
    pub intent_record_limit: ByteSize,

    /// Uncompressed size of a log tree node.
    pub log_node_size: ByteSize,
    /// Uncompressed size of a main tree leaf.
    pub main_leaf_size: ByteSize,
    /// Uncompressed size of a main tree parent.
    pub main_parent_size: ByteSize,
    /// Removed items and directory times that a parent records for one leaf before the leaf is rewritten.
    pub leaf_delta_edits: usize,

    /// Bytes per second that a store reads to verify its blocks. 0 turns scrubbing off.
    pub scrub_rate: ByteSize,
    /// Time from the end of one scrub of a store to the start of the next.
    #[serde(with = "humantime_serde")]
    pub scrub_interval: Duration,
    /// Bytes per second that a store copies from other stores.
    pub repair_rate: ByteSize,
    /// How long a store is down before its replicas are restored on other stores.
    #[serde(with = "humantime_serde")]
    pub store_failure_timeout: Duration,

    /// Longest time between cuts while log trees hold commits and merging is idle. It doubles while the stores are busy.
    #[serde(with = "humantime_serde")]
    pub merge_interval: Duration,
    /// Input bytes that a worker holds at once.
    pub merge_window_size: ByteSize,
    /// Input bytes at which the planner starts another task under the same parent.
    pub merge_task_size: ByteSize,
    /// Whether each mount also runs a low-priority merge worker.
    pub mount_worker: bool,

    /// Finalized, unmerged trees at which admission slows commits.
    pub backlog_soft_trees: u64,
    /// Finalized, unmerged trees at which admission stops new changes.
    pub backlog_hard_trees: u64,
    pub backlog_soft_bytes: ByteSize,
    pub backlog_hard_bytes: ByteSize,
    /// Log index size at which admission stops new changes. It slows them from half of this size.
    pub log_index_limit: ByteSize,

    /// A server takes a checkpoint when its Raft log has grown by this size and by half of the last checkpoint's.
    pub raft_log_size: ByteSize,
    /// Lock messages per second on one server above which the leader splits and moves shards to even out their load.
    pub rebalance_message_rate: u64,
    /// Clients from which the locks leave the leader, and sessions may be relayed.
    pub direct_session_limit: usize,
    /// Whether the followers pass sessions on to the leader in batches, which saves the leader packets and CPU.
    pub relay_sessions: bool,
    /// Commits, lease renewals and other requests per second from which sessions are relayed.
    pub relay_request_rate: u64,
    /// The leader's threads for relayed sessions, rounded up to a multiple of the number of followers. Each serves one
    /// connection from a follower.
    pub session_threads: usize,
    /// Connections that one server forwards for clients that cannot reach another server.
    pub tunnel_limit: usize,
    /// Least time between two packets in one direction between a relay and the leader.
    #[serde(with = "humantime_serde")]
    pub relay_packet_interval: Duration,
    /// Least time between two Raft entries from `direct_session_limit` clients on.
    #[serde(with = "humantime_serde")]
    pub raft_entry_interval: Duration,

    /// Added to each connection's round trip. Zero by default, since it only costs time: set it to measure on one host
    /// the latency of separate machines (journal/emulated-delays.md).
    #[serde(with = "humantime_serde")]
    pub emulated_round_trip: Duration,
    /// Added to each `fdatasync` of a server or store, for the same purpose.
    #[serde(with = "humantime_serde")]
    pub emulated_sync_delay: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            lease: DEFAULT_LEASE,
            max_version: Version::LATEST,

            commit_interval: Duration::from_secs(2),
            dirty_limit: ByteSize::mib(32),
            item_cache_size: ByteSize::mib(96),
            block_cache_size: ByteSize::mib(64),
            lock_cache_ranges: 16_384,
            scan_grants: 24,
            lock_predictor: LockPredictorKind::default(),
            view_names: 4096,
            inline_data_limit: ByteSize::kib(4),
            log_tree_limit: ByteSize::mib(64),
            intent_record_limit: ByteSize::kib(96),

            log_node_size: ByteSize::kib(4),
            main_leaf_size: ByteSize::kib(32),
            main_parent_size: ByteSize::kib(16),
            leaf_delta_edits: 21,

            scrub_rate: ByteSize::mib(8),
            scrub_interval: Duration::from_secs(24 * 3600),
            repair_rate: ByteSize::mib(128),
            store_failure_timeout: Duration::from_secs(600),

            merge_interval: Duration::from_secs(10),
            merge_window_size: ByteSize::mib(8),
            merge_task_size: ByteSize::mib(8),
            mount_worker: true,

            backlog_soft_trees: 6_000,
            backlog_hard_trees: 12_000,
            backlog_soft_bytes: ByteSize::gib(32),
            backlog_hard_bytes: ByteSize::gib(64),
            log_index_limit: ByteSize::gib(4),

            raft_log_size: ByteSize::mib(64),
            rebalance_message_rate: 2000,
            direct_session_limit: 128,
            relay_sessions: true,
            relay_request_rate: 15_000,
            session_threads: 6,
            tunnel_limit: 8192,
            relay_packet_interval: Duration::from_millis(1),
            raft_entry_interval: Duration::from_millis(2),

            emulated_round_trip: Duration::ZERO,
            emulated_sync_delay: Duration::ZERO,
        }
    }
}

impl Settings {
    /// The duration from which retry and poll intervals derive: the lease, but at most its default.
    pub fn get_retry_base(&self) -> Duration {
        self.lease.min(DEFAULT_LEASE)
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        let (millis, hour) = (Duration::from_millis, Duration::from_secs(3600));
        let (kib, gib) = (ByteSize::kib, ByteSize::gib);
        macro_rules! check_ranges {
            ($($field:ident: $range:expr,)*) => { $(check_range(stringify!($field), self.$field, $range)?;)* };
        }
        check_ranges! {
            lease: millis(500)..=hour,
            commit_interval: millis(1)..=hour,
            dirty_limit: kib(4)..=gib(1),
            item_cache_size: kib(4)..=gib(1024),
            block_cache_size: kib(0)..=gib(1024),
            inline_data_limit: kib(0)..=kib(32),
            log_tree_limit: kib(1)..=gib(16),
            intent_record_limit: kib(0)..=kib(96),
            log_node_size: ByteSize(256)..=kib(64),
            main_leaf_size: ByteSize(256)..=kib(64),
            main_parent_size: ByteSize(256)..=kib(64),
            leaf_delta_edits: 0..=64,
            lock_cache_ranges: 16..=1 << 24,
            scan_grants: 1..=1_000_000_000,
            view_names: 1..=4096,
            scrub_rate: kib(0)..=gib(64),
            scrub_interval: millis(10)..=365 * 24 * hour,
            repair_rate: kib(64)..=gib(64),
            store_failure_timeout: millis(500)..=365 * 24 * hour,
            merge_interval: millis(10)..=24 * hour,
            merge_window_size: kib(1)..=gib(16),
            merge_task_size: kib(1)..=gib(16),
            backlog_hard_trees: 1..=1_000_000,
            backlog_soft_trees: 0..=self.backlog_hard_trees,
            backlog_hard_bytes: kib(64)..=ByteSize::pib(1),
            backlog_soft_bytes: kib(0)..=self.backlog_hard_bytes,
            log_index_limit: kib(64)..=gib(1024),
            raft_log_size: kib(1)..=gib(16),
            session_threads: 1..=64,
            tunnel_limit: 0..=1_000_000,
            relay_packet_interval: millis(0)..=millis(20),
            raft_entry_interval: millis(0)..=millis(20),
            emulated_round_trip: millis(0)..=millis(100),
            emulated_sync_delay: millis(0)..=millis(100),
        }
        Ok(())
    }
}
