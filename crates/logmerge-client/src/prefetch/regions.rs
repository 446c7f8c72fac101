//! The unit in which idle locks move.

/// An idle writer shares its locks, and takes them back, in aligned regions of this many inodes.
pub(super) const REGION_INODE_COUNT: u64 = 1024;
