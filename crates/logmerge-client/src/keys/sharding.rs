//! Tables that are divided by inode number, so that threads which use different inodes share no lock.

use std::ops::RangeInclusive;

use crossbeam_utils::CachePadded;
use logmerge_format::{InodeNumber, KEY_PREFIX_BYTES, Key, KeyKind, KeyRange};

use super::ranges::get_spanned_inodes;

pub(crate) const MAX_SHARD_COUNT: usize = 256;

/// Assigns consecutive inodes to consecutive shards.
#[derive(Clone, Copy)]
pub(crate) struct Sharding {
    index_mask: u64,
}

impl Sharding {
    pub fn new(shard_count: usize) -> Self {
        assert!(shard_count.is_power_of_two() && shard_count <= MAX_SHARD_COUNT, "shard_count={shard_count}");
        Self { index_mask: shard_count as u64 - 1 }
    }

    pub fn count_shards(self) -> usize {
        self.index_mask as usize + 1
    }

    pub fn get_index(self, inode: InodeNumber) -> usize {
        (inode.0 & self.index_mask) as usize
    }

    /// Yields each shard of `inodes` once.
    pub fn iter_inode_indexes(self, inodes: RangeInclusive<InodeNumber>) -> impl Iterator<Item = usize> {
        (inodes.start().0..=inodes.end().0)
            .take(self.count_shards())
            .map(move |inode| self.get_index(InodeNumber(inode)))
    }

    /// Yields once each shard that may have a key of `keys`, which are in one zone of one inode group.
    pub fn iter_key_indexes(self, keys: &KeyRange) -> impl Iterator<Item = usize> + use<> {
        self.iter_inode_indexes(get_spanned_inodes(keys))
    }

    /// Moves each bound of `keys` that is in another shard up to the next inode of `shard_index`. The result has the same
    /// keys of that shard, and the ranges of its successive inodes become adjacent.
    pub fn align_range(self, keys: &KeyRange, shard_index: usize) -> KeyRange {
        let first_kind = if keys.is_lock_range() { KeyKind::Inode } else { KeyKind::Data };
        let align_bound = |bound: &Key| {
            let &[.., high, low, _kind] = bound.as_bytes().first_chunk::<KEY_PREFIX_BYTES>()?;
            let index = u16::from_be_bytes([high, low]);
            let distance = (shard_index as u16).wrapping_sub(index) & self.index_mask as u16;
            let next_index = index.checked_add(distance).filter(|_| distance > 0)?;
            Some(Key::new(InodeNumber::new(bound.group(), next_index), first_kind, &[]))
        };
        let [start, end] =
            [&keys.start, &keys.end].map(|bound| align_bound(bound).unwrap_or_else(|| bound.clone()));
        KeyRange::new(start, end)
    }

    pub fn create_shards<T: Default>(self) -> Box<[CachePadded<T>]> {
        (0..self.count_shards()).map(|_| CachePadded::default()).collect()
    }
}
