//! Checks that each shard server has every row of its shards, whenever a voter has applied the same commands.

use std::collections::BTreeMap;

use logmerge_testkit::{HostState, NodeId, TestCluster};
use tokio::time::sleep;

use crate::LEASE;

/// Panics on a difference.
pub async fn compare_states_forever(cluster: &TestCluster) -> ! {
    let mut compared_indexes = BTreeMap::new();
    loop {
        sleep(LEASE / 100).await;
        for node in cluster.list_nodes() {
            let Some(actual) = cluster.find_shard_server_state(node) else { continue };
            if compared_indexes.get(&node) == Some(&actual.applied_index()) {
                continue;
            }
            let voters = cluster.list_nodes().into_iter();
            let voters =
                voters.filter(|voter| matches!(voter, NodeId::Server(_)) && cluster.is_running(*voter));
            let mut states = voters.map(|voter| cluster.get_server_state(voter));
            if let Some(expected) = states.find(|state| actual.is_comparable(state)) {
                compared_indexes.insert(node, actual.applied_index());
                assert_eq!(
                    actual.find_difference(&expected),
                    None,
                    "a shard server's state is wrong (node={node:?})"
                );
            }
        }
    }
}
