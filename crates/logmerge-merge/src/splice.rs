//! Builds a new main tree in which the leaves of some last-level parents are replaced.
//!
//! The tree is held as a **frontier**: a list of subtrees of mixed levels, in key order, that together hold all
//! items. A **run** is a maximal sequence of its entries of one level.
//!
//! 1. Starting from the root, expand each node on a path to a replaced parent into its children.
//! 2. Put the new leaves in place of those parents.
//! 3. For each level from the leaves up, expand a neighbor of each underfull run, then pack the runs into parents.
//!    Stop when one entry is left. That grows and shrinks the root, and joins nodes with different parents.
//!
//! Every expanded node is freed, and every other old node above the leaves is still referenced, so the frees are
//! exact. A **pinned** parent has tasks outstanding and is never expanded. An underfull run between pinned parents
//! becomes an underfull parent, which the splice of either neighbor finds and joins.

use std::ops::Range;

use logmerge_btree::{LeafBuilder, NodeReader, ParentBuilder, TreeOptions};
use logmerge_format::{
    BlockError, BlockId, BlockRef, BlockWriter, Child, Key, MAX_KEY_BYTES, MAX_LEAF_DELTA_BYTES, NodeRef,
};
use logmerge_rpc::messages::LostNode;
use logmerge_runtime::HashSet;

use crate::task::read_leaf_list;
use crate::{MAX_CONCURRENT_READS, join_reads};

/// A block is at most this much longer than the `size_bytes` of its entries.
const MAX_BLOCK_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Debug)]
pub struct Replacement {
    /// As in [`ParentPlan`](crate::ParentPlan).
    pub parent: Option<NodeRef>,
    /// Any key that belongs under `parent`.
    pub key: Key,
    pub leaves: Vec<Child>,
}

#[derive(Clone, Debug)]
pub struct SpliceResult {
    pub root: Option<NodeRef>,
    /// The blocks of the old tree, and the replacement leaves, that the new tree does not reference.
    pub freed_blocks: Vec<BlockRef>,
}

/// Applies `replacements`, which are in key order. `is_pinned` tells whether a last-level parent has unspliced
/// tasks, those of `replacements` included.
pub async fn splice_parents(
    reader: &NodeReader,
    writer: &mut dyn BlockWriter,
    root: Option<NodeRef>,
    replacements: Vec<Replacement>,
    is_pinned: &(dyn Fn(BlockId) -> bool + Sync),
    options: TreeOptions,
) -> Result<SpliceResult, BlockError> {
    let mut frontier = Frontier::new(reader, root, is_pinned, options);
    let keys: Vec<_> = replacements.iter().map(|replacement| replacement.key.clone()).collect();
    frontier.expand_paths(&keys, 1).await?;
    let underfull_keys = frontier.find_underfull_neighbors(&keys).await?;
    frontier.replace_parents(replacements).await?;
    frontier.expand_paths(&underfull_keys, 0).await?;
    frontier.build_tree(writer).await
}

/// Removes the subtrees of `lost_nodes` without reading them. Their descendants are unknown, and so are not freed.
pub async fn remove_subtrees(
    reader: &NodeReader,
    writer: &mut dyn BlockWriter,
    root: Option<NodeRef>,
    mut lost_nodes: Vec<LostNode>,
    options: TreeOptions,
) -> Result<SpliceResult, BlockError> {
    let mut frontier = Frontier::new(reader, root, &|_| false, options);
    // A lost node may be the ancestor of another.
    lost_nodes.sort_by_key(|lost| std::cmp::Reverse(lost.node.level));
    for LostNode { node, first_key } in lost_nodes {
        frontier.expand_paths(std::slice::from_ref(&first_key), node.level).await?;
        let index = frontier.find_entry_index(&first_key);
        if frontier.entries.get(index).is_some_and(|entry| entry.node == node) {
            frontier.entries.remove(index);
            frontier.freed_blocks.push(node.block);
        }
    }
    frontier.build_tree(writer).await
}

struct Frontier<'a> {
    reader: &'a NodeReader,
    is_pinned: &'a (dyn Fn(BlockId) -> bool + Sync),
    options: TreeOptions,
    entries: Vec<Child>,
    /// Parents whose replacement has the same leaves. They stay in the frontier, and are no longer pinned.
    unchanged_parents: HashSet<BlockId>,
    freed_blocks: Vec<BlockRef>,
}

impl<'a> Frontier<'a> {
    fn new(
        reader: &'a NodeReader,
        root: Option<NodeRef>,
        is_pinned: &'a (dyn Fn(BlockId) -> bool + Sync),
        options: TreeOptions,
    ) -> Self {
        let entries = root.map(|node| Child::new(Key::minimum(), node)).into_iter().collect();
        Self {
            reader,
            is_pinned,
            options,
            entries,
            unchanged_parents: HashSet::default(),
            freed_blocks: Vec::new(),
        }
    }

    /// Step 3.
    async fn build_tree(mut self, writer: &mut dyn BlockWriter) -> Result<SpliceResult, BlockError> {
        self.extend_underfull_runs(0).await?;
        self.join_leaves(writer).await?;
        let mut level = 0;
        while self.entries.len() > 1 {
            self.pack_runs(writer, level).await?;
            level += 1;
            self.extend_underfull_runs(level).await?;
        }
        Ok(SpliceResult {
            root: self.entries.first().map(|entry| entry.node),
            freed_blocks: self.freed_blocks,
        })
    }

    fn is_pinned(&self, node: NodeRef) -> bool {
        (self.is_pinned)(node.block.id) && !self.unchanged_parents.contains(&node.block.id)
    }

    fn find_entry_index(&self, key: &Key) -> usize {
        self.entries.partition_point(|entry| entry.first_key <= *key).saturating_sub(1)
    }

    /// Replaces ascending, disjoint ranges of entries.
    fn replace_entries(&mut self, edits: Vec<(Range<usize>, Vec<Child>)>) {
        if edits.is_empty() {
            return;
        }
        let capacity = self.entries.len() + edits.iter().map(|(_, entries)| entries.len()).sum::<usize>();
        let mut old_entries = std::mem::replace(&mut self.entries, Vec::with_capacity(capacity)).into_iter();
        let mut next_index = 0;
        for (indexes, new_entries) in edits {
            self.entries.extend(old_entries.by_ref().take(indexes.start - next_index));
            old_entries.by_ref().take(indexes.len()).for_each(drop);
            self.entries.extend(new_entries);
            next_index = indexes.end;
        }
        self.entries.extend(old_entries);
    }

    /// Replaces the entries at `indexes` by their children. Returns whether there were any.
    async fn expand_entries(&mut self, mut indexes: Vec<usize>) -> Result<bool, BlockError> {
        indexes.sort_unstable();
        indexes.dedup();
        let reads = indexes.iter().map(|&index| self.reader.read_parent(self.entries[index].node));
        let parents = join_reads(reads.collect()).await?;
        self.freed_blocks.extend(indexes.iter().map(|&index| self.entries[index].node.block));
        let edits =
            indexes.iter().zip(parents).map(|(&index, parent)| (index..index + 1, parent.children.clone()));
        self.replace_entries(edits.collect());
        Ok(!indexes.is_empty())
    }

    /// Expands entries until the one that holds each key is at or below `level`.
    async fn expand_paths(&mut self, keys: &[Key], level: u8) -> Result<(), BlockError> {
        loop {
            let indexes = keys.iter().map(|key| self.find_entry_index(key));
            let is_above_level =
                |&index: &usize| self.entries.get(index).is_some_and(|entry| entry.node.level > level);
            let indexes = indexes.filter(is_above_level).collect();
            if !self.expand_entries(indexes).await? {
                return Ok(());
            }
        }
    }

    async fn replace_parents(&mut self, replacements: Vec<Replacement>) -> Result<(), BlockError> {
        let reads = replacements.iter().map(|replacement| read_leaf_list(self.reader, replacement.parent));
        let old_parents = join_reads(reads.collect()).await?;
        let mut edits = Vec::new();
        for (Replacement { parent, key, leaves }, old_parent) in replacements.into_iter().zip(old_parents) {
            let index = self.find_entry_index(&key);
            let actual_parent = self.entries.get(index).map(|entry| entry.node);
            assert_eq!(actual_parent, parent, "a pinned parent left the main tree (key={key})");
            if leaves == old_parent.children {
                self.unchanged_parents.extend(parent.map(|node| node.block.id));
                continue;
            }
            let kept_ids: HashSet<_> = leaves.iter().map(|leaf| leaf.node.block.id).collect();
            let old_blocks = old_parent.children.iter().map(|leaf| leaf.node.block);
            self.freed_blocks.extend(old_blocks.filter(|block| !kept_ids.contains(&block.id)));
            self.freed_blocks.extend(parent.filter(|node| node.level > 0).map(|node| node.block));
            edits.push((index..index + usize::from(parent.is_some()), leaves));
        }
        self.replace_entries(edits);
        Ok(())
    }

    fn is_parent_underfull<'c>(&self, children: impl ExactSizeIterator<Item = &'c Child>) -> bool {
        children.len() < 2
            || children.map(Child::size_bytes).sum::<usize>() < self.options.parent_size_bytes / 4
    }

    /// Returns the first keys of the underfull, unpinned last-level parents next to the entries that hold `keys`.
    async fn find_underfull_neighbors(&self, keys: &[Key]) -> Result<Vec<Key>, BlockError> {
        let mut searches = Vec::new();
        for index in keys.iter().map(|key| self.find_entry_index(key)) {
            let (previous, next) = (self.entries[..index].last(), self.entries.get(index + 1));
            searches.extend(previous.map(|entry| self.find_underfull_edge_parent(entry, <[Child]>::last)));
            searches.extend(next.map(|entry| self.find_underfull_edge_parent(entry, <[Child]>::first)));
        }
        Ok(join_reads(searches).await?.into_iter().flatten().collect())
    }

    async fn find_underfull_edge_parent(
        &self,
        entry: &Child,
        select_child: fn(&[Child]) -> Option<&Child>,
    ) -> Result<Option<Key>, BlockError> {
        let mut node = entry.node;
        while node.level > 1 {
            node = select_child(&self.reader.read_parent(node).await?.children)
                .expect("a parent has children")
                .node;
        }
        let max_underfull_bytes = (self.options.parent_size_bytes / 4)
            .max(size_of::<Child>() + MAX_KEY_BYTES + MAX_LEAF_DELTA_BYTES);
        let is_long = node.block.length_bytes as usize > max_underfull_bytes + MAX_BLOCK_OVERHEAD_BYTES;
        if is_long || self.is_pinned(node) {
            return Ok(None);
        }
        let parent = self.reader.read_parent(node).await?;
        Ok(self.is_parent_underfull(parent.children.iter()).then(|| parent.children[0].first_key.clone()))
    }

    /// The index ranges of the runs of `level`.
    fn find_runs(&self, level: u8) -> Vec<Range<usize>> {
        let mut end = 0;
        let runs =
            self.entries.chunk_by(|left, right| left.node.level == right.node.level).filter_map(|run| {
                end += run.len();
                (run[0].node.level == level).then_some(end - run.len()..end)
            });
        runs.collect()
    }

    /// Divides `run` into the index ranges that become one entry each: an underfull leaf is joined with its
    /// neighbors while they fit in one leaf. Such leaves occur at the bounds of tasks.
    fn find_joins(&self, run: Range<usize>) -> Vec<Range<usize>> {
        let limit_bytes = self.options.leaf_size_bytes as u64;
        let mut joins: Vec<Range<usize>> = Vec::new();
        let mut joined_bytes = 0;
        for index in run {
            let NodeRef { level, item_bytes, .. } = self.entries[index].node;
            let is_joined = level == 0
                && item_bytes.min(joined_bytes) < limit_bytes / 4
                && joined_bytes + item_bytes <= limit_bytes;
            if let Some(join) = joins.last_mut().filter(|_| is_joined) {
                join.end += 1;
                joined_bytes += item_bytes;
            } else {
                joins.push(index..index + 1);
                joined_bytes = item_bytes;
            }
        }
        joins
    }

    /// Expands neighbors until each run of `level`, the lowest level, is not underfull or has none to expand.
    async fn extend_underfull_runs(&mut self, level: u8) -> Result<(), BlockError> {
        loop {
            let mut neighbor_indexes = Vec::new();
            for run in self.find_runs(level) {
                let joins = self.find_joins(run.clone());
                if self.is_parent_underfull(joins.iter().map(|join| &self.entries[join.start])) {
                    let mut candidates = run.start.checked_sub(1).into_iter().chain([run.end]);
                    neighbor_indexes.extend(candidates.find(|&index| {
                        self.entries.get(index).is_some_and(|entry| !self.is_pinned(entry.node))
                    }));
                }
            }
            if !self.expand_entries(neighbor_indexes).await? {
                return Ok(());
            }
        }
    }

    async fn join_leaves(&mut self, writer: &mut dyn BlockWriter) -> Result<(), BlockError> {
        let joins = self.find_runs(0).into_iter().flat_map(|run| self.find_joins(run));
        // A root has no parent to hold its delta.
        let rewrites_root = matches!(&self.entries[..], [root] if !root.delta.is_empty());
        let joins: Vec<_> = joins.filter(|join| join.len() > 1 || rewrites_root).collect();
        let mut edits = Vec::new();
        for chunk in joins.chunks(MAX_CONCURRENT_READS) {
            let children: Vec<_> =
                chunk.iter().cloned().flatten().map(|index| &self.entries[index]).collect();
            self.freed_blocks.extend(children.iter().map(|child| child.node.block));
            let reads = children.into_iter().map(|child| self.reader.read_edited_leaf(child));
            let mut leaves = join_reads(reads.collect()).await?.into_iter();
            for join in chunk {
                let mut builder = LeafBuilder::new(self.options.leaf_size_bytes);
                for leaf in leaves.by_ref().take(join.len()) {
                    for index in 0..leaf.len() {
                        builder.push_item(writer, leaf.get_item(index)).await?;
                    }
                }
                edits.push((join.clone(), builder.finish(writer).await?));
            }
        }
        self.replace_entries(edits);
        Ok(())
    }

    async fn pack_runs(&mut self, writer: &mut dyn BlockWriter, level: u8) -> Result<(), BlockError> {
        let mut edits = Vec::new();
        for run in self.find_runs(level) {
            let mut builder = ParentBuilder::new(self.options.parent_size_bytes).with_cache(self.reader);
            for index in run.clone() {
                builder.push_child(writer, self.entries[index].clone()).await?;
                // The leader's threads also serve commits.
                tokio::task::consume_budget().await;
            }
            edits.push((run, builder.finish(writer).await?));
        }
        self.replace_entries(edits);
        Ok(())
    }
}
