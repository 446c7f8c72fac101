//! Applies a valid log with mutated, repeated, omitted and reordered commands.
//!
//! Checkpoints are taken of the resulting states. A checkpoint's own bytes are not mutated here: checksums reject such a file before
//! it is decoded.

use logmerge_format::{AttemptId, Key, SnapshotId};
use logmerge_fuzz::{limit_allocations, mutate_bytes, run_cases};
use logmerge_rpc::messages::{HostId, HostSpec, LeakedBlocks, LostNode, ShardKey, SnapshotSchedule};
use rand::prelude::*;

use super::*;
use crate::round::{InputCount, SpliceRecord};

const MAX_ALLOCATION_BYTES: usize = 8 << 20;
const CLIENT: ClientId = ClientId(1);

/// Builds a command that is valid in the given state, if the earlier steps have applied.
type Step = fn(&ClusterState) -> Command;

fn build_commit(state: &ClusterState, base_tree: Option<TreeId>) -> Command {
    let number = state.get_last_applied_transaction(CLIENT) + 1;
    let tree_index = base_tree.map_or(state.trees.last_tree_id.0, |tree_id| tree_id.0 - 1);
    let [log_id, data_id] = [tree_index, tree_index + 8].map(SegmentId);
    let block_index = number as u32 * 2;
    let mut record = state.build_record(number, base_tree, build_root(log_id, block_index));
    let mut keys = [
        Key::for_directory_time(InodeNumber::ROOT),
        Key::for_entry(InodeNumber::ROOT, b"name"),
        Key::for_inode(InodeNumber(70_000)),
    ];
    keys.sort();
    record.summary =
        CommitSummary::from_items(&keys.clone().map(|key| Item { key, sequence: number, value: None }));
    record.summary.sampled_keys = keys.into();
    record.data_writes.push(state.build_write(data_id, block_index..block_index + 2));
    if base_tree.is_some() {
        record.released_blocks.push(build_block(data_id, block_index - 1));
        record.sealed_segments.push(data_id);
    }
    Command::Commit { client_id: CLIENT, record }
}

fn build_splice(state: &ClusterState, attempt_id: AttemptId, task_ids: &[AttemptId]) -> Box<SpliceRecord> {
    let segment_id = state.ledger.list_open_batches(Writer::Attempt(attempt_id))[0];
    Box::new(SpliceRecord {
        old_root: state.main_root,
        new_root: Some(build_root(segment_id, 0)),
        input_ranges: vec![KeyRange::for_all_keys()],
        input_item_count: 2,
        task_attempts: task_ids.iter().map(|task_id| (*task_id, Vec::new())).collect(),
        splice_attempt: (attempt_id, vec![state.build_write(segment_id, 0..1)]),
        freed_blocks: state.main_root.iter().map(|root| root.block).collect(),
        totals: Default::default(),
    })
}

const STEPS: &[Step] = &[
    |_| Command::plan_initial_map((0..3).map(|index| build_store(index, 1 << 30)).collect()),
    |_| Command::RegisterStore(build_store(3, 1 << 30)),
    |state| Command::ChangePlacement {
        map_epoch: state.cluster_map().epoch,
        changes: vec![
            PlacementChange::SetMembership { store_id: StoreId(0), membership: StoreMembership::Draining },
            PlacementChange::StartMove { group_index: 1, old_store: Some(StoreId(0)), new_store: StoreId(3) },
            PlacementChange::FinishMove { group_index: 1 },
        ],
    },
    |_| Command::RegisterShardServer { address: "shard:1".to_owned(), process_nonce: 1 },
    |_| {
        let host = HostSpec {
            id: HostId { server_id: ServerId::FIRST_SHARD_SERVER, incarnation: 1 },
            address: "shard:1".into(),
        };
        Command::SetShardLayout(vec![(ShardKey::default(), host)])
    },
    |_| Command::RegisterClient { name: "client".to_owned(), lease: Duration::from_secs(10) },
    |_| Command::AllocateSegments { client_id: CLIENT },
    |_| Command::AllocateInodeGroup,
    |state| build_commit(state, None),
    |state| build_commit(state, Some(TreeId(1))),
    |state| build_commit(state, None),
    |_| Command::MakeCut,
    |_| {
        let input = InputCount { item_count: 2, has_intermediate_trees: false };
        Command::Merge(MergeCommand::PlanRound { cut_number: 1, task_count: 1, input })
    },
    |_| Command::Merge(MergeCommand::OpenAttempts { attempt_count: 3 }),
    |_| Command::Merge(MergeCommand::AllocateSegment(AttemptId(1))),
    |state| build_commit(state, None),
    |state| Command::Merge(MergeCommand::Splice(build_splice(state, AttemptId(1), &[AttemptId(2)]))),
    |_| Command::Merge(MergeCommand::CloseAttempts(vec![AttemptId(3)])),
    |_| Command::Merge(MergeCommand::RetireCuts { cut_number: 1 }),
    |_| Command::SweepLogIndex,
    |state| {
        let roots = state.get_log_trees().map(|(_, tree)| tree.root).chain(state.main_root);
        let first_key = KeyRange::for_all_keys().start;
        Command::Merge(MergeCommand::DiscardNodes(
            roots.map(|node| LostNode { node, first_key: first_key.clone() }).collect(),
        ))
    },
    |_| Command::Merge(MergeCommand::OpenAttempts { attempt_count: 1 }),
    |state| {
        let block_ids = state.main_root.iter().map(|root| root.block.id).collect();
        Command::Merge(MergeCommand::PruneMainTree {
            record: build_splice(state, AttemptId(4), &[]),
            block_ids,
        })
    },
    |_| {
        let leak = LeakedBlocks { segment_id: SegmentId(8), block_indexes: [2].into(), length_bytes: 100 };
        Command::Merge(MergeCommand::FreeLeakedBlocks(vec![leak]))
    },
    |_| Command::Merge(MergeCommand::CloseAllAttempts),
    |_| Command::SetMergePaused(true),
    |_| Command::SealSegments { client_id: CLIENT, end_id: SegmentId(12) },
    |_| Command::RemoveShardServer(ServerId::FIRST_SHARD_SERVER),
    |_| Command::FenceClient { client_id: CLIENT },
    |_| Command::MakeCut,
    |_| Command::RegisterProcess {
        name: "client".to_owned(),
        lease: Duration::from_secs(10),
        identity: logmerge_rpc::messages::ProcessIdentity {
            previous_client_id: Some(CLIENT),
            max_version: logmerge_format::Version::LATEST,
            nonce: None,
        },
    },
    |_| Command::RemoveProcess(CLIENT),
];

fn build_creation(state: &ClusterState) -> Command {
    let spec = SnapshotSpec { name: state.applied_index.to_string(), ..SnapshotSpec::default() };
    Command::Snapshot(SnapshotCommand::Create(Box::new(spec)))
}

fn release_data_block(state: &ClusterState) -> Command {
    let number = state.get_last_applied_transaction(CLIENT) + 1;
    let mut record = state.build_record(number, None, build_root(SegmentId(7), 0));
    record.released_blocks.push(build_block(SegmentId(8), 4));
    Command::Commit { client_id: CLIENT, record }
}

/// Two snapshots retain a freed data block and a leaked one. The first also retains the discarded main root.
fn list_snapshot_steps() -> Vec<Step> {
    let mut steps = STEPS.to_vec();
    // After the first cut, and after a commit that starts a new tree.
    steps.insert(12, build_creation);
    steps.splice(17..17, [build_creation, release_data_block]);
    steps.extend::<[Step; 4]>([
        |_| {
            let schedule = SnapshotSchedule { interval: Duration::from_secs(60), keep_count: 1 };
            Command::Snapshot(SnapshotCommand::SetSchedule {
                name: "name".to_owned(),
                schedule: Some(schedule),
            })
        },
        |_| Command::Snapshot(SnapshotCommand::Delete(SnapshotId(2))),
        |_| Command::Snapshot(SnapshotCommand::Delete(SnapshotId(1))),
        |_| Command::Snapshot(SnapshotCommand::Reclaim { segment_count: 10 }),
    ]);
    steps
}

fn is_refusal(output: &Output) -> bool {
    matches!(output, Output::Invalid(_) | Output::Merge(MergeOutput::Refused(_) | MergeOutput::StaleEpoch(_)))
}

/// Returns each encoded command, with the state before it.
fn create_valid_log(mut state: ClusterState, steps: &[Step]) -> Vec<(ClusterState, Vec<u8>)> {
    let apply_step = |step: &Step| {
        let (previous_state, command) = (state.clone(), step(&state));
        let output = state.apply_next_command(command.clone());
        let is_commit_refused =
            matches!(output, Output::Committed(CommitOutcome::StaleEpoch | CommitOutcome::TreeFinalized));
        assert!(!is_refusal(&output) && !is_commit_refused, "command={command:?}, output={output:?}");
        (previous_state, encode_checkpoint(&command))
    };
    steps.iter().map(apply_step).collect()
}

/// Makes the reads of a leader, which serves only after it has created the cluster map.
fn read_state(state: &ClusterState) {
    if state.cluster_map().groups.is_empty() {
        return;
    }
    state.build_view(&[KeyRange::for_all_keys(), KeyRange::for_directory(InodeNumber::ROOT)], 2);
    state.get_merge_inputs(state.last_cut_number());
    state.get_backlog_status();
    state.list_snapshots();
    state.ledger.iterate_current_segments(0..u64::MAX).for_each(drop);
    state.ledger.read_page(state.cluster_map(), StoreId(1), 0);
    state.ledger.read_changes(state.cluster_map(), StoreId(1), 0);
    let segment_bytes: u64 = state.iterate_segment_sizes().map(|(_, size_bytes)| size_bytes).sum();
    assert_eq!(segment_bytes, state.get_used_bytes());
}

#[test]
fn mutated_log_applies_without_a_panic_and_equally_after_a_checkpoint() {
    apply_mutated_logs(&create_valid_log(ClusterState::default(), STEPS));
}

#[test]
fn mutated_log_with_snapshots_applies_without_a_panic_and_equally_after_a_checkpoint() {
    let mut state = ClusterState::default();
    state.raise_version(Version::SNAPSHOTS);
    Version::SNAPSHOTS.run_codec(|| {
        let log = create_valid_log(state, &list_snapshot_steps());
        assert_eq!(
            log.last().unwrap().0.get_retained_bytes(),
            3 * (u64::from(BLOCK_BYTES) + BLOCK_OVERHEAD_BYTES)
        );
        apply_mutated_logs(&log);
    });
}

fn apply_mutated_logs(log: &[(ClusterState, Vec<u8>)]) {
    run_cases(4_000, |random| {
        let first_index = random.random_range(0..log.len());
        let mut state = log[first_index].0.clone();
        let mut commands = Vec::from_iter(log[first_index..].iter().map(|(_, command)| command.clone()));
        commands[0] = std::iter::repeat_with(|| {
            let mut bytes = commands[0].clone();
            mutate_bytes(random, &mut bytes);
            bytes.extend([0; 64]);
            bytes
        })
        .find(|bytes| postcard::from_bytes::<Command>(bytes).is_ok())
        .unwrap();
        for _ in 0..random.random_range(0..4) {
            let index = random.random_range(1..=commands.len());
            let end_index = commands.len().min(index + random.random_range(0..2));
            commands.splice(index..end_index, [log.choose(random).unwrap().1.clone()]);
        }

        let (mut restored, mut has_refusal) = (copy_through_checkpoint(&state), false);
        for bytes in commands {
            let command: Command = postcard::from_bytes(&bytes).unwrap();
            let previous_state = state.clone();
            let output =
                limit_allocations(MAX_ALLOCATION_BYTES, || state.apply_next_command(command.clone()));
            assert_eq!(restored.apply_next_command(command.clone()), output, "command={command:?}");
            if is_refusal(&output) {
                has_refusal = true;
                let is_unchanged = state.encode_contents() == previous_state.encode_contents();
                assert!(is_unchanged, "a refused command changed the state (command={command:?})");
            }
            match random.random_range(0..100) {
                0 => [&mut state, &mut restored].into_iter().for_each(|state| state.apply_rollback(1 << 50)),
                1..10 => restored = copy_through_checkpoint(&restored),
                _ => {}
            }
            read_state(&restored);
        }
        assert!(state.encode_contents() == restored.encode_contents(), "the restored state differs");
        !has_refusal
    });
}

#[test]
fn leak_with_too_small_a_length_leaves_no_used_bytes() {
    let (mut state, writer) = (ClusterState::with_stores(&[1 << 30; 3]), Writer::Client(CLIENT));
    let segment_id = SegmentId(state.ledger.allocate_segments(writer, 1).start);
    state.ledger.publish_writes(SegmentKind::Data, &[state.build_write(segment_id, 0..1)]);
    state.ledger.seal_writer(writer);
    let leak = LeakedBlocks { segment_id, block_indexes: [0].into(), length_bytes: 1 };
    state.apply_next_command(Command::Merge(MergeCommand::FreeLeakedBlocks(vec![leak])));
    assert_eq!(state.get_used_bytes(), 0);
}
