//! Answers the requests of block clients and peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logmerge_format::{BlockId, mask_leaf};
use logmerge_rpc::{Incoming, Listener, Role, Service};
use logmerge_runtime::TaskPool;
use tokio::task::JoinSet;

use super::NodeState;
use crate::protocol::{
    Block, IntentRequest, MAX_LISTED_SEGMENTS, MAX_READ_BLOCKS, ReadResult, RequestError, StoreRequest,
    StoreResponse, StoreResult,
};
use crate::storage::BlockStorage;

const MAX_CONCURRENT_REQUESTS: usize = 128;
/// A last resort, since a reader hedges.
const READ_PROGRESS_TIMEOUT_LEASES: u32 = 30;

pub(super) async fn serve_connections(state: Arc<NodeState>, listener: &mut Listener, pool: &TaskPool) {
    let mut connections = JoinSet::new();
    loop {
        let incoming = listener.accept().await;
        while connections.try_join_next().is_some() {}
        let (state, pool) = (state.clone(), pool.clone());
        connections.spawn(async move {
            let executor = state.environment.executor;
            incoming
                .serve_in_pool(&pool, |incoming| executor.run_pollable(serve_connection(state, incoming)))
                .await
        });
    }
}

async fn serve_connection(state: Arc<NodeState>, incoming: Incoming) {
    if incoming.service == Service::Witness {
        if state.is_record_unreadable().await {
            return;
        }
        return incoming.serve_requests(1, |request| state.handle_witness_request(request)).await;
    }
    let role = incoming.role;
    incoming.serve_requests(MAX_CONCURRENT_REQUESTS, |request| handle_request(&state, role, request)).await;
}

fn check_id_count(id_count: usize, max_count: usize) -> Result<(), RequestError> {
    if id_count > max_count {
        return Err(RequestError::Invalid(format!(
            "too many ids (id_count={id_count}, max_count={max_count})"
        )));
    }
    Ok(())
}

async fn handle_request(state: &NodeState, role: Role, request: StoreRequest) -> StoreResult {
    state.check_index()?;
    let build_response =
        |results| StoreResponse::Blocks { results, map_epoch: state.highest_epoch.load(Ordering::SeqCst) };
    match request {
        StoreRequest::Write { generation_nonce, epoch, blocks } => {
            check_registration(state)?;
            state.check_generation(generation_nonce)?;
            let is_epoch_stale = check_write(state, epoch, &blocks)?;
            state.observe_epoch(epoch)?;
            write_blocks(state, blocks).await.map(|()| StoreResponse::Durable { is_epoch_stale })
        }
        StoreRequest::Confirm { generation_nonce, epoch, segment_id } => {
            check_registration(state)?;
            state.check_generation(generation_nonce)?;
            state.observe_epoch(epoch)?;
            Ok(StoreResponse::BlockIndexes(vec![state.storage.list_intact_blocks(segment_id)]))
        }
        StoreRequest::Read(ids) => read_blocks(state, ids, state.get_lease() * READ_PROGRESS_TIMEOUT_LEASES)
            .await
            .map(build_response),
        StoreRequest::Probe(id) => {
            let probe = state.storage.run_read(move |storage| storage.probe_block(id));
            let timeout = state.get_lease() * READ_PROGRESS_TIMEOUT_LEASES;
            let result = tokio::time::timeout(timeout, probe).await.unwrap_or(ReadResult::Unreadable);
            Ok(build_response(vec![result]))
        }
        StoreRequest::ReadMaskedLeaves(blocks) => {
            let ids = blocks.iter().map(|block| block.id).collect();
            let results = read_blocks(state, ids, state.get_lease() * READ_PROGRESS_TIMEOUT_LEASES).await?;
            let mask_leaves = move |_: &BlockStorage| {
                let leaves = results.iter().zip(blocks);
                leaves.map(|(result, block)| mask_leaf(&result.get_verified_contents(block)?)).collect()
            };
            Ok(StoreResponse::MaskedLeaves(state.storage.run_read(mask_leaves).await))
        }
        StoreRequest::Fetch { generation_nonce, ids } => {
            state.check_generation(generation_nonce)?;
            read_blocks(state, ids, state.get_lease()).await.map(build_response)
        }
        StoreRequest::FetchChecksums { generation_nonce, ids } => {
            state.check_generation(generation_nonce)?;
            let results = read_blocks(state, ids, state.get_lease()).await?;
            Ok(StoreResponse::Checksums(results.iter().map(ReadResult::get_checksum).collect()))
        }
        StoreRequest::Verify { .. } if role != Role::Server => {
            Err(RequestError::Invalid(format!("only a server may verify blocks (role={role:?})")))
        }
        StoreRequest::Verify { generation_nonce, blocks } => {
            state.check_generation(generation_nonce)?;
            check_id_count(blocks.len(), MAX_READ_BLOCKS)?;
            let verify_blocks = move |storage: &BlockStorage| {
                blocks.iter().try_for_each(|block| storage.verify_reference(*block))
            };
            state.storage.run_blocking(verify_blocks).await.map(|()| StoreResponse::Verified)
        }
        StoreRequest::Intent(IntentRequest::Seal { .. }) if role != Role::Server => {
            Err(RequestError::Invalid(format!("only a server may seal an intent segment (role={role:?})")))
        }
        StoreRequest::Intent(request) => super::intents::handle_request(state, request).await,
        StoreRequest::ReadRange { id, bytes } => {
            Ok(StoreResponse::BlockRange(state.storage.read_range(id, bytes).await))
        }
        StoreRequest::List(ids) => {
            check_id_count(ids.len(), MAX_LISTED_SEGMENTS)?;
            Ok(StoreResponse::BlockIndexes(
                ids.into_iter().map(|id| state.storage.list_intact_blocks(id)).collect(),
            ))
        }
    }
}

pub(super) async fn write_blocks(state: &NodeState, blocks: Vec<Block>) -> Result<(), RequestError> {
    // A writer cannot tell a long queue from a hung disk, so the store ends its wait.
    let mut is_disk_hung = state.is_disk_hung.subscribe();
    tokio::select! {
        biased;
        _ = is_disk_hung.wait_for(|is_hung| *is_hung) => {
            Err(RequestError::Unavailable("a disk write has not returned for a lease".to_owned()))
        }
        result = state.storage.write_blocks(blocks) => result,
    }
}

/// Fails if the disk returns no block during one `progress_timeout`.
async fn read_blocks(
    state: &NodeState,
    ids: Vec<BlockId>,
    progress_timeout: Duration,
) -> Result<Vec<ReadResult>, RequestError> {
    check_id_count(ids.len(), MAX_READ_BLOCKS)?;
    let results = match ids.iter().map(|&id| state.storage.try_read_block(id)).collect() {
        Some(results) => results,
        None => {
            let has_progress = Arc::new(AtomicBool::new(false));
            let job_has_progress = has_progress.clone();
            let mut job = std::pin::pin!(state.storage.run_read(move |storage| {
                let results = ids.into_iter().map(|id| storage.read_block(id));
                results.inspect(|_| job_has_progress.store(true, Ordering::Relaxed)).collect()
            }));
            loop {
                if let Ok(results) = tokio::time::timeout(progress_timeout, &mut job).await {
                    break results;
                }
                if !has_progress.swap(false, Ordering::Relaxed) {
                    return Err(RequestError::Unavailable(format!(
                        "a disk read has not returned (timeout={progress_timeout:?})"
                    )));
                }
            }
        }
    };
    Ok(results)
}

pub(super) fn check_registration(state: &NodeState) -> Result<(), RequestError> {
    if !state.is_registered.load(Ordering::SeqCst) {
        return Err(RequestError::Unavailable("store has not registered yet".to_owned()));
    }
    Ok(())
}

/// Returns whether `epoch` is stale.
fn check_write(state: &NodeState, epoch: u64, blocks: &[Block]) -> Result<bool, RequestError> {
    let placement = state.block_client.get_cached_placement();
    let mut is_epoch_stale = false;
    for block in blocks {
        let group = placement.as_ref().map(|placement| placement.map.get_group(block.id.segment_id));
        if let Some(group) = group.filter(|group| epoch < group.epoch) {
            if !group.stores.contains(&state.store_id) {
                return Err(RequestError::StaleEpoch { epoch, current_epoch: group.epoch });
            }
            is_epoch_stale = true;
        }
        if !block.is_valid() {
            return Err(RequestError::Invalid(format!(
                "bad index, length or checksum (block={:?})",
                block.to_reference()
            )));
        }
    }
    Ok(is_epoch_stale)
}
