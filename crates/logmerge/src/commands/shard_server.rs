//! `logmerge shard-server`

use std::net::SocketAddr;

use logmerge_rpc::Role;
use logmerge_server::ShardServer;

use crate::options::{DaemonOptions, GlobalOptions};
use crate::process::watch_termination;
use crate::service_manager::notify_ready;

const EXAMPLES: &str =
    "It needs the server credentials, and no data directory or entry in the configuration file.
After SIGTERM it passes its shards on and leaves the cluster.

Examples:
  logmerge shard-server --config /etc/logmerge/cluster.toml --listen $(hostname):7402";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The address at which clients and servers reach this one
    #[arg(long, env = "LOGMERGE_LISTEN", value_name = "HOST:PORT", value_parser = parse_address)]
    listen: String,
    #[command(flatten)]
    daemon: DaemonOptions,
}

fn parse_address(address: &str) -> Result<String, &'static str> {
    let port =
        address.rsplit_once(':').filter(|(host, _)| !host.is_empty()).map(|(_, port)| port.parse::<u16>());
    if !matches!(port, Some(Ok(1..))) {
        return Err("expected HOST:PORT, with a port from 1 to 65535");
    }
    if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()) {
        return Err("other nodes cannot connect to a wildcard address; give this machine's name or address");
    }
    Ok(address.to_owned())
}

pub async fn run(Arguments { listen, daemon }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_transport(Role::Server, &daemon).await?;
    let server = ShardServer::start(transport, listen.clone()).await?;
    tracing::info!(address = listen, "shard server started");
    notify_ready();
    tokio::select! {
        failure = server.wait_for_failure() => return Err(failure.into()),
        () = watch_termination()? => {}
    }
    server.shutdown().await;
    Ok(())
}

#[test]
fn address_needs_a_host_and_a_port_that_other_nodes_can_reach() {
    for address in ["host", "host:", ":7402", "host:0", "0.0.0.0:7402", "[::]:7402"] {
        assert!(parse_address(address).is_err(), "address={address}");
    }
    assert!(parse_address("host:7402").is_ok() && parse_address("[::1]:7402").is_ok());
}
