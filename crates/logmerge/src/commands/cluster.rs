//! `logmerge cluster`

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::value_parser;
use logmerge_runtime::{ByteSize, ClusterConfig, StoreConfig};

use super::format::{ClusterSpec, DEFAULT_STORE_CAPACITY, create_cluster, format_server, write_config_file};
use crate::local_cluster::{CONFIG_FILE_NAME, LocalCluster, NodeRole};
use crate::options::SettingOverrides;
use crate::process::print_line;

/// Below the ephemeral ports, which any process may be assigned while a node is down.
const PORT_RANGE: Range<u16> = 10_000..30_000;
const DEFAULT_SERVER_COUNT: u32 = 3;
const DEFAULT_STORE_COUNT: u32 = 3;
const DEFAULT_WORKER_COUNT: u32 = 2;
const DEFAULT_MOUNT_COUNT: u32 = 2;

const EXAMPLES: &str =
    "DIR holds cluster.toml, credentials/, the mounts mnt/0 and up, and ROLE-INDEX/{pid,log,data/}.
Mounts need root, and are open to every user.

Examples:
  logmerge cluster up /var/tmp/demo --mounts 8 --store-capacity 4GiB --set lease=5s
  kill -9 $(cat /var/tmp/demo/store-1/pid)
  logmerge cluster up /var/tmp/demo      # restarts store 1
  logmerge cluster down /var/tmp/demo";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Format DIR if it is new, start every process that is not running, and wait until the mounts answer
    #[command(after_help = EXAMPLES)]
    Up(UpArguments),
    /// Commit and unmount the mounts, then stop every process. The data stays in DIR
    Down {
        /// The cluster's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
}

#[derive(clap::Args)]
struct UpArguments {
    /// The cluster's directory. It records the options below, so later runs need none
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Mounts; a later run may add more [default: 2]
    #[arg(long = "mounts", value_name = "COUNT", value_parser = value_parser!(u32).range(..=4096))]
    mount_count: Option<u32>,
    /// Servers [default: 3]
    #[arg(long = "servers", value_name = "COUNT")]
    server_count: Option<u32>,
    /// Shard servers; a later run may add more [default: 0]
    #[arg(long = "shard-servers", value_name = "COUNT", value_parser = value_parser!(u32).range(..=256))]
    shard_server_count: Option<u32>,
    /// Stores; a later run may add more [default: 3]
    #[arg(long = "stores", value_name = "COUNT")]
    store_count: Option<u32>,
    /// Merge workers without a mount; a later run may add more [default: 2]
    #[arg(long = "workers", value_name = "COUNT", value_parser = value_parser!(u32).range(..=4096))]
    worker_count: Option<u32>,
    /// The most disk space that each store uses; not preallocated [default: 16GiB]
    #[arg(long, value_name = "SIZE")]
    store_capacity: Option<ByteSize>,
    #[command(flatten)]
    overrides: SettingOverrides,
    /// An option for each `logmerge mount` that this run starts, such as --legacy-kernel; repeatable; not recorded
    #[arg(long = "mount-option", value_name = "OPTION", allow_hyphen_values = true)]
    mount_options: Vec<String>,
    /// How long to wait for the processes to answer; not recorded
    #[arg(long, value_name = "DURATION", default_value = "2min", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Up(arguments) => start_cluster(arguments).await,
        Action::Down { directory } => LocalCluster::open(&directory)?.stop_nodes().await,
    }
}

async fn start_cluster(mut arguments: UpArguments) -> anyhow::Result<()> {
    if !arguments.directory.join(CONFIG_FILE_NAME).exists() {
        // Invalid options must not leave a directory.
        arguments.create_config_text()?;
        if arguments.mount_count != Some(0) {
            logmerge_fuse::check_mount_requirements()?;
        }
        std::fs::create_dir_all(&arguments.directory).with_context(|| {
            format!("create cluster directory failed (path={})", arguments.directory.display())
        })?;
    }
    let cluster = LocalCluster::open(&arguments.directory)?;
    if arguments.mount_count.unwrap_or(0) > 0 || !cluster.list_nodes(NodeRole::Mount)?.is_empty() {
        logmerge_fuse::check_mount_requirements()?;
    }
    let config_path = cluster.get_config_path();
    if config_path.try_exists()? {
        update_config(&cluster, &arguments)?;
    } else {
        format_cluster(&cluster, &arguments.create_config_text()?)?;
        arguments.worker_count.get_or_insert(DEFAULT_WORKER_COUNT);
        arguments.mount_count.get_or_insert(DEFAULT_MOUNT_COUNT);
    }

    let config = ClusterConfig::load(&config_path, &[])?;
    cluster.add_nodes(NodeRole::Server, config.servers.len() as u32)?;
    cluster.add_nodes(NodeRole::Store, config.stores.len() as u32)?;
    cluster.add_nodes(NodeRole::Worker, arguments.worker_count.unwrap_or(0))?;
    cluster.add_nodes(NodeRole::Mount, arguments.mount_count.unwrap_or(0))?;
    add_shard_servers(&cluster, arguments.shard_server_count.unwrap_or(0))?;
    let started_count = cluster.start_nodes(config, &arguments.mount_options, arguments.timeout).await?;

    print_line(format!("processes started: {started_count}\nconfiguration: {}", config_path.display()))?;
    cluster
        .list_nodes(NodeRole::Mount)?
        .iter()
        .try_for_each(|node| print_line(format!("mount: {}", node.get_mount_point().display())))
}

/// Makes the cluster have at least `server_count` shard servers, each with an address.
fn add_shard_servers(cluster: &LocalCluster, server_count: u32) -> anyhow::Result<()> {
    cluster.add_nodes(NodeRole::ShardServer, server_count)?;
    let nodes = cluster.list_nodes(NodeRole::ShardServer)?;
    let new_nodes = nodes.iter().filter(|node| node.read_address().is_err());
    new_nodes.zip(find_free_addresses()).try_for_each(|(node, address)| node.write_address(&address))
}

impl UpArguments {
    fn create_config_text(&self) -> anyhow::Result<String> {
        let mut addresses = find_free_addresses();
        let [servers, stores] = [
            self.server_count.unwrap_or(DEFAULT_SERVER_COUNT),
            self.store_count.unwrap_or(DEFAULT_STORE_COUNT),
        ]
        .map(|count| addresses.by_ref().take(count as usize).collect());
        let store_capacity = self.store_capacity.unwrap_or(DEFAULT_STORE_CAPACITY);
        ClusterSpec { servers, stores, store_capacity, overrides: self.overrides.clone() }
            .create_config_text()
    }
}

/// Each cluster has its own random address in 127.0.0.0/8. So it conflicts neither with a cluster that is
/// starting at the same time nor with one that is stopped, although it cannot see the ports of either.
fn find_free_addresses() -> impl Iterator<Item = String> {
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
    find_free_ports(host.to_string())
}

fn find_free_ports(host: String) -> impl Iterator<Item = String> {
    let first_port = rand::random_range(PORT_RANGE);
    (first_port..PORT_RANGE.end)
        .chain(PORT_RANGE.start..first_port)
        .map(move |port| format!("{host}:{port}"))
        .filter(|address| TcpListener::bind(address).is_ok())
}

pub fn format_cluster(cluster: &LocalCluster, config_text: &str) -> anyhow::Result<()> {
    let config_path = cluster.get_config_path();
    ensure!(
        cluster.list_all_nodes()?.is_empty(),
        "the directory holds nodes of a cluster, but no configuration file (path={})",
        config_path.display()
    );
    create_cluster(&config_path, config_text, |config| {
        (0..config.servers.len() as u32).try_for_each(|index| {
            format_server(config, index, &cluster.get_node(NodeRole::Server, index).get_data_directory())
        })
    })
}

/// Records new settings and stores. The other options must agree with the existing cluster.
fn update_config(cluster: &LocalCluster, arguments: &UpArguments) -> anyhow::Result<()> {
    fn check_unchanged<T: PartialEq + std::fmt::Display>(
        option: &str,
        requested: Option<T>,
        existing: T,
    ) -> anyhow::Result<()> {
        match requested {
            Some(requested) if requested != existing => {
                anyhow::bail!(
                    "{option} differs from the existing cluster (requested={requested}, existing={existing})"
                )
            }
            _ => Ok(()),
        }
    }
    let config_path = cluster.get_config_path();
    let config = ClusterConfig::load(&config_path, &[])?;
    check_unchanged("--servers", arguments.server_count, config.servers.len() as u32)?;
    let store_count = arguments.store_count.map_or(config.stores.len(), |count| count as usize);
    let added_store_count = store_count.checked_sub(config.stores.len()).with_context(|| {
        format!(
            "--stores cannot remove a store; use `logmerge stores` (requested={store_count}, existing={})",
            config.stores.len()
        )
    })?;
    check_unchanged("--store-capacity", arguments.store_capacity, config.stores[0].capacity)?;

    let mut text = std::fs::read_to_string(&config_path)?;
    // Placement would take another address for another host.
    let (host, _) = config.stores[0].address.rsplit_once(':').context("a store's address has no port")?;
    let added_stores = find_free_ports(host.to_owned())
        .filter(|address| {
            !config.servers.contains(address) && config.stores.iter().all(|store| store.address != *address)
        })
        .map(|address| StoreConfig::new(address, config.stores[0].capacity));
    text.extend(added_stores.take(added_store_count).map(|store| store.to_text()));
    let text = ClusterConfig::override_settings(&text, &arguments.overrides.assignments)?;
    let has_new_settings = ClusterConfig::parse(&text)?.settings != config.settings;
    if has_new_settings || added_store_count > 0 {
        write_config_file(&config_path, &text)?;
    }
    if has_new_settings {
        eprintln!("note: a process that is already running keeps its old settings until it restarts");
    }
    Ok(())
}
