//! Packing of sorted entries (items or children) into the nodes of one level.
//!
//! A builder writes a full node whenever it has buffered more than two nodes' worth of entries, and halves what
//! remains at the end. A node is therefore underfull only if the whole input is, or if it is next to a large item.

use logmerge_format::{
    BlockError, BlockWriter, Child, ItemRef, Leaf, MAX_NODE_SIZE_BYTES, Node, NodeRef, Parent,
};

use crate::NodeReader;

/// The entries that a builder has not written yet.
pub trait EntryBuffer: Default {
    /// The number of entries that a node takes regardless of its size limit.
    const MIN_ENTRY_COUNT: usize;

    fn total_bytes(&self) -> usize;
    fn iter_entry_sizes(&self) -> impl ExactSizeIterator<Item = usize>;
    /// Removes the first `entry_count` entries.
    fn take_node(&mut self, entry_count: usize) -> Node;
}

impl EntryBuffer for Leaf {
    const MIN_ENTRY_COUNT: usize = 1;

    fn total_bytes(&self) -> usize {
        self.item_bytes()
    }

    fn iter_entry_sizes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.iter().map(|item| item.size_bytes())
    }

    fn take_node(&mut self, entry_count: usize) -> Node {
        self.split_to(entry_count).into()
    }
}

#[derive(Default)]
pub struct ChildBuffer {
    children: Vec<Child>,
    total_bytes: usize,
}

impl EntryBuffer for ChildBuffer {
    const MIN_ENTRY_COUNT: usize = 2;

    fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    fn iter_entry_sizes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.children.iter().map(Child::size_bytes)
    }

    fn take_node(&mut self, entry_count: usize) -> Node {
        self.total_bytes -= self.iter_entry_sizes().take(entry_count).sum::<usize>();
        Parent { children: self.children.drain(..entry_count).collect() }.into()
    }
}

/// Packs ascending items into leaves.
pub type LeafBuilder = NodeBuilder<Leaf>;
/// Packs ascending children of one level into parents.
pub type ParentBuilder = NodeBuilder<ChildBuffer>;

/// Buffers at most two nodes' worth of entries. After an error or a cancelled call it must be discarded.
pub struct NodeBuilder<Buffer> {
    size_limit_bytes: usize,
    buffer: Buffer,
    output: Vec<Child>,
    /// The reader whose cache receives the written nodes.
    reader: Option<NodeReader>,
}

impl LeafBuilder {
    /// Passes all of `items` to `add_node` in leaves, and writes nothing.
    pub(crate) fn pack_items<'a>(
        &mut self,
        items: impl Iterator<Item = ItemRef<'a>>,
        mut add_node: impl FnMut(Node),
    ) {
        for item in items {
            self.buffer.push_item(item);
            while self.has_full_node() {
                add_node(self.take_node());
            }
        }
        while self.count_entries() > 0 {
            add_node(self.take_node());
        }
    }

    pub async fn push_item(
        &mut self,
        writer: &mut dyn BlockWriter,
        item: ItemRef<'_>,
    ) -> Result<(), BlockError> {
        self.buffer.push_item(item);
        self.write_full_nodes(writer).await
    }
}

impl ParentBuilder {
    pub async fn push_child(&mut self, writer: &mut dyn BlockWriter, child: Child) -> Result<(), BlockError> {
        self.buffer.total_bytes += child.size_bytes();
        self.buffer.children.push(child);
        self.write_full_nodes(writer).await
    }

    pub(crate) async fn build_levels(
        &mut self,
        writer: &mut dyn BlockWriter,
        mut children: Vec<Child>,
    ) -> Result<Option<NodeRef>, BlockError> {
        while children.len() > 1 {
            for child in children {
                self.push_child(writer, child).await?;
            }
            children = self.take_output(writer).await?;
        }
        Ok(children.first().map(|child| child.node))
    }
}

impl<Buffer: EntryBuffer> NodeBuilder<Buffer> {
    /// A `size_limit_bytes` above [`MAX_NODE_SIZE_BYTES`] is reduced to it.
    pub fn new(size_limit_bytes: usize) -> Self {
        let size_limit_bytes = size_limit_bytes.min(MAX_NODE_SIZE_BYTES);
        Self { size_limit_bytes, buffer: Buffer::default(), output: Vec::new(), reader: None }
    }

    /// Also puts the written nodes in the cache of `reader`.
    pub fn with_cache(self, reader: &NodeReader) -> Self {
        Self { reader: Some(reader.clone()), ..self }
    }

    /// Writes the buffered entries, then appends an existing node of the output's level by reference.
    pub async fn push_reference(
        &mut self,
        writer: &mut dyn BlockWriter,
        child: Child,
    ) -> Result<(), BlockError> {
        self.write_all_nodes(writer).await?;
        self.output.push(child);
        Ok(())
    }

    /// Whether `push_reference` or `finish` would now write a node below a quarter of the size limit, or a parent
    /// of one child.
    pub fn is_underfull(&self) -> bool {
        let entry_count = self.count_entries();
        entry_count > 0
            && (entry_count < Buffer::MIN_ENTRY_COUNT || self.buffered_bytes() < self.size_limit_bytes / 4)
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffer.total_bytes()
    }

    /// Writes the buffered entries and returns all nodes in key order.
    pub async fn finish(mut self, writer: &mut dyn BlockWriter) -> Result<Vec<Child>, BlockError> {
        self.take_output(writer).await
    }

    /// Like `finish`, but leaves an empty builder that keeps its buffer's capacity.
    pub(crate) async fn take_output(
        &mut self,
        writer: &mut dyn BlockWriter,
    ) -> Result<Vec<Child>, BlockError> {
        self.write_all_nodes(writer).await?;
        Ok(std::mem::take(&mut self.output))
    }

    fn count_entries(&self) -> usize {
        self.buffer.iter_entry_sizes().len()
    }

    fn can_split(&self) -> bool {
        self.count_entries() >= 2 * Buffer::MIN_ENTRY_COUNT
    }

    fn has_full_node(&self) -> bool {
        self.buffered_bytes() > 2 * self.size_limit_bytes && self.can_split()
    }

    fn take_node(&mut self) -> Node {
        self.buffer.take_node(self.find_split_index())
    }

    async fn write_full_nodes(&mut self, writer: &mut dyn BlockWriter) -> Result<(), BlockError> {
        while self.has_full_node() {
            self.write_node(writer).await?;
        }
        Ok(())
    }

    async fn write_all_nodes(&mut self, writer: &mut dyn BlockWriter) -> Result<(), BlockError> {
        while self.count_entries() > 0 {
            self.write_node(writer).await?;
        }
        Ok(())
    }

    /// The number of entries in the next node: the split closest to the buffer's middle that is within the limit.
    fn find_split_index(&self) -> usize {
        let total_bytes = self.buffered_bytes();
        if total_bytes <= self.size_limit_bytes || !self.can_split() {
            return self.count_entries();
        }
        let mut prefix_bytes = 0;
        let prefix = self.buffer.iter_entry_sizes().take_while(|entry_bytes| {
            prefix_bytes += entry_bytes;
            prefix_bytes <= self.size_limit_bytes && 2 * prefix_bytes - entry_bytes <= total_bytes
        });
        prefix.count().clamp(Buffer::MIN_ENTRY_COUNT, self.count_entries() - Buffer::MIN_ENTRY_COUNT)
    }

    async fn write_node(&mut self, writer: &mut dyn BlockWriter) -> Result<(), BlockError> {
        let node = self.take_node();
        let reference = node.to_node_ref(writer.write_block(node.encode()).await?);
        self.output.push(Child::new(node.get_first_key(), reference));
        if let Some(reader) = &self.reader {
            reader.cache_node(reference, node);
        }
        Ok(())
    }
}

/// Builds levels above `children` until one node remains. One child is its own root.
pub async fn build_root(
    writer: &mut dyn BlockWriter,
    children: Vec<Child>,
    parent_size_bytes: usize,
) -> Result<Option<NodeRef>, BlockError> {
    ParentBuilder::new(parent_size_bytes).build_levels(writer, children).await
}
