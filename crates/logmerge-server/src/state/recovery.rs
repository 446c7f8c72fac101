//! Continues from a state whose successors a rollback has lost.
//!
//! Stores, clients and workers may have seen the lost states. So every registration and merge attempt ends, and each
//! counter whose values outlive those moves to the **id floor**, above any value that it can have reached (I6). Tree
//! ids and transaction numbers have no meaning outside a registration, and no item with a lost sequence is read again.
//!
//! The floor is the time in microseconds, which only inode numbers can keep up with. A fixed increment would repeat ids if
//! the lost states included a recovery of their own.

use logmerge_format::ClientId;

use super::ClusterState;
use crate::merge::{self, MergeCommand};

/// The floor rises by this much if the clock is not ahead of it: 13 days.
const FALLBACK_FLOOR_INCREMENT: u64 = 1 << 40;

impl ClusterState {
    /// In seconds since 1970.
    pub fn get_last_rollback_time(&self) -> Option<u64> {
        (self.id_floor > 0).then_some(self.id_floor / 1_000_000)
    }

    pub(super) fn invalidate_lost_states(&mut self, wall_time_nanos: u64) {
        let wall_time_micros = wall_time_nanos / 1000;
        let id_floor = if wall_time_micros > self.id_floor.max(FALLBACK_FLOOR_INCREMENT) {
            wall_time_micros
        } else {
            self.id_floor + FALLBACK_FLOOR_INCREMENT
        };
        let previous_floor = std::mem::replace(&mut self.id_floor, id_floor);

        let client_ids: Vec<ClientId> = self.get_clients().map(|(client_id, _)| client_id).collect();
        for client_id in client_ids {
            self.fence_client(client_id);
        }
        merge::apply_command(self, MergeCommand::CloseAllAttempts);
        self.clients.skip_ids(previous_floor, id_floor);
        self.shard_servers.remove_all_servers(id_floor);
        self.round.skip_ids(id_floor);
        self.ledger.skip_ids(id_floor);
        std::sync::Arc::make_mut(&mut self.placement).supersede_lost_maps(id_floor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_recovery_reuses_no_inode_group_after_many_registrations() {
        const MINUTE_NANOS: u64 = 60_000_000_000;
        let mut state = ClusterState::with_stores(&[1 << 30; 3]);
        let allocate_groups = |state: &mut ClusterState, group_count| {
            (0..group_count).map(|_| state.clients.allocate_inode_group()).max()
        };
        state.invalidate_lost_states(30_000_000 * MINUTE_NANOS);
        allocate_groups(&mut state, 10_000);
        let last_lost_group = allocate_groups(&mut state.clone(), 1000);
        state.invalidate_lost_states(30_000_010 * MINUTE_NANOS);
        assert!(allocate_groups(&mut state, 1) > last_lost_group);
    }
}
