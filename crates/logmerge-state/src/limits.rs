//! The limits that decide the outcomes of commands.
//!
//! They are replicated state, which the leader sets with [`Command::SetLimits`](crate::Command::SetLimits). So a replay
//! applies each command under the limits of its first application, whatever the replaying build's policy is.
//!
//! Format versions 1 to 3 logged no limits. The values and formulas in this file are those of their builds, and must not change.

use serde::{Deserialize, Serialize};

use crate::placement::Placement;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub cut_limit: CutLimit,
    pub max_clients: u32,
    /// A longer name is truncated.
    pub max_client_name_bytes: u32,
    /// The fenced clients whose last applied transaction is remembered.
    pub max_fenced_clients: u32,
    /// Of one client. At least 2.
    pub max_open_batches: u32,
    pub max_commit_inodes: u64,
    pub max_shard_servers: u32,
    /// Of a shard server.
    pub max_address_bytes: u32,
}

impl Limits {
    pub(crate) fn truncate_client_name<'a>(&self, name: &'a str) -> &'a str {
        &name[..name.floor_char_boundary(self.max_client_name_bytes as usize)]
    }
}

impl Default for Limits {
    /// The limits of format version 3.
    fn default() -> Self {
        Self {
            cut_limit: CutLimit::Version3,
            max_clients: 1 << 16,
            max_client_name_bytes: 256,
            max_fenced_clients: 1 << 16,
            max_open_batches: 64,
            max_commit_inodes: 1 << 24,
            max_shard_servers: 256,
            max_address_bytes: 259,
        }
    }
}

/// The most stored bytes of one cut's trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutLimit {
    /// The function of the capacity that format versions 1 and 2 used.
    Version2,
    Version3,
    Bytes(u64),
}

impl CutLimit {
    pub(crate) fn compute_bytes(self, placement: &Placement) -> u64 {
        const VERSION_3_IMBALANCE_MARGIN_PERCENT: u64 = 10;
        if let Self::Bytes(limit_bytes) = self {
            return limit_bytes;
        }
        let capacity_bytes = placement.compute_capacity_bytes(|_| VERSION_3_IMBALANCE_MARGIN_PERCENT);
        let max_reserve_bytes = if self == Self::Version3 { capacity_bytes / 2 } else { u64::MAX };
        (capacity_bytes / 100 * 8).max(16 << 20).min(max_reserve_bytes) / 4
    }
}
