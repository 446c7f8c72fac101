//! Answers the requests of block clients and peers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use logmerge_rpc::Listener;
use tokio::task::JoinSet;

use super::NodeState;
use crate::protocol::{
    Block, MAX_LISTED_SEGMENTS, MAX_READ_BLOCKS, RequestError, StoreRequest, StoreResponse, StoreResult,
};

const MAX_CONCURRENT_REQUESTS: usize = 128;

pub(super) async fn serve_connections(state: Arc<NodeState>, mut listener: Listener) {
    let mut connections = JoinSet::new();
    loop {
        let incoming = listener.accept().await;
        while connections.try_join_next().is_some() {}
        let state = state.clone();
        connections.spawn(async move {
            incoming.serve_requests(MAX_CONCURRENT_REQUESTS, |request| handle_request(&state, request)).await;
        });
    }
}

fn check_id_count(id_count: usize, max_count: usize) -> Result<(), RequestError> {
    if id_count > max_count {
        return Err(RequestError::Invalid(format!(
            "too many ids (id_count={id_count}, max_count={max_count})"
        )));
    }
    Ok(())
}

async fn handle_request(state: &NodeState, request: StoreRequest) -> StoreResult {
    match request {
        StoreRequest::Write { epoch, blocks } => {
            check_write(state, epoch, &blocks)?;
            state.highest_epoch.fetch_max(epoch, Ordering::SeqCst);
            // A writer cannot tell a long queue from a hung disk, so the store ends its wait.
            let mut is_disk_hung = state.is_disk_hung.subscribe();
            tokio::select! {
                biased;
                _ = is_disk_hung.wait_for(|is_hung| *is_hung) => {
                    Err(RequestError::Unavailable("a disk write has not returned for a lease".to_owned()))
                }
                result = state.storage.write_blocks(blocks) => result.map(|()| StoreResponse::Durable),
            }
        }
        StoreRequest::Read(ids) => {
            check_id_count(ids.len(), MAX_READ_BLOCKS)?;
            let results = match ids.iter().map(|&id| state.storage.try_read_block(id)).collect() {
                Some(results) => results,
                None => {
                    state
                        .storage
                        .run_blocking(|storage| ids.into_iter().map(|id| storage.read_block(id)).collect())
                        .await
                }
            };
            Ok(StoreResponse::Blocks { results, map_epoch: state.highest_epoch.load(Ordering::SeqCst) })
        }
        StoreRequest::List(ids) => {
            check_id_count(ids.len(), MAX_LISTED_SEGMENTS)?;
            Ok(StoreResponse::BlockIndexes(
                ids.into_iter().map(|id| state.storage.list_intact_blocks(id)).collect(),
            ))
        }
    }
}

fn check_write(state: &NodeState, epoch: u64, blocks: &[Block]) -> Result<(), RequestError> {
    if !state.is_registered.load(Ordering::SeqCst) {
        return Err(RequestError::Unavailable("store has not registered yet".to_owned()));
    }
    let placement = state.block_client.get_cached_placement();
    for block in blocks {
        let current_epoch =
            placement.as_ref().map_or(0, |placement| placement.map.get_group(block.id.segment_id).epoch);
        if epoch < current_epoch {
            return Err(RequestError::StaleEpoch { epoch, current_epoch });
        }
        if !block.is_valid() {
            return Err(RequestError::Invalid(format!(
                "bad index, length or checksum (block={:?})",
                block.to_reference()
            )));
        }
    }
    Ok(())
}
