//! Held views: the tree roots and the ledger of one moment, whose blocks the stores keep while `fsck` reads them.

use logmerge_format::{FieldSince, NodeRef, TreeId, VariantSince};
use serde::{Deserialize, Serialize};

use super::{HeldViewUsage, SegmentState, SnapshotInfo};

/// What a segment holds. Its first published block decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentKind {
    /// Freed whole, by the retirement of the tree (I8).
    Log(TreeId),
    Data,
    /// Output of a merge task or a splice.
    Merge,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HeldViewRequest {
    /// Holds the current state for one lease, unless the id is already held. Answered by `Roots`.
    Create,
    /// Holds the view for one more lease. Answered by `Done`.
    Renew,
    /// Answered by `Segments`, which is empty past the last published segment.
    ReadSegments { first_segment_id: u64 },
    /// Answered by `Done`.
    Release,
    /// Like `ReadSegments` from this id on, but with the blocks that only snapshots have, which that omits.
    #[serde(with = "VariantSince::<5>")]
    ReadRetainedSegments(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HeldViewResponse {
    Done,
    Roots(HeldViewRoots),
    Segments(Vec<(SegmentKind, SegmentState)>),
    /// The leader changed, the lease expired, or a store needed the space.
    Lost,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeldViewRoots {
    pub main_root: Option<NodeRef>,
    pub log_roots: Vec<(TreeId, NodeRef)>,
    /// `None` while usage is being counted.
    #[serde(with = "FieldSince::<5>")]
    pub usage: Option<HeldViewUsage>,
    /// Oldest first.
    #[serde(with = "FieldSince::<5>")]
    pub snapshots: Vec<SnapshotInfo>,
    /// Blocks of deleted snapshots have yet to be freed.
    #[serde(with = "FieldSince::<5>")]
    pub is_reclaiming: bool,
}
