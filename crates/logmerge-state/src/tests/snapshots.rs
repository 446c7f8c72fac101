//! Compares snapshots with a model in which each is a full copy of its set of blocks.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{AttemptId, SnapshotId};
use logmerge_rpc::messages::{LeakedBlocks, LostNode, SegmentState, SnapshotTree};
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;

use super::*;

const CLIENT: ClientId = ClientId(1);
const STORED_BLOCK_BYTES: u64 = BLOCK_BYTES as u64 + BLOCK_OVERHEAD_BYTES;

type BlockIds = BTreeSet<BlockId>;

struct ModelSnapshot {
    block_ids: BlockIds,
    cut_number: u64,
    tree: SnapshotTree,
}

struct Model {
    state: ClusterState,
    data_segment_ids: Vec<SegmentId>,
    published_counts: BTreeMap<SegmentId, u32>,
    data_ids: BlockIds,
    tree_ids: BlockIds,
    snapshots: BTreeMap<SnapshotId, ModelSnapshot>,
}

fn to_references(block_ids: &BlockIds) -> Vec<BlockRef> {
    block_ids.iter().map(|id| build_block(id.segment_id, id.block_index)).collect()
}

fn list_block_ids(segment_id: SegmentId, indexes: impl IntoIterator<Item = u32>) -> BlockIds {
    indexes.into_iter().map(|block_index| BlockId { segment_id, block_index }).collect()
}

fn collect_block_ids(segments: impl Iterator<Item = (SegmentKind, SegmentState)>) -> BlockIds {
    let segments = segments.filter(|(kind, _)| !matches!(kind, SegmentKind::Log(_)));
    let list_blocks = |(_, segment): (_, SegmentState)| {
        assert_eq!(segment.live_bytes, segment.live_blocks.len() * u64::from(BLOCK_BYTES));
        list_block_ids(segment.segment_id, segment.live_blocks)
    };
    segments.flat_map(list_blocks).collect()
}

fn compute_stored_bytes<'a>(block_ids: impl Iterator<Item = &'a BlockId>) -> u64 {
    block_ids.count() as u64 * STORED_BLOCK_BYTES
}

fn build_creation(name: &str, schedule_name: Option<String>) -> Command {
    let spec = SnapshotSpec { name: name.to_owned(), schedule_name, ..SnapshotSpec::default() };
    Command::Snapshot(SnapshotCommand::Create(Box::new(spec)))
}

impl Model {
    /// The main tree is from before the upgrade.
    fn new() -> Self {
        let mut state = ClusterState::with_stores(&[1 << 40; 3]);
        state.apply_next_command(Command::SetLimits(Limits {
            max_open_batches: u32::MAX,
            ..Limits::default()
        }));
        state.apply_next_command(Command::RegisterClient { name: String::new(), lease: Duration::ZERO });
        let (data_segment_ids, published_counts, data_ids, tree_ids, snapshots) = Default::default();
        let mut model = Self { state, data_segment_ids, published_counts, data_ids, tree_ids, snapshots };
        model.data_segment_ids = (0..2).map(|_| model.allocate_segment()).collect();
        model.commit_blocks(0, 4, &BlockIds::new());
        model.apply_command(Command::MakeCut);
        model.merge_cuts(1, 4, &BlockIds::new());
        model.state.raise_version(Version::SNAPSHOTS);
        model
    }

    fn apply_command(&mut self, command: Command) -> Output {
        let command = self.state.version.run_codec(|| copy_through_checkpoint(&command));
        self.state.apply(self.state.applied_index + 1, command)
    }

    fn apply_snapshot_command(&mut self, command: SnapshotCommand) {
        assert_eq!(self.apply_command(Command::Snapshot(command)), Output::Done);
    }

    fn apply_merge_command(&mut self, command: MergeCommand) {
        assert_eq!(self.apply_command(Command::Merge(command)), Output::Merge(MergeOutput::Applied));
    }

    fn allocate_segment(&mut self) -> SegmentId {
        match self.apply_command(Command::AllocateSegments { client_id: CLIENT }) {
            Output::Segments(batch) => SegmentId(batch.start),
            output => panic!("{output:?}"),
        }
    }

    fn build_commit(&mut self, freed_ids: &BlockIds) -> Box<CommitRecord> {
        let root = build_root(self.allocate_segment(), 0);
        let mut record =
            self.state.build_record(self.state.get_last_applied_transaction(CLIENT) + 1, None, root);
        record.released_blocks = to_references(freed_ids);
        record.sealed_segments =
            (1..BATCH_SEGMENTS).map(|index| SegmentId(root.block.id.segment_id.0 + index)).collect();
        record
    }

    /// Appends `block_count` blocks to one of the open data segments.
    fn commit_blocks(&mut self, segment_index: usize, block_count: u32, freed_ids: &BlockIds) {
        let (mut record, segment_id) = (self.build_commit(freed_ids), self.data_segment_ids[segment_index]);
        let published_count = self.published_counts.entry(segment_id).or_default();
        let indexes = *published_count..*published_count + block_count;
        *published_count = indexes.end;
        record
            .data_writes
            .extend((block_count > 0).then(|| self.state.build_write(segment_id, indexes.clone())));
        let output = self.apply_command(Command::Commit { client_id: CLIENT, record });
        assert!(matches!(output, Output::Committed(CommitOutcome::Applied { .. })), "{output:?}");
        self.data_ids = &(&self.data_ids - freed_ids) | &list_block_ids(segment_id, indexes);
    }

    fn replace_data_segment(&mut self, segment_index: usize) {
        self.state.ledger.seal_segment(self.data_segment_ids[segment_index]);
        self.data_segment_ids[segment_index] = self.allocate_segment();
    }

    fn plan_round(&mut self, cut_number: u64) -> Output {
        let input = InputCount { item_count: 0, has_intermediate_trees: false };
        self.apply_command(Command::Merge(MergeCommand::PlanRound { cut_number, task_count: 0, input }))
    }

    fn splice_blocks(&mut self, block_count: u32, freed_ids: &BlockIds) {
        let output = self.apply_command(Command::Merge(MergeCommand::OpenAttempts { attempt_count: 1 }));
        let Output::Merge(MergeOutput::Attempts(attempts)) = output else { panic!("{output:?}") };
        let (attempt_id, segment_id): (AttemptId, _) = attempts[0];
        self.tree_ids = &(&self.tree_ids | &list_block_ids(segment_id, 0..block_count + 1)) - freed_ids;
        // A splice may free a block that it publishes.
        let joined_block = build_block(segment_id, block_count);
        self.tree_ids.remove(&joined_block.id);
        let stored_bytes = self.tree_ids.len() as u64 * u64::from(BLOCK_BYTES);
        self.apply_merge_command(MergeCommand::Splice(Box::new(SpliceRecord {
            old_root: self.state.main_root,
            new_root: Some(NodeRef { stored_bytes, ..build_root(segment_id, 0) }),
            input_ranges: Vec::new(),
            input_item_count: 0,
            task_attempts: Vec::new(),
            splice_attempt: (attempt_id, vec![self.state.build_write(segment_id, 0..block_count + 1)]),
            freed_blocks: [to_references(freed_ids), vec![joined_block]].concat(),
            totals: WorkTotals::default(),
        })));
    }

    fn retire_cuts(&mut self, cut_number: u64) {
        self.apply_merge_command(MergeCommand::RetireCuts { cut_number });
        self.merge_model_snapshots();
    }

    fn merge_cuts(&mut self, cut_number: u64, block_count: u32, freed_ids: &BlockIds) {
        assert_eq!(self.plan_round(cut_number), Output::Merge(MergeOutput::Applied));
        self.splice_blocks(block_count, freed_ids);
        self.retire_cuts(cut_number);
    }

    fn merge_model_snapshots(&mut self) {
        for snapshot in self.snapshots.values_mut() {
            if snapshot.tree == SnapshotTree::Pending
                && snapshot.cut_number == self.state.retired_cut_number()
            {
                snapshot.tree = SnapshotTree::Merged(self.state.main_root);
                snapshot.block_ids.extend(&self.tree_ids);
            }
        }
    }

    fn create_snapshot(&mut self, schedule_name: Option<String>) -> SnapshotId {
        let name = self.state.applied_index.to_string();
        assert_eq!(self.apply_command(build_creation(&name, schedule_name)), Output::Done);
        let id = self.state.snapshots.by_id().get_max().unwrap().0;
        let (block_ids, cut_number) = (self.data_ids.clone(), self.state.last_cut_number());
        assert!(!self.state.has_uncut_trees());
        self.snapshots.insert(id, ModelSnapshot { block_ids, cut_number, tree: SnapshotTree::Pending });
        self.merge_model_snapshots();
        id
    }

    fn delete_snapshot(&mut self, id: SnapshotId) {
        self.apply_snapshot_command(SnapshotCommand::Delete(id));
        self.snapshots.remove(&id);
    }

    fn finish_reclaim(&mut self) {
        while self.state.needs_snapshot_reclaim() {
            self.apply_snapshot_command(SnapshotCommand::Reclaim { segment_count: 3 });
        }
    }

    fn run_merge_step(&mut self, random: &mut impl Rng) {
        let pending = self.snapshots.values().find(|snapshot| snapshot.tree == SnapshotTree::Pending);
        let max_cut_number = pending.map_or(self.state.last_cut_number(), |snapshot| snapshot.cut_number);
        let cut_numbers = self.state.retired_cut_number() + 1..=max_cut_number;
        match self.state.round.get_cut_number() {
            Some(_) if random.random() => {
                let freed_ids = self.tree_ids.iter().copied().filter(|_| random.random_ratio(1, 3)).collect();
                self.splice_blocks(random.random_range(1..4), &freed_ids);
            }
            Some(cut_number) => self.retire_cuts(random.random_range(*cut_numbers.start()..=cut_number)),
            None if cut_numbers.is_empty() => _ = self.apply_command(Command::MakeCut),
            None => {
                let output = self.plan_round(max_cut_number + 1);
                assert!(matches!(output, Output::Merge(MergeOutput::Refused(_))), "{output:?}");
                let cut_number =
                    random.random_range(cut_numbers).max(max_cut_number * random.random_range(0..2));
                assert_eq!(self.plan_round(cut_number), Output::Merge(MergeOutput::Applied));
            }
        }
    }

    fn run_step(&mut self, random: &mut impl Rng) {
        match random.random_range(0..20) {
            0..4 => {
                let freed_ids = self.data_ids.iter().copied().filter(|_| random.random_ratio(1, 5)).collect();
                self.commit_blocks(random.random_range(0..2), random.random_range(0..5), &freed_ids);
            }
            4 => self.replace_data_segment(random.random_range(0..2)),
            5 | 6 if self.snapshots.len() < 6 => {
                _ = self.create_snapshot(random.random_bool(0.5).then(String::new))
            }
            5..8 => self.delete_snapshot(self.snapshots.keys().copied().choose(random).unwrap_or_default()),
            8 | 9 => self.apply_snapshot_command(SnapshotCommand::Reclaim {
                segment_count: random.random_range(1..6),
            }),
            10 => self.state = copy_through_checkpoint(&self.state),
            _ => self.run_merge_step(random),
        }
    }

    fn assert_ledger(&self) {
        let (state, current_ids) = (&self.state, &self.data_ids | &self.tree_ids);
        assert_eq!(collect_block_ids(state.ledger.iterate_current_segments(0..u64::MAX)), current_ids);
        let retained_ids = collect_block_ids(state.ledger.iterate_retained_segments(0..u64::MAX));
        assert_eq!(
            collect_block_ids(state.ledger.iterate_published_segments(0..u64::MAX)),
            &current_ids | &retained_ids
        );
        assert_eq!(state.get_retained_bytes(), compute_stored_bytes(retained_ids.iter()));
        let own_ids =
            Vec::from_iter(self.snapshots.values().map(|snapshot| &snapshot.block_ids - &current_ids));
        let expected_ids = BlockIds::from_iter(own_ids.iter().flatten().copied());
        assert!(expected_ids.is_subset(&retained_ids), "a snapshot has lost a block");
        assert!(state.needs_snapshot_reclaim() || expected_ids == retained_ids, "a block has leaked");

        let is_exclusive = |id: &&BlockId| own_ids.iter().filter(|ids| ids.contains(id)).count() == 1;
        let expected = self.snapshots.iter().zip(&own_ids).map(|((id, snapshot), ids)| {
            (
                *id,
                snapshot.tree,
                compute_stored_bytes(ids.iter()),
                compute_stored_bytes(ids.iter().filter(is_exclusive)),
            )
        });
        let actual = state.list_snapshots().into_iter();
        let actual = actual.map(|info| (info.id, info.tree, info.retained_bytes, info.exclusive_bytes));
        assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
        let is_shared =
            |id: &&BlockId| self.snapshots.values().any(|snapshot| snapshot.block_ids.contains(id));
        assert_eq!(
            state.get_shared_tree_bytes(),
            compute_stored_bytes(self.tree_ids.iter().filter(is_shared))
        );
        assert_eq!(state.get_main_tree_bytes(), compute_stored_bytes(self.tree_ids.iter()));
    }
}

#[test]
fn ledger_retains_exactly_the_blocks_of_the_snapshots() {
    let mut max_retained_bytes = 0;
    for seed in 0..60 {
        println!("seed={seed}");
        let (mut model, mut random) = (Model::new(), Xoshiro256PlusPlus::seed_from_u64(seed));
        for _ in 0..400 {
            model.run_step(&mut random);
            model.assert_ledger();
            max_retained_bytes = max_retained_bytes.max(model.state.get_retained_bytes());
        }
        Vec::from_iter(model.snapshots.keys().copied()).into_iter().for_each(|id| model.delete_snapshot(id));
        model.finish_reclaim();
        model.assert_ledger();
    }
    assert!(max_retained_bytes > 30 * STORED_BLOCK_BYTES, "max_retained_bytes={max_retained_bytes}");
}

#[test]
fn retained_block_is_neither_freed_again_nor_discarded() {
    let mut model = Model::new();
    model.create_snapshot(None);
    let (old_root, old_tree_ids) = (model.state.main_root.unwrap(), model.tree_ids.clone());
    let freed_ids = list_block_ids(model.data_segment_ids[0], [1]);
    model.commit_blocks(0, 1, &freed_ids);
    model.apply_command(Command::MakeCut);
    model.merge_cuts(2, 1, &old_tree_ids);

    let record = model.build_commit(&freed_ids);
    assert!(matches!(model.apply_command(Command::Commit { client_id: CLIENT, record }), Output::Invalid(_)));
    let lost_node = LostNode { node: old_root, first_key: KeyRange::for_all_keys().start };
    model.apply_merge_command(MergeCommand::DiscardNodes(vec![lost_node]));
    assert_eq!(model.state.round.count_discarded_nodes(), 0);
    // The snapshot has both blocks. The first is already retained, and the second is reported twice.
    for block_index in [1, 2, 2] {
        let segment_id = model.data_segment_ids[0];
        let leak = LeakedBlocks {
            segment_id,
            block_indexes: [block_index].into(),
            length_bytes: BLOCK_BYTES.into(),
        };
        model.apply_merge_command(MergeCommand::FreeLeakedBlocks(vec![leak]));
        model.data_ids.remove(&BlockId { segment_id, block_index });
        model.assert_ledger();
    }
}

#[test]
fn creation_is_refused_for_a_used_name_an_open_intent_log_or_a_discard() {
    let open_segment = IntentCommand::OpenSegment { client_id: CLIENT, excluded_stores: [].into() };
    for command in
        [build_creation("name", None), Command::Intent(open_segment), Command::SetNeedsDiscardFence(true)]
    {
        let mut model = Model::new();
        model.apply_command(command);
        model.commit_blocks(0, 1, &BlockIds::new());
        let contents = model.state.encode_contents();
        assert!(matches!(model.apply_command(build_creation("name", None)), Output::Invalid(_)));
        assert!(model.state.encode_contents() == contents);
    }
}

#[test]
fn snapshot_id_is_not_reused_after_a_rollback() {
    let mut model = Model::new();
    let earlier_state = model.state.clone();
    let lost_id = model.create_snapshot(None);
    model.state = earlier_state;
    model.state.apply_rollback(1 << 50);
    assert!(model.create_snapshot(None) > lost_id);
}

#[test]
fn digest_covers_the_dead_lists() {
    let mut model = Model::new();
    model.create_snapshot(None);
    let mut other_state = model.state.clone();
    other_state.ledger.free_blocks(&to_references(&model.data_ids));
    assert_eq!(other_state.ledger.version(), model.state.ledger.version());
    assert_ne!(other_state.record_digest(), model.state.record_digest());
}

#[test]
fn state_stays_flat_under_a_schedule_and_a_permanent_snapshot() {
    const BLOCKS_PER_INTERVAL: u32 = 20_000;
    let mut model = Model::new();
    model.create_snapshot(None);
    let mut sizes = Vec::new();
    for _ in 0..40 {
        // Every block dies in the next interval, in ten interleaved commits.
        let old_ids = Vec::from_iter(model.data_ids.iter().copied());
        model.replace_data_segment(0);
        for first_index in 0..10 {
            let freed_ids = old_ids.iter().copied().skip(first_index).step_by(10).collect();
            model.commit_blocks(0, BLOCKS_PER_INTERVAL / 10, &freed_ids);
        }
        model.create_snapshot(Some(String::new()));
        model.merge_cuts(model.state.last_cut_number(), 100, &model.tree_ids.clone());
        if let Some(id) = model.snapshots.keys().skip(1).rev().nth(10) {
            model.delete_snapshot(*id);
        }
        model.finish_reclaim();
        sizes.push(model.state.version.run_codec(|| encode_checkpoint(&model.state.ledger.retention)).len());
    }
    assert!(model.state.get_retained_bytes() > 9 * u64::from(BLOCKS_PER_INTERVAL) * STORED_BLOCK_BYTES);
    assert!(sizes[39] < 2048 && sizes[39] < sizes[15] + 100, "sizes={sizes:?}");
}

#[test]
fn revived_block_is_current_and_outlives_the_snapshot_that_retained_it() {
    for seed in 0..20 {
        let (mut model, mut random) = (Model::new(), Xoshiro256PlusPlus::seed_from_u64(seed));
        model.state.raise_version(Version::BLOCK_REVIVAL);
        for _ in 0..400 {
            model.run_step(&mut random);
            // A revived block belongs to every snapshot since its birth, which the model repeats for the newest one only.
            let newest_ids = model.snapshots.values().last().map(|snapshot| &snapshot.block_ids);
            let mut block_ids = newest_ids.cloned().unwrap_or_default();
            block_ids.retain(|_| random.random_ratio(1, 10));
            model.apply_snapshot_command(SnapshotCommand::ReviveBlocks(to_references(&block_ids)));
            model
                .data_ids
                .extend(block_ids.iter().filter(|id| model.published_counts.contains_key(&id.segment_id)));
            model.assert_ledger();
        }
    }
}

#[test]
fn pending_cut_is_reserved_once_until_its_last_snapshot_is_deleted() {
    for deleted_index in 0..2 {
        let mut model = Model::new();
        model.commit_blocks(0, 1, &BlockIds::new());
        let first_id = model.create_snapshot(None);
        let expected_bytes = model.state.compute_pending_tree_bytes();
        assert!(expected_bytes > model.state.get_main_tree_bytes());
        let mut ids = vec![first_id, model.create_snapshot(None)];
        model.commit_blocks(0, 1, &BlockIds::new());
        model.apply_command(Command::MakeCut);
        assert_eq!(model.state.compute_pending_tree_bytes(), expected_bytes);
        model.delete_snapshot(ids.remove(deleted_index));
        assert_eq!(model.state.compute_pending_tree_bytes(), expected_bytes);
        model.delete_snapshot(ids[0]);
        assert_eq!(model.state.compute_pending_tree_bytes(), 0);
    }
}
