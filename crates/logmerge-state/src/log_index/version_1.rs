//! The log index as format version 1 stored it: four tables of short runs, and every newest directory time in a map.

use bytes::Bytes;
use imbl::OrdMap;
use logmerge_format::{InodeNumber, TreeId};
use serde::Deserialize;

use super::TimeEntry;
use super::run::{RowKey, Run};

#[derive(Deserialize)]
struct Table {
    runs: Vec<(RowKey, Bytes)>,
    _row_count: u64,
    _size_bytes: u64,
}

#[derive(Deserialize)]
pub struct LogIndex {
    /// `INODES`, `NAMES`, `DIRECTORIES` and `TIMED_DIRECTORIES`.
    tables: [Table; 4],
    newest_times: OrdMap<InodeNumber, TimeEntry>,
    newest_times_bytes: u64,
    last_retired_tree_id: TreeId,
    _dead_row_count: u64,
    _sweep_cursor: Option<(usize, RowKey)>,
}

impl From<LogIndex> for super::LogIndex {
    fn from(old_index: LogIndex) -> Self {
        let mut index = Self {
            explicit_times: old_index.newest_times,
            explicit_times_bytes: old_index.newest_times_bytes,
            last_retired_tree_id: old_index.last_retired_tree_id,
            ..Self::default()
        };
        for (table_index, table) in old_index.tables.into_iter().enumerate() {
            for (_, run) in table.runs {
                index.tables[table_index]
                    .insert_rows(&mut Vec::from_iter(Run::from_version_1(run).iter_rows(0)));
                index.run_compactions();
            }
        }
        index
    }
}
