//! The result of a run, as JSON or as a table.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use logmerge_runtime::ByteSize;
use serde::Serialize;

use crate::args::{BenchArgs, Parameters, WorkloadKind};
use crate::backlog::drain::LoadedDrainReport;
use crate::context::Run;

use crate::monitor::ClusterReport;
use crate::network::{LostHost, RunRecord};
use crate::statistics::{CheckResults, Failures, Latencies, Operation, Statistics};
use crate::time_series::{IntervalSummary, convert_to_unix_seconds};

const MIN_STEADY_DELETE_RATIO: f64 = 0.95;
const MAX_BACKLOG_ROWS: usize = 15;

#[derive(Debug, Serialize)]
pub(crate) struct LatencySummary {
    pub count: u64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl From<&Latencies> for LatencySummary {
    fn from(Latencies(histogram): &Latencies) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e6);
        Self { count: histogram.len(), mean_ms: histogram.mean() / 1e6, p50_ms, p99_ms, p999_ms, max_ms }
    }
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Throughput {
    /// From the end of the warm-up until the last commit has returned on every client.
    pub elapsed_seconds: f64,
    pub created_files: u64,
    pub deleted_files: u64,
    pub files_per_second: f64,
    /// Over `--duration` alone, for comparison with `--rate`.
    pub started_files_per_second: f64,
    pub tasks_per_second: Option<f64>,
    /// Whether the timed phase deleted about as many files as it created.
    pub is_steady_state: bool,
    /// All files of the run, over the time of the warm-up, the timed phase and the removal of the leftovers.
    pub lifecycle_files_per_second: Option<f64>,
    pub unstarted_files: u64,
    pub created_files_by_second: Vec<u64>,
}

#[derive(Debug, Serialize)]
pub(crate) struct PhaseTime {
    pub name: String,
    pub start_unix_seconds: f64,
    pub seconds: f64,
    /// From the start of the phase until each host, by index, had finished it.
    pub host_seconds: BTreeMap<u32, f64>,
}

impl PhaseTime {
    /// Call when the barrier that ends the phase has been released.
    pub fn new(name: String, start: Instant, record: &RunRecord) -> Self {
        let arrivals = record.arrival_times.iter();
        Self {
            name,
            start_unix_seconds: convert_to_unix_seconds(start),
            seconds: start.elapsed().as_secs_f64(),
            host_seconds: arrivals
                .map(|(&index, time)| (index, time.duration_since(start).as_secs_f64()))
                .collect(),
        }
    }
}

#[derive(Debug, Serialize)]
pub(crate) struct Report {
    #[serde(flatten)]
    pub parameters: Parameters,
    /// `mounts` or `library`.
    pub backend: &'static str,
    pub hosts: u32,
    pub clients: u32,
    pub directory: String,
    #[serde(flatten)]
    pub throughput: Throughput,
    #[serde(flatten)]
    pub checks: CheckResults,
    pub lost_hosts: Vec<LostHost>,
    /// Changes that were missed after their host was lost.
    pub uncommitted_changes: Failures,
    pub latencies: BTreeMap<Operation, LatencySummary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drain: Option<LoadedDrainReport>,
    pub cluster: Option<ClusterReport>,
    pub phases: Vec<PhaseTime>,
    /// The start of the warm-up, by the clock of host 0.
    pub start_unix_seconds: Option<f64>,
    pub time_series: Vec<IntervalSummary>,
}

impl Report {
    pub fn new(args: &BenchArgs, run: &Run) -> Self {
        Self {
            parameters: run.parameters.clone(),
            backend: if args.clients.is_some() { "library" } else { "mounts" },
            hosts: args.hosts.host_count,
            clients: run.client_count,
            directory: run.directory.clone(),
            throughput: Throughput::default(),
            checks: CheckResults::default(),
            latencies: BTreeMap::new(),
            drain: None,
            cluster: None,
            lost_hosts: Vec::new(),
            uncommitted_changes: Failures::default(),
            phases: Vec::new(),
            start_unix_seconds: None,
            time_series: Vec::new(),
        }
    }

    fn count_files(&self, unit_count: u64) -> u64 {
        unit_count * self.parameters.get_files_per_unit()
    }

    /// `statistics` are those of the hosts that completed the last commit.
    pub fn record_timed_phase(&mut self, statistics: &Statistics, record: &RunRecord, elapsed: Duration) {
        let lost_host_units: u64 = record.lost_hosts.iter().map(|host| host.committed_units).sum();
        let (unit_count, elapsed_seconds) =
            (statistics.count_created_units() + lost_host_units, elapsed.as_secs_f64());
        self.time_series = record.time_series.summarize_seconds(self.parameters.get_files_per_unit());
        self.throughput = Throughput {
            elapsed_seconds,
            created_files: self.count_files(unit_count),
            deleted_files: self.count_files(statistics.deleted_units),
            files_per_second: self.count_files(unit_count) as f64 / elapsed_seconds,
            started_files_per_second: self.count_files(unit_count) as f64
                / self.parameters.duration.as_secs_f64(),
            tasks_per_second: (self.parameters.workload == WorkloadKind::Pipeline)
                .then(|| unit_count as f64 / elapsed_seconds),
            is_steady_state: statistics.deleted_units as f64
                >= MIN_STEADY_DELETE_RATIO * statistics.count_created_units() as f64,
            lifecycle_files_per_second: None,
            unstarted_files: self.count_files(statistics.unstarted_units),
            created_files_by_second: statistics
                .created_units_by_second
                .iter()
                .map(|&count| self.count_files(count))
                .collect(),
        };
        self.latencies = summarize_latencies(statistics);
    }

    pub fn record_lifecycle(&mut self, statistics: &Statistics, elapsed: Duration) {
        let file_count = self.count_files(statistics.warmup_units + statistics.count_created_units());
        self.throughput.lifecycle_files_per_second = Some(file_count as f64 / elapsed.as_secs_f64());
    }
}

/// The name of an enum variant in the JSON report.
pub(crate) fn format_name(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}

pub(crate) fn write_row(
    output: &mut fmt::Formatter<'_>,
    label: &str,
    value: impl fmt::Display,
) -> fmt::Result {
    writeln!(output, "{label:<20}{value}")
}

pub(crate) fn write_checks(output: &mut fmt::Formatter<'_>, checks: &CheckResults) -> fmt::Result {
    for (label, failures) in [("wrong answers", &checks.wrong_answers), ("errors", &checks.errors)] {
        write_row(output, label, failures.count)?;
        failures.examples.iter().try_for_each(|example| writeln!(output, "  {example}"))?;
    }
    Ok(())
}

pub(crate) fn write_lost_hosts(output: &mut fmt::Formatter<'_>, hosts: &[LostHost]) -> fmt::Result {
    if !hosts.is_empty() {
        write_row(output, "lost hosts", hosts.len())?;
    }
    hosts.iter().try_for_each(|host| writeln!(output, "  host {}: {}", host.host_index, host.reason))
}

pub(crate) fn write_latencies(
    output: &mut fmt::Formatter<'_>,
    latencies: &BTreeMap<Operation, LatencySummary>,
) -> fmt::Result {
    writeln!(
        output,
        "\n{:<20}{:>11}{:>11}{:>11}{:>11}{:>11}{:>11}",
        "latency (ms)", "count", "mean", "p50", "p99", "p99.9", "max"
    )?;
    for (operation, row) in latencies {
        let columns = [row.mean_ms, row.p50_ms, row.p99_ms, row.p999_ms, row.max_ms]
            .map(|value| format!("{value:>11.3}"));
        write_row(output, &format_name(operation), format_args!("{:>11}{}", row.count, columns.concat()))?;
    }
    Ok(())
}

pub(crate) fn summarize_latencies(statistics: &Statistics) -> BTreeMap<Operation, LatencySummary> {
    statistics.latencies.iter().map(|(&operation, latencies)| (operation, latencies.into())).collect()
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            parameters: Parameters { workload, threads, seed, time_scale, .. },
            backend,
            clients,
            hosts,
            ..
        } = self;
        writeln!(
            output,
            "{} through {backend} (clients={clients}, threads={threads}, hosts={hosts}, seed={seed}, time_scale={time_scale})\n",
            format_name(workload)
        )?;
        self.throughput.fmt(output)?;
        self.drain.iter().try_for_each(|drain| drain.fmt(output))?;
        write_checks(output, &self.checks)?;
        write_lost_hosts(output, &self.lost_hosts)?;
        if !self.lost_hosts.is_empty() {
            write_row(output, "uncommitted changes", self.uncommitted_changes.count)?;
        }
        if self.parameters.keep {
            write_row(output, "kept directory", &self.directory)?;
        }
        write_latencies(output, &self.latencies)?;
        self.cluster.iter().try_for_each(|cluster| write!(output, "\n{cluster}"))
    }
}

impl fmt::Display for Throughput {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { created_files, deleted_files, elapsed_seconds, files_per_second, .. } = self;
        let remark = if self.is_steady_state {
            ""
        } else {
            " (not steady state: fewer deletes than creates; see --warmup)"
        };
        write_row(output, "files/s", format_args!("{files_per_second:.0}{remark}"))?;
        if let Some(rate) = self.tasks_per_second {
            write_row(output, "tasks/s", format_args!("{rate:.1}"))?;
        }
        if let Some(rate) = self.lifecycle_files_per_second {
            write_row(
                output,
                "lifecycle files/s",
                format_args!("{rate:.0} (whole run, until every file is deleted)"),
            )?;
        }
        write_row(
            output,
            "timed phase",
            format_args!("{created_files} created, {deleted_files} deleted, {elapsed_seconds:.2} s"),
        )?;
        if self.unstarted_files > 0 {
            write_row(
                output,
                "unstarted files",
                format_args!("{} (behind --rate at the end)", self.unstarted_files),
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for ClusterReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = self
            .is_backlog_flat
            .map_or("unknown (needs 120 s of samples)", |is_flat| if is_flat { "yes" } else { "no" });
        write_row(output, "backlog is flat", verdict)?;
        if self.samples.is_empty() {
            return Ok(());
        }
        if let Some(ratio) = self.backlog_growth_ratio {
            write_row(output, "backlog growth", format_args!("{ratio:.2}x (second half over first half)"))?;
        }
        write_row(
            output,
            "max unmerged",
            format_args!("{}, {:.1} s", ByteSize(self.max_unmerged_bytes), self.max_oldest_commit_seconds),
        )?;
        write_row(
            output,
            "commits",
            format_args!("{} ({} throttled)", self.commits, self.throttled_commits),
        )?;
        for (label, share) in [
            ("reached a log tree", self.estimated_log_tree_share),
            ("reached main tree", self.estimated_main_tree_share),
        ] {
            if let Some(share) = share {
                write_row(output, label, format_args!("{:.0}% of files (estimate)", 100.0 * share))?;
            }
        }
        writeln!(
            output,
            "\n{:>8}{:>14}{:>10}{:>12}{:>18}",
            "time (s)", "unmerged", "trees", "oldest (s)", "main tree items"
        )?;
        for sample in self.samples.iter().step_by(self.samples.len().div_ceil(MAX_BACKLOG_ROWS)) {
            let unmerged = ByteSize(sample.unmerged_bytes).to_string();
            writeln!(
                output,
                "{:>8.0}{unmerged:>14}{:>10}{:>12.1}{:>18}",
                sample.seconds, sample.backlog_trees, sample.oldest_commit_seconds, sample.main_tree_items
            )?;
        }
        Ok(())
    }
}
