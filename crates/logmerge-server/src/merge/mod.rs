//! Merge rounds: the replicated state and the leader's scheduler.
#![allow(unused)]
use std::sync::Arc;

use logmerge_raft::Leadership;
use logmerge_rpc::{Transport, messages::*};
use logmerge_runtime::Disk;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::ClusterState;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundState {}
impl RoundState {
    pub(crate) fn get_progress(&self) -> MergeProgress {
        MergeProgress::default()
    }
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MergeCommand {
    CloseAllAttempts,
}
#[derive(Clone, Debug, PartialEq)]
pub enum MergeOutput {
    Applied,
}
pub(crate) fn apply_command(state: &mut ClusterState, command: MergeCommand) -> MergeOutput {
    MergeOutput::Applied
}
pub(crate) struct MergeScheduler {}
impl MergeScheduler {
    pub(crate) fn start(
        transport: Transport,
        leadership: Leadership<ClusterState>,
        merge_request: Arc<Notify>,
        disk: Arc<dyn Disk>,
    ) -> Self {
        Self {}
    }
    pub(crate) async fn handle_request(&self, request: WorkerRequest) -> Result<WorkerResponse, ServerError> {
        std::future::pending().await
    }
}
