//! Copy-on-write B-tree for log trees and the main tree.
#![allow(unused)]

use std::sync::Arc;

use logmerge_format::*;

/// Limits on the uncompressed size of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TreeOptions {
    pub leaf_size_bytes: usize,
    pub parent_size_bytes: usize,
}

/// Reads, verifies and caches nodes. Clones share the cache.
#[derive(Clone)]
pub struct NodeReader(Arc<dyn BlockReader>);

impl NodeReader {
    /// A reader without a cache.
    pub fn new(blocks: Arc<dyn BlockReader>) -> Self {
        todo!()
    }
    pub fn with_cache(blocks: Arc<dyn BlockReader>, capacity_bytes: usize) -> Self {
        todo!()
    }
    /// Fails with `Corrupt` unless the node has the level and the totals that `node` states.
    pub async fn read_node(&self, node: NodeRef) -> Result<Node, BlockError> {
        todo!()
    }
    pub async fn read_leaf(&self, node: NodeRef) -> Result<Arc<Leaf>, BlockError> {
        todo!()
    }
    pub async fn read_parent(&self, node: NodeRef) -> Result<Arc<Parent>, BlockError> {
        todo!()
    }
    /// Returns a copy of the item, which may be a delete marker.
    pub async fn get_item(&self, root: Option<NodeRef>, key: &Key) -> Result<Option<Item>, BlockError> {
        todo!()
    }
}

/// Reads the items of a key range in order, delete markers included.
pub struct Cursor {}

impl Cursor {
    /// Reads ahead by at most `readahead_bytes` of item bytes, beyond the current leaf.
    pub fn new(reader: &NodeReader, root: Option<NodeRef>, range: KeyRange, readahead_bytes: usize) -> Self {
        todo!()
    }
    pub async fn next_item(&mut self) -> Result<Option<Item>, BlockError> {
        todo!()
    }
    /// The next leaf and the non-empty index range of its unread items in the key range. Copies nothing.
    pub async fn next_leaf(&mut self) -> Result<Option<(Arc<Leaf>, std::ops::Range<usize>)>, BlockError> {
        todo!()
    }
}

/// Inserts `items` (not empty, strictly ascending) and returns the new root. New nodes enter the reader's cache.
pub async fn insert_items(
    reader: &NodeReader,
    writer: &mut dyn BlockWriter,
    root: Option<NodeRef>,
    items: &[Item],
    options: TreeOptions,
) -> Result<NodeRef, BlockError> {
    todo!()
}

/// Packs ascending items into leaves. Buffers less than two leaves.
pub struct LeafBuilder {}

impl LeafBuilder {
    pub fn new(leaf_size_bytes: usize) -> Self {
        todo!()
    }
    pub async fn push_item(
        &mut self,
        writer: &mut dyn BlockWriter,
        item: ItemRef<'_>,
    ) -> Result<(), BlockError> {
        todo!()
    }
    /// Writes the buffered items, then appends an existing leaf by reference.
    pub async fn push_reference(
        &mut self,
        writer: &mut dyn BlockWriter,
        child: Child,
    ) -> Result<(), BlockError> {
        todo!()
    }
    /// Whether `push_reference` or `finish` would now write a leaf below a quarter of the size limit.
    pub fn is_underfull(&self) -> bool {
        todo!()
    }
    pub fn buffered_bytes(&self) -> usize {
        todo!()
    }
    pub async fn finish(self, writer: &mut dyn BlockWriter) -> Result<Vec<Child>, BlockError> {
        todo!()
    }
}

/// Packs ascending children of one level into parents.
pub struct ParentBuilder {}

impl ParentBuilder {
    pub fn new(parent_size_bytes: usize) -> Self {
        todo!()
    }
    pub async fn push_child(&mut self, writer: &mut dyn BlockWriter, child: Child) -> Result<(), BlockError> {
        todo!()
    }
    /// Writes the buffered children, then appends an existing parent by reference.
    pub async fn push_reference(
        &mut self,
        writer: &mut dyn BlockWriter,
        child: Child,
    ) -> Result<(), BlockError> {
        todo!()
    }
    pub fn is_underfull(&self) -> bool {
        todo!()
    }
    pub fn buffered_bytes(&self) -> usize {
        todo!()
    }
    pub async fn finish(self, writer: &mut dyn BlockWriter) -> Result<Vec<Child>, BlockError> {
        todo!()
    }
}

/// Builds levels above `children` until one node remains. One child is its own root.
pub async fn build_root(
    writer: &mut dyn BlockWriter,
    children: Vec<Child>,
    parent_size_bytes: usize,
) -> Result<Option<NodeRef>, BlockError> {
    todo!()
}

mod memory_store;
pub use memory_store::*;
