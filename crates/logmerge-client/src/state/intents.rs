//! From the request for a sync to the acknowledgement of its intent record. The task in `driver/intents.rs` does the I/O.

use std::sync::Arc;

use super::State;
use crate::items::{IntentContents, TransactionHandle};

impl State {
    /// Makes every completed operation durable: by an intent record if possible, and otherwise by a commit.
    pub fn request_sync(&mut self) {
        if !self.commits.has_intent_writer {
            self.request_commit();
        } else if self.items.request_sync() {
            self.signals.sync_needed.notify_one();
        }
    }

    /// Returns a handle that is committed once every completed operation is durable.
    pub fn start_sync(&mut self) -> TransactionHandle {
        self.process.replay_gate.get_last_transaction().unwrap_or_else(|| {
            self.request_sync();
            self.items.find_last_writes().cloned().unwrap_or_else(|| self.create_committed_handle())
        })
    }

    /// Returns the record for a requested sync. Requests a commit instead if the changes fit in none.
    pub fn start_intent_record(&mut self) -> Option<Arc<IntentContents>> {
        if !self.items.open().needs_record() {
            return None;
        }
        if !self.items.can_record_changes(&self.environment.settings) {
            self.request_commit();
            return None;
        }
        let time = self.process.hybrid_clock.get_latest_time();
        Some(self.items.record_changes(self.process.issue_sequence(), time))
    }

    /// Call it when all stores of its segment have the record `number`.
    pub fn finish_intent_append(&mut self, number: u64) {
        self.items.intents_mut().mark_stored(number);
        self.acknowledge_intents();
        self.answer_revocations();
    }

    /// Call it when a commit or a seal has published the records up to `number`.
    pub fn confirm_published_intents(&mut self, number: u64) {
        self.items.intents_mut().mark_published(number);
        self.acknowledge_intents();
    }

    /// Reports the operations of the durable records as committed.
    fn acknowledge_intents(&mut self) {
        while let Some(intent) = self.items.intents_mut().pop_durable_record() {
            self.process.record_intent(intent.contents.sequence);
            intent.handle.set_outcome(Some(intent.contents.sequence));
            self.retain_answers(&intent.log);
        }
    }
}
