//! Copies the rows of an [`InodeInterval`] from one index to another, in pages of bounded size.

use std::collections::BTreeSet;

use logmerge_format::{InodeNumber, TreeId};
use serde::{Deserialize, Serialize};

use super::run::{Row, RowKey, Run};
use super::{
    DIRECTORIES, INODES, InodeInterval, LogIndex, NAMES, SWEPT_ROWS_PER_ADDED_ROW, TABLE_COUNT, TIMES,
    TimeEntry,
};

/// The tables that views read.
const COPIED_TABLES: [usize; 4] = [INODES, NAMES, DIRECTORIES, TIMES];
/// A page ends after the partition with which it has this many rows. Inserting them takes about a millisecond.
const PAGE_ROWS: usize = if cfg!(test) { 32 } else { 16_384 };
/// A page also ends when this many rows have been read for it.
const MAX_READ_ROWS: usize = 16 * PAGE_ROWS;

/// The table index and key at which a page starts. `TABLE_COUNT` stands for the explicit times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PageCursor(usize, RowKey);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RowPage {
    /// Each with its table index.
    runs: Vec<(usize, Run)>,
    explicit_times: Vec<(InodeNumber, TimeEntry)>,
    /// `None` in the last page.
    pub next_cursor: Option<PageCursor>,
}

impl RowPage {
    pub fn list_tree_ids(&self) -> BTreeSet<TreeId> {
        self.runs.iter().flat_map(|(_, run)| run.iter_rows(0)).map(|row| TreeId(row.tree_id)).collect()
    }
}

impl LogIndex {
    /// Returns live rows of `interval`, from `cursor` on. The first ones may repeat those of the previous page.
    pub(crate) fn read_page(&self, interval: &InodeInterval, cursor: PageCursor) -> RowPage {
        let PageCursor(first_table_index, first_key) = cursor;
        let get_first_key =
            |table_index| if table_index == first_table_index { first_key } else { RowKey::default() };
        let (mut page, mut copied_count, mut read_count) = (RowPage::default(), 0, 0);
        for table_index in COPIED_TABLES.into_iter().filter(|index| *index >= first_table_index) {
            for partition in self.tables[table_index].iter_partitions(get_first_key(table_index)) {
                if copied_count >= PAGE_ROWS || read_count >= MAX_READ_ROWS {
                    return RowPage {
                        next_cursor: Some(PageCursor(table_index, partition.first_key)),
                        ..page
                    };
                }
                read_count += 1;
                if interval
                    .may_overlap_span(InodeNumber(partition.first_key[0]), InodeNumber(partition.last_key[0]))
                {
                    let mut rows = partition.list_live_rows(self.get_retention(table_index));
                    read_count += rows.len();
                    rows.retain(|row| interval.contains_inode(InodeNumber(row.inode)));
                    copied_count += rows.len();
                    page.runs.extend((!rows.is_empty()).then(|| (table_index, Run::from_rows(&rows))));
                }
            }
        }
        let mut entries = self.explicit_times.range(InodeNumber(get_first_key(TABLE_COUNT)[0])..);
        page.explicit_times = (entries.by_ref().take(PAGE_ROWS))
            .filter(|(directory, entry)| {
                entry.tree_id > self.last_retired_tree_id && interval.contains_inode(**directory)
            })
            .map(|(directory, entry)| (*directory, entry.clone()))
            .collect();
        page.next_cursor = entries.next().map(|(directory, _)| PageCursor(TABLE_COUNT, [directory.0, 0, 0]));
        page
    }

    pub(crate) fn insert_page(&mut self, page: RowPage) {
        for (table_index, run) in page.runs {
            let mut rows = Vec::from_iter(run.iter_rows(0).filter(|row| self.is_live(row)));
            self.tables[table_index].insert_rows(&mut rows);
            self.request_sweep(rows.len() * SWEPT_ROWS_PER_ADDED_ROW);
        }
        for (directory, entry) in page.explicit_times {
            if entry.tree_id > self.last_retired_tree_id {
                self.insert_explicit_time(directory, entry);
            }
        }
    }

    /// Describes a live row of `interval` that only one of the indexes has. Times are not compared: which of those that the
    /// main tree supersedes remain depends on the order of compactions.
    pub(crate) fn find_row_difference(&self, expected: &Self, interval: &InodeInterval) -> Option<String> {
        [INODES, NAMES, DIRECTORIES].into_iter().find_map(|table_index| {
            let [actual_rows, expected_rows] = [self, expected].map(|index| {
                let is_compared =
                    |row: &Row| index.is_live(row) && interval.contains_inode(InodeNumber(row.inode));
                let rows = index.scan_inodes(table_index, 0..=u64::MAX).filter(is_compared);
                BTreeSet::from_iter(rows.map(|row| (row.key(), row.sequence)))
            });
            let row = expected_rows.symmetric_difference(&actual_rows).next()?;
            let problem = if expected_rows.contains(row) { "lacks a" } else { "has an unexpected" };
            Some(format!("the log index {problem} row (table_index={table_index}, row={row:?})"))
        })
    }
}
