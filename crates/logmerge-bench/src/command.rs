//! `logmerge bench`: opens the clients that the arguments name, runs the workload and prints the report.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::future::LocalBoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use logmerge_fs::{Caller, FileSystem, Options};
use logmerge_rpc::{Role, ServerClient, Transport};
use logmerge_runtime::{ByteSize, ClusterConfig};
use serde::Serialize;

use crate::aged_tree::run_on_aged_tree;
use crate::args::{BenchArgs, WorkloadKind};
use crate::backend::{Backend, LibraryBackend, PosixBackend};
use crate::backlog::run_on_backlog;
use crate::merge_control::MergeControl;
use crate::monitor::Monitor;
use crate::replay::run_replay;
use crate::report::Report;
use crate::runner::run_workload;
use crate::statistics::CheckResults;
use crate::summary::Summary;

const MAX_CONCURRENT_CONNECTS: usize = 32;
/// A new leader waits one lease before it grants a lock.
pub(crate) const CONNECT_TIMEOUT_LEASES: u32 = 6;
const MIN_CACHE_SIZE: ByteSize = ByteSize::kib(64);

/// Fails if any operation of any host failed or gave a wrong answer.
// Boxed, so that it is compiled in this crate and not again in each caller's.
pub fn run_benchmark(args: BenchArgs, config_path: Option<PathBuf>) -> LocalBoxFuture<'static, Result<()>> {
    Box::pin(run_and_print(BenchArgs { config: config_path, ..args }))
}

async fn run_and_print(args: BenchArgs) -> Result<()> {
    ensure!(
        args.clients.is_none() || args.config.is_some(),
        "--clients requires --config FILE or LOGMERGE_CONFIG"
    );

    let config = args.config.as_deref().map(|path| ClusterConfig::load(path, &[])).transpose()?;
    let mut outcome = match (args.parameters.workload, args.clients, config) {
        (WorkloadKind::Backlog | WorkloadKind::Overlap | WorkloadKind::Drain, _, None) => {
            bail!("this workload requires --config FILE or LOGMERGE_CONFIG")
        }
        (WorkloadKind::Drain, ..) if args.parameters.warmup.is_zero() => {
            bail!("drain requires --warmup, the time for which merging is paused")
        }
        (WorkloadKind::Backlog | WorkloadKind::Overlap, _, Some(config)) => {
            Outcome::Summary(run_on_backlog(&args, config).await?.into())
        }
        (WorkloadKind::Replay, ..) => Outcome::Summary(run_replay(&args, &list_mounts(&args)?)?.into()),
        (_, Some(client_count), Some(config)) => run_on_library(&args, config, client_count).await?,
        (_, _, config) => run_on_backends(&args, config.as_ref(), open_mounts(&args)?).await?,
    };
    if args.hosts.host_index == 0 {
        let text = match &outcome {
            _ if args.json => serde_json::to_string_pretty(&outcome)? + "\n",
            Outcome::Report(report) => report.to_string(),
            Outcome::Summary(summary) => summary.to_string(),
        };
        std::io::stdout().write_all(text.as_bytes())?;
    }
    let (checks, directory) = outcome.get_checks_and_directory();
    ensure!(
        checks.count_failures() == 0,
        "benchmark failed (wrong_answers={}, errors={}, directory={directory})",
        checks.wrong_answers.count,
        checks.errors.count,
    );
    Ok(())
}

#[derive(Serialize)]
#[serde(untagged)]
enum Outcome {
    Report(Box<Report>),
    Summary(Box<Summary>),
}

impl Outcome {
    fn get_checks_and_directory(&mut self) -> (&mut CheckResults, &str) {
        match self {
            Self::Report(report) => (&mut report.checks, &report.directory),
            Self::Summary(summary) => (&mut summary.statistics.checks, &summary.directory),
        }
    }
}

async fn run_on_backends<B: Backend>(
    args: &BenchArgs,
    config: Option<&ClusterConfig>,
    backends: Vec<B>,
) -> Result<Outcome> {
    use WorkloadKind::{Drain, Populate, Scan, ScatteredDelete};
    let (workload, config) = (args.parameters.workload, config.filter(|_| args.hosts.host_index == 0));
    let merge_control = match config {
        Some(config) if matches!(workload, Populate | ScatteredDelete | Drain) => {
            Some(MergeControl::connect(config).await?)
        }
        _ => None,
    };
    if matches!(workload, Populate | Scan | ScatteredDelete) {
        return Ok(Outcome::Summary(run_on_aged_tree(args, backends, merge_control).await?.into()));
    }
    let monitor = config.map(|config| create_monitor(config, merge_control)).transpose()?;
    Ok(Outcome::Report(run_workload(args, backends, monitor).await?.into()))
}

fn create_monitor(config: &ClusterConfig, merge_control: Option<MergeControl>) -> Result<Monitor> {
    let server_client = ServerClient::new(Transport::for_system(config.clone(), Role::Client)?);
    Ok(Monitor { server_client, commit_interval: config.settings.commit_interval, merge_control })
}

fn list_mounts(args: &BenchArgs) -> Result<Vec<PathBuf>> {
    match &args.config {
        _ if !args.mounts.is_empty() => Ok(args.mounts.clone()),
        Some(config_path) => find_local_mounts(config_path),
        None => bail!("no clients: pass --mounts PATH..., or --config FILE (or set LOGMERGE_CONFIG)"),
    }
}

/// Returns one backend per generator.
pub(crate) fn open_mounts(args: &BenchArgs) -> Result<Vec<PosixBackend>> {
    (list_mounts(args)?.iter().flat_map(|path| std::iter::repeat_n(path, args.parameters.threads as usize)))
        .map(|path| {
            PosixBackend::open(path).with_context(|| format!("open mount failed (path={})", path.display()))
        })
        .collect()
}

/// The mounts that `cluster up` makes. An unmounted one is an error, since it would measure the local disk.
fn find_local_mounts(config_path: &Path) -> Result<Vec<PathBuf>> {
    let directory = config_path.with_file_name("mnt");
    let mut paths = Vec::new();
    for path in (0..).map(|index: u32| directory.join(index.to_string())) {
        let metadata = match path.metadata() {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => break,
            result => result.with_context(|| format!("stat mount failed (path={})", path.display()))?,
        };
        ensure!(
            metadata.dev() != directory.metadata()?.dev(),
            "not mounted: run `logmerge cluster up` or pass --mounts (path={})",
            path.display()
        );
        paths.push(path);
    }
    ensure!(
        !paths.is_empty(),
        "no local mounts: pass --mounts or --clients (directory={})",
        directory.display()
    );
    Ok(paths)
}

pub(crate) async fn connect_client(config: &ClusterConfig, name: String) -> Result<FileSystem> {
    let timeout = config.settings.lease * CONNECT_TIMEOUT_LEASES;
    let connect =
        FileSystem::connect(Transport::for_system(config.clone(), Role::Client)?, Options::for_mount(&name));
    let describe_failure = || format!("connect failed (client={name}, timeout={timeout:?})");
    tokio::time::timeout(timeout, connect)
        .await
        .with_context(describe_failure)?
        .with_context(describe_failure)
}

/// Connects this host's library clients, which share `--total-cache-size`.
pub(crate) async fn connect_clients(
    args: &BenchArgs,
    mut config: ClusterConfig,
    client_count: u32,
) -> Result<Vec<FileSystem>> {
    let cache_limit = ByteSize(args.total_cache_size.0 / u64::from(2 * client_count)).max(MIN_CACHE_SIZE);
    for cache_size in [&mut config.settings.item_cache_size, &mut config.settings.block_cache_size] {
        *cache_size = cache_limit.min(*cache_size);
    }
    stream::iter(0..client_count)
        .map(|client_index| {
            connect_client(&config, format!("bench-{}-{client_index}", args.hosts.host_index))
        })
        .buffer_unordered(MAX_CONCURRENT_CONNECTS)
        .try_collect()
        .await
}

async fn run_on_library(args: &BenchArgs, mut config: ClusterConfig, client_count: u32) -> Result<Outcome> {
    if args.parameters.workload == WorkloadKind::Populate {
        // These clients only append. Small transactions and caches stay in the CPU's caches.
        let settings = &mut config.settings;
        (settings.dirty_limit, settings.log_node_size) = (ByteSize::mib(4), ByteSize::kib(16));
        (settings.item_cache_size, settings.block_cache_size) = (ByteSize::mib(8), ByteSize::mib(4));
    }
    let clients = connect_clients(args, config.clone(), client_count).await?;
    let mut backends = Vec::new();
    for client in &clients {
        backends.extend(
            (0..args.parameters.threads)
                .map(|id| LibraryBackend(client.with_caller(Caller { id, ..client.caller() }))),
        );
    }
    let mut result = run_on_backends(args, Some(&config), backends).await;
    for closed in futures::future::join_all(clients.iter().map(FileSystem::close)).await {
        if let (Ok(outcome), Err(error)) = (&mut result, closed) {
            outcome
                .get_checks_and_directory()
                .0
                .errors
                .record_failure(format!("close client failed: {error}"));
        }
    }
    result
}
