//! Which items of an inode a log tree may hold. A filter has false positives, but no false negatives.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{AppendReceipt, InodeNumber, Key, KeyKind, KeyRange, Sequence};

/// Without this bit a filter matches every item, as do the index rows of format versions 1 and 2.
const IS_SELECTIVE: u64 = 1;
const HAS_XATTRS: u64 = 2;
const HAS_RECEIPTS: u64 = 4;
const FLAG_BITS: u32 = 3;
/// Above the flags, a range of chunks: a count of aligned blocks, the logarithm of a block's chunk count, and the first block's index.
const COUNT_BITS: u32 = 2;
const SHIFT_BITS: u32 = 6;
const MAX_BLOCK_COUNT: u64 = (1 << COUNT_BITS) - 1;
const MAX_CHUNK_INDEX: u64 = u64::MAX >> (FLAG_BITS + COUNT_BITS + SHIFT_BITS);
/// The most filters that a commit summary has for one inode, and a view for one inode and tree.
const MAX_INODE_FILTERS: usize = 8;

/// Always matches the inode item and the symlink target.
///
/// The chunk range is rounded outward. So a file has few distinct filters, each of which takes a row of the log index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemFilter(pub u64);

/// Returns the lowest `bit_count` bits of `value`, and the others.
fn split_bits(value: u64, bit_count: u32) -> (u64, u64) {
    (value % (1 << bit_count), value >> bit_count)
}

impl ItemFilter {
    pub const ALL: Self = Self(0);

    fn new(flags: u64, chunks: Option<(u64, u64)>) -> Self {
        let Some((mut first, mut last)) = chunks else { return Self(IS_SELECTIVE | flags) };
        if last > MAX_CHUNK_INDEX {
            return Self::ALL;
        }
        let mut shift = 0;
        while last - first >= MAX_BLOCK_COUNT {
            (first, last, shift) = (first / 2, last / 2, shift + 1);
        }
        let range = (first << SHIFT_BITS | shift) << COUNT_BITS | (last - first + 1);
        Self(range << FLAG_BITS | IS_SELECTIVE | flags)
    }

    /// Returns a filter that matches `key`.
    pub fn for_key(key: &Key) -> Self {
        let Some(fields) = key.parse_fields() else { return Self::ALL };
        match fields.kind {
            KeyKind::Data => {
                fields.parse_numeric_suffix().map_or(Self::ALL, |index| Self::new(0, Some((index, index))))
            }
            KeyKind::Xattr if *key < AppendReceipt::build_key_range(fields.inode).start => {
                Self::new(HAS_XATTRS, None)
            }
            KeyKind::Xattr => Self::new(HAS_RECEIPTS, None),
            _ => Self::new(0, None),
        }
    }

    fn has_flag(self, flag: u64) -> bool {
        self.0 & flag != 0
    }

    /// The indexes of the first and last chunk that a selective filter matches.
    pub fn get_chunk_range(self) -> Option<(u64, u64)> {
        let (block_count, remaining_bits) = split_bits(self.0 >> FLAG_BITS, COUNT_BITS);
        let (shift, first_block) = split_bits(remaining_bits, SHIFT_BITS);
        let first = first_block.saturating_mul(1 << shift);
        Some((first, first.saturating_add(block_count.saturating_mul(1 << shift).checked_sub(1)?)))
    }

    /// Whether this matches a chunk, but not chunk 0.
    pub(crate) fn skips_first_chunk(self) -> bool {
        self.get_chunk_range().is_some_and(|(first, _)| first > 0)
    }

    /// Returns a filter that matches every item that either one matches.
    pub fn union(self, other: Self) -> Self {
        if !self.has_flag(IS_SELECTIVE) || !other.has_flag(IS_SELECTIVE) {
            return Self::ALL;
        }
        let ranges = self.get_chunk_range().into_iter().chain(other.get_chunk_range());
        let chunks = ranges.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
        Self::new(split_bits(self.0 | other.0, FLAG_BITS).0, chunks)
    }

    /// Joins the filters of one inode, except at the widest gaps between their chunks. Each result has the highest sequence
    /// of its parts.
    pub fn join_filters(filters: impl Iterator<Item = (Self, Sequence)>) -> SmallVec<[(Self, Sequence); 4]> {
        let mut filters = SmallVec::<[_; 4]>::from_iter(filters);
        filters.sort_by_key(|(filter, _)| filter.get_chunk_range());
        // The chunk count of each gap, and the index of the filter after it.
        let (mut gaps, mut end_index) = (Vec::new(), None::<u64>);
        for (index, (filter, _)) in filters.iter().enumerate() {
            let Some((first, last)) = filter.get_chunk_range() else { continue };
            gaps.extend(end_index.filter(|end| *end < first).map(|end| (Reverse(first - end), index)));
            end_index = end_index.max(Some(last.saturating_add(1)));
        }
        gaps.sort_unstable();
        gaps.truncate(MAX_INODE_FILTERS - 1);
        let mut joined = SmallVec::<[(Self, Sequence); 4]>::new();
        for (index, (filter, sequence)) in filters.into_iter().enumerate() {
            match joined.last_mut().filter(|_| gaps.iter().all(|gap| gap.1 != index)) {
                Some(last) => *last = (last.0.union(filter), last.1.max(sequence)),
                None => joined.push((filter, sequence)),
            }
        }
        joined
    }

    /// Whether this matches a key of `range`, all of whose keys have the given `inode` and `kind`.
    pub fn matches_range(self, inode: InodeNumber, kind: KeyKind, range: &KeyRange) -> bool {
        match kind {
            _ if !self.has_flag(IS_SELECTIVE) => true,
            KeyKind::Data => self.get_chunk_range().is_some_and(|(first, last)| {
                Key::for_data(inode, first) < range.end && range.start <= Key::for_data(inode, last)
            }),
            KeyKind::Xattr => {
                let first_receipt = AppendReceipt::build_key_range(inode).start;
                self.has_flag(HAS_XATTRS) && range.start < first_receipt
                    || self.has_flag(HAS_RECEIPTS) && first_receipt < range.end
            }
            _ => true,
        }
    }
}
