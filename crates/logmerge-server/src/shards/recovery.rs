//! How a new shard learns who holds its keys.
//!
//! Grants never expire, and a predecessor that has not heard of its move keeps serving the clients that have not either. So:
//!
//! 1. The shard collects the reports of all registered clients. A client that has reported ignores the predecessors.
//! 2. If some stay silent, it asks its predecessors what those may hold. Only a stopped shard answers, so a planned move waits
//!    for no client.
//! 3. Without that answer, it grants only what the reports prove that nobody else holds, until the rest report or are fenced.

use futures::{FutureExt, StreamExt, future, stream};
use logmerge_format::ClientId;
use logmerge_rpc::messages::{ClientReport, HostSpec, ShardId};
use logmerge_rpc::resume_panic;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::control::{ControlRequest, ControlResponse, Handover};
use super::host::ShardHost;
use super::item_handover::take_over_items;
use super::shard::{Phase, Shard};
use crate::locks::PARTITION_COUNT;

/// One for each thread of a server's main runtime.
const PARALLEL_PARTITION_COUNT: usize = 4;

/// Returns when every client has reported, or waiting longer is of no use.
async fn collect_reports(host: &ShardHost, shard: &Shard) {
    let lease = host.environment().settings.lease;
    let mut previous_count = usize::MAX;
    while timeout(lease / 100, wait_for_reports(shard)).await.is_err() {
        let unreported_count = shard.list_unreported_clients().len();
        if std::mem::replace(&mut previous_count, unreported_count) == unreported_count {
            tokio::select! {
                biased;
                () = wait_for_reports(shard) => {}
                _ = take_over_clients(host, shard) => {}
                () = sleep(lease / 6) => {}
            }
            break;
        }
    }
}

pub(super) async fn recover_shard(host: &ShardHost, shard: &Shard) {
    // The items are optional, so the shard waits for them only as long as many clients take to report.
    let min_item_wait = sleep(host.environment().settings.lease / 100);
    let reports = collect_reports(host, shard).boxed().shared();
    tokio::select! {
        biased;
        _ = future::join(reports.clone(), min_item_wait) => {}
        () = take_over_items(host, shard) => reports.await,
    }
    let client_ids = shard.list_unreported_clients();
    if !client_ids.is_empty() {
        tracing::warn!(
            shard_id = shard.id.0,
            ?client_ids,
            "a new shard grants only reported locks until these clients report or are fenced"
        );
        host.metrics.partial_recovery_count.inc();
        shard.start_reservation();
        apply_reports(shard).await;
        shard.advance_phase(Phase::Partial);
        wait_for_reports(shard).await;
    }
    apply_reports(shard).await;
    shard.advance_phase(Phase::Serving);
    tracing::info!(shard_id = shard.id.0, "lock recovery finished");
}

async fn wait_for_reports(shard: &Shard) {
    while !shard.list_unreported_clients().is_empty() {
        shard.reports_complete.notified().await;
    }
}

/// Adds the reported locks to their partitions.
async fn apply_reports(shard: &Shard) {
    // A late report locks the partitions in index order. In the same order, it would wait for each of them.
    let tasks = stream::iter((0..PARTITION_COUNT).rev()).map(|index| {
        let locks = shard.locks.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { locks.apply_reports(index) }))
    });
    tasks.buffer_unordered(PARALLEL_PARTITION_COUNT).map(resume_panic).collect().await
}

async fn fetch_handover(
    host: &ShardHost,
    shard: &Shard,
    predecessor: &(ShardId, HostSpec),
    client_ids: &[ClientId],
) -> Option<Handover> {
    let (shard_id, spec) = predecessor;
    let request = ControlRequest::GetHandover {
        shard_id: *shard_id,
        map_index: shard.map.raft_index,
        client_ids: client_ids.to_vec(),
    };
    if let ControlResponse::Handover(handover) = host.call_host(spec, request).await? {
        Some(handover)
    } else {
        None
    }
}

/// Stands in for the reports of all unreported clients, or of none: an assumed report does not say what is open elsewhere.
async fn take_over_clients(host: &ShardHost, shard: &Shard) -> Option<()> {
    let (client_ids, predecessors) =
        (shard.list_unreported_clients(), &shard.map.get_shard(shard.id)?.predecessors);
    // The clients of a cluster's first map may hold locks of an older program version.
    predecessors.first()?;
    let fetches = predecessors.iter().map(|predecessor| async {
        let handover = fetch_handover(host, shard, predecessor, &client_ids).await;
        handover.filter(|handover| handover.reports.len() == client_ids.len()).ok_or(())
    });
    let mut reports = vec![ClientReport::default(); client_ids.len()];
    for handover in future::try_join_all(fetches).await.ok()? {
        shard.raise_min_view_index(handover.raft_index);
        // Both are in order of client id.
        for (report, (_, part)) in reports.iter_mut().zip(handover.reports) {
            let clip_lock = |(range, mode)| Some((shard.keys.clip_range(&range)?, mode));
            report.locks.extend(part.locks.into_iter().filter_map(clip_lock));
            report
                .unpublished
                .extend(part.unpublished.iter().filter_map(|mark| mark.clip_to_shard(&shard.keys)));
            let open_inodes = part.open_inodes.into_iter();
            report.open_inodes.extend(open_inodes.filter(|inode| shard.keys.contains_inode(*inode)));

            let uses = part.used_inodes.into_iter();
            report
                .used_inodes
                .extend(uses.filter(|inodes| shard.keys.clip_range(&inodes.to_lock_range()).is_some()));
            report.time = report.time.max(part.time);
        }
    }
    host.metrics.handover_count.inc();
    client_ids
        .into_iter()
        .zip(reports)
        .for_each(|(client_id, report)| shard.assume_report(client_id, report));
    Some(())
}
