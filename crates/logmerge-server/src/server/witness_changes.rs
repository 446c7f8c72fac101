//! Replaces the witnesses that fail, by the rule of [`WitnessSet`]. A change copies no data, so a needless one is cheap.

use std::collections::BTreeMap;

use logmerge_format::StoreId;
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{RaftPosition, StoreMembership};
use logmerge_state::{ClusterState, WitnessSet};

use super::{Leader, Witnesses};

/// A witness is replaced if it has not recorded a position within one such interval: 500 ms by default.
const CHECKS_PER_LEASE: u32 = 20;

impl Leader {
    pub(super) async fn replace_failed_witnesses(&self, witnesses: &Witnesses) -> Result<(), NotLeader> {
        loop {
            let due_position = witnesses.get_required_position();
            tokio::time::sleep(self.lease() / CHECKS_PER_LEASE).await;
            let mut sets = witnesses.list_sets();
            if let [current_set] = &sets[..] {
                let state = self.leadership.read_async(ClusterState::clone_without_log_index).await;
                let Some(new_set) = self.plan_next_set(&state, witnesses, current_set, due_position) else {
                    continue;
                };
                tracing::info!(old = ?current_set.witnesses, new = ?new_set.witnesses, "changing the witnesses");
                sets.push(new_set);
                witnesses.replace_sets(sets.clone()).await?;
            }
            witnesses.wait_until_recorded().await?;
            witnesses.replace_sets(sets.split_off(1)).await?;
        }
    }

    /// Returns `None` if `current_set` is to stay.
    fn plan_next_set(
        &self,
        state: &ClusterState,
        witnesses: &Witnesses,
        current_set: &WitnessSet,
        due_position: RaftPosition,
    ) -> Option<WitnessSet> {
        let positions = witnesses.list_positions();
        let is_active = |store_id| state.get_store_membership(store_id) == Some(StoreMembership::Active);
        let (mut candidates, failed_witnesses): (Vec<StoreId>, Vec<_>) =
            current_set.witnesses.iter().partition(|&&store_id| {
                is_active(store_id)
                    && positions.get(&store_id).copied().unwrap_or_default() >= due_position
                    && self.get_store_silence(store_id) < self.lease() / 4
            });
        let writable_stores: BTreeMap<_, _> = (self.store_health.lock().iter())
            .filter(|(_, health)| health.is_reachable() && !health.may_delay_writes())
            .filter_map(|(store_id, _)| Some((*store_id, *positions.get(store_id)?)))
            .collect();
        // A change that cannot finish would make a restart wait for the witnesses of both sets.
        current_set.find_recorded_position(&writable_stores)?;
        let mut spare_stores = Vec::from_iter(writable_stores);
        spare_stores.retain(|(store_id, position)| {
            is_active(*store_id)
                && *position > RaftPosition::default()
                && !current_set.witnesses.contains(store_id)
        });
        // A store whose disk hangs has an old record.
        spare_stores.sort_by_key(|(_, position)| std::cmp::Reverse(*position));
        candidates.extend(spare_stores.into_iter().map(|(store_id, _)| store_id));
        let new_set = state.plan_witness_set(&candidates, &failed_witnesses);
        let is_unchanged = new_set.stores == current_set.stores
            && new_set.witnesses.iter().all(|store_id| current_set.witnesses.contains(store_id));
        (!is_unchanged || !state.has_chosen_witnesses()).then_some(new_set)
    }
}
