//! Runs on a local directory that is passed several times as a mount.

mod aged_tree;
mod backlog;
mod faults;
mod hosts;
mod replay;
mod workloads;

use clap::Parser;
use tempfile::TempDir;

use crate::BenchArgs;
use crate::command::open_mounts;
use crate::report::Report;
use crate::runner::run_workload;
use crate::statistics::Operation;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: BenchArgs,
}

fn try_parse_args(command_line: &str) -> Result<BenchArgs, clap::Error> {
    let command = Command::try_parse_from(["bench"].into_iter().chain(command_line.split_whitespace()))?;
    // Ignores LOGMERGE_CONFIG.
    Ok(BenchArgs { config: None, ..command.args })
}

fn parse_args(command_line: &str, directory: &TempDir, mount_count: usize) -> BenchArgs {
    BenchArgs { mounts: vec![directory.path().into(); mount_count], ..try_parse_args(command_line).unwrap() }
}

async fn run_on_mounts(args: BenchArgs) -> anyhow::Result<Report> {
    run_workload(&args, open_mounts(&args)?, None).await
}

fn count_operations(report: &Report, operation: Operation) -> u64 {
    report.latencies.get(&operation).map_or(0, |summary| summary.count)
}

fn assert_clean_run(report: &Report, directory: &TempDir) {
    assert_eq!(report.checks.count_failures(), 0, "{report}");
    assert!(report.throughput.created_files > 0, "{report}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
