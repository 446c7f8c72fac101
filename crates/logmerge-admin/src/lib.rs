//! Administrative requests to the leader.

mod diagnosis;
mod quotas;
mod recovery;
mod replay_guard;
mod snapshots;
mod stop_check;
mod upgrade;

use std::time::Duration;

use anyhow::bail;
use logmerge_format::{ClientId, StoreId, Version};
use logmerge_rpc::messages::{
    ClientStatus, ClusterStatus, ContendedDirectory, LeakedBlocks, LoadQuery, LoadSummary, LostNode,
    MissingClient, ServerRequest, ServerResponse, StoreMembership,
};
use logmerge_rpc::{RpcError, ServerClient, Transport};

pub use self::diagnosis::{find_refusals, list_problems};
pub use self::recovery::Recovery;

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The time without a leader after which a waiting command reports it. It exceeds an election.
const LEADER_WARNING_DELAY: Duration = Duration::from_secs(3);

pub struct AdminClient {
    transport: Transport,
    servers: ServerClient,
    request_timeout: Duration,
}

impl AdminClient {
    /// Each request fails if no leader answers it within `request_timeout`.
    pub fn new(transport: Transport, request_timeout: Duration) -> Self {
        Self { servers: ServerClient::new(transport.clone()), transport, request_timeout }
    }

    pub async fn get_status(&self) -> anyhow::Result<ClusterStatus> {
        self.request_status(ServerRequest::GetStatus).await
    }

    /// For display only. Also returns while the leader is `waiting_for_stores`, when its figures may be outdated.
    pub async fn get_unverified_status(&self) -> anyhow::Result<ClusterStatus> {
        self.request_status(ServerRequest::GetUnverifiedStatus).await
    }

    async fn request_status(&self, request: ServerRequest) -> anyhow::Result<ClusterStatus> {
        match self.call_leader(request).await? {
            ServerResponse::Status(status) => Ok(*status),
            response => bail!("unexpected response to GetStatus (response={response:?})"),
        }
    }

    /// Returns the first verified status that satisfies `condition`, which also sees the others.
    pub async fn wait_for_status(
        &self,
        mut condition: impl FnMut(&ClusterStatus) -> bool,
    ) -> anyhow::Result<ClusterStatus> {
        loop {
            let status = self.get_unverified_status().await?;
            if condition(&status) && !status.waiting_for_stores {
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

    /// Waits until the cuts up to `cut_number` are retired, and the stores that work have freed their trees. Fails
    /// if a block is lost, since that stops either the round or the stores' progress.
    pub async fn wait_for_merge(&self, cut_number: u64) -> anyhow::Result<()> {
        let mut retired_version = None;
        let is_finished = |status: &ClusterStatus| {
            if status.merge.retired_cut_number >= cut_number {
                retired_version.get_or_insert(status.ledger_version);
            }
            // A new leader counts every store as down until its first report.
            let versions =
                status.stores.iter().filter(|store| store.up && !store.cannot_free_blocks).map(|store| {
                    if store.write_error.is_some() { store.freed_version } else { store.reconciled_version }
                });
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

    /// Gives up the items under `lost_nodes`. Returns before merging has removed the nodes.
    pub async fn discard_nodes(&self, lost_nodes: Vec<LostNode>) -> anyhow::Result<()> {
        self.call_leader(ServerRequest::DiscardNodes(lost_nodes)).await?;
        self.make_cut().await.map(drop)
    }

    /// `leaks` must be from a check that started after the last discard and fence.
    pub async fn free_leaked_blocks(&self, leaks: &[LeakedBlocks]) -> anyhow::Result<()> {
        const SEGMENTS_PER_REQUEST: usize = 256;
        for batch in leaks.chunks(SEGMENTS_PER_REQUEST) {
            self.call_leader(ServerRequest::FreeLeakedBlocks(batch.to_vec())).await?;
        }
        Ok(())
    }

    /// Makes the clients commit the calls that have returned. Returns those that have not done so within a quarter of a lease, or
    /// `None` if the cluster's version has no such request.
    pub async fn commit_all_clients(&self) -> anyhow::Result<Option<Vec<MissingClient>>> {
        if self.fetch_cluster_version().await? < Version::SNAPSHOTS {
            return Ok(None);
        }
        match self.call_leader(ServerRequest::CommitAllClients(())).await? {
            ServerResponse::UncommittedClients(clients) => Ok(Some(clients)),
            response => bail!("unexpected response to CommitAllClients (response={response:?})"),
        }
    }

    async fn fetch_cluster_version(&self) -> anyhow::Result<Version> {
        let cluster_version = &self.transport.environment().cluster_version;
        if cluster_version.get_known_version() < Version::LATEST {
            // The answer has the cluster's version.
            self.call_leader(ServerRequest::GetClusterMap).await?;
        }
        Ok(cluster_version.get_known_version())
    }

    pub async fn fence_all_clients(&self) -> anyhow::Result<()> {
        self.call_leader(ServerRequest::FenceAllClients).await.map(drop)
    }

    pub async fn set_merge_paused(&self, is_paused: bool) -> anyhow::Result<()> {
        self.call_leader(ServerRequest::SetMergePaused(is_paused)).await.map(drop)
    }

    /// Returns before any replica has moved.
    pub async fn set_store_membership(
        &self,
        store_id: StoreId,
        membership: StoreMembership,
    ) -> anyhow::Result<()> {
        self.call_leader(ServerRequest::SetStoreMembership { store_id, membership }).await.map(drop)
    }

    /// Lets the leader read a dead client's intent log from one running store. Returns before it has done so.
    pub async fn confirm_disks(&self) -> anyhow::Result<()> {
        let version = self.fetch_cluster_version().await?;
        if version < Version::CONFIRMED_DISKS {
            bail!(
                "the upgrade is not finalized; start one of the stores instead (version={version}, required_version={})",
                Version::CONFIRMED_DISKS
            );
        }
        self.call_leader(ServerRequest::ConfirmDisks(())).await.map(drop)
    }

    pub async fn list_clients(&self) -> anyhow::Result<Vec<ClientStatus>> {
        match self.call_leader(ServerRequest::ListClients).await? {
            ServerResponse::Clients(clients) => Ok(clients),
            response => bail!("unexpected response to ListClients (response={response:?})"),
        }
    }

    /// Returns before the client is fenced.
    pub async fn evict_client(&self, client_id: ClientId) -> anyhow::Result<()> {
        self.call_leader(ServerRequest::EvictClient(client_id)).await.map(drop)
    }

    /// Returns when the client is fenced. Its host must be off.
    pub async fn evict_stopped_client(&self, client_id: ClientId) -> anyhow::Result<()> {
        self.call_leader(ServerRequest::EvictStoppedClient(client_id)).await.map(drop)
    }

    pub async fn list_contended_directories(&self) -> anyhow::Result<Vec<ContendedDirectory>> {
        match self.call_leader(ServerRequest::ListContendedDirectories).await? {
            ServerResponse::ContendedDirectories(directories) => Ok(directories),
            response => bail!("unexpected response to ListContendedDirectories (response={response:?})"),
        }
    }

    /// Returns `None` unless an earlier response has shown that the cluster's version has load reports.
    pub async fn get_load(&self, query: LoadQuery) -> anyhow::Result<Option<LoadSummary>> {
        if self.transport.environment().cluster_version.get_known_version() < Version::LOAD_REPORTS {
            return Ok(None);
        }
        match self.call_leader(ServerRequest::GetLoad(query)).await? {
            ServerResponse::Load(summary) => Ok(Some(*summary)),
            response => bail!("unexpected response to GetLoad (response={response:?})"),
        }
    }

    /// Runs `operation`, which would wait for a leader without a limit. Calls `warn` when the leader is lost, and
    /// fails if none answers within the request timeout after that.
    pub async fn run_with_leader<T>(
        &self,
        operation: impl Future<Output = T>,
        warn: impl Fn(anyhow::Error),
    ) -> anyhow::Result<T> {
        let warning_delay = LEADER_WARNING_DELAY.min(self.request_timeout);
        let monitor_leader = async {
            loop {
                if let Err(error) =
                    self.call_with_timeout(ServerRequest::GetUnverifiedStatus, warning_delay).await
                {
                    warn(error);
                    self.get_unverified_status().await?;
                }
                tokio::time::sleep(warning_delay).await;
            }
        };
        tokio::select! {
            output = operation => Ok(output),
            result = monitor_leader => result,
        }
    }

    async fn call_leader(&self, request: ServerRequest) -> anyhow::Result<ServerResponse> {
        self.call_with_timeout(request, self.request_timeout).await
    }

    async fn call_with_timeout(
        &self,
        request: ServerRequest,
        timeout: Duration,
    ) -> anyhow::Result<ServerResponse> {
        match self.servers.call_with_timeout(request, timeout).await {
            Err(RpcError::TimedOut(_)) => {
                let advice = diagnosis::describe_missing_leader(&self.transport).await;
                bail!("no leader answered (timeout={timeout:?}). {advice}")
            }
            result => Ok(result?),
        }
    }
}
