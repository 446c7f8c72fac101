//! Checks that each store holds the live blocks of its placement groups.

use std::time::Duration;

use futures::future::join_all;
use logmerge_format::{BlockError, StoreId};
use logmerge_rpc::messages::{ClusterMap, SegmentState};
use logmerge_store::BlockClient;
use tokio::time::Instant;

use super::report::ProblemKind;
use super::scan::Checker;

const SEGMENTS_PER_REQUEST: usize = 1024;

pub async fn check_replicas(
    checker: &Checker,
    block_client: &BlockClient,
    lease: Duration,
) -> Result<(), BlockError> {
    let map = block_client.refresh_map().await?;
    join_all(
        map.store_addresses.keys().map(|&store_id| check_store(checker, block_client, &map, store_id, lease)),
    )
    .await;
    Ok(())
}

async fn check_store(
    checker: &Checker,
    block_client: &BlockClient,
    map: &ClusterMap,
    store_id: StoreId,
    lease: Duration,
) {
    let mut segments: Vec<_> =
        checker.ownership.iterate_segments().chain(checker.retained.iterate_segments()).collect();
    segments.retain(|segment| map.get_group(segment.segment_id).stores.contains(&store_id));
    // A block is published when two replicas have it, so the third gets some time to reconcile.
    let deadline = Instant::now() + lease;
    let result = loop {
        let result = find_incomplete_segments(block_client, store_id, &segments).await;
        if let Ok(incomplete_segments) = &result {
            segments = incomplete_segments.iter().map(|(segment, _)| *segment).collect();
        }
        if segments.is_empty() || deadline <= Instant::now() {
            break result;
        }
        tokio::time::sleep(lease / 20).await;
    };
    match result {
        Err(error) => checker.problems.add_problem(ProblemKind::UnreachableStore, error),
        Ok(incomplete_segments) => {
            for (SegmentState { segment_id, .. }, block_count) in incomplete_segments {
                let values =
                    format!("store_id={store_id}, segment_id={segment_id}, block_count={block_count}");
                checker
                    .problems
                    .add_problem(ProblemKind::MissingReplica, format!("store lacks live blocks ({values})"));
            }
        }
    }
}

/// Returns the segments of which the store lacks live blocks, with the number of those blocks.
async fn find_incomplete_segments<'a>(
    block_client: &BlockClient,
    store_id: StoreId,
    segments: &[&'a SegmentState],
) -> Result<Vec<(&'a SegmentState, u64)>, BlockError> {
    let mut incomplete_segments = Vec::new();
    for chunk in segments.chunks(SEGMENTS_PER_REQUEST) {
        let segment_ids: Vec<_> = chunk.iter().map(|segment| segment.segment_id).collect();
        for (&segment, stored_blocks) in
            chunk.iter().zip(block_client.list_blocks(store_id, &segment_ids).await?)
        {
            match segment.live_blocks.difference_len(&stored_blocks) {
                0 => {}
                missing_count => incomplete_segments.push((segment, missing_count)),
            }
        }
    }
    Ok(incomplete_segments)
}
