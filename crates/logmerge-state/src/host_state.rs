//! What a server needs of the replicated state to host lock shards. A voter has all of the state, and a shard server
//! [only this part](crate::ShardServerState).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use logmerge_format::{ClientId, HybridTime, KeyRange, Sequence};
use logmerge_rpc::messages::{ShardMap, View};

use crate::{ClusterState, ShardServers};

pub trait HostState {
    fn applied_index(&self) -> u64;

    fn shard_map(&self) -> &Arc<ShardMap>;

    fn shard_servers(&self) -> &ShardServers;

    /// Returns the last client id and the number of registered clients. The pair changes with each registration and fence.
    fn get_registration_version(&self) -> (ClientId, usize);

    fn list_client_ids(&self) -> BTreeSet<ClientId>;

    /// Returns numbers of the client's records that have all applied, up to the last that has. `None` unless it is registered.
    fn find_applied_transactions(&self, client_id: ClientId) -> Option<RangeInclusive<u64>>;

    /// Returns the highest sequence and the latest time of all commits.
    fn get_commit_bounds(&self) -> (Sequence, HybridTime);

    /// Like [`ClusterState::build_view`]. Returns `None` if the server may lack rows of `ranges`.
    fn try_build_view(&self, ranges: &[KeyRange], max_name_count: usize) -> Option<View>;
}

impl HostState for ClusterState {
    fn applied_index(&self) -> u64 {
        self.applied_index
    }

    fn shard_map(&self) -> &Arc<ShardMap> {
        &self.shard_map
    }

    fn shard_servers(&self) -> &ShardServers {
        &self.shard_servers
    }

    fn get_registration_version(&self) -> (ClientId, usize) {
        (self.last_client_id(), self.get_clients().len())
    }

    fn list_client_ids(&self) -> BTreeSet<ClientId> {
        self.get_clients().map(|(client_id, _)| client_id).collect()
    }

    fn find_applied_transactions(&self, client_id: ClientId) -> Option<RangeInclusive<u64>> {
        self.clients.find_applied_transactions(client_id)
    }

    fn get_commit_bounds(&self) -> (Sequence, HybridTime) {
        (self.max_sequence(), self.max_time())
    }

    fn try_build_view(&self, ranges: &[KeyRange], max_name_count: usize) -> Option<View> {
        Some(self.build_view(ranges, max_name_count))
    }
}

/// The registered clients and the shard map of one state.
pub struct Registrations {
    pub applied_index: u64,
    pub shard_map: Arc<ShardMap>,
    pub client_ids: BTreeSet<ClientId>,
    last_client_id: ClientId,
}

impl Registrations {
    pub fn from_state(state: &dyn HostState) -> Self {
        Self {
            applied_index: state.applied_index(),
            shard_map: state.shard_map().clone(),
            client_ids: state.list_client_ids(),
            last_client_id: state.get_registration_version().0,
        }
    }

    /// False for a client that registers after this state.
    pub fn is_fenced(&self, client_id: ClientId) -> bool {
        (ClientId(1)..=self.last_client_id).contains(&client_id) && !self.client_ids.contains(&client_id)
    }
}
