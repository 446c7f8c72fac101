//! The session: one ordered message stream between a client and the leader.
//!
//! 1. The leader sends `Ready`, and the client then sends `Open` with everything that it holds. The leader
//!    confirms its leadership with a quorum, replaces its soft state for that client by the report, and answers
//!    `Opened`. `Ready` binds the stream to one term, and `stream_number` orders streams within a term, so a
//!    delayed report never replaces a newer one.
//! 2. Once the client has built a report it ignores all older streams. Unanswered requests and revocations end
//!    with their stream: the client sends its requests again, and the leader its revocations.
//! 3. A release of changed items follows the outcome of their commit, or names the record that the leader must
//!    apply first.
//! 4. A new leader accepts commits at once, but grants no lock until every registered client has reported or
//!    been fenced.

use std::time::Duration;

use bytes::Bytes;
use logmerge_format::{
    ClientId, HybridTime, InodeGroup, InodeNumber, Key, KeyRange, SegmentId, Sequence, TreeId,
};
use serde::{Deserialize, Serialize};

use super::{CommitOutcome, CommitRecord, SegmentBatch, View};

/// Chosen by the client, and unique within a stream.
pub type RequestId = u64;

/// The queue position of an operation. The leader assigns it at the operation's first request; lower is served
/// first. It is valid on one stream.
pub type Ticket = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    /// Permits writing a directory time item, but not reading it.
    ConcurrentWrite,
    Exclusive,
}

impl LockMode {
    /// Whether a holder of `self` may do all that `other` permits.
    pub fn includes(self, other: Self) -> bool {
        self == other || self == Self::Exclusive
    }

    /// Whether two clients may hold these modes on one key.
    pub fn is_compatible(self, other: Self) -> bool {
        self == other && self != Self::Exclusive
    }

    /// The weakest mode that includes both.
    pub fn union(self, other: Self) -> Self {
        if self == other { self } else { Self::Exclusive }
    }

    /// What remains of `self` when its holder may keep at most `retained`.
    pub fn restrict_to(self, retained: Option<Self>) -> Option<Self> {
        let retained = retained?;
        if retained.includes(self) { Some(self) } else { self.includes(retained).then_some(retained) }
    }
}

/// Both ranges are lock ranges, and `desired` contains `required`.
///
/// The required range of a directory time is `KeyRange::for_kind(directory, KeyKind::DirectoryTime)`, that of a
/// name is `KeyRange::for_key`, and that of any other item is `KeyRange::for_attributes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LockSpec {
    pub required: KeyRange,
    pub desired: KeyRange,
    pub mode: LockMode,
}

/// A client counts as writing a directory for one window after a change: 100 ms at the default lease.
pub const WRITER_WINDOWS_PER_LEASE: u32 = 100;

/// A client's wall clock counts for file times up to this much, plus a lease, past the leader's.
pub const MAX_CLOCK_LEAD: Duration = Duration::from_secs(60);

/// The limit on the sum of [`ItemRange::size_bytes`] in one release.
pub const MAX_TRANSFER_BYTES: usize = 32 << 10;

/// Every committed item of `keys`, in key order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ItemRange {
    pub keys: KeyRange,
    pub items: Vec<(Key, Bytes)>,
}

impl ItemRange {
    pub fn size_bytes(&self) -> usize {
        let item_bytes = self.items.iter().map(|(key, value)| key.as_bytes().len() + value.len());
        size_of::<Self>() + item_bytes.sum::<usize>()
    }
}

/// A lock that a release offers to the next holder, with what the previous one has cached under it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    pub range: KeyRange,
    pub mode: LockMode,
    /// Within the keys that `range` protects. Empty unless `mode` permits reading.
    pub contents: Vec<ItemRange>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// 0 in the answer to `ReclaimLocks`.
    pub request_id: RequestId,
    pub ticket: Ticket,
    /// The client's mode on each range becomes the union of this mode and the one it holds. Required ranges
    /// that it already holds, by the leader's table, are omitted: if it has released one meanwhile, it repeats
    /// the request under `ticket`.
    pub locks: Vec<(KeyRange, LockMode)>,
    /// Further locks, which `view` need not cover. Their contents are current.
    pub transfers: Vec<Transfer>,
    /// Few clients have asked for `transfers`, so their previous holder probably needs them next.
    pub is_loan: bool,
    /// Directories with several writers, whose time was requested shared and is not locked. The operation
    /// reads it once from `view`, which is then linearizable.
    pub unlocked_times: Vec<InodeNumber>,
    /// Covers `locks` and `unlocked_times`.
    pub view: View,
    /// Inodes in the exclusive `locks` and `transfers` that other clients have reported open.
    pub open_elsewhere: Vec<InodeNumber>,
    /// Those of them whose size other clients watch, and whether an `AnnounceSize` for each is unanswered.
    pub watched_elsewhere: Vec<(InodeNumber, bool)>,
    /// The highest committed sequence. The client stamps above it.
    pub max_sequence: Sequence,
    pub time: HybridTime,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revocation {
    pub revocation_id: u64,
    pub required: KeyRange,
    /// The holder also gives up as much of this range as it is not using.
    pub desired: KeyRange,
    /// The strongest mode that the holder may keep.
    pub retained: Option<LockMode>,
    /// The client to which the holder may offer transfers. `None` if the range has many holders.
    pub requester: Option<ClientId>,
}

/// Every revocation is answered by one release, also if the client no longer holds the range.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Release {
    /// `None` for a voluntary release.
    pub revocation_id: Option<u64>,
    /// The number of grants that the client had received on this stream. The release has no effect on what
    /// later grants, still in transit, gave it. A client reports a new count with its next lease renewal at the latest.
    pub grant_count: u64,
    /// The client's mode on each range is restricted to the given one ([`LockMode::restrict_to`]).
    pub ranges: Vec<(KeyRange, Option<LockMode>)>,
    /// Only in the answer to a revocation.
    pub transfers: Vec<Transfer>,
    /// Inodes in `ranges` that are still open on this client.
    pub open_inodes: Vec<InodeNumber>,
    pub time: HybridTime,
    /// Unless 0, this release and the later ones take effect only when a record with at least this number has applied.
    pub awaited_transaction: u64,
    /// The revoked name is that of this directory, which the client is writing. See [`ServerMessage::DirectoryWalked`].
    pub walked_directory: Option<InodeNumber>,
}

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

/// A `flock` or `fcntl` lock. The two families do not conflict with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdvisoryLock {
    pub inode: InodeNumber,
    pub is_flock: bool,
    /// Unique within a client.
    pub owner: u64,
    pub process_id: u32,
    pub first_byte: u64,
    pub last_byte: u64,
    pub is_exclusive: bool,
}

impl AdvisoryLock {
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.inode, self.is_flock) == (other.inode, other.is_flock)
            && self.first_byte <= other.last_byte
            && other.first_byte <= self.last_byte
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdvisoryAction {
    Test,
    /// Never waits. After a conflict the leader sends one `AdvisoryLocksChanged` when a retry may succeed.
    Lock,
    Unlock,
}

impl AdvisoryAction {
    /// Applies this successful action to `held`, the locks of one client.
    pub fn apply_to(self, held: &mut Vec<AdvisoryLock>, lock: AdvisoryLock) {
        if self == Self::Test {
            return;
        }
        let replaced: Vec<_> =
            held.extract_if(.., |old| old.owner == lock.owner && old.overlaps(&lock)).collect();
        for old in replaced {
            if old.first_byte < lock.first_byte {
                held.push(AdvisoryLock { last_byte: lock.first_byte - 1, ..old });
            }
            if old.last_byte > lock.last_byte {
                held.push(AdvisoryLock { first_byte: lock.last_byte + 1, ..old });
            }
        }
        if self == Self::Lock {
            held.push(lock);
        }
    }
}

/// Locks that a client has released early. It holds them unless a record with at least that number has applied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReleasedLocks {
    pub transaction_number: u64,
    pub locks: Vec<(KeyRange, LockMode)>,
}

/// A change that kernels must learn of, because they use their copy of the inode without a request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct InodeChange {
    pub kind: ChangeKind,
    pub inode: InodeNumber,
    /// Clients report the regular files that they have open. Any client that has seen another inode may be using it.
    pub is_regular_file: bool,
}

/// Each kind has its own notifications, because the update of a path can wait for a kernel lock that a `chown` holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChangeKind {
    /// The rename of a directory.
    Path,
    /// A change of the owner or group.
    Owner,
}

impl ChangeKind {
    pub const ALL: [Self; 2] = [Self::Path, Self::Owner];
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MoveLockMode {
    /// Held from before the rename of `directories`, which may be equal, until its `AnnounceChange` has been sent.
    Move { directories: [InodeNumber; 2], waits: bool },
    /// Keeps other clients from renaming the directories that this one may be using, and permits any rename.
    Retry,
}

/// A larger [`InodeSet`] becomes `All` (I12).
const MAX_LISTED_INODES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InodeSet {
    Listed(Vec<InodeNumber>),
    All,
}

impl Default for InodeSet {
    fn default() -> Self {
        Self::Listed(Vec::new())
    }
}

impl InodeSet {
    pub fn add_all(&mut self, other: Self) {
        match (self, other) {
            (Self::Listed(listed), Self::Listed(added))
                if listed.len() + added.len() <= MAX_LISTED_INODES =>
            {
                listed.extend(added)
            }
            (set, _) => *set = Self::All,
        }
    }
}

/// The soft state that a client holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClientReport {
    pub locks: Vec<(KeyRange, LockMode)>,
    pub released: Vec<ReleasedLocks>,
    pub open_inodes: Vec<InodeNumber>,
    /// See `WatchSize`.
    pub watched_inodes: Vec<InodeNumber>,
    pub advisory_locks: Vec<AdvisoryLock>,
    /// Credit received and not yet returned, whether it is spent or not.
    pub credit: Credit,
    pub time: HybridTime,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientMessage {
    /// `client_id: None` registers a new client. `name` identifies the node to the operator.
    Open {
        client_id: Option<ClientId>,
        /// Rises with each report that the client builds.
        stream_number: u64,
        name: String,
        /// The client's setting. It is stored at registration, and every leader uses it for this client.
        lease: Duration,
        report: ClientReport,
    },
    /// Unregisters the client after its last commit. Answered by `Fenced`.
    Close,
    /// `sent_at` is on the client's monotonic clock, and is echoed.
    RenewLease {
        sent_at: Duration,
    },
    /// Lists the locks that an operation lacks and, under a ticket, also those that it holds and must not lose.
    /// They are granted together, and the
    /// client pins nothing while it waits, so requests cannot deadlock. An operation that turns out to need
    /// more sends a larger request under its ticket before it unpins, so the oldest operation always finishes.
    RequestLocks {
        request_id: RequestId,
        ticket: Option<Ticket>,
        locks: Vec<LockSpec>,
    },
    /// Asks for exclusive locks on those of `ranges` that nobody else holds or waits for. Answered by a `Grant`
    /// that lists them as transfers without contents, and that may be delayed until the next message.
    ReclaimLocks(Vec<KeyRange>),
    Release(Release),
    /// Withdraws inodes that were reported open.
    CloseInodes(Vec<InodeNumber>),
    /// Asks for a view of a lock range, which need not be held. Answered by `View`.
    GetView {
        request_id: RequestId,
        range: KeyRange,
    },
    /// Asks whether another client has `inode` open. Answered by `OpenElsewhere`, after lock recovery.
    CheckOpenElsewhere {
        request_id: RequestId,
        inode: InodeNumber,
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
    },
    /// Returns credit that is unspent, or whose transaction has committed or written nothing.
    ReturnCredit(Credit),
    Advisory {
        request_id: RequestId,
        action: AdvisoryAction,
        lock: AdvisoryLock,
        /// A conflict is answered only after its holder has confirmed that it is not closing the file.
        confirms_conflict: bool,
    },
    /// Follows the unlocks of every file that was closed when `ConfirmAdvisoryLocks` arrived on this stream.
    AdvisoryLocksConfirmed {
        confirmation_id: u64,
    },
    /// Restarts the deadlines of the client's revocations of locks and credit, which wait for slow stores.
    ExtendRevocations,
    /// Whether the client has changed `directory` within the last window, and has not sent that change's commit.
    WriterProbed {
        directory: InodeNumber,
        is_writing: bool,
    },
    /// Subscribes to `UpdateSize` for an open inode. Precedes the release of its lock.
    WatchSize(InodeNumber),
    UnwatchSize(InodeNumber),
    /// Sent under the exclusive lock. Answered by `SizeAnnounced` when every watcher has answered or is fenced.
    AnnounceSize {
        request_id: RequestId,
        inode: InodeNumber,
        size_bytes: u64,
    },
    /// The client may be unable to release the inode's lock until its `AnnounceSize` requests are answered.
    ReleaseBlocked(InodeNumber),
    /// Answers `UpdateSize` or `UpdateSizeWithoutLock`.
    SizeUpdated {
        announcement_id: u64,
    },
    /// The client has renamed a directory, or changed an owner or group. `request_id` rises, also from one stream to the next.
    AnnounceChange {
        request_id: RequestId,
        change: InodeChange,
    },
    /// Answers `InodesChanged`. `Open` counts as one of each kind, for all inodes.
    ChangesHandled(ChangeKind),
    /// Answered by `MovesLocked`.
    LockMoves {
        request_id: RequestId,
        mode: MoveLockMode,
    },
    /// Releases the lock of a `LockMoves`, or cancels the request.
    UnlockMoves {
        request_id: RequestId,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerMessage {
    /// The first message from a server that considers itself the leader.
    Ready,
    /// Like `Ready`, from a leader with so many clients that this one should connect through a follower.
    /// It is also sent once on an open stream, whose client then moves to a follower unless it uses one.
    ReadyForRelay,
    /// From a relay that has sent nothing else for a hundredth of a lease, so that its failure is noticed early.
    RelayHeartbeat,
    /// Also a lease renewal, counted from the time at which `Open` was sent.
    Opened {
        client_id: ClientId,
        leader_time: HybridTime,
    },
    /// Ends the stream. `leader` is a server index.
    NotLeader {
        leader: Option<u32>,
    },
    /// Ends the stream. `last_applied_transaction` is 0 if none applied or the record of it has expired.
    Fenced {
        last_applied_transaction: u64,
    },
    LeaseRenewed {
        sent_at: Duration,
        /// The leader's wall clock.
        leader_time: HybridTime,
    },
    Grant(Box<Grant>),
    Revoke(Revocation),
    View {
        request_id: RequestId,
        view: Box<View>,
    },
    OpenElsewhere {
        request_id: RequestId,
        is_open: bool,
    },
    Committed {
        transaction_number: u64,
        outcome: CommitOutcome,
    },
    /// A cut froze every tree with an id up to this one. A hint that saves a refused commit.
    TreesFinalized {
        last_tree_id: TreeId,
    },
    Segments {
        request_id: RequestId,
        batch: SegmentBatch,
    },
    InodeGroup {
        request_id: RequestId,
        group: InodeGroup,
    },
    /// A grant is at least `required_bytes`.
    Credit {
        kind: CreditKind,
        result: Result<u64, CreditRefusal>,
    },
    /// Asks the client to commit and to return all its credit.
    RevokeCredit,
    /// `conflict: None` is success.
    Advisory {
        request_id: RequestId,
        conflict: Option<AdvisoryLock>,
    },
    AdvisoryLocksChanged(InodeNumber),
    ConfirmAdvisoryLocks {
        confirmation_id: u64,
        inode: InodeNumber,
    },
    /// Answered by `WriterProbed`.
    ProbeWriter(InodeNumber),
    /// Other clients may have announced changes of these inodes. Answered by `ChangesHandled`.
    InodesChanged(ChangeKind, InodeSet),
    ChangeAnnounced {
        request_id: RequestId,
    },
    MovesLocked {
        request_id: RequestId,
        is_granted: bool,
    },
    /// A hint that a further client has looked up the `walked_directory` of a recent release.
    DirectoryWalked(InodeNumber),
    /// Asks this client to delete the orphans that nobody has open.
    SweepOrphans,
    /// Another client has resized a watched inode. Precedes every later grant of its lock.
    UpdateSize {
        announcement_id: u64,
        inode: InodeNumber,
        size_bytes: u64,
    },
    /// Repeats an unanswered `UpdateSize` after `ReleaseBlocked`.
    UpdateSizeWithoutLock {
        announcement_id: u64,
        inode: InodeNumber,
    },
    SizeAnnounced {
        request_id: RequestId,
        is_watched: bool,
    },
}

impl ServerMessage {
    /// Whether no request waits for this message, so that it may share the packet of a later one.
    pub fn is_deferrable(&self) -> bool {
        matches!(self, Self::Grant(grant) if grant.request_id == 0)
    }
}
