//! Key-range locks, their views, and the inodes that clients use without a lock.

use bytes::Bytes;
use std::time::Duration;

use logmerge_format::{ClientId, FieldSince, HybridTime, InodeNumber, Key, KeyRange, Sequence};
use serde::{Deserialize, Serialize};

use super::{Prefetch, RequestId, ShardKeys, View};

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
    pub prefetch: Prefetch,
}

/// The limit on the sum of [`ItemRange::size_bytes`] in one release or grant.
pub const MAX_TRANSFER_BYTES: usize = 128 << 10;

/// Every durable item of `keys`, in key order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ItemRange {
    pub keys: KeyRange,
    pub items: Vec<(Key, Bytes)>,
}

impl ItemRange {
    /// Copies the longest prefix of `keys` that fits in `remaining_bytes`, and subtracts its size. An `Err` among `items`
    /// is the key from which they are unknown.
    pub fn copy_prefix<'a>(
        keys: &KeyRange,
        items: impl Iterator<Item = Result<(&'a Key, &'a Bytes), Key>>,
        remaining_bytes: &mut usize,
    ) -> Option<Self> {
        let mut free_bytes = remaining_bytes.checked_sub(size_of::<Self>())?;
        let mut prefix = Self { keys: keys.clone(), items: Vec::new() };
        for item in items {
            prefix.keys.end = match item {
                Ok((key, value)) if key.as_bytes().len() + value.len() <= free_bytes => {
                    free_bytes -= key.as_bytes().len() + value.len();
                    prefix.items.push((key.clone(), value.clone()));
                    continue;
                }
                Ok((key, _)) => key.clone(),
                Err(key) => key,
            };
            break;
        }
        (!prefix.keys.is_empty()).then(|| {
            *remaining_bytes = free_bytes;
            prefix
        })
    }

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

/// A lock range whose newest items may be only in intent records, so that views lack them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnpublishedRange {
    pub range: KeyRange,
    /// At most one of them has yet to commit its changes of `range`.
    pub writer_ids: Vec<ClientId>,
}

impl UnpublishedRange {
    pub fn clip_to_shard(&self, keys: &ShardKeys) -> Option<Self> {
        Some(Self { range: keys.clip_range(&self.range)?, writer_ids: self.writer_ids.clone() })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// 0 in the answer to `ReclaimLocks`, and for the `recipient` of a release.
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
    /// These follow the grant at once, so the client keeps their shared locks only for the operation that has requested them.
    pub revocations: Vec<Revocation>,
    /// Directories with several writers, whose time was requested shared and is not locked. The operation
    /// reads it once from `view`, which is then linearizable.
    pub unlocked_times: Vec<InodeNumber>,
    /// `view` has every change of `unlocked_times` that other clients completed before the request.
    pub is_time_exact: bool,
    /// Covers `locks` and `unlocked_times`.
    pub view: View,
    /// Inodes in the exclusive `locks` and `transfers` that other clients have reported open.
    pub open_elsewhere: Vec<InodeNumber>,
    /// The highest committed sequence. The client stamps above it.
    pub max_sequence: Sequence,
    pub time: HybridTime,
    /// The parts of the shared `locks` and `transfers` that the client must not read through any view, until a later grant
    /// has them without this mark.
    #[serde(with = "FieldSince::<5>")]
    pub unpublished: Vec<UnpublishedRange>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revocation {
    pub revocation_id: u64,
    pub required: KeyRange,
    /// The holder also gives up as much of this range as it is not using.
    pub desired: KeyRange,
    /// The strongest mode that the holder may keep.
    pub retained: Option<LockMode>,
    /// The client to which the holder may offer transfers. `None` if the range has many holders, or if the requester needs a view.
    /// The holder then commits its changes of the range.
    pub requester: Option<ClientId>,
    pub prefetch: Prefetch,
}

/// Every revocation is answered by one release, also if the client no longer holds the range.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Release {
    /// `None` for a voluntary release.
    pub revocation_id: Option<u64>,
    /// The `requester` of the revocation. The other shards of a release grant it their `transfers` unasked.
    pub recipient: Option<ClientId>,
    /// The number of grants that the client had received on this stream. The release has no effect on what
    /// later grants, still in transit, gave it. A client reports a new count with its next lease renewal at the latest.
    pub grant_count: u64,
    /// The client's mode on each range is restricted to the given one ([`LockMode::restrict_to`]).
    pub ranges: Vec<(KeyRange, Option<LockMode>)>,
    /// Their contents are kept for later grants. The answer to a revocation also offers their locks to its requester.
    pub transfers: Vec<Transfer>,
    /// Inodes in `ranges` that are still open on this client.
    pub open_inodes: Vec<InodeNumber>,
    pub time: HybridTime,
    /// Unless 0, this release and the later ones of its keys take effect only when a record with at least this number has applied.
    pub awaited_transaction: u64,
    /// The parts of `ranges` whose changes are durable but not committed. The client keeps a shared lock on them until that commit.
    /// Its changes of all other parts are committed when the release takes effect, except those of a directory time that it has
    /// not listed here before and may still write.
    #[serde(with = "FieldSince::<5>")]
    pub unpublished: Vec<KeyRange>,
}

/// Locks that a client has released early. It holds them unless a record with at least that number has applied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReleasedLocks {
    pub transaction_number: u64,
    pub locks: Vec<(KeyRange, LockMode)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientLockMessage {
    /// Lists the locks that an operation lacks and, under a ticket, also those that it holds and must not lose.
    /// They are granted together, and the
    /// client pins nothing while it waits, so requests cannot deadlock. An operation that turns out to need
    /// more sends a larger request under its ticket before it unpins, so the oldest operation always finishes.
    RequestLocks {
        request_id: RequestId,
        ticket: Option<Ticket>,
        locks: Vec<LockSpec>,
        /// No call waits for the operation, so the holders get no deadline.
        is_background: bool,
        /// The required ranges are to be granted without an [`UnpublishedRange`], also those that the client holds.
        #[serde(with = "FieldSince::<5>")]
        needs_view: bool,
        /// The ranges that the client's lock cache has space for. It limits the popular siblings in the grant.
        #[serde(with = "FieldSince::<6>")]
        spare_range_count: u32,
    },
    /// Asks for exclusive locks on those of `ranges` that nobody else holds or waits for. Answered by a `Grant`
    /// that lists them as transfers, and that may be delayed until the next message.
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
    /// Whether the client has changed the directory after receiving `probe`. It waits for that if it has changed it recently.
    WriterProbed {
        probe: WriterProbe,
        is_writing: bool,
    },
    /// Asks whether the `fenced_client_id` of the report held all of `locks`, and no other client has been granted a conflicting
    /// one since. Answered by `FencedLocksChecked`.
    CheckFencedLocks {
        request_id: RequestId,
        locks: Vec<(KeyRange, LockMode)>,
    },
    /// The client is unregistering, so nothing is replayed after its fence. A hint.
    AnnounceClose,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerLockMessage {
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
    /// Answered by `WriterProbed`.
    ProbeWriter {
        probe: WriterProbe,
        /// How long after its last change of the directory the client waits for its next one.
        window: Duration,
    },
    /// A hint that a further client has looked up this directory, which this client may be writing.
    DirectoryWalked(InodeNumber),
    FencedLocksChecked {
        request_id: RequestId,
        are_intact: bool,
    },
}

/// Asks whether a client keeps changing a directory.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriterProbe {
    pub directory: InodeNumber,
    pub query_id: u64,
}
