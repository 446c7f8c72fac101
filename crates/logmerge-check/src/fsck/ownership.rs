//! Compares the referenced blocks with the ledger (I8, I9).

use std::collections::BTreeMap;

use logmerge_format::{BlockId, BlockRef, SegmentId, TreeId};
use logmerge_rpc::messages::{LeakedBlocks, SegmentKind, SegmentState};
use logmerge_runtime::HashSet;
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use super::report::{ProblemKind, ProblemLog};

#[derive(Default)]
struct ReferencedBlocks {
    block_indexes: RoaringBitmap,
    length_bytes: u64,
}

struct Segment {
    kind: SegmentKind,
    state: SegmentState,
    referenced: Mutex<ReferencedBlocks>,
}

impl Segment {
    /// Returns whether this is the first reference.
    fn mark_block(&self, block: BlockRef) -> bool {
        let mut referenced = self.referenced.lock();
        let is_first = referenced.block_indexes.insert(block.id.block_index);
        referenced.length_bytes += if is_first { u64::from(block.length_bytes) } else { 0 };
        is_first
    }
}

pub struct BlockOwnership {
    segments: BTreeMap<SegmentId, Segment>,
}

impl BlockOwnership {
    /// A repeated segment has the blocks of each of its states.
    pub fn new(states: Vec<(SegmentKind, SegmentState)>) -> Self {
        let mut segments = BTreeMap::<_, Segment>::new();
        for (kind, mut state) in states {
            if let Some(previous) = segments.remove(&state.segment_id) {
                state.live_blocks |= previous.state.live_blocks;
                state.live_bytes += previous.state.live_bytes;
            }
            segments.insert(state.segment_id, Segment { kind, state, referenced: Mutex::default() });
        }
        Self { segments }
    }

    fn find_segment(&self, block_id: BlockId) -> Option<&Segment> {
        let segment = self.segments.get(&block_id.segment_id);
        segment.filter(|segment| segment.state.live_blocks.contains(block_id.block_index))
    }

    pub fn contains_block(&self, block: BlockRef, kind: SegmentKind) -> bool {
        self.find_segment(block.id).is_some_and(|segment| segment.kind == kind)
    }

    /// Returns whether this is the first reference to a live block of `kind`.
    pub fn mark_block(&self, block: BlockRef, kind: SegmentKind) -> bool {
        self.find_segment(block.id).is_some_and(|segment| segment.kind == kind && segment.mark_block(block))
    }

    pub fn iterate_segments(&self) -> impl Iterator<Item = &SegmentState> {
        self.segments.values().map(|segment| &segment.state)
    }

    /// Records a reference to `block`, which must be the only one and name a live block of `expected_kind`.
    pub fn add_reference(&self, block: BlockRef, expected_kind: SegmentKind, problems: &ProblemLog) {
        let BlockId { segment_id, block_index } = block.id;
        let location =
            format_args!("segment_id={segment_id}, block_index={block_index}, owner={expected_kind:?}");
        let Some(segment) = self.find_segment(block.id) else {
            return problems.add_problem(
                ProblemKind::DeadBlock,
                format_args!("referenced block is not live ({location})"),
            );
        };
        if segment.kind != expected_kind {
            let detail =
                format!("block is in another owner's segment ({location}, segment_owner={:?})", segment.kind);
            problems.add_problem(ProblemKind::WrongSegmentOwner, detail);
        }
        if !segment.mark_block(block) {
            problems.add_problem(
                ProblemKind::SharedBlock,
                format_args!("block is referenced twice ({location})"),
            );
        }
    }

    /// For the retained blocks. Call it after the references of every snapshot have been marked.
    pub fn check_retained_blocks(&self, problems: &ProblemLog) {
        for (segment_id, Segment { state, referenced, .. }) in &self.segments {
            let referenced = referenced.lock();
            let block_count = state.live_blocks.difference_len(&referenced.block_indexes);
            if block_count > 0 || referenced.length_bytes != state.live_bytes {
                let detail = format!(
                    "retained blocks differ from those that snapshots reference (segment_id={segment_id}, \
                     unreferenced_block_count={block_count}, expected_bytes={}, actual_bytes={})",
                    referenced.length_bytes, state.live_bytes
                );
                problems.add_problem(ProblemKind::RetainedBytes, detail);
            }
        }
    }

    /// Call it after every reference has been added.
    pub fn check_leaks(&self, tree_ids: &HashSet<TreeId>, problems: &ProblemLog) {
        for (segment_id, Segment { kind, state, referenced }) in &self.segments {
            let referenced = referenced.lock();
            let may_have_unreferenced_blocks = match kind {
                SegmentKind::Log(tree_id) => tree_ids.contains(tree_id),
                // The output of an attempt that has not been spliced yet.
                SegmentKind::Merge => !state.sealed,
                SegmentKind::Data => false,
            };
            let unreferenced = &state.live_blocks - &referenced.block_indexes;
            match unreferenced.min() {
                Some(first_index) if !may_have_unreferenced_blocks => {
                    problems.add_problem(
                        ProblemKind::LeakedBlocks,
                        format_args!(
                            "live blocks are not referenced (segment_id={segment_id}, owner={kind:?}, \
                         block_count={}, first_block_index={first_index})",
                            unreferenced.len()
                        ),
                    );
                    if !matches!(kind, SegmentKind::Log(_)) {
                        problems.add_leaked_blocks(LeakedBlocks {
                            segment_id: *segment_id,
                            block_indexes: unreferenced,
                            length_bytes: state.live_bytes.saturating_sub(referenced.length_bytes),
                        });
                    }
                }
                None if referenced.length_bytes != state.live_bytes => problems.add_problem(
                    ProblemKind::SegmentBytes,
                    format_args!(
                        "wrong live_bytes (segment_id={segment_id}, expected={}, actual={})",
                        referenced.length_bytes, state.live_bytes
                    ),
                ),
                _ => {}
            }
        }
    }
}
