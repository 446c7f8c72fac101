//! Suspends a change of many inodes while a client may have to replay its uncommitted operations.
//!
//! A replay cannot repeat the move of a directory across the boundary of a new project. The change can take a silent client's locks only
//! after that fence, over a lease after its last renewal, so it is suspended at half a lease.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::{ClientId, Version};
use tokio::time::sleep;

use crate::AdminClient;

const POLLS_PER_LEASE: u32 = 10;

impl AdminClient {
    /// Runs `start_change`'s future while no client is silent. It is dropped when one falls silent, and started again once that
    /// has replayed its changes, exited or been evicted. `report_wait` gets the id and name of each awaited client.
    pub async fn run_between_replays<T>(
        &self,
        mut start_change: impl AsyncFnMut() -> T,
        report_wait: impl Fn(ClientId, &str),
    ) -> anyhow::Result<T> {
        loop {
            let mut awaited_id = None;
            while let Some((client_id, name)) = self.find_silent_client().await? {
                if awaited_id.replace(client_id) != Some(client_id) {
                    report_wait(client_id, &name);
                }
                sleep(self.get_lease() / POLLS_PER_LEASE).await;
            }
            if awaited_id.is_some() && !self.has_replay_reports() {
                // A client registers before its replay.
                sleep(self.get_lease() / 2).await;
                continue;
            }
            tokio::select! {
                biased;
                result = self.wait_for_silent_client() => result?,
                output = start_change() => return Ok(output),
            }
        }
    }

    async fn wait_for_silent_client(&self) -> anyhow::Result<()> {
        loop {
            sleep(self.get_lease() / POLLS_PER_LEASE).await;
            if self.find_silent_client().await?.is_some() {
                return Ok(());
            }
        }
    }

    async fn find_silent_client(&self) -> anyhow::Result<Option<(ClientId, String)>> {
        let max_age_seconds = self.get_lease().as_secs_f64() / 2.0;
        let clients = self.list_clients().await?;
        if self.has_replay_reports() {
            // In this order, a client that is fenced between the two requests is in the second answer.
            return match clients.into_iter().find(|client| client.lease_age_seconds > max_age_seconds) {
                Some(client) => Ok(Some((client.id, client.name))),
                None => self.find_pending_replay().await,
            };
        }
        // The clients are in the order of their ids. As in the status, a later one of the same name has replaced an earlier one.
        let clients = clients.into_iter().map(|client| (client.name.clone(), client));
        let registered = BTreeMap::from_iter(clients)
            .into_values()
            .find(|client| client.lease_age_seconds > max_age_seconds);
        let silent_clients = self.get_unverified_status().await?.silent_clients;
        let expired = silent_clients.latest.into_iter().next().filter(|_| silent_clients.recent_count > 0);
        let registered = registered.map(|client| (client.id, client.name));
        Ok(registered.or(expired.map(|client| (client.id, client.name))))
    }

    async fn find_pending_replay(&self) -> anyhow::Result<Option<(ClientId, String)>> {
        let client = self.get_unverified_status().await?.silent_clients.pending_replay;
        Ok(client.map(|client| (client.client_id, client.name)))
    }

    /// Without them, only the leader that has fenced a client knows of it, for 18 leases.
    fn has_replay_reports(&self) -> bool {
        self.transport.environment().cluster_version.get_known_version() >= Version::FENCED_HOLDINGS
    }

    fn get_lease(&self) -> Duration {
        self.transport.environment().settings.lease
    }
}
