//! Replicated state machine with a restart rule that tolerates old disks.
#![allow(unused)]

use std::sync::Arc;

use logmerge_runtime::Disk;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The replicated state. `clone` must be cheap, since a snapshot clones the state under its lock.
pub trait StateMachine: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send + 'static;
    type Output: Send + 'static;

    /// Applies a committed command. It must be deterministic. `log_index` starts at 1 and grows by one with
    /// each command.
    fn apply(&mut self, log_index: u64, command: Self::Command) -> Self::Output;
}

/// The term of a [`Leadership`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this server is not the leader")]
pub struct NotLeader;

/// A refused data directory, or a disk error that stopped the replica.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ReplicaError(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerHealth {
    pub up: bool,
    /// The running process is a voter.
    pub caught_up: bool,
}

#[derive(Clone)]
pub struct Replica<S: StateMachine>(Arc<S>);

impl<S: StateMachine> Replica<S> {
    /// Blocks. Refuses a disk that is not empty.
    pub fn format(
        disk: Arc<dyn Disk>,
        cluster_id: logmerge_runtime::ClusterId,
        server_index: u32,
        server_count: u32,
    ) -> Result<(), ReplicaError> {
        todo!()
    }
    pub async fn start(
        transport: logmerge_rpc::Transport,
        disk: Arc<dyn Disk>,
        server_index: u32,
    ) -> Result<Self, ReplicaError> {
        todo!()
    }
    pub async fn serve_peer(&self, incoming: logmerge_rpc::Incoming) {
        todo!()
    }
    pub async fn recover(&self, lost_server_indexes: &[u32]) -> Result<(), ReplicaError> {
        todo!()
    }
    pub fn read<T>(&self, reader: impl FnOnce(&S) -> T) -> T {
        todo!()
    }
    pub fn get_leader_hint(&self) -> Option<u32> {
        todo!()
    }
    pub async fn wait_for_leadership(&self) -> Leadership<S> {
        todo!()
    }
    pub async fn wait_for_failure(&self) -> ReplicaError {
        todo!()
    }
    pub async fn shutdown(&self) {
        todo!()
    }
}

#[derive(Clone)]
pub struct Leadership<S: StateMachine>(Arc<S>);

impl<S: StateMachine> Leadership<S> {
    /// Greater than the term of every earlier leadership, on any server.
    pub fn term(&self) -> u64 {
        todo!()
    }
    pub fn propose(
        &self,
        command: S::Command,
    ) -> impl Future<Output = Result<S::Output, NotLeader>> + Send + use<S> {
        async { todo!() }
    }
    pub fn read<T>(&self, reader: impl FnOnce(&S) -> T) -> T {
        todo!()
    }
    pub async fn confirm_leadership(&self) -> Result<(), NotLeader> {
        todo!()
    }
    pub async fn check_leader_lease(&self) -> Result<(), NotLeader> {
        todo!()
    }
    pub async fn wait_for_end(&self) {
        todo!()
    }
    pub fn has_ended(&self) -> bool {
        todo!()
    }
    pub fn step_down(&self) {
        todo!()
    }
    /// Returns one element for each server index.
    pub fn get_server_health(&self) -> Vec<ServerHealth> {
        todo!()
    }
}
