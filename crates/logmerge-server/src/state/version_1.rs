//! The replicated types as format version 1 stored them, and their conversions.
//!
//! The encoding has no field tags. Before a type that is reachable from here or from a version 1 command changes, its
//! old definition is copied here. A command whose fields or effect change gets a new variant at the end of its enum.
//! The old variant stays, with its old effect, because a restarted server replays its log.

use logmerge_format::NodeRef;
use serde::Deserialize;

use super::Ledger;
use super::clients::Clients;
use super::log_index::LogIndex;
use super::placement::Placement;
use super::trees::LogTrees;
use crate::merge::RoundState;

#[derive(Deserialize)]
pub struct ClusterState {
    applied_index: u64,
    id_floor: u64,
    placement: Placement,
    clients: Clients,
    trees: LogTrees,
    log_index: LogIndex,
    is_merge_paused: bool,
    ledger: Ledger,
    main_root: Option<NodeRef>,
    round: RoundState,
}

impl From<ClusterState> for super::ClusterState {
    fn from(state: ClusterState) -> Self {
        Self {
            applied_index: state.applied_index,
            id_floor: state.id_floor,
            placement: state.placement.into(),
            clients: state.clients,
            trees: state.trees,
            log_index: state.log_index,
            is_merge_paused: state.is_merge_paused,
            ledger: state.ledger,
            main_root: state.main_root,
            round: state.round,
            shard_servers: Default::default(),
        }
    }
}
