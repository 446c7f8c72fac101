//! Walks a directory tree in the order of its inode numbers, which is the order of the items.
//!
//! A **visit** is an inode to read, with its path. A **pass** takes sorted visits, and gives those of each inode group to a
//! task, which moves one cursor forward through the group:
//!
//! 1. It reads the next visit's inode, and a directory's entries, which follow that.
//! 2. A client numbers a directory before its children, so most entries name a later inode of the same group. Their
//!    visits join the task's queue.
//! 3. The other visits, and those that do not fit in the queue, go to the table of the next pass.
//!
//! So a pass reads a leaf about once, however the files were moved, and skips the leaves and the file data that the tree does
//! not use. The number of passes is at most the tree's depth plus one. Memory does not depend on the tree's size.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logmerge_btree::{MergedCursor, NodeReader};
use logmerge_format::{
    DirectoryTimeValue, EntryValue, FixedValue, FormatError, InodeNumber, InodeValue, Item, KEY_PREFIX_BYTES,
    KeyKind, KeyRange,
};
use logmerge_fs::{Attributes, FileType};
use logmerge_rpc::messages::HeldViewRoots;
use logmerge_runtime::Executor;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::log_trees::LogTreeFinder;
use crate::sorted_table::{Record, SortedTable, take_batch};
use crate::{
    HeldView, HeldViewError, ProgressCallback, Query, RelativePath, ScanError, ScanOptions, ScanProgress,
    SkippedNames,
};

pub const NODE_CACHE_BYTES: usize = 64 << 20;
/// A task passes on its matches and its visits for the next pass when they have this size.
const MAX_OUTPUT_BYTES: usize = 512 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// One name of a file that passes the filter.
#[derive(Clone, Debug)]
pub struct Match {
    pub path: RelativePath,
    /// The number of names between the top and the file.
    pub depth: usize,
    /// Always present if the caller has asked for attributes.
    pub attributes: Option<Attributes>,
}

/// Is called on several threads at once, and may block.
pub type MatchConsumer = Box<dyn Fn(Vec<Match>) -> Result<(), ScanError> + Send + Sync>;

pub struct WalkRequest {
    pub query: Query,
    pub options: ScanOptions,
    pub executor: Executor,
    /// Deeper files are not read.
    pub max_depth: usize,
    /// The path of a deeper file is that of its ancestor at this depth.
    pub max_path_depth: usize,
    pub needs_attributes: bool,
    pub consume_matches: MatchConsumer,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Visit {
    inode: InodeNumber,
    /// The directory that has the entry. The top has none.
    parent: Option<InodeNumber>,
    depth: usize,
    path: RelativePath,
    is_entry_match: bool,
}

impl Record for Visit {
    fn heap_bytes(&self) -> usize {
        self.path.memory_bytes()
    }
}

/// The state that all tasks share.
struct Walk {
    request: WalkRequest,
    top_inode: InodeNumber,
    roots: HeldViewRoots,
    nodes: NodeReader,
    next_visits: SortedTable<Visit>,
    entry_count: AtomicU64,
    skipped_names: Mutex<SkippedNames>,
}

/// The outer error makes [`crate::run_on_held_view`] start again.
pub async fn walk_tree(
    view: HeldView,
    roots: HeldViewRoots,
    request: WalkRequest,
    report_progress: ProgressCallback<'_>,
) -> Result<Result<SkippedNames, ScanError>, HeldViewError> {
    let nodes = NodeReader::with_cache(view.create_block_reader(), NODE_CACHE_BYTES);
    let run_walk = async {
        let walk = Arc::new(Walk {
            top_inode: request.query.top.find_inode(&nodes, &roots, request.executor).await?,
            roots,
            nodes,
            next_visits: SortedTable::new(&request.options),
            entry_count: AtomicU64::new(0),
            skipped_names: Mutex::default(),
            request,
        });
        walk.run_passes(report_progress).await
    };
    let result = run_walk.await;
    if matches!(result, Err(ScanError::Block(_))) {
        view.renew_view().await?;
    }
    Ok(result)
}

impl Walk {
    async fn run_passes(
        self: &Arc<Self>,
        report_progress: ProgressCallback<'_>,
    ) -> Result<SkippedNames, ScanError> {
        let (inode, path) = (self.top_inode, RelativePath::default());
        self.next_visits.insert_records(vec![Visit {
            inode,
            parent: None,
            depth: 0,
            path,
            is_entry_match: true,
        }])?;
        let mut pass_number = 0;
        while let queued_count @ 1.. = self.next_visits.record_count() {
            pass_number += 1;
            self.run_pass(&|finished_count| {
                let entry_count = self.entry_count.load(Relaxed);
                report_progress(ScanProgress { pass_number, queued_count, finished_count, entry_count });
            })
            .await?;
        }
        Ok(self.skipped_names.lock().clone())
    }

    async fn run_pass(
        self: &Arc<Self>,
        report_finished_count: &(dyn Fn(u64) + Sync),
    ) -> Result<(), ScanError> {
        let WalkRequest { executor, ref options, .. } = self.request;
        let (walk, max_batch_bytes) = (self.clone(), options.buffer_size_bytes);
        let mut visits =
            Some(executor.run_blocking(move || walk.next_visits.take_records()).await?.peekable());
        let (mut tasks, mut idle_finders, mut finished_count) = (JoinSet::new(), Vec::new(), 0);
        while visits.is_some() || !tasks.is_empty() {
            if let Some(mut remaining_visits) = visits.take_if(|_| tasks.len() < options.concurrency.get()) {
                let batch;
                (batch, visits) = executor
                    .run_blocking(move || {
                        let is_in_batch =
                            |first: &Visit, next: &Visit| first.inode.group() == next.inode.group();
                        let batch = take_batch(&mut remaining_visits, max_batch_bytes, is_in_batch);
                        (batch, remaining_visits.peek().is_some().then_some(remaining_visits))
                    })
                    .await;
                let create_finder = || LogTreeFinder::new(self.roots.log_roots.iter().map(|(_, root)| *root));
                let (walk, batch, mut finder) =
                    (self.clone(), batch?, idle_finders.pop().unwrap_or_else(create_finder));
                tasks.spawn(async move {
                    let visit_count = batch.len() as u64;
                    GroupScan::open(walk, &mut finder, batch).await?.visit_inodes().await?;
                    Ok::<_, ScanError>((visit_count, finder))
                });
                continue;
            }
            if let Ok(Some(result)) = tokio::time::timeout(PROGRESS_INTERVAL, tasks.join_next()).await {
                let (visit_count, finder) =
                    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
                finished_count += visit_count;
                idle_finders.push(finder);
            }
            report_finished_count(finished_count);
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
struct StoredInode {
    attributes: Attributes,
    /// Only a directory has one.
    parent: Option<InodeNumber>,
}

fn get_value(item: &Item) -> &[u8] {
    item.value.as_deref().expect("a merged cursor returns no delete marker")
}

fn parse_file_type(item: &Item, code: u8) -> Result<FileType, FormatError> {
    FileType::from_code(code)
        .ok_or_else(|| FormatError(format!("unknown file type (key={}, file_type={code})", item.key)))
}

/// The task for some visits of one inode group.
struct GroupScan {
    walk: Arc<Walk>,
    cursor: MergedCursor,
    queue: BinaryHeap<Reverse<Visit>>,
    queue_bytes: usize,
    matches: Vec<Match>,
    next_visits: Vec<Visit>,
    /// The size of `matches` and `next_visits`.
    output_bytes: usize,
}

impl GroupScan {
    /// `visits` is sorted and not empty.
    async fn open(
        walk: Arc<Walk>,
        finder: &mut LogTreeFinder,
        visits: Vec<Visit>,
    ) -> Result<Self, ScanError> {
        let first_inode = visits[0].inode;
        let range = KeyRange::for_inodes(first_inode, InodeNumber::new(first_inode.group(), u16::MAX));
        let mut roots = finder.find_roots(&walk.nodes, &range).await?;
        roots.extend(walk.roots.main_root);
        Ok(Self {
            cursor: MergedCursor::open(&walk.nodes, roots, &range, 0).await?,
            queue_bytes: visits.iter().map(Visit::memory_bytes).sum(),
            queue: visits.into_iter().map(Reverse).collect(),
            matches: Vec::new(),
            next_visits: Vec::new(),
            output_bytes: 0,
            walk,
        })
    }

    async fn visit_inodes(mut self) -> Result<(), ScanError> {
        let mut inode: Option<StoredInode> = None;
        while let Some(Reverse(visit)) = self.queue.pop() {
            self.queue_bytes -= visit.memory_bytes();
            // The visits of hard links are adjacent.
            if inode.is_none_or(|inode| inode.attributes.inode != visit.inode) {
                inode = self.read_inode(visit.inode).await?;
            }
            match inode.filter(|inode| self.is_consistent(&visit, inode)) {
                Some(inode) => self.visit_inode(visit, inode.attributes).await?,
                None if visit.parent.is_none() => return Err(ScanError::TopRemoved(visit.inode)),
                None => {
                    let mut skipped_names = self.walk.skipped_names.lock();
                    skipped_names.count += 1;
                    skipped_names.example_path.get_or_insert(visit.path);
                }
            }
            self.flush_output(MAX_OUTPUT_BYTES).await?;
        }
        self.flush_output(1).await
    }

    /// Lets the walk enter a directory only from its parent, and never the top again, so that a corrupt tree has no cycle.
    fn is_consistent(&self, visit: &Visit, inode: &StoredInode) -> bool {
        match visit.parent {
            None => inode.attributes.link_count > 0,
            Some(parent) => inode
                .parent
                .is_none_or(|stored_parent| stored_parent == parent && visit.inode != self.walk.top_inode),
        }
    }

    async fn read_inode(&mut self, inode: InodeNumber) -> Result<Option<StoredInode>, ScanError> {
        let Some(item) = self.cursor.next_item_in(&KeyRange::for_kind(inode, KeyKind::Inode)).await? else {
            return Ok(None);
        };
        let value = InodeValue::decode(get_value(&item))?;
        let attributes = Attributes::new(inode, parse_file_type(&item, (value.mode >> 12) as u8)?, &value);
        if attributes.file_type != FileType::Directory {
            return Ok(Some(StoredInode { attributes, parent: None }));
        }
        let time_item = self.cursor.next_item_in(&KeyRange::for_kind(inode, KeyKind::DirectoryTime)).await?;
        let time = time_item.map(|item| DirectoryTimeValue::decode(get_value(&item))).transpose()?;
        let parent = Some(InodeNumber(value.parent_or_device));
        Ok(Some(StoredInode { attributes: attributes.with_directory_time(time), parent }))
    }

    async fn visit_inode(&mut self, visit: Visit, attributes: Attributes) -> Result<(), ScanError> {
        let WalkRequest { query: Query { filter, top_name, .. }, max_depth, .. } = &self.walk.request;
        let is_match = visit.is_entry_match
            && (visit.parent.is_some() || filter.matches_entry(top_name, attributes.file_type))
            && filter.matches_attributes(&attributes);
        if attributes.file_type == FileType::Directory && visit.depth < *max_depth {
            let (range, mut entry_count) = (KeyRange::for_kind(visit.inode, KeyKind::DirectoryEntry), 0);
            while let Some(item) = self.cursor.next_item_in(&range).await? {
                entry_count += 1;
                self.visit_entry(&visit, &item)?;
                self.flush_output(MAX_OUTPUT_BYTES).await?;
            }
            self.walk.entry_count.fetch_add(entry_count, Relaxed);
        }
        if is_match {
            self.add_match(Match { path: visit.path, depth: visit.depth, attributes: Some(attributes) });
        }
        Ok(())
    }

    fn visit_entry(&mut self, directory: &Visit, item: &Item) -> Result<(), FormatError> {
        let WalkRequest { query, options, max_path_depth, needs_attributes, .. } = &self.walk.request;
        let (name, entry) = (&item.key.as_bytes()[KEY_PREFIX_BYTES..], EntryValue::decode(get_value(item))?);
        let is_entry_match = query.filter.matches_entry(name, parse_file_type(item, entry.file_type)?);
        if !is_entry_match && !entry.is_directory() {
            return Ok(());
        }
        let (inode, depth) = (InodeNumber(entry.inode), directory.depth + 1);
        let path = if depth <= *max_path_depth { directory.path.join(name) } else { directory.path.clone() };
        if !entry.is_directory() && !needs_attributes && !query.filter.needs_attributes() {
            self.add_match(Match { path, depth, attributes: None });
            return Ok(());
        }
        let visit = Visit { inode, parent: Some(directory.inode), depth, path, is_entry_match };
        let is_ahead = inode.group() == directory.inode.group() && inode > directory.inode;
        if is_ahead && self.queue_bytes < 2 * options.buffer_size_bytes {
            self.queue_bytes += visit.memory_bytes();
            self.queue.push(Reverse(visit));
        } else {
            self.output_bytes += visit.memory_bytes();
            self.next_visits.push(visit);
        }
        Ok(())
    }

    fn add_match(&mut self, new_match: Match) {
        self.output_bytes += size_of::<Match>() + new_match.path.memory_bytes();
        self.matches.push(new_match);
    }

    async fn flush_output(&mut self, min_output_bytes: usize) -> Result<(), ScanError> {
        if self.output_bytes < min_output_bytes {
            return Ok(());
        }
        self.output_bytes = 0;
        let (matches, next_visits) =
            (std::mem::take(&mut self.matches), std::mem::take(&mut self.next_visits));
        let walk = self.walk.clone();
        let flush = move || {
            walk.next_visits.insert_records(next_visits)?;
            if matches.is_empty() { Ok(()) } else { (walk.request.consume_matches)(matches) }
        };
        self.walk.request.executor.run_blocking(flush).await
    }
}
