//! The types that openraft is instantiated with.

use std::collections::BTreeSet;
use std::{fmt, io};

use bytes::Bytes;
use logmerge_format::Version;
use logmerge_rpc::messages::{GENERATION_SHIFT, RaftPosition};
use openraft::{LogIdOptionExt, alias};
use serde::{Deserialize, Serialize};

use crate::applier::Applier;
use crate::task_scope::ScopedRuntime;

/// The Raft node id of one incarnation of a server. It is never used again after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RaftId {
    pub server_index: u32,
    pub nonce: u64,
}

impl fmt::Display for RaftId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.server_index, self.nonce)
    }
}

/// The commands of one Raft entry. A batch applies only in its `term` and directly after the command before
/// `first_command_index`, so a repeated or reordered batch has no effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommandBatch {
    /// [`crate::Leadership::term`].
    pub term: u64,
    pub first_command_index: u64,
    pub command_count: u64,
    pub encoded_commands: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum EntryData {
    Commands(CommandBatch),
    /// A `Rollback` whose id floor is its time in microseconds.
    RollbackVersion2 {
        wall_time_nanos: u64,
    },
    /// See [`crate::StateMachine::apply_rollback`].
    Rollback {
        wall_time_nanos: u64,
        id_floor: u64,
    },
    /// See [`crate::Leadership::record_verification`].
    Verification,
    /// See [`crate::version_change`].
    RaiseVersion(Version),
}

pub(crate) fn count_command_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(EntryData::Commands(batch)) => batch.encoded_commands.len(),
        _ => 0,
    }
}

pub(crate) fn estimate_memory_bytes(entry: &Entry) -> u64 {
    /// The memory that an entry takes beside its commands.
    const ENTRY_OVERHEAD_BYTES: u64 = 256;
    ENTRY_OVERHEAD_BYTES + count_command_bytes(entry) as u64
}

impl fmt::Display for EntryData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Commands(batch) => {
                write!(formatter, "{} commands from index {}", batch.command_count, batch.first_command_index)
            }
            Self::RollbackVersion2 { .. } | Self::Rollback { .. } => write!(formatter, "rollback"),
            Self::Verification => write!(formatter, "verification"),
            Self::RaiseVersion(version) => write!(formatter, "version {version}"),
        }
    }
}

openraft::declare_raft_types!(
    pub(crate) Types: D = EntryData, R = (), NodeId = RaftId, Node = (), AsyncRuntime = ScopedRuntime
);

pub(crate) type Raft<S> = openraft::Raft<Types, Applier<S>>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LeaderId = openraft::impls::leader_id_adv::LeaderId<u64, RaftId>;
pub(crate) type LogId = openraft::LogId<LeaderId>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type CheckpointMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type RaftMetrics = openraft::RaftMetrics<Types>;
pub(crate) type Report = crate::restart_rule::Report<RaftId, LogId>;

impl crate::restart_rule::LogPosition for LogId {
    fn generation(&self) -> u32 {
        to_position(Some(*self)).generation()
    }
}

impl crate::restart_rule::LogPosition for RaftPosition {
    fn generation(&self) -> u32 {
        (self.term >> GENERATION_SHIFT) as u32
    }
}

/// An empty log has the position of a formatted one.
pub(crate) fn to_position(log_id: Option<LogId>) -> RaftPosition {
    log_id.map_or_else(RaftPosition::default, |id| RaftPosition { term: id.leader_id.term, index: id.index })
}

/// Returns a corruption error unless the entry `log_id` can directly follow the entry `previous`.
pub(crate) fn check_successor(previous: Option<LogId>, log_id: LogId) -> io::Result<()> {
    if log_id.index == previous.next_index() && Some(log_id) > previous {
        return Ok(());
    }
    let [previous, next] = [previous, Some(log_id)].map(to_position);
    let message = format!("the Raft entries are not consecutive (previous={previous:?}, next={next:?})");
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

pub(crate) fn create_formation_log_id(generation: u32, coordinator: RaftId, index: u64) -> LogId {
    LogId::new(LeaderId { term: u64::from(generation) << GENERATION_SHIFT, node_id: coordinator }, index)
}

/// Returns the entry of a formation that replaces the membership by `voters`.
pub(crate) fn create_generation_entry(
    generation: u32,
    coordinator: RaftId,
    index: u64,
    voters: BTreeSet<RaftId>,
) -> Entry {
    let log_id = create_formation_log_id(generation, coordinator, index);
    Entry { log_id, payload: openraft::EntryPayload::Membership(voters.into()) }
}
