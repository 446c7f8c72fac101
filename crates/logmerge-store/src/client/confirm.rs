//! Raises the epoch of durable writes without sending their blocks again.
//!
//! A store that lists a block in answer to `Confirm` acknowledges it under that epoch, as it would in answer to a
//! repeated `Write`: it lists only synced blocks, and in one generation an id has only one content (I6). So I1 holds as for a new write.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logmerge_format::{BlockError, BlockId};
use logmerge_rpc::messages::SegmentWrite;
use roaring::RoaringBitmap;

use super::connection::StoreConnection;
use super::{BlockClient, Placement};
use crate::protocol::{Block, StoreRequest, StoreResponse, select_valid_blocks};

const MAX_CONCURRENT_CONFIRMATIONS: usize = 8;
/// Bounds the buffers to `MAX_CONCURRENT_CONFIRMATIONS * COPY_BATCH_BLOCKS * MAX_BLOCK_BYTES` = 16 MiB.
const COPY_BATCH_BLOCKS: usize = 8;

/// Returns those blocks that `replica` has intact.
async fn fetch_blocks(client: &BlockClient, replica: &StoreConnection, ids: &[BlockId]) -> Vec<Block> {
    match replica.call(&client.create_fetch_request(ids)).await {
        Ok(StoreResponse::Blocks { results, .. }) => select_valid_blocks(results, ids),
        _ => Vec::new(),
    }
}

impl BlockClient {
    /// Raises the epoch of each write to that of its group in the cached map. A write that cannot be confirmed
    /// keeps its epoch, and the server then refuses it.
    pub async fn confirm_writes(&self, write_lists: &mut [&mut Vec<SegmentWrite>]) {
        while let Some(placement) = self.get_cached_placement() {
            let stale_writes = write_lists
                .iter_mut()
                .flat_map(|writes| writes.iter_mut())
                .filter(|write| write.epoch < placement.map.get_group(write.segment_id).epoch);
            let confirmations: Vec<_> = stale_writes
                .take(MAX_CONCURRENT_CONFIRMATIONS)
                .map(|write| self.confirm_write(&placement, write))
                .collect();
            if confirmations.is_empty() {
                return;
            }
            let mut confirmations = try_join_all(confirmations);
            // Requests to silent stores fail, so only busy stores prolong this wait.
            let result = loop {
                match tokio::time::timeout(self.get_lease() / 20, &mut confirmations).await {
                    Ok(result) => break result,
                    Err(_) => self.0.write_progress_count.fetch_add(1, Ordering::Relaxed),
                };
            };
            if let Err(error) = result {
                tracing::warn!(%error, "confirm writes failed");
                return;
            }
        }
    }

    /// Copies each block that only a minority holds to the other replicas.
    async fn confirm_write(&self, placement: &Placement, write: &mut SegmentWrite) -> Result<(), BlockError> {
        let segment_id = write.segment_id;
        let group = placement.map.get_group(segment_id);
        let request = StoreRequest::Confirm {
            generation_nonce: self.get_generation_nonce(),
            epoch: group.epoch,
            segment_id,
        };
        let mut responses = FuturesUnordered::new();
        for replica in placement.order_replicas(segment_id, 0) {
            responses.push(replica.call(&request).map(move |response| (replica, response)));
        }
        let mut unconfirmed_indexes: BTreeSet<u32> = write.block_indexes.clone().collect();
        let mut listings: Vec<(&StoreConnection, RoaringBitmap)> = Vec::new();
        while !unconfirmed_indexes.is_empty()
            && let Some((replica, response)) = responses.next().await
        {
            let Ok(StoreResponse::BlockIndexes(mut bitmaps)) = response else { continue };
            listings.push((replica, bitmaps.pop().unwrap_or_default()));
            unconfirmed_indexes.retain(|&index| {
                let holders = listings.iter().filter(|(replica, indexes)| {
                    group.stores.contains(&replica.store_id) && indexes.contains(index)
                });
                holders.count() <= group.stores.len() / 2
            });
        }

        for (replica, indexes) in listings {
            let held_indexes = unconfirmed_indexes.iter().filter(|&&index| indexes.contains(index));
            let ids: Vec<_> = held_indexes.map(|&block_index| BlockId { segment_id, block_index }).collect();
            for batch_ids in ids.chunks(COPY_BATCH_BLOCKS) {
                let blocks = fetch_blocks(self, replica, batch_ids).await;
                if blocks.is_empty() {
                    break;
                }
                for block in &blocks {
                    unconfirmed_indexes.remove(&block.id.block_index);
                }
                self.clone().replicate_blocks(segment_id, blocks).await?;
            }
        }
        if let Some(&block_index) = unconfirmed_indexes.first() {
            return Err(BlockError::NotFound(BlockId { segment_id, block_index }));
        }
        write.epoch = group.epoch;
        Ok(())
    }
}
