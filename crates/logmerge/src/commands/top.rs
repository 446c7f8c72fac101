//! `logmerge top`

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use logmerge_admin::{AdminClient, list_problems};
use logmerge_fs::{FileSystem, InodeNumber, Options};
use logmerge_rpc::messages::{ClusterStatus, ServerId, ShardLoad};
use logmerge_runtime::{ByteSize, Settings};

use crate::options::GlobalOptions;
use crate::process::{format_node_name, print_line, watch_termination};
use crate::status_text::{format_row, format_server_label, format_shard_load, format_summary};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Entries of a parent that are searched for a directory's name.
const MAX_SEARCHED_ENTRIES: usize = 100_000;

const EXAMPLES: &str = "Examples:
  logmerge top --paths
  logmerge top --once --interval 10s";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The time over which rates are measured
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Print one report and exit
    #[arg(long)]
    once: bool,
    /// Show the paths of contended directories. This joins as a client and lists their ancestors, as `ls` would
    #[arg(long)]
    paths: bool,
}

struct Monitor {
    admin: AdminClient,
    settings: Settings,
    file_system: Option<FileSystem>,
    /// Of the directories in the last report.
    directory_names: BTreeMap<InodeNumber, String>,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_admin_transport()?;
    let mut monitor = Monitor {
        admin: AdminClient::new(transport.clone(), REQUEST_TIMEOUT),
        settings: transport.config().settings.clone(),
        file_system: None,
        directory_names: BTreeMap::new(),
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

/// Returns a row for each server that has lock shards.
fn format_shard_rates(previous: &ClusterStatus, status: &ClusterStatus, elapsed_seconds: f64) -> Vec<String> {
    let previous_loads = list_shard_loads(previous);
    let loads = list_shard_loads(status).into_iter().filter(|(_, load)| load.shards > 0);
    let rows = loads.map(|(server_id, load)| {
        let previous_count = previous_loads.get(&server_id).map_or(0, |load| load.messages);
        let rate = load.messages.saturating_sub(previous_count) as f64 / elapsed_seconds;
        format_row(
            &format_server_label(server_id),
            format!("{rate:.0} lock messages/s{}", format_shard_load(&load)),
        )
    });
    rows.collect()
}

impl Monitor {
    async fn print_reports(&mut self, arguments: &Arguments) -> anyhow::Result<()> {
        let interval = arguments.interval.max(logmerge_admin::POLL_INTERVAL);
        if arguments.once {
            return print_line(self.build_report(interval).await?);
        }
        let separator = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "\n" };
        loop {
            let report = self.build_report(interval).await;
            print_line(format!(
                "{separator}{}",
                report.as_ref().map_or_else(ToString::to_string, String::clone)
            ))?;
            if report.is_err() {
                tokio::time::sleep(interval).await;
            }
        }
    }

    async fn build_report(&mut self, interval: Duration) -> anyhow::Result<String> {
        let (previous, start_time) = (self.admin.get_unverified_status().await?, Instant::now());
        tokio::time::sleep(interval).await;
        let status = self.admin.get_unverified_status().await?;
        let elapsed_seconds = start_time.elapsed().as_secs_f64();
        let compute_rate = |get_total: fn(&ClusterStatus) -> u64| {
            (get_total(&status).saturating_sub(get_total(&previous)) as f64 / elapsed_seconds).ceil() as u64
        };
        let mut lines = format_summary(&status, &self.settings);
        let commit_rates = format!(
            "{} commits/s, {} throttled requests/s",
            compute_rate(|status| status.commit_count),
            compute_rate(|status| status.throttled_count)
        );
        let merge_rates = format!(
            "{} tasks/s, {}/s read, {}/s written",
            compute_rate(|status| status.merge.progress.tasks),
            ByteSize(compute_rate(|status| status.merge.progress.read_bytes)),
            ByteSize(compute_rate(|status| status.merge.progress.written_bytes))
        );
        lines.extend([format_row("commit rate", commit_rates), format_row("merge rate", merge_rates)]);
        lines.extend(format_shard_rates(&previous, &status, elapsed_seconds));
        lines.extend(self.format_contended_directories().await?);
        lines.extend(list_problems(&status, &self.settings).iter().map(|problem| format!("\n{problem}")));
        Ok(lines.join("\n"))
    }

    async fn format_contended_directories(&mut self) -> anyhow::Result<Vec<String>> {
        let directories = self.admin.list_contended_directories().await?;
        if directories.is_empty() {
            return Ok(vec![format_row("contended", "no directory")]);
        }
        let clients = self.admin.list_clients().await?;
        let mut previous_names = std::mem::take(&mut self.directory_names);
        let mut lines = Vec::new();
        for directory in directories {
            let name = match previous_names.remove(&directory.inode) {
                Some(name) => name,
                None => match tokio::time::timeout(REQUEST_TIMEOUT, self.find_path(directory.inode)).await {
                    Ok(Some(path)) => format!("{path:?}"),
                    _ => format!("inode {}", directory.inode),
                },
            };
            let writer = clients.iter().find(|client| client.id == directory.last_writer);
            let writer_name = writer.map_or("a former client", |client| &client.name).escape_debug();
            let change_count = directory.writer_changes;
            lines.push(format_row(
                "contended",
                format!("{name}, {change_count} changes of writer, last {writer_name}"),
            ));
            self.directory_names.insert(directory.inode, name);
        }
        Ok(lines)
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
