//! Copies the most used part of a stopped shard's item cache to its successor. Nothing else would refill the cache for keys
//! that stay shared, so each client's first lookup of those would read the stores.
//!
//! The items are current if the successor adds them before its first grant: the predecessor has removed those of every writable
//! lock that it granted, and has stopped. They are void once all its clients are fenced, as in the predecessor itself.

use futures::future::join_all;
use logmerge_format::ClientId;
use serde::{Deserialize, Serialize};

use super::control::{ControlRequest, ControlResponse};
use super::host::ShardHost;
use super::shard::Shard;
use crate::locks::CachedRange;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ItemHandover {
    /// Includes the commits of the items.
    pub raft_index: u64,
    /// Of the predecessor.
    pub client_ids: Vec<ClientId>,
    pub ranges: Vec<CachedRange>,
}

/// Cancel-safe.
pub(super) async fn take_over_items(host: &ShardHost, shard: &Shard) {
    let predecessors = shard.map.get_shard(shard.id).into_iter().flat_map(|spec| &spec.predecessors);
    let copies = predecessors.map(async |(shard_id, spec)| {
        let (map_index, keys) = (shard.map.raft_index, shard.keys.clone());
        let request = ControlRequest::GetCachedItems { shard_id: *shard_id, map_index, keys };
        if let Some(ControlResponse::CachedItems(handover)) = host.call_host(spec, request).await {
            shard.add_cached_items(handover, &host.context.state);
        }
    });
    join_all(copies).await;
}
