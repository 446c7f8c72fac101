//! `logmerge server`

use logmerge_rpc::Role;
use logmerge_server::Server;

use super::mount::start_low_priority_worker;
use crate::options::{DaemonOptions, GlobalOptions, NodeOptions};
use crate::process::{format_node_name, watch_termination};
use crate::service_manager::notify_ready;

const EXAMPLES: &str = "Examples:
  logmerge server --config /etc/logmerge/cluster.toml --index 0 --data-directory /var/lib/logmerge/server-0";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    daemon: DaemonOptions,
}

pub async fn run(Arguments { node, daemon }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_transport(Role::Server, &daemon).await?;
    let disk = options.open_disk(&node.data_directory, &transport.config().settings)?;
    let server = Server::start(transport.clone(), disk, node.index).await?;
    if transport.config().settings.mount_worker {
        start_low_priority_worker(transport, format_node_name(format_args!("server-{}", node.index)))?;
    }
    tracing::info!(server_index = node.index, "server started");
    notify_ready();
    tokio::select! {
        failure = server.wait_for_failure() => return Err(failure.into()),
        () = watch_termination()? => {}
    }
    server.shutdown().await;
    Ok(())
}
