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

pub struct BlockOwnership {
    segments: BTreeMap<SegmentId, Segment>,
}

impl BlockOwnership {
    pub fn new(segments: Vec<(SegmentKind, SegmentState)>) -> Self {
        let segments = segments
            .into_iter()
            .map(|(kind, state)| (state.segment_id, Segment { kind, state, referenced: Mutex::default() }));
        Self { segments: segments.collect() }
    }

    pub fn iterate_segments(&self) -> impl Iterator<Item = &SegmentState> {
        self.segments.values().map(|segment| &segment.state)
    }

    /// Records a reference to `block`, which must be the only one and name a live block of `expected_kind`.
    pub fn add_reference(&self, block: BlockRef, expected_kind: SegmentKind, problems: &ProblemLog) {
        let BlockId { segment_id, block_index } = block.id;
        let location =
            format_args!("segment_id={segment_id}, block_index={block_index}, owner={expected_kind:?}");
        let Some(segment) =
            self.segments.get(&segment_id).filter(|segment| segment.state.live_blocks.contains(block_index))
        else {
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
        let mut referenced = segment.referenced.lock();
        if referenced.block_indexes.insert(block_index) {
            referenced.length_bytes += u64::from(block.length_bytes);
        } else {
            problems.add_problem(
                ProblemKind::SharedBlock,
                format_args!("block is referenced twice ({location})"),
            );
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
