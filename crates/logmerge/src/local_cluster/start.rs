//! Starts the processes of a local cluster, and waits until they answer.

use std::cell::RefCell;
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, bail};
use logmerge_admin::{AdminClient, POLL_INTERVAL};
use logmerge_format::StoreId;
use logmerge_rpc::{Role, Service, Transport};
use logmerge_runtime::ClusterConfig;
use tokio::time::{sleep, timeout};

use super::{LocalCluster, Node, NodeRole};
use crate::mount_table::is_mounted;

/// A node with an old or empty disk may need much longer than this. The cluster serves meanwhile.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);

impl LocalCluster {
    /// Returns the number of processes that it started. After an error, those processes continue to run.
    pub async fn start_nodes(
        &self,
        config: ClusterConfig,
        mount_options: &[String],
        start_timeout: Duration,
    ) -> anyhow::Result<usize> {
        let transport = Transport::for_system(config, Role::Admin)?;
        let (mut children, mut unstarted_nodes) = (Vec::new(), self.list_all_nodes()?);
        let awaited_name = RefCell::default();
        // A process that is still running may have been sent a signal, and stop during the wait.
        let result = loop {
            for node in std::mem::take(&mut unstarted_nodes) {
                let start = start_unless_running(node, mount_options, start_timeout);
                match start.await.with_context(|| format!("start {node} failed"))? {
                    Some(child) => children.push((node, child)),
                    None => unstarted_nodes.push(node),
                }
            }
            let wait_for_stop = async {
                while unstarted_nodes.iter().all(is_running) {
                    sleep(POLL_INTERVAL).await;
                }
            };
            let result = tokio::select! {
                () = wait_for_stop => continue,
                result = watch_children(&mut children) => result,
                result = self.wait_for_nodes(transport.clone(), &awaited_name) => result,
                () = sleep(start_timeout) => Err(anyhow::anyhow!("no answer from {} (timeout={start_timeout:?})", awaited_name.borrow())),
            };
            if result.is_err() || unstarted_nodes.iter().all(is_running) {
                break result;
            }
        };
        if let Err(error) = result {
            bail!(
                "{error:#}\nThe other processes are running. To stop them: logmerge cluster down {}",
                self.directory.display()
            );
        }
        Ok(children.len())
    }

    /// Keeps the name of what it is waiting for in `awaited_name`.
    async fn wait_for_nodes(
        &self,
        transport: Transport,
        awaited_name: &RefCell<String>,
    ) -> anyhow::Result<()> {
        // The leader's status may still describe a node's previous process, so ask each node itself.
        let config = transport.config();
        let servers = (0..)
            .zip(&config.servers)
            .map(|(index, address)| (NodeRole::Server, index, address, Service::Server));
        let stores = (0..)
            .zip(&config.stores)
            .map(|(index, store)| (NodeRole::Store, index, &store.address, Service::Store(StoreId(index))));
        let shard_server_addresses: Vec<String> = self
            .list_nodes(NodeRole::ShardServer)?
            .iter()
            .map(Node::read_address)
            .collect::<Result<_, _>>()?;
        let shard_servers = (0..)
            .zip(&shard_server_addresses)
            .map(|(index, address)| (NodeRole::ShardServer, index, address, Service::Server));
        for (role, index, address, service) in servers.chain(stores).chain(shard_servers) {
            awaited_name.replace(self.get_node(role, index).to_string());
            while transport.connect::<(), ()>(address, service).await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        }

        awaited_name.replace("a leader that has heard from every store".into());
        let admin = AdminClient::new(transport, Duration::MAX);
        admin.wait_for_status(|status| status.stores.iter().all(|store| store.up)).await?;

        for node in self.list_nodes(NodeRole::Mount)? {
            awaited_name.replace(node.to_string());
            let mount_point = node.get_mount_point();
            while !is_mounted(&mount_point)? || tokio::fs::metadata(&mount_point).await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        }

        awaited_name.replace("a healthy cluster".into());
        match timeout(CATCH_UP_TIMEOUT, admin.wait_for_status(|status| status.healthy)).await {
            Ok(result) => drop(result?),
            Err(_) => eprintln!("note: some nodes are still catching up; see `logmerge status`"),
        }
        Ok(())
    }
}

fn is_running(node: &Node<'_>) -> bool {
    matches!(node.find_process(), Ok(Some(process)) if !node.is_stopping(&process))
}

async fn start_unless_running(
    node: Node<'_>,
    mount_options: &[String],
    exit_timeout: Duration,
) -> anyhow::Result<Option<Child>> {
    match node.find_process()? {
        Some(process) if !node.is_stopping(&process) => return Ok(None),
        Some(process) => timeout(exit_timeout, process.wait_for_exit())
            .await
            .context("its killed process has not exited")??,
        None => {}
    }
    let options = if node.role == NodeRole::Mount { mount_options } else { &[] };
    node.start_process(|command| _ = command.args(options)).map(Some)
}

/// Fails when one of `children` exits, and otherwise never returns.
async fn watch_children(children: &mut [(Node<'_>, Child)]) -> anyhow::Result<()> {
    loop {
        for (node, child) in &mut *children {
            if let Some(status) = child.try_wait()? {
                bail!(
                    "{node} ended with {status} (log={}): {}",
                    node.get_log_path().display(),
                    node.read_last_log_line()?
                );
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
