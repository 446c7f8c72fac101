//! `logmerge clients`

use logmerge_admin::POLL_INTERVAL;
use logmerge_format::ClientId;

use crate::options::GlobalOptions;
use crate::process::{print_json, print_line};
use crate::progress::create_spinner;

const EXAMPLES: &str = "Examples:
  logmerge clients list
  logmerge clients evict 17
  logmerge clients evict 17 --powered-off";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each client's id, the time since it renewed its lease, and its host and mount point
    List {
        /// Print one JSON array
        #[arg(long)]
        json: bool,
    },
    /// Free a client's locks, which takes one lease. Its uncommitted changes are lost, and their users need `logmerge resume`
    Evict {
        /// The client's id
        id: u64,
        /// Free the locks at once. Its host must be off or restarted: a running or suspended one would read old data
        #[arg(long)]
        powered_off: bool,
    },
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let admin = options.create_admin_client()?;
    match arguments.action {
        Action::List { json: true } => print_json(&admin.list_clients().await?),
        Action::List { json: false } => {
            let clients = admin.list_clients().await?;
            print_line(format!("{:<8} {:>9}  NAME", "ID", "RENEWED"))?;
            clients.iter().try_for_each(|client| {
                let name = client.name.escape_debug();
                print_line(format!("{:<8} {:>8.1}s  {name}", client.id.0, client.lease_age_seconds))
            })
        }
        Action::Evict { id, powered_off: true } => {
            admin.evict_stopped_client(ClientId(id)).await?;
            print_line(format!("client {id} is evicted"))
        }
        Action::Evict { id, powered_off: false } => {
            let spinner = create_spinner("waiting for the client's lease to expire");
            // An eviction is soft state, so the request is repeated in case the leader changes.
            loop {
                admin.evict_client(ClientId(id)).await?;
                if admin.list_clients().await?.iter().all(|client| client.id != ClientId(id)) {
                    break;
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            spinner.finish_and_clear();
            print_line(format!("client {id} is evicted"))
        }
    }
}
