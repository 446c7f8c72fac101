//! `logmerge server`

use std::sync::Arc;

use logmerge_rpc::Role;
use logmerge_runtime::SystemDisk;
use logmerge_server::Server;

use crate::options::{GlobalOptions, NodeOptions, SettingOverrides};
use crate::process::watch_termination;

const EXAMPLES: &str = "Examples:
  logmerge server --config /etc/logmerge/cluster.toml --index 0 --data-directory /var/lib/logmerge/server";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    overrides: SettingOverrides,
}

pub async fn run(Arguments { node, overrides }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_transport(Role::Server, &overrides)?;
    let server =
        Server::start(transport, Arc::new(SystemDisk::open(&node.data_directory)?), node.index).await?;
    tracing::info!(server_index = node.index, "server started");
    tokio::select! {
        failure = server.wait_for_failure() => return Err(failure.into()),
        () = watch_termination()? => {}
    }
    server.shutdown().await;
    Ok(())
}
