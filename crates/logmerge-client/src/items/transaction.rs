//! Uncommitted changes, and the handles through which their outcome is observed.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use logmerge_format::{BlockRef, HybridTime, Key, Sequence, UsageDeltas};
use logmerge_rpc::messages::Credit;
use logmerge_runtime::Settings;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::change::{Change, Changes};
use crate::ClientError;
use crate::operation_log::OperationLog;

/// Memory of a change beyond its key and value bytes, in a map whose nodes are half full.
const CHANGE_OVERHEAD_BYTES: u64 = 2 * size_of::<(Key, Change)>() as u64;
/// The limit on a transaction's changes plus released blocks, whatever `dirty_limit` is. Each adds under 64 bytes to the
/// commit record, and a leader cannot commit a record over 128 MiB.
const MAX_RECORD_ENTRIES: usize = 1 << 20;
/// Exceeds one plus the block count of any chunk.
const MAX_ENTRIES_PER_CHANGE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Pending,
    Committed(Sequence),
    /// The client was fenced first, and has not repeated all of its operations.
    Lost,
}

/// Cheap to clone. Handles of one transaction are equal.
#[derive(Clone, Debug, Default)]
pub struct TransactionHandle(Arc<SetOnce<Option<Sequence>>>);

impl PartialEq for TransactionHandle {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for TransactionHandle {}

impl TransactionHandle {
    /// For a change that was lost before it entered a transaction.
    pub fn create_lost() -> Self {
        Self(Arc::new(SetOnce::new_with(Some(None))))
    }

    pub fn get_status(&self) -> TransactionStatus {
        match self.0.get() {
            None => TransactionStatus::Pending,
            Some(Some(sequence)) => TransactionStatus::Committed(*sequence),
            Some(None) => TransactionStatus::Lost,
        }
    }

    /// Does not start a commit.
    pub async fn wait_for_commit(&self) -> Result<Sequence, ClientError> {
        self.0.wait().await.ok_or(ClientError::Fenced)
    }

    /// `None` marks the transaction lost. Only the first call has an effect.
    pub(crate) fn set_outcome(&self, sequence: Option<Sequence>) {
        self.0.set(sequence).ok();
    }
}

/// Operations that become durable together: those of an intent record, or those of a transaction after its last record.
pub(crate) struct OperationBatch<'a> {
    pub handle: &'a TransactionHandle,
    pub log: &'a OperationLog,
    pub has_writes: bool,
    /// `handle` stands for those records too.
    pub follows_records: bool,
}

/// The totals of the transaction that operations write into. Its changes are in the shards.
#[derive(Default)]
pub(crate) struct OpenTransaction {
    pub change_count: usize,
    /// Blocks of the committed extents that the changes replace.
    pub released_blocks: Vec<BlockRef>,
    /// The sum of [`Change::compute_credit`] over the changes.
    pub credit: Credit,
    pub usage_deltas: UsageDeltas,
    /// Of the operations since the last intent record, like `log`.
    pub handle: TransactionHandle,
    /// Set by the first write, even if later writes cancel it.
    pub first_write_time: Option<Duration>,
    pub is_commit_requested: bool,
    pub log: OperationLog,
    pub has_records: bool,
    /// Set by the first write since the last intent record.
    pub has_unrecorded_writes: bool,
    pub is_sync_requested: bool,
    /// Only a commit may make the changes durable.
    pub forbids_records: AtomicBool,
    /// How many of `released_blocks` are in intent records.
    pub recorded_block_count: usize,
    /// The part of `usage_deltas` that is in intent records.
    pub recorded_usage_deltas: UsageDeltas,
}

impl OpenTransaction {
    /// No record follows the request for a commit, so `handle` then stands for the publication.
    pub fn needs_record(&self) -> bool {
        self.is_sync_requested && !self.is_commit_requested
    }

    pub fn get_batch(&self) -> OperationBatch<'_> {
        let Self { handle, log, .. } = self;
        OperationBatch {
            handle,
            log,
            has_writes: self.has_unrecorded_writes,
            follows_records: self.has_records,
        }
    }

    /// Approximately the bytes that its commit sends to each store.
    pub fn compute_payload_bytes(&self) -> u64 {
        self.credit.iter().sum()
    }

    pub fn compute_size_bytes(&self) -> u64 {
        self.compute_payload_bytes() + self.change_count as u64 * CHANGE_OVERHEAD_BYTES
    }

    pub fn is_full(&self, settings: &Settings) -> bool {
        self.compute_size_bytes() > settings.dirty_limit.as_u64()
            || !self.fits_commit_record(0)
            || self.first_write_time.is_some() && self.log.is_full(settings)
    }

    /// Whether `MAX_RECORD_ENTRIES` holds after `added_change_count` more changes, which may each release a whole chunk.
    pub fn fits_commit_record(&self, added_change_count: i64) -> bool {
        let added_entry_count = added_change_count.max(0) as usize * MAX_ENTRIES_PER_CHANGE;
        self.change_count + self.released_blocks.len() + added_entry_count <= MAX_RECORD_ENTRIES
    }

    /// Takes over `growth`, and returns the credit that it needs.
    pub(super) fn collect_growth(&mut self, growth: &mut SharedGrowth) -> [i64; 3] {
        let Some(&first_write_time) = growth.first_write_time.get() else { return [0; 3] };
        let growth = std::mem::take(growth);
        self.first_write_time.get_or_insert(first_write_time);
        self.has_unrecorded_writes = true;
        self.change_count = self.change_count.strict_add_signed(growth.change_count.into_inner() as isize);
        self.released_blocks.extend(growth.released_blocks.into_inner());
        self.usage_deltas.add_deltas(&growth.usage_deltas.into_inner());
        let spent = growth.credit.map(AtomicI64::into_inner);
        self.credit.iter_mut().zip(spent).for_each(|(bytes, spent)| *bytes = bytes.strict_add_signed(spent));
        spent
    }
}

/// A difference in the totals of the open transaction.
#[derive(Default)]
pub(crate) struct TransactionGrowth {
    pub credit: [i64; 3],
    pub change_count: i64,
    pub released_blocks: Vec<BlockRef>,
}

impl TransactionGrowth {
    /// Counts changes that need `credit` together. A negative `change_count` removes them.
    pub fn add_changes(&mut self, change_count: i64, credit: Credit) {
        self.change_count += change_count;
        self.credit
            .iter_mut()
            .zip(credit)
            .for_each(|(total, bytes)| *total += change_count.signum() * bytes as i64);
    }

    pub fn compute_size_bytes(&self) -> i64 {
        self.credit.iter().sum::<i64>() + self.change_count * CHANGE_OVERHEAD_BYTES as i64
    }
}

/// The growth since the last exclusive access, including what running operations have reserved.
#[derive(Default)]
pub(crate) struct SharedGrowth {
    credit: [AtomicI64; 3],
    change_count: AtomicI64,
    released_blocks: Mutex<Vec<BlockRef>>,
    usage_deltas: Mutex<UsageDeltas>,
    first_write_time: OnceLock<Duration>,
}

impl SharedGrowth {
    /// Returns the new totals, without the blocks.
    pub fn add_growth(&self, mut growth: TransactionGrowth) -> TransactionGrowth {
        if !growth.released_blocks.is_empty() {
            self.released_blocks.lock().append(&mut growth.released_blocks);
        }
        let amounts = growth.credit.iter_mut().chain([&mut growth.change_count]);
        for (amount, total) in amounts.zip(self.credit.iter().chain([&self.change_count])) {
            *amount += if *amount == 0 { total.load(Relaxed) } else { total.fetch_add(*amount, Relaxed) };
        }
        growth
    }

    pub fn add_usage_deltas(&self, deltas: &UsageDeltas) {
        if !deltas.is_empty() {
            self.usage_deltas.lock().add_deltas(deltas);
        }
    }

    pub fn has_writes(&self) -> bool {
        self.first_write_time.get().is_some()
    }

    /// Returns whether this is the first write since the last exclusive access.
    pub fn record_write_time(&self, time: Duration) -> bool {
        self.first_write_time.set(time).is_ok()
    }
}

/// The changes of a frozen transaction, which it shares with the shards.
pub(crate) struct FrozenChanges {
    /// Ascending by shard index.
    shards: Vec<(usize, Arc<Changes>)>,
}

impl FrozenChanges {
    pub(super) fn new(shards: Vec<(usize, Arc<Changes>)>) -> Self {
        Self { shards }
    }

    pub(super) fn iter_shard_indexes(&self) -> impl Iterator<Item = usize> {
        self.shards.iter().map(|(shard_index, _)| *shard_index)
    }

    /// Only the changes of each inode are in key order.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Change)> {
        self.shards.iter().flat_map(|(_, changes)| &**changes)
    }
}

/// A transaction whose commit is in flight.
pub(crate) struct FrozenTransaction {
    pub contents: OpenTransaction,
    pub changes: FrozenChanges,
    pub sequence: Sequence,
    pub time: HybridTime,
    /// It supersedes the intent records up to this one. Zero before version 5.
    pub intent_number: u64,
}

#[cfg(test)]
mod tests {
    use logmerge_format::{BlockId, SegmentId};
    use logmerge_runtime::ByteSize;

    use super::*;

    #[test]
    fn transaction_that_deletes_fragmented_chunks_fills_before_its_record_reaches_the_raft_limit() {
        let settings = Settings { dirty_limit: ByteSize::gib(1), ..Settings::default() };
        let block = BlockRef::new(BlockId { segment_id: SegmentId(1), block_index: 0 }, b"contents");
        let mut transaction = OpenTransaction::default();
        while !transaction.is_full(&settings) {
            transaction.change_count += 1;
            transaction.released_blocks.extend([block; 17]);
            assert!(size_of_val(&transaction.released_blocks[..]) < logmerge_rpc::MAX_FRAME_BYTES / 2);
        }
    }
}
