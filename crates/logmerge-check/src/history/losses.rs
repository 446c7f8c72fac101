//! The losses that the promises allow.
//!
//! A change may be lost only if all of these hold:
//!
//! 1. Its client is fenced afterwards. A dead client is fenced too, before its locks move.
//! 2. The next commit of its thread did not succeed. Lost changes are reported once per process, so a failed
//!    commit of another thread counts as well.
//! 3. Nothing later is known to be committed before that fence. A commit covers every completed operation of its
//!    client, and a value that another client has read is committed.

use std::collections::BTreeMap;

use logmerge_runtime::{HashMap, HashSet};

use super::operations::{Operation, Process};
use super::{Change, ObjectKind, ProcessId, Request, Response, Value};

/// When the servers fenced the clients of one name.
#[derive(Clone, Copy)]
pub(super) struct Fences<'a> {
    /// Sorted. `None` means unknown.
    pub times: Option<&'a [u64]>,
    pub max_clock_skew: u64,
}

impl Fences<'_> {
    /// The earliest time from `start_time` on, by the client's clock, at which it may have been fenced.
    fn find_next_time(self, start_time: u64) -> Option<u64> {
        let Some(times) = self.times else { return Some(start_time) };
        let time = times.get(times.partition_point(|time| time + self.max_clock_skew < start_time))?;
        Some(time.saturating_sub(self.max_clock_skew).max(start_time))
    }

    fn has_fence_between(self, start_time: u64, end_time: u64) -> bool {
        self.find_next_time(start_time).is_some_and(|time| time <= end_time)
    }
}

/// Applies conditions 1 and 2 to the operations of one process.
pub(super) fn mark_losable_changes(operations: &mut [Operation], fences: Fences) {
    let failed_commits: Vec<_> = operations
        .iter()
        .filter(|operation| operation.request == Request::Commit && !operation.is_successful_commit())
        .map(|operation| operation.invoke_time..operation.return_time)
        .collect();
    let mut next_commit_times = BTreeMap::new();
    for operation in operations.iter_mut().rev() {
        if operation.is_successful_commit() {
            next_commit_times.insert(operation.thread_id, operation.return_time);
        } else if operation.may_have_changed() {
            let is_committed = next_commit_times.get(&operation.thread_id).is_some_and(|&commit_time| {
                failed_commits
                    .iter()
                    .all(|failed| failed.end < operation.invoke_time || commit_time < failed.start)
            });
            if !is_committed {
                operation.earliest_loss_time = fences.find_next_time(operation.invoke_time);
            }
        }
    }
}

fn get_unique_value(request: Request) -> Option<Value> {
    match request {
        Request::Change(object, Change::Write(value) | Change::Create(value)) => {
            (object.kind() != ObjectKind::Mode).then_some(value)
        }
        _ => None,
    }
}

/// Returns the values that one process wrote and another read.
pub(super) fn find_observed_values(processes: &BTreeMap<ProcessId, Process>) -> HashSet<Value> {
    let operations = processes.values().flat_map(|process| &process.operations);
    let writers: HashMap<_, _> = operations
        .clone()
        .filter_map(|operation| Some((get_unique_value(operation.request)?, operation.thread_id.process_id)))
        .collect();
    operations
        .flat_map(|operation| {
            let values = match operation.response {
                Some(Response::Value(value)) => std::slice::from_ref(value),
                Some(Response::PageValues(values)) => values,
                _ => &[],
            };
            values.iter().copied().filter(|value| {
                writers.get(value).is_some_and(|writer| *writer != operation.thread_id.process_id)
            })
        })
        .collect()
}

/// Applies condition 3 to the operations of one process.
pub(super) fn unmark_committed_prefixes(
    operations: &mut [Operation],
    fences: Fences,
    observed_values: &HashSet<Value>,
) {
    let committed_intervals: Vec<_> = operations
        .iter()
        .filter(|operation| {
            operation.is_successful_commit()
                || operation.may_have_changed()
                    && get_unique_value(operation.request)
                        .is_some_and(|value| observed_values.contains(&value))
        })
        .map(|operation| operation.invoke_time..operation.return_time)
        .collect();
    for operation in operations {
        let index = committed_intervals.partition_point(|interval| interval.start <= operation.return_time);
        if committed_intervals
            .get(index)
            .is_some_and(|next| !fences.has_fence_between(operation.invoke_time, next.end))
        {
            operation.earliest_loss_time = None;
        }
    }
}
