//! The requests of `logmerge quota`.

use anyhow::{bail, ensure};
use logmerge_format::{ProjectId, QuotaId, Version};
use logmerge_rpc::messages::{LimitChange, QuotaRequest, QuotaStatus, ServerRequest, ServerResponse};

use crate::{AdminClient, POLL_INTERVAL};

impl AdminClient {
    /// Call it before the other requests of quotas, which an earlier version cannot encode.
    pub async fn check_quota_support(&self) -> anyhow::Result<()> {
        let version = self.fetch_cluster_version().await?;
        ensure!(
            version >= Version::USAGE,
            "quotas need cluster version {}; run `logmerge upgrade finalize` first (cluster_version={version})",
            Version::USAGE
        );
        Ok(())
    }

    pub async fn get_quota(&self, id: QuotaId) -> anyhow::Result<QuotaStatus> {
        match self.request_quotas(QuotaRequest::Get(id)).await?[..] {
            [status] => Ok(status),
            ref quotas => bail!("unexpected response to Get (quotas={quotas:?})"),
        }
    }

    /// Returns every project, and the users and groups that have usage or a limit, in the order of their ids.
    pub async fn list_quotas(&self) -> anyhow::Result<Vec<QuotaStatus>> {
        let mut quotas: Vec<QuotaStatus> = Vec::new();
        loop {
            let after_id = quotas.last().map(|status| status.id);
            match self.request_quotas(QuotaRequest::List { after_id }).await? {
                page if page.is_empty() => return Ok(quotas),
                page => quotas.extend(page),
            }
        }
    }

    /// Whether the usage is being counted, as after an upgrade or after metadata has been discarded.
    pub async fn is_recounting(&self) -> anyhow::Result<bool> {
        Ok(self.get_quota(QuotaId::Project(ProjectId::default())).await?.is_recounting)
    }

    pub async fn wait_for_usage(&self) -> anyhow::Result<()> {
        while self.is_recounting().await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns when every client enforces the new limit.
    pub async fn change_limit(&self, id: QuotaId, change: LimitChange) -> anyhow::Result<()> {
        let send_change =
            |change| self.call_leader(ServerRequest::Quota(QuotaRequest::ChangeLimit { id, change }));
        let mut was_usage_unknown = self.get_quota(id).await?.used.is_none();
        send_change(change).await?;
        // An owner that did not fit in the usage table is counted only once it has a limit.
        while self.get_quota(id).await?.is_recounting && !self.is_recounting().await? {
            was_usage_unknown = true;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        if was_usage_unknown {
            // An empty change returns when the clients have given up the credit that they got before the count.
            send_change(LimitChange { bytes: None, inodes: None }).await?;
        }
        Ok(())
    }

    async fn request_quotas(&self, request: QuotaRequest) -> anyhow::Result<Vec<QuotaStatus>> {
        match self.call_leader(ServerRequest::Quota(request)).await? {
            ServerResponse::Quotas(quotas) => Ok(quotas),
            response => bail!("unexpected response to Quota (response={response:?})"),
        }
    }
}
