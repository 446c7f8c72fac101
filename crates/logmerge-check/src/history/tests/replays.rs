//! Histories in which process 1 rejoins after a fence.

use super::*;

const OTHER_READ: Request = Request::Read(OTHER_FILE);
const EIO: Response = Failed { errno: libc::EIO };
/// A call of process 1 that waits for its replay.
const REJOIN: Call = (1, Request::ListGroup(9), Response::Slots(0));

fn create_rejoins(fence_times: &[u64]) -> Vec<Event> {
    let client_ids = std::iter::once(1).chain(4..);
    create_events(client_ids.zip(4..).zip(fence_times).flat_map(|((client_id, new_client_id), &time)| {
        [
            (time, EventKind::Fence { client_id, last_applied_transaction: 0 }),
            (time + 1, EventKind::Register { client_id: new_client_id, name: "1".into() }),
        ]
    }))
}

fn check_rejoins(calls: &[Call], fence_times: &[u64]) -> Vec<ViolationKind> {
    list_violations(&create_records(calls), &create_rejoins(fence_times), 0)
}

/// The call number `call_number` has another uid and thread. The fence follows the first call.
fn check_with_other_uid(calls: &[Call], call_number: u64) -> Vec<ViolationKind> {
    let mut records = create_records(calls);
    for record in &mut records {
        if let Record::Invoke { thread_id, time, .. } | Record::Return { thread_id, time, .. } = record
            && *time / 10 == call_number
        {
            (thread_id.thread_index, thread_id.uid) = (1, 1);
        }
    }
    list_violations(&records, &create_rejoins(&[15]), 0)
}

#[test]
fn suspended_change_takes_effect_up_to_the_rejoin_and_no_later() {
    let (write, absent, present) =
        ((1, change_file(Write(7)), Done), (2, READ, Value(ABSENT)), (2, READ, Value(7)));
    let calls = [write.clone(), absent.clone(), REJOIN, present.clone()];
    assert_eq!(check_rejoins(&calls, &[15]), []);
    assert_eq!(check_calls(&calls, Some(15)), [NotLinearizable], "the client never registered again");
    let calls = [write, REJOIN, absent, present];
    assert_eq!(check_rejoins(&calls, &[15]), [NotLinearizable]);
    assert_eq!(check_rejoins(&calls, &[15, 25]), [], "a second fence suspends the replayed change");
}

#[test]
fn change_that_its_client_saw_dropped_is_not_replayed_after_a_second_fence() {
    let calls = [(1, change_file(Write(7)), Done), (1, READ, Value(ABSENT)), REJOIN, (2, READ, Value(7))];
    assert_eq!(check_rejoins(&calls, &[15, 25]), [NotLinearizable]);
}

#[test]
fn change_is_not_suspended_after_its_commit() {
    let mut calls =
        [(1, change_file(Write(7)), Done), (2, READ, Value(ABSENT)), (1, Commit, Done), (2, READ, Value(7))];
    assert_eq!(check_rejoins(&calls, &[15]), []);
    calls.swap(1, 2);
    assert_eq!(check_rejoins(&calls, &[15, 25]), [NotLinearizable]);
}

#[test]
fn replay_does_not_replace_the_change_of_another_client() {
    for change in [Write(7), Remove] {
        let create_calls = |value| {
            [
                (2, change_file(Write(6)), Done),
                (1, change_file(change), Done),
                (2, READ, Value(6)),
                (2, change_file(Write(8)), Done),
                REJOIN,
                (2, READ, Value(value)),
            ]
        };
        assert_eq!(check_rejoins(&create_calls(8), &[25]), []);
        let replayed_value = if change == Remove { ABSENT } else { 7 };
        assert_eq!(check_rejoins(&create_calls(replayed_value), &[25]), [NotLinearizable]);
    }
}

#[test]
fn appends_are_replayed_at_the_new_end_as_a_prefix_and_once() {
    for (sum, is_valid) in [(100, true), (101, true), (111, true), (110, false), (112, false), (11, false)] {
        let calls = [
            (1, change_file(Append(1)), Done),
            (1, change_file(Append(10)), Done),
            (2, change_file(Append(100)), Done),
            (2, READ, Value(100)),
            REJOIN,
            (2, READ, Value(sum)),
        ];
        assert_eq!(check_rejoins(&calls, &[25]).is_empty(), is_valid, "sum={sum}");
    }
}

#[test]
fn applied_change_is_not_replayed() {
    let calls =
        [(1, change_file(Create(7)), Done), (2, change_file(Remove), Done), REJOIN, (2, READ, Value(7))];
    assert_eq!(check_rejoins(&calls, &[15]), [NotLinearizable]);
}

#[test]
fn replayed_changes_of_different_objects_are_a_prefix() {
    for (data, marker, is_valid) in
        [(7, 8, true), (7, ABSENT, true), (ABSENT, ABSENT, true), (ABSENT, 8, false)]
    {
        let calls = [
            (1, change_file(Write(7)), Done),
            (1, Request::Change(OTHER_FILE, Write(8)), Done),
            (2, READ, Value(ABSENT)),
            REJOIN,
            (2, OTHER_READ, Value(marker)),
            (2, READ, Value(data)),
        ];
        assert_eq!(check_rejoins(&calls, &[25]).is_empty(), is_valid, "{calls:?}");
    }
}

#[test]
fn changes_are_refused_only_from_a_fence_until_the_resume_of_their_uid() {
    let append = Request::Change(Object { group_id: 0, slot: 9 }, Append(1));
    let (write, refused) = ((1, change_file(Write(7)), Done), (1, append, EIO));
    for (calls, expected_count) in [
        ([&write, &refused, &REJOIN, &refused, &refused], 0),
        ([&write, &refused, &REJOIN, &RESUME, &refused], 1),
        ([&write, &refused, &RESUME, &write, &refused], 1),
        ([&write, &refused, &REJOIN, &write, &refused], 2),
    ] {
        let violations = check_rejoins(&calls.map(Clone::clone), &[15]);
        assert_eq!(violations, vec![UnexpectedError; expected_count], "{calls:?}");
    }
    let calls = [write.clone(), REJOIN, RESUME, refused.clone()];
    assert_eq!(check_with_other_uid(&calls, 3), [], "another uid was resumed");
    assert_eq!(check_with_other_uid(&[write, refused], 2), [UnexpectedError], "the uid had no change");
}

#[test]
fn uid_changes_nothing_between_a_dropped_change_and_its_resume() {
    let (write, other_write) =
        ((1, change_file(Write(7)), Done), (1, Request::Change(OTHER_FILE, Write(8)), Done));
    let mut calls = [write, RESUME, other_write, (2, READ, Value(ABSENT))];
    assert_eq!(check_rejoins(&calls, &[15]), []);
    assert_eq!(check_with_other_uid(&calls, 2), [NotLinearizable], "another uid was resumed");
    calls.swap(1, 2);
    assert_eq!(check_rejoins(&calls, &[15]), [NotLinearizable]);
    assert_eq!(check_with_other_uid(&calls, 2), [], "another uid made the change");
}

#[test]
fn commit_does_not_fail_after_a_replay_that_refused_no_uid() {
    let write = (1, change_file(Write(7)), Done);
    assert_eq!(check_rejoins(&[write.clone(), RESUME, write.clone(), (1, Commit, EIO)], &[15]), []);
    assert_eq!(check_rejoins(&[write.clone(), REJOIN, write, (1, Commit, EIO)], &[15]), [UnexpectedError]);
}

#[test]
fn failed_commit_of_another_thread_does_not_report_a_loss() {
    let calls =
        [(1, change_file(Write(7)), Done), (1, Commit, EIO), (1, Commit, Done), (2, READ, Value(ABSENT))];
    assert_eq!(check_rejoins(&calls, &[15]), []);
    assert_eq!(check_with_other_uid(&calls, 2), [NotLinearizable]);
}
