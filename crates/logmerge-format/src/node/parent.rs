//! Parent nodes.

use std::ops::Range;

use crate::{Child, Key, KeyRange};

/// At least one child, all of one level, in strictly ascending order of `first_key`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parent {
    pub children: Vec<Child>,
}

impl Parent {
    /// The index of the child into which `key` would be inserted.
    pub fn find_child_index(&self, key: &Key) -> usize {
        self.children.partition_point(|child| child.first_key <= *key).saturating_sub(1)
    }

    /// The indexes of the children that may hold keys in `range`.
    pub fn find_overlapping_children(&self, range: &KeyRange) -> Range<usize> {
        if range.is_empty() {
            return 0..0;
        }
        self.find_child_index(&range.start)
            ..self.children.partition_point(|child| child.first_key < range.end)
    }
}
