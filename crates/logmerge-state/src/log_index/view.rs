//! Builds the view of a set of lock ranges.

use logmerge_format::{
    InodeNumber, InodeRun, Item, ItemFilter, Key, KeyKind, KeyRange, NameFingerprint, NodeRef, TimeValue,
    TreeId, compute_fingerprint,
};
use logmerge_rpc::messages::{DirectorySources, LogSource, View};
use logmerge_runtime::HashMap;

use super::inode_interval::find_bound_inode;
use super::run::Row;
use super::{DIRECTORIES, INODES, LogIndex, NAMES, TIMES};

/// The number of name rows, dead ones included, that one view scans for whole directories, as a multiple of
/// `max_name_count`. The remaining directories are listed by their trees.
pub(super) const SCANNED_NAMES_FACTOR: usize = 8;

/// The first and last of consecutive inode numbers.
type InodeSpan = (u64, u64);

fn get_name_kind(directory: InodeNumber) -> KeyKind {
    if directory == InodeNumber::ORPHAN_LIST { KeyKind::Orphan } else { KeyKind::DirectoryEntry }
}

/// Returns the inodes for which `get_unit_range` overlaps the lock range `range`.
fn find_inode_span(range: &KeyRange, get_unit_range: impl Fn(InodeNumber) -> KeyRange) -> Option<InodeSpan> {
    let [first, last] = [&range.start, &range.end].map(|bound| find_bound_inode(range.start.group(), bound));
    let is_outside = |inode| u64::from(!get_unit_range(inode).overlaps(range));
    let span = (first.0.checked_add(is_outside(first))?, last.0.checked_sub(is_outside(last))?);
    (span.0 <= span.1).then_some(span)
}

fn parse_single_name(range: &KeyRange) -> Option<(InodeNumber, NameFingerprint)> {
    let fields = range.start.parse_fields()?;
    let is_single_key = range.end.as_bytes().split_last() == Some((&0, range.start.as_bytes()));
    (is_single_key && fields.kind == get_name_kind(fields.inode))
        .then(|| (fields.inode, compute_fingerprint(fields.suffix)))
}

fn merge_overlapping_spans(mut spans: Vec<InodeSpan>) -> Vec<InodeSpan> {
    spans.sort_unstable();
    spans.dedup_by(|span, previous_span| {
        let overlaps = span.0 <= previous_span.1;
        if overlaps {
            previous_span.1 = previous_span.1.max(span.1);
        }
        overlaps
    });
    spans
}

/// Leaves a few rows for each inode and tree, so that a view does not grow with the number of commits.
fn merge_inode_rows(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_by_key(|row| (row.inode, row.tree_id));
    let groups =
        rows.chunk_by(|row, next_row| (row.inode, row.tree_id) == (next_row.inode, next_row.tree_id));
    let merged_rows = groups.flat_map(|rows| {
        let filters =
            ItemFilter::join_filters(rows.iter().map(|row| (ItemFilter(row.fingerprint), row.sequence)));
        filters.into_iter().map(|(filter, sequence)| Row { fingerprint: filter.0, sequence, ..rows[0] })
    });
    merged_rows.collect()
}

struct ViewBuilder<'a, F> {
    index: &'a LogIndex,
    get_root: F,
    root_indexes: HashMap<u64, u32>,
    view: View,
}

impl<F: Fn(TreeId) -> NodeRef> ViewBuilder<'_, F> {
    fn add_source(&mut self, row: Row) -> LogSource {
        let root_index = *self.root_indexes.entry(row.tree_id).or_insert_with(|| {
            self.view.log_roots.push((self.get_root)(TreeId(row.tree_id)));
            self.view.log_roots.len() as u32 - 1
        });
        LogSource { root_index, max_sequence: row.sequence }
    }

    fn add_name_sources(&mut self, rows: impl Iterator<Item = Row>) -> DirectorySources {
        DirectorySources::Names(
            rows.map(|row| (row.fingerprint as NameFingerprint, self.add_source(row))).collect(),
        )
    }

    fn add_inodes(&mut self, spans: &[InodeSpan]) {
        let index = self.index;
        // By root index, the index of that tree's last run in `view.inodes`.
        let mut last_run_indexes = Vec::new();
        for row in merge_inode_rows(index.scan_live_rows(INODES, spans).collect()) {
            let (inode, filter, source) =
                (InodeNumber(row.inode), ItemFilter(row.fingerprint), self.add_source(row));
            last_run_indexes.resize(self.view.log_roots.len(), usize::MAX);
            let last_run_index = &mut last_run_indexes[source.root_index as usize];
            if let Some((run, run_filter, run_source)) = self.view.inodes.get_mut(*last_run_index)
                && (*run_filter, *run_source) == (filter, source)
                && inode.0 - run.first.0 == u64::from(run.inode_count)
                && inode.index() != 0
            {
                run.inode_count += 1;
            } else {
                *last_run_index = self.view.inodes.len();
                self.view.inodes.push((InodeRun { first: inode, inode_count: 1 }, filter, source));
            }
        }
    }

    fn add_directories(&mut self, spans: &[InodeSpan], max_name_count: usize) {
        let index = self.index;
        let mut remaining_name_count = SCANNED_NAMES_FACTOR * max_name_count;
        let mut name_rows = Vec::new();
        let directory_rows: Vec<Row> = index.scan_live_rows(DIRECTORIES, spans).collect();
        for tree_rows in directory_rows.chunk_by(|row, next_row| row.inode == next_row.inode) {
            let directory = tree_rows[0].inode;
            name_rows.clear();
            let is_complete = remaining_name_count > 0
                && index.scan_inodes(NAMES, directory..=directory).all(|row| {
                    name_rows.extend(index.is_live(&row).then_some(row));
                    remaining_name_count -= 1;
                    remaining_name_count > 0 && name_rows.len() <= max_name_count
                });
            let sources = if is_complete {
                self.add_name_sources(name_rows.iter().copied())
            } else {
                DirectorySources::Trees(
                    tree_rows.iter().map(|row| self.add_source(*row).root_index).collect(),
                )
            };
            self.view.directories.push((InodeNumber(directory), sources));
        }
    }

    /// Skips the directories that `add_directories` has listed.
    fn add_single_names(&mut self, mut names: Vec<(InodeNumber, NameFingerprint)>) {
        let index = self.index;
        names.retain(|(directory, _)| {
            self.view.directories.binary_search_by_key(directory, |entry| entry.0).is_err()
        });
        names.sort_unstable();
        names.dedup();
        for directory_names in names.chunk_by(|name, next_name| name.0 == next_name.0) {
            let mut rows = Vec::new();
            for &(InodeNumber(directory), fingerprint) in directory_names {
                let build_key = |tree_id| [directory, fingerprint.into(), tree_id];
                let keys = build_key(index.last_retired_tree_id.0 + 1)..=build_key(u64::MAX);
                rows.extend(index.tables[NAMES].scan_rows(keys, index.get_retention(NAMES)));
            }
            if !rows.is_empty() {
                let sources = self.add_name_sources(rows.into_iter());
                self.view.directories.push((directory_names[0].0, sources));
            }
        }
    }

    fn add_directory_times(&mut self, spans: &[InodeSpan]) {
        let index = self.index;
        let items = &mut self.view.directory_times;
        items.extend(index.scan_live_rows(TIMES, spans).map(|row| {
            let value = if row.fingerprint == 0 { TimeValue::Deleted } else { TimeValue::Modified };
            value.to_item(InodeNumber(row.inode), row.sequence)
        }));
        for &(first, last) in spans {
            let entries = index.explicit_times.range(InodeNumber(first)..=InodeNumber(last));
            let live_entries = entries.filter(|(_, entry)| entry.tree_id > index.last_retired_tree_id);
            items.extend(live_entries.map(|(directory, entry)| entry.to_item(*directory)));
        }
        items.sort_by(|item, other| item.key.cmp(&other.key));
        items.dedup_by(|item, previous: &mut Item| {
            let is_duplicate = item.key == previous.key;
            if is_duplicate && item.supersedes(previous) {
                std::mem::swap(item, previous);
            }
            is_duplicate
        });
    }
}

impl LogIndex {
    fn scan_live_rows(&self, table_index: usize, spans: &[InodeSpan]) -> impl Iterator<Item = Row> {
        let rows = spans.iter().flat_map(move |&(first, last)| self.scan_inodes(table_index, first..=last));
        rows.filter(|row| self.is_live(row))
    }

    /// Returns the log trees' part of the view of the lock ranges `ranges`, which may overlap.
    pub fn build_view(
        &self,
        ranges: &[KeyRange],
        max_name_count: usize,
        get_root: impl Fn(TreeId) -> NodeRef,
    ) -> View {
        let (mut inode_spans, mut directory_spans, mut time_spans) = (Vec::new(), Vec::new(), Vec::new());
        let mut single_names = Vec::new();
        for range in ranges {
            if let Some(name) = parse_single_name(range) {
                single_names.push(name);
                continue;
            }
            inode_spans.extend(find_inode_span(range, KeyRange::for_attributes));
            directory_spans
                .extend(find_inode_span(range, |inode| KeyRange::for_kind(inode, get_name_kind(inode))));
            time_spans
                .extend(find_inode_span(range, |inode| KeyRange::for_key(Key::for_directory_time(inode))));
        }
        let mut builder =
            ViewBuilder { index: self, get_root, root_indexes: HashMap::default(), view: View::default() };
        builder.add_inodes(&merge_overlapping_spans(inode_spans));
        builder.add_directories(&merge_overlapping_spans(directory_spans), max_name_count);
        builder.add_single_names(single_names);
        builder.add_directory_times(&merge_overlapping_spans(time_spans));
        builder.view
    }
}
