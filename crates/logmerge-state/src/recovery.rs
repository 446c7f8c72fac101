//! Continues from a state whose successors a rollback has lost.
//!
//! Stores, clients and workers may have seen the lost states. So every registration and merge attempt ends, and each
//! counter whose values outlive those moves to the **id floor**, above any value that it can have reached (I6). Tree
//! ids and transaction numbers have no meaning outside a registration, and no item with a lost sequence is read again.
//!
//! The floor derives from the rollback's generation, which the stores keep above that of any lost rollback.

use logmerge_format::ClientId;

use super::ClusterState;
use crate::round::{self, MergeCommand};

/// The floor rises by this much if the requested one is not above it, as in a log of an earlier format version.
const FALLBACK_FLOOR_INCREMENT: u64 = 1 << 40;

impl ClusterState {
    /// In seconds since 1970. Right only for a rollback of an earlier format version, whose floor was its time.
    pub fn get_last_rollback_time(&self) -> Option<u64> {
        (self.id_floor > 0).then_some(self.id_floor / 1_000_000)
    }

    /// Yields the clients from before a rollback whose intent logs have yet to be sealed. No session may open until they are fenced.
    pub fn iterate_rolled_back_clients(&self) -> impl Iterator<Item = ClientId> {
        self.get_clients()
            .map(|(client_id, _)| client_id)
            .take_while(|client_id| client_id.0 <= self.id_floor)
    }

    pub(super) fn invalidate_lost_states(&mut self, requested_floor: u64) {
        let id_floor = if requested_floor > self.id_floor.max(FALLBACK_FLOOR_INCREMENT) {
            requested_floor
        } else {
            self.id_floor + FALLBACK_FLOOR_INCREMENT
        };
        let previous_floor = std::mem::replace(&mut self.id_floor, id_floor);

        self.evict_all_clients();
        // The lost states may have recorded further grants.
        self.lock_history = Default::default();
        let client_ids: Vec<ClientId> = self.get_clients().map(|(client_id, _)| client_id).collect();
        for client_id in client_ids {
            if self.get_intent_log(client_id).segments.is_empty() {
                self.fence_client(client_id);
            }
        }
        round::apply_command(self, MergeCommand::CloseAllAttempts);
        self.clients.skip_ids(previous_floor, id_floor);
        self.shard_servers.remove_all_servers(id_floor);
        self.round.skip_ids(id_floor);
        self.ledger.skip_ids(id_floor);
        // The lost states may have removed most of their stores.
        self.witness_sets.clear();
        std::sync::Arc::make_mut(&mut self.placement).supersede_lost_maps(id_floor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_recovery_reuses_no_inode_group_after_many_registrations() {
        const MINUTE_MICROS: u64 = 60_000_000;
        let mut state = ClusterState::with_stores(&[1 << 30; 3]);
        let allocate_groups = |state: &mut ClusterState, group_count| {
            (0..group_count).map(|_| state.clients.allocate_inode_group()).max()
        };
        state.invalidate_lost_states(30_000_000 * MINUTE_MICROS);
        allocate_groups(&mut state, 10_000);
        let last_lost_group = allocate_groups(&mut state.clone(), 1000);
        state.invalidate_lost_states(30_000_010 * MINUTE_MICROS);
        assert!(allocate_groups(&mut state, 1) > last_lost_group);
    }
}
