//! Exhaustive check of the witnesses' quorums and of their replacement, with the decisions of [`WitnessSet`] itself.
//!
//! The log is one list, since Raft and the restart rule have their own model. Any store may record the last position at
//! any time, so every pattern of outages is covered. At any time all servers may restart on a copy of any prefix of the
//! log, while one store has lost its disk and any others answer. Such a log must fail its verification if it lacks an
//! acknowledged entry.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_state::WitnessSet;
use stateright::{Checker, HasDiscoveries, Model, Property};

const STORE_COUNT: usize = 6;
const MAX_LOG_LENGTH: usize = 5;
const SAFETY: &str = "no verified log lacks an acknowledged entry";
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
}

struct WitnessModel {
    /// The first applies initially.
    sets: Vec<WitnessSet>,
    mutation: Option<Mutation>,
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
        Self { sets, mutation }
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
