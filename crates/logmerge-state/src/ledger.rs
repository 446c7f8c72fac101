//! The segment ledger: which blocks are live.
//!
//! 1. An allocated segment is open while its bit is set in its batch, and sealed for good afterwards.
//! 2. Only an open segment accepts blocks, and only at or above its `published_count`. So a block that one
//!    version shows dead is dead in every later one (I7).
//! 3. A sealed segment without live blocks has no record, and neither has a batch without open segments.
//! 4. Callers check a whole command with `check_writes` and `check_frees` before they change anything.
//! 5. A freed block stays live for as long as a snapshot has it: see `retention.rs`.

use std::collections::BTreeMap;
use std::ops::Range;

use imbl::{OrdMap, OrdSet, Vector};
use logmerge_format::{
    AttemptId, BlockId, BlockRef, ClientId, FieldSince, MAX_BLOCK_BYTES, MAX_SEGMENT_BLOCKS, SegmentId,
    StoreId, VariantSince,
};
pub use logmerge_rpc::messages::SegmentKind;
use logmerge_rpc::messages::{
    ClusterMap, LeakedBlocks, LedgerChanges, LedgerPage, SegmentBatch, SegmentState, SegmentWrite,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::BLOCK_OVERHEAD_BYTES;
use crate::retention::{BlockSet, Retention, SnapshotRange};

/// One bit for each segment of a batch.
type SegmentMask = u16;
pub const BATCH_SEGMENTS: u64 = SegmentMask::BITS as u64;
/// 4 MiB; more than 5 s of changes at 40,000 commits a second.
const MAX_RETAINED_CHANGES: usize = if cfg!(test) { 64 } else { 1 << 18 };
/// A read ends after it has visited this many segments, or returned `MAX_READ_BYTES` of bitmaps.
const MAX_READ_SEGMENTS: usize = if cfg!(test) { 20 } else { 16_384 };
const MAX_READ_BYTES: usize = 1 << 20;

/// The holder of open segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Writer {
    Client(ClientId),
    Attempt(AttemptId),
    /// Its blocks are never published. The stores keep them while the segment is open.
    #[serde(with = "VariantSince::<5>")]
    IntentLog(ClientId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("write was acknowledged under an old placement group epoch")]
    StaleEpoch,
    #[error("{0}")]
    Invalid(String),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Batch {
    writer: Writer,
    open_mask: SegmentMask,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Segment {
    kind: SegmentKind,
    published_count: u32,
    live_blocks: RoaringBitmap,
    live_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    batch_count: u64,
    open_batches: OrdMap<u64, Batch>,
    batches_by_writer: OrdSet<(Writer, u64)>,
    segments: OrdMap<SegmentId, Segment>,
    live_bytes: u64,
    live_block_count: u64,
    version: u64,
    /// The batch index and segments of the changes up to `version`.
    recent_changes: Vector<(u64, SegmentMask)>,
    #[serde(with = "FieldSince::<5>")]
    pub(crate) retention: Retention,
    /// Empty between commands.
    #[serde(skip)]
    freed_segments: Vec<SegmentId>,
}

/// Returns the batch index and the bit of `segment_id`.
fn locate_segment(segment_id: SegmentId) -> (u64, SegmentMask) {
    (segment_id.0 / BATCH_SEGMENTS, 1 << (segment_id.0 % BATCH_SEGMENTS))
}

fn list_segments(batch_index: u64, mask: SegmentMask) -> impl Iterator<Item = SegmentId> {
    let remaining_masks = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    remaining_masks
        .take_while(|mask| *mask != 0)
        .map(move |mask| SegmentId(batch_index * BATCH_SEGMENTS + u64::from(mask.trailing_zeros())))
}

impl Ledger {
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    /// Returns the lengths of the live blocks that are not retained for snapshots.
    pub fn get_current_bytes(&self) -> u64 {
        self.live_bytes - self.retention.length_bytes()
    }

    pub fn live_block_count(&self) -> u64 {
        self.live_block_count
    }

    pub fn get_next_segment_id(&self) -> SegmentId {
        SegmentId(self.batch_count * BATCH_SEGMENTS)
    }

    /// Returns `None` if the segment is sealed or not allocated.
    pub fn get_writer(&self, segment_id: SegmentId) -> Option<Writer> {
        let (batch_index, bit) = locate_segment(segment_id);
        self.open_batches
            .get(&batch_index)
            .filter(|batch| batch.open_mask & bit != 0)
            .map(|batch| batch.writer)
    }

    /// Returns the kind of the block's segment if the block is live.
    pub fn get_live_block_kind(&self, block_id: BlockId) -> Option<SegmentKind> {
        let segment = self.segments.get(&block_id.segment_id)?;
        segment.live_blocks.contains(block_id.block_index).then_some(segment.kind)
    }

    /// Like [`Self::get_live_block_kind`], but `None` for a block that is retained for snapshots.
    pub fn get_current_block_kind(&self, block_id: BlockId) -> Option<SegmentKind> {
        self.get_live_block_kind(block_id).filter(|_| !self.retention.is_retained(block_id))
    }

    /// Starts a total that earlier cluster versions lack.
    pub(super) fn count_main_tree_bytes(&mut self) {
        let segments = self.segments.values().filter(|segment| segment.kind == SegmentKind::Merge);
        let sizes =
            segments.map(|segment| segment.live_bytes + segment.live_blocks.len() * BLOCK_OVERHEAD_BYTES);
        self.retention.main_tree_bytes = Some(sizes.sum());
    }

    /// `segment_count` is clamped to between 1 and [`BATCH_SEGMENTS`].
    pub fn allocate_segments(&mut self, writer: Writer, segment_count: u64) -> SegmentBatch {
        let unused_count = BATCH_SEGMENTS - segment_count.clamp(1, BATCH_SEGMENTS);
        let batch_index = self.open_batch(writer, SegmentMask::MAX >> unused_count);
        batch_index * BATCH_SEGMENTS..self.batch_count * BATCH_SEGMENTS - unused_count
    }

    /// Allocates the next batch, of which only its segment `segment_id` is open.
    pub(super) fn allocate_segment(&mut self, writer: Writer, segment_id: SegmentId) {
        self.open_batch(writer, locate_segment(segment_id).1);
    }

    fn open_batch(&mut self, writer: Writer, open_mask: SegmentMask) -> u64 {
        let batch_index = self.batch_count;
        self.batch_count += 1;
        self.open_batches.insert(batch_index, Batch { writer, open_mask });
        self.batches_by_writer.insert((writer, batch_index));
        batch_index
    }

    /// The skipped segments count as sealed and empty. Each store has to read the whole ledger, and so drops their blocks.
    pub(super) fn skip_ids(&mut self, id_floor: u64) {
        self.batch_count = self.batch_count.max(id_floor / BATCH_SEGMENTS);
        self.version = self.version.max(id_floor);
        self.recent_changes.clear();
    }

    /// Checks that `writer` may publish `writes`, in their order, as blocks of `kind`.
    pub fn check_writes(
        &self,
        map: &ClusterMap,
        writer: Writer,
        kind: SegmentKind,
        writes: &[SegmentWrite],
    ) -> Result<(), WriteError> {
        let mut published_counts = BTreeMap::new();
        for write in writes {
            let segment = self.segments.get(&write.segment_id);
            let published_count = published_counts
                .insert(write.segment_id, write.block_indexes.end)
                .unwrap_or(segment.map_or(0, |segment| segment.published_count));
            let reason = if self.get_writer(write.segment_id) != Some(writer) {
                "segment is not open for this writer"
            } else if segment.is_some_and(|segment| segment.kind != kind) {
                "segment holds blocks of another kind or tree"
            } else if write.block_indexes.is_empty() || write.block_indexes.end > MAX_SEGMENT_BLOCKS {
                "block_indexes is empty or exceeds MAX_SEGMENT_BLOCKS"
            } else if write.block_indexes.start < published_count {
                "block_indexes starts below published_count"
            } else if write.length_bytes > (write.block_indexes.len() * MAX_BLOCK_BYTES) as u64 {
                "length_bytes exceeds MAX_BLOCK_BYTES per block"
            } else if map.groups.is_empty() || write.epoch > map.epoch {
                "no cluster map has had this epoch"
            } else {
                continue;
            };
            return Err(WriteError::Invalid(format!(
                "{reason} (writer={writer:?}, kind={kind:?}, published_count={published_count}, write={write:?})"
            )));
        }
        if writes.iter().any(|write| write.epoch < map.get_group(write.segment_id).epoch) {
            return Err(WriteError::StaleEpoch);
        }
        Ok(())
    }

    /// Makes `writes`, which passed [`Self::check_writes`], live.
    pub fn publish_writes(&mut self, kind: SegmentKind, writes: &[SegmentWrite]) {
        for write in writes {
            let segment = self.segments.entry(write.segment_id).or_insert_with(|| Segment {
                kind,
                published_count: 0,
                live_blocks: RoaringBitmap::new(),
                live_bytes: 0,
            });
            segment.published_count = write.block_indexes.end;
            segment.live_bytes += write.length_bytes;
            self.live_bytes += write.length_bytes;
            self.live_block_count += segment.live_blocks.insert_range(write.block_indexes.clone());
            segment.live_blocks.optimize();
            let first_block_id =
                BlockId { segment_id: write.segment_id, block_index: write.block_indexes.start };
            let stored_bytes = write.length_bytes + write.block_indexes.len() as u64 * BLOCK_OVERHEAD_BYTES;
            self.retention.record_publication(kind, first_block_id, stored_bytes);
            self.record_change(locate_segment(write.segment_id));
        }
    }

    /// Checks that `blocks` are distinct current blocks of `kind`.
    pub fn check_frees(&self, kind: SegmentKind, blocks: &[BlockRef]) -> Result<(), String> {
        visit_by_segment(blocks, |segment_id, blocks| {
            if let Some(block) =
                blocks.iter().find(|block| self.get_current_block_kind(block.id) != Some(kind))
            {
                return Err(format!(
                    "freed block is not a live block of its kind (kind={kind:?}, id={:?})",
                    block.id
                ));
            }
            if let Some(pair) = blocks.windows(2).find(|pair| pair[0].id == pair[1].id) {
                return Err(format!("block is freed twice (id={:?})", pair[0].id));
            }
            let Segment { live_bytes, live_blocks, .. } = &self.segments[&segment_id];
            let (retained_count, retained_bytes) = self.retention.count_retained_blocks(segment_id);
            let (freed_bytes, current_bytes) = (sum_lengths(blocks), live_bytes - retained_bytes);
            let is_last_free = blocks.len() as u64 == live_blocks.len() - retained_count;
            if freed_bytes > current_bytes || (is_last_free && freed_bytes < current_bytes) {
                return Err(format!(
                    "freed lengths differ from the published ones (segment_id={segment_id}, \
                     freed_bytes={freed_bytes}, current_bytes={current_bytes})"
                ));
            }
            Ok(())
        })
    }

    /// Frees `blocks`, which passed [`Self::check_frees`].
    pub fn free_blocks(&mut self, blocks: &[BlockRef]) {
        visit_by_segment(blocks, |segment_id, blocks| {
            let kind = self.segments[&segment_id].kind;
            let mut remaining_blocks = blocks;
            while let Some(first_block) = remaining_blocks.first() {
                // Later blocks are in fewer snapshots.
                let snapshots = self.retention.find_snapshots(kind, first_block.id);
                let block_count = remaining_blocks
                    .partition_point(|block| self.retention.find_snapshots(kind, block.id) == snapshots);
                let blocks =
                    remaining_blocks.split_off(..block_count).expect("block_count is within the slice");
                let indexes = blocks.iter().map(|block| block.id.block_index).collect();
                self.free_or_retain_blocks(
                    segment_id,
                    &BlockSet { indexes, length_bytes: sum_lengths(blocks) },
                    snapshots,
                );
            }
        })
    }

    /// Has no effect unless all the blocks are current, so it can be repeated. Only their total length is known, so all are retained
    /// for the snapshots that have the oldest.
    pub fn free_leaked_blocks(
        &mut self,
        LeakedBlocks { segment_id, block_indexes, length_bytes }: &LeakedBlocks,
    ) {
        let retained = self.retention.get_retained_blocks(*segment_id);
        if let Some(segment) = self.segments.get(segment_id)
            && block_indexes.is_subset(&segment.live_blocks)
            && block_indexes.is_disjoint(&retained.indexes)
            && *length_bytes <= segment.live_bytes - retained.length_bytes
        {
            let oldest_id =
                block_indexes.min().map(|block_index| BlockId { segment_id: *segment_id, block_index });
            let snapshots =
                oldest_id.and_then(|block_id| self.retention.find_snapshots(segment.kind, block_id));
            let blocks = BlockSet { indexes: block_indexes.clone(), length_bytes: *length_bytes };
            self.free_or_retain_blocks(*segment_id, &blocks, snapshots);
        }
    }

    fn free_or_retain_blocks(
        &mut self,
        segment_id: SegmentId,
        blocks: &BlockSet,
        snapshots: Option<SnapshotRange>,
    ) {
        self.retention.record_free(self.segments[&segment_id].kind, segment_id, blocks, snapshots);
        if snapshots.is_none() {
            self.remove_live_blocks(segment_id, blocks);
        }
    }

    /// Frees the blocks that only deleted snapshots have, in at most `segment_count` segments.
    pub(super) fn reclaim_blocks(&mut self, segment_count: u32) {
        for _ in 0..segment_count {
            let Some((segment_id, blocks)) = self.retention.reclaim_next_segment() else { return };
            if !blocks.indexes.is_empty() {
                self.remove_live_blocks(segment_id, &blocks);
            }
        }
    }

    fn remove_live_blocks(
        &mut self,
        segment_id: SegmentId,
        BlockSet { indexes: block_indexes, length_bytes }: &BlockSet,
    ) {
        let segment = self.segments.get_mut(&segment_id).expect("the caller has found the segment");
        segment.live_blocks -= block_indexes;
        segment.live_bytes -= length_bytes;
        self.live_bytes -= length_bytes;
        self.live_block_count -= block_indexes.len();
        self.remove_segment_if_dead(segment_id);
        self.record_change(locate_segment(segment_id));
    }

    /// Seals the segment and frees all its blocks.
    pub fn free_segment(&mut self, segment_id: SegmentId) {
        self.seal_segment(segment_id);
        if let Some(segment) = self.segments.remove(&segment_id) {
            self.live_bytes -= segment.live_bytes;
            self.live_block_count -= segment.live_blocks.len();
            self.freed_segments.push(segment_id);
            self.record_change(locate_segment(segment_id));
        }
    }

    /// Has no effect on a segment that is sealed or not allocated.
    pub fn seal_segment(&mut self, segment_id: SegmentId) {
        self.seal_in_batch(locate_segment(segment_id));
    }

    /// Seals every open segment of `writer`. Its unpublished blocks are dead from then on.
    pub fn seal_writer(&mut self, writer: Writer) {
        self.seal_segments_below(writer, SegmentId(u64::MAX));
    }

    pub fn seal_segments_below(&mut self, writer: Writer, end_id: SegmentId) {
        for first_id in self.list_open_batches(writer).into_iter().filter(|first_id| *first_id < end_id) {
            let retained_count = (first_id.0 + BATCH_SEGMENTS).saturating_sub(end_id.0);
            self.seal_in_batch((first_id.0 / BATCH_SEGMENTS, SegmentMask::MAX >> retained_count));
        }
    }

    /// Returns the first id of each batch in which `writer` has an open segment, oldest first.
    pub fn list_open_batches(&self, writer: Writer) -> Vec<SegmentId> {
        let batches = self.batches_by_writer.range((writer, 0)..(writer, u64::MAX));
        batches.map(|(_, batch_index)| SegmentId(batch_index * BATCH_SEGMENTS)).collect()
    }

    /// Returns the published segments that have been dropped since the last call.
    pub(super) fn take_freed_segments(&mut self) -> Vec<SegmentId> {
        std::mem::take(&mut self.freed_segments)
    }

    fn seal_in_batch(&mut self, (batch_index, mask): (u64, SegmentMask)) {
        let Some(batch) = self.open_batches.get_mut(&batch_index).filter(|batch| batch.open_mask & mask != 0)
        else {
            return;
        };
        let sealed_mask = batch.open_mask & mask;
        batch.open_mask &= !mask;
        if batch.open_mask == 0 {
            self.batches_by_writer.remove(&(batch.writer, batch_index));
            self.open_batches.remove(&batch_index);
        }
        list_segments(batch_index, sealed_mask)
            .for_each(|segment_id| self.remove_segment_if_dead(segment_id));
        self.record_change((batch_index, sealed_mask));
    }

    fn remove_segment_if_dead(&mut self, segment_id: SegmentId) {
        let is_empty = self.segments.get(&segment_id).is_some_and(|segment| segment.live_blocks.is_empty());
        if is_empty && self.get_writer(segment_id).is_none() {
            // The length of leaked blocks is not verified, so it may have left bytes.
            self.live_bytes -= self.segments.remove(&segment_id).map_or(0, |segment| segment.live_bytes);
            self.retention.remove_births(segment_id);
            self.freed_segments.push(segment_id);
        }
    }

    fn record_change(&mut self, change: (u64, SegmentMask)) {
        self.version += 1;
        self.recent_changes.push_back(change);
        if self.recent_changes.len() > MAX_RETAINED_CHANGES {
            self.recent_changes.pop_front();
        }
    }

    /// Yields the segments in `ids` that have a record, whatever their placement.
    pub fn iterate_published_segments(
        &self,
        ids: Range<u64>,
    ) -> impl Iterator<Item = (SegmentKind, SegmentState)> {
        let segments = self.segments.range(SegmentId(ids.start)..SegmentId(ids.end));
        segments.map(|(&segment_id, segment)| (segment.kind, self.get_segment_state(segment_id)))
    }

    /// Like [`Self::iterate_published_segments`], without the blocks that are retained for snapshots.
    pub fn iterate_current_segments(
        &self,
        ids: Range<u64>,
    ) -> impl Iterator<Item = (SegmentKind, SegmentState)> {
        self.iterate_published_segments(ids).map(|(kind, mut segment)| {
            let retained = self.retention.get_retained_blocks(segment.segment_id);
            segment.live_blocks -= retained.indexes;
            segment.live_bytes -= retained.length_bytes;
            (kind, segment)
        })
    }

    /// Yields the segments in `ids` that have retained blocks, with only those. Deleted snapshots count until they are reclaimed.
    pub fn iterate_retained_segments(
        &self,
        ids: Range<u64>,
    ) -> impl Iterator<Item = (SegmentKind, SegmentState)> {
        self.iterate_published_segments(ids).filter_map(|(kind, segment)| {
            let BlockSet { indexes, length_bytes } = self.retention.get_retained_blocks(segment.segment_id);
            (!indexes.is_empty())
                .then_some((kind, SegmentState { live_blocks: indexes, live_bytes: length_bytes, ..segment }))
        })
    }

    pub fn iterate_segment_sizes(&self, block_overhead_bytes: u64) -> impl Iterator<Item = (SegmentId, u64)> {
        self.segments.iter().map(move |(&id, segment)| {
            (id, segment.live_bytes + segment.live_blocks.len() * block_overhead_bytes)
        })
    }

    fn get_segment_state(&self, segment_id: SegmentId) -> SegmentState {
        let (published_count, live_blocks, live_bytes) = (self.segments.get(&segment_id))
            .map(|segment| (segment.published_count, segment.live_blocks.clone(), segment.live_bytes))
            .unwrap_or_default();
        let sealed = self.get_writer(segment_id).is_none();
        SegmentState { segment_id, sealed, published_count, live_blocks, live_bytes }
    }

    /// Returns the segments of `store_id` that are open or have live blocks, from `first_segment_id` on.
    pub fn read_page(&self, map: &ClusterMap, store_id: StoreId, first_segment_id: u64) -> LedgerPage {
        let allocated_count = self.get_next_segment_id().0;
        let first_id = first_segment_id.min(allocated_count);
        let mut reader = SegmentReader::new(self, map, store_id);
        let mut end_id = first_id;
        while end_id < allocated_count && !reader.is_full() {
            let next_published_id =
                self.segments.get_next(&SegmentId(end_id)).map(|(segment_id, _)| segment_id.0);
            let next_batch_id = self
                .open_batches
                .get_next(&(end_id / BATCH_SEGMENTS))
                .map(|(batch_index, _)| end_id.max(batch_index * BATCH_SEGMENTS));
            let next_id = next_published_id.into_iter().chain(next_batch_id).min();
            if let Some(id) = next_id
                && (next_id == next_published_id || self.get_writer(SegmentId(id)).is_some())
            {
                reader.add_segment(SegmentId(id));
            }
            end_id = next_id.map_or(allocated_count, |id| id + 1);
        }
        LedgerPage {
            version: self.version,
            map_epoch: map.epoch,
            covered_ids: first_id..end_id,
            segments: reader.into_states(),
            is_last: end_id == allocated_count,
        }
    }

    fn is_in_client_batch(&self, segment_id: SegmentId) -> bool {
        let batch = self.open_batches.get(&locate_segment(segment_id).0);
        batch.is_some_and(|batch| matches!(batch.writer, Writer::Client(_)))
    }

    /// Returns the clients' segments that have been sealed since `earlier` without ever having a published block. A closed batch has
    /// no writer, so only the batches count that are open in `earlier` or in the later version `intermediate`.
    pub fn list_abandoned_segments(
        &self,
        earlier: &Self,
        intermediate: &Self,
    ) -> BTreeMap<SegmentId, SegmentState> {
        let change_count = self.version.saturating_sub(earlier.version);
        let first_index = self.recent_changes.len().checked_sub(change_count as usize);
        let mut change_counts = BTreeMap::<SegmentId, usize>::new();
        for &(batch_index, mask) in first_index.map(|index| self.recent_changes.skip(index)).iter().flatten()
        {
            list_segments(batch_index, mask).for_each(|id| *change_counts.entry(id).or_default() += 1);
        }
        // A publication is a change of its own, beside the seal.
        let is_abandoned = |&(id, change_count): &(SegmentId, usize)| {
            change_count == 1
                && self.get_writer(id).is_none()
                && [earlier, intermediate].into_iter().any(|ledger| ledger.is_in_client_batch(id))
                && !earlier.segments.contains_key(&id)
        };
        let abandoned = change_counts.into_iter().filter(is_abandoned).take(MAX_READ_SEGMENTS);
        abandoned.map(|(id, _)| (id, self.get_segment_state(id))).collect()
    }

    /// Returns `None` if the changes after `after_version` are not retained.
    pub fn read_changes(
        &self,
        map: &ClusterMap,
        store_id: StoreId,
        after_version: u64,
    ) -> Option<LedgerChanges> {
        let change_count = self.version.checked_sub(after_version)?;
        let first_index = self.recent_changes.len().checked_sub(change_count as usize)?;
        let mut reader = SegmentReader::new(self, map, store_id);
        let mut version = after_version;
        for &(batch_index, mask) in &self.recent_changes.skip(first_index) {
            if reader.is_full() {
                break;
            }
            list_segments(batch_index, mask).for_each(|segment_id| reader.add_segment(segment_id));
            version += 1;
        }
        Some(LedgerChanges {
            version,
            map_epoch: map.epoch,
            segments: reader.into_states(),
            is_last: version == self.version,
        })
    }
}

fn sum_lengths(blocks: &[BlockRef]) -> u64 {
    blocks.iter().map(|block| u64::from(block.length_bytes)).sum()
}

/// Calls `visitor` with the sorted blocks of each segment, and collects its results.
fn visit_by_segment<T, R: FromIterator<T>>(
    blocks: &[BlockRef],
    mut visitor: impl FnMut(SegmentId, &[BlockRef]) -> T,
) -> R {
    let mut sorted_blocks = blocks.to_vec();
    sorted_blocks.sort_unstable();
    let groups = sorted_blocks.chunk_by(|block, next_block| block.id.segment_id == next_block.id.segment_id);
    groups.map(|blocks| visitor(blocks[0].id.segment_id, blocks)).collect()
}

/// Collects the states of one store's segments, up to the limits of one response.
struct SegmentReader<'a> {
    ledger: &'a Ledger,
    map: &'a ClusterMap,
    store_id: StoreId,
    /// `None` for a segment that is not placed on the store.
    states: BTreeMap<SegmentId, Option<SegmentState>>,
    bitmap_bytes: usize,
}

impl<'a> SegmentReader<'a> {
    fn new(ledger: &'a Ledger, map: &'a ClusterMap, store_id: StoreId) -> Self {
        Self { ledger, map, store_id, states: BTreeMap::new(), bitmap_bytes: 0 }
    }

    fn is_full(&self) -> bool {
        self.states.len() >= MAX_READ_SEGMENTS || self.bitmap_bytes >= MAX_READ_BYTES
    }

    fn add_segment(&mut self, segment_id: SegmentId) {
        self.states.entry(segment_id).or_insert_with(|| {
            if !self.map.get_group(segment_id).contains_store(self.store_id) {
                return None;
            }
            let state = self.ledger.get_segment_state(segment_id);
            self.bitmap_bytes += state.live_blocks.serialized_size();
            Some(state)
        });
    }

    fn into_states(self) -> Vec<SegmentState> {
        self.states.into_values().flatten().collect()
    }
}
