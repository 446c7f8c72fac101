//! The release of one key to readers before its commit; journal/intent-log-hand-off.md has the design.
//!
//! A writer raises the key's value, and each value passes through an intent record or a commit. Two readers take shared locks,
//! evict their items and read views. The shard loses its item cache, and is replaced any number of times, with or without a
//! handover. Clients report to the successor late or never, and a replacement drops the releases in transit. The writer may be fenced.
//!
//! Grants and a reader's releases are atomic here, since each stream is ordered and a report replaces its state.

use stateright::{Model, Property};

use crate::find_counterexample;

const READER_COUNT: usize = 2;
const MAX_VALUE: u8 = 2;
const MAX_RELEASES_IN_TRANSIT: usize = 2;
const MONOTONICITY: &str = "no read returns less than an earlier read";
const DURABILITY: &str = "every value that was read is durable";
const COMMIT_ORDER: &str = "another writer's view has every durable value";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ReleaseFollowsRecord,
    WriterKeepsLockUntilCommit,
    /// Otherwise the writer of a marked directory time downgrades to a concurrent write without a commit.
    ConcurrentWriteFollowsCommit,
    GrantPassesMark,
    MarkForbidsView,
    ViewRequestWaitsForWriter,
    UnlockedReadWaitsForWriter,
    WriterReportsMark,
    ReaderReportsMark,
    HandoverHasMark,
    FencePublishesRecords,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Mode {
    None,
    Shared,
    ConcurrentWrite,
    #[default]
    Exclusive,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Release {
    retained: Mode,
    item: Option<u8>,
    is_unpublished: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Reader {
    has_lock: bool,
    has_mark: bool,
    item: Option<u8>,
    is_unreported: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    written_value: u8,
    durable_value: u8,
    /// What a view has.
    published_value: u8,
    highest_read_value: u8,
    writer_mode: Mode,
    has_writer_mark: bool,
    is_writer_fenced: bool,
    is_writer_unreported: bool,
    /// Oldest first.
    releases: Vec<Release>,
    readers: [Reader; READER_COUNT],
    /// The writer's mode at the shard.
    shard_mode: Mode,
    has_shard_mark: bool,
    shard_item: Option<u8>,
    has_stale_read: bool,
    has_stale_writable_grant: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write,
    AcknowledgeRecord,
    Commit,
    Release {
        retained: Mode,
    },
    /// The release that ends the mark after a commit.
    ReleaseMark,
    DeliverRelease,
    GrantToWriter,
    GrantToOtherWriter,
    GrantShared {
        reader_index: usize,
    },
    GrantView {
        reader_index: usize,
    },
    Read {
        reader_index: usize,
    },
    EvictItem {
        reader_index: usize,
    },
    ReleaseShared {
        reader_index: usize,
    },
    ReportReader {
        reader_index: usize,
    },
    /// Of the time of a busy directory.
    ReadUnlocked,
    EvictShardItem,
    ReplaceShard {
        has_handover: bool,
    },
    ReportWriter,
    Fence,
}

impl State {
    fn record_read(&mut self, value: u8) {
        self.has_stale_read |= value < self.highest_read_value;
        self.highest_read_value = self.highest_read_value.max(value);
    }

    /// A reported shared lock proves that no unreported client holds more.
    fn permits_shared_grant(&self) -> bool {
        let is_proven = self.readers.iter().any(|reader| reader.has_lock && !reader.is_unreported);
        matches!(self.shard_mode, Mode::None | Mode::Shared) && (!self.is_writer_unreported || is_proven)
    }

    fn has_possible_reader(&self) -> bool {
        self.readers.iter().any(|reader| reader.has_lock || reader.is_unreported)
    }
}

struct UnpublishedReleaseModel {
    omitted_rule: Option<Rule>,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl UnpublishedReleaseModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn release_lock(&self, state: &mut State, retained: Mode) -> Option<()> {
        require(
            state.writer_mode == Mode::Exclusive || retained == Mode::None && state.writer_mode != retained,
        )?;
        let is_dirty = state.published_value < state.written_value;
        require(match retained {
            _ if !is_dirty => true,
            Mode::Shared => {
                state.durable_value == state.written_value || !self.has_rule(Rule::ReleaseFollowsRecord)
            }
            Mode::ConcurrentWrite => {
                !state.has_writer_mark || !self.has_rule(Rule::ConcurrentWriteFollowsCommit)
            }
            _ => state.writer_mode == Mode::Shared && !self.has_rule(Rule::WriterKeepsLockUntilCommit),
        })?;
        let is_unpublished = is_dirty && retained == Mode::Shared;
        let item = (retained == Mode::Shared).then_some(state.written_value);
        state.releases.push(Release { retained, item, is_unpublished });
        state.has_writer_mark |= is_unpublished;
        state.writer_mode = retained;
        Some(())
    }

    fn apply_writer_action(&self, state: &mut State, action: Action) -> Option<()> {
        require(!state.is_writer_fenced)?;
        match action {
            Action::Write => {
                let is_writable = matches!(state.writer_mode, Mode::Exclusive | Mode::ConcurrentWrite);
                require(is_writable && state.written_value < MAX_VALUE)?;
                state.written_value += 1;
            }
            Action::AcknowledgeRecord => state.durable_value = state.written_value,
            Action::Commit => {
                (state.durable_value, state.published_value) = (state.written_value, state.written_value)
            }
            Action::Release { retained } => self.release_lock(state, retained)?,
            Action::ReleaseMark => {
                require(
                    std::mem::take(&mut state.has_writer_mark)
                        && state.published_value == state.written_value,
                )?;
                state.releases.push(Release { retained: Mode::Exclusive, item: None, is_unpublished: false });
            }
            Action::GrantToWriter => {
                require(
                    !state.has_possible_reader() && !state.is_writer_unreported && state.releases.is_empty(),
                )?;
                (state.writer_mode, state.shard_mode, state.shard_item) =
                    (Mode::Exclusive, Mode::Exclusive, None);
            }
            Action::ReportWriter => {
                (state.is_writer_unreported, state.shard_mode) = (false, state.writer_mode);
                state.has_shard_mark = state.has_writer_mark && self.has_rule(Rule::WriterReportsMark);
                state.releases.clear();
            }
            _ => {
                if self.has_rule(Rule::FencePublishesRecords) {
                    state.published_value = state.durable_value;
                }
                (state.is_writer_fenced, state.is_writer_unreported) = (true, false);
                (state.shard_mode, state.has_shard_mark) = (Mode::None, false);
                state.releases.clear();
            }
        }
        require(state.releases.len() <= MAX_RELEASES_IN_TRANSIT)
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::DeliverRelease => {
                require(!state.is_writer_unreported && !state.releases.is_empty())?;
                let Release { retained, item, is_unpublished } = state.releases.remove(0);
                if retained != Mode::Exclusive {
                    state.shard_mode = retained;
                }
                (state.has_shard_mark, state.shard_item) = (is_unpublished, item.or(state.shard_item));
            }
            Action::GrantToOtherWriter => {
                require(
                    state.shard_mode == Mode::None
                        && !state.is_writer_unreported
                        && !state.has_possible_reader(),
                )?;
                state.has_stale_writable_grant |= state.published_value < state.durable_value;
            }
            Action::GrantShared { reader_index } => {
                require(state.permits_shared_grant() && state.readers[reader_index] == Reader::default())?;
                let has_mark = state.has_shard_mark && self.has_rule(Rule::GrantPassesMark);
                state.readers[reader_index] =
                    Reader { has_lock: true, has_mark, item: state.shard_item, is_unreported: false };
            }
            Action::GrantView { reader_index } => {
                require(!state.has_shard_mark || !self.has_rule(Rule::ViewRequestWaitsForWriter))?;
                require(!state.readers[reader_index].is_unreported)?;
                state.readers[reader_index].has_mark = false;
            }
            Action::Read { reader_index } => {
                let reader = &mut state.readers[reader_index];
                require(reader.has_lock)?;
                require(reader.item.is_some() || !reader.has_mark || !self.has_rule(Rule::MarkForbidsView))?;
                let value = *reader.item.get_or_insert(state.published_value);
                state.record_read(value);
            }
            Action::EvictItem { reader_index } => state.readers[reader_index].item = None,
            Action::ReleaseShared { reader_index } => {
                let reader = &mut state.readers[reader_index];
                *reader = Reader { is_unreported: reader.is_unreported, ..Reader::default() };
            }
            Action::ReportReader { reader_index } => {
                let reader = &mut state.readers[reader_index];
                reader.is_unreported = false;
                state.has_shard_mark |=
                    reader.has_mark && state.is_writer_unreported && self.has_rule(Rule::ReaderReportsMark);
            }
            Action::ReadUnlocked => {
                // While several clients keep writing, the read gets the committed time without a flush.
                let is_flushed = state.permits_shared_grant()
                    && (!state.has_shard_mark || !self.has_rule(Rule::UnlockedReadWaitsForWriter));
                require(is_flushed || state.shard_mode == Mode::ConcurrentWrite)?;
                state.record_read(state.published_value);
            }
            Action::EvictShardItem => state.shard_item = None,
            Action::ReplaceShard { has_handover: true } => {
                require(!state.is_writer_unreported)?;
                state.has_shard_mark &= self.has_rule(Rule::HandoverHasMark);
                // The writer ignores the old stream, so its later releases follow its report.
                state.releases.clear();
            }
            Action::ReplaceShard { has_handover: false } => {
                state.readers.iter_mut().for_each(|reader| reader.is_unreported = true);
                (state.shard_mode, state.has_shard_mark, state.shard_item) = (Mode::None, false, None);
                state.is_writer_unreported = !state.is_writer_fenced;
            }
            _ => self.apply_writer_action(state, action)?,
        }
        // Readers are interchangeable.
        state.readers.sort();
        Some(())
    }
}

impl Model for UnpublishedReleaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Write, AcknowledgeRecord, Commit, ReleaseMark, DeliverRelease, GrantToWriter]);
        actions.extend([GrantToOtherWriter, ReadUnlocked, EvictShardItem, ReportWriter, Fence]);
        actions
            .extend([Mode::None, Mode::Shared, Mode::ConcurrentWrite].map(|retained| Release { retained }));
        actions.extend([false, true].map(|has_handover| ReplaceShard { has_handover }));
        for reader_index in 0..READER_COUNT {
            actions.extend([GrantShared { reader_index }, GrantView { reader_index }, Read { reader_index }]);
            actions.extend([
                EvictItem { reader_index },
                ReleaseShared { reader_index },
                ReportReader { reader_index },
            ]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MONOTONICITY, |_, state: &State| !state.has_stale_read),
            Property::always(DURABILITY, |_, state: &State| state.highest_read_value <= state.durable_value),
            Property::always(COMMIT_ORDER, |_, state: &State| !state.has_stale_writable_grant),
        ]
    }
}

#[test]
fn readers_of_an_unpublished_key_never_see_an_older_value() {
    assert_eq!(find_counterexample(UnpublishedReleaseModel { omitted_rule: None }), None);
}

#[test]
fn each_omitted_rule_exposes_an_older_or_volatile_value() {
    for (rule, expected_property) in [
        (Rule::ReleaseFollowsRecord, DURABILITY),
        (Rule::WriterKeepsLockUntilCommit, COMMIT_ORDER),
        (Rule::ConcurrentWriteFollowsCommit, MONOTONICITY),
        (Rule::GrantPassesMark, MONOTONICITY),
        (Rule::MarkForbidsView, MONOTONICITY),
        (Rule::ViewRequestWaitsForWriter, MONOTONICITY),
        (Rule::UnlockedReadWaitsForWriter, MONOTONICITY),
        (Rule::WriterReportsMark, MONOTONICITY),
        (Rule::ReaderReportsMark, MONOTONICITY),
        (Rule::HandoverHasMark, MONOTONICITY),
        (Rule::FencePublishesRecords, COMMIT_ORDER),
    ] {
        let counterexample = find_counterexample(UnpublishedReleaseModel { omitted_rule: Some(rule) });
        println!("without {rule:?}: {counterexample:?}");
        assert_eq!(counterexample.map(|(property, _)| property), Some(expected_property), "rule={rule:?}");
    }
}
