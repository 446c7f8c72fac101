//! From the request for a commit to its outcome. The task in `driver/commits.rs` does the I/O.

use std::sync::Arc;

use logmerge_format::{DataBlock, InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{ClientMessage, CommitOutcome};
use tokio::sync::oneshot;

use super::State;
use crate::commit::PendingRecord;
use crate::delivery::Delivery;
use crate::items::{Durability, FrozenTransaction, TransactionHandle};
use crate::session::PendingRequest;

impl State {
    pub fn request_commit(&mut self) {
        if self.items.request_commit() {
            self.signals.commit_needed.notify_one();
        }
    }

    pub fn set_drain_limit(&mut self, limit_bytes: u64) {
        self.items.set_drain_limit(limit_bytes);
        if !self.items.fits_drain_limit([0; 3]) {
            self.request_commit();
        }
    }

    /// Returns a handle that is committed once every completed operation is.
    pub fn start_commit(&mut self) -> TransactionHandle {
        self.process.replay_gate.get_last_transaction().unwrap_or_else(|| self.start_own_commit())
    }

    /// Like `start_commit`, for the operations of the current client id.
    pub fn start_own_commit(&mut self) -> TransactionHandle {
        self.request_commit();
        match self.items.frozen().back() {
            _ if self.items.open().first_write_time.is_some() => self.items.open().handle.clone(),
            Some(frozen) => frozen.contents.handle.clone(),
            None => self.create_committed_handle(),
        }
    }

    pub(super) fn create_committed_handle(&self) -> TransactionHandle {
        let handle = TransactionHandle::default();
        handle.set_outcome(Some(self.process.last_commit_sequence()));
        handle
    }

    /// Reports the transactions of the pending records up to `last_transaction_number` as committed.
    pub fn confirm_applied_records(&mut self, last_transaction_number: u64) {
        let mut intent_number = 0;
        for pending in self
            .commits
            .iter_records()
            .take_while(|pending| pending.transaction_number <= last_transaction_number)
        {
            self.metrics.commits.inc();
            self.metrics.committed_items.inc_by(pending.items.len() as u64);
            self.process.record_commit(pending.sequence);
            for frozen in self.items.frozen().iter().take_while(|frozen| frozen.sequence <= pending.sequence)
            {
                frozen.contents.handle.set_outcome(Some(pending.sequence));
                intent_number = frozen.intent_number;
            }
        }
        self.confirm_published_intents(intent_number);
    }

    pub fn prefetch_segments(&mut self) {
        if self.commits.needs_segments() {
            self.send_unique_request(PendingRequest::Segments, |request_id| {
                ClientMessage::AllocateSegments { request_id }
            });
        }
    }

    /// Starts a new open transaction. Returns the previous one, unless its changes cancelled each other.
    pub fn freeze_transaction(&mut self) -> Option<Arc<FrozenTransaction>> {
        self.expire_recent_locks();
        let contents = self.items.take_open_transaction();
        self.signals.state_changed.notify_waiters();
        if contents.change_count == 0 {
            assert!(contents.released_blocks.is_empty(), "blocks released without a change");
            self.retain_answers(&contents.log);
            contents.handle.set_outcome(Some(self.process.last_commit_sequence()));
            self.finish_quota_transactions(1);
            self.answer_revocations();
            return None;
        }
        let sequence = self.process.issue_sequence();
        let intent_number = match self.intent_segments.has_opened_segment() {
            true => self.items.intents_mut().assign_commit_number(!contents.has_unrecorded_writes),
            false => 0,
        };
        let time = self.process.hybrid_clock.get_latest_time();
        Some(self.items.freeze_changes(contents, sequence, time, intent_number))
    }

    /// Sends a record whose blocks are durable. The receiver gets its outcome.
    pub fn send_record(&mut self, record: PendingRecord) -> oneshot::Receiver<CommitOutcome> {
        self.session.queue_message(&record.message, Delivery::Immediate);
        let (now, latest_time) = (self.get_monotonic_time(), self.process.hybrid_clock.get_latest_time());
        self.shards.notify_directory_shards(
            &record.items,
            self.locks.held(),
            &self.environment.settings,
            now,
            latest_time,
        );
        let outcome = self.commits.add_record(record);
        self.answer_revocations();
        outcome
    }

    /// Outcomes take effect in the order of their records.
    pub fn apply_commit_outcome(&mut self, transaction_number: u64, outcome: CommitOutcome, raft_index: u64) {
        if let Some(record) = self.commits.set_outcome(transaction_number, outcome) {
            self.shards.record_commit(raft_index, &record.items);
        }
        while let Some((transaction_number, outcome)) = self.commits.get_first_outcome() {
            if matches!(outcome, CommitOutcome::Applied { .. }) {
                self.confirm_applied_records(transaction_number);
            }
            self.commits.finish_first_record();
        }
    }

    /// Call it when the items of `transactions`, which wrote the data blocks `extents`, have been cached.
    pub fn finish_commit(&mut self, transactions: &[Arc<FrozenTransaction>], extents: &[(Key, DataBlock)]) {
        self.items.finish_commit(transactions.len(), extents);
        self.finish_quota_transactions(transactions.len());
        transactions.iter().for_each(|transaction| self.retain_answers(&transaction.contents.log));
        self.retire_idle_log();
        let tick = self.advance_tick();
        self.commits.set_last_commit_tick(tick);
        let sequence = transactions.last().expect("a commit has a transaction").sequence;
        if let Some(unreadable) = self.locks.finish_early_releases(sequence) {
            unreadable.iter().for_each(|range| self.items.discard_range(range));
            self.signals.state_changed.notify_waiters();
        }
        self.finish_unpublished_releases();
        self.answer_revocations();
        for transaction in transactions {
            self.predictor.record_commit(&transaction.changes);
            self.session.queue_messages(self.credit.return_credit(transaction.contents.credit));
        }
    }

    /// Makes the new names in `directory` durable, so that this overlaps the rest of another client's path walk.
    pub fn sync_for_walker(&mut self, directory: InodeNumber) {
        let names = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
        if !self.items.has_open_values(&names) {
            return;
        }
        let (predictor, view) = self.split_predictor();
        if !predictor.prefers_record(view, None) {
            self.request_commit();
        } else if self.items.get_durability(&names) == Durability::Volatile {
            self.request_sync();
        }
    }
}
