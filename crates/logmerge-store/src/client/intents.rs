//! Appends to the segment of an intent log, and seals it. See `docs/internals/intent-log.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use logmerge_format::{BlockError, BlockId, StoreId};
use logmerge_rpc::messages::IntentSegment;
use tokio::time::{Instant, timeout_at};

use super::{BlockClient, Placement, StoreConnection};
use crate::protocol::{Block, IntentRequest, RequestError, SealedBlocks, StoreRequest, StoreResponse};

/// The answers of this many stores include an intact disk.
const SEAL_QUORUM: usize = 2;
/// Once a quorum of incomplete stores has answered, a seal waits for the third for a lease divided by this.
const LAST_STORE_TIMEOUT_DIVISOR: u32 = 20;

fn get_connection(placement: &Placement, store_id: StoreId) -> Result<&Arc<StoreConnection>, RequestError> {
    placement.connections.get(&store_id).ok_or_else(|| RequestError::Unavailable("unknown store".to_owned()))
}

async fn seal_replica(
    placement: &Placement,
    store_id: StoreId,
    request: &StoreRequest,
) -> Result<SealedBlocks, RequestError> {
    match get_connection(placement, store_id)?.call(request).await? {
        StoreResponse::Sealed(sealed) if sealed.blocks.iter().all(Block::is_valid) => Ok(sealed),
        _ => Err(RequestError::Invalid("unexpected response".to_owned())),
    }
}

impl BlockClient {
    /// Succeeds when all stores of `segment` have `contents`, an encoded record. It has no timeout, and may be cancelled. After an
    /// error or a cancellation a seal may still find the record, and the caller must use another segment.
    pub async fn append_intent(
        &self,
        segment: &IntentSegment,
        block_index: u32,
        contents: Bytes,
    ) -> Result<(), BlockError> {
        let &IntentSegment { segment_id, epoch, .. } = segment;
        let mut placement = self.get_placement().await?;
        if placement.map.epoch < epoch {
            placement = Box::pin(self.refresh_placement()).await?;
        }
        let block = Block::new(BlockId { segment_id, block_index }, contents);
        let request = StoreRequest::Intent(IntentRequest::Append {
            generation_nonce: self.get_generation_nonce(),
            epoch,
            block,
        });
        let append_to_replica =
            async |store_id| match get_connection(&placement, store_id)?.call(&request).await? {
                StoreResponse::Durable { .. } => Ok(()),
                _ => Err(RequestError::Invalid("unexpected response".to_owned())),
            };
        let appends = Vec::from_iter(segment.stores.iter().map(|&store_id| {
            futures::TryFutureExt::map_err(append_to_replica(store_id), move |error| {
                BlockError::Unavailable(format!(
                    "append failed: {error} (segment_id={segment_id}, store_id={store_id})"
                ))
            })
        }));
        try_join_all(appends).await.map(drop)
    }

    /// Records an administrator's word that each store that has registered up to `map_epoch` did so on its current disk.
    pub fn confirm_disks(&self, map_epoch: u64) {
        self.0.confirmed_epoch.fetch_max(map_epoch, Ordering::SeqCst);
    }

    /// Makes every later append to `segment` fail. Returns its records by block index, which include all whose append has succeeded.
    /// That takes one store that has run since the opening and can read its blocks, or else two stores. Only if those do
    /// not answer, it relies on one store whose disk is [confirmed](Self::confirm_disks).
    pub async fn seal_intent_segment(
        &self,
        segment: &IntentSegment,
    ) -> Result<BTreeMap<u32, Bytes>, BlockError> {
        let result = self.seal_replicas(segment, 0).await;
        let confirmed_epoch = self.0.confirmed_epoch.load(Ordering::SeqCst);
        if result.is_ok() || confirmed_epoch <= segment.epoch {
            return result;
        }
        self.seal_replicas(segment, confirmed_epoch).await.inspect(|records| {
            tracing::warn!(
                segment_id = segment.segment_id.0,
                stores = ?segment.stores,
                record_count = records.len(),
                "intent segment sealed with confirmed disks"
            )
        })
    }

    async fn seal_replicas(
        &self,
        segment: &IntentSegment,
        confirmed_epoch: u64,
    ) -> Result<BTreeMap<u32, Bytes>, BlockError> {
        let &IntentSegment { segment_id, epoch, .. } = segment;
        let placement = self.get_placement().await?;
        let request = StoreRequest::Intent(IntentRequest::Seal {
            generation_nonce: self.get_generation_nonce(),
            epoch,
            segment_id,
            confirmed_epoch,
        });
        let mut seals = FuturesUnordered::new();
        for &store_id in &segment.stores {
            let (placement, request) = (&placement, &request);
            seals.push(async move { (store_id, seal_replica(placement, store_id, request).await) });
        }
        let (mut records, mut answer_count, mut details) = (BTreeMap::new(), 0, String::new());
        let mut deadline = Instant::now() + self.get_lease();
        while let Ok(Some((store_id, result))) = timeout_at(deadline, seals.next()).await {
            match result {
                Ok(SealedBlocks { blocks, is_complete }) => {
                    records.extend(blocks.into_iter().map(|block| (block.id.block_index, block.contents)));
                    if is_complete {
                        return Ok(records);
                    }
                    answer_count += 1;
                    if answer_count == SEAL_QUORUM {
                        deadline = Instant::now() + self.get_lease() / LAST_STORE_TIMEOUT_DIVISOR;
                    }
                }
                Err(error) => details += &format!("; store {store_id}: {error}"),
            }
        }
        if answer_count < SEAL_QUORUM {
            return Err(BlockError::Unavailable(format!(
                "too few stores have sealed the segment (segment_id={segment_id}, stores={:?}, answer_count={answer_count}){details}",
                segment.stores
            )));
        }
        Ok(records)
    }
}
