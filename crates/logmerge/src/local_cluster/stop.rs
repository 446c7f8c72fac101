//! Stops the processes of a local cluster.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use logmerge_runtime::ClusterConfig;
use rustix::process::Signal;
use tokio::time::timeout;

use super::{LocalCluster, Node, NodeRole};
use crate::process::ERROR_PREFIX;

const MIN_STOP_TIMEOUT: Duration = Duration::from_secs(10);

impl LocalCluster {
    /// Stops every process, also if some fail to stop. Mounts stop first, so that they can commit.
    pub async fn stop_nodes(&self) -> anyhow::Result<()> {
        let nodes = self.list_all_nodes()?;
        ensure!(!nodes.is_empty(), "the directory holds no cluster (path={})", self.directory.display());
        // A mistake in the configuration file must not prevent a stop.
        let settings = ClusterConfig::load(&self.get_config_path(), &[])
            .map(|config| config.settings)
            .unwrap_or_default();
        let stop_timeout = MIN_STOP_TIMEOUT.max(3 * settings.lease);

        // A paused process neither handles SIGTERM nor serves the last commits. `stop_node` reports any error.
        for process in nodes.iter().flat_map(Node::find_process).flatten() {
            let _ = process.send_signal(Signal::CONT);
        }
        let (mounts, other_nodes): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|node| node.role == NodeRole::Mount);
        // A shard server leaves through the leader.
        let (shard_servers, other_nodes): (Vec<_>, Vec<_>) =
            other_nodes.into_iter().partition(|node| node.role == NodeRole::ShardServer);
        let mut errors = Vec::new();
        for nodes in [mounts, shard_servers, other_nodes] {
            let results = join_all(nodes.iter().map(|node| stop_node(node, stop_timeout))).await;
            errors.extend(
                nodes
                    .iter()
                    .zip(results)
                    .filter_map(|(node, result)| Some(format!("stop {node} failed: {:#}", result.err()?))),
            );
        }
        ensure!(errors.is_empty(), "{}", errors.join("\n"));
        Ok(())
    }
}

async fn stop_node(node: &Node<'_>, stop_timeout: Duration) -> anyhow::Result<()> {
    if let Some(process) = node.find_process()? {
        process.send_signal(Signal::TERM)?;
        if timeout(stop_timeout, process.wait_for_exit()).await.is_err() {
            process.send_signal(Signal::KILL)?;
            node.detach_dead_mount()?;
            timeout(stop_timeout, process.wait_for_exit())
                .await
                .context("the process survived SIGKILL")??;
            bail!(
                "the process did not exit after SIGTERM and was killed; uncommitted changes are lost (timeout={stop_timeout:?})"
            );
        }
        // The exit status is available only to the parent, so a failure is read from the log.
        if let Some(message) = node.read_last_log_line().unwrap_or_default().strip_prefix(ERROR_PREFIX) {
            node.detach_dead_mount()?;
            bail!("{message}");
        }
    }
    node.detach_dead_mount()
}
