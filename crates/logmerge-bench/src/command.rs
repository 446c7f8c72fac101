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

use crate::args::BenchArgs;
use crate::backend::{LibraryBackend, PosixBackend};
use crate::monitor::Monitor;
use crate::report::Report;
use crate::runner::run_workload;

const MAX_CONCURRENT_CONNECTS: usize = 32;
/// A new leader waits one lease before it grants a lock.
const CONNECT_TIMEOUT_LEASES: u32 = 6;
const MIN_CACHE_SIZE: ByteSize = ByteSize::kib(64);

/// Fails if any operation of any host failed or gave a wrong answer.
// Boxed, so that it is compiled in this crate and not again in each caller's.
pub fn run_benchmark(args: BenchArgs, config_path: Option<PathBuf>) -> LocalBoxFuture<'static, Result<()>> {
    Box::pin(async move {
        let args = BenchArgs { config: config_path, ..args };
        ensure!(
            args.clients.is_none() || args.config.is_some(),
            "--clients requires --config FILE or LOGMERGE_CONFIG"
        );

        let config = args.config.as_deref().map(|path| ClusterConfig::load(path, &[])).transpose()?;
        let monitor =
            config.as_ref().filter(|_| args.hosts.host_index == 0).map(create_monitor).transpose()?;
        let report = match args.clients.zip(config) {
            Some((client_count, config)) => run_on_library(&args, config, client_count, monitor).await?,
            None => run_workload(&args, open_mounts(&args)?, monitor).await?,
        };
        if args.hosts.host_index == 0 {
            let text =
                if args.json { serde_json::to_string_pretty(&report)? + "\n" } else { report.to_string() };
            std::io::stdout().write_all(text.as_bytes())?;
        }
        ensure!(
            report.checks.count_failures() == 0,
            "benchmark failed (wrong_answers={}, errors={}, directory={})",
            report.checks.wrong_answers.count,
            report.checks.errors.count,
            report.directory
        );
        Ok(())
    })
}

fn create_monitor(config: &ClusterConfig) -> Result<Monitor> {
    let server_client = ServerClient::new(Transport::for_system(config.clone(), Role::Client)?);
    Ok(Monitor { server_client, commit_interval: config.settings.commit_interval })
}

/// Returns one backend per generator.
pub(crate) fn open_mounts(args: &BenchArgs) -> Result<Vec<PosixBackend>> {
    let paths = match &args.config {
        _ if !args.mounts.is_empty() => args.mounts.clone(),
        Some(config_path) => find_local_mounts(config_path)?,
        None => bail!("no clients: pass --mounts PATH..., or --config FILE (or set LOGMERGE_CONFIG)"),
    };
    (paths.iter().flat_map(|path| std::iter::repeat_n(path, args.parameters.threads as usize)))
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

async fn run_on_library(
    args: &BenchArgs,
    mut config: ClusterConfig,
    client_count: u32,
    monitor: Option<Monitor>,
) -> Result<Report> {
    let cache_limit = ByteSize(args.total_cache_size.0 / u64::from(2 * client_count)).max(MIN_CACHE_SIZE);
    for cache_size in [&mut config.settings.item_cache_size, &mut config.settings.block_cache_size] {
        *cache_size = cache_limit.min(*cache_size);
    }
    let connect_client = |client_index| {
        let config = config.clone();
        let options = Options::for_mount(format!("bench-{}-{client_index}", args.hosts.host_index));
        async move {
            let timeout = config.settings.lease * CONNECT_TIMEOUT_LEASES;
            let connect = FileSystem::connect(Transport::for_system(config, Role::Client)?, options);
            let describe_failure =
                || format!("connect failed (client_index={client_index}, timeout={timeout:?})");
            tokio::time::timeout(timeout, connect)
                .await
                .with_context(describe_failure)?
                .with_context(describe_failure)
        }
    };
    let clients: Vec<_> = stream::iter(0..client_count)
        .map(connect_client)
        .buffer_unordered(MAX_CONCURRENT_CONNECTS)
        .try_collect()
        .await?;
    let mut backends = Vec::new();
    for client in &clients {
        backends.extend(
            (0..args.parameters.threads)
                .map(|id| LibraryBackend(client.with_caller(Caller { id, ..client.caller() }))),
        );
    }
    let mut result = run_workload(args, backends, monitor).await;
    for closed in futures::future::join_all(clients.iter().map(FileSystem::close)).await {
        if let (Ok(report), Err(error)) = (&mut result, closed) {
            report.checks.errors.record_failure(format!("close client failed: {error}"));
        }
    }
    result
}
