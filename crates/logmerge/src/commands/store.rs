//! `logmerge store`

use logmerge_format::StoreId;
use logmerge_rpc::Role;
use logmerge_runtime::StoreConfig;
use logmerge_store::{StoreNode, StoreOptions};

use crate::options::{DaemonOptions, GlobalOptions, NodeOptions};
use crate::process::watch_termination;
use crate::service_manager::notify_ready;

const EXAMPLES: &str = "Examples:
  logmerge store --config /etc/logmerge/cluster.toml --index 0 --data-directory /var/lib/logmerge/store-0";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    daemon: DaemonOptions,
}

pub async fn run(Arguments { node, daemon }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_transport(Role::Store, &daemon).await?;
    let StoreConfig { address, capacity, .. } = node.get_store_config(transport.config())?.clone();
    let store_options =
        StoreOptions { store_id: StoreId(node.index), address, capacity_bytes: capacity.as_u64() };
    let disk = options.open_disk(&node.data_directory, &transport.config().settings)?;
    let mut store = StoreNode::start(transport, disk, store_options).await?;
    tracing::info!(store_id = node.index, "store started");
    notify_ready();
    tokio::select! {
        biased;
        _ = watch_termination()? => Ok(()),
        error = store.wait_for_failure() => Err(error.into()),
    }
}
