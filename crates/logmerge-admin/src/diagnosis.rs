//! Describes what is wrong with a cluster, and what its administrator should do.

use std::collections::BTreeSet;

use futures::future::join_all;
use logmerge_rpc::messages::{
    ClusterStatus, FailureScope, MAX_CLOCK_LEAD, MAX_SEGMENTS_PER_WRITABLE_SEGMENT, NodeKey, NodeKind,
    PendingIntentLog, REPLICA_COUNT, RefusedPeer, ServerCondition, SilentClients, StoreMembership,
    StoreStatus,
};
use logmerge_rpc::{RpcError, Service, Transport};
use logmerge_runtime::{ByteSize, Settings};

use crate::Recovery;

const LOW_SPACE_PERCENT: u64 = 10;
/// Merging counts as stalled when a commit stays unmerged for this long after its cut was due.
const MERGE_STALL_SECONDS: f64 = 300.0;
const REFUSAL_ADVICE: &str = "Every node needs a release that supports the cluster's version, and the same cluster id and set of credentials.";
const STORE_WARNING: &str = "Stop no other store until `logmerge status --wait` returns.";

/// Returns one message for each problem, the most severe first.
pub fn list_problems(status: &ClusterStatus, settings: &Settings) -> Vec<String> {
    let mut problems = Vec::new();
    if status.stores.iter().any(|store| store.lost_blocks > 0) {
        problems.push(
            "Some blocks have no intact replica. Keep any replaced disks, and run `logmerge fsck --read-data`.".into(),
        );
    }
    if status.verifying_blocks {
        problems.push(
            "After the upgrade, every block is compared with its reference once. That needs all stores. Until it ends, \
             replace no disk that still works.".into(),
        );
    }
    problems.extend(describe_store_outage(status));
    problems.extend(status.pending_intent_logs.iter().map(describe_pending_intent_log));
    for client in &status.blocking_clients {
        problems.push(format!(
            "Client {} ({}) has kept other clients waiting for {:.0} s. {} Check that it is running and reaches the \
             servers and stores.",
            client.id,
            client.name.escape_debug(),
            client.waited_seconds,
            match client.overdue {
                true => "It gets no lease renewal, and is fenced when its lease ends.",
                false => "It is fenced unless it answers.",
            }
        ));
    }
    for server in status.servers.iter().filter(|server| !server.caught_up) {
        let advice = if let Some(reason) = &server.refusal {
            &describe_refusal(reason)
        } else if server.up {
            "is catching up. If this lasts, check its disk and network. Stop no other server until \
             `logmerge status --wait` returns."
        } else {
            "is down. Start it, on an empty data directory if its disk is lost. Restart no other server until then."
        };
        problems.push(format!("Server {} ({}) {advice}", server.index, server.address));
    }
    for server in status.servers.iter().filter(|server| server.caught_up && server.slow) {
        problems.push(format!(
            "Server {} ({}) is slow. Check its network and its load.",
            server.index, server.address
        ));
    }
    for server in &status.shard_servers {
        let advice = match server.condition {
            ServerCondition::Ready | ServerCondition::Unreachable => continue,
            ServerCondition::Slow => "is slow or catching up. If this lasts, check its network and its load.",
            ServerCondition::Draining => "is passing its lock shards on before it stops.",
            ServerCondition::Down => {
                "does not answer the leader. Start it, or check its address and the firewalls. Otherwise it is \
                 removed after six leases."
            }
        };
        problems.push(format!("Shard server {} ({}) {advice}", server.id, server.address));
    }
    problems.extend(status.unreachable_hosts.iter().map(|host| {
        format!(
            "The server at {} gets no lock shards, because client {} ({}) could not reach it. Check its address and the \
             firewalls, and restart it.",
            host.address,
            host.client_id,
            host.client_name.escape_debug()
        )
    }));
    problems.extend(status.stores.iter().filter_map(|store| describe_store_problem(store, status, settings)));
    problems.extend(describe_silent_clients(&status.silent_clients));
    problems.extend(status.store_partitions.iter().map(|partition| {
        format!(
            "Store {} is unreachable for client {} ({}), whose commits wait if another store stops. Check the network and \
             the firewalls between them.",
            partition.store_index,
            partition.client_id,
            partition.client_name.escape_debug()
        )
    }));
    problems.extend(status.refusals.iter().map(|refusal| {
        format!(
            "Client {} ({}) refuses the changes of uid {}. {}",
            refusal.client_id,
            refusal.client_name.escape_debug(),
            refusal.uid,
            refusal.reason.describe_remedy()
        )
    }));
    problems.extend(status.refused_peers.iter().map(|RefusedPeer { role, host, reason }| {
        format!("The leader has refused a {role} on {host}: {reason}. {REFUSAL_ADVICE}")
    }));
    problems.extend(status.outdated_files.iter().map(|file| {
        format!(
            "The configuration file of {} ({}) has {} for server {}, which is at {}. {}",
            NodeKey { kind: file.kind, id: file.id },
            file.name.escape_debug(),
            file.configured_address.escape_debug(),
            file.server_index,
            file.published_address,
            match file.kind {
                NodeKind::Server =>
                    "Correct it now: a server reaches the others only at the addresses in its file.",
                _ =>
                    "The node has learned the address. Correct the file before every server in it has moved.",
            }
        )
    }));
    if status.outdated_file_count > status.outdated_files.len() as u64 {
        problems
            .push(format!("In all, {} nodes have an outdated `servers` list.", status.outdated_file_count));
    }
    if status.colocated_groups > 0 {
        problems.push(format!(
            "{} placement groups have two replicas on one host or in one failure domain. They move when the other hosts' \
             stores are up and have room; if this lasts, add capacity there.",
            status.colocated_groups
        ));
    }
    let domains = BTreeSet::from_iter(
        (status.stores.iter().filter(|store| store.groups > 0))
            .map(|store| store.failure_domain.trim().to_lowercase()),
    );
    if domains.len() > 1
        && status.colocated_groups == 0
        && status.tolerated_failure < Some(FailureScope::FailureDomain)
    {
        problems.push(format!(
            "The loss of one of the {} failure domains can block commits, since it has two replicas of some blocks. Spread the \
             stores over three hosts in three failure domains.",
            domains.len()
        ));
    }
    // A client's lease can be four times the leader's.
    if status.file_time_lead_seconds as f64 > MAX_CLOCK_LEAD.as_secs_f64() + 4.0 * status.lease_seconds {
        problems.push(format!(
            "File times are {} s ahead of the leader's clock. Check the servers' clocks; the lead then shrinks by 1 s in 8.",
            status.file_time_lead_seconds
        ));
    }
    if !status.waiting_for_stores
        && status.space.available_bytes < status.space.capacity_bytes / 100 * LOW_SPACE_PERCENT
    {
        problems.push(format!(
            "Only {} is available, after which writes fail with ENOSPC. Delete files or snapshots, or add a store.",
            ByteSize(status.space.available_bytes)
        ));
    }
    problems.extend(describe_merge_problem(status, settings));
    problems
}

fn describe_silent_clients(clients: &SilentClients) -> impl Iterator<Item = String> {
    let problems = clients.latest.iter().map(|client| {
        format!(
            "Client {id} ({}) has not renewed its lease for {:.0} s{}. Check that its node is running and reaches the servers \
             and stores. If it is gone for good, run `logmerge clients evict {id}`.",
            client.name.escape_debug(),
            client.silent_seconds,
            if client.fenced { ", and was fenced" } else { "" },
            id = client.id,
        )
    });
    let is_truncated = clients.count > clients.latest.len() as u64;
    problems.chain(is_truncated.then(|| format!("In all, {} clients are silent.", clients.count)))
}

fn describe_store_outage(status: &ClusterStatus) -> Option<String> {
    let &ClusterStatus { unwritable_groups, placement_groups, .. } = status;
    let witnesses = Vec::from_iter(status.witnesses.iter().map(ToString::to_string)).join(", ");
    let writable_count = placement_groups.saturating_sub(unwritable_groups);
    Some(if status.waiting_for_stores {
        format!(
            "Commits are blocked, and so are reads: the servers have restarted, and too few stores have confirmed that \
             their log is current. That needs over half of the stores, and most of the witnesses: stores {witnesses}. The \
             figures above may be outdated. Start the stores below."
        )
    } else if writable_count * (MAX_SEGMENTS_PER_WRITABLE_SEGMENT as u64) < placement_groups {
        format!(
            "Commits are blocked: {unwritable_groups} placement groups have no majority of writable stores. Start or repair \
             the stores below."
        )
    } else if status.waiting_for_witnesses {
        format!(
            "Commits are blocked: they need half of the stores, or most of the witnesses: stores {witnesses}. Start or \
             repair the stores below."
        )
    } else if unwritable_groups > 0 {
        format!(
            "{unwritable_groups} of {placement_groups} placement groups have no majority of writable stores. Commits use the \
             other groups, but some blocks have at most one replica. Start or repair the stores below."
        )
    } else {
        return None;
    })
}

fn describe_pending_intent_log(log: &PendingIntentLog) -> String {
    let stores = Vec::from_iter(log.stores.iter().map(ToString::to_string)).join(", ");
    let advice = match &log.seal_error {
        Some(error) => format!(
            "It keeps its locks until the leader has published them: {error}. After a failover or a restart, all other clients \
             can wait too, and neither a drain nor an eviction helps. Start those stores. If two of them cannot start, and no \
             running store's disk was replaced, restored or has lost writes, run `logmerge stores confirm-disks`."
        ),
        None => format!("If this lasts, check that it reaches the stores, or evict it. {STORE_WARNING}"),
    };
    format!(
        "Client {} ({}) may have synced changes that are only in its intent log, on stores {stores}. {advice}",
        log.client_id,
        log.client_name.escape_debug()
    )
}

fn describe_refusal(reason: &str) -> String {
    format!("is running but refuses connections: {reason}. {REFUSAL_ADVICE}")
}

/// Connects to the servers and stores that are not up, and records their refusals in `status`.
pub async fn find_refusals(transport: &Transport, status: &mut ClusterStatus) {
    let servers = status.servers.iter_mut().filter(|server| !server.up);
    let stores = status.stores.iter_mut().filter(|store| !store.up);
    let nodes = (servers.map(|server| (&server.address, Service::Server, &mut server.refusal)))
        .chain(stores.map(|store| (&store.address, Service::Store(store.index), &mut store.refusal)));
    let timeout = transport.config().settings.lease / 10;
    join_all(nodes.map(|(address, service, refusal)| async move {
        if let Err(RpcError::Refused(reason)) =
            transport.connect_with_timeout::<(), ()>(address, service, timeout).await
        {
            *refusal = Some(reason);
        }
    }))
    .await;
}

fn describe_store_problem(
    store: &StoreStatus,
    status: &ClusterStatus,
    settings: &Settings,
) -> Option<String> {
    let index = store.index;
    let active_count =
        status.stores.iter().filter(|store| store.membership == StoreMembership::Active).count();
    let advice = match (store.membership, store.up) {
        (StoreMembership::Active, true) if store.caught_up => return None,
        _ if let Some(reason) = &store.refusal => describe_refusal(reason),
        (StoreMembership::Active, true) if let Some(error) = &store.write_error => format!(
            "cannot write, and lacks {} blocks: {error}. Free space on its disk, replace the disk, or run \
             `logmerge stores drain {index}`. {STORE_WARNING}",
            store.missing_blocks
        ),
        (StoreMembership::Active, true) if store.unreachable => format!(
            "is running but accepts no connection from the leader. Check its address and the firewalls. {STORE_WARNING}"
        ),
        (StoreMembership::Active, true) if store.has_corrupt_blocks => format!(
            "has corrupt or unreadable blocks. If this lasts, no other replica is readable: check the stores' logs and \
             disks, and run `logmerge fsck --read-data`. {STORE_WARNING}"
        ),
        (StoreMembership::Active, true) if store.misses_writes => format!(
            "misses writes, and copies them from other stores. Check that every client and worker reaches it, and \
             that its disk and network are not overloaded. {STORE_WARNING}"
        ),
        // No store has caught up until the verification ends, which is reported as one problem.
        (StoreMembership::Active, true) if status.verifying_blocks && store.missing_blocks == 0 => {
            return None;
        }
        (StoreMembership::Active, true) => format!(
            "is catching up, with {} blocks to copy. If that number does not fall, check its log, its disk, \
             `repair_rate`, and that every node reaches it. {STORE_WARNING}",
            store.missing_blocks
        ),
        (StoreMembership::Active, false) if active_count > REPLICA_COUNT => format!(
            "is down. Start it, on an empty data directory if its disk is lost. If the other stores have room, they \
             restore its replicas when it has been down for {:?}, or after `logmerge stores drain {index}`.",
            settings.store_failure_timeout
        ),
        (StoreMembership::Active, false) => {
            "is down, and no other store can restore its replicas. Start it, on an \
             empty data directory if its disk is lost, or add a store."
                .into()
        }
        (StoreMembership::Failed, _) if store.is_drained() => format!(
            "is down, and other stores have restored its replicas. Start it, or run `logmerge stores remove {index}`."
        ),
        _ if store.is_drained() => {
            format!("is drained. Run `logmerge stores remove {index}` or `logmerge stores activate {index}`.")
        }
        (_, is_up) => format!(
            "is {}: {} placement groups have yet to move to other stores, which must be up and have room.",
            if is_up { "draining" } else { "down" },
            store.groups + store.leaving_groups
        ),
    };
    Some(format!("Store {index} ({}) {advice}", store.address))
}

fn describe_merge_problem(status: &ClusterStatus, settings: &Settings) -> Option<String> {
    let backlog = &status.backlog;
    let limits = [
        (backlog.trees, settings.backlog_soft_trees, settings.backlog_hard_trees, "backlog_hard_trees"),
        (
            backlog.bytes + backlog.active_bytes,
            settings.backlog_soft_bytes.0,
            settings.backlog_hard_bytes.0,
            "backlog_hard_bytes",
        ),
        (backlog.index_bytes, settings.log_index_limit.0 / 2, settings.log_index_limit.0, "log_index_limit"),
    ];
    let has_lost_blocks = status.stores.iter().any(|store| store.lost_blocks > 0);
    let age_seconds = backlog.oldest_commit_seconds;
    let effect = if let Some((.., name)) = limits.iter().find(|(value, _, hard, _)| value >= hard) {
        format!("Changes are blocked: the merge backlog has reached {name}.")
    } else if let Some((.., name)) = limits.iter().find(|(value, soft, ..)| value > soft) {
        format!("Changes are throttled: the merge backlog is approaching {name}.")
    } else if status.merge.paused || age_seconds > settings.merge_interval.as_secs_f64() + MERGE_STALL_SECONDS
    {
        format!("The oldest unmerged commit is {age_seconds:.0} s old.")
    } else if has_lost_blocks && status.merge.last_error.is_some() {
        "Changes will be blocked when the merge backlog reaches its limit.".to_owned()
    } else {
        return None;
    };
    let advice = if status.merge.paused {
        "Merging is paused: run `logmerge merge resume`."
    } else if let Some(error) = &status.merge.last_error {
        &format!(
            "Merging fails: {error}. Start or repair the stores. If a block is lost on every replica, run \
             `logmerge discard-lost-metadata`."
        )
    } else {
        "Start more `logmerge worker` processes, and look for errors in the logs of the existing ones."
    };
    Some(format!("{effect} {advice}"))
}

/// Connects to each server to find out why there is no leader.
pub(crate) async fn describe_missing_leader(transport: &Transport) -> String {
    let addresses = transport.server_addresses();
    let timeout = transport.config().settings.lease / 5;
    let connect = |address| transport.connect_with_timeout::<(), ()>(address, Service::Server, timeout);
    let results = join_all(addresses.iter().map(String::as_str).map(connect)).await;
    let errors: Vec<(usize, RpcError)> =
        results.into_iter().enumerate().filter_map(|(index, result)| Some((index, result.err()?))).collect();
    let recovery = Recovery { transport: transport.clone(), lost_server_indexes: Vec::new() };
    let advice = if errors.is_empty()
        && let Ok(Some(assessment)) = recovery.assess_loss().await
        && assessment.confirmation_code.is_some()
    {
        format!(
            "The servers are waiting, because commits may be lost. {} Start each server on its own, current data \
             directory. Only if that is impossible, run `logmerge recover`.",
            recovery.describe_loss(&assessment)
        )
    } else if errors.is_empty() {
        "Every server is up. They may be loading their state or electing a leader. If this lasts, check that they \
         reach each other, and in a new cluster that `logmerge format server` was run for each."
            .to_owned()
    } else if errors.iter().any(|(_, error)| matches!(error, RpcError::Refused(_))) {
        format!("A server is running but refuses connections. {REFUSAL_ADVICE}")
    } else if errors.len() == addresses.len() {
        "No server accepts a connection. Start the servers, and check the network, the configuration file and the \
         credentials."
            .to_owned()
    } else {
        let indexes: Vec<_> = errors.iter().map(|(index, _)| index.to_string()).collect();
        format!(
            "A cluster that has lost its quorum needs every server, or four of five with their disks. Start those below, on an empty data directory \
             if the disk is lost. Only if that is impossible, run `logmerge recover --lost-servers {}`.",
            indexes.join(",")
        )
    };
    errors.iter().fold(advice, |text, (index, error)| format!("{text}\n  server {index}: {error}"))
}

#[cfg(test)]
mod tests {
    use logmerge_format::StoreId;

    use super::*;

    fn add_store(status: &mut ClusterStatus) -> &mut StoreStatus {
        status.stores.push_mut(StoreStatus { up: true, ..StoreStatus::default() })
    }

    #[test]
    fn each_limit_is_reported_once_with_its_remedy() {
        let assert_problem = |change_status: fn(&mut ClusterStatus), expected_text: &str| {
            let mut status = ClusterStatus::default();
            change_status(&mut status);
            let problems = list_problems(&status, &Settings::default());
            assert!(matches!(&problems[..], [problem] if problem.contains(expected_text)), "{problems:?}");
        };
        assert_problem(|status| status.colocated_groups = 1, "two replicas on one host");
        assert_problem(
            |status| add_store(status).refusal = Some("mismatch".into()),
            "refuses connections: mismatch",
        );
        assert_problem(
            |status| (status.unwritable_groups, status.placement_groups) = (4, 5),
            "Commits are blocked",
        );
        assert_problem(
            |status| (status.unwritable_groups, status.placement_groups) = (3, 4),
            "Commits use the other",
        );
        assert_problem(
            |status| (status.waiting_for_witnesses, status.witnesses) = (true, [7, 10].map(StoreId).into()),
            "witnesses: stores 7, 10.",
        );
        assert_problem(|status| add_store(status).write_error = Some("EIO".into()), "EIO. Free space");
        assert_problem(|status| add_store(status).misses_writes = true, "every client and worker reaches it");
        assert_problem(|status| add_store(status).missing_blocks = 7, "7 blocks to copy");
        assert_problem(
            |status| {
                status.verifying_blocks = true;
                add_store(status);
            },
            "replace no disk that still works",
        );
        assert_problem(|status| status.blocking_clients.push(Default::default()), "Client 0 () has kept");
        assert_problem(
            |status| status.unreachable_hosts.push(Default::default()),
            "client 0 () could not reach",
        );
        assert_problem(|status| status.silent_clients.latest.push(Default::default()), "clients evict 0");
        assert_problem(|status| status.silent_clients.count = 11, "11 clients are silent");
        assert_problem(|status| status.store_partitions.push(Default::default()), "unreachable for client 0");
        assert_problem(|status| status.pending_intent_logs.push(Default::default()), "or evict it");
        assert_problem(
            |status| status.pending_intent_logs.push_mut(Default::default()).seal_error = Some("EIO".into()),
            "EIO. After a failover or a restart, all other clients can wait too, and neither a drain nor an eviction helps. \
             Start those stores",
        );
        assert_problem(|status| status.space.capacity_bytes = 1000, "add a store");
        assert_problem(|status| status.backlog.trees = 7000, "throttled");
        assert_problem(|status| status.backlog.index_bytes = 1 << 40, "has reached log_index_limit");
        assert_problem(|status| status.backlog.oldest_commit_seconds = 900.0, "logmerge worker");
        assert_problem(|status| status.file_time_lead_seconds = 3600, "3600 s ahead");
        assert_problem(
            |status| {
                (status.backlog.trees, status.merge.last_error) = (1 << 20, Some("corrupt block".into()))
            },
            "Merging fails: corrupt block",
        );
        assert_problem(|status| status.merge.paused = true, "logmerge merge resume");
    }
}
