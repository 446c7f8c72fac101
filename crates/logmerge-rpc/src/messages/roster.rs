//! The servers that can hold lock shards, and the leader's probes of them.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A voter's index, or the id of one registration of a shard server. The latter is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ServerId(pub u64);

impl ServerId {
    pub const FIRST_SHARD_SERVER: Self = Self(1000);

    pub fn for_voter(server_index: u32) -> Self {
        Self(server_index.into())
    }

    pub fn voter_index(self) -> Option<u32> {
        (self < Self::FIRST_SHARD_SERVER).then_some(self.0 as u32)
    }

    /// Each node reaches a voter at the address in its own configuration, and a shard server at `reported_address`.
    pub fn get_address<'a>(self, reported_address: &'a str, voter_addresses: &'a [String]) -> &'a str {
        let voter_address = self.voter_index().and_then(|index| voter_addresses.get(index as usize));
        voter_address.map_or(reported_address, String::as_str)
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A voter or a shard server, as the leader's probes show it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerCondition {
    #[default]
    Ready,
    /// It is catching up, or its answers or its applied state are far later than those of the others.
    Slow,
    /// It exits when it has no lock shard.
    Draining,
    Down,
    /// Only in the status: the server is ready, but has lost its lock shards because clients could not reach it.
    Unreachable,
}

/// The work of one server's lock shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub shards: u64,
    pub clients: u64,
    pub lock_ranges: u64,
    /// Client messages since the process started.
    pub messages: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerProbe {
    /// Any other server rejects the probe.
    pub server_id: ServerId,
    pub leader_index: u32,
    pub term: u64,
    /// The answer waits, for at most `max_wait`, until the server has applied this index.
    pub applied_index: u64,
    pub max_wait: Duration,
    /// The voter from which a shard server gets its feed.
    pub feed_source_index: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerProbeAnswer {
    pub applied_index: u64,
    pub is_draining: bool,
    pub load: ShardLoad,
}
