//! The replicated part of merging.
//!
//! 1. An attempt is open from `OpenAttempts` until a command closes it, and its id is never reused (I6). Closing
//!    seals its segments, so its unpublished blocks are dead.
//! 2. Only a splice publishes an attempt's blocks. It needs the current root and open attempts, and closes them.
//!    So a result is applied fully or not at all, and never twice (P3).
//! 3. The ranges that a round splices are disjoint, and it retires only when all its tasks are spliced (P4).
//!    Its tasks must also have consumed exactly as many items as its inputs hold. So a defect in the key ranges,
//!    the planner or the window stops merging, and loses nothing.
//! 4. A refused command changes nothing.
//! 5. Only an administrator discards a lost node. Tasks skip a discarded log node, and a discarded main tree node
//!    is pruned before the next plan.
//! 6. No round takes a cut after that of a pending snapshot.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use logmerge_format::{AttemptId, BlockId, BlockRef, Key, KeyRange, NodeRef, SegmentId};
use logmerge_rpc::messages::{LeakedBlocks, LostNode, MergeProgress, RoundProgress, SegmentWrite};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{ClusterState, EVENT_TARGET, SegmentKind, WriteError, Writer};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoundState {
    progress: MergeProgress,
    /// The input ranges of the current round that are in the main tree.
    spliced_ranges: Arc<RangeSet<Key>>,
    /// The input of the unspliced tasks. `None` from a plan that counts items differently until `SetRemainingInput`.
    pub remaining_input: Option<InputCount>,
    last_attempt_id: AttemptId,
    open_attempts: OrdSet<AttemptId>,
    /// Until their trees retire.
    pub discarded_log_nodes: OrdMap<BlockId, LostNode>,
    /// Until they are pruned.
    pub discarded_main_nodes: OrdMap<BlockId, LostNode>,
    /// Discarding a log node exposes older versions of its items, whose extents were freed. They are in segments
    /// below this id.
    pub discard_segment_end: SegmentId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InputCount {
    pub item_count: u64,
    /// An intermediate tree has fewer items than its inputs.
    pub has_intermediate_trees: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MergeCommand {
    /// Starts or resumes the round up to `cut_number`, with `task_count` tasks still to splice. `input` counts
    /// whole trees, spliced ranges included.
    PlanRound {
        cut_number: u64,
        task_count: u64,
        input: InputCount,
    },
    /// Output: `Attempts`.
    OpenAttempts {
        attempt_count: u8,
    },
    /// Output: `Segment`.
    AllocateSegment(AttemptId),
    CloseAttempts(Vec<AttemptId>),
    CloseAllAttempts,
    Splice(Box<SpliceRecord>),
    /// Frees the log trees of a complete round's cuts up to `cut_number`. Its last cut ends the round, and frees its
    /// intermediate trees by closing all attempts.
    RetireCuts {
        cut_number: u64,
    },
    /// Ignores the nodes that are no longer live.
    DiscardNodes(Vec<LostNode>),
    /// Installs a main tree without the discarded nodes `block_ids`. No task may be running.
    PruneMainTree {
        record: Box<SpliceRecord>,
        block_ids: Vec<BlockId>,
    },
    /// Frees the blocks that only discarded nodes referenced.
    FreeLeakedBlocks(Vec<LeakedBlocks>),
    /// Sets the number of items that the current plan's inputs have outside the spliced ranges.
    SetRemainingInput(InputCount),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpliceRecord {
    pub old_root: Option<NodeRef>,
    pub new_root: Option<NodeRef>,
    pub input_ranges: Vec<KeyRange>,
    pub input_item_count: u64,
    /// One attempt for each task.
    pub task_attempts: Vec<(AttemptId, Vec<SegmentWrite>)>,
    pub splice_attempt: (AttemptId, Vec<SegmentWrite>),
    /// May include leaves of `task_attempts` that the splice joined.
    pub freed_blocks: Vec<BlockRef>,
    /// The work completed since the previous splice.
    pub totals: WorkTotals,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkTotals {
    pub task_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl WorkTotals {
    pub fn add_writes(&mut self, writes: &[SegmentWrite]) {
        self.written_bytes += writes.iter().map(|write| write.length_bytes).sum::<u64>();
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum MergeOutput {
    Applied,
    /// Each with its first segment.
    Attempts(Vec<(AttemptId, SegmentId)>),
    Segment(SegmentId),
    /// The splice was refused because these attempts wrote under an old placement group epoch.
    StaleEpoch(Vec<AttemptId>),
    Refused(String),
}

impl RoundState {
    pub fn get_progress(&self) -> MergeProgress {
        self.progress.clone()
    }

    pub(crate) fn skip_ids(&mut self, id_floor: u64) {
        self.last_attempt_id = self.last_attempt_id.max(AttemptId(id_floor));
    }

    pub fn count_discarded_nodes(&self) -> u64 {
        (self.discarded_log_nodes.len() + self.discarded_main_nodes.len()) as u64
    }

    pub fn get_cut_number(&self) -> Option<u64> {
        self.progress.round.as_ref().map(|round| round.cut_number)
    }

    /// Returns the parts of `ranges` that the current round has not spliced.
    pub fn subtract_spliced_ranges(&self, ranges: Vec<KeyRange>) -> Vec<KeyRange> {
        if self.spliced_ranges.is_empty() {
            return ranges;
        }
        let mut gaps = Vec::new();
        for KeyRange { start, end } in ranges {
            gaps.extend(self.spliced_ranges.gaps(&(start..end)).map(|gap| KeyRange::new(gap.start, gap.end)));
        }
        gaps
    }

    fn check_attempt_open(&self, attempt_id: AttemptId) -> Result<(), String> {
        if !self.open_attempts.contains(&attempt_id) {
            return Err(format!("attempt is not open (attempt_id={attempt_id})"));
        }
        Ok(())
    }
}

pub(crate) fn apply_command(state: &mut ClusterState, command: MergeCommand) -> MergeOutput {
    execute_command(state, command).unwrap_or_else(MergeOutput::Refused)
}

fn execute_command(state: &mut ClusterState, command: MergeCommand) -> Result<MergeOutput, String> {
    match command {
        MergeCommand::PlanRound { cut_number, task_count, input } => {
            record_plan(state, cut_number, task_count, input)?
        }
        MergeCommand::OpenAttempts { attempt_count } => {
            return Ok(MergeOutput::Attempts((0..attempt_count).map(|_| open_attempt(state)).collect()));
        }
        MergeCommand::AllocateSegment(attempt_id) => {
            state.round.check_attempt_open(attempt_id)?;
            return Ok(MergeOutput::Segment(allocate_segment(state, attempt_id)));
        }
        MergeCommand::SetRemainingInput(input) => state.round.remaining_input = Some(input),
        MergeCommand::CloseAttempts(attempt_ids) => close_attempts(state, attempt_ids),
        MergeCommand::CloseAllAttempts => close_attempts(state, state.round.open_attempts.clone()),
        MergeCommand::Splice(record) => return apply_splice(state, &record),
        MergeCommand::DiscardNodes(lost_nodes) => discard_nodes(state, lost_nodes),
        MergeCommand::FreeLeakedBlocks(leaks) => {
            leaks.iter().for_each(|leak| state.ledger.free_leaked_blocks(leak))
        }
        MergeCommand::PruneMainTree { record, block_ids } => {
            return apply_pruning(state, &record, &block_ids);
        }
        MergeCommand::RetireCuts { cut_number } => retire_merged_cuts(state, cut_number)?,
    }
    Ok(MergeOutput::Applied)
}

fn record_plan(
    state: &mut ClusterState,
    cut_number: u64,
    task_count: u64,
    input: InputCount,
) -> Result<(), String> {
    let current_number = state.round.get_cut_number();
    let is_unretired = (state.retired_cut_number() + 1..=state.last_cut_number()).contains(&cut_number);
    if !is_unretired || current_number.is_some_and(|number| number != cut_number) {
        return Err(format!(
            "cut is not unretired, or another round is running (cut_number={cut_number}, current={current_number:?})"
        ));
    }
    if let Some(limit) = state.snapshots.find_first_pending_cut().filter(|limit| *limit < cut_number) {
        return Err(format!(
            "round crosses a snapshot (cut_number={cut_number}, snapshot_cut_number={limit})"
        ));
    }
    let round = state.round.progress.round.get_or_insert(RoundProgress { cut_number, ..Default::default() });
    round.planned_tasks = round.spliced_tasks + task_count;
    if round.spliced_tasks == 0 {
        state.round.remaining_input = Some(input);
    } else if task_count > 0 {
        state.round.remaining_input.take_if(|old| old.has_intermediate_trees || input.has_intermediate_trees);
    }
    let raft_index = state.applied_index();
    tracing::info!(target: EVENT_TARGET, event = "plan", raft_index, cut_number, task_count);
    Ok(())
}

fn open_attempt(state: &mut ClusterState) -> (AttemptId, SegmentId) {
    state.round.last_attempt_id.0 += 1;
    let attempt_id = state.round.last_attempt_id;
    state.round.open_attempts.insert(attempt_id);
    (attempt_id, allocate_segment(state, attempt_id))
}

fn allocate_segment(state: &mut ClusterState, attempt_id: AttemptId) -> SegmentId {
    SegmentId(state.ledger.allocate_segments(Writer::Attempt(attempt_id), 1).start)
}

fn close_attempts(state: &mut ClusterState, attempt_ids: impl IntoIterator<Item = AttemptId>) {
    for attempt_id in attempt_ids {
        state.round.open_attempts.remove(&attempt_id);
        state.ledger.seal_writer(Writer::Attempt(attempt_id));
    }
}

/// `leaked_bytes` of the old tree become unreachable without being freed.
fn replace_main_root(
    state: &mut ClusterState,
    record: &SpliceRecord,
    leaked_bytes: u64,
) -> Result<MergeOutput, String> {
    if record.old_root != state.main_root {
        return Err(format!(
            "main root has changed (expected={:?}, actual={:?})",
            record.old_root, state.main_root
        ));
    }
    let attempts = record.task_attempts.iter().chain([&record.splice_attempt]);
    let mut stale_ids = Vec::new();
    // The frees may name blocks that this command publishes, so they are checked on a copy.
    let mut ledger = state.ledger.clone();
    for (attempt_id, writes) in attempts.clone() {
        state.round.check_attempt_open(*attempt_id)?;
        match ledger.check_writes(
            state.cluster_map(),
            Writer::Attempt(*attempt_id),
            SegmentKind::Merge,
            writes,
        ) {
            Ok(()) => ledger.publish_writes(SegmentKind::Merge, writes),
            Err(WriteError::StaleEpoch) => stale_ids.push(*attempt_id),
            Err(WriteError::Invalid(reason)) => return Err(reason),
        }
    }
    if !stale_ids.is_empty() {
        return Ok(MergeOutput::StaleEpoch(stale_ids));
    }
    ledger.check_frees(SegmentKind::Merge, &record.freed_blocks)?;
    ledger.free_blocks(&record.freed_blocks);
    // I9: the current bytes change by exactly as much as the reachable bytes.
    let [old_bytes, new_bytes] =
        [record.old_root, record.new_root].map(|root| root.map_or(0, |root| root.stored_bytes));
    let ledger_change_bytes =
        i128::from(ledger.get_current_bytes()) - i128::from(state.ledger.get_current_bytes());
    let tree_change_bytes = i128::from(new_bytes) - i128::from(old_bytes) + i128::from(leaked_bytes);
    if ledger_change_bytes != tree_change_bytes {
        return Err(format!(
            "splice would leak or lose blocks (ledger_change_bytes={ledger_change_bytes}, \
             tree_change_bytes={tree_change_bytes})"
        ));
    }

    state.ledger = ledger;
    state.main_root = record.new_root;
    close_attempts(state, attempts.clone().map(|(attempt_id, _)| *attempt_id));
    Ok(MergeOutput::Applied)
}

fn discard_nodes(state: &mut ClusterState, lost_nodes: Vec<LostNode>) {
    for lost in lost_nodes {
        let nodes = match state.ledger.get_current_block_kind(lost.node.block.id) {
            Some(SegmentKind::Log(tree_id)) => {
                let cut_number =
                    state.get_cuts().find(|cut| cut.last_tree_id >= tree_id).map(|cut| cut.cut_number);
                state.snapshots.record_discard(cut_number.unwrap_or(u64::MAX));
                state.round.discard_segment_end = state.ledger.get_next_segment_id();
                &mut state.round.discarded_log_nodes
            }
            Some(SegmentKind::Merge) => {
                state.snapshots.record_discard(0);
                &mut state.round.discarded_main_nodes
            }
            Some(SegmentKind::Data) | None => continue,
        };
        tracing::warn!(node = format_node(Some(lost.node)), first_key = %lost.first_key, "lost tree node discarded");
        nodes.insert(lost.node.block.id, lost);
        state.reset_usage();
    }
}

fn apply_pruning(
    state: &mut ClusterState,
    record: &SpliceRecord,
    block_ids: &[BlockId],
) -> Result<MergeOutput, String> {
    let nodes =
        record.freed_blocks.iter().filter_map(|block| state.round.discarded_main_nodes.get(&block.id));
    let leaked_bytes =
        nodes.map(|lost| lost.node.stored_bytes.saturating_sub(lost.node.block.length_bytes.into())).sum();
    let output = replace_main_root(state, record, leaked_bytes)?;
    if output == MergeOutput::Applied {
        for block_id in block_ids {
            state.round.discarded_main_nodes.remove(block_id);
        }
        // A parent may now have unspliced input on both sides of a spliced range. So the round starts again, which
        // leaves the items that it has merged unchanged.
        state.round.spliced_ranges = Arc::default();
        if let Some(round) = &mut state.round.progress.round {
            round.spliced_tasks = 0;
        }
    }
    Ok(output)
}

fn apply_splice(state: &mut ClusterState, record: &SpliceRecord) -> Result<MergeOutput, String> {
    let mut round = state.round.progress.round.clone().ok_or("no round is running")?;
    let is_spliced = |range: &KeyRange| state.round.spliced_ranges.overlaps(&range.to_std_range());
    if let Some(range) = record.input_ranges.iter().find(|range| range.is_empty() || is_spliced(range)) {
        return Err(format!("input range is empty or already spliced (range={range:?})"));
    }

    if let output @ MergeOutput::StaleEpoch(_) = replace_main_root(state, record, 0)? {
        return Ok(output);
    }
    Arc::make_mut(&mut state.round.spliced_ranges)
        .extend(record.input_ranges.iter().map(KeyRange::to_std_range));
    if let Some(input) = &mut state.round.remaining_input {
        input.item_count = input.item_count.wrapping_sub(record.input_item_count);
    }
    round.spliced_tasks += record.task_attempts.len() as u64;
    tracing::info!(
        target: EVENT_TARGET,
        event = "splice",
        raft_index = state.applied_index(),
        cut_number = round.cut_number,
        attempt_ids = ?record.task_attempts.iter().map(|(attempt_id, _)| attempt_id.0).collect::<Vec<_>>(),
        old_root = format_node(record.old_root),
        new_root = format_node(record.new_root),
        freed_block_count = record.freed_blocks.len(),
        spliced_tasks = round.spliced_tasks,
        planned_tasks = round.planned_tasks,
    );
    let progress = &mut state.round.progress;
    progress.round = Some(round);
    progress.tasks += record.totals.task_count;
    progress.read_bytes = progress.read_bytes.saturating_add(record.totals.read_bytes);
    progress.written_bytes += record.totals.written_bytes;
    Ok(MergeOutput::Applied)
}

fn retire_merged_cuts(state: &mut ClusterState, cut_number: u64) -> Result<(), String> {
    let discarded_counts = state.round.discarded_log_nodes.values().map(|lost| lost.node.item_count);
    if let Some(InputCount { item_count, .. }) = state.round.remaining_input
        && item_count > discarded_counts.fold(0, u64::saturating_add)
    {
        return Err(format!(
            "round has unmerged items (cut_number={cut_number}, item_count={})",
            item_count as i64
        ));
    }
    let round = &mut state.round.progress.round;
    if !round
        .as_ref()
        .is_some_and(|round| cut_number <= round.cut_number && round.spliced_tasks == round.planned_tasks)
    {
        return Err(format!("round is not complete (cut_number={cut_number}, round={round:?})"));
    }
    if round.take_if(|round| round.cut_number == cut_number).is_some() {
        state.round.spliced_ranges = Arc::default();
        state.round.progress.retired_rounds += 1;
        close_attempts(state, state.round.open_attempts.clone());
    }
    state.retire_cuts(cut_number);
    let nodes = std::mem::take(&mut state.round.discarded_log_nodes).into_iter();
    state.round.discarded_log_nodes =
        nodes.filter(|(block_id, _)| state.ledger.get_live_block_kind(*block_id).is_some()).collect();
    // The count has been checked for all cuts of the round.
    state.round.remaining_input = None;
    Ok(())
}

/// Names a node in events, as `segment_id:block_index`.
pub fn format_node(node: Option<NodeRef>) -> String {
    node.map_or("none".to_owned(), |node| {
        format!("{}:{}", node.block.id.segment_id, node.block.id.block_index)
    })
}
