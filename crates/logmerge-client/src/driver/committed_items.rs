//! Moves the items of an applied commit to the cache while operations continue. The frozen transaction hides them meanwhile.

use std::sync::Arc;

use logmerge_format::{ClientId, Item};
use tokio::task::JoinSet;

use crate::keys::parse_item_key;
use crate::shared::Shared;

/// Items moved in one hold of the state lock.
const BATCH_ITEM_COUNT: usize = 16;
const YIELD_BATCH_COUNT: usize = 16;
/// A larger commit is divided among tasks, by shard.
const TASK_ITEM_COUNT: usize = 8192;

/// A shard index and an index into the commit's items.
type ItemPosition = (u32, u32);

impl Shared {
    pub async fn cache_committed_items(self: &Arc<Self>, items: &Arc<[Item]>) {
        let (sharding, client_id) = {
            let state = self.state.read();
            (state.items.get_sharding(), state.session.client_id())
        };
        let shard_indexes =
            items.iter().map(|item| sharding.get_index(parse_item_key(&item.key).inode) as u32);
        let mut positions = Vec::from_iter(shard_indexes.zip(0..));
        positions.sort_by_key(|(shard_index, _)| *shard_index);
        if items.len() <= TASK_ITEM_COUNT {
            return self.cache_items(client_id, items, &positions).await;
        }
        let mut tasks = JoinSet::new();
        for part in positions.chunks(TASK_ITEM_COUNT) {
            let (shared, items, part) = (self.clone(), items.clone(), part.to_vec());
            tasks.spawn(async move { shared.cache_items(client_id, &items, &part).await });
        }
        tasks.join_all().await;
    }

    async fn cache_items(&self, client_id: Option<ClientId>, items: &[Item], positions: &[ItemPosition]) {
        for (batch_index, batch) in positions.chunks(BATCH_ITEM_COUNT).enumerate() {
            if batch_index > 0 && batch_index.is_multiple_of(YIELD_BATCH_COUNT) {
                self.state.evict_committed_items();
                tokio::task::yield_now().await;
            }
            self.cache_batch(client_id, items, batch);
        }
        self.state.evict_committed_items();
    }

    /// Does nothing after a fence of `client_id`, which an aborted task may outlast.
    fn cache_batch(&self, client_id: Option<ClientId>, items: &[Item], positions: &[ItemPosition]) {
        let mut remaining_items = Vec::new();
        if let Some(state) = Some(self.state.read()).filter(|state| state.session.client_id() == client_id) {
            for run in positions.chunk_by(|first, second| first.0 == second.0) {
                let run_items = run.iter().map(|(_, item_index)| &items[*item_index as usize]);
                remaining_items.extend(state.items.insert_committed_items(
                    run[0].0 as usize,
                    run_items,
                    state.process.tick(),
                ));
            }
        }
        if !remaining_items.is_empty() {
            let state = &mut *self.state.lock();
            for item in remaining_items.into_iter().filter(|_| state.session.client_id() == client_id) {
                state.items.insert_committed_item(item, state.process.tick());
            }
        }
    }
}
