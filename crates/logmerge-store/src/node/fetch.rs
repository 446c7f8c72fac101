//! Copies missing and corrupt blocks from peers, at `repair_rate`.
//!
//! A store that missed a restore under format version 2 has abandoned blocks under live ids, and only a tree's references
//! show which contents are right. Until the leader has compared the two, and while such a store is down, wrong copies remain.
//! So a block is not copied while two peers have different contents for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use logmerge_format::{BlockId, SegmentId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::NodeState;
use super::missing::{FetchFailures, FetchTask};
use crate::client::StoreConnection;
use crate::protocol::{
    Block, MAX_READ_BLOCKS, ReadResult, RequestError, StoreRequest, StoreResponse, select_valid_blocks,
};

/// Bounds the buffers to `MAX_CONCURRENT_FETCHES` responses of at most 16 MiB.
const MAX_CONCURRENT_FETCHES: usize = 8;
const TYPICAL_BLOCK_BYTES: usize = 16 << 10;

pub(super) async fn run_fetcher(state: Arc<NodeState>) {
    let fetcher = Fetcher { state, next_fetch_time: Instant::now().into(), has_seen_mismatch: false.into() };
    let state = &fetcher.state;
    let mut next_warning_time = Instant::now();
    loop {
        tokio::time::sleep(state.get_poll_interval()).await;
        let mut first_id = SegmentId(0);
        let due_tasks = std::iter::from_fn(|| {
            let task = state.missing_blocks.lock().find_due_task(first_id, Instant::now())?;
            first_id = SegmentId(task.segment_id.0 + 1);
            Some(fetcher.run_task(task))
        });
        let mut results = futures::stream::iter(due_tasks).buffer_unordered(MAX_CONCURRENT_FETCHES);
        while let Some(result) = results.next().await {
            if let Err(error) = result
                && next_warning_time <= Instant::now()
            {
                tracing::warn!(store_id = state.store_id.0, %error, "fetch missing blocks failed");
                next_warning_time = Instant::now() + state.get_lease();
            }
        }
    }
}

struct Fetcher {
    state: Arc<NodeState>,
    /// The time at which `repair_rate` covers all bytes fetched so far.
    next_fetch_time: Mutex<Instant>,
    /// Two peers have had different contents for a block. From then on, a block is copied only if every peer answers.
    has_seen_mismatch: AtomicBool,
}

impl Fetcher {
    async fn run_task(&self, task: FetchTask) -> Result<(), RequestError> {
        let (state, segment_id) = (&self.state, task.segment_id);
        let missing_indexes = &task.block_indexes - state.storage.list_intact_blocks(segment_id);
        let ids: Vec<_> =
            missing_indexes.iter().map(|block_index| BlockId { segment_id, block_index }).collect();
        let (mut result, mut failures) = (Ok(()), FetchFailures::default());
        // A request is charged when it has been answered, so a large one would exceed a low `repair_rate` for minutes.
        let max_block_count = state.environment.settings.repair_rate.as_u64() as usize / TYPICAL_BLOCK_BYTES;
        for chunk in ids.chunks(max_block_count.clamp(1, MAX_READ_BLOCKS)) {
            // A block that no peer has must not keep the others from being fetched.
            result = self.fetch_blocks(segment_id, chunk.to_vec(), &mut failures).await.and(result);
            if let Err(RequestError::Full { .. } | RequestError::Disk(_)) = result {
                break;
            }
        }
        let mut missing_blocks = state.missing_blocks.lock();
        let retry_time = Instant::now() + state.environment.settings.get_retry_base() / 10;
        missing_blocks.finish_task(
            &task,
            &state.storage.list_intact_blocks(segment_id),
            failures,
            retry_time,
        );
        result
    }

    /// Returns the new `next_fetch_time`.
    fn charge_bytes(&self, size_bytes: usize) -> Instant {
        let bytes_per_second = self.state.environment.settings.repair_rate.as_u64() as f64;
        let mut time = self.next_fetch_time.lock();
        *time = Instant::now().max(*time) + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second);
        *time
    }

    /// Fails if one of `other_peers` has other contents than `source` for one of `blocks`. `has_unavailable_peer` is whether a
    /// further peer has not answered.
    async fn compare_checksums(
        &self,
        blocks: &[Block],
        source: &StoreConnection,
        other_peers: &[&Arc<StoreConnection>],
        mut has_unavailable_peer: bool,
    ) -> Result<(), RequestError> {
        let needs_every_peer = || self.has_seen_mismatch.load(Ordering::Relaxed);
        let request = StoreRequest::FetchChecksums {
            generation_nonce: self.state.block_client.get_generation_nonce(),
            ids: blocks.iter().map(|block| block.id).collect(),
        };
        for peer in other_peers {
            if peer.is_slow() && !needs_every_peer() {
                has_unavailable_peer = true;
                continue;
            }
            let Ok(StoreResponse::Checksums(checksums)) = peer.call(&request).await else {
                peer.mark_slow();
                has_unavailable_peer = true;
                continue;
            };
            let mut pairs = blocks.iter().zip(checksums);
            if let Some((block, _)) =
                pairs.find(|(block, checksum)| checksum.is_some_and(|checksum| checksum != block.checksum))
            {
                self.has_seen_mismatch.store(true, Ordering::Relaxed);
                return Err(RequestError::Unavailable(format!(
                    "two stores have different contents for one block, so one of them has missed a restore. Stop each in turn \
                     and run `logmerge fsck --read-data`. Empty the store without which no block is unreadable (store_ids=[{}, {}], \
                     segment_id={}, block_index={})",
                    source.store_id, peer.store_id, block.id.segment_id, block.id.block_index
                )));
            }
        }
        if has_unavailable_peer && needs_every_peer() {
            return Err(RequestError::Unavailable(
                "a peer does not answer, and two peers have had different contents for one block".to_owned(),
            ));
        }
        Ok(())
    }

    /// Adds to `failures` the blocks that no peer returns.
    async fn fetch_blocks(
        &self,
        segment_id: SegmentId,
        mut ids: Vec<BlockId>,
        failures: &mut FetchFailures,
    ) -> Result<(), RequestError> {
        let state = &self.state;
        let placement = state.block_client.get_cached_placement().expect("the map is read before the ledger");
        let mut peers = placement.order_replicas(segment_id, state.store_id.0.into());
        peers.retain(|peer| peer.store_id != state.store_id);
        let mut has_unavailable_peer = false;
        let leaving_stores = &placement.map.get_group(segment_id).leaving_stores;
        let (mut has_answer, mut is_releasable) = (false, true);
        for (peer_index, peer) in peers.iter().enumerate() {
            let response = peer.call(&state.block_client.create_fetch_request(&ids)).await;
            let Ok(StoreResponse::Blocks { results, .. }) = response else {
                peer.mark_slow();
                is_releasable = false;
                has_unavailable_peer = true;
                continue;
            };
            has_unavailable_peer |= results.iter().any(ReadResult::is_disk_error);
            has_answer = true;
            is_releasable &=
                !(leaving_stores.contains(&peer.store_id) && results.iter().any(ReadResult::is_disk_error));
            let blocks = select_valid_blocks(results, &ids);
            ids.retain(|&id| blocks.iter().all(|block| block.id != id));
            let block_count = blocks.len() as u64;
            let next_fetch_time = self.charge_bytes(blocks.iter().map(|block| block.contents.len()).sum());
            if !blocks.is_empty()
                && let Err(error) = self
                    .compare_checksums(&blocks, peer, &peers[peer_index + 1..], has_unavailable_peer)
                    .await
            {
                tokio::time::sleep_until(next_fetch_time).await;
                return Err(error);
            }
            state.storage.write_blocks(blocks).await?;
            state.fetched_blocks.inc_by(block_count);
            tokio::time::sleep_until(next_fetch_time).await;
            if ids.is_empty() {
                return Ok(());
            }
        }
        let block_indexes = ids.iter().map(|id| id.block_index);
        failures.unavailable_indexes.extend(block_indexes.clone().filter(|_| has_answer));
        failures.releasable_indexes.extend(block_indexes.clone().filter(|_| is_releasable));
        failures.absent_indexes.extend(block_indexes.filter(|_| !has_unavailable_peer));
        Err(RequestError::Unavailable(format!(
            "no peer returned the blocks (segment_id={segment_id}, block_count={})",
            ids.len()
        )))
    }
}
