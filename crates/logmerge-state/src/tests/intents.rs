//! A fence publishes exactly the log that the leader has sealed.

use super::*;

const CLIENT: ClientId = ClientId(1);

fn apply_intent_command(state: &mut ClusterState, command: IntentCommand) -> Output {
    state.apply(state.applied_index + 1, Command::Intent(command))
}

fn open_segment(state: &mut ClusterState) {
    let output = apply_intent_command(
        state,
        IntentCommand::OpenSegment { client_id: CLIENT, excluded_stores: [].into() },
    );
    assert!(matches!(output, Output::IntentSegment(Some(_))), "{output:?}");
}

/// The client has an intent segment, and the ordinary segments from 0 on.
fn create_state() -> ClusterState {
    let mut state = ClusterState::with_stores(&[1 << 30; 3]);
    state.raise_version(Version::INTENT_LOG);
    state.apply_next_command(Command::RegisterClient { name: String::new(), lease: Duration::ZERO });
    state.apply_next_command(Command::AllocateSegments { client_id: CLIENT });
    open_segment(&mut state);
    state
}

fn build_fence(state: &ClusterState) -> IntentCommand {
    let mut record = state.build_record(0, None, build_root(SegmentId(1), 0));
    record.last_intent_number = 5;
    IntentCommand::PublishAndFence {
        client_id: CLIENT,
        sealed_log: state.get_intent_log(CLIENT),
        record: Some(record),
    }
}

fn commit_first_record(state: &mut ClusterState) {
    let mut record = state.build_record(1, None, build_root(SegmentId(0), 0));
    record.last_intent_number = 1;
    state.apply(state.applied_index + 1, Command::Commit { client_id: CLIENT, record });
}

#[test]
fn fence_is_refused_unless_the_current_log_was_sealed() {
    for change_log in [open_segment, commit_first_record] {
        let mut state = create_state();
        assert!(matches!(
            state.apply_next_command(Command::FenceClient { client_id: CLIENT }),
            Output::Invalid(_)
        ));
        let fence = build_fence(&state);
        change_log(&mut state);
        assert!(matches!(apply_intent_command(&mut state, fence), Output::Invalid(_)));
        assert!(state.is_registered(CLIENT));
    }
}

#[test]
fn repeated_fence_publishes_once_and_only_the_leader_frees_its_segments() {
    let mut state = create_state();
    commit_first_record(&mut state);
    apply_intent_command(&mut state, IntentCommand::FreeSegments(CLIENT));
    let (fence, segment_id) = (build_fence(&state), state.get_intent_log(CLIENT).segments[0].segment_id);
    let close = IntentCommand::CloseSegments {
        client_id: CLIENT,
        end_id: SegmentId(u64::MAX),
        last_record_number: 0,
    };
    for command in [fence.clone(), fence, close] {
        let expected = FenceRecord::Expired { last_applied_transaction: 1, last_intent_number: 5 };
        assert_eq!(apply_intent_command(&mut state, command), Output::Fenced(expected));
        state = copy_through_checkpoint(&state);
    }
    assert_eq!(
        (state.commit_count(), state.ledger.get_writer(segment_id)),
        (2, Some(Writer::IntentLog(CLIENT)))
    );
    apply_intent_command(&mut state, IntentCommand::FreeSegments(CLIENT));
    assert_eq!((state.iterate_intent_segments().len(), state.ledger.get_writer(segment_id)), (0, None));
}
