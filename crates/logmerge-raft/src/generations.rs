//! What a log remembers of its generations, beside the gaps between them.

use std::collections::BTreeMap;

use logmerge_rpc::messages::{RaftPosition, ServedGeneration, WitnessRecord};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::log_gaps::{LogGaps, MAX_GAP_COUNT};
use crate::restart_rule::LogPosition;
use crate::types::{Entry, EntryData, LogId, to_position};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Generations {
    pub gaps: LogGaps<RaftPosition>,
    /// The nonce of the coordinator's Raft id, for each generation from the last rollback on.
    nonces: BTreeMap<u32, u64>,
    /// Too few stores have been compared with the last generation to rule out that it continues old disks.
    pub needs_verification: bool,
    pub last_rollback_time_nanos: Option<u64>,
    /// Oldest first. A rollback keeps them, so that a store can still detect that it has diverged from one.
    pub served: Vec<ServedGeneration>,
    /// While `needs_verification`, the last entry of the last served generation.
    base_position: RaftPosition,
}

impl From<LogGaps<RaftPosition>> for Generations {
    fn from(gaps: LogGaps<RaftPosition>) -> Self {
        Self { gaps, ..Self::default() }
    }
}

impl Generations {
    /// Records that `entry` follows the entry `previous`.
    pub fn record_entry(&mut self, previous: Option<LogId>, entry: &Entry) {
        let [previous, position] = [previous, Some(entry.log_id)].map(to_position);
        if position.generation() > previous.generation() {
            self.nonces.insert(position.generation(), entry.log_id.leader_id.node_id.nonce);
            if self.nonces.len() > MAX_GAP_COUNT {
                self.nonces.pop_first();
            }
            if !std::mem::replace(&mut self.needs_verification, true) {
                self.base_position = previous;
            }
        }
        let mut is_rollback = false;
        match entry.payload {
            EntryPayload::Normal(
                EntryData::RollbackVersion2 { wall_time_nanos } | EntryData::Rollback { wall_time_nanos, .. },
            ) => {
                self.nonces.retain(|generation, _| *generation == position.generation());
                self.last_rollback_time_nanos = Some(wall_time_nanos);
                self.record_served_generation(position.generation(), None);
                is_rollback = true;
            }
            EntryPayload::Normal(EntryData::Verification) if self.needs_verification => {
                self.record_served_generation(position.generation(), Some(self.base_position));
            }
            _ => {}
        }
        self.gaps.record_entry(previous, position, is_rollback);
    }

    fn record_served_generation(&mut self, generation: u32, base_position: Option<RaftPosition>) {
        self.needs_verification = false;
        if self.served.len() >= MAX_GAP_COUNT {
            self.served.remove(0);
        }
        self.served.push(ServedGeneration { generation, nonce: self.get_nonce(generation), base_position });
    }

    /// Returns zero if it is unknown.
    pub fn get_nonce(&self, generation: u32) -> u64 {
        self.nonces.get(&generation).copied().unwrap_or(0)
    }

    /// Whether the log that ends at `last_position` lacks the entry of `record`, and no rollback accounts for it.
    pub fn lacks_entry(&self, last_position: RaftPosition, record: &WitnessRecord) -> bool {
        self.gaps.lacks_entry(last_position, record.position)
            || self.has_other_nonce(record.position.generation(), record.generation_nonce)
    }

    pub fn has_other_nonce(&self, generation: u32, nonce: u64) -> bool {
        nonce != 0 && ![0, nonce].contains(&self.get_nonce(generation))
    }
}
