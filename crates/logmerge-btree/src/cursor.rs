//! Range scans.
//!
//! A cursor holds one parent per level and one batch of sibling leaves, which it reads concurrently. No read is in
//! flight between calls, so an idle cursor blocks no other reader. A call that fails or is cancelled skips no item
//! and may be repeated.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use logmerge_format::{BlockError, Child, Item, Key, KeyRange, Leaf, NodeRef, Parent};

use crate::NodeReader;

/// Removes the items below `key` from `leaves`, which have the non-empty index ranges of their unread items.
pub(crate) fn skip_items(leaves: &mut VecDeque<(Arc<Leaf>, Range<usize>)>, key: &Key) {
    while let Some((leaf, indexes)) = leaves.front_mut() {
        indexes.start = indexes.start.max(leaf.find_lower_bound(key.as_bytes()));
        if indexes.start < indexes.end {
            return;
        }
        leaves.pop_front();
    }
}

/// Reads the items of a key range in order, delete markers included.
pub struct Cursor {
    reader: NodeReader,
    range: KeyRange,
    readahead_bytes: u64,
    initial_readahead_bytes: u64,
    max_readahead_bytes: u64,
    /// The path from a synthetic parent of the root, with the indexes of each parent's unvisited children.
    parents: Vec<(Arc<Parent>, Range<usize>)>,
    /// Leaves with the non-empty index range of their unread items.
    leaves: VecDeque<(Arc<Leaf>, Range<usize>)>,
}

impl Cursor {
    /// Reads ahead by at most `readahead_bytes` of item bytes, beyond the current leaf.
    pub fn new(reader: &NodeReader, root: Option<NodeRef>, range: KeyRange, readahead_bytes: usize) -> Self {
        let wrap_root = |node| (Arc::new(Parent { children: vec![Child::new(Key::minimum(), node)] }), 0..1);
        Self {
            reader: reader.clone(),
            parents: root.filter(|_| !range.is_empty()).map(wrap_root).into_iter().collect(),
            range,
            readahead_bytes: readahead_bytes as u64,
            initial_readahead_bytes: readahead_bytes as u64,
            max_readahead_bytes: readahead_bytes as u64,
            leaves: VecDeque::new(),
        }
    }

    /// Lets the readahead grow by the bytes already read, up to `max_readahead_bytes`.
    pub fn with_growing_readahead(self, max_readahead_bytes: usize) -> Self {
        Self { max_readahead_bytes: self.readahead_bytes.max(max_readahead_bytes as u64), ..self }
    }

    /// Skips the items below `key`, and reads no node for them. Skipping an unread node resets the readahead.
    pub fn seek(&mut self, key: &Key) {
        if *key <= self.range.start {
            return;
        }
        self.range.start = key.clone();
        skip_items(&mut self.leaves, key);
        for (depth, (parent, unvisited)) in self.parents.iter_mut().enumerate() {
            let child_index = parent.find_child_index(key);
            if child_index >= unvisited.start {
                if child_index > unvisited.start || parent.children[child_index].node.level > 0 {
                    self.readahead_bytes = self.initial_readahead_bytes;
                }
                unvisited.start = child_index.min(unvisited.end);
                return self.parents.truncate(depth + 1);
            }
        }
    }

    /// Returns a copy of the next item.
    pub async fn next_item(&mut self) -> Result<Option<Item>, BlockError> {
        self.fill_leaves().await?;
        let Some((leaf, indexes)) = self.leaves.front_mut() else { return Ok(None) };
        let item = leaf.get_item(indexes.start).to_item();
        indexes.start += 1;
        if indexes.start == indexes.end {
            self.leaves.pop_front();
        }
        Ok(Some(item))
    }

    /// The next leaf and the non-empty index range of its unread items in the key range. Copies nothing.
    pub async fn next_leaf(&mut self) -> Result<Option<(Arc<Leaf>, Range<usize>)>, BlockError> {
        self.fill_leaves().await?;
        Ok(self.leaves.pop_front())
    }

    async fn fill_leaves(&mut self) -> Result<(), BlockError> {
        while self.leaves.is_empty()
            && let Some((parent, unvisited)) = self.parents.last_mut()
        {
            match &parent.children[unvisited.clone()] {
                [] => drop(self.parents.pop()),
                [child, ..] if child.node.level > 0 => {
                    let node = self.reader.read_parent(child.node).await?;
                    unvisited.start += 1;
                    let indexes = node.find_overlapping_children(&self.range);
                    self.parents.push((node, indexes));
                }
                children => {
                    let mut batch_bytes = 0u64;
                    let readahead = children[1..].iter().take_while(|child| {
                        batch_bytes = batch_bytes.saturating_add(child.node.item_bytes);
                        batch_bytes <= self.readahead_bytes
                    });
                    let batch = &children[..1 + readahead.count()];
                    let leaves =
                        try_join_all(batch.iter().map(|child| self.reader.read_edited_leaf(child))).await?;
                    unvisited.start += batch.len();
                    let read_bytes: usize = leaves.iter().map(|leaf| leaf.item_bytes()).sum();
                    self.readahead_bytes =
                        self.max_readahead_bytes.min(self.readahead_bytes.saturating_add(read_bytes as u64));
                    for leaf in leaves {
                        let indexes = leaf.find_indexes(&self.range);
                        if !indexes.is_empty() {
                            self.leaves.push_back((leaf, indexes));
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
