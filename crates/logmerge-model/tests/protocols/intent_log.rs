//! The seal of an intent log on the stores. See docs/internals/intent-log.md and journal/intent-log-model.md.
//!
//! One client appends numbered records to segments on three stores, and acknowledges them before a commit publishes
//! them. At any time a sealer closes the segments at the stores. It then publishes what they hold and fences the client, in one step.
//!
//! No step depends on time. An append may arrive at any later point, repeatedly or never, which covers pauses,
//! partitions, dead stores and a power cut. The client may continue after its fence, or never return. The faults are:
//!
//! - The sealer crashes, any number of times.
//! - A store restarts without its records and seals, the worst case of an old disk. The next one does so only after a repair.
//!
//! A restart on an intact disk is not a step. It only adds refusals, and makes the seal ask a second store.
//! - All servers restart with the last state that the witnesses recorded.

use stateright::{Model, Property};

use crate::find_counterexample;

const STORE_COUNT: usize = 3;
const SEGMENT_COUNT: usize = 2;
const RECORD_COUNT: usize = 2;
const SEAL_QUORUM: usize = 2;
const DURABILITY: &str = "the seal publishes every acknowledged record";
const ORDER: &str = "each record is published once, after its predecessors";

/// One bit for each index.
type BitSet = u8;

fn contains(set: BitSet, index: usize) -> bool {
    set & 1 << index != 0
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// Otherwise two stores suffice for an acknowledgement.
    AcknowledgeAtAllStores,
    AcknowledgeGaplessPrefix,
    PublishGaplessPrefix,
    SealedStoreRefusesAppends,
    /// A store refuses the segments that were opened before its start, since its disk may lack their seals.
    RestartedStoreRefusesAppends,
    /// A store still refuses a segment whose blocks it has freed.
    FreedSegmentRefusesAppends,
    WitnessOpeningBeforeAppend,
    WitnessPublicationBeforeFree,
    /// A repair waits until the segments from before the disk fault are published.
    RepairWaitsForPublication,
    /// Otherwise a rejoined client repeats every record that it has not seen committed.
    ReplayFromSealOutcome,
    /// One store suffices for a seal only if it has run since the segment's opening.
    SingleStoreHasNotRestarted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum SegmentStatus {
    #[default]
    Unknown,
    Open,
    Published,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum ClientStatus {
    #[default]
    /// Also during a seal, of which the replicated state has no trace.
    Running,
    /// Its locks are free.
    Sealed {
        published_count: usize,
    },
    Rejoined {
        published_count: usize,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct ReplicatedState {
    segments: [SegmentStatus; SEGMENT_COUNT],
    client: ClientStatus,
    /// Record indexes, in the order of their publication.
    published_records: Vec<usize>,
}

/// A store, and what the client and the sealer know of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Store {
    records: BitSet,
    refused_segments: BitSet,
    /// The segments that were opened before its last start.
    earlier_segments: BitSet,
    /// The client may get these confirmations at any later time.
    confirmed_records: BitSet,
    /// The sealer has this store's answer for these.
    reported_segments: BitSet,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    replicated: ReplicatedState,
    witnessed: ReplicatedState,
    stores: [Store; STORE_COUNT],
    opened_segment_count: usize,
    /// The client has not committed since it opened a segment. A fence does not change this.
    has_current_segment: bool,
    /// The segment index of each issued record.
    record_segments: Vec<usize>,
    acknowledged_records: BitSet,
    /// The records of the client's last commit that the witnesses have.
    committed_count: usize,
    /// The records in the stores' answers to the sealer.
    reported_records: BitSet,
    /// The segments for which the sealer has enough answers.
    complete_segments: BitSet,
    /// The segments that existed at a disk fault, until its repair.
    unrepaired_segments: Option<BitSet>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    OpenSegment,
    IssueRecord,
    DeliverAppend {
        record_index: usize,
        store_index: usize,
    },
    Acknowledge {
        record_index: usize,
    },
    /// An ordinary commit of all records, which also ends the client's segments.
    Commit,
    RecordAtWitnesses,
    SealSegment {
        segment_index: usize,
        store_index: usize,
    },
    PublishSeal,
    Rejoin,
    FreeSegment {
        segment_index: usize,
        store_index: usize,
    },
    CompleteRepair,
    CrashSealer,
    EmptyDisk {
        store_index: usize,
    },
    RevertServers,
}

struct IntentLogModel {
    omitted_rule: Option<Rule>,
}

impl State {
    fn get_segment_records(&self, segment_index: usize) -> BitSet {
        let indexes =
            (0..self.record_segments.len()).filter(|&index| self.record_segments[index] == segment_index);
        indexes.map(|index| 1 << index).sum()
    }

    fn count_stores(&self, predicate: impl Fn(&Store) -> bool) -> usize {
        self.stores.iter().filter(|store| predicate(store)).count()
    }

    fn reset_sealer(&mut self) {
        (self.reported_records, self.complete_segments) = (0, 0);
        self.stores.iter_mut().for_each(|store| store.reported_segments = 0);
    }

    fn get_opened_segments(&self) -> BitSet {
        (1 << self.opened_segment_count) - 1
    }
}

impl ReplicatedState {
    fn publish_records(&mut self, record_indexes: impl Iterator<Item = usize>) {
        self.published_records.extend(record_indexes);
        for status in self.segments.iter_mut().filter(|status| **status == SegmentStatus::Open) {
            *status = SegmentStatus::Published;
        }
    }
}

impl IntentLogModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    /// Returns the segments' statuses by which a step decides, if `rule` makes it wait for the witnesses.
    fn get_segments(&self, state: &State, rule: Rule) -> [SegmentStatus; SEGMENT_COUNT] {
        if self.has_rule(rule) { state.witnessed.segments } else { state.replicated.segments }
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::OpenSegment => {
                require(state.replicated.client == ClientStatus::Running)?;
                *state.replicated.segments.get_mut(state.opened_segment_count)? = SegmentStatus::Open;
                state.opened_segment_count += 1;
                state.has_current_segment = true;
                state.reset_sealer();
            }
            Action::IssueRecord => {
                let segment_index = state.opened_segment_count.checked_sub(1)?;
                let status = self.get_segments(state, Rule::WitnessOpeningBeforeAppend)[segment_index];

                let has_rejoined = matches!(state.replicated.client, ClientStatus::Rejoined { .. });
                require(status != SegmentStatus::Unknown && state.has_current_segment && !has_rejoined)?;
                require(state.record_segments.len() < RECORD_COUNT)?;
                state.record_segments.push(segment_index);
            }
            Action::DeliverAppend { record_index, store_index } => {
                let store = &mut state.stores[store_index];
                require(!contains(store.refused_segments, *state.record_segments.get(record_index)?))?;
                store.records |= 1 << record_index;
                store.confirmed_records |= 1 << record_index;
            }
            Action::Acknowledge { record_index } => {
                let quorum = if self.has_rule(Rule::AcknowledgeAtAllStores) { STORE_COUNT } else { 2 };
                require(
                    state.count_stores(|store| contains(store.confirmed_records, record_index)) >= quorum,
                )?;
                let has_gap = (state.committed_count..record_index)
                    .any(|index| !contains(state.acknowledged_records, index));
                require(!(has_gap && self.has_rule(Rule::AcknowledgeGaplessPrefix)))?;
                state.acknowledged_records |= 1 << record_index;
            }
            Action::Commit => {
                state.has_current_segment = false;
                require(state.replicated.client == ClientStatus::Running)?;
                state
                    .replicated
                    .publish_records(state.replicated.published_records.len()..state.record_segments.len());
                state.reset_sealer();
            }
            Action::RecordAtWitnesses => {
                state.witnessed = state.replicated.clone();
                if state.witnessed.client == ClientStatus::Running {
                    state.committed_count = state.witnessed.published_records.len();
                }
            }
            Action::SealSegment { segment_index, store_index } => {
                require(state.replicated.client == ClientStatus::Running)?;
                require(state.replicated.segments[segment_index] == SegmentStatus::Open)?;
                require(!contains(state.complete_segments, segment_index))?;
                if self.has_rule(Rule::SealedStoreRefusesAppends) {
                    state.stores[store_index].refused_segments |= 1 << segment_index;
                }
                state.stores[store_index].reported_segments |= 1 << segment_index;
                let has_restarted = contains(state.stores[store_index].earlier_segments, segment_index);
                if state.count_stores(|store| contains(store.reported_segments, segment_index)) >= SEAL_QUORUM
                    || !(has_restarted && self.has_rule(Rule::SingleStoreHasNotRestarted))
                {
                    state.complete_segments |= 1 << segment_index;
                    state
                        .stores
                        .iter_mut()
                        .for_each(|store| store.reported_segments &= !(1 << segment_index));
                }
                state.reported_records |=
                    state.stores[store_index].records & state.get_segment_records(segment_index);
            }
            Action::PublishSeal => {
                require(state.replicated.client == ClientStatus::Running)?;
                for (index, status) in state.replicated.segments.iter().enumerate() {
                    require(*status != SegmentStatus::Open || contains(state.complete_segments, index))?;
                }
                let reported_records = state.reported_records;
                state.reset_sealer();
                let is_found = |index: &usize| contains(reported_records, *index);
                let indexes = (state.replicated.published_records.len()..RECORD_COUNT)
                    .take_while(|index| is_found(index) || !self.has_rule(Rule::PublishGaplessPrefix));
                state.replicated.publish_records(indexes.filter(is_found));
                let published_count = state.replicated.published_records.len();
                state.replicated.client = ClientStatus::Sealed { published_count };
            }
            Action::Rejoin => {
                let ClientStatus::Sealed { published_count } = state.replicated.client else { return None };
                let first_index = if self.has_rule(Rule::ReplayFromSealOutcome) {
                    published_count
                } else {
                    state.committed_count
                };
                state.replicated.publish_records(first_index..state.record_segments.len());
                state.replicated.client = ClientStatus::Rejoined { published_count };
            }
            Action::FreeSegment { segment_index, store_index } => {
                let segments = self.get_segments(state, Rule::WitnessPublicationBeforeFree);
                require(segments[segment_index] == SegmentStatus::Published)?;
                state.stores[store_index].records &= !state.get_segment_records(segment_index);
                if !self.has_rule(Rule::FreedSegmentRefusesAppends) {
                    state.stores[store_index].refused_segments &= !(1 << segment_index);
                }
            }
            Action::CompleteRepair => {
                let segments = state.unrepaired_segments.take()?;
                let is_awaited = (0..SEGMENT_COUNT).any(|index| {
                    contains(segments, index)
                        && [&state.witnessed, &state.replicated]
                            .iter()
                            .any(|copy| copy.segments[index] == SegmentStatus::Open)
                });
                require(!(is_awaited && self.has_rule(Rule::RepairWaitsForPublication)))?;
            }
            Action::CrashSealer => state.reset_sealer(),
            Action::EmptyDisk { store_index } => {
                let opened_segments = state.get_opened_segments();
                require(state.unrepaired_segments.replace(opened_segments).is_none())?;
                let store = &mut state.stores[store_index];
                (store.records, store.earlier_segments) = (0, opened_segments);
                store.refused_segments =
                    if self.has_rule(Rule::RestartedStoreRefusesAppends) { opened_segments } else { 0 };
            }
            Action::RevertServers => {
                state.replicated = state.witnessed.clone();
                state.reset_sealer();
            }
        }
        // Stores are interchangeable.
        state.stores.sort();
        Some(())
    }
}

impl Model for IntentLogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([OpenSegment, IssueRecord, Commit, RecordAtWitnesses, PublishSeal, Rejoin]);
        actions.extend([CompleteRepair, CrashSealer, RevertServers]);
        actions.extend((0..RECORD_COUNT).map(|record_index| Acknowledge { record_index }));
        for store_index in 0..STORE_COUNT {
            actions.push(EmptyDisk { store_index });
            actions.extend((0..RECORD_COUNT).map(|record_index| DeliverAppend { record_index, store_index }));
            for segment_index in 0..SEGMENT_COUNT {
                actions.push(SealSegment { segment_index, store_index });
                actions.push(FreeSegment { segment_index, store_index });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABILITY, |_, state: &State| match state.replicated.client {
                ClientStatus::Running => true,
                ClientStatus::Sealed { published_count } | ClientStatus::Rejoined { published_count } => {
                    state.acknowledged_records >> published_count == 0
                }
            }),
            Property::always(ORDER, |_, state: &State| {
                state.replicated.published_records.iter().enumerate().all(|(index, record)| index == *record)
            }),
        ]
    }
}

#[test]
fn seal_publishes_every_acknowledged_record_once() {
    assert_eq!(find_counterexample(IntentLogModel { omitted_rule: None }), None);
}

#[test]
fn each_omitted_rule_loses_or_repeats_a_record() {
    for (rule, expected_property) in [
        (Rule::AcknowledgeAtAllStores, DURABILITY),
        (Rule::AcknowledgeGaplessPrefix, DURABILITY),
        (Rule::PublishGaplessPrefix, ORDER),
        (Rule::SealedStoreRefusesAppends, DURABILITY),
        (Rule::RestartedStoreRefusesAppends, DURABILITY),
        (Rule::FreedSegmentRefusesAppends, DURABILITY),
        (Rule::WitnessOpeningBeforeAppend, DURABILITY),
        (Rule::WitnessPublicationBeforeFree, DURABILITY),
        (Rule::RepairWaitsForPublication, DURABILITY),
        (Rule::ReplayFromSealOutcome, ORDER),
        (Rule::SingleStoreHasNotRestarted, DURABILITY),
    ] {
        let counterexample = find_counterexample(IntentLogModel { omitted_rule: Some(rule) });
        println!("without {rule:?}: {counterexample:?}");
        assert_eq!(counterexample.map(|(property, _)| property), Some(expected_property), "rule={rule:?}");
    }
}
