//! Copy-on-write B-tree for log trees and the main tree.
//!
//! Invariants of every tree:
//!
//! - No node is empty, and all leaves are at the same depth.
//! - A child's `first_key` is the smallest stored key of its subtree, and its totals are exact.
//! - Only a main tree leaf that is not the root has a delta.
//! - A node exceeds its size limit only if it is a leaf of one item or a parent of at most three children.
//!
//! This crate never frees a block: a log tree is freed by segment, and a splice frees what it replaces.

mod builder;
mod cursor;
mod diff;
mod insert;
mod key_space;
mod leaf_encoder;
mod memory_store;
mod merged_cursor;
mod reader;
mod shared_loads;

pub use builder::{LeafBuilder, NodeBuilder, ParentBuilder, build_root};
pub use cursor::Cursor;
pub use diff::{DiffCursor, ItemChange};
pub use insert::{TreeOptions, insert_items};
pub use memory_store::{BlockCounters, MemoryBlockStore};
pub use merged_cursor::MergedCursor;
pub use reader::NodeReader;
pub use shared_loads::SharedLoads;
