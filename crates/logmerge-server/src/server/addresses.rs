//! Publishes the voters' addresses, so that the other nodes follow a server that has moved.

use logmerge_format::Version;
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{MAX_OUTDATED_FILES, NodeKey, NodeKind, NodeReport, OutdatedFile};
use logmerge_state::{ClusterState, Command};

use super::Leader;

impl Leader {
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
        let find_difference = |report: &NodeReport| {
            // A server that has another address for itself is the old machine of a replaced one.
            let own_index = report.node.id as usize;
            if report.node.kind == NodeKind::Server
                && report.configured_servers.get(own_index) != state.server_addresses().get(own_index)
            {
                return None;
            }
            let mut addresses = report.configured_servers.iter().zip(state.server_addresses());
            addresses.position(|(configured, published)| configured != published)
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
