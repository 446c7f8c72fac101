use crate::ClusterState;
use logmerge_rpc::{messages::*, *};
pub struct SessionService;
impl SessionService {
    pub fn start(
        _: logmerge_runtime::Environment,
        _: logmerge_raft::Leadership<ClusterState>,
        _: std::sync::Arc<tokio::sync::Notify>,
    ) -> Self {
        Self
    }
    pub async fn serve_session(&self, _: Sender<ServerMessage>, _: Receiver<ClientMessage>) {}
    pub fn evict_client(&self, _: logmerge_format::ClientId) {}
    pub fn get_throttled_count(&self) -> u64 {
        0
    }
    pub fn get_available_bytes(&self) -> u64 {
        0
    }
}
