//! A shard server's part of the state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use logmerge_format::{ClientId, HybridTime, KeyRange, NodeRef, Sequence, TreeId};
use logmerge_rpc::messages::{HostId, ShardId, ShardMap, View};
use logmerge_runtime::HashMap;
use serde::{Deserialize, Serialize};

use super::{FeedEvent, FeedUpdate, IndexPage, PageRequest, iter_hosted_shards};
use crate::log_index::{Compaction, InodeInterval, LogIndex, PageCursor};
use crate::{ClusterState, HostState, ShardServers};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct IndexedShard {
    interval: InodeInterval,
    /// `None` once the index has all rows of `interval`.
    next_page: Option<PageRequest>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct TreeRoot {
    root: NodeRef,
    /// Up to this index, `root` has every item that the tree has of the host's shards.
    applied_index: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ShardServerState {
    /// `None` before the first checkpoint.
    host_id: Option<HostId>,
    applied_index: u64,
    shard_map: Arc<ShardMap>,
    shard_servers: ShardServers,
    last_client_id: ClientId,
    /// For each registered client, numbers of its records that have all applied, up to the last that has.
    applied_transactions: HashMap<ClientId, RangeInclusive<u64>>,
    commit_bounds: (Sequence, HybridTime),
    main_root: Option<NodeRef>,
    /// The host's shards in `shard_map`.
    shards: BTreeMap<ShardId, IndexedShard>,
    /// It may also have some rows of other inodes.
    log_index: LogIndex,
    /// Of every tree that has a live row.
    roots: HashMap<TreeId, TreeRoot>,
}

impl ShardServerState {
    /// Returns the part of `state` for `host_id`. It has no rows, so its size depends only on the number of clients.
    pub fn from_voter_state(state: &ClusterState, host_id: HostId) -> Self {
        let find_transactions = |client_id| Some((client_id, state.find_applied_transactions(client_id)?));
        let mut part = Self {
            host_id: Some(host_id),
            applied_index: state.applied_index,
            shard_servers: state.shard_servers.clone(),
            last_client_id: state.last_client_id(),
            applied_transactions: state.list_client_ids().into_iter().filter_map(find_transactions).collect(),
            commit_bounds: state.get_commit_bounds(),
            main_root: state.main_root,
            ..Self::default()
        };
        part.log_index.retire_trees(state.log_index.tables.last_retired_tree_id());
        part.set_shard_map(state.shard_map.clone());
        part
    }

    /// `update` has the entries from this state's up to `applied_index`.
    pub fn apply_update(&mut self, applied_index: u64, update: FeedUpdate) {
        (self.applied_index, self.commit_bounds) = (applied_index, update.commit_bounds);
        for event in update.events {
            match event {
                FeedEvent::Commit { client_id, transaction_number, rows } => {
                    self.applied_transactions.entry(client_id).and_modify(|numbers| {
                        let is_consecutive = *numbers.end() > 0 && transaction_number == numbers.end() + 1;
                        *numbers = if is_consecutive { *numbers.start() } else { transaction_number }
                            ..=transaction_number;
                    });
                    if let Some(rows) = rows {
                        self.roots.insert(rows.tree_id, TreeRoot { root: rows.root, applied_index });
                        self.log_index.insert_summary(rows.tree_id, rows.sequence, &rows.summary);
                    }
                }
                FeedEvent::RegisterClient(client_id) => {
                    self.last_client_id = client_id;
                    self.applied_transactions.insert(client_id, 0..=0);
                }
                FeedEvent::FenceClient(client_id) => _ = self.applied_transactions.remove(&client_id),
                FeedEvent::SetMainRoot(root) => self.main_root = root,
                FeedEvent::RetireTrees(last_tree_id) => {
                    self.log_index.retire_trees(last_tree_id);
                    self.roots.retain(|tree_id, _| *tree_id > last_tree_id);
                }
                FeedEvent::SetShardMap(map) => self.set_shard_map(map),
                FeedEvent::SetShardServers(shard_servers) => self.shard_servers = shard_servers,
            }
        }
    }

    /// A new shard needs no page if all its keys come from complete shards of this host.
    fn set_shard_map(&mut self, map: Arc<ShardMap>) {
        let host_id = self.host_id.expect("a checkpoint precedes every update");
        let is_complete = |shard_id| self.shards.get(shard_id).is_some_and(|shard| shard.next_page.is_none());
        let shards = iter_hosted_shards(&map, host_id).map(|(shard_id, interval)| {
            let create_shard = || {
                let predecessors = &map.get_shard(shard_id).expect("the map has the shard").predecessors;
                let has_rows = !predecessors.is_empty() && predecessors.iter().all(|(id, _)| is_complete(id));
                let request = PageRequest {
                    shard_id,
                    host_id,
                    min_index: self.applied_index,
                    cursor: PageCursor::default(),
                };
                IndexedShard { interval, next_page: (!has_rows).then_some(request) }
            };
            (shard_id, self.shards.get(&shard_id).cloned().unwrap_or_else(create_shard))
        });
        self.shards = shards.collect();
        self.shard_map = map;
    }

    /// Returns `None` if every shard has all its rows.
    pub fn get_page_request(&self) -> Option<PageRequest> {
        self.shards.values().find_map(|shard| shard.next_page)
    }

    /// Ignores `page` unless it answers a current request, and is of this state or an earlier one.
    pub fn insert_page(&mut self, IndexPage { request, applied_index, rows, roots }: IndexPage) {
        let Some(shard) = self.shards.get_mut(&request.shard_id) else { return };
        if shard.next_page != Some(request)
            || !(request.min_index..=self.applied_index).contains(&applied_index)
        {
            return;
        }
        shard.next_page = rows.next_cursor.map(|cursor| PageRequest { cursor, ..request });
        self.log_index.insert_page(rows);
        for (tree_id, root) in roots {
            let is_newer = self.roots.get(&tree_id).is_none_or(|known| known.applied_index < applied_index);
            if is_newer && tree_id > self.log_index.last_retired_tree_id() {
                self.roots.insert(tree_id, TreeRoot { root, applied_index });
            }
        }
    }

    /// Dead rows included.
    pub fn get_index_bytes(&self) -> u64 {
        self.log_index.size_bytes()
    }

    pub fn needs_sweep(&self) -> bool {
        self.log_index.needs_sweep()
    }

    pub fn request_sweep_step(&mut self) {
        self.log_index.request_sweep_step();
    }

    pub fn plan_compaction(&self) -> Option<Compaction> {
        self.log_index.plan_compaction()
    }

    /// The state has not changed since `compaction` was planned.
    pub fn apply_compaction(&mut self, compaction: Compaction) {
        self.log_index.apply_compaction(compaction);
    }

    /// Whether `voter_state` is at this state's index, and has this shard server. A rollback removes all of them.
    pub fn is_comparable(&self, voter_state: &ClusterState) -> bool {
        voter_state.applied_index == self.applied_index
            && self.host_id.is_some_and(|host_id| voter_state.shard_servers.is_registered(host_id.server_id))
    }

    /// Describes a difference from the [comparable](Self::is_comparable) state `expected`. It scans both indexes.
    pub fn find_difference(&self, expected: &ClusterState) -> Option<String> {
        let describe = |state: &dyn HostState, main_root: Option<NodeRef>, log_index: &LogIndex| {
            let get_last_number =
                |id| (id, state.find_applied_transactions(id).map(|numbers| *numbers.end()));
            let clients = Vec::from_iter(state.list_client_ids().into_iter().map(get_last_number));
            let counters =
                (state.applied_index(), state.get_commit_bounds(), log_index.last_retired_tree_id());
            format!("{:?}", (counters, main_root, state.shard_map(), state.shard_servers(), clients))
        };
        let actual_values = describe(self, self.main_root, &self.log_index);
        let expected_index = expected.log_index.select_rows(|_| true);
        let expected_values = describe(expected, expected.main_root, &expected_index);
        if actual_values != expected_values {
            return Some(format!("values differ (expected={expected_values}, actual={actual_values})"));
        }
        let mut complete_shards = self.shards.iter().filter(|(_, shard)| shard.next_page.is_none());
        complete_shards.find_map(|(shard_id, shard)| {
            let difference = self.log_index.find_row_difference(&expected_index, &shard.interval)?;
            Some(format!("{difference} (shard_id={})", shard_id.0))
        })
    }
}

impl HostState for ShardServerState {
    fn applied_index(&self) -> u64 {
        self.applied_index
    }

    fn shard_map(&self) -> &Arc<ShardMap> {
        &self.shard_map
    }

    fn shard_servers(&self) -> &ShardServers {
        &self.shard_servers
    }

    fn get_registration_version(&self) -> (ClientId, usize) {
        (self.last_client_id, self.applied_transactions.len())
    }

    fn list_client_ids(&self) -> BTreeSet<ClientId> {
        self.applied_transactions.keys().copied().collect()
    }

    fn find_applied_transactions(&self, client_id: ClientId) -> Option<RangeInclusive<u64>> {
        self.applied_transactions.get(&client_id).cloned()
    }

    fn get_commit_bounds(&self) -> (Sequence, HybridTime) {
        self.commit_bounds
    }

    fn try_build_view(&self, ranges: &[KeyRange], max_name_count: usize) -> Option<View> {
        let has_rows = |range| {
            self.shards
                .values()
                .any(|shard| shard.next_page.is_none() && shard.interval.contains_range(range))
        };
        ranges.iter().all(has_rows).then(|| View {
            applied_index: self.applied_index,
            main_root: self.main_root,
            ..self.log_index.build_view(ranges, max_name_count, |tree_id| self.roots[&tree_id].root)
        })
    }
}
