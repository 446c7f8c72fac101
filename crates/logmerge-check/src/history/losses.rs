//! What the promises allow a fence to do to a change.
//!
//! A fence *suspends* the uncommitted changes of its client: other clients see the state without them. At its rejoin the
//! client replays a prefix of them, and *drops* the others. A dead client is fenced too, and drops all.
//!
//! A fence can suspend a change until a later commit of its client has returned, or another client has read a later change.
//! It can drop the change only if all of these hold as well:
//!
//! 1. The next commit of its thread did not succeed.
//! 2. No change that its client made between it and the fence is ever read by another client.
//! 3. After the fence, no change of its uid succeeds before a [`Request::Resume`] for that uid.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use logmerge_runtime::HashMap;

use super::fences::{Fence, Fences};
use super::operations::{NEVER, Operation, Process};
use super::{Change, ObjectKind, ProcessId, Request, Response, Value};

/// What fences may have done to one change. Times are by its client's clock.
#[derive(Debug, Default)]
pub(super) struct PossibleLoss {
    /// `None` if no fence can have suspended the change.
    pub earliest_suspension_time: Option<u64>,
    /// `None` if the change must survive.
    pub earliest_drop_time: Option<u64>,
    /// When the change may have been suspended, and waiting for its replay.
    pub replay_intervals: Vec<RangeInclusive<u64>>,
}

fn get_unique_value(operation: &Operation) -> Option<Value> {
    match operation.request {
        Request::Change(object, Change::Write(value) | Change::Create(value)) => {
            (object.kind() != ObjectKind::Mode && operation.may_have_changed()).then_some(value)
        }
        _ => None,
    }
}

/// For each value that one process wrote and another read, returns when the first such read returned.
pub(super) fn find_observation_times(processes: &BTreeMap<ProcessId, Process>) -> HashMap<Value, u64> {
    let operations = processes.values().flat_map(|process| &process.operations);
    let writers: HashMap<_, _> = operations
        .clone()
        .filter_map(|operation| Some((get_unique_value(operation)?, operation.thread_id.process_id)))
        .collect();
    let mut times = HashMap::default();
    for operation in operations {
        let values = match operation.response {
            Some(Response::Value(value)) => std::slice::from_ref(value),
            Some(Response::PageValues(values)) => values,
            _ => &[],
        };
        for value in values {
            if writers.get(value).is_some_and(|writer| *writer != operation.thread_id.process_id) {
                let time = times.entry(*value).or_insert(NEVER);
                *time = operation.return_time.min(*time);
            }
        }
    }
    times
}

/// The latest times of a fence that can suspend, and that can drop, the changes that precede some operation.
#[derive(Clone, Copy)]
struct FenceBounds {
    suspension_time: u64,
    drop_time: u64,
}

/// Element `index` is for the changes that returned before `operations[index]` was invoked.
fn list_fence_bounds(
    operations: &[Operation],
    observation_times: &HashMap<Value, u64>,
    max_clock_skew: u64,
) -> Vec<FenceBounds> {
    let mut bounds = vec![FenceBounds { suspension_time: NEVER, drop_time: NEVER }; operations.len() + 1];
    for (index, operation) in operations.iter().enumerate().rev() {
        let commit_time = match get_unique_value(operation) {
            Some(value) => observation_times.get(&value).map(|time| time + max_clock_skew),
            None => operation.is_successful_commit().then_some(operation.return_time),
        };
        let later = bounds[index + 1];
        bounds[index] = commit_time.map_or(later, |time| FenceBounds {
            suspension_time: later.suspension_time.min(time),
            drop_time: later.drop_time.min(time).min(operation.return_time),
        });
    }
    bounds
}

/// Sets [`Operation::possible_loss`] for the operations of one process.
pub(super) fn mark_possible_losses(
    operations: &mut [Operation],
    fences: &Fences,
    observation_times: &HashMap<Value, u64>,
    max_clock_skew: u64,
) {
    let bounds = list_fence_bounds(operations, observation_times, max_clock_skew);
    let mut is_next_commit_successful = BTreeMap::new();
    for index in (0..operations.len()).rev() {
        let Operation { thread_id, invoke_time, return_time, .. } = operations[index];
        if operations[index].request == Request::Commit {
            is_next_commit_successful.insert(thread_id, operations[index].is_successful_commit());
        }
        if !operations[index].may_have_changed() {
            continue;
        }
        let is_committed = is_next_commit_successful.get(&thread_id) == Some(&true);
        let bound = bounds[operations.partition_point(|other| other.invoke_time <= return_time)];
        let get_start_time = |fence: &Fence| fence.earliest_time.max(invoke_time);
        let suspending_fences = || fences.list_between(invoke_time, bound.suspension_time);
        operations[index].possible_loss = PossibleLoss {
            earliest_suspension_time: suspending_fences().next().map(get_start_time),
            earliest_drop_time: fences
                .list_between(invoke_time, bound.drop_time)
                .find(|fence| !is_committed && fence.may_have_refused(thread_id.uid))
                .map(get_start_time),
            replay_intervals: suspending_fences()
                .filter_map(|fence| {
                    Some(get_start_time(fence)..=fence.replay_end_time?.min(bound.suspension_time))
                })
                .collect(),
        };
    }
}
