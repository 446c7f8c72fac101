//! Administrative requests to the leader.

use std::time::Duration;

use anyhow::bail;
use logmerge_rpc::messages::{ClusterStatus, ServerRequest, ServerResponse};
use logmerge_rpc::{ServerClient, Transport};

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct AdminClient {
    servers: ServerClient,
    request_timeout: Duration,
}

impl AdminClient {
    /// Each request fails if no leader answers it within `request_timeout`.
    pub fn new(transport: Transport, request_timeout: Duration) -> Self {
        Self { servers: ServerClient::new(transport), request_timeout }
    }

    pub async fn get_status(&self) -> anyhow::Result<ClusterStatus> {
        match self.call_leader(ServerRequest::GetStatus).await? {
            ServerResponse::Status(status) => Ok(*status),
            response => bail!("unexpected response to GetStatus (response={response:?})"),
        }
    }

    /// Returns the first status that satisfies `condition`.
    pub async fn wait_for_status(
        &self,
        mut condition: impl FnMut(&ClusterStatus) -> bool,
    ) -> anyhow::Result<ClusterStatus> {
        loop {
            let status = self.get_status().await?;
            if condition(&status) {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the number of a cut that includes every earlier commit.
    pub async fn make_cut(&self) -> anyhow::Result<u64> {
        match self.call_leader(ServerRequest::Finalize).await? {
            ServerResponse::Cut { cut_number } => Ok(cut_number),
            response => bail!("unexpected response to Finalize (response={response:?})"),
        }
    }

    pub async fn set_merge_paused(&self, is_paused: bool) -> anyhow::Result<()> {
        self.call_leader(ServerRequest::SetMergePaused(is_paused)).await.map(drop)
    }

    async fn call_leader(&self, request: ServerRequest) -> anyhow::Result<ServerResponse> {
        Ok(self.servers.call_with_timeout(request, self.request_timeout).await?)
    }
}
