//! `logmerge recover`

use std::time::Duration;

use anyhow::Context;
use logmerge_rpc::messages::{ServerError, ServerRequest, ServerResponse};
use logmerge_rpc::{RpcClient, Service};

use crate::options::GlobalOptions;
use crate::process::print_line;

/// An upper bound only: the server reports a failed recovery after about twelve leases.
const REQUEST_TIMEOUT: Duration = Duration::from_hours(1);

const HELP: &str =
    "A cluster that has lost its quorum waits until every server is up. This command continues without
some of them. If they are a majority, it takes 4.4 leases, every client is fenced and recent commits
may be lost: run `logmerge fsck` afterwards.
Make sure that they are stopped, and empty their data directories before you start them again.

Example:
  logmerge recover --lost-servers 2";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    /// The indexes of all servers that do not answer, separated by commas
    #[arg(long, value_name = "INDEXES", required = true, value_delimiter = ',')]
    lost_servers: Vec<u32>,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_admin_transport()?;
    let lost_server_indexes = arguments.lost_servers;
    let (server_index, address) = (0..)
        .zip(transport.server_addresses())
        .find(|(index, _)| !lost_server_indexes.contains(index))
        .context("--lost-servers must leave at least one server")?;
    let client: RpcClient<ServerRequest, Result<ServerResponse, ServerError>> =
        RpcClient::new(transport.clone(), address, Service::Server);
    client.call(&ServerRequest::Recover { lost_server_indexes }, REQUEST_TIMEOUT).await.with_context(|| {
        format!("a server does not answer; start it, or add it to --lost-servers (server_index={server_index})")
    })??;
    print_line("the remaining servers have a quorum")
}
