//! Searches for an order of each object's operations that the [`register`](super::register) accepts.
//!
//! What a fence did to a change is unknown, so the model's state is the set of all possible registers. Linearizability is
//! compositional, so objects are checked one at a time.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use super::operations::Operation;
use super::register::{Access, Register, Step, list_successors};
use super::{ABSENT, Change, HistoryReport, Object, Request, Response, Value, ViolationKind};

/// Bounds the time and memory of the search for one object.
const MAX_STEP_COUNT: i64 = 20_000_000;
const PRINTED_OPERATION_COUNT: usize = 16;

/// The search for an order of one object's steps.
#[derive(Debug)]
struct Search<'a> {
    steps: Vec<Step<'a>>,
    /// For each step, whether any order that the search tried could include it.
    was_accepted: Vec<AtomicBool>,
    remaining_step_count: AtomicI64,
}

#[derive(Clone)]
struct RegisterModel<'a>(PhantomData<&'a ()>);

impl<'a> porcupine_rs::Model for RegisterModel<'a> {
    type State = Vec<Register>;
    /// The index is that of a step.
    type Op = (&'a Search<'a>, usize);
    type Metadata = ();

    fn init() -> Self::State {
        vec![Register::default()]
    }

    fn step(registers: &Self::State, &(search, step_index): &Self::Op) -> (bool, Self::State) {
        if search.remaining_step_count.fetch_sub(1, Relaxed) <= 0 {
            return (false, Vec::new());
        }
        let successors = list_successors(registers, &search.steps, step_index);
        search.was_accepted[step_index].fetch_or(!successors.is_empty(), Relaxed);
        (!successors.is_empty(), successors)
    }
}

fn group_by_object<'a>(operations: &[&'a Operation], max_clock_skew: u64) -> BTreeMap<Object, Vec<Step<'a>>> {
    let create_step = |operation: &'a Operation, access| Step {
        operation,
        access,
        return_time: operation.return_time + max_clock_skew,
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
fn describe_failure(object: Object, Search { steps, was_accepted, .. }: &Search) -> String {
    let mut message = format!("no valid order of the operations was found (object={object:?})");
    let rejected_steps = steps
        .iter()
        .zip(was_accepted)
        .filter(|(_, is_accepted)| !is_accepted.load(Relaxed))
        .map(|(step, _)| step);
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
        let was_accepted = steps.iter().map(|_| AtomicBool::new(false)).collect();
        let search = Search { steps, was_accepted, remaining_step_count: AtomicI64::new(MAX_STEP_COUNT) };
        let history: Vec<_> = (search.steps.iter().enumerate())
            .map(|(step_index, step)| porcupine_rs::Operation::<RegisterModel> {
                client_id: None,
                call_time: step.operation.invoke_time as i64,
                return_time: step.return_time as i64,
                op: (&search, step_index),
                metadata: None,
            })
            .collect();
        if !porcupine_rs::check_operations(&history) {
            let is_complete = search.remaining_step_count.load(Relaxed) > 0;
            let kind = if is_complete { ViolationKind::NotLinearizable } else { ViolationKind::Inconclusive };
            report.add_violation(kind, describe_failure(object, &search));
        }
    }
}
