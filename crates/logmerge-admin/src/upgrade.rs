//! The requests of `logmerge upgrade`.

use anyhow::bail;
use logmerge_format::{ClientId, Version};
use logmerge_rpc::messages::{NodeKind, NodeVersion, ServerRequest, ServerResponse, UpgradeStatus};
use tokio::time::{Instant, sleep};

use crate::{AdminClient, POLL_INTERVAL};

impl AdminClient {
    /// The newest version that this process supports.
    pub fn max_version(&self) -> Version {
        self.transport.environment().cluster_version.max_version()
    }

    /// First waits, for at most a lease, until every node has reported and each stopped worker has expired.
    pub async fn get_upgrade_status(&self) -> anyhow::Result<UpgradeStatus> {
        let deadline = Instant::now() + self.transport.environment().settings.lease;
        loop {
            let status = match self.call_leader(ServerRequest::GetUpgradeStatus).await? {
                ServerResponse::UpgradeStatus(status) => status,
                response => bail!("unexpected response to GetUpgradeStatus (response={response:?})"),
            };
            let may_change = |node: &NodeVersion| node.version.is_none() || node.kind == NodeKind::Worker;
            let blocking_nodes = Vec::from_iter(status.list_blocking_nodes(self.max_version()));
            let is_settled = blocking_nodes.iter().all(|node| node.version.is_some())
                && (blocking_nodes.is_empty() || !blocking_nodes.into_iter().all(may_change));
            if is_settled || Instant::now() >= deadline {
                return Ok(status);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Evicts the fenced clients that do not support [`Self::max_version`], and returns them. Fails, and evicts none, if any
    /// other node blocks the finalization.
    pub async fn evict_fenced_clients(&self) -> anyhow::Result<Vec<NodeVersion>> {
        let (version, mut status) = (self.max_version(), self.get_upgrade_status().await?);
        if status.cluster_version >= version {
            return Ok(Vec::new());
        }
        let is_evictable = |node: &mut NodeVersion| node.is_fenced && node.version < Some(version);
        let clients = Vec::from_iter(status.nodes.extract_if(.., is_evictable));
        status.check_support(version).map_err(anyhow::Error::msg)?;
        for client in &clients {
            self.evict_client(ClientId(client.id)).await?;
        }
        Ok(clients)
    }

    /// Raises the cluster to [`Self::max_version`], and returns its previous version. Fails unless every node supports that.
    pub async fn finalize_upgrade(&self) -> anyhow::Result<Version> {
        let (version, status) = (self.max_version(), self.get_upgrade_status().await?);
        if status.cluster_version < version {
            status.check_support(version).map_err(anyhow::Error::msg)?;
            self.call_leader(ServerRequest::FinalizeUpgrade(version)).await?;
        }
        Ok(status.cluster_version)
    }
}
