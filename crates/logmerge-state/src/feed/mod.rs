//! The **feed**, from which a shard server keeps its part of the state.
//!
//! 1. A voter records the effect of each Raft entry as [events](FeedEvent). A shard server executes no command.
//! 2. Every shard server gets every event, but of a commit only the summary entries of its own shards' inodes. If there is
//!    none, it gets only the transaction number.
//! 3. So it may have an earlier root of a log tree than the voters. That root has the same items of its inodes, and its blocks
//!    are live until the tree retires (I8).
//! 4. A new shard's earlier rows are loaded from a voter in [pages](IndexPage). Inserting a row is idempotent and commutative, so
//!    each page may be of another state, from the shard's first up to the shard server's own.
//! 5. A shard server builds no view of a shard before its last page (I4).

mod shard_server_state;

use std::sync::Arc;

use logmerge_format::{ClientId, CommitSummary, HybridTime, NodeRef, Sequence, SummaryEntry, TreeId};
use logmerge_rpc::messages::{HostId, ShardId, ShardMap};
use serde::{Deserialize, Serialize};

pub use self::shard_server_state::ShardServerState;
use crate::log_index::{CommitRows, InodeInterval, PageCursor, RowPage};
use crate::{ClusterState, HostState, ShardServers};

#[derive(Clone, Debug, Serialize, Deserialize)]
enum FeedEvent {
    Commit {
        client_id: ClientId,
        transaction_number: u64,
        rows: Option<Arc<CommitRows>>,
    },
    RegisterClient(ClientId),
    FenceClient(ClientId),
    SetMainRoot(Option<NodeRef>),
    /// Up to this one.
    RetireTrees(TreeId),
    SetShardMap(Arc<ShardMap>),
    SetShardServers(ShardServers),
}

/// The values whose changes are found by comparison after each entry.
#[derive(Clone)]
struct WatchedValues {
    main_root: Option<NodeRef>,
    last_retired_tree_id: TreeId,
    map_index: u64,
    shard_server_version: (u64, usize),
}

/// Records nothing before the first [`ClusterState::take_changes`].
#[derive(Clone, Default)]
pub(crate) struct ChangeRecorder(Option<(WatchedValues, Vec<FeedEvent>)>);

impl ChangeRecorder {
    fn record_event(&mut self, event: FeedEvent) {
        if let Some((_, events)) = &mut self.0 {
            events.push(event);
        }
    }

    pub fn record_registration(&mut self, client_id: ClientId) {
        self.record_event(FeedEvent::RegisterClient(client_id));
    }

    pub fn record_fence(&mut self, client_id: ClientId) {
        self.record_event(FeedEvent::FenceClient(client_id));
    }

    pub fn record_commit(&mut self, client_id: ClientId, transaction_number: u64, rows: Arc<CommitRows>) {
        self.record_event(FeedEvent::Commit { client_id, transaction_number, rows: Some(rows) });
    }
}

/// The effect of one Raft entry.
pub struct EntryChanges {
    events: Vec<FeedEvent>,
    /// These are of the state after the entry.
    shard_map: Arc<ShardMap>,
    commit_bounds: (Sequence, HybridTime),
}

impl EntryChanges {
    pub fn estimate_memory_bytes(&self) -> u64 {
        let estimate_event = |event: &FeedEvent| match event {
            FeedEvent::Commit { rows: Some(rows), .. } => rows.size_bytes() as usize,
            FeedEvent::SetShardMap(map) => size_of_val(&*map.shards),
            _ => 0,
        };
        let event_bytes = self.events.capacity() * size_of::<FeedEvent>();
        (size_of::<Self>() + event_bytes + self.events.iter().map(estimate_event).sum::<usize>()) as u64
    }
}

/// The effect of consecutive Raft entries on one shard server.
#[derive(Debug, Serialize, Deserialize)]
pub struct FeedUpdate {
    events: Vec<FeedEvent>,
    commit_bounds: (Sequence, HybridTime),
}

/// Selects one shard server's part of the changes.
pub struct FeedFilter {
    host_id: HostId,
    map_index: Option<u64>,
    /// Of the host's shards in the map at `map_index`.
    intervals: Vec<InodeInterval>,
}

fn iter_hosted_shards(map: &ShardMap, host_id: HostId) -> impl Iterator<Item = (ShardId, InodeInterval)> {
    let shards = map.shards.iter().filter(move |shard| shard.host.id == host_id);
    shards.map(|shard| (shard.id, InodeInterval::for_shard(&map.get_keys(shard.id))))
}

impl FeedFilter {
    pub fn new(host_id: HostId) -> Self {
        Self { host_id, map_index: None, intervals: Vec::new() }
    }

    /// `entries` is consecutive and not empty. The shard server shows no state between them, so their last map selects the rows.
    pub fn build_update(&mut self, entries: &[Arc<EntryChanges>]) -> FeedUpdate {
        let EntryChanges { shard_map, commit_bounds, .. } = &**entries.last().expect("entries is not empty");
        if self.map_index.replace(shard_map.raft_index) != Some(shard_map.raft_index) {
            self.intervals =
                iter_hosted_shards(shard_map, self.host_id).map(|(_, interval)| interval).collect();
        }
        let events = entries.iter().flat_map(|entry| &entry.events).map(|event| match *event {
            FeedEvent::Commit { client_id, transaction_number, ref rows } => {
                let rows = rows.as_ref().and_then(|rows| self.select_rows(rows)).map(Arc::new);
                FeedEvent::Commit { client_id, transaction_number, rows }
            }
            _ => event.clone(),
        });
        FeedUpdate { events: events.collect(), commit_bounds: *commit_bounds }
    }

    fn select_rows(&self, rows: &CommitRows) -> Option<CommitRows> {
        let is_selected = |entry: &&SummaryEntry| {
            let inodes = entry.get_inode_span();
            self.intervals.iter().any(|interval| interval.overlaps_inodes(&inodes))
        };
        let entries = Vec::from_iter(rows.summary.entries.iter().filter(is_selected).cloned());
        (!entries.is_empty())
            .then(|| CommitRows { summary: CommitSummary { entries, sampled_keys: Vec::new() }, ..*rows })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageRequest {
    shard_id: ShardId,
    host_id: HostId,
    /// The feed has delivered the shard's rows of all later commits.
    pub min_index: u64,
    cursor: PageCursor,
}

/// Some of a shard's rows in a voter's log index.
#[derive(Debug, Serialize, Deserialize)]
pub struct IndexPage {
    request: PageRequest,
    /// Of the voter's state.
    pub applied_index: u64,
    rows: RowPage,
    /// Of the trees of `rows`.
    roots: Vec<(TreeId, NodeRef)>,
}

impl ClusterState {
    fn get_watched_values(&self) -> WatchedValues {
        WatchedValues {
            main_root: self.main_root,
            last_retired_tree_id: self.log_index.tables.last_retired_tree_id(),
            map_index: self.shard_map.raft_index,
            shard_server_version: self.shard_servers.get_version(),
        }
    }

    /// Whether this state has recorded its changes since a [`Self::take_changes`]. A state that was read from a checkpoint has not.
    pub fn is_recording_changes(&self) -> bool {
        self.changes.0.is_some()
    }

    /// Returns the changes since the last call, or `None` at the first.
    pub fn take_changes(&mut self) -> Option<EntryChanges> {
        let new = self.get_watched_values();
        let (old, mut events) = self.changes.0.replace((new.clone(), Vec::new()))?;
        if new.main_root != old.main_root {
            events.push(FeedEvent::SetMainRoot(new.main_root));
        }
        if new.last_retired_tree_id != old.last_retired_tree_id {
            events.push(FeedEvent::RetireTrees(new.last_retired_tree_id));
        }
        if new.map_index != old.map_index {
            events.push(FeedEvent::SetShardMap(self.shard_map.clone()));
        }
        if new.shard_server_version != old.shard_server_version {
            events.push(FeedEvent::SetShardServers(self.shard_servers.clone()));
        }
        Some(EntryChanges {
            events,
            shard_map: self.shard_map.clone(),
            commit_bounds: self.get_commit_bounds(),
        })
    }

    /// Returns `None` unless the map has the shard on that host. It takes milliseconds, so call it on a clone.
    pub fn read_index_page(&self, request: PageRequest) -> Option<IndexPage> {
        let mut shards = iter_hosted_shards(&self.shard_map, request.host_id);
        let (_, interval) = shards.find(|(shard_id, _)| *shard_id == request.shard_id)?;
        let rows = self
            .log_index
            .select_rows(|inodes| interval.overlaps_inodes(inodes))
            .read_page(&interval, request.cursor);
        let roots =
            rows.list_tree_ids().into_iter().map(|tree_id| (tree_id, self.trees.by_id[&tree_id].root));
        Some(IndexPage { request, applied_index: self.applied_index, roots: roots.collect(), rows })
    }
}
