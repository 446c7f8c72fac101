//! The cluster status, which `logmerge status --json` prints. Bytes count one replica.

use logmerge_format::StoreId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Every server and store is up and has caught up.
    pub healthy: bool,
    /// A server index.
    pub leader: Option<u32>,
    /// The number of registered clients.
    pub clients: u64,
    pub backlog: BacklogStatus,
    pub main_tree: MainTreeStatus,
    pub space: SpaceStatus,
    pub merge: MergeStatus,
    /// Commits applied since `format`.
    pub commit_count: u64,
    /// Credit requests that this leader delayed or refused because of the backlog.
    pub throttled_count: u64,
    pub ledger_version: u64,
    pub servers: Vec<ServerStatus>,
    pub stores: Vec<StoreStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BacklogStatus {
    /// Finalized and unmerged trees.
    pub trees: u64,
    pub bytes: u64,
    pub active_trees: u64,
    pub active_bytes: u64,
    pub index_bytes: u64,
    /// Age of the oldest unmerged commit.
    pub oldest_commit_seconds: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MainTreeStatus {
    pub items: u64,
    pub bytes: u64,
    pub height: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpaceStatus {
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    /// Capacity less the used bytes and the reserves.
    pub available_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MergeStatus {
    pub paused: bool,
    pub last_cut_number: u64,
    /// Every cut up to this number is merged and retired.
    pub retired_cut_number: u64,
    pub progress: MergeProgress,
}

/// The current round, and totals since `format` of the attempts whose results were used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MergeProgress {
    pub round: Option<RoundProgress>,
    pub retired_rounds: u64,
    pub tasks: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundProgress {
    /// The round merges every cut up to this number.
    pub cut_number: u64,
    pub planned_tasks: u64,
    pub spliced_tasks: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub index: u32,
    pub address: String,
    pub up: bool,
    pub caught_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreStatus {
    pub index: StoreId,
    pub address: String,
    pub up: bool,
    pub caught_up: bool,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    pub reconciled_version: u64,
    /// Live blocks that neither this store nor any other replica has intact.
    pub lost_blocks: u64,
}
