use super::*;

const CLIENT_COUNT: u64 = 600;
/// Gives 100,200 trees.
const CUT_COUNT: u64 = 167;

fn create_shared_name(cut_number: u64, client_id: ClientId) -> Key {
    Key::for_entry(InodeNumber::ROOT, format!("{cut_number}-{client_id}").as_bytes())
}

/// Each client commits a new tree. Returns the mean bytes that a commit allocates while a clone shares the state,
/// which makes it copy every node that it changes.
fn commit_trees(state: &mut ClusterState, cut_number: u64) -> u64 {
    let mut allocated_bytes = 0;
    for client_id in (1..=CLIENT_COUNT).map(ClientId) {
        let segment_id = SegmentId(state.ledger.allocate_segments(Writer::Client(client_id), 1).start);
        let mut record = state.build_record(cut_number, None, build_root(segment_id, 0));
        let item =
            Item { key: create_shared_name(cut_number, client_id), sequence: record.sequence, value: None };
        record.summary = CommitSummary::from_items(&[item]);
        let _clone = state.clone();
        let commit = || drop(state.apply_next_command(Command::Commit { client_id, record }));
        allocated_bytes += logmerge_fuzz::count_allocated_bytes(commit);
    }
    assert_eq!(state.apply_next_command(Command::MakeCut), Output::Cut { cut_number });
    allocated_bytes / CLIENT_COUNT
}

#[test]
fn commit_and_view_costs_are_logarithmic_up_to_100_000_trees_and_the_backlog_retires() {
    let mut state = ClusterState::with_stores(&[1 << 30; 3]);
    for _ in 0..CLIENT_COUNT {
        state.apply_next_command(Command::RegisterClient { name: String::new(), lease: Default::default() });
    }
    let commit_bytes: Vec<_> =
        (1..=CUT_COUNT).map(|cut_number| commit_trees(&mut state, cut_number)).collect();
    assert_eq!(state.get_backlog_status().trees, CLIENT_COUNT * CUT_COUNT);
    assert!(commit_bytes.iter().all(|&bytes| bytes < 2 * commit_bytes[4]), "commit_bytes={commit_bytes:?}");
    let view = state.build_view(&[KeyRange::for_key(create_shared_name(80, ClientId(7)))], 1);
    assert_eq!(view.log_roots.len(), 1);

    state.retire_cuts(CUT_COUNT);
    while state.needs_log_index_sweep() {
        state.apply_next_command(Command::SweepLogIndex);
    }
    assert_eq!((state.get_backlog_status(), state.get_used_bytes()), (Default::default(), 0));
}
