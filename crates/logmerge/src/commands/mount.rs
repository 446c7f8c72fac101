//! `logmerge mount`

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use logmerge_admin::AdminClient;
use logmerge_fs::{FileSystem, Options};
use logmerge_fuse::MountOptions;
use logmerge_merge::Worker;
use logmerge_rpc::messages::{ClientRegistration, ServerRequest};
use logmerge_rpc::{Role, ServerClient, Transport};
use logmerge_runtime::ClusterConfig;

use super::snapshot_mount::serve_snapshots;
use crate::mount_table::{is_mounted, reserve_mount_point, resolve_mount_point};
use crate::options::{DaemonOptions, GlobalOptions};
use crate::process::{format_node_name, watch_termination};

/// On a busy core the worker gets a tenth of the time, so a task that it has pulled still finishes.
const WORKER_NICENESS: i32 = 10;

const EXAMPLES: &str = "Needs root. Runs in the foreground. SIGTERM or SIGINT commits and unmounts.

Examples:
  logmerge mount --config /etc/logmerge/cluster.toml /mnt/shared
  logmerge mount --config /etc/logmerge/cluster.toml /mnt/shared --set mount_worker=false
  logmerge mount --config /etc/logmerge/cluster.toml --snapshots /mnt/snapshots";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// An existing directory
    mount_point: PathBuf,
    /// Show each snapshot as MOUNT_POINT/NAME, read-only, instead of the file system
    #[arg(long, conflicts_with_all = ["subdirectory", "local_posix_locks", "legacy_kernel"])]
    snapshots: bool,
    /// Refuse every change through this mount
    #[arg(long)]
    read_only: bool,
    /// Refuse to execute programs on this mount
    #[arg(long)]
    noexec: bool,
    /// Do not follow symbolic links on this mount
    #[arg(long)]
    nosymfollow: bool,
    /// Mount this directory of the file system instead of its root
    #[arg(long, value_name = "PATH")]
    subdirectory: Option<PathBuf>,
    /// The most threads that read kernel requests [default: one per core, up to 8]
    #[arg(long = "fuse-threads", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    fuse_thread_count: Option<u16>,
    /// Keep fcntl locks within this node, which saves one request for each close
    #[arg(long)]
    local_posix_locks: bool,
    /// Use only the FUSE features of Linux 5.14
    #[arg(long)]
    legacy_kernel: bool,
    /// Do not move a FUSE thread to the core of a busy caller
    #[arg(long)]
    no_thread_placement: bool,
    #[arg(long)]
    /// How long to wait for a leader before mounting
    #[arg(long, value_name = "DURATION", default_value = "5min", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// How long the last commit may make no progress after SIGTERM or SIGINT. Changes that are then uncommitted may be lost
    #[arg(long, value_name = "DURATION", default_value = "1min", value_parser = humantime::parse_duration)]
    shutdown_timeout: Duration,
    #[command(flatten)]
    daemon: DaemonOptions,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let Arguments {
        mount_point,
        snapshots,
        fuse_thread_count,
        local_posix_locks,
        legacy_kernel,
        no_thread_placement,
        read_only,
        noexec,
        nosymfollow,
        subdirectory,
        timeout,
        shutdown_timeout,
        daemon,
    } = arguments;
    if snapshots { logmerge_fuse::check_root_user() } else { logmerge_fuse::check_mount_requirements() }?;
    let transport = options.create_transport(Role::Client, &daemon).await?;
    let mount_point = resolve_mount_point(&mount_point)?;
    let path = mount_point.display();
    ensure!(!is_mounted(&mount_point)?, "a logmerge file system is already mounted (mount_point={path})");
    ensure!(mount_point.is_dir(), "the mount point is not a directory (mount_point={path})");
    let reservation = reserve_mount_point(&mount_point)?;
    let mount_options = MountOptions {
        thread_count: fuse_thread_count.map(usize::from),
        legacy_kernel,
        local_posix_locks,
        no_thread_placement,
        read_only,
        noexec,
        nosymfollow,
        subdirectory,
        watchdog_arguments: vec![std::path::absolute(options.get_config_path())?.into()],
    };
    if snapshots {
        return serve_snapshots(transport, &mount_point, reservation, &mount_options, timeout).await;
    }

    let name = format_node_name(&path);
    tracing::info!(name, "connecting");
    let connect = FileSystem::connect(transport.clone(), Options::for_mount(name.clone()));
    let warn = |error| tracing::warn!(%error, "waiting for a leader");
    let file_system = AdminClient::new(transport.clone(), timeout).run_with_leader(connect, warn).await??;
    match read_boot_id() {
        Ok(boot_id) => file_system.set_boot_id(boot_id),
        Err(error) => tracing::warn!(?error, "after a crash of this host, its client needs `clients evict`"),
    }
    let termination = watch_termination()?;
    let mount = match logmerge_fuse::mount(file_system.clone(), &mount_point, &mount_options).await {
        Ok(mount) => mount,
        Err(error) => {
            // A client that stays registered delays the next lock recovery by one lease.
            let _ = file_system.close().await;
            return Err(error.into());
        }
    };
    drop(reservation);
    tracing::info!(mount_point = %path, "mounted");
    tokio::spawn(exit_on_unsupported_version(transport.clone()));
    if transport.environment().settings.mount_worker {
        start_low_priority_worker(transport, name).context("start merge worker failed")?;
    }
    mount.serve_until(termination, shutdown_timeout).await?;
    tracing::info!(mount_point = %path, "unmounted");
    Ok(())
}

/// Does not unmount, so that calls fail with `ENOTCONN` instead of using the covered directory.
pub(super) async fn exit_on_unsupported_version(transport: Transport) {
    let reason = transport.environment().cluster_version.wait_until_unsupported().await;
    let _ = writeln!(io::stderr(), "error: {reason}");
    std::process::exit(1)
}

/// The main function of a mount's watchdog process, whose second argument is the configuration file.
pub fn run_watchdog() -> anyhow::Result<()> {
    let report_exit = async |registration| {
        if let Err(error) = report_exit(registration).await {
            // The reader of the standard error may have exited with the mount.
            let _ = writeln!(
                io::stderr(),
                "report of the mount's exit failed, so its locks last until its lease ends: {error:#}"
            );
        }
    };
    Ok(logmerge_fuse::run_watchdog(report_exit)?)
}

async fn report_exit(registration: ClientRegistration) -> anyhow::Result<()> {
    let config_path = PathBuf::from(std::env::args_os().nth(2).context("no configuration file was passed")?);
    let transport = Transport::for_system(ClusterConfig::load(&config_path, &[])?, Role::Client)?;
    // Long enough for a failover.
    let timeout = transport.config().settings.lease / 2;
    ServerClient::new(transport)
        .call_with_timeout(ServerRequest::ReportClientExit(registration), timeout)
        .await?;
    Ok(())
}

/// The worker runs until the process exits.
pub(super) fn start_low_priority_worker(transport: Transport, name: String) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("merge-worker".into()).spawn(move || {
        // On Linux, niceness is an attribute of the calling thread.
        rustix::process::nice(WORKER_NICENESS).expect("lowering a priority needs no privilege");
        runtime.block_on(async {
            let _worker = Worker::start(transport, name);
            std::future::pending::<()>().await
        })
    })?;
    Ok(())
}

/// Returns the random id that the kernel has chosen at its start.
fn read_boot_id() -> anyhow::Result<u128> {
    const PATH: &str = "/proc/sys/kernel/random/boot_id";
    let text = std::fs::read_to_string(PATH).with_context(|| format!("read {PATH} failed"))?;
    u128::from_str_radix(&text.trim().replace('-', ""), 16)
        .with_context(|| format!("{PATH} is no UUID (text={text:?})"))
}
