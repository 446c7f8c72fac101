//! Node reads, point lookups and the cache of decoded nodes.
//!
//! Blocks are immutable and their ids are never reused (I6), so a cached node is never stale.

use std::sync::Arc;

use foldhash::fast::FixedState;
use logmerge_format::{
    BlockError, BlockReader, Child, Item, Key, KeyKind, Leaf, LeafDelta, Node, NodeRef, Parent,
};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use crate::SharedLoads;

/// Capacity is split across shards, so a small cache has only one.
const MIN_SHARD_BYTES: usize = 16 << 20;
const MAX_SHARD_COUNT: usize = 16;
const TYPICAL_NODE_BYTES: usize = 8 << 10;
/// The share of the cache that scans cannot evict. The rest holds new nodes until their first use, and must fit
/// the nodes that one commit writes and the next one reads.
const HOT_SHARE: f64 = 0.6;
/// The cache's key, list links and table slot, and the `Arc` header.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// Adjacent inodes were created together, and a directory's descendants follow it. So the lookup of an inode that
/// reads a leaf also fetches following leaves, up to this number and stored size. See `journal/cold-reads.md`.
const READAHEAD_LEAF_COUNT: usize = 4;
const READAHEAD_BYTES: u64 = 16 << 10;

#[derive(Clone)]
struct NodeWeighter;

impl Weighter<NodeRef, Node> for NodeWeighter {
    fn weight(&self, _: &NodeRef, node: &Node) -> u64 {
        (node.memory_bytes() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

struct NodeCache {
    nodes: Cache<NodeRef, Node, NodeWeighter, FixedState>,
    loads: SharedLoads<NodeRef, Node, BlockError>,
}

/// Reads, verifies and caches nodes. Clones share the cache.
///
/// With a cache, concurrent reads of one node share one load.
#[derive(Clone)]
pub struct NodeReader {
    blocks: Arc<dyn BlockReader>,
    cache: Option<Arc<NodeCache>>,
    is_cache_only: bool,
}

impl NodeReader {
    /// A reader without a cache.
    pub fn new(blocks: Arc<dyn BlockReader>) -> Self {
        Self { blocks, cache: None, is_cache_only: false }
    }

    pub fn with_cache(blocks: Arc<dyn BlockReader>, capacity_bytes: usize) -> Self {
        let options = OptionsBuilder::new()
            .shards((capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT))
            .estimated_items_capacity((capacity_bytes / TYPICAL_NODE_BYTES).max(1))
            .weight_capacity(capacity_bytes as u64)
            .hot_allocation(HOT_SHARE)
            .build()
            .expect("all required cache options are set");
        let nodes =
            Cache::with_options(options, NodeWeighter, FixedState::default(), DefaultLifecycle::default());
        Self {
            blocks,
            cache: Some(Arc::new(NodeCache { nodes, loads: SharedLoads::default() })),
            is_cache_only: false,
        }
    }

    /// Returns a reader of the same cache whose reads either finish in their first poll or never do.
    pub fn to_cache_only(&self) -> Self {
        Self { is_cache_only: true, ..self.clone() }
    }

    /// The memory that cached nodes use.
    pub fn cached_bytes(&self) -> u64 {
        self.cache.as_ref().map_or(0, |cache| cache.nodes.weight())
    }

    pub fn clear_cache(&self) {
        if let Some(cache) = &self.cache {
            cache.nodes.clear();
        }
    }

    pub(crate) fn cache_node(&self, reference: NodeRef, node: Node) {
        if let Some(cache) = &self.cache {
            cache.nodes.insert(reference, node);
        }
    }

    pub(crate) fn evict_node(&self, reference: &NodeRef) {
        if let Some(cache) = &self.cache {
            cache.nodes.remove(reference);
        }
    }

    /// Fails with `Corrupt` unless the node has the level and the totals that `reference` states.
    pub async fn read_node(&self, reference: NodeRef) -> Result<Node, BlockError> {
        self.read_node_with_readahead(reference, &[]).await
    }

    async fn read_node_with_readahead(
        &self,
        reference: NodeRef,
        siblings: &[Child],
    ) -> Result<Node, BlockError> {
        if let Some(node) = self.cache.as_ref().and_then(|cache| cache.nodes.get(&reference)) {
            return Ok(node);
        } else if self.is_cache_only {
            return std::future::pending().await;
        }
        match &self.cache {
            Some(cache) => cache.loads.run_load(reference, || self.load_node(reference, siblings)).await,
            None => self.load_node(reference, siblings).await,
        }
    }

    /// Also caches the node.
    fn load_node(
        &self,
        reference: NodeRef,
        siblings: &[Child],
    ) -> impl Future<Output = Result<Node, BlockError>> + use<> {
        let mut total_bytes = 0;
        let readahead_blocks = siblings.iter().take(READAHEAD_LEAF_COUNT).map_while(|sibling| {
            total_bytes += sibling.node.stored_bytes;
            (total_bytes <= READAHEAD_BYTES).then_some(sibling.node.block)
        });
        let (reader, readahead_blocks) = (self.clone(), readahead_blocks.collect());
        async move {
            let block = reader.blocks.read_block_with_readahead(reference.block, readahead_blocks).await?;
            decode_node(reference, &block).inspect(|node| reader.cache_node(reference, node.clone()))
        }
    }

    /// Reads nodes that are used once, in few requests. Bypasses the cache.
    pub async fn read_nodes(&self, references: &[NodeRef]) -> Result<Vec<Node>, BlockError> {
        let blocks: Vec<_> = references.iter().map(|reference| reference.block).collect();
        let blocks = self.blocks.read_blocks(&blocks).await?;
        references.iter().zip(blocks).map(|(&reference, block)| decode_node(reference, &block)).collect()
    }

    /// Like [`Self::read_nodes`] for leaves whose values are not needed, and may be [masked](logmerge_format::mask_leaf).
    pub async fn read_masked_leaves(&self, references: &[NodeRef]) -> Result<Vec<Node>, BlockError> {
        let blocks: Vec<_> = references.iter().map(|reference| reference.block).collect();
        let blocks = self.blocks.read_masked_leaves(&blocks).await?;
        references.iter().zip(blocks).map(|(&reference, block)| decode_node(reference, &block)).collect()
    }

    /// Returns the leaf of `child` with its delta applied.
    pub async fn read_edited_leaf(&self, child: &Child) -> Result<Arc<Leaf>, BlockError> {
        Ok(child.delta.apply_edits(self.read_leaf(child.node).await?))
    }

    pub async fn read_leaf(&self, reference: NodeRef) -> Result<Arc<Leaf>, BlockError> {
        match self.read_node(reference).await? {
            Node::Leaf(leaf) => Ok(leaf),
            Node::Parent(_) => Err(describe_corruption(reference, "expected a leaf, found a parent")),
        }
    }

    pub async fn read_parent(&self, reference: NodeRef) -> Result<Arc<Parent>, BlockError> {
        match self.read_node(reference).await? {
            Node::Parent(parent) => Ok(parent),
            Node::Leaf(_) => Err(describe_corruption(reference, "expected a parent, found a leaf")),
        }
    }

    /// Returns a copy of the item, which may be a delete marker.
    pub async fn get_item(&self, root: Option<NodeRef>, key: &Key) -> Result<Option<Item>, BlockError> {
        let Some(root) = root else { return Ok(None) };
        let (mut node, mut delta) = (self.read_node(root).await?, LeafDelta::default());
        loop {
            match node {
                Node::Leaf(leaf) => {
                    let item_index = leaf.find_index(key.as_bytes());
                    return Ok(
                        item_index.and_then(|index| delta.visit_item(&leaf, index, |item| item.to_item()))
                    );
                }
                Node::Parent(parent) => {
                    let (child, siblings) = parent.children[parent.find_child_index(key)..]
                        .split_first()
                        .expect("a parent is not empty");
                    if *key < child.first_key {
                        return Ok(None);
                    }
                    let reads_ahead = child.node.level == 0 && key.kind() == Some(KeyKind::Inode);
                    node = self
                        .read_node_with_readahead(child.node, if reads_ahead { siblings } else { &[] })
                        .await?;
                    delta = child.delta.clone();
                }
            }
        }
    }
}

fn decode_node(reference: NodeRef, block: &[u8]) -> Result<Node, BlockError> {
    let node = Node::decode(block).map_err(|error| describe_corruption(reference, error))?;
    let actual = node.to_node_ref(reference.block);
    if actual != reference {
        let detail = format!("node does not match its reference (expected={reference:?}, actual={actual:?})");
        return Err(describe_corruption(reference, detail));
    }
    Ok(node)
}

fn describe_corruption(reference: NodeRef, detail: impl ToString) -> BlockError {
    BlockError::Corrupt { id: reference.block.id, detail: detail.to_string() }
}
