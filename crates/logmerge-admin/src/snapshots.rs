//! The requests of `logmerge snapshot`. Each fails with a clear error in a cluster of an earlier version.

use anyhow::{Context, bail, ensure};
use logmerge_format::{BlockRef, NodeRef, SnapshotId, Version};
use logmerge_rpc::messages::{
    MissingClient, ServerRequest, ServerResponse, SnapshotInfo, SnapshotList, SnapshotRequest,
    SnapshotResponse, SnapshotSchedule, SnapshotTree, UncommittedClients, check_schedule_name,
    check_snapshot_name,
};

use crate::{AdminClient, POLL_INTERVAL};

impl AdminClient {
    pub async fn check_snapshot_support(&self) -> anyhow::Result<()> {
        let version = self.fetch_cluster_version().await?;
        ensure!(
            version >= Version::SNAPSHOTS,
            "snapshots need cluster version {}; run `logmerge upgrade finalize` first (cluster_version={version})",
            Version::SNAPSHOTS
        );
        Ok(())
    }

    /// Returns when the contents are fixed and durable. See [`Self::wait_for_snapshot`].
    pub async fn create_snapshot(&self, name: &str) -> anyhow::Result<SnapshotInfo> {
        check_snapshot_name(name).map_err(anyhow::Error::msg)?;
        let nonce = self.transport.environment().random.generate_u64();
        loop {
            match self.send_snapshot_request(SnapshotRequest::Create { name: name.to_owned(), nonce }).await?
            {
                SnapshotResponse::InProgress => {}
                SnapshotResponse::Created(snapshot) => return Ok(snapshot),
                response => bail!("unexpected response to Create (response={response:?})"),
            }
        }
    }

    /// Waits until the snapshot is merged, also while merging is paused. Returns its root.
    pub async fn wait_for_snapshot(&self, id: SnapshotId) -> anyhow::Result<Option<NodeRef>> {
        loop {
            let snapshot = self.list_snapshots().await?.snapshots.into_iter().find(|other| other.id == id);
            match snapshot.with_context(|| format!("the snapshot has been deleted (snapshot_id={id})"))?.tree
            {
                SnapshotTree::Merged(root) => return Ok(root),
                SnapshotTree::Pending => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    pub async fn list_snapshots(&self) -> anyhow::Result<SnapshotList> {
        match self.send_snapshot_request(SnapshotRequest::List).await? {
            SnapshotResponse::List(list) => Ok(list),
            response => bail!("unexpected response to List (response={response:?})"),
        }
    }

    /// Returns the deleted snapshot, before its blocks are freed.
    pub async fn delete_snapshot(&self, name: &str) -> anyhow::Result<SnapshotInfo> {
        check_snapshot_name(name).map_err(anyhow::Error::msg)?;
        let snapshot = self.list_snapshots().await?.snapshots.into_iter().find(|other| other.name == name);
        let snapshot = snapshot.with_context(|| format!("no such snapshot (name={name:?})"))?;
        self.send_snapshot_request(SnapshotRequest::Delete(snapshot.id)).await?;
        Ok(snapshot)
    }

    /// `None` removes the schedule, and leaves its snapshots.
    pub async fn set_snapshot_schedule(
        &self,
        name: &str,
        schedule: Option<SnapshotSchedule>,
    ) -> anyhow::Result<()> {
        check_schedule_name(name).map_err(anyhow::Error::msg)?;
        if schedule.is_none() {
            let schedules = self.list_snapshots().await?.schedules;
            ensure!(schedules.iter().any(|other| other.name == name), "no such schedule (name={name:?})");
        }
        self.send_snapshot_request(SnapshotRequest::SetSchedule { name: name.to_owned(), schedule }).await?;
        Ok(())
    }

    /// Waits until every client has committed the calls that have returned, or is fenced. Fails if one has done neither within the
    /// request timeout. Returns the clients whose calls may be uncommitted.
    pub async fn wait_for_client_commits(&self) -> anyhow::Result<Vec<MissingClient>> {
        let deadline = tokio::time::Instant::now() + self.request_timeout;
        let UncommittedClients { mut missing_clients, mut late_clients } = self.run_commit_barrier().await?;
        while let Some(MissingClient { client_id, name }) = late_clients.first() {
            ensure!(
                tokio::time::Instant::now() < deadline,
                "clients have not committed; see `logmerge status` (client_count={}, first_client_id={client_id}, name={name:?}, timeout={:?})",
                late_clients.len(),
                self.request_timeout
            );
            // One answer suffices, so busy clients need not all answer the same request.
            let clients = self.run_commit_barrier().await?;
            late_clients.retain(|client| clients.late_clients.contains(client));
            missing_clients.extend(clients.missing_clients);
        }
        missing_clients.sort_by_key(|client| client.client_id);
        missing_clients.dedup();
        Ok(missing_clients)
    }

    async fn run_commit_barrier(&self) -> anyhow::Result<UncommittedClients> {
        if self.fetch_cluster_version().await? < Version::SCAN_BARRIER {
            // The leader does not tell whether a late client commits or is fenced.
            let missing_clients = self.commit_all_clients().await?.unwrap_or_default();
            return Ok(UncommittedClients { missing_clients, late_clients: Vec::new() });
        }
        match self.send_snapshot_request(SnapshotRequest::RunCommitBarrier(())).await? {
            SnapshotResponse::BarrierOutcome(clients) => Ok(clients),
            response => bail!("unexpected response to RunCommitBarrier (response={response:?})"),
        }
    }

    /// Also answers in a cluster of an earlier version.
    pub async fn has_retained_blocks(&self) -> anyhow::Result<bool> {
        Ok(self.fetch_cluster_version().await? >= Version::SNAPSHOTS
            && self.list_snapshots().await?.retained_bytes > 0)
    }

    pub async fn check_revival_support(&self) -> anyhow::Result<()> {
        let version = self.fetch_cluster_version().await?;
        ensure!(
            version >= Version::BLOCK_REVIVAL,
            "a discard beside snapshots needs cluster version {}; run `logmerge upgrade finalize` first (cluster_version={version})",
            Version::BLOCK_REVIVAL
        );
        Ok(())
    }

    /// Makes `blocks`, which files reference although only snapshots had them, part of the file system again.
    pub async fn revive_blocks(&self, blocks: &[BlockRef]) -> anyhow::Result<()> {
        /// Commits queue behind the command.
        const BLOCKS_PER_REQUEST: usize = 4096;
        for batch in blocks.chunks(BLOCKS_PER_REQUEST) {
            self.check_revival_support().await?;
            self.send_snapshot_request(SnapshotRequest::ReviveBlocks(batch.to_vec())).await?;
        }
        Ok(())
    }

    async fn send_snapshot_request(&self, request: SnapshotRequest) -> anyhow::Result<SnapshotResponse> {
        self.check_snapshot_support().await?;
        match self.call_leader(ServerRequest::Snapshot(request)).await? {
            ServerResponse::Snapshot(response) => Ok(response),
            response => bail!("unexpected response to Snapshot (response={response:?})"),
        }
    }
}
