//! The model of one object: a register whose changes a fence can suspend, and a rejoin can replay or drop.
//!
//! A change that a fence may suspend is first *uncommitted*: visible to its own process, which keeps the others out. Between
//! two accesses, any of these can happen:
//!
//! | Transition | Condition |
//! |---|---|
//! | The oldest uncommitted change is committed | None |
//! | All uncommitted changes are suspended | Their client may have been fenced |
//! | A process's oldest suspended change becomes uncommitted again | The register has the value that the change replaced, or it is an append |
//! | All suspended changes of a process are dropped | [`losses`](super::losses) allows that for each |
//!
//! So what survives is a prefix, no change applies twice, and a value that another process has seen is never lost.

use std::collections::BTreeSet;

use super::operations::Operation;
use super::{ABSENT, Change, ProcessId, Value};

/// What one operation says about one object.
#[derive(Clone, Copy, Debug)]
pub(super) enum Access {
    Value(Value),
    Presence(bool),
    Change(Change),
    PossibleChange(Change),
}

#[derive(Debug)]
pub(super) struct Step<'a> {
    pub operation: &'a Operation<'a>,
    pub access: Access,
    /// Includes the clock skew.
    pub return_time: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct PendingChange {
    process_id: ProcessId,
    step_index: usize,
    old_value: Value,
    new_value: Value,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Register {
    committed_value: Value,
    /// Of one process, oldest first.
    uncommitted: Vec<PendingChange>,
    /// Sorted by process, and then oldest first.
    suspended: Vec<PendingChange>,
}

/// Returns `None` if the precondition of `change` does not hold.
fn apply_change(change: Change, old_value: Value) -> Option<Value> {
    match change {
        Change::Write(value) => Some(value),
        Change::Create(value) => (old_value == ABSENT).then_some(value),
        Change::Append(value) => Some(old_value.wrapping_add(value)),
        Change::Remove => (old_value != ABSENT).then_some(ABSENT),
    }
}

impl Register {
    fn get_visible_value(&self) -> Value {
        self.uncommitted.last().map_or(self.committed_value, |change| change.new_value)
    }

    fn is_available_to(&self, process_id: ProcessId) -> bool {
        self.uncommitted.first().is_none_or(|change| change.process_id == process_id)
    }

    /// Calls `add_register` with the result of each transition that can happen by `time`.
    fn list_transitions(&self, steps: &[Step], time: u64, mut add_register: impl FnMut(Self)) {
        let get_loss = |change: &PendingChange| &steps[change.step_index].operation.possible_loss;
        let is_reached = |earliest_time: Option<u64>| earliest_time.is_some_and(|earliest| earliest <= time);
        if let [oldest, others @ ..] = &self.uncommitted[..] {
            let suspended = self.suspended.clone();
            add_register(Self { committed_value: oldest.new_value, uncommitted: others.to_vec(), suspended });
            if self.uncommitted.iter().all(|change| is_reached(get_loss(change).earliest_suspension_time)) {
                let mut suspended = [&self.uncommitted[..], &self.suspended].concat();
                suspended.sort_by_key(|change| change.process_id);
                add_register(Self {
                    committed_value: self.committed_value,
                    uncommitted: Vec::new(),
                    suspended,
                });
            }
        }
        for changes in self.suspended.chunk_by(|first, second| first.process_id == second.process_id) {
            let (oldest, old_value) = (changes[0], self.get_visible_value());
            let new_value = match steps[oldest.step_index].access {
                Access::Change(Change::Append(value)) | Access::PossibleChange(Change::Append(value)) => {
                    Some(old_value.wrapping_add(value))
                }
                _ => (old_value == oldest.old_value).then_some(oldest.new_value),
            };
            if let Some(new_value) = new_value.filter(|_| self.is_available_to(oldest.process_id)) {
                let mut register = self.clone();
                register.suspended.retain(|change| *change != oldest);
                register.uncommitted.push(PendingChange { old_value, new_value, ..oldest });
                add_register(register);
            }
            if changes.iter().all(|change| is_reached(get_loss(change).earliest_drop_time)) {
                let mut register = self.clone();
                register.suspended.retain(|change| change.process_id != oldest.process_id);
                add_register(register);
            }
        }
    }

    /// Adds the results of `steps[step_index]` without any transition.
    fn apply_step(mut self, steps: &[Step], step_index: usize, successors: &mut Vec<Self>) {
        let Step { operation, access, return_time } = steps[step_index];
        let process_id = operation.thread_id.process_id;
        let may_stay_suspended = |change: &PendingChange| {
            let intervals = &steps[change.step_index].operation.possible_loss.replay_intervals;
            change.process_id != process_id
                && intervals.iter().any(|interval| {
                    let clock_skew = return_time - operation.return_time;
                    *interval.start() <= return_time && operation.invoke_time <= interval.end() + clock_skew
                })
        };
        if !self.is_available_to(process_id) || !self.suspended.iter().all(may_stay_suspended) {
            return;
        }
        let old_value = self.get_visible_value();
        let change = match access {
            Access::Value(value) => return successors.extend((value == old_value).then_some(self)),
            Access::Presence(is_present) => {
                return successors.extend((is_present == (old_value != ABSENT)).then_some(self));
            }
            Access::Change(change) | Access::PossibleChange(change) => change,
        };
        let Some(new_value) = apply_change(change, old_value) else { return };
        if operation.possible_loss.earliest_suspension_time.is_some() {
            self.uncommitted.push(PendingChange { process_id, step_index, old_value, new_value });
        } else {
            (self.committed_value, self.uncommitted) = (new_value, Vec::new());
        }
        successors.push(self);
    }
}

/// Returns every register that can follow one of `registers` after `steps[step_index]`, sorted.
pub(super) fn list_successors(registers: &[Register], steps: &[Step], step_index: usize) -> Vec<Register> {
    let step = &steps[step_index];
    // An operation that failed need not have obtained the lock.
    let mut successors =
        if matches!(step.access, Access::PossibleChange(_)) { registers.to_vec() } else { Vec::new() };
    let (mut unvisited, mut visited) = (registers.to_vec(), BTreeSet::new());
    while let Some(register) = unvisited.pop() {
        if visited.insert(register.clone()) {
            register.list_transitions(steps, step.return_time, |next| unvisited.push(next));
            register.apply_step(steps, step_index, &mut successors);
        }
    }
    successors.sort_unstable();
    successors.dedup();
    successors
}
