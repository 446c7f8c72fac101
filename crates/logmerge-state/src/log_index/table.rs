//! A persistent sorted table of integer rows, for many small insertions at scattered keys.
//!
//! The table is divided by key into **partitions**. An insertion appends to its partition's unsorted **tail**, so it searches
//! no run and touches few cache lines. A full tail becomes a run, and about four runs of a size are merged into one. A full
//! partition is split, which bounds the runs that a lookup searches and the rows that one merge rewrites.
//!
//! An insertion does none of that work. It is planned as a [`Rewrite`], through a shared reference.

use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::run::{Row, RowKey, Run, seek_runs};

const MAX_TAIL_ROWS: usize = if cfg!(test) { 4 } else { 112 };
/// Leaves space for the insertion that fills the tail.
const TAIL_CAPACITY: usize = MAX_TAIL_ROWS.next_power_of_two();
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
    fn row_count(&self) -> usize {
        self.run_row_count + self.tail.len()
    }

    fn size_bytes(&self) -> u64 {
        (PARTITION_OVERHEAD_BYTES + self.run_bytes + size_of_val(&*self.tail)) as u64
    }

    fn push_run(&mut self, run: Run) {
        self.run_row_count += run.row_count();
        self.run_bytes += run.size_bytes();
        self.runs.push(run);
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

    /// Returns the partition with its tail, and the runs that are due for a merge, replaced by one run.
    fn flush_tail(&self, retention: Retention) -> Self {
        let (mut first_run_index, mut newer_row_count) = (self.runs.len(), self.tail.len());
        for (run_index, run) in self.runs.iter().enumerate().rev() {
            let row_count = run.row_count();
            if row_count as f64 * MERGE_RATIO <= newer_row_count as f64 {
                first_run_index = run_index;
            }
            newer_row_count += row_count;
        }
        let mut partition = Self { tail: Vec::with_capacity(TAIL_CAPACITY), ..Self::default() };
        partition.runs.reserve_exact(first_run_index + 1);
        self.runs[..first_run_index].iter().for_each(|run| partition.push_run(run.clone()));
        let rows = self.merge_runs(first_run_index, retention);
        if !rows.is_empty() {
            partition.push_run(Run::from_rows(&rows));
        }
        partition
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

/// A partition, and bounds of the keys of its rows that are at or after the start of the iteration.
pub struct PartitionRef<'a> {
    pub first_key: RowKey,
    pub last_key: RowKey,
    partition: &'a Partition,
}

impl PartitionRef<'_> {
    /// Sorted.
    pub fn list_live_rows(&self, retention: Retention) -> Vec<Row> {
        self.partition.merge_runs(0, retention)
    }
}

/// A change of a table's partitions that changes no live row.
#[derive(Default)]
pub struct Rewrite {
    removed_bounds: Vec<RowKey>,
    /// Each replaces any partition with its bound.
    added_partitions: Vec<(RowKey, Arc<Partition>)>,
}

impl Rewrite {
    /// Adds the sorted `rows` as partitions of equal size, the last of which has `upper_bound`.
    fn add_rows(&mut self, rows: &[Row], upper_bound: RowKey) {
        let partition_count = rows.len().div_ceil(NEW_PARTITION_ROWS).max(1);
        for (index, rows) in rows.rchunks(rows.len().div_ceil(partition_count).max(1)).enumerate() {
            let mut partition = Partition::default();
            partition.push_run(Run::from_rows(rows));
            let bound = if index == 0 { upper_bound } else { rows[rows.len() - 1].key() };
            self.added_partitions.push((bound, Arc::new(partition)));
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Table {
    /// By an inclusive upper bound of the partition's keys.
    partitions: OrdMap<RowKey, Arc<Partition>>,
    /// Of the partitions whose tail is full.
    full_bounds: Vec<RowKey>,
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

    /// Yields the partitions that may have rows from `first_key` on.
    pub fn iter_partitions(&self, first_key: RowKey) -> impl Iterator<Item = PartitionRef<'_>> {
        let mut previous_bound = None;
        self.partitions.range(first_key..).map(move |(&last_key, partition)| PartitionRef {
            first_key: previous_bound.replace(last_key).map_or(first_key, get_successor),
            last_key,
            partition,
        })
    }

    pub fn insert_rows(&mut self, rows: &mut [Row]) {
        rows.sort_unstable_by_key(|row| (row.unit(), row.tree_id));
        let mut remaining_rows = &*rows;
        while let Some(first_row) = remaining_rows.first() {
            let Some((&bound, partition)) = self.partitions.get_next_mut(&first_row.key()) else {
                self.insert_partition([u64::MAX; 3], Arc::default());
                continue;
            };
            let added_rows;
            (added_rows, remaining_rows) =
                remaining_rows.split_at(remaining_rows.iter().take_while(|row| row.key() <= bound).count());
            let tail = &mut Arc::make_mut(partition).tail;
            if tail.len() < MAX_TAIL_ROWS && tail.len() + added_rows.len() >= MAX_TAIL_ROWS {
                self.full_bounds.push(bound);
            }
            tail.extend_from_slice(added_rows);
            self.size_bytes += size_of_val(added_rows) as u64;
        }
    }

    pub fn has_full_tails(&self) -> bool {
        !self.full_bounds.is_empty()
    }

    /// Empties every full tail.
    pub fn plan_flushes(&self, retention: Retention) -> Rewrite {
        let mut rewrite = Rewrite::default();
        for &bound in &self.full_bounds {
            let partition = &self.partitions[&bound];
            if partition.row_count() > MAX_PARTITION_ROWS {
                rewrite.removed_bounds.push(bound);
                rewrite.add_rows(&partition.merge_runs(0, retention), bound);
            } else {
                rewrite.added_partitions.push((bound, Arc::new(partition.flush_tail(retention))));
            }
        }
        rewrite
    }

    /// Removes the dead rows of the partitions from `first_key` on, until it has read `min_row_count` rows. Also returns
    /// the key at which to resume, or `None` at the end of the table. No tail is full.
    pub fn plan_sweep(
        &self,
        first_key: RowKey,
        min_row_count: usize,
        retention: Retention,
    ) -> (Rewrite, Option<RowKey>) {
        assert!(!self.has_full_tails(), "a sweep precedes a flush");
        let (mut rewrite, mut rows) = (Rewrite::default(), Vec::new());
        let (mut read_count, mut last_bound, mut resume_key) = (0, first_key, None);
        for (&bound, partition) in self.partitions.range(first_key..) {
            if read_count >= min_row_count {
                // This partition may be split before the sweep resumes, so its own bound would skip rows.
                resume_key = Some(get_successor(last_bound));
                break;
            }
            read_count += partition.row_count().max(MAX_TAIL_ROWS);
            rows.append(&mut partition.merge_runs(0, retention));
            rewrite.removed_bounds.push(bound);
            last_bound = bound;
        }
        rewrite.add_rows(&rows, last_bound);
        (rewrite, resume_key)
    }

    /// The table has not changed since `rewrite` was planned.
    pub fn apply_rewrite(&mut self, rewrite: Rewrite) {
        self.full_bounds.clear();
        for bound in rewrite.removed_bounds {
            self.size_bytes -=
                self.partitions.remove(&bound).expect("the plan found the partition").size_bytes();
        }
        rewrite
            .added_partitions
            .into_iter()
            .for_each(|(bound, partition)| self.insert_partition(bound, partition));
    }

    fn insert_partition(&mut self, bound: RowKey, partition: Arc<Partition>) {
        self.size_bytes += partition.size_bytes();
        self.size_bytes -=
            self.partitions.insert(bound, partition).map_or(0, |replaced| replaced.size_bytes());
    }
}
