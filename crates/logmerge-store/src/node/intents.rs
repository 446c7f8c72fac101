//! Appends to the segments of intent logs, and seals them. See `docs/internals/intent-log.md`.
//!
//! A seal is kept in memory only. A restart raises the epoch of the store's groups, and so refuses every earlier segment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use logmerge_format::{BlockId, SegmentId};
use logmerge_rpc::messages::{
    MAX_INTENT_RECORD_BYTES, MAX_INTENT_SEGMENT_BLOCKS, ServerRequest, ServerResponse,
};

use super::NodeState;
use super::service::{check_registration, write_blocks};
use crate::protocol::{
    Block, IntentRequest, ReadResult, RequestError, SealedBlocks, StoreResponse, StoreResult,
};
use crate::storage::BlockStorage;

const MAX_SEALED_SEGMENTS: usize = 1 << 16;

/// The segments that a leader has sealed here since the store started. They stay refused after they are freed.
#[derive(Default)]
pub(super) struct SealedSegments {
    /// Every lower id counts as sealed.
    floor_id: SegmentId,
    segment_ids: BTreeSet<SegmentId>,
}

impl SealedSegments {
    fn insert(&mut self, segment_id: SegmentId) {
        self.segment_ids.insert(segment_id);
        if self.segment_ids.len() > MAX_SEALED_SEGMENTS
            && let Some(lowest_id) = self.segment_ids.pop_first()
        {
            self.floor_id = self.floor_id.max(SegmentId(lowest_id.0 + 1));
        }
    }

    fn contains(&self, segment_id: SegmentId) -> bool {
        segment_id < self.floor_id || self.segment_ids.contains(&segment_id)
    }
}

pub(super) async fn handle_request(state: &NodeState, request: IntentRequest) -> StoreResult {
    check_registration(state)?;
    match request {
        IntentRequest::Append { generation_nonce, epoch, block } => {
            state.check_generation(generation_nonce)?;
            append_block(state, epoch, block).await
        }
        IntentRequest::Seal { generation_nonce, epoch, segment_id, confirmed_epoch } => {
            state.check_generation(generation_nonce)?;
            seal_segment(state, epoch, confirmed_epoch, segment_id).await.map(StoreResponse::Sealed)
        }
    }
}

async fn append_block(state: &NodeState, epoch: u64, block: Block) -> StoreResult {
    let BlockId { segment_id, block_index } = block.id;
    if !block.is_valid()
        || block_index >= MAX_INTENT_SEGMENT_BLOCKS
        || block.contents.len() > MAX_INTENT_RECORD_BYTES
    {
        return Err(RequestError::Invalid(format!(
            "bad index, length or checksum (block={:?})",
            block.to_reference()
        )));
    }
    check_segment(state, epoch, segment_id)?;
    state.observe_epoch(epoch)?;
    write_blocks(state, vec![block]).await?;
    // A seal that began during the write may have missed the block.
    check_segment(state, epoch, segment_id)?;
    Ok(StoreResponse::Durable { is_epoch_stale: false })
}

fn check_segment(state: &NodeState, epoch: u64, segment_id: SegmentId) -> Result<(), RequestError> {
    let placement = state.block_client.get_cached_placement();
    let current_epoch = placement.map_or(u64::MAX, |placement| placement.map.get_group(segment_id).epoch);
    if epoch < current_epoch {
        return Err(RequestError::StaleEpoch { epoch, current_epoch });
    }
    if state.sealed_segments.lock().contains(segment_id) {
        return Err(RequestError::Invalid(format!("intent segment is sealed (segment_id={segment_id})")));
    }
    Ok(())
}

async fn seal_segment(
    state: &NodeState,
    epoch: u64,
    confirmed_epoch: u64,
    segment_id: SegmentId,
) -> Result<SealedBlocks, RequestError> {
    state.sealed_segments.lock().insert(segment_id);
    let registration_epoch = state.registration_epoch.load(Ordering::SeqCst);
    let is_disk_current =
        registration_epoch <= epoch || (registration_epoch <= confirmed_epoch && state.had_blocks_at_start);
    // An answer counts toward the seal's quorum, and the records that it lacks are then dropped. But a read error may end.
    if registration_epoch > epoch && state.storage.may_hide_intent_records() {
        return Err(RequestError::Disk(
            "pages that were unreadable at the store's start may hold intent records; remount or repair its disk".to_owned(),
        ));
    }
    let read_blocks = move |storage: &BlockStorage| {
        let ids = storage
            .list_block_ids(BlockId { segment_id, block_index: 0 }, MAX_INTENT_SEGMENT_BLOCKS as usize);
        let mut sealed = SealedBlocks { blocks: Vec::new(), is_complete: is_disk_current };
        for id in ids.into_iter().filter(|id| id.segment_id == segment_id) {
            match storage.read_block(id) {
                ReadResult::Found(block) => sealed.blocks.push(block),
                ReadResult::Unreadable | ReadResult::BadSector => {
                    return Err(RequestError::Disk(format!(
                        "an intent record is unreadable (block_index={})",
                        id.block_index
                    )));
                }
                ReadResult::Absent | ReadResult::Corrupt => sealed.is_complete = false,
            }
        }
        sealed.is_complete &= !storage.may_have_lost_blocks(segment_id);
        Ok(sealed)
    };
    state.storage.run_blocking(read_blocks).await
}

/// If unreadable pages may hide intent records, waits until no segment from before the store's start is open.
pub(super) async fn wait_for_earlier_segments(state: Arc<NodeState>) {
    while state.storage.may_hide_intent_records() {
        tokio::time::sleep(state.get_lease() / 10).await;
        // The registration has made those segments stale, and so their logs pending.
        if check_registration(&state).is_ok()
            && let Ok(ServerResponse::Status(status)) =
                state.server_client.call(ServerRequest::GetStatus).await
            && status.pending_intent_logs.is_empty()
        {
            state.storage.mark_intent_segments_closed();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicted_seal_stays_in_effect() {
        let mut sealed = SealedSegments::default();
        let segment_ids = (1..=MAX_SEALED_SEGMENTS as u64 + 10).map(|index| SegmentId(2 * index));
        segment_ids.clone().for_each(|segment_id| sealed.insert(segment_id));
        assert_eq!(sealed.segment_ids.len(), MAX_SEALED_SEGMENTS);
        assert!(segment_ids.clone().all(|segment_id| sealed.contains(segment_id)));
        assert!(!sealed.contains(SegmentId(21)));
    }
}
