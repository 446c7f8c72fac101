//! `logmerge format`

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use logmerge_rpc::ClusterCredentials;
use logmerge_rpc::messages::REPLICA_COUNT;
use logmerge_runtime::{
    ByteSize, ClusterConfig, ClusterId, HashSet, StoreConfig, SystemDisk, parse_address, split_addresses,
};
use logmerge_server::Server;

use crate::options::{GlobalOptions, NodeOptions, SettingOverrides};
use crate::process::print_line;

/// Stores allocate disk space only as they fill.
pub const DEFAULT_STORE_CAPACITY: ByteSize = ByteSize::gib(16);

const EXAMPLES: &str = "Never overwrites existing data.

Examples:
  # Once. Then copy /etc/logmerge/cluster.toml to every machine, with credentials/ROLE.pem for its roles.
  logmerge format cluster --servers a:7400,b:7400,c:7400 --stores a:7401,b:7401,c:7401 --store-capacity 2TiB
  # On each server and each store:
  logmerge format server --index 0 --data-directory /var/lib/logmerge/server-0
  logmerge format store --index 0 --data-directory /var/lib/logmerge/store-0";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Target {
    /// Create the configuration file, and a directory `credentials` next to it
    Cluster(ClusterSpec),
    /// Create the data directory of one server of a new cluster. A replacement disk needs only an empty directory
    Server(NodeOptions),
    /// Create the data directory of one store
    Store(NodeOptions),
}

#[derive(clap::Args)]
pub struct ClusterSpec {
    /// The address of each server: three, or five in production
    #[arg(long, required = true, num_args = 1.., value_name = "HOST:PORT,...")]
    pub servers: Vec<String>,
    /// The address of each store: on at least three hosts, for three independent replicas
    #[arg(long, required = true, num_args = 1.., value_name = "HOST:PORT,...")]
    pub stores: Vec<String>,
    /// The most disk space that each store uses
    #[arg(long, value_name = "SIZE", default_value_t = DEFAULT_STORE_CAPACITY)]
    pub store_capacity: ByteSize,
    #[command(flatten)]
    pub overrides: SettingOverrides,
}

impl ClusterSpec {
    /// Returns the valid configuration of a cluster with a new id.
    pub fn create_config_text(self) -> anyhow::Result<String> {
        let [servers, stores]: [Vec<String>; 2] = [self.servers, self.stores]
            .map(|lists| split_addresses(&lists.join(",")).map(String::from).collect());
        let stores =
            Vec::from_iter(stores.into_iter().map(|address| StoreConfig::new(address, self.store_capacity)));
        let text = ClusterConfig::create_text(ClusterId(rand::random()), &servers, &stores);
        Ok(ClusterConfig::override_settings(&text, &self.overrides.assignments)?)
    }
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let load_config = || options.load_config(&SettingOverrides::default());
    match arguments.target {
        Target::Cluster(spec) => {
            let path = options.get_config_path();
            create_cluster(path, &spec.create_config_text()?, |_| Ok(()))?;
            let config = load_config()?;
            print_line(format!("created {} and {}", path.display(), config.credentials_directory.display()))?;
            print_redundancy(&config)
        }
        Target::Server(node) => format_server(&load_config()?, node.index, &node.data_directory),
        Target::Store(node) => {
            // A store writes its identity to an empty directory when it first starts.
            node.get_store_config(&load_config()?)?;
            SystemDisk::create(&node.data_directory)?;
            Ok(())
        }
    }
}

fn count_hosts<'a>(addresses: impl Iterator<Item = &'a String>) -> usize {
    HashSet::from_iter(addresses.flat_map(|address| parse_address(address)).map(|(host, _)| host)).len()
}

fn print_redundancy(config: &ClusterConfig) -> anyhow::Result<()> {
    for (role, node_count, host_count) in [
        ("servers", config.servers.len(), count_hosts(config.servers.iter())),
        ("stores", config.stores.len(), count_hosts(config.stores.iter().map(|store| &store.address))),
    ] {
        print_line(format!(
            "{role}: {node_count}, on {host_count} host{}",
            if host_count == 1 { "" } else { "s" }
        ))?;
        if host_count < REPLICA_COUNT {
            eprintln!(
                "warning: {role} on fewer than {REPLICA_COUNT} hosts do not tolerate the loss of a host"
            );
        }
    }
    Ok(())
}

/// Creates the credentials, calls `format_nodes`, and then writes `config_text` to `config_path`. So a cluster
/// whose configuration file exists is complete.
pub fn create_cluster(
    config_path: &Path,
    config_text: &str,
    format_nodes: impl FnOnce(&ClusterConfig) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let config = ClusterConfig::parse(config_text)?;
    ensure!(
        !config_path.try_exists()?,
        "the configuration file already exists (path={})",
        config_path.display()
    );
    let directory = std::path::absolute(config_path)?.with_file_name("");
    let credentials_directory = directory.join(&config.credentials_directory);
    std::fs::create_dir_all(directory)
        .and_then(|()| ClusterCredentials::generate(config.cluster_id).save(&credentials_directory))
        .with_context(|| format!("create credentials failed (path={})", credentials_directory.display()))?;
    format_nodes(&config)?;
    write_config_file(config_path, config_text)
}

/// Replaces the file `path` atomically and durably.
pub fn write_config_file(path: &Path, text: &str) -> anyhow::Result<()> {
    let write_file = || {
        let temporary_path = path.with_added_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(temporary_path, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write_file().with_context(|| format!("write configuration failed (path={})", path.display()))
}

pub fn format_server(config: &ClusterConfig, server_index: u32, data_directory: &Path) -> anyhow::Result<()> {
    let server_count = config.servers.len();
    ensure!(
        (server_index as usize) < server_count,
        "--index is out of range (index={server_index}, server_count={server_count})"
    );
    Ok(Server::format(config, Arc::new(SystemDisk::create(data_directory)?), server_index)?)
}
