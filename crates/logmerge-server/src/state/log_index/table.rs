//! A persistent sorted table of integer rows, for many small insertions at scattered keys.
//!
//! The table is divided by key into **partitions**. An insertion appends to its partition's unsorted **tail**, so it searches
//! no run and touches few cache lines. A full tail becomes a run, and about four runs of a size are merged into one. A full
//! partition is split, which bounds the runs that a lookup searches and the rows that one insertion rewrites.

use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::run::{Row, RowKey, Run, seek_runs};

const MAX_TAIL_ROWS: usize = if cfg!(test) { 4 } else { 128 };
const MAX_PARTITION_ROWS: usize = if cfg!(test) { 512 } else { 16_384 };
/// The rows of a partition that a split or a sweep has made.
const NEW_PARTITION_ROWS: usize = MAX_PARTITION_ROWS / 4;
/// A run is merged with all newer ones when they have this many times its rows. Duplicates make runs of one level differ.
const MERGE_RATIO: f64 = 2.5;
/// A partition's entry in the map, and its allocations.
const PARTITION_OVERHEAD_BYTES: usize = 128;

/// Which rows a table keeps.
#[derive(Clone, Copy)]
pub struct Retention {
    /// The rows of the trees up to this one may be dropped.
    pub last_retired_tree_id: u64,
    /// Whether a row replaces those of other trees with a lower sequence, and not only those of its own tree.
    pub is_newest_only: bool,
}

impl Retention {
    fn is_live(self, row: &Row) -> bool {
        row.tree_id > self.last_retired_tree_id
    }

    /// Sorts `rows` and removes the replaced ones.
    fn merge_rows(self, rows: &mut Vec<Row>) {
        // The stable sort merges the runs that it finds.
        rows.sort_by_key(|row| (row.unit(), row.tree_id));
        rows.dedup_by(|row, previous| {
            let is_duplicate =
                row.unit() == previous.unit() && (self.is_newest_only || row.tree_id == previous.tree_id);
            if is_duplicate && row.sequence >= previous.sequence {
                *previous = *row;
            }
            is_duplicate
        });
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Partition {
    /// Oldest first.
    runs: Vec<Run>,
    run_row_count: usize,
    run_bytes: usize,
    tail: Vec<Row>,
}

impl Partition {
    fn from_rows(rows: &[Row]) -> Self {
        let mut partition = Self::default();
        partition.push_run(rows);
        partition
    }

    fn row_count(&self) -> usize {
        self.run_row_count + self.tail.len()
    }

    fn size_bytes(&self) -> u64 {
        (PARTITION_OVERHEAD_BYTES + self.run_bytes + size_of_val(&*self.tail)) as u64
    }

    fn push_run(&mut self, rows: &[Row]) {
        if !rows.is_empty() {
            let run = Run::from_rows(rows);
            self.run_row_count += rows.len();
            self.run_bytes += run.size_bytes();
            self.runs.push(run);
        }
    }

    /// Returns the live rows of the tail and of the runs from `first_run_index` on, sorted.
    fn merge_runs(&self, first_run_index: usize, retention: Retention) -> Vec<Row> {
        let runs = &self.runs[first_run_index..];
        let mut rows = Vec::with_capacity(self.tail.len() + runs.iter().map(Run::row_count).sum::<usize>());
        runs.iter().for_each(|run| rows.extend(run.iter_rows(0)));
        rows.extend_from_slice(&self.tail);
        rows.retain(|row| retention.is_live(row));
        retention.merge_rows(&mut rows);
        rows
    }

    /// Replaces the tail, and the runs that are due for a merge, by one run.
    fn flush_tail(&mut self, retention: Retention) {
        let (mut first_run_index, mut newer_row_count) = (self.runs.len(), self.tail.len());
        for (run_index, run) in self.runs.iter().enumerate().rev() {
            let row_count = run.row_count();
            if row_count as f64 * MERGE_RATIO <= newer_row_count as f64 {
                first_run_index = run_index;
            }
            newer_row_count += row_count;
        }
        let rows = self.merge_runs(first_run_index, retention);
        for run in self.runs.drain(first_run_index..) {
            self.run_row_count -= run.row_count();
            self.run_bytes -= run.size_bytes();
        }
        self.tail.clear();
        self.tail.shrink_to(MAX_TAIL_ROWS);
        self.push_run(&rows);
    }

    fn find_rows(&self, keys: &RangeInclusive<RowKey>, retention: Retention) -> Vec<Row> {
        let mut rows = Vec::new();
        for (run, first_index) in self.runs.iter().zip(seek_runs(&self.runs, *keys.start())) {
            let following_rows = run.iter_rows(first_index).skip_while(|row| row.key() < *keys.start());
            rows.extend(following_rows.take_while(|row| row.key() <= *keys.end()));
        }
        let inodes = keys.start()[0]..=keys.end()[0];
        rows.extend(self.tail.iter().filter(|row| inodes.contains(&row.inode) && keys.contains(&row.key())));
        retention.merge_rows(&mut rows);
        rows
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Table {
    /// By an inclusive upper bound of the partition's keys.
    partitions: OrdMap<RowKey, Arc<Partition>>,
    size_bytes: u64,
}

/// The argument is the bound of a partition other than the last, and so has the id of a tree.
fn get_successor([inode, fingerprint, tree_id]: RowKey) -> RowKey {
    [inode, fingerprint, tree_id + 1]
}

impl Table {
    /// Dead and replaced rows included.
    #[cfg(test)]
    pub fn count_rows(&self) -> usize {
        self.partitions.values().map(|partition| partition.row_count()).sum()
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Yields the rows in `keys`, dead ones included, in key order.
    pub fn scan_rows(&self, keys: RangeInclusive<RowKey>, retention: Retention) -> impl Iterator<Item = Row> {
        let (last_key, mut next_key) = (*keys.end(), Some(*keys.start()));
        let partitions = std::iter::from_fn(move || {
            let (&bound, partition) = self.partitions.get_next(&next_key?)?;
            next_key = (bound < last_key).then(|| get_successor(bound));
            Some(partition)
        });
        partitions.flat_map(move |partition| partition.find_rows(&keys, retention))
    }

    pub fn insert_rows(&mut self, rows: &mut [Row], retention: Retention) {
        rows.sort_unstable_by_key(|row| (row.unit(), row.tree_id));
        let mut remaining_rows = &*rows;
        while let Some(first_row) = remaining_rows.first() {
            let Some((&bound, partition)) = self.partitions.get_next_mut(&first_row.key()) else {
                self.insert_partition([u64::MAX; 3], Partition::default());
                continue;
            };
            let added_rows;
            (added_rows, remaining_rows) =
                remaining_rows.split_at(remaining_rows.iter().take_while(|row| row.key() <= bound).count());
            let partition = Arc::make_mut(partition);
            self.size_bytes -= partition.size_bytes();
            // First, so that a small insertion never makes the tail outgrow its allocation.
            if added_rows.len() < MAX_TAIL_ROWS && partition.tail.len() + added_rows.len() > MAX_TAIL_ROWS {
                partition.flush_tail(retention);
            }
            partition.tail.extend_from_slice(added_rows);
            if partition.row_count() > MAX_PARTITION_ROWS {
                let rows = partition.merge_runs(0, retention);
                self.partitions.remove(&bound);
                self.store_rows(&rows, bound);
                continue;
            }
            if partition.tail.len() >= MAX_TAIL_ROWS {
                partition.flush_tail(retention);
            }
            self.size_bytes += partition.size_bytes();
        }
    }

    /// Removes the dead rows of the partitions from `first_key` on, until it has read `min_row_count` rows. Returns the key
    /// at which to resume, or `None` at the end of the table.
    pub fn sweep_rows(
        &mut self,
        first_key: RowKey,
        min_row_count: usize,
        retention: Retention,
    ) -> Option<RowKey> {
        let (mut rows, mut read_count, mut last_bound) = (Vec::new(), 0, first_key);
        let resume_key = loop {
            let Some((&bound, partition)) = self.partitions.get_next(&last_bound) else { break None };
            if read_count >= min_row_count {
                break Some(bound);
            }
            read_count += partition.row_count().max(MAX_TAIL_ROWS);
            rows.append(&mut partition.merge_runs(0, retention));
            self.size_bytes -= partition.size_bytes();
            self.partitions.remove(&bound);
            last_bound = bound;
        };
        self.store_rows(&rows, last_bound);
        // The next partition may be split before the sweep resumes, so its bound would skip rows.
        resume_key.map(|_| get_successor(last_bound))
    }

    /// Stores the sorted `rows` in new partitions of equal size, the last of which has `upper_bound`.
    fn store_rows(&mut self, rows: &[Row], upper_bound: RowKey) {
        let partition_count = rows.len().div_ceil(NEW_PARTITION_ROWS).max(1);
        for (index, rows) in rows.rchunks(rows.len().div_ceil(partition_count).max(1)).enumerate() {
            let bound = if index == 0 { upper_bound } else { rows[rows.len() - 1].key() };
            self.insert_partition(bound, Partition::from_rows(rows));
        }
    }

    fn insert_partition(&mut self, bound: RowKey, partition: Partition) {
        self.size_bytes += partition.size_bytes();
        self.partitions.insert(bound, Arc::new(partition));
    }
}
