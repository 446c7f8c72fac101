//! Replicated state machine with a restart rule that tolerates old disks.
//!
//! A [`Replica`] runs on every server. The leader's replica hands out a [`Leadership`], through which commands
//! are proposed. [`restart_rule`] explains how a server returns after a restart. A [`FollowedState`] is derived from
//! the applied state of a replica, on a process that has no log.

mod applied_state;
mod applier;
mod followed_state;
mod formation;
mod generations;
mod incarnation;
mod leader;
mod leadership;
mod log_gaps;
mod network;
mod peer_service;
mod recovery;
mod replica;
pub mod restart_rule;
mod state_lock;
mod storage;
mod task_scope;
mod timeouts;
mod types;
mod upgrade;
mod version_change;

pub use applied_state::{AppliedEntry, StateReader};
pub use followed_state::FollowedState;
pub use leadership::{Leadership, ServerHealth};
pub use log_gaps::LogGaps;
use logmerge_format::Version;
pub use replica::Replica;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use upgrade::ReplayRules;

/// See [`StateMachine::plan_deferred_change`].
pub type DeferredChange<S> = Box<dyn FnOnce(&mut S)>;

/// The replicated state. `clone` must be cheap, since a checkpoint clones the state under its lock.
pub trait StateMachine: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The state as a checkpoint of format version 1 stores it.
    type Version1: DeserializeOwned + Into<Self>;
    /// Likewise for format versions 2 and 3.
    type Version2: DeserializeOwned + Into<Self>;
    type Version3: DeserializeOwned + Into<Self>;
    /// Logs of every format version are replayed as this type, so a stored command keeps its encoding and its effect.
    type Command: Serialize + DeserializeOwned + Send + 'static;
    type Output: Send + 'static;

    /// Applies a committed command. It must be deterministic. `log_index` starts at 1 and grows by one with
    /// each command.
    fn apply(&mut self, log_index: u64, command: Self::Command) -> Self::Output;

    /// Does work that commands have deferred, while the state can be read and their outputs are on their way. It must be
    /// deterministic. Between two Raft entries, a replica applies its results until there is none.
    fn plan_deferred_change(&self) -> Option<DeferredChange<Self>> {
        None
    }

    /// Applied like a command, in place of any committed ones that a rollback lost. Other nodes
    /// may have seen their outputs. `id_floor` exceeds that of every earlier rollback, lost ones included, by at least 2^40.
    fn apply_rollback(&mut self, _id_floor: u64) {}

    /// The version at which commands and checkpoints are encoded.
    fn get_version(&self) -> Version {
        Version::FIRST_GATED
    }

    /// Returns that version from the first bytes of the encoding of `Self`, which a later build may have written.
    fn decode_version(_bytes: &[u8]) -> Version {
        Version::FIRST_GATED
    }

    /// Applied between two terms. See [`Leadership::raise_version`].
    fn raise_version(&mut self, _version: Version) {}

    /// Called before the replay of a log of an earlier format version.
    fn set_replay_rules(&mut self, _rules: ReplayRules) {}

    /// Called after that replay, unless format version 3 is known to have been the first to serve.
    fn mark_version_2_origin(&mut self) {}

    /// Returns the evidence that this state differs from the majority's. The replica then stops, and delivers no more outputs.
    fn get_divergence(&self) -> Option<&str> {
        None
    }
}

/// The term of a [`Leadership`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this server is not the leader")]
pub struct NotLeader;

/// A refused data directory or recovery, or an error that stopped the replica.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ReplicaError {
    message: String,
    is_refusal: bool,
}

impl ReplicaError {
    fn new(operation: &str, cause: impl std::fmt::Display) -> Self {
        Self { message: format!("{operation} failed: {cause}"), is_refusal: false }
    }

    /// For an error in checking or loading the data directory.
    fn from_load_error(operation: &str, error: std::io::Error) -> Self {
        use std::io::ErrorKind::{InvalidData, Other};
        Self { is_refusal: matches!(error.kind(), InvalidData | Other), ..Self::new(operation, error) }
    }

    /// Whether the data directory is not valid for this server, so that a restart would fail too.
    pub fn is_refusal(&self) -> bool {
        self.is_refusal
    }
}
