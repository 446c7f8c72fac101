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

    /// Waits until the cuts up to `cut_number` are retired, and the stores that are up have freed their trees. Fails
    /// if a block is lost, since that stops either the round or the stores' progress.
    pub async fn wait_for_merge(&self, cut_number: u64) -> anyhow::Result<()> {
        let mut retired_version = None;
        let is_finished = |status: &ClusterStatus| {
            if status.merge.retired_cut_number >= cut_number {
                retired_version.get_or_insert(status.ledger_version);
            }
            // A new leader counts every store as down until its first report.
            let versions =
                status.stores.iter().filter(|store| store.up).map(|store| store.reconciled_version);
            (retired_version.is_some() && versions.min() >= retired_version)
                || status.stores.iter().any(|store| store.lost_blocks > 0)
        };
        if let Some(store) =
            self.wait_for_status(is_finished).await?.stores.iter().find(|store| store.lost_blocks > 0)
        {
            bail!(
                "blocks are lost on every replica; run `logmerge fsck --read-data` (store={}, lost_blocks={})",
                store.index,
                store.lost_blocks
            );
        }
        Ok(())
    }

    pub async fn set_merge_paused(&self, is_paused: bool) -> anyhow::Result<()> {
        self.call_leader(ServerRequest::SetMergePaused(is_paused)).await.map(drop)
    }

    async fn call_leader(&self, request: ServerRequest) -> anyhow::Result<ServerResponse> {
        Ok(self.servers.call_with_timeout(request, self.request_timeout).await?)
    }
}
