//! The inodes whose pages the listener is invalidating.

use std::collections::BTreeMap;

use logmerge_format::{InodeNumber, KeyRange};

/// The number of running invalidations of each inode that has any.
#[derive(Default)]
pub(crate) struct RunningInvalidations(BTreeMap<InodeNumber, u32>);

impl RunningInvalidations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, inode: InodeNumber) -> bool {
        self.0.contains_key(&inode)
    }

    /// Whether the lock range `range` protects one of the inodes.
    pub fn overlaps(&self, range: &KeyRange) -> bool {
        !self.is_empty()
            && range
                .get_locked_inodes()
                .is_some_and(|(first, last)| self.0.range(first..=last).next().is_some())
    }

    pub fn add_inodes(&mut self, inodes: &[InodeNumber]) {
        inodes.iter().for_each(|inode| *self.0.entry(*inode).or_default() += 1);
    }

    pub fn remove_inodes(&mut self, inodes: &[InodeNumber]) {
        for inode in inodes {
            let count =
                self.0.remove(inode).unwrap_or_else(|| panic!("no invalidation is running (inode={inode})"));
            self.0.extend((count > 1).then_some((*inode, count - 1)));
        }
    }
}
