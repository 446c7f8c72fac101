//! What the stores remember of the Raft log, and what a recovery would lose.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use logmerge_format::{FieldSince, StoreId, VariantSince};
use serde::{Deserialize, Serialize};

/// A rollback raises the epoch of the cluster map by at least this much, and nothing else does.
pub const MIN_ROLLBACK_EPOCH_INCREMENT: u64 = 1 << 38;

/// The bits of a Raft term above this many are its generation.
pub const GENERATION_SHIFT: u32 = 32;

/// Identifies a Raft entry. A later entry of one log has a greater position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RaftPosition {
    pub term: u64,
    pub index: u64,
}

/// The latest committed entry that a store has heard of, or the first entry of a rollback that it has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WitnessRecord {
    pub position: RaftPosition,
    /// Distinguishes generations with one number, which two copies of the servers' disks can form. Zero if unknown.
    pub generation_nonce: u64,
    /// When the record was made, by the clock of the server that made it.
    pub time: SystemTime,
    /// The number of stores in the cluster map at that time.
    pub store_count: u32,
}

impl WitnessRecord {
    /// Ignores a `position` of another generation, to which `generation_nonce` does not apply.
    pub fn advance_position(&mut self, position: RaftPosition) {
        if position.term >> GENERATION_SHIFT == self.position.term >> GENERATION_SHIFT {
            self.position = self.position.max(position);
        }
    }
}

/// The witnesses of the current set, or of the old and the new set of a change. Empty before version 6.
pub type WitnessLists = Vec<Vec<StoreId>>;

/// The witnesses that a leader has named with a store's record. A rollback's record names none, and leaves these in place.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecordedWitnesses {
    /// That record's. `lists` are those of this entry, or later ones.
    pub position: RaftPosition,
    pub lists: WitnessLists,
}

impl RecordedWitnesses {
    /// Returns the witnesses that are not among `answers`, of each of the latest lists in which those are the majority.
    ///
    /// If there are none and `answers` are of over half of the stores, the others cannot record a commit. Nor has the leader changed the
    /// witnesses since, because a quorum of the old ones records each change first.
    pub fn list_missing_witnesses(answers: &[(StoreId, &Self)]) -> Vec<StoreId> {
        let latest =
            answers.iter().map(|(_, witnesses)| witnesses).max_by_key(|witnesses| witnesses.position);
        let mut missing_ids = BTreeSet::new();
        for list in latest.into_iter().flat_map(|witnesses| &witnesses.lists) {
            let is_missing = |id: &&StoreId| answers.iter().all(|(store_id, _)| store_id != *id);
            if list.iter().filter(is_missing).count() > list.len() / 2 {
                missing_ids.extend(list.iter().filter(is_missing));
            }
        }
        missing_ids.into_iter().collect()
    }
}

/// A generation that was verified or began with a rollback, and so may have issued ids.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServedGeneration {
    pub generation: u32,
    pub nonce: u64,
    /// The last entry of the previous served generation, whose ids this one continues. `None` for a rollback.
    pub base_position: Option<RaftPosition>,
}

/// A request of [`Service::Witness`](crate::Service::Witness).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WitnessRequest {
    GetReport,
    /// From a leader whose log accounts for `expected`. Replaces that record, or an earlier one of the same generation.
    ReplaceRecord {
        expected: Option<WitnessRecord>,
        record: WitnessRecord,
        #[serde(with = "FieldSince::<6>")]
        witness_lists: WitnessLists,
    },
    /// From the leader of a verified generation, whose log accounts for `expected`. If the store has that record, it accepts
    /// the writes of the generation of `record` from now on, unless it has diverged from `generations`.
    AcceptGeneration {
        expected: Option<WitnessRecord>,
        record: WitnessRecord,
        generations: Vec<ServedGeneration>,
        #[serde(with = "FieldSince::<6>")]
        witness_lists: WitnessLists,
    },
    /// From the coordinator of a confirmed rollback. Replaces a record of an earlier term, unless the store has a leader.
    AcceptRollback {
        record: WitnessRecord,
        generations: Vec<ServedGeneration>,
    },
}

/// A store's durable record after a [`WitnessRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessReport {
    pub store_id: StoreId,
    pub record: Option<WitnessRecord>,
    /// Of the generation whose writes the store accepts, or zero.
    pub accepted_nonce: u64,
    /// The time since a leader with a quorum last answered this process.
    pub leader_silence: Option<Duration>,
    #[serde(with = "FieldSince::<6>")]
    pub witnesses: RecordedWitnesses,
}

impl WitnessReport {
    pub fn has_leader(&self, lease: Duration) -> bool {
        self.leader_silence.is_some_and(|silence| silence < lease / 2)
    }
}

/// The consequences of continuing from the most recent log of the servers that answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveryAssessment {
    /// The server with that log.
    pub server_index: u32,
    pub last_position: RaftPosition,
    /// The servers that answer, and whose data directory is neither empty nor of an earlier generation.
    pub disk_count: u32,
    /// A committed entry that the log lacks.
    pub missing_entry: Option<WitnessRecord>,
    /// `Some` if commits may be lost. The recovery is then a rollback, and needs this code.
    pub confirmation_code: Option<u32>,
    pub refusal: Option<RecoveryRefusal>,
}

/// No confirmation overrides these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum RecoveryRefusal {
    #[error(
        "the other servers are still serving, since a store reaches their leader. Repair the network, or stop them \
         (store_id={store_id})"
    )]
    ServingLeader { store_id: StoreId },
    #[error(
        "too few stores answer to check the remaining log. Start the stores, on an empty data directory if a disk is \
         lost; restart the servers if their cluster.toml lacked a store's address (answer_count={answer_count}, \
         required_count={required_count})"
    )]
    TooFewStores { answer_count: usize, required_count: usize },
    #[error(
        "a store has missed a restore of the other disks, so its blocks have the ids of newer ones. Stop it, move its \
         data directory aside, start it on an empty one, and restart every server (store_id={})",
        store_id.map_or("unknown".to_owned(), |id| id.to_string())
    )]
    DivergedStore {
        /// `None` if that store no longer answers, or has been emptied.
        store_id: Option<StoreId>,
    },
    #[error(
        "most witnesses do not answer, so other servers may still commit with them. Start those stores, on an empty data \
         directory if a disk is lost, or repair the network (store_ids={:?})",
        Vec::from_iter(.0.iter().map(|store_id| store_id.0))
    )]
    #[serde(with = "VariantSince::<6>")]
    TooFewWitnesses(Vec<StoreId>),
}
