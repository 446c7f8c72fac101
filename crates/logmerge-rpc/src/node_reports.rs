//! Keeps the leader informed of the version that this node supports, and this node of the servers' addresses.

use std::convert::Infallible;

use logmerge_format::Version;
use tokio::time::sleep;

use crate::ServerClient;
use crate::messages::{NodeKey, NodeReport, ServerRequest, ServerResponse};

const REPORTS_PER_LEASE: u32 = 2;
/// Of `get_node`, while the node is not registered.
const POLLS_PER_LEASE: u32 = 20;

impl ServerClient {
    fn record_addresses(&self, server_addresses: &[String]) {
        for (server_index, address) in server_addresses.iter().enumerate() {
            self.transport().record_published_address(server_index, address, false);
        }
    }

    /// Learns the servers' addresses, for a process that sends no reports.
    pub async fn refresh_addresses(&self) -> Result<(), crate::RpcError> {
        if self.transport().environment().cluster_version.get_known_version() >= Version::PUBLISHED_ADDRESSES
            && let ServerResponse::ServerAddresses(addresses) =
                self.call(ServerRequest::GetServerAddresses(())).await?
        {
            self.record_addresses(&addresses);
        }
        Ok(())
    }

    /// Reports as the node that `get_node` returns, which is `None` while it is not registered. `worker_name` is empty unless
    /// the node is a worker.
    pub async fn repeat_reports(
        self,
        worker_name: String,
        get_node: impl Fn() -> Option<NodeKey>,
    ) -> Infallible {
        let environment = self.transport().environment();
        let lease = environment.settings.lease;
        loop {
            let Some(node) = get_node() else {
                sleep(lease / POLLS_PER_LEASE).await;
                continue;
            };
            let report = NodeReport {
                node,
                worker_name: worker_name.clone(),
                max_version: environment.cluster_version.max_version(),
                release: env!("CARGO_PKG_VERSION").to_owned(),
                lease,
                configured_servers: match environment.cluster_version.get_known_version()
                    >= Version::PUBLISHED_ADDRESSES
                {
                    true => self.transport().list_configured_servers(),
                    false => Vec::new(),
                },
            };
            match self.call(ServerRequest::ReportNode(report)).await {
                Ok(ServerResponse::NodeAccepted { server_addresses }) => {
                    self.record_addresses(&server_addresses)
                }
                result => tracing::warn!(?result, "report to the leader failed"),
            }
            sleep(lease / REPORTS_PER_LEASE).await;
        }
    }
}
