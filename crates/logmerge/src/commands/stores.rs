//! `logmerge stores`

use anyhow::ensure;
use logmerge_admin::AdminClient;
use logmerge_format::StoreId;
use logmerge_rpc::messages::{ClusterStatus, StoreMembership, StoreStatus};

use crate::options::GlobalOptions;
use crate::process::print_line;
use crate::progress::wait_with_progress;

const EXAMPLES: &str =
    "To add a store, append it to the configuration file and start it. `logmerge status` lists the stores.

Examples:
  logmerge stores drain 2 && logmerge stores remove 2
  logmerge stores ok-to-stop 4 5 && systemctl stop logmerge-store@4 logmerge-store@5";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Move the replicas of a running or dead store to the others. The move continues if this command is interrupted
    Drain(Target),
    /// Remove a drained store from the cluster
    Remove(Target),
    /// Cancel a drain, or add a removed store again
    Activate(Target),
    /// Read dead clients' intent logs from one store, if their other two are down. Synced changes are lost if a running store's
    /// disk was replaced, restored or has lost writes
    ConfirmDisks,
    /// Exit 0 if every placement group of these stores has a majority of other stores that have caught up. Changes nothing
    OkToStop {
        /// The stores' indexes
        #[arg(required = true, value_name = "INDEX")]
        indexes: Vec<u32>,
    },
}

#[derive(clap::Args)]
struct Target {
    /// The store's index
    index: u32,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let admin = options.create_admin_client()?;
    match arguments.action {
        Action::Drain(Target { index }) => {
            drain_store(&admin, StoreId(index)).await?;
            print_line(format!("store {index} is drained"))
        }
        Action::Remove(Target { index }) => {
            admin.set_store_membership(StoreId(index), StoreMembership::Removed).await?;
            print_line(format!(
                "store {index} is removed; stop it, and keep its entry in the configuration file"
            ))
        }
        Action::Activate(Target { index }) => {
            admin.set_store_membership(StoreId(index), StoreMembership::Active).await?;
            print_line(format!("store {index} is active"))
        }
        Action::ConfirmDisks => {
            admin.confirm_disks().await?;
            print_line(
                "the running stores' disks are confirmed; `logmerge status` lists the intent logs that remain",
            )
        }
        Action::OkToStop { indexes } => {
            admin.check_stores_can_stop(&indexes.into_iter().map(StoreId).collect()).await?;
            print_line("safe to stop")
        }
    }
}

fn find_draining_store(status: &ClusterStatus, store_id: StoreId) -> Option<&StoreStatus> {
    status
        .stores
        .iter()
        .find(|store| store.index == store_id && store.membership == StoreMembership::Draining)
}

async fn drain_store(admin: &AdminClient, store_id: StoreId) -> anyhow::Result<()> {
    admin.set_store_membership(store_id, StoreMembership::Draining).await?;
    let status = wait_with_progress(admin, |status| {
        let store = find_draining_store(status, store_id).filter(|store| !store.is_drained())?;
        let block_count: u64 = status.stores.iter().map(|store| store.missing_blocks).sum();
        let down_count = status.stores.iter().filter(|other| !other.up && other.index != store_id).count();
        Some(format!(
            "{} placement groups to move, {block_count} blocks to copy, {down_count} other stores down",
            store.groups + store.leaving_groups
        ))
    })
    .await?;
    ensure!(
        find_draining_store(&status, store_id).is_some(),
        "the drain was cancelled (store_id={store_id})"
    );
    Ok(())
}
