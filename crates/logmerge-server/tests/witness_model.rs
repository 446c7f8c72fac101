//! Exhaustive check of the witnesses' quorums and of their replacement, with the decisions of [`WitnessSet`] itself.
//!
//! The log is one list, since Raft and the restart rule have their own model. Any store may record the last position at
//! any time, so every pattern of outages is covered. At any time all servers may restart on a copy of any prefix of the
//! log, while one store has lost its disk and any others answer. Such a log must fail its verification if it lacks an
//! acknowledged entry. At any time any stores may accept a rollback. If they are enough, the others must have no quorum.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_rpc::messages::{RaftPosition, RecordedWitnesses};
use logmerge_state::WitnessSet;
use stateright::{Checker, HasDiscoveries, Model, Property};

const STORE_COUNT: usize = 6;
const MAX_LOG_LENGTH: usize = 5;
const SAFETY: &str = "no verified log lacks an acknowledged entry";
const ROLLBACK_SAFETY: &str = "no commit can be acknowledged beside a rollback";
const REPLACEMENT: &str = "a commit is acknowledged without two of the first witnesses";

/// A position is a log length. Zero is the position of a store without a record.
type Position = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The indexes of the sets that apply after each entry.
    log: Vec<Vec<usize>>,
    records: [Position; STORE_COUNT],
    acknowledged_position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit,
    Record(usize),
    StartChange(usize),
    FinishChange,
}

/// A deliberate change to the rule, which the check must reject.
#[derive(Clone, Copy, PartialEq)]
enum Mutation {
    /// The rule of format version 3, in which the witnesses followed a placement group.
    FinishBeforeRecorded,
    VerifyWithWitnessesAlone,
    CountEmptyStores,
    /// The rule of version 5.
    RollBackWithoutWitnesses,
    RollBackWithFirstWitnesses,
}

struct WitnessModel {
    /// The first applies initially.
    sets: Vec<WitnessSet>,
    mutation: Option<Mutation>,
    checks_rollbacks: bool,
}

fn list_records(records: &[Position]) -> BTreeMap<StoreId, Position> {
    (0..).map(StoreId).zip(records.iter().copied()).collect()
}

impl WitnessModel {
    fn new(mutation: Option<Mutation>) -> Self {
        let create_set = |witnesses: [u32; 3], store_count| WitnessSet {
            witnesses: witnesses.map(StoreId).into(),
            stores: (0..store_count).map(StoreId).collect(),
        };
        let sets = vec![create_set([0, 1, 2], 5), create_set([2, 3, 4], 5), create_set([3, 4, 5], 6)];
        Self { sets, mutation, checks_rollbacks: false }
    }

    fn can_verify_log(&self, set: &WitnessSet, mut answers: BTreeMap<StoreId, Position>) -> bool {
        match self.mutation {
            Some(Mutation::VerifyWithWitnessesAlone) => {
                WitnessSet { stores: set.witnesses.iter().copied().collect(), ..set.clone() }
                    .can_verify_log(&answers)
            }
            Some(Mutation::CountEmptyStores) => {
                answers.values_mut().for_each(|position| *position = 1);
                set.can_verify_log(&answers)
            }
            _ => set.can_verify_log(&answers),
        }
    }

    /// Whether the servers would serve on the first `log_length` entries, if only the stores that confirm them answered.
    fn accepts_old_log(&self, state: &State, log_length: Position, emptied_store: usize) -> bool {
        let mut records = state.records;
        records[emptied_store] = 0;
        // Another answer never fails a quorum.
        let mut answers = list_records(&records);
        answers.retain(|_, position| *position <= log_length);
        state.log[log_length - 1].iter().all(|&index| self.can_verify_log(&self.sets[index], answers.clone()))
    }

    /// Whether the stores whose bits are set in `store_mask` suffice for a rollback, and the others for a commit.
    fn can_commit_beside_rollback(&self, state: &State, store_mask: u32) -> bool {
        let (accepting_records, other_records): (BTreeMap<_, _>, BTreeMap<_, _>) =
            list_records(&state.records)
                .into_iter()
                .partition(|(store_id, _)| store_mask >> store_id.0 & 1 == 1);
        let iter_sets = |position: Position| state.log[position - 1].iter().map(|&index| &self.sets[index]);
        let get_witnesses = |position: Position| RecordedWitnesses {
            position: RaftPosition { term: 0, index: position as u64 },
            lists: match self.mutation {
                Some(Mutation::RollBackWithoutWitnesses) => Vec::new(),
                Some(Mutation::RollBackWithFirstWitnesses) => vec![self.sets[0].witnesses.clone()],
                _ => iter_sets(position).map(|set| set.witnesses.clone()).collect(),
            },
        };
        let has_majority = |set: &WitnessSet| {
            accepting_records.keys().filter(|id| set.stores.contains(id)).count() > set.stores.len() / 2
        };
        iter_sets(state.log.len()).all(|set| set.find_recorded_position(&other_records).is_some())
            && accepting_records.values().max().is_some_and(|position| iter_sets(*position).all(has_majority))
            && {
                let witnesses = Vec::from_iter(accepting_records.values().copied().map(get_witnesses));
                let answers = Vec::from_iter(accepting_records.keys().copied().zip(&witnesses));
                RecordedWitnesses::list_missing_witnesses(&answers).is_empty()
            }
    }
}

impl Model for WitnessModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { log: vec![vec![0]], records: [1; STORE_COUNT], acknowledged_position: 1 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..STORE_COUNT).map(Action::Record));
        if state.log.len() < MAX_LOG_LENGTH {
            actions.extend([Action::Commit, Action::FinishChange]);
            actions.extend((0..self.sets.len()).map(Action::StartChange));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, set_indexes) = (state.clone(), state.log.last()?);
        match (action, &set_indexes[..]) {
            (Action::Commit, _) => next.log.push(set_indexes.clone()),
            (Action::Record(store_index), _) => next.records[store_index] = state.log.len(),
            (Action::StartChange(new_index), &[old_index]) if new_index > old_index => {
                next.log.push(vec![old_index, new_index]);
            }
            (Action::FinishChange, &[_, new_index])
                if state.log[state.acknowledged_position - 1] == *set_indexes
                    || self.mutation == Some(Mutation::FinishBeforeRecorded) =>
            {
                next.log.push(vec![new_index]);
            }
            _ => return None,
        }
        let records = list_records(&next.records);
        let positions =
            next.log.last()?.iter().map(|&index| self.sets[index].find_recorded_position(&records));
        next.acknowledged_position = next.acknowledged_position.max(positions.min()??);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.checks_rollbacks {
            return vec![Property::always(ROLLBACK_SAFETY, |model: &Self, state: &State| {
                // More accepting stores leave fewer for a commit, which needs two.
                let mut store_masks =
                    (0..1u32 << STORE_COUNT).filter(|mask| (3..=4).contains(&mask.count_ones()));
                !store_masks.any(|store_mask| model.can_commit_beside_rollback(state, store_mask))
            })];
        }
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| {
                (1..state.acknowledged_position).all(|log_length| {
                    (0..STORE_COUNT).all(|store_index| !model.accepts_old_log(state, log_length, store_index))
                })
            }),
            Property::sometimes(REPLACEMENT, |_, state: &State| {
                state.records[..2] == [1, 1] && state.log[state.acknowledged_position - 1] == [1]
            }),
        ]
    }
}

#[test]
fn witnesses_are_replaced_without_hiding_a_commit() {
    let checker = WitnessModel::new(None).checker().threads(4).spawn_bfs().join();
    println!("state_count={}", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for mutation in
        [Mutation::FinishBeforeRecorded, Mutation::VerifyWithWitnessesAlone, Mutation::CountEmptyStores]
    {
        let checker = WitnessModel::new(Some(mutation)).checker();
        let checker = checker.finish_when(HasDiscoveries::AllOf([SAFETY].into())).spawn_bfs().join();
        println!("{:?}", checker.assert_any_discovery(SAFETY).into_actions());
    }
}

#[test]
fn rollback_leaves_no_quorum_only_with_the_latest_witnesses() {
    let check = |mutation| {
        WitnessModel { checks_rollbacks: true, ..WitnessModel::new(mutation) }.checker().spawn_bfs().join()
    };
    check(None).assert_properties();
    for mutation in [
        Mutation::RollBackWithoutWitnesses,
        Mutation::RollBackWithFirstWitnesses,
        Mutation::FinishBeforeRecorded,
    ] {
        println!("{:?}", check(Some(mutation)).assert_any_discovery(ROLLBACK_SAFETY).into_actions());
    }
}
