//! Parent nodes. They are prefix- and delta-encoded but not compressed, since much of a parent is checksums.

use std::ops::Range;

use super::column::{ColumnReader, ColumnWriter, DecodeResult, count_shared_bytes};
use crate::{
    BlockId, BlockRef, Child, Key, KeyRange, LeafDelta, MAX_BLOCK_BYTES, MAX_KEY_BYTES, MAX_NODE_SIZE_BYTES,
    NodeRef, SegmentId,
};

/// A block reference (24 bytes) and three totals.
const NODE_REF_BYTES: usize = 48;
const MAX_CHILD_COUNT: usize = MAX_NODE_SIZE_BYTES / NODE_REF_BYTES;
const ZERO_BLOCK_ID: BlockId = BlockId { segment_id: SegmentId(0), block_index: 0 };

impl Child {
    pub fn new(first_key: Key, node: NodeRef) -> Self {
        Self { first_key, node, delta: LeafDelta::default() }
    }

    /// The uncompressed size, by which parents are measured.
    pub fn size_bytes(&self) -> usize {
        self.first_key.as_bytes().len() + NODE_REF_BYTES + self.delta.size_bytes()
    }

    /// The number of items that readers see.
    pub fn count_items(&self) -> u64 {
        self.node.item_count - self.delta.iter_removed_indexes().count() as u64
    }

    /// Whether a parent can encode this child.
    pub fn is_well_formed(&self) -> bool {
        let NodeRef { block, level, item_count, stored_bytes, .. } = self.node;
        match level {
            0 => stored_bytes == u64::from(block.length_bytes) && self.delta.is_well_formed(item_count),
            _ => self.delta.is_empty(),
        }
    }
}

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

    /// An upper bound: it counts keys that are stored inline twice.
    pub fn memory_bytes(&self) -> usize {
        let get_heap_bytes =
            |child: &Child| child.first_key.as_bytes().len() + size_of_val(child.delta.edits());
        let heap_bytes: usize = self.children.iter().map(get_heap_bytes).sum();
        size_of::<Self>() + self.children.capacity() * size_of::<Child>() + heap_bytes
    }

    fn is_well_formed(&self) -> bool {
        (1..=MAX_CHILD_COUNT).contains(&self.children.len())
            && self.children.iter().all(Child::is_well_formed)
            && self.children.is_sorted_by(|left, right| {
                left.first_key < right.first_key && left.node.level == right.node.level
            })
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        assert!(self.is_well_formed(), "parent is malformed (children={:?})", self.children);
        output.reserve(self.children.len() * NODE_REF_BYTES);
        output.write_length(self.children.len());
        let (mut previous_key, mut previous_id): (&[u8], _) = (&[], ZERO_BLOCK_ID);
        let mut previous_time = 0;
        for Child { first_key, node, delta } in &self.children {
            let (key, BlockRef { id, length_bytes, checksum }) = (first_key.as_bytes(), node.block);
            let shared_bytes = count_shared_bytes(previous_key, key);
            output.write_length(shared_bytes);
            output.write_length(key.len() - shared_bytes);
            output.extend_from_slice(&key[shared_bytes..]);
            output.write_delta(previous_id.segment_id.0, id.segment_id.0);
            output.write_delta(previous_id.block_index.into(), id.block_index.into());
            output.write_varint(length_bytes.into());
            output.extend_from_slice(&checksum.to_le_bytes());
            output.write_varint(node.item_count);
            output.write_varint(node.item_bytes);
            match node.level {
                0 => delta.encode(&mut previous_time, output),
                _ => output.write_delta(length_bytes.into(), node.stored_bytes),
            }
            (previous_key, previous_id) = (key, id);
        }
    }

    pub(super) fn decode(mut input: ColumnReader<'_>, level: u8) -> DecodeResult<Self> {
        let child_count = input.read_length(MAX_CHILD_COUNT)?;
        let mut children = Vec::with_capacity(child_count);
        let (mut key, mut id) = (Vec::with_capacity(MAX_KEY_BYTES), ZERO_BLOCK_ID);
        let mut previous_time = 0;
        for _ in 0..child_count {
            key.truncate(input.read_length(key.len())?);
            let suffix_bytes = input.read_length(MAX_KEY_BYTES - key.len())?;
            key.extend_from_slice(input.read_bytes(suffix_bytes)?);
            id.segment_id.0 = input.read_delta(id.segment_id.0)?;
            id.block_index = input.read_delta(id.block_index.into())? as u32;
            let length_bytes = input.read_length(MAX_BLOCK_BYTES)? as u32;
            let node = NodeRef {
                block: BlockRef { id, length_bytes, checksum: input.read_fixed_u64()? },
                level: level - 1,
                item_count: input.read_varint()?,
                item_bytes: input.read_varint()?,
                stored_bytes: length_bytes.into(),
            };
            let mut child = Child::new(Key::from_bytes(&key), node);
            match node.level {
                0 => child.delta = LeafDelta::decode(&mut input, &mut previous_time)?,
                _ => child.node.stored_bytes = input.read_delta(length_bytes.into())?,
            }
            children.push(child);
        }
        input.check_consumed()?;
        Some(Self { children })
            .filter(Self::is_well_formed)
            .ok_or("parent is empty, has an invalid leaf delta, or its keys are not strictly ascending")
    }
}
