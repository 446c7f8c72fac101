//! Reads one tree's items in a key range, and checks the nodes on the way.
//!
//! A node may overlap several ranges. The range that contains its first key accounts for it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use logmerge_format::{BlockError, Child, ItemRef, Key, KeyRange, Leaf, LeafDelta, Node, NodeRef, Parent};
use logmerge_rpc::messages::SegmentKind;

use super::report::ProblemKind;
use super::scan::RangeScan;

struct PathEntry {
    parent: Arc<Parent>,
    unvisited_indexes: Range<usize>,
    /// The exclusive upper bound on the keys under `parent`.
    end_key: Key,
}

/// A node, and the keys that its parent assigns to it.
struct BoundedNode {
    reference: NodeRef,
    bounds: KeyRange,
    delta: LeafDelta,
}

pub struct TreeWalker<'a> {
    scan: &'a RangeScan,
    owner: SegmentKind,
    readahead_leaf_count: usize,
    /// Starts at a synthetic parent of the root.
    path: Vec<PathEntry>,
    /// Leaves with the non-empty index range of their unread items.
    leaves: VecDeque<(Arc<Leaf>, Range<usize>)>,
}

impl<'a> TreeWalker<'a> {
    /// Returns `None` if the tree has no items in the scan's range.
    pub async fn open(
        scan: &'a RangeScan,
        owner: SegmentKind,
        root: NodeRef,
        readahead_leaf_count: usize,
    ) -> Option<Box<Self>> {
        let parent = Arc::new(Parent { children: vec![Child::new(Key::minimum(), root)] });
        let path = vec![PathEntry { parent, unvisited_indexes: 0..1, end_key: Key::maximum() }];
        let mut walker = Box::new(Self { scan, owner, readahead_leaf_count, path, leaves: VecDeque::new() });
        walker.read_leaves().await.then_some(walker)
    }

    pub fn is_log_tree(&self) -> bool {
        matches!(self.owner, SegmentKind::Log(_))
    }

    pub fn get_item(&self) -> ItemRef<'_> {
        let (leaf, indexes) = &self.leaves[0];
        leaf.get_item(indexes.start)
    }

    /// Moves to the next item. If that returns false, call `read_leaves`.
    pub fn advance_item(&mut self) -> bool {
        let indexes = &mut self.leaves[0].1;
        indexes.start += 1;
        if indexes.start == indexes.end {
            self.leaves.pop_front();
        }
        !self.leaves.is_empty()
    }

    /// Returns false at the end of the range.
    pub async fn read_leaves(&mut self) -> bool {
        while self.leaves.is_empty()
            && let Some(PathEntry { parent, unvisited_indexes, end_key }) = self.path.last_mut()
        {
            let checker = &self.scan.checker;
            let (reader, batch_size) = match parent.children[0].node.level {
                0 if parent.children.len() > 1 => (&checker.uncached_reader, self.readahead_leaf_count),
                _ => (&checker.cached_reader, 1),
            };
            let batch: Vec<BoundedNode> = (unvisited_indexes.take(batch_size))
                .map(|index| {
                    let Child { first_key, node, delta } = parent.children[index].clone();
                    let next_key = parent.children.get(index + 1).map_or(&*end_key, |next| &next.first_key);
                    BoundedNode {
                        reference: node,
                        delta,
                        bounds: KeyRange::new(first_key, next_key.min(end_key).clone()),
                    }
                })
                .collect();
            if batch.is_empty() {
                self.path.pop();
            }
            let results = join_all(batch.iter().map(|child| reader.read_node(child.reference))).await;
            std::iter::zip(batch, results).for_each(|(child, result)| self.visit_node(child, result));
        }
        !self.leaves.is_empty()
    }

    fn visit_node(&mut self, child: BoundedNode, result: Result<Node, BlockError>) {
        let RangeScan { checker, range, .. } = self.scan;
        let node = match result {
            Ok(node) => node,
            Err(error) => {
                checker.findings.add_read_error(child.reference.block.id, &child.bounds.start, &error);
                return checker.problems.add_unreadable_node(
                    child.reference,
                    self.owner,
                    child.bounds,
                    &error,
                );
            }
        };
        if self.scan.is_first_pass && range.contains(&child.bounds.start) {
            self.check_node(&child, &node);
        }
        match node {
            Node::Parent(parent) => {
                let unvisited_indexes = parent.find_overlapping_children(range);
                self.path.push(PathEntry { parent, unvisited_indexes, end_key: child.bounds.end });
            }
            Node::Leaf(leaf) => {
                // Clipping to the bounds keeps the items in order also when the tree is corrupt.
                let Some(keys) = child.bounds.intersect(range) else { return };
                let leaf = child.delta.apply_edits(leaf);
                let indexes = leaf.find_indexes(&keys);
                checker.add_checked_items(indexes.len());
                if !indexes.is_empty() {
                    self.leaves.push_back((leaf, indexes));
                }
            }
        }
    }

    /// The reader has already verified the node's level, totals and internal key order.
    fn check_node(&self, BoundedNode { reference, bounds, .. }: &BoundedNode, node: &Node) {
        let problems = &self.scan.checker.problems;
        self.scan.checker.add_reference(reference.block, self.owner, bounds.start.as_bytes());

        let first_key = node.get_first_key();
        let last_key = match node {
            Node::Parent(parent) => parent.children[parent.children.len() - 1].first_key.clone(),
            Node::Leaf(leaf) => Key::from_bytes(leaf.get_item(leaf.len() - 1).key),
        };
        let is_root = self.path.len() == 1;
        if (first_key != bounds.start && !is_root) || last_key >= bounds.end {
            let detail = format!(
                "keys differ from the parent's range (owner={:?}, id={:?}, expected={bounds:?}, \
                 actual=[{first_key}, {last_key}])",
                self.owner, reference.block.id
            );
            problems.add_problem(ProblemKind::KeyOrder, detail);
        }
        if let (Node::Leaf(leaf), false) = (node, self.is_log_tree()) {
            for item in leaf.iter().filter(ItemRef::is_deleted) {
                let detail = format!("main tree holds a delete marker (key={})", Key::from_bytes(item.key));
                problems.add_problem(ProblemKind::DeleteMarkerInMainTree, detail);
            }
        }
    }
}
