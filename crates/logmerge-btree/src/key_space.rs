//! Divides the keys among the tasks of a parallel scan.

use futures::future::join_all;
use logmerge_format::{Child, KEY_GROUP_BYTES, Key, KeyRange, NodeRef};

use crate::NodeReader;

impl NodeReader {
    /// Splits all keys, between inode groups, into about `range_count` ranges with similar numbers of the nodes under `root`.
    pub async fn split_key_space(&self, root: Option<NodeRef>, range_count: usize) -> Vec<KeyRange> {
        let mut nodes = Vec::from_iter(root.map(|node| Child::new(Key::minimum(), node)));
        while nodes.len() < range_count && nodes.first().is_some_and(|child| child.node.level > 0) {
            let parents = join_all(nodes.iter().map(|child| self.read_parent(child.node))).await;
            // The scan of the ranges fails at a parent that cannot be read.
            nodes = parents.into_iter().flatten().flat_map(|parent| parent.children.clone()).collect();
        }
        let first_keys = nodes.iter().step_by(nodes.len().div_ceil(range_count).max(1)).skip(1);
        let mut bounds: Vec<Key> = first_keys
            .filter_map(|child| child.first_key.as_bytes().get(..KEY_GROUP_BYTES).map(Key::from_bytes))
            .chain([Key::minimum(), Key::maximum()])
            .collect();
        bounds.sort();
        bounds.dedup();
        bounds.windows(2).map(|pair| KeyRange::new(pair[0].clone(), pair[1].clone())).collect()
    }
}
