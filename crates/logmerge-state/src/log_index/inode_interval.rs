//! The inodes whose rows one shard needs.

use std::ops::RangeInclusive;

use logmerge_format::{InodeGroup, InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{ShardKey, ShardKeys, hash_group};
use serde::{Deserialize, Serialize};

/// A span of more groups is assumed to overlap every interval.
const MAX_TESTED_GROUPS: u64 = 256;

/// An interval of inodes in the order of the shard map: by the hash of their group, and then by number.
///
/// A row has only the fingerprint of its name, so every shard with a part of a directory needs all rows of that directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InodeInterval(RangeInclusive<(u16, u64)>);

/// Returns the inode of `group` at which the metadata key `bound` lies. It never falls as `bound` rises.
pub(super) fn find_bound_inode(group: InodeGroup, bound: &Key) -> InodeNumber {
    // A bound is `inode_group (6 bytes) | zone | inode_index (2) | ...`, cut off anywhere after the zone.
    let get_byte = |index| bound.as_bytes().get(index).copied().unwrap_or(0u8);
    let index = if get_byte(6) == 0 { u16::from_be_bytes([get_byte(7), get_byte(8)]) } else { u16::MAX };
    InodeNumber::new(group, index)
}

impl InodeInterval {
    /// Includes the inodes at both bounds.
    pub fn for_shard(ShardKeys { start, end }: &ShardKeys) -> Self {
        let locate_bound =
            |bound: &ShardKey| (bound.group_hash, find_bound_inode(bound.key.group(), &bound.key).0);
        Self(locate_bound(start)..=end.as_ref().map_or((u16::MAX, u64::MAX), locate_bound))
    }

    /// Whether it has every inode of the lock range `range`.
    pub fn contains_range(&self, range: &KeyRange) -> bool {
        let group = range.start.group();
        [&range.start, &range.end].iter().all(|bound| self.contains_inode(find_bound_inode(group, bound)))
    }

    pub fn contains_inode(&self, inode: InodeNumber) -> bool {
        self.0.contains(&(hash_group(inode.group()), inode.0))
    }

    /// `inodes` are of one group.
    pub fn overlaps_inodes(&self, inodes: &RangeInclusive<InodeNumber>) -> bool {
        let group_hash = hash_group(inodes.start().group());
        *self.0.start() <= (group_hash, inodes.end().0) && (group_hash, inodes.start().0) <= *self.0.end()
    }

    /// False only if it has none of the inodes `first..=last`.
    pub fn may_overlap_span(&self, first: InodeNumber, last: InodeNumber) -> bool {
        let overlaps_group = |group| {
            let [group_first, group_last] =
                [0, u16::MAX].map(|index| InodeNumber::new(InodeGroup(group), index));
            self.overlaps_inodes(&(first.max(group_first)..=last.min(group_last)))
        };
        last.group().0 - first.group().0 > MAX_TESTED_GROUPS
            || (first.group().0..=last.group().0).any(overlaps_group)
    }
}
