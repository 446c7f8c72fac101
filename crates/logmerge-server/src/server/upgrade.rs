//! The versions that the nodes have reported in this term, and the finalization of an upgrade.
//!
//! Servers, shard servers, stores and clients are listed from the replicated state, so one that has not reported blocks the
//! finalization. So does a fenced client of an older release, which could not replay its uncommitted changes afterward.
//! Workers hold nothing and do not register: they are listed while they report.

use std::collections::BTreeMap;

use logmerge_format::{StoreId, Version};
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::messages::{
    NodeKey, NodeKind, NodeReport, NodeVersion, ServerError, ServerId, StoreMembership, UpgradeStatus,
};
use logmerge_rpc::{MAX_LEASE_RATIO, Transport};
use tokio::time::{Instant, sleep_until};

use super::Leader;
use crate::ClusterState;

/// Twice the limit on clients.
const MAX_REPORT_COUNT: usize = 1 << 17;
const MAX_REPORT_TEXT_BYTES: usize = 8192;

/// The last report of each node, and the time of its arrival.
#[derive(Default)]
pub(super) struct NodeReports {
    reports: BTreeMap<NodeKey, (NodeReport, Instant)>,
    /// The number of reports at which those of departed nodes are next removed.
    cleanup_count: usize,
}

impl NodeReports {
    /// The node's process may have been replaced by one of another version.
    pub fn remove_report(&mut self, node: NodeKey) {
        self.reports.remove(&node);
    }

    /// Yields the workers that have reported within their lease.
    fn list_workers(&self) -> impl Iterator<Item = Node> {
        (self.reports.values())
            .filter(|(report, time)| report.node.kind == NodeKind::Worker && time.elapsed() < report.lease)
            .map(|(report, _)| Node { key: report.node, name: report.worker_name.clone(), is_up: true })
    }

    fn find_report(&self, node: &Node) -> Option<&NodeReport> {
        self.reports.get(&node.key).map(|(report, _)| report).filter(|_| node.is_up)
    }

    fn build_status(
        &self,
        cluster_version: Version,
        state: &ClusterState,
        nodes: Vec<Node>,
    ) -> UpgradeStatus {
        let nodes = nodes.into_iter().map(|node| NodeVersion {
            version: self.find_report(&node).map(|report| report.max_version),
            release: self.find_report(&node).map(|report| report.release.clone()),
            kind: node.key.kind,
            id: node.key.id,
            name: node.name,
            is_fenced: false,
        });
        let fenced_clients = state.list_fenced_processes().map(|(client_id, process)| NodeVersion {
            kind: NodeKind::Client,
            id: client_id.0,
            name: process.name.to_string(),
            version: Some(process.max_version),
            release: None,
            is_fenced: true,
        });
        UpgradeStatus { cluster_version, nodes: nodes.chain(fenced_clients).collect() }
    }
}

struct Node {
    key: NodeKey,
    name: String,
    is_up: bool,
}

/// Returns the shard servers, the stores and the clients.
fn list_registered_nodes(state: &ClusterState, is_store_up: impl Fn(StoreId) -> bool) -> Vec<Node> {
    let create_node = |key, name: &str, is_up| Node { key, name: name.to_owned(), is_up };
    let shard_servers =
        state.shard_servers.iter_servers().map(|(id, address)| create_node(id.into(), address, true));
    let stores = (state.cluster_map().store_addresses.iter())
        .filter(|(id, _)| state.get_store_membership(**id) != Some(StoreMembership::Removed))
        .map(|(&id, address)| create_node(id.into(), address, is_store_up(id)));
    let clients = state.get_clients().map(|(id, name)| create_node(id.into(), name, true));
    shard_servers.chain(stores).chain(clients).collect()
}

/// Ends the term if its version is too low: the cluster is new, or another node has seen a finalization that a restore or
/// rollback has since removed from the log. That node may have stored or may send the later version.
pub(super) async fn maintain_version(
    transport: &Transport,
    leadership: &Leadership<ClusterState>,
) -> Result<(), NotLeader> {
    let cluster_version = &transport.environment().cluster_version;
    let is_new = leadership.read(|state| state.cluster_map().groups.is_empty());
    let version = match cluster_version.max_version() {
        max_version if is_new && max_version > leadership.version() => max_version,
        _ => cluster_version.wait_until_above(leadership.version()).await,
    };
    leadership.raise_version(version, |_| Ok(()));
    Err(NotLeader)
}

impl Leader {
    pub(super) fn record_node_report(&self, mut report: NodeReport) -> Result<(), ServerError> {
        let text_bytes = report.worker_name.len()
            + report.release.len()
            + report.configured_servers.iter().map(|address| address.len() + 1).sum::<usize>();
        report.lease = report.lease.min(self.lease() * MAX_LEASE_RATIO);
        let mut table = self.node_reports.lock();
        if table.reports.len() >= table.cleanup_count {
            table.reports.retain(|_, (report, time)| time.elapsed() < report.lease * 2);
            table.cleanup_count = (table.reports.len() * 2).max(64);
        }
        if text_bytes > MAX_REPORT_TEXT_BYTES || table.reports.len() >= MAX_REPORT_COUNT {
            return Err(ServerError::Rejected(format!(
                "the report is too large, or too many nodes report (text_bytes={text_bytes}, report_count={})",
                table.reports.len()
            )));
        }
        table.reports.insert(report.node, (report, Instant::now()));
        Ok(())
    }

    /// Returns the servers, the registered nodes and the workers.
    fn list_nodes(&self, state: &ClusterState) -> Vec<Node> {
        let servers = self.list_servers().into_iter().map(|server| Node {
            key: ServerId::for_voter(server.index).into(),
            name: server.address,
            is_up: server.up,
        });
        let mut nodes =
            Vec::from_iter(servers.chain(list_registered_nodes(state, |id| self.is_store_up(id))));
        nodes.extend(self.node_reports.lock().list_workers());
        nodes
    }

    /// Returns the name and the report of each node that is up, if `is_selected` accepts the report.
    pub(super) fn list_current_reports(
        &self,
        state: &ClusterState,
        is_selected: impl Fn(&NodeReport) -> bool,
    ) -> Vec<(String, NodeReport)> {
        if !self.node_reports.lock().reports.values().any(|(report, _)| is_selected(report)) {
            return Vec::new();
        }
        let nodes = self.list_nodes(state);
        let table = self.node_reports.lock();
        let find_report = |node: &Node| table.find_report(node).filter(|report| is_selected(report)).cloned();
        nodes.into_iter().filter_map(|node| find_report(&node).map(|report| (node.name, report))).collect()
    }

    pub(super) fn build_upgrade_status(&self, state: &ClusterState) -> UpgradeStatus {
        let nodes = self.list_nodes(state);
        self.node_reports.lock().build_status(self.leadership.version(), state, nodes)
    }

    /// Succeeds if the cluster has `version`. If every node supports it, ends the term, and the caller repeats its request.
    pub(super) async fn finalize_upgrade(&self, version: Version) -> Result<(), ServerError> {
        if version <= self.leadership.version() {
            return Ok(());
        }
        // By then each worker with the leader's lease has reported.
        sleep_until(self.start_time + self.lease() * 3 / 4).await;
        let status = self.build_upgrade_status(&self.leadership.read(ClusterState::clone_without_log_index));
        status.check_support(version).map_err(ServerError::Rejected)?;
        let reports = self.node_reports.clone();
        // A node may register until the term has ended.
        self.leadership.raise_version(version, move |state| {
            let nodes = list_registered_nodes(state, |_| true);
            reports.lock().build_status(status.cluster_version, state, nodes).check_support(version)
        });
        Err(ServerError::NotLeader { leader: None })
    }
}
