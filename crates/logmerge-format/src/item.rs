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
        (self.sequence, &self.value) > (other.sequence, &other.value)
    }

    /// The uncompressed size, by which leaves, credit and merge tasks are measured.
    pub fn size_bytes(&self) -> usize {
        self.key.as_bytes().len() + size_of::<Sequence>() + self.value.as_ref().map_or(0, Bytes::len)
    }
}
