//! Merges any number of trees through a window of fixed size (I12).
//!
//! Every item of the current pass that has not been consumed is in exactly one of:
//!
//! - a **run**: part of a leaf, in memory;
//! - an **unread node**: a subtree reference with a lower bound on its unconsumed keys;
//! - the **prefetch**: unread nodes whose reads are in flight.
//!
//! Nodes are read in order of their lower bounds, which is the order in which the merge needs them. So each node
//! is read once if one leaf of every input fits. Otherwise two rules keep the memory fixed:
//!
//! 1. When the runs exceed their budget, each is cut to an equal share, and the rest of its leaf becomes an unread
//!    node again.
//! 2. When the unread nodes exceed their budget, the pass ends at a lower key. The next pass starts there, from the
//!    roots.
//!
//! The versions of one key are folded into a single candidate as they arrive, before rule 1 applies, so the merge
//! advances with a window of any size. Beyond the window, an input costs one unread node.
//!
//! | Share of the window | Use |
//! |---|---|
//! | 1/2 | runs |
//! | 1/4 | unread nodes, if all have keys of the maximum length |
//! | 1/8 | prefetch |
//! | 1/16 | the returned batch |
//! | 1/16 | main tree leaves that the caller reads ahead |

use std::cmp::Ordering;
use std::collections::binary_heap::PeekMut;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;

use logmerge_btree::NodeReader;
use logmerge_format::{BlockError, BlockId, ItemRef, Key, KeyRange, Leaf, MAX_KEY_BYTES, Node, NodeRef};
use logmerge_rpc::messages::MergeTask;
use tokio_util::task::AbortOnDropHandle;

use crate::MAX_CONCURRENT_READS;

/// Bytes that an item takes in a decoded leaf beyond its `size_bytes`.
const ITEM_OVERHEAD_BYTES: usize = 8;
/// The approximate ratio of a decoded parent's size to its block's length.
const PARENT_EXPANSION_FACTOR: usize = 6;

/// Implements `Ord` in reverse of `$compare`, which turns a `BinaryHeap` into a min-heap.
macro_rules! implement_heap_order {
    ($name:ty, $compare:expr) => {
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                $compare(other, self)
            }
        }
        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }
        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                self.cmp(other).is_eq()
            }
        }
        impl Eq for $name {}
    };
}

struct UnreadNode {
    /// Items below this key are consumed or outside the range.
    lower_bound: Key,
    node: NodeRef,
}

implement_heap_order!(UnreadNode, |left: &Self, right: &Self| left.lower_bound.cmp(&right.lower_bound));

struct Run {
    /// The first 16 bytes of the first key, which decide most comparisons without a cache miss.
    key_prefix: u128,
    source: NodeRef,
    /// The leaf `source`, or a copy of part of it.
    leaf: Arc<Leaf>,
    /// Not empty.
    indexes: Range<usize>,
}

implement_heap_order!(Run, |left: &Self, right: &Self| {
    left.key_prefix
        .cmp(&right.key_prefix)
        .then_with(|| left.get_first_item().key.cmp(right.get_first_item().key))
});

impl Run {
    fn new(source: NodeRef, leaf: Arc<Leaf>, indexes: Range<usize>) -> Self {
        Self { key_prefix: get_key_prefix(leaf.get_item(indexes.start).key), source, leaf, indexes }
    }

    fn from_copied_items(source: NodeRef, leaf: &Leaf, indexes: Range<usize>) -> Self {
        let item_count = indexes.len();
        Self::new(
            source,
            Arc::new(Leaf::from_items(indexes.map(|index| leaf.get_item(index)))),
            0..item_count,
        )
    }

    fn get_first_item(&self) -> ItemRef<'_> {
        self.leaf.get_item(self.indexes.start)
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.leaf.memory_bytes()
    }
}

fn get_key_prefix(key: &[u8]) -> u128 {
    let mut prefix = [0; 16];
    let length = key.len().min(prefix.len());
    prefix[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(prefix)
}

fn estimate_decoded_bytes(node: NodeRef) -> usize {
    match node.level {
        0 => node.item_bytes as usize + node.item_count as usize * ITEM_OVERHEAD_BYTES,
        _ => node.block.length_bytes as usize * PARENT_EXPANSION_FACTOR,
    }
}

struct Prefetch {
    /// In order of lower bound. Not empty.
    requests: Vec<UnreadNode>,
    nodes: AbortOnDropHandle<Result<Vec<Node>, BlockError>>,
}

pub(crate) struct InputWindow<'a> {
    reader: &'a NodeReader,
    roots: &'a [NodeRef],
    discarded_ids: &'a [BlockId],
    window_size_bytes: usize,
    range_end: &'a Key,
    pass_end: Key,
    runs: BinaryHeap<Run>,
    run_bytes: usize,
    unread_nodes: BinaryHeap<UnreadNode>,
    prefetch: Option<Prefetch>,
    /// The highest version so far of the lowest key, as a leaf and an index in it.
    candidate: Option<(Arc<Leaf>, usize)>,
    pub(crate) consumed_item_count: u64,
}

impl<'a> InputWindow<'a> {
    pub(crate) fn new(reader: &'a NodeReader, task: &'a MergeTask, window_size_bytes: usize) -> Self {
        Self {
            reader,
            roots: &task.inputs,
            discarded_ids: &task.discarded_ids,
            window_size_bytes,
            range_end: &task.input_range.end,
            pass_end: task.input_range.start.clone(),
            runs: BinaryHeap::new(),
            run_bytes: 0,
            unread_nodes: BinaryHeap::new(),
            prefetch: None,
            candidate: None,
            consumed_item_count: 0,
        }
    }

    /// Returns the highest version of each of the next keys, delete markers included, or `None` at the end.
    pub(crate) async fn read_batch(&mut self) -> Result<Option<Leaf>, BlockError> {
        let mut batch = Leaf::default();
        while !self.fill_batch(&mut batch) {
            if !self.unread_nodes.is_empty() || self.prefetch.is_some() {
                self.load_nodes().await?;
            } else if self.pass_end < *self.range_end {
                let start = std::mem::replace(&mut self.pass_end, self.range_end.clone());
                self.roots.iter().for_each(|&node| self.add_unread_node(start.clone(), node));
            } else {
                break;
            }
        }
        Ok((!batch.is_empty()).then_some(batch))
    }

    /// Consumes the runs up to the lowest key that may be unread. Returns whether `batch` is full.
    fn fill_batch(&mut self, batch: &mut Leaf) -> bool {
        let queued_bound = self.unread_nodes.peek().map(|node| node.lower_bound.as_bytes());
        let prefetch_bound =
            self.prefetch.as_ref().map(|prefetch| prefetch.requests[0].lower_bound.as_bytes());
        let unread_bound =
            queued_bound.into_iter().chain(prefetch_bound).fold(self.pass_end.as_bytes(), Ord::min);
        loop {
            let run = self.runs.peek_mut().filter(|run| run.get_first_item().key <= unread_bound);
            let next_key = run.as_ref().map_or(unread_bound, |run| run.get_first_item().key);
            if let Some((leaf, index)) =
                self.candidate.take_if(|(leaf, index)| leaf.get_item(*index).key != next_key)
            {
                batch.push_item(leaf.get_item(index));
                if batch.item_bytes() >= self.window_size_bytes / 16 {
                    return true;
                }
            }
            let Some(mut run) = run else { return false };
            self.consumed_item_count += 1;
            let item = run.get_first_item();
            if self.candidate.as_ref().is_none_or(|(leaf, index)| item.supersedes(leaf.get_item(*index))) {
                self.candidate = Some((run.leaf.clone(), run.indexes.start));
            }
            if run.indexes.len() == 1 {
                self.run_bytes -= PeekMut::pop(run).memory_bytes();
            } else {
                run.indexes.start += 1;
                run.key_prefix = get_key_prefix(run.get_first_item().key);
            }
        }
    }

    /// Adds the prefetched nodes to the window, and starts the next prefetch if the runs leave room for it.
    async fn load_nodes(&mut self) -> Result<(), BlockError> {
        if self.prefetch.is_none() {
            self.start_prefetch();
        }
        let Prefetch { requests, nodes } = self.prefetch.take().expect("an unread node exists");
        let nodes = match nodes.await {
            Ok(nodes) => nodes?,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(error) => return Err(BlockError::Unavailable(error.to_string())),
        };
        for (request, node) in requests.into_iter().zip(nodes) {
            self.add_node(request.node, node, KeyRange::new(request.lower_bound, self.pass_end.clone()));
        }
        if self.run_bytes <= self.get_run_budget_bytes() {
            self.start_prefetch();
        }
        Ok(())
    }

    fn add_node(&mut self, source: NodeRef, node: Node, range: KeyRange) {
        match node {
            Node::Parent(parent) => {
                for child in &parent.children[parent.find_overlapping_children(&range)] {
                    let lower_bound = (&child.first_key).max(&range.start).clone();
                    self.add_unread_node(lower_bound, child.node);
                }
            }
            Node::Leaf(leaf) => {
                let indexes = leaf.find_indexes(&range);
                if indexes.len() > leaf.len() / 2 {
                    self.add_run(Run::new(source, leaf, indexes));
                } else if !indexes.is_empty() {
                    self.add_run(Run::from_copied_items(source, &leaf, indexes));
                }
            }
        }
    }

    fn add_unread_node(&mut self, lower_bound: Key, node: NodeRef) {
        if !self.discarded_ids.contains(&node.block.id) {
            self.unread_nodes.push(UnreadNode { lower_bound, node });
        }
    }

    fn add_run(&mut self, run: Run) {
        self.run_bytes += run.memory_bytes();
        self.runs.push(run);
    }

    fn get_run_budget_bytes(&self) -> usize {
        self.window_size_bytes / 2
    }

    /// Enforces the budgets, then starts to read the lowest unread nodes.
    fn start_prefetch(&mut self) {
        self.truncate_runs();
        self.shorten_pass();
        let (mut requests, mut nodes, mut decoded_bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(request) = self.unread_nodes.pop() {
            decoded_bytes += estimate_decoded_bytes(request.node);
            nodes.push(request.node);
            requests.push(request);
            if decoded_bytes >= self.window_size_bytes / 8 || nodes.len() == MAX_CONCURRENT_READS {
                break;
            }
        }
        if !nodes.is_empty() {
            let reader = self.reader.clone();
            let reads = async move { reader.read_nodes(&nodes).await };
            self.prefetch = Some(Prefetch { requests, nodes: AbortOnDropHandle::new(tokio::spawn(reads)) });
        }
    }

    /// Rule 1. Frees a quarter of the budget, which amortizes the scan of all runs.
    fn truncate_runs(&mut self) {
        if self.run_bytes <= self.get_run_budget_bytes() {
            return;
        }
        let share_bytes = self.get_run_budget_bytes() / 4 * 3 / self.runs.len();
        self.run_bytes = 0;
        let mut remainders = BTreeMap::new();
        // In key order, because a remainder replaces every later run and unread node of its leaf.
        for run in std::mem::take(&mut self.runs).into_sorted_vec().into_iter().rev() {
            let Entry::Vacant(remainder) = remainders.entry(run.source.block.id) else { continue };
            if run.memory_bytes() <= share_bytes {
                self.add_run(run);
                continue;
            }
            let Run { source, leaf, mut indexes, .. } = run;
            let mut kept_bytes = size_of::<Run>() + size_of::<Leaf>();
            if let Some(index) = indexes.clone().find(|&index| {
                kept_bytes += leaf.get_item(index).size_bytes() + ITEM_OVERHEAD_BYTES;
                kept_bytes > share_bytes
            }) {
                remainder.insert(UnreadNode {
                    lower_bound: Key::from_bytes(leaf.get_item(index).key),
                    node: source,
                });
                indexes.end = index;
            }
            if !indexes.is_empty() {
                self.add_run(Run::from_copied_items(source, &leaf, indexes));
            }
        }
        self.unread_nodes.retain(|unread| !remainders.contains_key(&unread.node.block.id));
        self.unread_nodes.extend(remainders.into_values());
    }

    /// Rule 2. An input has at most one unread node with the lowest bound, so keeping more nodes than there are
    /// inputs leaves the end of the pass above that bound.
    fn shorten_pass(&mut self) {
        let half_budget_count = 1 + self.window_size_bytes / 8 / (size_of::<UnreadNode>() + MAX_KEY_BYTES);
        let kept_count = self.roots.len() + half_budget_count;
        if self.unread_nodes.len() <= kept_count + half_budget_count {
            return;
        }
        let mut bounds: Vec<&Key> = self.unread_nodes.iter().map(|node| &node.lower_bound).collect();
        self.pass_end = (*bounds.select_nth_unstable(kept_count).1).clone();
        self.unread_nodes.retain(|node| node.lower_bound < self.pass_end);
        self.run_bytes = 0;
        for mut run in std::mem::take(&mut self.runs) {
            run.indexes.end = run.indexes.end.min(run.leaf.find_lower_bound(self.pass_end.as_bytes()));
            if !run.indexes.is_empty() {
                self.add_run(run);
            }
        }
    }
}
