//! Client registration, fencing and commits.
//!
//! A record applies only if its client is registered and its transaction number is the previous one plus one.
//! A client has at most two records outstanding, and a repeat of either returns its outcome (I5).

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet, Vector};
use logmerge_format::{
    BlockRef, ClientId, CommitSummary, FieldSince, HybridTime, InodeGroup, InodeNumber, SegmentId, Sequence,
    TreeId, Version,
};
use logmerge_rpc::messages::{CommitOutcome, CommitRecord, FenceRecord, SegmentBatch};
use logmerge_runtime::HashSet;
use serde::{Deserialize, Serialize};

use super::{BATCH_SEGMENTS, ClusterState, EVENT_TARGET, Output, SegmentKind, WriteError, Writer, log_index};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Client {
    name: Arc<str>,
    /// How long the client may use its caches after a renewal.
    lease: Duration,
    active_tree: Option<TreeId>,
    /// The transaction number and outcome of the last record, applied or refused.
    last_outcome: Option<(u64, CommitOutcome)>,
    last_applied_transaction: u64,
    /// The consecutive records up to `last_applied_transaction` that are known to have applied. Servers need not agree on it.
    #[serde(skip)]
    applied_run_length: u64,
    /// The client's segments below this id are sealed.
    sealed_end_id: SegmentId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Clients {
    registered: OrdMap<ClientId, Client>,
    /// The last applied transaction of the most recently fenced clients.
    fenced: OrdMap<ClientId, u64>,
    /// The keys of `fenced`, oldest fence first.
    fence_order: Vector<ClientId>,
    last_client_id: ClientId,
    last_inode_group: InodeGroup,
    max_sequence: Sequence,
    max_time: HybridTime,
    commit_count: u64,
}

/// The clients whose uncommitted changes an administrator's command has given up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Evictions {
    /// Every client up to this one.
    last_client_id: ClientId,
    /// Further clients, which are registered or have a fence record.
    client_ids: OrdSet<ClientId>,
    /// The last client that had registered before a discard of lost metadata.
    #[serde(with = "FieldSince::<6>")]
    last_discarded_id: ClientId,
}

impl Clients {
    pub fn take_active_tree(&mut self, client_id: ClientId) -> Option<TreeId> {
        self.registered.get_mut(&client_id)?.active_tree.take()
    }

    /// See [`crate::HostState::find_applied_transactions`].
    pub fn find_applied_transactions(&self, client_id: ClientId) -> Option<std::ops::RangeInclusive<u64>> {
        let Client { last_applied_transaction: last_number, applied_run_length, .. } =
            *self.registered.get(&client_id)?;
        Some(last_number + 1 - applied_run_length.max(1)..=last_number)
    }

    /// Inode numbers can outrun the floor, since each client takes a whole group. So they rise by its increment.
    pub fn skip_ids(&mut self, previous_floor: u64, id_floor: u64) {
        self.last_client_id = self.last_client_id.max(ClientId(id_floor));
        self.last_inode_group.0 += InodeNumber(id_floor - previous_floor).group().0;
    }

    pub fn allocate_inode_group(&mut self) -> InodeGroup {
        self.last_inode_group.0 += 1;
        self.last_inode_group
    }
}

impl ClusterState {
    /// Returns the id and name of each registered client.
    pub fn get_clients(&self) -> impl ExactSizeIterator<Item = (ClientId, &str)> {
        self.clients.registered.iter().map(|(client_id, client)| (*client_id, &*client.name))
    }

    pub fn get_client_leases(&self) -> impl Iterator<Item = (ClientId, Duration)> {
        self.clients.registered.iter().map(|(client_id, client)| (*client_id, client.lease))
    }

    pub fn is_registered(&self, client_id: ClientId) -> bool {
        self.clients.registered.contains_key(&client_id)
    }

    /// Fenced clients included.
    pub fn was_registered(&self, client_id: ClientId) -> bool {
        (ClientId(1)..=self.clients.last_client_id).contains(&client_id)
    }

    pub fn is_evicted(&self, client_id: ClientId) -> bool {
        client_id <= self.evictions.last_client_id || self.evictions.client_ids.contains(&client_id)
    }

    pub(super) fn evict_client(&mut self, client_id: ClientId) {
        for evicted_id in self.evict_process(client_id).into_iter().chain([client_id]) {
            if self.is_registered(evicted_id) || self.clients.fenced.contains_key(&evicted_id) {
                self.evictions.client_ids.insert(evicted_id);
            }
        }
    }

    /// Whether a discard of lost metadata has followed the registration of `client_id`.
    pub(super) fn precedes_discard(&self, client_id: ClientId) -> bool {
        client_id <= self.evictions.last_discarded_id
    }

    pub(super) fn evict_clients_for_discard(&mut self) {
        self.evict_all_clients();
        if self.version >= Version::FENCED_HOLDINGS {
            self.evictions.last_discarded_id = self.clients.last_client_id;
        }
    }

    pub(super) fn evict_all_clients(&mut self) {
        self.evict_all_processes();
        self.evictions = Evictions {
            last_client_id: self.clients.last_client_id,
            client_ids: OrdSet::new(),
            ..self.evictions
        };
    }

    /// `client_id` is not registered.
    pub fn get_fence_record(&self, client_id: ClientId) -> FenceRecord {
        let last_intent_number = self.get_last_intent_number(client_id);
        match self.clients.fenced.get(&client_id).copied() {
            None => FenceRecord::Forgotten,
            Some(last_applied_transaction) if self.is_evicted(client_id) => {
                FenceRecord::Evicted { last_applied_transaction, last_intent_number }
            }
            Some(last_applied_transaction) => {
                FenceRecord::Expired { last_applied_transaction, last_intent_number }
            }
        }
    }

    /// A lower bound: it is also 0 if the record of the client's fence has expired. See [`Self::get_fence_record`].
    pub fn get_last_applied_transaction(&self, client_id: ClientId) -> u64 {
        match self.clients.registered.get(&client_id) {
            Some(client) => client.last_applied_transaction,
            None => self.clients.fenced.get(&client_id).copied().unwrap_or(0),
        }
    }

    pub(super) fn last_client_id(&self) -> ClientId {
        self.clients.last_client_id
    }

    pub fn max_sequence(&self) -> Sequence {
        self.clients.max_sequence
    }

    pub fn max_time(&self) -> HybridTime {
        self.clients.max_time
    }

    pub fn commit_count(&self) -> u64 {
        self.clients.commit_count
    }

    pub fn last_inode_group(&self) -> InodeGroup {
        self.clients.last_inode_group
    }

    pub(super) fn register_client(&mut self, name: &str, lease: Duration) -> Result<ClientId, String> {
        if self.cluster_map().groups.is_empty() {
            return Err("the cluster map is not initialized".to_owned());
        }
        if self.clients.registered.len() >= self.limits.max_clients as usize {
            return Err(format!("too many registered clients (limit={})", self.limits.max_clients));
        }
        self.clients.last_client_id.0 += 1;
        let (client_id, name) = (self.clients.last_client_id, self.limits.truncate_client_name(name));
        let client = Client {
            name: name.into(),
            lease,
            active_tree: None,
            last_outcome: None,
            last_applied_transaction: 0,
            applied_run_length: 0,
            sealed_end_id: SegmentId(0),
        };
        self.clients.registered.insert(client_id, client);
        self.changes.record_registration(client_id);
        let raft_index = self.applied_index;
        tracing::info!(target: EVENT_TARGET, event = "register", raft_index, client_id = client_id.0, name);
        Ok(client_id)
    }

    /// `client_id` is registered.
    pub(super) fn fence_client(&mut self, client_id: ClientId) -> Output {
        let last_applied_transaction = self.get_last_applied_transaction(client_id);
        self.freeze_active_tree(client_id);
        self.ledger.seal_writer(Writer::Client(client_id));
        self.changes.record_fence(client_id);
        let clients = &mut self.clients;
        clients.registered.remove(&client_id);
        clients.fenced.insert(client_id, last_applied_transaction);
        clients.fence_order.push_back(client_id);
        while clients.fence_order.len() > self.limits.max_fenced_clients as usize
            && let Some(expired_client_id) = clients.fence_order.pop_front()
        {
            // Clients that close must not displace one that may return.
            if self.version >= Version::FENCED_HOLDINGS
                && self.client_processes.contains_key(&expired_client_id)
                && self.client_processes.len() <= self.limits.max_fenced_clients as usize / 2
            {
                clients.fence_order.push_back(expired_client_id);
                continue;
            }
            clients.fenced.remove(&expired_client_id);
            self.evictions.client_ids.remove(&expired_client_id);
            self.intents.last_numbers.remove(&expired_client_id);
            self.client_processes.remove(&expired_client_id);
        }
        let raft_index = self.applied_index;
        tracing::info!(target: EVENT_TARGET, event = "fence", raft_index, client_id = client_id.0, last_applied_transaction);
        Output::Fenced(self.get_fence_record(client_id))
    }

    /// `client_id` is registered. At the limit on its open batches, the oldest is sealed.
    pub(super) fn allocate_client_segments(&mut self, client_id: ClientId) -> SegmentBatch {
        let first_ids = self.ledger.list_open_batches(Writer::Client(client_id));
        if first_ids.len() >= self.limits.max_open_batches as usize {
            self.seal_client_segments(client_id, first_ids[1]);
        }
        self.ledger.allocate_segments(Writer::Client(client_id), BATCH_SEGMENTS)
    }

    /// `client_id` is registered.
    pub(super) fn seal_client_segments(&mut self, client_id: ClientId, end_id: SegmentId) {
        let client = &mut self.clients.registered[&client_id];
        client.sealed_end_id = client.sealed_end_id.max(end_id);
        self.ledger.seal_segments_below(Writer::Client(client_id), end_id);
    }

    /// `client_id` is registered. An error changes nothing.
    pub(super) fn apply_commit(
        &mut self,
        client_id: ClientId,
        record: CommitRecord,
    ) -> Result<CommitOutcome, String> {
        let Client { last_outcome, last_applied_transaction, .. } = self.clients.registered[&client_id];
        // The first of two outstanding records. If it was refused, the second has the same outcome.
        if let (Some((number, outcome)), Some(tree_id)) = (last_outcome, record.base_tree)
            && record.transaction_number > 0
            && record.transaction_number == number - 1
        {
            let is_applied = record.transaction_number <= last_applied_transaction;
            return Ok(if is_applied { CommitOutcome::Applied { tree_id } } else { outcome });
        }
        let expected_number = match last_outcome {
            Some((number, outcome)) if number == record.transaction_number => return Ok(outcome),
            Some((number, _)) => number + 1,
            None => 1,
        };
        if record.transaction_number != expected_number {
            return Err(format!(
                "transaction_number is out of order (expected={expected_number}, actual={})",
                record.transaction_number
            ));
        }
        let mut outcome = match last_outcome {
            // The record was built on the root of the refused one.
            Some((_, refusal @ (CommitOutcome::TreeFinalized | CommitOutcome::StaleEpoch)))
                if record.base_tree.is_some() =>
            {
                refusal
            }
            _ => self.check_commit(client_id, &record)?,
        };
        if matches!(outcome, CommitOutcome::Applied { .. })
            && self.enforce_cut_limit(&record)
            && record.base_tree.is_some()
        {
            outcome = CommitOutcome::TreeFinalized;
        }
        self.clients.registered[&client_id].last_outcome = Some((record.transaction_number, outcome));
        if let CommitOutcome::Applied { tree_id } = outcome {
            self.publish_and_index_commit(client_id, tree_id, record);
        }
        Ok(outcome)
    }

    /// `record` has passed [`Self::check_commit`].
    pub(super) fn publish_and_index_commit(
        &mut self,
        client_id: ClientId,
        tree_id: TreeId,
        record: CommitRecord,
    ) {
        self.publish_commit(client_id, tree_id, &record);
        self.intents.raise_last_number(client_id, record.last_intent_number);
        let CommitRecord { transaction_number, root, sequence, summary, .. } = record;
        let summary = CommitSummary { entries: summary.entries, sampled_keys: Vec::new() };
        let rows = Arc::new(log_index::CommitRows { tree_id, root, sequence, summary });
        self.log_index.insert_commit(&rows);
        self.changes.record_commit(client_id, transaction_number, rows);
    }

    pub(super) fn check_commit(
        &self,
        client_id: ClientId,
        record: &CommitRecord,
    ) -> Result<CommitOutcome, String> {
        let tree_id = match record.base_tree {
            None => TreeId(self.trees.last_tree_id.0 + 1),
            Some(tree_id) if record.base_tree == self.clients.registered[&client_id].active_tree => tree_id,
            Some(tree_id) if tree_id <= self.last_finalized_tree_id() => {
                return Ok(CommitOutcome::TreeFinalized);
            }
            Some(tree_id) => {
                return Err(format!("base_tree is not the client's active tree (base_tree={tree_id})"));
            }
        };
        log_index::check_summary(&record.summary, self.limits.max_commit_inodes)?;
        self.ledger.check_frees(SegmentKind::Data, &self.list_freed_extents(record))?;

        let root_id = record.root.block.id;
        let is_root_written = record.log_writes.iter().any(|write| {
            write.segment_id == root_id.segment_id && write.block_indexes.contains(&root_id.block_index)
        });
        if !is_root_written && self.ledger.get_live_block_kind(root_id) != Some(SegmentKind::Log(tree_id)) {
            return Err(format!("root is not a block of the tree (tree_id={tree_id}, root={root_id:?})"));
        }
        if !record.data_writes.is_empty() {
            let log_segment_ids: HashSet<_> =
                record.log_writes.iter().map(|write| write.segment_id).collect();
            if let Some(write) =
                record.data_writes.iter().find(|write| log_segment_ids.contains(&write.segment_id))
            {
                return Err(format!(
                    "segment has both log and data writes (segment_id={})",
                    write.segment_id
                ));
            }
        }
        for (kind, writes) in
            [(SegmentKind::Log(tree_id), &record.log_writes), (SegmentKind::Data, &record.data_writes)]
        {
            if writes.iter().any(|write| write.segment_id < self.clients.registered[&client_id].sealed_end_id)
            {
                return Ok(CommitOutcome::StaleEpoch);
            }
            match self.ledger.check_writes(self.cluster_map(), Writer::Client(client_id), kind, writes) {
                Ok(()) => {}
                Err(WriteError::StaleEpoch) => return Ok(CommitOutcome::StaleEpoch),
                Err(WriteError::Invalid(reason)) => return Err(reason),
            }
        }
        Ok(CommitOutcome::Applied { tree_id })
    }

    /// Omits the extents that a discarded change may have freed already.
    fn list_freed_extents(&self, record: &CommitRecord) -> Vec<BlockRef> {
        let needs_free = |block: &BlockRef| {
            block.id.segment_id >= self.round.discard_segment_end
                || self.ledger.get_current_block_kind(block.id).is_some()
        };
        record.released_blocks.iter().copied().filter(needs_free).collect()
    }

    fn publish_commit(&mut self, client_id: ClientId, tree_id: TreeId, record: &CommitRecord) {
        if record.base_tree.is_none() {
            self.freeze_active_tree(client_id);
        }
        self.extend_tree(tree_id, client_id, record);
        self.add_usage_deltas(record.usage_deltas.as_ref());
        self.ledger.free_blocks(&self.list_freed_extents(record));
        self.ledger.publish_writes(SegmentKind::Log(tree_id), &record.log_writes);
        self.ledger.publish_writes(SegmentKind::Data, &record.data_writes);
        for &segment_id in &record.sealed_segments {
            if self.ledger.get_writer(segment_id) == Some(Writer::Client(client_id)) {
                self.ledger.seal_segment(segment_id);
            }
        }
        let clients = &mut self.clients;
        clients.max_sequence = clients.max_sequence.max(record.sequence);
        clients.max_time = clients.max_time.max(record.time);
        clients.commit_count += 1;
        let client = &mut clients.registered[&client_id];
        client.active_tree = Some(tree_id);
        let is_consecutive = record.transaction_number == client.last_applied_transaction + 1;
        let is_seal = record.transaction_number == client.last_applied_transaction;
        client.applied_run_length = if is_consecutive { client.applied_run_length + 1 } else { 1 };
        client.last_applied_transaction = record.transaction_number;
        tracing::debug!(
            target: EVENT_TARGET,
            event = "commit",
            raft_index = self.applied_index,
            client_id = client_id.0,
            transaction_number = record.transaction_number,
            tree_id = tree_id.0,
            sequence = record.sequence,
            log_segment_ids = ?record.log_writes.iter().map(|write| write.segment_id.0).collect::<Vec<_>>(),
            released_block_count = record.released_blocks.len(),
            is_seal = is_seal.then_some(true),
        );
    }
}
