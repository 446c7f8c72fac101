//! `logmerge faults`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};

use crate::faults::history_file::check_files;
use crate::faults::load::{LoadOptions, run_load};
use crate::faults::network::enter_namespaces;
use crate::faults::{HarnessOptions, run_harness};
use crate::process::{print_json, print_line, watch_termination};

const EXAMPLES: &str = "Examples:
  logmerge faults run /var/tmp/faults --seed 1 --fault-count 100
  # On each host, while something else injects faults; and once more on one host at the end:
  logmerge faults workload /mnt/shared --history a.history --duration 5min --rate 200
  logmerge faults workload /mnt/shared --history last.history --read-all
  logmerge faults check *.history --server-logs server-*.log --max-clock-skew 10ms";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a new cluster in private namespaces, inject faults under load, and check it. Needs root and nftables
    Run(HarnessOptions),
    /// Send random requests through the mounts of this host, and record them with their results
    Workload(LoadOptions),
    /// Check recorded histories against the promises. Exits 0 only if there is no violation
    Check {
        /// The history of every workload that has used the directory
        #[arg(required = true, value_name = "HISTORY")]
        history_paths: Vec<PathBuf>,
        /// Everything that every server has logged since `format`. Without it, any uncommitted change may be lost
        #[arg(long = "server-logs", value_name = "FILE", num_args = 1..)]
        log_paths: Vec<PathBuf>,
        /// The largest difference between the clocks of two hosts
        #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
        max_clock_skew: Duration,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Run(options) => {
            enter_namespaces()?;
            tokio::select! {
                result = run_harness(options) => result,
                () = watch_termination()? => bail!("interrupted"),
            }
        }
        Action::Workload(options) => run_load(options).await,
        Action::Check { history_paths, log_paths, max_clock_skew, json } => {
            let report = check_files(&history_paths, &log_paths, max_clock_skew)?;
            if json { print_json(&report) } else { print_line(&report) }?;
            ensure!(report.is_clean(), "the history violates a promise");
            Ok(())
        }
    }
}
