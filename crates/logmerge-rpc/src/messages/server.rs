//! Requests that stores, workers, clients and administrators send to the leader outside a session.
//! Each is safe to repeat.

use std::collections::BTreeMap;

use logmerge_format::{ClientId, FieldSince, KeyRange, ProjectId, StoreId, TreeId, VariantSince, Version};
use serde::{Deserialize, Serialize};

use super::{
    ClientStatus, ClusterMap, ClusterStatus, ContendedDirectory, HeldViewRequest, HeldViewResponse,
    LeakedBlocks, LedgerChanges, LedgerPage, LoadQuery, LoadReport, LoadSummary, LostNode, NodeReport,
    Project, ProjectRequest, RaftPosition, RecoveryAssessment, ServedGeneration, ServerId, ServerProbe,
    ServerProbeAnswer, StoreMembership, UpgradeStatus, WitnessRecord, WorkerRequest, WorkerResponse,
};
use crate::Role;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServerRequest {
    /// Any role. Answered by `ClusterMap`.
    GetClusterMap,

    /// Sent at each store start and whenever the cluster map lacks the store's address, before the store serves writes.
    /// Adds a new store, or raises the epoch of its groups.
    /// Answered by `ClusterMap`. `capacity_bytes` is the sum of block lengths that the store can hold.
    RegisterStore {
        store_id: StoreId,
        address: String,
        capacity_bytes: u64,
        has_blocks: bool,
        failure_domain: Option<String>,
    },
    /// Answered by `MapEpoch`.
    ReportStore(StoreReport),
    /// Answered by `CommittedPosition`. If the leader's log lacks the record's entry, every server stops serving.
    ExchangePosition {
        store_id: StoreId,
        address: String,
        record: Option<WitnessRecord>,
        accepted_nonce: u64,
    },
    /// Answered by `LedgerPage`.
    ReadLedger { store_id: StoreId, first_segment_id: u64 },
    /// Answered by `LedgerChanges`.
    ReadLedgerChanges { store_id: StoreId, after_version: u64 },

    /// Workers and clients. Answered by `Worker`.
    Worker(WorkerRequest),

    /// Servers. Any server answers it, by `ReachableStores`.
    ProbeStores,
    /// Servers. Any server answers it at once, by `Done`.
    Ping,
    /// Servers. Any server answers it, by `QuorumRoundTrip`.
    MeasureQuorumRoundTrip,
    /// The leader. Any voter or shard server answers it, by `ProbeAnswer`.
    ProbeServer(ServerProbe),
    /// Shard servers. `process_nonce` is chosen at random at each start. Answered by `ShardServerRegistration`.
    RegisterShardServer { address: String, process_nonce: u64 },

    /// Answered by `Status`.
    GetStatus,
    /// For diagnosis only: a `GetStatus` that a leader also answers while it is `waiting_for_stores`, from a state that
    /// may be that of old disks.
    GetUnverifiedStatus,
    /// Administrators. Answered by `Done`.
    SetMergePaused(bool),
    /// Administrators. Makes a cut. Answered by `Cut`.
    Finalize,
    /// Administrators. Stops the client's renewals and fences it when its lease has expired. Answered by `Done`.
    EvictClient(ClientId),
    /// Administrators. The caller chooses `view_id` at random. Answered by `HeldView`.
    HeldView { view_id: u64, request: HeldViewRequest },
    /// Administrators. Any server answers it, by `RecoveryAssessment`. It changes nothing.
    AssessRecovery { lost_server_indexes: Vec<u32> },
    /// Administrators. Sent to every remaining server, and answered by `Done` once they have a quorum. Closing the
    /// connection withdraws it.
    Recover { lost_server_indexes: Vec<u32>, confirmation_code: Option<u32> },
    /// Administrators. Answered by `Done` before any group has moved.
    SetStoreMembership { store_id: StoreId, membership: StoreMembership },
    /// Administrators. Answered by `Clients`.
    ListClients,
    /// Administrators. Answered by `ContendedDirectories`.
    ListContendedDirectories,
    /// Administrators. Answered by `KeyRanges` that contain every key of the log tree.
    ListTreeKeyRanges(TreeId),
    /// Administrators. Gives up the items under these nodes. Answered by `Done` before merging has removed them.
    DiscardNodes(Vec<LostNode>),
    /// Empties every cache of items. Answered by `Done` once no earlier client is registered.
    FenceAllClients,
    /// Administrators. Answered by `Done`.
    FreeLeakedBlocks(Vec<LeakedBlocks>),
    /// Any role. Any voter answers it, by `RotationState`.
    GetRotationState,
    /// Every role but administrators' tools. Answered by `NodeAccepted`.
    ReportNode(NodeReport),
    /// Administrators. Answered by `UpgradeStatus`.
    GetUpgradeStatus,
    /// Administrators. Answered by `Done` once the cluster has this version, and rejected unless every node supports it.
    FinalizeUpgrade(Version),
    /// The leader. Any voter answers it, by `Digest`.
    GetDigest { raft_index: u64 },
    /// Clients. The process has exited, and no kernel answers for it. Answered by `Done` once it is fenced.
    ReportClientExit(ClientRegistration),
    /// Administrators. Like `EvictClient`, but does not wait for the lease, since its host is off. Answered by `Done` once it is
    /// fenced.
    EvictStoppedClient(ClientId),
    /// Any role. Any voter answers it, by `ServerAddresses`.
    #[serde(with = "VariantSince::<5>")]
    GetServerAddresses(()),
    #[serde(with = "VariantSince::<5>")]
    Project(ProjectRequest),
    /// Clients. Answered by `LoadAccepted`.
    #[serde(with = "VariantSince::<5>")]
    ReportLoad((ClientId, Box<LoadReport>)),
    /// Administrators. Answered by `Load`.
    #[serde(with = "VariantSince::<5>")]
    GetLoad(LoadQuery),
    #[serde(with = "VariantSince::<5>")]
    Quota(super::QuotaRequest),
    /// Answered by `Snapshot`.
    #[serde(with = "VariantSince::<5>")]
    Snapshot(super::SnapshotRequest),
    /// Administrators. Asks every client to commit, and waits for a quarter of a lease. Answered by `UncommittedClients`.
    #[serde(with = "VariantSince::<5>")]
    CommitAllClients(()),
    /// Administrators. The running stores have their current disks, so one of them may seal an intent log. Answered by `Done`.
    #[serde(with = "VariantSince::<6>")]
    ConfirmDisks(()),
}

/// Identifies a client even to a cluster that has been restored since, and has issued its id again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientRegistration {
    pub client_id: ClientId,
    /// Of an entry that follows the registration.
    pub position: RaftPosition,
    pub generation_nonce: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServerResponse {
    Done,
    /// `min_capacity_bytes` is of the smallest store, or `None` if it is unknown.
    ClusterMap {
        map: ClusterMap,
        min_capacity_bytes: Option<u64>,
    },
    MapEpoch(u64),
    /// `generations` is empty if `record` has the request's `accepted_nonce`.
    CommittedPosition {
        record: WitnessRecord,
        generations: Vec<ServedGeneration>,
        #[serde(with = "FieldSince::<6>")]
        witness_lists: super::WitnessLists,
    },
    /// `None` if another server has a more recent log.
    RecoveryAssessment(Option<RecoveryAssessment>),
    LedgerPage(LedgerPage),
    /// `None` if the leader no longer has the changes after that version: read the whole ledger.
    LedgerChanges(Option<LedgerChanges>),
    Worker(WorkerResponse),
    ReachableStores(Vec<StoreId>),
    /// `None` if no majority answered.
    QuorumRoundTrip(Option<std::time::Duration>),
    ProbeAnswer(ServerProbeAnswer),
    RotationState(RotationState),
    ShardServerRegistration {
        server_id: ServerId,
        generation_nonce: u64,
    },
    Status(Box<ClusterStatus>),
    HeldView(HeldViewResponse),
    Clients(Vec<ClientStatus>),
    KeyRanges(Vec<KeyRange>),
    /// The most contended first.
    ContendedDirectories(Vec<ContendedDirectory>),
    /// Every earlier commit is in a cut with at most this number.
    Cut {
        cut_number: u64,
    },
    NodeAccepted {
        /// As in `ServerAddresses`.
        #[serde(with = "FieldSince::<5>")]
        server_addresses: Vec<String>,
    },
    UpgradeStatus(UpgradeStatus),
    /// `None` if the server has not applied that index in time, or has recorded a later digest.
    Digest(Option<u64>),
    /// By server index. Empty if none are published yet.
    #[serde(with = "VariantSince::<5>")]
    ServerAddresses(Vec<String>),
    #[serde(with = "VariantSince::<5>")]
    Projects(Vec<(ProjectId, Project)>),
    /// The time until the client's next report.
    #[serde(with = "VariantSince::<5>")]
    LoadAccepted(std::time::Duration),
    #[serde(with = "VariantSince::<5>")]
    Load(Box<LoadSummary>),
    #[serde(with = "VariantSince::<5>")]
    Quotas(Vec<super::QuotaStatus>),
    #[serde(with = "VariantSince::<5>")]
    Snapshot(super::SnapshotResponse),
    /// The registered clients that have not answered in time.
    #[serde(with = "VariantSince::<5>")]
    UncommittedClients(Vec<super::MissingClient>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum ServerError {
    /// `leader` is a server index.
    #[error("server is not the leader (leader={leader:?})")]
    NotLeader { leader: Option<u32> },
    /// Repeating the request does not help.
    #[error("{0}")]
    Rejected(String),
}

/// One node's progress in a rotation of the credentials.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RotationState {
    /// Identifies its current credentials.
    pub authority_id: Vec<u8>,
    pub accepts_earlier_credentials: bool,
    pub unswitched_peers: Vec<UnswitchedPeer>,
}

/// A node with which a connection uses earlier credentials.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnswitchedPeer {
    pub role: Role,
    pub host: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreReport {
    pub store_id: StoreId,
    pub wall_time_nanos: u64,
    /// The part of `capacity_bytes` that is occupied, per-block overhead and unpublished blocks included.
    pub used_bytes: u64,
    /// The store holds every block that was live in its groups at this map epoch.
    pub reconciled_epoch: u64,
    /// The store has fetched and dropped blocks up to this ledger version.
    pub reconciled_version: u64,
    /// It has dropped blocks up to this version, even if it cannot store those that it lacks.
    pub freed_version: u64,
    /// Live blocks that neither this store nor any other replica has intact.
    pub lost_blocks: u64,
    /// Live blocks that the store has yet to fetch.
    pub missing_block_count: u64,
    /// Blocks copied from peers since the store started.
    pub fetched_block_count: u64,
    /// A block was found corrupt or unreadable and is not repaired yet. It may precede `reconciled_epoch`.
    pub has_corrupt_blocks: bool,
    pub placement_progress: PlacementProgress,
    /// Set if a write has failed or hung within the last lease.
    pub write_error: Option<String>,
    /// It drops no dead block, because its disk has not stored the log position that has to precede that.
    pub cannot_free_blocks: bool,
}

/// A store's progress in each placement group, so that a block that it cannot fetch delays no other group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlacementProgress {
    /// The groups in which the store lacks blocks, by index.
    pub incomplete_groups: BTreeMap<usize, GroupProgress>,
    pub other_groups: GroupProgress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupProgress {
    /// Of the blocks that were live at this map epoch, the store holds all that a reachable peer could return.
    pub copied_epoch: u64,
    /// Of the blocks that were live at this map epoch, it holds all that a leaving store may have intact.
    pub release_epoch: u64,
}

impl PlacementProgress {
    /// The progress of a store that lacks no block at `epoch`.
    pub fn from_epoch(epoch: u64) -> Self {
        Self { other_groups: GroupProgress { copied_epoch: epoch, release_epoch: epoch }, ..Self::default() }
    }

    pub fn get_group(&self, group_index: usize) -> GroupProgress {
        *self.incomplete_groups.get(&group_index).unwrap_or(&self.other_groups)
    }
}
