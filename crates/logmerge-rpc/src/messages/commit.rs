//! The commit record and its outcome.

use logmerge_format::{
    BlockRef, CommitSummary, FieldSince, HybridTime, NodeRef, SegmentId, Sequence, TreeId, UsageDeltas,
};
use serde::{Deserialize, Serialize};

use super::SegmentWrite;

/// A client resends a record unchanged until it has an outcome. It may meanwhile send one more, if both have the same
/// `base_tree`. That one is refused if the first is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitRecord {
    /// Starts at 1 for each client id. A refused record also consumes its number.
    pub transaction_number: u64,
    /// The active tree that `root` was built on. `None` starts a new tree and freezes the previous one, which
    /// then joins the next cut.
    pub base_tree: Option<TreeId>,
    pub root: NodeRef,
    pub sequence: Sequence,
    /// At least as late as every clock reading in the commit.
    pub time: HybridTime,
    pub summary: CommitSummary,
    /// Blocks of the log tree. Their segments belong to that tree from now on (I8).
    pub log_writes: Vec<SegmentWrite>,
    pub data_writes: Vec<SegmentWrite>,
    /// Data blocks of the committed extents that this commit overwrites or deletes.
    pub released_blocks: Vec<BlockRef>,
    /// Segments that the client will not write again: full ones and those of failed or refused attempts.
    /// They are sealed after the writes are published. Sealed and unknown ids are ignored.
    pub sealed_segments: Vec<SegmentId>,
    /// `None` if the client has not known of version 5. From that version on, such a record causes a recount.
    #[serde(with = "FieldSince::<5>")]
    pub usage_deltas: Option<UsageDeltas>,
    /// With this commit, the changes of every [`IntentRecord`](super::IntentRecord) up to this number are published.
    #[serde(with = "FieldSince::<5>")]
    pub last_intent_number: u64,
}

/// A refused record changes nothing but the transaction number. The client writes the same items again, into
/// an empty tree with fresh segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitOutcome {
    Applied {
        tree_id: TreeId,
    },
    /// Refused: a cut froze `base_tree`.
    TreeFinalized,
    /// Refused: a write was acknowledged under an old placement group epoch, or the limit on open batches sealed its
    /// segment.
    StaleEpoch,
}
