//! The changes that **intent records** make durable before their commit.
//!
//! A record copies the changes since the previous one. They stay in the open transaction, whose commit supersedes its records.
//! Records are numbered, and a commit with changes that are in no record takes a number too. So a change is durable exactly when
//! every number up to its own is, and a seal publishes the records that follow the last commit without a gap.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use logmerge_format::{BlockRef, Item, Key, KeyRange, Sequence};
use logmerge_rpc::messages::IntentRecord;
use logmerge_runtime::Settings;

use super::change::Change;
use super::{Items, Shard, TransactionHandle, has_changes};
use crate::keys::iter_protected_ranges;
use crate::operation_log::OperationLog;

/// The encoding of an item, beyond its credit.
const ITEM_OVERHEAD_BYTES: u64 = 8;
/// A record has a chunk's buffers inline, and again after each change of that chunk. No `inline_data_limit` is higher.
const MAX_RECORDED_CHUNK_BYTES: usize = 32 << 10;

/// Of the changes of a lock range. Later variants are further from their publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Durability {
    /// No change is uncommitted.
    Published,
    /// Every change is in an acknowledged record.
    Recorded,
    /// A change is in a record or a commit that is in flight.
    Recording,
    /// A change is only in the open transaction.
    Volatile,
}

/// A record that is not yet durable.
pub(crate) struct PendingIntent {
    pub record: IntentRecord,
    pub handle: TransactionHandle,
    pub log: OperationLog,
    /// Whether all stores of its segment have it.
    is_stored: bool,
}

/// Belongs to one client id.
#[derive(Default)]
pub(crate) struct Intents {
    last_number: u64,
    /// Every record and commit up to this number is durable.
    durable_number: u64,
    /// Oldest first.
    pending: VecDeque<PendingIntent>,
}

impl Intents {
    pub fn pending(&self) -> &VecDeque<PendingIntent> {
        &self.pending
    }

    /// The number of a commit, which `is_recorded` if records have all of its changes.
    pub fn assign_commit_number(&mut self, is_recorded: bool) -> u64 {
        self.last_number += u64::from(!is_recorded);
        self.last_number
    }

    pub fn mark_stored(&mut self, number: u64) {
        if let Some(intent) = self.pending.iter_mut().find(|intent| intent.record.record_number == number) {
            intent.is_stored = true;
        }
    }

    /// Call it when a commit or a seal has published every number up to `number`.
    pub fn mark_published(&mut self, number: u64) {
        assert!(
            number <= self.last_number,
            "an unassigned intent number was published (number={number}, last_number={})",
            self.last_number
        );
        self.durable_number = self.durable_number.max(number);
    }

    /// Removes the oldest record if it is durable.
    pub fn pop_durable_record(&mut self) -> Option<PendingIntent> {
        let intent = self.pending.pop_front_if(|intent| {
            intent.record.record_number <= self.durable_number + u64::from(intent.is_stored)
        })?;
        self.durable_number = self.durable_number.max(intent.record.record_number);
        Some(intent)
    }

    fn has_pending_items(&self, keys: &KeyRange) -> bool {
        self.pending.iter().any(|intent| {
            let items = &intent.record.items;
            items
                .get(items.partition_point(|item| item.key < keys.start))
                .is_some_and(|item| item.key < keys.end)
        })
    }
}

impl Shard {
    fn iter_unrecorded_changes(&self) -> impl Iterator<Item = (&Key, &Change)> {
        let listed = self.unrecorded_keys.iter().flatten().map(|key| (key, &self.open[key]));
        listed.chain(self.unrecorded_keys.is_none().then_some(&self.open).into_iter().flatten())
    }

    fn has_unrecorded_changes(&self, keys: &KeyRange) -> bool {
        match &self.unrecorded_keys {
            Some(unrecorded_keys) => unrecorded_keys.range(keys.to_std_range()).next().is_some(),
            None => has_changes(&self.open, keys),
        }
    }

    /// A record cannot release the block of a commit in flight, which has no id yet.
    fn can_record_change(&self, key: &Key, change: &Change, settings: &Settings) -> bool {
        let mut frozen_changes = self.frozen.iter().filter_map(|(_, changes)| changes.get(key));
        (!change.needs_block(key, settings) || change.count_buffered_bytes() <= MAX_RECORDED_CHUNK_BYTES)
            && !frozen_changes.any(|frozen| frozen.needs_block(key, settings))
    }

    fn record_changes(&mut self, sequence: Sequence, items: &mut Vec<Item>) {
        let mut record_change = |key: &Key, change: &mut Change| {
            change.has_recorded_key = true;
            items.push(change.build_item(key, sequence, None));
        };
        match self.unrecorded_keys.replace(BTreeSet::new()) {
            Some(keys) => keys.iter().for_each(|key| {
                record_change(key, self.open.get_mut(key).expect("an unrecorded key has an open change"))
            }),
            None => self.open.iter_mut().for_each(|(key, change)| record_change(key, change)),
        }
    }
}

impl Items {
    pub fn intents_mut(&mut self) -> &mut Intents {
        &mut self.intents
    }

    /// Whether the changes since the previous record fit in one.
    pub fn can_record_changes(&mut self, settings: &Settings) -> bool {
        let released_count = self.open.released_blocks.len() - self.open.recorded_block_count;
        let mut size_bytes = (released_count * size_of::<BlockRef>()) as u64;
        self.open.change_count > 0
            && !*self.open.forbids_records.get_mut()
            && self.frozen.iter().all(|frozen| frozen.intent_number > 0)
            && self.shards.iter_mut().map(|shard| &*shard.get_mut()).all(|shard| {
                shard.iter_unrecorded_changes().all(|(key, change)| {
                    size_bytes +=
                        ITEM_OVERHEAD_BYTES + change.compute_credit(key, settings).iter().sum::<u64>();
                    size_bytes <= settings.intent_record_limit.as_u64()
                        && shard.can_record_change(key, change, settings)
                })
            })
    }

    /// Adds the changes since the previous record to `record`, which takes over the handle and the log of their operations.
    pub fn record_changes(&mut self, mut record: IntentRecord) -> &PendingIntent {
        for shard in
            self.shards.iter_mut().map(|shard| shard.get_mut()).filter(|shard| !shard.open.is_empty())
        {
            shard.record_changes(record.sequence, &mut record.items);
        }
        record.items.sort_by(|left, right| left.key.cmp(&right.key));
        let open = &mut self.open;
        record.released_blocks = open.released_blocks[open.recorded_block_count..].to_vec();
        open.recorded_block_count = open.released_blocks.len();
        (open.has_unrecorded_writes, open.is_sync_requested) = (false, false);
        open.has_records = true;
        self.intents.last_number += 1;
        record.record_number = self.intents.last_number;
        record.usage_deltas = open.usage_deltas.clone();
        record.usage_deltas.subtract_deltas(&open.recorded_usage_deltas);
        open.recorded_usage_deltas = open.usage_deltas.clone();
        self.intents.pending.push_back(PendingIntent {
            record,
            handle: std::mem::take(&mut open.handle),
            log: std::mem::take(&mut open.log),
            is_stored: false,
        });
        self.intents.pending.back().expect("a record has been added")
    }

    /// Of the changes that the lock range `range` protects.
    pub fn get_durability(&self, range: &KeyRange) -> Durability {
        if self.open.has_unrecorded_writes && self.search_shards(range, Shard::has_unrecorded_changes) {
            return Durability::Volatile;
        }
        let is_in_flight = |sequence| {
            let frozen = self.frozen.iter().find(|frozen| frozen.sequence == sequence);
            frozen.is_some_and(|frozen| frozen.contents.has_unrecorded_writes)
        };
        if self.iter_frozen_sequences(range).any(is_in_flight)
            || iter_protected_ranges(range).any(|keys| self.intents.has_pending_items(&keys))
        {
            Durability::Recording
        } else if self.has_uncommitted_changes(range) {
            Durability::Recorded
        } else {
            Durability::Published
        }
    }

    /// The uncommitted items of `keys`, in key order and as their commit will have them. Ends `keys` after `limit` items, and
    /// before a chunk that needs a data block: a writer that had only its inline form would not release that block.
    pub fn copy_recorded_items(
        &self,
        keys: &mut KeyRange,
        limit: usize,
        settings: &Settings,
    ) -> Vec<(Key, Option<Bytes>)> {
        let mut changes = std::collections::BTreeMap::new();
        for shard_index in self.sharding.iter_key_indexes(keys) {
            for layer in self.read_shard(shard_index).iter_transactions() {
                for (key, change) in layer.range(keys.to_std_range()).take(limit + 1) {
                    changes.entry(key.clone()).or_insert_with(|| change.clone());
                }
            }
        }
        let mut items = Vec::new();
        for (key, change) in changes {
            if items.len() == limit || change.needs_block(&key, settings) {
                keys.end = key;
                break;
            }
            let value = change.encode_value(&key, None);
            items.push((key, value));
        }
        items
    }
}
