//! Nonzero TTLs for directories in the kernel. journal/name-cache-model.md has the design.
//!
//! A parent directory has one child directory, under one of two names. Threads walk to either name, rename the child,
//! or change the parent's time. Another node renames the child, changes the parent's mode or time, or reads them.
//!
//! The kernel applies a reply only when its thread next runs, which may be arbitrarily late, and a TTL starts then. A
//! TTL may end at any step or never. An answer is old if it was not true at any time since the start of its call.
//! The mount learns at once that a reply is applied; a later confirmation would only make it wait or invalidate more.
//!
//! `LOGMERGE_MODEL_THREADS` sets the number of threads.

mod kernel;
mod mount;

use stateright::{Model, Property};

use self::kernel::{Call, Kernel, Step, Thread};
use self::mount::Mount;
use crate::find_counterexample;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// With `default_permissions`, each walk needs valid attributes of the parent.
    KernelChecksPermissions,
    OnlyGetattrHasAttributeTtl,
    InvalidateBeforeAttributeRelease,
    InvalidateBeforeLocalChange,
    EntryTtlNeedsNameLock,
    /// The expiry of a released name waits until the replies that name the child are applied.
    WaitForNameReplies,
    /// After a remote rename, no entry has a TTL until the mount's own lookup has moved the dentry.
    NoEntryTtlBeforeDentryMove,
    /// That lookup waits until the replies with an older name are applied.
    DentryMoveWaitsForOlderNameReplies,
    /// The dentry is still at its old name, where a late revalidation of the new name would give it a TTL.
    NoEntryTtlDuringLocalRename,
    InvalidateParentAtNameRelease,
    GetattrWaitsForExpiry,
    /// After a change of the mode, GETATTR waits until the mount's own `statx` has stored it in the kernel.
    GetattrWaitsForModeRefresh,
    InvalidateBeforeLeaseExpiry,
    FenceReleasesNames,
}

#[derive(Clone, Copy)]
struct Rules {
    omitted_rule: Option<Rule>,
}

impl Rules {
    fn contains(self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }
}

/// A name, mode or time. Each change switches it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Value {
    #[default]
    First,
    Second,
}

impl Value {
    fn get_other(self) -> Self {
        if self == Self::First { Self::Second } else { Self::First }
    }
}

/// The child's name, and the parent's mode and time.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Item {
    Name,
    Mode,
    Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Attributes {
    mode: Value,
    time: Value,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// By `Item`.
    values: [Value; 3],
    /// By `Item`: a local call has changed it and has not returned, and no other node has read it.
    is_change_pending: [bool; 3],
    kernel: Kernel,
    mount: Mount,
    threads: Vec<Thread>,
    has_old_answer: bool,
}

impl State {
    fn get_value(&self, item: Item) -> Value {
        self.values[item as usize]
    }

    fn get_attributes(&self) -> Attributes {
        Attributes { mode: self.get_value(Item::Mode), time: self.get_value(Item::Time) }
    }

    fn change_value(&mut self, item: Item) {
        self.values[item as usize] = self.get_value(item).get_other();
        for thread in self.threads.iter_mut().filter(|thread| thread.is_walking()) {
            thread.overlaps_change[item as usize] = true;
        }
    }

    fn check_answer(&mut self, thread_index: usize, item: Item, answer: Value) {
        let overlaps_change = self.threads[thread_index].overlaps_change[item as usize];
        self.has_old_answer |= answer != self.get_value(item) && !overlaps_change;
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ttl {
    Zero,
    Positive,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    StartCall(usize, Call),
    RunThread(usize),
    /// The mount may always choose a TTL of zero.
    AnswerRequest(usize, Ttl),
    EndEntryTtl,
    EndAttributeTtl,
    ExpireReleasedName,
    MoveDentry,
    RefreshMode,
    ReadRemotely(Item),
    ChangeRemotely(Item),
    AdvanceLease,
}

struct NameCacheModel {
    changing_items: &'static [Item],
    rules: Rules,
    thread_count: usize,
}

impl NameCacheModel {
    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::StartCall(thread_index, call) => kernel::start_call(state, thread_index, call)?,
            Action::RunThread(thread_index) => kernel::run_thread(state, thread_index, self.rules)?,
            Action::AnswerRequest(thread_index, ttl) => {
                mount::answer_request(state, thread_index, ttl, self.rules)?
            }
            Action::EndEntryTtl => state.kernel.has_entry_ttl = false,
            Action::EndAttributeTtl => state.kernel.has_attribute_ttl = false,
            Action::ExpireReleasedName => mount::expire_released_name(state, self.rules)?,
            Action::MoveDentry => mount::move_dentry(state, self.rules)?,
            Action::RefreshMode => mount::refresh_mode(state)?,
            Action::ReadRemotely(item) => {
                state.is_change_pending[item as usize].then_some(())?;
                mount::release_lock(state, item, self.rules)?;
            }
            Action::ChangeRemotely(item) => {
                mount::release_lock(state, item, self.rules)?;
                state.change_value(item);
                state.mount.is_mode_outdated |= item == Item::Mode;
                state.mount.is_dentry_outdated |= item == Item::Name;
            }
            Action::AdvanceLease => mount::advance_lease(state, self.rules)?,
        }
        // Threads are interchangeable.
        state.threads.sort();
        Some(())
    }
}

impl Model for NameCacheModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { threads: vec![Thread::default(); self.thread_count], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for (index, thread) in state.threads.iter().enumerate() {
            if thread.step == Step::Idle {
                actions.push(StartCall(index, Call::Walk(Value::First)));
                if self.changing_items.contains(&Item::Name) {
                    actions
                        .extend([Call::Walk(Value::Second), Call::Rename].map(|call| StartCall(index, call)));
                }
                if self.changing_items.contains(&Item::Time) {
                    actions.push(StartCall(index, Call::ChangeTime));
                }
            } else {
                actions.extend([
                    RunThread(index),
                    AnswerRequest(index, Ttl::Positive),
                    AnswerRequest(index, Ttl::Zero),
                ]);
            }
        }
        actions.extend([
            EndEntryTtl,
            EndAttributeTtl,
            ExpireReleasedName,
            MoveDentry,
            RefreshMode,
            AdvanceLease,
        ]);
        actions
            .extend(self.changing_items.iter().flat_map(|&item| [ReadRemotely(item), ChangeRemotely(item)]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no answer is old", |_, state: &State| !state.has_old_answer)]
    }
}

const NAME_ITEMS: &[Item] = &[Item::Name];
const ATTRIBUTE_ITEMS: &[Item] = &[Item::Mode, Item::Time];

fn create_model(changing_items: &'static [Item], omitted_rule: Option<Rule>) -> NameCacheModel {
    let thread_count = std::env::var("LOGMERGE_MODEL_THREADS").map_or(2, |text| text.parse().unwrap());
    NameCacheModel { changing_items, rules: Rules { omitted_rule }, thread_count }
}

#[test]
fn no_name_is_old_with_all_rules() {
    assert_eq!(find_counterexample(create_model(NAME_ITEMS, None)), None);
}

#[test]
fn no_attribute_is_old_with_all_rules() {
    assert_eq!(find_counterexample(create_model(ATTRIBUTE_ITEMS, None)), None);
}

#[test]
#[ignore = "takes minutes"]
fn no_answer_is_old_while_all_items_change() {
    assert_eq!(find_counterexample(create_model(&[Item::Name, Item::Mode, Item::Time], None)), None);
}

#[test]
fn each_omitted_rule_gives_an_old_answer() {
    for (rule, changing_items) in [
        (Rule::KernelChecksPermissions, NAME_ITEMS),
        (Rule::OnlyGetattrHasAttributeTtl, ATTRIBUTE_ITEMS),
        (Rule::InvalidateBeforeAttributeRelease, ATTRIBUTE_ITEMS),
        (Rule::InvalidateBeforeLocalChange, ATTRIBUTE_ITEMS),
        (Rule::EntryTtlNeedsNameLock, NAME_ITEMS),
        (Rule::WaitForNameReplies, NAME_ITEMS),
        (Rule::NoEntryTtlBeforeDentryMove, NAME_ITEMS),
        (Rule::DentryMoveWaitsForOlderNameReplies, NAME_ITEMS),
        (Rule::NoEntryTtlDuringLocalRename, NAME_ITEMS),
        (Rule::InvalidateParentAtNameRelease, NAME_ITEMS),
        (Rule::GetattrWaitsForExpiry, NAME_ITEMS),
        (Rule::GetattrWaitsForModeRefresh, ATTRIBUTE_ITEMS),
        (Rule::InvalidateBeforeLeaseExpiry, ATTRIBUTE_ITEMS),
        (Rule::FenceReleasesNames, NAME_ITEMS),
    ] {
        let counterexample = find_counterexample(create_model(changing_items, Some(rule)));
        println!("without {rule:?}: {counterexample:?}");
        assert!(counterexample.is_some(), "rule={rule:?}");
    }
}
