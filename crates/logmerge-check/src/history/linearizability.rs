//! Checks each object against a register that loses only what P6 allows.
//!
//! A losable change either takes effect for everyone, or is *lost*: visible to its own process alone, and only until
//! another process uses the object or the client is fenced. So a value that another process has seen is never lost,
//! and a lost value never returns. Which of the two happened is unknown, so the model's state is the set of all
//! possible registers. Linearizability is compositional, so objects are checked one at a time.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use super::operations::Operation;
use super::{ABSENT, Change, HistoryReport, Object, ProcessId, Request, Response, Value, ViolationKind};

/// Bounds the time and memory of the search for one object.
const MAX_STEP_COUNT: i64 = 20_000_000;
const PRINTED_OPERATION_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct LostValue {
    value: Value,
    process_id: ProcessId,
    earliest_loss_time: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Register {
    value: Value,
    lost_value: Option<LostValue>,
}

/// What one operation says about one object.
#[derive(Clone, Copy, Debug)]
enum Access {
    Value(Value),
    Presence(bool),
    Change(Change),
    PossibleChange(Change),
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

#[derive(Debug)]
struct Step<'a> {
    operation: &'a Operation<'a>,
    access: Access,
    /// Includes the clock skew.
    return_time: u64,
    /// Whether any order that the search tried could include this step.
    was_accepted: AtomicBool,
}

impl Step<'_> {
    fn add_successors(&self, register: Register, successors: &mut Vec<Register>) {
        let process_id = self.operation.thread_id.process_id;
        if let Some(lost_value) = register.lost_value {
            if lost_value.earliest_loss_time <= self.return_time {
                self.add_successors(Register { lost_value: None, ..register }, successors);
            }
            if lost_value.process_id != process_id {
                // An operation that failed need not have obtained the lock.
                return successors
                    .extend(matches!(self.access, Access::PossibleChange(_)).then_some(register));
            }
        }
        let visible_value = register.lost_value.map_or(register.value, |lost_value| lost_value.value);
        let (may_be_unchanged, new_value) = match self.access {
            Access::Value(value) => (value == visible_value, None),
            Access::Presence(is_present) => (is_present == (visible_value != ABSENT), None),
            Access::Change(change) => (false, apply_change(change, visible_value)),
            Access::PossibleChange(change) => (true, apply_change(change, visible_value)),
        };
        successors.extend(may_be_unchanged.then_some(register));
        let Some(value) = new_value else { return };
        if register.lost_value.is_none() {
            successors.push(Register { value, lost_value: None });
        }
        if let Some(earliest_loss_time) = self.operation.earliest_loss_time {
            let lost_value = Some(LostValue { value, process_id, earliest_loss_time });
            successors.push(Register { lost_value, ..register });
        }
    }
}

#[derive(Clone)]
struct RegisterModel<'a>(PhantomData<&'a ()>);

impl<'a> porcupine_rs::Model for RegisterModel<'a> {
    type State = Vec<Register>;
    /// A step, and the number of steps that the search may still try.
    type Op = (&'a Step<'a>, &'a AtomicI64);
    type Metadata = ();

    fn init() -> Self::State {
        vec![Register { value: ABSENT, lost_value: None }]
    }

    fn step(registers: &Self::State, (step, remaining_steps): &Self::Op) -> (bool, Self::State) {
        let mut successors = Vec::new();
        if remaining_steps.fetch_sub(1, Relaxed) > 0 {
            registers.iter().for_each(|register| step.add_successors(*register, &mut successors));
        }
        successors.sort_unstable();
        successors.dedup();
        step.was_accepted.fetch_or(!successors.is_empty(), Relaxed);
        (!successors.is_empty(), successors)
    }
}

fn group_by_object<'a>(operations: &[&'a Operation], max_clock_skew: u64) -> BTreeMap<Object, Vec<Step<'a>>> {
    let create_step = |operation: &'a Operation, access| Step {
        operation,
        access,
        return_time: operation.return_time + max_clock_skew,
        was_accepted: AtomicBool::new(false),
    };
    let mut objects = BTreeMap::<Object, Vec<Step>>::new();
    for &operation in operations {
        let mut add_step =
            |object, access| objects.entry(object).or_default().push(create_step(operation, access));
        match (operation.request, operation.response) {
            (Request::Read(object), Some(Response::Value(value))) => add_step(object, Access::Value(*value)),
            (Request::Read(object), Some(Response::PageValues(values))) => {
                values.iter().for_each(|value| add_step(object, Access::Value(*value)))
            }
            (Request::Change(object, change), Some(Response::Done)) => {
                add_step(object, Access::Change(change))
            }
            (Request::Change(object, change), Some(Response::Unchanged)) => {
                add_step(object, Access::Presence(change != Change::Remove));
            }
            (Request::Change(object, change), _) if operation.may_have_changed() => {
                add_step(object, Access::PossibleChange(change));
            }
            (Request::ListGroup(group_id), Some(Response::Slots(slot_mask))) => {
                for object in Object::list_group(group_id).filter(|object| object.is_name()) {
                    add_step(object, Access::Presence(slot_mask >> object.slot & 1 == 1));
                }
            }
            _ => {}
        }
    }
    for &operation in operations {
        let Some(Response::Groups(group_ids)) = operation.response else { continue };
        for (object, steps) in &mut objects {
            if group_ids.binary_search(&object.group_id).is_err() {
                steps.push(create_step(operation, Access::Value(ABSENT)));
            }
        }
    }
    objects
}

/// Of a thread's equal reads that no change overlaps or separates, only the first and the last say anything. The
/// search needs memory quadratic in the number of steps.
fn remove_repeated_reads(steps: &mut Vec<Step>) {
    steps.sort_by_key(|step| step.operation.invoke_time);
    let mut is_repeated = vec![false; steps.len()];
    // Each thread's last value, and the index of its last read unless that was the first.
    let mut runs = BTreeMap::<_, (Value, Option<usize>)>::new();
    let mut last_change_time = 0;
    for (index, step) in steps.iter().enumerate() {
        match step.access {
            Access::Change(_) | Access::PossibleChange(_) => {
                runs.clear();
                last_change_time = last_change_time.max(step.return_time);
            }
            Access::Value(value) if step.operation.invoke_time > last_change_time => {
                match runs.get_mut(&step.operation.thread_id) {
                    Some((last_value, last_index)) if *last_value == value => {
                        if let Some(last_index) = last_index.replace(index) {
                            is_repeated[last_index] = true;
                        }
                    }
                    _ => _ = runs.insert(step.operation.thread_id, (value, None)),
                }
            }
            _ => {}
        }
    }
    let mut is_repeated = is_repeated.into_iter();
    steps.retain(|_| is_repeated.next() == Some(false));
}

/// Prints the first operation that no order could include, after those that precede or overlap it.
fn describe_failure(object: Object, steps: &[Step]) -> String {
    let mut message = format!("no valid order of the operations was found (object={object:?})");
    let rejected_steps = steps.iter().filter(|step| !step.was_accepted.load(Relaxed));
    let Some(rejected) = rejected_steps.min_by_key(|step| step.return_time) else { return message };
    let mut context: Vec<_> =
        steps.iter().filter(|step| step.operation.invoke_time <= rejected.return_time).collect();
    context.sort_by_key(|step| step.return_time);
    let earlier_count = context.partition_point(|step| step.return_time < rejected.return_time);
    for step in &context[earlier_count.saturating_sub(PRINTED_OPERATION_COUNT)..] {
        let marker = if std::ptr::eq(*step, rejected) { '>' } else { ' ' };
        message += &format!("\n  {marker} {}", step.operation);
    }
    message
}

pub(super) fn check_objects(operations: &[&Operation], max_clock_skew: u64, report: &mut HistoryReport) {
    for (object, mut steps) in group_by_object(operations, max_clock_skew) {
        remove_repeated_reads(&mut steps);
        report.object_count += 1;
        let remaining_steps = AtomicI64::new(MAX_STEP_COUNT);
        let history: Vec<_> = steps
            .iter()
            .map(|step| porcupine_rs::Operation::<RegisterModel> {
                client_id: None,
                call_time: step.operation.invoke_time as i64,
                return_time: step.return_time as i64,
                op: (step, &remaining_steps),
                metadata: None,
            })
            .collect();
        if !porcupine_rs::check_operations(&history) {
            let is_complete = remaining_steps.load(Relaxed) > 0;
            let kind = if is_complete { ViolationKind::NotLinearizable } else { ViolationKind::Inconclusive };
            report.add_violation(kind, describe_failure(object, &steps));
        }
    }
}
