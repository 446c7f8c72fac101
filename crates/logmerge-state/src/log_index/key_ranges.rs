//! Derives the key ranges of log trees from the index, for the merge planner.

use logmerge_format::{InodeNumber, KeyRange, TreeId};

use super::{DIRECTORIES, INODES, LogIndex, TIMED_DIRECTORIES};

/// Inodes of one group that are at most this far apart share a key range. The gap is a few main tree leaves,
/// far less than a last-level parent, which is the unit of planning.
const MAX_INODE_GAP: u64 = 4096;

/// The first and last inode of a key range.
type InodeSpan = (InodeNumber, InodeNumber);

/// `span` starts at or after each of `spans`.
fn append_span(spans: &mut Vec<InodeSpan>, span: InodeSpan) {
    match spans.last_mut() {
        Some((_, last))
            if last.group() == span.0.group() && span.0.0.saturating_sub(last.0) <= MAX_INODE_GAP =>
        {
            *last = span.1.max(*last);
        }
        _ => spans.push(span),
    }
}

impl LogIndex {
    /// For each unretired tree up to `last_tree_id`, in id order, returns sorted and disjoint ranges that
    /// contain all its keys. Scans every row except the names and times.
    pub fn compute_key_ranges(&self, last_tree_id: TreeId) -> impl Iterator<Item = Vec<KeyRange>> + use<> {
        let first_tree_id = self.last_retired_tree_id.0 + 1;
        let tree_count = last_tree_id.0.saturating_sub(self.last_retired_tree_id.0) as usize;
        let mut spans_by_tree: Vec<[Vec<InodeSpan>; 4]> = vec![Default::default(); tree_count];
        for table_index in [INODES, DIRECTORIES, TIMED_DIRECTORIES] {
            self.scan_inodes(table_index, 0..=u64::MAX).for_each(|row| {
                if (first_tree_id..=last_tree_id.0).contains(&row.tree_id) {
                    let inode = InodeNumber(row.inode);
                    append_span(
                        &mut spans_by_tree[(row.tree_id - first_tree_id) as usize][table_index],
                        (inode, inode),
                    );
                }
            });
        }
        spans_by_tree.into_iter().map(|spans_by_table| {
            let mut sorted_spans = spans_by_table.concat();
            sorted_spans.sort();
            let mut metadata_spans = Vec::new();
            sorted_spans.into_iter().for_each(|span| append_span(&mut metadata_spans, span));
            let to_range = |&(first, last): &InodeSpan| KeyRange::for_inodes(first, last);
            let data_ranges =
                spans_by_table[INODES].iter().filter_map(|span| to_range(span).get_locked_data_range());
            let mut ranges: Vec<KeyRange> = metadata_spans.iter().map(to_range).chain(data_ranges).collect();
            ranges.sort();
            ranges
        })
    }
}
