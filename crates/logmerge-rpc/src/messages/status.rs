//! The cluster status, which `logmerge status --json` prints. Bytes count one replica.

use std::collections::BTreeSet;

use logmerge_format::{ClientId, FieldSince, InodeNumber, StoreId};
use serde::{Deserialize, Serialize};

use super::{OutdatedFile, RefusalReason, ServerCondition, ServerId, ShardLoad, StoreMembership};

pub const MAX_CONTENDED_DIRECTORIES: usize = 10;
pub const MAX_BLOCKING_CLIENTS: usize = 10;
pub const MAX_SILENT_CLIENTS: usize = 10;
pub const MAX_STORE_PARTITIONS: usize = 10;
pub const MAX_CLIENT_REFUSALS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Every server, shard server and store is up and has caught up, no client is overdue, and no intent log is pending.
    /// `logmerge status` also clears it for [`SilentClients::recent_count`].
    pub healthy: bool,
    /// A server index.
    pub leader: Option<u32>,
    /// The servers have restarted, and serve no client until more stores have confirmed that their log is current.
    pub waiting_for_stores: bool,
    /// After an upgrade, the stores' blocks are being compared with their references.
    pub verifying_blocks: bool,
    /// The leader's `lease` setting.
    pub lease_seconds: f64,
    /// How far the latest file time is ahead of the leader's clock.
    pub file_time_lead_seconds: u64,
    /// The number of registered clients.
    pub clients: u64,
    pub blocking_clients: Vec<BlockingClient>,
    pub refusals: Vec<ClientRefusal>,
    pub backlog: BacklogStatus,
    pub main_tree: MainTreeStatus,
    pub space: SpaceStatus,
    pub merge: MergeStatus,
    /// Commits applied since `format`.
    pub commit_count: u64,
    /// Credit requests that this leader delayed or refused because of the backlog.
    pub throttled_count: u64,
    pub ledger_version: u64,
    pub placement_groups: u64,
    /// The widest failure that leaves a majority of every placement group, if all stores are up.
    pub tolerated_failure: Option<FailureScope>,
    /// Placement groups with a replica that is moving to another store.
    pub moving_groups: u64,
    /// Placement groups in which no majority of the stores is up and accepts writes.
    pub unwritable_groups: u64,
    /// Placement groups with two replicas on one host or in one failure domain, although another store could separate them.
    pub colocated_groups: u64,
    /// The time of the last rollback by `logmerge recover`, in seconds since 1970.
    pub last_rollback_time: Option<u64>,
    pub servers: Vec<ServerStatus>,
    pub shard_servers: Vec<ShardServerStatus>,
    pub unreachable_hosts: Vec<UnreachableHost>,
    pub stores: Vec<StoreStatus>,
    /// The stores that record the position of each commit. While they are being replaced, the old and the new ones.
    pub witnesses: BTreeSet<StoreId>,
    /// Commits wait, because neither most witnesses nor half of the stores are up and accept writes.
    pub waiting_for_witnesses: bool,
    pub store_partitions: Vec<StorePartition>,
    pub refused_peers: Vec<RefusedPeer>,
    /// The number of nodes whose configuration files have outdated addresses of servers.
    #[serde(with = "FieldSince::<5>")]
    pub outdated_file_count: u64,
    #[serde(with = "FieldSince::<5>")]
    pub outdated_files: Vec<OutdatedFile>,
    #[serde(with = "FieldSince::<5>")]
    pub pending_intent_logs: Vec<super::PendingIntentLog>,
    #[serde(with = "FieldSince::<5>")]
    pub silent_clients: SilentClients,
    /// With four or more stores, each pair whose failure would stop commits.
    #[serde(with = "FieldSince::<6>")]
    pub critical_store_pairs: Vec<[StoreId; 2]>,
}

/// The stores that fail together, from the fewest to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureScope {
    Store,
    Host,
    FailureDomain,
}

/// A uid that can change nothing through one client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientRefusal {
    pub client_id: ClientId,
    pub client_name: String,
    pub uid: u32,
    pub reason: RefusalReason,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BacklogStatus {
    /// Finalized and unmerged trees.
    pub trees: u64,
    pub bytes: u64,
    pub active_trees: u64,
    pub active_bytes: u64,
    pub index_bytes: u64,
    /// Age of the oldest unmerged commit.
    pub oldest_commit_seconds: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MainTreeStatus {
    pub items: u64,
    pub bytes: u64,
    pub height: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpaceStatus {
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    /// Capacity less the used bytes and the reserves.
    pub available_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MergeStatus {
    pub paused: bool,
    pub last_cut_number: u64,
    /// Every cut up to this number is merged and retired.
    pub retired_cut_number: u64,
    pub progress: MergeProgress,
    /// Why the current round was last interrupted.
    pub last_error: Option<String>,
    /// Lost tree nodes that were discarded, and that merging has yet to remove.
    pub discarded_nodes: u64,
    /// A discard has yet to fence the clients.
    pub needs_discard_fence: bool,
}

/// The current round, and totals since `format` of the attempts whose results were used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MergeProgress {
    pub round: Option<RoundProgress>,
    pub retired_rounds: u64,
    pub tasks: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundProgress {
    /// The round merges every cut up to this number.
    pub cut_number: u64,
    pub planned_tasks: u64,
    pub spliced_tasks: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub index: u32,
    pub address: String,
    pub up: bool,
    pub caught_up: bool,
    /// Its answers or its applied state are far later than those of the other servers.
    pub slow: bool,
    pub load: ShardLoad,
    /// Set by `logmerge status` if the node is not up but refuses its connection, as one of another release does.
    pub refusal: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardServerStatus {
    pub id: ServerId,
    pub address: String,
    pub condition: ServerCondition,
    /// The server from which it gets the Raft log.
    pub source: Option<ServerId>,
    /// How long after the leader it confirmed having applied a command, in the latest probe.
    pub delay_seconds: f64,
    pub load: ShardLoad,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreStatus {
    pub index: StoreId,
    pub address: String,
    /// As configured, or else the host.
    pub failure_domain: String,
    pub up: bool,
    /// The time since its last report, or since the start of the leader's term.
    pub silent_seconds: f64,
    pub caught_up: bool,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    pub reconciled_version: u64,
    pub freed_version: u64,
    /// Live blocks that neither this store nor any other replica has intact.
    pub lost_blocks: u64,
    pub membership: StoreMembership,
    /// The placement groups whose writes it receives.
    pub groups: u64,
    /// The placement groups that it keeps until their other stores have caught up.
    pub leaving_groups: u64,
    /// Live blocks that it has yet to fetch.
    pub missing_blocks: u64,
    /// Set if a write has failed or hung within the last lease.
    pub write_error: Option<String>,
    /// For over a lease it has been copying new blocks from its peers, because their writers did not deliver them.
    pub misses_writes: bool,
    /// It reports to the leader, but the leader cannot connect to it.
    pub unreachable: bool,
    /// It has found a block corrupt or unreadable, and has not repaired it yet.
    pub has_corrupt_blocks: bool,
    /// Its disk hangs, so it keeps dead blocks. As for a store that is down, they do not count as used space.
    pub cannot_free_blocks: bool,
    /// Set by `logmerge status` if the node is not up but refuses its connection, as one of another release does.
    pub refusal: Option<String>,
}

impl StoreStatus {
    /// Whether no placement group needs the store.
    pub fn is_drained(&self) -> bool {
        self.membership != StoreMembership::Active && self.groups + self.leaving_groups == 0
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientStatus {
    pub id: ClientId,
    pub name: String,
    /// Time since the last renewal.
    pub lease_age_seconds: f64,
}

/// A client whose answer other clients are waiting for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlockingClient {
    pub id: ClientId,
    pub name: String,
    /// Since the request, or since the last extension of its deadline.
    pub waited_seconds: f64,
    /// It has missed the deadline, so it gets no lease renewal until it answers.
    pub overdue: bool,
}

/// The clients whose leases have expired, and that have neither rejoined nor been evicted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SilentClients {
    pub count: u64,
    /// Those that have been silent for less than 18 leases, after which a client counts as gone.
    pub recent_count: u64,
    /// The shortest silence is first.
    pub latest: Vec<SilentClient>,
    /// The oldest client that was fenced at any time, and has neither finished its replay nor been given up.
    #[serde(with = "FieldSince::<6>")]
    pub pending_replay: Option<super::MissingClient>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SilentClient {
    pub id: ClientId,
    pub name: String,
    /// The time since its last renewal, or since the start of the leader's term.
    pub silent_seconds: f64,
    pub fenced: bool,
}

/// A follower or shard server that gets no lock shards, because a client could not reach it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnreachableHost {
    pub server_id: ServerId,
    pub address: String,
    pub client_id: ClientId,
    /// Empty if the client is no longer registered.
    pub client_name: String,
}

/// A client that cannot reach a store which the leader reaches.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StorePartition {
    pub store_index: StoreId,
    pub client_id: ClientId,
    pub client_name: String,
}

/// A directory that several clients are writing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ContendedDirectory {
    pub inode: InodeNumber,
    /// Changes of writer since the directory last had a single one.
    pub writer_changes: u64,
    pub last_writer: ClientId,
}

/// A node with valid credentials whose connection the leader has recently refused.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RefusedPeer {
    pub role: crate::Role,
    pub host: String,
    pub reason: String,
}
