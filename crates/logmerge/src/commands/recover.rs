//! `logmerge recover`

use logmerge_admin::Recovery;

use crate::options::GlobalOptions;
use crate::process::print_line;

const HELP: &str =
    "A cluster that has lost its quorum waits until every server is up. This command continues without
some of them. Start the stores first: they remember how far the servers' log had got.
If commits may be lost, it changes nothing, and prints the loss and a code. With that code it rolls the
file system back, which takes 4.4 leases and fences every client. Run `logmerge fsck` afterwards.

Examples:
  logmerge recover --lost-servers 2
  logmerge recover --lost-servers 1,2 --confirm 5d41402a";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    /// The indexes of all servers that do not answer, separated by commas
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    lost_servers: Vec<u32>,
    /// Accept the loss that was described with this code
    #[arg(long, value_name = "CODE")]
    confirm: Option<String>,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let recovery = Recovery {
        transport: options.create_admin_transport()?,
        lost_server_indexes: arguments.lost_servers,
    };
    let report_rollback =
        || eprintln!("rolling back when the clients' leases have expired; until then, Ctrl-C cancels it");
    recovery.run(arguments.confirm.as_deref(), report_rollback).await?;
    print_line("the remaining servers have a quorum")
}
