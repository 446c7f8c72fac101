//! Batch copy-on-write insertion.
//!
//! 1. Descend one level at a time, and divide the items among the children that they belong to.
//! 2. Merge each affected leaf with its items into one or more new leaves.
//! 3. Ascend, and rewrite each affected parent with the replacements of its children.
//!
//! Every written block is reachable from the new root, and no block of the old tree is modified.

use futures::future::try_join_all;
use logmerge_format::{BlockError, BlockWriter, Child, Item, Leaf, NodeRef, Parent};

use crate::leaf_encoder::{LeafEncoder, Replacement};
use crate::{NodeReader, ParentBuilder};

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
        leaf_size_bytes: options.leaf_size_bytes,
        parents: ParentBuilder::new(options.parent_size_bytes).with_cache(reader),
    };
    let top_nodes = match root {
        Some(node) => inserter.rewrite_tree(Insertion { node, items }).await?,
        None => inserter.write_leaves(items).await?,
    };
    Ok(inserter.parents.build_levels(inserter.writer, top_nodes).await?.expect("items is not empty"))
}

struct Inserter<'a> {
    reader: &'a NodeReader,
    writer: &'a mut dyn BlockWriter,
    leaf_size_bytes: usize,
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

        let mut encoder = LeafEncoder::new(reader, self.writer, self.leaf_size_bytes);
        for batch in insertions.chunks(MAX_CONCURRENT_READS) {
            let leaves = try_join_all(batch.iter().map(|insertion| reader.read_leaf(insertion.node))).await?;
            for (&Insertion { node, items }, leaf) in batch.iter().zip(leaves) {
                reader.evict_node(&node);
                encoder.insert_items(Some(node), leaf, items).await?;
            }
        }
        let mut replacements = encoder.finish().await?;

        for level in parent_levels.into_iter().rev() {
            let mut child_replacements = std::mem::take(&mut replacements).into_iter().peekable();
            for (old_node, parent) in level {
                reader.evict_node(&old_node);
                for child in &parent.children {
                    match child_replacements.next_if(|next| next.old_node == Some(child.node)) {
                        None => self.parents.push_child(self.writer, child.clone()).await?,
                        Some(replacement) => {
                            for new_child in replacement.new_nodes {
                                self.parents.push_child(self.writer, new_child).await?;
                            }
                        }
                    }
                }
                replacements.push(Replacement {
                    old_node: Some(old_node),
                    new_nodes: self.parents.take_output(self.writer).await?,
                });
            }
        }
        Ok(replacements.pop().expect("the root is replaced").new_nodes)
    }

    /// Returns the leaves of a new tree.
    async fn write_leaves(&mut self, items: &[Item]) -> Result<Vec<Child>, BlockError> {
        let mut encoder = LeafEncoder::new(self.reader, self.writer, self.leaf_size_bytes);
        encoder.insert_items(None, Leaf::default().into(), items).await?;
        Ok(encoder.finish().await?.pop().expect("items is not empty").new_nodes)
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
