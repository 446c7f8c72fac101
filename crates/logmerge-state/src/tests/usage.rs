//! The usage table's recounts, bounds and project ids.

use logmerge_format::{ProjectId, QuotaId, Usage, UsageDeltas};

use super::*;

const FILE: Usage = Usage { bytes: 10, inodes: 1 };
const OWNER_COUNT: u32 = MAX_OWNER_COUNT as u32;

fn create_state() -> ClusterState {
    let mut state = ClusterState::default();
    state.raise_version(Version::USAGE);
    state
}

fn charge_users(state: &mut ClusterState, uids: Range<u32>, usage: Usage) {
    let mut deltas = UsageDeltas::default();
    uids.for_each(|uid| deltas.add_delta(QuotaId::User(uid), usage));
    state.add_usage_deltas(Some(&deltas));
}

/// Returns the correction after a count that has found one file of each of `uids`.
fn count_users(state: &ClusterState, uids: Range<u32>) -> UsageCommand {
    let mut totals = UsageTotals::default();
    uids.for_each(|uid| totals.add_delta(QuotaId::User(uid), FILE));
    UsageCommand::Correct(state.compute_usage_correction(&totals))
}

#[test]
fn correction_keeps_later_deltas_and_applies_once_in_its_epoch() {
    let mut state = create_state();
    state.add_usage_deltas(None);
    let outdated = count_users(&state, 0..1);
    state.add_usage_deltas(None);
    state.apply_usage_command(outdated).unwrap();
    assert_eq!(state.get_usage(QuotaId::User(0)), None);

    charge_users(&mut state, 1..2, FILE);
    let correction = count_users(&state, 0..3);
    charge_users(&mut state, 2..3, -FILE);
    for _ in 0..2 {
        state.apply_usage_command(correction.clone()).unwrap();
    }
    let totals = Vec::from_iter(copy_through_checkpoint(&state).get_usage_totals().unwrap().iter());
    assert_eq!(totals, [(QuotaId::User(0), FILE), (QuotaId::User(1), FILE)]);
}

#[test]
fn owner_that_does_not_fit_is_unknown_until_a_recount_has_space() {
    let mut state = create_state();
    let get_user_usage = |state: &ClusterState, uid| state.get_usage(QuotaId::User(uid));
    charge_users(&mut state, 0..OWNER_COUNT + 1, FILE);
    charge_users(&mut state, 0..1, -FILE);
    charge_users(&mut state, OWNER_COUNT..OWNER_COUNT + 1, FILE);
    let usages = [0, 1, OWNER_COUNT].map(|uid| get_user_usage(&state, uid));
    assert_eq!(usages, [Some(Usage::ZERO), Some(FILE), None]);
    assert!(!state.get_usage_totals().unwrap().would_gain_from_recount());

    // The count overflows, and misses an owner that the table has.
    state.reset_usage();
    charge_users(&mut state, OWNER_COUNT + 1..OWNER_COUNT + 2, FILE);
    state.apply_usage_command(count_users(&state, 1..OWNER_COUNT + 2)).unwrap();
    assert_eq!([OWNER_COUNT, OWNER_COUNT + 1].map(|uid| get_user_usage(&state, uid)), [Some(FILE), None]);
    assert_eq!(state.get_usage_totals().unwrap().iter().count(), MAX_OWNER_COUNT);

    charge_users(&mut state, 1..OWNER_COUNT + 1, -FILE);
    assert!(state.get_usage_totals().unwrap().would_gain_from_recount());
    state.reset_usage();
    state.apply_usage_command(count_users(&state, OWNER_COUNT + 1..OWNER_COUNT + 2)).unwrap();
    assert_eq!([1, OWNER_COUNT + 1].map(|uid| get_user_usage(&state, uid)), [Some(Usage::ZERO), Some(FILE)]);
}

#[test]
fn project_id_is_reused_only_without_a_project_and_without_inodes() {
    let mut state = create_state();
    let add_project = |state: &mut ClusterState, directory| {
        state.apply_usage_command(UsageCommand::AddProject(InodeNumber(directory))).unwrap();
        state.find_project_id(InodeNumber(directory)).unwrap()
    };
    assert_eq!([10, 10].map(|directory| add_project(&mut state, directory)), [ProjectId(1); 2]);
    let mut orphan = UsageDeltas::default();
    orphan.add_delta(QuotaId::Project(ProjectId(2)), FILE);
    for expected_id in (2..=ProjectId::MAX.0).map(ProjectId) {
        assert_eq!(add_project(&mut state, 11), expected_id);
        state.apply_usage_command(UsageCommand::RemoveProject(expected_id)).unwrap();
    }
    state.add_usage_deltas(Some(&orphan));
    assert_eq!(add_project(&mut state, 11), ProjectId(3));
}

fn set_limit(state: &mut ClusterState, uid: u32) {
    let change = logmerge_rpc::messages::LimitChange { bytes: None, inodes: Some(100) };
    state.apply_quota_command(QuotaCommand::ChangeLimit { id: QuotaId::User(uid), change }).unwrap();
}

/// Like `count_users`, with the totals that the leader starts from.
fn recount_users(state: &ClusterState, uids: Range<u32>) -> UsageCommand {
    let mut totals = state.create_recount_totals();
    uids.for_each(|uid| totals.add_delta(QuotaId::User(uid), FILE));
    UsageCommand::Correct(state.compute_usage_correction(&totals))
}

#[test]
fn owner_with_a_limit_is_counted_after_an_overflow() {
    let uids @ [overflowing_uid, early_uid, late_uid, last_uid] =
        [0, 1, 2, 3].map(|index| OWNER_COUNT + index);
    let list_usages =
        |state: &ClusterState| uids.map(|uid| state.get_usage(QuotaId::User(uid)).map(|usage| usage.inodes));
    let mut state = create_state();
    state.raise_version(Version::LIMITED_OWNERS);
    [overflowing_uid, early_uid].into_iter().for_each(|uid| set_limit(&mut state, uid));
    charge_users(&mut state, 0..last_uid + 1, FILE);
    assert_eq!(list_usages(&state), [Some(1), Some(1), None, None]);

    set_limit(&mut state, late_uid);
    let correction = recount_users(&state, 0..last_uid + 1);
    set_limit(&mut state, last_uid);
    charge_users(&mut state, late_uid..late_uid + 1, FILE);
    assert_eq!(list_usages(&copy_through_checkpoint(&state)), [Some(1), Some(1), None, None]);
    state.apply_usage_command(correction).unwrap();
    assert_eq!(list_usages(&state), [Some(1), Some(1), Some(2), None]);
    assert_eq!(state.get_usage(QuotaId::User(0)), Some(FILE));

    state.reset_usage();
    for expected in [[None; 4], [Some(1); 4]] {
        state.apply_usage_command(recount_users(&state, 0..last_uid + 1)).unwrap();
        assert_eq!(list_usages(&state), expected);
    }
    assert!(state.uncounted_owners().is_empty());
}

#[test]
fn upgrade_adds_the_limited_owners_that_did_not_fit() {
    let mut state = create_state();
    set_limit(&mut state, OWNER_COUNT);
    charge_users(&mut state, 0..OWNER_COUNT + 1, FILE);
    assert!(state.uncounted_owners().is_empty());
    state.raise_version(Version::LIMITED_OWNERS);
    state.apply_usage_command(recount_users(&state, 0..OWNER_COUNT + 1)).unwrap();
    assert_eq!(state.get_usage(QuotaId::User(OWNER_COUNT)), Some(FILE));
}

#[test]
fn estimate_of_a_limited_owner_follows_its_usage_through_a_recount() {
    for (version, expected_inodes) in [(Version::USAGE, 1), (Version::USAGE_ESTIMATES, 2)] {
        let mut state = create_state();
        state.raise_version(version);
        set_limit(&mut state, 0);
        charge_users(&mut state, 0..1, FILE);
        state.reset_usage();
        charge_users(&mut state, 0..1, FILE);
        assert_eq!(state.get_usage(QuotaId::User(0)), None);
        assert_eq!(state.estimate_usage(QuotaId::User(0)).inodes, expected_inodes);
        state.apply_usage_command(recount_users(&state, 0..1)).unwrap();
        assert_eq!(state.get_usage(QuotaId::User(0)), Some(FILE));
    }
}
