//! Messages between merge workers and the leader. Each request is safe to repeat.

use std::time::Duration;

use logmerge_format::{AttemptId, BlockId, Child, Key, KeyRange, NodeRef, SegmentId, VariantSince};
use serde::{Deserialize, Serialize};

use super::SegmentWrite;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerRequest {
    /// A long poll. Answered by `Assignment`, or by `NoTask` within `lease`, the worker's setting.
    PollTask { worker_name: String, is_dedicated: bool, is_fallback: bool, lease: Duration },
    /// Answered by `Segment` or `Obsolete`.
    AllocateSegment { attempt_id: AttemptId, generation_nonce: u64 },
    /// Answered by `Accepted` or `Obsolete`.
    ReportAttempt { attempt_id: AttemptId, generation_nonce: u64, report: AttemptReport },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerResponse {
    Assignment(Box<Assignment>),
    NoTask,
    Segment(SegmentId),
    Accepted,
    /// The attempt is not running: it expired, has already completed, or lost to another attempt.
    Obsolete,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub attempt_id: AttemptId,
    /// Distinguishes the attempt from one that gets the same id after a restore.
    pub generation_nonce: u64,
    /// The attempt's first segment.
    pub segment_id: SegmentId,
    /// The epoch of the leader's cluster map.
    pub map_epoch: u64,
    pub task: MergeTask,
    /// The format of the nodes to write, which every node of the cluster can read.
    pub node_format: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MergeTask {
    /// Roots of the log trees and intermediate trees that may hold keys in `input_range`.
    pub inputs: Vec<NodeRef>,
    pub input_range: KeyRange,
    pub target: MergeTarget,
    /// Lost nodes of `inputs` that count as empty.
    pub discarded_ids: Vec<BlockId>,
    pub rewrite_policy: RewritePolicy,
}

/// How much of a leaf its delta may remove before the leaf is rewritten, which frees that space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum RewritePolicy {
    /// An eighth of its item bytes.
    #[default]
    SaveSpace,
    /// Half of them.
    SaveWrites,
    /// Three quarters of them. Only this policy removes a leaf's first item.
    #[serde(with = "VariantSince::<5>")]
    MinimizeWrites(()),
}

impl RewritePolicy {
    pub fn get_max_removed_bytes(self, leaf_item_bytes: usize) -> usize {
        match self {
            Self::SaveSpace => leaf_item_bytes / 8,
            Self::SaveWrites => leaf_item_bytes / 2,
            Self::MinimizeWrites(()) => leaf_item_bytes / 4 * 3,
        }
    }

    pub fn can_remove_first_item(self) -> bool {
        self == Self::MinimizeWrites(())
    }
}

/// A tree node that no replica has intact.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostNode {
    pub node: NodeRef,
    /// As in its parent, or the minimum key for a root.
    pub first_key: Key,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MergeTarget {
    /// The output replaces the items of `parent` in `leaf_range`, which contains the task's `input_range`.
    /// `parent` is a last-level parent, or the root of a main tree that has none.
    MainTree { parent: Option<NodeRef>, leaf_range: KeyRange },
    /// The output is a new tree that keeps sequences and delete markers.
    IntermediateTree,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AttemptReport {
    /// Renews the attempt's lease.
    Running,
    Completed(AttemptResult),
    Failed(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttemptResult {
    /// The leaves of `leaf_range` in key order, or the root of the intermediate tree.
    pub nodes: Vec<Child>,
    /// The items of the inputs in `input_range`, superseded versions included.
    pub input_item_count: u64,
    pub writes: Vec<SegmentWrite>,
    pub read_bytes: u64,
}
