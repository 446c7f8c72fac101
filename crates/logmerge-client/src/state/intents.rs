//! From the request for a sync to the acknowledgement of its intent record. The task in `driver/intents.rs` does the I/O.

use std::time::Duration;

use bytes::Bytes;
use logmerge_format::{SegmentId, Version};
use logmerge_rpc::messages::{ClientIntentMessage, IntentRecord, IntentSegment, ServerIntentMessage};

use super::{Lifecycle, State};
use crate::items::TransactionHandle;
use crate::session::PendingRequest;

/// A commit is requested when this many retired segments wait for one, since the leader limits the open ones.
const MAX_UNCLOSED_RETIREMENTS: usize = 2;

/// An encoded record and its address.
pub(crate) struct IntentAppend {
    pub record_number: u64,
    pub contents: Bytes,
    pub segment: IntentSegment,
    pub block_index: u32,
    /// Of the record's operations.
    pub handle: TransactionHandle,
    /// After this long, a commit starts too.
    pub timeout: Duration,
}

impl State {
    /// Makes every completed operation durable: by an intent record if possible, and otherwise by a commit.
    pub fn request_sync(&mut self) {
        if !self.items.request_sync() {
            return;
        }
        if self.intent_segments.has_current_segment() {
            self.signals.sync_needed.notify_one();
        } else {
            self.request_commit();
        }
        let (now, settings) = (self.get_monotonic_time(), &self.environment.settings);
        if self.intent_segments.record_sync(now, &settings.compute_lock_timeouts())
            && settings.intent_record_limit.as_u64() > 0
            && self.environment.cluster_version.get_known_version() >= Version::INTENT_LOG
            && self.process.lifecycle() == Lifecycle::Running
        {
            self.send_unique_request(PendingRequest::IntentSegment, |request_id| {
                ClientIntentMessage::OpenSegment { request_id }.into()
            });
        }
    }

    /// Returns a handle that is committed once every completed operation is durable.
    pub fn start_sync(&mut self) -> TransactionHandle {
        self.process.replay_gate.get_last_transaction().unwrap_or_else(|| {
            self.request_sync();
            self.items.find_last_writes().cloned().unwrap_or_else(|| self.create_committed_handle())
        })
    }

    /// Returns the record for a requested sync. Requests a commit instead if there can be none.
    pub fn start_intent_append(&mut self) -> Option<IntentAppend> {
        if !self.items.open().needs_record() {
            return None;
        }
        let client_id = self.session.client_id().filter(|_| {
            self.intent_segments.has_current_segment()
                && self.items.can_record_changes(&self.environment.settings)
        });
        let Some(client_id) = client_id else {
            self.request_commit();
            return None;
        };
        self.expire_recent_locks();
        let intent = self.items.record_changes(IntentRecord {
            client_id,
            sequence: self.process.issue_sequence(),
            time: self.process.hybrid_clock.get_latest_time(),
            position: self.process.last_position,
            ..IntentRecord::default()
        });
        let (record_number, contents, handle) =
            (intent.record.record_number, intent.record.encode(), intent.handle.clone());
        self.metrics.intent_bytes.inc_by(contents.len() as u64);
        let (segment, block_index) = self.intent_segments.allocate_block(record_number, contents.len());
        if self.intent_segments.count_unclosed_retirements() >= MAX_UNCLOSED_RETIREMENTS {
            self.request_commit();
        }
        let min_timeout = self.environment.settings.compute_lock_timeouts().slow_intent_timeout;
        let timeout = min_timeout.max(2 * self.commits.min_record_latency);
        Some(IntentAppend { record_number, contents, segment, block_index, handle, timeout })
    }

    /// Call it when all stores of its segment have the record `record_number`.
    pub fn finish_intent_append(&mut self, record_number: u64) {
        self.metrics.intent_records.inc();
        self.intent_segments.record_success();
        self.items.intents_mut().mark_stored(record_number);
        self.acknowledge_intents();
        self.answer_revocations();
    }

    /// Leaves the record to a commit. A seal may still find it.
    pub fn fail_intent_append(&mut self, segment_id: SegmentId) {
        self.metrics.intent_failures.inc();
        let timeouts = self.environment.settings.compute_lock_timeouts();
        self.intent_segments.record_failure(segment_id, self.get_monotonic_time(), &timeouts);
        self.publish_intents();
        self.close_intent_segments();
    }

    /// Requests the commit that supersedes every record so far.
    pub fn publish_intents(&mut self) {
        if self.items.open().has_records {
            self.request_commit();
        }
    }

    /// Call it when a commit or a seal has published the records up to `number`.
    pub fn confirm_published_intents(&mut self, number: u64) {
        self.items.intents_mut().mark_published(number);
        self.acknowledge_intents();
        self.intent_segments.record_publication(number);
        self.close_intent_segments();
    }

    /// Reports the operations of the durable records as committed.
    fn acknowledge_intents(&mut self) {
        while let Some(intent) = self.items.intents_mut().pop_durable_record() {
            self.process.record_intent(intent.record.sequence);
            intent.handle.set_outcome(Some(intent.record.sequence));
            // The commits that precede the record are durable, but may not have finished.
            let earlier =
                self.items.frozen().iter().filter(|frozen| frozen.sequence < intent.record.sequence);
            Vec::from_iter(earlier.cloned())
                .iter()
                .for_each(|frozen| self.retain_answers(&frozen.contents.log));
            self.retain_answers(&intent.log);
        }
    }

    fn close_intent_segments(&mut self) {
        if let Some(message) = self.intent_segments.close_segments() {
            self.send(message);
        }
    }

    /// Call it before each lease renewal, and before the client unregisters.
    pub fn retire_idle_intent_segments(&mut self) {
        let timeouts = self.environment.settings.compute_lock_timeouts();
        if self.intent_segments.is_idle(self.get_monotonic_time(), &timeouts)
            || self.process.lifecycle() > Lifecycle::Draining
        {
            self.intent_segments.retire_all_segments();
            self.close_intent_segments();
        }
    }

    pub(super) fn apply_intent_message(&mut self, message: ServerIntentMessage) {
        match message {
            ServerIntentMessage::SegmentOpened { request_id, segment, position } => {
                self.process.observe_position(position);
                self.remove_request(request_id);
                let timeouts = self.environment.settings.compute_lock_timeouts();
                self.intent_segments.add_segment(segment, self.get_monotonic_time(), &timeouts);
                self.close_intent_segments();
            }
            ServerIntentMessage::RevokeSegments { end_id } => {
                self.intent_segments.retire_segments(end_id);
                self.close_intent_segments();
                if self.intent_segments.count_unclosed_retirements() > 0 {
                    self.publish_intents();
                }
            }
        }
    }
}
