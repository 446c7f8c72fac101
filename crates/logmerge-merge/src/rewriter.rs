//! Applies merged input items to the main tree leaves of one task.
//!
//! A leaf is read only if it has input, may straddle a bound of the task's range, or follows an underfull leaf. It
//! is rewritten only if it straddles a bound, is joined, or has a change that does not fit in its delta. The output
//! depends on the sequence of input items, not on how they are batched.
//!
//! A leaf of large values is read masked if its input is delete markers that probably fit in its delta. It is read again,
//! with its values, before any other use.
//!
//! Delete markers are dropped here (I3): a round's inputs are all unmerged commits up to its cut.
//!
//! Main tree items get sequence 0, which compresses to nothing. A cut is a prefix of the commit order, and that is
//! sequence order for each key (I2). So the highest version in the log trees of any view is either newer than the
//! main tree's, or, between splice and retirement, the same version. A directory time is the exception to I2, and
//! keeps its sequence.

use std::ops::Range;
use std::sync::Arc;

use logmerge_btree::{LeafBuilder, NodeReader};
use logmerge_format::{
    BlockError, BlockWriter, Child, ItemRef, KEY_PREFIX_BYTES, Key, KeyKind, KeyRange, Leaf, LeafEdit, Node,
    Parent, compare_keys,
};
use logmerge_rpc::messages::RewritePolicy;

use crate::{MAX_CONCURRENT_READS, MergeOptions};

/// A leaf with fewer stored bytes for each item is mostly keys, so masking would save little.
const MIN_MASKED_ITEM_BYTES: u64 = 128;

/// The old leaf to which input is being applied.
#[derive(Default)]
struct OpenLeaf {
    /// The stored leaf while `kept_child` is set, and afterwards the leaf with its delta applied.
    leaf: Arc<Leaf>,
    /// The values of `leaf` may be zeros. `start_rewrite` loads them before any item is copied.
    is_masked: bool,
    /// The items in the task's range that have been neither copied nor replaced.
    remaining_indexes: Range<usize>,
    /// The leaf's reference and its new delta, until the leaf must be rewritten.
    kept_child: Option<Child>,
}

impl OpenLeaf {
    /// Applies `item` to the delta, and returns `None` if that is not possible.
    fn edit_delta(&mut self, item: ItemRef<'_>, max_edit_count: usize, policy: RewritePolicy) -> Option<()> {
        let (leaf, child) = (&self.leaf, self.kept_child.as_mut()?);
        let index = leaf.find_index(item.key);
        match index
            .and_then(|index| child.delta.visit_item(leaf, index, |old_item| item.supersedes(old_item)))
        {
            None => return item.is_deleted().then_some(()),
            Some(false) => return Some(()),
            Some(true) if index == Some(0) && item.is_deleted() && !policy.can_remove_first_item() => {
                return None;
            }
            Some(true) => {}
        }
        let delta = child.delta.with_edit(index?, LeafEdit::from_item(item)?);
        let removed_bytes: usize =
            delta.iter_removed_indexes().map(|index| leaf.get_item(index).size_bytes()).sum();
        let is_small = delta.edits().len() <= max_edit_count
            && removed_bytes <= policy.get_max_removed_bytes(leaf.item_bytes());
        is_small.then(|| child.delta = delta)
    }

    async fn load_values(&mut self, reader: &NodeReader) -> Result<(), BlockError> {
        if let Some(child) = self.kept_child.as_ref().filter(|_| self.is_masked) {
            (self.leaf, self.is_masked) = (reader.read_leaf(child.node).await?, false);
        }
        Ok(())
    }

    /// Has no effect if the rewrite has started.
    async fn start_rewrite(&mut self, reader: &NodeReader, range: &KeyRange) -> Result<(), BlockError> {
        self.load_values(reader).await?;
        if let Some(child) = self.kept_child.take() {
            self.leaf = child.delta.apply_edits(self.leaf.clone());
            self.remaining_indexes = self.leaf.find_indexes(range);
        }
        Ok(())
    }
}

pub(crate) struct LeafRewriter<'a> {
    reader: &'a NodeReader,
    writer: &'a mut dyn BlockWriter,
    builder: LeafBuilder,
    parent: &'a Parent,
    range: &'a KeyRange,
    readahead_count: usize,
    max_edit_count: usize,
    policy: RewritePolicy,
    /// The children that overlap `range` and follow `open_leaf`.
    unvisited_indexes: Range<usize>,
    open_leaf: OpenLeaf,
}

impl<'a> LeafRewriter<'a> {
    pub(crate) fn new(
        reader: &'a NodeReader,
        writer: &'a mut dyn BlockWriter,
        parent: &'a Parent,
        range: &'a KeyRange,
        options: &MergeOptions,
        policy: RewritePolicy,
    ) -> Self {
        let leaf_size_bytes = options.main_tree.leaf_size_bytes.max(1);
        Self {
            reader,
            writer,
            builder: LeafBuilder::new(leaf_size_bytes),
            parent,
            range,
            readahead_count: (options.window_size_bytes / 16 / leaf_size_bytes)
                .clamp(1, MAX_CONCURRENT_READS),
            max_edit_count: options.leaf_delta_edits,
            policy,
            unvisited_indexes: parent.find_overlapping_children(range),
            open_leaf: OpenLeaf::default(),
        }
    }

    /// Applies `batch`, whose keys are in the task's range and above those of earlier batches.
    pub(crate) async fn apply_batch(&mut self, batch: &Leaf) -> Result<(), BlockError> {
        let (reader, parent) = (self.reader, self.parent);
        let mut partitions = self.partition_batch(batch);
        if partitions.first().is_some_and(|(child_index, _)| !self.unvisited_indexes.contains(child_index)) {
            self.apply_items(batch, partitions.remove(0).1).await?;
        }
        for chunk in partitions.chunks(self.readahead_count) {
            let mask_flags = Vec::from_iter(chunk.iter().map(|(child_index, item_indexes)| {
                self.should_mask_leaf(&parent.children[*child_index], batch, item_indexes.clone())
            }));
            let [full_references, masked_references] = [false, true].map(|is_masked| {
                let selected = chunk.iter().zip(&mask_flags).filter(|(_, flag)| **flag == is_masked);
                Vec::from_iter(selected.map(|((child_index, _), _)| parent.children[*child_index].node))
            });
            let (full_nodes, masked_nodes) = futures::try_join!(
                reader.read_nodes(&full_references),
                reader.read_masked_leaves(&masked_references)
            )?;
            let mut nodes = [full_nodes, masked_nodes].map(Vec::into_iter);
            for ((child_index, item_indexes), is_masked) in chunk.iter().zip(mask_flags) {
                let Some(Node::Leaf(leaf)) = nodes[usize::from(is_masked)].next() else {
                    unreachable!("a last-level parent's children are leaves")
                };
                self.advance_to_child(*child_index).await?;
                self.open_next_leaf(leaf, is_masked).await?;
                self.apply_items(batch, item_indexes.clone()).await?;
            }
        }
        Ok(())
    }

    /// Returns the leaves of the task's range.
    pub(crate) async fn finish(mut self) -> Result<Vec<Child>, BlockError> {
        self.advance_to_child(self.unvisited_indexes.end).await?;
        self.builder.finish(self.writer).await
    }

    /// Predicts that the items at `item_indexes` fit in the delta of `child`, assuming that its items have equal sizes.
    fn should_mask_leaf(&self, child: &Child, batch: &Leaf, mut item_indexes: Range<usize>) -> bool {
        let Child { node, delta, first_key } = child;
        let removed_count = (delta.iter_removed_indexes().count() + item_indexes.len()) as u64;
        node.stored_bytes >= node.item_count * MIN_MASKED_ITEM_BYTES
            && delta.edits().len() + item_indexes.len() <= self.max_edit_count
            && removed_count * node.item_bytes
                <= node.item_count * self.policy.get_max_removed_bytes(node.item_bytes as usize) as u64
            && (self.policy.can_remove_first_item() || batch.find_index(first_key.as_bytes()).is_none())
            && item_indexes.all(|index| batch.get_item(index).is_deleted())
    }

    /// Divides `batch` into ranges of item indexes by the index of the child that they belong in.
    fn partition_batch(&self, batch: &Leaf) -> Vec<(usize, Range<usize>)> {
        let mut partitions = Vec::new();
        let mut start = 0;
        while start < batch.len() {
            let child_index = self.parent.find_child_index(&Key::from_bytes(batch.get_item(start).key));
            let next_child = self.parent.children.get(child_index + 1);
            let end =
                next_child.map_or(batch.len(), |child| batch.find_lower_bound(child.first_key.as_bytes()));
            partitions.push((child_index, start..end));
            start = end;
        }
        partitions
    }

    async fn apply_items(&mut self, batch: &Leaf, mut item_indexes: Range<usize>) -> Result<(), BlockError> {
        // Values break ties between sequences, except against a delete marker.
        if self.open_leaf.is_masked && item_indexes.clone().any(|index| !batch.get_item(index).is_deleted()) {
            self.open_leaf.load_values(self.reader).await?;
        }
        let needs_rewrite = |&index: &usize| {
            self.open_leaf.edit_delta(batch.get_item(index), self.max_edit_count, self.policy).is_none()
        };
        let Some(first_index) = item_indexes.clone().find(needs_rewrite) else { return Ok(()) };
        item_indexes.start = first_index;
        self.open_leaf.start_rewrite(self.reader, self.range).await?;
        let leaf = self.open_leaf.leaf.clone();
        let Range { start: mut index, end } = self.open_leaf.remaining_indexes;
        for item_index in item_indexes {
            let item = batch.get_item(item_index);
            while index < end && compare_keys(leaf.get_item(index).key, item.key).is_lt() {
                index += 1;
            }
            let old_item =
                (index < end).then(|| leaf.get_item(index)).filter(|old_item| old_item.key == item.key);
            if !old_item.map_or(!item.is_deleted(), |old_item| item.supersedes(old_item)) {
                continue;
            }
            self.copy_old_items(index).await?;
            index += usize::from(old_item.is_some());
            self.open_leaf.remaining_indexes.start = index;
            if !item.is_deleted() {
                let keeps_sequence =
                    item.key.get(KEY_PREFIX_BYTES - 1) == Some(&(KeyKind::DirectoryTime as u8));
                let sequence = if keeps_sequence { item.sequence } else { 0 };
                self.builder.push_item(self.writer, ItemRef { sequence, ..item }).await?;
            }
        }
        Ok(())
    }

    /// Outputs the open leaf and the children before `end_index`, which have no input.
    async fn advance_to_child(&mut self, end_index: usize) -> Result<(), BlockError> {
        self.close_leaf().await?;
        let maximum_key = Key::maximum();
        for index in self.unvisited_indexes.start..end_index {
            let child = &self.parent.children[index];
            let upper_bound =
                self.parent.children.get(index + 1).map_or(&maximum_key, |next| &next.first_key);
            if self.builder.is_underfull()
                || child.first_key < self.range.start
                || self.range.end < *upper_bound
            {
                let leaf = self.reader.read_leaf(child.node).await?;
                self.open_next_leaf(leaf, false).await?;
                self.close_leaf().await?;
            } else {
                self.unvisited_indexes.start += 1;
                self.builder.push_reference(self.writer, child.clone()).await?;
            }
        }
        Ok(())
    }

    async fn open_next_leaf(&mut self, leaf: Arc<Leaf>, is_masked: bool) -> Result<(), BlockError> {
        let child = &self.parent.children[self.unvisited_indexes.start];
        self.unvisited_indexes.start += 1;
        let straddles_bound = leaf.find_indexes(self.range).len() < leaf.len();
        self.open_leaf =
            OpenLeaf { leaf, is_masked, remaining_indexes: 0..0, kept_child: Some(child.clone()) };
        if straddles_bound {
            self.open_leaf.start_rewrite(self.reader, self.range).await?;
        }
        Ok(())
    }

    async fn close_leaf(&mut self) -> Result<(), BlockError> {
        if self.builder.is_underfull() {
            self.open_leaf.start_rewrite(self.reader, self.range).await?;
        }
        match self.open_leaf.kept_child.take() {
            Some(child) => self.builder.push_reference(self.writer, child).await,
            None => self.copy_old_items(self.open_leaf.remaining_indexes.end).await,
        }
    }

    async fn copy_old_items(&mut self, end_index: usize) -> Result<(), BlockError> {
        for index in self.open_leaf.remaining_indexes.start..end_index {
            self.builder.push_item(self.writer, self.open_leaf.leaf.get_item(index)).await?;
        }
        self.open_leaf.remaining_indexes.start = end_index;
        Ok(())
    }
}
