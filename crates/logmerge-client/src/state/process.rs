//! The part of the state that survives a fence.

use logmerge_format::Sequence;
use logmerge_rpc::messages::{FenceRecord, RaftPosition, Refusal, SweepPermit, WitnessRecord};

use super::hybrid_clock::HybridClock;
use super::lease::Lease;
use crate::inodes::{OpenInodes, RunningInvalidations};
use crate::operation_log::{EarlierAnswers, ReplayGate};
use crate::ticks::Ticks;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lifecycle {
    #[default]
    Running,
    /// Operations are refused, and the last commit is under way.
    Draining,
    Unregistering,
    Closed,
    /// Like `Closed`, after a panic of one of the client's tasks.
    Failed,
}

#[derive(Default)]
pub(crate) struct ProcessState {
    pub has_listener: bool,
    pub external_cache: Option<std::sync::Arc<dyn crate::ExternalCache>>,
    pub hybrid_clock: HybridClock,
    pub lease: Lease,
    /// From the last `Opened`, advanced by each later view, allocation and commit.
    pub last_position: Option<WitnessRecord>,
    /// From the last `Opened`.
    pub last_client_id: Option<logmerge_format::ClientId>,
    /// See `ProcessIdentity::nonce`. The first `Open` sets it.
    pub nonce: Option<u64>,
    /// The leader has forbidden the replay when it answered the current registration.
    pub is_replay_forbidden: bool,
    /// The process has been fenced, and has sent no `FinishRejoin` on the current stream.
    pub has_unreported_rejoin: bool,
    pub last_fence_record: Option<FenceRecord>,
    pub boot_id: Option<u128>,
    /// As last reported to the leader.
    pub refusals: Vec<Refusal>,
    /// Of the latest request for a sweep that has not started.
    pub sweep_permit: Option<SweepPermit>,
    /// Of the leader's latest `RequestCommit`, until its commit starts.
    pub commit_request_nonce: Option<u64>,
    pub earlier_answers: EarlierAnswers,
    pub replay_gate: ReplayGate,
    pub open_inodes: OpenInodes,
    pub invalidations: RunningInvalidations,
    lifecycle: Lifecycle,
    pub(super) ticks: Ticks,
    /// The highest sequence that the client has issued or seen.
    max_sequence: Sequence,
    last_commit_sequence: Sequence,
    last_intent_sequence: Sequence,
}

impl ProcessState {
    pub fn lifecycle(&self) -> Lifecycle {
        self.lifecycle
    }

    pub(super) fn advance_lifecycle(&mut self, lifecycle: Lifecycle) {
        self.lifecycle = self.lifecycle.max(lifecycle);
    }

    pub fn tick(&self) -> u64 {
        self.ticks.current()
    }

    pub fn observe_position(&mut self, position: RaftPosition) {
        if let Some(record) = &mut self.last_position {
            record.advance_position(position);
        }
    }

    pub fn observe_sequence(&mut self, sequence: Sequence) {
        self.max_sequence = self.max_sequence.max(sequence);
    }

    /// Returns a sequence above every one that was issued or observed.
    pub fn issue_sequence(&mut self) -> Sequence {
        self.max_sequence += 1;
        self.max_sequence
    }

    /// Of the last commit or acknowledged intent record.
    pub fn last_commit_sequence(&self) -> Sequence {
        self.last_commit_sequence.max(self.last_intent_sequence)
    }

    pub fn record_intent(&mut self, sequence: Sequence) {
        self.last_intent_sequence = sequence;
    }

    pub fn record_commit(&mut self, sequence: Sequence) {
        let expected = self.last_commit_sequence..=self.max_sequence;
        assert!(
            expected.contains(&sequence),
            "commit is out of order (sequence={sequence}, expected={expected:?})"
        );
        self.last_commit_sequence = sequence;
    }
}
