//! The in-memory form of a leaf: one buffer of keys and values, and one table of offsets into it.

use std::ops::Range;

use crate::{ItemRef, KeyRange, MAX_KEY_BYTES, MAX_VALUE_BYTES, Sequence, compare_keys};

/// The position of one item in [`Leaf::bytes`]. The value follows the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Slot {
    sequence: Sequence,
    offset: u32,
    /// The key length in the low `KEY_LENGTH_BITS`; above them, the value length plus one, or 0 for a delete marker.
    lengths: u32,
}

impl Slot {
    const KEY_LENGTH_BITS: u32 = 9;

    #[inline]
    pub(super) fn new(
        sequence: Sequence,
        offset: usize,
        key_length: usize,
        value_length: Option<usize>,
    ) -> Self {
        const { assert!(MAX_KEY_BYTES < 1 << Self::KEY_LENGTH_BITS) };
        let lengths = value_length.map_or(0, |length| length + 1) << Self::KEY_LENGTH_BITS | key_length;
        Self { sequence, offset: offset as u32, lengths: lengths as u32 }
    }

    #[inline]
    pub(super) fn get_key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.offset as usize..][..(self.lengths % (1 << Self::KEY_LENGTH_BITS)) as usize]
    }

    #[inline]
    fn get_item<'a>(&self, bytes: &'a [u8]) -> ItemRef<'a> {
        let key = self.get_key(bytes);
        let value_length = ((self.lengths >> Self::KEY_LENGTH_BITS) as usize).checked_sub(1);
        let value = value_length.map(|length| &bytes[self.offset as usize + key.len()..][..length]);
        ItemRef { key, sequence: self.sequence, value }
    }
}

/// Items in strictly ascending key order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leaf {
    pub(super) bytes: Vec<u8>,
    pub(super) slots: Vec<Slot>,
}

impl Leaf {
    /// Copies `items` into a leaf that has no spare capacity.
    pub fn from_items<'a>(items: impl ExactSizeIterator<Item = ItemRef<'a>> + Clone) -> Self {
        let length_bytes = items.clone().map(|item| item.size_bytes() - size_of::<Sequence>()).sum();
        let mut leaf =
            Self { bytes: Vec::with_capacity(length_bytes), slots: Vec::with_capacity(items.len()) };
        items.for_each(|item| leaf.push_item(item));
        leaf
    }

    /// Appends `item`. Panics if its key is not above the last key, or if its key or value is too long.
    pub fn push_item(&mut self, item: ItemRef<'_>) {
        let value = item.value.unwrap_or_default();
        assert!(
            item.key.len() <= MAX_KEY_BYTES && value.len() <= MAX_VALUE_BYTES,
            "item is too large (key_bytes={}, value_bytes={})",
            item.key.len(),
            value.len()
        );
        assert!(
            self.slots.last().is_none_or(|last| compare_keys(last.get_key(&self.bytes), item.key).is_lt()),
            "item keys are not strictly ascending (key={})",
            crate::Key::from_bytes(item.key)
        );
        assert!(u32::try_from(self.bytes.len()).is_ok(), "leaf exceeds 4 GiB");
        self.slots.push(Slot::new(
            item.sequence,
            self.bytes.len(),
            item.key.len(),
            item.value.map(<[u8]>::len),
        ));
        self.bytes.extend_from_slice(item.key);
        self.bytes.extend_from_slice(value);
    }

    /// Removes the first `item_count` items and returns them as a leaf that has no spare capacity.
    pub fn split_to(&mut self, item_count: usize) -> Self {
        let offset = self.slots.get(item_count).map_or(self.bytes.len(), |slot| slot.offset as usize);
        let prefix = Self { bytes: self.bytes[..offset].to_vec(), slots: self.slots[..item_count].to_vec() };
        self.bytes.drain(..offset);
        self.slots.drain(..item_count);
        self.slots.iter_mut().for_each(|slot| slot.offset -= offset as u32);
        prefix
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Panics if `index` is out of bounds.
    #[inline]
    pub fn get_item(&self, index: usize) -> ItemRef<'_> {
        self.slots[index].get_item(&self.bytes)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = ItemRef<'_>> + DoubleEndedIterator + Clone {
        self.slots.iter().map(|slot| slot.get_item(&self.bytes))
    }

    /// The index of the first item whose key is at least `key`, or `len()`.
    pub fn find_lower_bound(&self, key: &[u8]) -> usize {
        self.slots.partition_point(|slot| compare_keys(slot.get_key(&self.bytes), key).is_lt())
    }

    /// The indexes of the items in `range`.
    pub fn find_indexes(&self, range: &KeyRange) -> Range<usize> {
        self.find_lower_bound(range.start.as_bytes())..self.find_lower_bound(range.end.as_bytes())
    }

    pub fn find_index(&self, key: &[u8]) -> Option<usize> {
        self.slots.binary_search_by(|slot| compare_keys(slot.get_key(&self.bytes), key)).ok()
    }

    /// Sum of [`ItemRef::size_bytes`] over all items.
    #[inline]
    pub fn item_bytes(&self) -> usize {
        self.bytes.len() + self.len() * size_of::<Sequence>()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.slots.capacity() * size_of::<Slot>()
    }
}
