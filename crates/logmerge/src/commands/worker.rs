//! `logmerge worker`

use logmerge_merge::Worker;
use logmerge_rpc::Role;

use crate::options::{DaemonOptions, GlobalOptions};
use crate::process::{format_node_name, watch_termination};
use crate::service_manager::notify_ready;

const EXAMPLES: &str = "Examples:
  logmerge worker --config /etc/logmerge/cluster.toml --set merge_window_size=16MiB";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    daemon: DaemonOptions,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    // Partly used huge pages would be a quarter of the resident memory.
    rustix::thread::disable_transparent_huge_pages(true)?;
    let transport = options.create_transport(Role::Worker, &arguments.daemon).await?;
    let name = format_node_name(format_args!("worker-{}", std::process::id()));
    tracing::info!(name, "worker started");
    let _worker = Worker::start(transport, name);
    notify_ready();
    watch_termination()?.await;
    Ok(())
}
