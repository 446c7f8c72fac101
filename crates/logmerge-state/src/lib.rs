//! The replicated state.
//!
//! 1. `apply` is deterministic and does no I/O (I5). It checks a whole command before it changes anything, and
//!    answers an invalid one with [`Output::Invalid`].
//! 2. Every collection is persistent, so a clone takes constant time. Checkpoints, merge planning and ledger
//!    reads work on a clone, outside the lock.
//! 3. Every server logs the events of each command that it applies, also when it replays its log after a
//!    restart. `raft_index` identifies the repeats.
//! 4. No outcome depends on a build's policy. [`Limits`] and the first placement arrive in commands, and a fix that changes
//!    what a command does is a new command. A replica whose [digest](digest) differs from the majority's stops.

mod client_processes;
mod clients;
mod digest;
mod feed;
mod host_state;
mod intents;
mod ledger;
mod limits;
mod lock_history;
mod log_index;
mod placement;
mod quotas;
mod recovery;
mod retention;
mod round;
mod shard_map;
mod shard_servers;
mod snapshots;
#[cfg(test)]
mod tests;
mod trees;
mod usage;
mod version_1;
mod version_2;
mod version_3;
mod versioned;
mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{
    ClientId, FieldSince, InodeGroup, KeyRange, NodeRef, SegmentId, StoreId, VariantSince, Version,
};
use logmerge_raft::{DeferredChange, ReplayRules, StateMachine};
use logmerge_rpc::messages::{
    ClusterMap, CommitOutcome, CommitRecord, FailureScope, FenceRecord, IntentSegment, SegmentBatch,
    ServerId, ShardMap, StoreMembership, View,
};
use serde::{Deserialize, Serialize};

pub use self::client_processes::{FencedHoldings, HoldingsTable, ProcessCommand};
pub use self::digest::DigestVotes;
pub use self::feed::{EntryChanges, FeedFilter, FeedUpdate, IndexPage, PageRequest, ShardServerState};
pub use self::host_state::{HostState, Registrations};
pub use self::intents::{IntentCommand, IntentLog};
pub use self::ledger::{BATCH_SEGMENTS, Ledger, SegmentKind, WriteError, Writer};
pub use self::limits::{CutLimit, Limits};
pub use self::lock_history::{LockGrant, LockHistory, LockHistoryCommand};
pub use self::log_index::IndexJob;
use self::placement::{FailureDomains, MIN_GROUP_COUNT, Placement};
pub use self::placement::{PlacementChange, StoreSpec};
pub use self::placement::{PlacementPlanner, ReconciledEpochs, SharedGroups};
pub use self::quotas::{Quota, QuotaCommand, Quotas};
pub use self::round::{
    InputCount, MergeCommand, MergeOutput, RoundState, SpliceRecord, WorkTotals, format_node,
};
pub use self::shard_map::ShardLayout;
pub use self::shard_map::build_next_map;
pub use self::shard_servers::ShardServers;
pub use self::snapshots::{ScheduleState, Snapshot, SnapshotCommand, SnapshotSpec, Snapshots};
pub use self::trees::{Cut, LogTree, MergeInput, TreeTotals};
pub use self::usage::{MAX_OWNER_COUNT, UsageCommand, UsageCorrection, UsageTotals};
pub use self::witnesses::WitnessSet;

/// The `tracing` target of the events that the history checker reads.
pub const EVENT_TARGET: &str = "logmerge::event";

const BLOCK_OVERHEAD_BYTES: u64 = logmerge_format::BLOCK_OVERHEAD_BYTES as u64;

/// Stored in the Raft log, so a change appends a variant: see `version_1.rs`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// `InitializeMapVersion3`, without regard to hosts.
    InitializeMapVersion1 {
        stores: Vec<placement::version_1::StoreSpec>,
    },
    RegisterStoreVersion1(placement::version_1::StoreSpec),
    /// Applies only to the map of `map_epoch`. Output: `Done`.
    ChangePlacement {
        map_epoch: u64,
        changes: Vec<PlacementChange>,
    },
    /// `RegisterProcess`, without a record of the process.
    RegisterClient {
        name: String,
        lease: Duration,
    },
    /// Unregisters the client, freezes its tree and seals its segments. It must have no intent segment. Output: `Fenced`.
    FenceClient {
        client_id: ClientId,
    },
    /// `Commit`, in a log of format version 1.
    CommitVersion1 {
        client_id: ClientId,
        record: Box<version_1::CommitRecord>,
    },
    /// Output: `Segments`.
    AllocateSegments {
        client_id: ClientId,
    },
    /// Seals the client's segments below `end_id`. Output: `Done`.
    SealSegments {
        client_id: ClientId,
        end_id: SegmentId,
    },
    /// Output: `InodeGroup`.
    AllocateInodeGroup,
    /// Output: `Cut`.
    MakeCut,
    /// Output: `Done`.
    SetMergePaused(bool),
    /// Removes a bounded number of retired trees' rows from the log index. Output: `Done`.
    SweepLogIndex,
    /// Output: `Merge`.
    Merge(MergeCommand),
    /// Output: `ServerId`.
    RegisterShardServer {
        address: String,
        process_nonce: u64,
    },
    /// Output: `Done`.
    RemoveShardServer(ServerId),
    /// Output: `Committed`.
    Commit {
        client_id: ClientId,
        record: Box<CommitRecord>,
    },
    /// `InitializeMap`, with the groups that `assign_groups` returns.
    InitializeMapVersion3 {
        stores: Vec<StoreSpec>,
    },
    /// Adds the store if it is new, and raises the epoch of its groups. Output: `Done`.
    RegisterStore(StoreSpec),
    /// Replaces the shard map. Output: `Done`.
    SetShardLayout(ShardLayout),
    /// Output: `Done`.
    SetNeedsDiscardFence(bool),
    /// Creates the cluster map if there is none. Output: `Done`.
    InitializeMap {
        stores: Vec<StoreSpec>,
        groups: Vec<Vec<StoreId>>,
    },
    /// Output: `Done`.
    SetLimits(Limits),
    /// Output: `Digest`.
    RecordDigest,
    /// Stops the replica if a majority of the voters had another output of the last `RecordDigest`. Output: `Done`.
    CheckDigests(DigestVotes),
    /// Makes the client's past or future fence a [`FenceRecord::Evicted`]. Output: `Done`.
    EvictClient(ClientId),
    /// `EvictClient`, for every client so far. Output: `Done`.
    EvictAllClients,
    /// Clears `needs_block_verification`. Output: `Done`.
    FinishBlockVerification,
    /// Output: `Done`.
    LockHistory(LockHistoryCommand),
    /// Replaces what `list_witness_sets` returns. Output: `Done`.
    SetWitnessSets(Vec<WitnessSet>),
    /// Output: `Registered` or `AlreadyRegistered`.
    RegisterProcess {
        name: String,
        lease: Duration,
        identity: logmerge_rpc::messages::ProcessIdentity,
    },
    /// The client has closed or exited, so its process will not rejoin. Output: `Done`.
    RemoveProcess(ClientId),
    /// Replaces the voters' published addresses. Output: `Done`.
    #[serde(with = "VariantSince::<5>")]
    SetServerAddresses(Vec<String>),
    /// Output: `Done`.
    #[serde(with = "VariantSince::<5>")]
    Usage(UsageCommand),
    #[serde(with = "VariantSince::<5>")]
    Intent(IntentCommand),
    /// Output: `Done`.
    #[serde(with = "VariantSince::<5>")]
    Quota(QuotaCommand),
    /// Output: `Done`.
    #[serde(with = "VariantSince::<5>")]
    Snapshot(SnapshotCommand),
    /// Replaces these stores' addresses in the cluster map, each until that store registers. Output: `Done`.
    #[serde(with = "VariantSince::<6>")]
    OverrideStoreAddresses(Vec<(StoreId, String)>),
    /// Output: `Done`.
    #[serde(with = "VariantSince::<6>")]
    Process(ProcessCommand),
}

impl Command {
    /// Returns an `InitializeMap` that spreads the groups over `stores`.
    pub fn plan_initial_map(stores: Vec<StoreSpec>) -> Self {
        Self::InitializeMap { groups: placement::plan_initial_groups(&stores), stores }
    }
}

#[derive(Debug, PartialEq)]
pub enum Output {
    Done,
    Registered(ClientId),
    /// The process has not learned of this registration, and repeats it.
    AlreadyRegistered(ClientId),
    /// Also the output of any command whose `client_id` is not registered.
    Fenced(FenceRecord),
    Committed(CommitOutcome),
    Segments(SegmentBatch),
    InodeGroup(InodeGroup),
    Cut {
        cut_number: u64,
    },
    Merge(MergeOutput),
    ServerId(ServerId),
    Digest(u64),
    IntentSegment(Option<IntentSegment>),
    /// The command changed nothing, for this reason.
    Invalid(String),
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ClusterState {
    /// `versioned.rs` encodes it first, and the other fields at that version.
    #[serde(skip)]
    version: Version,
    applied_index: u64,
    /// Of the last recovery, or 0.
    id_floor: u64,
    placement: Arc<Placement>,
    clients: clients::Clients,
    trees: trees::LogTrees,
    log_index: log_index::VoterIndex,
    is_merge_paused: bool,
    pub ledger: Ledger,
    pub main_root: Option<NodeRef>,
    pub round: RoundState,
    shard_map: Arc<ShardMap>,
    pub shard_servers: ShardServers,
    #[serde(skip)]
    changes: feed::ChangeRecorder,
    /// Clients may have cached the items of a discarded tree node.
    pub needs_discard_fence: bool,
    limits: Limits,
    evictions: clients::Evictions,
    digests: digest::Digests,
    /// A store may have missed a restore under format version 1 or 2, and hold wrong blocks under live ids.
    pub needs_block_verification: bool,
    pub lock_history: LockHistory,
    witness_sets: Vec<WitnessSet>,
    client_processes: client_processes::ClientProcesses,
    /// By server index.
    #[serde(with = "FieldSince::<5>")]
    server_addresses: Arc<Vec<String>>,
    #[serde(with = "FieldSince::<5>")]
    usage: usage::UsageTable,
    #[serde(with = "FieldSince::<5>")]
    intents: intents::IntentLogs,
    #[serde(with = "FieldSince::<5>")]
    pub quotas: Quotas,
    #[serde(with = "FieldSince::<5>")]
    pub snapshots: Snapshots,
    #[serde(with = "FieldSince::<6>")]
    fenced_holdings: HoldingsTable,
}

impl StateMachine for ClusterState {
    type Version1 = version_1::ClusterState;
    type Version2 = version_2::ClusterState;
    type Version3 = version_3::ClusterState;
    type Command = Command;
    type Output = Output;

    fn apply(&mut self, log_index: u64, command: Command) -> Output {
        self.applied_index = log_index;
        let output = self.execute_command(command).unwrap_or_else(Output::Invalid);
        self.digests.add_output(&output);
        let segment_ids: Vec<u64> =
            self.ledger.take_freed_segments().into_iter().map(|segment_id| segment_id.0).collect();
        if !segment_ids.is_empty() {
            tracing::info!(target: EVENT_TARGET, event = "free", raft_index = log_index, ?segment_ids);
        }
        output
    }

    fn plan_deferred_change(&self) -> Option<DeferredChange<Self>> {
        if self.log_index.is_background() {
            let mut job = self.log_index.is_queue_full().then(|| self.start_index_job())??;
            job.run();
            return Some(Box::new(move |state| state.finish_index_job(&mut job)));
        }
        let compaction = self.log_index.tables.plan_compaction()?;
        Some(Box::new(|state| state.log_index.tables.apply_compaction(compaction)))
    }

    fn apply_rollback(&mut self, id_floor: u64) {
        self.invalidate_lost_states(id_floor);
    }

    fn get_version(&self) -> Version {
        self.version
    }

    fn decode_version(bytes: &[u8]) -> Version {
        bytes.first().copied().map(Version).unwrap_or_default()
    }

    fn raise_version(&mut self, version: Version) {
        let has_uncounted_inodes = self.version < Version::USAGE && self.commit_count() > 0;
        if self.version < Version::SNAPSHOTS && version >= Version::SNAPSHOTS {
            self.ledger.count_main_tree_bytes();
        }
        if self.version < Version::FENCED_HOLDINGS && version >= Version::FENCED_HOLDINGS {
            self.record_unknown_holdings();
        }
        self.version = self.version.max(version);
        if has_uncounted_inodes {
            self.reset_usage();
        }
        self.add_limited_owners(false);
        tracing::info!(%version, raft_index = self.applied_index, "raised the cluster version");
    }

    fn set_replay_rules(&mut self, rules: ReplayRules) {
        self.limits.cut_limit = match rules {
            ReplayRules::Version2 => CutLimit::Version2,
            ReplayRules::Version3 => CutLimit::Version3,
        };
    }

    fn mark_version_2_origin(&mut self) {
        self.needs_block_verification = true;
    }

    fn get_divergence(&self) -> Option<&str> {
        self.digests.mismatch.as_deref()
    }
}

impl ClusterState {
    fn execute_command(&mut self, command: Command) -> Result<Output, String> {
        match command {
            Command::CommitVersion1 { client_id, record } => {
                return self
                    .execute_command(Command::Commit { client_id, record: Box::new((*record).into()) });
            }
            Command::FenceClient { client_id }
            | Command::Commit { client_id, .. }
            | Command::AllocateSegments { client_id }
            | Command::SealSegments { client_id, .. }
                if !self.is_registered(client_id) =>
            {
                return Ok(Output::Fenced(self.get_fence_record(client_id)));
            }
            Command::RegisterClient { name, lease } => {
                return self.register_client(&name, lease).map(Output::Registered);
            }
            Command::Intent(command) => return self.apply_intent_command(command),
            Command::FenceClient { client_id } if !self.get_intent_log(client_id).segments.is_empty() => {
                return Err(format!("the client has an open intent segment (client_id={client_id})"));
            }
            Command::RegisterProcess { name, lease, identity } => {
                return self.register_process(&name, lease, identity);
            }
            Command::RemoveProcess(client_id) => self.remove_process(client_id),
            Command::Process(command) => self.apply_process_command(command),
            Command::FenceClient { client_id } => return Ok(self.fence_client(client_id)),
            Command::Commit { client_id, record } => {
                return self.apply_commit(client_id, *record).map(Output::Committed);
            }
            Command::AllocateSegments { client_id } => {
                return Ok(Output::Segments(self.allocate_client_segments(client_id)));
            }
            Command::SealSegments { client_id, end_id } => self.seal_client_segments(client_id, end_id),
            Command::AllocateInodeGroup => {
                return Ok(Output::InodeGroup(self.clients.allocate_inode_group()));
            }
            Command::MakeCut => return Ok(Output::Cut { cut_number: self.make_due_cut() }),
            Command::Merge(command) => return Ok(Output::Merge(round::apply_command(self, command))),
            Command::InitializeMapVersion1 { stores } => {
                let stores = Vec::from_iter(stores.into_iter().map(Into::into));
                self.initialize_map(
                    placement::assign_groups(&stores, MIN_GROUP_COUNT, |_| FailureDomains::default()),
                    stores,
                )?;
            }
            Command::InitializeMapVersion3 { stores } => {
                self.initialize_map(
                    placement::assign_groups(&stores, MIN_GROUP_COUNT, FailureDomains::new),
                    stores,
                )?;
            }
            Command::InitializeMap { stores, groups } => self.initialize_map(groups, stores)?,
            Command::RegisterStoreVersion1(store) => {
                return self.execute_command(Command::RegisterStore(store.into()));
            }
            Command::RegisterStore(store) => Arc::make_mut(&mut self.placement).register_store(store)?,
            Command::ChangePlacement { map_epoch, changes } => {
                self.placement = Arc::new(self.placement.apply_changes(map_epoch, &changes)?);
            }
            Command::RegisterShardServer { address, process_nonce } => {
                return self
                    .shard_servers
                    .register_server(&address, process_nonce, &self.limits)
                    .map(Output::ServerId);
            }
            Command::RemoveShardServer(server_id) => self.shard_servers.remove_server(server_id),
            Command::SetShardLayout(layout) => self.set_shard_layout(layout)?,
            Command::SetMergePaused(is_paused) => self.is_merge_paused = is_paused,
            Command::SetNeedsDiscardFence(is_needed) => {
                // Until their fence, clients compute deltas from the discarded items.
                if std::mem::replace(&mut self.needs_discard_fence, is_needed) {
                    self.reset_usage();
                }
            }
            Command::SweepLogIndex => self.log_index.tables.request_sweep_step(),
            Command::SetLimits(limits) if limits.max_open_batches < 2 => {
                return Err(format!("max_open_batches is below 2 (limits={limits:?})"));
            }
            Command::SetLimits(limits) => self.limits = limits,
            Command::RecordDigest => return Ok(Output::Digest(self.record_digest())),
            Command::CheckDigests(votes) => self.digests.check_votes(self.applied_index, &votes),
            Command::EvictClient(client_id) => self.evict_client(client_id),
            Command::EvictAllClients => self.evict_clients_for_discard(),
            Command::LockHistory(command) => self.lock_history.apply_command(self.applied_index, command),
            Command::SetWitnessSets(sets) => self.set_witness_sets(sets)?,
            Command::SetServerAddresses(addresses) => self.server_addresses = Arc::new(addresses),
            Command::OverrideStoreAddresses(addresses) => {
                Arc::make_mut(&mut self.placement).override_addresses(addresses)
            }
            Command::Usage(command) => self.apply_usage_command(command)?,
            Command::Quota(command) => self.apply_quota_command(command)?,
            Command::Snapshot(command) => self.apply_snapshot_command(command)?,
            Command::FinishBlockVerification => self.needs_block_verification = false,
        }
        Ok(Output::Done)
    }

    /// A clone makes every commit copy the index partitions that it changes, for as long as it lives. This one does not.
    pub fn clone_without_log_index(&self) -> Self {
        Self { log_index: Default::default(), ..self.clone() }
    }

    fn initialize_map(&mut self, groups: Vec<Vec<StoreId>>, stores: Vec<StoreSpec>) -> Result<(), String> {
        if self.cluster_map().groups.is_empty() {
            self.placement = Arc::new(Placement::new(stores, groups, self.cluster_map().epoch + 1)?);
        }
        Ok(())
    }

    pub fn applied_index(&self) -> u64 {
        self.applied_index
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    pub fn cluster_map(&self) -> &ClusterMap {
        &self.placement.map
    }

    /// Empty until a leader has published them.
    pub fn server_addresses(&self) -> &[String] {
        &self.server_addresses
    }

    pub fn is_merge_paused(&self) -> bool {
        self.is_merge_paused
    }

    /// Whether a `SweepLogIndex` is due.
    pub fn needs_log_index_sweep(&self) -> bool {
        !self.log_index.is_background() && self.log_index.tables.needs_sweep()
    }

    pub fn is_indexing_in_background(&self) -> bool {
        self.log_index.is_background()
    }

    /// Sets whether commits leave the log index to [`IndexJob`]s. That changes no output and no view.
    pub fn set_background_indexing(&mut self, is_background: bool) {
        self.log_index.set_background(is_background);
    }

    pub fn start_index_job(&self) -> Option<IndexJob> {
        self.log_index.start_job()
    }

    pub fn finish_index_job(&mut self, job: &mut IndexJob) {
        self.log_index.finish_job(job);
    }

    /// Returns the space that one replica of the live blocks takes on the stores.
    pub fn get_used_bytes(&self) -> u64 {
        self.ledger.live_bytes() + self.ledger.live_block_count() * BLOCK_OVERHEAD_BYTES
    }

    /// Returns the used bytes at which the first store is full.
    pub fn get_capacity_bytes(&self) -> u64 {
        self.placement.capacity_bytes
    }

    pub fn get_store_capacity_bytes(&self, store_id: StoreId) -> Result<u64, String> {
        self.placement.get_store_capacity_bytes(store_id)
    }

    pub fn find_tolerated_failure(&self) -> Option<FailureScope> {
        self.placement.find_tolerated_failure()
    }

    pub fn get_store_failure_domain(&self, store_id: StoreId) -> Option<String> {
        Some(self.placement.get_store(store_id).ok()?.get_failure_domain())
    }

    pub fn count_colocated_groups(&self) -> u64 {
        self.placement.colocated_group_count
    }

    /// Yields the group index of each segment, and the space that the segment takes on a store.
    pub fn iterate_segment_sizes(&self) -> impl Iterator<Item = (usize, u64)> {
        let sizes = self.ledger.iterate_segment_sizes(BLOCK_OVERHEAD_BYTES);
        sizes.map(|(segment_id, size_bytes)| (self.cluster_map().get_group_index(segment_id), size_bytes))
    }

    pub fn get_store_membership(&self, store_id: StoreId) -> Option<StoreMembership> {
        Some(self.placement.get_store(store_id).ok()?.membership)
    }

    /// Unlike the cluster map, includes the removed stores, which can be activated again.
    pub fn list_all_store_addresses(&self) -> Vec<(StoreId, String)> {
        self.placement.list_all_addresses()
    }

    pub fn find_registered_store_address(&self, store_id: StoreId) -> Option<&str> {
        Some(&self.placement.get_store(store_id).ok()?.address)
    }

    /// Whether the store has moved from `address` to another one.
    pub fn is_former_store_address(&self, store_id: StoreId, address: &str) -> bool {
        self.placement.get_store(store_id).is_ok_and(|store| store.former_addresses.contains(address))
    }

    pub fn create_placement_planner(&self, required_capacity_bytes: u64) -> PlacementPlanner<'_> {
        PlacementPlanner::new(&self.placement, required_capacity_bytes)
    }

    /// Returns the view of the lock ranges `ranges`, which may overlap. It lists at most `max_name_count` names of a directory.
    pub fn build_view(&self, ranges: &[KeyRange], max_name_count: usize) -> View {
        View {
            applied_index: self.applied_index,
            main_root: self.main_root,
            ..self.log_index.build_view(ranges, max_name_count, |tree_id| self.trees.by_id[&tree_id].root)
        }
    }
}
