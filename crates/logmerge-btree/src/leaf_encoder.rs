//! Merges items into leaves and encodes the result. A large insertion does so in several tasks, since one core would limit
//! the rate of a client with many threads.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use logmerge_format::{BlockError, BlockWriter, Child, Item, Leaf, Node, NodeLifetime, NodeRef};
use tokio_util::task::AbortOnDropHandle;

use crate::{LeafBuilder, NodeReader};

/// The input of one task, which takes about a millisecond. Less than this is encoded without a task.
const TASK_BYTES: usize = 256 << 10;
const MAX_TASK_COUNT: usize = 12;

/// The nodes that replace `old_node` in its parent.
pub(crate) struct Replacement {
    /// `None` for the leaf of an empty tree.
    pub old_node: Option<NodeRef>,
    pub new_nodes: Vec<Child>,
}

/// New items, and the stored items of the same key range of one leaf.
struct LeafPart {
    old_node: Option<NodeRef>,
    leaf: Arc<Leaf>,
    stored_indexes: Range<usize>,
    items: Vec<Item>,
}

/// A new leaf, with the node that it replaces and its encoding.
type EncodedLeaf = (Option<NodeRef>, Node, Bytes);

fn encode_parts(parts: Vec<LeafPart>, leaf_size_bytes: usize) -> Vec<EncodedLeaf> {
    let (mut builder, mut encoded) = (LeafBuilder::new(leaf_size_bytes), Vec::new());
    for LeafPart { old_node, leaf, stored_indexes, items } in parts {
        let mut stored_items = stored_indexes.map(|index| leaf.get_item(index)).peekable();
        let mut new_items = items.iter().map(Item::as_item_ref).peekable();
        let merged_items = std::iter::from_fn(|| {
            let next_key = new_items.peek().map(|item| item.key);
            stored_items.next_if(|stored| next_key.is_none_or(|key| stored.key < key)).or_else(|| {
                let item = new_items.next()?;
                let stored = stored_items.next_if(|stored| stored.key == item.key);
                Some(stored.filter(|stored| !item.supersedes(*stored)).unwrap_or(item))
            })
        });
        builder.pack_items(merged_items, |node| {
            let bytes = node.encode_for_lifetime(NodeLifetime::UntilNextMerge);
            encoded.push((old_node, node, bytes));
        });
    }
    encoded
}

pub(crate) struct LeafEncoder<'a> {
    reader: &'a NodeReader,
    writer: &'a mut dyn BlockWriter,
    leaf_size_bytes: usize,
    parts: Vec<LeafPart>,
    part_bytes: usize,
    /// In key order, and before `parts`.
    tasks: VecDeque<AbortOnDropHandle<Vec<EncodedLeaf>>>,
    replacements: Vec<Replacement>,
}

impl<'a> LeafEncoder<'a> {
    /// The cache of `reader` receives the new leaves.
    pub fn new(reader: &'a NodeReader, writer: &'a mut dyn BlockWriter, leaf_size_bytes: usize) -> Self {
        let (parts, part_bytes, tasks, replacements) = Default::default();
        Self { reader, writer, leaf_size_bytes, parts, part_bytes, tasks, replacements }
    }

    /// Replaces `old_node`, which is `leaf`. Call it in key order.
    pub async fn insert_items(
        &mut self,
        old_node: Option<NodeRef>,
        leaf: Arc<Leaf>,
        items: &[Item],
    ) -> Result<(), BlockError> {
        let mut remaining_bytes: usize = items.iter().map(Item::size_bytes).sum();
        let (mut start_index, mut stored_start, mut start_bytes) = (0, 0, remaining_bytes);
        self.part_bytes += leaf.item_bytes();
        for (item, end_index) in items.iter().zip(1..) {
            remaining_bytes -= item.size_bytes();
            // Each part ends a leaf, so a small one would leave an underfull leaf.
            if remaining_bytes > 0 && (start_bytes - remaining_bytes).min(remaining_bytes) < TASK_BYTES {
                continue;
            }
            let stored_end =
                items.get(end_index).map_or(leaf.len(), |next| leaf.find_lower_bound(next.key.as_bytes()));
            let (stored_indexes, items) = (stored_start..stored_end, items[start_index..end_index].to_vec());
            self.parts.push(LeafPart { old_node, leaf: leaf.clone(), stored_indexes, items });
            self.part_bytes += start_bytes - remaining_bytes;
            (start_index, stored_start, start_bytes) = (end_index, stored_end, remaining_bytes);
            if self.part_bytes >= TASK_BYTES {
                let (parts, leaf_size_bytes) = (std::mem::take(&mut self.parts), self.leaf_size_bytes);
                self.part_bytes = 0;
                self.tasks.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                    encode_parts(parts, leaf_size_bytes)
                })));
                self.finish_tasks(MAX_TASK_COUNT).await?;
            }
        }
        Ok(())
    }

    /// Returns the replacements in key order.
    pub async fn finish(mut self) -> Result<Vec<Replacement>, BlockError> {
        self.finish_tasks(0).await?;
        let leaves = encode_parts(std::mem::take(&mut self.parts), self.leaf_size_bytes);
        self.write_leaves(leaves).await?;
        Ok(self.replacements)
    }

    async fn finish_tasks(&mut self, max_remaining_count: usize) -> Result<(), BlockError> {
        while self.tasks.len() > max_remaining_count
            && let Some(task) = self.tasks.pop_front()
        {
            let leaves = task.await.map_err(|error| match error.try_into_panic() {
                Ok(payload) => std::panic::resume_unwind(payload),
                Err(error) => BlockError::Unavailable(format!("encode leaves failed: {error}")),
            })?;
            self.write_leaves(leaves).await?;
        }
        Ok(())
    }

    async fn write_leaves(&mut self, leaves: Vec<EncodedLeaf>) -> Result<(), BlockError> {
        for (old_node, node, bytes) in leaves {
            let reference = node.to_node_ref(self.writer.write_block(bytes).await?);
            let child = Child::new(node.get_first_key(), reference);
            match self.replacements.last_mut() {
                Some(last) if last.old_node == old_node => last.new_nodes.push(child),
                _ => self.replacements.push(Replacement { old_node, new_nodes: vec![child] }),
            }
            self.reader.cache_node(reference, node);
        }
        Ok(())
    }
}
