//! Checks a history of client requests, and the servers' events, against the promises P1 to P6. Does no I/O and
//! reads no clock.
//!
//! 1. `events` checks the life cycle of log trees and merge attempts (P2 to P4), and finds when clients were fenced.
//! 2. `operations` pairs requests with responses.
//! 3. `fences` finds when each rejoin had ended, and which uids it may have refused.
//! 4. `losses` decides which changes a fence may have suspended or dropped, and `errors` requires a cause for each error.
//! 5. `linearizability` checks each object against a `register` that can lose only those changes.

mod errors;
mod events;
mod fences;
mod linearizability;
mod losses;
mod operations;
mod record;
mod register;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

pub use self::events::{Event, EventKind, Refusal, parse_event};
pub use self::record::*;

const MAX_PRINTED_VIOLATIONS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum ViolationKind {
    /// A stale read, or a change that was lost, repeated or undone (P1, P2, P3, P5, P6).
    NotLinearizable,
    /// The search for an order of one object's operations reached its step limit.
    Inconclusive,
    CorruptData,
    /// An error without a cause, or one that repeats the report of its cause.
    UnexpectedError,
    /// P2.
    CommitOrder,
    /// P3.
    MergeAttempt,
    /// P4.
    EarlyFree,
    /// P5: the leader refused credit below the backlog limit, or with space free.
    EarlyRefusal,
    /// I5.
    ServersDiverged,
    MalformedHistory,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub message: String,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct HistoryReport {
    pub operation_count: usize,
    pub object_count: usize,
    pub change_count: usize,
    /// Changes that P6 allows to be lost. All others must survive.
    pub losable_change_count: usize,
    pub commit_count: usize,
    /// Requests without a response.
    pub unfinished_count: usize,
    pub counts_by_errno: BTreeMap<i32, usize>,
    /// Distinct replicated events.
    pub event_count: usize,
    pub fence_count: usize,
    pub retired_round_count: usize,
    pub violations: Vec<Violation>,
}

impl HistoryReport {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    fn add_violation(&mut self, kind: ViolationKind, message: String) {
        self.violations.push(Violation { kind, message });
    }
}

impl fmt::Display for HistoryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { kind, message } in self.violations.iter().take(MAX_PRINTED_VIOLATIONS) {
            writeln!(formatter, "{kind:?}: {message}")?;
        }
        let Self { operation_count, object_count, commit_count, unfinished_count, .. } = self;
        writeln!(
            formatter,
            "operations  {operation_count} on {object_count} objects ({commit_count} commits, {unfinished_count} unfinished)"
        )?;
        writeln!(
            formatter,
            "changes     {} ({} allowed to be lost)",
            self.change_count, self.losable_change_count
        )?;
        writeln!(formatter, "errnos      {:?}", self.counts_by_errno)?;
        let Self { event_count, fence_count, retired_round_count, .. } = self;
        writeln!(
            formatter,
            "events      {event_count} ({fence_count} fences, {retired_round_count} merge rounds)"
        )?;
        write!(formatter, "violations  {}", self.violations.len())
    }
}

/// `records` must keep the order of each thread. `events` is either empty or everything that every server has
/// logged since the cluster was formatted, in any order; without it any client may have been fenced at any time.
/// No two clocks differ by more than `max_clock_skew`.
pub fn check_history(records: &[Record], events: &[Event], max_clock_skew: u64) -> HistoryReport {
    let mut report = HistoryReport::default();
    let client_events = events::check_events(events, &mut report);
    let mut processes = operations::pair_records(records, &mut report);
    let observation_times = losses::find_observation_times(&processes);
    let mut fences = Vec::new();
    for process in processes.values_mut() {
        let events = client_events.get(process.client_name);
        let process_fences = fences::Fences::new(&process.operations, events, max_clock_skew);
        losses::mark_possible_losses(
            &mut process.operations,
            &process_fences,
            &observation_times,
            max_clock_skew,
        );
        fences.push(process_fences);
    }
    let directories =
        errors::DurableDirectories::new(processes.values().flat_map(|process| &process.operations));
    for (process, fences) in processes.values().zip(&fences) {
        let events = client_events.get(process.client_name);
        errors::check_errors(process, events, fences, &directories, max_clock_skew, &mut report);
    }
    let operations: Vec<_> = processes.values().flat_map(|process| &process.operations).collect();
    report.operation_count = operations.len();
    for operation in &operations {
        report.change_count += usize::from(operation.may_have_changed());
        report.losable_change_count += usize::from(operation.possible_loss.earliest_drop_time.is_some());
        report.commit_count += usize::from(operation.is_successful_commit());
        report.unfinished_count += usize::from(operation.response.is_none());
    }
    linearizability::check_objects(&operations, max_clock_skew, &mut report);
    report
}
