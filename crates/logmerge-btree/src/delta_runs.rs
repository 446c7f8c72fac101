//! Reads of **delta runs**: small trees of newer items and delete markers that a last-level parent references.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use logmerge_format::{BlockError, Item, ItemRef, Key, KeyRange, Leaf, Node, NodeRef};

use crate::NodeReader;

/// The highest version of each key.
#[derive(Default)]
pub struct ItemMap(pub BTreeMap<Key, Item>);

impl ItemMap {
    pub fn add_item(&mut self, item: ItemRef<'_>) {
        let item = item.to_item();
        if self.0.get(&item.key).is_none_or(|old_item| item.supersedes(old_item)) {
            self.0.insert(item.key.clone(), item);
        }
    }

    /// Returns the items that readers see where these items apply to `leaf`.
    pub fn apply_to_leaf(mut self, leaf: Arc<Leaf>) -> Arc<Leaf> {
        if self.0.is_empty() {
            return leaf;
        }
        leaf.iter().for_each(|item| self.add_item(item));
        self.0.retain(|_, item| !item.is_deleted());
        Leaf::from_items(self.0.values().map(Item::as_item_ref)).into()
    }
}

impl NodeReader {
    /// Reads all `runs` concurrently, one level at a time.
    pub async fn read_runs(&self, runs: &[NodeRef], range: &KeyRange) -> Result<ItemMap, BlockError> {
        let (mut items, mut references) = (ItemMap::default(), runs.to_vec());
        while !references.is_empty() {
            let reads: Vec<_> = references.drain(..).map(|reference| self.read_node(reference)).collect();
            for node in try_join_all(reads).await? {
                match node {
                    Node::Leaf(leaf) => {
                        leaf.find_indexes(range).for_each(|index| items.add_item(leaf.get_item(index)))
                    }
                    Node::Parent(parent) => references.extend(
                        parent.children[parent.find_overlapping_children(range)]
                            .iter()
                            .map(|child| child.node),
                    ),
                }
            }
        }
        Ok(items)
    }
}
