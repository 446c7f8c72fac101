//! The inodes that a leaf's entries have named, which predict the keys of its later inode items.

use crate::InodeNumber;

/// Between the numbers of a directory and an inode that it names. Bounds a search to 65 words.
const MAX_DISTANCE: u64 = 4_096;

/// A bitmap of the low 16 bits of inode numbers in one inode group.
#[derive(Default)]
pub(super) struct NamedInodes {
    group: u64,
    /// The low 16 bits that bit 0 represents.
    first_index: usize,
    words: Vec<u64>,
}

impl NamedInodes {
    /// Ignores an `inode` that does not follow `directory` in its group, within [`MAX_DISTANCE`].
    #[inline]
    pub fn add_inode(&mut self, directory: InodeNumber, inode: InodeNumber) {
        if !(1..=MAX_DISTANCE).contains(&inode.0.wrapping_sub(directory.0))
            || inode.group() != directory.group()
        {
            return;
        }
        if self.words.is_empty() || self.group != directory.group().0 {
            (self.group, self.first_index) = (directory.group().0, directory.index().into());
            self.words.clear();
        }
        let Some(offset) = usize::from(inode.index()).checked_sub(self.first_index) else { return };
        if self.words.len() <= offset / 64 {
            self.words.resize(offset / 64 + 1, 0);
        }
        self.words[offset / 64] |= 1 << (offset % 64);
    }

    /// Returns the lowest index above `previous_index`.
    #[inline]
    pub fn find_next_index(&self, previous_index: u16) -> Option<u16> {
        let mut offset = (usize::from(previous_index) + 1).saturating_sub(self.first_index);
        loop {
            let bits = self.words.get(offset / 64)? >> (offset % 64);
            if bits != 0 {
                return Some((self.first_index + offset + bits.trailing_zeros() as usize) as u16);
            }
            offset += 64 - offset % 64;
        }
    }
}
