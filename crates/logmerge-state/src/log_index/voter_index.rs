//! A voter's log index, which another thread can maintain while the voter builds few views.
//!
//! 1. In the **background** mode, a commit is only queued. A [job](IndexJob) adds the queued commits to a clone of the index,
//!    compacts and sweeps that, and then replaces the index by it.
//! 2. Readers add the queued rows that they need to a clone, so the mode changes no view, page or key range.
//! 3. The mode is local to a replica, and a checkpoint has no queue. The layout of the tables may differ between replicas.
//! 4. If the queue outgrows its limit, the apply thread runs a job itself, and the other thread's is discarded.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::Vector;
use logmerge_format::{CommitSummary, InodeNumber, KeyRange, NodeRef, Sequence, TreeId};
use logmerge_rpc::messages::View;
use serde::{Deserialize, Serialize};

use super::LogIndex;
use super::inode_interval::find_bound_inode;

/// About half a second of `churn` at 400,000 files a second.
const MAX_QUEUED_BYTES: u64 = if cfg!(test) { 16 << 10 } else { 32 << 20 };

/// What the log index and a shard server need of a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommitRows {
    pub tree_id: TreeId,
    pub root: NodeRef,
    pub sequence: Sequence,
    /// Without sampled keys.
    pub summary: CommitSummary,
}

impl CommitRows {
    pub fn size_bytes(&self) -> u64 {
        (size_of::<Self>() + size_of_val(&*self.summary.entries)) as u64
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "LogIndex", into = "LogIndex")]
pub(crate) struct VoterIndex {
    /// Lacks the commits of `queue`.
    pub tables: LogIndex,
    /// Empty unless `is_background`.
    queue: Vector<Arc<CommitRows>>,
    queued_bytes: u64,
    is_background: bool,
    /// Rises with each job that has replaced `tables`.
    job_count: u64,
}

impl From<LogIndex> for VoterIndex {
    fn from(tables: LogIndex) -> Self {
        Self { tables, ..Self::default() }
    }
}

impl From<VoterIndex> for LogIndex {
    fn from(index: VoterIndex) -> Self {
        index.select_rows(|_| true).into_owned()
    }
}

/// Work on a clone of a voter's log index, which needs no lock.
pub struct IndexJob(VoterIndex);

impl IndexJob {
    /// Takes at least one step of a sweep.
    pub fn run(&mut self) {
        let VoterIndex { tables, queue, .. } = &mut self.0;
        insert_commits(tables, queue, |_| true);
        tables.request_sweep_step();
        tables.run_compactions();
    }
}

/// Inserts the entries whose inodes `is_selected` accepts.
fn insert_commits(
    tables: &mut LogIndex,
    commits: &Vector<Arc<CommitRows>>,
    is_selected: impl Fn(&RangeInclusive<InodeNumber>) -> bool,
) {
    let last_retired_tree_id = tables.last_retired_tree_id;
    let live_commits = commits.iter().filter(|commit| commit.tree_id > last_retired_tree_id);
    tables.insert_entries(live_commits.flat_map(|commit| {
        let entries = commit.summary.entries.iter().filter(|entry| is_selected(&entry.get_inode_span()));
        entries.map(|entry| (commit.tree_id, commit.sequence, entry))
    }));
}

impl VoterIndex {
    /// Dead rows and the queue included.
    pub fn size_bytes(&self) -> u64 {
        self.tables.size_bytes() + self.queued_bytes
    }

    pub fn is_background(&self) -> bool {
        self.is_background
    }

    /// No job that was started by the caller is unfinished.
    pub fn set_background(&mut self, is_background: bool) {
        self.is_background = is_background;
        if !is_background {
            insert_commits(&mut self.tables, &std::mem::take(&mut self.queue), |_| true);
            self.queued_bytes = 0;
        }
    }

    pub fn insert_commit(&mut self, commit: &Arc<CommitRows>) {
        if self.is_background {
            self.queued_bytes += commit.size_bytes();
            self.queue.push_back(commit.clone());
        } else {
            self.tables.insert_summary(commit.tree_id, commit.sequence, &commit.summary);
        }
    }

    /// Returns an index that has every row of the inodes that `is_selected` accepts.
    pub fn select_rows(
        &self,
        is_selected: impl Fn(&RangeInclusive<InodeNumber>) -> bool,
    ) -> Cow<'_, LogIndex> {
        let mut tables = Cow::Borrowed(&self.tables);
        if !self.queue.is_empty() {
            insert_commits(tables.to_mut(), &self.queue, is_selected);
        }
        tables
    }

    /// See [`LogIndex::build_view`].
    pub fn build_view(
        &self,
        ranges: &[KeyRange],
        max_name_count: usize,
        get_root: impl Fn(TreeId) -> NodeRef,
    ) -> View {
        let to_span = |range: &KeyRange| {
            [&range.start, &range.end].map(|bound| find_bound_inode(range.start.group(), bound))
        };
        let spans = if self.queue.is_empty() { Vec::new() } else { ranges.iter().map(to_span).collect() };
        self.select_rows(|inodes| {
            spans.iter().any(|[first, last]| first <= inodes.end() && inodes.start() <= last)
        })
        .build_view(ranges, max_name_count, get_root)
    }

    pub fn is_queue_full(&self) -> bool {
        self.queued_bytes > MAX_QUEUED_BYTES
    }

    /// Returns `None` if there is no work for the background.
    pub fn start_job(&self) -> Option<IndexJob> {
        (self.is_background && (!self.queue.is_empty() || self.tables.needs_sweep()))
            .then(|| IndexJob(self.clone()))
    }

    /// `job` has run. It gets the replaced tables, so that the caller can free them outside the lock. Has no effect if another
    /// job has finished since it started, or if a checkpoint has replaced this index.
    pub fn finish_job(&mut self, IndexJob(job): &mut IndexJob) {
        if self.is_background && self.job_count == job.job_count {
            job.tables.retire_trees(self.tables.last_retired_tree_id);
            std::mem::swap(&mut self.tables, &mut job.tables);
            self.queue = self.queue.skip(job.queue.len());
            self.queued_bytes -= job.queued_bytes;
            self.job_count += 1;
        }
    }
}
