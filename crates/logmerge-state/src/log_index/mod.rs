//! The log index: which unmerged trees hold items of each [`IndexUnit`](logmerge_format::IndexUnit).
//!
//! 1. All trees share each table, sorted by unit and then by tree id. The cost of a commit or a point view therefore does
//!    not depend on the number of trees and cuts.
//! 2. Trees retire in id order, so a retirement only raises `last_retired_tree_id`. Readers skip the rows at or
//!    below it, which are **dead**.
//! 3. After a retirement, a **sweep** removes the dead rows in bounded steps. Commits take steps in proportion to
//!    their own rows, and the leader proposes further ones.
//! 4. A command only appends rows and requests steps. Merging runs and sweeping are done by **compactions**, which follow
//!    its Raft entry and delay neither its outcome nor a view.

mod inode_interval;
mod key_ranges;
mod page;
mod run;
mod table;
#[cfg(test)]
mod tests;
pub(super) mod version_1;
mod view;
mod voter_index;

use std::ops::RangeInclusive;

use bytes::Bytes;
use imbl::OrdMap;
use logmerge_format::{CommitSummary, InodeNumber, Item, Key, Sequence, SummaryEntry, TimeValue, TreeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::inode_interval::InodeInterval;
pub(crate) use self::page::{PageCursor, RowPage};
use self::run::{Row, RowKey};
use self::table::{Retention, Rewrite, Table};
pub use self::voter_index::IndexJob;
pub(crate) use self::voter_index::{CommitRows, VoterIndex};

/// A 56-byte entry in a map node that is 60% full.
const TIME_ENTRY_BYTES: u64 = 96;
/// The rows that one step of a sweep reads, in about half a millisecond.
const SWEEP_STEP_ROWS: usize = if cfg!(test) { 256 } else { 16_384 };
const SWEEP_STEP_EXPLICIT_TIMES: usize = SWEEP_STEP_ROWS / 16;
/// During a sweep, commits sweep this many rows for each one that they add. Under a steady load, a sweep then takes
/// most of a merge round. A faster one would make every server fall behind the log while it lasts.
const SWEPT_ROWS_PER_ADDED_ROW: usize = 2;

// Indexes into `LogIndex::tables`.
/// A row for each tree, inode and `ItemFilter`.
const INODES: usize = 0;
/// A row for each tree, directory and name fingerprint.
const NAMES: usize = 1;
/// A row for each tree and directory in which it has names.
const DIRECTORIES: usize = 2;
/// A row for each tree and directory whose time it has, unless `DIRECTORIES` has that row.
const TIMED_DIRECTORIES: usize = 3;
/// For each directory, its newest time item that is `Deleted`, and its newest that is `Modified`. When the tree of such an
/// item retires, the main tree has it, so the older items of unmerged trees are not needed.
const TIMES: usize = 4;
const TABLE_COUNT: usize = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TimeEntry {
    tree_id: TreeId,
    sequence: Sequence,
    value: Option<Bytes>,
}

impl TimeEntry {
    fn to_item(&self, directory: InodeNumber) -> Item {
        Item { key: Key::for_directory_time(directory), sequence: self.sequence, value: self.value.clone() }
    }

    fn size_bytes(&self) -> u64 {
        TIME_ENTRY_BYTES + self.value.as_ref().map_or(0, Bytes::len) as u64
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sweep {
    /// `last_retired_tree_id` at the start of the latest sweep.
    last_swept_tree_id: TreeId,
    /// The table index and key at which the running sweep resumes. `TABLE_COUNT` stands for `explicit_times`.
    cursor: Option<(usize, RowKey)>,
    /// The rows that commands have asked to sweep.
    due_row_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogIndex {
    tables: [Table; TABLE_COUNT],
    /// For each directory, its newest time item that `TIMES` cannot represent.
    explicit_times: OrdMap<InodeNumber, TimeEntry>,
    explicit_times_bytes: u64,
    last_retired_tree_id: TreeId,
    sweep: Sweep,
}

/// A change of the index that changes no view.
#[derive(Default)]
pub struct Compaction {
    rewrites: [Rewrite; TABLE_COUNT],
    /// Keys of `explicit_times`.
    dead_directories: Vec<InodeNumber>,
    sweep: Sweep,
}

pub fn check_summary(summary: &CommitSummary, max_inode_count: u64) -> Result<(), String> {
    let mut inode_count = 0;
    for entry in &summary.entries {
        let Some((run, _)) = entry.get_inodes() else { continue };
        if run.inode_count == 0 || u64::from(run.first.index()) + u64::from(run.inode_count) > 1 << 16 {
            return Err(format!(
                "inode run is empty or leaves its group (first={}, inode_count={})",
                run.first, run.inode_count
            ));
        }
        inode_count += u64::from(run.inode_count);
    }
    if inode_count > max_inode_count {
        return Err(format!("too many inodes (inode_count={inode_count}, limit={max_inode_count})"));
    }
    Ok(())
}

impl LogIndex {
    /// Dead rows included.
    pub fn size_bytes(&self) -> u64 {
        self.tables.iter().map(Table::size_bytes).sum::<u64>() + self.explicit_times_bytes
    }

    /// Records a commit whose `summary` passed [`check_summary`], and requests its share of the sweep.
    pub fn insert_summary(&mut self, tree_id: TreeId, sequence: Sequence, summary: &CommitSummary) {
        self.insert_entries(summary.entries.iter().map(|entry| (tree_id, sequence, entry)));
    }

    /// Each entry comes with the tree and the sequence of its commit.
    fn insert_entries<'a>(&mut self, entries: impl Iterator<Item = (TreeId, Sequence, &'a SummaryEntry)>) {
        let mut rows: [SmallVec<[Row; 32]>; TABLE_COUNT] = std::array::from_fn(|_| SmallVec::new());
        entries.for_each(|(tree_id, sequence, entry)| {
            let build_row = |inode: InodeNumber, fingerprint, sequence| Row {
                inode: inode.0,
                fingerprint,
                tree_id: tree_id.0,
                sequence,
            };
            match *entry {
                SummaryEntry::Inodes(_) | SummaryEntry::FilteredInodes(..) => {
                    let (run, filter) = entry.get_inodes().expect("both variants have inodes");
                    let inodes =
                        (0..run.inode_count).map(|offset| InodeNumber(run.first.0 + u64::from(offset)));
                    rows[INODES].extend(inodes.map(|inode| build_row(inode, filter.0, sequence)));
                }
                SummaryEntry::Name { directory, fingerprint } => {
                    rows[NAMES].push(build_row(directory, fingerprint.into(), sequence));
                    let directory_row = build_row(directory, 0, 0);
                    if rows[TIMED_DIRECTORIES].last() == Some(&directory_row) {
                        rows[TIMED_DIRECTORIES].pop();
                    }
                    if rows[DIRECTORIES].last() != Some(&directory_row) {
                        rows[DIRECTORIES].push(directory_row);
                    }
                }
                SummaryEntry::Time { directory, sequence, ref value } => {
                    rows[TIMED_DIRECTORIES].push(build_row(directory, 0, 0));
                    if let TimeValue::Explicit(value) = value {
                        // The copy keeps the index from retaining a buffer of which the value is a slice.
                        let value = Some(Bytes::copy_from_slice(value));
                        self.insert_explicit_time(directory, TimeEntry { tree_id, sequence, value });
                    } else {
                        rows[TIMES].push(build_row(
                            directory,
                            (*value == TimeValue::Modified).into(),
                            sequence,
                        ));
                    }
                }
            }
        });
        self.tables.iter_mut().zip(&mut rows).for_each(|(table, rows)| table.insert_rows(rows));
        self.request_sweep(rows.iter().map(SmallVec::len).sum::<usize>() * SWEPT_ROWS_PER_ADDED_ROW);
    }

    fn insert_explicit_time(&mut self, directory: InodeNumber, entry: TimeEntry) {
        let is_newest = self.explicit_times.get(&directory).is_none_or(|previous| {
            previous.tree_id <= self.last_retired_tree_id
                || entry.to_item(directory).supersedes(&previous.to_item(directory))
        });
        if is_newest {
            self.explicit_times_bytes += entry.size_bytes();
            let replaced_entry = self.explicit_times.insert(directory, entry);
            self.explicit_times_bytes -= replaced_entry.map_or(0, |entry| entry.size_bytes());
        }
    }

    /// Hides the trees up to `last_tree_id`.
    pub fn retire_trees(&mut self, last_tree_id: TreeId) {
        self.last_retired_tree_id = last_tree_id;
    }

    pub fn last_retired_tree_id(&self) -> TreeId {
        self.last_retired_tree_id
    }

    pub fn needs_sweep(&self) -> bool {
        self.sweep.cursor.is_some() || self.sweep.last_swept_tree_id < self.last_retired_tree_id
    }

    pub fn request_sweep_step(&mut self) {
        self.request_sweep(SWEEP_STEP_ROWS);
    }

    fn request_sweep(&mut self, row_count: usize) {
        self.sweep.due_row_count = if self.needs_sweep() { self.sweep.due_row_count + row_count } else { 0 };
    }

    /// Returns the next compaction that is due.
    pub fn plan_compaction(&self) -> Option<Compaction> {
        if self.tables.iter().any(Table::has_full_tails) {
            let rewrites =
                std::array::from_fn(|index| self.tables[index].plan_flushes(self.get_retention(index)));
            return Some(Compaction { rewrites, dead_directories: Vec::new(), sweep: self.sweep.clone() });
        }
        (self.needs_sweep() && self.sweep.due_row_count >= SWEEP_STEP_ROWS).then(|| self.plan_sweep_step())
    }

    fn plan_sweep_step(&self) -> Compaction {
        let mut step = Compaction { sweep: self.sweep.clone(), ..Compaction::default() };
        step.sweep.due_row_count -= SWEEP_STEP_ROWS;
        let (first_table_index, mut first_key) = self.sweep.cursor.unwrap_or_else(|| {
            step.sweep.last_swept_tree_id = self.last_retired_tree_id;
            Default::default()
        });
        // A step continues into the next table, so that a small index needs one command.
        for (table_index, table) in self.tables.iter().enumerate().skip(first_table_index) {
            let resume_key;
            (step.rewrites[table_index], resume_key) = table.plan_sweep(
                std::mem::take(&mut first_key),
                SWEEP_STEP_ROWS,
                self.get_retention(table_index),
            );
            if let Some(key) = resume_key {
                step.sweep.cursor = Some((table_index, key));
                return step;
            }
        }
        let mut entries = self.explicit_times.range(InodeNumber(first_key[0])..);
        step.dead_directories = (entries.by_ref().take(SWEEP_STEP_EXPLICIT_TIMES))
            .filter_map(|(directory, entry)| {
                (entry.tree_id <= self.last_retired_tree_id).then_some(*directory)
            })
            .collect();
        step.sweep.cursor = entries.next().map(|(directory, _)| (TABLE_COUNT, [directory.0, 0, 0]));
        step
    }

    /// The index has not changed since `compaction` was planned.
    pub fn apply_compaction(&mut self, compaction: Compaction) {
        self.tables
            .iter_mut()
            .zip(compaction.rewrites)
            .for_each(|(table, rewrite)| table.apply_rewrite(rewrite));
        for entry in
            compaction.dead_directories.iter().filter_map(|directory| self.explicit_times.remove(directory))
        {
            self.explicit_times_bytes -= entry.size_bytes();
        }
        self.sweep = compaction.sweep;
        self.request_sweep(0);
    }

    /// For an index that has no concurrent reader.
    pub fn run_compactions(&mut self) {
        while let Some(compaction) = self.plan_compaction() {
            self.apply_compaction(compaction);
        }
    }

    fn get_retention(&self, table_index: usize) -> Retention {
        Retention { last_retired_tree_id: self.last_retired_tree_id.0, is_newest_only: table_index == TIMES }
    }

    /// Yields the rows of `inodes`, dead ones included.
    fn scan_inodes(&self, table_index: usize, inodes: RangeInclusive<u64>) -> impl Iterator<Item = Row> {
        let keys = [*inodes.start(), 0, 0]..=[*inodes.end(), u64::MAX, u64::MAX];
        self.tables[table_index].scan_rows(keys, self.get_retention(table_index))
    }

    fn is_live(&self, row: &Row) -> bool {
        row.tree_id > self.last_retired_tree_id.0
    }
}
