//! The rows that `status` and `top` print.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::{Duration, UNIX_EPOCH};

use logmerge_rpc::messages::{
    ClusterStatus, FailureScope, ServerCondition, ServerId, ShardLoad, StoreMembership, StoreStatus,
};
use logmerge_runtime::{ByteSize, Settings};

/// More healthy stores than this share one row.
const MAX_LISTED_HEALTHY_STORES: usize = 8;

pub fn format_row(label: &str, value: impl Display) -> String {
    format!("{label:<11} {value}")
}

/// A silent client counts here, although it is no reason to delay the stop of a node.
pub fn is_healthy(status: &ClusterStatus) -> bool {
    status.healthy && status.silent_clients.recent_count == 0
}

pub fn format_summary(status: &ClusterStatus, settings: &Settings) -> Vec<String> {
    let ClusterStatus { backlog, main_tree, space, merge, .. } = status;
    let [used, capacity, available] =
        [space.used_bytes, space.capacity_bytes, space.available_bytes].map(ByteSize);
    let backlog_usage = format!(
        "{} of {} trees, {} of {}, log index {} of {}",
        backlog.trees,
        settings.backlog_hard_trees,
        ByteSize(backlog.bytes + backlog.active_bytes),
        settings.backlog_hard_bytes,
        ByteSize(backlog.index_bytes),
        settings.log_index_limit
    );
    let merge_state = match &merge.progress.round {
        _ if merge.paused => "PAUSED".into(),
        Some(round) => format!(
            "cut {}, {} of {} tasks spliced",
            round.cut_number, round.spliced_tasks, round.planned_tasks
        ),
        None => "idle".into(),
    };
    vec![
        format_row("health", if is_healthy(status) { "healthy" } else { "DEGRADED" }),
        match status.silent_clients.count {
            0 => format_row("clients", status.clients),
            silent_count => {
                format_row("clients", format!("{} registered, {silent_count} SILENT", status.clients))
            }
        },
        format_row(
            "commits",
            format!("{}, {} requests throttled", status.commit_count, status.throttled_count),
        ),
        format_row("active", format!("{} trees, {}", backlog.active_trees, ByteSize(backlog.active_bytes))),
        format_row("backlog", backlog_usage),
        format_row(
            "merge",
            format!("{merge_state}, oldest unmerged commit {:.0} s ago", backlog.oldest_commit_seconds),
        ),
        format_row(
            "main tree",
            format!("{} items, {}, height {}", main_tree.items, ByteSize(main_tree.bytes), main_tree.height),
        ),
        format_row("space", format!("{used} of {capacity} used, {available} available")),
    ]
}

pub fn format_rollback(status: &ClusterStatus) -> Option<String> {
    let time =
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(status.last_rollback_time?));
    Some(format_row("rollback", format!("at {time}, by `logmerge recover`; earlier commits may be lost")))
}

fn describe_node(is_up: bool, is_caught_up: bool) -> &'static str {
    match (is_up, is_caught_up) {
        (false, _) => "DOWN",
        (true, false) => "catching up",
        (true, true) => "up",
    }
}

pub fn format_server_label(server_id: ServerId) -> String {
    format!("server {server_id}")
}

/// Returns the text that continues the row of a server, which is empty if it has no lock shard.
pub fn format_shard_load(load: &ShardLoad) -> String {
    match *load {
        ShardLoad { shards: 0, .. } => String::new(),
        ShardLoad { shards, clients, lock_ranges, .. } => {
            format!(", {shards} shards, {lock_ranges} lock ranges, {clients} clients")
        }
    }
}

pub fn format_servers(status: &ClusterStatus) -> impl Iterator<Item = String> {
    let servers = status.servers.iter().map(|server| {
        let is_leader = status.leader == Some(server.index);
        let state = if is_leader { "leader" } else { describe_node(server.up, server.caught_up) };
        let speed = if server.slow && server.caught_up { ", SLOW" } else { "" };
        let load = format_shard_load(&server.load);
        let label = format_server_label(ServerId::for_voter(server.index));
        format_row(&label, format!("{}  {state}{speed}{load}", server.address))
    });
    let shard_servers = status.shard_servers.iter().map(|server| {
        let state = match server.condition {
            ServerCondition::Ready => "up",
            ServerCondition::Slow => "SLOW",
            ServerCondition::Draining => "draining",
            ServerCondition::Down => "DOWN",
            ServerCondition::Unreachable => "UNREACHABLE",
        };
        let load = format_shard_load(&server.load);
        format_row(&format_server_label(server.id), format!("{}  {state}, no vote{load}", server.address))
    });
    servers.chain(shard_servers)
}

fn format_store(store: &StoreStatus, is_witness: bool) -> String {
    let state = if store.write_error.is_some() {
        "CANNOT WRITE"
    } else if store.unreachable {
        "UNREACHABLE"
    } else if store.misses_writes {
        "MISSES WRITES"
    } else {
        describe_node(store.up, store.caught_up)
    };
    let membership = match store.membership {
        StoreMembership::Active => "",
        _ if store.is_drained() => ", drained",
        _ => ", draining",
    };
    let [used, capacity] = [store.used_bytes, store.capacity_bytes].map(ByteSize);
    let usage = if store.up { format!(", {used} of {capacity} used") } else { String::new() };
    let role = if is_witness { ", witness" } else { "" };
    let StoreStatus { index, address, failure_domain, .. } = store;
    format_row(
        &format!("store {index}"),
        format!("{address}  {state}{membership}{usage}, in {}{role}", failure_domain.escape_debug()),
    )
}

fn summarize_stores(stores: &[&StoreStatus]) -> String {
    let domain_count = BTreeSet::from_iter(stores.iter().map(|store| &store.failure_domain)).len();
    let percentages =
        stores.iter().map(|store| store.used_bytes.saturating_mul(100) / store.capacity_bytes.max(1));
    let [least, most] = [percentages.clone().min(), percentages.max()].map(Option::unwrap_or_default);
    let domains = if domain_count == 1 { "failure domain" } else { "failure domains" };
    format_row(
        "stores",
        format!("{} up, in {domain_count} {domains}, {least}% to {most}% used", stores.len()),
    )
}

pub fn format_stores(status: &ClusterStatus, lists_all: bool) -> Vec<String> {
    let tolerance = match status.tolerated_failure {
        Some(FailureScope::FailureDomain) => "survives the loss of any one failure domain",
        Some(FailureScope::Host) => "survives the loss of any one host, but NOT of a failure domain",
        Some(FailureScope::Store) => "survives the loss of any one store, but NOT of a host",
        None => "does NOT survive the loss of a store",
    };
    let mut placement = format!("{} groups, {tolerance}", status.placement_groups);
    if !status.critical_store_pairs.is_empty() {
        let pairs = status.critical_store_pairs.iter().map(|[first, second]| format!("{first} and {second}"));
        placement += &format!("; commits stop without stores {}", Vec::from_iter(pairs).join(", or "));
    }
    let mut rows = vec![format_row("placement", placement)];
    let (healthy_stores, mut listed_stores): (Vec<_>, Vec<_>) = status
        .stores
        .iter()
        .partition(|store| store.caught_up && store.membership == StoreMembership::Active);
    if lists_all || healthy_stores.len() <= MAX_LISTED_HEALTHY_STORES {
        listed_stores = status.stores.iter().collect();
    } else {
        rows.push(summarize_stores(&healthy_stores));
    }
    rows.extend(
        listed_stores.into_iter().map(|store| format_store(store, status.witnesses.contains(&store.index))),
    );
    rows
}
