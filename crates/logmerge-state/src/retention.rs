//! The part of the ledger that says which live blocks only snapshots have.
//!
//! 1. A snapshot has the data blocks that are live at its creation, and the merge blocks that are live when it is merged.
//!    Snapshots are merged in id order. So the snapshots that have a block are an interval of ids.
//! 2. The **birth** of a block is the newest snapshot that cannot have it. A segment's blocks are published in index order, so it
//!    has at most one birth record for each snapshot, and a creation writes none.
//! 3. A freed block that some snapshot has is **retained**: it stays live, and joins the **dead list** of the newest such snapshot.
//!    The other live blocks are **current**.
//! 4. The entries of a deleted snapshot's dead list pass to its predecessor if that has their blocks, and are freed otherwise.
//! 5. The discard of a lost log node can undo the change that has freed a block. That block is then **revived**: it is current again.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use logmerge_format::{BlockId, BlockRef, SegmentId, SnapshotId};
use logmerge_rpc::messages::SegmentKind;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::BLOCK_OVERHEAD_BYTES;

/// The snapshots that have a block. Any of them may have been deleted since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SnapshotRange {
    pub last_id: SnapshotId,
    pub first_id: SnapshotId,
}

impl SnapshotRange {
    fn start_at(last_id: SnapshotId) -> std::ops::RangeFrom<Self> {
        Self { last_id, first_id: SnapshotId(0) }..
    }
}

/// Some blocks of one segment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlockSet {
    pub indexes: RoaringBitmap,
    pub length_bytes: u64,
}

impl BlockSet {
    pub fn compute_stored_bytes(&self) -> u64 {
        self.length_bytes + self.indexes.len() * BLOCK_OVERHEAD_BYTES
    }

    fn add_blocks(&mut self, other: &Self) {
        self.indexes |= &other.indexes;
        self.length_bytes += other.length_bytes;
    }
}

/// The retained blocks of one segment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct RetainedSegment {
    kind: SegmentKind,
    /// Their ranges are distinct.
    entries: Vec<(SnapshotRange, BlockSet)>,
}

/// Space on a store, per-block overhead included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct RangeTotals {
    stored_bytes: u64,
    /// The part that is merge blocks.
    tree_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Retention {
    snapshot_ids: OrdSet<SnapshotId>,
    /// The stored bytes of each merged snapshot's tree.
    tree_sizes: OrdMap<SnapshotId, u64>,
    /// The deleted snapshots that still have a dead list.
    deleted_ids: OrdSet<SnapshotId>,
    /// Each applies from its block to the next record of the segment. Without one, a block is older than every snapshot.
    births: OrdMap<BlockId, SnapshotId>,
    segments: OrdMap<SegmentId, Arc<RetainedSegment>>,
    dead_lists: OrdSet<(SnapshotId, SegmentId)>,
    totals: OrdMap<SnapshotRange, RangeTotals>,
    length_bytes: u64,
    stored_bytes: u64,
    /// The stored bytes of the current merge blocks. `None` before the cluster version of snapshots.
    pub main_tree_bytes: Option<u64>,
    /// The part of `main_tree_bytes` that the newest merged snapshot has.
    shared_bytes: u64,
}

impl Retention {
    pub fn length_bytes(&self) -> u64 {
        self.length_bytes
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn shared_bytes(&self) -> u64 {
        self.shared_bytes
    }

    pub fn needs_reclaim(&self) -> bool {
        !self.deleted_ids.is_empty()
    }

    pub fn list_digest_numbers(&self) -> [u64; 5] {
        let [birth_count, entry_count] = [self.births.len(), self.dead_lists.len()].map(|count| count as u64);
        [birth_count, entry_count, self.stored_bytes, self.shared_bytes, self.main_tree_bytes.unwrap_or(0)]
    }

    /// `id` is above every earlier one.
    pub fn add_snapshot(&mut self, id: SnapshotId) {
        self.snapshot_ids.insert(id);
    }

    /// `id` is the oldest snapshot that is not merged.
    pub fn mark_merged(&mut self, id: SnapshotId) {
        self.shared_bytes = self.main_tree_bytes.unwrap_or(0);
        self.tree_sizes.insert(id, self.shared_bytes);
    }

    pub fn remove_snapshot(&mut self, id: SnapshotId) {
        self.snapshot_ids.remove(&id);
        self.tree_sizes.remove(&id);
        self.deleted_ids.insert(id);
        self.shared_bytes = self.tree_sizes.get_max().map_or(0, |&(newest_id, tree_bytes)| {
            let totals = self.totals.range(SnapshotRange::start_at(newest_id));
            let own_totals = totals.filter(|(range, _)| range.first_id <= newest_id);
            tree_bytes.saturating_sub(own_totals.map(|(_, totals)| totals.tree_bytes).sum())
        });
    }

    /// Returns the newest snapshot that has taken its blocks of `kind`.
    fn find_newest_snapshot(&self, kind: SegmentKind) -> Option<SnapshotId> {
        match kind {
            SegmentKind::Log(_) => None,
            SegmentKind::Data => self.snapshot_ids.get_max().copied(),
            SegmentKind::Merge => self.tree_sizes.get_max().map(|(id, _)| *id),
        }
    }

    fn get_birth(&self, block_id: BlockId) -> SnapshotId {
        let record = self.births.get_prev(&block_id).filter(|(id, _)| id.segment_id == block_id.segment_id);
        record.map(|(_, birth)| *birth).unwrap_or_default()
    }

    /// Records the publication of the blocks from `first_block_id` on, which take `stored_bytes`.
    pub fn record_publication(&mut self, kind: SegmentKind, first_block_id: BlockId, stored_bytes: u64) {
        if let (SegmentKind::Merge, Some(tree_bytes)) = (kind, &mut self.main_tree_bytes) {
            *tree_bytes += stored_bytes;
        }
        if let Some(birth) = self.find_newest_snapshot(kind)
            && birth > self.get_birth(first_block_id)
        {
            self.births.insert(first_block_id, birth);
        }
    }

    /// Returns the snapshots that have a current block.
    pub fn find_snapshots(&self, kind: SegmentKind, block_id: BlockId) -> Option<SnapshotRange> {
        let last_id = self.find_newest_snapshot(kind)?;
        let first_id = *self.snapshot_ids.get_next(&SnapshotId(self.get_birth(block_id).0 + 1))?;
        (first_id <= last_id).then_some(SnapshotRange { last_id, first_id })
    }

    /// Returns the snapshots that have one of the live blocks `block_indexes`. The ranges may overlap.
    pub fn list_holders(
        &self,
        kind: SegmentKind,
        segment_id: SegmentId,
        mut block_indexes: RoaringBitmap,
    ) -> Vec<SnapshotRange> {
        let mut ranges = Vec::new();
        for (range, blocks) in self.segments.get(&segment_id).into_iter().flat_map(|segment| &segment.entries)
        {
            ranges.extend((!blocks.indexes.is_disjoint(&block_indexes)).then_some(*range));
            block_indexes -= &blocks.indexes;
        }
        // Later blocks are in fewer snapshots.
        ranges.extend(
            block_indexes
                .min()
                .and_then(|block_index| self.find_snapshots(kind, BlockId { segment_id, block_index })),
        );
        ranges
    }

    /// Records that `blocks` are no longer current. They are retained if snapshots have them.
    pub fn record_free(
        &mut self,
        kind: SegmentKind,
        segment_id: SegmentId,
        blocks: &BlockSet,
        snapshots: Option<SnapshotRange>,
    ) {
        // The length of leaked blocks is not verified, so the subtractions saturate.
        if let (SegmentKind::Merge, Some(tree_bytes)) = (kind, &mut self.main_tree_bytes) {
            *tree_bytes = tree_bytes.saturating_sub(blocks.compute_stored_bytes());
            if snapshots.is_some() {
                self.shared_bytes = self.shared_bytes.saturating_sub(blocks.compute_stored_bytes());
            }
        }
        if let Some(range) = snapshots {
            self.add_entry(kind, segment_id, range, blocks);
        }
    }

    /// Call it when the segment has no block left.
    pub fn remove_births(&mut self, segment_id: SegmentId) {
        while let Some((&block_id, _)) = self.births.get_next(&BlockId { segment_id, block_index: 0 })
            && block_id.segment_id == segment_id
        {
            self.births.remove(&block_id);
        }
    }

    pub fn is_retained(&self, BlockId { segment_id, block_index }: BlockId) -> bool {
        self.iterate_entries(segment_id).any(|blocks| blocks.indexes.contains(block_index))
    }

    /// Returns the number and the total length of the segment's retained blocks, without the cost of joining their bitmaps.
    pub fn count_retained_blocks(&self, segment_id: SegmentId) -> (u64, u64) {
        self.iterate_entries(segment_id).fold((0, 0), |(block_count, length_bytes), blocks| {
            (block_count + blocks.indexes.len(), length_bytes + blocks.length_bytes)
        })
    }

    pub fn get_retained_blocks(&self, segment_id: SegmentId) -> BlockSet {
        let mut retained = BlockSet::default();
        self.iterate_entries(segment_id).for_each(|blocks| retained.add_blocks(blocks));
        retained
    }

    fn iterate_entries(&self, segment_id: SegmentId) -> impl Iterator<Item = &BlockSet> {
        self.segments.get(&segment_id).into_iter().flat_map(|segment| &segment.entries).map(|entry| &entry.1)
    }

    /// Yields each range, and the stored bytes that are retained for exactly its snapshots.
    pub fn iterate_totals(&self) -> impl Iterator<Item = (SnapshotRange, u64)> {
        self.totals.iter().map(|(range, totals)| (*range, totals.stored_bytes))
    }

    fn update_totals(
        &mut self,
        kind: SegmentKind,
        range: SnapshotRange,
        blocks: &BlockSet,
        operation: fn(u64, u64) -> u64,
    ) {
        let stored_bytes = blocks.compute_stored_bytes();
        self.length_bytes = operation(self.length_bytes, blocks.length_bytes);
        self.stored_bytes = operation(self.stored_bytes, stored_bytes);
        let totals = self.totals.entry(range).or_default();
        totals.stored_bytes = operation(totals.stored_bytes, stored_bytes);
        if kind == SegmentKind::Merge {
            totals.tree_bytes = operation(totals.tree_bytes, stored_bytes);
        }
        if totals.stored_bytes == 0 {
            self.totals.remove(&range);
        }
    }

    fn add_entry(
        &mut self,
        kind: SegmentKind,
        segment_id: SegmentId,
        range: SnapshotRange,
        blocks: &BlockSet,
    ) {
        self.update_totals(kind, range, blocks, u64::strict_add);
        self.dead_lists.insert((range.last_id, segment_id));
        let create_segment = || Arc::new(RetainedSegment { kind, entries: Vec::new() });
        let entries =
            &mut Arc::make_mut(self.segments.entry(segment_id).or_insert_with(create_segment)).entries;
        let index = entries.binary_search_by_key(&range, |entry| entry.0).unwrap_or_else(|index| {
            entries.insert(index, (range, BlockSet::default()));
            index
        });
        entries[index].1.add_blocks(blocks);
        entries[index].1.indexes.optimize();
    }

    /// Makes `block` current if it is a retained data block. It keeps its birth, so every snapshot since then has it.
    pub fn revive_block(&mut self, block: BlockRef) {
        let BlockId { segment_id, block_index } = block.id;
        if !self.is_retained(block.id) || self.segments[&segment_id].kind != SegmentKind::Data {
            return;
        }
        let entries = &mut Arc::make_mut(&mut self.segments[&segment_id]).entries;
        let position = entries.iter().position(|(_, blocks)| blocks.indexes.contains(block_index));
        let entry_index = position.expect("the block is retained");
        let (range, blocks) = &mut entries[entry_index];
        blocks.indexes.remove(block_index);
        // The length of leaked blocks is not verified.
        let max_bytes = if blocks.indexes.is_empty() { u64::MAX } else { block.length_bytes.into() };
        let (range, length_bytes) = (*range, blocks.length_bytes.min(max_bytes));
        blocks.length_bytes -= length_bytes;
        entries.retain(|(_, blocks)| !blocks.indexes.is_empty());
        if entries.iter().all(|(other, _)| other.last_id != range.last_id) {
            self.dead_lists.remove(&(range.last_id, segment_id));
        }
        if entries.is_empty() {
            self.segments.remove(&segment_id);
        }
        let revived = BlockSet { indexes: [block_index].into(), length_bytes };
        self.update_totals(SegmentKind::Data, range, &revived, u64::strict_sub);
    }

    /// Takes one segment from the dead list of a deleted snapshot. Returns its blocks that no snapshot has, which may be none.
    pub fn reclaim_next_segment(&mut self) -> Option<(SegmentId, BlockSet)> {
        let (deleted_id, segment_id) = loop {
            let deleted_id = *self.deleted_ids.get_min()?;
            match self.dead_lists.get_next(&(deleted_id, SegmentId(0))) {
                Some(&entry) if entry.0 == deleted_id => break entry,
                _ => self.deleted_ids.remove(&deleted_id),
            };
        };
        self.dead_lists.remove(&(deleted_id, segment_id));
        let segment = Arc::make_mut(&mut self.segments[&segment_id]);
        let entries = Vec::from_iter(segment.entries.extract_if(.., |entry| entry.0.last_id == deleted_id));
        let kind = segment.kind;
        if segment.entries.is_empty() {
            self.segments.remove(&segment_id);
        }
        let (predecessor_id, mut freed) =
            (self.snapshot_ids.get_prev(&deleted_id).copied(), BlockSet::default());
        for (range, blocks) in entries {
            self.update_totals(kind, range, &blocks, u64::strict_sub);
            match predecessor_id.filter(|id| *id >= range.first_id) {
                Some(last_id) => {
                    self.add_entry(kind, segment_id, SnapshotRange { last_id, ..range }, &blocks)
                }
                None => freed.add_blocks(&blocks),
            }
        }
        Some((segment_id, freed))
    }
}
