//! Writes the blocks of a splice and proposes it.

use std::sync::Arc;

use async_trait::async_trait;
use imbl::OrdSet;
use logmerge_btree::{NodeReader, TreeOptions};
use logmerge_format::{AttemptId, BlockError, BlockId, SegmentId};
use logmerge_merge::{
    Replacement, catch_merge_panic, create_attempt_writer, remove_subtrees, splice_parents,
};
use logmerge_raft::Leadership;
use logmerge_runtime::Executor;
use logmerge_state::{SpliceRecord, WorkTotals};
use logmerge_store::{BlockClient, SegmentAllocator};

use super::task_table::CompletedParent;
use super::{MergeCommand, MergeOutput, RoundError, allocate_segment, propose_command};
use crate::ClusterState;
use crate::server::Witnesses;

#[derive(Clone)]
pub(super) struct Splicer {
    pub leadership: Leadership<ClusterState>,
    pub witnesses: Arc<Witnesses>,
    pub blocks: BlockClient,
    pub reader: NodeReader,
    pub options: TreeOptions,
    pub executor: Executor,
}

impl Splicer {
    /// Removes the discarded nodes from the main tree.
    pub async fn prune_main_tree(
        &self,
        (attempt_id, segment_id): (AttemptId, SegmentId),
    ) -> Result<MergeOutput, RoundError> {
        self.blocks.refresh_map().await?;
        let allocator = SpliceAllocator { witnesses: self.witnesses.clone(), attempt_id };
        let mut writer = create_attempt_writer(self.blocks.clone(), segment_id, allocator);
        let (old_root, nodes) =
            self.leadership.read(|state| (state.main_root, state.round.discarded_main_nodes.clone()));
        let (block_ids, lost_nodes) = nodes.into_iter().unzip();
        let removal = remove_subtrees(&self.reader, &mut writer, old_root, lost_nodes, self.options);
        let splice = catch_merge_panic(self.executor, removal).await?;
        let record = Box::new(SpliceRecord {
            old_root,
            new_root: splice.root,
            input_ranges: Vec::new(),
            input_item_count: 0,
            task_attempts: Vec::new(),
            splice_attempt: (attempt_id, writer.flush().await?),
            freed_blocks: splice.freed_blocks,
            totals: WorkTotals::default(),
        });
        Ok(propose_command(&self.leadership, MergeCommand::PruneMainTree { record, block_ids }).await?)
    }

    pub async fn splice_batch(
        &self,
        (attempt_id, segment_id): (AttemptId, SegmentId),
        batch: &[CompletedParent],
        pinned_parents: &OrdSet<BlockId>,
        mut totals: WorkTotals,
    ) -> Result<MergeOutput, RoundError> {
        let allocator = SpliceAllocator { witnesses: self.witnesses.clone(), attempt_id };
        let mut writer = create_attempt_writer(self.blocks.clone(), segment_id, allocator);
        let old_root = self.leadership.read(|state| state.main_root);
        let is_pinned = |block_id| pinned_parents.contains(&block_id);
        // An error would free the results of all unspliced tasks.
        let (splice, writes) = loop {
            let write_parents = async {
                let replacements = batch.iter().map(to_replacement).collect();
                let splice = splice_parents(
                    &self.reader,
                    &mut writer,
                    old_root,
                    replacements,
                    &is_pinned,
                    self.options,
                )
                .await?;
                Ok((splice, writer.flush().await?))
            };
            let result = catch_merge_panic(self.executor, write_parents).await;
            if result.is_ok() || !writer.abandon_unwritable_segments() {
                break result?;
            }
        };
        totals.add_writes(&writes);
        let results = batch.iter().flat_map(|parent| &parent.results);
        let mut record = SpliceRecord {
            old_root,
            new_root: splice.root,
            input_ranges: batch.iter().map(|parent| parent.input_range.clone()).collect(),
            input_item_count: results
                .clone()
                .map(|(_, result)| result.input_item_count)
                .fold(0, u64::wrapping_add),
            task_attempts: results.map(|(attempt_id, result)| (*attempt_id, result.writes.clone())).collect(),
            splice_attempt: (attempt_id, writes),
            freed_blocks: splice.freed_blocks,
            totals,
        };
        let attempts = record.task_attempts.iter_mut().chain([&mut record.splice_attempt]);
        let mut write_lists: Vec<_> = attempts.map(|(_, writes)| writes).collect();
        self.blocks.confirm_writes(&mut write_lists).await;
        Ok(propose_command(&self.leadership, MergeCommand::Splice(Box::new(record))).await?)
    }
}

fn to_replacement(parent: &CompletedParent) -> Replacement {
    let leaves = parent.results.iter().flat_map(|(_, result)| &result.nodes).cloned().collect();
    Replacement { parent: parent.node, key: parent.input_range.start.clone(), leaves }
}

struct SpliceAllocator {
    witnesses: Arc<Witnesses>,
    attempt_id: AttemptId,
}

#[async_trait]
impl SegmentAllocator for SpliceAllocator {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        let segment_id = allocate_segment(&self.witnesses, self.attempt_id).await.ok().flatten();
        segment_id.ok_or_else(|| {
            BlockError::Unavailable(format!("splice attempt has ended (attempt_id={})", self.attempt_id))
        })
    }
}
