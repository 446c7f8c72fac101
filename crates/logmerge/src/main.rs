//! The `logmerge` command: every node process and every administrative tool.

mod commands;
mod faults;
mod load_text;
mod local_cluster;
mod log_writer;
mod metrics_endpoint;
mod mount_control;
mod mount_table;
mod options;
mod owners;
mod path_arguments;
mod process;
mod progress;
mod service_manager;
mod status_text;

use std::io;

use clap::{CommandFactory, Parser, Subcommand};

use crate::commands::*;
use crate::options::GlobalOptions;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXAMPLES: &str = "Examples:
  logmerge cluster up /var/tmp/demo
  export LOGMERGE_CONFIG=/var/tmp/demo/cluster.toml
  echo hello > /var/tmp/demo/mnt/0/greeting && cat /var/tmp/demo/mnt/1/greeting
  logmerge status
  logmerge cluster down /var/tmp/demo";

#[derive(Parser)]
#[command(version, about, after_help = EXAMPLES)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: GlobalOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Start or stop a whole cluster on this machine
    Cluster(cluster::Arguments),
    /// Create a cluster's configuration and credentials, or a node's data directory
    Format(format::Arguments),
    /// Run a server, which holds commit records and locks
    Server(server::Arguments),
    /// Run a shard server, which takes lock traffic off the servers and has no vote or disk
    ShardServer(shard_server::Arguments),
    /// Run a store, which holds blocks
    Store(store::Arguments),
    /// Run a merge worker
    Worker(worker::Arguments),
    /// Mount the file system, and serve it until it is unmounted
    Mount(mount::Arguments),
    /// Commit a mount's changes and unmount it
    Umount(umount::Arguments),
    /// Let a mount accept changes again after a fence
    Resume(resume::Arguments),
    /// Show the health of the cluster or of one mount, and what to do about each problem
    Status(status::Arguments),
    /// Show rates, the backlog and the most contended directories, continuously
    Top(top::Arguments),
    /// Sum the space that a directory tree uses, by directory and owner
    Du(scan::du::Arguments),
    /// List the files of a directory tree, by name, type, owner, size and age
    Find(scan::find::Arguments),
    /// Check the file system
    Fsck(fsck::Arguments),
    /// Run a workload through mounts or library clients, and check every answer
    Bench(logmerge_bench::BenchArgs),
    /// Check the promises while nodes crash, pause, lose their disks or are cut off
    Faults(commands::faults::Arguments),
    /// Control merging
    Merge(merge::Arguments),
    /// List the servers
    Servers(servers::Arguments),
    /// Drain and remove stores
    Stores(stores::Arguments),
    /// List and evict clients
    Clients(clients::Arguments),
    /// Limit and list the usage of directories, users and groups
    Quota(quota::Arguments),
    /// Create, list, delete and schedule snapshots
    Snapshot(snapshot::Arguments),
    /// Issue new credentials, and have the old ones refused
    Credentials(credentials::Arguments),
    /// Show each node's version, and finalize a rolling upgrade
    Upgrade(upgrade::Arguments),
    /// Elect a leader without servers that are lost for good
    Recover(recover::Arguments),
    /// List the metadata that is lost on every replica, and give it up so that merging continues
    DiscardLostMetadata(discard::Arguments),
    /// Generate shell completions or man pages
    Generate(generate::Arguments),
}

impl Command {
    /// Each further thread of a mount or a worker adds memory and cross-core wake-ups.
    fn get_max_thread_count(&self) -> usize {
        match self {
            Self::Bench(_) | Self::Fsck(_) | Self::Du(_) | Self::Find(_) => usize::MAX,
            Self::Server(_) | Self::ShardServer(_) => 4,
            Self::Store(_) => 8,
            Self::Mount(_) => 2,
            _ => 1,
        }
    }

    fn is_node(&self) -> bool {
        matches!(
            self,
            Self::Server(_) | Self::ShardServer(_) | Self::Store(_) | Self::Worker(_) | Self::Mount(_)
        )
    }

    /// Tools report their own errors, and log only if `RUST_LOG` is set.
    fn get_log_filter(&self) -> &'static str {
        match self {
            Self::ShardServer(_) => process::SHARD_SERVER_LOG_FILTER,
            _ if self.is_node() => process::NODE_LOG_FILTER,
            _ => "off",
        }
    }

    async fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        match self {
            Self::Cluster(arguments) => cluster::run(arguments).await,
            Self::Format(arguments) => format::run(arguments, options),
            Self::Server(arguments) => server::run(arguments, options).await,
            Self::ShardServer(arguments) => shard_server::run(arguments, options).await,
            Self::Store(arguments) => store::run(arguments, options).await,
            Self::Worker(arguments) => worker::run(arguments, options).await,
            Self::Mount(arguments) => mount::run(arguments, options).await,
            Self::Umount(arguments) => umount::run(arguments).await,
            Self::Resume(arguments) => resume::run(arguments).await,
            Self::Status(arguments) => status::run(arguments, options).await,
            Self::Du(arguments) => scan::du::run(arguments, options).await,
            Self::Find(arguments) => scan::find::run(arguments, options).await,
            Self::Fsck(arguments) => fsck::run(arguments, options).await,
            Self::Bench(arguments) => logmerge_bench::run_benchmark(arguments, options.config.clone()).await,
            Self::Faults(arguments) => commands::faults::run(arguments).await,
            Self::Merge(arguments) => merge::run(arguments, options).await,
            Self::Top(arguments) => top::run(arguments, options).await,
            Self::Servers(arguments) => servers::run(arguments, options).await,
            Self::Stores(arguments) => stores::run(arguments, options).await,
            Self::Clients(arguments) => clients::run(arguments, options).await,
            Self::Quota(arguments) => quota::run(arguments, options).await,
            Self::Snapshot(arguments) => snapshot::run(arguments, options).await,
            Self::Generate(arguments) => generate::run(arguments, CommandLine::command()),
            Self::DiscardLostMetadata(arguments) => discard::run(arguments, options).await,
            Self::Credentials(arguments) => credentials::run(arguments, options).await,
            Self::Upgrade(arguments) => upgrade::run(arguments, options).await,
            Self::Recover(arguments) => recover::run(arguments, options).await,
        }
    }
}

fn run_command(CommandLine { command, options }: CommandLine) -> anyhow::Result<()> {
    // Only later threads inherit the protection, and the log has one.
    let protection = matches!(command, Command::Mount(_)).then(logmerge_fuse::protect_from_memory_pressure);
    // A node logs under its locks. Blocked in a write, it would stop serving while some threads still answer its peers.
    process::initialize_process(command.get_log_filter(), command.is_node())?;
    if let Some(protection) = protection {
        // Huge pages would round the heap of each of an idle mount's threads up to several MiB.
        rustix::thread::disable_transparent_huge_pages(true)?;
        if let Err(error) = protection {
            tracing::warn!(%error, "without CAP_SYS_RESOURCE, a lack of memory can stall or kill the mount");
        }
    }
    let default_thread_count =
        std::thread::available_parallelism()?.get().min(command.get_max_thread_count());
    let thread_count = options.runtime_thread_count.map_or(default_thread_count, usize::from);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let result = runtime.block_on(async {
        tokio::spawn(logmerge_runtime::reserve_blocking_threads());
        if command.is_node() {
            process::ignore_hangups()?;
        }
        command.run(&options).await
    });
    // A blocking thread may be waiting for a disk or a mount that does not answer.
    std::mem::forget(runtime);
    result
}

fn main() -> std::process::ExitCode {
    let mut refusal_status = 1;
    let result = match std::env::args_os().nth(1).unwrap_or_default().to_str() {
        Some(mount_control::MOUNT_CALL_ARGUMENT) => return mount_control::run_mount_call(),
        Some(logmerge_fuse::WATCHDOG_ARGUMENT) => commands::mount::run_watchdog(),
        Some(logmerge_fuse::TLB_BARRIER_ARGUMENT) => logmerge_fuse::run_tlb_barriers().map_err(Into::into),
        _ => {
            let command_line = CommandLine::parse();
            refusal_status = command_line.options.refusal_status;
            run_command(command_line)
        }
    };
    let Err(error) = result else {
        return std::process::ExitCode::SUCCESS;
    };
    if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        eprintln!("{}{error:#}", process::ERROR_PREFIX);
    }
    _ = service_manager::notify_failure(&format!("{error:#}"));
    if error.is::<commands::scan::MissingClientsError>() {
        return commands::scan::MissingClientsError::EXIT_STATUS.into();
    }
    if service_manager::is_refusal(&error) { refusal_status.into() } else { std::process::ExitCode::FAILURE }
}

#[test]
fn command_line_definition_is_consistent() {
    CommandLine::command().debug_assert();
}
