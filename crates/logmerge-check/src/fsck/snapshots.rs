//! Checks the blocks of each merged snapshot, newest first, and recounts the bytes that it retains.
//!
//! 1. The **difference** of a tree from another is its nodes that the other lacks, or has with another delta, and their data blocks.
//! 2. A snapshot's summary is its successor's, minus the successor's difference from it, plus its own difference. So no shared
//!    subtree is read.
//! 3. The newest snapshot is compared with the main tree, whose blocks the scan has found current and intact, except at some
//!    **suspect keys**: those of damage, and of chunks that a log tree supersedes. Nodes above those keys count as different.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use logmerge_btree::NodeReader;
use logmerge_format::{
    BLOCK_OVERHEAD_BYTES, BlockId, BlockRef, Child, Chunk, DataBlock, Key, KeyKind, Node, NodeRef,
};
use logmerge_rpc::messages::{SegmentKind, SnapshotInfo, SnapshotTree};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::report::{ProblemKind, ProblemLog, SnapshotReport};
use super::scan::{Checker, MAX_CONCURRENT_READS};

/// What the scan of the current trees passes to the check of the snapshots.
#[derive(Default)]
pub struct ScanFindings {
    suspect_keys: Mutex<BTreeSet<Key>>,
    /// Such a block is not read again, so every tree has the same blocks below it.
    read_errors: Mutex<BTreeMap<BlockId, String>>,
}

impl ScanFindings {
    pub fn add_suspect_key(&self, key: Key) {
        self.suspect_keys.lock().insert(key);
    }

    /// `key` is the first key under the block.
    pub fn add_read_error(&self, block_id: BlockId, key: &Key, error: impl std::fmt::Display) {
        self.read_errors.lock().insert(block_id, format!("{error} (key={key})"));
        self.add_suspect_key(key.clone());
    }

    fn find_read_error(&self, block_id: BlockId) -> Option<String> {
        self.read_errors.lock().get(&block_id).cloned()
    }
}

/// Of the reachable blocks of a tree, or of a difference.
#[derive(Default)]
struct Summary {
    retained_bytes: u64,
    errors: BTreeMap<BlockId, String>,
}

impl Summary {
    fn add_summary(&mut self, other: Self) {
        self.retained_bytes += other.retained_bytes;
        self.errors.extend(other.errors);
    }

    fn subtract_summary(&mut self, other: &Self) {
        self.retained_bytes = self.retained_bytes.saturating_sub(other.retained_bytes);
        self.errors.retain(|block_id, _| !other.errors.contains_key(block_id));
    }
}

/// A node, and the exclusive upper bound on its keys.
type BoundedChild = (Child, Key);

#[derive(Clone)]
struct DifferenceWalk {
    checker: Arc<Checker>,
    other_root: Option<NodeRef>,
    is_other_main_tree: bool,
}

impl DifferenceWalk {
    async fn summarize_difference(&self, root: Option<NodeRef>) -> Summary {
        let root = root.map(|root| (Child::new(Key::minimum(), root), Key::maximum()));
        let (mut summary, mut tasks) = (Summary::default(), JoinSet::new());
        // A stack keeps at most a few parents' children for each level.
        let mut sibling_lists = vec![Vec::from_iter(root)];
        loop {
            while tasks.len() < self.checker.options.concurrency.get()
                && let Some(siblings) = sibling_lists.pop()
            {
                let walk = self.clone();
                tasks.spawn(async move {
                    let visits = futures::stream::iter(siblings).map(|child| walk.visit_node(child));
                    visits.buffered(MAX_CONCURRENT_READS).collect::<Vec<_>>().await
                });
            }
            let Some(result) = tasks.join_next().await else { return summary };
            for (node_summary, children) in
                result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
            {
                summary.add_summary(node_summary);
                sibling_lists.extend((!children.is_empty()).then_some(children));
            }
        }
    }

    async fn read_node(&self, reader: &NodeReader, node: NodeRef, first_key: &Key) -> Option<Node> {
        let findings = &self.checker.findings;
        if findings.find_read_error(node.block.id).is_some()
            || !self.checker.is_live(node.block, SegmentKind::Merge)
        {
            return None;
        }
        reader
            .read_node(node)
            .await
            .inspect_err(|error| findings.add_read_error(node.block.id, first_key, error))
            .ok()
    }

    async fn is_shared(&self, (child, end_key): &BoundedChild) -> bool {
        let has_suspect_key = || {
            let keys = self.checker.findings.suspect_keys.lock();
            keys.range(child.first_key.clone()..).next().is_some_and(|key| key < end_key)
        };
        let Some(root) = self.other_root.filter(|_| !(self.is_other_main_tree && has_suspect_key())) else {
            return false;
        };
        // A root's first key is not its own.
        let mut key = child.first_key.clone();
        if key == Key::minimum() && child.node.level < root.level {
            let Some(node) = self.read_node(&self.checker.cached_reader, child.node, &key).await else {
                return false;
            };
            key = node.get_first_key();
        }
        let mut other = Child::new(Key::minimum(), root);
        while other.node.level > child.node.level {
            let node = self.read_node(&self.checker.cached_reader, other.node, &other.first_key).await;
            let Some(Node::Parent(parent)) = node else { return false };
            other = parent.children[parent.find_child_index(&key)].clone();
        }
        (other.node, &other.delta) == (child.node, &child.delta)
    }

    /// Returns the summary of the node and its data blocks, and its children. Both are empty if the node is shared.
    async fn visit_node(&self, bounded_child: BoundedChild) -> (Summary, Vec<BoundedChild>) {
        if self.is_shared(&bounded_child).await {
            return Default::default();
        }
        let ((child, end_key), checker) = (bounded_child, &self.checker);
        let reader = if child.node.level == 0 { &checker.uncached_reader } else { &checker.cached_reader };
        let node = self.read_node(reader, child.node, &child.first_key).await;
        checker.retained.mark_block(child.node.block, SegmentKind::Merge);
        let mut summary = self.summarize_block(child.node.block, SegmentKind::Merge, &child.first_key);
        let mut children = Vec::new();
        match node {
            Some(Node::Parent(parent)) => {
                let end_keys =
                    parent.children.iter().skip(1).map(|next| next.first_key.clone()).chain([end_key]);
                children.extend(parent.children.iter().cloned().zip(end_keys));
            }
            Some(Node::Leaf(leaf)) => {
                let mut blocks = Vec::new();
                for item in child.delta.apply_edits(leaf).iter() {
                    let key = Key::from_bytes(item.key);
                    let value = item.value.filter(|_| key.kind() == Some(KeyKind::Data));
                    // `check_snapshot` reports a value that does not decode.
                    if let Some(Ok(chunk)) =
                        value.map(|value| Chunk::decode(&bytes::Bytes::copy_from_slice(value)))
                    {
                        blocks.extend(
                            chunk.list_blocks().into_iter().map(|block| (key.clone(), block.clone())),
                        );
                    }
                }
                for (key, block) in blocks {
                    summary.add_summary(self.visit_data_block(key, block).await);
                }
            }
            None => {}
        }
        (summary, children)
    }

    async fn visit_data_block(&self, key: Key, block: DataBlock) -> Summary {
        if self.checker.retained.mark_block(block.reference, SegmentKind::Data)
            && self.checker.options.read_data
        {
            self.checker.read_data_block(&key, &block).await.ok();
        }
        self.summarize_block(block.reference, SegmentKind::Data, &key)
    }

    fn summarize_block(&self, block: BlockRef, kind: SegmentKind, key: &Key) -> Summary {
        let BlockId { segment_id, block_index } = block.id;
        let error = match self.checker.is_live(block, kind) {
            true => self.checker.findings.find_read_error(block.id),
            false => Some(format!(
                "block is not live (segment_id={segment_id}, block_index={block_index}, key={key})"
            )),
        };
        let stored_bytes = u64::from(block.length_bytes) + u64::from(BLOCK_OVERHEAD_BYTES);
        Summary {
            retained_bytes: if self.checker.retained.contains_block(block, kind) { stored_bytes } else { 0 },
            errors: error.map(|error| (block.id, error)).into_iter().collect(),
        }
    }
}

pub fn report_discarded_metadata(
    SnapshotInfo { name, lacks_discarded_metadata, .. }: &SnapshotInfo,
    problems: &ProblemLog,
) {
    if *lacks_discarded_metadata {
        let detail = format!("metadata was discarded before the snapshot was merged (name={name})");
        problems.add_problem(ProblemKind::DamagedSnapshot, detail);
    }
}

fn report_snapshot(checker: &Checker, snapshot: &SnapshotInfo, summary: Option<&Summary>) {
    let (name, problems) = (&snapshot.name, &checker.problems);
    let errors = summary.map(|summary| &summary.errors);
    let first_error = errors.and_then(|errors| errors.values().next());
    if let (Some(errors), Some(error)) = (errors, first_error) {
        let detail = format!(
            "snapshot has unreadable blocks (name={name}, block_count={}); the first: {error}",
            errors.len()
        );
        problems.add_problem(ProblemKind::DamagedSnapshot, detail);
    } else if snapshot.lacks_discarded_metadata {
        report_discarded_metadata(snapshot, problems);
    } else if let Some(summary) = summary.filter(|summary| summary.retained_bytes != snapshot.retained_bytes)
    {
        let values =
            format!("name={name}, expected={}, actual={}", summary.retained_bytes, snapshot.retained_bytes);
        problems.add_problem(ProblemKind::RetainedBytes, format!("wrong retained_bytes ({values})"));
    }
    problems.add_snapshot(SnapshotReport {
        name: name.clone(),
        retained_bytes: summary.map(|summary| summary.retained_bytes),
        is_damaged: first_error.is_some() || snapshot.lacks_discarded_metadata,
        unreadable_blocks: errors.into_iter().flat_map(BTreeMap::keys).copied().collect(),
    });
}

/// Call it after the scan of the current trees.
pub async fn check_snapshots(checker: &Arc<Checker>) {
    let (mut summary, mut successor_root) = (Summary::default(), None);
    for snapshot in checker.roots.snapshots.iter().rev() {
        let SnapshotTree::Merged(root) = snapshot.tree else {
            report_snapshot(checker, snapshot, None);
            continue;
        };
        let create_walk = |other_root| DifferenceWalk {
            checker: checker.clone(),
            other_root,
            is_other_main_tree: successor_root.is_none(),
        };
        if let Some(successor_root) = successor_root {
            summary.subtract_summary(&create_walk(root).summarize_difference(successor_root).await);
        }
        let walk = create_walk(successor_root.unwrap_or(checker.roots.main_root));
        summary.add_summary(walk.summarize_difference(root).await);
        report_snapshot(checker, snapshot, Some(&summary));
        successor_root = Some(root);
    }
    // Other retained blocks may belong to a deleted, a damaged or a pending snapshot.
    let is_pending = |snapshot: &SnapshotInfo| snapshot.tree == SnapshotTree::Pending;
    if !checker.roots.is_reclaiming
        && !checker.problems.contains_kind(ProblemKind::DamagedSnapshot)
        && !checker.roots.snapshots.iter().any(is_pending)
    {
        checker.retained.check_retained_blocks(&checker.problems);
    }
}
