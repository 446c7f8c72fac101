//! `logmerge fsck`

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::ensure;
use indicatif::{ProgressBar, ProgressStyle};
use logmerge_admin::AdminClient;
use logmerge_check::fsck::{FsckOptions, FsckProgress, check_cluster, check_snapshot};

use crate::options::GlobalOptions;
use crate::process::{print_json, print_line};

const EXAMPLES: &str =
    "Checks one consistent view while the cluster serves, and changes nothing. Exits 0 only if it is clean.

Examples:
  logmerge fsck
  logmerge fsck --read-data --json
  logmerge fsck --snapshot before-upgrade";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Also read every data block and verify its checksum
    #[arg(long)]
    read_data: bool,
    /// Check only this snapshot, with its links and sizes. Without it, only the blocks of snapshots are checked
    #[arg(long = "snapshot", value_name = "NAME")]
    snapshot_name: Option<String>,
    /// Key ranges that are scanned at once
    #[arg(long, value_name = "COUNT", default_value_t = FsckOptions::default().concurrency)]
    concurrency: NonZeroUsize,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// How long to wait for a leader
    #[arg(long, value_name = "DURATION", default_value = "1min", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub async fn run(
    Arguments { read_data, snapshot_name, concurrency, json, timeout }: Arguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let transport = options.create_admin_transport()?;
    let style =
        ProgressStyle::with_template("pass {msg} {wide_bar} {human_pos}/{human_len} items, {eta} left")?;
    let progress_bar = ProgressBar::no_length().with_style(style);
    let report_progress = |progress: FsckProgress| {
        progress_bar.set_message(progress.pass_number.to_string());
        progress_bar.set_length(progress.total_items);
        progress_bar.set_position(progress.checked_items);
    };
    let fsck_options = FsckOptions { concurrency, read_data };
    let check = async {
        match &snapshot_name {
            Some(name) => check_snapshot(transport.clone(), name, &fsck_options, &report_progress).await,
            None => check_cluster(transport.clone(), &fsck_options, &report_progress).await,
        }
    };
    let warn = |error| progress_bar.suspend(|| eprintln!("waiting: {error}"));
    let result = AdminClient::new(transport.clone(), timeout).run_with_leader(check, warn).await;
    progress_bar.finish_and_clear();
    let report = result??;
    if json { print_json(&report) } else { print_line(report.to_string().trim_end()) }?;
    ensure!(report.is_clean(), "the {} is not clean", snapshot_name.map_or("file system", |_| "snapshot"));
    Ok(())
}
