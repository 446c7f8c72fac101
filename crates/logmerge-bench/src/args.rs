//! The command line of `logmerge bench`.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, ValueEnum, value_parser};
use logmerge_runtime::ByteSize;
use serde::{Serialize, Serializer};

use crate::workloads::FILES_PER_TASK;

const EXAMPLES: &str = "\
Examples:
  # The mounts of a local cluster
  logmerge bench churn --config cluster/cluster.toml
  # Any other file system
  logmerge bench private --mounts /mnt/a /mnt/b --json
  # Tail latency of 600 library clients at a fixed rate, in steady state
  logmerge bench churn --config cluster/cluster.toml --clients 600 --rate 40000 --warmup 180s --duration 300s
  # Build an aged tree, then measure cold reads of it
  logmerge bench populate --config cluster/cluster.toml --clients 8 --items 20M
  logmerge bench scan --config cluster/cluster.toml";

#[derive(Clone, Debug, Args)]
#[command(after_help = EXAMPLES)]
pub struct BenchArgs {
    #[command(flatten)]
    pub(crate) parameters: Parameters,

    /// Print the report as JSON
    #[arg(long)]
    pub(crate) json: bool,

    /// replay: a trace that scripts/record-trace has written
    #[arg(long, value_name = "FILE")]
    pub(crate) trace: Option<PathBuf>,

    /// The binary's global `--config`. Optional with `--mounts`, where it adds the backlog to the report.
    #[arg(skip)]
    pub(crate) config: Option<PathBuf>,
    /// One path per client, all to the same directory of one file system [default: the local cluster's mounts]
    #[arg(long, num_args = 1.., value_name = "PATH", help_heading = "Clients")]
    pub(crate) mounts: Vec<PathBuf>,
    /// Run this many library clients on this host instead of using mounts
    #[arg(long, value_name = "COUNT", conflicts_with = "mounts", help_heading = "Clients")]
    #[arg(value_parser = value_parser!(u32).range(1..=10_000))]
    pub(crate) clients: Option<u32>,
    /// Limit on the caches of this host's library clients together
    #[arg(long, value_name = "SIZE", default_value = "8GiB", help_heading = "Clients")]
    pub(crate) total_cache_size: ByteSize,

    #[command(flatten)]
    pub(crate) sizes: SizeArgs,
    #[command(flatten)]
    pub(crate) hosts: HostArgs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum WorkloadKind {
    /// Write, rename and later delete 1 KiB files; one in ten each is shared, read remotely, deleted remotely
    Churn,
    /// Like churn, with no sharing
    Private,
    /// Like private, with an fsync per file
    Fsync,
    /// Create 3,901-byte files in one directory; another client stats, reads and removes each
    SharedDirectory,
    /// Task directories that four clients in turn create, fill, read and remove
    Pipeline,
    /// Append 64-byte records to one file; each record counts as a file
    Append,
    /// Repeat the system calls of --trace, spread over the mounts
    Replay,
    /// Build an aged tree of --items items, for scan and scattered-delete
    Populate,
    /// Cold lookups of present and absent names, long listings and reads in the aged tree
    Scan,
    /// Delete files chosen uniformly from the aged tree, and measure the bytes that merging writes
    ScatteredDelete,
    /// Like churn, with merging paused during --warmup; measure how fast that backlog is merged under load
    Drain,
    /// Compare cold lookups with a backlog of --trees trees and with none
    Backlog,
    /// Merge --trees trees that all overlap, and measure the workers' memory
    Overlap,
}

#[derive(Clone, Debug, Args, Serialize)]
#[command(next_help_heading = "Aged tree and backlog")]
pub(crate) struct SizeArgs {
    /// populate: items to create, such as 500k, 200M or 2G. A file is about 2.2 items
    #[arg(long, value_name = "COUNT", default_value = "2M", value_parser = parse_count)]
    pub items: u64,
    /// scattered-delete: merge rounds
    #[arg(long, value_name = "COUNT", default_value = "300", value_parser = parse_count)]
    pub rounds: u64,
    /// scattered-delete: share of the populated files to delete in each round [default: 1 per 5,000 items]
    #[arg(long, default_value_t = 0.000433, hide_default_value = true, value_parser = parse_share)]
    pub share: f64,
    /// drain, backlog and overlap: log trees in the backlog
    #[arg(long, value_name = "COUNT", default_value_t = 3_000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub trees: u32,
    /// backlog: files in private directories in each tree
    #[arg(long, value_name = "COUNT", default_value_t = 2_000, value_parser = value_parser!(u32).range(1..=100_000))]
    pub tree_files: u32,
    /// backlog: lookups of each kind
    #[arg(long, value_name = "COUNT", default_value_t = 2_000, value_parser = value_parser!(u32).range(1..))]
    pub lookups: u32,
}

/// The arguments that must be equal on all hosts.
#[derive(Clone, Debug, Args, Serialize)]
pub(crate) struct Parameters {
    /// The workload to run
    pub workload: WorkloadKind,
    /// Length of the timed phase, such as 30 (seconds), 90s or 5m
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    #[serde(rename = "duration_seconds", serialize_with = "serialize_seconds")]
    pub duration: Duration,
    /// Untimed load before the timed phase. Deletes match creates after 180s
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    #[serde(rename = "warmup_seconds", serialize_with = "serialize_seconds")]
    pub warmup: Duration,
    /// Open loop: files (for pipeline, tasks) to start per second on all hosts together [default: unlimited]
    #[arg(long, value_parser = |text: &str| parse_number(text, 1e9))]
    pub rate: Option<f64>,
    /// Give half of --rate to one client in ten
    #[arg(long, requires = "rate")]
    pub skewed: bool,
    /// churn: publish finished task directories by rename, while one client in eight lists, polls, walks and follows
    #[arg(long)]
    pub observers: bool,
    /// Threads per client, each with one operation at a time
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u32).range(1..=256))]
    pub threads: u32,
    /// Determines all names, contents, lifetimes and arrival times
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Multiplies file lifetimes and the poll and listing intervals. Compare only runs with equal values
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = |text: &str| parse_number(text, 1e3))]
    pub time_scale: f64,
    /// Do not verify and remove the files that remain after the timed phase
    #[arg(long)]
    pub keep: bool,
    /// With --keep, still verify the remaining files
    #[arg(long, requires = "keep")]
    pub verify: bool,
}

impl Parameters {
    pub fn get_files_per_unit(&self) -> u64 {
        if self.workload == WorkloadKind::Pipeline { FILES_PER_TASK } else { 1 }
    }
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Several hosts")]
pub(crate) struct HostArgs {
    /// Number of hosts that run this command together
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u32).range(1..=10_000))]
    pub host_count: u32,
    /// This host's index. Host 0 prints the report
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    pub host_index: u32,
    /// The address at which host 0 listens, and from which the others learn their peers' addresses
    #[arg(long, value_name = "HOST:PORT")]
    pub coordinator: Option<String>,
    /// Start without the hosts that have not joined host 0 after this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    pub join_timeout: Duration,
    /// Continue without a host that has been silent for this long
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = parse_host_timeout)]
    pub host_timeout: Duration,
}

pub(crate) const PROGRESS_REPORTS_PER_TIMEOUT: u32 = 10;

impl HostArgs {
    pub fn get_progress_interval(&self) -> Duration {
        self.host_timeout / PROGRESS_REPORTS_PER_TIMEOUT
    }

    /// After this long, an unanswered handoff is repeated through the coordinator.
    pub fn get_handoff_timeout(&self) -> Duration {
        self.host_timeout / 4
    }

    /// After this long in one operation, a host is removed from the run, unless most hosts are blocked too.
    pub fn get_operation_timeout(&self) -> Duration {
        self.host_timeout * 3
    }

    /// After this long without a message from host 0, a host exits.
    pub fn get_coordinator_timeout(&self) -> Duration {
        self.host_timeout * 6
    }
}

fn parse_host_timeout(text: &str) -> Result<Duration, String> {
    let timeout = parse_duration(text)?;
    if timeout < Duration::from_millis(100) { Err("expected at least 100ms".into()) } else { Ok(timeout) }
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    const MAX_DURATION: Duration = Duration::from_secs(365 * 86_400);
    match text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text)) {
        Ok(duration) if duration <= MAX_DURATION => Ok(duration),
        Ok(_) => Err("expected at most 365 days".into()),
        Err(error) => Err(error.to_string()),
    }
}

fn parse_count(text: &str) -> Result<u64, &'static str> {
    let count = text.parse().ok().map(|ByteSize(count)| count);
    count.filter(|count| (1..=1_000_000_000_000).contains(count)).ok_or("expected a count from 1 to 1T")
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|&share| share > 0.0 && share <= 1.0)
        .ok_or("expected a number above 0 and at most 1")
}

fn parse_number(text: &str, maximum: f64) -> Result<f64, String> {
    const MINIMUM: f64 = 0.001;
    let number = text.parse().ok().filter(|number| (MINIMUM..=maximum).contains(number));
    number.ok_or_else(|| format!("expected a number from {MINIMUM} to {maximum}"))
}

fn serialize_seconds<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(duration.as_secs_f64())
}
