//! Batch copy-on-write insertion.
//!
//! 1. Descend one level at a time, and divide the items among the children that they belong to.
//! 2. Merge each affected leaf with its items into one or more new leaves.
//! 3. Ascend, and rewrite each affected parent with the replacements of its children.
//!
//! Every written block is reachable from the new root, and no block of the old tree is modified.

use futures::future::try_join_all;
use logmerge_format::{BlockError, BlockWriter, Child, Item, Leaf, NodeRef, Parent};

use crate::{LeafBuilder, NodeReader, ParentBuilder};

const MAX_CONCURRENT_READS: usize = 64;

/// Limits on the uncompressed size of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TreeOptions {
    pub leaf_size_bytes: usize,
    pub parent_size_bytes: usize,
}

/// A subtree and the items to insert into it.
struct Insertion<'a> {
    node: NodeRef,
    items: &'a [Item],
}

/// The nodes that replace `old_node` in its parent.
struct Replacement {
    old_node: NodeRef,
    new_nodes: Vec<Child>,
}

/// Inserts `items` (not empty, strictly ascending) and returns the new root. An item replaces a stored version
/// only if it supersedes it, and delete markers are kept.
///
/// In the reader's cache the new nodes replace the old ones, so the next insertion need not read them.
pub async fn insert_items(
    reader: &NodeReader,
    writer: &mut dyn BlockWriter,
    root: Option<NodeRef>,
    items: &[Item],
    options: TreeOptions,
) -> Result<NodeRef, BlockError> {
    assert!(
        !items.is_empty() && items.is_sorted_by(|left, right| left.key < right.key),
        "items must be non-empty and strictly ascending (item_count={})",
        items.len()
    );
    let mut inserter = Inserter {
        reader,
        writer,
        leaves: LeafBuilder::new(options.leaf_size_bytes).with_cache(reader),
        parents: ParentBuilder::new(options.parent_size_bytes).with_cache(reader),
    };
    let top_nodes = match root {
        Some(node) => inserter.rewrite_tree(Insertion { node, items }).await?,
        None => inserter.rewrite_leaf(&Leaf::default(), items).await?,
    };
    Ok(inserter.parents.build_levels(inserter.writer, top_nodes).await?.expect("items is not empty"))
}

struct Inserter<'a> {
    reader: &'a NodeReader,
    writer: &'a mut dyn BlockWriter,
    leaves: LeafBuilder,
    parents: ParentBuilder,
}

impl Inserter<'_> {
    /// Returns the nodes that replace the root.
    async fn rewrite_tree(&mut self, root: Insertion<'_>) -> Result<Vec<Child>, BlockError> {
        let (reader, root_node) = (self.reader, root.node);
        let mut insertions = vec![root];
        let mut parent_levels = Vec::new();
        for _ in 0..root_node.level {
            let mut level = Vec::with_capacity(insertions.len());
            for batch in std::mem::take(&mut insertions).chunks(MAX_CONCURRENT_READS) {
                let parents =
                    try_join_all(batch.iter().map(|insertion| reader.read_parent(insertion.node))).await?;
                for (insertion, parent) in batch.iter().zip(parents) {
                    divide_items(&parent, insertion.items, &mut insertions);
                    level.push((insertion.node, parent));
                }
            }
            parent_levels.push(level);
        }

        let mut replacements = Vec::with_capacity(insertions.len());
        for batch in insertions.chunks(MAX_CONCURRENT_READS) {
            let leaves = try_join_all(batch.iter().map(|insertion| reader.read_leaf(insertion.node))).await?;
            for (&Insertion { node, items }, leaf) in batch.iter().zip(leaves) {
                reader.evict_node(&node);
                replacements
                    .push(Replacement { old_node: node, new_nodes: self.rewrite_leaf(&leaf, items).await? });
            }
        }

        for level in parent_levels.into_iter().rev() {
            let mut child_replacements = std::mem::take(&mut replacements).into_iter().peekable();
            for (old_node, parent) in level {
                reader.evict_node(&old_node);
                for child in &parent.children {
                    match child_replacements.next_if(|next| next.old_node.block.id == child.node.block.id) {
                        None => self.parents.push_child(self.writer, child.clone()).await?,
                        Some(replacement) => {
                            for new_child in replacement.new_nodes {
                                self.parents.push_child(self.writer, new_child).await?;
                            }
                        }
                    }
                }
                replacements
                    .push(Replacement { old_node, new_nodes: self.parents.take_output(self.writer).await? });
            }
        }
        Ok(replacements.pop().expect("the root is replaced").new_nodes)
    }

    async fn rewrite_leaf(&mut self, leaf: &Leaf, items: &[Item]) -> Result<Vec<Child>, BlockError> {
        let mut stored_items = leaf.iter().peekable();
        for item in items {
            let item = item.as_item_ref();
            while let Some(stored) = stored_items.next_if(|stored| stored.key < item.key) {
                self.leaves.push_item(self.writer, stored).await?;
            }
            let newest = match stored_items.next_if(|stored| stored.key == item.key) {
                Some(stored) if !item.supersedes(stored) => stored,
                _ => item,
            };
            self.leaves.push_item(self.writer, newest).await?;
        }
        for stored in stored_items {
            self.leaves.push_item(self.writer, stored).await?;
        }
        self.leaves.take_output(self.writer).await
    }
}

/// Appends one insertion to `output` for each child of `parent` that receives some of `items`.
fn divide_items<'a>(parent: &Parent, mut items: &'a [Item], output: &mut Vec<Insertion<'a>>) {
    while let Some(first) = items.first() {
        let child_index = parent.find_child_index(&first.key);
        let item_count = match parent.children.get(child_index + 1) {
            Some(next) => items.partition_point(|item| item.key < next.first_key),
            None => items.len(),
        };
        output.push(Insertion { node: parent.children[child_index].node, items: &items[..item_count] });
        items = &items[item_count..];
    }
}
