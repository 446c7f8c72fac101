//! The commit records that have been sent and have no outcome yet, and the ids that the next ones need.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{Item, KeyRange, SegmentId, Sequence, TreeId};
use logmerge_rpc::messages::{ClientMessage, CommitOutcome};
use tokio::sync::oneshot;

use crate::items::Items;

/// More segment ids are requested when fewer than this remain.
const PREFETCH_SEGMENT_COUNT: usize = 2;

/// A commit record that has been sent, until it and the previous one have an outcome.
pub(crate) struct PendingRecord {
    pub message: ClientMessage,
    pub transaction_number: u64,
    /// Of its first transaction.
    pub first_sequence: Sequence,
    /// Of its last transaction, and of its items.
    pub sequence: Sequence,
    /// In key order.
    pub items: Arc<[Item]>,
}

struct Entry {
    record: PendingRecord,
    outcome: Option<CommitOutcome>,
    outcome_sender: oneshot::Sender<CommitOutcome>,
}

/// Belongs to one client id.
#[derive(Default)]
pub(crate) struct Commits {
    /// At most two, oldest first.
    entries: Vec<Entry>,
    free_segments: VecDeque<SegmentId>,
    last_commit_tick: u64,
    last_finalized_tree: Option<TreeId>,
    /// The shortest recent time from a record to its outcome.
    pub min_record_latency: Duration,
}

impl Commits {
    /// The tick at which the last committed transaction had moved to the item cache.
    pub fn last_commit_tick(&self) -> u64 {
        self.last_commit_tick
    }

    pub fn set_last_commit_tick(&mut self, tick: u64) {
        self.last_commit_tick = tick;
    }

    /// Oldest first.
    pub fn iter_records(&self) -> impl Iterator<Item = &PendingRecord> {
        self.entries.iter().map(|entry| &entry.record)
    }

    pub fn add_record(&mut self, record: PendingRecord) -> oneshot::Receiver<CommitOutcome> {
        let (outcome_sender, receiver) = oneshot::channel();
        self.entries.push(Entry { record, outcome: None, outcome_sender });
        receiver
    }

    /// Returns the record, unless it is no longer pending.
    pub fn set_outcome(&mut self, transaction_number: u64, outcome: CommitOutcome) -> Option<&PendingRecord> {
        let entry =
            self.entries.iter_mut().find(|entry| entry.record.transaction_number == transaction_number)?;
        entry.outcome = Some(outcome);
        Some(&entry.record)
    }

    /// The transaction number and the outcome of the oldest record, once it has one.
    pub fn get_first_outcome(&self) -> Option<(u64, CommitOutcome)> {
        let entry = self.entries.first()?;
        Some((entry.record.transaction_number, entry.outcome?))
    }

    /// Removes the oldest record, and passes its outcome to the commit task.
    pub fn finish_first_record(&mut self) {
        let Entry { outcome, outcome_sender, .. } = self.entries.remove(0);
        outcome_sender.send(outcome.expect("the first record has an outcome")).ok();
    }

    /// Whether `range` protects an uncommitted change that is in no pending record.
    pub fn has_unsent_changes(&self, items: &Items, range: &KeyRange) -> bool {
        let is_sent = |sequence| {
            self.iter_records().any(|pending| (pending.first_sequence..=pending.sequence).contains(&sequence))
        };
        items.has_open_changes(range) || !items.iter_frozen_sequences(range).all(is_sent)
    }

    pub fn add_segments(&mut self, segment_ids: impl Iterator<Item = SegmentId>) {
        self.free_segments.extend(segment_ids);
    }

    pub fn take_segment(&mut self) -> Option<SegmentId> {
        self.free_segments.pop_front()
    }

    pub fn needs_segments(&self) -> bool {
        self.free_segments.len() < PREFETCH_SEGMENT_COUNT
    }

    pub fn record_finalized_trees(&mut self, last_tree_id: TreeId) {
        self.last_finalized_tree = self.last_finalized_tree.max(Some(last_tree_id));
    }

    pub fn is_tree_finalized(&self, tree_id: TreeId) -> bool {
        Some(tree_id) <= self.last_finalized_tree
    }
}
