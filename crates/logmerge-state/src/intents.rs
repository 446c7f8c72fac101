//! The open segments of the clients' intent logs, and how far each log is published. See `docs/internals/intent-log.md`.
//!
//! 1. A client with an open segment is fenced only by [`IntentCommand::PublishAndFence`], also after a rollback.
//! 2. The segments of a fenced client stay open in the ledger until a later `FreeSegments`, which the leader proposes when the
//!    witnesses have the fence.

use std::collections::BTreeSet;

use imbl::OrdMap;
use logmerge_format::{ClientId, SegmentId, StoreId};
use logmerge_rpc::messages::{
    CommitOutcome, CommitRecord, IntentSegment, MAX_OPEN_INTENT_SEGMENTS, REPLICA_COUNT,
};
use serde::{Deserialize, Serialize};

use crate::{BATCH_SEGMENTS, ClusterState, Output, Writer};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IntentCommand {
    /// Opens a segment in a group that has none of `excluded_stores`. Output: `IntentSegment`.
    OpenSegment { client_id: ClientId, excluded_stores: BTreeSet<StoreId> },
    /// Frees the client's segments below `end_id`, if its log is published up to `last_record_number`. Output: `Done`.
    CloseSegments { client_id: ClientId, end_id: SegmentId, last_record_number: u64 },
    /// Frees the segments of a fenced client. Output: `Done`.
    FreeSegments(ClientId),
    /// Applies `record`, which has the unpublished records of `sealed_log`, and fences the client. It is invalid if the client's log
    /// is no longer `sealed_log`. Output: `Fenced`, or `Committed` if `record` is refused.
    PublishAndFence { client_id: ClientId, sealed_log: IntentLog, record: Option<Box<CommitRecord>> },
}

/// One client's log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IntentLog {
    /// Applied commits have the changes of every record up to this one.
    pub last_intent_number: u64,
    /// Oldest first.
    pub segments: Vec<IntentSegment>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct IntentLogs {
    /// Of the clients that are registered or have a fence record. Zero is omitted.
    pub last_numbers: OrdMap<ClientId, u64>,
    segments: OrdMap<(ClientId, SegmentId), IntentSegment>,
}

impl IntentLogs {
    pub fn raise_last_number(&mut self, client_id: ClientId, record_number: u64) {
        if record_number > self.last_numbers.get(&client_id).copied().unwrap_or(0) {
            self.last_numbers.insert(client_id, record_number);
        }
    }
}

impl ClusterState {
    /// See [`IntentLog::last_intent_number`].
    pub fn get_last_intent_number(&self, client_id: ClientId) -> u64 {
        self.intents.last_numbers.get(&client_id).copied().unwrap_or(0)
    }

    pub fn get_intent_log(&self, client_id: ClientId) -> IntentLog {
        let segments =
            self.intents.segments.range((client_id, SegmentId(0))..=(client_id, SegmentId(u64::MAX)));
        IntentLog {
            last_intent_number: self.get_last_intent_number(client_id),
            segments: segments.map(|(_, segment)| segment.clone()).collect(),
        }
    }

    /// In the order of client ids, and then of segment ids. Fenced clients included.
    pub fn iterate_intent_segments(&self) -> impl ExactSizeIterator<Item = (ClientId, &IntentSegment)> {
        self.intents.segments.iter().map(|((client_id, _), segment)| (*client_id, segment))
    }

    /// Whether a registered client has an open segment, and so may have unpublished records.
    pub fn has_open_intent_logs(&self) -> bool {
        self.iterate_intent_segments().any(|(client_id, _)| self.is_registered(client_id))
    }

    /// Whether a store of `segment` may have lost its disk or left its group since the opening.
    pub fn is_intent_segment_stale(&self, segment: &IntentSegment) -> bool {
        segment.epoch < self.cluster_map().get_group(segment.segment_id).epoch
    }

    pub(crate) fn apply_intent_command(&mut self, command: IntentCommand) -> Result<Output, String> {
        match command {
            IntentCommand::FreeSegments(client_id) => {
                if !self.is_registered(client_id) {
                    self.close_intent_segments(client_id, SegmentId(u64::MAX));
                }
                Ok(Output::Done)
            }
            IntentCommand::OpenSegment { client_id, .. }
            | IntentCommand::CloseSegments { client_id, .. }
            | IntentCommand::PublishAndFence { client_id, .. }
                if !self.is_registered(client_id) =>
            {
                Ok(Output::Fenced(self.get_fence_record(client_id)))
            }
            IntentCommand::OpenSegment { client_id, excluded_stores } => {
                Ok(Output::IntentSegment(self.open_intent_segment(client_id, &excluded_stores)))
            }
            IntentCommand::CloseSegments { client_id, end_id, last_record_number } => {
                let last_intent_number = self.get_last_intent_number(client_id);
                if last_record_number > last_intent_number {
                    return Err(format!(
                        "the segments have unpublished records (last_record_number={last_record_number}, last_intent_number={last_intent_number})"
                    ));
                }
                self.close_intent_segments(client_id, end_id);
                Ok(Output::Done)
            }
            IntentCommand::PublishAndFence { client_id, sealed_log, record } => {
                self.publish_and_fence(client_id, &sealed_log, record)
            }
        }
    }

    fn open_intent_segment(
        &mut self,
        client_id: ClientId,
        excluded_stores: &BTreeSet<StoreId>,
    ) -> Option<IntentSegment> {
        if self.get_intent_log(client_id).segments.len() >= MAX_OPEN_INTENT_SEGMENTS {
            return None;
        }
        let (map, first_id) = (self.cluster_map(), self.ledger.get_next_segment_id().0);
        let segment = (first_id..first_id + BATCH_SEGMENTS).map(SegmentId).find_map(|segment_id| {
            let stores = &map.get_group(segment_id).stores;
            let is_usable = stores.len() == REPLICA_COUNT
                && !stores.iter().any(|store_id| excluded_stores.contains(store_id));
            is_usable.then(|| IntentSegment { segment_id, epoch: map.epoch, stores: stores.clone() })
        })?;
        self.ledger.allocate_segment(Writer::IntentLog(client_id), segment.segment_id);
        self.intents.segments.insert((client_id, segment.segment_id), segment.clone());
        Some(segment)
    }

    fn close_intent_segments(&mut self, client_id: ClientId, end_id: SegmentId) {
        for IntentSegment { segment_id, .. } in self.get_intent_log(client_id).segments {
            if segment_id < end_id {
                self.intents.segments.remove(&(client_id, segment_id));
                self.ledger.seal_segment(segment_id);
            }
        }
    }

    fn publish_and_fence(
        &mut self,
        client_id: ClientId,
        sealed_log: &IntentLog,
        record: Option<Box<CommitRecord>>,
    ) -> Result<Output, String> {
        let log = self.get_intent_log(client_id);
        if log != *sealed_log {
            return Err(format!("the intent log has changed (expected={sealed_log:?}, actual={log:?})"));
        }
        if let Some(record) = record {
            // The client's own record of the next number has not applied, and its early releases must have no effect.
            let transaction_number = self.get_last_applied_transaction(client_id);
            let record = CommitRecord { transaction_number, base_tree: None, ..*record };
            let outcome = self.check_commit(client_id, &record)?;
            let CommitOutcome::Applied { tree_id } = outcome else { return Ok(Output::Committed(outcome)) };
            self.enforce_cut_limit(&record);
            self.publish_and_index_commit(client_id, tree_id, record);
        }
        Ok(self.fence_client(client_id))
    }
}
