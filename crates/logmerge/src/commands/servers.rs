//! `logmerge servers`

use logmerge_rpc::messages::ServerStatus;

use crate::options::GlobalOptions;
use crate::process::{print_json, print_line};

const HELP: &str = "To move a server, change its address in the configuration file of each server, and start it there. The other
nodes learn the address from the cluster.

Example:
  logmerge servers list";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the voting servers, with the addresses at which the leader reaches them
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(serde::Serialize)]
struct ServerRow {
    index: u32,
    address: String,
    state: &'static str,
}

pub async fn run(
    Arguments { action: Action::List { json } }: Arguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let status = options.create_admin_client()?.get_unverified_status().await?;
    let rows = Vec::from_iter(status.servers.into_iter().map(|server| {
        let state = match server {
            ServerStatus { index, .. } if Some(index) == status.leader => "leader",
            ServerStatus { caught_up: true, .. } => "follower",
            ServerStatus { up: true, .. } => "catching_up",
            _ => "down",
        };
        ServerRow { index: server.index, address: server.address, state }
    }));
    if json {
        return print_json(&rows);
    }
    print_line(format!("{:<6} {:<12} ADDRESS", "INDEX", "STATE"))?;
    rows.iter().try_for_each(|row| print_line(format!("{:<6} {:<12} {}", row.index, row.state, row.address)))
}
