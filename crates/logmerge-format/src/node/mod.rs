//! Tree nodes and their encoding.
//!
//! A block starts with the format version and the node's level. Decoding accepts any bytes: it returns a
//! non-empty node with strictly ascending keys or an error, and its allocations are bounded by constants.

mod column;
mod compression;
mod delta;
mod leaf;
mod leaf_codec;
mod packed_column;
mod parent;

use std::sync::Arc;

use bytes::Bytes;
use column::ColumnReader;
pub use compression::NodeLifetime;
pub use delta::*;
pub use leaf::*;
pub use parent::*;

use crate::{
    BLOCK_FORMAT_VERSION, BlockRef, FormatError, ItemRef, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, NodeRef,
    Sequence,
};

/// The largest size limit of a node, in uncompressed bytes.
pub const MAX_NODE_SIZE_BYTES: usize = 64 << 10;
/// The size of the largest item. A leaf exceeds its size limit only to hold a single item.
pub const MAX_LEAF_ITEM_BYTES: usize = MAX_KEY_BYTES + size_of::<Sequence>() + MAX_VALUE_BYTES;
const _: () = assert!(MAX_NODE_SIZE_BYTES <= MAX_LEAF_ITEM_BYTES);

/// A decoded node. Cloning shares the contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Node {
    Leaf(Arc<Leaf>),
    Parent(Arc<Parent>),
}

impl Node {
    /// Panics on a node that [`Node::decode`] would reject: one that is empty, unsorted or too large.
    pub fn encode(&self) -> Bytes {
        self.encode_for_lifetime(NodeLifetime::Unlimited)
    }

    pub fn encode_for_lifetime(&self, lifetime: NodeLifetime) -> Bytes {
        let mut block = vec![BLOCK_FORMAT_VERSION, self.level()];
        match self {
            Self::Leaf(leaf) => leaf_codec::encode_leaf(leaf, lifetime, &mut block),
            Self::Parent(parent) => parent.encode(&mut block),
        }
        block.into()
    }

    pub fn decode(block: &[u8]) -> Result<Self, FormatError> {
        let (level, input) = match *block {
            [BLOCK_FORMAT_VERSION, level, ref body @ ..] => (level, ColumnReader(body)),
            [version, _, ..] => {
                return Err(FormatError(format!(
                    "unsupported node format version (expected={BLOCK_FORMAT_VERSION}, actual={version})"
                )));
            }
            _ => return Err(FormatError(format!("node header is truncated (length_bytes={})", block.len()))),
        };
        match level {
            0 => leaf_codec::decode_leaf(input).map(Self::from),
            _ => Parent::decode(input, level).map(Self::from),
        }
        .map_err(|reason| FormatError(format!("{reason} (level={level}, length_bytes={})", block.len())))
    }

    pub fn level(&self) -> u8 {
        match self {
            Self::Leaf(_) => 0,
            Self::Parent(parent) => parent.children[0].node.level + 1,
        }
    }

    pub fn get_first_key(&self) -> Key {
        match self {
            Self::Leaf(leaf) => Key::from_bytes(leaf.get_item(0).key),
            Self::Parent(parent) => parent.children[0].first_key.clone(),
        }
    }

    /// The reference that a parent must hold for this node when it is stored in `block`.
    pub fn to_node_ref(&self, block: BlockRef) -> NodeRef {
        let stored_bytes = block.length_bytes.into();
        let empty = NodeRef { block, level: self.level(), item_count: 0, item_bytes: 0, stored_bytes };
        match self {
            Self::Leaf(leaf) => {
                NodeRef { item_count: leaf.len() as u64, item_bytes: leaf.item_bytes() as u64, ..empty }
            }
            Self::Parent(parent) => parent.children.iter().fold(empty, |total, child| NodeRef {
                item_count: total.item_count.saturating_add(child.count_items()),
                item_bytes: total.item_bytes.saturating_add(child.node.item_bytes),
                stored_bytes: total.stored_bytes.saturating_add(child.node.stored_bytes),
                ..total
            }),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Leaf(leaf) => leaf.memory_bytes(),
            Self::Parent(parent) => parent.memory_bytes(),
        }
    }
}

/// Encodes the leaf in `block` with every value replaced by zeros of the same length. The result has the same keys, sequences
/// and totals, and takes a few bytes for each item. Returns `None` if `block` is not a leaf.
pub fn mask_leaf(block: &[u8]) -> Option<Bytes> {
    static ZEROS: [u8; MAX_VALUE_BYTES] = [0; MAX_VALUE_BYTES];
    let Ok(Node::Leaf(leaf)) = Node::decode(block) else { return None };
    let items =
        leaf.iter().map(|item| ItemRef { value: item.value.map(|value| &ZEROS[..value.len()]), ..item });
    Some(Node::from(Leaf::from_items(items)).encode())
}

impl From<Leaf> for Node {
    fn from(leaf: Leaf) -> Self {
        Self::Leaf(Arc::new(leaf))
    }
}

impl From<Parent> for Node {
    fn from(parent: Parent) -> Self {
        Self::Parent(Arc::new(parent))
    }
}
