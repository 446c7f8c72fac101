//! Finds the log trees that have items in a key range.
//!
//! A held view has no log index. Most of its thousands of trees have items in only a few inode groups, so a task remembers
//! each tree's next key, and reads the tree again only when its ranges have reached that key.

use futures::{StreamExt, TryStreamExt, stream};
use logmerge_btree::{Cursor, NodeReader};
use logmerge_format::{BlockError, Key, KeyRange, NodeRef};

const READ_CONCURRENCY: usize = 256;

pub struct LogTreeFinder {
    /// Each tree has no item between the start of the last range and its key.
    trees: Vec<(NodeRef, Key)>,
}

impl LogTreeFinder {
    pub fn new(roots: impl Iterator<Item = NodeRef>) -> Self {
        Self { trees: roots.map(|root| (root, Key::minimum())).collect() }
    }

    /// `range` must not start below that of the previous call.
    pub async fn find_roots(
        &mut self,
        nodes: &NodeReader,
        range: &KeyRange,
    ) -> Result<Vec<NodeRef>, BlockError> {
        let outdated_trees = self.trees.iter_mut().filter(|(_, next_key)| *next_key < range.start);
        let reads = Vec::from_iter(outdated_trees.map(|(root, next_key)| async move {
            let mut cursor =
                Cursor::new(nodes, Some(*root), KeyRange::new(range.start.clone(), Key::maximum()), 0);
            *next_key = cursor.next_item().await?.map_or(Key::maximum(), |item| item.key);
            Ok::<_, BlockError>(())
        }));
        stream::iter(reads).buffer_unordered(READ_CONCURRENCY).try_collect::<()>().await?;
        Ok(self.trees.iter().filter(|(_, next_key)| *next_key < range.end).map(|(root, _)| *root).collect())
    }
}
