//! Scans the merged view of all trees, in parallel by key range.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use logmerge_btree::NodeReader;
use logmerge_format::{BlockError, BlockReader, BlockRef, DataBlock, Key, KeyKind, KeyRange, NodeRef};
use logmerge_rpc::messages::{HeldViewRoots, SegmentKind, SegmentState};
use tokio::task::JoinSet;

use super::cycles::CycleFinder;
use super::namespace::NamespaceChecker;
use super::ownership::BlockOwnership;
use super::references::{ReferenceCounter, ReferenceSums};
use super::report::{FsckTotals, ProblemKind, ProblemLog};
use super::snapshots::{ScanFindings, check_snapshots};
use super::tree_walker::TreeWalker;
use super::usage::UsageCounter;
use super::{FsckOptions, FsckProgress, ProgressCallback};

const NODE_CACHE_BYTES: usize = 64 << 20;
/// More ranges balance the tasks better, but each range descends every log tree.
const RANGES_PER_TASK: usize = 4;
/// The reads that one task has in flight.
pub const MAX_CONCURRENT_READS: usize = 32;
/// The log tree leaves that one task reads ahead, divided among the trees.
const LOG_READAHEAD_LEAF_COUNT: usize = 1024;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// The state that all tasks of one check share.
pub struct Checker {
    pub roots: HeldViewRoots,
    /// The blocks that `roots` may reference.
    pub ownership: BlockOwnership,
    /// The blocks that only snapshots have.
    pub retained: BlockOwnership,
    pub findings: ScanFindings,
    pub problems: ProblemLog,
    pub options: FsckOptions,
    /// For nodes that are read repeatedly.
    pub cached_reader: NodeReader,
    pub uncached_reader: NodeReader,
    blocks: Arc<dyn BlockReader>,
    checked_item_count: AtomicU64,
}

/// What a scan collects, other than problems and references.
#[derive(Default)]
pub struct ScanResult {
    pub totals: FsckTotals,
    pub has_root: bool,
    pub cycle_finder: CycleFinder,
    pub usage: UsageCounter,
}

impl Checker {
    pub fn new(
        roots: HeldViewRoots,
        segments: Vec<(SegmentKind, SegmentState)>,
        retained_segments: Vec<(SegmentKind, SegmentState)>,
        blocks: Arc<dyn BlockReader>,
        options: FsckOptions,
    ) -> Arc<Self> {
        Arc::new(Self {
            roots,
            ownership: BlockOwnership::new(segments),
            retained: BlockOwnership::new(retained_segments),
            findings: ScanFindings::default(),
            problems: ProblemLog::default(),
            options,
            cached_reader: NodeReader::with_cache(blocks.clone(), NODE_CACHE_BYTES),
            uncached_reader: NodeReader::new(blocks.clone()),
            blocks,
            checked_item_count: AtomicU64::new(0),
        })
    }

    pub fn add_checked_items(&self, item_count: usize) {
        self.checked_item_count.fetch_add(item_count as u64, Relaxed);
    }

    pub fn is_live(&self, block: BlockRef, kind: SegmentKind) -> bool {
        self.ownership.contains_block(block, kind) || self.retained.contains_block(block, kind)
    }

    /// `key` is the first key under the block.
    pub fn add_reference(&self, block: BlockRef, kind: SegmentKind, key: &[u8]) {
        self.ownership.add_reference(block, kind, &self.problems);
        if kind == SegmentKind::Data && self.retained.contains_block(block, kind) {
            self.problems.add_referenced_retained_block(block);
        }
        if !self.roots.snapshots.is_empty() && !self.ownership.contains_block(block, kind) {
            self.findings.add_suspect_key(Key::from_bytes(key));
        }
    }

    pub async fn read_data_block(&self, key: &Key, block: &DataBlock) -> Result<(), BlockError> {
        let contents = self.blocks.read_block(block.reference).await;
        let result = contents.and_then(|contents| block.check_section_checksums(&contents));
        result.inspect_err(|error| self.findings.add_read_error(block.reference.id, key, error))
    }

    fn iterate_trees(&self) -> impl Iterator<Item = (SegmentKind, NodeRef)> {
        let log_trees = self.roots.log_roots.iter().map(|&(tree_id, root)| (SegmentKind::Log(tree_id), root));
        log_trees.chain(self.roots.main_root.map(|root| (SegmentKind::Merge, root)))
    }

    /// Checks the items and blocks of the current trees, and the blocks of the snapshots.
    pub async fn check_trees(self: &Arc<Self>, report_progress: ProgressCallback<'_>) -> FsckTotals {
        let totals = self.check_items(report_progress).await;
        if !self.problems.contains_kind(ProblemKind::UnreadableNode) {
            let tree_ids = self.roots.log_roots.iter().map(|(tree_id, _)| *tree_id).collect();
            self.ownership.check_leaks(&tree_ids, &self.problems);
        }
        check_snapshots(self).await;
        totals
    }

    pub async fn check_items(self: &Arc<Self>, report_progress: ProgressCallback<'_>) -> FsckTotals {
        let sums = Arc::new(ReferenceSums::default());
        let ScanResult { totals, has_root, cycle_finder, usage } =
            self.run_pass(1, sums.clone(), report_progress).await;
        // The remaining checks would only report the references that an unreadable node holds.
        if self.problems.contains_kind(ProblemKind::UnreadableNode) {
            return totals;
        }
        if !has_root && totals.item_count > 0 {
            self.problems
                .add_problem(ProblemKind::MissingRoot, "items exist, but the root directory does not");
        }
        let cyclic_directories = cycle_finder.report_cycles(self).await;
        if let Some(table) = &self.roots.usage {
            usage.report_mismatches(table, &self.problems);
        }
        if let Some(counts) =
            sums.select_mismatched_buckets(totals.inode_count, cyclic_directories).map(Arc::new)
        {
            self.run_pass(2, counts.clone(), report_progress).await;
            counts.report_mismatches(&self.problems);
        }
        totals
    }

    async fn run_pass(
        self: &Arc<Self>,
        pass_number: u32,
        references: Arc<dyn ReferenceCounter>,
        report_progress: ProgressCallback<'_>,
    ) -> ScanResult {
        self.checked_item_count.store(0, Relaxed);
        let total_items = self.iterate_trees().map(|(_, root)| root.item_count).fold(0, u64::saturating_add);
        let concurrency = self.options.concurrency.get();
        let mut ranges = self
            .cached_reader
            .split_key_space(self.roots.main_root, concurrency * RANGES_PER_TASK)
            .await
            .into_iter();
        let mut tasks = JoinSet::new();
        let mut total = ScanResult::default();
        while ranges.len() > 0 || !tasks.is_empty() {
            for range in ranges.by_ref().take(concurrency - tasks.len()) {
                let scan = RangeScan {
                    checker: self.clone(),
                    range,
                    is_first_pass: pass_number == 1,
                    references: references.clone(),
                };
                tasks.spawn(async move { scan.scan_range().await });
            }
            if let Ok(Some(result)) = tokio::time::timeout(PROGRESS_INTERVAL, tasks.join_next()).await {
                let result = result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
                total.totals += result.totals;
                total.usage.merge_from(result.usage);
                total.has_root |= result.has_root;
                total.cycle_finder.merge_from(result.cycle_finder);
            }
            report_progress(FsckProgress {
                pass_number,
                checked_items: self.checked_item_count.load(Relaxed),
                total_items,
            });
        }
        total
    }
}

/// Orders walkers so that the greatest has the lowest key and, of that key, the winning version.
struct HeapEntry<'a>(Box<TreeWalker<'a>>);

impl Ord for HeapEntry<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let (left, right) = (self.0.get_item(), other.0.get_item());
        right.key.cmp(left.key).then_with(|| left.supersedes(right).cmp(&right.supersedes(left)))
    }
}

impl PartialOrd for HeapEntry<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for HeapEntry<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for HeapEntry<'_> {}

/// One pass over one key range.
pub struct RangeScan {
    pub checker: Arc<Checker>,
    pub range: KeyRange,
    /// The second pass only counts references.
    pub is_first_pass: bool,
    pub references: Arc<dyn ReferenceCounter>,
}

impl RangeScan {
    async fn open_walkers(&self) -> BinaryHeap<HeapEntry<'_>> {
        let trees: Vec<_> = self.checker.iterate_trees().collect();
        let mut walkers = BinaryHeap::new();
        for chunk in trees.chunks(MAX_CONCURRENT_READS) {
            let opened = join_all(chunk.iter().map(|&(owner, root)| {
                let readahead_leaf_count = match owner {
                    SegmentKind::Log(_) => {
                        (LOG_READAHEAD_LEAF_COUNT / trees.len()).clamp(1, MAX_CONCURRENT_READS)
                    }
                    _ => MAX_CONCURRENT_READS,
                };
                TreeWalker::open(self, owner, root, readahead_leaf_count)
            }));
            walkers.extend(opened.await.into_iter().flatten().map(HeapEntry));
        }
        walkers
    }

    async fn scan_range(&self) -> ScanResult {
        let mut walkers = self.open_walkers().await;
        let mut namespace = NamespaceChecker::new(self);
        let (mut previous_key, mut previous_sequence) = (Vec::new(), None);
        let mut unread_extents = Vec::new();
        loop {
            let Some(mut top) = walkers.peek_mut() else { break };
            let walker = &mut top.0;
            let item = walker.get_item();
            if item.key != previous_key || previous_key.is_empty() {
                item.key.clone_into(&mut previous_key);
                previous_sequence = None;
                let blocks =
                    item.value.map(|value| namespace.check_item(item.key, value, walker.is_log_tree()));
                for block in blocks.into_iter().flatten().filter(|_| self.is_first_pass) {
                    self.checker.add_reference(block.reference, SegmentKind::Data, item.key);
                    unread_extents
                        .extend(self.checker.options.read_data.then(|| (Key::from_bytes(item.key), block)));
                }
            } else if !walker.is_log_tree() && !self.checker.roots.snapshots.is_empty() {
                let key = Key::from_bytes(item.key);
                if key.kind() == Some(KeyKind::Data) {
                    self.checker.findings.add_suspect_key(key);
                }
            }
            if walker.is_log_tree() && previous_sequence.replace(item.sequence) == Some(item.sequence) {
                let key = Key::from_bytes(item.key);
                if self.is_first_pass && key.kind() != Some(KeyKind::DirectoryTime) {
                    let detail = format!(
                        "two log trees hold a key at one sequence (key={key}, sequence={})",
                        item.sequence
                    );
                    self.checker.problems.add_problem(ProblemKind::SequenceConflict, detail);
                }
            }
            if !walker.advance_item() {
                // A cancellation during the read would make `PeekMut` compare a walker that has no item.
                let mut entry = PeekMut::pop(top);
                if entry.0.read_leaves().await {
                    walkers.push(entry);
                }
            }
            if unread_extents.len() >= MAX_CONCURRENT_READS {
                self.read_extents(&mut unread_extents).await;
            }
        }
        self.read_extents(&mut unread_extents).await;
        namespace.finish_range()
    }

    async fn read_extents(&self, extents: &mut Vec<(Key, DataBlock)>) {
        let problems = &self.checker.problems;
        let reads = extents.drain(..).map(|(key, extent)| async move {
            if let Err(error) = self.checker.read_data_block(&key, &extent).await {
                problems.add_problem(ProblemKind::UnreadableData, format_args!("{error} (key={key})"));
            }
        });
        join_all(reads).await;
    }
}
