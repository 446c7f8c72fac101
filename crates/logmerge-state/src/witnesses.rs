//! The stores that remember how far the log has got, and their quorums.
//!
//! A position is **recorded** at a majority of the witnesses, or else at half of all stores. A new generation **verifies**
//! its log with a majority of the witnesses and a majority of all stores. So each verification meets each record, and
//! no two stores can stop the commits of a cluster that has four.
//!
//! The set changes in two commands, as a Raft membership does. Between them the state has the old and the new set, and
//! both quorums of each apply. The leader proposes the second when the first is recorded. So a log that lacks the first
//! fails its verification, and every other log names the set that has recorded the entries after its end.
//!
//! No outcome depends on the quorums. They are generic for the model check in `logmerge-server/tests/witness_model.rs`.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::StoreId;
use logmerge_rpc::messages::REPLICA_COUNT;
use serde::{Deserialize, Serialize};

use crate::ClusterState;
use crate::placement::FailureDomains;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessSet {
    /// The leader sends these a record for each commit. The other stores ask for one periodically.
    pub witnesses: Vec<StoreId>,
    pub stores: BTreeSet<StoreId>,
}

/// A store without a record has the default position. It may have lost its disk, so it counts only if all have answered,
/// or if most have no record, as in a new cluster.
fn has_majority_answered<'a, Position: Default + PartialEq>(
    store_ids: impl ExactSizeIterator<Item = &'a StoreId>,
    answers: &BTreeMap<StoreId, Position>,
) -> bool {
    let store_count = store_ids.len();
    let (empty_answers, records): (Vec<&Position>, Vec<_>) = store_ids
        .filter_map(|store_id| answers.get(store_id))
        .partition(|position| **position == Position::default());
    empty_answers.len() + records.len() == store_count
        || empty_answers.len().max(records.len()) > store_count / 2
}

impl WitnessSet {
    /// Returns the latest position that a quorum in `positions` has reached.
    pub fn find_recorded_position<Position: Ord + Copy>(
        &self,
        positions: &BTreeMap<StoreId, Position>,
    ) -> Option<Position> {
        let find_position = |is_member: &dyn Fn(&StoreId) -> bool, quorum_size: usize| {
            let members = positions.iter().filter(|(store_id, _)| is_member(store_id));
            let mut positions = Vec::from_iter(members.map(|(_, position)| *position));
            positions.sort_unstable();
            positions.into_iter().rev().nth(quorum_size - 1)
        };
        // A record outlasts the loss of one disk.
        let half_count = self.stores.len().div_ceil(2).max(2);
        find_position(&|store_id| self.witnesses.contains(store_id), self.witnesses.len() / 2 + 1)
            .max(find_position(&|store_id| self.stores.contains(store_id), half_count))
    }

    /// Whether `answers` include a store of every quorum that may have recorded a position.
    pub fn can_verify_log<Position: Default + PartialEq>(
        &self,
        answers: &BTreeMap<StoreId, Position>,
    ) -> bool {
        has_majority_answered(self.witnesses.iter(), answers)
            && has_majority_answered(self.stores.iter(), answers)
    }
}

impl ClusterState {
    /// Returns the current set, or the old and the new set of a change. Until a leader has chosen one, and after a rollback,
    /// the witnesses are the stores of the first placement group, as in format version 3.
    pub fn list_witness_sets(&self) -> Vec<WitnessSet> {
        if !self.witness_sets.is_empty() {
            return self.witness_sets.clone();
        }
        let witnesses = self.cluster_map().groups.iter().take(1).flat_map(|group| group.stores.clone());
        vec![WitnessSet { witnesses: witnesses.collect(), stores: self.placement.list_stores_in_use() }]
    }

    pub fn has_chosen_witnesses(&self) -> bool {
        !self.witness_sets.is_empty()
    }

    /// Returns a set whose witnesses are spread over hosts and failure domains. It prefers the earlier of `candidates`, and
    /// uses `failed_witnesses` only if there are too few.
    pub fn plan_witness_set(&self, candidates: &[StoreId], failed_witnesses: &[StoreId]) -> WitnessSet {
        let domains = FailureDomains::new(&self.placement);
        let mut witnesses = Vec::new();
        for store_ids in [candidates, failed_witnesses] {
            while witnesses.len() < REPLICA_COUNT
                && let Some((store_id, _)) = domains.find_least_overlap(store_ids.iter().copied(), &witnesses)
            {
                witnesses.push(store_id);
            }
        }
        WitnessSet { witnesses, stores: self.placement.list_stores_in_use() }
    }

    pub(crate) fn set_witness_sets(&mut self, sets: Vec<WitnessSet>) -> Result<(), String> {
        if !(1..=2).contains(&sets.len()) || sets.iter().any(|set| set.witnesses.is_empty()) {
            return Err(format!("expected one or two sets, each with a witness (sets={sets:?})"));
        }
        let mut store_ids = sets.iter().flat_map(|set| set.witnesses.iter().chain(&set.stores));
        store_ids.try_for_each(|store_id| self.placement.get_store(*store_id).map(drop))?;
        self.witness_sets = sets;
        Ok(())
    }
}
