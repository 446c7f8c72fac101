//! The addresses in the replicated state, by which nodes follow a server or store that has moved.
//!
//! A restored copy has the original cluster's id, credentials and addresses. So a node is only given an address that is in a
//! server's file, or that a store has sent to this generation.

use logmerge_format::{StoreId, Version};
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::Transport;
use logmerge_rpc::messages::{MAX_OUTDATED_FILES, NodeKey, NodeKind, NodeReport, OutdatedFile, ServerError};
use logmerge_state::{ClusterState, Command};

use super::Leader;

/// A store may return to a former address after this much silence, which is longer than a restart of its process.
const FORMER_ADDRESS_DELAY_LEASES: u32 = 6;

/// Gives each store whose address a new generation has merely inherited the one in this server's file. A store that runs
/// elsewhere then registers again.
pub(super) async fn override_inherited_store_addresses(
    transport: &Transport,
    leadership: &Leadership<ClusterState>,
) -> Result<(), NotLeader> {
    if !leadership.needs_verification() || leadership.version() < Version::CONFIRMED_ADDRESSES {
        return Ok(());
    }
    let mut overrides = Vec::new();
    for (store_id, address) in leadership.read(ClusterState::list_all_store_addresses) {
        let configured = transport.find_configured_store_address(store_id.0 as usize).unwrap_or_default();
        if configured != address && leadership.is_store_address_unconfirmed(store_id, &address)? {
            overrides.push((store_id, configured));
        }
    }
    if !overrides.is_empty() {
        tracing::info!(?overrides, "using the configured addresses of stores that have not reported");
        leadership.propose(Command::OverrideStoreAddresses(overrides)).await?;
    }
    Ok(())
}

impl Leader {
    /// Keeps a replaced machine that starts again, or a copy of a store, from displacing the process that has the index.
    /// An empty store is a deliberate replacement.
    pub(super) async fn check_store_address(
        &self,
        store_id: StoreId,
        address: &str,
        has_blocks: bool,
    ) -> Result<(), ServerError> {
        let delay = self.lease() * FORMER_ADDRESS_DELAY_LEASES;
        if self.get_store_silence(store_id) < delay
            && self.leadership.read(|state| state.is_former_store_address(store_id, address))
        {
            return Err(ServerError::Rejected(format!(
                "the store has moved to another address; stop this process, or stop the other one and wait for the delay \
                 (store_id={store_id}, former_address={address}, delay={delay:?})"
            )));
        }
        let current_address =
            self.leadership.read(|state| state.find_registered_store_address(store_id).map(str::to_owned));
        let Some(current_address) = current_address.filter(|current| {
            has_blocks
                && current != address
                && !self.transport.is_configured_store_address(store_id.0 as usize, address)
        }) else {
            return Ok(());
        };
        let silence_timeout = self.lease() / 2;
        tokio::time::sleep(silence_timeout.saturating_sub(self.get_store_silence(store_id))).await;
        if self.get_store_silence(store_id) < silence_timeout {
            return Err(ServerError::Rejected(format!(
                "a store with this index runs at another address; stop it, or put the new address in the servers' files \
                 (store_id={store_id}, current_address={current_address}, new_address={address})"
            )));
        }
        Ok(())
    }

    /// Publishes the address in this server's file of each voter that has joined at it.
    pub(super) async fn publish_server_addresses(&self) -> Result<(), NotLeader> {
        while self.leadership.version() >= Version::PUBLISHED_ADDRESSES {
            let published = self.leadership.read_async(|state| state.server_addresses().to_vec()).await;
            let addresses = Vec::from_iter(self.list_servers().into_iter().map(|server| {
                let previous = published.get(server.index as usize).filter(|_| !server.caught_up);
                previous.cloned().unwrap_or(server.address)
            }));
            if addresses != published {
                tracing::info!(?addresses, "publishing the servers' addresses");
                self.leadership.propose(Command::SetServerAddresses(addresses)).await?;
            }
            tokio::time::sleep(self.lease() / 10).await;
        }
        Ok(())
    }

    /// Returns the number of nodes whose files differ from the published addresses, and the first of them.
    pub(super) fn list_outdated_files(&self, state: &ClusterState) -> (u64, Vec<OutdatedFile>) {
        let published = self.transport.select_confirmed_addresses(state.server_addresses());
        let find_difference = |report: &NodeReport| {
            // A server that has another address for itself is the old machine of a replaced one.
            let own_index = report.node.id as usize;
            if report.node.kind == NodeKind::Server
                && report.configured_servers.get(own_index) != state.server_addresses().get(own_index)
            {
                return None;
            }
            let mut addresses = report.configured_servers.iter().zip(&published);
            addresses.position(|(configured, published)| !published.is_empty() && configured != published)
        };
        let reports = self.list_current_reports(state, |report| find_difference(report).is_some());
        let files = reports.iter().take(MAX_OUTDATED_FILES).filter_map(|(name, report)| {
            let (index, NodeKey { kind, id }) = (find_difference(report)?, report.node);
            Some(OutdatedFile {
                kind,
                id,
                name: name.clone(),
                server_index: index as u32,
                configured_address: report.configured_servers[index].clone(),
                published_address: state.server_addresses()[index].clone(),
            })
        });
        (reports.len() as u64, files.collect())
    }
}
