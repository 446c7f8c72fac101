//! Shows that the oracle accepts a correct replay, and rejects the nearest incorrect one.

use libc::ENOENT;
use logmerge_model::Operation::{Create, OnFile, Open, Stat, Unlink};
use logmerge_model::{Contents, Output};

use super::Verdict::*;
use super::*;

const UID: u32 = 1;

fn create_file(name: &str) -> Operation {
    Create(name.into(), 0)
}

fn append_byte(byte: u8) -> Operation {
    OnFile(0, FileOperation::Append(Contents(vec![byte])))
}

/// Has the file `copy`, which is open and not empty.
fn create_model() -> Model {
    let mut model = Model::default();
    for operation in [create_file("copy"), append_byte(0)] {
        model.apply_operation(&operation).unwrap();
    }
    model
}

fn record_calls(model: &mut Model, operations: &[Operation]) -> Vec<Call> {
    let record_call = |operation: &Operation| Call {
        uid: UID,
        operation: operation.clone(),
        outcome: Some(model.apply_operation(operation)),
    };
    operations.iter().map(record_call).collect()
}

/// Nothing of `local` is committed before `remote` runs. Then `replayed` takes effect.
fn create_record(local: &[Operation], remote: &[Operation], replayed: &[Operation]) -> EpisodeRecord {
    let mut model = create_model();
    let remote_phases = vec![record_calls(&mut model, remote)];
    record_calls(&mut model, replayed);
    let operations = model.list_verification_operations();
    EpisodeRecord {
        calls: record_calls(&mut create_model(), local),
        synced_count: 0,
        remote_phases,
        later_calls: record_calls(&mut model, &operations),
        errors: Some(Errors::default()),
        unreplayable_uids: BTreeSet::new(),
    }
}

fn add_refusal(record: EpisodeRecord) -> EpisodeRecord {
    EpisodeRecord {
        errors: Some(Errors { refused_uids: [UID].into(), notified_uids: [UID].into() }),
        ..record
    }
}

fn check_record(record: &EpisodeRecord) -> Verdict {
    check_episode(&create_model(), record)
}

#[test]
fn changed_answer_needs_a_refusal_and_keeps_committed_data() {
    let local = [create_file("flag-0"), Stat("flag-1".into()), Unlink("copy".into())];
    let remote = [create_file("flag-1"), Stat("flag-0".into())];
    let record = create_record(&local[..2], &remote, &local[..1]);
    assert_eq!(record.remote_phases[0][1].outcome, Some(Err(ENOENT)));
    assert_eq!(check_record(&record), RuleBroken);
    assert_eq!(check_record(&add_refusal(record)), Valid);
    assert_eq!(check_record(&add_refusal(create_record(&local, &remote, &local[..1]))), Valid);
    assert_eq!(check_record(&add_refusal(create_record(&local, &remote, &local))), RuleBroken);
    assert_eq!(check_record(&create_record(&local, &remote[1..], &local)), Valid);
}

#[test]
fn replayed_calls_are_a_prefix_and_dropped_ones_are_reported() {
    let local = [create_file("data"), create_file("done")];
    let mut record = add_refusal(create_record(&local, &[], &local[..1]));
    assert_eq!(check_record(&record), Valid);
    record.errors.as_mut().unwrap().notified_uids.clear();
    assert_eq!(check_record(&record), RuleBroken);
    assert_eq!(check_record(&create_record(&local, &[], &local[..1])), RuleBroken);
    assert_eq!(check_record(&add_refusal(create_record(&local, &[], &local[1..]))), LaterResultsDiffer);
}

#[test]
fn append_is_replayed_once_at_the_new_end() {
    let (local, remote) = ([append_byte(1)], [Open("copy".into(), 0), append_byte(2)]);
    assert_eq!(check_record(&create_record(&local, &remote, &local)), Valid);
    let replayed = [append_byte(1), append_byte(1)];
    assert_eq!(check_record(&create_record(&local, &remote, &replayed)), LaterResultsDiffer);
}

#[test]
fn synced_change_is_not_suspended() {
    let local = [create_file("data"), OnFile(0, FileOperation::Sync)];
    let record = create_record(&local, &[Stat("data".into())], &local);
    assert_eq!(record.calls[1].outcome, Some(Ok(Output::Done)));
    assert_eq!(check_record(&record), RemoteResultsDiffer);
}

#[test]
fn change_of_an_unreplayable_uid_is_dropped() {
    let local = [create_file("journal")];
    for (replayed, expected) in [(&local[..], RuleBroken), (&[], Valid)] {
        let record = add_refusal(create_record(&local, &[Stat("journal".into())], replayed));
        assert_eq!(check_record(&EpisodeRecord { unreplayable_uids: [UID].into(), ..record }), expected);
    }
}
