//! `logmerge status`

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use logmerge_admin::{AdminClient, find_refusals, list_problems};
use logmerge_rpc::messages::ClusterStatus;
use logmerge_runtime::Settings;

use crate::mount_control::{describe_refusal, read_mount_status};
use crate::options::GlobalOptions;
use crate::process::{print_json, print_line};
use crate::progress::wait_with_progress;
use crate::status_text::{format_rollback, format_servers, format_stores, format_summary, is_healthy};

const EXAMPLES: &str =
    "Exits 0 if a leader answered, whether or not the cluster is healthy. Bytes count one replica.
With PATH it asks only that mount, needs no credentials, and exits 1 if the mount cannot serve, refuses a user's changes or does not answer.

Examples:
  logmerge status
  logmerge status --json | jq .backlog.trees
  logmerge status /mnt/shared || scontrol update nodename=$(hostname -s) state=drain reason=logmerge
  systemctl restart logmerge-store@0 && logmerge status --wait";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// A mount point on this node, whose status is shown instead of the cluster's
    #[arg(conflicts_with = "wait")]
    path: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// List every store, instead of a summary of the healthy ones if there are more than eight
    #[arg(long, conflicts_with = "path")]
    all_stores: bool,
    /// First wait until the cluster is healthy and no replica is moving, so that it is safe to stop a node. It waits for no silent client
    #[arg(long)]
    wait: bool,
    /// How long to wait for a leader, or for the mount
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[derive(serde::Serialize)]
struct StatusReport {
    #[serde(flatten)]
    status: ClusterStatus,
    problems: Vec<String>,
}

pub async fn run(
    Arguments { path, json, all_stores, wait, timeout }: Arguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    if let Some(path) = path {
        return show_mount_status(&path, json, timeout).await;
    }
    let transport = options.create_admin_transport()?;
    let (admin, settings) = (AdminClient::new(transport.clone(), timeout), &transport.config().settings);
    let result =
        if wait { wait_until_healthy(&admin, settings).await } else { admin.get_unverified_status().await };
    if json && let Err(error) = &result {
        let error = error.to_string();
        print_json(
            &serde_json::json!({ "healthy": false, "leader": null, "error": error, "problems": [error] }),
        )?;
    }
    let mut status = result?;
    find_refusals(&transport, &mut status).await;
    let problems = list_problems(&status, settings);
    if json {
        status.healthy = is_healthy(&status);
        return print_json(&StatusReport { status, problems });
    }
    let mut lines = format_summary(&status, settings);
    lines.extend(format_rollback(&status));
    lines.extend(format_servers(&status).chain(format_stores(&status, all_stores)));
    lines.extend(problems.iter().map(|problem| format!("\n{problem}")));
    print_line(lines.join("\n"))
}

async fn show_mount_status(path: &Path, json: bool, timeout: Duration) -> anyhow::Result<()> {
    let result = read_mount_status(path, timeout).await;
    match &result {
        Ok(status) if json => print_json(status)?,
        Err(error) if json => print_json(
            &serde_json::json!({ "healthy": false, "outage": null, "refusals": [], "error": format!("{error:#}") }),
        )?,
        Ok(status) if status.healthy => {
            print_line("The mount is connected, and accepts every user's changes.")?
        }
        Ok(status) => {
            let outage = status
                .outage
                .map(|outage| format!("The mount cannot serve ({outage}). {}", outage.describe_remedy()));
            outage.into_iter().chain(status.refusals.iter().map(describe_refusal)).try_for_each(print_line)?
        }
        Err(_) => {}
    }
    let status = result?;
    anyhow::ensure!(status.outage.is_none(), "the mount cannot serve (path={path:?})");
    anyhow::ensure!(status.healthy, "the mount refuses changes (path={path:?})");
    Ok(())
}

/// The leader counts a stopped node as up for half a lease, so the cluster must stay healthy for longer than that.
/// A healthy store may lack the latest blocks, so each must also reach the ledger version of the start of that period.
async fn wait_until_healthy(admin: &AdminClient, settings: &Settings) -> anyhow::Result<ClusterStatus> {
    let mut healthy_since = None;
    wait_with_progress(admin, |status| {
        if status.healthy && status.moving_groups == 0 {
            let (start_time, ledger_version) =
                *healthy_since.get_or_insert((Instant::now(), status.ledger_version));
            let is_confirmed = start_time.elapsed().as_secs_f64() > status.lease_seconds * 0.6
                && status.stores.iter().all(|store| store.reconciled_version >= ledger_version);
            return (!is_confirmed).then(|| "confirming that every node is up".into());
        }
        healthy_since = None;
        Some(list_problems(status, settings).join(" "))
    })
    .await
}
