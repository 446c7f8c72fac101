//! The Raft log in memory, and the records that change it. Loading a log replays its stored records.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, RangeBounds};

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::types::{Entry, LeaderId, LogId, check_successor, estimate_memory_bytes};

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Append(Entry),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to this one, which a checkpoint covers.
    Purge(LogId),
    /// Removes all entries. The log continues after this one.
    Reset(Option<LogId>),
    /// Changes nothing. Its frame shows that the frame before it was synced.
    Marker,
}

impl Record {
    pub fn get_log_id(&self) -> Option<LogId> {
        match self {
            Self::Append(Entry { log_id, .. }) | Self::Purge(log_id) => Some(*log_id),
            Self::Reset(log_id) => *log_id,
            Self::Truncate(_) | Self::Marker => None,
        }
    }
}

pub(super) struct SizedEntry {
    entry: Entry,
    /// The total size of the log's entries before this one, from an arbitrary origin.
    start_bytes: u64,
    end_bytes: u64,
}

#[derive(Default)]
pub(super) struct LogContents {
    entries: BTreeMap<u64, SizedEntry>,
    pub last_purged: Option<LogId>,
}

impl LogContents {
    /// Refuses a stored record that does not continue the entries. The first entry may follow removed segments.
    pub fn check_record(&self, record: &Record) -> io::Result<()> {
        match record {
            Record::Append(entry) if !self.entries.is_empty() => {
                check_successor(self.get_last_log_id(), entry.log_id)
            }
            _ => Ok(()),
        }
    }

    /// Returns the removed entries.
    pub fn apply_record(&mut self, record: Record) -> BTreeMap<u64, SizedEntry> {
        match record {
            Record::Append(entry) => {
                let start_bytes = self.get_end_bytes();
                let end_bytes = start_bytes + estimate_memory_bytes(&entry);
                self.entries.insert(entry.log_id.index, SizedEntry { entry, start_bytes, end_bytes });
                BTreeMap::new()
            }
            Record::Truncate(index) => self.entries.split_off(&index),
            Record::Purge(log_id) => {
                self.last_purged = Some(log_id);
                let retained = self.entries.split_off(&(log_id.index + 1));
                std::mem::replace(&mut self.entries, retained)
            }
            Record::Reset(log_id) => {
                self.last_purged = log_id;
                std::mem::take(&mut self.entries)
            }
            Record::Marker => BTreeMap::new(),
        }
    }

    /// Returns the record that makes a loaded log continue the checkpoint that ends at `checkpoint_end`, if it does
    /// not. A checkpoint can be ahead of the synced log or conflict with it, and corruption can lose a purge record.
    pub fn align_with_checkpoint(&self, checkpoint_end: Option<LogId>) -> Option<Record> {
        let follows_purged =
            self.get_first_index().is_none_or(|index| index == self.last_purged.next_index());
        let contains = |log_id: &LogId| {
            self.entries.get(&log_id.index).is_some_and(|sized| sized.entry.log_id == *log_id)
        };
        match checkpoint_end.filter(contains) {
            Some(log_id) => (!follows_purged).then_some(Record::Purge(log_id)),
            None if follows_purged && self.last_purged == checkpoint_end => None,
            None => Some(Record::Reset(checkpoint_end)),
        }
    }

    pub fn get_first_index(&self) -> Option<u64> {
        self.entries.keys().next().copied()
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.values().next_back().map(|sized| sized.entry.log_id).or(self.last_purged)
    }

    /// Returns the index of each leader's last entry.
    pub fn list_last_indexes(&self) -> BTreeMap<LeaderId, u64> {
        let log_ids =
            self.last_purged.into_iter().chain(self.entries.values().map(|sized| sized.entry.log_id));
        let mut last_indexes = BTreeMap::new();
        last_indexes.extend(log_ids.map(|log_id| (log_id.leader_id, log_id.index)));
        last_indexes
    }

    fn get_end_bytes(&self) -> u64 {
        self.entries.values().next_back().map_or(0, |sized| sized.end_bytes)
    }

    /// Returns the size of the entries from `index` on.
    pub fn count_bytes_from(&self, index: u64) -> u64 {
        self.entries.range(index..).next().map_or(0, |(_, sized)| self.get_end_bytes() - sized.start_bytes)
    }

    /// Returns the entries in `range`, up to the first one with which their size reaches `limit_bytes`.
    pub fn get_entries(&self, range: impl RangeBounds<u64>, limit_bytes: u64) -> Vec<Entry> {
        let mut origin_bytes = None;
        self.entries
            .range((range.start_bound(), Bound::Unbounded))
            .take_while(|(index, sized)| {
                range.contains(*index)
                    && sized.start_bytes - *origin_bytes.get_or_insert(sized.start_bytes) < limit_bytes
            })
            .map(|(_, sized)| sized.entry.clone())
            .collect()
    }
}
