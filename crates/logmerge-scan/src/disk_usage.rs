//! Sums the files of a tree by directory and owner.
//!
//! The walk adds each file to its deepest ancestor that is to be listed. Files with several links wait in a table, and count
//! under their first path. The sums sort in depth-first order, so a stack adds each directory to its parent.

use std::collections::BTreeMap;
use std::io;
use std::ops::AddAssign;
use std::sync::Arc;

use logmerge_format::InodeNumber;
use logmerge_fs::{Attributes, FileType};
use logmerge_rpc::Transport;
use serde::{Deserialize, Serialize};

use crate::sorted_table::{Record, SortedTable};
use crate::walk::{WalkRequest, walk_tree};
use crate::{
    Match, ProgressCallback, Query, RelativePath, ScanError, ScanOptions, SkippedNames, run_on_held_view,
};

const LINK_BATCH_COUNT: usize = 1024;

/// Sums saturate, which those of sparse files can.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskUsage {
    /// The sum of `st_blocks`, in bytes.
    pub allocated_bytes: u64,
    /// The sum of `st_size`.
    pub size_bytes: u64,
    pub inode_count: u64,
}

impl AddAssign for DiskUsage {
    fn add_assign(&mut self, other: Self) {
        self.allocated_bytes = self.allocated_bytes.saturating_add(other.allocated_bytes);
        self.size_bytes = self.size_bytes.saturating_add(other.size_bytes);
        self.inode_count += other.inode_count;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerKind {
    User,
    Group,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UsageRow {
    pub path: RelativePath,
    /// A uid or gid, if the usage is divided by owner.
    pub owner_id: Option<u32>,
    pub usage: DiskUsage,
}

impl Record for UsageRow {
    fn heap_bytes(&self) -> usize {
        self.path.memory_bytes()
    }
}

/// One name of a file that has several. `row` has the path of that name.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct HardLink {
    inode: InodeNumber,
    row: UsageRow,
    directory_depth: usize,
}

impl Record for HardLink {
    fn heap_bytes(&self) -> usize {
        self.row.heap_bytes()
    }
}

struct UsageCounter {
    max_depth: usize,
    owner_kind: Option<OwnerKind>,
    /// Each row excludes the listed subdirectories, and a directory can have many rows.
    rows: SortedTable<UsageRow>,
    hard_links: SortedTable<HardLink>,
}

impl UsageCounter {
    fn add_matches(&self, matches: Vec<Match>) -> Result<(), ScanError> {
        let (mut rows, mut hard_links) = (Vec::new(), Vec::new());
        for Match { path, depth, attributes } in matches {
            let attributes = attributes.expect("the walk reads attributes");
            let is_directory = attributes.file_type == FileType::Directory;
            let directory_depth = depth.saturating_sub(usize::from(!is_directory)).min(self.max_depth);
            let owner_id = self.owner_kind.map(|kind| match kind {
                OwnerKind::User => attributes.uid,
                OwnerKind::Group => attributes.gid,
            });
            let allocated_bytes = attributes.count_sectors().saturating_mul(Attributes::SECTOR_BYTES);
            let usage = DiskUsage { allocated_bytes, size_bytes: attributes.size_bytes, inode_count: 1 };
            let mut row = UsageRow { path, owner_id, usage };
            if attributes.link_count > 1 {
                hard_links.push(HardLink { inode: attributes.inode, row, directory_depth });
            } else {
                row.path.truncate(directory_depth);
                rows.push(row);
            }
        }
        self.hard_links.insert_records(hard_links)?;
        self.add_rows(rows)
    }

    fn add_rows(&self, rows: Vec<UsageRow>) -> Result<(), ScanError> {
        let mut sums = BTreeMap::<_, DiskUsage>::new();
        for UsageRow { path, owner_id, usage } in rows {
            *sums.entry((path, owner_id)).or_default() += usage;
        }
        let rows = sums.into_iter().map(|((path, owner_id), usage)| UsageRow { path, owner_id, usage });
        self.rows.insert_records(rows.collect())
    }

    fn add_hard_links(&self) -> Result<(), ScanError> {
        let (mut rows, mut previous_inode) = (Vec::new(), None);
        for hard_link in self.hard_links.take_records()? {
            let HardLink { inode, mut row, directory_depth } = hard_link?;
            if previous_inode.replace(inode) != Some(inode) {
                row.path.truncate(directory_depth);
                rows.push(row);
            }
            if rows.len() == LINK_BATCH_COUNT {
                self.add_rows(std::mem::take(&mut rows))?;
            }
        }
        self.add_rows(rows)
    }
}

pub struct UsageTable {
    counter: Arc<UsageCounter>,
    pub skipped_names: SkippedNames,
}

impl UsageTable {
    /// Passes on the top, and each listed directory that is or contains a match: in name order, and after its subdirectories.
    /// Blocks on the disk.
    pub fn write_rows(self, mut write_row: impl FnMut(UsageRow) -> io::Result<()>) -> Result<(), ScanError> {
        self.counter.add_hard_links()?;
        let top_sums = BTreeMap::from_iter(self.counter.owner_kind.is_none().then(Default::default));
        let mut stack = DirectoryStack { path: RelativePath::default(), sums: vec![top_sums] };
        for row in self.counter.rows.take_records()? {
            let UsageRow { path, owner_id, usage } = row?;
            let name_pairs = path.iter_names().zip(stack.path.iter_names());
            let shared_depth = name_pairs.take_while(|(left, right)| left == right).count();
            stack.finish_directories(shared_depth + 1, &mut write_row).map_err(ScanError::Output)?;
            let depth = path.iter_names().count();
            stack.sums.resize_with(depth + 1, BTreeMap::new);
            *stack.sums[depth].entry(owner_id).or_default() += usage;
            stack.path = path;
        }
        stack.finish_directories(0, &mut write_row).map_err(ScanError::Output)
    }
}

struct DirectoryStack {
    path: RelativePath,
    /// By depth, the usage of each owner in the ancestors of `path` and in `path`.
    sums: Vec<BTreeMap<Option<u32>, DiskUsage>>,
}

impl DirectoryStack {
    fn finish_directories(
        &mut self,
        min_depth: usize,
        write_row: &mut impl FnMut(UsageRow) -> io::Result<()>,
    ) -> io::Result<()> {
        while self.sums.len() > min_depth
            && let Some(sums) = self.sums.pop()
        {
            self.path.truncate(self.sums.len());
            for (owner_id, usage) in sums {
                if let Some(parent_sums) = self.sums.last_mut() {
                    *parent_sums.entry(owner_id).or_default() += usage;
                }
                write_row(UsageRow { path: self.path.clone(), owner_id, usage })?;
            }
        }
        Ok(())
    }
}

/// Sums the matches of `query` for each directory down to `max_depth`. `transport` needs an administrator's credentials.
pub async fn measure_usage(
    transport: &Transport,
    query: &Query,
    max_depth: usize,
    owner_kind: Option<OwnerKind>,
    options: &ScanOptions,
    report_progress: ProgressCallback<'_>,
) -> Result<UsageTable, ScanError> {
    run_on_held_view(transport, |view, roots| async move {
        let (rows, hard_links) = (SortedTable::new(options), SortedTable::new(options));
        let counter = Arc::new(UsageCounter { max_depth, owner_kind, rows, hard_links });
        let shared_counter = counter.clone();
        let request = WalkRequest {
            query: query.clone(),
            options: options.clone(),
            executor: transport.environment().executor,
            max_depth: usize::MAX,
            // The name below a listed directory orders a hard link against those in its subdirectories.
            max_path_depth: max_depth.saturating_add(1),
            needs_attributes: true,
            consume_matches: Box::new(move |matches| shared_counter.add_matches(matches)),
        };
        let result = walk_tree(view, roots, request, report_progress).await?;
        Ok(result.map(|skipped_names| UsageTable { counter, skipped_names }))
    })
    .await?
}
