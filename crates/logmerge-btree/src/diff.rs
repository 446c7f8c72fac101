//! Finds the items in which two main trees differ, and reads no subtree that they share.
//!
//! Each side has the unread items of one leaf, and then a stack of unread nodes. A shared node has the same first key in both
//! trees. So a node whose first key precedes all that remains of the other side is not shared, and neither is the higher
//! one of two with the same first key. The trees may differ in height. Values are compared, since sequences are 0.

use std::cmp::{Ordering, Reverse};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use logmerge_format::{BlockError, Child, ItemRef, Key, Leaf, NodeRef};

use crate::NodeReader;

const READAHEAD_LEAF_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ItemChange {
    pub key: Key,
    pub old_value: Option<Bytes>,
    pub new_value: Option<Bytes>,
}

#[derive(Default)]
struct Side {
    leaf: Arc<Leaf>,
    item_indexes: Range<usize>,
    /// In descending key order.
    nodes: Vec<Child>,
    /// The first key of the last leaf that was read ahead.
    readahead_key: Option<Key>,
}

fn is_same_node(left: &Child, right: &Child) -> bool {
    left.node == right.node && left.delta == right.delta
}

impl Side {
    fn get_item(&self) -> Option<ItemRef<'_>> {
        self.item_indexes.clone().next().map(|index| self.leaf.get_item(index))
    }

    /// The next node, once the leaf has no more items.
    fn get_node(&self) -> Option<&Child> {
        self.nodes.last().filter(|_| self.item_indexes.is_empty())
    }

    /// Of equal keys, the higher node is first, and an item is last. `None` at the end.
    fn get_position(&self) -> Option<(&[u8], Reverse<Option<u8>>)> {
        let item_position = self.get_item().map(|item| (item.key, Reverse(None)));
        item_position
            .or(self.get_node().map(|child| (child.first_key.as_bytes(), Reverse(Some(child.node.level)))))
    }

    fn iter_leaves(&self) -> impl Iterator<Item = &Child> {
        self.nodes.iter().rev().take_while(|child| child.node.level == 0)
    }

    /// Caches the next leaves that `other` neither has nor can have below an unread parent.
    async fn read_ahead(&mut self, reader: &NodeReader, other: &Self) -> Result<(), BlockError> {
        let other_parent = other.nodes.iter().rev().find(|child| child.node.level > 0);
        let is_in_other = |child: &Child| {
            let index =
                other.nodes.binary_search_by(|other_child| child.first_key.cmp(&other_child.first_key));
            index.is_ok_and(|index| is_same_node(child, &other.nodes[index]))
        };
        let leaves = (self.iter_leaves())
            .take_while(|child| other_parent.is_none_or(|parent| child.first_key < parent.first_key))
            .filter(|child| !is_in_other(child));
        let leaves = Vec::from_iter(leaves.take(READAHEAD_LEAF_COUNT));
        try_join_all(leaves.iter().map(|child| reader.read_leaf(child.node))).await?;
        self.readahead_key = leaves.last().map(|child| child.first_key.clone());
        Ok(())
    }

    /// Replaces the next node by its children or items.
    async fn expand_node(&mut self, reader: &NodeReader, other: &Self) -> Result<(), BlockError> {
        let child = self.nodes.last().expect("the position is a node").clone();
        if child.node.level == 0 && self.readahead_key.as_ref().is_none_or(|key| *key < child.first_key) {
            self.read_ahead(reader, other).await?;
        }
        self.nodes.pop();
        if child.node.level > 0 {
            self.nodes.extend(reader.read_parent(child.node).await?.children.iter().rev().cloned());
        } else {
            self.leaf = reader.read_edited_leaf(&child).await?;
            self.item_indexes = 0..self.leaf.len();
        }
        Ok(())
    }
}

pub struct DiffCursor {
    reader: NodeReader,
    old: Side,
    new: Side,
}

impl DiffCursor {
    /// `reader` needs a cache, for the readahead.
    pub fn new(reader: &NodeReader, old_root: Option<NodeRef>, new_root: Option<NodeRef>) -> Self {
        let [old, new] = [old_root, new_root].map(|root| Side {
            nodes: Vec::from_iter(root.map(|root| Child::new(Key::minimum(), root))),
            ..Side::default()
        });
        Self { reader: reader.clone(), old, new }
    }

    /// Returns the changes in key order. The cursor is unusable after an error.
    pub async fn next_change(&mut self) -> Result<Option<ItemChange>, BlockError> {
        let Self { reader, old, new } = self;
        loop {
            if old.get_node().zip(new.get_node()).is_some_and(|(left, right)| is_same_node(left, right)) {
                old.nodes.pop();
                new.nodes.pop();
                continue;
            }
            let order = match (old.get_position(), new.get_position()) {
                (None, None) => return Ok(None),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(old_position), Some(new_position)) => old_position.cmp(&new_position),
            };
            if order.is_le() && old.get_node().is_some() {
                old.expand_node(reader, new).await?;
            } else if order.is_ge() && new.get_node().is_some() {
                new.expand_node(reader, old).await?;
            } else {
                let items =
                    [old.get_item().filter(|_| order.is_le()), new.get_item().filter(|_| order.is_ge())];
                let values = items.map(|item| item?.value);
                let change = items[0].or(items[1]).filter(|_| values[0] != values[1]).map(|item| {
                    let [old_value, new_value] = values.map(|value| value.map(Bytes::copy_from_slice));
                    ItemChange { key: Key::from_bytes(item.key), old_value, new_value }
                });
                old.item_indexes.start += usize::from(order.is_le());
                new.item_indexes.start += usize::from(order.is_ge());
                if change.is_some() {
                    return Ok(change);
                }
            }
        }
    }
}
