//! What a host knows the witnesses to have recorded.
//!
//! Servers on old disks can lose any later commit unnoticed. So no early release takes effect before its commit is recorded (P6).

use logmerge_format::Version;
use logmerge_rpc::messages::RaftPosition;
use tokio::sync::{Semaphore, watch};

use super::control::{ControlResponse, LeaderRequest};
use super::host::ShardHost;

/// Leaves most requests of the connection to others while the witnesses are down.
const MAX_CONCURRENT_REQUESTS: usize = 4;

pub(super) struct WitnessedPosition {
    position: watch::Sender<RaftPosition>,
    request_permits: Semaphore,
}

impl Default for WitnessedPosition {
    fn default() -> Self {
        Self { position: watch::Sender::default(), request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS) }
    }
}

impl ShardHost {
    /// Returns when the witnesses have recorded every entry that this host has applied. An earlier cluster version waits for nothing.
    pub(super) async fn wait_for_witnesses(&self) {
        if self.environment().cluster_version.get_known_version() < Version::WITNESSED_RELEASES {
            return;
        }
        let (state, witnessed) = (&self.context.state, &self.leader.witnessed_position);
        let (raft_index, position) = (state.applied_index(), state.get_committed_position());
        let request_position = async {
            let _permit = witnessed.request_permits.acquire().await;
            loop {
                match self.leader.call_leader(LeaderRequest::WaitForWitnesses((raft_index, position))).await {
                    ControlResponse::WitnessedPosition(recorded) => break recorded,
                    _ => self.leader.wait_before_retry().await,
                }
            }
        };
        let mut changes = witnessed.position.subscribe();
        tokio::select! {
            biased;
            () = async { _ = changes.wait_for(|recorded| *recorded >= position).await } => {}
            recorded = request_position => witnessed.position.send_modify(|known| *known = recorded.max(*known)),
        }
    }
}
