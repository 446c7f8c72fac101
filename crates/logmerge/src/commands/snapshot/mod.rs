//! `logmerge snapshot`

mod listing;

use std::time::Duration;

use anyhow::{Context, bail};
use logmerge_admin::AdminClient;
use logmerge_fuse::SNAPSHOT_NAME_TTL;
use logmerge_rpc::messages::{SnapshotSchedule, SnapshotTree, check_schedule_name, check_snapshot_name};

use self::listing::{ListReport, ScheduleRow, SnapshotRow, describe_missing_clients, format_schedule_table};
use super::scan::diff;
use crate::options::GlobalOptions;
use crate::process::{print_json, print_line, watch_termination};
use crate::progress::create_spinner;

/// Covers the kernel's rounding of a name's TTL, and the delay of the reply that carries it.
const NAME_TTL_MARGIN: Duration = Duration::from_millis(100);

const HELP: &str = "A snapshot is a read-only state of the whole file system. Users restore files by copying them from a snapshot mount.

Examples:
  logmerge snapshot create before-cleanup
  logmerge snapshot schedule set hourly --every 1h --keep 24
  logmerge snapshot list
  logmerge mount --snapshots /mnt/snapshots &
  cp -a /mnt/snapshots/before-cleanup/projects/a /mnt/shared/projects/
  logmerge snapshot delete before-cleanup";

const SCHEDULE_HELP: &str =
    "The leader creates NAME-TIME in each interval, and deletes the schedule's oldest snapshots.

Examples:
  logmerge snapshot schedule set hourly --every 1h --keep 24
  logmerge snapshot schedule set daily --every 1day --keep 14
  logmerge snapshot schedule list
  logmerge snapshot schedule remove hourly";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    Request(RequestAction),
    /// List the files that were added, removed, renamed or modified between two snapshots
    Diff(diff::Arguments),
}

#[derive(clap::Subcommand)]
enum RequestAction {
    /// Create a snapshot of every call that has returned, synced or not, and wait until it can be read
    Create {
        /// Up to 128 ASCII letters, digits and `._-+:`, starting with a letter or a digit
        #[arg(value_parser = parse_snapshot_name)]
        name: String,
        /// Return once the contents are fixed and durable. They can be read after the next merge
        #[arg(long)]
        no_wait: bool,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Show the snapshots, oldest first, and the space that each retains
    List {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Delete snapshots. Their space is freed in the background
    Delete {
        /// Nothing is deleted unless all exist
        #[arg(required = true, value_name = "NAME", value_parser = parse_snapshot_name)]
        names: Vec<String>,
    },
    /// Create snapshots periodically, and keep the newest
    #[command(subcommand, after_help = SCHEDULE_HELP)]
    Schedule(ScheduleAction),
}

#[derive(clap::Subcommand)]
enum ScheduleAction {
    /// Add or change a schedule
    Set {
        /// Starts the names of its snapshots. Up to 64 ASCII letters, digits and `._-+:`
        #[arg(value_parser = parse_schedule_name)]
        name: String,
        /// The interval, such as 15min, 1h or 1day. Intervals are counted from 1970 in UTC
        #[arg(long = "every", value_name = "DURATION", value_parser = humantime::parse_duration)]
        interval: Duration,
        /// How many of its snapshots to keep. Older ones are deleted
        #[arg(long = "keep", value_name = "COUNT")]
        keep_count: u32,
    },
    /// Show the schedules, and why a schedule's last attempt has failed
    List {
        /// Print one JSON array
        #[arg(long)]
        json: bool,
    },
    /// Remove a schedule. Its snapshots remain
    Remove {
        /// The name that was given to `set`
        #[arg(value_parser = parse_schedule_name)]
        name: String,
    },
}

fn parse_snapshot_name(text: &str) -> Result<String, String> {
    check_snapshot_name(text).map(|()| text.to_owned())
}

fn parse_schedule_name(text: &str) -> Result<String, String> {
    check_schedule_name(text).map(|()| text.to_owned())
}

async fn create_snapshot(
    admin: &AdminClient,
    name: &str,
    no_wait: bool,
    is_json: bool,
) -> anyhow::Result<()> {
    let spinner = create_spinner("waiting for every client to commit");
    let mut snapshot = admin.create_snapshot(name).await?;
    if let Some(warning) = describe_missing_clients(&snapshot) {
        spinner.suspend(|| eprintln!("warning: {warning}"));
    }
    if !no_wait {
        spinner.set_message("the contents are fixed; waiting for the merge that makes them readable");
        snapshot.tree = SnapshotTree::Merged(admin.wait_for_snapshot(snapshot.id).await?);
    }
    spinner.finish_and_clear();
    if is_json {
        print_json(&SnapshotRow::new(&snapshot))
    } else {
        print_line(format!("created snapshot {name}"))
    }
}

async fn delete_snapshots(admin: &AdminClient, mut names: Vec<String>) -> anyhow::Result<()> {
    names.sort();
    names.dedup();
    let snapshots = admin.list_snapshots().await?.snapshots;
    if let Some(name) = names.iter().find(|name| snapshots.iter().all(|snapshot| snapshot.name != **name)) {
        bail!("no such snapshot (name={name:?})");
    }
    for name in names {
        admin.delete_snapshot(&name).await?;
        print_line(format!("deleted snapshot {name}"))?;
    }
    // A later snapshot of the same name must not show these contents on any mount.
    tokio::time::sleep(SNAPSHOT_NAME_TTL + NAME_TTL_MARGIN).await;
    Ok(())
}

async fn run_schedule_action(admin: &AdminClient, action: ScheduleAction) -> anyhow::Result<()> {
    match action {
        ScheduleAction::Set { name, interval, keep_count } => {
            let schedule = SnapshotSchedule { interval, keep_count };
            schedule.check_limits().map_err(anyhow::Error::msg)?;
            admin.set_snapshot_schedule(&name, Some(schedule)).await?;
            let interval = humantime::format_duration(interval);
            print_line(format!("schedule {name} creates a snapshot every {interval}, and keeps {keep_count}"))
        }
        ScheduleAction::List { json } => {
            let rows = Vec::from_iter(admin.list_snapshots().await?.schedules.iter().map(ScheduleRow::new));
            if json { print_json(&rows) } else { print_line(format_schedule_table(&rows)) }
        }
        ScheduleAction::Remove { name } => {
            admin.set_snapshot_schedule(&name, None).await?;
            print_line(format!("removed schedule {name}; its snapshots remain"))
        }
    }
}

async fn run_action(admin: &AdminClient, action: RequestAction) -> anyhow::Result<()> {
    match action {
        RequestAction::Create { name, no_wait, json } => {
            create_snapshot(admin, &name, no_wait, json).await.context("create snapshot failed")
        }
        RequestAction::List { json } => {
            let report = ListReport::new(&admin.list_snapshots().await?);
            if json { print_json(&report) } else { print_line(report) }
        }
        RequestAction::Delete { names } => delete_snapshots(admin, names).await,
        RequestAction::Schedule(action) => run_schedule_action(admin, action).await,
    }
}

pub async fn run(Arguments { action }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let action = match action {
        Action::Diff(arguments) => return diff::run(arguments, options).await,
        Action::Request(action) => action,
    };
    let (admin, termination) = (options.create_admin_client()?, watch_termination()?);
    tokio::select! {
        result = run_action(&admin, action) => result,
        () = termination => bail!("interrupted; the cluster may still finish the request, which `logmerge snapshot list` shows"),
    }
}
