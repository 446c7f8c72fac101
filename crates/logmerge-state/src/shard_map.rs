//! Changes of the shard map.

use std::sync::Arc;

use logmerge_rpc::messages::{HostSpec, ShardId, ShardKey, ShardMap, ShardSpec};

use super::{ClusterState, EVENT_TARGET};

/// The start and host of each shard, in order.
pub type ShardLayout = Vec<(ShardKey, HostSpec)>;

/// A shard keeps its id if it keeps its keys and its host. New ids are above `id_floor`.
pub fn build_next_map(
    map: &ShardMap,
    layout: ShardLayout,
    raft_index: u64,
    id_floor: u64,
) -> Result<ShardMap, String> {
    if layout.first().is_none_or(|first| first.0 != ShardKey::default())
        || !layout.is_sorted_by(|left, right| left.0 < right.0)
    {
        return Err("the shard starts do not rise from the minimum".to_owned());
    }
    let mut last_id = map.get_last_shard_id().0.max(id_floor);
    let shards = layout.iter().enumerate().map(|(index, (start, host))| {
        let end = layout.get(index + 1).map(|next| &next.0);
        let first_index = map.shards.partition_point(|old| old.start <= *start).saturating_sub(1);
        let end_index = map.shards.partition_point(|old| end.is_none_or(|end| old.start < *end));
        let old_end = map.shards.get(end_index).map(|next| &next.start);
        match &map.shards[first_index..end_index] {
            [old] if (&old.start, old_end, old.host.id) == (start, end, host.id) => old.clone(),
            overlapping => {
                last_id += 1;
                let predecessors = overlapping.iter().map(|old| (old.id, old.host.clone())).collect();
                ShardSpec { id: ShardId(last_id), start: start.clone(), host: host.clone(), predecessors }
            }
        }
    });
    Ok(ShardMap { raft_index, shards: shards.collect() })
}

impl ClusterState {
    pub fn shard_map(&self) -> &Arc<ShardMap> {
        &self.shard_map
    }

    pub(super) fn set_shard_layout(&mut self, layout: ShardLayout) -> Result<(), String> {
        self.shard_map =
            Arc::new(build_next_map(&self.shard_map, layout, self.applied_index, self.id_floor)?);
        let server_ids = Vec::from_iter(self.shard_map.shards.iter().map(|shard| shard.host.id.server_id.0));
        tracing::info!(target: EVENT_TARGET, event = "shard_map", raft_index = self.applied_index, ?server_ids);
        Ok(())
    }
}
