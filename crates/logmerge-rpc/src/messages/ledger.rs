//! The cluster map and the segment ledger, as other nodes see them.

use std::collections::BTreeMap;
use std::ops::Range;

use logmerge_format::{SegmentId, StoreId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// The number of stores in a placement group, if the cluster has that many.
pub const REPLICA_COUNT: usize = 3;
/// If a writer would have to try more segments than this on average to find a writable group, it waits for the stores.
pub const MAX_SEGMENTS_PER_WRITABLE_SEGMENT: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// At least the highest group epoch. It rises with each store start and each placement change.
    pub epoch: u64,
    pub store_addresses: BTreeMap<StoreId, String>,
    pub groups: Vec<PlacementGroup>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlacementGroup {
    pub epoch: u64,
    /// The stores that receive writes. A write is durable at a majority of them.
    pub stores: Vec<StoreId>,
    /// Replaced stores. They keep and serve their blocks until `stores` have reconciled past `epoch`.
    pub leaving_stores: Vec<StoreId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StoreMembership {
    /// Holds a share of the placement groups.
    #[default]
    Active,
    /// An administrator has asked for its groups to move to other stores.
    Draining,
    /// Down for `store_failure_timeout`, so its groups move to other stores. It is active again when it is up.
    Failed,
    /// Drained and no longer in the cluster map. Its registration is refused.
    Removed,
}

impl PlacementGroup {
    pub fn has_majority(&self, is_counted: impl Fn(StoreId) -> bool) -> bool {
        self.stores.iter().filter(|store_id| is_counted(**store_id)).count() > self.stores.len() / 2
    }

    /// Leaving stores included.
    pub fn contains_store(&self, store_id: StoreId) -> bool {
        self.stores.contains(&store_id) || self.leaving_stores.contains(&store_id)
    }
}

impl ClusterMap {
    pub fn get_group(&self, segment_id: SegmentId) -> &PlacementGroup {
        &self.groups[self.get_group_index(segment_id)]
    }

    pub fn get_group_index(&self, segment_id: SegmentId) -> usize {
        // The multiplication spreads the first ids of equal-sized batches over all groups.
        let hash = segment_id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        hash as usize % self.groups.len()
    }
}

/// A batch of segment ids allocated to one writer.
pub type SegmentBatch = Range<u64>;

/// Consecutive durable blocks of one segment, ready to be published (I1).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentWrite {
    pub segment_id: SegmentId,
    /// The lowest group epoch under which any of these blocks was sent.
    pub epoch: u64,
    /// Starts at or after the segment's `published_count`. Skipped blocks are dead.
    pub block_indexes: Range<u32>,
    /// Sum of the blocks' lengths.
    pub length_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentState {
    pub segment_id: SegmentId,
    pub sealed: bool,
    /// One above the highest published block index.
    pub published_count: u32,
    pub live_blocks: RoaringBitmap,
    pub live_bytes: u64,
}

impl SegmentState {
    /// A dead block never becomes live (I7).
    pub fn is_block_dead(&self, block_index: u32) -> bool {
        (self.sealed || block_index < self.published_count) && !self.live_blocks.contains(block_index)
    }
}

/// All blocks of one segment that were live in a held view, and that none of its trees referenced. No later tree references them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeakedBlocks {
    pub segment_id: SegmentId,
    pub block_indexes: RoaringBitmap,
    /// Sum of the blocks' lengths.
    pub length_bytes: u64,
}

/// Part of the ledger, read from one version and limited to the groups of one store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerPage {
    /// The number of ledger changes before this version.
    pub version: u64,
    /// The epoch of the cluster map that selected the segments.
    pub map_epoch: u64,
    /// Allocated ids. A segment in this range that `segments` omits is dead, or is not placed on the store.
    pub covered_ids: Range<u64>,
    pub segments: Vec<SegmentState>,
    pub is_last: bool,
}

/// The present state of the segments of one store that changed after a given ledger version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerChanges {
    /// Every change up to this version is included.
    pub version: u64,
    pub map_epoch: u64,
    /// A freed segment appears sealed, with no live blocks.
    pub segments: Vec<SegmentState>,
    pub is_last: bool,
}
