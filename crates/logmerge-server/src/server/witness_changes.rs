//! Replaces the witnesses that fail, by the rule of [`WitnessSet`]. A change copies no data, so a needless one is cheap.
//!
//! A set whose quorums need stores that the cluster has given up could never change by that rule. It is replaced in one command.
//! A log that lacks that command then passes its verification if those stores return, and none with a later record answers.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{RaftPosition, StoreMembership};
use logmerge_state::{ClusterState, WitnessSet};

use super::{Leader, Witnesses};

/// A witness is replaced if it has not recorded a position within one such interval: 500 ms by default.
const CHECKS_PER_LEASE: u32 = 20;

type Positions = BTreeMap<StoreId, RaftPosition>;

fn can_record(sets: &[WitnessSet], positions: &Positions) -> bool {
    sets.iter().all(|set| set.find_recorded_position(positions).is_some())
}

impl Leader {
    pub(super) async fn replace_failed_witnesses(&self, witnesses: &Witnesses) -> Result<(), NotLeader> {
        loop {
            let mut sets = witnesses.list_sets();
            let is_joint = sets.len() > 1;
            tokio::select! {
                biased;
                result = witnesses.wait_until_recorded(), if is_joint => {
                    result?;
                    sets.remove(0);
                }
                next_sets = self.wait_for_next_sets(witnesses, &sets) => {
                    let [old, new] = [&sets, &next_sets].map(|sets| Vec::from_iter(sets.iter().map(|set| &set.witnesses)));
                    tracing::info!(?old, ?new, "changing the witnesses");
                    sets = next_sets;
                }
            }
            witnesses.replace_sets(sets).await?;
        }
    }

    /// Returns the two sets of a joint change, or the one that replaces `sets` because they have lost their quorums for good.
    async fn wait_for_next_sets(&self, witnesses: &Witnesses, sets: &[WitnessSet]) -> Vec<WitnessSet> {
        let last_set = sets.last().expect("the state has a witness set");
        loop {
            let due_position = witnesses.get_required_position();
            tokio::time::sleep(self.lease() / CHECKS_PER_LEASE).await;
            let state = self.leadership.read_async(ClusterState::clone_without_log_index).await;
            let mut positions = self.list_writable_stores(witnesses);
            let new_set = self.plan_next_set(&state, witnesses, last_set, due_position);
            // A joint change that cannot finish would make a restart wait for the witnesses of both sets.
            if can_record(sets, &positions) {
                let is_unchanged = new_set.stores == last_set.stores
                    && new_set.witnesses.iter().all(|store_id| last_set.witnesses.contains(store_id));
                if sets.len() == 1 && !(is_unchanged && state.has_chosen_witnesses()) {
                    return vec![last_set.clone(), new_set];
                }
            } else if new_set.find_recorded_position(&positions).is_some() {
                let store_ids = sets.iter().flat_map(|set| set.witnesses.iter().chain(&set.stores)).copied();
                let lost_store_ids = store_ids.filter(|&store_id| {
                    state.get_store_membership(store_id) != Some(StoreMembership::Active)
                        && self.get_store_silence(store_id) >= self.lease()
                });
                positions.extend(lost_store_ids.map(|store_id| (store_id, RaftPosition::default())));
                if can_record(sets, &positions) {
                    return vec![new_set];
                }
            }
        }
    }

    fn list_writable_stores(&self, witnesses: &Witnesses) -> Positions {
        let positions = witnesses.list_positions();
        (self.store_health.lock().iter())
            .filter(|(_, health)| health.is_reachable() && !health.may_delay_writes())
            .filter_map(|(store_id, _)| Some((*store_id, *positions.get(store_id)?)))
            .collect()
    }

    /// Keeps the witnesses of `current_set` that have recorded `due_position`.
    fn plan_next_set(
        &self,
        state: &ClusterState,
        witnesses: &Witnesses,
        current_set: &WitnessSet,
        due_position: RaftPosition,
    ) -> WitnessSet {
        let positions = witnesses.list_positions();
        let is_active = |store_id| state.get_store_membership(store_id) == Some(StoreMembership::Active);
        let (mut candidates, failed_witnesses): (Vec<StoreId>, Vec<_>) =
            current_set.witnesses.iter().partition(|&&store_id| {
                is_active(store_id)
                    && positions.get(&store_id).copied().unwrap_or_default() >= due_position
                    && self.get_store_silence(store_id) < self.lease() / 4
            });
        let mut spare_stores = Vec::from_iter(self.list_writable_stores(witnesses));
        spare_stores.retain(|(store_id, position)| {
            is_active(*store_id)
                && *position > RaftPosition::default()
                && !current_set.witnesses.contains(store_id)
        });
        // A store whose disk hangs has an old record.
        spare_stores.sort_by_key(|(_, position)| std::cmp::Reverse(*position));
        candidates.extend(spare_stores.into_iter().map(|(store_id, _)| store_id));
        state.plan_witness_set(&candidates, &failed_witnesses)
    }
}
