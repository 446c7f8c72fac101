//! Finds the snapshots that have lost blocks, as one does whose deletion a rollback has undone.
//!
//! A store reports only the number of its lost blocks. Whenever that changes, the leader compares the ledger with the store's list,
//! and with those of its peers. The result is soft state, since an old disk can bring a block back.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{BlockError, SegmentId, StoreId, Version};
use logmerge_raft::NotLeader;
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::SegmentState;
use logmerge_state::ClusterState;
use logmerge_store::BlockClient;

use super::Leader;

const POLLS_PER_LEASE: u32 = 10;
const SEGMENTS_PER_STEP: usize = 4096;

/// The `live_blocks` of each segment are only those that are lost.
type BlockSets = BTreeMap<SegmentId, SegmentState>;

/// Returns the live blocks that are placed on a store of `lost_counts`, and that no store of their groups has.
async fn list_lost_blocks(
    blocks: &BlockClient,
    state: &ClusterState,
    lost_counts: &BTreeMap<StoreId, u64>,
) -> Result<BlockSets, BlockError> {
    let is_placed = |segment_id: SegmentId, store_id: StoreId| {
        state.cluster_map().get_group(segment_id).contains_store(store_id)
    };
    let (mut lost_blocks, mut first_id) = (BlockSets::new(), 0);
    loop {
        let segments = state.ledger.iterate_published_segments(first_id..u64::MAX).take(SEGMENTS_PER_STEP);
        let mut candidates = BlockSets::from_iter(segments.map(|(_, segment)| (segment.segment_id, segment)));
        let Some(last_id) = candidates.keys().next_back() else { return Ok(lost_blocks) };
        first_id = last_id.0 + 1;
        candidates
            .retain(|segment_id, _| lost_counts.keys().any(|store_id| is_placed(*segment_id, *store_id)));
        let store_ids = state.cluster_map().store_addresses.keys().copied();
        let (reporting_ids, other_ids): (Vec<_>, Vec<_>) =
            store_ids.partition(|store_id| lost_counts.contains_key(store_id));
        for store_id in [reporting_ids, other_ids].concat() {
            let segment_ids = Vec::from_iter(
                candidates.keys().copied().filter(|segment_id| is_placed(*segment_id, store_id)),
            );
            let present_sets = blocks.list_blocks(store_id, &segment_ids).await?;
            for (segment_id, present_indexes) in segment_ids.into_iter().zip(present_sets) {
                candidates.entry(segment_id).and_modify(|segment| segment.live_blocks -= present_indexes);
            }
            candidates.retain(|_, segment| !segment.live_blocks.is_empty());
        }
        lost_blocks.append(&mut candidates);
        tokio::task::yield_now().await;
    }
}

impl Leader {
    /// Omits the stores that have lost none.
    fn list_lost_block_counts(&self) -> BTreeMap<StoreId, u64> {
        let health = self.store_health.lock();
        let counts = health
            .iter()
            .filter(|(_, store)| store.is_up())
            .map(|(store_id, store)| (*store_id, store.report.lost_blocks));
        counts.filter(|(_, count)| *count > 0).collect()
    }

    pub(super) async fn track_damaged_snapshots(&self) -> Result<(), NotLeader> {
        let read_state = || self.leadership.read_async(ClusterState::clone_without_log_index);
        let (mut listed_counts, mut lost_blocks) = (BTreeMap::new(), BlockSets::new());
        while self.leadership.version() >= Version::SNAPSHOT_DAMAGE {
            tokio::time::sleep(self.lease() / POLLS_PER_LEASE).await;
            let counts = self.list_lost_block_counts();
            if counts.is_empty() && listed_counts.is_empty() {
                continue;
            }
            let state = read_state().await;
            if counts.is_empty() || state.snapshots.by_id().is_empty() {
                (listed_counts, lost_blocks) = Default::default();
            } else if counts != listed_counts {
                let blocks =
                    BlockClient::new(self.transport.clone(), ServerClient::new(self.transport.clone()));
                match list_lost_blocks(&blocks, &state, &counts).await {
                    Ok(listed_blocks) => (listed_counts, lost_blocks) = (counts, listed_blocks),
                    Err(error) => {
                        tracing::warn!(%error, "list lost blocks failed; retrying");
                        tokio::time::sleep(self.lease()).await;
                    }
                }
            }
            // The stores also lack the blocks that were freed while they were listed.
            let (state, block_sets) = (read_state().await, lost_blocks.clone());
            let find_snapshots = move || {
                let ids = block_sets.iter().flat_map(|(segment_id, segment)| {
                    state.list_snapshots_with_blocks(*segment_id, &segment.live_blocks)
                });
                BTreeSet::from_iter(ids)
            };
            let damaged_ids = self.transport.environment().executor.run_blocking(find_snapshots).await;
            *self.snapshot_jobs.damaged_ids.lock() = damaged_ids;
        }
        Ok(())
    }
}
