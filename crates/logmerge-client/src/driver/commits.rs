//! Commits transactions in order, while the next one fills.
//!
//! 1. Freeze the open transaction and give it a sequence above all that the client has seen.
//! 2. Write its large chunks as data blocks, and its items copy-on-write into the log tree.
//! 3. When every block is durable (I1), send the record, on successive streams, until it has an outcome.
//! 4. After a refusal or a store failure, go back to step 2 with an empty tree and fresh segments.
//! 5. Move the items to the cache. Until then they count as uncommitted, so their locks stay or are released
//!    early.
//!
//! A **pipelined** commit runs steps 1 to 3 while the previous record has no outcome, so that a reader or an `fsync` does
//! not wait for two commits, and a stream of writes keeps the link busy. It extends that record's root, and the leader
//! refuses it if it refuses that record. One record then repeats both transactions, since an early release of either takes
//! effect when any later record applies. A commit may also run during step 5 of the previous one.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use logmerge_btree::{TreeOptions, insert_items};
use logmerge_format::{
    BlockError, BlockRef, BlockWriter, CommitSummary, DataBlock, Item, Key, NodeRef, SegmentId, Sequence,
    TreeId, UsageDeltas, Version,
};
use logmerge_rpc::messages::{ClientMessage, CommitOutcome, CommitRecord, SegmentWrite};
use logmerge_runtime::Settings;
use logmerge_store::{SegmentAllocator, SegmentWriter};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::commit::PendingRecord;
use crate::drain_limit::DrainLimit;
use crate::items::{Change, FrozenTransaction, Items};
use crate::shared::Shared;

/// More than a client can use without a stream to the leader.
const MAX_UNSEALED_SEGMENTS: usize = 256;

#[async_trait]
impl SegmentAllocator for Shared {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        let allocated = self.wait_until(|state| {
            let segment_id = state.commits.take_segment();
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
    extents: Vec<(Key, DataBlock)>,
    /// Of each of `extents`.
    contents: Vec<bytes::Bytes>,
    /// `None` until the blocks are durable.
    writes: Option<Vec<SegmentWrite>>,
}

impl WrittenData {
    /// Adds the blocks of the next transaction, which changes no key of `extents`. Both must be durable.
    fn append_blocks(&mut self, next: Self) {
        self.writes
            .as_mut()
            .expect("the blocks are durable")
            .extend(next.writes.expect("the blocks are durable"));
        let blocks = self.extents.drain(..).zip(self.contents.drain(..));
        let mut blocks = Vec::from_iter(blocks.chain(next.extents.into_iter().zip(next.contents)));
        blocks.sort_by(|((left_key, _), _), ((right_key, _), _)| left_key.cmp(right_key));
        (self.extents, self.contents) = blocks.into_iter().unzip();
    }
}

/// The transactions of one record, oldest first.
struct Commit {
    transactions: Vec<Arc<FrozenTransaction>>,
    data: WrittenData,
    /// The data blocks of the previous commit that this one replaces, if it was pipelined after it.
    replaced_blocks: Vec<BlockRef>,
    failure_count: u32,
}

impl Commit {
    fn new(transaction: Arc<FrozenTransaction>) -> Self {
        Self {
            transactions: vec![transaction],
            data: WrittenData::default(),
            replaced_blocks: Vec::new(),
            failure_count: 0,
        }
    }

    fn get_last_transaction(&self) -> &FrozenTransaction {
        self.transactions.last().expect("a commit has a transaction")
    }

    /// The last change of each key, in key order. Omits the cancelled names, unless the log tree would then be empty.
    fn list_changes(&self) -> Vec<(&Key, &Change)> {
        let mut changes =
            Vec::from_iter(self.transactions.iter().rev().flat_map(|frozen| frozen.changes.iter()));
        changes.sort_by_key(|(key, _)| *key);
        if self.transactions.len() > 1 {
            changes.dedup_by_key(|(key, _)| *key);
        }
        if changes.iter().any(|(_, change)| !change.is_cancelled_name) {
            changes.retain(|(_, change)| !change.is_cancelled_name);
        }
        changes
    }

    fn sum_usage_deltas(&self) -> UsageDeltas {
        let mut deltas = UsageDeltas::default();
        self.transactions.iter().for_each(|frozen| deltas.add_deltas(&frozen.contents.usage_deltas));
        deltas
    }

    /// Whether the open transaction may be frozen before this commit has finished.
    fn permits_pipelining(&self, items: &Items, settings: &Settings) -> bool {
        // An empty transaction is reported as committed when it is frozen.
        // Transactions that reach `dirty_limit` are not pipelined, since a third one would fill meanwhile.
        items.open().change_count > 0
            && !items.open().is_full(settings)
            && !self.get_last_transaction().contents.is_full(settings)
    }
}

struct SentRecord {
    items: Arc<[Item]>,
    root: NodeRef,
    log_bytes: u64,
    sealed_segments: Vec<SegmentId>,
    outcome: oneshot::Receiver<CommitOutcome>,
    send_time: Instant,
    /// Set with the outcome.
    latency: Duration,
}

impl SentRecord {
    async fn wait_for_outcome(&mut self) -> CommitOutcome {
        let outcome = (&mut self.outcome).await;
        self.latency = self.send_time.elapsed();
        outcome.expect("a pending record is discarded only after the commit task has ended")
    }
}

struct Attempt {
    commit: Commit,
    record: Result<SentRecord, BlockError>,
}

struct Committer {
    shared: Arc<Shared>,
    log_writer: SegmentWriter,
    data_writer: SegmentWriter,
    tree: Option<LogTree>,
    last_transaction_number: u64,
    /// Finished segments that no applied record has sealed yet.
    unsealed_segments: Vec<SegmentId>,
    drain_limit: DrainLimit,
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
        drain_limit: DrainLimit::default(),
    };
    let commit_transactions = async {
        loop {
            let transaction = wait_for_transaction(&shared).await;
            Box::pin(committer.commit_transactions(transaction)).await;
        }
    };
    shared.transport.environment().executor.with_inline_writes(commit_transactions).await
}

/// Freezes the open transaction when its commit is requested or its timer expires.
async fn wait_for_transaction(shared: &Shared) -> Arc<FrozenTransaction> {
    loop {
        let remaining = {
            let mut state = shared.state.lock();
            let interval = shared.settings().commit_interval;
            let deadline = state.items.open().first_write_time.map(|time| time + interval);
            let remaining = deadline.map(|deadline| deadline.saturating_sub(state.get_monotonic_time()));
            if let Some(remaining) = remaining {
                state.prefetch_segments();
                if remaining.is_zero()
                    || state.items.open().is_commit_requested
                    || state.items.is_open_transaction_full(shared.settings())
                {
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

/// Freezes the open transaction when its commit is requested and can be pipelined after `previous`.
async fn wait_for_pipelined_commit(shared: &Shared, previous: &Commit) -> Commit {
    loop {
        {
            let mut state = shared.state.lock();
            if state.items.open().is_commit_requested
                && previous.permits_pipelining(&state.items, shared.settings())
            {
                shared.metrics.pipelined_commits.inc();
                let replaced =
                    previous.data.extents.iter().filter(|(key, _)| state.items.has_open_change(key));
                let replaced_blocks = replaced.map(|(_, block)| block.reference).collect();
                let transaction = state.freeze_transaction().expect("a pipelined transaction has changes");
                return Commit { replaced_blocks, ..Commit::new(transaction) };
            }
        }
        shared.signals.commit_needed.notified().await;
    }
}

/// Encodes `changes`, whose data blocks are `extents`.
fn build_items(
    changes: Vec<(&Key, &Change)>,
    sequence: Sequence,
    extents: &[(Key, DataBlock)],
) -> Arc<[Item]> {
    let mut extents = extents.iter().peekable();
    let items = changes.into_iter().map(|(key, change)| {
        change.build_item(key, sequence, extents.next_if(|extent| extent.0 == *key).map(|(_, block)| block))
    });
    items.collect()
}

impl Committer {
    /// Commits `transaction` and those that are pipelined after it.
    async fn commit_transactions(&mut self, transaction: Arc<FrozenTransaction>) {
        let mut next = Some(self.start_commit(Commit::new(transaction)).await);
        while let Some(Attempt { mut commit, record }) = next.take() {
            let result = match record {
                Ok(record) => Ok(self.finish_attempt(&commit, record, &mut next).await),
                Err(error) => Err(error),
            };
            // The data blocks belong to no tree, so the next record can publish them as they are.
            let mut can_keep_data = match result {
                Ok(CommitOutcome::Applied { .. }) => continue,
                Ok(outcome) => outcome == CommitOutcome::TreeFinalized,
                Err(_) => false,
            };
            if let Some(mut pipelined) = next.take() {
                if let Ok(record) = &mut pipelined.record {
                    let outcome = record.wait_for_outcome().await;
                    assert_eq!(Some(&outcome), result.as_ref().ok(), "a pipelined record was not refused");
                }
                // No record can both publish and release a block.
                can_keep_data &= pipelined.record.is_ok() && pipelined.commit.replaced_blocks.is_empty();
                if can_keep_data {
                    commit.data.append_blocks(pipelined.commit.data);
                }
                commit.transactions.append(&mut pipelined.commit.transactions);
            }
            if !can_keep_data {
                self.discard_attempt(&mut commit, result.err()).await;
            }
            self.shared.metrics.commit_retries.inc();
            self.abandon_tree();
            next = Some(self.start_attempt(commit).await);
        }
    }

    /// Every earlier record has applied.
    async fn start_commit(&mut self, commit: Commit) -> Attempt {
        if self.tree.is_some() && !self.can_extend_tree() {
            self.abandon_tree();
        }
        self.start_attempt(commit).await
    }

    fn can_extend_tree(&self) -> bool {
        self.tree.is_some_and(|tree| {
            !self.shared.state.lock().commits.is_tree_finalized(tree.id)
                && tree.written_bytes < self.shared.settings().log_tree_limit.as_u64()
        })
    }

    /// Waits for the outcome of `record`, and finishes `commit` if it applies. May meanwhile start a `pipelined` attempt.
    async fn finish_attempt(
        &mut self,
        commit: &Commit,
        mut record: SentRecord,
        pipelined: &mut Option<Attempt>,
    ) -> CommitOutcome {
        let shared = self.shared.clone();
        let is_applied = |outcome| matches!(outcome, CommitOutcome::Applied { .. });
        let outcome = tokio::select! {
            biased;
            outcome = record.wait_for_outcome() => outcome,
            next = wait_for_pipelined_commit(&shared, commit), if self.can_extend_tree() => {
                let finish = async {
                    let outcome = record.wait_for_outcome().await;
                    if is_applied(outcome) {
                        finish_commit(&shared, commit, &record.items).await;
                    }
                    outcome
                };
                let (outcome, attempt) = futures::join!(finish, self.start_attempt(next));
                *pipelined = Some(attempt);
                outcome
            }
        };
        self.record_outcome(&record, outcome);
        if is_applied(outcome) && pipelined.is_none() {
            let mut finish = std::pin::pin!(finish_commit(&shared, commit, &record.items));
            tokio::select! {
                biased;
                () = &mut finish => {}
                next = wait_for_pipelined_commit(&shared, commit) => {
                    *pipelined = Some(futures::join!(finish, self.start_commit(next)).1);
                }
            }
        }
        outcome
    }

    fn record_outcome(&mut self, record: &SentRecord, outcome: CommitOutcome) {
        self.drain_limit.add_record_latency(record.latency);
        if let CommitOutcome::Applied { tree_id } = outcome {
            self.tree.get_or_insert(LogTree {
                id: tree_id,
                root: record.root,
                written_bytes: record.log_bytes,
            });
            self.unsealed_segments.retain(|segment_id| !record.sealed_segments.contains(segment_id));
        }
    }

    /// Discards every block of `commit` after a store's `error` or a refusal.
    async fn discard_attempt(&mut self, commit: &mut Commit, error: Option<BlockError>) {
        commit.data = WrittenData::default();
        self.abandon_segments();
        let error = match error {
            None => self.shared.blocks.refresh_map().await.err(),
            error => error,
        };
        commit.failure_count += 1;
        let failure_count = commit.failure_count;
        if failure_count > 1 {
            if failure_count.is_power_of_two() {
                tracing::warn!(?error, failure_count, "commit failed or had a stale epoch; retrying");
            }
            self.shared.sleep_before_retry(failure_count).await;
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
            self.shared.state.lock().send(ClientMessage::SealSegments { end_id: SegmentId(last_id.0 + 1) });
        }
        self.unsealed_segments.drain(..self.unsealed_segments.len().saturating_sub(MAX_UNSEALED_SEGMENTS));
    }

    /// Makes the next attempt write an empty tree, in segments of its own (I8).
    fn abandon_tree(&mut self) {
        self.tree = None;
        self.shared.active_tree_nodes.clear_cache();
        self.log_writer.abandon_writes();
    }

    async fn start_attempt(&mut self, mut commit: Commit) -> Attempt {
        Attempt { record: self.write_and_send_record(&mut commit).await, commit }
    }

    async fn write_and_send_record(&mut self, commit: &mut Commit) -> Result<SentRecord, BlockError> {
        let shared = self.shared.clone();
        let settings = shared.settings();
        let &FrozenTransaction { sequence, time, intent_number, .. } = commit.get_last_transaction();
        let mut data = std::mem::take(&mut commit.data);
        let (start_time, needs_data_writes) = (Instant::now(), data.writes.is_none());
        let changes = commit.list_changes();
        if needs_data_writes {
            for &(key, change) in &changes {
                if let Some(contents) = change.build_block_contents(key, settings) {
                    let block = self.data_writer.write_block(contents.clone()).await?;
                    data.extents.push((key.clone(), DataBlock::new(block, &contents)));
                    data.contents.push(contents);
                }
            }
        }
        let items = build_items(changes, sequence, &data.extents);
        commit.data = data;

        let node_size_bytes = settings.log_node_size.as_u64() as usize;
        let options = TreeOptions { leaf_size_bytes: node_size_bytes, parent_size_bytes: node_size_bytes };
        let base_root = self.tree.map(|tree| tree.root);
        let root =
            insert_items(&shared.active_tree_nodes, &mut self.log_writer, base_root, &items, options).await?;
        let (log_writes, data_writes) =
            futures::try_join!(self.log_writer.flush(), self.data_writer.flush())?;

        let log_bytes: u64 = log_writes.iter().map(|write| write.length_bytes).sum();
        if let Some(tree) = &mut self.tree {
            (tree.root, tree.written_bytes) = (root, tree.written_bytes + log_bytes);
        }
        self.unsealed_segments.extend(self.log_writer.take_finished_segments());
        self.unsealed_segments.extend(self.data_writer.take_finished_segments());
        self.last_transaction_number += 1;
        let transaction_number = self.last_transaction_number;
        let released_blocks = commit.transactions.iter().flat_map(|frozen| &frozen.contents.released_blocks);
        let message = ClientMessage::Commit(Box::new(CommitRecord {
            transaction_number,
            base_tree: self.tree.map(|tree| tree.id),
            root,
            sequence,
            time,
            summary: CommitSummary::from_items(&items),
            log_writes,
            data_writes: commit.data.writes.get_or_insert(data_writes).clone(),
            released_blocks: released_blocks.chain(&commit.replaced_blocks).copied().collect(),
            sealed_segments: self.unsealed_segments.clone(),
            usage_deltas: (shared.transport.environment().cluster_version.get_known_version()
                >= Version::USAGE)
                .then(|| commit.sum_usage_deltas()),
            last_intent_number: intent_number,
        }));
        let first_sequence = commit.transactions[0].sequence;
        let record =
            PendingRecord { message, transaction_number, first_sequence, sequence, items: items.clone() };
        let (mut state, send_time) = (shared.state.lock(), Instant::now());
        state.commits.min_record_latency = self.drain_limit.get_min_record_latency();
        if needs_data_writes {
            let payload_bytes =
                commit.transactions.iter().map(|frozen| frozen.contents.compute_payload_bytes()).sum();
            state.set_drain_limit(self.drain_limit.add_write(payload_bytes, send_time - start_time));
        }
        Ok(SentRecord {
            outcome: state.send_record(record),
            sealed_segments: self.unsealed_segments.clone(),
            latency: Duration::ZERO,
            items,
            root,
            log_bytes,
            send_time,
        })
    }
}

async fn finish_commit(shared: &Arc<Shared>, commit: &Commit, items: &Arc<[Item]>) {
    let Commit { transactions, data, .. } = commit;
    for ((_, block), contents) in data.extents.iter().zip(&data.contents) {
        shared.data.insert(block.reference, contents.clone());
    }
    shared.cache_committed_items(items).await;
    shared.state.lock().finish_commit(transactions, &data.extents);
}
