//! Items and the order of their versions.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Key;

/// The version of an item. All items of one commit have that commit's sequence, except directory time items,
/// whose sequence is their ctime.
pub type Sequence = u64;

/// A hybrid logical clock reading, in nanoseconds since the Unix epoch.
pub type HybridTime = u64;

/// The largest item value, which is the Linux limit for an xattr value.
pub const MAX_VALUE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub key: Key,
    pub sequence: Sequence,
    /// `None` is a delete marker.
    pub value: Option<Bytes>,
}

impl Item {
    pub fn is_deleted(&self) -> bool {
        self.value.is_none()
    }

    /// Whether this version wins over `other`, a version of the same key (P2). Distinct versions have equal
    /// sequences only for directory times; the value then decides, so that merge order has no effect.
    pub fn supersedes(&self, other: &Item) -> bool {
        self.as_item_ref().supersedes(other.as_item_ref())
    }

    /// The uncompressed size, by which leaves, credit and merge tasks are measured.
    pub fn size_bytes(&self) -> usize {
        self.as_item_ref().size_bytes()
    }

    #[inline]
    pub fn as_item_ref(&self) -> ItemRef<'_> {
        ItemRef { key: self.key.as_bytes(), sequence: self.sequence, value: self.value.as_deref() }
    }
}

/// An item borrowed from a [`Leaf`](crate::Leaf) or an [`Item`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemRef<'a> {
    pub key: &'a [u8],
    pub sequence: Sequence,
    /// `None` is a delete marker.
    pub value: Option<&'a [u8]>,
}

impl ItemRef<'_> {
    #[inline]
    pub fn is_deleted(&self) -> bool {
        self.value.is_none()
    }

    /// See [`Item::supersedes`].
    #[inline]
    pub fn supersedes(&self, other: ItemRef<'_>) -> bool {
        (self.sequence, self.value) > (other.sequence, other.value)
    }

    /// See [`Item::size_bytes`].
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.key.len() + size_of::<Sequence>() + self.value.map_or(0, <[u8]>::len)
    }

    /// Copies the item, so that the result does not keep its leaf in memory.
    pub fn to_item(&self) -> Item {
        Item {
            key: Key::from_bytes(self.key),
            sequence: self.sequence,
            value: self.value.map(Bytes::copy_from_slice),
        }
    }
}

impl<'a> From<&'a Item> for ItemRef<'a> {
    fn from(item: &'a Item) -> Self {
        item.as_item_ref()
    }
}
