//! Handoffs, and the state that makes each take effect once although it may be sent twice.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::checker::UncommittedWriter;
use crate::context::{Action, UnitId};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UnitState {
    /// Whether the unit is known to survive the death of its creator, at its current path.
    pub is_committed: bool,
    /// Whether its task directory has been renamed into a shared directory.
    pub is_published: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub unit: UnitId,
    pub action: Action,
    pub state: UnitState,
    /// Counts the creator's requests.
    pub sequence: u64,
    /// The creator needs no more replies to requests below this.
    first_pending_sequence: u64,
}

impl Request {
    pub fn get_uncommitted_writer(&self) -> UncommittedWriter {
        (!self.state.is_committed).then_some(self.unit.creator)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Handoff {
    Request(Request),
    /// `service_time` runs from the request's arrival on the host until the reply.
    Reply {
        sequence: u64,
        succeeded: bool,
        service_time: Duration,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct PendingRequest {
    pub request: Request,
    /// The index of the generator that serves the request.
    pub peer: u32,
    pub send_time: Instant,
}

/// One generator's unanswered requests.
#[derive(Default)]
pub(crate) struct PendingRequests {
    by_sequence: BTreeMap<u64, PendingRequest>,
    next_sequence: u64,
    /// Pending requests below this have been repeated.
    first_unrepeated_sequence: u64,
}

impl PendingRequests {
    pub fn count_requests(&self) -> usize {
        self.by_sequence.len()
    }

    pub fn has_request_for(&self, unit_numbers: Range<u64>) -> bool {
        self.by_sequence.values().any(|pending| unit_numbers.contains(&pending.request.unit.number))
    }

    pub fn add_request(&mut self, unit: UnitId, action: Action, state: UnitState, peer: u32) -> Request {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let first_pending_sequence = self.by_sequence.keys().next().copied().unwrap_or(sequence);
        let request = Request { unit, action, state, sequence, first_pending_sequence };
        self.by_sequence.insert(sequence, PendingRequest { request, peer, send_time: Instant::now() });
        request
    }

    /// `None` for a duplicate reply.
    pub fn remove_request(&mut self, sequence: u64) -> Option<PendingRequest> {
        self.by_sequence.remove(&sequence)
    }

    pub fn remove_requests_to(&mut self, is_selected_peer: impl Fn(u32) -> bool) -> Vec<PendingRequest> {
        let removed = self.by_sequence.extract_if(.., |_, pending| is_selected_peer(pending.peer));
        removed.map(|(_, pending)| pending).collect()
    }

    pub fn get_oldest_unrepeated(&self) -> Option<PendingRequest> {
        self.by_sequence.range(self.first_unrepeated_sequence..).next().map(|(_, &pending)| pending)
    }

    pub fn mark_repeated(&mut self, request: &Request) {
        self.first_unrepeated_sequence = request.sequence + 1;
    }
}

/// The results of the requests that one generator has served and that their creators may still repeat.
#[derive(Default)]
pub(crate) struct ServedRequests {
    by_creator: HashMap<u32, CreatorResults>,
}

#[derive(Default)]
struct CreatorResults {
    first_pending_sequence: u64,
    /// Each sequence, and whether that request succeeded.
    results: Vec<(u64, bool)>,
}

impl ServedRequests {
    /// `None` if `request` has to be served. The result for a request that is no longer pending is arbitrary.
    pub fn find_result(&self, request: &Request) -> Option<bool> {
        let creator = self.by_creator.get(&request.unit.creator)?;
        let result = creator.results.iter().find(|&&(sequence, _)| sequence == request.sequence);
        let is_obsolete = request.sequence < creator.first_pending_sequence;
        result.map(|&(_, succeeded)| succeeded).or(is_obsolete.then_some(false))
    }

    pub fn record_result(&mut self, request: &Request, succeeded: bool) {
        let creator = self.by_creator.entry(request.unit.creator).or_default();
        creator.first_pending_sequence = creator.first_pending_sequence.max(request.first_pending_sequence);
        creator.results.retain(|&(sequence, _)| sequence >= creator.first_pending_sequence);
        creator.results.push((request.sequence, succeeded));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_request_is_served_once_also_after_its_result_is_discarded() {
        let (mut pending, mut served) = (PendingRequests::default(), ServedRequests::default());
        let unit = UnitId { creator: 3, number: 0 };
        let [first, second] =
            [(); 2].map(|()| pending.add_request(unit, Action::Delete, UnitState::default(), 1));
        served.record_result(&second, true);
        assert_eq!([first, second].map(|request| served.find_result(&request)), [None, Some(true)]);
        served.record_result(&first, true);

        assert_eq!(pending.remove_requests_to(|peer| peer == 1).len(), 2);
        served.record_result(&pending.add_request(unit, Action::Read, UnitState::default(), 1), true);
        assert_eq!(served.by_creator[&3].results.len(), 1);
        assert!(served.find_result(&first).is_some());
    }
}
