//! Commits one transaction at a time, while the next one fills.
//!
//! 1. Freeze the open transaction and give it a sequence above all that the client has seen.
//! 2. Write its large chunks as data blocks, and its items copy-on-write into the log tree.
//! 3. When every block is durable (I1), send the record, on successive streams, until it has an outcome.
//! 4. After a refusal or a store failure, go back to step 2 with an empty tree and fresh segments.
//! 5. Move the items to the cache. Until then they count as uncommitted, so their locks stay or are released
//!    early.

use std::sync::Arc;

use async_trait::async_trait;
use logmerge_btree::{TreeOptions, insert_items};
use logmerge_format::{
    BlockError, BlockRef, BlockWriter, CommitSummary, DataValue, Item, Key, KeyKind, NodeRef, SegmentId,
    TreeId,
};
use logmerge_rpc::messages::{ClientMessage, CommitOutcome, CommitRecord, SegmentWrite};
use logmerge_store::{SegmentAllocator, SegmentWriter};
use tokio::sync::oneshot;

use crate::TransactionHandle;
use crate::client::Shared;
use crate::items::FrozenTransaction;
use crate::state::State;
use crate::stream::PendingRequest;

/// More segment ids are requested when fewer than this remain.
const PREFETCH_SEGMENT_COUNT: usize = 2;
/// More than a client can use without a stream to the leader.
const MAX_UNSEALED_SEGMENTS: usize = 256;
/// Items moved to the cache in one hold of the state mutex.
const CACHE_BATCH_ITEMS: usize = 256;

/// The commit record that has no outcome yet.
pub(crate) struct PendingRecord {
    pub message: ClientMessage,
    pub transaction_number: u64,
    /// In key order.
    pub items: Arc<[Item]>,
    outcome: oneshot::Sender<CommitOutcome>,
}

impl State {
    pub fn request_commit(&mut self) {
        let open = &mut self.items.open;
        if open.first_write_time.is_some() && !std::mem::replace(&mut open.is_commit_requested, true) {
            self.signals.commit_needed.notify_one();
        }
    }

    /// Returns a handle that is committed once every completed operation is.
    pub fn start_commit(&mut self) -> TransactionHandle {
        self.request_commit();
        match &self.items.frozen {
            _ if self.items.open.first_write_time.is_some() => self.items.open.handle.clone(),
            Some(frozen) => frozen.contents.handle.clone(),
            None => {
                let handle = TransactionHandle::default();
                handle.set_outcome(Some(self.last_commit_sequence));
                handle
            }
        }
    }

    pub fn apply_commit_outcome(&mut self, transaction_number: u64, outcome: CommitOutcome) {
        if matches!(outcome, CommitOutcome::Applied { .. }) {
            self.confirm_applied_record(transaction_number);
        }
        if let Some(pending) =
            self.pending_record.take_if(|pending| pending.transaction_number == transaction_number)
        {
            pending.outcome.send(outcome).ok();
        }
    }

    /// Reports the frozen transaction as committed if the record with that number is its pending one.
    pub fn confirm_applied_record(&mut self, transaction_number: u64) {
        if let (Some(pending), Some(frozen)) = (&self.pending_record, &self.items.frozen)
            && pending.transaction_number == transaction_number
        {
            self.metrics.commits.inc();
            self.metrics.committed_items.inc_by(frozen.contents.changes.len() as u64);
            self.last_commit_sequence = frozen.sequence;
            frozen.contents.handle.set_outcome(Some(frozen.sequence));
        }
    }

    fn prefetch_segments(&mut self) {
        if self.free_segments.len() < PREFETCH_SEGMENT_COUNT {
            self.send_unique_request(PendingRequest::Segments, |request_id| {
                ClientMessage::AllocateSegments { request_id }
            });
        }
    }

    /// Starts a new open transaction. Returns the previous one, unless its changes cancelled each other.
    fn freeze_transaction(&mut self) -> Option<Arc<FrozenTransaction>> {
        let contents = std::mem::take(&mut self.items.open);
        self.signals.state_changed.notify_waiters();
        if contents.changes.is_empty() {
            assert!(contents.released_blocks.is_empty(), "blocks released without a change");
            contents.handle.set_outcome(Some(self.last_commit_sequence));
            self.answer_revocations();
            return None;
        }
        self.max_sequence += 1;
        let frozen = FrozenTransaction { contents, sequence: self.max_sequence, time: self.time };
        Some(self.items.frozen.insert(Arc::new(frozen)).clone())
    }
}

#[async_trait]
impl SegmentAllocator for Shared {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        let allocated = self.wait_until(|state| {
            let segment_id = state.free_segments.pop_front();
            state.prefetch_segments();
            segment_id
        });
        allocated.await.map_err(|error| BlockError::Unavailable(error.to_string()))
    }
}

#[derive(Clone, Copy)]
struct LogTree {
    id: TreeId,
    root: NodeRef,
    written_bytes: u64,
}

/// The data blocks of a transaction.
#[derive(Default)]
struct WrittenData {
    /// In key order.
    extents: Vec<(Key, BlockRef)>,
    /// `None` until the blocks are durable.
    writes: Option<Vec<SegmentWrite>>,
}

struct Committer {
    shared: Arc<Shared>,
    log_writer: SegmentWriter,
    data_writer: SegmentWriter,
    tree: Option<LogTree>,
    last_transaction_number: u64,
    /// Finished segments that no applied record has sealed yet.
    unsealed_segments: Vec<SegmentId>,
}

/// Commits the transactions of one client id. Never returns.
pub(crate) async fn run_commits(shared: Arc<Shared>) {
    let create_writer = || SegmentWriter::new(shared.blocks.clone(), shared.clone());
    let mut committer = Committer {
        shared: shared.clone(),
        log_writer: create_writer(),
        data_writer: create_writer().with_double_buffering(),
        tree: None,
        last_transaction_number: 0,
        unsealed_segments: Vec::new(),
    };
    loop {
        let transaction = wait_for_transaction(&shared).await;
        Box::pin(committer.commit_transaction(&transaction)).await;
    }
}

/// Freezes the open transaction when its commit is requested or its timer expires.
async fn wait_for_transaction(shared: &Shared) -> Arc<FrozenTransaction> {
    loop {
        let remaining = {
            let mut state = shared.state.lock();
            let deadline =
                state.items.open.first_write_time.map(|time| time + shared.settings().commit_interval);
            let remaining = deadline.map(|deadline| deadline.saturating_sub(state.get_monotonic_time()));
            if let Some(remaining) = remaining {
                state.prefetch_segments();
                if remaining.is_zero() || state.items.open.is_commit_requested {
                    match state.freeze_transaction() {
                        Some(transaction) => return transaction,
                        None => continue,
                    }
                }
            }
            remaining
        };
        let needed = shared.signals.commit_needed.notified();
        match remaining {
            Some(remaining) => drop(tokio::time::timeout(remaining, needed).await),
            None => needed.await,
        }
    }
}

/// Encodes the changes of `transaction`, whose data blocks are `extents`.
fn build_items(transaction: &FrozenTransaction, extents: &[(Key, BlockRef)]) -> Arc<[Item]> {
    let mut extents = extents.iter().peekable();
    let items = transaction.contents.changes.iter().map(|(key, change)| {
        let value = match extents.next_if(|extent| extent.0 == *key) {
            Some((_, block)) => Some(DataValue::Extent(*block).encode()),
            None if key.kind() == Some(KeyKind::Data) => {
                change.value.clone().map(|chunk| DataValue::Inline(chunk).encode())
            }
            None => change.value.clone(),
        };
        Item { key: key.clone(), sequence: change.ctime.unwrap_or(transaction.sequence), value }
    });
    items.collect()
}

impl Committer {
    async fn commit_transaction(&mut self, transaction: &FrozenTransaction) {
        let mut data = WrittenData::default();
        let mut failure_count = 0u32;
        loop {
            match self.attempt_commit(transaction, &mut data).await {
                Ok((CommitOutcome::Applied { .. }, items)) => {
                    return self.finish_commit(transaction, &items, &data).await;
                }
                // The data blocks belong to no tree, so the next record can publish them as they are.
                Ok((CommitOutcome::TreeFinalized, _)) => {}
                failure => {
                    data = WrittenData::default();
                    self.abandon_segments();
                    let error = match failure {
                        Ok(_) => self.shared.blocks.refresh_map().await.err(),
                        Err(error) => Some(error),
                    };
                    failure_count += 1;
                    if failure_count > 1 {
                        if failure_count.is_power_of_two() {
                            tracing::warn!(
                                ?error,
                                failure_count,
                                "commit failed or had a stale epoch; retrying"
                            );
                        }
                        self.shared.sleep_before_retry(failure_count).await;
                    }
                }
            }
            self.shared.metrics.commit_retries.inc();
            self.abandon_tree();
        }
    }

    /// Lets the stores drop the blocks of a failed attempt. They could otherwise fill before a record applies.
    fn abandon_segments(&mut self) {
        for writer in [&mut self.log_writer, &mut self.data_writer] {
            writer.abandon_writes();
            self.unsealed_segments.extend(writer.take_finished_segments());
        }
        // Segments are used in id order. If the message is lost, the next record seals the recent ones.
        if let Some(last_id) = self.unsealed_segments.iter().max() {
            self.shared.state.lock().send(&ClientMessage::SealSegments { end_id: SegmentId(last_id.0 + 1) });
        }
        self.unsealed_segments.drain(..self.unsealed_segments.len().saturating_sub(MAX_UNSEALED_SEGMENTS));
    }

    /// Makes the next attempt write an empty tree, in segments of its own (I8).
    fn abandon_tree(&mut self) {
        self.tree = None;
        self.log_writer.abandon_writes();
    }

    async fn attempt_commit(
        &mut self,
        transaction: &FrozenTransaction,
        data: &mut WrittenData,
    ) -> Result<(CommitOutcome, Arc<[Item]>), BlockError> {
        let shared = self.shared.clone();
        let settings = shared.settings();
        if data.writes.is_none() {
            for (key, change) in &transaction.contents.changes {
                if let Some(contents) = change.get_block_contents(key, settings) {
                    data.extents.push((key.clone(), self.data_writer.write_block(contents.clone()).await?));
                }
            }
        }

        let last_finalized_tree = shared.state.lock().last_finalized_tree;
        if self.tree.is_some_and(|tree| {
            Some(tree.id) <= last_finalized_tree || tree.written_bytes >= settings.log_tree_limit.as_u64()
        }) {
            self.abandon_tree();
        }
        let items = build_items(transaction, &data.extents);
        let node_size_bytes = settings.log_node_size.as_u64() as usize;
        let options = TreeOptions { leaf_size_bytes: node_size_bytes, parent_size_bytes: node_size_bytes };
        let base_root = self.tree.map(|tree| tree.root);
        let root =
            insert_items(&shared.active_tree_nodes, &mut self.log_writer, base_root, &items, options).await?;
        let (log_writes, data_writes) =
            futures::try_join!(self.log_writer.flush(), self.data_writer.flush())?;

        let log_bytes: u64 = log_writes.iter().map(|write| write.length_bytes).sum();
        self.unsealed_segments.extend(self.log_writer.take_finished_segments());
        self.unsealed_segments.extend(self.data_writer.take_finished_segments());
        self.last_transaction_number += 1;
        let record = CommitRecord {
            transaction_number: self.last_transaction_number,
            base_tree: self.tree.map(|tree| tree.id),
            root,
            sequence: transaction.sequence,
            time: transaction.time,
            summary: CommitSummary::from_items(&items),
            log_writes,
            data_writes: data.writes.get_or_insert(data_writes).clone(),
            released_blocks: transaction.contents.released_blocks.clone(),
            sealed_segments: self.unsealed_segments.clone(),
        };
        let outcome = send_record(&mut shared.state.lock(), record, items.clone());
        let outcome =
            outcome.await.expect("a pending record is discarded only after the commit task has ended");
        if let CommitOutcome::Applied { tree_id } = outcome {
            let written_bytes = self.tree.map_or(0, |tree| tree.written_bytes) + log_bytes;
            self.tree = Some(LogTree { id: tree_id, root, written_bytes });
            self.unsealed_segments.clear();
        }
        Ok((outcome, items))
    }

    async fn finish_commit(&mut self, transaction: &FrozenTransaction, items: &[Item], data: &WrittenData) {
        let changes = &transaction.contents.changes;
        for (key, block) in &data.extents {
            self.shared.data.insert(block.id, changes[key].value.clone().expect("an extent has contents"));
        }
        for (batch_index, batch) in items.chunks(CACHE_BATCH_ITEMS).enumerate() {
            if batch_index > 0 {
                tokio::task::yield_now().await;
            }
            let state = &mut *self.shared.state.lock();
            batch.iter().for_each(|item| state.items.insert_committed_item(item, state.tick));
            state.evict_cache_entries();
        }
        let mut state = self.shared.state.lock();
        state.items.finish_commit(&data.extents);
        state.last_commit_tick = state.advance_tick();
        state.finish_early_releases();
        state.answer_revocations();
        state.expire_deleted_names(changes);
        state.return_credit(transaction.contents.credit);
    }
}

fn send_record(
    state: &mut State,
    record: CommitRecord,
    items: Arc<[Item]>,
) -> oneshot::Receiver<CommitOutcome> {
    let (outcome, receiver) = oneshot::channel();
    let transaction_number = record.transaction_number;
    let message = ClientMessage::Commit(Box::new(record));
    state.send(&message);
    state.pending_record = Some(PendingRecord { message, transaction_number, items, outcome });
    state.answer_revocations();
    receiver
}
