//! The session: one ordered message stream between a client and the leader.
//!
//! It carries the lease, commits, credit and advisory locks. Key-range locks have their own streams, to their shards.
//!
//! 1. The leader sends `Ready`, and the client then sends `Open` with its report. The leader confirms its leadership with a
//!    quorum, replaces its soft state for that client by the report, and answers `Opened`. `Ready` binds the stream to one
//!    term, and `stream_number` orders streams within a term, so a delayed report never replaces a newer one.
//! 2. Once the client has built a report it ignores all older streams. It sends its unanswered requests again.
//! 3. A new leader accepts commits at once, but grants no advisory lock until every registered client has reported or been fenced.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{
    ClientId, FieldSince, HybridTime, InodeGroup, InodeNumber, SegmentId, StoreId, TreeId, VariantSince,
};
use serde::{Deserialize, Serialize};

use super::*;

/// Chosen by the client, and unique within a stream.
pub type RequestId = u64;

/// A client's wall clock counts for file times up to this much, plus a lease, past the leader's.
pub const MAX_CLOCK_LEAD: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CreditKind {
    /// Bytes of dirty items.
    Items,
    /// Bytes of data blocks.
    Data,
    /// Bytes dirtied by operations that free space or write back mapped pages. Granted on a full file system.
    Deletes,
}

/// Bytes of credit, indexed by `CreditKind as usize`.
pub type Credit = [u64; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CreditRefusal {
    /// The backlog is at its hard limit. The client may ask again at once: the leader paces its refusals.
    BacklogFull,
    NoSpace,
}

/// A commit or read of the client makes no progress, and its connections to some stores fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreStall {
    pub unreachable_ids: Vec<StoreId>,
    /// The time since the last progress.
    pub duration: Duration,
}

/// Lets a client delete the orphans that it finds closed. It is valid until the next fence or change of the leader, after which
/// a fenced client's open files count as closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepPermit {
    pub leader_nonce: u64,
    pub fence_count: u64,
}

/// The most inodes of one `RequestOrphanPermit`.
pub const MAX_PERMIT_INODES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrphanPermit {
    /// For the requested inodes, except `protected_inodes`.
    pub permit: SweepPermit,
    /// Those that a fenced client may have open.
    pub protected_inodes: Vec<InodeNumber>,
}

/// What the leader decides when a process returns after a fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RejoinDecision {
    /// The [`FenceRecord`] that the client has received still holds.
    #[default]
    Replay,
    /// Its uncommitted changes are given up.
    NoReplay,
    /// Like `NoReplay`, after a rollback that has kept the client's `last_position`.
    Rollback,
    /// Like `NoReplay`, and a rollback or a discard of lost metadata may have taken back committed ones.
    LostCommits,
}

/// What a registration records of the client's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessIdentity {
    /// The last client id that the process has had.
    pub previous_client_id: Option<ClientId>,
    /// The newest version that the process supports.
    pub max_version: logmerge_format::Version,
    /// Random, and the same in all registrations of the process. A repeated registration gets the id of the unanswered one.
    #[serde(with = "FieldSince::<6>")]
    pub nonce: Option<u64>,
}

/// What a client holds at the leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SessionReport {
    /// Of the oldest commit record that the client has sent and has no outcome of.
    pub first_pending_transaction: Option<u64>,
    pub advisory_locks: Vec<AdvisoryLock>,
    /// If set, `advisory_locks` were held under this id, and the client reclaims them.
    pub fenced_client_id: Option<ClientId>,
    pub refusals: Vec<Refusal>,
    /// Credit received and not yet returned, whether it is spent or not.
    pub credit: Credit,
    pub store_stall: Option<StoreStall>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a message is encoded or handled at once")]
pub enum ClientMessage {
    /// `client_id: None` registers a new client. `name` identifies the node to the operator.
    Open {
        client_id: Option<ClientId>,
        /// Rises with each report that the client builds.
        stream_number: u64,
        name: String,
        /// The client's setting. It is stored at registration, and every leader uses it for this client.
        lease: Duration,
        report: SessionReport,
        /// From the last `Opened` that the process has received, under any client id, advanced by each later `position`.
        last_position: Option<WitnessRecord>,
        identity: ProcessIdentity,
    },
    /// Unregisters the client after its last commit. Answered by `Fenced`.
    Close,
    /// `sent_at` is on the client's monotonic clock, and is echoed.
    RenewLease {
        sent_at: Duration,
    },
    Commit(Box<CommitRecord>),
    AllocateSegments {
        request_id: RequestId,
    },
    /// The client will publish nothing more in its segments below `end_id`. Not answered.
    SealSegments {
        end_id: SegmentId,
    },
    /// The client then requests the group's lock as usual, and knows that the group is empty.
    AllocateInodeGroup {
        request_id: RequestId,
    },
    /// One request of each kind is outstanding at a time.
    RequestCredit {
        kind: CreditKind,
        required_bytes: u64,
        desired_bytes: u64,
        /// For a replay, which may take a part of the delete reserve.
        #[serde(with = "FieldSince::<6>")]
        is_replay: bool,
    },
    /// Returns credit that is unspent, or whose transaction has committed or written nothing.
    ReturnCredit(Credit),
    /// Restarts the deadlines of the client's revocations of locks and credit, which wait for slow stores.
    ExtendRevocations,
    /// The client has had no answer from this shard host during several lease renewals.
    HostUnreachable(HostId),
    /// Replaces the `store_stall` of the report.
    SetStoreStall(Option<StoreStall>),
    /// The result of the client's latest probe of all stores. It only affects the status.
    SetUnreachableStores(Vec<StoreId>),
    /// Replaces the `refusals` of the report. It only affects the status.
    SetRefusals(Vec<Refusal>),
    Advisory(ClientAdvisoryMessage),
    CheckSweepPermit {
        request_id: RequestId,
        permit: SweepPermit,
    },
    #[serde(with = "VariantSince::<5>")]
    Intent(ClientIntentMessage),
    #[serde(with = "VariantSince::<5>")]
    Quota(ClientQuotaMessage),
    #[serde(with = "VariantSince::<5>")]
    AnswerCommitRequest(CommitAnswer),
    #[serde(with = "VariantSince::<6>")]
    Process(ClientProcessMessage),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientProcessMessage {
    /// Answered by `OrphanPermitIssued`.
    RequestOrphanPermit { request_id: RequestId, inodes: Vec<InodeNumber> },
    /// The replay has ended, and the shards know the client's open inodes. It is repeated on each stream, since it has no answer.
    FinishRejoin,
    /// The client's name identifies its host, which has this boot id. It is repeated on each stream.
    ReportBootId(u128),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitAnswer {
    /// Of the `RequestCommit`.
    pub nonce: u64,
    /// False if a replay has dropped some of the operations.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerMessage {
    /// The first message from a server that considers itself the leader. On an open stream, it asks the client to leave its relay.
    Ready,
    /// Like `Ready`, from a leader so busy that the client should connect through one of these followers.
    /// It is also sent on an open stream, whose client then moves unless it uses one of them.
    ReadyForRelay {
        relay_indexes: Vec<u32>,
    },
    /// From a relay that has sent nothing else for a hundredth of a lease, so that its failure is noticed early.
    RelayHeartbeat,
    /// More of a long message has arrived. The client's renewals wait behind it, so their delay is no reason to replace the stream.
    ReceiveProgress,
    /// Also a lease renewal, counted from the time at which `Open` was sent.
    Opened {
        client_id: ClientId,
        /// Includes the registration.
        raft_index: u64,
        leader_time: HybridTime,
        position: WitnessRecord,
        /// The reclaimed locks that the client does not get back.
        lost_locks: Vec<AdvisoryLock>,
        /// For the `fenced_client_id` of the report.
        #[serde(with = "FieldSince::<6>")]
        rejoin_decision: RejoinDecision,
    },
    /// The log lacks `last_position` and no rollback accounts for it, so the cluster was restored from a backup. The ids that
    /// the client knows may have been issued again, and it must not rejoin.
    UnknownPosition,
    /// Ends the stream. `leader` is a server index.
    NotLeader {
        leader: Option<u32>,
    },
    /// Ends the stream.
    Fenced(FenceRecord),
    LeaseRenewed {
        sent_at: Duration,
        /// The leader's wall clock.
        leader_time: HybridTime,
    },
    Committed {
        transaction_number: u64,
        outcome: CommitOutcome,
        /// Includes the record.
        raft_index: u64,
        position: RaftPosition,
    },
    /// Follows `Opened` and each change of the map.
    ShardMap(Arc<ShardMap>),
    /// This host has been waiting for the client, so their connection may be broken.
    CheckHost(HostId),
    /// A cut froze every tree with an id up to this one. A hint that saves a refused commit.
    TreesFinalized {
        last_tree_id: TreeId,
    },
    Segments {
        request_id: RequestId,
        batch: SegmentBatch,
        position: RaftPosition,
    },
    InodeGroup {
        request_id: RequestId,
        group: InodeGroup,
        position: RaftPosition,
    },
    /// A grant is at least `required_bytes`.
    Credit {
        kind: CreditKind,
        result: Result<u64, CreditRefusal>,
    },
    /// Asks the client to commit and to return all its credit.
    RevokeCredit,
    /// Asks this client to delete the orphans that nobody has open.
    SweepOrphans(SweepPermit),
    Advisory(ServerAdvisoryMessage),
    SweepPermitChecked {
        request_id: RequestId,
        is_valid: bool,
    },
    #[serde(with = "VariantSince::<5>")]
    Intent(ServerIntentMessage),
    #[serde(with = "VariantSince::<5>")]
    Quota(ServerQuotaMessage),
    /// Asks the client to commit every completed operation, and then to send `AnswerCommitRequest` with this nonce. It is repeated on
    /// each new stream. An answer also counts for the leader's earlier requests.
    #[serde(with = "VariantSince::<5>")]
    RequestCommit(u64),
    #[serde(with = "VariantSince::<6>")]
    OrphanPermitIssued((RequestId, OrphanPermit)),
}

impl_from_variant!(ClientMessage::Advisory(ClientAdvisoryMessage));
impl_from_variant!(ClientMessage::Process(ClientProcessMessage));
impl_from_variant!(ClientMessage::Quota(ClientQuotaMessage));
impl_from_variant!(ServerMessage::Quota(ServerQuotaMessage));
impl_from_variant!(ServerMessage::Advisory(ServerAdvisoryMessage));
impl_from_variant!(ClientMessage::Intent(ClientIntentMessage));
impl_from_variant!(ServerMessage::Intent(ServerIntentMessage));

/// What the cluster remembers of a client that is no longer registered. `last_applied_transaction` is 0 if none applied.
/// Its intent records up to `last_intent_number` are published, and no later one will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FenceRecord {
    /// Its lease ended, or it closed.
    Expired {
        last_applied_transaction: u64,
        #[serde(with = "FieldSince::<5>")]
        last_intent_number: u64,
    },
    /// An eviction, a rollback or a discard of lost metadata has given up its uncommitted changes.
    Evicted {
        last_applied_transaction: u64,
        #[serde(with = "FieldSince::<5>")]
        last_intent_number: u64,
    },
    /// Any of its outstanding records may have applied.
    Forgotten,
}

impl FenceRecord {
    pub fn get_last_applied_transaction(self) -> Option<u64> {
        match self {
            Self::Expired { last_applied_transaction, .. }
            | Self::Evicted { last_applied_transaction, .. } => Some(last_applied_transaction),
            Self::Forgotten => None,
        }
    }

    pub fn get_last_intent_number(self) -> Option<u64> {
        match self {
            Self::Expired { last_intent_number, .. } | Self::Evicted { last_intent_number, .. } => {
                Some(last_intent_number)
            }
            Self::Forgotten => None,
        }
    }
}
