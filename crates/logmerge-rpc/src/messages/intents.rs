//! The records of a client's intent log, and the messages about its segments. See `docs/internals/intent-log.md`.

use std::collections::BTreeSet;

use bytes::Bytes;
use logmerge_format::{
    BlockRef, ClientId, FormatError, HybridTime, Item, SegmentId, Sequence, StoreId, UsageDeltas, Version,
    Versioned,
};
use serde::{Deserialize, Serialize};

use super::{RaftPosition, RequestId, WitnessRecord};

/// Of an encoded record.
pub const MAX_INTENT_RECORD_BYTES: usize = 128 << 10;
/// Limits the sum of the lengths of a segment's records.
pub const MAX_INTENT_SEGMENT_BYTES: usize = 1 << 20;
/// Limits the block indexes of a segment.
pub const MAX_INTENT_SEGMENT_BLOCKS: u32 = 4096;
/// For each client.
pub const MAX_OPEN_INTENT_SEGMENTS: usize = 4;
/// In a status.
pub const MAX_PENDING_INTENT_LOGS: usize = 10;

/// The changes of a client since its previous record or commit. It references no unpublished data block.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IntentRecord {
    pub client_id: ClientId,
    /// Starts at 1 for each client id, and continues across segments. A commit with unrecorded changes consumes a number too.
    pub record_number: u64,
    pub sequence: Sequence,
    /// At least as late as every clock reading in `items`.
    pub time: HybridTime,
    /// The latest Raft entry that the client has heard of. `items` may depend on it before the witnesses have it.
    pub position: Option<WitnessRecord>,
    /// Encoded as in a log tree.
    pub items: Vec<Item>,
    /// Data blocks of the committed extents that `items` overwrite or delete.
    pub released_blocks: Vec<BlockRef>,
    /// Of `items` alone.
    pub usage_deltas: UsageDeltas,
}

impl IntentRecord {
    pub fn encode(&self) -> Bytes {
        let record = Versioned { version: Version::INTENT_LOG, value: self };
        postcard::to_vec(&record).expect("a record has no field of a later version").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let record = postcard::from_bytes::<Versioned<Self>>(bytes);
        record.map(|record| record.value).map_err(|error| FormatError(format!("intent record: {error}")))
    }
}

/// An open segment, each of whose blocks is one [`IntentRecord`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntentSegment {
    pub segment_id: SegmentId,
    /// Of the cluster map at the opening. A store refuses appends once the segment's group has a higher one.
    pub epoch: u64,
    /// Of the segment's group at the opening.
    pub stores: Vec<StoreId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientIntentMessage {
    /// Answered by `SegmentOpened`. Segment ids rise.
    OpenSegment { request_id: RequestId },
    /// Frees the client's segments below `end_id`, which have no record above `last_record_number`. It must follow the
    /// `Committed` of a record whose `last_intent_number` is at least that. Not answered.
    CloseSegments { end_id: SegmentId, last_record_number: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerIntentMessage {
    /// The witnesses have the opening. Without a `segment`, the client uses ordinary commits and asks again later.
    SegmentOpened { request_id: RequestId, segment: Option<IntentSegment>, position: RaftPosition },
    /// Asks the client to commit and to close its segments below `end_id`, also those that it does not know. It is repeated.
    RevokeSegments { end_id: SegmentId },
}

/// A log whose records may have lost a replica, or whose seal has failed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PendingIntentLog {
    pub client_id: ClientId,
    pub client_name: String,
    /// Of its open segments.
    pub stores: BTreeSet<StoreId>,
    /// Why the client cannot be fenced yet.
    pub seal_error: Option<String>,
}
