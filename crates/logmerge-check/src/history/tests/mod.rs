//! Shows that each checker accepts what the promises allow, and fails on the nearest history that they forbid.

mod replays;

use serde_json::json;

use super::Change::{Append, Create, Remove, Write};
use super::Request::Commit;
use super::Response::{Done, Failed, NotFound, Unchanged, Value};
use super::ViolationKind::*;
use super::*;

const FILE: Object = Object { group_id: 0, slot: 0 };
const OTHER_FILE: Object = Object { group_id: 0, slot: 1 };
const READ: Request = Request::Read(FILE);

/// A process, a request and its response. Call number N, from 1, lasts from time 10 N to 10 N + 1.
type Call = (ProcessId, Request, Response);
const RESUME: Call = (1, Request::Resume, Done);

fn change_file(change: Change) -> Request {
    Request::Change(FILE, change)
}

fn create_records(calls: &[Call]) -> Vec<Record> {
    let starts = (1..=3).map(|process_id| Record::Start {
        process_id,
        client_name: process_id.to_string(),
        waits_for_admission: process_id == 3,
        has_unrecorded_changes: false,
    });
    let calls = (1..).zip(calls.iter().cloned()).flat_map(|(number, (process_id, request, response))| {
        let (thread_id, time) = (ThreadId { process_id, thread_index: 0, uid: 0 }, 10 * number);
        [Record::Invoke { thread_id, time, request }, Record::Return { thread_id, time: time + 1, response }]
    });
    starts.chain(calls).collect()
}

fn list_violations(records: &[Record], events: &[Event], max_clock_skew: u64) -> Vec<ViolationKind> {
    check_history(records, events, max_clock_skew).violations.iter().map(|violation| violation.kind).collect()
}

/// Process 1 is fenced at `fence_time`.
fn check_calls(calls: &[Call], fence_time: Option<u64>) -> Vec<ViolationKind> {
    check_calls_with_events(calls, fence_time.map(create_fence))
}

fn create_fence(time: u64) -> (u64, EventKind) {
    (time, EventKind::Fence { client_id: 1, last_applied_transaction: 0 })
}

fn create_refusal(client_id: u64, errno: i32) -> Refusal {
    let (is_retryable, capacity_bytes) = (errno == libc::EAGAIN, 1 << 30);
    let demanded_bytes = if is_retryable { 0 } else { capacity_bytes };
    Refusal { client_id, is_retryable, is_backlog_full: is_retryable, demanded_bytes, capacity_bytes }
}

/// Adds the first registration of each process.
fn create_events(events: impl IntoIterator<Item = (u64, EventKind)>) -> Vec<Event> {
    let registrations =
        (1..=3).map(|client_id| (0, EventKind::Register { client_id, name: client_id.to_string() }));
    let events = (1..).zip(registrations.chain(events));
    events.map(|(index, (time, kind))| Event { time, raft_index: Some(index), kind }).collect()
}

fn check_calls_with_events(
    calls: &[Call],
    events: impl IntoIterator<Item = (u64, EventKind)>,
) -> Vec<ViolationKind> {
    list_violations(&create_records(calls), &create_events(events), 0)
}

#[test]
fn change_is_lost_only_by_a_fence_between_it_and_the_read() {
    for reader in [1, 2] {
        let calls = [(1, change_file(Write(7)), Done), (reader, READ, Value(ABSENT))];
        assert_eq!(check_calls(&calls, Some(15)), []);
        for fence_time in [None, Some(5), Some(25)] {
            assert_eq!(check_calls(&calls, fence_time), [NotLinearizable]);
        }
    }
}

#[test]
fn committed_change_is_never_lost() {
    let create_calls =
        |response| [(1, change_file(Write(7)), Done), (1, Commit, response), (2, READ, Value(ABSENT))];
    assert_eq!(check_calls(&create_calls(Failed { errno: libc::EIO }), Some(15)), []);
    assert_eq!(check_calls(&create_calls(Done), Some(15)), [NotLinearizable]);
    assert_eq!(check_calls(&create_calls(Done), Some(25)), [NotLinearizable]);
}

#[test]
fn change_that_another_client_has_seen_is_never_lost() {
    for (request, response) in
        [(READ, Value(7)), (Request::ListGroup(0), Response::Slots(1)), (change_file(Create(8)), Unchanged)]
    {
        let create_calls = |reader| {
            [(1, change_file(Write(7)), Done), (reader, request, response.clone()), (3, READ, Value(ABSENT))]
        };
        assert_eq!(check_calls(&create_calls(1), Some(25)), []);
        assert_eq!(check_calls(&create_calls(2), Some(25)), [NotLinearizable]);
    }
}

#[test]
fn lost_change_is_not_read_from_a_stale_cache() {
    let calls = [(1, change_file(Write(7)), Done), (2, READ, Value(ABSENT)), (1, READ, Value(7))];
    assert_eq!(check_calls(&calls, Some(15)), [NotLinearizable]);
}

#[test]
fn change_is_not_lost_while_a_later_one_of_its_client_survives() {
    let calls = [
        (1, change_file(Write(7)), Done),
        RESUME,
        (1, Request::Change(OTHER_FILE, Write(8)), Done),
        (2, Request::Read(OTHER_FILE), Value(8)),
        (2, READ, Value(ABSENT)),
    ];
    assert_eq!(check_calls(&calls, Some(15)), []);
    assert_eq!(check_calls(&calls, Some(45)), [NotLinearizable]);
}

#[test]
fn wrong_answers_after_a_change_are_detected() {
    let cases = [
        ((change_file(Remove), Done), (READ, Value(ABSENT), Value(7))),
        ((change_file(Append(1)), Done), (READ, Value(8), Value(9))),
        ((change_file(Write(8)), Failed { errno: libc::EAGAIN }), (READ, Value(7), Value(8))),
        ((READ, Value(7)), (change_file(Create(8)), Unchanged, Done)),
        ((READ, Value(7)), (change_file(Remove), Done, Unchanged)),
        ((READ, Value(7)), (Request::ListGroup(0), Response::Slots(1), Response::Slots(0))),
        ((READ, Value(7)), (Request::ListGroups, Response::Groups(vec![0]), Response::Groups(vec![]))),
    ];
    for ((request, response), (last_request, valid_response, invalid_response)) in cases {
        let mut calls =
            [(1, change_file(Write(7)), Done), (2, request, response), (3, last_request, valid_response)];
        let events = [(20, EventKind::CreditRefused(create_refusal(2, libc::EAGAIN)))];
        assert_eq!(check_calls_with_events(&calls, events.clone()), [], "{calls:?}");
        calls[2].2 = invalid_response;
        assert_eq!(check_calls_with_events(&calls, events), [NotLinearizable], "{calls:?}");
    }
}

#[test]
fn one_stale_read_among_many_is_detected() {
    let mut calls = vec![(2, READ, Value(7)); 8];
    calls[0] = (1, change_file(Write(7)), Done);
    assert_eq!(check_calls(&calls, None), []);
    for index in 1..calls.len() {
        let mut calls = calls.clone();
        calls.insert(index, (1, change_file(Write(8)), Done));
        assert_eq!(check_calls(&calls, None), [NotLinearizable]);
        calls[index] = (2, READ, Value(ABSENT));
        assert_eq!(check_calls(&calls, None), [NotLinearizable]);
    }
}

#[test]
fn unfinished_change_takes_effect_at_most_once() {
    for (first, second, expected_count) in [(0, 0, 0), (0, 7, 0), (7, 7, 0), (7, 0, 1), (7, 14, 1)] {
        let mut records = create_records(&[
            (1, change_file(Append(7)), Done),
            (2, READ, Value(first)),
            (2, READ, Value(second)),
        ]);
        records.retain(|record| !matches!(record, Record::Return { response: Done, .. }));
        assert_eq!(list_violations(&records, &[], 0).len(), expected_count, "{records:?}");
    }
}

#[test]
fn clock_skew_excuses_only_reads_within_it() {
    let records = create_records(&[(2, READ, Value(7)), (1, change_file(Write(7)), Done)]);
    assert_eq!(list_violations(&records, &[], 9), []);
    assert_eq!(list_violations(&records, &[], 8), [NotLinearizable]);
}

#[test]
fn errors_need_a_cause() {
    let calls = [(1, change_file(Write(7)), Done), (1, change_file(Remove), Failed { errno: libc::EIO })];
    assert_eq!(check_calls(&calls, Some(15)), []);
    assert_eq!(check_calls(&calls, Some(5)), [UnexpectedError]);
    let calls = [(1, READ, Failed { errno: libc::EIO })];
    assert_eq!(check_calls(&calls, Some(10)), []);
    assert_eq!(check_calls(&calls, Some(5)), [UnexpectedError]);
    assert_eq!(check_calls(&[(1, Commit, Failed { errno: libc::ENOSPC })], Some(10)), [UnexpectedError]);
    assert_eq!(check_calls(&[(1, READ, Response::Corrupt(String::new()))], Some(10)), [CorruptData]);
}

#[test]
fn fence_explains_only_the_absence_of_what_it_can_discard() {
    let [directory, appended] = [6, 9].map(|slot| Object { group_id: 0, slot });
    let append = Request::Change(appended, Append(1));
    let append_in_new_group = Request::Change(Object { group_id: 1, ..appended }, Append(1));
    let [enoent, enodata, estale] = [libc::ENOENT, libc::ENODATA, libc::ESTALE].map(|errno| Failed { errno });
    // The responses that are valid always, and those that are valid with a fence during the request.
    for (request, valid_responses, fenced_responses) in [
        (READ, vec![], vec![]),
        (Request::ListGroup(0), vec![], vec![]),
        (append, vec![], vec![]),
        (append_in_new_group, vec![&NotFound], vec![&enoent]),
        (change_file(Remove), vec![], vec![]),
        (Request::Change(directory, Remove), vec![], vec![&enodata]),
        (change_file(Write(9)), vec![], vec![&NotFound, &enoent]),
        (change_file(Create(9)), vec![], vec![&NotFound, &enoent, &enodata]),
        // This value is written in the temporary directory.
        (change_file(Write(8)), vec![&NotFound], vec![&enoent]),
    ] {
        for response in [&NotFound, &enoent, &enodata, &estale] {
            let calls = [(2, change_file(Write(7)), Done), (1, request, response.clone())];
            for fence_time in [None, Some(15), Some(20), Some(25)] {
                let is_valid = valid_responses.contains(&response)
                    || fence_time == Some(20) && fenced_responses.contains(&response);
                let expected = Vec::from_iter((!is_valid).then_some(UnexpectedError));
                assert_eq!(check_calls(&calls, fence_time), expected, "{calls:?}, fence_time={fence_time:?}");
            }
        }
    }
    let calls = [(1, change_file(Write(7)), Done), (2, append, NotFound)];
    assert_eq!(check_calls(&calls, Some(15)), []);
}

#[test]
fn file_is_truncated_only_for_a_client_that_loses_its_write_during_the_read() {
    for (writer, fence_time, expected_count) in [(1, 20, 0), (1, 15, 1), (2, 20, 1)] {
        let calls = [(writer, change_file(Write(7)), Done), (1, READ, Failed { errno: libc::ENODATA })];
        assert_eq!(check_calls(&calls, Some(fence_time)), vec![UnexpectedError; expected_count]);
    }
}

#[test]
fn pages_of_one_read_differ_only_if_it_overlaps_a_write() {
    let read = (2, READ, Response::PageValues(vec![7, 8]));
    let records = create_records(&[(1, change_file(Write(7)), Done), (1, change_file(Write(8)), Done), read]);
    // The skew makes the read overlap the second write.
    assert_eq!(list_violations(&records, &create_events([]), 9), []);
    assert_eq!(list_violations(&records, &create_events([]), 0), [NotLinearizable]);
}

#[test]
fn page_that_another_client_has_read_shows_that_earlier_changes_are_committed() {
    let create_calls = |reader| {
        [
            (1, Request::Change(OTHER_FILE, Write(7)), Done),
            (1, change_file(Write(8)), Done),
            (reader, READ, Response::PageValues(vec![8])),
            (2, Request::Read(OTHER_FILE), Value(ABSENT)),
        ]
    };
    assert_eq!(check_calls(&create_calls(1), Some(35)), []);
    assert_eq!(check_calls(&create_calls(2), Some(35)), [NotLinearizable]);
}

#[test]
fn attempt_without_effect_does_not_show_that_earlier_changes_are_committed() {
    let write = Request::Change(Object { group_id: 1, slot: 0 }, Write(9));
    let calls = [
        (1, change_file(Write(7)), Done),
        (1, write, NotFound),
        RESUME,
        (1, write, Done),
        (2, Request::Read(Object { group_id: 1, slot: 0 }), Value(9)),
        (2, READ, Value(ABSENT)),
    ];
    assert_eq!(check_calls(&calls, Some(25)), []);
    assert_eq!(check_calls(&calls, Some(45)), [NotLinearizable]);
}

#[test]
fn change_that_got_enoent_has_no_effect() {
    for response in [NotFound, Failed { errno: libc::ENOENT }] {
        let calls = [(1, change_file(Write(7)), response), (2, READ, Value(7))];
        assert_eq!(check_calls(&calls, Some(10)), [NotLinearizable]);
    }
}

#[test]
fn early_refusal_is_detected_on_small_stores() {
    for (demanded_bytes, expected) in [(8 << 20, vec![EarlyRefusal]), (10 << 20, vec![])] {
        let refusal = Refusal { demanded_bytes, capacity_bytes: 24 << 20, ..create_refusal(1, libc::ENOSPC) };
        assert_eq!(check_calls_with_events(&[], [(1, EventKind::CreditRefused(refusal))]), expected);
    }
}

#[test]
fn refused_change_needs_its_own_recent_refusal_of_that_client_for_that_reason() {
    for (errno, other_errno) in [(libc::ENOSPC, libc::EAGAIN), (libc::EAGAIN, libc::ENOSPC)] {
        let refused = (1, change_file(Write(8)), Failed { errno });
        let calls = [(1, change_file(Write(7)), Done), (1, Commit, Done), refused.clone(), refused];
        let check_refusal = |call_count: usize, time, refusal| {
            check_calls_with_events(&calls[..call_count], [(time, EventKind::CreditRefused(refusal))])
        };
        assert_eq!(check_refusal(3, 30, create_refusal(1, errno)), []);
        for (call_count, time, client_id, errno) in [
            (4, 30, 1, errno),
            (3, 5, 1, errno),
            (3, 35, 1, errno),
            (3, 30, 2, errno),
            (3, 30, 1, other_errno),
        ] {
            assert_eq!(check_refusal(call_count, time, create_refusal(client_id, errno)), [UnexpectedError]);
        }
        let refusal =
            Refusal { is_backlog_full: false, demanded_bytes: 800 << 20, ..create_refusal(1, errno) };
        assert_eq!(check_refusal(3, 30, refusal), [EarlyRefusal, UnexpectedError]);
    }
}

#[test]
fn client_that_waits_for_admission_never_returns_eagain() {
    for (process_id, expected_count) in [(2, 0), (3, 1)] {
        let calls = [(process_id, change_file(Write(7)), Failed { errno: libc::EAGAIN })];
        let refusal = EventKind::CreditRefused(create_refusal(process_id, libc::EAGAIN));
        assert_eq!(check_calls_with_events(&calls, [(10, refusal)]).len(), expected_count);
    }
}

#[test]
fn disconnected_client_is_fenced_and_changes_nothing_afterwards() {
    let write = (1, change_file(Write(7)), Done);
    let calls = [write.clone(), (1, READ, Failed { errno: libc::ENOTCONN }), write];
    assert_eq!(check_calls(&calls[..2], Some(100)), []);
    for (call_count, fence_time) in [(2, None), (2, Some(5)), (3, Some(100))] {
        assert_eq!(check_calls(&calls[..call_count], fence_time), [UnexpectedError]);
    }
    let [write, failed_read, _] = calls;
    assert_eq!(check_calls(&[write, failed_read, (1, READ, Value(7))], Some(100)), [UnexpectedError]);
}

#[test]
fn loss_is_reported_once_and_only_if_a_change_was_uncommitted() {
    let (write, commit) = ((1, change_file(Write(7)), Done), (1, Commit, Done));
    let [failed_commit, failed_removal] =
        [Commit, change_file(Remove)].map(|request| (1, request, Failed { errno: libc::EIO }));
    for (calls, fence_time, expected_count) in [
        ([&write, &failed_removal, &failed_commit], 15, 0),
        ([&write, &failed_commit, &failed_commit], 15, 1),
        ([&write, &failed_commit, &failed_commit], 21, 1),
        ([&write, &commit, &failed_commit], 25, 1),
    ] {
        let violations = check_calls(&calls.map(Clone::clone), Some(fence_time));
        assert_eq!(violations, vec![UnexpectedError; expected_count], "{calls:?}");
    }
}

#[test]
fn unrecorded_change_explains_only_a_commit_that_waits_for_its_replay() {
    let (read, failed_commit) = ((1, READ, Value(ABSENT)), (1, Commit, Failed { errno: libc::EIO }));
    for (calls, has_changes, fence_time, expected_count) in [
        ([&read, &failed_commit], true, Some(15), 0),
        ([&read, &failed_commit], false, Some(15), 1),
        ([&read, &failed_commit], true, None, 1),
        ([&read, &failed_commit], true, Some(5), 1),
    ] {
        let mut records = create_records(&calls.map(Clone::clone));
        let Record::Start { has_unrecorded_changes, .. } = &mut records[0] else { unreachable!() };
        *has_unrecorded_changes = has_changes;
        let create_rejoin =
            |time| [create_fence(time), (time + 1, EventKind::Register { client_id: 4, name: "1".into() })];
        let violations =
            list_violations(&records, &create_events(fence_time.into_iter().flat_map(create_rejoin)), 0);
        assert_eq!(violations, vec![UnexpectedError; expected_count], "{has_changes} {fence_time:?}");
    }
}

#[test]
fn repeated_history_is_refused() {
    let records = [create_records(&[]), create_records(&[])].concat();
    assert_eq!(list_violations(&records, &[], 0), [MalformedHistory; 3]);
}

fn create_valid_log() -> Vec<serde_json::Value> {
    let mut log = vec![
        json!({"event": "register", "client_id": 1, "name": "a"}),
        json!({"event": "commit", "client_id": 1, "transaction_number": 1, "tree_id": 1, "sequence": 1,
            "log_segment_ids": "[5]"}),
        json!({"event": "cut", "cut_number": 1, "first_tree_id": 1, "last_tree_id": 1}),
        json!({"event": "commit", "client_id": 1, "transaction_number": 2, "tree_id": 2, "sequence": 2,
            "log_segment_ids": "[6]"}),
        json!({"event": "plan", "cut_number": 1, "task_count": 2}),
        json!({"event": "attempt_abandoned", "attempt_id": 3}),
        json!({"event": "splice", "cut_number": 1, "attempt_ids": "[1]", "old_root": "none", "new_root": "7:0"}),
        json!({"event": "splice", "cut_number": 1, "attempt_ids": "[2]", "old_root": "7:0", "new_root": "8:0"}),
        json!({"event": "retire", "cut_number": 1, "first_tree_id": 1, "last_tree_id": 1}),
        json!({"event": "free", "segment_ids": "[5, 7]"}),
        json!({"event": "fence", "client_id": 1, "last_applied_transaction": 2}),
    ];
    for (index, line) in log.iter_mut().enumerate() {
        line["raft_index"] = json!(10 * index);
        line["target"] = json!("logmerge::event");
    }
    log
}

fn check_log(log: &[serde_json::Value]) -> Vec<ViolationKind> {
    let events: Vec<_> = log.iter().map(|line| parse_event(&line.to_string(), 0).unwrap().unwrap()).collect();
    let mut violations = list_violations(&[], &events, 0);
    violations.dedup();
    violations
}

#[test]
fn each_invalid_event_is_detected() {
    assert_eq!(check_log(&[create_valid_log(), create_valid_log()].concat()), []);
    for (index, field, value, expected) in [
        (3, "sequence", json!(1), CommitOrder),
        (3, "tree_id", json!(1), CommitOrder),
        (3, "raft_index", json!(105), CommitOrder),
        (8, "first_tree_id", json!(2), CommitOrder),
        (7, "attempt_ids", json!("[1]"), MergeAttempt),
        (7, "attempt_ids", json!("[3]"), MergeAttempt),
        (7, "old_root", json!("none"), MergeAttempt),
        (4, "task_count", json!(3), EarlyFree),
        (8, "cut_number", json!(2), EarlyFree),
        (8, "last_tree_id", json!(2), EarlyFree),
        (9, "raft_index", json!(65), EarlyFree),
        (9, "segment_ids", json!("[6]"), EarlyFree),
        (9, "segment_ids", json!("[7, 7]"), EarlyFree),
        (3, "log_segment_ids", json!("[5]"), EarlyFree),
    ] {
        let mut log = create_valid_log();
        log[index][field] = value;
        assert_eq!(check_log(&log), [expected], "{}", log[index]);
        if field != "raft_index" {
            assert!(check_log(&[log, create_valid_log()].concat()).contains(&ServersDiverged));
        }
    }
}
