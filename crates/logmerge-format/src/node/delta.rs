//! Leaf deltas: small changes to a main tree leaf that its parent holds, so that the leaf need not be rewritten.
//!
//! An edit names an item by its index in the stored leaf, which is immutable. A delta therefore needs no keys, moves
//! between parents with its leaf's reference, and costs a reader no further block. At least one item remains. Before
//! version 5, the first one does.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::column::{ColumnReader, ColumnWriter, DecodeResult};
use crate::{DirectoryTimeValue, HybridTime, ItemRef, KeyFields, KeyKind, Leaf};

pub const MAX_LEAF_EDITS: usize = 64;
/// The longest encodings of an edit's item index and of its time.
const INDEX_BYTES: usize = 3;
const TIME_BYTES: usize = 10;
pub const MAX_LEAF_DELTA_BYTES: usize = MAX_LEAF_EDITS * (INDEX_BYTES + TIME_BYTES);

/// The two changes that an unlink makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeafEdit {
    Remove,
    /// Sets the ctime, mtime and sequence of a directory time item.
    SetTime(HybridTime),
}

impl LeafEdit {
    /// The edit that replaces an older version by `item`, if there is one.
    pub fn from_item(item: ItemRef<'_>) -> Option<Self> {
        let Some(value) = item.value else { return Some(Self::Remove) };
        let is_time = KeyFields::parse(item.key)?.kind == KeyKind::DirectoryTime;
        (is_time && value == DirectoryTimeValue::for_modification(item.sequence).as_bytes())
            .then_some(Self::SetTime(item.sequence))
    }
}

/// Edits, in strictly ascending order of item index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafDelta(Box<[(u16, LeafEdit)]>);

impl LeafDelta {
    pub fn edits(&self) -> &[(u16, LeafEdit)] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_removed_indexes(&self) -> impl Iterator<Item = usize> {
        self.0.iter().filter(|(_, edit)| *edit == LeafEdit::Remove).map(|&(index, _)| index.into())
    }

    /// An upper bound on the encoded size.
    pub fn size_bytes(&self) -> usize {
        self.0.len() * (INDEX_BYTES + TIME_BYTES) - self.iter_removed_indexes().count() * TIME_BYTES
    }

    fn find_edit(&self, item_index: usize) -> Result<usize, usize> {
        self.0.binary_search_by_key(&item_index, |&(index, _)| index.into())
    }

    /// Returns a copy in which `edit` replaces any edit of the item at `item_index`.
    pub fn with_edit(&self, item_index: usize, edit: LeafEdit) -> Self {
        let (start, end) =
            self.find_edit(item_index).map_or_else(|index| (index, index), |index| (index, index + 1));
        let item_index = item_index.try_into().expect("a leaf has fewer than 65,536 items");
        Self([&self.0[..start], &[(item_index, edit)], &self.0[end..]].concat().into())
    }

    /// Calls `visit` with the edited item at `item_index` of `stored_leaf`, unless it is removed.
    pub fn visit_item<T>(
        &self,
        stored_leaf: &Leaf,
        item_index: usize,
        visit: impl FnOnce(ItemRef<'_>) -> T,
    ) -> Option<T> {
        let item = stored_leaf.get_item(item_index);
        match self.find_edit(item_index).map(|index| self.0[index].1) {
            Err(_) => Some(visit(item)),
            Ok(LeafEdit::Remove) => None,
            Ok(LeafEdit::SetTime(time)) => Some(visit(ItemRef {
                sequence: time,
                value: Some(DirectoryTimeValue::for_modification(time).as_bytes()),
                ..item
            })),
        }
    }

    /// Returns the items that readers see.
    pub fn apply_edits(&self, stored_leaf: Arc<Leaf>) -> Arc<Leaf> {
        if self.is_empty() {
            return stored_leaf;
        }
        let mut leaf = Leaf {
            bytes: Vec::with_capacity(stored_leaf.bytes.len()),
            slots: Vec::with_capacity(stored_leaf.len()),
        };
        for item_index in 0..stored_leaf.len() {
            self.visit_item(&stored_leaf, item_index, |item| leaf.push_item(item));
        }
        leaf.into()
    }

    pub(super) fn is_well_formed(&self, item_count: u64) -> bool {
        self.0.len() <= MAX_LEAF_EDITS
            && (self.is_empty() || (self.iter_removed_indexes().count() as u64) < item_count)
            && self.0.is_sorted_by(|left, right| left.0 < right.0)
            && self.0.last().is_none_or(|&(index, _)| u64::from(index) < item_count)
    }

    /// `previous_time` is the last time in any earlier delta of the parent.
    pub(super) fn encode(&self, previous_time: &mut HybridTime, output: &mut Vec<u8>) {
        output.write_length(self.0.len());
        let mut previous_index = 0;
        for &(index, edit) in &self.0 {
            output.write_varint(u64::from(index - previous_index) << 1 | u64::from(edit != LeafEdit::Remove));
            previous_index = index;
            if let LeafEdit::SetTime(time) = edit {
                output.write_delta(std::mem::replace(previous_time, time), time);
            }
        }
    }

    pub(super) fn decode(input: &mut ColumnReader<'_>, previous_time: &mut HybridTime) -> DecodeResult<Self> {
        let edit_count = input.read_length(MAX_LEAF_EDITS)?;
        let (mut edits, mut index) = (Vec::with_capacity(edit_count), 0);
        for _ in 0..edit_count {
            let field = input.read_length(usize::from(u16::MAX - index) << 1 | 1)?;
            index += (field >> 1) as u16;
            if field & 1 == 0 {
                edits.push((index, LeafEdit::Remove));
            } else {
                *previous_time = input.read_delta(*previous_time)?;
                edits.push((index, LeafEdit::SetTime(*previous_time)));
            }
        }
        Ok(Self(edits.into()))
    }
}
