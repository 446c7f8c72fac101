//! `logmerge status`

use std::time::Duration;

use logmerge_admin::AdminClient;
use logmerge_rpc::messages::ClusterStatus;
use logmerge_runtime::ByteSize;

use crate::options::GlobalOptions;
use crate::process::{print_json, print_line};

const EXAMPLES: &str =
    "Exits 0 if a leader answered, whether or not the cluster is healthy. Bytes count one replica.

Examples:
  logmerge status
  logmerge status --json | jq .backlog.trees";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// How long to wait for a leader
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub async fn run(Arguments { json, timeout }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match AdminClient::new(options.create_admin_transport()?, timeout).get_status().await {
        Ok(status) if json => print_json(&status),
        Ok(status) => print_line(format_status(&status)),
        Err(error) if json => {
            print_json(&serde_json::json!({ "healthy": false, "leader": null, "error": error.to_string() }))?;
            Err(error)
        }
        Err(error) => Err(error),
    }
}

fn describe_node(is_up: bool, is_caught_up: bool) -> &'static str {
    match (is_up, is_caught_up) {
        (false, _) => "DOWN",
        (true, false) => "catching up",
        (true, true) => "up",
    }
}

fn format_status(status: &ClusterStatus) -> String {
    let ClusterStatus { backlog, main_tree, space, merge, .. } = status;
    let mut lines = Vec::new();
    let mut add_row = |label: &str, value: String| lines.push(format!("{label:<11} {value}"));

    add_row("health", if status.healthy { "healthy" } else { "DEGRADED" }.into());
    add_row("clients", status.clients.to_string());
    add_row("commits", format!("{}, {} requests throttled", status.commit_count, status.throttled_count));
    add_row("active", format!("{} trees, {}", backlog.active_trees, ByteSize(backlog.active_bytes)));
    add_row(
        "backlog",
        format!(
            "{} trees, {}, oldest unmerged commit {:.0} s ago",
            backlog.trees,
            ByteSize(backlog.bytes),
            backlog.oldest_commit_seconds
        ),
    );
    add_row(
        "merge",
        match &merge.progress.round {
            _ if merge.paused => "PAUSED".into(),
            Some(round) => format!(
                "cut {}, {} of {} tasks spliced",
                round.cut_number, round.spliced_tasks, round.planned_tasks
            ),
            None => "idle".into(),
        },
    );
    add_row(
        "main tree",
        format!("{} items, {}, height {}", main_tree.items, ByteSize(main_tree.bytes), main_tree.height),
    );
    let [used, capacity, available] =
        [space.used_bytes, space.capacity_bytes, space.available_bytes].map(ByteSize);
    add_row("space", format!("{used} of {capacity} used, {available} available"));
    for server in &status.servers {
        let state = if status.leader == Some(server.index) {
            "leader"
        } else {
            describe_node(server.up, server.caught_up)
        };
        add_row(&format!("server {}", server.index), format!("{}  {state}", server.address));
    }
    for store in &status.stores {
        let [used, capacity] = [store.used_bytes, store.capacity_bytes].map(ByteSize);
        let usage = if store.up { format!(", {used} of {capacity} used") } else { String::new() };
        add_row(
            &format!("store {}", store.index),
            format!("{}  {}{usage}", store.address, describe_node(store.up, store.caught_up)),
        );
    }
    lines.join("\n")
}
