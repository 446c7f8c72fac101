//! The replicated state as format version 2 stored it. The rules of `version_1.rs` apply.

use std::sync::Arc;

use logmerge_format::NodeRef;
use logmerge_rpc::messages::ShardMap;
use serde::Deserialize;

use super::Ledger;
use super::clients::Clients;
use super::log_index::LogIndex;
use super::placement::Placement;
use super::shard_servers::ShardServers;
use super::trees::LogTrees;
use crate::round::RoundState;

#[derive(Deserialize)]
pub struct ClusterState {
    applied_index: u64,
    id_floor: u64,
    placement: Arc<Placement>,
    clients: Clients,
    trees: LogTrees,
    log_index: LogIndex,
    is_merge_paused: bool,
    ledger: Ledger,
    main_root: Option<NodeRef>,
    round: RoundState,
    shard_map: Arc<ShardMap>,
    shard_servers: ShardServers,
}

impl From<ClusterState> for super::ClusterState {
    fn from(state: ClusterState) -> Self {
        Self {
            needs_discard_fence: state.round.count_discarded_nodes() > 0,
            applied_index: state.applied_index,
            id_floor: state.id_floor,
            placement: state.placement,
            clients: state.clients,
            trees: state.trees,
            log_index: state.log_index.into(),
            is_merge_paused: state.is_merge_paused,
            ledger: state.ledger,
            main_root: state.main_root,
            round: state.round,
            shard_map: state.shard_map,
            shard_servers: state.shard_servers,
            ..Self::default()
        }
    }
}
