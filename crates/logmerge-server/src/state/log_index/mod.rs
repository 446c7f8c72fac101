//! The log index: which unmerged trees hold items of each [`IndexUnit`](logmerge_format::IndexUnit).
//!
//! 1. All trees share each table, sorted by unit and then by tree id. A commit or a point view therefore costs
//!    one search for each unit, whatever the number of trees and cuts.
//! 2. Trees retire in id order, so a retirement only raises `last_retired_tree_id`. Readers skip the rows at or
//!    below it, which are **dead**.
//! 3. A **sweep** removes dead rows in bounded steps. It starts when a quarter of the rows are dead, so it
//!    rewrites at most four rows for each one that it removes. The leader proposes one step per Raft round trip,
//!    which large commits can outrun, so each of those also sweeps in proportion to its own rows.

mod key_ranges;
mod table;
#[cfg(test)]
mod tests;
mod view;

use bytes::Bytes;
use imbl::OrdMap;
use logmerge_format::{CommitSummary, InodeNumber, Item, Key, Sequence, TreeId};
use serde::{Deserialize, Serialize};
use table::{Row, RowKey, Table};

/// A run of 12 bytes expands to as many as 65,536 rows, so the frame limit does not bound a commit's rows.
const MAX_COMMIT_INODES: u64 = 1 << 24;
/// A 56-byte entry in a map node that is 60% full.
const TIME_ENTRY_BYTES: u64 = 96;
/// By table. A dead row of `TIMES` costs the most, since it also removes an entry of `newest_times`.
const SWEEP_STEP_CHUNKS: [usize; 4] = if cfg!(test) { [3; 4] } else { [256, 256, 256, 16] };

/// A commit sweeps one chunk, of up to 128 rows, for this many rows that it adds.
const ADDED_ROWS_PER_SWEPT_CHUNK: u64 = 16;
/// A shorter step would not join the chunks that it leaves underfull.
const MIN_SWEEP_STEP_CHUNKS: usize = 8;

// Indexes into `LogIndex::tables`.
/// A row for each tree and inode.
const INODES: usize = 0;
/// A row for each tree, directory and name fingerprint.
const NAMES: usize = 1;
/// A row for each tree and directory in which it has names.
const DIRECTORIES: usize = 2;
/// A row for each tree and directory whose time it has.
const TIMES: usize = 3;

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
pub struct LogIndex {
    tables: [Table; 4],
    /// The newest time item of each directory. When its tree retires, the main tree has that item, so the
    /// older items of unmerged trees are not needed.
    newest_times: OrdMap<InodeNumber, TimeEntry>,
    newest_times_bytes: u64,
    last_retired_tree_id: TreeId,
    dead_row_count: u64,
    /// The table index and key at which the running sweep resumes.
    sweep_cursor: Option<(usize, RowKey)>,
}

/// Returns the directory of a well-formed directory time key.
fn parse_time_key(key: &Key) -> Option<InodeNumber> {
    key.parse_fields()
        .map(|fields| fields.inode)
        .filter(|directory| *key == Key::for_directory_time(*directory))
}

pub fn check_summary(summary: &CommitSummary) -> Result<(), String> {
    let mut inode_count = 0;
    for run in &summary.inode_runs {
        if run.inode_count == 0 || u64::from(run.first.index()) + u64::from(run.inode_count) > 1 << 16 {
            return Err(format!(
                "inode run is empty or leaves its group (first={}, inode_count={})",
                run.first, run.inode_count
            ));
        }
        inode_count += u64::from(run.inode_count);
    }
    if inode_count > MAX_COMMIT_INODES {
        return Err(format!("too many inodes (inode_count={inode_count}, limit={MAX_COMMIT_INODES})"));
    }
    match summary.directory_times.iter().find(|item| parse_time_key(&item.key).is_none()) {
        Some(item) => Err(format!("directory_times has a key of another kind (key={})", item.key)),
        None => Ok(()),
    }
}

impl LogIndex {
    /// Dead rows included.
    pub fn row_count(&self) -> u64 {
        self.tables.iter().map(Table::row_count).sum()
    }

    /// Dead rows included.
    pub fn size_bytes(&self) -> u64 {
        self.tables.iter().map(Table::size_bytes).sum::<u64>() + self.newest_times_bytes
    }

    /// Records a commit whose `summary` passed [`check_summary`]. Returns the number of rows added.
    pub fn insert_summary(&mut self, tree_id: TreeId, sequence: Sequence, summary: &CommitSummary) -> u64 {
        let previous_row_count = self.row_count();
        let mut rows: [Vec<Row>; 4] = Default::default();
        let build_row =
            |inode, fingerprint, sequence| Row { inode, fingerprint, tree_id: tree_id.0, sequence };
        for run in &summary.inode_runs {
            rows[INODES].extend(
                (0..u64::from(run.inode_count)).map(|offset| build_row(run.first.0 + offset, 0, sequence)),
            );
        }
        for (directory, fingerprints) in &summary.names {
            rows[NAMES].extend(
                fingerprints.iter().map(|&fingerprint| build_row(directory.0, fingerprint.into(), sequence)),
            );
            rows[DIRECTORIES].push(build_row(directory.0, 0, 0));
        }
        for item in &summary.directory_times {
            let directory = parse_time_key(&item.key).expect("check_summary accepted the key");
            rows[TIMES].push(build_row(directory.0, 0, 0));
            let is_newest = self.newest_times.get(&directory).is_none_or(|entry| {
                entry.tree_id <= self.last_retired_tree_id || item.supersedes(&entry.to_item(directory))
            });
            if is_newest {
                // The copy keeps the index from retaining a buffer of which the value is a slice.
                let value = item.value.as_deref().map(Bytes::copy_from_slice);
                let entry = TimeEntry { tree_id, sequence: item.sequence, value };
                self.newest_times_bytes += entry.size_bytes();
                let replaced_entry = self.newest_times.insert(directory, entry);
                self.newest_times_bytes -= replaced_entry.map_or(0, |entry| entry.size_bytes());
            }
        }
        for (table, rows) in self.tables.iter_mut().zip(rows) {
            table.insert_rows(rows);
        }
        self.row_count() - previous_row_count
    }

    /// Hides the trees up to `last_tree_id`. Those not retired before have `row_count` rows.
    pub fn retire_trees(&mut self, last_tree_id: TreeId, row_count: u64) {
        self.last_retired_tree_id = last_tree_id;
        self.dead_row_count += row_count;
    }

    pub fn needs_sweep(&self) -> bool {
        self.sweep_cursor.is_some() || self.dead_row_count > self.row_count() / 4
    }

    /// Runs one bounded step of the sweep.
    pub fn sweep_dead_rows(&mut self) {
        self.sweep_chunks(usize::MAX);
    }

    /// Advances the sweep by the share of a commit that added `added_row_count` rows.
    pub fn sweep_after_commit(&mut self, added_row_count: u64) {
        let mut chunk_count = (added_row_count / ADDED_ROWS_PER_SWEPT_CHUNK) as usize;
        while chunk_count >= MIN_SWEEP_STEP_CHUNKS && self.needs_sweep() {
            chunk_count -= self.sweep_chunks(chunk_count);
        }
    }

    /// Runs one step, and returns its limit in chunks, which is at most `max_chunks`.
    fn sweep_chunks(&mut self, max_chunks: usize) -> usize {
        let (table_index, first_key) = self.sweep_cursor.unwrap_or_default();
        let chunk_count = max_chunks.min(SWEEP_STEP_CHUNKS[table_index]);
        let resume_key = self.tables[table_index].retain_rows(first_key, chunk_count, |row| {
            if row.tree_id > self.last_retired_tree_id.0 {
                return true;
            }
            self.dead_row_count -= 1;
            let directory = InodeNumber(row.inode);
            if table_index == TIMES
                && let Some(entry) = self.newest_times.get(&directory)
                && entry.tree_id.0 == row.tree_id
            {
                self.newest_times_bytes -= entry.size_bytes();
                self.newest_times.remove(&directory);
            }
            false
        });
        self.sweep_cursor = match resume_key {
            Some(key) => Some((table_index, key)),
            None => (table_index + 1 < self.tables.len()).then_some((table_index + 1, [0; 3])),
        };
        chunk_count
    }

    fn is_live(&self, row: &Row) -> bool {
        row.tree_id > self.last_retired_tree_id.0
    }
}
