//! Tree nodes and their encoding.

mod leaf;
mod parent;

use std::sync::Arc;

pub use leaf::*;
pub use parent::*;

/// A decoded node. Cloning shares the contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Node {
    Leaf(Arc<Leaf>),
    Parent(Arc<Parent>),
}

impl Node {
    pub fn encode(&self) -> bytes::Bytes {
        todo!()
    }

    pub fn decode(_block: &[u8]) -> Result<Self, crate::FormatError> {
        todo!()
    }

    /// The reference that a parent must hold for this node when it is stored in `block`.
    pub fn to_node_ref(&self, _block: crate::BlockRef) -> crate::NodeRef {
        todo!()
    }

    pub fn memory_bytes(&self) -> usize {
        todo!()
    }
}
