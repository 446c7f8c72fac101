//! `logmerge top`

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use logmerge_admin::{AdminClient, list_problems};
use logmerge_fs::{FileSystem, InodeNumber, Options};
use logmerge_rpc::messages::{
    ClusterStatus, ContendedDirectory, LoadOrder, LoadQuery, LoadSummary, MAX_LOAD_ROWS, ServerId, ShardLoad,
};
use logmerge_runtime::{ByteSize, Settings};
use serde::{Serialize, Serializer};

use crate::load_text::format_load;
use crate::options::GlobalOptions;
use crate::process::{format_node_name, print_line, watch_termination};
use crate::status_text::{format_row, format_server_label, format_shard_load, format_summary, is_healthy};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Entries of a parent that are searched for a directory's name.
const MAX_SEARCHED_ENTRIES: usize = 100_000;

const EXAMPLES: &str =
    "The load of each mount and uid is that of the mounts' latest reports, whatever the interval.

Examples:
  logmerge top --paths
  logmerge top --sort bytes --limit 3
  logmerge top --once --json | jq .load.uids
  logmerge top --once --interval 10s";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The time over which the servers' rates are measured
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Print one report and exit
    #[arg(long)]
    once: bool,
    /// Show the paths of contended directories. This joins as a client and lists their ancestors, as `ls` would
    #[arg(long)]
    paths: bool,
    /// Print each report as one line of JSON
    #[arg(long)]
    json: bool,
    /// The order of the clients and of the uids
    #[arg(long, value_name = "KEY", default_value = "operations")]
    sort: SortKey,
    /// The most clients, and the most uids, to show
    #[arg(long, value_name = "COUNT", default_value = "10", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_LOAD_ROWS)))]
    limit: u32,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SortKey {
    Operations,
    Bytes,
    Latency,
}

#[derive(Serialize)]
struct Report {
    #[serde(skip)]
    summary_lines: Vec<String>,
    healthy: bool,
    commits_per_second: f64,
    throttled_requests_per_second: f64,
    merge_tasks_per_second: f64,
    merge_read_bytes_per_second: f64,
    merge_written_bytes_per_second: f64,
    shard_hosts: Vec<ShardRate>,
    contended_directories: Vec<DirectoryRow>,
    load: Option<LoadSummary>,
    problems: Vec<String>,
}

/// Of a server that has lock shards.
#[derive(Serialize)]
struct ShardRate {
    server_id: ServerId,
    messages_per_second: f64,
    load: ShardLoad,
}

#[derive(Serialize)]
struct DirectoryRow {
    inode: InodeNumber,
    #[serde(serialize_with = "serialize_lossy_path")]
    path: Option<PathBuf>,
    writer_changes: u64,
    last_writer_name: Option<String>,
}

/// A name need not be UTF-8.
fn serialize_lossy_path<S: Serializer>(path: &Option<PathBuf>, serializer: S) -> Result<S::Ok, S::Error> {
    path.as_ref().map(|path| path.to_string_lossy()).serialize(serializer)
}

struct Monitor {
    admin: AdminClient,
    settings: Settings,
    file_system: Option<FileSystem>,
    /// Of the directories in the last report.
    directory_paths: BTreeMap<InodeNumber, Option<PathBuf>>,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_admin_transport()?;
    let mut monitor = Monitor {
        admin: AdminClient::new(transport.clone(), REQUEST_TIMEOUT),
        settings: transport.config().settings.clone(),
        file_system: None,
        directory_paths: BTreeMap::new(),
    };
    if arguments.paths {
        // Unlike `connect`, this fails if there is no leader.
        monitor.admin.get_unverified_status().await?;
        monitor.file_system =
            Some(FileSystem::connect(transport, Options::for_mount(format_node_name("top"))).await?);
    }
    let result = tokio::select! {
        result = monitor.print_reports(&arguments) => result,
        () = watch_termination()? => Ok(()),
    };
    if let Some(file_system) = monitor.file_system {
        // If this fails, the leader fences the client, which has changed nothing.
        let _ = tokio::time::timeout(REQUEST_TIMEOUT, file_system.close()).await;
    }
    result
}

fn list_shard_loads(status: &ClusterStatus) -> BTreeMap<ServerId, ShardLoad> {
    let voters = status.servers.iter().map(|server| (ServerId::for_voter(server.index), server.load));
    voters.chain(status.shard_servers.iter().map(|server| (server.id, server.load))).collect()
}

fn list_shard_rates(
    previous: &ClusterStatus,
    status: &ClusterStatus,
    elapsed_seconds: f64,
) -> Vec<ShardRate> {
    let previous_loads = list_shard_loads(previous);
    let loads = list_shard_loads(status).into_iter().filter(|(_, load)| load.shards > 0);
    let rates = loads.map(|(server_id, load)| {
        let previous_count = previous_loads.get(&server_id).map_or(0, |load| load.messages);
        let messages_per_second = load.messages.saturating_sub(previous_count) as f64 / elapsed_seconds;
        ShardRate { server_id, messages_per_second, load }
    });
    rates.collect()
}

impl Report {
    fn format_text(&self) -> String {
        let commit_rates = format!(
            "{} commits/s, {} throttled requests/s",
            self.commits_per_second.ceil(),
            self.throttled_requests_per_second.ceil()
        );
        let merge_rates = format!(
            "{} tasks/s, {}/s read, {}/s written",
            self.merge_tasks_per_second.ceil(),
            ByteSize(self.merge_read_bytes_per_second.ceil() as u64),
            ByteSize(self.merge_written_bytes_per_second.ceil() as u64)
        );
        let mut lines = self.summary_lines.clone();
        lines.extend([format_row("commit rate", commit_rates), format_row("merge rate", merge_rates)]);
        lines.extend(self.shard_hosts.iter().map(|ShardRate { server_id, messages_per_second, load }| {
            let text = format!("{messages_per_second:.0} lock messages/s{}", format_shard_load(load));
            format_row(&format_server_label(*server_id), text)
        }));
        lines.extend(self.contended_directories.iter().map(|directory| {
            let name = (directory.path.as_ref())
                .map_or(format!("inode {}", directory.inode), |path| format!("{path:?}"));
            let writer_name =
                directory.last_writer_name.as_deref().unwrap_or("a former client").escape_debug();
            format_row(
                "contended",
                format!("{name}, {} changes of writer, last {writer_name}", directory.writer_changes),
            )
        }));
        if self.contended_directories.is_empty() {
            lines.push(format_row("contended", "no directory"));
        }
        lines.extend(format_load(self.load.as_ref()));
        lines.extend(self.problems.iter().map(|problem| format!("\n{problem}")));
        lines.join("\n")
    }
}

impl Monitor {
    async fn print_reports(&mut self, arguments: &Arguments) -> anyhow::Result<()> {
        let interval = arguments.interval.max(logmerge_admin::POLL_INTERVAL);
        let order = match arguments.sort {
            SortKey::Operations => LoadOrder::Operations,
            SortKey::Bytes => LoadOrder::Bytes,
            SortKey::Latency => LoadOrder::Latency,
        };
        let separator = match io::stdout().is_terminal() {
            _ if arguments.once => "",
            true => CLEAR_SCREEN,
            false => "\n",
        };
        loop {
            let report = self.build_report(interval, LoadQuery { order, row_limit: arguments.limit }).await;
            match &report {
                Ok(report) if arguments.json => print_line(serde_json::to_string(report)?)?,
                Ok(report) => print_line(format!("{separator}{}", report.format_text()))?,
                Err(error) if arguments.json => {
                    print_line(serde_json::json!({ "healthy": false, "error": error.to_string() }))?
                }
                Err(_) if arguments.once => {}
                Err(error) => print_line(format!("{separator}{error}"))?,
            }
            if arguments.once {
                return report.map(drop);
            } else if report.is_err() {
                tokio::time::sleep(interval).await;
            }
        }
    }

    async fn build_report(&mut self, interval: Duration, query: LoadQuery) -> anyhow::Result<Report> {
        let (previous, start_time) = (self.admin.get_unverified_status().await?, Instant::now());
        tokio::time::sleep(interval).await;
        let status = self.admin.get_unverified_status().await?;
        let elapsed_seconds = start_time.elapsed().as_secs_f64();
        let compute_rate = |get_total: fn(&ClusterStatus) -> u64| {
            get_total(&status).saturating_sub(get_total(&previous)) as f64 / elapsed_seconds
        };
        Ok(Report {
            summary_lines: format_summary(&status, &self.settings),
            healthy: is_healthy(&status),
            commits_per_second: compute_rate(|status| status.commit_count),
            throttled_requests_per_second: compute_rate(|status| status.throttled_count),
            merge_tasks_per_second: compute_rate(|status| status.merge.progress.tasks),
            merge_read_bytes_per_second: compute_rate(|status| status.merge.progress.read_bytes),
            merge_written_bytes_per_second: compute_rate(|status| status.merge.progress.written_bytes),
            shard_hosts: list_shard_rates(&previous, &status, elapsed_seconds),
            load: self.admin.get_load(query).await?,
            contended_directories: self.list_contended_directories().await?,
            problems: list_problems(&status, &self.settings),
        })
    }

    async fn list_contended_directories(&mut self) -> anyhow::Result<Vec<DirectoryRow>> {
        let directories = self.admin.list_contended_directories().await?;
        if directories.is_empty() {
            return Ok(Vec::new());
        }
        let clients = self.admin.list_clients().await?;
        let mut previous_paths = std::mem::take(&mut self.directory_paths);
        let mut rows = Vec::new();
        for ContendedDirectory { inode, writer_changes, last_writer } in directories {
            let path = match previous_paths.remove(&inode) {
                Some(path) => path,
                None => tokio::time::timeout(REQUEST_TIMEOUT, self.find_path(inode)).await.ok().flatten(),
            };
            self.directory_paths.insert(inode, path.clone());
            let writer = clients.iter().find(|client| client.id == last_writer);
            rows.push(DirectoryRow {
                inode,
                path,
                writer_changes,
                last_writer_name: writer.map(|client| client.name.clone()),
            });
        }
        Ok(rows)
    }

    async fn find_path(&self, mut directory: InodeNumber) -> Option<PathBuf> {
        let file_system = self.file_system.as_ref()?;
        let mut names = Vec::new();
        while directory != InodeNumber::ROOT {
            let parent = file_system.get_parent(directory).await.ok()?;
            let entries = file_system.list_entries(parent, None, MAX_SEARCHED_ENTRIES).await.ok()?;
            names.push(entries.into_iter().find(|entry| entry.inode == directory)?.name);
            directory = parent;
        }
        Some(names.into_iter().chain([OsString::from("/")]).rev().collect())
    }
}
