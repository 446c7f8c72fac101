use logmerge_format::InodeRun;

use super::*;
use crate::DigestVotes;

/// Has the segments 0 to 15.
const CLIENT: ClientId = ClientId(1);
/// Has the segments 16 to 31.
const OTHER_CLIENT: ClientId = ClientId(2);

fn commit_record(state: &mut ClusterState, record: Box<CommitRecord>) -> Output {
    state.apply_next_command(Command::Commit { client_id: CLIENT, record })
}

fn build_applied_output(tree_id: u64) -> Output {
    Output::Committed(CommitOutcome::Applied { tree_id: TreeId(tree_id) })
}

/// `CLIENT` has committed tree 1 in segment 0, and two data blocks in segment 1. Also returns its next record.
fn create_state() -> (ClusterState, Box<CommitRecord>) {
    let mut state = ClusterState::with_stores(&[1 << 30; 3]);
    for client_id in [CLIENT, OTHER_CLIENT] {
        assert_eq!(
            state.apply_next_command(Command::RegisterClient {
                name: "€".repeat(100),
                lease: Default::default()
            }),
            Output::Registered(client_id)
        );
        state.apply_next_command(Command::AllocateSegments { client_id });
    }
    let mut record = state.build_record(1, None, build_root(SegmentId(0), 0));
    record.data_writes.push(state.build_write(SegmentId(1), 0..2));
    assert_eq!(commit_record(&mut state, record), build_applied_output(1));
    let next_record = state.build_record(2, Some(TreeId(1)), build_root(SegmentId(0), 1));
    (state, next_record)
}

/// Applies `record` twice, with a checkpoint restore in between.
fn assert_deduplicated(state: &mut ClusterState, record: Box<CommitRecord>, expected: Output) {
    assert_eq!(commit_record(state, record.clone()), expected);
    let contents = state.encode_contents();
    *state = copy_through_checkpoint(state);
    assert_eq!(commit_record(state, record), expected);
    assert_eq!(state.encode_contents(), contents);
}

fn list_view_roots(state: &ClusterState) -> Vec<NodeRef> {
    state.build_view(&[KeyRange::for_attributes(InodeNumber::ROOT)], 1).log_roots
}

#[test]
fn repeated_record_applies_once() {
    let (mut state, mut record) = create_state();
    record.released_blocks.push(build_block(SegmentId(1), 0));
    assert_deduplicated(&mut state, record.clone(), build_applied_output(1));
    assert_eq!((state.commit_count(), state.max_sequence(), state.max_time()), (2, 2, 20));
    assert_eq!(state.get_used_bytes(), 3 * (100 + BLOCK_OVERHEAD_BYTES));
    assert_eq!(list_view_roots(&state), [record.root]);

    state.apply_next_command(Command::MakeCut);
    assert_eq!(commit_record(&mut state, record), build_applied_output(1));
}

#[test]
fn both_outstanding_records_can_be_repeated() {
    let (applied, refused) = (build_applied_output(1), Output::Committed(CommitOutcome::TreeFinalized));
    for cut_index in 0..3 {
        let (mut state, first) = create_state();
        let records = [first, state.build_record(3, Some(TreeId(1)), build_root(SegmentId(0), 2))];
        for (index, record) in records.iter().chain(&records).enumerate() {
            if index == cut_index {
                state.apply_next_command(Command::MakeCut);
            }
            let expected = if index % 2 < cut_index { &applied } else { &refused };
            assert_eq!(commit_record(&mut state, record.clone()), *expected);
        }
        assert_eq!(state.commit_count(), 1 + cut_index as u64);
    }
}

#[test]
fn record_built_on_a_refused_one_is_refused() {
    let (mut state, first) = create_state();
    state.apply_next_command(Command::RegisterStore(build_store(1, 1 << 30)));
    // Its own block has the current epoch, and is the first of its segment.
    let second = state.build_record(3, Some(TreeId(1)), build_root(SegmentId(2), 0));
    for record in [first.clone(), second, first] {
        assert_deduplicated(&mut state, record, Output::Committed(CommitOutcome::StaleEpoch));
    }
    assert_eq!(state.get_last_applied_transaction(CLIENT), 1);
}

#[test]
fn oldest_batch_is_sealed_at_the_limit_and_a_write_to_it_is_refused() {
    let (mut state, record) = create_state();
    for _ in 0..state.limits.max_open_batches as usize {
        state.apply_next_command(Command::AllocateSegments { client_id: CLIENT });
    }
    assert_eq!(
        state.ledger.list_open_batches(Writer::Client(CLIENT)).len(),
        state.limits.max_open_batches as usize
    );
    assert_deduplicated(&mut state, record, Output::Committed(CommitOutcome::StaleEpoch));

    state.apply_next_command(Command::SealSegments { client_id: CLIENT, end_id: SegmentId(35) });
    assert_eq!([16, 34, 35].map(|id| state.ledger.get_writer(SegmentId(id)).is_some()), [true, false, true]);
    let rewrite = state.build_record(3, None, build_root(SegmentId(35), 0));
    assert_eq!(commit_record(&mut state, rewrite), build_applied_output(2));
}

#[test]
fn commit_that_races_a_cut_is_refused_and_its_rewrite_applies() {
    let (mut state, record) = create_state();
    assert_eq!(state.apply_next_command(Command::MakeCut), Output::Cut { cut_number: 1 });
    assert_eq!(state.ledger.get_writer(SegmentId(0)), None);
    assert_deduplicated(&mut state, record, Output::Committed(CommitOutcome::TreeFinalized));
    assert_eq!(state.get_last_applied_transaction(CLIENT), 1);

    assert_eq!(state.apply_next_command(Command::MakeCut), Output::Cut { cut_number: 1 });
    let rewrite = state.build_record(3, None, build_root(SegmentId(2), 0));
    assert_eq!(commit_record(&mut state, rewrite), build_applied_output(2));
    assert_eq!(list_view_roots(&state), [build_root(SegmentId(0), 0), build_root(SegmentId(2), 0)]);
}

#[test]
fn write_acknowledged_before_a_store_restart_is_refused() {
    let (mut state, record) = create_state();
    state.apply_next_command(Command::RegisterStore(build_store(1, 1 << 30)));
    assert_deduplicated(&mut state, record, Output::Committed(CommitOutcome::StaleEpoch));
    assert_eq!(state.ledger.live_block_count(), 3);
}

#[test]
fn fence_keeps_committed_blocks_and_refuses_later_commands() {
    let (mut state, record) = create_state();
    let client_id = CLIENT;
    for command in [
        Command::FenceClient { client_id },
        Command::FenceClient { client_id },
        Command::Commit { client_id, record },
        Command::AllocateSegments { client_id },
    ] {
        assert_eq!(
            state.apply_next_command(command),
            Output::Fenced(FenceRecord::Expired { last_applied_transaction: 1, last_intent_number: 0 })
        );
    }
    let open_segment_ids = (0..64).filter(|id| state.ledger.get_writer(SegmentId(*id)).is_some());
    assert!(open_segment_ids.eq(16..32));
    let backlog = state.get_backlog_status();
    assert_eq!((backlog.trees, backlog.active_trees, state.ledger.live_block_count()), (1, 0, 3));
    assert!(state.has_uncut_trees());
}

#[test]
fn fence_records_expire_in_fence_order() {
    let (mut state, _) = create_state();
    state.apply_next_command(Command::SetLimits(Limits { max_fenced_clients: 64, ..state.limits }));
    for client_id in (3..).map(ClientId).take(64) {
        state.apply_next_command(Command::RegisterClient { name: String::new(), lease: Default::default() });
        let batch = state.ledger.allocate_segments(Writer::Client(client_id), 1);
        let record = state.build_record(1, None, build_root(SegmentId(batch.start), 0));
        state.apply_next_command(Command::Commit { client_id, record });
        state.apply_next_command(Command::FenceClient { client_id });
    }
    state.apply_next_command(Command::FenceClient { client_id: CLIENT });
    let expired = FenceRecord::Expired { last_applied_transaction: 1, last_intent_number: 0 };
    assert_eq!(
        [1, 3, 4].map(|id| state.get_fence_record(ClientId(id))),
        [expired, FenceRecord::Forgotten, expired]
    );
}

#[test]
fn fence_record_shows_an_eviction_before_or_after_the_fence_and_a_client_without_commits() {
    let evictions: [fn(&mut ClusterState); 3] = [
        |state| _ = state.apply_next_command(Command::EvictClient(CLIENT)),
        |state| _ = state.apply_next_command(Command::EvictAllClients),
        |state| state.apply_rollback(1 << 50),
    ];
    let fence: fn(&mut ClusterState) =
        |state| _ = state.apply_next_command(Command::FenceClient { client_id: CLIENT });
    for steps in evictions.into_iter().flat_map(|evict| [[evict, fence], [fence, evict]]) {
        let (mut state, _) = create_state();
        steps.iter().for_each(|step| step(&mut state));
        let record = copy_through_checkpoint(&state).get_fence_record(CLIENT);
        assert_eq!(record, FenceRecord::Evicted { last_applied_transaction: 1, last_intent_number: 0 });

        let command = Command::RegisterClient { name: String::new(), lease: Default::default() };
        let Output::Registered(client_id) = state.apply_next_command(command) else {
            panic!("registration failed")
        };
        let output = state.apply_next_command(Command::FenceClient { client_id });
        assert_eq!(
            output,
            Output::Fenced(FenceRecord::Expired { last_applied_transaction: 0, last_intent_number: 0 })
        );
    }
}

#[test]
fn logged_cut_limit_decides_a_replay_and_the_digest_detects_another_outcome() {
    let (initial_state, record) = create_state();
    let root = NodeRef { stored_bytes: 1000, ..build_root(record.root.block.id.segment_id, 1) };
    let commit =
        Command::Commit { client_id: CLIENT, record: initial_state.build_record(2, Some(TreeId(1)), root) };
    let replay_commit = |limit_bytes| {
        let mut state = initial_state.clone();
        state.apply_next_command(Command::SetLimits(Limits {
            cut_limit: CutLimit::Bytes(limit_bytes),
            ..state.limits
        }));
        let mut state = copy_through_checkpoint(&state);
        let output = state.apply_next_command(commit.clone());
        let Output::Digest(digest) = state.apply_next_command(Command::RecordDigest) else {
            panic!("no digest")
        };
        (state, output, digest)
    };
    let (_, output, digest) = replay_commit(1000);
    assert_eq!(output, Output::Committed(CommitOutcome::Applied { tree_id: TreeId(1) }));
    for (limit_bytes, is_refused) in [(1000, false), (999, true)] {
        let (mut state, output, _) = replay_commit(limit_bytes);
        assert_eq!(output == Output::Committed(CommitOutcome::TreeFinalized), is_refused);
        state.apply_next_command(Command::CheckDigests(DigestVotes {
            server_count: 3,
            digests: vec![digest; 2],
        }));
        assert_eq!((state.get_divergence().is_some(), state.needs_digest()), (is_refused, false));
    }
}

#[test]
fn retirement_frees_only_the_trees_of_its_cuts() {
    let (mut state, _) = create_state();
    for number in 2..=4 {
        let record = state.build_record(number, None, build_root(SegmentId(number), 0));
        assert_eq!(commit_record(&mut state, record), build_applied_output(number));
        if number < 4 {
            state.apply_next_command(Command::MakeCut);
        }
    }
    let list_inputs = |state: &ClusterState, cut_number| {
        Vec::from_iter(state.get_merge_inputs(cut_number).iter().map(|input| input.tree_id.0))
    };
    assert_eq!(
        [0, 1, 9].map(|cut_number| list_inputs(&state, cut_number)),
        [vec![], vec![1, 2], vec![1, 2, 3]]
    );
    assert!(state.get_cuts().map(|cut| cut.totals.written_bytes).eq([200, 100]));

    let earlier_state = state.clone();
    for _ in 0..2 {
        state.retire_cuts(1);
        let backlog = state.get_backlog_status();
        assert_eq!(
            (backlog.trees, backlog.bytes, backlog.active_trees, backlog.active_bytes),
            (1, 100, 1, 100)
        );
        assert_eq!((state.retired_cut_number(), state.ledger.live_block_count()), (1, 4));
        assert_eq!(list_view_roots(&state), [3, 4].map(|id| build_root(SegmentId(id), 0)));
        assert_eq!(list_inputs(&state, 2), [3]);
    }
    assert_eq!(list_view_roots(&earlier_state).len(), 4);
}

#[test]
fn client_cannot_seal_the_segment_of_another() {
    let (mut state, mut record) = create_state();
    record.sealed_segments = [1, 16, u64::MAX].map(SegmentId).to_vec();
    assert_eq!(commit_record(&mut state, record), build_applied_output(1));
    assert_eq!(
        [1, 16].map(|id| state.ledger.get_writer(SegmentId(id))),
        [None, Some(Writer::Client(OTHER_CLIENT))]
    );
}

#[test]
fn invalid_record_changes_nothing() {
    fn set_inode_runs(record: &mut CommitRecord, first_inode: u64, inode_count: u32, run_count: usize) {
        let run = InodeRun { first: InodeNumber(first_inode), inode_count };
        record.summary.entries = vec![logmerge_format::SummaryEntry::Inodes(run); run_count];
    }

    fn add_data_write(record: &mut CommitRecord, segment_id: u64, block_indexes: Range<u32>) {
        record.data_writes.push(SegmentWrite {
            segment_id: SegmentId(segment_id),
            epoch: 1,
            block_indexes,
            length_bytes: 1,
        });
    }
    type Mutation = fn(&mut CommitRecord);
    let cases: &[(&str, Mutation)] = &[
        ("out of order", |record| record.transaction_number = 3),
        ("out of order", |record| record.transaction_number = 0),
        ("active tree", |record| record.base_tree = Some(TreeId(9))),
        ("another kind or tree", |record| record.base_tree = None),
        ("root is not", |record| record.root = build_root(SegmentId(0), 5)),
        ("root is not", |record| record.root = build_root(SegmentId(1), 0)),
        ("epoch", |record| record.log_writes[0].epoch = 2),
        ("length_bytes exceeds", |record| record.log_writes[0].length_bytes = u64::MAX),
        ("below published_count", |record| record.log_writes.extend_from_within(..)),
        ("below published_count", |record| add_data_write(record, 1, 1..3)),
        ("both log and data", |record| add_data_write(record, 0, 2..3)),
        ("not open", |record| add_data_write(record, 16, 0..1)),
        ("not open", |record| add_data_write(record, u64::MAX, 0..1)),
        ("MAX_SEGMENT_BLOCKS", |record| add_data_write(record, 2, 0..u32::MAX)),
        ("not a live block", |record| record.released_blocks.push(build_block(SegmentId(1), 2))),
        ("not a live block", |record| record.released_blocks.push(build_block(SegmentId(0), 0))),
        ("freed twice", |record| record.released_blocks = vec![build_block(SegmentId(1), 0); 2]),
        ("lengths differ", |record| {
            record.released_blocks.push(BlockRef { length_bytes: 201, ..build_block(SegmentId(1), 0) })
        }),
        ("leaves its group", |record| set_inode_runs(record, 1, 1 << 16, 1)),
        ("too many inodes", |record| set_inode_runs(record, 0, 1 << 16, 257)),
        ("is empty", |record| set_inode_runs(record, 0, 0, 1)),
    ];
    for (expected_reason, mutate_record) in cases {
        let (mut state, mut record) = create_state();
        let contents = state.encode_contents();
        mutate_record(&mut record);
        let output = commit_record(&mut state, record);
        assert!(
            matches!(&output, Output::Invalid(reason) if reason.contains(expected_reason)),
            "expected_reason={expected_reason:?}, output={output:?}"
        );
        assert_eq!(state.encode_contents(), contents, "expected_reason={expected_reason:?}");
    }
}
