//! Reads the visible items of several trees in key order.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use logmerge_format::{BlockError, Item, Key, KeyRange, Leaf, NodeRef, Sequence};

use crate::cursor::skip_items;
use crate::{Cursor, NodeReader};

/// Trees that a scan reads concurrently.
const READ_CONCURRENCY: usize = 128;
/// Limits the readahead of a scan that passes many delete markers, for all its trees together.
const MAX_READAHEAD_BYTES: usize = 8 << 20;
/// From this many trees on, all of them read their next leaf whenever one must. Trees with interleaved keys would
/// otherwise each wait for a store in turn.
const MIN_JOINT_READ_TREES: usize = 8;

/// The next item of one cursor. The greatest is the newest version of the smallest key.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct CursorHead {
    key: Reverse<Key>,
    sequence: Sequence,
    value: Option<Bytes>,
    cursor_index: usize,
}

impl CursorHead {
    fn new(Item { key, sequence, value }: Item, cursor_index: usize) -> Self {
        Self { key: Reverse(key), sequence, value, cursor_index }
    }
}

struct TreeCursor {
    /// `None` after the last leaf.
    cursor: Option<Cursor>,
    /// Leaves with the non-empty index range of their unread items.
    leaves: VecDeque<(Arc<Leaf>, Range<usize>)>,
}

impl TreeCursor {
    fn needs_leaves(&self, leaf_count: usize) -> bool {
        self.cursor.is_some() && self.leaves.len() < leaf_count
    }

    async fn read_leaves(&mut self, leaf_count: usize) -> Result<(), BlockError> {
        while self.leaves.len() < leaf_count
            && let Some(cursor) = &mut self.cursor
        {
            match cursor.next_leaf().await? {
                Some(leaf) => self.leaves.push_back(leaf),
                None => self.cursor = None,
            }
        }
        Ok(())
    }

    fn seek(&mut self, key: &Key) {
        skip_items(&mut self.leaves, key);
        if let Some(cursor) = self.cursor.as_mut().filter(|_| self.leaves.is_empty()) {
            cursor.seek(key);
        }
    }

    fn pop_item(&mut self) -> Option<Item> {
        let (leaf, indexes) = self.leaves.front_mut()?;
        let item = leaf.get_item(indexes.next()?).to_item();
        self.leaves.pop_front_if(|(_, indexes)| indexes.start == indexes.end);
        Some(item)
    }
}

pub struct MergedCursor {
    cursors: Vec<TreeCursor>,
    heads: BinaryHeap<CursorHead>,
}

impl MergedCursor {
    /// `readahead_bytes` is divided among the trees.
    pub async fn open(
        nodes: &NodeReader,
        roots: Vec<NodeRef>,
        range: &KeyRange,
        readahead_bytes: usize,
    ) -> Result<Self, BlockError> {
        let [readahead_bytes, max_readahead_bytes] =
            [readahead_bytes, MAX_READAHEAD_BYTES].map(|total_bytes| total_bytes / roots.len().max(1));
        let create_cursor = |root| {
            let cursor = Cursor::new(nodes, Some(root), range.clone(), readahead_bytes);
            TreeCursor {
                cursor: Some(cursor.with_growing_readahead(max_readahead_bytes)),
                leaves: VecDeque::new(),
            }
        };
        let mut merged =
            Self { cursors: roots.into_iter().map(create_cursor).collect(), heads: BinaryHeap::new() };
        merged.read_all_trees(1).await?;
        (0..merged.cursors.len()).for_each(|cursor_index| merged.push_head(cursor_index));
        Ok(merged)
    }

    /// Returns the newest version of the next key that is not deleted. The cursor is unusable after an error.
    pub async fn next_item(&mut self) -> Result<Option<Item>, BlockError> {
        self.next_item_below(&Key::maximum()).await
    }

    /// Skips the items below `range`, and returns the next one if it is in `range`. The cursor never moves back.
    pub async fn next_item_in(&mut self, range: &KeyRange) -> Result<Option<Item>, BlockError> {
        if self.has_head_below(&range.start) {
            self.seek(&range.start).await?;
        }
        self.next_item_below(&range.end).await
    }

    fn has_head_below(&self, key: &Key) -> bool {
        self.heads.peek().is_some_and(|head| head.key.0 < *key)
    }

    async fn seek(&mut self, key: &Key) -> Result<(), BlockError> {
        let mut cursor_indexes = Vec::new();
        while self.has_head_below(key)
            && let Some(CursorHead { cursor_index, .. }) = self.heads.pop()
        {
            self.cursors[cursor_index].seek(key);
            cursor_indexes.push(cursor_index);
        }
        if cursor_indexes.iter().any(|&index| self.cursors[index].needs_leaves(1)) {
            self.read_all_trees(1).await?;
        }
        cursor_indexes.into_iter().for_each(|cursor_index| self.push_head(cursor_index));
        Ok(())
    }

    async fn next_item_below(&mut self, end_key: &Key) -> Result<Option<Item>, BlockError> {
        while self.has_head_below(end_key)
            && let Some(newest) = self.pop_head().await?
        {
            while self.heads.peek().is_some_and(|head| head.key == newest.key) {
                self.pop_head().await?;
            }
            if newest.value.is_some() {
                return Ok(Some(Item { key: newest.key.0, sequence: newest.sequence, value: newest.value }));
            }
        }
        Ok(None)
    }

    async fn read_all_trees(&mut self, leaf_count: usize) -> Result<(), BlockError> {
        let cursors = self.cursors.iter_mut().filter(|cursor| cursor.needs_leaves(leaf_count));
        let reads = Vec::from_iter(cursors.map(|cursor| cursor.read_leaves(leaf_count)));
        stream::iter(reads).buffer_unordered(READ_CONCURRENCY).try_collect().await
    }

    fn push_head(&mut self, cursor_index: usize) {
        self.heads
            .extend(self.cursors[cursor_index].pop_item().map(|item| CursorHead::new(item, cursor_index)));
    }

    async fn pop_head(&mut self) -> Result<Option<CursorHead>, BlockError> {
        let Some(head) = self.heads.pop() else { return Ok(None) };
        let cursor = &mut self.cursors[head.cursor_index];
        if cursor.needs_leaves(1) && self.heads.len() + 1 >= MIN_JOINT_READ_TREES {
            self.read_all_trees(2).await?;
        } else {
            cursor.read_leaves(1).await?;
        }
        self.push_head(head.cursor_index);
        Ok(Some(head))
    }
}
