//! Decides whether the results of an episode are those of a correct replay. It uses only the results of calls.
//!
//! The fenced client's calls must split into a committed part, a replayed part after each phase of another client, and a
//! dropped rest. In that order, the reference model must give every result of the other clients and of the later calls. Then:
//!
//! - If the model now gives another result for an uncommitted call, each uid with an uncommitted change is refused, and the
//!   replayed part removes and overwrites no committed data from that call on.
//! - Each uid with a dropped change is refused, and its next commit fails.
//! - Nothing is replayed after an eviction, and no change of a uid that has lost a file lock.

use std::collections::BTreeSet;
use std::fmt;

use logmerge_model::{FileOperation, Model, Operation, Outcome};

#[derive(Clone, Debug)]
pub(super) struct Call {
    pub uid: u32,
    pub operation: Operation,
    /// `None` if the call was cancelled while it waited.
    pub outcome: Option<Outcome>,
}

impl Call {
    /// Applies the call, and returns whether the model gives its result.
    fn apply_to(&self, model: &mut Model) -> bool {
        let outcome = model.apply_operation(&self.operation);
        self.outcome.as_ref().is_none_or(|recorded| *recorded == outcome)
    }

    fn has_succeeded(&self) -> bool {
        self.outcome.as_ref().is_some_and(Result::is_ok)
    }

    pub fn is_successful_change(&self) -> bool {
        self.has_succeeded() && self.operation.is_change()
    }
}

/// What the calls after a rejoin have shown.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Errors {
    /// The uids whose first change failed with `EIO`.
    pub refused_uids: BTreeSet<u32>,
    /// The uids whose first commit failed with `EIO`.
    pub notified_uids: BTreeSet<u32>,
}

#[derive(Debug, Default)]
pub(super) struct EpisodeRecord {
    /// The fenced client's calls before it was cut off.
    pub calls: Vec<Call>,
    /// How many of `calls` had returned before the last sync between two of them.
    pub synced_count: usize,
    /// The calls of another client during each cut.
    pub remote_phases: Vec<Vec<Call>>,
    /// The calls of any client after the last rejoin. They end with a read of the whole tree.
    pub later_calls: Vec<Call>,
    /// `None` if the client was killed.
    pub errors: Option<Errors>,
    /// The uids whose changes must not be replayed.
    pub unreplayable_uids: BTreeSet<u32>,
}

impl fmt::Display for EpisodeRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let remote_phases = self.remote_phases.iter().map(|calls| ("remote", calls));
        for (name, calls) in
            [("local", &self.calls)].into_iter().chain(remote_phases).chain([("later", &self.later_calls)])
        {
            writeln!(formatter, "{name}:")?;
            for Call { uid, operation, outcome } in calls {
                writeln!(formatter, "  uid={uid} {operation:?} -> {outcome:?}")?;
            }
        }
        write!(formatter, "errors={:?} unreplayable_uids={:?}", self.errors, self.unreplayable_uids)
    }
}

/// How much of an episode an order explains, from the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    /// No committed part gives the other client's results.
    RemoteResultsDiffer,
    /// No replayed part gives the later results.
    LaterResultsDiffer,
    /// The results need a replay that the rules forbid, or a uid was not refused or notified.
    RuleBroken,
    /// The refusals are right, but the replayed part is unchecked. A replay addresses inodes, and the model addresses
    /// paths, which the other client has given to other inodes.
    PathsChanged,
    Valid,
}

struct Search<'a> {
    record: &'a EpisodeRecord,
    calls: &'a [Call],
    /// For each call, whether it changed the tree when it was made.
    has_effect: Vec<bool>,
}

impl Search<'_> {
    fn list_changing_uids(&self, indexes: std::ops::Range<usize>) -> BTreeSet<u32> {
        indexes.filter(|index| self.has_effect[*index]).map(|index| self.calls[index].uid).collect()
    }

    fn are_refused(&self, uids: &BTreeSet<u32>) -> bool {
        self.record.errors.as_ref().is_none_or(|errors| errors.refused_uids.is_superset(uids))
    }

    fn check_later_calls(&self, mut model: Model, first_dropped_index: usize) -> Verdict {
        if !self.record.later_calls.iter().all(|call| call.apply_to(&mut model)) {
            return Verdict::LaterResultsDiffer;
        }
        let uids = self.list_changing_uids(first_dropped_index..self.calls.len());
        let are_notified =
            self.record.errors.as_ref().is_none_or(|errors| errors.notified_uids.is_superset(&uids));
        if self.are_refused(&uids) && are_notified { Verdict::Valid } else { Verdict::RuleBroken }
    }

    /// Whether a phase up to `phase_index` may have given the path of an uncommitted call to another inode, or to none.
    fn have_paths_changed(&self, phase_index: usize, start_index: usize) -> bool {
        let has_open =
            self.calls[start_index..].iter().any(|call| matches!(call.operation, Operation::Open(..)));
        let remote_calls = self.record.remote_phases[..=phase_index].iter().flatten();
        remote_calls.filter(|call| call.has_succeeded()).any(|call| match call.operation {
            Operation::Rename { .. } => true,
            Operation::Unlink(_) => has_open,
            _ => false,
        })
    }

    /// `model` has the calls before `start_index`, and the phases before `phase_index`.
    fn check_phase(&self, mut model: Model, phase_index: usize, start_index: usize) -> Verdict {
        let Some(phase) = self.record.remote_phases.get(phase_index) else {
            return self.check_later_calls(model, start_index);
        };
        if !phase.iter().all(|call| call.apply_to(&mut model)) {
            return Verdict::RemoteResultsDiffer;
        }
        let (committed, mut repeated) = (model.clone(), model.clone());
        let mut destroyed_limit = 0;
        let is_clean = self.calls[start_index..].iter().all(|call| {
            destroyed_limit = repeated.count_destroyed_files(&committed);
            call.apply_to(&mut repeated)
        });
        let are_refusals_right =
            is_clean || self.are_refused(&self.list_changing_uids(start_index..self.calls.len()));
        let is_last_phase = phase_index + 1 == self.record.remote_phases.len();
        let mut verdict = Verdict::LaterResultsDiffer;
        if !is_clean && are_refusals_right && self.have_paths_changed(phase_index, start_index) {
            verdict = Verdict::PathsChanged;
        }
        for end_index in start_index..=self.calls.len() {
            let replayed_uids = self.list_changing_uids(start_index..end_index);
            // The next fence may have come before the end of this replay.
            let is_allowed = (are_refusals_right || end_index == start_index && !is_last_phase)
                && (is_clean || model.count_destroyed_files(&committed) <= destroyed_limit)
                && replayed_uids.is_disjoint(&self.record.unreplayable_uids);
            let limit = if is_allowed { Verdict::Valid } else { Verdict::RuleBroken };
            verdict = verdict.max(self.check_phase(model.clone(), phase_index + 1, end_index).min(limit));
            let Some(call) = self.calls.get(end_index).filter(|_| verdict != Verdict::Valid) else { break };
            // A change that failed is not repeated, and one that fails now ends the replay.
            let is_repeated = self.has_effect[end_index] || !call.operation.is_change();
            if is_repeated && !call.apply_to(&mut model) && self.has_effect[end_index] {
                break;
            }
        }
        verdict
    }
}

fn check_calls(initial: &Model, record: &EpisodeRecord, calls: &[Call]) -> Verdict {
    let (mut models, mut has_effect) = (vec![initial.clone()], Vec::new());
    for call in calls {
        let mut model = models[models.len() - 1].clone();
        assert!(
            call.apply_to(&mut model),
            "a result before the fence differs from the model (call={call:?})"
        );
        has_effect.push(call.operation.is_change() && model != models[models.len() - 1]);
        models.push(model);
    }
    let is_sync = |call: &Call| matches!(call.operation, Operation::OnFile(_, FileOperation::Sync));
    let synced_count = calls.iter().rposition(|call| is_sync(call) && call.has_succeeded()).unwrap_or(0);
    let search = Search { record, calls, has_effect };
    let committed_parts = models.into_iter().enumerate().skip(synced_count.max(record.synced_count));
    let verdicts = committed_parts.map(|(call_count, model)| search.check_phase(model, 0, call_count));
    verdicts.max().expect("a part may be empty")
}

/// `initial` is the committed tree before the episode.
pub(super) fn check_episode(initial: &Model, record: &EpisodeRecord) -> Verdict {
    let finished_count = record.calls.iter().filter(|call| call.outcome.is_some()).count();
    let verdicts = (finished_count..=record.calls.len())
        .map(|count| check_calls(initial, record, &record.calls[..count]));
    verdicts.max().expect("the range is not empty")
}

#[cfg(test)]
mod tests;
