//! Options that several commands share.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use logmerge_admin::AdminClient;
use logmerge_format::Version;
use logmerge_rpc::{Credentials, Role, Transport};
use logmerge_runtime::{ClusterConfig, ConfigError, Disk, Environment, Settings, StoreConfig, SystemDisk};

use crate::faults::hooks::FaultFile;
use crate::metrics_endpoint::start_metrics_endpoint;

const DEFAULT_CONFIG_PATH: &str = "/etc/logmerge/cluster.toml";
const ADMIN_TIMEOUT_LEASES: u32 = 6;

#[derive(Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// The cluster's configuration file [default: /etc/logmerge/cluster.toml]
    #[arg(long, global = true, env = "LOGMERGE_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Runtime threads [default: one per core, up to 4 for a server, 8 for a store, 2 for a mount, 1 for a worker]
    #[arg(long = "runtime-threads", global = true, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub runtime_thread_count: Option<u16>,
    /// The exit status if the configuration, credentials or data directory are refused, which no restart cures
    #[arg(long, global = true, value_name = "STATUS", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub refusal_status: u8,
    /// For `faults run` only: inject the clock and disk faults that this file describes
    #[arg(long, global = true, hide = true, value_name = "FILE")]
    fault_file: Option<PathBuf>,
    /// For tests only: refuse later cluster versions, as an older release does
    #[arg(long, global = true, hide = true, env = "LOGMERGE_MAX_VERSION", value_name = "VERSION")]
    #[arg(value_parser = clap::value_parser!(u8).range(i64::from(Version::FIRST_GATED.0)..=i64::from(Version::LATEST.0)))]
    max_version: Option<u8>,
}

impl GlobalOptions {
    pub fn get_config_path(&self) -> &Path {
        self.config.as_deref().unwrap_or(Path::new(DEFAULT_CONFIG_PATH))
    }

    pub fn load_config(&self, overrides: &SettingOverrides) -> anyhow::Result<ClusterConfig> {
        anyhow::ensure!(
            self.config.is_some() || self.get_config_path().exists(),
            ConfigError(format!(
                "no configuration file: pass --config FILE, set LOGMERGE_CONFIG or create {DEFAULT_CONFIG_PATH}"
            ))
        );
        let mut config = ClusterConfig::load(self.get_config_path(), &overrides.assignments)?;
        config.settings.max_version = self.max_version.map_or(Version::LATEST, Version);
        Ok(config)
    }

    /// Also starts the metrics endpoint, if `daemon` names an address, and the reloading of server addresses and credentials.
    pub async fn create_transport(&self, role: Role, daemon: &DaemonOptions) -> anyhow::Result<Transport> {
        let config = self.load_config(&daemon.overrides)?;
        let credentials = Credentials::load(&config.credentials_directory, config.cluster_id, role)?;
        let mut environment = Environment::for_system(config.settings.clone());
        if let Some(path) = &self.fault_file {
            environment.clock = FaultFile::open(path)?.wrap_clock(environment.clock);
        }
        let transport = Transport::new(environment, Arc::new(config), credentials);
        if let Some(address) = &daemon.metrics_address {
            // `umount` returns before the previous mount's process exits, which in an outage takes two leases.
            let bind_timeout =
                if role == Role::Client { 3 * transport.config().settings.lease } else { Duration::ZERO };
            start_metrics_endpoint(address, transport.environment().metrics.clone(), bind_timeout).await?;
        }
        start_reloading(self.get_config_path().to_owned(), &transport);
        Ok(transport)
    }

    pub fn open_disk(&self, data_directory: &Path, settings: &Settings) -> anyhow::Result<Arc<dyn Disk>> {
        let disk = Arc::new(SystemDisk::open(data_directory)?.with_sync_delay(settings.emulated_sync_delay));
        Ok(match &self.fault_file {
            Some(path) => FaultFile::open(path)?.wrap_disk(disk),
            None => disk,
        })
    }

    pub fn create_admin_client(&self) -> anyhow::Result<AdminClient> {
        let transport = self.create_admin_transport()?;
        let request_timeout = ADMIN_TIMEOUT_LEASES * transport.config().settings.lease;
        Ok(AdminClient::new(transport, request_timeout))
    }

    pub fn create_admin_transport(&self) -> anyhow::Result<Transport> {
        Ok(Transport::for_system(self.load_config(&SettingOverrides::default())?, Role::Admin)?)
    }
}

/// Lets a server move, and the credentials be replaced, without a restart of this node.
fn start_reloading(config_path: PathBuf, transport: &Transport) {
    let lease = transport.config().settings.lease;
    reload_periodically("server addresses", lease, transport.clone(), move |transport| {
        transport.update_server_addresses(&ClusterConfig::load(&config_path, &[])?)
    });
    let runtime = tokio::runtime::Handle::current();
    runtime.spawn(transport.clone().retire_earlier_credentials());
    reload_periodically("credentials", lease / 10, transport.clone(), move |transport| {
        let config = transport.config();
        let credentials =
            Credentials::load(&config.credentials_directory, config.cluster_id, transport.role())?;
        let has_switched = transport.replace_credentials(credentials);
        if has_switched {
            runtime.spawn(transport.clone().retire_earlier_credentials());
        }
        Ok(has_switched)
    });
}

/// `reload` returns whether `subject` has changed.
fn reload_periodically(
    subject: &'static str,
    interval: Duration,
    transport: Transport,
    reload: impl Fn(&Transport) -> Result<bool, ConfigError> + Send + 'static,
) {
    std::thread::spawn(move || {
        let mut previous_result = Ok(false);
        loop {
            std::thread::sleep(interval);
            let result = reload(&transport);
            match &result {
                Ok(true) => tracing::info!("{subject} changed"),
                Err(error) if result != previous_result => tracing::warn!(%error, "reload {subject} failed"),
                _ => {}
            }
            previous_result = result;
        }
    });
}

#[derive(Args, Clone, Default)]
pub struct SettingOverrides {
    /// A value for the [settings] table, such as lease=5s or item_cache_size=256MiB; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub assignments: Vec<String>,
}

// The options of a server, a store, a worker and a mount.
#[derive(Args)]
pub struct DaemonOptions {
    /// Serve Prometheus metrics at http://HOST:PORT/metrics, without authentication [default: off]
    #[arg(long, env = "LOGMERGE_METRICS_ADDRESS", value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    #[command(flatten)]
    overrides: SettingOverrides,
}

// Identifies a server or a store.
#[derive(Args)]
pub struct NodeOptions {
    /// The node's position in the configuration file's list, from 0
    #[arg(long)]
    pub index: u32,
    /// The directory that holds the node's data
    #[arg(long, value_name = "DIR")]
    pub data_directory: PathBuf,
}

impl NodeOptions {
    pub fn get_store_config<'a>(&self, config: &'a ClusterConfig) -> anyhow::Result<&'a StoreConfig> {
        config.stores.get(self.index as usize).with_context(|| {
            ConfigError(format!(
                "store index is not in the configuration (store_index={}, store_count={})",
                self.index,
                config.stores.len()
            ))
        })
    }
}
