//! Delays a fenced client's registration while it is cut off from stores that the other clients reach.
//!
//! It would otherwise take locks and credit that it cannot return, and delay the others until its next fence.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use logmerge_format::{SegmentId, StoreId};
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{ClusterMap, ServerRequest, ServerResponse};

use crate::client::Shared;
use crate::state::Lifecycle;

/// The request and its answer each exceed a jumbo frame, since a path that passes only small packets carries no block.
static PROBE_SEGMENT_IDS: [SegmentId; 1024] = [SegmentId(u64::MAX - 1); 1024];
/// Concurrent probes share the link, and each has a timeout.
const MAX_CONCURRENT_PROBES: usize = 4;

/// Also returns when the client is being closed.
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
        _ = shared.wait_until(|state| (state.process.lifecycle() != Lifecycle::Running).then_some(())) => {}
    }
}

fn count_unwritable_groups(map: &ClusterMap, reached_ids: &BTreeSet<StoreId>) -> u64 {
    let lacks_majority =
        |ids: &[StoreId]| ids.iter().filter(|id| reached_ids.contains(id)).count() * 2 <= ids.len();
    map.groups.iter().filter(|group| lacks_majority(&group.stores)).count() as u64
}

/// Whether this client can write to as many placement groups as the leader considers writable.
async fn has_store_connectivity(shared: &Shared) -> bool {
    let Ok(map) = shared.blocks.refresh_map().await else { return false };
    let probe_store =
        |id: StoreId| async move { shared.blocks.list_blocks(id, &PROBE_SEGMENT_IDS).await.ok().map(|_| id) };
    let store_ids = Vec::from_iter(map.store_addresses.keys().copied());
    let mut answers = stream::iter(store_ids).map(probe_store).buffer_unordered(MAX_CONCURRENT_PROBES);
    let mut reached_ids = BTreeSet::new();
    while let Some(answer) = answers.next().await {
        reached_ids.extend(answer);
        if count_unwritable_groups(&map, &reached_ids) == 0 {
            return true;
        }
    }
    let response = ServerClient::new(shared.transport.clone()).call(ServerRequest::GetStatus).await;
    matches!(response, Ok(ServerResponse::Status(status))
        if count_unwritable_groups(&map, &reached_ids) <= status.unwritable_groups)
}
