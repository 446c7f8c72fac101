//! Reads a consistent view of the file system from the stores, without locks: `du`, `find`, `snapshot diff`, and the view that `fsck` checks.

mod diff;
mod disk_usage;
mod filter;
mod find;
mod held_view;
mod log_trees;
mod name_search;
mod relative_path;
mod sorted_table;
mod top;
mod walk;

use std::io;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use logmerge_format::{BlockError, FormatError, InodeNumber};

pub use diff::{Change, diff_snapshots};
pub use disk_usage::{DiskUsage, OwnerKind, UsageRow, UsageTable, measure_usage};
pub use filter::{Filter, NamePattern, TimeField};
pub use find::{FindOptions, find_files};
pub use held_view::{HeldView, HeldViewError, run_on_held_view};
pub use relative_path::RelativePath;
pub use top::Top;
pub use walk::Match;

/// The tree to scan, and which of its files count.
#[derive(Clone)]
pub struct Query {
    pub top: Top,
    /// The name of `top`, for the filter.
    pub top_name: Vec<u8>,
    pub filter: Filter,
}

#[derive(Clone, Debug)]
pub struct ScanOptions {
    /// The number of inode groups that are read at once.
    pub concurrency: NonZeroUsize,
    /// The size at which a table writes its records to disk. A task starts with visits of this size, and queues twice as many.
    pub buffer_size_bytes: usize,
    /// Holds the tables' files, which have no names.
    pub temporary_directory: PathBuf,
}

impl Default for ScanOptions {
    fn default() -> Self {
        Self {
            concurrency: const { NonZeroUsize::new(16).unwrap() },
            buffer_size_bytes: 8 << 20,
            temporary_directory: logmerge_fs::TEMPORARY_DIRECTORY.into(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScanProgress {
    /// From 1.
    pub pass_number: u64,
    /// The inodes from which this pass starts, and how many of them it has finished.
    pub queued_count: u64,
    pub finished_count: u64,
    /// The directory entries that all passes have read.
    pub entry_count: u64,
}

pub type ProgressCallback<'a> = &'a (dyn Fn(ScanProgress) + Sync);

/// The names that a scan has skipped, because their inode is missing or is a directory of another parent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SkippedNames {
    pub count: u64,
    /// One of them, or one of its ancestors.
    pub example_path: Option<RelativePath>,
}

#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    #[error(transparent)]
    HeldView(#[from] HeldViewError),
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("the path has been removed (inode={0})")]
    TopRemoved(InodeNumber),
    #[error("the path names another file by now; repeat the command (path={0:?})")]
    TopReplaced(PathBuf),
    #[error("the path is neither below a logmerge mount nor in the file system (path={path:?})")]
    InvalidTopPath { path: PathBuf, source: io::Error },
    #[error("access to a temporary file failed (temporary_directory={directory:?})")]
    TemporaryFile { directory: PathBuf, source: io::Error },
    #[error(transparent)]
    Output(io::Error),
    #[error(
        "the output is incomplete, because the held view was lost: the leader changed, this process was paused, or a \
         store is nearly full; repeat the command"
    )]
    IncompleteOutput,
}
