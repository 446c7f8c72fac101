//! Keeps the leader informed of the version that this node supports.

use std::convert::Infallible;

use tokio::time::sleep;

use crate::ServerClient;
use crate::messages::{NodeKey, NodeReport, ServerRequest};

const REPORTS_PER_LEASE: u32 = 2;
/// Of `get_node`, while the node is not registered.
const POLLS_PER_LEASE: u32 = 20;

impl ServerClient {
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
            };
            if let Err(error) = self.call(ServerRequest::ReportNode(report)).await {
                tracing::warn!(%error, "report to the leader failed");
            }
            sleep(lease / REPORTS_PER_LEASE).await;
        }
    }
}
