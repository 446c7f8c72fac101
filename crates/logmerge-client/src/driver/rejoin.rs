//! Delays a fenced client's registration while it is cut off from stores that the other clients reach.
//!
//! It would otherwise take locks and credit that it cannot return, and delay the others until its next fence.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use logmerge_format::{SegmentId, StoreId};
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{ClusterMap, ServerRequest, ServerResponse};

use crate::shared::Shared;
use crate::state::Lifecycle;

/// The request and its answer each exceed a jumbo frame, since a path that passes only small packets carries no block.
static PROBE_SEGMENT_IDS: [SegmentId; 1024] = [SegmentId(u64::MAX - 1); 1024];
/// Concurrent probes share the link, and each has a timeout.
const MAX_CONCURRENT_PROBES: usize = 4;

/// Also returns when the client is unregistering.
pub(crate) async fn wait_for_stores(shared: &Shared) {
    let wait_for_connectivity = async {
        let mut failure_count = 0u32;
        while !has_store_connectivity(shared).await {
            failure_count += 1;
            if failure_count.is_power_of_two() {
                tracing::warn!(failure_count, "too few stores answer; the client rejoins when they do");
            }
            shared.sleep_before_retry(failure_count).await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_connectivity => {}
        _ = shared.wait_until(|state| (state.process.lifecycle() >= Lifecycle::Unregistering).then_some(())) => {}
    }
}

/// Whether at most `limit` groups lack a majority in `reached_ids`.
fn has_few_unwritable_groups(map: &ClusterMap, reached_ids: &BTreeSet<StoreId>, limit: u64) -> bool {
    let mut groups = map.groups.iter().filter(|group| !group.has_majority(|id| reached_ids.contains(&id)));
    groups.nth(limit as usize).is_none()
}

/// Whether this client can write to as many placement groups as the leader considers writable.
async fn has_store_connectivity(shared: &Shared) -> bool {
    let Ok(map) = shared.blocks.refresh_map().await else { return false };
    // Silent stores come last, since each would take a timeout.
    let answered_ids = find_answering_stores(shared, &map).await;
    let mut unwritable_limit = 0;
    if !has_few_unwritable_groups(&map, &answered_ids, 0) {
        unwritable_limit = fetch_unwritable_count(shared).await.unwrap_or(0);
    }
    let mut store_ids = Vec::from_iter(map.store_addresses.keys().copied());
    store_ids.sort_by_key(|id| !answered_ids.contains(id));
    let probe_store =
        |id: StoreId| async move { shared.blocks.list_blocks(id, &PROBE_SEGMENT_IDS).await.ok().map(|_| id) };
    let mut answers = stream::iter(store_ids).map(probe_store).buffer_unordered(MAX_CONCURRENT_PROBES);
    let mut reached_ids = BTreeSet::new();
    while let Some(answer) = answers.next().await {
        reached_ids.extend(answer);
        if has_few_unwritable_groups(&map, &reached_ids, unwritable_limit) {
            return true;
        }
    }
    false
}

async fn fetch_unwritable_count(shared: &Shared) -> Option<u64> {
    match ServerClient::new(shared.transport.clone()).call(ServerRequest::GetStatus).await {
        Ok(ServerResponse::Status(status)) => Some(status.unwritable_groups),
        _ => None,
    }
}

/// Returns the stores that answer a small request, as soon as they are a majority of each group, or after `store_probe_timeout`.
async fn find_answering_stores(shared: &Shared, map: &ClusterMap) -> BTreeSet<StoreId> {
    let probe_store =
        |id: StoreId| async move { shared.blocks.list_blocks(id, &[SegmentId(0)]).await.ok().map(|_| id) };
    let probes = stream::FuturesUnordered::from_iter(map.store_addresses.keys().copied().map(probe_store));
    let mut answers = std::pin::pin!(
        probes.take_until(tokio::time::sleep(shared.settings().compute_lock_timeouts().store_probe_timeout))
    );
    let mut answered_ids = BTreeSet::new();
    while !has_few_unwritable_groups(map, &answered_ids, 0)
        && let Some(answer) = answers.next().await
    {
        answered_ids.extend(answer);
    }
    answered_ids
}
