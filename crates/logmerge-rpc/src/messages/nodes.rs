//! What each node tells the leader about itself, and the status of an upgrade, which `logmerge upgrade status --json` prints.

use std::fmt;
use std::time::Duration;

use logmerge_format::{ClientId, FieldSince, StoreId, Version};
use serde::{Deserialize, Serialize};

use super::ServerId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeKind {
    Server,
    ShardServer,
    Store,
    /// A process that only merges.
    Worker,
    /// A mount or a library client.
    Client,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeKey {
    pub kind: NodeKind,
    /// An index, or a registered id. A worker chooses its own at random.
    pub id: u64,
}

impl From<ServerId> for NodeKey {
    fn from(server_id: ServerId) -> Self {
        let kind = if server_id.voter_index().is_some() { NodeKind::Server } else { NodeKind::ShardServer };
        Self { kind, id: server_id.0 }
    }
}

impl From<StoreId> for NodeKey {
    fn from(store_id: StoreId) -> Self {
        Self { kind: NodeKind::Store, id: store_id.0.into() }
    }
}

impl From<ClientId> for NodeKey {
    fn from(client_id: ClientId) -> Self {
        Self { kind: NodeKind::Client, id: client_id.0 }
    }
}

impl fmt::Display for NodeKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self.kind {
            NodeKind::Server => "server",
            NodeKind::ShardServer => "shard server",
            NodeKind::Store => "store",
            NodeKind::Worker => "worker",
            NodeKind::Client => "client",
        };
        write!(formatter, "{kind} {}", self.id)
    }
}

/// Sent twice in each `lease`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub node: NodeKey,
    /// Of a worker. The leader has the name or address of every other node.
    pub worker_name: String,
    /// The newest version that the node supports.
    pub max_version: Version,
    /// As `logmerge --version` prints it.
    pub release: String,
    pub lease: Duration,
    /// `servers` in the node's configuration file.
    #[serde(with = "FieldSince::<5>")]
    pub configured_servers: Vec<String>,
}

pub const MAX_OUTDATED_FILES: usize = 10;

/// A node whose configuration file has another address for a server than the cluster has published.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutdatedFile {
    pub kind: NodeKind,
    pub id: u64,
    pub name: String,
    pub server_index: u32,
    pub configured_address: String,
    pub published_address: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpgradeStatus {
    pub cluster_version: Version,
    pub nodes: Vec<NodeVersion>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeVersion {
    pub kind: NodeKind,
    pub id: u64,
    /// The address of a server or store, or the name of a worker or client.
    pub name: String,
    /// The newest version that the node supports. `None` if it is down, or has not reported to this leader.
    pub version: Option<Version>,
    pub release: Option<String>,
    /// A client that may return with uncommitted changes.
    pub is_fenced: bool,
}

impl NodeVersion {
    pub fn get_key(&self) -> NodeKey {
        NodeKey { kind: self.kind, id: self.id }
    }
}

impl UpgradeStatus {
    /// Yields the nodes that are not known to support `version`.
    pub fn list_blocking_nodes(&self, version: Version) -> impl Iterator<Item = &NodeVersion> {
        self.nodes.iter().filter(move |node| node.version < Some(version))
    }

    /// Fails unless every node supports `version`.
    pub fn check_support(&self, version: Version) -> Result<(), String> {
        const MAX_LISTED_NODES: usize = 10;
        let describe_node = |node: &NodeVersion| match node.version {
            Some(version) if node.is_fenced => format!(
                "\n  {} ({}) supports only version {version}, is fenced, and may return with uncommitted changes; \
                 wait for it, or give them up with --evict-fenced",
                node.get_key(),
                node.name
            ),
            Some(version) => {
                format!("\n  {} ({}) supports only version {version}", node.get_key(), node.name)
            }
            None => format!("\n  {} ({}) is down or has not reported its version", node.get_key(), node.name),
        };
        match self.list_blocking_nodes(version).count() {
            0 => Ok(()),
            node_count => Err(format!(
                "not every node supports the version (version={version}, blocking_node_count={node_count}):{}",
                String::from_iter(
                    self.list_blocking_nodes(version).take(MAX_LISTED_NODES).map(describe_node)
                )
            )),
        }
    }
}
